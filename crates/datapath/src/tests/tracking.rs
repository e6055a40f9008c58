use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Direction, Rule, protocol};

use super::fixture::{TestVm, allow_port, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::verdict::Verdict;
use crate::{ConnectionConfig, DatapathConfig};

const IPV4: [&str; 2] = FAMILIES[0];
const FIVE_DAYS: u64 = 5 * 86_400;

#[test]
fn replies_pass_only_for_the_exact_connection() {
    for (ends, origin) in FAMILIES.into_iter().flat_map(|ends| Direction::ALL.map(|origin| (ends, origin))) {
        let mut vm = TestVm::new(&[allow_port(origin, 0)]);
        let [_, reply] = vm.connect(ends, origin, [40_000, 443]);
        vm.assert_forwarded(&reply);
        vm.assert_dropped(&reply.with_bytes(1, &[0]), NoMatchingRule);
        vm.assert_dropped(&reply.with_bytes(3, &[0]), NoMatchingRule);
        vm.assert_dropped(&Packet::create_udp(ends, origin, [40_000, 443], 0).to_reply(), NoMatchingRule);
        TestVm::new(&[allow_port(origin, 0)]).assert_dropped(&reply, NoMatchingRule);
    }
}

#[test]
fn only_a_syn_under_a_stateful_rule_creates_a_tcp_entry() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 22), create_rule(Ingress, Action::AllowStateless, 80)]);
    for (port, flags) in [(22, ACK), (22, SYN | ACK), (22, RST), (22, FIN | ACK), (80, SYN)] {
        let segment = Packet::create_tcp(IPV4, Ingress, [9, port], flags);
        vm.assert_forwarded(&segment);
        vm.assert_dropped(&segment.to_reply().with_flags(ACK), NoMatchingRule);
    }
    assert_eq!(vm.gate.connections.get_counters().created_connections, 0);
}

#[test]
fn a_blind_reset_leaves_the_connection_established() {
    let mut vm = TestVm::with_limit(&[allow_port(Egress, 0)], 1);
    let [segment, reply] = vm.connect(IPV4, Egress, [40_000, 443]);
    // The VM expects sequence number 1000.
    for sequence in [0x5555_5555, 999, 1001u32] {
        let forged = reply.with_bytes(4, &sequence.to_be_bytes());
        vm.assert_forwarded(&forged);
        vm.assert_forwarded(&forged.with_flags(RST));
        vm.assert_dropped(&Packet::create_udp(IPV4, Egress, [1, 2], 0), TableFull);
        vm.advance_seconds(FIVE_DAYS - 1);
    }
    // The VM's socket survived an exact one.
    vm.assert_forwarded(&reply.with_flags(RST));
    vm.assert_forwarded(&segment);
    vm.advance_seconds(FIVE_DAYS - 1);
    vm.assert_forwarded(&reply);
}

#[test]
fn a_reset_after_unacknowledged_data_closes_the_connection() {
    for (flags, reset_sequence) in [(ACK, 1100u32), (FIN | ACK, 1100), (FIN | ACK, 1101)] {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        let [_, reply] = vm.connect(IPV4, Egress, [40_000, 443]);
        let mut data = reply.with_flags(flags);
        data.payload.extend([0; 100]);
        vm.assert_forwarded(&data);
        vm.assert_forwarded(&reply.with_bytes(4, &reset_sequence.to_be_bytes()).with_flags(RST));
        vm.advance_seconds(60);
        vm.assert_dropped(&reply, NoMatchingRule);
    }
}

