//! What the workers know about the VMs whose traffic this host may forward.

use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Id, VmIdentity};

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
    pub connections: Arc<ConnectionTable>,
}

/// The open gates, sorted by VM id.
#[derive(Default)]
pub(crate) struct Gates(Vec<(Id, Arc<Gate>)>);

impl Clone for Gates {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }

    /// Leaves unchanged gates untouched: each of their reference counts would be a cache miss.
    fn clone_from(&mut self, source: &Self) {
        self.0.truncate(source.0.len());
        let (common, appended) = source.0.split_at(self.0.len());
        for (own, other) in self.0.iter_mut().zip(common).filter(|(own, other)| !Arc::ptr_eq(&own.1, &other.1)) {
            own.clone_from(other);
        }
        self.0.extend_from_slice(appended);
    }
}

impl Gates {
    pub fn new(list: Vec<Gate>) -> Self {
        let mut gates = Self::default();
        list.into_iter().for_each(|gate| gates.set_gate(gate.vm.clone(), Some(gate)));
        gates
    }

    /// Opens, replaces or (with `None`) closes the gate of `vm`.
    pub fn set_gate(&mut self, vm: Id, gate: Option<Gate>) {
        match (self.0.binary_search_by(|(other, _)| other.cmp(&vm)), gate) {
            (Ok(index), Some(gate)) => self.0[index].1 = Arc::new(gate),
            (Ok(index), None) => drop(self.0.remove(index)),
            (Err(index), Some(gate)) => self.0.insert(index, (vm, Arc::new(gate))),
            (Err(_), None) => {}
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Gate> {
        self.0.iter().map(|(_, gate)| &**gate)
    }

    #[inline]
    pub fn find(&self, vm: &str) -> Option<&Gate> {
        self.0.binary_search_by(|(other, _)| other.as_str().cmp(vm)).ok().map(|index| &*self.0[index].1)
    }
}
