//! The records of snapshots and backups of version 2. Their framing is that of the current version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Id, RuleDelta, RuleSet};
use epochwall_protocol::{Epoch, Revision, SessionId};
use serde::Deserialize;

use super::{
    Author, Decision, FEATURE_LEVEL, GrantState, HandoffResult, Idempotency, Quota, Token, VmSpec, Witness,
    convert_items,
};
use crate::command;

pub(crate) const FORMAT_VERSION: u32 = 2;

pub(crate) fn decode_record(bytes: &[u8]) -> Result<crate::Record, postcard::Error> {
    Ok(match postcard::from_bytes(bytes)? {
        Record::Header(tables) => crate::Record::Header(Box::new(tables.into())),
        Record::Policy(id, policy) => crate::Record::Policy(id, Arc::new(policy.into())),
        Record::Vm(id, vm) => crate::Record::Vm(id, Arc::new(vm.into())),
        Record::End => crate::Record::End,
        Record::RecentRequest(request) => crate::Record::RecentRequest(request.into()),
        Record::RetainedRequest(request) => crate::Record::RetainedRequest(request.into()),
    })
}

#[derive(Deserialize)]
enum Record {
    Header(Tables),
    Policy(Id, Policy),
    Vm(Id, Vm),
    /// Reserves variant index 3, which only version 1 used.
    Reserved(Never),
    End,
    RecentRequest(AcceptedRequest),
    RetainedRequest(AcceptedRequest),
}

#[derive(Deserialize)]
enum Never {}

#[derive(Deserialize)]
struct Tables {
    history: u64,
    revision: Revision,
    lease: Duration,
    hosts: Vec<Host>,
    unacknowledged: BTreeMap<Revision, Change>,
    witness_sets: Vec<WitnessSet>,
    tokens: BTreeMap<[u8; 32], Token>,
    revoked_serials: Vec<String>,
    quotas: BTreeMap<Id, Quota>,
}

impl From<Tables> for crate::Tables {
    fn from(released: Tables) -> Self {
        let convert_change = |(revision, change): (Revision, Change)| (revision, Arc::new(crate::Change::from(change)));
        let mut tables = Self::new(released.history, released.lease);
        tables.feature_level = FEATURE_LEVEL;
        tables.revision = released.revision;
        tables.lineage = Default::default();
        tables.hosts = released.hosts.into_iter().map(|host| Arc::new(host.into())).collect();
        tables.unacknowledged = released.unacknowledged.into_iter().map(convert_change).collect();
        tables.inherit_witness_sets(convert_items(released.witness_sets));
        tables.tokens = released.tokens.into_iter().collect();
        tables.revoked_serials = released.revoked_serials.into_iter().collect();
        tables.quotas = released.quotas.into_iter().collect();
        tables
    }
}

#[derive(Deserialize)]
struct Host {
    id: Id,
    failure_domain: String,
    handoff_address: String,
    session: Option<Session>,
}

impl From<Host> for crate::Host {
    fn from(Host { id, failure_domain, handoff_address, session }: Host) -> Self {
        Self {
            id,
            failure_domain,
            handoff_address,
            session: session.map(Into::into),
            is_removed: false,
            feature_level: Default::default(),
            session_end: Default::default(),
            description: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Session {
    id: SessionId,
    nonce: [u8; 32],
    _lease: Duration,
    _witness_generation: u64,
}

impl From<Session> for crate::Session {
    fn from(Session { id, nonce, .. }: Session) -> Self {
        Self { id, nonce, zone: Default::default() }
    }
}

#[derive(Deserialize)]
struct Change {
    holders: Vec<u32>,
    prerequisites: Vec<Revision>,
    detached_policies: Vec<Id>,
}

impl From<Change> for crate::Change {
    fn from(Change { holders, prerequisites, detached_policies }: Change) -> Self {
        Self {
            holders: holders.into_iter().collect(),
            host_prerequisites: Default::default(),
            first_revision: Default::default(),
            is_cumulative: Default::default(),
            prerequisites,
            detachments: detached_policies.into_iter().map(crate::Detachment::Policy).collect(),
        }
    }
}

#[derive(Deserialize)]
struct WitnessSet {
    generation: Revision,
    members: Vec<Witness>,
}

impl From<WitnessSet> for (Revision, Vec<epochwall_protocol::messages::Member>) {
    fn from(WitnessSet { generation, members }: WitnessSet) -> Self {
        (generation, convert_items(members))
    }
}

#[derive(Deserialize)]
struct Policy {
    rules: RuleSet,
    history: Vec<PolicyVersion>,
}

impl From<Policy> for crate::Policy {
    fn from(Policy { rules, history }: Policy) -> Self {
        Self::from((rules, history.into_iter().map(|version| Arc::new(version.into())).collect(), Default::default()))
    }
}

#[derive(Deserialize)]
struct PolicyVersion {
    version: Revision,
    author: Option<Author>,
    edit: Option<PolicyEdit>,
}

#[derive(Deserialize)]
struct PolicyEdit {
    base: Revision,
    version: Revision,
    delta: RuleDelta,
}

impl From<PolicyVersion> for crate::PolicyVersion {
    fn from(PolicyVersion { version, author, edit }: PolicyVersion) -> Self {
        let convert_edit = |PolicyEdit { base, version, delta }| Arc::new(crate::PolicyEdit { base, version, delta });
        Self { version, author: author.map(Into::into), edit: edit.map(convert_edit) }
    }
}

#[derive(Deserialize)]
struct Vm {
    spec: VmSpec,
    spec_version: Revision,
    modified: Revision,
    is_deleted: bool,
    grants: Vec<Grant>,
    latest_epoch: Epoch,
    migration: Option<Migration>,
}

impl From<Vm> for crate::Vm {
    fn from(Vm { spec, spec_version, modified, is_deleted, grants, latest_epoch, migration }: Vm) -> Self {
        let migration = migration.map(|migration| Box::new(migration.into()));
        let grants = convert_items(grants);
        Self {
            spec: spec.into(),
            spec_version,
            modified,
            is_deleted,
            grants,
            latest_epoch,
            detached_epoch: Default::default(),
            residence: Default::default(),
            migration,
            revocations: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Grant {
    host: u32,
    epoch: Epoch,
    state: GrantState,
    since: Revision,
}

impl From<Grant> for crate::Grant {
    fn from(Grant { host, epoch, state, since }: Grant) -> Self {
        Self { host, epoch, state: state.into(), since }
    }
}

#[derive(Deserialize)]
struct Migration {
    source: u32,
    target: u32,
    epoch: Epoch,
    result: Option<(Decision, Revision)>,
    handoff: Option<HandoffResult>,
}

impl From<Migration> for crate::Migration {
    fn from(Migration { source, target, epoch, result, handoff }: Migration) -> Self {
        let result = result.map(|(decision, revision)| (decision.into(), revision));
        let (reverted_epoch, source_arrival, source_epoch) = Default::default();
        Self {
            source,
            target,
            epoch,
            result,
            handoff: handoff.map(Into::into),
            reverted_epoch,
            source_arrival,
            source_epoch,
        }
    }
}

#[derive(Deserialize)]
struct AcceptedRequest {
    idempotency: Idempotency,
    revision: Revision,
    epoch: Option<Epoch>,
    owner: u64,
    unix_time_ms: u64,
}

impl From<AcceptedRequest> for crate::AcceptedRequest {
    fn from(AcceptedRequest { idempotency, revision, epoch, owner, unix_time_ms }: AcceptedRequest) -> Self {
        Self { idempotency: idempotency.into(), outcome: command::Outcome { revision, epoch }, owner, unix_time_ms }
    }
}
