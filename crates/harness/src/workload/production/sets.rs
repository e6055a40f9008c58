//! Adds groups, address sets and a fleet policy to a finished workload. Its events keep their times and their edits, so that
//! runs with and without sets are comparable.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;

use anyhow::Result;
use az::Az;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::protocol::TCP;
use epochwall_policy::{Action, Direction, Id, PortRange, Reference, Rule, RulePatch, RuleSet};
use indexmap::{IndexMap, IndexSet};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::schedule::sample_log_uniform;
use crate::workload::event_generator::EventGenerator;
use crate::workload::fleet_generator::{INITIAL_PRIORITIES, PRODUCTION_FLEET, WIDE_POLICY_INDEX, generate_rules};
use crate::workload::rule_generator::{generate_prefix, generate_rule};
use crate::workload::{Event, EventKind, NamedSet, Policy, Vm, Workload, format_id, get_tenant};

/// One in this many narrow policies admits its own VMs, so that creations, deletions and attachments change groups.
const SELF_REFERENCE_DIVISOR: usize = 4;
/// One in this many narrow policies is a [`Referrer`].
const REFERRER_DIVISOR: usize = 16;
const NARROW_GROUP_SIZES: RangeInclusive<usize> = 2..=1000;
const WIDE_GROUP_SIZE: usize = 50_000;
const NARROW_SET_SIZES: RangeInclusive<usize> = 10..=1000;
const MAX_GROUPS_PER_VM: usize = 3;
const BLOCK_LIST_SIZE: usize = 10_000;
const FLEET_RULE_COUNT: u32 = 100;
const IPV6_PERCENT: u32 = 10;
/// The rate of each of [`NARROW_CHANGES`].
const NARROW_CHANGES_PER_SECOND: f64 = 10.0;
const NARROW_CHANGES: [(&str, Change); 3] =
    [("membership", Change::Membership), ("set_edit", Change::Set), ("one_rule", Change::Rule)];
/// One of these happens in each `wide_interval_ms` of [`SetPlan::new`].
const WIDE_CHANGES: [(&str, usize, Change); 4] = [
    ("wide_membership", WIDE_REFERRER_INDEX, Change::Membership),
    ("fleet_edit", FLEET_REFERRER_INDEX, Change::Rule),
    ("wide_one_rule", WIDE_REFERRER_INDEX, Change::Rule),
    ("fleet_set_edit", FLEET_REFERRER_INDEX, Change::Set),
];
const FLEET_REFERRER_INDEX: usize = 0;
const WIDE_REFERRER_INDEX: usize = 1;
const FIRST_NARROW_REFERRER_INDEX: usize = 2;
pub const FLEET_POLICY: &str = "benchmark-fleet";

#[derive(Clone, Copy)]
enum Change {
    Membership,
    Set,
    Rule,
}

/// A policy that alone names one group and one set, so that every [`Change`] of it reaches the same hosts.
struct Referrer {
    policy: Id,
    /// A policy without rules.
    group: Id,
    /// The indexes of the VMs that leave and rejoin `group`. Empty if no rule names the group.
    vm_indexes: Vec<usize>,
    set: Id,
    prefixes: IndexSet<IpNet>,
}

