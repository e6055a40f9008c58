//! The events of the `region` scenario. Few depend on an earlier one, so that a refusal does not fail later events too.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use anyhow::Result;
use epochwall_policy::Id;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::phases::{PhaseFault, PhasePlan, round_to_integer};
use super::{BLOCK_LIST, BLOCK_LIST_SIZE, to_blocked_address};
use crate::workload::event_generator::{EventGenerator, weigh_by_rank};
use crate::workload::fleet_generator::{INITIAL_PRIORITIES, LARGEST_GROUP_INDEX, WIDE_POLICY_INDEX, format_rule_id};
use crate::workload::production::to_vm_address;
use crate::workload::rule_generator::generate_rule;
use crate::workload::{Disk, Event, EventKind, FaultSelector, FaultTarget, Vm, format_id};

/// A refresh removes half as many prefixes from the block list, and adds the other half.
pub(super) const REFRESH_SIZE: u32 = 25_000;
const PRECOPY_MS: Range<u64> = 200..2000;
/// A stuttering relay alternates between pauses of this length and running for as long.
const STUTTER_MS: u64 = 200;

/// A policy's changes alternate between adding a rule and removing its oldest one.
#[derive(Default)]
struct PolicyState {
    is_removal_next: bool,
    removed_initial_count: u32,
    /// Since the last isolated phase began, oldest first.
    added_rule_ids: VecDeque<Id>,
}

pub(super) struct RegionGenerator<'a> {
    generator: EventGenerator<'a>,
    /// Most often changed first.
    narrow_policies: Vec<usize>,
    rank_weights: WeightedIndex<f64>,
    policies: HashMap<usize, PolicyState>,
    /// The number of addresses that have left the block list, which is also the number that have joined it.
    replaced_address_count: u32,
    /// The initial VMs that are outside the largest tenant, whose churn is the VM burst.
    churn_templates: Vec<usize>,
    group_templates: Vec<usize>,
    /// Those of `churn_templates` that may still be deleted or migrated, shuffled.
    shuffled_vms: Vec<usize>,
    /// The initial VMs that a drain may still migrate, host by host.
    drained_vms: Vec<usize>,
    /// By index of an initial VM. None has more than one event.
    has_event: Vec<bool>,
    created_vm_count: usize,
}

impl<'a> RegionGenerator<'a> {
    pub fn new(mut generator: EventGenerator<'a>) -> Result<Self> {
        let (narrow_policies, vms) = (generator.list_narrow_policies(false)?, &generator.fleet.vms);
        let group = &generator.fleet.policies[LARGEST_GROUP_INDEX].id;
        let churn_templates = Vec::from_iter((0..vms.len()).filter(|&index| vms[index].tenant != vms[0].tenant));
        let mut shuffled_vms = churn_templates.clone();
        shuffled_vms.shuffle(&mut generator.random);
        Ok(Self {
            rank_weights: weigh_by_rank(narrow_policies.len())?,
            narrow_policies,
            policies: HashMap::new(),
            replaced_address_count: 0,
            churn_templates,
            group_templates: (0..vms.len()).filter(|&index| vms[index].policies.contains(group)).collect(),
            shuffled_vms,
            drained_vms: generator.layout.vms_by_host.concat(),
            has_event: vec![false; vms.len()],
            created_vm_count: 0,
            generator,
        })
    }

    pub fn into_events(mut self) -> Vec<Event> {
        self.generator.events.sort_by_key(|event| event.time_ms);
        self.generator.events
    }

