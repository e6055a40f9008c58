//! The flow cache, with the kernel's logic run in user space.

mod equivalence;
mod handovers;
mod order;

use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use epochwall_flow_cache_program::layout::{RECORD_COUNT, SLOT_COUNT, stamp};
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, NicIdentity, Rule};

use super::fixture::{TestVm, allow_port, create_id, create_identity, create_rule};
use super::flow_logs::{TestLog, set_log};
use super::frames::{FAMILIES, Packet};
use crate::clock::TEST_TIME;
use crate::filter::PortKind;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::flow_cache::maintenance::CacheActivity;
use crate::{ConnectionConfig, ConnectionTable, DatapathConfig, Gate, SimulatedPort};

/// Who has forwarded a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Hit,
    Miss,
    Dropped,
}
use Outcome::*;

/// A port with a cache, and a VM without one whose gate it follows.
struct CachedVm {
    plain: TestVm,
    port: SimulatedPort,
    table: Arc<ConnectionTable>,
    config: ConnectionConfig,
}

fn create_message(packet: &Packet) -> Vec<u8> {
    [&[0; 10][..], &packet.to_frame()].concat()
}

impl CachedVm {
    fn new(rules: &[Rule]) -> Self {
        Self::with_config(rules, DatapathConfig::default().connections)
    }

    fn with_config(rules: &[Rule], config: ConnectionConfig) -> Self {
        let (mut plain, table) = (TestVm::with_config(rules, config), Arc::new(ConnectionTable::new(config)));
        plain.port_kind = PortKind::Real;
        TEST_TIME.set(Some(plain.pipeline.now));
        let port = SimulatedPort::new(Gate { connections: table.clone(), ..plain.gate.clone() });
        let mut vm = Self { plain, port, table, config };
        vm.advance_time(0);
        vm
    }

    fn get_gate(&self) -> Gate {
        Gate { connections: self.table.clone(), ..self.plain.gate.clone() }
    }

    fn change_gate(&mut self, change: impl FnOnce(&mut TestVm)) {
        change(&mut self.plain);
        self.port.set_gate(Some(self.get_gate()));
    }

    fn advance_time(&mut self, milliseconds: u64) {
        self.plain.pipeline.now += Duration::from_millis(milliseconds);
        self.port.pipeline.now = self.plain.pipeline.now;
        TEST_TIME.set(Some(self.plain.pipeline.now));
    }

    fn run_maintenance(&mut self) {
        self.port.drain_queues();
        while self.port.pipeline.maintain_flow_cache(&self.port.id) == CacheActivity::Reviewing {}
    }

    fn send_message(&mut self, direction: epochwall_policy::Direction, message: &[u8]) -> Outcome {
        if self.port.send_to_kernel(direction, message) {
            Hit
        } else if self.port.send_to_worker(direction, message) {
            Miss
        } else {
            Dropped
        }
    }

    fn send_packet(&mut self, packet: &Packet) -> Outcome {
        self.send_message(packet.direction, &create_message(packet))
    }

    /// Returns a packet in each direction of a new outbound UDP flow, both of which hit.
    #[track_caller]
    fn open_flow(&mut self, ports: [u16; 2]) -> [Packet; 2] {
        let request = Packet::create_udp(FAMILIES[0], Egress, ports, 8);
        let packets = [request.clone(), request.to_reply()];
        for expected in [Miss, Hit] {
            assert_eq!(packets.each_ref().map(|packet| self.send_packet(packet)), [expected; 2]);
        }
        packets
    }
}

#[test]
fn only_the_syn_of_a_short_connection_reaches_the_worker() {
    for (ends, origin) in FAMILIES.into_iter().zip([Egress, Ingress]) {
        let mut vm = CachedVm::new(&[allow_port(origin, 80)]);
        let segment = Packet::create_tcp(ends, origin, [9, 80], ACK);
        let reply = segment.to_reply();
        for _ in 0..3 {
            assert_eq!(vm.send_packet(&segment.with_flags(SYN)), Miss);
            assert!(!vm.port.send_to_kernel(origin, &create_message(&segment.with_flags(SYN | ACK))));
            vm.port.drain_queues();
            for (packet, flags) in
                [(&reply, SYN), (&segment, 0), (&reply, 0), (&segment, FIN), (&reply, FIN), (&segment, 0)]
            {
                assert_eq!(vm.send_packet(&packet.with_flags(flags | ACK)), Hit);
            }
        }
        let counters = vm.table.get_counters();
        assert_eq!((counters.created_connections, counters.get_packet_count()), (3, 21));
        assert_eq!(vm.send_packet(&reply.with_flags(SYN)), Dropped);
    }
}