/// What [`add_sets`] needs from the generator, which borrows the workload.
pub struct SetPlan {
    random: ChaCha8Rng,
    narrow_policies: Vec<usize>,
    /// The time, label, referrer index and kind of each change, earliest first.
    changes: Vec<(u64, &'static str, usize, Change)>,
}

impl SetPlan {
    pub fn new(generator: &mut EventGenerator, narrow_policies: &[usize], wide_interval_ms: u64) -> Self {
        // Their order depends on the seed of the events.
        let mut narrow_policies = narrow_policies.to_vec();
        narrow_policies.sort_unstable();
        let referrer_count = narrow_policies.len().div_ceil(REFERRER_DIVISOR);
        let mut referrer_indexes: Vec<_> = (FIRST_NARROW_REFERRER_INDEX..).take(referrer_count).collect();
        referrer_indexes.shuffle(&mut generator.random);
        let mut changes = Vec::new();
        for (label, change) in NARROW_CHANGES {
            // Each kind visits the referrers in the same order, and so has the same distribution of widths.
            let referrer_indexes = referrer_indexes.iter().copied().cycle();
            let arrivals = generator.generate_arrivals(NARROW_CHANGES_PER_SECOND).into_iter().zip(referrer_indexes);
            changes.extend(arrivals.map(|(time_ms, index)| (time_ms, label, index, change)));
        }
        let start_times_ms = (0..generator.duration_ms / wide_interval_ms).map(|interval| interval * wide_interval_ms);
        for (start_ms, &(label, index, change)) in start_times_ms.zip(WIDE_CHANGES.iter().cycle()) {
            changes.push((start_ms + generator.random.random_range(0..wide_interval_ms), label, index, change));
        }
        changes.sort_by_key(|(time_ms, ..)| *time_ms);
        Self { random: generator.random.clone(), narrow_policies, changes }
    }
}

struct SetGenerator<'a> {
    workload: &'a mut Workload,
    random: ChaCha8Rng,
    /// By policy, the rules from this module, which a replacement must keep.
    added_rules: HashMap<Id, Vec<Rule>>,
    referrers: Vec<Referrer>,
    /// The initial VMs, in the workload's order.
    vms: IndexMap<Id, VmState>,
}

struct VmState {
    /// Those that the VM has in the workload without sets.
    policies: Vec<Id>,
    groups: Vec<Id>,
    is_deleted: bool,
}

impl VmState {
    fn new(vm: &Vm) -> Self {
        Self { policies: vm.policies.clone(), groups: Vec::new(), is_deleted: false }
    }

    fn list_policies(&self) -> Vec<Id> {
        [&self.policies[..], &self.groups].concat()
    }
}

/// The initial policies and sets depend on `fleet_seed`, and not on the events.
pub fn add_sets(workload: &mut Workload, plan: SetPlan, fleet_seed: u64) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(fleet_seed);
    random.set_stream(u64::MAX - 1);
    let vms = workload.vms.iter().map(|vm| (vm.id.clone(), VmState::new(vm))).collect();
    let mut generator = SetGenerator { workload, random, added_rules: HashMap::new(), referrers: Vec::new(), vms };
    generator.add_fleet_policy()?;
    generator.extend_fleet(&plan.narrow_policies)?;
    generator.random = plan.random;
    generator.extend_events(&plan.changes);
    Ok(())
}

pub fn create_reference_rule(id: &str, port: u16, reference: Reference) -> Rule {
    Rule {
        protocol: Some(TCP),
        destination_ports: PortRange::single(port),
        source_reference: Some(reference),
        ..Rule::new(format_id(format_args!("{id}")), INITIAL_PRIORITIES.start, Direction::Ingress, Action::Allow)
    }
}

fn to_prefix(address_bits: u32) -> IpNet {
    IpAddr::from(Ipv4Addr::from_bits(address_bits)).into()
}

/// An odd factor permutes 10.0.0.0/8, so that a group's addresses are distinct and not adjacent.
pub fn to_vm_address(vm_index: usize) -> IpNet {
    to_prefix(10 << 24 | (vm_index.az::<u32>() + 1).wrapping_mul(0x9e_3779) & 0xff_ffff)
}

fn add_prefix(random: &mut impl Rng, prefixes: &mut IndexSet<IpNet>) -> IpNet {
    loop {
        let is_ipv6 = random.random_ratio(IPV6_PERCENT, 100);
        let prefix = generate_prefix(random, is_ipv6, false);
        if prefixes.insert(prefix) {
            return prefix;
        }
    }
}

