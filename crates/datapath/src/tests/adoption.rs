//! A running guest's connections get entries after its port is attached.

mod unknown_openers;

use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Direction::{self, Egress, Ingress};
use epochwall_policy::{Action, Rule, VmIdentity};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, allow_port, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::AdoptionError;
use crate::DropReason::*;
use crate::clock::TEST_TIME;
use crate::flow::tcp_flag::{ACK, RST, SYN};
use crate::verdict::Verdict;

const PERIOD: Duration = Duration::from_secs(3600);
const OUTBOUND_PORTS: [u16; 2] = [40_000, 443];

fn try_adoption(vm: &TestVm) -> Result<(), AdoptionError> {
    TEST_TIME.set(Some(vm.pipeline.now));
    vm.gate.connections.start_adoption(&vm.gate, None, PERIOD)
}

pub fn start_adoption(vm: TestVm) -> TestVm {
    try_adoption(&vm).unwrap();
    vm
}

pub fn set_observed(vm: &mut TestVm, is_observed: bool) {
    let mut identity = VmIdentity::clone(&vm.gate.identity);
    identity.set_observed(is_observed);
    vm.gate.identity = Arc::new(identity);
    vm.publish_gate();
}

/// `ports` are the guest's and the peer's.
fn create_segment(direction: Direction, ports: [u16; 2], [sequence, acknowledgement]: [u32; 2]) -> Packet {
    let segment = Packet::create_tcp(FAMILIES[0], Egress, ports, ACK);
    let segment = if direction == Egress { segment } else { segment.to_reply() };
    segment.with_bytes(4, &sequence.to_be_bytes()).with_bytes(8, &acknowledgement.to_be_bytes())
}

/// Returns a segment of the guest, and the peer's acknowledgement.
pub fn create_exchange(ports: [u16; 2]) -> [Packet; 2] {
    [create_segment(Egress, ports, [1000, 5000]), create_segment(Ingress, ports, [5000, 1000])]
}

#[test]
fn only_a_segment_of_the_guest_adopts_and_the_entry_outlasts_the_period_and_a_migration() {
    for (origin, ports) in [(Egress, OUTBOUND_PORTS), (Ingress, [443, 40_000])] {
        let (rules, [local, remote]) = ([allow_port(origin, 443)], create_exchange(ports));
        let mut vm = start_adoption(TestVm::new(&rules));
        vm.send_packet(&remote);
        vm.send_packet(&local.with_flags(RST | ACK));
        assert_eq!(vm.gate.connections.get_counters().connections, 0);
        assert_eq!(vm.send_batch(Egress, &[&local.to_frame(), &local.to_frame()]), [Verdict::Forward; 2]);
        assert_eq!(vm.gate.connections.get_adoption_status(&vm.gate, None).unwrap().adopted_count, 1);
        let mut target = TestVm::new(&rules);
        target.receive_table(&vm);
        for vm in [&mut vm, &mut target] {
            for _ in 0..2 {
                vm.advance_seconds(2 * PERIOD.as_secs());
                [&remote, &local].into_iter().for_each(|packet| vm.assert_forwarded(packet));
            }
            vm.set_rules(&[]);
            [&remote, &local].into_iter().for_each(|packet| vm.assert_dropped(packet, ConnectionRevoked));
        }
    }
}

#[test]
fn an_entry_is_evictable_until_the_peer_acknowledges_it() {
    // The answer to a keepalive, to data in flight, and a blind guess.
    for (acknowledgement, is_confirmed) in [(1001, true), (1000u32.wrapping_sub(200_000), true), (1 << 31, false)] {
        let mut vm = start_adoption(TestVm::with_limit(&[allow_port(Egress, 0)], 1));
        vm.assert_forwarded(&create_exchange(OUTBOUND_PORTS)[0]);
        vm.assert_forwarded(&create_segment(Ingress, OUTBOUND_PORTS, [5000, acknowledgement]));
        let verdict = vm.send_packet(&Packet::create_tcp(FAMILIES[0], Egress, [40_001, 443], SYN));
        assert_eq!(verdict, if is_confirmed { Verdict::Drop(TableFull) } else { Verdict::Forward });
    }
}

#[test]
fn the_period_an_eviction_a_move_and_a_detachment_end_the_adoption() {
    let endings: [fn(&mut TestVm); 6] = [
        |vm| vm.advance_seconds(PERIOD.as_secs()),
        |vm| (1..4).for_each(|port| vm.assert_forwarded(&Packet::create_udp(FAMILIES[0], Egress, [port, 53], 0))),
        |vm| {
            vm.gate.connections.record_closing_gate(&vm.gate);
            vm.enter_next_epoch();
        },
        |vm| {
            let mut other_host = TestVm::allow_everything();
            other_host.connect(FAMILIES[0], Egress, [9, 80]);
            vm.receive_table(&other_host);
            vm.enter_next_epoch();
        },
        |vm| {
            vm.gate.epoch += 1;
            vm.gate.connections.mark_outdated(vm.gate.epoch);
            vm.publish_same_version();
        },
        |vm| vm.gate.connections.record_detachment(&vm.gate, None),
    ];
    for end_adoption in endings {
        let mut vm = start_adoption(TestVm::with_limit(&[allow_port(Egress, 0)], 2));
        end_adoption(&mut vm);
        let [local, remote] = create_exchange(OUTBOUND_PORTS);
        vm.assert_forwarded(&local);
        vm.assert_dropped(&remote, NoMatchingRule);
        assert_eq!(try_adoption(&vm), Err(AdoptionError::NotFirstPort));
    }
    let mut vm = TestVm::allow_everything();
    vm.connect(FAMILIES[0], Egress, OUTBOUND_PORTS);
    assert_eq!(try_adoption(&vm), Err(AdoptionError::NotFirstPort));
}

