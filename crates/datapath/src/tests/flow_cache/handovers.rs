//! What the kernel has forwarded moves with the table: to a migration's target, and to the agent's next process.

use epochwall_policy::Direction;

use super::*;
use crate::clock::to_milliseconds;
use crate::flow::FlowKey;
use crate::frame::{Content, parse_flow, parse_frame};

pub(super) fn get_key(packet: &Packet) -> FlowKey {
    let frame = packet.to_frame();
    let Content::Ip(datagram) = parse_frame(&frame, packet.direction, None).unwrap().content else { unreachable!() };
    parse_flow(&datagram, packet.direction).unwrap().key
}

pub(super) fn create_segment(
    direction: Direction,
    ends: [&'static str; 2],
    ports: [u16; 2],
    numbers: [u32; 2],
    flags: u8,
) -> Packet {
    let segment = Packet::create_tcp(ends, Egress, ports, flags);
    let segment = if direction == Egress { segment } else { segment.to_reply() };
    segment.with_bytes(4, numbers.map(u32::to_be_bytes).as_flattened())
}

impl CachedVm {
    fn send_to_both(&mut self, packet: &Packet) -> Outcome {
        self.plain.send_frame(packet.direction, &create_message(packet));
        self.send_packet(packet)
    }

    /// Returns segments of a connection that is established, and of one that is closed, and a UDP stream's packet. The
    /// worker has seen only their first packets.
    fn forward_in_kernel(&mut self, between_steps: impl Fn(&mut Self)) -> [Packet; 3] {
        let create =
            |direction, port, numbers, flags| create_segment(direction, FAMILIES[0], [port, 80], numbers, flags);
        let datagram = Packet::create_udp(FAMILIES[0], Egress, [3, 80], 8);
        for packet in
            [create(Egress, 1, [99, 0], SYN), create(Egress, 2, [99, 0], SYN), datagram.clone(), datagram.to_reply()]
        {
            assert_eq!(self.send_to_both(&packet), Miss);
        }
        let handshake = [(Ingress, [899, 100], SYN | ACK), (Egress, [100, 900], ACK), (Egress, [100, 5000], ACK)];
        let closure = [(Egress, [100, 5000], FIN | ACK), (Ingress, [5000, 101], FIN | ACK)];
        let segments =
            [(1, &handshake[..]), (2, &handshake), (2, &closure)].into_iter().flat_map(|(port, segments)| {
                segments.iter().map(move |&(direction, numbers, flags)| create(direction, port, numbers, flags))
            });
        for packet in segments.chain([datagram.clone()]) {
            between_steps(self);
            self.advance_time(400);
            assert_eq!(self.send_to_both(&packet), Hit);
        }
        [create(Ingress, 1, [5000, 100], ACK), create(Ingress, 2, [5001, 101], ACK), datagram]
    }

    /// An exported entry expires up to 1 s late.
    #[track_caller]
    fn assert_same_state(&self, table: &ConnectionTable, packets: &[Packet]) {
        let now = to_milliseconds(self.plain.pipeline.now);
        for key in packets.iter().map(get_key) {
            let [expected, actual] = [&*self.plain.gate.connections, table]
                .map(|table| table.lock().connections.describe_entry(&key, now).unwrap());
            assert_eq!((actual.0, actual.1, actual.3), (expected.0, expected.1, expected.3));
            assert!((expected.2..=expected.2 + 1000).contains(&actual.2), "{actual:?} against {expected:?}");
        }
    }
}

#[test]
fn a_target_gets_the_state_that_only_the_kernel_has_seen() {
    for is_copied_continually in [false, true] {
        let mut vm = CachedVm::new(&[allow_port(Egress, 80)]);
        let target = ConnectionTable::new(vm.config);
        let copy_changes = |vm: &mut CachedVm| {
            vm.table.export_changes().iter().for_each(|chunk| target.import_from_peer(chunk, u64::MAX, false).unwrap());
        };
        let packets = vm.forward_in_kernel(|vm| {
            if is_copied_continually {
                copy_changes(vm)
            }
        });
        vm.port.set_gate(None);
        copy_changes(&mut vm);
        vm.assert_same_state(&target, &packets);
    }
}

#[test]
fn a_staged_copy_is_refreshed_once_a_second_and_not_for_every_hit() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let packet = Packet::create_udp(FAMILIES[0], Egress, [9, 53], 8);
    let mut export_count = 0;
    for _ in 0..100 {
        vm.advance_time(50);
        vm.send_packet(&packet);
        export_count += vm.table.export_changes().len();
    }
    assert_eq!(export_count, 5);
}

