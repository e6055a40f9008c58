//! Compares the filter with one that has no shortcuts, under random changes.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use az::Az;
use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_classifier::PolicyIndex;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::testing::RuleGenerator;
use epochwall_policy::{
    Action, Direction, Id, NicIdentity, PacketHeader, Reference, Rule, RuleDelta, RuleSet, Tier, VmIdentity,
    find_tiered_match, protocol,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, create_id};
use super::frames::VM_MAC;
use crate::Tiers;
use crate::flow::tcp_flag::{ACK, SYN};
use crate::ports::synthetic::{SyntheticFlow, write_frame};
use crate::verdict::Verdict;

/// A connection table that classifies with the linear matcher on every packet. It has no timeouts and no limit.
#[derive(Default)]
struct ReferenceFilter {
    policies: Vec<(Id, RuleSet, Arc<PolicyIndex>)>,
    tiers: Tiers,
    /// If set, up to this many of the last policies are the list of the NIC `other`, and the NIC `bond` has the primary one's.
    other_list_length: Option<usize>,
    is_observed: bool,
    sets: BTreeMap<Reference, AddressSet>,
    /// The first packet of each connection, under both of its directions and headers.
    connections: HashMap<(Direction, PacketHeader), SyntheticFlow>,
}

impl ReferenceFilter {
    /// Returns the positions at which the list of the primary NIC and that of `other` start.
    fn get_list_starts(&self) -> [usize; 2] {
        let first = (self.tiers.fleet_count + self.tiers.operator_count).min(self.policies.len());
        [first, self.policies.len().saturating_sub(self.other_list_length.unwrap_or(0)).max(first)]
    }

    /// Both directions of a flow are on one network.
    fn is_on_other_nic(&self, header: &PacketHeader) -> bool {
        self.other_list_length.is_some() && (header.source_port ^ header.destination_port) & 1 == 1
    }

    fn find_action(&self, direction: Direction, header: &PacketHeader) -> Option<Action> {
        match self.find_decision(direction, header) {
            None | Some((Tier::Tenant, Action::Deny)) if self.is_observed => Some(Action::Allow),
            decision => decision.map(|(_, action)| action),
        }
    }

    fn find_decision(&self, direction: Direction, header: &PacketHeader) -> Option<(Tier, Action)> {
        let [first, other] = self.get_list_starts();
        let is_applicable = |position| position < first || (position >= other) == self.is_on_other_nic(header);
        let policies = self.policies.iter().enumerate().filter(|&(position, _)| is_applicable(position));
        let policies = policies.map(|(position, (id, rules, _))| (self.tiers.get_tier(position), id, rules));
        let is_member = |reference: &Reference, address: IpAddr| {
            self.sets[reference].iter().any(|prefix| prefix.contains(&address))
        };
        find_tiered_match(policies, direction, header, is_member)
            .decision
            .map(|(tier, found)| (tier, found.rule.action))
    }

    fn is_forwarded(&mut self, direction: Direction, header: PacketHeader) -> bool {
        let own_action = self.find_action(direction, &header).filter(|&action| action != Action::Deny);
        if let Some(flow) = self.connections.get(&(direction, header)) {
            return match self.find_action(flow.origin, &flow.header) {
                Some(Action::AllowStateless) => own_action.is_some(),
                action => action == Some(Action::Allow),
            };
        }
        if own_action == Some(Action::Allow) && !protocol::is_icmp(header.protocol) {
            let flow = SyntheticFlow { origin: direction, header };
            self.connections.extend(Direction::ALL.map(|direction| ((direction, flow.get_header(direction)), flow)));
        }
        own_action.is_some()
    }
}

struct Experiment {
    random: SmallRng,
    reference: ReferenceFilter,
    rule_pool: Vec<Rule>,
    prefix_pool: Vec<IpNet>,
    flows: Vec<SyntheticFlow>,
    /// One in this many changes of each kind is other than a delta.
    replacement_interval: u32,
}

