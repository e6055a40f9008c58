//! Derives the members of each group, and their changes, from the VMs and the writes of VMs.

use std::collections::{HashMap, HashSet};

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressDelta, AddressSet, Id};

use crate::bench::history::WriteRecord;
use crate::bench::requests::{Request, Resource};
use crate::workload::Workload;

/// A policy and a tenant.
type GroupKey<'a> = (&'a Id, &'a Id);

#[derive(Clone, Copy)]
struct Member<'a> {
    tenant: &'a Id,
    policies: &'a [Id],
    addresses: &'a [IpNet],
}

impl<'a> Member<'a> {
    fn iter_entries(self) -> impl Iterator<Item = (GroupKey<'a>, IpNet)> {
        let list_entries = move |policy| self.addresses.iter().map(move |&address| ((policy, self.tenant), address));
        self.policies.iter().flat_map(list_entries)
    }
}

#[derive(Default)]
pub struct Groups<'a> {
    members: HashMap<&'a Id, Member<'a>>,
    /// The number of VMs that give each address to each group.
    use_counts: HashMap<GroupKey<'a>, HashMap<IpNet, usize>>,
}

fn to_resource((policy, tenant): GroupKey) -> Resource {
    Resource::Group { policy: policy.clone(), tenant: tenant.clone() }
}

impl<'a> Groups<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let mut groups = Self::default();
        for vm in &workload.vms {
            let member = Member { tenant: &vm.tenant, policies: &vm.policies, addresses: &vm.addresses };
            member.iter_entries().for_each(|entry| *groups.get_use_count(entry) += 1);
            groups.members.insert(&vm.id, member);
        }
        groups
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (Resource, AddressSet)> {
        self.use_counts.iter().map(|(&key, counts)| {
            (to_resource(key), counts.iter().filter(|(_, count)| **count > 0).map(|(&address, _)| address).collect())
        })
    }

    /// Returns the edits of groups. Call it in order of revision. A write with an unknown outcome is not applied, and yields
    /// an empty edit for each group that it may have changed.
    pub fn apply_write(&mut self, write: &'a WriteRecord) -> HashMap<Resource, AddressDelta> {
        let (vm, new) = match &*write.request {
            Request::PutVm(vm, spec) => {
                let addresses = spec.addresses.as_deref().unwrap_or_default();
                (vm, Some(Member { tenant: &spec.tenant, policies: &spec.policies, addresses }))
            }
            Request::DeleteVm(vm) => (vm, None),
            _ => return HashMap::new(),
        };
        let [old_entries, new_entries] = [self.members.get(vm).copied(), new]
            .map(|member| member.into_iter().flat_map(Member::iter_entries).collect::<HashSet<_>>());
        let mut deltas = HashMap::<_, AddressDelta>::new();
        for &entry @ (key, address) in old_entries.symmetric_difference(&new_entries) {
            let count = self.get_use_count(entry);
            if write.revision.is_none() {
                deltas.entry(to_resource(key)).or_default();
            } else if new_entries.contains(&entry) {
                *count += 1;
                if *count == 1 {
                    deltas.entry(to_resource(key)).or_default().added.push(address);
                }
            } else {
                *count -= 1;
                if *count == 0 {
                    deltas.entry(to_resource(key)).or_default().removed.push(address);
                }
            }
        }
        match (write.revision, new) {
            (None, _) => {}
            (_, Some(member)) => drop(self.members.insert(vm, member)),
            (_, None) => drop(self.members.remove(vm)),
        }
        deltas
    }

    fn get_use_count(&mut self, (key, address): (GroupKey<'a>, IpNet)) -> &mut usize {
        self.use_counts.entry(key).or_default().entry(address).or_default()
    }
}
