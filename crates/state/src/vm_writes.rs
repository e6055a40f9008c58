//! The only writer of the VM table and its indexes.

use std::mem::swap;
use std::sync::Arc;

use epochwall_policy::Id;
use imbl::OrdMap;

use super::indexes::Indexes;
use super::parallel::{MIN_PARALLEL_VM_COUNT, run_both};
use super::{State, Vm};

/// A result of [`State::prepare_vm_write`].
#[derive(Debug)]
#[must_use]
pub(super) struct VmWrite {
    pub id: Id,
    pub old: Option<Arc<Vm>>,
    pub new: Arc<Vm>,
}

impl VmWrite {
    pub fn is_removal(&self) -> bool {
        self.new.is_deleted && self.new.grants.is_empty()
    }

    fn update_table(&self, vms: &mut OrdMap<Id, Arc<Vm>>) {
        match self.is_removal() {
            true => vms.remove(&self.id),
            false => vms.insert(self.id.clone(), self.new.clone()),
        };
    }

    /// Changes only [`Indexes::attachments`].
    fn update_attachments(&self, indexes: &mut Indexes) {
        match self.old.as_deref() {
            // A version below the current revision names one specification.
            Some(old) if old.spec_version == self.new.spec_version && old.spec_version < self.new.modified => {
                indexes.replace_attached_grants(old, &self.new)
            }
            // Adding before removing keeps an unchanged host in its policies' sets, which can hold the whole fleet.
            old => {
                indexes.add_attachments(&self.new);
                old.inspect(|old| indexes.remove_attachments(old));
            }
        }
    }

    /// Changes only the fields of [`swap_lists`].
    fn update_lists(&self, indexes: &mut Indexes) {
        indexes.update_vm_lists(&self.id, self.old.as_deref(), &self.new);
        indexes.update_tenant_hosts(self.old.as_deref(), &self.new);
    }

    fn update_hosts(&self, indexes: &mut Indexes) {
        indexes.update_observed_counts(self.old.as_deref(), &self.new);
        self.old.as_deref().inspect(|old| indexes.remove_grants(&self.id, old));
        if !self.is_removal() {
            indexes.add_grants(&self.id, &self.new);
        }
    }
}

fn swap_lists(left: &mut Indexes, right: &mut Indexes) {
    swap(&mut left.tenant_vms, &mut right.tenant_vms);
    swap(&mut left.tenant_hosts, &mut right.tenant_hosts);
    swap(&mut left.migrating_vms, &mut right.migrating_vms);
    swap(&mut left.placed_vms_by_revision, &mut right.placed_vms_by_revision);
}

impl State {
    /// Each of the four parts spends its time on cache misses, so many writes get a thread for each.
    pub(super) fn commit_vm_writes(&mut self, writes: &[VmWrite]) {
        let (vms, indexes) = (&mut self.tables.vms, &mut self.indexes);
        if writes.len() < MIN_PARALLEL_VM_COUNT {
            for write in writes {
                write.update_attachments(indexes);
                write.update_lists(indexes);
                write.update_hosts(indexes);
                write.update_table(vms);
            }
            return;
        }
        let (mut attachments, mut lists): (Indexes, Indexes) = Default::default();
        swap(&mut indexes.attachments, &mut attachments.attachments);
        swap_lists(indexes, &mut lists);
        let update_attachments = || writes.iter().for_each(|write| write.update_attachments(&mut attachments));
        let update_lists = || writes.iter().for_each(|write| write.update_lists(&mut lists));
        let update_hosts = || writes.iter().for_each(|write| write.update_hosts(indexes));
        let update_table = || writes.iter().for_each(|write| write.update_table(vms));
        run_both(
            true,
            || run_both(true, update_lists, update_hosts),
            || run_both(true, update_table, update_attachments),
        );
        swap(&mut indexes.attachments, &mut attachments.attachments);
        swap_lists(indexes, &mut lists);
    }
}
