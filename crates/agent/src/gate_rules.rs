//! Follows the rules of each open gate, and passes their versions to the [`RuleFiles`].

use std::collections::{BTreeMap, BTreeSet};

use epochwall_datapath::{RuleVersion, Tiers, read_clock};
use epochwall_policy::{AddressSet, Id, Reference, RuleSet, Tier};
use epochwall_protocol::agent::{Gate, GateIndex, IndexReplacement};

use crate::Index;
use crate::rule_files::RuleFiles;

/// A gate with more policies and sets is not followed, so that it adds little to each rule change.
const MAX_DEPENDENCY_COUNT: usize = 64;

struct RuleCopy {
    /// The rules are `None` if their index has not kept them.
    policies: Vec<(Tier, Option<RuleSet>)>,
    sets: Vec<(Reference, AddressSet)>,
}

impl RuleCopy {
    fn new(Gate { policies, tiers, sets, .. }: &Gate<Index>) -> Self {
        let tiers = Tiers { fleet_count: tiers.fleet_count, operator_count: tiers.operator_count };
        let policies =
            policies.iter().enumerate().map(|(position, (_, index))| (tiers.get_tier(position), index.1.clone()));
        Self { policies: policies.collect(), sets: sets.clone() }
    }

    fn is_complete(&self) -> bool {
        self.policies.iter().all(|(_, rules)| rules.is_some())
    }

    fn to_version(&self) -> Option<RuleVersion> {
        let policies: Option<_> = self.policies.iter().map(|(tier, rules)| Some((*tier, rules.clone()?))).collect();
        Some(RuleVersion { policies: policies?, sets: self.sets.clone() })
    }
}

#[derive(Default)]
pub(crate) struct GateRules(BTreeMap<Id, RuleCopy>);

impl GateRules {
    pub fn set_gates(&mut self, gates: &[(Id, Option<Gate<Index>>)], files: &RuleFiles) {
        for (vm, gate) in gates {
            self.0.remove(vm);
            let Some(gate) = gate else { continue };
            let copy = (gate.policies.len() + gate.sets.len() <= MAX_DEPENDENCY_COUNT).then(|| RuleCopy::new(gate));
            files.add_version(vm, copy.as_ref().and_then(RuleCopy::to_version), read_clock());
            self.0.extend(copy.map(|copy| (vm.clone(), copy)));
        }
    }

    pub fn replace_indexes(&mut self, replacements: &[IndexReplacement<Index>], files: &RuleFiles) {
        let mut changed_vms = BTreeSet::new();
        for IndexReplacement { vm, position, index, .. } in replacements {
            let Some(copy) = self.0.get_mut(vm) else { continue };
            let was_complete = copy.is_complete();
            match index {
                GateIndex::Rules(index) => copy.policies[*position].1 = index.1.clone(),
                GateIndex::Addresses(set) => copy.sets[position - copy.policies.len()].1 = set.clone(),
            }
            if was_complete || copy.is_complete() {
                changed_vms.insert(vm);
            }
        }
        changed_vms.into_iter().for_each(|vm| files.add_version(vm, self.0[vm].to_version(), read_clock()));
    }
}