    pub fn add_phase(&mut self, plan: &PhasePlan) {
        let (start_ms, duration_ms) = (plan.phase.start_ms, plan.phase.duration_ms);
        self.generator.duration_ms = duration_ms;
        if plan.phase.is_isolated {
            self.policies.values_mut().for_each(|policy| policy.added_rule_ids.clear());
        }
        self.add_arrivals(start_ms, plan.change_rate, "narrow", |this| {
            let rank = this.generator.random.sample(&this.rank_weights);
            Some(this.change_policy(this.narrow_policies[rank]))
        });
        let wide_change_count = round_to_integer(plan.wide_change_rate * duration_ms as f64 / 1000.0);
        for index in 0..wide_change_count {
            let kind = self.change_policy(WIDE_POLICY_INDEX);
            self.generator.push_event(start_ms + duration_ms * (2 * index + 1) / (2 * wide_change_count), "wide", kind);
        }
        self.add_block_list_changes(plan);
        self.add_arrivals(start_ms, plan.vm_churn_rate, "create_vm", |this| {
            let template_index = *this.churn_templates.choose(&mut this.generator.random)?;
            this.create_vm(template_index)
        });
        self.add_arrivals(start_ms, plan.group_creation_rate, "create_group_vm", |this| {
            let template_index = *this.group_templates.choose(&mut this.generator.random)?;
            this.create_vm(template_index)
        });
        self.add_arrivals(start_ms, plan.vm_churn_rate, "delete_vm", |this| {
            Some(EventKind::DeleteVm { vm: this.take_vm(false)?.id.clone() })
        });
        self.add_arrivals(start_ms, plan.migration_rate, "migration", |this| {
            let (vm, EventGenerator { fleet, random, .. }) = (this.take_vm(plan.is_drain)?, &mut this.generator);
            let target_host = fleet.hosts.choose_multiple(random, 2).find(|host| host.id != vm.host)?.id.clone();
            Some(EventKind::Migrate { vm: vm.id.clone(), target_host, precopy_ms: random.random_range(PRECOPY_MS) })
        });
        plan.faults.iter().for_each(|&(time_ms, fault)| self.add_fault(plan, time_ms, fault));
    }

    fn add_arrivals(&mut self, start_ms: u64, rate: f64, label: &str, create: impl Fn(&mut Self) -> Option<EventKind>) {
        for time_ms in self.generator.generate_arrivals(rate) {
            if let Some(kind) = create(self) {
                self.generator.push_event(start_ms + time_ms, label, kind);
            }
        }
    }

    fn change_policy(&mut self, index: usize) -> EventKind {
        let EventGenerator { fleet, layout, random, events, .. } = &mut self.generator;
        let (policy, state) = (&fleet.policies[index], self.policies.entry(index).or_default());
        if std::mem::take(&mut state.is_removal_next) {
            let initial_id = Some(format_rule_id(state.removed_initial_count));
            let initial_id = initial_id.filter(|id| policy.rules.get(id.as_str()).is_some());
            state.removed_initial_count += u32::from(initial_id.is_some());
            if let Some(id) = initial_id.or_else(|| state.added_rule_ids.pop_front()) {
                return EventKind::RemoveRules { policy: policy.id.clone(), rule_ids: vec![id] };
            }
        }
        let id = format_id(format_args!("added-{}", events.len()));
        state.added_rule_ids.push_back(id.clone());
        state.is_removal_next = true;
        // The rule precedes every initial rule, so it decides within its policy.
        let rule = generate_rule(random, id, 0..INITIAL_PRIORITIES.start, layout.policy_usage[index].ipv6_percent);
        EventKind::AddRules { policy: policy.id.clone(), rules: vec![rule] }
    }

