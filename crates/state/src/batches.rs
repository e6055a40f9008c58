//! Applies the writes of many VMs in one entry, so that the hosts of a group get one edit for all of them.
//!
//! Each item is applied as if it were an entry: it has its own revision, checks, idempotency key, refusal and audit record,
//! and leaves the versions that it would leave alone. Only the groups' edits, the effects and the [`Change`](super::Change)
//! are shared. They belong to the last item's revision, and no host or reader sees a state between two items.

use std::collections::HashSet;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{Revision, Term};
use serde::{Deserialize, Serialize};

use super::groups::list_changed_memberships;
use super::{AuditNote, NicEdit, State, Tables, VmEdit};
use crate::command::{Author, Command, Idempotency, Origin, Outcome, Refusal, Request};

/// The result of each item of a [`Command::WriteVms`], in order.
pub type ItemResults = Vec<Result<Outcome, Refusal>>;

/// A [`Request`] that writes one VM's specification. It cannot hold a batch, so decoding does not recurse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchItem {
    vm: Id,
    write: VmWrite,
    author: Option<Author>,
    idempotency: Option<Idempotency>,
    expected_version: Option<Revision>,
    expected_spec_version: Option<Revision>,
    predecessor: Option<u128>,
    audit: Option<Box<AuditNote>>,
    origin: Option<Origin>,
    source: Option<Box<super::SourceWrites>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum VmWrite {
    Put(Box<VmSpec>),
    Edit { edit: Box<VmEdit>, tenant: Option<Id> },
    EditNics(Box<NicEdit>),
    Delete,
}

impl BatchItem {
    /// Returns `None` for a request that needs an entry of its own.
    pub fn from_request(request: Request) -> Option<Self> {
        // The pattern is exhaustive, so that a new field cannot be left out.
        let Request {
            feature_level: _,
            command,
            author,
            idempotency,
            expected_version,
            predecessor,
            audit,
            origin,
            required_level: Extension(None),
            is_rollback: Extension(None),
            is_shared: Extension(None),
            expected_spec_version: Extension(expected_spec_version),
            source: Extension(source),
        } = request
        else {
            return None;
        };
        let (vm, write) = match command {
            Command::PutVm { id, spec } => (id, VmWrite::Put(Box::new(spec))),
            Command::EditVm { id, edit, tenant } => (id, VmWrite::Edit { edit, tenant }),
            Command::EditNics { id, edit } => (id, VmWrite::EditNics(edit)),
            Command::DeleteVm { id } => (id, VmWrite::Delete),
            _ => return None,
        };
        Some(Self {
            vm,
            write,
            author,
            idempotency,
            expected_version,
            expected_spec_version,
            predecessor,
            audit,
            origin,
            source,
        })
    }

    pub fn into_request(self) -> Request {
        let Self { vm: id, author, idempotency, expected_version, predecessor, audit, origin, .. } = self;
        let command = match self.write {
            VmWrite::Put(spec) => Command::PutVm { id, spec: *spec },
            VmWrite::Edit { edit, tenant } => Command::EditVm { id, edit, tenant },
            VmWrite::EditNics(edit) => Command::EditNics { id, edit },
            VmWrite::Delete => Command::DeleteVm { id },
        };
        Request {
            feature_level: LEVEL_3,
            author,
            idempotency,
            expected_version,
            expected_spec_version: Extension(self.expected_spec_version),
            source: Extension(self.source),
            predecessor,
            audit,
            origin,
            ..command.into()
        }
    }

    pub(super) fn get_idempotency(&self) -> Option<Idempotency> {
        self.idempotency
    }

    pub fn get_vm(&self) -> &Id {
        &self.vm
    }

    /// Returns the tenant and the policies, as far as the item sets them.
    pub(super) fn list_new_attachments(&self) -> (Option<&Id>, Vec<&Id>) {
        let edit = match &self.write {
            VmWrite::Put(spec) => return (Some(&spec.tenant), spec.list_policies().collect()),
            VmWrite::Edit { edit, .. } => edit,
            VmWrite::EditNics(edit) => &edit.fields,
            VmWrite::Delete => return (None, Vec::new()),
        };
        (edit.tenant.as_ref(), edit.iter_policies().collect())
    }
}

