//! NICs with one address share no state, unless they are on one network.

use std::sync::Arc;

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Rule, VmIdentity};

use super::fixture::{TestVm, allow_port, create_id, create_identity};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::compute_nic_tag;
use crate::flow::tcp_flag::{ACK, SYN};
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];
const NICS: [Option<&str>; 3] = [None, Some("storage"), Some("backup")];
const RECORD_LENGTH: usize = 23;

fn create_vm() -> TestVm {
    let mut vm = TestVm::new(&[allow_port(Egress, 443), allow_port(Ingress, 53)]);
    let additional_nics = NICS.into_iter().flatten().map(|name| (create_id(name), create_identity())).collect();
    vm.gate.identity = VmIdentity { primary_nic: create_identity(), additional_nics, ..VmIdentity::default() }.into();
    vm.publish_gate();
    vm
}

/// Opens one connection on each NIC, and returns their replies.
fn connect_nics(vm: &mut TestVm) -> Vec<Packet> {
    let connect_nic = |(port, nic)| {
        vm.nic = nic;
        vm.connect(IPV4, Egress, [port, 443])[1].clone()
    };
    (1..).zip(NICS).map(connect_nic).collect()
}

#[track_caller]
fn assert_only_own_replies_pass(vm: &mut TestVm, replies: &[Packet]) {
    for (nic, own_reply) in NICS.into_iter().zip(replies) {
        vm.nic = nic;
        vm.assert_forwarded(own_reply);
    }
    for (nic_index, nic) in NICS.into_iter().enumerate() {
        vm.nic = nic;
        for (index, reply) in replies.iter().enumerate() {
            let error = Packet::create_icmp(IPV4, Ingress, 3, &[vec![0; 4], reply.to_reply().to_ip_bytes()].concat());
            let expected = if index == nic_index { Verdict::Forward } else { Verdict::Drop(NoMatchingRule) };
            assert_eq!([vm.send_packet(reply), vm.send_packet(&error)], [expected; 2]);
        }
    }
}

#[test]
fn a_connection_admits_packets_only_on_its_nic_also_after_a_move_or_a_crash() {
    let (directory, mut source) = (tempfile::tempdir().unwrap(), create_vm());
    source.gate.connections.set_file_path(Some(directory.path().join("table")));
    let replies = connect_nics(&mut source);
    let [mut moved, mut restarted] = [(); 2].map(|()| create_vm());
    moved.import_chunks(&source.gate.connections.export_all());
    restarted.gate.connections.import_file(std::fs::File::open(directory.path().join("table")).unwrap()).unwrap();
    for vm in [&mut source, &mut moved, &mut restarted] {
        vm.nic = NICS[1];
        vm.assert_dropped(&replies[0], NoMatchingRule);
        assert_only_own_replies_pass(vm, &replies);
    }
}

/// Release 0.2 saved records with 42 bits of key and 6 flags, and no context records.
#[test]
fn connections_of_release_0_2_find_their_nics() {
    let mut source = create_vm();
    let replies = connect_nics(&mut source);
    let chunk = crate::convert_to_released_chunk(&source.gate.connections.export_all().concat()).unwrap();
    let records = chunk[1..].chunks(RECORD_LENGTH);
    assert!(chunk[0] == 1 && records.clone().all(|record| record[5] < 4 && record[6] < 0x40));
    let entries = records.filter(|record| record[11..15] != [0; 4]).flatten().copied();
    let legacy_chunks = [[1].into_iter().chain(entries).collect()];

    let [mut first, mut second] = [(); 2].map(|()| create_vm());
    first.import_chunks(&legacy_chunks);
    second.import_chunks(&first.gate.connections.export_all());
    for vm in [&mut first, &mut second] {
        assert_only_own_replies_pass(vm, &replies);
        vm.import_chunks(&legacy_chunks);
        assert_eq!(vm.gate.connections.get_counters().connections, 3);
    }
}

#[test]
fn a_first_fragment_admits_later_ones_only_on_its_nic() {
    let (mut vm, datagram) = (create_vm(), Packet::create_udp(IPV4, Ingress, [9, 53], 40));
    vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
    vm.nic = NICS[1];
    assert_eq!(vm.send_packet(&datagram.to_fragment(1, 16..48)), Verdict::Hold);
    vm.nic = None;
    vm.assert_forwarded(&datagram.to_fragment(1, 16..48));
}

/// Different releases exchange tags. 0xe40c292c is the published FNV-1a hash of "a".
#[test]
fn the_tag_of_a_nic_is_fixed() {
    assert_eq!([None, Some("a")].map(compute_nic_tag), [0, 0xe40c_292c % 0x3f_ffff + 1]);
}

