//! Commands on the list of fleet policies: its scopes, and its revert unless it is confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, MAX_POLICIES_PER_VM};
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::{FleetPolicies, Scope, Scopes};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{AuditNote, AuditScope, Detachment, State, Tables};
use crate::answers::FleetAnswers;
use crate::command::{Author, Outcome, Refusal};

/// Every view of a VM carries the scopes.
const MAX_SCOPED_TENANTS: usize = 1_024;
/// At the shortest timeout of one second, these outlast the 30 minutes in which a request may be repeated.
const REVERTED_VERSION_LIMIT: usize = 4_096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetWrite {
    pub policies: Vec<Id>,
    /// `None` keeps the scope of each policy that stays listed.
    pub scopes: Option<BTreeMap<Id, Scope>>,
    pub revert_after_ms: Option<u64>,
}

/// Belongs to the current version of the list, since any other write of it decides the revert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRevert {
    pub previous: FleetPolicies,
    /// From the commit. `None` after a restore or a recovery, which may have lost the confirmation.
    pub timeout_ms: Option<u64>,
    author: Option<Author>,
    /// `None` if the write of the list has started the timer, and no elapsed time is logged.
    progress: Extension<RevertProgress, { tags::REVERT_PROGRESS }>,
    /// What requests had decided of `previous` since a restore.
    pub(super) previous_answers: Extension<FleetAnswers, { tags::PREVIOUS_FLEET_ANSWERS }>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevertProgress {
    /// The revision that started the timer.
    pub start: Revision,
    /// A lower bound of the time since the commit of `start`.
    pub elapsed_ms: u64,
}

/// What the store keeps beside the list, and no host needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRollout {
    pub pending_revert: Option<PendingRevert>,
    reverted_versions: OrdSet<Revision>,
    /// Set by the first scope or restore.
    pub(super) salt: Option<u64>,
    /// See [`FleetAnswers`].
    pub(super) scope_answers: Extension<BTreeMap<Id, Revision>, { tags::FLEET_SCOPE_ANSWERS }>,
}

impl FleetRollout {
    pub(super) fn suspend_revert(&mut self) {
        self.pending_revert.iter_mut().for_each(|pending| pending.timeout_ms = None);
    }

    /// Returns whether the list of this version has been reverted.
    pub fn is_reverted(&self, version: Revision) -> bool {
        self.reverted_versions.contains(&version)
    }
}

impl Tables {
    pub fn get_scope_salt(&self) -> u64 {
        self.fleet_rollout.salt.unwrap_or(self.history)
    }

    /// Returns the timeout and the progress of the pending revert, unless that is suspended.
    pub fn find_running_revert(&self) -> Option<(Duration, RevertProgress)> {
        let pending = self.fleet_rollout.pending_revert.as_ref()?;
        let progress = pending.progress.unwrap_or(RevertProgress { start: self.fleet.version, elapsed_ms: 0 });
        Some((Duration::from_millis(pending.timeout_ms?), progress))
    }

    /// Returns whether a pending revert would list the policy again.
    pub(super) fn is_pinned_by_revert(&self, policy: &Id) -> bool {
        self.fleet_rollout.pending_revert.as_ref().is_some_and(|pending| pending.previous.policies.contains(policy))
    }

