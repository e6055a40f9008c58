//! Turns scheduled actions into events, and tracks the rules and VMs that those leave.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use az::Az;
use epochwall_policy::{Id, Rule, RulePatch, RuleSet};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Action, Candidates, ReplacementScope, ScheduledAction};
use crate::workload::event_generator::EventGenerator;
use crate::workload::fleet_generator::{MAX_POLICIES_PER_VM, format_rule_id, generate_rules};
use crate::workload::{EventKind, format_id};

/// The upper bound of the share of its rules that a replacement of few rules changes. It changes at least one.
const MAX_FEW_RULES_PERCENT: usize = 1;
const MOST_RULES_PERCENT: usize = 95;
/// This share of the attachments is of a policy that is created just before.
const NEW_POLICY_SHARE: f64 = 0.2;
const MAX_NEW_POLICY_RULE_COUNT: u32 = 100;
/// Deleting a VM before its gate has opened would fail its creation.
const MIN_VM_LIFETIME_MS: u64 = 10_000;

struct PolicyState {
    rules: RuleSet,
    /// The numbers in the ids of `rules`.
    rule_numbers: Vec<u32>,
    next_rule_number: u32,
    ipv6_percent: u32,
}

impl PolicyState {
    fn add_rules(&mut self, random: &mut impl Rng, rule_count: usize) -> Result<Vec<Rule>> {
        let numbers = self.next_rule_number..self.next_rule_number + rule_count.az::<u32>();
        self.next_rule_number = numbers.end;
        self.rule_numbers.extend(numbers.clone());
        let rules = generate_rules(random, numbers, self.ipv6_percent);
        self.rules.patch_in_place(&RulePatch { add: RuleSet::from_rules(rules.clone())?, remove: Vec::new() })?;
        Ok(rules)
    }

    fn remove_rules(&mut self, random: &mut impl Rng, rule_count: usize) -> Result<Vec<Id>> {
        let numbers = &mut self.rule_numbers;
        let remove = (0..rule_count)
            .map(|_| format_rule_id(numbers.swap_remove(random.random_range(0..numbers.len()))))
            .collect();
        let patch = RulePatch { add: RuleSet::default(), remove };
        self.rules.patch_in_place(&patch)?;
        Ok(patch.remove)
    }
}

struct FleetState<'a, 'b> {
    generator: &'a mut EventGenerator<'b>,
    candidates: &'a Candidates,
    policy_indexes: HashMap<&'b Id, usize>,
    /// The policies that events have changed, by index.
    policies: HashMap<usize, PolicyState>,
    /// The policies of the initial VMs whose attachments events have changed, by index.
    attachments: HashMap<usize, Vec<Id>>,
    /// The initial VMs that have no other event.
    deletable_initial_vms: Vec<Id>,
    /// Each with the time of its creation, oldest first.
    created_vms: Vec<(u64, Id)>,
}

/// `actions` are sorted by time.
pub(super) fn apply_actions(
    generator: &mut EventGenerator,
    candidates: &Candidates,
    actions: &[ScheduledAction],
) -> Result<()> {
    let fleet = generator.fleet;
    let mut used_vms: HashSet<_> = generator.events.iter().filter_map(|event| event.kind.get_vm()).collect();
    used_vms.extend(actions.iter().filter_map(|scheduled| match scheduled.action {
        Action::ChangeAttachment { vm_index } => Some(&fleet.vms[vm_index].id),
        _ => None,
    }));
    let mut state = FleetState {
        deletable_initial_vms: fleet.vms.iter().map(|vm| &vm.id).filter(|id| !used_vms.contains(id)).cloned().collect(),
        policy_indexes: fleet.policies.iter().enumerate().map(|(index, policy)| (&policy.id, index)).collect(),
        generator,
        candidates,
        policies: HashMap::new(),
        attachments: HashMap::new(),
        created_vms: Vec::new(),
    };
    for &ScheduledAction { time_ms, label, action } in actions {
        let kind = match action {
            Action::Edit { policy_index, rule_count } => Some(state.edit_policy(policy_index, rule_count)?),
            Action::Replace { policy_index, scope } => Some(state.replace_policy(policy_index, scope)?),
            Action::CreateVm { template_index } => Some(state.create_vm(time_ms, template_index)),
            Action::DeleteVm => state.delete_vm(time_ms),
            Action::ChangeAttachment { vm_index } => state.change_attachment(time_ms, vm_index),
        };
        if let Some(kind) = kind {
            state.generator.push_event(time_ms, label, kind);
        }
    }
    Ok(())
}