#[test]
fn nics_whose_names_have_one_tag_share_no_connection() {
    let names = ["nic154", "nic15320", "other"];
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    let additional_nics = names.map(|name| (create_id(name), create_identity())).to_vec();
    vm.gate.identity =
        Arc::new(VmIdentity { primary_nic: create_identity(), additional_nics, ..VmIdentity::default() });
    vm.publish_gate();
    let request = Packet::create_udp(FAMILIES[0], Egress, [9, 53], 0);
    vm.nic = Some(names[0]);
    vm.send_packet(&request);
    vm.nic = Some(names[1]);
    vm.assert_dropped(&request.to_reply(), IdentityUndeclared);
    vm.nic = Some(names[2]);
    vm.assert_forwarded(&request);
}

/// `networks` are those of [`NICS`].
fn set_networks(vm: &mut TestVm, networks: [Option<&str>; 3]) {
    let mut identity = VmIdentity::clone(&vm.gate.identity);
    let nics = [&mut identity.primary_nic].into_iter().chain(identity.additional_nics.iter_mut().map(|(_, nic)| nic));
    nics.zip(networks).for_each(|(nic, network)| nic.set_network(network.map(create_id)));
    vm.gate.identity = Arc::new(identity);
    vm.publish_gate();
}

#[test]
fn nics_share_connections_exactly_if_their_networks_are_equal() {
    // A network may have the name of another NIC.
    for networks in [[Some("a"), Some("a"), None], [None, Some("a"), Some("a")], [Some("a"), Some("backup"), None]] {
        let mut vm = create_vm();
        set_networks(&mut vm, networks);
        let replies = connect_nics(&mut vm);
        for (nic_index, index) in (0..3).flat_map(|nic_index| (0..3).map(move |index| (nic_index, index))) {
            vm.nic = NICS[nic_index];
            let is_shared = nic_index == index || networks[index].is_some() && networks[index] == networks[nic_index];
            assert_eq!(
                vm.send_packet(&replies[index]) == Verdict::Forward,
                is_shared,
                "{networks:?}: {index} on {nic_index}"
            );
        }
    }
}

#[test]
fn a_flow_does_not_outlive_its_rule_when_its_nic_changes_its_network() {
    let (separate, bonded) = ([None; 3], [Some("a"), Some("a"), None]);
    for [before, after] in [[separate, bonded], [bonded, separate]] {
        let (mut vm, query) = (create_vm(), Packet::create_udp(IPV4, Ingress, [443, 53], 0));
        set_networks(&mut vm, before);
        vm.nic = NICS[1];
        vm.assert_forwarded(&query);
        set_networks(&mut vm, after);
        vm.assert_forwarded(&query.to_reply());
        vm.set_rules(&[allow_port(Egress, 443)]);
        vm.assert_dropped(&query, ConnectionRevoked);
    }
}

#[test]
fn a_stale_entry_admits_no_reversed_connection_when_its_nic_returns_to_its_network() {
    let (separate, bonded) = ([None; 3], [Some("a"), Some("a"), None]);
    let triggers =
        [(Egress, Ingress, Action::Allow), (Ingress, Egress, Action::Allow), (Egress, Ingress, Action::AllowStateless)];
    for ([home, away], (origin, reverse, action)) in [[separate, bonded], [bonded, separate]]
        .into_iter()
        .flat_map(|networks| triggers.map(|trigger| (networks, trigger)))
    {
        let mut vm = create_vm();
        vm.nic = NICS[1];
        vm.set_rules(&[allow_port(origin, 0)]);
        set_networks(&mut vm, home);
        let [_, reply] = vm.connect(IPV4, origin, [1, 2]);
        let [_, unrelated_reply] = vm.connect(IPV4, origin, [1, 3]);
        vm.set_rules(&[allow_port(origin, 0), Rule { action, ..allow_port(reverse, 0) }]);
        set_networks(&mut vm, away);
        [reply.with_flags(SYN), reply.to_reply().with_flags(SYN | ACK)]
            .iter()
            .for_each(|packet| vm.assert_forwarded(packet));
        set_networks(&mut vm, home);
        vm.set_rules(&[allow_port(origin, 0)]);
        vm.assert_dropped(&reply, ConnectionRevoked);
        vm.assert_forwarded(&unrelated_reply);
    }
}

#[test]
fn a_copied_entry_pins_its_origin_on_every_nic() {
    let mut vm = create_vm();
    vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
    let [_, reply] = vm.connect(IPV4, Egress, [1, 2]);
    vm.gate.connections.mark_all_exported(crate::CopyHolder::Target);
    vm.nic = NICS[1];
    vm.assert_dropped(&reply.with_flags(SYN), OriginPinned);
    vm.connect(IPV4, Egress, [1, 2]);
}