#[test]
fn a_wide_egress_rule_adopts_no_connection_that_is_denied_or_has_inbound_ports() {
    let denial = create_rule(Ingress, Action::Deny, OUTBOUND_PORTS[0]);
    for (ports, denials) in
        [(OUTBOUND_PORTS, [true, false]), (OUTBOUND_PORTS, [false, true]), ([23, 40_000], [false; 2])]
    {
        let [first_rules, later_rules] = denials.map(|has_denial| {
            Vec::from_iter(has_denial.then(|| denial.clone()).into_iter().chain([allow_port(Egress, 0)]))
        });
        let (mut vm, [local, remote]) = (start_adoption(TestVm::new(&first_rules)), create_exchange(ports));
        vm.set_rules(&later_rules);
        vm.assert_forwarded(&local);
        vm.set_rules(&[allow_port(Egress, 0)]);
        vm.assert_dropped(&remote, NoMatchingRule);
    }
}

#[test]
fn a_revoked_connection_from_after_the_attachment_is_not_adopted_once_its_entry_has_expired() {
    let mut vm = start_adoption(TestVm::new(&[allow_port(Egress, 0)]));
    let [local, remote] = create_exchange(OUTBOUND_PORTS);
    vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
    vm.assert_forwarded(&remote.with_flags(SYN));
    vm.assert_forwarded(&local.with_flags(SYN | ACK));
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.advance_seconds(200);
    vm.assert_forwarded(&local);
    vm.assert_dropped(&remote, NoMatchingRule);
}

#[test]
fn a_rule_that_is_added_in_observe_mode_saves_a_connection() {
    let (mut vm, [local, remote]) = (TestVm::new(&[]), create_exchange(OUTBOUND_PORTS));
    set_observed(&mut vm, true);
    let mut vm = start_adoption(vm);
    for rules in [&[][..], &[allow_port(Egress, 443)]] {
        vm.set_rules(rules);
        [&remote, &local].into_iter().for_each(|packet| vm.assert_forwarded(packet));
    }
    set_observed(&mut vm, false);
    vm.assert_forwarded(&remote);
}

/// One connection from before the attachment, whose origin its rule then allowed, under random rules and modes. Its ports do
/// not show its origin. The reference knows the origin.
#[test]
fn an_adopted_connection_never_outlives_its_rule_and_passes_while_its_rules_stay() {
    let (mut kept_count, mut cut_count) = (0, 0);
    for seed in 0..4000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (origin, ports) = (*Direction::ALL.choose(random).unwrap(), [40_000, 50_000]);
        let packets = match random.random() {
            true => create_exchange(ports),
            false => [Egress, Ingress].map(|direction| {
                let datagram = Packet::create_udp(FAMILIES[0], Egress, ports, 0);
                if direction == Egress { datagram } else { datagram.to_reply() }
            }),
        };
        let mut is_allowed = Direction::ALL.map(|direction| direction == origin || random.random());
        let list_rules = |is_allowed: [bool; 2]| -> Vec<Rule> {
            Direction::ALL
                .into_iter()
                .filter(|&side| is_allowed[side as usize])
                .map(|side| allow_port(side, 0))
                .collect()
        };
        let (mut vm, mut is_observed) = (TestVm::new(&list_rules(is_allowed)), random.random());
        set_observed(&mut vm, is_observed);
        let (mut vm, mut has_guest_sent, mut was_allowed) = (start_adoption(vm), false, is_allowed);
        let mut history = vec![format!("seed {seed}, origin {origin:?}, observed {is_observed}, rules {is_allowed:?}")];
        for _ in 0..20 {
            match random.random_range(0..8) {
                0 => {
                    is_allowed[random.random_range(0..2)] ^= true;
                    was_allowed = [0, 1].map(|side| was_allowed[side] || is_allowed[side]);
                    vm.set_rules(&list_rules(is_allowed));
                    history.push(format!("rules {is_allowed:?}"));
                }
                1 => {
                    is_observed ^= true;
                    set_observed(&mut vm, is_observed);
                    history.push(format!("observed {is_observed}"));
                }
                _ => {
                    let packet = packets.choose(random).unwrap();
                    let is_forwarded = vm.send_packet(packet) == Verdict::Forward;
                    history.push(format!("{:?} {} {is_forwarded}", packet.direction, packet.protocol));
                    let has_own_rule = is_allowed[packet.direction as usize];
                    if !is_observed && !is_allowed[origin as usize] && (has_guest_sent || !has_own_rule) {
                        assert!(!is_forwarded, "a revoked connection passed: {history:?}");
                        cut_count += 1;
                    }
                    let may_pass = has_guest_sent || has_own_rule || packet.direction == Egress;
                    if is_observed || is_allowed == was_allowed && may_pass {
                        assert!(is_forwarded, "a permitted connection was cut: {history:?}");
                        kept_count += 1;
                    }
                    has_guest_sent |= is_forwarded && packet.direction == Egress;
                }
            }
        }
    }
    assert!(kept_count > 10_000 && cut_count > 1000, "{kept_count} kept, {cut_count} cut");
}