    /// Returns the current list with the policies and scopes of `write`.
    pub fn resolve_fleet_write(&self, write: FleetWrite) -> Result<FleetPolicies, Refusal> {
        let FleetWrite { policies, scopes, .. } = write;
        let refuse = |reason: String| Err(Refusal::InvalidFleetPolicies(reason));
        if policies.len() > MAX_POLICIES_PER_VM {
            return refuse(format!("the list has {} policies; the limit is {MAX_POLICIES_PER_VM}", policies.len()));
        }
        for (position, policy) in policies.iter().enumerate() {
            if !self.policies.contains_key(policy) {
                return refuse(format!("policy {policy} does not exist"));
            }
            if policies[..position].contains(policy) {
                return refuse(format!("the list names policy {policy} more than once"));
            }
        }
        let kept_scopes = self.fleet.list_scopes().filter(|(policy, _)| policies.contains(policy));
        let by_policy = scopes.unwrap_or_else(|| kept_scopes.map(|(id, scope)| (id.clone(), scope.clone())).collect());
        if let Some(policy) = by_policy.keys().find(|policy| !policies.contains(policy)) {
            return refuse(format!("policy {policy} has a scope, and is not in the list"));
        }
        let count_tenants = |scope: &Scope| if let Scope::Tenants(tenants) = scope { tenants.len() } else { 0 };
        let tenant_count: usize = by_policy.values().map(count_tenants).sum();
        if tenant_count > MAX_SCOPED_TENANTS {
            return refuse(format!("the scopes name {tenant_count} tenants; the limit is {MAX_SCOPED_TENANTS}"));
        }
        let scopes = (!by_policy.is_empty()).then(|| Arc::new(Scopes { salt: self.get_scope_salt(), by_policy }));
        Ok(FleetPolicies { policies, scopes: Extension(scopes), ..self.fleet.clone() })
    }

    /// Returns the number of VMs that a policy with a scope applies to, or `None` for another policy. It visits every VM.
    pub fn count_scoped_vms(&self, policy: &Id) -> Option<usize> {
        self.fleet.get_scope(policy)?;
        let vms = self.vms.iter().filter(|(id, vm)| {
            !vm.is_deleted
                && (self.fleet.is_in_scope(policy, id, &vm.spec.tenant)
                    || vm.spec.list_policies().any(|attached| attached == policy))
        });
        Some(vms.count())
    }
}

impl State {
    /// A write that `is_conditional` follows a read, so each scope that it leaves unchanged may be a copy.
    pub(super) fn write_fleet_policies(
        &mut self,
        write: FleetWrite,
        is_conditional: bool,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let (timeout_ms, has_scopes) = (write.revert_after_ms, write.scopes.is_some());
        let list = self.resolve_fleet_write(write)?;
        let is_given = |id: &&Id| has_scopes && (!is_conditional || list.get_scope(id) != self.fleet.get_scope(id));
        let scoped_policies = list.policies.iter().filter(is_given).cloned().collect();
        let outcome = match timeout_ms {
            _ if list != self.fleet => {
                let answers = Some(self.get_fleet_answers()).filter(|_| !self.restore_sources.is_empty());
                let previous_answers = Extension(answers.filter(|_| self.feature_level >= LEVEL_5));
                let (previous, author, progress) = (self.replace_fleet_list(list), author.cloned(), Extension::NONE);
                self.tables.fleet_rollout.pending_revert =
                    timeout_ms.map(|_| PendingRevert { previous, timeout_ms, author, progress, previous_answers });
                self.accept()
            }
            Some(timeout_ms) => self.repeat_timed_write(timeout_ms, author),
            None => self.cancel_revert(),
        }?;
        // A write that asks for a revert, and leaves none pending, confirms nothing.
        if self.feature_level >= LEVEL_5 && timeout_ms.is_some() == self.fleet_rollout.pending_revert.is_some() {
            self.tables.record_fleet_answer(scoped_policies);
        }
        Ok(outcome)
    }

    /// A repeat that asks for a revert must not confirm the list, nor prolong a running timer.
    fn repeat_timed_write(&mut self, timeout_ms: u64, author: Option<&Author>) -> Result<Outcome, Refusal> {
        let (start, level) = (self.revision, self.feature_level);
        let Some(pending) = self.tables.fleet_rollout.pending_revert.as_mut().filter(|_| level >= LEVEL_5) else {
            return self.repeat_fleet_write();
        };
        match pending.timeout_ms {
            Some(running_ms) if timeout_ms < running_ms => Err(Refusal::InvalidFleetPolicies(format!(
                "this list reverts {running_ms} ms after its first write, which revert_after_ms {timeout_ms} cannot \
                 shorten; set the previous list instead"
            ))),
            Some(_) => self.repeat_fleet_write(),
            None => {
                (pending.timeout_ms, pending.author) = (Some(timeout_ms), author.cloned());
                *pending.progress = Some(RevertProgress { start, elapsed_ms: 0 });
                self.effects.prerequisites.push(self.tables.fleet.version);
                self.accept()
            }
        }
    }