impl Experiment {
    /// `generator` has the references and actions. The rules are drawn from `pool_size` ones.
    fn new(seed: u64, mut generator: RuleGenerator, pool_size: usize) -> Self {
        let rule_pool = generator.generate_rules(pool_size);
        let is_ordinary = |header: &PacketHeader| {
            protocol::has_ports(header.protocol)
                && [header.source_port, header.destination_port].iter().all(|port| ![67, 68, 546, 547].contains(port))
        };
        let flows: Vec<_> = std::iter::repeat_with(|| generator.generate_packet(&rule_pool))
            .filter(|(_, header)| is_ordinary(header))
            .map(|(origin, header)| SyntheticFlow { origin, header })
            .take(150)
            .collect();
        let mut prefix_pool: Vec<_> = (0..30).map(|index| generator.generate_prefix(index % 3 == 0)).collect();
        prefix_pool
            .extend(flows[..8].iter().flat_map(|flow| [flow.header.source, flow.header.destination]).map(IpNet::from));
        let sets = generator.references.iter().map(|reference| (reference.clone(), AddressSet::default())).collect();
        let reference = ReferenceFilter { sets, ..ReferenceFilter::default() };
        let replacement_interval = if seed.is_multiple_of(2) { 12 } else { 200 };
        Self { random: SmallRng::seed_from_u64(seed), reference, rule_pool, prefix_pool, flows, replacement_interval }
    }

    /// Several deltas may come between two batches, sometimes more than the filter remembers.
    fn choose_delta_count(&mut self) -> usize {
        [1, 1, 1, 2, 12][self.random.random_range(0..5)]
    }

    fn change_policies(&mut self, step: usize) {
        let delta_count = self.choose_delta_count();
        let Self { random, reference: ReferenceFilter { policies, .. }, rule_pool, .. } = self;
        let rules = RuleSet::from_rules(rule_pool.choose_multiple(random, 8).cloned().collect()).unwrap();
        let policy = (create_id(&format!("policy-{step}")), rules.clone(), Arc::new(PolicyIndex::build(&rules)));
        match (random.random_range(0..self.replacement_interval), random.random_range(0..=policies.len())) {
            (0, _) => policies.shuffle(random),
            (1 | 2, position) if position < policies.len() => drop(policies.remove(position)),
            (3, position) if position < policies.len() => policies[position] = policy,
            (6.., position) if position < policies.len() => {
                for _ in 0..delta_count {
                    let (_, rules, index) = &mut policies[position];
                    let rule = rule_pool.choose(random).unwrap();
                    let mut delta = RuleDelta::default();
                    let changed =
                        if rules.get(rule.id.as_str()).is_some() { &mut delta.removed } else { &mut delta.added };
                    *changed = RuleSet::from_rules(vec![rule.clone()]).unwrap();
                    *rules = rules.apply_delta(&delta).unwrap();
                    *index = Arc::new(index.apply_delta(&delta).unwrap());
                }
            }
            (_, position) => policies.insert(position, policy),
        }
        policies.truncate(5);
    }

    fn change_sets_and_tiers(&mut self) {
        let delta_count = self.choose_delta_count();
        let Self { random, reference, prefix_pool, .. } = self;
        let mut sets: Vec<_> = reference.sets.values_mut().collect();
        match random.random_range(0..self.replacement_interval) {
            0 => {
                reference.tiers =
                    Tiers { fleet_count: random.random_range(0..3), operator_count: random.random_range(0..3) }
            }
            1 => **sets.choose_mut(random).unwrap() = prefix_pool.choose_multiple(random, 5).copied().collect(),
            _ => {
                for _ in 0..delta_count {
                    let set = sets.choose_mut(random).unwrap();
                    let (removed_count, added_count) = (random.random_range(0..3), random.random_range(0..4));
                    let removed = set.iter().choose_multiple(random, removed_count);
                    let added = prefix_pool.choose_multiple(random, added_count).copied().collect();
                    **set = set.apply_delta(&AddressDelta { removed, added });
                }
            }
        }
    }

    /// Publishes the policies and sets, and counts the verdicts of one random batch.
    fn compare_batch(&mut self, vm: &mut TestVm, verdict_counts: &mut HashMap<String, u32>, context: &str) {
        let Self { random, reference, flows, .. } = self;
        vm.gate.policies = reference.policies.iter().map(|(id, _, index)| (id.clone(), index.clone())).collect();
        vm.gate.tiers = reference.tiers;
        vm.gate.sets = reference.sets.clone().into_iter().collect();
        if reference.other_list_length.is_some() {
            add_nics(reference, vm);
            vm.nic = *[None, Some("bond"), Some("other"), Some("other")].choose(random).unwrap();
        }
        vm.publish_gate();
        let direction = Direction::ALL[random.random_range(0..2)];
        let mut headers: Vec<_> =
            (0..random.random_range(0..=64)).map(|_| flows.choose(random).unwrap().get_header(direction)).collect();
        headers.retain(|header| reference.is_on_other_nic(header) == (vm.nic == Some("other")));
        let mut frames = vec![Vec::new(); headers.len()];
        for (frame, header) in frames.iter_mut().zip(&headers) {
            let is_reply =
                reference.connections.get(&(direction, *header)).is_some_and(|flow| flow.origin != direction);
            write_frame(frame, VM_MAC, header, if is_reply { ACK } else { SYN });
        }
        let verdicts = vm.send_batch(direction, &frames.iter().map(Vec::as_slice).collect::<Vec<_>>());
        for (header, verdict) in headers.into_iter().zip(verdicts) {
            assert_eq!(verdict == Verdict::Forward, reference.is_forwarded(direction, header), "{context}, {header:?}");
            *verdict_counts.entry(format!("{verdict:?}")).or_default() += 1;
        }
    }
}