#[test]
fn flow_that_only_the_kernel_has_kept_alive_is_logged() {
    let (mut vm, mut log) = (CachedVm::new(&[allow_port(Egress, 53)]), TestLog::new(100));
    vm.table = log.create_table();
    vm.port = SimulatedPort::new(vm.get_gate());
    vm.advance_time(0);
    let [request, _] = vm.open_flow([9, 53]);
    // The entry's timeout is 30 s.
    for _ in 0..8 {
        vm.advance_time(5000);
        assert_eq!(vm.send_packet(&request), Hit);
    }
    vm.change_gate(|plain| plain.apply_delta(0, &[], &[set_log(allow_port(Egress, 0))]));
    assert_eq!(log.take_lines(&vm.get_gate()), ["Existing 53 Allow egress-allow-0"]);
}

#[test]
fn a_change_clears_only_the_flows_that_it_revokes() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 1), allow_port(Egress, 2), allow_port(Egress, 3)]);
    let flows = [1, 2, 3].map(|port| vm.open_flow([9, port]));
    let send_replies = |vm: &mut CachedVm| flows.each_ref().map(|[_, reply]| vm.send_packet(reply));
    let denial = Rule { priority: 1, ..create_rule(Egress, Action::Deny, 1) };
    vm.change_gate(|plain| plain.apply_delta(0, &[], &[denial]));
    assert_eq!(send_replies(&mut vm), [Dropped, Hit, Hit]);
    vm.change_gate(|plain| plain.set_rules(&[allow_port(Egress, 3)]));
    assert_eq!(send_replies(&mut vm), [Dropped, Dropped, Hit]);
}

#[test]
fn an_appended_fleet_denial_revokes_the_slots_that_observe_mode_allowed() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 1)]);
    vm.change_gate(|plain| {
        Arc::make_mut(&mut plain.gate.identity).set_observed(true);
        plain.gate.tiers.fleet_count = 1;
        plain.publish_gate();
    });
    let flows = [1, 2, 3].map(|port| vm.open_flow([9, port]));
    // No existing position changes, so no entry is marked and no position is stale.
    vm.change_gate(|plain| {
        let (_, index) = TestVm::new(&[create_rule(Egress, Action::Deny, 2)]).gate.policies.remove(0);
        plain.gate.policies.push((create_id("denial"), index));
        plain.gate.tiers.fleet_count = 2;
        plain.publish_gate();
    });
    assert_eq!(flows.each_ref().map(|[_, reply]| vm.send_packet(reply)), [Hit, Dropped, Hit]);
}

#[test]
fn a_large_change_sends_no_permitted_flow_to_the_worker() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
    let replies = Vec::from_iter((0..2000).map(|index| vm.open_flow([1000 + index, 80 + index % 2])[1].clone()));
    let count_hits = |vm: &CachedVm, first_index| {
        let replies = replies[first_index..].iter().step_by(2);
        replies.filter(|reply| vm.port.send_to_kernel(Ingress, &create_message(reply))).count()
    };
    let mut identity = create_identity();
    identity.addresses.push("203.0.113.77/32".parse().unwrap());
    vm.change_gate(|plain| plain.set_identity(identity));
    assert_eq!([0, 1].map(|first_index| count_hits(&vm, first_index)), [1000, 1000]);
    vm.change_gate(|plain| plain.set_rules(&[allow_port(Egress, 80)]));
    assert_eq!([0, 1].map(|first_index| count_hits(&vm, first_index)), [1000, 0]);
}

