//! The evidence that establishes and closes a TCP entry.

use epochwall_policy::Direction::{self, Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::verdict::Verdict;

/// The initial sequence numbers. The remote one wraps around.
const LOCAL: u32 = 0x1234_5678;
const REMOTE: u32 = u32::MAX - 50;

/// The direction, the flags, the sequence and acknowledgement numbers from the initial ones, and the data length.
type Segment = (Direction, u8, u32, u32, usize);

const OUTBOUND: [Segment; 3] = [(Egress, SYN, 0, 0, 0), (Ingress, SYN | ACK, 0, 1, 0), (Egress, ACK, 1, 1, 0)];
const INBOUND: [Segment; 3] = [(Ingress, SYN, 0, 0, 0), (Egress, SYN | ACK, 0, 1, 0), (Ingress, ACK, 1, 1, 0)];

fn create_segment((direction, flags, sequence, acknowledgement, length): Segment) -> Packet {
    let (ports, [own, other]) =
        if direction == Egress { ([9, 443], [LOCAL, REMOTE]) } else { ([443, 9], [REMOTE, LOCAL]) };
    let numbers = [own.wrapping_add(sequence), other.wrapping_add(acknowledgement)].map(u32::to_be_bytes).concat();
    let mut packet = Packet::create_tcp(FAMILIES[0], direction, ports, flags).with_bytes(4, &numbers);
    packet.payload.resize(20 + length, 0);
    packet
}

/// Sends `segments`, of which the first opens the connection, and returns whether its entry outlasts a closed one. The
/// VM moves before the segment at `move_index`, with a table that was staged after three segments or before its move.
fn is_established(segments: &[Segment], move_index: Option<usize>) -> bool {
    let is_syn = |direction| segments.iter().any(|segment| (segment.0, segment.1) == (direction, SYN));
    let rules = Vec::from_iter(Direction::ALL.into_iter().filter(|&side| is_syn(side)).map(|side| allow_port(side, 0)));
    let (mut vm, mut target) = (TestVm::new(&rules), TestVm::new(&rules));
    for (index, &segment) in segments.iter().enumerate() {
        if move_index.is_some_and(|move_index| index == move_index || (index == 3 && index < move_index)) {
            target.import_chunks(&vm.gate.connections.export_changes());
        }
        if move_index == Some(index) {
            std::mem::swap(&mut vm, &mut target);
        }
        vm.assert_forwarded(&create_segment(segment));
    }
    vm.advance_seconds(3600);
    // The VM's answer to a SYN decides the origin of a simultaneous open.
    let first = if rules.len() == 2 { INBOUND[0] } else { segments[0] };
    if rules.len() == 2 {
        vm.set_rules(&[allow_port(Ingress, 0)]);
    }
    vm.send_packet(&create_segment(first).to_reply().with_flags(ACK)) == Verdict::Forward
}

#[track_caller]
fn assert_established_with_any_move(segments: &[Segment], expected: bool) {
    for move_index in (1..segments.len()).map(Some).chain([None]) {
        assert_eq!(is_established(segments, move_index), expected, "{segments:?}, move before {move_index:?}");
    }
}

#[test]
fn every_kind_of_handshake_establishes_its_entry() {
    let simultaneous = [OUTBOUND[0], INBOUND[0], INBOUND[1], (Ingress, SYN | ACK, 0, 1, 0), (Egress, ACK, 1, 1, 0)];
    let refused_fast_open =
        [(Egress, SYN, 0, 0, 100), OUTBOUND[1], (Egress, ACK, 1, 1, 100), (Ingress, ACK, 1, 101, 0)];
    let early_response =
        [(Ingress, SYN, 0, 0, 10), (Egress, SYN | ACK, 0, 11, 0), (Egress, ACK, 1, 11, 50), (Ingress, ACK, 11, 51, 0)];
    let after_forged_ack = [INBOUND[0], INBOUND[1], (Ingress, ACK, 1, 777, 0), (Egress, RST, 777, 0, 0), INBOUND[2]];
    for segments in [&OUTBOUND[..], &INBOUND, &simultaneous, &refused_fast_open, &early_response, &after_forged_ack] {
        assert_established_with_any_move(segments, true);
    }
}

#[test]
fn a_blind_sender_establishes_no_entry() {
    let (zero, challenge) = (LOCAL.wrapping_neg(), (Egress, ACK, 1, 1, 0));
    for guess in [zero, zero + 1, 2, u32::MAX, REMOTE.wrapping_sub(LOCAL).wrapping_add(1)] {
        let forged = (Ingress, ACK, 1, guess, 0);
        assert_established_with_any_move(&[INBOUND[0], forged, INBOUND[1], forged, challenge, forged], false);
        // The VM's RST repeats the guess as its sequence number.
        assert_established_with_any_move(&[INBOUND[0], INBOUND[1], forged, (Egress, RST, guess, 0, 0), forged], false);
        let forged_reply = (Ingress, SYN | ACK, 0, guess, 0);
        assert_established_with_any_move(&[OUTBOUND[0], forged_reply, INBOUND[0], INBOUND[1], challenge], false);
    }
}

#[test]
fn a_reset_that_the_vm_accepts_closes_its_entry() {
    let data = |sequence| (Ingress, ACK, sequence, 1, 100);
    let [reset, acknowledge] = [|number| (Ingress, RST, number, 0, 0), |number| (Egress, ACK, 1, number, 0)];
    for ending in [
        &[data(1), acknowledge(101), reset(101)][..],
        // A request crosses the data.
        &[data(1), (Egress, ACK, 1, 1, 10), reset(101)],
        // The VM has lost the data.
        &[data(1), acknowledge(1), acknowledge(1)],
        // The VM has selectively acknowledged data after a gap.
        &[data(101), acknowledge(1), reset(201)],
        // A retransmission fills the gap, and more data follows.
        &[data(101), data(1), data(201), acknowledge(201), data(301), reset(401)],
        // Segments of the VM cross the reset.
        &[data(1), reset(101), acknowledge(1), acknowledge(101)],
    ] {
        for handshake in [OUTBOUND, INBOUND] {
            let segments = [&handshake[..], ending].concat();
            if ending.iter().any(|segment| segment.1 == RST) {
                assert_established_with_any_move(&segments, false);
            } else {
                assert_established_with_any_move(&segments, true);
                assert!(!is_established(&[&segments[..], &[reset(1)]].concat(), None));
            }
        }
    }
    assert!(!is_established(&[OUTBOUND[0], OUTBOUND[1], reset(1), OUTBOUND[2]], None));
}

#[test]
fn a_busy_connection_outlives_a_reset_that_the_vm_has_ignored() {
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    OUTBOUND.into_iter().for_each(|segment| vm.assert_forwarded(&create_segment(segment)));
    vm.assert_forwarded(&create_segment((Ingress, RST, 1, 0, 0)));
    for _ in 0..10 {
        vm.pipeline.now += std::time::Duration::from_millis(100);
        vm.assert_forwarded(&create_segment(OUTBOUND[2]));
    }
    vm.advance_seconds(3600);
    vm.assert_forwarded(&create_segment(INBOUND[2]));
}

#[test]
fn an_acknowledgement_of_any_early_data_establishes_the_entry_and_no_other_does() {
    // The VM retransmits the first of two segments.
    let response = [(Egress, ACK, 1, 1, 300), (Egress, ACK, 301, 1, 100), (Egress, ACK, 1, 1, 300)];
    for (number, expected) in [(u32::MAX, false), (1, true), (301, true), (401, true), (402, false)] {
        let inbound = [&INBOUND[..2], &response, &[(Ingress, ACK, 1, number, 0)]].concat();
        assert_established_with_any_move(&inbound, expected);
        let outbound = [(Egress, SYN, 0, 0, 400), OUTBOUND[0], (Ingress, SYN | ACK, 0, number, 0), OUTBOUND[2]];
        assert_established_with_any_move(&outbound, expected);
    }
    // The numbers between two initial ones were never sent.
    let second_answer = (Egress, SYN | ACK, 5000, 1, 0);
    assert_established_with_any_move(&[INBOUND[0], INBOUND[1], second_answer, (Ingress, ACK, 1, 2500, 0)], false);
}

#[test]
fn a_prompt_segment_of_the_vm_undoes_a_reset_that_it_cannot_have_crossed() {
    let (own_reset, data) = ((Egress, RST, 777, 0, 0), (Ingress, ACK, 1, 1, 100));
    let [reset, acknowledge] = [|number| (Ingress, RST, number, 0, 0), |number| (Egress, ACK, 1, number, 0)];
    assert_established_with_any_move(&[OUTBOUND[0], OUTBOUND[1], own_reset, OUTBOUND[2]], true);
    for (ending, expected) in [
        (&[own_reset, acknowledge(1)][..], true),
        // The data has reached the socket first, so the VM answers the RST with a challenge ACK.
        (&[data, reset(1), acknowledge(101)], true),
        // The VM has discarded an exact RST, and the exchange continues.
        (&[reset(1), (Egress, ACK, 1, 1, 10), data, acknowledge(101)], true),
        (&[data, reset(1), reset(101), acknowledge(101)], false),
        // The peer answers a crossing segment with another RST.
        (&[data, reset(101), acknowledge(1), reset(1), acknowledge(101)], false),
        (&[(Ingress, FIN | ACK, 1, 1, 0), reset(1), acknowledge(2)], false),
        // A window update crosses the RST.
        (&[reset(1), acknowledge(1)], false),
    ] {
        for handshake in [OUTBOUND, INBOUND] {
            assert_established_with_any_move(&[&handshake[..], ending].concat(), expected);
        }
    }
}

#[test]
fn a_syn_that_follows_a_reset_in_one_batch_replaces_an_unjudged_entry() {
    let rules = [allow_port(Ingress, 0)];
    let (mut source, mut vm) = (TestVm::new(&rules), TestVm::new(&rules));
    INBOUND.into_iter().for_each(|segment| source.assert_forwarded(&create_segment(segment)));
    vm.import_chunks(&source.gate.connections.export_all());
    // The new initial number is below the old one.
    let start = 9000u32.wrapping_neg();
    let batch = [(Ingress, RST, 1, 0, 0), (Ingress, SYN, start, 0, 0)].map(create_segment);
    let [reset, syn] = batch.map(|packet| packet.to_frame());
    assert_eq!(vm.send_batch(Ingress, &[&reset, &syn]), [Verdict::Forward; 2]);
    vm.assert_forwarded(&create_segment((Egress, SYN | ACK, 0, start + 1, 0)));
    vm.assert_forwarded(&create_segment((Ingress, ACK, start + 1, 1, 0)));
    vm.advance_seconds(3600);
    vm.assert_forwarded(&create_segment((Egress, ACK, 1, start + 1, 0)));
}

#[test]
fn the_peers_answer_to_a_segment_that_follows_a_reset_decides_it() {
    let (reset, request, answer) = ((Ingress, RST, 1, 0, 0), (Egress, ACK, 1, 1, 10), (Ingress, ACK, 1, 11, 0));
    for (ending, expected) in [
        (&[reset, request, answer][..], true),
        (&[reset, request], false),
        (&[reset, request, reset, answer], false),
        (&[reset, request, (Ingress, ACK, 777, 11, 0)], false),
        // The RST has overtaken an acknowledgement.
        (&[request, reset, answer], false),
    ] {
        for handshake in [OUTBOUND, INBOUND] {
            assert_eq!(is_established(&[&handshake[..], ending].concat(), None), expected, "{ending:?}");
        }
    }
}

#[test]
fn a_disputed_reset_of_an_idle_connection_keeps_neither_its_ports_nor_its_room() {
    let (reset, reply) = (create_segment((Ingress, RST, 1, 0, 0)), create_segment(INBOUND[2]));
    let create_vm = || {
        let mut vm = TestVm::with_limit(&[allow_port(Egress, 0)], 1);
        OUTBOUND.into_iter().for_each(|segment| vm.assert_forwarded(&create_segment(segment)));
        vm.advance_seconds(1);
        [&reset, &create_segment(OUTBOUND[2])].into_iter().for_each(|segment| vm.assert_forwarded(segment));
        vm
    };
    let [mut disputed, mut replaced, mut confirmed] = [(); 3].map(|()| create_vm());
    let mut moved = TestVm::new(&[allow_port(Egress, 0)]);
    moved.import_chunks(&disputed.gate.connections.export_all());
    replaced.connect(FAMILIES[0], Egress, [10, 443]);
    confirmed.assert_forwarded(&reset);
    for (vm, expected) in [(&mut disputed, true), (&mut moved, true), (&mut replaced, false), (&mut confirmed, false)] {
        vm.advance_seconds(3600);
        assert_ne!(vm.send_packet(&create_segment(INBOUND[0])), Verdict::Forward);
        assert_eq!(vm.send_packet(&reply) == Verdict::Forward, expected);
    }
}

#[test]
fn a_segment_of_the_vm_crosses_a_reset_for_less_than_a_second() {
    for (delay_ms, expected) in [(999, false), (1000, true)] {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        OUTBOUND.into_iter().for_each(|segment| vm.assert_forwarded(&create_segment(segment)));
        vm.assert_forwarded(&create_segment((Ingress, RST, 1, 0, 0)));
        vm.pipeline.now += std::time::Duration::from_millis(delay_ms);
        vm.assert_forwarded(&create_segment(OUTBOUND[2]));
        vm.advance_seconds(60);
        assert_eq!(vm.send_packet(&create_segment(INBOUND[2])) == Verdict::Forward, expected, "{delay_ms} ms");
    }
}

#[test]
fn a_reset_that_follows_an_export_of_the_first_one_reaches_the_target() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
    for segment in
        OUTBOUND.into_iter().chain([(Ingress, ACK, 1, 1, 100), (Ingress, RST, 1, 0, 0), (Ingress, RST, 101, 0, 0)])
    {
        source.assert_forwarded(&create_segment(segment));
        target.import_chunks(&source.gate.connections.export_changes());
    }
    target.assert_forwarded(&create_segment((Egress, ACK, 1, 101, 0)));
    target.advance_seconds(3600);
    assert_ne!(target.send_packet(&create_segment(INBOUND[2])), Verdict::Forward);
}

