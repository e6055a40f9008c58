use epochwall_policy::Action;

use super::fixture::*;
use crate::history::Operation;
use crate::history::Promise::*;
use crate::packet::Packet;
use crate::rules::{Padding, create_id};

#[test]
fn an_old_version_may_forward_only_until_the_acknowledgement() {
    assert_probe(&[], 1049, "a", create_packet(80), FORWARDED, (3, 2));
    assert_probe(&[P1], 1051, "a", create_packet(80), FORWARDED, (3, 2));
}

#[test]
fn a_policy_change_must_wait_for_an_earlier_detachment() {
    for (sent, expected) in [(6240, &[][..]), (6260, &[P1])] {
        assert_doctored(expected, |history| {
            history.writes.pop();
            history.add_write(6000, 8, create_put_vm(&[])).acknowledged = Some(9000);
            history.add_write(6200, 9, Operation::PatchPolicy { rules: vec![create_web_rule(82)] });
            history.add_probe(sent, "b", create_packet(81), FORWARDED, (5, 7));
        });
    }
}

#[test]
fn a_later_acknowledgement_makes_every_earlier_version_obsolete() {
    assert_doctored(&[P1], |history| {
        history.writes.truncate(3);
        history.add_write(900, 4, Operation::PutPolicy { rules: vec![], padding: Padding::default() }).object =
            create_id("other");
        history.add_write(1000, 5, create_put_vm(&["other"])).acknowledged = Some(9000);
        history.add_write(1100, 6, create_put_vm(&[]));
        history.add_probe(1200, "a", create_packet(80), FORWARDED, (3, 2));
    });
}

#[test]
fn a_reported_version_must_match_the_verdict() {
    assert_probe(&[], 1100, "a", create_packet(81), FORWARDED, (3, 4));
    assert_probe(&[P5], 1100, "a", create_packet(80), FORWARDED, (3, 4));
    assert_probe(&[P2], 1100, "a", create_packet(81), DROPPED, (3, 4));
}

#[test]
fn a_gate_must_hold_the_last_rule_of_a_large_policy() {
    let packet = |index| Packet { peer: Padding::get_address(index), protocol: 17, ..create_packet(9) };
    for (index, verdict, expected) in [(99, FORWARDED, &[][..]), (99, DROPPED, &[P2]), (100, FORWARDED, &[P5])] {
        assert_doctored(expected, |history| {
            let padding = Padding { count: 100, port: 9 };
            history.get_write(4).operation = Operation::PutPolicy { rules: vec![], padding };
            history.add_probe(1100, "a", packet(index), verdict, (3, 4));
        });
    }
}

#[test]
fn a_version_must_come_from_a_write_that_was_already_sent() {
    assert_probe(&[P2], 600, "a", create_packet(80), FORWARDED, (3, 99));
    assert_probe(&[P2, Durability], 600, "a", create_packet(81), FORWARDED, (3, 4));
}

#[test]
fn a_closed_gate_forwards_nothing() {
    assert_probe(&[], 2500, "b", create_packet(81), DROPPED, CLOSED);
    assert_probe(&[P5], 2500, "b", create_packet(81), FORWARDED, CLOSED);
}

#[test]
fn an_epoch_opens_only_on_its_own_host() {
    assert_probe(&[P3], 1100, "b", create_packet(81), FORWARDED, (3, 4));
    assert_probe(&[P3], 1100, "a", create_packet(81), FORWARDED, (4, 4));
}

#[test]
fn a_staged_target_opens_only_after_a_release_or_cutover() {
    let mut history = create_history();
    history.add_probe(2500, "b", create_packet(81), FORWARDED, (5, 4));
    history.assert_violations(&[P3]);
    history.add_release(2400);
    history.assert_violations(&[]);
}

#[test]
fn a_source_forwards_only_until_the_cutover_returns_or_the_target_opens() {
    assert_probe(&[P3], 3051, "a", create_packet(81), FORWARDED, (3, 4));
    let mut history = create_history();
    history.add_probe(3030, "a", create_packet(81), FORWARDED, (3, 4));
    history.assert_violations(&[]);
    history.add_probe(3020, "b", create_packet(81), FORWARDED, (5, 4));
    history.assert_violations(&[P3]);
}

#[test]
fn a_deleted_vm_forwards_nothing() {
    assert_probe(&[P1, P3], 5100, "b", create_packet(81), FORWARDED, (5, 7));
}

#[test]
fn a_version_never_steps_back() {
    assert_doctored(&[P4], |history| {
        history.add_probe(1020, "a", create_packet(81), FORWARDED, (3, 4));
        history.add_probe(1030, "a", create_packet(81), DROPPED, (3, 2));
    });
}