impl Command {
    /// Returns whether a request with this command can be a [`BatchItem`].
    pub fn is_batchable(&self) -> bool {
        matches!(self, Self::PutVm { .. } | Self::EditVm { .. } | Self::EditNics { .. } | Self::DeleteVm { .. })
    }
}

impl Tables {
    /// Returns the revision of the change that a wait for `revision` waits for. It differs only for an item of a batch
    /// that the log does not record as acknowledged.
    pub fn get_change_revision(&self, revision: Revision) -> Revision {
        match self.unacknowledged.get_next(&revision) {
            Some((&last, change)) if change.first_revision.is_some_and(|first| first <= revision) => last,
            _ => revision,
        }
    }

    /// Returns the revision through which the log records every change as acknowledged.
    pub fn get_acknowledged_revision(&self) -> Revision {
        let oldest = self.unacknowledged.get_min();
        let oldest = oldest.map(|(last, change)| change.first_revision.unwrap_or(*last));
        let blocked = self.list_zone_backlogs().map(|(_, backlog)| backlog.get_first_revision());
        blocked.chain(oldest).min().map_or(self.revision, |revision| revision.saturating_sub(1))
    }
}

impl State {
    /// Among the groups that hosts use and whose members `command` would change now, returns the one with the most hosts,
    /// and their number. Returns `None` if the log takes no batches yet.
    pub fn find_widest_edited_group(&self, command: &Command) -> Option<(DependencyId, usize)> {
        if self.feature_level < LEVEL_4 {
            return None;
        }
        let (id, new) = match command {
            Command::PutVm { id, spec } => (id, Some(spec.clone())),
            Command::EditVm { id, edit, tenant } => {
                // A tenant's write of another tenant's VM is refused, and must not delay that tenant's.
                let is_owner = |tenant: &Id| self.get_vm(id.as_str()).is_some_and(|vm| vm.spec.tenant == *tenant);
                let new = self.resolve_edit(id, VmEdit::clone(edit)).ok();
                (id, Some(new.filter(|new| tenant.as_ref().is_none_or(|it| is_owner(it) && new.tenant == *it))?))
            }
            Command::EditNics { id, edit } => (id, Some(self.resolve_nic_edit(id, NicEdit::clone(edit))?)),
            Command::DeleteVm { id } => (id, None),
            _ => return None,
        };
        let old = self.get_vm(id.as_str()).map(|vm| &vm.spec);
        let memberships = list_changed_memberships(old, new.as_ref());
        let groups = memberships.filter(|(_, policy, _)| self.tracked_groups.contains_key(*policy));
        let count_hosts = |(spec, policy, _): (&VmSpec, &Id, _)| {
            let id = DependencyId::Group { policy: policy.clone(), tenant: spec.tenant.clone() };
            (self.get_host_set(&id).len(), id)
        };
        groups.map(count_hosts).max().filter(|(host_count, _)| *host_count > 0).map(|(host_count, id)| (id, host_count))
    }

    pub(super) fn apply_batch(&mut self, term: Term, items: Vec<BatchItem>) -> Result<Outcome, Refusal> {
        if self.feature_level < LEVEL_4 {
            return Err(Refusal::Void);
        }
        let first_revision = self.revision;
        self.effects.batch_start = Some(first_revision);
        let mut written_vms = HashSet::with_capacity(items.len());
        for (index, item) in (0..).zip(items) {
            self.tables.revision = first_revision + index;
            // A deletion and a creation in one effect would hide from the host that the VM's connection table has ended.
            let result = match written_vms.insert(item.vm.clone()) {
                true => self.apply_once(term, item.into_request()),
                false => Err(Refusal::Void),
            };
            self.effects.item_results.push(result);
            self.effects.tenant_vms.clear();
        }
        self.update_groups();
        self.record_change();
        self.accept()
    }
}
