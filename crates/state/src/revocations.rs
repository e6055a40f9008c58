//! Keeps the [`RevocationRecord`] of each policy, set, group and list of policies.
//!
//! Whatever was last written below [`LEVEL_4`] has none, which means that nothing is known through its version. A record
//! drops its expired removals at its next change, so expiry visits no table.

use std::fmt;
use std::sync::OnceLock;

use epochwall_encoding::Extension;
use epochwall_policy::{Id, PortBitmap, RevocationRecord};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::FleetPolicies;
use epochwall_protocol::revocations::{Revocation, VersionedRecord};

use super::nic_policies::{has_equal_lists, is_detached};
use super::{Collection, Policy, State, Tables, Versioned, Vm};
use crate::command::{Outcome, Refusal};

/// The ports of the `allow` rules of a policy's current version, once it has been detached. It is no part of the state.
#[derive(Clone, Default)]
pub(super) struct PortCache(OnceLock<Box<PortBitmap>>);

impl fmt::Debug for PortCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PortCache")
    }
}

impl<C: Collection> Versioned<C> {
    /// Returns `None` if the last write was below [`LEVEL_4`].
    pub fn get_record(&self) -> Option<VersionedRecord> {
        self.revocations.0.clone().map(|record| VersionedRecord { version: self.get_version(), record })
    }

    /// Adds the edit that made the current version. `expired_revision` is the result of [`Tables::get_expired_revision`].
    pub(super) fn record_last_edit(&mut self, id: &DependencyId, expired_revision: Option<Revision>) {
        let Some((edit, expired_revision)) = self.get_last_edit().cloned().zip(expired_revision) else { return };
        let record = self.revocations.get_or_insert_with(|| RevocationRecord::from_pruned_revision(edit.base.0));
        record.expire_through(expired_revision.0);
        edit.delta.add_to_record(record, edit.version, id, Some(self.content.count_items()));
    }
}

impl Policy {
    /// The first call for a version reads every rule, so that detaching it from many VMs does not.
    fn get_allowed_ports(&self) -> PortBitmap {
        **self.allowed_ports.0.get_or_init(|| Box::new(PortBitmap::from_rules(&self.content)))
    }
}

impl Tables {
    /// Returns the revision through which records may drop their removals, or `None` if the state keeps no records.
    pub fn get_expired_revision(&self) -> Option<Revision> {
        (self.feature_level >= LEVEL_4).then(|| self.expired_revision.unwrap_or(Revision::ZERO))
    }

    /// Returns the record of something that the current entry creates.
    pub(super) fn create_record<const TAG: u32>(&self) -> Extension<RevocationRecord, TAG> {
        Extension(self.get_expired_revision().map(|_| RevocationRecord::default()))
    }

    /// Gives the fleet's list its record once the state has reached [`LEVEL_4`]. Every gate has that record, so it also stands
    /// for the entries that a restore has lost. A recovery needs none: a host that has seen a lost entry stops the history.
    pub(super) fn start_records(&mut self) {
        let lost_revision = self.restore.as_ref().map_or(0, |_| self.history);
        let is_started =
            self.fleet.revocations.as_ref().is_some_and(|record| record.get_pruned_revision() >= lost_revision);
        if !is_started && self.feature_level >= LEVEL_4 {
            let mut record = self.fleet.get_record();
            record.prune_through(lost_revision);
            *self.fleet.revocations = Some(record);
        }
    }

    /// Call this when the current entry has replaced the list `old`.
    pub(super) fn record_fleet_change(&mut self, old: &FleetPolicies) {
        let record = self.record_list_change(old.get_record(), old.list_excess_policies(&self.fleet));
        *self.fleet.revocations = record;
    }

    /// Returns the record of `new`, whose specification the current entry has written.
    pub(super) fn derive_vm_record(&self, old: Option<&Vm>, new: &Vm) -> Option<RevocationRecord> {
        // A deleted VM forwards nothing again.
        let Some(old) = old.filter(|_| !new.is_deleted) else { return self.create_record::<0>().0 };
        let record =
            old.revocations.0.clone().unwrap_or_else(|| RevocationRecord::from_pruned_revision(old.spec_version.0));
        let (old, new) = (&old.spec, &new.spec);
        let mut record = if old.tenant != new.tenant {
            // Every policy that stays names the groups of another tenant.
            self.record_list_change(record, self.fleet.policies.iter().chain(old.list_policies()))?
        } else if has_equal_lists(old, new) {
            self.get_expired_revision().map(|_| record)?
        } else {
            // A shared list has also covered the NICs that were removed, and that may return with another list.
            let is_split = new.identity.has_nic_policies() && !old.identity.has_nic_policies();
            let is_removed = |id: &&Id| is_detached(old, new, id) || is_split && old.policies.contains(id);
            self.record_list_change(record, old.list_policies().filter(is_removed))?
        };
        if old.identity.is_observed() && !new.identity.is_observed() {
            // Until now, any flow may have been allowed.
            record.prune_through(self.revision.0);
        }
        Some(record)
    }

    fn record_list_change<'a>(
        &self,
        mut record: RevocationRecord,
        detached: impl Iterator<Item = &'a Id>,
    ) -> Option<RevocationRecord> {
        let expired_revision = self.get_expired_revision()?;
        record.add_change(self.revision.0);
        for policy in detached.map(|id| &self.policies[id]) {
            let policy_record = policy.get_record().unwrap_or_default().get_record(policy.get_version());
            record.add_detachment(self.revision.0, policy.get_allowed_ports(), &policy_record);
        }
        record.expire_through(expired_revision.0);
        Some(record)
    }
}

impl State {
    pub(super) fn expire_revocations(&mut self, through: Revision) -> Result<Outcome, Refusal> {
        let expired_revision = self.get_expired_revision().ok_or(Refusal::Void)?;
        *self.tables.expired_revision = Some(expired_revision.max(through.min(self.revision)));
        self.accept()
    }
}
