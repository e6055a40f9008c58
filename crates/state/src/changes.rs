//! Derives who must confirm a change, and keeps that until the log records the acknowledgement.

use std::sync::Arc;

use az::Az;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, Reference};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::GrantState;
use epochwall_protocol::{HostIndex, Revision};

use super::indexes::Indexes;
use super::{Change, Detachment, State};
use crate::command::{Command, Outcome, Refusal};

impl State {
    /// Records the holders of the current entry. A later leader could not derive them from later attachments.
    pub(super) fn record_change(&mut self) {
        let mut holders: Vec<_> = self.effects.vms.iter().map(|&(host, _)| host).collect();
        let mut prerequisites = std::mem::take(&mut self.effects.prerequisites);
        prerequisites.retain(|revision| self.unacknowledged.contains_key(revision));
        for id in &self.effects.changed {
            holders.extend(self.list_hosts(id));
            prerequisites.extend(self.list_detachments(id));
        }
        if self.effects.added_fleet_policies.is_some() {
            holders.extend(self.list_occupied_hosts());
        }
        if self.effects.has_new_witnesses || self.effects.has_new_era {
            holders.extend(0..self.hosts.len().az::<HostIndex>());
        }
        holders.retain(|&host| self.get_session_id(host).is_some());
        if holders.is_empty() && prerequisites.is_empty() {
            return;
        }
        let mut detachments = std::mem::take(&mut self.effects.detachments);
        sort_distinct(&mut holders);
        sort_distinct(&mut prerequisites);
        sort_distinct(&mut detachments);
        self.indexes.add_detachments(self.tables.revision, &detachments);
        let change = Arc::new(Change { holders, prerequisites, detachments });
        self.tables.unacknowledged.insert(self.tables.revision, change.clone());
        self.effects.change = Some(change);
    }

    /// Records an entry that is no change itself, and has activated grants, as a change of their hosts. Only an awaited host gets
    /// a floor, from which it learns that its relays have failed. A target that has confirmed a handoff already forwards.
    pub(super) fn record_activations(&mut self) {
        let is_activated = |(host, id): &&(HostIndex, Id)| {
            let Some(vm) = self.vms.get(id) else { return false };
            let handoff = vm.migration.as_ref().and_then(|migration| migration.handoff);
            vm.find_grant(GrantState::Active).is_some_and(|grant| {
                let is_open = handoff.is_some_and(|handoff| handoff.epoch == grant.epoch && handoff.gap_us.is_some());
                (grant.host, grant.since) == (*host, self.revision) && !is_open && self.get_session_id(*host).is_some()
            })
        };
        let mut holders: Vec<_> = self.effects.vms.iter().filter(is_activated).map(|&(host, _)| host).collect();
        if !holders.is_empty() {
            sort_distinct(&mut holders);
            let change = Arc::new(Change { holders, prerequisites: Vec::new(), detachments: Vec::new() });
            self.tables.unacknowledged.insert(self.tables.revision, change.clone());
            self.effects.change = Some(change);
        }
    }

    /// Returns, oldest first, the changes that the log does not record as acknowledged, and without which a host that is
    /// no holder may still use `id`.
    pub fn list_detachments(&self, id: &DependencyId) -> Vec<Revision> {
        let get_detachments = |detachment| self.indexes.get_detachments(&detachment);
        let (reference, tenant_changes) = match id {
            DependencyId::Policy(id) => return get_detachments(Detachment::Policy(id.clone())).to_vec(),
            DependencyId::Set(id) => (Reference::Set(id.clone()), None),
            DependencyId::Group { policy, tenant } => {
                (Reference::Group(policy.clone()), Some(get_detachments(Detachment::Tenant(tenant.clone()))))
            }
        };
        // A policy's edit that removed the reference has that policy's earlier detachments as its own prerequisites.
        let mut revisions = get_detachments(Detachment::Reference(reference.clone())).to_vec();
        // Detaching a policy from another tenant's VM says nothing of a group. Removing it from the fleet's list does.
        let is_relevant = |revision: &&Revision| {
            let is_listed = |revisions: &[Revision]| revisions.binary_search(revision).is_ok();
            tenant_changes.is_none_or(is_listed) || is_listed(get_detachments(Detachment::Fleet))
        };
        for policy in self.list_referrers(&reference) {
            revisions.extend(get_detachments(Detachment::Policy(policy.clone())).iter().filter(is_relevant));
        }
        sort_distinct(&mut revisions);
        revisions
    }

