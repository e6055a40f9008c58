//! The tables of policies and of address sets, behind one trait.

use std::fmt::Debug;
use std::sync::Arc;

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::{Id, RuleDelta, RuleError, RulePatch, RuleSet};
use epochwall_protocol::content::{Content, Delta, DependencyId, Difference};
use epochwall_protocol::revocations::Revocation;
use imbl::OrdMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Tables, Versioned};

pub type Table<C> = OrdMap<Id, Arc<Versioned<C>>>;

/// The rules of a policy, or the prefixes of an address set.
pub trait Collection: Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change as its author states it.
    type Patch: Clone + Debug + Send + Sync + 'static;
    type Delta: Difference + Revocation + Default;

    fn qualify_id(id: Id) -> DependencyId;
    fn get_table(tables: &Tables) -> &Table<Self>;
    fn get_table_mut(tables: &mut Tables) -> &mut Table<Self>;
    fn into_content(self) -> Content;
    fn wrap_delta(delta: Self::Delta) -> Delta;
    fn count_items(&self) -> usize;
    fn get_size_bytes(&self) -> usize;
    fn compute_delta(&self, newer: &Self) -> Self::Delta;
    /// Returns the version that `delta` led to this one from.
    fn revert_delta(&self, delta: &Self::Delta) -> Result<Self, RuleError>;
}

impl Collection for RuleSet {
    type Patch = RulePatch;
    type Delta = RuleDelta;

    fn qualify_id(id: Id) -> DependencyId {
        DependencyId::Policy(id)
    }

    fn get_table(tables: &Tables) -> &Table<Self> {
        &tables.policies
    }

    fn get_table_mut(tables: &mut Tables) -> &mut Table<Self> {
        &mut tables.policies
    }

    fn into_content(self) -> Content {
        Content::Rules(self)
    }

    fn wrap_delta(delta: RuleDelta) -> Delta {
        Delta::Rules(delta)
    }

    fn count_items(&self) -> usize {
        self.len()
    }

    fn get_size_bytes(&self) -> usize {
        self.get_encoded_size()
    }

    fn compute_delta(&self, newer: &Self) -> RuleDelta {
        RuleSet::compute_delta(self, newer)
    }

    fn revert_delta(&self, delta: &RuleDelta) -> Result<Self, RuleError> {
        self.apply_delta(&delta.invert())
    }
}

impl Collection for AddressSet {
    type Patch = AddressDelta;
    type Delta = AddressDelta;

    fn qualify_id(id: Id) -> DependencyId {
        DependencyId::Set(id)
    }

    fn get_table(tables: &Tables) -> &Table<Self> {
        &tables.address_sets
    }

    fn get_table_mut(tables: &mut Tables) -> &mut Table<Self> {
        &mut tables.address_sets
    }

    fn into_content(self) -> Content {
        Content::Addresses(self)
    }

    fn wrap_delta(delta: AddressDelta) -> Delta {
        Delta::Addresses(delta)
    }

    fn count_items(&self) -> usize {
        self.len()
    }

    fn get_size_bytes(&self) -> usize {
        AddressSet::get_size_bytes(self)
    }

    fn compute_delta(&self, newer: &Self) -> AddressDelta {
        AddressSet::compute_delta(self, newer)
    }

    fn revert_delta(&self, delta: &AddressDelta) -> Result<Self, RuleError> {
        Ok(self.apply_delta(&AddressDelta { removed: delta.added.clone(), added: delta.removed.clone() }))
    }
}
