//! Compares a port with a cache and one without, under random frames, changes and pauses of the maintenance.

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::{Direction, Reference, VmIdentity};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::handovers::{create_segment, get_key};
use super::*;
use crate::clock::to_milliseconds;
use crate::verdict::Verdict;
use crate::{FlowCache, PortId, SetBindings, Tiers};

fn create_packet(random: &mut SmallRng) -> Packet {
    let (direction, ends) = (*Direction::ALL.choose(random).unwrap(), *FAMILIES.choose(random).unwrap());
    let ports = [1, random.random_range(1..=2)];
    if random.random_ratio(1, 3) {
        let datagram = Packet::create_udp(ends, Egress, ports, 8);
        return if direction == Egress { datagram } else { datagram.to_reply() };
    }
    let flags = *[SYN, SYN | ACK, FIN | ACK, RST | ACK, RST, ACK, ACK, ACK, ACK, ACK, ACK, ACK].choose(random).unwrap();
    let numbers = [(); 2].map(|()| *[100, 100, 101, 101, 102, 200_000].choose(random).unwrap());
    let mut segment = create_segment(direction, ends, ports, numbers, flags);
    segment.payload.extend(random.random_ratio(1, 4).then_some(0));
    segment
}

/// The first policy is the fleet's block list, and the second is the tenant's.
struct Experiment {
    vm: CachedVm,
    random: SmallRng,
    rules: Vec<Rule>,
    blocked: AddressSet,
}

impl Experiment {
    fn new(seed: u64) -> Self {
        let mut config = DatapathConfig::default().connections;
        (config.tcp_handshake_timeout_seconds, config.tcp_half_closed_timeout_seconds) = (4, 6);
        (config.udp_timeout_seconds, config.udp_answered_timeout_seconds) = (3, 8);
        let rules = Direction::ALL.map(|direction| allow_port(direction, 0)).to_vec();
        let vm = CachedVm::with_config(&rules, config);
        let mut experiment = Self { vm, random: SmallRng::seed_from_u64(seed), rules, blocked: AddressSet::default() };
        experiment.replace_policies();
        experiment
    }

    fn bind_set(&mut self) {
        self.vm.plain.gate.sets =
            SetBindings::from_iter([(Reference::Group(create_id("blocked")), self.blocked.clone())]);
        self.vm.change_gate(TestVm::publish_gate);
    }

    fn replace_policies(&mut self) {
        let denial = Rule {
            destination_reference: Some(Reference::Group(create_id("blocked"))),
            ..create_rule(Egress, Action::Deny, 0)
        };
        let policies =
            [std::slice::from_ref(&denial), &self.rules].into_iter().flat_map(|rules| TestVm::new(rules).gate.policies);
        self.vm.plain.gate.policies = policies.collect();
        self.vm.plain.gate.tiers = Tiers { fleet_count: 1, operator_count: 0 };
        self.bind_set();
    }

    fn change_gate(&mut self) {
        let random = &mut self.random;
        match random.random_range(0..10) {
            0..5 => {
                let action =
                    *[Action::Allow, Action::Allow, Action::Deny, Action::AllowStateless].choose(random).unwrap();
                let port = if action == Action::Allow { random.random_range(0..=2) } else { 2 };
                let rule = create_rule(*Direction::ALL.choose(random).unwrap(), action, port);
                let removed: Vec<_> = self.rules.extract_if(.., |other| other.id == rule.id).collect();
                let added = Vec::from_iter(removed.is_empty().then_some(rule));
                self.rules.extend(added.clone());
                self.vm.change_gate(|plain| plain.apply_delta(1, &removed, &added));
            }
            5..7 => {
                let member = FAMILIES.choose(random).unwrap()[1].parse::<std::net::IpAddr>().unwrap().into();
                let removed: Vec<_> = self.blocked.iter().collect();
                let added = Vec::from_iter(removed.is_empty().then_some(member));
                self.blocked = self.blocked.apply_delta(&AddressDelta { removed, added });
                self.bind_set();
            }
            7 => {
                self.rules.truncate(random.random_range(1..4));
                self.replace_policies();
            }
            8 => {
                let mut identity = create_identity();
                identity.addresses.truncate(random.random_range(1..4));
                self.vm.change_gate(|plain| plain.set_identity(identity));
            }
            _ => self.vm.change_gate(TestVm::enter_next_epoch),
        }
    }

    fn compare_entry(&mut self) {
        let (key, now) = (get_key(&create_packet(&mut self.random)), to_milliseconds(self.vm.plain.pipeline.now));
        self.vm.table.lock().connections.collect_key(key, now);
        let [expected, actual] = [&self.vm.plain.gate.connections, &self.vm.table]
            .map(|table| table.lock().connections.describe_entry(&key, now));
        assert_eq!(actual, expected, "{:?}", key.to_header(Egress));
    }
}

#[test]
fn a_cache_changes_no_verdict_and_no_state() {
    let mut counts = [0; 3];
    for seed in 0..60 {
        let mut experiment = Experiment::new(seed);
        for step in 0..4000 {
            match experiment.random.random_range(0..100) {
                0 => experiment.change_gate(),
                1 => experiment.vm.run_maintenance(),
                2..6 => experiment.compare_entry(),
                6..12 => experiment.vm.advance_time(*[1, 10, 100, 400, 1100].choose(&mut experiment.random).unwrap()),
                _ => {
                    let packet = create_packet(&mut experiment.random);
                    let expected = experiment.vm.plain.send_frame(packet.direction, &create_message(&packet));
                    let outcome = experiment.vm.send_packet(&packet);
                    assert_eq!(
                        outcome != Dropped,
                        expected == Verdict::Forward,
                        "seed {seed}, step {step}: {packet:?}"
                    );
                    counts[outcome as usize] += 1;
                }
            }
        }
    }
    assert!(counts.iter().all(|&count| count > 20_000), "{counts:?}");
}

