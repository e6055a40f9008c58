//! What a VM's gate depends on: policies, address sets and groups. They are versioned, delivered and acknowledged alike.

use std::fmt::{self, Debug};

use epochwall_address_set::{AddressDelta, AddressSet, PackedAddressDelta};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, PackedRuleDelta, Reference, RuleDelta, RuleSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Revision;

/// The most removed and added prefixes that an effect carries. Hosts fetch a larger edit apart from the effects.
const MAX_PATCHED_ADDRESSES: usize = 8_192;

/// Returns the tenant that owns `policy`: the part of its id before the first dot.
pub fn get_policy_owner(policy: &Id) -> Option<&str> {
    policy.as_str().split_once('.').map(|(tenant, _)| tenant)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DependencyId {
    Policy(Id),
    Set(Id),
    /// The addresses of the VMs of `tenant` that have `policy` attached.
    Group {
        policy: Id,
        tenant: Id,
    },
}

impl DependencyId {
    /// Returns what `reference` means in the gate of a VM of `tenant`.
    pub fn resolve(reference: &Reference, tenant: &Id) -> Self {
        match reference {
            Reference::Set(id) => Self::Set(id.clone()),
            Reference::Group(policy) => Self::Group { policy: policy.clone(), tenant: tenant.clone() },
        }
    }

    pub fn count_id_bytes(&self) -> usize {
        match self {
            Self::Policy(id) | Self::Set(id) => id.as_str().len(),
            Self::Group { policy, tenant } => policy.as_str().len() + tenant.as_str().len(),
        }
    }

    /// Returns how a rule names this, or `None` for a policy.
    pub fn to_reference(&self) -> Option<Reference> {
        match self {
            Self::Policy(_) => None,
            Self::Set(id) => Some(Reference::Set(id.clone())),
            Self::Group { policy, .. } => Some(Reference::Group(policy.clone())),
        }
    }

    /// Returns `None` for the operator.
    pub fn get_owner(&self) -> Option<&str> {
        match self {
            Self::Policy(id) | Self::Set(id) => get_policy_owner(id),
            Self::Group { tenant, .. } => Some(tenant.as_str()),
        }
    }
}

impl fmt::Display for DependencyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Policy(id) => write!(formatter, "policy {id}"),
            Self::Set(id) => write!(formatter, "address set {id}"),
            Self::Group { policy, tenant } => write!(formatter, "group {policy} of tenant {tenant}"),
        }
    }
}

/// One version of a dependency. Cloning takes constant time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Rules(RuleSet),
    Addresses(AddressSet),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Delta {
    Rules(RuleDelta),
    Addresses(AddressDelta),
}

/// A smaller [`Delta`] that cannot be inverted, and that only a holder of its base can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackedDelta {
    Rules(Box<PackedRuleDelta>),
    Addresses(Box<PackedAddressDelta>),
}

impl Content {
    /// Returns the number of rules or prefixes.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Rules(rules) => rules.len(),
            Self::Addresses(addresses) => addresses.len(),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Rules(rules) => rules.get_encoded_size(),
            Self::Addresses(addresses) => addresses.get_size_bytes(),
        }
    }

    pub fn as_rules(&self) -> Option<&RuleSet> {
        if let Self::Rules(rules) = self { Some(rules) } else { None }
    }

    /// Returns `None` if `next` is of the other kind.
    pub fn pack_delta(&self, next: &Self) -> Option<PackedDelta> {
        match (self, next) {
            (Self::Rules(rules), Self::Rules(next)) => Some(PackedDelta::Rules(rules.pack_delta(next).into())),
            (Self::Addresses(set), Self::Addresses(next)) => Some(PackedDelta::Addresses(set.pack_delta(next).into())),
            _ => None,
        }
    }

    /// Returns `None` if `delta` does not fit.
    pub fn apply_packed_delta(&self, delta: &PackedDelta) -> Option<Self> {
        match (self, delta) {
            (Self::Rules(rules), PackedDelta::Rules(delta)) => rules.apply_packed_delta(delta).map(Self::Rules),
            (Self::Addresses(set), PackedDelta::Addresses(delta)) => set.apply_packed_delta(delta).map(Self::Addresses),
            _ => None,
        }
    }

    /// Returns `false`, and changes nothing, if `delta` does not fit.
    pub fn apply_delta(&mut self, delta: &Delta) -> bool {
        match (self, delta) {
            (Self::Rules(rules), Delta::Rules(delta)) => rules.apply_delta_in_place(delta).is_ok(),
            (Self::Addresses(addresses), Delta::Addresses(delta)) => {
                *addresses = addresses.apply_delta(delta);
                true
            }
            _ => false,
        }
    }
}

/// The difference between two versions of a [`Collection`].
pub trait Difference: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Returns the numbers of removed and of added items. An edited rule is in both.
    fn get_edit_counts(&self) -> (usize, usize);
    fn get_size_bytes(&self) -> usize;
    /// Whether an effect carries this, and a host applies it at once.
    fn is_patchable(&self) -> bool;

    fn count_edits(&self) -> usize {
        let (removed_count, added_count) = self.get_edit_counts();
        removed_count + added_count
    }
}

impl Difference for RuleDelta {
    fn get_edit_counts(&self) -> (usize, usize) {
        (self.removed.len(), self.added.len())
    }

    fn get_size_bytes(&self) -> usize {
        self.get_encoded_size()
    }

    fn is_patchable(&self) -> bool {
        RuleDelta::is_patchable(self)
    }
}

impl Difference for AddressDelta {
    fn get_edit_counts(&self) -> (usize, usize) {
        (self.removed.len(), self.added.len())
    }

    fn get_size_bytes(&self) -> usize {
        self.len() * size_of::<IpNet>()
    }

    fn is_patchable(&self) -> bool {
        self.len() <= MAX_PATCHED_ADDRESSES
    }
}

impl Difference for Delta {
    fn get_edit_counts(&self) -> (usize, usize) {
        match self {
            Self::Rules(delta) => delta.get_edit_counts(),
            Self::Addresses(delta) => delta.get_edit_counts(),
        }
    }

    fn get_size_bytes(&self) -> usize {
        match self {
            Self::Rules(delta) => delta.get_size_bytes(),
            Self::Addresses(delta) => delta.get_size_bytes(),
        }
    }

    fn is_patchable(&self) -> bool {
        match self {
            Self::Rules(delta) => delta.is_patchable(),
            Self::Addresses(delta) => delta.is_patchable(),
        }
    }
}

/// The difference between two consecutive versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit<D> {
    pub base: Revision,
    pub version: Revision,
    pub delta: D,
}
