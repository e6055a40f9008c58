//! The list of fleet policies, and the VMs that each applies to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, RevocationRecord};
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::Revision;

/// The `basis_points` of a [`Scope::Fraction`] that has every VM.
pub const ALL_BASIS_POINTS: u16 = 10_000;

/// The policies that a VM tries first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetPolicies {
    /// The revision of the last change to the list or its scopes, or 0.
    pub version: Revision,
    pub policies: Vec<Id>,
    /// Every gate has it, so it also covers the entries that a restore has lost.
    pub revocations: Extension<RevocationRecord, { tags::FLEET_RECORD }>,
    /// Unset unless a policy has a scope.
    pub scopes: Extension<Arc<Scopes>, { tags::FLEET_SCOPES }>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scopes {
    /// Chosen once for a cluster, and kept by a restore.
    pub salt: u64,
    /// A listed policy without an entry applies to every VM.
    pub by_policy: BTreeMap<Id, Scope>,
}

/// Depends only on a VM's id and tenant, so that no migration changes its rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Tenants(BTreeSet<Id>),
    /// The VMs whose [bucket](compute_bucket) is below this number. A greater one keeps every VM of a smaller one.
    Fraction {
        basis_points: u16,
    },
}

/// Returns a number below [`ALL_BASIS_POINTS`]. Store nodes and agents of every release must compute the same one.
fn compute_bucket(salt: u64, policy: &Id, vm: &Id) -> u64 {
    let mut context = Context::new(&SHA256);
    for part in [&salt.to_be_bytes(), policy.as_str().as_bytes(), b"/", vm.as_str().as_bytes()] {
        context.update(part);
    }
    let prefix = *context.finish().as_ref().first_chunk().expect("a digest has 32 bytes");
    u64::from_be_bytes(prefix) % u64::from(ALL_BASIS_POINTS)
}

impl FleetPolicies {
    pub fn get_record(&self) -> RevocationRecord {
        self.revocations.0.clone().unwrap_or_else(|| RevocationRecord::from_pruned_revision(self.version.0))
    }

    pub fn get_scope(&self, policy: &Id) -> Option<&Scope> {
        self.scopes.as_ref()?.by_policy.get(policy)
    }

    pub fn list_scopes(&self) -> impl Iterator<Item = (&Id, &Scope)> {
        self.scopes.iter().flat_map(|scopes| &scopes.by_policy)
    }

    /// `policy` must be listed.
    pub fn is_in_scope(&self, policy: &Id, vm: &Id, tenant: &Id) -> bool {
        let Some(scopes) = &*self.scopes else { return true };
        match scopes.by_policy.get(policy) {
            None => true,
            Some(Scope::Tenants(tenants)) => tenants.contains(tenant),
            Some(&Scope::Fraction { basis_points }) => compute_bucket(scopes.salt, policy, vm) < basis_points.into(),
        }
    }

    /// Returns the policies that apply to `vm`, in evaluation order.
    pub fn list_vm_policies<'a, 'b>(
        &'a self,
        vm: &'b Id,
        tenant: &'b Id,
    ) -> impl Iterator<Item = &'a Id> + Clone + use<'a, 'b> {
        self.policies.iter().filter(move |policy| self.is_in_scope(policy, vm, tenant))
    }

    /// Returns the policies of `self` that some VM may have under it, and not under `other`.
    pub fn list_excess_policies<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Id> {
        self.policies.iter().filter(move |policy| {
            let is_covered = match (self.get_scope(policy), other.get_scope(policy)) {
                (_, None) => true,
                (Some(Scope::Tenants(own)), Some(Scope::Tenants(others))) => own.is_subset(others),
                (Some(Scope::Fraction { basis_points: own }), Some(Scope::Fraction { basis_points })) => {
                    own <= basis_points
                }
                _ => false,
            };
            !is_covered || !other.policies.contains(policy)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_has_the_documented_value() {
        let [policy, vm] = ["canary", "web-1"].map(|id| id.parse().unwrap());
        assert_eq!(compute_bucket(7, &policy, &vm), 6220);
    }
}
