//! Puts many address sets, policies and VMs in one entry.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{Epoch, HostIndex};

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
    spec: VmSpec,
    old: Option<Arc<Vm>>,
    host: Option<HostIndex>,
}

impl CheckedVm {
    /// A load places only the VMs that have never been placed.
    fn get_new_host(&self) -> Option<HostIndex> {
        self.host.filter(|_| self.old.as_ref().is_none_or(|old| old.latest_epoch == Epoch::ZERO))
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
            vms: vms.iter().map(|vm| (vm.old.as_deref(), &vm.spec)).collect(),
        };
        self.check_proposal(&proposal, None)?;
        self.check_host_sizes(vms.iter().map(|vm| (vm.old.as_deref(), &vm.spec, vm.get_new_host())))?;
        // The items that turn out to be no-ops depend on earlier changes.
        let mut prerequisites = Vec::new();
        if self.feature_level > released::FEATURE_LEVEL {
            let placements = vms.iter().filter_map(|vm| vm.host.and(vm.old.as_ref())?.get_placement());
            prerequisites.extend(placements.flat_map(|grant| [grant.epoch.to_revision(), grant.since]));
        }
        for (id, addresses) in sets {
            prerequisites.push(self.put_address_set(id, addresses, author.as_ref())?.revision);
        }
        for (id, rules) in policies {
            prerequisites.push(self.store_rules(id, rules, author.as_ref())?.revision);
        }
        let (revision, mut writes) = (self.revision, Vec::with_capacity(vms.len()));
        for vm in vms {
            let (new_host, CheckedVm { id, spec, old, .. }) = (vm.get_new_host(), vm);
            let (old, mut vm) = match old {
                Some(old) if old.spec == spec => {
                    prerequisites.push(old.spec_version);
                    let Some(vm) = new_host.map(|_| Vm::clone(&old)) else { continue };
                    (Some(old), vm)
                }
                old => {
                    let vm = replace_spec(old.as_deref(), spec, revision);
                    (old, vm)
                }
            };
            new_host.inspect(|&host| add_grant(&mut vm, host, revision));
            writes.push(self.prepare_vm_write(id, old, vm));
        }
        self.commit_vm_writes(&writes);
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
        let Some(host) = host else { return Ok(CheckedVm { id, spec, old, host: None }) };
        let host = self.require_host(&host)?;
        if let Some(grant) = old.as_ref().and_then(|old| old.get_placement().or(old.grants.first()))
            && grant.host != host
        {
            return Err(Refusal::AlreadyPlaced { vm: id, host: self.get_host(grant.host).id.clone() });
        }
        self.check_cordon(old.as_deref(), host)?;
        let unplaced = old.as_ref().filter(|old| old.get_placement().is_none());
        if let Some(migration) = unplaced.and_then(|old| old.get_open_migration())
            && self.feature_level > released::FEATURE_LEVEL
        {
            return Err(Refusal::MigrationInProgress { vm: id, epoch: migration.epoch });
        }
        Ok(CheckedVm { id, spec, old, host: Some(host) })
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