#[test]
fn closed_connections_expire_early_and_their_ports_are_judged_afresh() {
    for closing_flags in [[Some(RST), None], [None, Some(RST)], [Some(FIN | ACK); 2]] {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        let segments = vm.connect(IPV4, Egress, [40_000, 443]);
        for (segment, flags) in segments.iter().zip(closing_flags) {
            flags.inspect(|&flags| vm.assert_forwarded(&segment.with_flags(flags)));
        }
        vm.assert_dropped(&segments[1].with_flags(SYN), NoMatchingRule);
        vm.advance_seconds(59);
        vm.assert_forwarded(&segments[1]);
        vm.advance_seconds(60);
        vm.assert_dropped(&segments[1], NoMatchingRule);
    }
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    let [segment, reply] = vm.connect(IPV4, Egress, [40_000, 443]);
    vm.assert_forwarded(&segment.with_flags(RST));
    vm.connect(IPV4, Egress, [40_000, 443]);
    vm.assert_forwarded(&segment.with_flags(FIN | ACK));
    vm.advance_seconds(119);
    vm.assert_forwarded(&reply);
}

#[test]
fn a_blind_fin_does_not_shorten_the_timeout() {
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    let [_, reply] = vm.connect(IPV4, Egress, [40_000, 443]);
    vm.assert_forwarded(&reply.with_bytes(4, &0x5555_5555u32.to_be_bytes()).with_flags(FIN | ACK));
    vm.advance_seconds(FIVE_DAYS - 1);
    vm.assert_forwarded(&reply);
}

#[test]
fn an_exchange_of_less_than_two_seconds_is_no_stream() {
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    let query = Packet::create_udp(IPV4, Egress, [9, 53], 0);
    for _ in 0..2 {
        vm.assert_forwarded(&query);
        vm.assert_forwarded(&query.to_reply());
        vm.advance_seconds(1);
    }
    vm.advance_seconds(29);
    vm.assert_dropped(&query.to_reply(), NoMatchingRule);
}

#[test]
fn an_echo_exchange_expires_after_thirty_seconds() {
    for (ends, [request_type, reply_type]) in FAMILIES.into_iter().zip([[8, 0], [128, 129]]) {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        let reply = Packet::create_icmp(ends, Ingress, reply_type, &[0, 7, 0, 1]);
        vm.assert_forwarded(&Packet::create_icmp(ends, Egress, request_type, &[0, 7, 0, 1]));
        for _ in 0..2 {
            vm.advance_seconds(29);
            vm.assert_forwarded(&reply);
        }
        vm.advance_seconds(30);
        vm.assert_dropped(&reply, NoMatchingRule);
    }
}

#[test]
fn each_state_has_its_idle_timeout() {
    let (segment, datagram) =
        (Packet::create_tcp(IPV4, Egress, [9, 9], SYN), Packet::create_udp(IPV4, Egress, [9, 9], 0));
    let [tunnel, association] = [47, protocol::SCTP].map(|protocol| Packet::new(IPV4, Egress, protocol, &[7; 12]));
    let handshake = [segment.clone(), segment.to_reply().with_flags(SYN | ACK), segment.with_flags(ACK)];
    let defaults = DatapathConfig::default().connections;
    let cases: [(&[Packet], ConnectionConfig, u64); 11] = [
        (&handshake[..1], defaults, 60),
        (&handshake[..2], defaults, 60),
        (&handshake, defaults, FIVE_DAYS),
        (&handshake, ConnectionConfig { tcp_established_timeout_seconds: 7, ..defaults }, 7),
        (std::slice::from_ref(&datagram), defaults, 30),
        (&[&handshake[..], &[segment.with_flags(FIN | ACK)]].concat(), defaults, 120),
        (&[&handshake[..], &[segment.to_reply().with_flags(FIN | ACK)]].concat(), defaults, 120),
        (&[datagram.clone(), datagram.to_reply()], defaults, 30),
        (&[datagram.clone(), datagram.to_reply(), datagram.clone()], defaults, 180),
        (&[tunnel], defaults, 600),
        (&[association], defaults, 600),
    ];
    for (packets, config, timeout) in cases {
        for (idle_time, expected) in [(timeout - 1, Verdict::Forward), (timeout, Verdict::Drop(NoMatchingRule))] {
            let mut vm = TestVm::with_config(&[allow_port(Egress, 0)], config);
            for packet in packets {
                vm.advance_seconds(5);
                vm.assert_forwarded(packet);
            }
            vm.advance_seconds(idle_time);
            let reply = packets[0].to_reply();
            let reply = if reply.protocol == protocol::TCP { reply.with_flags(ACK) } else { reply };
            assert_eq!(vm.send_packet(&reply), expected, "timeout {timeout}");
        }
    }
}