impl SetGenerator<'_> {
    fn add_fleet_policy(&mut self) -> Result<()> {
        let id: Id = FLEET_POLICY.parse()?;
        let mut rules = generate_rules(&mut self.random, 0..FLEET_RULE_COUNT, IPV6_PERCENT);
        for (rule, action) in rules.iter_mut().zip([Action::Deny, Action::Pass].into_iter().cycle()) {
            rule.action = action;
        }
        self.workload.policies.push(Policy { id: id.clone(), rules: RuleSet::from_rules(rules)? });
        self.workload.fleet_policies.push(id.clone());
        let rule = self.add_referrer(id, Vec::new(), BLOCK_LIST_SIZE);
        rule.action = Action::Deny;
        rule.protocol = None;
        rule.destination_ports = PortRange::ANY;
        Ok(())
    }

    /// Returns the rule that names the set.
    fn add_referrer(&mut self, policy: Id, vm_indexes: Vec<usize>, prefix_count: usize) -> &mut Rule {
        let (group, set) = (format_id(format_args!("{policy}-peers")), format_id(format_args!("{policy}-sources")));
        let rules = self.added_rules.entry(policy.clone()).or_default();
        if !vm_indexes.is_empty() {
            rules.push(create_reference_rule("from-peers", 5432, Reference::Group(group.clone())));
            self.workload.policies.push(Policy { id: group.clone(), rules: RuleSet::default() });
        }
        let mut prefixes = IndexSet::new();
        let addresses = (0..prefix_count).map(|_| add_prefix(&mut self.random, &mut prefixes)).collect();
        self.workload.address_sets.push(NamedSet { id: set.clone(), addresses });
        let rule = rules.push_mut(create_reference_rule("from-set", 22, Reference::Set(set.clone())));
        vm_indexes.iter().for_each(|&index| self.vms[index].groups.push(group.clone()));
        self.referrers.push(Referrer { policy, group, vm_indexes, set, prefixes });
        rule
    }

    fn extend_fleet(&mut self, narrow_policies: &[usize]) -> Result<()> {
        let mut vms_by_tenant = HashMap::<Id, Vec<usize>>::new();
        for (index, vm) in self.workload.vms.iter_mut().enumerate() {
            vm.addresses = vec![to_vm_address(index)];
            vms_by_tenant.entry(vm.tenant.clone()).or_default().push(index);
        }
        for &index in [WIDE_POLICY_INDEX].iter().chain(narrow_policies.iter().step_by(REFERRER_DIVISOR)) {
            let policy = self.workload.policies[index].id.clone();
            let group_size = match index {
                WIDE_POLICY_INDEX => WIDE_GROUP_SIZE,
                _ => sample_log_uniform(&mut self.random, NARROW_GROUP_SIZES),
            };
            let tenant_vms = &vms_by_tenant[&get_tenant(&policy).expect("generated policies have a tenant")];
            let open_vms = tenant_vms.iter().copied().filter(|&index| self.vms[index].groups.len() < MAX_GROUPS_PER_VM);
            let max_size = if index == WIDE_POLICY_INDEX { tenant_vms.len() } else { tenant_vms.len().div_ceil(4) };
            let vm_indexes = open_vms.choose_multiple(&mut self.random, group_size.min(max_size));
            let prefix_count = sample_log_uniform(&mut self.random, NARROW_SET_SIZES);
            self.add_referrer(policy, vm_indexes, prefix_count);
        }
        for &index in narrow_policies.iter().skip(1).step_by(SELF_REFERENCE_DIVISOR) {
            // A shared policy may have more VMs than a group can.
            if index >= PRODUCTION_FLEET.shared_policies.len() {
                let id = &self.workload.policies[index].id;
                let rule = create_reference_rule("from-self", 7946, Reference::Group(id.clone()));
                self.added_rules.entry(id.clone()).or_default().push(rule);
            }
        }
        for Policy { id, rules } in &mut self.workload.policies {
            if let Some(added) = self.added_rules.get(id) {
                rules.patch_in_place(&RulePatch { add: RuleSet::from_rules(added.clone())?, remove: Vec::new() })?;
            }
        }
        for (vm, state) in self.workload.vms.iter_mut().zip(self.vms.values()) {
            vm.policies = state.list_policies();
        }
        Ok(())
    }

    fn extend_events(&mut self, changes: &[(u64, &str, usize, Change)]) {
        let mut events = std::mem::take(&mut self.workload.events).into_iter().peekable();
        for (index, &(time_ms, label, referrer_index, change)) in changes.iter().enumerate() {
            while let Some(event) = events.next_if(|event| event.time_ms <= time_ms) {
                self.keep_event(event);
            }
            let kind = match change {
                Change::Membership => self.change_membership(referrer_index),
                Change::Set => Some(self.change_set(referrer_index)),
                Change::Rule => Some(self.change_rule(referrer_index)),
            };
            let create_event =
                |kind| Event { id: format!("s{index}"), time_ms, label: label.to_owned(), is_overload: false, kind };
            self.workload.events.extend(kind.map(create_event));
        }
        events.for_each(|event| self.keep_event(event));
    }

    /// Appends an event of the workload without sets.
    fn keep_event(&mut self, mut event: Event) {
        match &mut event.kind {
            EventKind::ReplacePolicy { policy, rules } => {
                rules.extend(self.added_rules.get(policy).into_iter().flatten().cloned());
            }
            // In 100.64.0.0/10.
            EventKind::CreateVm { addresses, .. } => {
                addresses.push(to_prefix(self.random.random_range(0x6440_0000..0x6480_0000)));
            }
            EventKind::SetVmPolicies { vm, policies } => {
                let state = &mut self.vms[&*vm];
                state.policies = std::mem::take(policies);
                *policies = state.list_policies();
            }
            EventKind::DeleteVm { vm } => self.vms.get_mut(vm).into_iter().for_each(|state| state.is_deleted = true),
            _ => {}
        }
        self.workload.events.push(event);
    }

    /// Returns `None` if the group has no VM left.
    fn change_membership(&mut self, referrer_index: usize) -> Option<EventKind> {
        let Referrer { group, vm_indexes, .. } = &self.referrers[referrer_index];
        let &index = vm_indexes.iter().filter(|&&index| !self.vms[index].is_deleted).choose(&mut self.random)?;
        let (vm, state) = self.vms.get_index_mut(index)?;
        if state.groups.extract_if(.., |id| id == group).count() == 0 {
            state.groups.push(group.clone());
        }
        Some(EventKind::SetVmPolicies { vm: vm.clone(), policies: state.list_policies() })
    }

    fn change_set(&mut self, referrer_index: usize) -> EventKind {
        let Referrer { set, prefixes, .. } = &mut self.referrers[referrer_index];
        let (mut add, mut remove) = (Vec::new(), Vec::new());
        if !prefixes.is_empty() && self.random.random() {
            remove.extend(prefixes.swap_remove_index(self.random.random_range(0..prefixes.len())));
        } else {
            add.push(add_prefix(&mut self.random, prefixes));
        }
        EventKind::PatchAddressSet { set: set.clone(), add, remove }
    }

    /// Adds one rule, or removes the one that the previous call added.
    fn change_rule(&mut self, referrer_index: usize) -> EventKind {
        let (policy, id) = (self.referrers[referrer_index].policy.clone(), format_id(format_args!("one-rule")));
        let rules = self.added_rules.entry(policy.clone()).or_default();
        if rules.pop_if(|rule| rule.id == id).is_some() {
            return EventKind::RemoveRules { policy, rule_ids: vec![id] };
        }
        let rule = generate_rule(&mut self.random, id, 0..INITIAL_PRIORITIES.start, IPV6_PERCENT);
        rules.push(rule.clone());
        EventKind::AddRules { policy, rules: vec![rule] }
    }
}
