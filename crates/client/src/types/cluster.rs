//! Hosts, relays and store nodes.

use std::collections::BTreeMap;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// The host has a session and renews its lease.
    Live,
    /// The host has a session, but no witness has renewed it for a lease. If the leader does not reach the witnesses:
    /// the host has been unreachable, or has left a change unanswered, for a lease.
    Silent,
    /// The host has no session, so it forwards nothing.
    Down,
    /// The host has a session, and is known to be neither live nor silent, as just after an election, while it reaches
    /// no relay, or in an isolated zone. It may be forwarding. A request without `Epochwall-Unknown-State: true` gets `live` instead.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub id: Id,
    /// The highest feature level that the host's agent has stated.
    #[serde(default)]
    pub feature_level: u32,
    /// The release of the host's agent. Null for release 0.3.
    #[serde(default)]
    pub version: Option<String>,
    /// The agent's `--zone`. Null without one, and for release 0.3.
    #[serde(default)]
    pub zone: Option<String>,
    pub failure_domain: String,
    pub state: HostState,
    /// The revision that opened the live session.
    pub session: Option<u64>,
    /// Its primary relay, or its other one while it has none.
    pub relay: Option<Id>,
    /// The host enforces every change through this revision. 0 without a session, and null if the leader does not know.
    pub applied_revision: Option<u64>,
    /// The number of VMs that are placed or staged on the host.
    pub vm_count: usize,
    pub closed_gate_count: u32,
    /// Cumulative for the agent process.
    pub dropped_vm_seconds: f64,
    /// The parts of `dropped_vm_seconds` that are not zero: `no_session`, `lagging_rules`, `overdue_change`, `late_renewal`.
    #[serde(default)]
    pub dropped_vm_seconds_by_cause: BTreeMap<String, f64>,
    /// The time since a witness last renewed the host, as of about a second ago. Null if none knows of a renewal.
    pub last_renewal_ms: Option<u64>,
    /// The host has delayed changes repeatedly, and gets short leases until it has been prompt for a minute.
    #[serde(default)]
    pub is_on_probation: bool,
    /// The host gets no further VM.
    #[serde(default)]
    pub is_cordoned: bool,
    /// Null until the agent has reported its certificate, within 10 minutes of its start.
    pub certificate_expires_unix_time_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HostFilter {
    pub failure_domain: Option<String>,
    pub state: Option<HostState>,
    pub cordoned: Option<bool>,
    pub zone: Option<String>,
    pub version: Option<String>,
}

/// Asserts that the host is stopped, or that a majority of its witnesses has been stopped for a lease. Otherwise the
/// host may go on forwarding under old rules, or beside the next host of one of its VMs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fence {
    /// The host's `session`. A later session is never affected.
    pub session: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// Null if the node that answered knows no leader. The other fields may then be stale.
    pub leader: Option<Id>,
    pub term: u64,
    pub revision: u64,
    pub history_id: u64,
    /// Selects the rules by which writes are applied. It rises to 3 once every store node runs release 0.3.
    #[serde(default)]
    pub feature_level: u32,
    /// Why the store serves no policies or VMs, after a recovery or a restore. Null in normal operation.
    #[serde(default)]
    pub suspension: Option<String>,
    /// The last revision of a restore's source, until an operator accepts the loss of the later changes.
    #[serde(default)]
    pub unaccepted_loss_after_revision: Option<u64>,
    /// No host gets a session, and so no traffic passes, until an operator releases the sessions.
    #[serde(default)]
    pub are_sessions_held: bool,
    /// The number of tokens from a restore's source that no operator has reviewed.
    #[serde(default)]
    pub suspended_token_count: usize,
    pub members: Vec<Member>,
    /// Includes the relay in each store node.
    pub relays: Vec<Relay>,
    pub lease: LeaseSettings,
    /// The zones that have witnesses of their own.
    #[serde(default)]
    pub zones: Vec<super::Zone>,
    #[serde(default)]
    pub certificates: super::CertificateSummary,
    pub host_count: usize,
    pub live_host_count: usize,
    pub silent_host_count: usize,
    #[serde(default)]
    pub unknown_host_count: usize,
    #[serde(default)]
    pub cordoned_host_count: usize,
    pub vm_count: usize,
    pub policy_count: usize,
    pub waiting_change_count: usize,
}

/// A store node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub id: Id,
    pub api_url: String,
    pub peer_address: String,
    pub is_voter: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relay {
    pub id: Id,
    pub address: String,
    pub failure_domain: String,
    pub host_count: usize,
    /// False if the leader has not heard from the relay recently.
    pub is_healthy: bool,
    /// 0 for a healthy relay and otherwise null, because relays hold no state.
    pub lag: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeaseSettings {
    pub duration_ms: u64,
    /// The longest duration that can be set. Only a restore raises it.
    #[serde(default)]
    pub max_duration_ms: u64,
    /// The witnesses that hosts ask first: the dedicated ones, or without those the store voters.
    pub witnesses: Vec<Id>,
    /// A majority of any set renews a lease. Waiting out a host's lease needs a majority of every set.
    #[serde(default)]
    pub witness_sets: Vec<WitnessSet>,
    #[serde(default)]
    pub witness_slots: super::WitnessSlots,
    /// The hosts that get short leases, because they have delayed changes repeatedly.
    #[serde(default)]
    pub probation_hosts: Vec<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LeaseDuration {
    #[schema(minimum = 100, maximum = 600_000)]
    pub duration_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WitnessSet {
    pub id: u64,
    pub kind: WitnessSetKind,
    pub state: WitnessSetState,
    pub members: Vec<Witness>,
    /// Names the members' current processes, for a fence.
    #[serde(default)]
    pub registration: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WitnessSetKind {
    Dedicated,
    /// The store voters.
    Store,
    /// The relays of an earlier release.
    Relay,
    /// After a restore, whichever witnesses joined after its source. It lists no members.
    Unlisted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WitnessSetState {
    Current,
    /// It is dropped one lease after every host has learned of its successor.
    Replaced,
    /// No session opens and no change is acknowledged until a majority has stopped renewing the old sessions.
    BeforeRestore,
    /// It is dropped after one lease.
    Stopped,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Witness {
    pub id: Id,
    pub address: String,
    pub failure_domain: String,
    /// The witness can renew, and the leader has heard from it within a second.
    pub is_healthy: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Voters {
    pub voters: Vec<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leadership {
    pub leader: Id,
}