#[test]
fn echo_replies_match_by_identifier_and_open_nothing() {
    for (ends, [request_type, reply_type]) in FAMILIES.into_iter().zip([[8, 0], [128, 129]]) {
        let source_ports = epochwall_policy::PortRange::single(request_type.into());
        let mut vm = TestVm::new(&[Rule { source_ports, ..allow_port(Egress, 0) }]);
        let reply = Packet::create_icmp(ends, Ingress, reply_type, &[0, 7, 0, 2]);
        vm.assert_dropped(&reply, NoMatchingRule);
        vm.assert_forwarded(&Packet::create_icmp(ends, Egress, request_type, &[0, 7, 0, 1]));
        vm.assert_forwarded(&reply);
        vm.assert_dropped(&reply.with_bytes(5, &[8]), NoMatchingRule);
        vm.assert_dropped(&reply.with_bytes(0, &[request_type]), NoMatchingRule);
        vm.set_rules(&[Rule { source_ports, ..allow_port(Egress, 0) }]);
        vm.assert_forwarded(&reply);
        vm.set_rules(&[]);
        vm.assert_dropped(&reply, ConnectionRevoked);
    }
}

#[test]
fn icmp_errors_pass_from_any_sender_when_they_quote_a_permitted_connection() {
    let cases =
        [(FAMILIES[0], "198.51.100.1", &[3, 11, 12][..], 5), (FAMILIES[1], "2001:db8:2::1", &[1, 2, 3, 4], 137)];
    for (ends, router, error_types, redirect_type) in cases {
        let mut vm = TestVm::new(&[allow_port(Egress, 443)]);
        let [segment, reply] = vm.connect(ends, Egress, [40_000, 443]);
        let create_error = |direction, icmp_type, quoted: &Packet| {
            let quotation = quoted.to_ip_bytes();
            let sender = if direction == Ingress { router } else { ends[1] };
            Packet::create_icmp(
                [ends[0], sender],
                direction,
                icmp_type,
                &[&[0; 4], &quotation[..quotation.len() - 12]].concat(),
            )
        };
        for &error_type in error_types {
            vm.assert_forwarded(&create_error(Ingress, error_type, &segment));
            vm.assert_forwarded(&create_error(Egress, error_type, &reply));
        }
        let error = create_error(Ingress, error_types[0], &segment);
        vm.assert_dropped(&create_error(Ingress, redirect_type, &segment), NoMatchingRule);
        vm.assert_dropped(&create_error(Ingress, error_types[0], &segment.with_bytes(0, &[1])), NoMatchingRule);
        vm.assert_dropped(&create_error(Ingress, error_types[0], &reply), NoMatchingRule);
        vm.assert_dropped(
            &Packet { destination: router, ..create_error(Egress, error_types[0], &reply) },
            NoMatchingRule,
        );
        vm.set_rules(&[]);
        vm.assert_dropped(&error, NoMatchingRule);
    }
}

