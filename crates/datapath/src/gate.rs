//! What the workers know about the VMs whose traffic this host may forward.

use std::cell::OnceCell;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_classifier::{PolicyIndex, SetBindings, SetReplacement};
use epochwall_policy::{Id, Reference, RevisionTimeline, RevocationRecord, Tier, VmIdentity};

use crate::ConnectionTable;
use crate::flow::compute_connection_tag;

/// The permission to forward one VM's traffic, with its complete rule set.
#[derive(Clone)]
pub struct Gate {
    pub vm: Id,
    /// The VM's tenant at `version`.
    pub tenant: Id,
    pub epoch: u64,
    pub version: u64,
    pub identity: Arc<VmIdentity>,
    /// In evaluation order, and last the lists of the additional NICs in `identity`. Connections are searched again only in indexes that have changed.
    pub policies: Vec<(Id, Arc<PolicyIndex>)>,
    pub tiers: Tiers,
    /// A set for each reference of `policies`. If one is missing, the gate drops every frame as if it were closed.
    /// Connections are searched again only for the members that [`AddressSet::apply_delta`] has
    /// changed, or for all if a set is replaced in another way.
    pub sets: SetBindings,
    pub records: GateRecords,
    pub connections: Arc<ConnectionTable>,
}

/// What a gate's rules have recently stopped allowing.
#[derive(Clone, Default)]
pub struct GateRecords {
    /// Of the fleet's list of policies, and of the VM's.
    pub lists: [RevocationRecord; 2],
    /// For each of [`Gate::policies`]. A missing one counts as pruned.
    pub policies: Vec<RevocationRecord>,
    /// The same for [`Gate::sets`]. Gates whose sets are clones of each other must have equal ones.
    pub sets: Arc<[RevocationRecord]>,
    /// The revisions through which the store had acknowledged every change, in milliseconds of [`crate::read_clock`].
    pub timeline: RevisionTimeline,
}

/// Divides [`Gate::policies`] into the fleet's, the operator's and the tenant's, in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tiers {
    pub fleet_count: usize,
    pub operator_count: usize,
}

impl Tiers {
    /// `position` is an index of [`Gate::policies`].
    pub fn get_tier(self, position: usize) -> Tier {
        match position.checked_sub(self.fleet_count) {
            None => Tier::Fleet,
            Some(position) if position < self.operator_count => Tier::Operator,
            Some(_) => Tier::Tenant,
        }
    }
}

/// A change of one policy, set or group in many gates.
pub struct IndexReplacement {
    /// A closed gate stays closed.
    pub vms: Arc<Vec<Id>>,
    /// It becomes the version of each gate that has a lower one.
    version: u64,
    index: GateIndex,
    record: RevocationRecord,
    /// For each distinct [`Gate::sets`] of `vms`, in the order of their ids. So both snapshots get the same new ids.
    set_replacements: OnceCell<Vec<SetReplacement>>,
}

pub enum GateIndex {
    Policy(Id, Arc<PolicyIndex>),
    Set(Reference, AddressSet),
}

impl IndexReplacement {
    pub fn new(vms: Arc<Vec<Id>>, version: u64, index: GateIndex, record: RevocationRecord) -> Self {
        Self { vms, version, index, record, set_replacements: OnceCell::new() }
    }
}

impl Gate {
    /// Returns the connection tag of the only NICs that the policy at `position` applies to, or `None` if it applies to all.
    pub(crate) fn find_list_tag(&self, position: usize) -> Option<u32> {
        if self.tiers.get_tier(position) != Tier::Tenant || !self.identity.has_nic_policies() {
            return None;
        }
        let mut start = self.policies.len();
        for (id, nic) in self.identity.additional_nics.iter().rev() {
            start = start.saturating_sub(nic.get_policies().map_or(0, <[Id]>::len));
            if position >= start {
                return Some(compute_connection_tag(&self.identity, Some(id.as_str())));
            }
        }
        Some(0)
    }

    /// A policy has a position in each list that names it.
    fn replace_policy(&mut self, id: &Id, index: &Arc<PolicyIndex>, record: &RevocationRecord) {
        let mut is_found = false;
        for (position, policy) in self.policies.iter_mut().enumerate().filter(|(_, policy)| policy.0 == *id) {
            (policy.1, is_found) = (index.clone(), true);
            self.records.policies.get_mut(position).into_iter().for_each(|old| old.clone_from(record));
        }
        assert!(is_found, "the gate of VM {} lacks policy {id}", self.vm);
    }

    fn replace_set(&mut self, reference: &Reference, set: &SetReplacement, record: &RevocationRecord) {
        let position = self.sets.find_position(reference);
        let position = position.unwrap_or_else(|| panic!("the gate of VM {} lacks {reference:?}", self.vm));
        self.sets.replace_set(position, set);
        Arc::make_mut(&mut self.records.sets).get_mut(position).into_iter().for_each(|old| old.clone_from(record));
    }
}

/// The open gates, sorted by VM id.
#[derive(Default)]
pub(crate) struct Gates(Vec<Gate>);

impl Gates {
    pub fn new(list: &[Gate]) -> Self {
        let mut gates = Self::default();
        list.iter().for_each(|gate| gates.set_gate(&gate.vm, Some(gate.clone())));
        gates
    }

    /// Opens, replaces or (with `None`) closes the gate of `vm`.
    pub fn set_gate(&mut self, vm: &Id, gate: Option<Gate>) {
        match (self.find_position(vm.as_str()), gate) {
            (Ok(index), Some(gate)) => self.0[index] = gate,
            (Ok(index), None) => drop(self.0.remove(index)),
            (Err(index), Some(gate)) => self.0.insert(index, gate),
            (Err(_), None) => {}
        }
    }

    pub fn replace_index(
        &mut self,
        IndexReplacement { vms, version, index, record, set_replacements }: &IndexReplacement,
    ) {
        let mut set_users = Vec::new();
        for vm in vms.iter() {
            let Ok(position) = self.find_position(vm.as_str()) else { continue };
            let gate = &mut self.0[position];
            gate.version = gate.version.max(*version);
            match index {
                GateIndex::Policy(id, index) => gate.replace_policy(id, index, record),
                GateIndex::Set(..) => set_users.push((gate.sets.get_id(), position)),
            }
        }
        let GateIndex::Set(reference, set) = index else { return };
        set_users.sort_unstable();
        let list_groups = || set_users.chunk_by(|left, right| left.0 == right.0);
        let set_replacements =
            set_replacements.get_or_init(|| list_groups().map(|_| SetReplacement::new(set.clone())).collect());
        // The gates of a group share their sets. Without the others' references, the first changes them without a copy.
        for (group, set_replacement) in list_groups().zip(set_replacements) {
            for &(_, position) in &group[1..] {
                (self.0[position].sets, self.0[position].records.sets) = Default::default();
            }
            self.0[group[0].1].replace_set(reference, set_replacement, record);
            for &(_, position) in &group[1..] {
                let first = &self.0[group[0].1];
                (self.0[position].sets, self.0[position].records.sets) =
                    (first.sets.clone(), first.records.sets.clone());
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Gate> {
        self.0.iter()
    }

    #[inline]
    pub fn find(&self, vm: &str) -> Option<&Gate> {
        self.find_position(vm).ok().map(|index| &self.0[index])
    }

    #[inline]
    fn find_position(&self, vm: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|gate| gate.vm.as_str().cmp(vm))
    }
}