/// Returns the replies of a revoked and a permitted flow, after a large change whose publication has no time left for a review.
fn defer_review() -> (CachedVm, [Packet; 2]) {
    let mut vm = CachedVm::new(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
    let replies = [80, 81].map(|port| vm.open_flow([9, port])[1].clone());
    vm.port.bindings.review_time_limit = Some(0);
    vm.change_gate(|plain| plain.set_rules(&[allow_port(Egress, 81)]));
    (vm, replies)
}

fn list_hits(vm: &CachedVm, replies: &[Packet; 2]) -> [bool; 2] {
    replies.each_ref().map(|reply| vm.port.send_to_kernel(Ingress, &create_message(reply)))
}

#[test]
fn an_overdue_review_keeps_permitted_flows_in_the_kernel() {
    let (mut vm, replies) = defer_review();
    assert!(list_hits(&vm, &replies)[1], "a permitted flow missed");
    assert!(vm.port.continue_reviews(false), "the review ended without any time");
    vm.port.bindings.review_time_limit = Some(1);
    assert!(!vm.port.continue_reviews(false));
    assert_eq!(list_hits(&vm, &replies), [false, true]);
}

#[test]
fn an_overdue_review_leaves_no_revoked_slot() {
    let (mut vm, replies) = defer_review();
    assert!(!vm.port.continue_reviews(true));
    assert!(!list_hits(&vm, &replies)[0]);
}

#[test]
fn an_inherited_cache_forwards_until_its_deferred_review() {
    for is_overdue in [false, true] {
        let mut vm = CachedVm::new(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
        let replies = [80, 81].map(|port| vm.open_flow([9, port])[1].clone());
        let (cache, chunks) = (vm.port.cache.clone(), vm.table.export_all());
        vm.table = Arc::new(ConnectionTable::new(vm.config));
        chunks.iter().for_each(|chunk| vm.table.import(chunk).unwrap());
        vm.plain.set_rules(&[allow_port(Egress, 81)]);
        vm.port.bindings = Default::default();
        vm.port.bindings.review_time_limit = Some(u64::from(u32::MAX));
        vm.port.set_gate(Some(vm.get_gate()));
        let gates = crate::gate::Gates::new(&[vm.get_gate()]);
        vm.port.bindings.add_cache(vm.port.id.clone(), cache, Duration::MAX, &gates);
        assert_eq!(list_hits(&vm, &replies), [true, true], "the slots were judged before the ports could resume");
        assert!(!vm.port.continue_reviews(is_overdue));
        assert_eq!(list_hits(&vm, &replies), [false, !is_overdue]);
    }
}

#[test]
fn a_deferred_review_ends_with_its_gate_or_its_cache() {
    let changes: [fn(&mut CachedVm); 2] =
        [|vm| vm.port.set_gate(None), |vm| vm.port.bindings.remove_cache(&vm.port.id)];
    for change in changes {
        let (mut vm, replies) = defer_review();
        change(&mut vm);
        assert_eq!(list_hits(&vm, &replies), [false, false]);
        assert!(!vm.port.continue_reviews(false));
    }
}

#[test]
fn nothing_hits_without_the_gate_the_lease_or_the_address() {
    let changes: [fn(&mut CachedVm); 4] = [
        |vm| vm.port.set_gate(None),
        |vm| vm.port.bindings.follow_lease(vm.port.pipeline.now),
        |vm| vm.change_gate(|plain| plain.set_identity(NicIdentity { mac: None, ..create_identity() })),
        |vm| vm.port.bindings.remove_cache(&vm.port.id),
    ];
    for change in changes {
        let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
        let packets = vm.open_flow([9, 53]);
        change(&mut vm);
        for _ in 0..2 {
            assert!(packets.iter().all(|packet| !vm.port.send_to_kernel(packet.direction, &create_message(packet))));
            vm.run_maintenance();
        }
        assert_eq!(vm.table.get_counters().get_packet_count(), 4);
    }
}

/// `revoke` must deny UDP port 53.
fn assert_revocation_waits(revoke: impl FnOnce(&mut TestVm)) {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let (message, now) = (create_message(&vm.open_flow([9, 53])[0]), vm.port.pipeline.now);
    let (cache, (started, has_started), (revoked, is_revoked)) = (vm.port.cache.clone(), channel(), channel());
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let read_clock = || {
                started.send(()).unwrap();
                assert!(is_revoked.recv_timeout(Duration::from_millis(100)).is_err(), "the revocation did not wait");
                now
            };
            assert!(cache.simulate_frame(Egress, &message, read_clock));
        });
        has_started.recv().unwrap();
        vm.change_gate(revoke);
        let _ = revoked.send(());
    });
}

