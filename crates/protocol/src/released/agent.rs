//! The state that an agent passes to its successor in takeover format 1. Its times are readings of `CLOCK_BOOTTIME`.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_policy::{Id, RuleSet};
use serde::Deserialize;

use super::{GrantState, HandoffResult, VmIdentity, convert_items};
use crate::messages;

/// Convert it with [`SavedAgent::from_released`](crate::agent::SavedAgent::from_released).
#[derive(Debug, Deserialize)]
pub struct SavedAgent {
    pub(crate) secrets: Vec<[u8; 16]>,
    pub(crate) session: Option<Session>,
    pub(crate) directory: Directory,
    pub(crate) vms: Vec<(Id, VmView, GrantTracker)>,
    pub(crate) announced_versions: Vec<(Id, u64)>,
    pub(crate) rules: Vec<(Id, u64, RuleSet)>,
    pub(crate) table_records: BTreeMap<Id, ConnectionTableRecord>,
    pub(crate) outage: OutageMeter,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Session {
    pub history: u64,
    pub id: u64,
    pub lease: Duration,
    _generation: u64,
    pub deadline: Duration,
    pub received: u64,
    _cursor: Cursor,
    _reported: Option<(Cursor, Report)>,
}

#[derive(Debug, Deserialize)]
struct Cursor {
    _subscription: u64,
    _update_count: u64,
}

#[derive(Debug, Deserialize)]
struct Report {
    _session: (u64, u64),
    _sequence: u64,
    _received: u64,
    _applied: u64,
    _statuses: Vec<VmStatus>,
    _dropped_vm_ms: u64,
}

#[derive(Debug, Deserialize)]
struct VmStatus {
    _vm: Id,
    _epoch: u64,
    _is_ready: bool,
    _is_open: bool,
    _contacted_epoch: Option<u64>,
    _is_handing_off: bool,
    _handoff: Option<HandoffResult>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Directory {
    /// The history, the term and a counter.
    pub stamp: (u64, u64, u64),
    relays: Vec<DirectoryEntry>,
    revoked_serials: Vec<String>,
}

impl From<Directory> for messages::Directory {
    fn from(Directory { stamp, relays, revoked_serials }: Directory) -> Self {
        Self { stamp, relays: convert_items(relays), revoked_serials }
    }
}

#[derive(Debug, Deserialize)]
struct DirectoryEntry {
    address: String,
    failure_domain: String,
    zone: Option<String>,
    is_preferred: bool,
}

impl From<DirectoryEntry> for messages::DirectoryEntry {
    fn from(DirectoryEntry { address, failure_domain, zone, is_preferred }: DirectoryEntry) -> Self {
        Self { address, failure_domain, zone, is_preferred }
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct VmView {
    modified: u64,
    spec_version: u64,
    policies: Vec<Id>,
    identity: VmIdentity,
    grants: Vec<GrantView>,
}

impl From<VmView> for messages::VmView {
    fn from(VmView { modified, spec_version, policies, identity, grants }: VmView) -> Self {
        // Only groups and `pass` need these. The first whole state replaces the view before any effect can bring them.
        let (tenant, operator_policy_count) = ("unknown".parse().expect("the id is valid"), 0);
        Self {
            modified,
            spec_version,
            tenant,
            policies,
            operator_policy_count,
            identity: identity.into(),
            grants: convert_items(grants),
        }
    }
}

#[derive(Debug, Deserialize)]
struct GrantView {
    epoch: u64,
    state: GrantState,
    peer: Option<Peer>,
}

impl From<GrantView> for messages::GrantView {
    fn from(GrantView { epoch, state, peer }: GrantView) -> Self {
        Self { epoch, state: state.into(), peer: peer.map(Into::into) }
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct Peer {
    host: Id,
    handoff_address: String,
}

impl From<Peer> for messages::Peer {
    fn from(Peer { host, handoff_address }: Peer) -> Self {
        Self { host, handoff_address }
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct GrantTracker {
    pub permitted_epoch: Option<u64>,
    pub released_epoch: u64,
    pub minimum_version: u64,
    pub has_forwarded: bool,
    _predecessors: (u64, Vec<Id>),
    pub transfer: Option<Transfer>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Transfer {
    pub epoch: u64,
    pub peer: Peer,
    pub is_contacted: bool,
    pub released_at: Option<Duration>,
    pub result: Option<HandoffResult>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct ConnectionTableRecord {
    pub epoch: u64,
    pub is_running: bool,
}

#[derive(Debug, Deserialize)]
pub(crate) struct OutageMeter {
    pub total: Duration,
    pub measured_at: Duration,
    pub running_count: u32,
    pub open_count: u32,
}
