//! The records of the replicated state. Their encoding is the snapshot format.

use std::fmt;
use std::sync::Arc;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, Reference, RevocationRecord};
use epochwall_protocol::feature_level::AgentLevel;
use epochwall_protocol::messages::{DescriptionField, FirstArrival, GrantState, HandoffResult, VmSpec};
use epochwall_protocol::{Epoch, HostIndex, Revision, SessionId};
use serde::{Deserialize, Serialize};

use crate::HostSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vm {
    pub spec: VmSpec,
    /// The revision of the last change to `spec`.
    pub spec_version: Revision,
    /// The revision of the last change to any field.
    pub modified: Revision,
    /// A deleted VM has no policies, and stays only until its grants are removed.
    pub is_deleted: bool,
    /// In epoch order. At most one is `Staged` or `Pending`, and at most one is `Active`.
    pub grants: Vec<Grant>,
    /// 0 until the first placement.
    pub latest_epoch: Epoch,
    /// The latest migration, open or finished.
    pub migration: Option<Box<Migration>>,
    /// Of the lists in `spec`. Without it, nothing is known through `spec_version`.
    pub revocations: Extension<RevocationRecord, { tags::VM_RECORD }>,
    /// The epoch of the last removal of the VM from its host, or of the placement that followed it. The guest may have kept its
    /// connections, which no host has tracked since.
    pub detached_epoch: Extension<Epoch, { tags::VM_DETACHED_EPOCH }>,
    /// Set by a placement or a revert whose grant alone does not say how the guest has come to its host.
    pub residence: Extension<Box<Residence>, { tags::VM_RESIDENCE }>,
}

/// How a guest has come to the host of the grant at `epoch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Residence {
    pub epoch: Epoch,
    /// The grant with which it came. No other host has been its placement since.
    pub first: (Epoch, FirstArrival),
    /// It has been on that host from this revision on, at the latest.
    pub since: Revision,
    /// The host that it came from, and that host's last epoch, until a handoff is confirmed.
    pub previous: Option<(HostIndex, Epoch)>,
    /// The last write that has moved a running guest without a staging, or 0 once a handoff is confirmed.
    pub running_revision: Revision,
}

impl Vm {
    pub fn find_grant(&self, state: GrantState) -> Option<&Grant> {
        self.grants.iter().find(|grant| grant.state == state)
    }

    /// Returns the grant of the host that the VM is placed on. A migration that lost its source has none.
    pub fn get_placement(&self) -> Option<&Grant> {
        self.find_grant(GrantState::Active).or_else(|| self.find_grant(GrantState::Pending))
    }

    /// Returns the migration that awaits its cutover or abort.
    pub fn get_open_migration(&self) -> Option<&Migration> {
        self.migration.as_deref().filter(|_| self.find_grant(GrantState::Staged).is_some())
    }

