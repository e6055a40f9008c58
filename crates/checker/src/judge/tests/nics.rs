//! The lists and networks of NICs, and observe mode.

use epochwall_policy::{Action, Direction, Rule, protocol};

use super::fixture::*;
use crate::history::Promise::*;
use crate::history::{Effect, History, Operation, Promise, SecondNic, VmSpecification};
use crate::packet::{Packet, get_member_address};
use crate::rules::create_id;

fn edit_specification(history: &mut History, edit: impl FnOnce(&mut VmSpecification)) {
    let Operation::PutVm(specification) = &mut history.get_write(2).operation else { panic!("write 2 is the VM's") };
    edit(specification);
}

/// The probe is at the first version, on a second NIC.
#[track_caller]
fn assert_nic_probe(expected: &[Promise], (policies, is_bonded): (Option<&[&str]>, bool), packet: Packet, verdict: u8) {
    assert_doctored(expected, |history| {
        let policies = policies.map(|ids| ids.iter().map(create_id).collect());
        let nic = SecondNic { address: get_member_address(0), policies, is_bonded };
        edit_specification(history, |specification| specification.second_nic = Some(nic));
        history.add_probe(600, "a", Packet { is_on_second_nic: true, ..packet }, verdict, (3, 2));
    });
}

#[test]
fn a_nic_follows_its_own_list() {
    assert_nic_probe(&[P5], (Some(&[]), false), create_packet(80), FORWARDED);
    assert_nic_probe(&[], (Some(&[]), false), create_packet(80), DROPPED);
    assert_nic_probe(&[P2], (Some(&["web"]), false), create_packet(80), DROPPED);
    assert_nic_probe(&[P2], (None, false), create_packet(80), DROPPED);
}

#[test]
fn only_nics_on_one_network_share_a_connection() {
    assert_nic_probe(&[P5], (None, false), create_reply(0), FORWARDED);
    assert_nic_probe(&[], (None, true), create_reply(0), FORWARDED);
    assert_nic_probe(&[Connections], (None, true), create_reply(0), DROPPED);
}

#[test]
fn observe_mode_forwards_what_no_rule_allows_unless_an_operator_policy_denies_it() {
    let assert_observed = |expected: &[Promise], operator_count, (time, host, gate), packet, verdict| {
        assert_doctored(expected, |history| {
            edit_specification(history, |it| (it.is_observed, it.operator_count) = (true, operator_count));
            history.add_probe(time, host, packet, verdict, gate);
        });
    };
    let (first, revoked) = ((600, "a", (3, 2)), (4500, "b", (5, 7)));
    assert_observed(&[], 0, first, create_packet(22), FORWARDED);
    assert_observed(&[P2], 0, first, create_packet(22), DROPPED);
    assert_observed(&[P2], 0, first, Packet { protocol: protocol::UDP, ..create_packet(22) }, 5);
    assert_observed(&[], 0, revoked, create_reply(0), FORWARDED);
    assert_observed(&[Connections], 0, revoked, create_reply(0), DROPPED);
    assert_observed(&[P5], 1, revoked, create_reply(0), FORWARDED);
    assert_observed(&[P5], 1, revoked, Packet::create_connection(2), FORWARDED);
}