#[test]
fn a_revocation_waits_for_a_run_that_has_read_its_slot() {
    assert_revocation_waits(|plain| plain.set_rules(&[]));
    // A small change only marks the entry, and starts no review.
    let denial = Rule { priority: 1, ..create_rule(Egress, Action::Deny, 53) };
    assert_revocation_waits(|plain| plain.apply_delta(0, &[], &[denial]));
}

#[test]
fn a_full_ring_sends_segments_to_the_worker_and_a_reset_ends_the_hits() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let segment = Packet::create_tcp(FAMILIES[0], Egress, [9, 80], ACK);
    vm.send_packet(&segment.with_flags(SYN).with_bytes(4, &999u32.to_be_bytes()));
    assert_eq!(vm.send_packet(&segment.to_reply().with_flags(SYN | ACK)), Hit);
    let outcomes: Vec<_> = (0..3 * RECORD_COUNT).map(|_| vm.send_packet(&segment)).collect();
    assert_eq!(Vec::from_iter((0..outcomes.len()).filter(|&index| outcomes[index] != Hit)), [RECORD_COUNT - 1]);
    assert_eq!([RST | ACK, ACK].map(|flags| vm.send_packet(&segment.with_flags(flags))), [Hit, Miss]);
}

#[test]
fn nearly_all_of_32768_flows_have_slots_and_a_flood_takes_none_of_an_active_flow() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let create_packet = |index: usize| {
        Packet::create_udp(FAMILIES[0], Egress, [1000 + index % 50_000, 1000 + index / 50_000].map(az::cast), 8)
    };
    let count_hits = |vm: &mut CachedVm, range: std::ops::Range<usize>| {
        range.filter(|&index| vm.send_packet(&create_packet(index)) == Hit).count()
    };
    count_hits(&mut vm, 0..SLOT_COUNT / 2);
    let hit_count = count_hits(&mut vm, 0..SLOT_COUNT / 2);
    assert!(hit_count > SLOT_COUNT / 2 * 99 / 100, "{hit_count}");
    count_hits(&mut vm, SLOT_COUNT..3 * SLOT_COUNT);
    assert_eq!(count_hits(&mut vm, 0..SLOT_COUNT / 2), hit_count);
    vm.advance_time(2000);
    vm.open_flow([9, 53]);
}

#[test]
fn a_full_table_keeps_a_flow_that_has_become_a_stream_in_the_kernel() {
    let config = ConnectionConfig { max_connections: 1, ..DatapathConfig::default().connections };
    let mut vm = CachedVm::with_config(&[allow_port(Egress, 0)], config);
    let [request, reply] = vm.open_flow([9, 53]);
    vm.advance_time(2000);
    assert_eq!(vm.send_packet(&request), Hit);
    assert_eq!(vm.send_packet(&Packet::create_udp(FAMILIES[0], Egress, [10, 53], 8)), Dropped);
    assert_ne!(vm.send_packet(&reply), Dropped);
}

#[test]
fn slots_stay_revoked_when_the_generation_wraps() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let [_, old_reply] = vm.open_flow([9, 1]);
    let generation = &vm.port.cache.get_memory().control.generation;
    generation.store((u32::MAX >> stamp::GENERATION_SHIFT) - 4, std::sync::atomic::Ordering::Relaxed);
    for port in 2..12 {
        vm.change_gate(|plain| plain.set_rules(&[allow_port(Egress, port)]));
        vm.open_flow([9, port]);
        assert!(!vm.port.send_to_kernel(Ingress, &create_message(&old_reply)));
    }
}