/// Gives the gate, which has the policies of `reference`, its NICs and its mode.
fn add_nics(reference: &ReferenceFilter, vm: &mut TestVm) {
    let ([first, other], gate) = (reference.get_list_starts(), &mut vm.gate);
    gate.tiers.fleet_count = gate.tiers.fleet_count.min(first);
    gate.tiers.operator_count = first - gate.tiers.fleet_count;
    let mut identity = VmIdentity::default();
    identity.set_observed(reference.is_observed);
    identity.primary_nic.set_network(Some(create_id("bond")));
    for (name, positions) in [("bond", first..other), ("other", other..gate.policies.len())] {
        let mut nic = NicIdentity::default();
        nic.set_network(Some(create_id(name)));
        nic.set_policies(Some(gate.policies[positions].iter().map(|(id, _)| id.clone()).collect()));
        identity.additional_nics.push((create_id(name), nic));
    }
    gate.policies.splice(other..other, gate.policies[first..other].to_vec());
    if *gate.identity != identity {
        gate.identity = Arc::new(identity);
    }
}

/// Applies `change` before each batch.
fn run_experiments(create_experiment: impl Fn(u64) -> Experiment, change: impl Fn(&mut Experiment, usize)) {
    let mut verdict_counts = HashMap::new();
    for seed in 0..60 {
        let (mut experiment, mut vm) = (create_experiment(seed), TestVm::new(&[]));
        vm.set_identity(NicIdentity::default());
        for step in 0..100 {
            change(&mut experiment, step);
            experiment.compare_batch(&mut vm, &mut verdict_counts, &format!("seed {seed}, step {step}"));
        }
    }
    assert!(verdict_counts.len() == 4 && verdict_counts.values().all(|&count| count > 1000), "{verdict_counts:?}");
}

/// Covers the shortcuts that skip unchanged policies and unaffected connections: edits, reordering, attaching and detaching.
#[test]
fn after_each_random_change_batches_agree_with_a_reference_filter() {
    run_experiments(|seed| Experiment::new(seed, RuleGenerator::new(seed), 60), Experiment::change_policies);
}

fn create_tiered_experiment(seed: u64) -> Experiment {
    let mut generator = RuleGenerator::new(seed);
    generator.references =
        vec![Reference::Set(create_id("a")), Reference::Group(create_id("a")), Reference::Set(create_id("b"))];
    generator.actions = &[
        Action::Allow,
        Action::Allow,
        Action::Allow,
        Action::Pass,
        Action::Pass,
        Action::Deny,
        Action::AllowStateless,
    ];
    let mut experiment = Experiment::new(seed, generator, 30);
    experiment.reference.tiers = Tiers { fleet_count: 2, operator_count: seed.az::<usize>() % 3 };
    experiment
}

fn change_rules_or_members(experiment: &mut Experiment, step: usize) {
    let kind = experiment.random.random_range(0..5);
    if kind < 3 {
        experiment.change_policies(step);
    }
    if kind >= 2 {
        experiment.change_sets_and_tiers();
    }
}

#[test]
fn after_each_random_change_of_members_rules_or_tiers_batches_agree_with_a_reference_filter() {
    run_experiments(create_tiered_experiment, change_rules_or_members);
}

#[test]
fn after_each_random_change_of_the_lists_of_nics_or_the_mode_batches_agree_with_a_reference_filter() {
    let create_experiment = |seed: u64| {
        let mut experiment = create_tiered_experiment(seed);
        experiment.reference.tiers = Tiers { fleet_count: seed.az::<usize>() % 2, operator_count: 0 };
        experiment.reference.other_list_length = Some(2);
        experiment
    };
    run_experiments(create_experiment, |experiment, step| match experiment.random.random_range(0..12) {
        0 => experiment.reference.is_observed = experiment.random.random_ratio(1, 4),
        1 => experiment.reference.other_list_length = Some(experiment.random.random_range(0..4)),
        _ => change_rules_or_members(experiment, step),
    });
}