#[test]
fn end_of_observe_mode_excuses_a_udp_drop_only_with_a_denied_reverse_and_a_possible_gap() {
    let packet = Packet { protocol: protocol::UDP, ..create_packet(80) };
    // Write 4 ends the mode. The VM is on its first host at time 1500, and has migrated at time 3500.
    let assert_drop = |expected: &[Promise], (time, host, epoch), doctor: &dyn Fn(&mut History)| {
        assert_doctored(expected, |history| {
            edit_specification(history, |specification| specification.is_observed = true);
            let write = history.get_write(4);
            (write.object, write.operation) = (create_id("vm"), create_put_vm(&["web"]));
            doctor(history);
            history.add_probe(time, host, packet, 5, (epoch, 4));
        });
    };
    let (first_table, migrated_table) = ((1500, "a", 3), (3500, "b", 5));
    assert_drop(&[P2], first_table, &|_| ());
    assert_drop(&[], first_table, &|history| history.add_fault("a", 700, 800).effect = Effect::TableLoss);
    assert_drop(&[P2], first_table, &|history| _ = history.add_fault("a", 700, 800));
    assert_drop(&[P2], first_table, &|history| history.add_fault("b", 700, 800).effect = Effect::TableLoss);
    assert_drop(&[], first_table, &|history| history.settings.are_faults_known = false);
    assert_drop(&[], first_table, &|history| {
        history.add_probe(600, "a", Packet { is_reply: true, ..packet }, FORWARDED, (3, 2));
    });
    assert_drop(&[P2], migrated_table, &|_| ());
    assert_drop(&[], migrated_table, &|history| history.add_fault("a", 700, 800).effect = Effect::TableLoss);
    assert_drop(&[], migrated_table, &|history| _ = history.add_fault("a", 2500, 2600));
    assert_drop(&[P2], migrated_table, &|history| _ = history.add_fault("c", 2500, 2600));
    assert_drop(&[], migrated_table, &|history| history.get_write(5).acknowledged = None);
    assert_drop(&[P2], migrated_table, &|history| {
        history.add_fault("a", 2500, 2600);
        let Operation::PutPolicy { rules, .. } = &mut history.get_write(1).operation else { unreachable!() };
        rules.push(Rule::new(create_id("reverse"), 2, Direction::Egress, Action::Allow));
    });
}

#[test]
fn udp_flow_that_opened_in_a_gap_in_observe_mode_may_be_cut_after_the_gap() {
    const SECOND: u64 = 1_000_000;
    let packet = Packet { protocol: protocol::UDP, ..create_packet(80) };
    // The table loss causes a gap until 182 s. Observe mode ends at 100 s, and `packet` is dropped at 200 s.
    let assert_drop = |expected: &[Promise], has_table_loss: bool, opening: Option<(u64, Packet, u64)>| {
        assert_doctored(expected, |history| {
            edit_specification(history, |specification| specification.is_observed = true);
            history.writes.truncate(3);
            history.add_write(100 * SECOND, 4, create_put_vm(&["web"]));
            if has_table_loss {
                history.add_fault("a", 700, 800).effect = Effect::TableLoss;
            }
            if let Some((time_s, opening_packet, version)) = opening {
                history.add_probe(time_s * SECOND, "a", opening_packet, FORWARDED, (3, version));
            }
            history.add_probe(200 * SECOND, "a", packet, 5, (3, 4));
        });
    };
    assert_drop(&[], true, Some((90, packet, 2)));
    assert_drop(&[P2], true, None);
    assert_drop(&[P2], false, Some((90, packet, 2)));
    assert_drop(&[P2], true, Some((90, Packet { source_port: packet.source_port + 1, ..packet }, 2)));
    // The entry has expired.
    assert_drop(&[P2], true, Some((10, packet, 2)));
    // The flow opened after the end of observe mode.
    assert_drop(&[P2], true, Some((110, packet, 4)));
}

#[test]
fn end_of_observe_mode_may_cut_a_udp_flow_only_if_it_started_in_a_gap() {
    // The flow starts on the migration's target in observe mode, which write 7 ends.
    for (fault_start, expected) in [(None, &[Connections][..]), (Some(2500), &[]), (Some(3600), &[Connections])] {
        assert_doctored(expected, |history| {
            history.settings.lease_ms = 0;
            edit_specification(history, |specification| specification.is_observed = true);
            let write = history.get_write(7);
            (write.object, write.operation) = (create_id("vm"), create_put_vm(&["web"]));
            fault_start.into_iter().for_each(|start| _ = history.add_fault("a", start, start + 100));
            history.add_probe(3500, "b", Packet::create_connection(3), FORWARDED, (5, 4));
            history.add_probe(4500, "b", create_reply(3), 5, (5, 7));
        });
    }
}

#[test]
fn first_packet_that_an_operator_policy_denies_passes_only_behind_its_own_reply() {
    for (reply_index, expected) in [(3, &[][..]), (5, &[P5])] {
        assert_doctored(expected, |history| {
            edit_specification(history, |it| (it.is_observed, it.operator_count) = (true, 1));
            history.add_probe(4400, "b", create_reply(reply_index), FORWARDED, (5, 7));
            history.add_probe(4500, "b", Packet::create_connection(3), FORWARDED, (5, 7));
        });
    }
}