    /// Returns whether no grant awaits a fence.
    pub fn is_settled(&self) -> bool {
        self.grants.iter().all(|grant| matches!(grant.state, GrantState::Active | GrantState::Staged))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub host: HostIndex,
    pub epoch: Epoch,
    pub state: GrantState,
    /// The revision at which the grant entered `state`.
    pub since: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Migration {
    pub source: HostIndex,
    pub target: HostIndex,
    /// The epoch that was staged.
    pub epoch: Epoch,
    /// The decision and its revision. A recovery of the source revokes the staged grant without deciding.
    pub result: Option<(Decision, Revision)>,
    /// Set when the source's grant is retired after a handoff to the target.
    pub handoff: Option<HandoffResult>,
    /// The epoch that has returned the VM to the source after the cutover.
    pub reverted_epoch: Extension<Epoch, { tags::MIGRATION_REVERTED_EPOCH }>,
    /// The epoch at which the VM came to the source, and how. An abort or a recovery there changes neither.
    pub source_arrival: Extension<(Epoch, FirstArrival), { tags::MIGRATION_SOURCE_ARRIVAL }>,
    /// The source's last epoch, which a recovery replaces.
    pub source_epoch: Extension<Epoch, { tags::MIGRATION_SOURCE_EPOCH }>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    Cutover,
    Abort,
}

impl fmt::Display for Decision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Cutover => "a cutover",
            Self::Abort => "an abort",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Host {
    pub id: Id,
    pub failure_domain: String,
    pub handoff_address: String,
    pub session: Option<Session>,
    /// The record stays, so that no index changes. A host that joins again with this id gets it back.
    pub is_removed: bool,
    pub feature_level: AgentLevel,
    /// The host's last ended session and the revision that ended it, if that was at feature level 4 or above.
    pub session_end: Extension<(SessionId, Revision), { tags::HOST_SESSION_END }>,
    /// As stated by the agent that holds the host's session, or that held its last one.
    pub description: DescriptionField,
}

impl Host {
    pub fn get_zone(&self) -> Option<&str> {
        self.description.as_ref()?.zone.as_deref()
    }

    pub fn get_version(&self) -> Option<&str> {
        Some(&self.description.as_ref()?.version)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub nonce: [u8; 32],
    /// In a cluster with zone witnesses, the zone whose witnesses renew it. A takeover does not change it.
    pub zone: Extension<Arc<str>, { tags::SESSION_ZONE }>,
}

/// A committed change that the log does not yet record as acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Change {
    /// The hosts whose session, live at the change's revision, held a grant on an affected VM.
    pub holders: HostSet,
    /// Earlier changes that made a relevant detachment, or that this change repeats. Each must be acknowledged.
    pub prerequisites: Vec<Revision>,
    pub detachments: Vec<Detachment>,
    /// Earlier changes of which only one holder matters, because it has lost a relevant policy in them. Sorted.
    pub host_prerequisites: Extension<Vec<(Revision, HostIndex)>, { tags::CHANGE_HOST_PREREQUISITES }>,
    /// For a batch of several items: the revision of the first. The change has that of the last, and its versions lie between.
    pub first_revision: Extension<Revision, { tags::CHANGE_FIRST_REVISION }>,
    /// A holder confirms it only once it enforces every earlier change too.
    pub is_cumulative: Extension<(), { tags::CHANGE_IS_CUMULATIVE }>,
}

impl Change {
    pub fn get_host_prerequisites(&self) -> &[(Revision, HostIndex)] {
        self.host_prerequisites.as_deref().unwrap_or_default()
    }
}

/// Something that a change has removed, and that a host may use until the change is acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detachment {
    /// From the fleet's list or, below feature level 4, from a VM.
    Policy(Id),
    /// The change has detached a policy that has references from a VM of this tenant.
    Tenant(Id),
    /// The change has edited the fleet's list, which applies to every tenant.
    Fleet,
    /// From a policy's rules.
    Reference(Reference),
    /// From a group.
    Address(IpNet),
    /// The VM's previous specification, which hosts other than its own may use through a group.
    Vm(Id),
    /// A policy, from a VM on which this host held a grant.
    HostPolicy(Id, HostIndex),
    /// The change awaits every earlier detachment that concerns this dependency, and so stands for them. From feature level 5.
    Summary(epochwall_protocol::content::DependencyId),
    /// The same for the removals that overlap this prefix.
    AddressSummary(IpNet),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub id: Id,
    pub role: TokenRole,
    pub created_unix_time_ms: u64,
    /// The API compares this with its wall clock, and the log with the time in a request's author.
    pub expires_unix_time_ms: Option<u64>,
    /// The token reads what `role` reads, and changes nothing.
    pub is_read_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenRole {
    Operator,
    Orchestrator,
    Tenant(Id),
    /// An orchestrator, or any tenant that a request names.
    Delegate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub max_policies: u64,
    pub max_rules: u64,
    /// This rate and the next two are enforced by the API before a request reaches the log.
    pub changes_per_second: u32,
    /// The rules that the tenant's writes may make one host index.
    pub indexed_rules_per_second: u32,
    /// The CPU time that the leader may spend on the tenant's large requests and responses.
    pub cpu_ms_per_second: u32,
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            max_policies: 10_000,
            max_rules: 2_000_000,
            changes_per_second: 200,
            indexed_rules_per_second: 200_000,
            cpu_ms_per_second: 500,
        }
    }
}

/// What a tenant counts against its quota. An address set counts as a policy, and each of its prefixes as a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub policy_count: u64,
    pub rule_count: u64,
    /// By how many rules the last edit shrank each policy. Its history keeps them in memory until the next edit.
    pub dropped_rule_count: u64,
    pub rule_bytes: u64,
    /// The size of each policy's versions before its last one.
    pub older_history_bytes: u64,
}
