//! What the workers know about the VMs whose traffic this host may forward.

use std::sync::Arc;

use epochwall_classifier::{PolicyIndex, SetBindings, SetReplacement};
use epochwall_policy::{Id, RevisionTimeline, RevocationRecord, Tier, VmIdentity};

use crate::ConnectionTable;

/// The permission to forward one VM's traffic, with its complete rule set.
#[derive(Clone)]
pub struct Gate {
    pub vm: Id,
    pub epoch: u64,
    pub version: u64,
    pub identity: Arc<VmIdentity>,
    /// In evaluation order. Connections are searched again only in indexes that have changed.
    pub policies: Vec<(Id, Arc<PolicyIndex>)>,
    pub tiers: Tiers,
    /// A set for each reference of `policies`. If one is missing, the gate drops every frame as if it were closed.
    /// Connections are searched again only for the members that [`epochwall_address_set::AddressSet::apply_delta`] has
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
    /// For each of [`Gate::policies`], and then each of [`Gate::sets`]. A missing one counts as pruned.
    pub dependencies: Vec<RevocationRecord>,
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

/// A change of one policy, set or group in an open gate.
pub struct IndexReplacement {
    pub vm: Id,
    /// The gate's new version.
    pub version: u64,
    /// An index of the concatenation of [`Gate::policies`] and [`Gate::sets`].
    pub position: usize,
    pub index: GateIndex,
    pub record: RevocationRecord,
}

pub enum GateIndex {
    Policy(Arc<PolicyIndex>),
    Set(SetReplacement),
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

    /// A closed gate stays closed.
    pub fn replace_index(&mut self, replacement: &IndexReplacement) {
        let Ok(index) = self.find_position(replacement.vm.as_str()) else { return };
        let gate = &mut self.0[index];
        gate.version = replacement.version;
        if let Some(record) = gate.records.dependencies.get_mut(replacement.position) {
            record.clone_from(&replacement.record);
        }
        match &replacement.index {
            GateIndex::Policy(index) => gate.policies[replacement.position].1 = index.clone(),
            GateIndex::Set(set) => gate.sets.replace_set(replacement.position - gate.policies.len(), set),
        }
    }

    #[cfg(feature = "test-tools")]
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