    pub(super) fn record_revert_progress(&mut self, progress: RevertProgress) -> Result<Outcome, Refusal> {
        let is_later = |(_, logged): (_, RevertProgress)| {
            logged.start == progress.start && logged.elapsed_ms < progress.elapsed_ms
        };
        let is_valid = self.find_running_revert().is_some_and(is_later);
        let pending = self.tables.fleet_rollout.pending_revert.as_mut().filter(|_| is_valid).ok_or(Refusal::Void)?;
        *pending.progress = Some(progress);
        self.accept()
    }

    pub(super) fn confirm_fleet_policies(&mut self, version: Revision) -> Result<Outcome, Refusal> {
        // A write that leaves the list unchanged may answer with a later revision. A lost write had none of those.
        let later_revisions = self.fleet.version.max(self.get_history_start())..self.revision;
        let is_later = later_revisions.contains(&version) && !self.is_in_stride(version) && !self.is_skipped(version);
        if version != self.fleet.version && !is_later {
            return Err(Refusal::FleetListSuperseded { version, current: self.fleet.version });
        }
        self.cancel_revert()
    }

    pub(super) fn revert_fleet_policies(&mut self, version: Revision) -> Result<Outcome, Refusal> {
        let is_current = version == self.fleet.version;
        let rollout = &mut self.tables.fleet_rollout;
        let pending = rollout.pending_revert.take_if(|pending| is_current && pending.timeout_ms.is_some());
        let PendingRevert { previous, timeout_ms, author, progress, previous_answers } =
            pending.ok_or(Refusal::Void)?;
        // A write that restarted the timer was answered with its own revision.
        rollout.reverted_versions.extend([version].into_iter().chain(progress.map(|progress| progress.start)));
        while rollout.reverted_versions.len() > REVERTED_VERSION_LIMIT {
            rollout.reverted_versions.remove_min();
        }
        self.replace_fleet_list(previous);
        if self.feature_level >= LEVEL_5 {
            self.tables.set_fleet_answers(previous_answers.0.unwrap_or_default());
        }
        if let Some((author, timeout_ms)) = author.zip(timeout_ms) {
            let body = format!(r#"{{"revision":{version}}}"#);
            let (method, path) = ("REVERT".to_owned(), "/v1/fleet-policies".to_owned());
            let note = AuditNote {
                scope: AuditScope::Cluster,
                method,
                path,
                body_size_bytes: body.len() as u64,
                body,
                user: Default::default(),
            };
            let unix_time_ms = author.unix_time_ms.saturating_add(timeout_ms);
            self.record_audit_note(note, &Author { unix_time_ms, ..author });
        }
        self.accept()
    }

    fn repeat_fleet_write(&self) -> Result<Outcome, Refusal> {
        Ok(Outcome { revision: self.fleet.version, epoch: None })
    }

    /// The answer also says that the list is enforced.
    fn cancel_revert(&mut self) -> Result<Outcome, Refusal> {
        if self.tables.fleet_rollout.pending_revert.take().is_none() {
            return self.repeat_fleet_write();
        }
        self.effects.prerequisites.push(self.tables.fleet.version);
        self.accept()
    }

    /// Returns the previous list, without its record.
    fn replace_fleet_list(&mut self, list: FleetPolicies) -> FleetPolicies {
        if let Some(scopes) = &*list.scopes {
            self.tables.fleet_rollout.salt = Some(scopes.salt);
        }
        let list = FleetPolicies { version: self.revision, revocations: Extension::NONE, ..list };
        let old = std::mem::replace(&mut self.tables.fleet, list);
        self.tables.record_fleet_change(&old);
        let new = &self.tables.fleet;
        // A host has a policy only while one of its VMs is in the scope, so a wider scope announces it again.
        self.effects.added_fleet_policies = Some(new.list_excess_policies(&old).cloned().collect());
        self.effects.detachments.extend(old.list_excess_policies(new).cloned().map(Detachment::Policy));
        self.effects.detachments.push(Detachment::Fleet);
        FleetPolicies { revocations: Extension::NONE, ..old }
    }
}