/// Two NICs with one address and a cache each. The additional one has a list of its own, or is on the primary one's network.
struct NicExperiment {
    experiment: Experiment,
    /// The port of the NIC that is not in use.
    other_port: SimulatedPort,
    is_bonded: bool,
    is_observed: bool,
}

impl NicExperiment {
    const NIC: &str = "backup";

    fn new(seed: u64) -> Self {
        let experiment = Experiment::new(seed);
        let id = PortId { vm: create_id("vm"), nic: Some(create_id(Self::NIC)) };
        let other_port = SimulatedPort::with_id(id, experiment.vm.get_gate(), Arc::new(FlowCache::create_simulated()));
        let mut nics = Self { experiment, other_port, is_bonded: true, is_observed: false };
        nics.publish_nics();
        nics
    }

    fn publish_nics(&mut self) {
        let vm = &mut self.experiment.vm;
        let mut identity = VmIdentity::from(create_identity());
        identity.set_observed(self.is_observed);
        identity.primary_nic.set_network(self.is_bonded.then(|| create_id("bond")));
        let mut nic = identity.primary_nic.clone();
        vm.plain.gate.policies.truncate(2);
        if !self.is_bonded {
            nic.set_policies(Some(vec![create_id("policy")]));
            vm.plain.gate.policies.extend(TestVm::new(&[allow_port(Egress, 1)]).gate.policies);
        }
        identity.additional_nics.push((create_id(Self::NIC), nic));
        vm.plain.gate.identity = Arc::new(identity);
        vm.change_gate(TestVm::publish_gate);
        self.other_port.set_gate(Some(vm.get_gate()));
    }

    fn change_gate(&mut self) {
        match self.experiment.random.random_range(0..6) {
            0 => self.is_bonded ^= true,
            1 => self.is_observed ^= true,
            _ => {
                // The experiment's changes assume a gate with its two policies.
                let (is_bonded, vm) = (std::mem::replace(&mut self.is_bonded, true), &self.experiment.vm);
                if vm.plain.gate.policies.len() > 2 {
                    self.publish_nics();
                }
                self.experiment.change_gate();
                self.other_port.set_gate(Some(self.experiment.vm.get_gate()));
                self.is_bonded = is_bonded;
            }
        }
        self.publish_nics();
    }

    fn switch_nic(&mut self) {
        let vm = &mut self.experiment.vm;
        std::mem::swap(&mut vm.port, &mut self.other_port);
        vm.plain.nic = vm.port.id.nic.as_ref().map(|_| Self::NIC);
        vm.advance_time(0);
    }
}

#[test]
fn caches_change_no_verdict_under_lists_networks_and_observe_mode() {
    // By the NIC, by whether the VM is observed, and by the outcome.
    let mut counts = [[[0; 3]; 2]; 2];
    for seed in 0..60 {
        let mut nics = NicExperiment::new(seed);
        for step in 0..4000 {
            let Experiment { vm, random, .. } = &mut nics.experiment;
            match random.random_range(0..100) {
                0 => nics.change_gate(),
                1 => vm.run_maintenance(),
                2..5 => nics.switch_nic(),
                5..8 => nics.experiment.compare_entry(),
                8..12 => vm.advance_time(*[1, 10, 100, 400, 1100].choose(random).unwrap()),
                _ => {
                    let packet = create_packet(random);
                    let expected = vm.plain.send_frame(packet.direction, &create_message(&packet));
                    let outcome = vm.send_packet(&packet);
                    assert_eq!(
                        outcome != Dropped,
                        expected == Verdict::Forward,
                        "seed {seed}, step {step}: {packet:?}"
                    );
                    counts[usize::from(vm.plain.nic.is_some())][usize::from(nics.is_observed)][outcome as usize] += 1;
                }
            }
        }
    }
    assert!(counts.as_flattened().as_flattened().iter().all(|&count| count > 1000), "{counts:?}");
}

/// `fuzz/fuzz_targets/flow_cache.rs` searches for the same.
#[test]
fn the_worker_forwards_every_altered_frame_that_hits() {
    let (mut vm, mut random, mut hit_count) = (CachedVm::new(&[allow_port(Egress, 0)]), SmallRng::seed_from_u64(1), 0);
    for _ in 0..200_000 {
        let packet = create_packet(&mut random);
        let mut message = create_message(&packet);
        vm.send_packet(&packet);
        if random.random() {
            let (start, offset) = (if packet.is_ipv6() { 54 } else { 34 }, *[6, 16].choose(&mut random).unwrap());
            let header =
                [u16::from_ne_bytes([1, random.random_range(0..6)]), 0, random.random_range(0..3), start, offset];
            message[..10].copy_from_slice(header.map(u16::to_ne_bytes).as_flattened());
        }
        for _ in 0..random.random_range(1..3) {
            let index = random.random_range(0..message.len());
            match random.random_range(0..8) {
                0 => message.resize(message.len() + 8 - index % 16, 0),
                1 => message[index] = random.random(),
                _ => message[index] ^= 1 << random.random_range(0..8),
            }
        }
        if vm.port.send_to_kernel(packet.direction, &message) {
            assert!(vm.port.send_to_worker(packet.direction, &message), "{message:x?}");
            hit_count += 1;
        }
    }
    assert!(hit_count > 10_000, "{hit_count}");
}