#[test]
fn a_successor_continues_the_slots_that_its_rules_permit() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
    let [_, revoked_reply] = vm.open_flow([9, 81]);
    let packets = vm.forward_in_kernel(|_| ());
    let mut file = Vec::new();
    vm.table.write_file(&mut file).unwrap();
    vm.table = Arc::new(ConnectionTable::new(vm.config));
    vm.table.import_file(std::io::Cursor::new(file)).unwrap();
    vm.plain.set_rules(&[allow_port(Egress, 80)]);
    vm.port = SimulatedPort::with_cache(vm.get_gate(), vm.port.cache.clone());
    vm.advance_time(0);
    vm.assert_same_state(&vm.table, &packets);
    assert_eq!([&packets[0], &packets[2], &revoked_reply].map(|packet| vm.send_packet(packet)), [Hit, Hit, Dropped]);
}

#[test]
fn after_a_crash_no_slot_hits_before_its_review() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
    let replies = Vec::from_iter((0..2000).map(|index| vm.open_flow([1000 + index, 80 + index % 2])[1].clone()));
    let chunks = vm.table.export_all();
    vm.port.cache.stop_forwarding();
    vm.table = Arc::new(ConnectionTable::new(vm.config));
    chunks.iter().for_each(|chunk| vm.table.import(chunk).unwrap());
    vm.plain.set_rules(&[allow_port(Egress, 80)]);
    vm.port = SimulatedPort::with_cache(vm.get_gate(), vm.port.cache.clone());
    vm.advance_time(0);
    let count_hits = |vm: &CachedVm, first_index| {
        let replies = replies[first_index..].iter().step_by(2);
        replies.filter(|reply| vm.port.send_to_kernel(Ingress, &create_message(reply))).count()
    };
    assert!((1..1000).contains(&count_hits(&vm, 0)) && count_hits(&vm, 1) == 0);
    vm.run_maintenance();
    assert_eq!([0, 1].map(|first_index| count_hits(&vm, first_index)), [1000, 0]);
}

#[test]
fn a_table_of_another_epoch_gets_no_slots() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0)]);
    let [_, reply] = vm.open_flow([9, 53]);
    vm.plain.enter_next_epoch();
    vm.table = Arc::new(ConnectionTable::new(vm.config));
    vm.port = SimulatedPort::with_cache(vm.get_gate(), vm.port.cache.clone());
    assert_eq!(vm.send_packet(&reply), Dropped);
}

#[test]
fn a_connection_that_needs_both_rules_leaves_the_cache() {
    let mut vm = CachedVm::new(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
    vm.change_gate(|plain| plain.set_rules(&[allow_port(Egress, 0)]));
    let segment = Packet::create_tcp(FAMILIES[0], Egress, [9, 80], ACK);
    assert_eq!([SYN, ACK].map(|flags| vm.send_packet(&segment.with_flags(flags))), [Miss, Hit]);
    vm.table.mark_outdated(0);
    assert_eq!(vm.send_packet(&segment), Dropped);

    let [_, reply] = vm.open_flow([9, 53]);
    let mut other_host = TestVm::allow_everything();
    other_host.assert_forwarded(&reply);
    other_host
        .gate
        .connections
        .export_all()
        .iter()
        .for_each(|chunk| vm.table.import_from_peer(chunk, u64::MAX, false).unwrap());
    assert_eq!(vm.send_packet(&reply), Dropped);
}