/// Returns an error from a router that quotes `quoted`.
fn create_router_error(ends: [&'static str; 2], [icmp_type, code]: [u8; 2], quoted: &Packet) -> Packet {
    let router = if quoted.is_ipv6() { "2001:db8:2::1" } else { "198.51.100.1" };
    let body = [&[0; 4], &quoted.to_ip_bytes()[..]].concat();
    Packet::create_icmp([ends[0], router], Ingress, icmp_type, &body).with_bytes(1, &[code])
}

#[test]
fn only_a_fleet_or_operator_denial_of_its_sender_stops_an_icmp_error() {
    for (fleet_count, operator_count) in [(1, 0), (0, 1), (0, 0)] {
        for source in [None, Some("0.0.0.0/0"), Some("192.0.2.0/24"), Some("198.51.100.0/24")] {
            let mut denial = super::fixture::create_rule(Ingress, Action::Deny, 0);
            denial.source = source.map(|prefix| epochwall_policy::parse_prefix(prefix).unwrap());
            let mut vm = TestVm::new(&[denial, allow_port(Egress, 443)]);
            vm.gate.tiers = crate::Tiers { fleet_count, operator_count };
            vm.publish_gate();
            let [segment, _] = vm.connect(IPV4, Egress, [40_000, 443]);
            let is_denied = fleet_count + operator_count > 0 && source == Some("198.51.100.0/24");
            let expected = if is_denied { Verdict::Drop(DeniedByRule) } else { Verdict::Forward };
            assert_eq!(vm.send_packet(&create_router_error(IPV4, [3, 4], &segment)), expected, "{source:?}");
        }
    }
}

#[test]
fn path_mtu_errors_pass_when_they_quote_a_flow_without_an_entry() {
    let create_stateless_rule = |direction, port| super::fixture::create_rule(direction, Action::AllowStateless, port);
    for (ends, [mtu_error, other_error]) in FAMILIES.into_iter().zip([[[3, 4], [3, 3]], [[2, 0], [1, 4]]]) {
        let reply = Packet::create_tcp(ends, Egress, [443, 40_000], ACK);
        for (rules, is_forwarded) in [
            (vec![create_stateless_rule(Egress, 0)], true),
            (vec![create_stateless_rule(Ingress, 443), allow_port(Egress, 0)], true),
            (vec![create_stateless_rule(Ingress, 443)], false),
            (vec![allow_port(Egress, 0)], false),
            (vec![allow_port(Ingress, 443), allow_port(Egress, 40_000)], true),
            (vec![allow_port(Ingress, 443)], false),
        ] {
            let mut vm = TestVm::new(&rules);
            assert_eq!(vm.send_packet(&create_router_error(ends, mtu_error, &reply)) == Verdict::Forward, is_forwarded);
            vm.assert_dropped(&create_router_error(ends, other_error, &reply), NoMatchingRule);
        }
    }
}

#[test]
fn a_flood_evicts_only_unanswered_entries() {
    let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 600);
    let replies: Vec<_> =
        (0..500).map(|port| vm.connect(FAMILIES[usize::from(port % 2)], Ingress, [port, 22])[1].clone()).collect();
    for port in 1000..11_000 {
        let segment = Packet::create_tcp(IPV4, Ingress, [port, 22], SYN);
        vm.assert_forwarded(&segment);
        vm.assert_forwarded(&segment.to_reply().with_flags(SYN | ACK));
    }
    replies.iter().for_each(|reply| vm.assert_forwarded(reply));
    let counters = vm.gate.connections.get_counters();
    assert_eq!((counters.connections, counters.evicted_connections), (600, 9900));

    (500..600).for_each(|port| drop(vm.connect(IPV4, Ingress, [port, 22])));
    vm.assert_dropped(&Packet::create_tcp(IPV4, Ingress, [600, 22], SYN), TableFull);
    vm.advance_seconds(FIVE_DAYS - 1);
    replies[..499].iter().for_each(|reply| vm.assert_forwarded(reply));
    vm.advance_seconds(2);
    (600..701).for_each(|port| drop(vm.connect(IPV4, Ingress, [port, 22])));
    replies[..499].iter().for_each(|reply| vm.assert_forwarded(reply));
}

#[test]
fn expired_entries_are_reused_before_the_table_grows() {
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    for port in 0..20_000 {
        vm.advance_seconds(u64::from(port % 10 == 0));
        vm.assert_forwarded(&Packet::create_udp(IPV4, Egress, [port, 53], 0));
    }
    // 300 entries are unexpired at any time.
    assert!(vm.gate.connections.get_counters().connections < 900);
}
