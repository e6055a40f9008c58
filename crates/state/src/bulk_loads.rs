//! Puts many address sets, policies and VMs in one entry.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{Epoch, HostIndex, Revision};

use super::address_sets::check_address_count;
use super::parallel::try_map_vms;
use super::placement::add_grant;
use super::validation::Proposal;
use super::vms::replace_spec;
use super::{State, Vm};
use crate::command::{Author, BulkVm, Outcome, Refusal};
use crate::released;

/// A [`BulkVm`] with the results of its lookups, which are most of its cost in a large fleet.
struct CheckedVm {
    id: Id,
    old: Option<Arc<Vm>>,
    /// The record after the entry. `None` if it stays as it is.
    new: Option<Vm>,
    has_same_spec: bool,
    /// A load places only the VMs that have never been placed.
    new_host: Option<HostIndex>,
    /// The earlier changes that the item repeats.
    prerequisites: [Option<Revision>; 3],
}

impl CheckedVm {
    /// An unchanged specification is that of `old`.
    fn get_spec(&self) -> &VmSpec {
        let old = self.old.as_deref().filter(|_| self.has_same_spec);
        &old.or(self.new.as_ref()).expect("a new specification makes a new record").spec
    }
}

impl State {
    pub(super) fn load_bulk(
        &mut self,
        sets: Vec<(Id, AddressSet)>,
        policies: Vec<(Id, RuleSet)>,
        vms: Vec<BulkVm>,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let policy_ids = collect_distinct_ids(policies.iter().map(|(id, _)| id))?;
        collect_distinct_ids(vms.iter().map(|vm| &vm.id))?;
        sets.iter().try_for_each(|(id, addresses)| check_address_count(id, addresses.len()))?;
        let vms = try_map_vms(vms, |vm| self.check_bulk_vm(vm, &policy_ids))?;
        let author = author.map(|author| Author { is_tenant: false, ..author.clone() });
        let proposal = Proposal {
            sets: collect_distinct_ids(sets.iter().map(|(id, _)| id))?,
            policies: policies.iter().map(|(id, rules)| (id, rules)).collect(),
            vms: vms.iter().map(|vm| (vm.old.as_deref(), vm.get_spec())).collect(),
        };
        self.check_proposal(&proposal, None)?;
        self.check_host_sizes(vms.iter().map(|vm| (vm.old.as_deref(), vm.get_spec(), vm.new_host)))?;
        // The items that turn out to be no-ops depend on earlier changes.
        let mut prerequisites = Vec::from_iter(vms.iter().flat_map(|vm| vm.prerequisites).flatten());
        for (id, addresses) in sets {
            prerequisites.push(self.put_address_set(id, addresses, author.as_ref())?.revision);
        }
        for (id, rules) in policies {
            prerequisites.push(self.store_rules(id, rules, author.as_ref())?.revision);
        }
        let prepare_write = |vm: CheckedVm| Some(self.prepare_vm_write(vm.id, vm.old, vm.new?));
        let writes = Vec::from_iter(vms.into_iter().filter_map(prepare_write));
        self.commit_vm_writes(&writes);
        self.effects.discard(writes.len() * size_of::<Vm>(), writes);
        self.effects.prerequisites.extend(prerequisites);
        self.accept()
    }

    /// `policy_ids` are the policies of the same entry.
    fn check_bulk_vm(
        &self,
        BulkVm { id, spec, host }: BulkVm,
        policy_ids: &BTreeSet<&Id>,
    ) -> Result<CheckedVm, Refusal> {
        let old = self.vms.get(&id).cloned();
        self.check_spec(&id, old.as_deref(), &spec, |id| policy_ids.contains(id))?;
        let host = host.map(|host| self.check_bulk_host(&id, old.as_deref(), &host)).transpose()?;
        let new_host = host.filter(|_| old.as_ref().is_none_or(|old| old.latest_epoch == Epoch::ZERO));
        let unchanged = old.as_deref().filter(|old| old.spec == spec);
        let mut new = match unchanged {
            Some(old) => new_host.map(|_| old.clone()),
            None => Some(replace_spec(old.as_deref(), spec, self.revision)),
        };
        new.as_mut().zip(new_host).into_iter().for_each(|(vm, host)| add_grant(vm, host, self.revision));
        let placement = host.and(old.as_deref()).and_then(Vm::get_placement);
        let placement = placement.filter(|_| self.feature_level > released::FEATURE_LEVEL);
        let prerequisites = [
            unchanged.map(|old| old.spec_version),
            placement.map(|grant| grant.epoch.to_revision()),
            placement.map(|grant| grant.since),
        ];
        Ok(CheckedVm { id, has_same_spec: unchanged.is_some(), old, new, new_host, prerequisites })
    }

    fn check_bulk_host(&self, id: &Id, old: Option<&Vm>, host: &Id) -> Result<HostIndex, Refusal> {
        let host = self.require_host(host)?;
        // Only a placement that names the epoch can follow the removal from a host.
        if let Some(old) = old.filter(|old| old.get_placement().is_none() && old.get_open_migration().is_none())
            && old.latest_epoch != Epoch::ZERO
            && self.feature_level >= LEVEL_4
        {
            return Err(Refusal::EpochMismatch { vm: id.clone(), expected: Epoch::ZERO, actual: old.latest_epoch });
        }
        if let Some(grant) = old.and_then(|old| old.get_placement().or(old.grants.first()))
            && grant.host != host
        {
            return Err(Refusal::AlreadyPlaced { vm: id.clone(), host: self.get_host(grant.host).id.clone() });
        }
        self.check_cordon(old, host)?;
        match old.filter(|old| old.get_placement().is_none()).and_then(Vm::get_open_migration) {
            Some(migration) if self.feature_level > released::FEATURE_LEVEL => {
                Err(Refusal::MigrationInProgress { vm: id.clone(), epoch: migration.epoch })
            }
            _ => Ok(host),
        }
    }
}

fn collect_distinct_ids<'a>(ids: impl Iterator<Item = &'a Id>) -> Result<BTreeSet<&'a Id>, Refusal> {
    let mut distinct_ids = BTreeSet::new();
    for id in ids {
        if !distinct_ids.insert(id) {
            return Err(Refusal::RepeatedId(id.clone()));
        }
    }
    Ok(distinct_ids)
}