    /// If `command` deletes what is already deleted, returns a change that the log does not record as acknowledged, and
    /// without which a host may still use the subject.
    pub fn find_pending_deletion(&self, command: &Command) -> Option<Revision> {
        let id = match command {
            Command::DeleteVm { id } if self.get_vm(id.as_str()).is_none() => {
                // Below level 3 only the tombstone names the deletion, until the VM's own hosts have applied it.
                let last_write = self.indexes.get_detachments(&Detachment::Vm(id.clone())).last().copied();
                let revision = last_write.or_else(|| Some(self.vms.get(id)?.spec_version));
                return revision.filter(|revision| self.unacknowledged.contains_key(revision));
            }
            Command::DeletePolicy { .. } | Command::DeleteAddressSet { .. } => command.get_dependency_id()?,
            _ => return None,
        };
        if self.get_version(&id) != Revision::ZERO {
            return None;
        }
        let detachments = self.list_detachments(&id);
        let last_detachment = *detachments.last()?;
        if detachments.len() == 1 {
            return Some(last_detachment);
        }
        let covers_detachments = |change: &Change| {
            change.holders.is_empty() && detachments.iter().all(|item| change.prerequisites.binary_search(item).is_ok())
        };
        let mut changes = self.unacknowledged.range(last_detachment..);
        changes.find(|(_, change)| covers_detachments(change)).map(|(&revision, _)| revision)
    }

    pub(super) fn acknowledge_changes(&mut self, through: Revision, except: &[Revision]) -> Result<Outcome, Refusal> {
        for (&revision, change) in self.tables.unacknowledged.clone().range(..=through) {
            if except.binary_search(&revision).is_err() {
                self.indexes.remove_detachments(revision, &change.detachments);
                self.tables.unacknowledged.remove(&revision);
            }
        }
        self.accept()
    }
}

impl Indexes {
    /// Returns the revisions in order.
    pub fn get_detachments(&self, detachment: &Detachment) -> &[Revision] {
        self.detachments.get(detachment).map_or(&[], Vec::as_slice)
    }

    /// Returns the unacknowledged changes that removed a prefix which overlaps `address` from a group.
    pub fn list_address_removals(&self, address: IpNet) -> Vec<Revision> {
        let list_from = |start| {
            self.detachments.range(Detachment::Address(start)..).map_while(|(detachment, revisions)| match detachment {
                Detachment::Address(prefix) => Some((prefix, revisions)),
                _ => None,
            })
        };
        if list_from(IpNet::default()).next().is_none() {
            return Vec::new();
        }
        let subnets = list_from(address).take_while(|(prefix, _)| address.contains(*prefix));
        let supernets = std::iter::successors(address.supernet(), IpNet::supernet);
        let wider = supernets.flat_map(|prefix| self.get_detachments(&Detachment::Address(prefix)));
        subnets.flat_map(|(_, revisions)| revisions).chain(wider).copied().collect()
    }

    pub fn add_detachments(&mut self, revision: Revision, detachments: &[Detachment]) {
        detachments.iter().for_each(|item| self.detachments.entry(item.clone()).or_default().push(revision));
    }

    fn remove_detachments(&mut self, revision: Revision, detachments: &[Detachment]) {
        for detachment in detachments {
            let revisions = self.detachments.get_mut(detachment).expect("add_detachments indexed every detachment");
            revisions.retain(|&other| other != revision);
            if revisions.is_empty() {
                self.detachments.remove(detachment);
            }
        }
    }
}

/// `values` is usually a few sorted runs, which the stable sort merges.
pub(super) fn sort_distinct<T: Ord>(values: &mut Vec<T>) {
    if !values.is_sorted_by(|left, right| left < right) {
        values.sort();
        values.dedup();
    }
}
