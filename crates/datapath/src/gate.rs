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
    /// In evaluation order. Reuse the `Arc` of an unchanged policy: connections are then not searched in it again.
    pub policies: Vec<(Id, Arc<PolicyIndex>)>,
    pub connections: Arc<ConnectionTable>,
}

/// The open gates, sorted by VM id.
#[derive(Default)]
pub(crate) struct Gates(Vec<Gate>);

impl Gates {
    pub fn new(mut gates: Vec<Gate>) -> Self {
        gates.sort_unstable_by(|left, right| left.vm.cmp(&right.vm));
        Self(gates)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Gate> {
        self.0.iter()
    }

    #[inline]
    pub fn find(&self, vm: &str) -> Option<&Gate> {
        self.0.binary_search_by(|gate| gate.vm.as_str().cmp(vm)).ok().map(|index| &self.0[index])
    }
}