#[test]
fn a_reset_at_the_last_acknowledgement_closes_the_entry_after_a_move() {
    let data = [1, 30_001, 60_001].map(|sequence| (Ingress, ACK, sequence, 1, 30_000));
    for (acknowledged, sequence, is_kept) in [(1, 1, false), (501, 501, false), (501, 1, true)] {
        let ending = [(Egress, ACK, 1, acknowledged, 0), (Ingress, RST, sequence, 0, 0)];
        assert_established_with_any_move(&[&OUTBOUND[..], &data, &ending].concat(), is_kept);
    }
}

#[test]
fn an_acknowledgement_after_the_last_export_reaches_the_copy() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
    for segment in OUTBOUND.into_iter().chain([(Ingress, ACK, 1, 1, 100), (Egress, ACK, 1, 51, 0)]) {
        source.assert_forwarded(&create_segment(segment));
        target.import_chunks(&source.gate.connections.export_changes());
    }
    target.assert_forwarded(&create_segment((Ingress, RST, 51, 0, 0)));
    target.advance_seconds(3600);
    assert_ne!(target.send_packet(&create_segment((Ingress, ACK, 101, 1, 0))), Verdict::Forward);
}

#[test]
fn a_syn_against_the_origin_needs_its_own_rule_and_the_connection_follows_that_rule() {
    for ([old, new], old_length) in
        [[OUTBOUND, INBOUND], [INBOUND, OUTBOUND]].into_iter().flat_map(|pair| [(pair, 1), (pair, 3)])
    {
        let rules = [allow_port(old[0].0, 0), allow_port(new[0].0, 0)];
        let mut vm = TestVm::new(&rules[..1]);
        old[..old_length].iter().for_each(|&segment| vm.assert_forwarded(&create_segment(segment)));
        vm.assert_dropped(&create_segment(new[0]), crate::DropReason::NoMatchingRule);
        vm.set_rules(&rules);
        new.iter().for_each(|&segment| vm.assert_forwarded(&create_segment(segment)));
        vm.advance_seconds(3600);
        let segments = [create_segment(new[2]), create_segment(new[2]).to_reply()];
        vm.set_rules(&rules[1..]);
        segments.iter().for_each(|segment| vm.assert_forwarded(segment));
        vm.set_rules(&rules[..1]);
        segments.iter().for_each(|segment| vm.assert_dropped(segment, crate::DropReason::ConnectionRevoked));
    }
}
