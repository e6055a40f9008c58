//! Follows the rules of each open gate, and passes their versions to the [`RuleFiles`].

use std::collections::{BTreeMap, BTreeSet};

use epochwall_agent_core::{Agent, Gate, GateIndex, IndexReplacement, TableLabel};
use epochwall_datapath::{RuleVersion, Tiers, read_clock};
use epochwall_policy::{AddressSet, Id, Reference, RuleSet, Tier};

use crate::Index;
use crate::rule_files::RuleFiles;

/// A gate with more policies and sets is not followed, so that it adds little to each rule change.
const MAX_DEPENDENCY_COUNT: usize = 64;

struct RuleCopy {
    /// From [`Index::get_flow_rules`].
    policies: Vec<(Tier, Option<RuleSet>)>,
    sets: Vec<(Reference, AddressSet)>,
}

impl RuleCopy {
    fn new(Gate { policies, tiers, sets, .. }: &Gate<Index>) -> Self {
        let tiers = Tiers { fleet_count: tiers.fleet_count, operator_count: tiers.operator_count };
        let policies = policies
            .iter()
            .enumerate()
            .map(|(position, (_, index))| (tiers.get_tier(position), index.get_flow_rules()));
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
    pub fn set_gates(&mut self, gates: &[(Id, Option<Gate<Index>>)], agent: &Agent<Index>, files: &RuleFiles) {
        for (vm, gate) in gates {
            self.0.remove(vm);
            let Some(gate) = gate else { continue };
            let copy = (gate.policies.len() + gate.sets.len() <= MAX_DEPENDENCY_COUNT).then(|| RuleCopy::new(gate));
            let label = agent.get_table_label(vm).map(TableLabel::to_identity);
            files.add_version(vm, label, copy.as_ref().and_then(RuleCopy::to_version), read_clock());
            self.0.extend(copy.map(|copy| (vm.clone(), copy)));
        }
    }

    pub fn replace_indexes(&mut self, replacements: &[IndexReplacement<Index>], files: &RuleFiles) {
        let mut changed_vms = BTreeSet::new();
        for IndexReplacement { vm, position, index, .. } in replacements {
            let Some(copy) = self.0.get_mut(vm) else { continue };
            let was_complete = copy.is_complete();
            match index {
                GateIndex::Rules(index) => {
                    let (old_rules, rules) = (&mut copy.policies[*position].1, index.get_flow_rules());
                    if std::mem::replace(old_rules, rules) == *old_rules {
                        continue;
                    }
                }
                GateIndex::Addresses(set) => copy.sets[position - copy.policies.len()].1 = set.clone(),
            }
            if was_complete || copy.is_complete() {
                changed_vms.insert(vm);
            }
        }
        changed_vms.into_iter().for_each(|vm| files.add_version(vm, None, self.0[vm].to_version(), read_clock()));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwall_policy::{Action, Direction, PortRange, Rule, protocol};

    use super::*;

    #[test]
    fn edit_of_tcp_rules_adds_no_version_and_an_index_is_filtered_once() {
        let (directory, vm) = (tempfile::tempdir().unwrap(), "vm".parse::<Id>().unwrap());
        let files = RuleFiles::open(directory.path(), "boot", Duration::ZERO);
        let copy = RuleCopy { policies: vec![(Tier::Tenant, Some(RuleSet::default()))], sets: Vec::new() };
        let mut gate_rules = GateRules([(vm.clone(), copy)].into());
        for (protocol, expected_count) in [(protocol::TCP, 0), (protocol::UDP, 1)] {
            let rule = Rule::new("rule".parse().unwrap(), 1, Direction::Ingress, Action::Allow);
            let rule = Rule { protocol: Some(protocol), destination_ports: PortRange::single(1), ..rule };
            let index = Index::build(&RuleSet::from_rules(vec![rule]).unwrap(), None);
            let replacement = IndexReplacement {
                vm: vm.clone(),
                version: 1,
                position: 0,
                index: GateIndex::Rules(index.clone()),
                record: Default::default(),
            };
            gate_rules.replace_indexes(&[replacement], &files);
            assert_eq!(files.count_pending_vms(), expected_count);
            assert!(index.get_flow_rules().unwrap().ptr_eq(gate_rules.0[&vm].policies[0].1.as_ref().unwrap()));
        }
    }
}