#[test]
fn a_healthy_host_keeps_its_gate_open_until_the_vm_moves() {
    assert_probe(&[P6], 2900, "a", create_packet(81), DROPPED, CLOSED);
    assert_probe(&[], 3020, "a", create_packet(81), DROPPED, CLOSED);
    assert_probe(&[], 3020, "b", create_packet(81), DROPPED, CLOSED);
    assert_probe(&[P6], 3060, "b", create_packet(81), DROPPED, CLOSED);
    assert_doctored(&[P6], |history| history.add_probe(900, "a", create_packet(80), 0, CLOSED).reply = None);
    assert_doctored(&[P6], |history| history.probes.clear());
}

#[test]
fn only_the_hosts_own_fault_or_the_loss_of_both_majorities_excuses_a_drop() {
    for (node, suspends_leases, expected) in [("a", false, &[][..]), ("store", false, &[P6]), ("store", true, &[])] {
        assert_doctored(expected, |history| {
            history.add_fault(node, 600, 700).suspends_leases = suspends_leases;
            history.add_probe(800, "a", create_packet(80), DROPPED, CLOSED);
        });
    }
}

#[test]
fn a_fault_excuses_nothing_once_the_host_has_forwarded_two_leases_later() {
    let mut history = create_history();
    history.add_fault("a", 600, 700);
    history.add_probe(2900, "a", create_packet(81), DROPPED, CLOSED);
    history.assert_violations(&[]);
    history.add_probe(2800, "a", create_packet(81), FORWARDED, (3, 4));
    history.assert_violations(&[P6]);
}

#[test]
fn an_abort_leaves_no_gap_unless_the_source_has_released() {
    let mut history = create_history();
    history.get_write(6).operation = Operation::Abort { epoch: 5 };
    history.get_write(6).commit.as_mut().unwrap().epoch = Some(6);
    history.add_probe(3020, "a", create_packet(81), DROPPED, CLOSED);
    history.assert_violations(&[P6]);
    history.add_release(2500);
    history.assert_violations(&[]);
}

#[test]
fn a_connection_survives_a_migration_between_healthy_hosts() {
    assert_probe(&[], 3100, "b", create_reply(0), FORWARDED, (5, 4));
    let mut history = create_history();
    history.add_probe(3100, "b", create_reply(0), DROPPED, (5, 4));
    history.assert_violations(&[Connections]);
    history.add_fault("a", 2900, 3000);
    history.assert_violations(&[]);
}

#[test]
fn a_reply_needs_a_connection_that_is_still_permitted() {
    assert_probe(&[P5], 3100, "b", create_reply(1), FORWARDED, (5, 4));
    assert_probe(&[P5], 4100, "b", create_reply(0), FORWARDED, (5, 7));
    assert_probe(&[], 4100, "b", create_reply(0), DROPPED, (5, 7));
}

#[test]
fn a_reused_id_inherits_neither_connections_nor_epochs() {
    let cases = [
        (create_reply(0), DROPPED, 11, &[][..]),
        (create_reply(0), FORWARDED, 11, &[P5]),
        (create_packet(81), FORWARDED, 5, &[P2, P3]),
    ];
    for (packet, verdict, epoch, expected) in cases {
        assert_doctored(expected, |history| {
            history.add_write(6000, 9, Operation::PatchPolicy { rules: vec![create_connection_rule(Action::Allow)] });
            history.add_write(6100, 10, create_put_vm(&["web"]));
            history.add_write(6200, 11, create_placement("b", None));
            history.add_probe(6300, "b", packet, verdict, (epoch, 10));
        });
    }
}

#[test]
fn a_release_opens_the_target_within_a_lease_without_a_cutover() {
    for (sent, failed_node, expected) in [(3511, "store", &[P6][..]), (3510, "store", &[]), (3511, "a", &[])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(5);
            history.add_release(2500);
            history.add_fault(failed_node, 2400, 4000);
            history.add_probe(sent, "b", create_packet(81), DROPPED, CLOSED);
        });
    }
}

#[test]
fn an_unplacement_fences_the_host_and_only_its_epoch_places_the_vm_again() {
    let unplace = |history: &mut crate::history::History| {
        history.writes.pop();
        history.add_write(6000, 8, Operation::Unplace { expected_epoch: 5 });
    };
    for (sent, expected) in [(6040, &[][..]), (6060, &[P3])] {
        assert_doctored(expected, |history| {
            unplace(history);
            history.add_probe(sent, "b", create_packet(81), FORWARDED, (5, 7));
        });
    }
    for (expected_epoch, expected) in [(8, &[][..]), (5, &[P3])] {
        assert_doctored(expected, |history| {
            unplace(history);
            history.add_write(7000, 9, create_placement("a", Some(expected_epoch)));
        });
    }
}
