//! Commands on the list of fleet policies: its scopes, and its revert unless it is confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_encoding::Extension;
use epochwall_policy::{Id, MAX_POLICIES_PER_VM};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{FleetPolicies, Scope, Scopes};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{AuditNote, AuditScope, Detachment, State, Tables};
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
}

/// What the store keeps beside the list, and no host needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRollout {
    pub pending_revert: Option<PendingRevert>,
    reverted_versions: OrdSet<Revision>,
    /// Set by the first scope.
    salt: Option<u64>,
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
    pub(super) fn write_fleet_policies(
        &mut self,
        write: FleetWrite,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let timeout_ms = write.revert_after_ms;
        let list = self.resolve_fleet_write(write)?;
        if list == self.fleet {
            // A repeat that asks for a revert must not confirm the list, nor prolong the timer.
            return if timeout_ms.is_some() { self.repeat_fleet_write() } else { self.cancel_revert() };
        }
        let previous = self.replace_fleet_list(list);
        self.tables.fleet_rollout.pending_revert =
            timeout_ms.map(|_| PendingRevert { previous, timeout_ms, author: author.cloned() });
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
        let PendingRevert { previous, timeout_ms, author } = pending.ok_or(Refusal::Void)?;
        rollout.reverted_versions.insert(version);
        if rollout.reverted_versions.len() > REVERTED_VERSION_LIMIT {
            rollout.reverted_versions.remove_min();
        }
        self.replace_fleet_list(previous);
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