impl FleetState<'_, '_> {
    fn get_policy(&mut self, index: usize) -> (&mut PolicyState, &mut impl Rng) {
        let EventGenerator { fleet, layout, random, .. } = &mut *self.generator;
        let state = self.policies.entry(index).or_insert_with(|| {
            let rules = fleet.policies[index].rules.clone();
            let (rule_count, ipv6_percent) = (rules.len().az::<u32>(), layout.policy_usage[index].ipv6_percent);
            PolicyState { rules, rule_numbers: (0..rule_count).collect(), next_rule_number: rule_count, ipv6_percent }
        });
        (state, random)
    }

    /// Prefers the edit that moves the policy towards its initial size.
    fn edit_policy(&mut self, index: usize, rule_count: usize) -> Result<EventKind> {
        let initial = &self.generator.fleet.policies[index];
        let (state, random) = self.get_policy(index);
        let current_count = state.rules.len();
        let removal_share = match current_count.cmp(&initial.rules.len()) {
            std::cmp::Ordering::Less => 0.25,
            std::cmp::Ordering::Equal => 0.5,
            std::cmp::Ordering::Greater => 0.75,
        };
        Ok(if rule_count < current_count && random.random_bool(removal_share) {
            EventKind::RemoveRules { policy: initial.id.clone(), rule_ids: state.remove_rules(random, rule_count)? }
        } else {
            EventKind::AddRules { policy: initial.id.clone(), rules: state.add_rules(random, rule_count)? }
        })
    }

    fn replace_policy(&mut self, index: usize, scope: ReplacementScope) -> Result<EventKind> {
        let policy = self.generator.fleet.policies[index].id.clone();
        let (state, random) = self.get_policy(index);
        let scale_size = |percent: usize| (state.rules.len() * percent).div_ceil(100);
        let changed_count = match scope {
            ReplacementScope::FewRules => random.random_range(1..=scale_size(MAX_FEW_RULES_PERCENT)),
            ReplacementScope::MostRules => scale_size(MOST_RULES_PERCENT),
        };
        state.remove_rules(random, changed_count)?;
        state.add_rules(random, changed_count)?;
        Ok(EventKind::ReplacePolicy { policy, rules: state.rules.iter().collect() })
    }

    fn create_vm(&mut self, time_ms: u64, template_index: usize) -> EventKind {
        let EventGenerator { fleet, random, events, .. } = &mut *self.generator;
        let template = &fleet.vms[template_index];
        let vm = format_id(format_args!("vm-created-{}", events.len()));
        self.created_vms.push((time_ms, vm.clone()));
        let host = fleet.hosts.choose(random).expect("the fleet has hosts").id.clone();
        EventKind::CreateVm {
            vm,
            tenant: template.tenant.clone(),
            host,
            policies: template.policies.clone(),
            addresses: Vec::new(),
        }
    }

    /// Most VMs are short-lived, so three in four deletions are of a created VM.
    fn delete_vm(&mut self, time_ms: u64) -> Option<EventKind> {
        let random = &mut self.generator.random;
        let old_count = self.created_vms.partition_point(|(created_ms, _)| created_ms + MIN_VM_LIFETIME_MS <= time_ms);
        if old_count > 0 && random.random_ratio(3, 4) {
            return Some(EventKind::DeleteVm { vm: self.created_vms.remove(random.random_range(0..old_count)).1 });
        }
        let vms = &mut self.deletable_initial_vms;
        (!vms.is_empty()).then(|| EventKind::DeleteVm { vm: vms.swap_remove(random.random_range(0..vms.len())) })
    }

    /// Returns `None` if the VM's tenant makes no changes. Adds the event that creates a new policy to the generator.
    fn change_attachment(&mut self, time_ms: u64, vm_index: usize) -> Option<EventKind> {
        let EventGenerator { fleet, layout, random, events, .. } = &mut *self.generator;
        let vm = &fleet.vms[vm_index];
        let usage = &layout.policy_usage[self.policy_indexes[&vm.policies[0]]];
        let existing = &fleet.policies[*self.candidates.by_tenant[usage.tenant_index].choose(random)?].id;
        let policies = self.attachments.entry(vm_index).or_insert_with(|| vm.policies.clone());
        if policies.len() >= MAX_POLICIES_PER_VM || policies.len() > 1 && random.random_ratio(2, 5) {
            policies.pop();
        } else if policies.contains(existing) || random.random_bool(NEW_POLICY_SHARE) {
            let policy = format_id(format_args!("{}.created-{}", vm.tenant, events.len()));
            policies.push(policy.clone());
            let rule_count = random.random_range(1..=MAX_NEW_POLICY_RULE_COUNT);
            let rules = generate_rules(random, 0..rule_count, usage.ipv6_percent);
            self.generator.push_event(time_ms, "create_policy", EventKind::ReplacePolicy { policy, rules });
        } else {
            policies.push(existing.clone());
        }
        Some(EventKind::SetVmPolicies { vm: vm.id.clone(), policies: policies.clone() })
    }
}
