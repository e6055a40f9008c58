//! What a table keeps of the flows that it has evicted.

use std::fs::File;

use epochwall_policy::Direction::{self, Egress, Ingress};
use epochwall_policy::{Action, PortRange, Rule};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::SYN;
use crate::flow::{FlowKey, reverse_direction, to_bits};
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];

fn create_rules() -> [Rule; 2] {
    Direction::ALL.map(|direction| allow_port(direction, 0))
}

/// Opens a flow for each pair of `ports`, and returns the replies.
fn open_flows(
    vm: &mut TestVm,
    ends: [&'static str; 2],
    origin: Direction,
    ports: impl Iterator<Item = [u16; 2]>,
) -> Vec<Packet> {
    let requests = ports.map(|ports| Packet::create_udp(ends, origin, ports, 0));
    requests.inspect(|request| vm.assert_forwarded(request)).map(|request| request.to_reply()).collect()
}

/// Returns a VM without a connection whose `rules` have replaced those of [`create_rules`].
fn create_target(rules: &[Rule]) -> TestVm {
    let mut vm = TestVm::with_limit(&create_rules(), 10);
    vm.set_rules(rules);
    vm
}

/// Returns a VM with `rules` that has evicted a million flows from even ports to port 53, and the reply of one.
fn saturate_filter(rules: &[Rule]) -> (TestVm, Packet) {
    flood_table(TestVm::with_limit(rules, 10))
}

fn flood_table(mut vm: TestVm) -> (TestVm, Packet) {
    for index in 0..32 {
        let address = format!("{}.0.0.1", 7 * index + 2).leak();
        open_flows(&mut vm, [IPV4[0], address], Ingress, (500..32_000).map(|port| [2 * port, 53]));
    }
    let reply = open_flows(&mut vm, IPV4, Ingress, (500..600).map(|port| [2 * port, 53])).remove(0);
    (vm, reply)
}

/// Sends 100 new flows from port 53 to odd ports from `first_port` on. Each verdict must equal that of the query.
fn count_outbound_drops(vm: &mut TestVm, first_port: u16) -> usize {
    let addresses = IPV4.map(|address| to_bits(address.parse().unwrap()));
    let is_dropped = |&port: &u16| {
        let is_dropped = vm.send_packet(&Packet::create_udp(IPV4, Egress, [53, port], 0)) != Verdict::Forward;
        let header = FlowKey::new(Egress, false, 17, addresses, [53, port]).to_header(Ingress);
        assert_eq!(vm.gate.connections.has_connection(&vm.gate, Ingress, &header, true), is_dropped);
        is_dropped
    };
    (first_port..).step_by(2).take(100).filter(is_dropped).count()
}

/// Returns rules that deny the source ports from 2,000 on for the peer of [`IPV4`] only.
fn create_narrow_rules() -> Vec<Rule> {
    let denial = Rule {
        priority: 1,
        source: Some(IPV4[1].parse::<std::net::IpAddr>().unwrap().into()),
        source_ports: PortRange { first: 2000, last: u16::MAX },
        ..create_rule(Ingress, Action::Deny, 53)
    };
    vec![allow_port(Ingress, 53), allow_port(Ingress, 54), allow_port(Egress, 0), denial]
}

#[test]
fn a_saturated_filter_drops_nothing_until_a_matching_rule_is_removed() {
    let rules = create_narrow_rules();
    let (mut vm, reply) = saturate_filter(&rules);
    assert_eq!(count_outbound_drops(&mut vm, 3001), 0);

    let (mut saved_bytes, chunks) = (Vec::new(), vm.gate.connections.export_all());
    vm.gate.connections.write_file(&mut saved_bytes).unwrap();
    let copies = [(); 2].map(|()| TestVm::with_limit(&rules, 10));
    copies[0].import_chunks(&chunks);
    copies[1].gate.connections.import_file(std::io::Cursor::new(&saved_bytes)).unwrap();
    copies.into_iter().for_each(|mut copy| assert_eq!(count_outbound_drops(&mut copy, 4001), 0));

    vm.apply_delta(0, &rules[1..2], &[allow_port(Ingress, 55)]);
    assert_eq!(count_outbound_drops(&mut vm, 5001), 0);
    vm.apply_delta(0, &rules[..1], &[]);
    vm.assert_dropped(&reply, ConnectionRevoked);
}

#[test]
fn an_import_without_a_rule_change_drops_nothing_in_a_later_flood() {
    for has_udp_flow in [false, true] {
        let rules = create_narrow_rules();
        let mut source = TestVm::new(&rules);
        source.connect(IPV4, Egress, [9, 22]);
        open_flows(&mut source, IPV4, Ingress, has_udp_flow.then_some([9, 53]).into_iter());
        let target = TestVm::with_limit(&rules, 10);
        target.import_chunks(&source.gate.connections.export_all());
        assert_eq!(count_outbound_drops(&mut flood_table(target).0, 3001), 0, "has_udp_flow: {has_udp_flow}");
    }
}

#[test]
fn a_revocation_before_an_export_applies_at_a_target_with_the_same_version() {
    for is_evicted_first in [false, true] {
        let (rules, mut vm) = (create_rules(), TestVm::with_limit(&create_rules(), 1));
        let reply = open_flows(&mut vm, IPV4, Ingress, [[9, 53]].into_iter()).remove(0);
        if is_evicted_first {
            open_flows(&mut vm, IPV4, Ingress, [[10, 53]].into_iter());
        }
        let mut chunks = vm.gate.connections.export_all();
        vm.apply_delta(0, &[allow_port(Ingress, 0)], &[]);
        open_flows(&mut vm, IPV4, Egress, [[11, 53]].into_iter());
        chunks.extend(vm.gate.connections.export_changes());
        let egress_rules = Vec::from_iter(rules.into_iter().filter(|rule| rule.direction == Egress));
        let [staged, mut target] = [(); 2].map(|()| create_target(&egress_rules));
        staged.import_chunks(&chunks);
        target.import_chunks(&staged.gate.connections.export_all());
        target.assert_dropped(&reply, ConnectionRevoked);
    }
}

#[test]
fn every_kind_of_revocation_applies_to_an_evicted_flow() {
    let denial = Rule { priority: 1, ..create_rule(Ingress, Action::Deny, 53) };
    let other_rules = Vec::from_iter((100..140).map(|port| create_rule(Ingress, Action::Deny, port)));
    let changes: [&dyn Fn(&mut TestVm); 3] = [
        &|vm| vm.apply_delta(1, &[], std::slice::from_ref(&denial)),
        &|vm| {
            for rule in other_rules.chunks(1) {
                vm.apply_delta(1, &[], rule);
                vm.assert_dropped(&Packet::create_tcp(IPV4, Ingress, [9, 22], SYN), NoMatchingRule);
            }
            vm.apply_delta(1, &[allow_port(Ingress, 53)], &[]);
        },
        &|vm| {
            let ports = epochwall_policy::PortBitmap::from_rules(
                &epochwall_policy::RuleSet::from_rules(vec![allow_port(Ingress, 53)]).unwrap(),
            );
            vm.gate.policies.pop();
            vm.gate.records.lists[1].add_detachment(vm.gate.version + 1, ports, &Default::default());
            vm.publish_gate();
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut vm = TestVm::with_limit(&[allow_port(Egress, 0)], 1);
        let (_, ingress_index) = TestVm::new(&[allow_port(Ingress, 53)]).gate.policies.remove(0);
        vm.gate.policies.push((create_id("ingress"), ingress_index));
        vm.publish_gate();
        let reply = open_flows(&mut vm, IPV4, Ingress, [[9, 53], [10, 53]].into_iter()).remove(0);
        change(&mut vm);
        assert_eq!(vm.send_packet(&reply), Verdict::Drop(ConnectionRevoked), "change {index}");
    }
}

#[test]
fn evicted_outbound_flows_drop_no_new_client() {
    let mut vm = TestVm::with_limit(&create_rules(), 10);
    let replies = open_flows(&mut vm, IPV4, Ingress, (1000..21_000).map(|port| [2 * port, 53]));
    replies.iter().for_each(|reply| vm.assert_forwarded(reply));
    vm.set_rules(&[allow_port(Ingress, 0)]);
    open_flows(&mut vm, IPV4, Ingress, (15_000..15_200).map(|port| [2 * port + 1, 53]));
}

/// A known issue: a saturated filter contains flows that never existed.
#[test]
#[should_panic(expected = "drops after the revocation")]
fn outbound_flow_after_a_million_evictions_and_a_revocation_is_forwarded() {
    let (mut vm, _) = saturate_filter(&create_rules());
    vm.apply_delta(0, &[allow_port(Ingress, 0)], &[]);
    assert_eq!(count_outbound_drops(&mut vm, 3001), 0, "drops after the revocation");
}

/// A known issue: a flow that a saturated filter contains has an uncertain origin.
#[test]
#[should_panic(expected = "ConnectionRevoked")]
fn outbound_flow_after_a_million_evictions_survives_a_revocation() {
    let (mut vm, _) = saturate_filter(&create_rules());
    let replies = open_flows(&mut vm, IPV4, Egress, (1500..1510).map(|port| [53, 2 * port + 1]));
    vm.apply_delta(0, &[allow_port(Ingress, 0)], &[]);
    replies.iter().for_each(|reply| vm.assert_forwarded(reply));
}

#[test]
fn an_evicted_flow_stays_revoked_after_an_export_a_crash_and_a_stop() {
    for (ends, origin) in FAMILIES.into_iter().flat_map(|ends| Direction::ALL.map(|origin| (ends, origin))) {
        let (directory, mut vm) = (tempfile::tempdir().unwrap(), TestVm::with_limit(&create_rules(), 10));
        let (table, path) = (vm.gate.connections.clone(), directory.path().join("table"));
        table.set_file_path(Some(path.clone()));
        let mut replies = open_flows(&mut vm, ends, origin, (1000..1050).map(|port| [port, 53]));
        let mut chunks = table.export_all();
        replies.extend(open_flows(&mut vm, ends, origin, (1050..1100).map(|port| [port, 53])));
        chunks.extend(table.export_changes());
        let mut saved_bytes = Vec::new();
        table.write_file(&mut saved_bytes).unwrap();

        let copies = [(); 3].map(|()| create_target(&[allow_port(reverse_direction(origin), 0)]));
        copies[0].import_chunks(&chunks);
        copies[1].gate.connections.import_file(File::open(path).unwrap()).unwrap();
        copies[2].gate.connections.import_file(std::io::Cursor::new(&saved_bytes)).unwrap();
        for mut copy in copies {
            assert_eq!(copy.gate.connections.get_counters().connections, 10);
            replies.iter().for_each(|reply| copy.assert_dropped(reply, ConnectionRevoked));
            copy.assert_forwarded(&Packet::create_udp(ends, origin, [999, 53], 0).to_reply());
            copy.advance_seconds(40);
            replies.iter().for_each(|reply| copy.assert_forwarded(reply));
        }
    }
}

#[test]
fn an_import_into_a_smaller_table_records_the_flows_that_it_evicts_or_rejects() {
    for connection_count in [0, 10] {
        let (mut source, mut target) = (TestVm::new(&create_rules()), create_target(&[allow_port(Egress, 0)]));
        (0..connection_count).for_each(|port| drop(source.connect(IPV4, Egress, [port, 22])));
        let replies = open_flows(&mut source, IPV4, Ingress, (1000..1100).map(|port| [port, 53]));
        let result = target.gate.connections.import(&source.gate.connections.export_all()[0]);
        assert_eq!(result.is_ok(), connection_count == 0);
        replies.iter().for_each(|reply| target.assert_dropped(reply, ConnectionRevoked));
    }
}

#[test]
fn a_query_finds_the_drops_that_an_eviction_causes() {
    let mut vm = TestVm::with_limit(&create_rules(), 1);
    open_flows(&mut vm, IPV4, Ingress, [[9, 53], [10, 53]].into_iter());
    let addresses = IPV4.map(|address| to_bits(address.parse().unwrap()));
    for (port, is_expected) in [(8, false), (9, true)] {
        let header = FlowKey::new(Egress, false, 17, addresses, [53, port]).to_header(Ingress);
        assert_eq!(vm.gate.connections.has_connection(&vm.gate, Ingress, &header, true), is_expected);
    }
}

#[test]
fn a_flood_over_every_port_loses_no_flow_and_covers_no_peer_outside_its_addresses() {
    let mut vm = TestVm::with_limit(&create_rules(), 10);
    let mut replies = open_flows(&mut vm, IPV4, Ingress, (1000..20_000).map(|port| [port, 53]));
    replies.extend(open_flows(&mut vm, IPV4, Ingress, (1000..=u16::MAX).map(|port| [9999, port])));
    let mut target = create_target(&[allow_port(Egress, 0)]);
    let chunks = vm.gate.connections.export_all();
    assert!(chunks.concat().len() < 2 << 20);
    target.import_chunks(&chunks);
    replies.iter().for_each(|reply| target.assert_dropped(reply, ConnectionRevoked));
    for port in [53, 2000, 60_000] {
        target.assert_forwarded(&Packet::create_udp([IPV4[0], "192.0.2.77"], Egress, [port, 9999], 0));
    }
}

#[test]
fn continual_evictions_do_not_keep_an_old_flow_in_a_range() {
    let mut vm = TestVm::with_limit(&create_rules(), 1);
    let old_reply = open_flows(&mut vm, IPV4, Ingress, (1000..11_000).map(|port| [port, 53])).remove(9000);
    for _ in 0..40 {
        vm.advance_seconds(10);
        open_flows(&mut vm, IPV4, Ingress, (10_500..10_503).map(|port| [port, 53]));
    }
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.assert_forwarded(&old_reply);
}

#[test]
fn outbound_flow_between_many_evicted_flows_is_forwarded() {
    let mut vm = TestVm::with_limit(&create_rules(), 10);
    open_flows(&mut vm, IPV4, Ingress, (1000..11_000).map(|port| [2 * port, 53]));
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.assert_forwarded(&Packet::create_udp(IPV4, Egress, [53, 21_001], 0));
}

#[test]
fn a_flow_that_may_continue_one_of_a_lost_table_needs_both_rules() {
    let (source, mut vm) = (TestVm::new(&[]), TestVm::new(&[allow_port(Ingress, 53), allow_port(Egress, 0)]));
    source.gate.connections.record_loss();
    vm.import_chunks(&source.gate.connections.export_all());
    let [reply, own_request, later_request] =
        [[53, 9], [54, 9], [53, 10]].map(|ports| Packet::create_udp(IPV4, Egress, ports, 0));
    vm.advance_seconds(170);
    [&reply, &own_request].into_iter().for_each(|packet| vm.assert_forwarded(packet));
    vm.advance_seconds(20);
    vm.assert_forwarded(&later_request);
    vm.set_late_gap(None);
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.assert_dropped(&reply, ConnectionRevoked);
    [&own_request, &later_request].into_iter().for_each(|packet| vm.assert_forwarded(packet));
}

#[test]
fn a_flood_from_ephemeral_ports_covers_no_server_between_its_addresses() {
    let mut vm = TestVm::with_limit(&create_rules(), 10);
    for address in ["1.0.0.1", "223.0.0.1"] {
        open_flows(&mut vm, [IPV4[0], address], Ingress, (30_000..45_000).map(|port| [port, port]));
    }
    let mut target = create_target(&[allow_port(Egress, 0)]);
    target.import_chunks(&vm.gate.connections.export_all());
    target.assert_dropped(&Packet::create_udp([IPV4[0], "223.0.0.1"], Egress, [40_000, 40_000], 0), ConnectionRevoked);
    target.assert_forwarded(&Packet::create_udp(IPV4, Egress, [40_000, 53], 0));
}

#[test]
fn an_evicted_flow_of_uncertain_origin_is_recorded_with_both_origins() {
    let mut vm = TestVm::with_limit(&create_rules(), 1);
    vm.gate.connections.record_loss();
    let request = open_flows(&mut vm, IPV4, Egress, [[53, 9]].into_iter()).remove(0);
    vm.assert_forwarded(&Packet::create_tcp(IPV4, Ingress, [9, 22], SYN));
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.assert_dropped(&request.to_reply(), ConnectionRevoked);
    vm.set_rules(&[allow_port(Ingress, 0)]);
    vm.assert_dropped(&request, ConnectionRevoked);
}
