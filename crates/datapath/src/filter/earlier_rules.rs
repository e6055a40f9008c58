//! The rule versions under which another host may have opened connections whose entries have not arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Action, Direction, Id, Reference, RuleSet, Tier, protocol};
use serde::{Deserialize, Serialize};

use super::policies::{PolicyTracker, Query};
use crate::flow::FlowKey;
use crate::{ConnectionTable, Gate, Tiers};

/// Bounds the memory of the versions, and the searches for one packet. The oldest are dropped.
pub(crate) const MAX_VERSION_COUNT: usize = 32;
/// Bounds the memory of all the [`RuleVersion`]s that a table saves, and the time to save them and to index them again.
pub(crate) const MAX_ENCODED_LENGTH: usize = 8 * 1024;
/// A version is not saved if one of its policies has more rules.
pub const MAX_SAVED_ITEM_COUNT: usize = 256;

/// The rules of a gate, in a form that another process can index. Table files and chunks have its encoding.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RuleVersion {
    /// In evaluation order.
    pub policies: Vec<(Tier, RuleSet)>,
    pub sets: Vec<(Reference, AddressSet)>,
}

impl RuleVersion {
    /// Returns `None` if the encoding exceeds [`MAX_ENCODED_LENGTH`].
    pub(crate) fn encode(&self) -> Option<Vec<u8>> {
        let sizes = self.policies.iter().map(|(_, rules)| rules.get_encoded_size());
        let size: usize = sizes.chain(self.sets.iter().map(|(_, set)| set.len() * size_of::<u128>())).sum();
        (size <= MAX_ENCODED_LENGTH)
            .then(|| postcard::to_stdvec(self).expect("a rule version has no unserializable field"))
            .filter(|bytes| bytes.len() <= MAX_ENCODED_LENGTH)
    }

    /// Returns those of `rules` that can match a flow other than TCP.
    pub fn select_flow_rules(rules: &RuleSet) -> Option<RuleSet> {
        RuleSet::from_rules(rules.iter().filter(|rule| rule.protocol != Some(protocol::TCP)).collect()).ok()
    }

    /// Encodes policies from [`Self::select_flow_rules`] and the sets that they name, for
    /// [`ConnectionTable::decode_lost_version`]. Returns `None` if they are too large.
    pub fn encode_flow_rules(self) -> Option<Vec<u8>> {
        let Self { mut policies, mut sets } = self;
        policies.retain(|(_, rules)| !rules.is_empty());
        let rules = Vec::from_iter(policies.iter().flat_map(|(_, rules)| rules.iter_rules_with_references()));
        let references = BTreeSet::from_iter(rules.iter().flat_map(|rule| rule.iter_references()));
        sets.retain(|(reference, _)| references.contains(reference));
        Self { policies, sets }.encode()
    }

    /// Returns `None` if `bytes` are malformed. The gate must never be opened.
    pub(crate) fn decode_gate(bytes: &[u8], connections: ConnectionTable) -> Option<Gate> {
        let Self { policies, sets } = postcard::from_bytes(bytes).ok()?;
        (policies.len() < u8::MAX.into()).then_some(())?;
        let id = Id::new("saved").ok()?;
        let count_policies = |tier| policies.iter().filter(|(other, _)| *other == tier).count();
        let mut sets = BTreeMap::from_iter(sets);
        for rule in policies.iter().flat_map(|(_, rules)| rules.iter_rules_with_references()) {
            rule.iter_references().for_each(|reference| _ = sets.entry(reference.clone()).or_default());
        }
        Some(Gate {
            epoch: 0,
            version: 0,
            identity: Arc::default(),
            policies: policies.iter().map(|(_, rules)| (id.clone(), Arc::new(PolicyIndex::build(rules)))).collect(),
            tiers: Tiers { fleet_count: count_policies(Tier::Fleet), operator_count: count_policies(Tier::Operator) },
            sets: sets.into_iter().collect(),
            records: Default::default(),
            connections: Arc::new(connections),
            vm: id,
        })
    }
}

#[derive(Default)]
pub(crate) struct EarlierRules(Vec<(Gate, PolicyTracker)>);

impl EarlierRules {
    pub fn add_version(&mut self, gate: Gate) {
        self.0.extend(PolicyTracker::from_gate(&gate).map(|tracker| (gate, tracker)));
        self.0.drain(..self.0.len().saturating_sub(MAX_VERSION_COUNT));
    }

    /// Whether a version let a first packet in direction `origin` create an entry with `key`.
    pub fn has_allowed(&self, key: &FlowKey, origin: Direction) -> bool {
        self.0.iter().any(|(gate, tracker)| {
            let mut queries = [Query::new(key, origin)];
            tracker.classify(gate, &mut queries);
            queries[0].get_entry_action() == Action::Allow
        })
    }
}
