//! A recorded list of fleet policies.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_client::types::FleetScope;
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::rules::compute_digest;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SavedFleetList")]
pub struct FleetList {
    pub policies: Vec<Id>,
    pub scopes: BTreeMap<Id, FleetScope>,
    /// The VMs in each of `scopes`.
    pub scoped_vms: BTreeMap<Id, BTreeSet<Id>>,
    pub revert_after_ms: Option<u64>,
}

/// The histories of release 0.3 have only the policies.
#[derive(Deserialize)]
#[serde(untagged)]
enum SavedFleetList {
    Policies(Vec<Id>),
    Scoped {
        policies: Vec<Id>,
        scopes: BTreeMap<Id, FleetScope>,
        scoped_vms: BTreeMap<Id, BTreeSet<Id>>,
        revert_after_ms: Option<u64>,
    },
}

impl From<SavedFleetList> for FleetList {
    fn from(saved: SavedFleetList) -> Self {
        match saved {
            SavedFleetList::Policies(policies) => policies.into(),
            SavedFleetList::Scoped { policies, scopes, scoped_vms, revert_after_ms } => {
                Self { policies, scopes, scoped_vms, revert_after_ms }
            }
        }
    }
}

impl From<Vec<Id>> for FleetList {
    fn from(policies: Vec<Id>) -> Self {
        Self { policies, ..Self::default() }
    }
}

impl FleetList {
    pub fn list_vm_policies(&self, vm: &Id) -> Vec<Id> {
        let is_applied = |policy: &&Id| self.scoped_vms.get(*policy).is_none_or(|vms| vms.contains(vm));
        self.policies.iter().filter(is_applied).cloned().collect()
    }

    /// Covers what a read of the list shows.
    pub fn compute_digest(&self) -> u64 {
        let scopes = self.scopes.iter().map(|(policy, scope)| format!("{policy} {scope:?}"));
        compute_digest([&self.policies]).wrapping_add(compute_digest(scopes))
    }
}
