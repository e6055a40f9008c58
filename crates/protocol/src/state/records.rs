//! The records of the replicated state. Their encoding is the snapshot format.

use std::fmt;
use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleSet, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::command::{Author, HandoffResult, Refusal};
use crate::{Epoch, HostIndex, Revision, SessionId};

/// The number of versions that a policy's history retains.
pub const HISTORY_LIMIT: usize = 32;
/// The memory that a version uses besides its edit's rules.
const VERSION_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "(RuleSet, Vec<Arc<PolicyVersion>>)")]
pub struct Policy {
    pub rules: RuleSet,
    /// The retained versions, oldest first. The last one is the current version.
    pub history: Vec<Arc<PolicyVersion>>,
    #[serde(skip)]
    summary: HistorySummary,
}

/// Derived from a policy's history. Reading the history instead costs two cache misses for each version.
#[derive(Clone, Debug, Default)]
struct HistorySummary {
    version: Revision,
    edit_bytes: usize,
    last_edit_bytes: usize,
    dropped_rule_count: usize,
}

impl HistorySummary {
    fn add_version(&mut self, entry: &PolicyVersion) {
        let count_dropped_rules = |delta: &RuleDelta| delta.removed.len().saturating_sub(delta.added.len());
        self.version = entry.version;
        self.last_edit_bytes = entry.get_size_bytes();
        self.edit_bytes += self.last_edit_bytes;
        self.dropped_rule_count = entry.edit.as_ref().map_or(0, |edit| count_dropped_rules(&edit.delta));
    }
}

impl From<(RuleSet, Vec<Arc<PolicyVersion>>)> for Policy {
    fn from((rules, history): (RuleSet, Vec<Arc<PolicyVersion>>)) -> Self {
        let mut summary = HistorySummary::default();
        history.iter().for_each(|entry| summary.add_version(entry));
        Self { rules, history, summary }
    }
}

impl Policy {
    pub fn get_version(&self) -> Revision {
        self.summary.version
    }

    /// Returns the size of the rules and of the history.
    pub fn get_size_bytes(&self) -> usize {
        self.rules.get_encoded_size() + self.summary.edit_bytes
    }

    pub(super) fn get_usage(&self) -> Usage {
        let overhead_bytes = self.history.len().saturating_sub(1) * VERSION_OVERHEAD_BYTES;
        Usage {
            policy_count: 1,
            rule_count: self.rules.len() as u64,
            dropped_rule_count: self.summary.dropped_rule_count as u64,
            rule_bytes: self.rules.get_encoded_size() as u64,
            older_history_bytes: (self.summary.edit_bytes - self.summary.last_edit_bytes + overhead_bytes) as u64,
        }
    }

    /// Appends `entry`, after dropping the oldest versions that exceed [`HISTORY_LIMIT`] or `budget_bytes`. Returns those.
    pub(super) fn add_version(&mut self, entry: PolicyVersion, budget_bytes: usize) -> Vec<Arc<PolicyVersion>> {
        let mut dropped = Vec::new();
        while self.history.len() >= HISTORY_LIMIT || self.summary.edit_bytes > budget_bytes {
            dropped.push(self.drop_oldest_version());
        }
        self.summary.add_version(&entry);
        self.history.push(Arc::new(entry));
        dropped
    }

    pub(super) fn drop_oldest_version(&mut self) -> Arc<PolicyVersion> {
        let oldest = self.history.remove(0);
        self.summary.edit_bytes -= oldest.get_size_bytes();
        oldest
    }

    /// Returns the rules that the policy, which is named `id`, had at `version`.
    pub fn reconstruct_rules(&self, id: &Id, version: Revision) -> Result<RuleSet, Refusal> {
        let edits =
            self.get_edits_since(version).ok_or_else(|| Refusal::UnknownVersion { policy: id.clone(), version })?;
        Ok(edits.rev().try_fold(self.rules.clone(), |rules, edit| rules.apply_delta(&edit.delta.invert()))?)
    }

    /// Returns the edits that lead from `version` to the current version, if they are all retained.
    pub fn get_edits_since(&self, version: Revision) -> Option<impl DoubleEndedIterator<Item = &Arc<PolicyEdit>>> {
        let is_successor = |entry: &Arc<PolicyVersion>| entry.edit.as_ref().is_some_and(|edit| edit.base == version);
        let start = match version == self.get_version() {
            true => self.history.len(),
            false => self.history.iter().rposition(is_successor)?,
        };
        Some(self.history[start..].iter().filter_map(|entry| entry.edit.as_ref()))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyVersion {
    pub version: Revision,
    pub author: Option<Author>,
    /// `None` for the version that created the policy.
    pub edit: Option<Arc<PolicyEdit>>,
}

impl PolicyVersion {
    pub(super) fn get_size_bytes(&self) -> usize {
        self.edit.as_ref().map_or(0, |edit| edit.get_size_bytes())
    }
}

/// The difference between two consecutive versions of a policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyEdit {
    pub base: Revision,
    pub version: Revision,
    pub delta: RuleDelta,
}

impl PolicyEdit {
    pub fn get_size_bytes(&self) -> usize {
        self.delta.added.get_encoded_size() + self.delta.removed.get_encoded_size()
    }
}

/// Returns the tenant that owns `policy`: the part of its id before the first dot.
pub fn get_policy_owner(policy: &Id) -> Option<&str> {
    policy.as_str().split_once('.').map(|(tenant, _)| tenant)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSpec {
    pub tenant: Id,
    pub operator_policies: Vec<Id>,
    pub policies: Vec<Id>,
    pub identity: VmIdentity,
}

impl VmSpec {
    /// Returns the attached policies in evaluation order.
    pub fn list_policies(&self) -> impl Iterator<Item = &Id> {
        self.operator_policies.iter().chain(&self.policies)
    }
}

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GrantState {
    /// The host loads the rules and awaits the cutover.
    Staged,
    /// The host awaits a handoff, or the fence of every other grant.
    Pending,
    Active,
    Revoked,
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub nonce: [u8; 32],
}

/// A committed change that the log does not yet record as acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The hosts whose session, live at the change's revision, held a grant on an affected VM. Sorted.
    pub holders: Vec<HostIndex>,
    /// Earlier changes that detached an affected policy, or that this change repeats.
    pub prerequisites: Vec<Revision>,
    pub detached_policies: Vec<Id>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub id: Id,
    pub role: TokenRole,
    pub created_unix_time_ms: u64,
    /// The API compares this with its wall clock. No entry's result depends on that comparison.
    pub expires_unix_time_ms: Option<u64>,
    /// The token reads what `role` reads, and changes nothing.
    pub is_read_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenRole {
    Operator,
    Orchestrator,
    Tenant(Id),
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

/// What a tenant's policies count against its quota.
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