    /// Each change replaces the oldest addresses of the list.
    fn add_block_list_changes(&mut self, plan: &PhasePlan) {
        let patch_times_ms = self.generator.generate_arrivals(plan.patch_rate).into_iter();
        let mut changes = Vec::from_iter(patch_times_ms.map(|time_ms| (time_ms, "block_list_patch", 1)));
        let refresh_times_ms = (0..plan.refresh_count).map(|index| plan.phase.duration_ms * index / plan.refresh_count);
        changes.extend(refresh_times_ms.map(|time_ms| (time_ms, "block_list_refresh", REFRESH_SIZE / 2)));
        changes.sort_unstable();
        for (time_ms, label, address_count) in changes {
            let numbers = self.replaced_address_count..self.replaced_address_count + address_count;
            self.replaced_address_count = numbers.end;
            let kind = EventKind::PatchAddressSet {
                set: format_id(format_args!("{BLOCK_LIST}")),
                add: numbers.clone().map(|number| to_blocked_address(BLOCK_LIST_SIZE + number)).collect(),
                remove: numbers.map(to_blocked_address).collect(),
            };
            self.generator.push_event(plan.phase.start_ms + time_ms, label, kind);
        }
    }

    /// The new VM has the tenant and the policies of an initial one.
    fn create_vm(&mut self, template_index: usize) -> Option<EventKind> {
        let EventGenerator { fleet, random, .. } = &mut self.generator;
        let (template, index) = (&fleet.vms[template_index], fleet.vms.len() + self.created_vm_count);
        self.created_vm_count += 1;
        Some(EventKind::CreateVm {
            vm: format_id(format_args!("vm-{index}")),
            tenant: template.tenant.clone(),
            host: fleet.hosts.choose(random)?.id.clone(),
            policies: template.policies.clone(),
            addresses: vec![to_vm_address(index)],
        })
    }

    /// Returns an initial VM that has had no event, while there is one.
    fn take_vm(&mut self, is_drain: bool) -> Option<&'a Vm> {
        let vms = if is_drain { &mut self.drained_vms } else { &mut self.shuffled_vms };
        let index =
            std::iter::from_fn(|| vms.pop()).find(|&index| !std::mem::replace(&mut self.has_event[index], true))?;
        Some(&self.generator.fleet.vms[index])
    }

    fn add_fault(&mut self, plan: &PhasePlan, time_ms: u64, fault: PhaseFault) {
        let start_ms = plan.phase.start_ms + time_ms;
        let end_ms = plan.phase.start_ms + plan.return_ms.unwrap_or(plan.phase.duration_ms - 1);
        let select_nodes = |target| match target {
            FaultTarget::StoreLeader => ("leader", FaultSelector { target, name: "current".into() }),
            FaultTarget::Zone => ("zone", FaultSelector { target, name: "first".into() }),
            _ => ("relay", FaultSelector { target, name: "first".into() }),
        };
        match fault {
            PhaseFault::Kill(target) => self.add_kill(select_nodes(target), start_ms..end_ms),
            PhaseFault::Pause(target) => self.add_pause(select_nodes(target), start_ms..end_ms),
            PhaseFault::StutterRelay => {
                for index in 0..(end_ms - start_ms) / (2 * STUTTER_MS) {
                    let pause_ms = start_ms + index * 2 * STUTTER_MS;
                    self.add_pause(select_nodes(FaultTarget::Relay), pause_ms..pause_ms + STUTTER_MS);
                }
            }
            PhaseFault::RestartRelays => {
                let selector = FaultSelector { target: FaultTarget::Relay, name: "all".into() };
                self.add_kill(("relays", selector), start_ms..if plan.return_ms.is_some() { end_ms } else { start_ms });
            }
        }
    }

    fn add_pause(&mut self, (name, selector): (&str, FaultSelector), times_ms: Range<u64>) {
        let kind = EventKind::Pause { selector, duration_ms: times_ms.end - times_ms.start };
        self.generator.push_event(times_ms.start, &format!("pause_{name}"), kind);
    }

    fn add_kill(&mut self, (name, selector): (&str, FaultSelector), times_ms: Range<u64>) {
        let kill = self.generator.push_event(times_ms.start, &format!("kill_{name}"), EventKind::Kill { selector });
        let kind = EventKind::Restart { kill: kill.id.clone(), disk: Disk::Current, snapshot_time_ms: None };
        self.generator.push_event(times_ms.end, &format!("restart_{name}"), kind);
    }
}
