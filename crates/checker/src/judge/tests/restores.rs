//! Changes that no call makes: restores, recoveries of a migration's source, and probation.

use epochwall_policy::Action;

use super::fixture::*;
use crate::history::Promise::*;
use crate::history::{Effect, History, Operation, Probation, Restore};
use crate::judge::restore_gaps::CONNECTION_REVOKED;
use crate::rules::create_id;

/// Restores revision 3 as revision 100 at 6000, and acknowledges the first change at 7050.
fn restore_history(history: &mut History) {
    history.writes.truncate(7);
    history.restores.push(Restore { source_revision: 3, revision: 100, sent: 6000 });
    history.add_write(7000, 101, Operation::PatchPolicy { rules: vec![create_web_rule(82)] });
}

#[test]
fn a_restore_returns_to_the_backup_and_fences_the_old_history() {
    let cases = [
        (6500, "a", 80, (100, 100), &[][..]),
        (6500, "a", 81, (100, 100), &[P5]),
        (6500, "b", 80, (100, 100), &[P3]),
        (7100, "a", 80, (100, 100), &[P1]),
        (7050, "b", 81, (5, 7), &[]),
        (7051, "b", 81, (5, 7), &[P1, P3]),
    ];
    for (sent, host, port, gate, expected) in cases {
        assert_doctored(expected, |history| {
            restore_history(history);
            history.add_probe(sent, host, create_packet(port), FORWARDED, gate);
        });
    }
}

#[test]
fn a_restore_excuses_only_a_new_udp_flow_in_a_table_that_may_lack_it() {
    let [tcp, udp] = [2, 3].map(crate::packet::Packet::create_connection);
    // With four writes the VM has stayed on `a`, with five it is staged, and with seven it has moved to `b`.
    let cases = [
        (7, udp, CONNECTION_REVOKED, 7100, None, &[][..]),
        (7, udp, CONNECTION_REVOKED, 180_007_050, None, &[P2]),
        (7, udp, 4, 7100, None, &[P2]),
        (7, tcp, CONNECTION_REVOKED, 7100, None, &[P2]),
        (4, udp, CONNECTION_REVOKED, 7100, None, &[P2]),
        (5, udp, CONNECTION_REVOKED, 7100, None, &[P2]),
        (4, udp, CONNECTION_REVOKED, 7100, Some(("a", 6800, Effect::TableLoss)), &[]),
        (4, udp, CONNECTION_REVOKED, 7100, Some(("a", 6800, Effect::Outage)), &[P2]),
        (4, udp, CONNECTION_REVOKED, 7100, Some(("a", 5000, Effect::TableLoss)), &[P2]),
        (4, udp, CONNECTION_REVOKED, 7100, Some(("b", 6800, Effect::TableLoss)), &[P2]),
        (4, udp, CONNECTION_REVOKED, 7100, Some(("a", 7200, Effect::TableLoss)), &[P2]),
    ];
    for (write_count, packet, verdict, sent, fault, expected) in cases {
        assert_doctored(expected, |history| {
            history.writes.truncate(write_count);
            restore_history(history);
            fault
                .into_iter()
                .for_each(|(host, start, effect)| history.add_fault(host, start, start + 100).effect = effect);
            history.add_probe(sent, "a", packet, verdict, (100, 101));
        });
    }
}

#[test]
fn a_placement_after_a_restore_has_a_gap_only_on_a_host_that_has_lost_its_tables() {
    for (effect, expected) in [(Effect::TableLoss, &[][..]), (Effect::Outage, &[P2])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(4);
            restore_history(history);
            history.add_fault("b", 7200, 7300).effect = effect;
            history.add_write(8000, 102, create_placement("b", Some(100)));
            history.add_probe(8100, "b", crate::packet::Packet::create_connection(3), CONNECTION_REVOKED, (102, 101));
        });
    }
}

#[test]
fn a_second_restore_excuses_only_a_table_that_the_first_left_with_a_gap() {
    // With four writes the VM has stayed on `a`, and with seven it has moved to `b`.
    for (write_count, expected) in [(7, &[][..]), (4, &[P2])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(write_count);
            restore_history(history);
            history.restores.push(Restore { source_revision: 101, revision: 200, sent: 8000 });
            history.add_write(9000, 201, Operation::PatchPolicy { rules: vec![create_web_rule(83)] });
            history.add_probe(9100, "a", crate::packet::Packet::create_connection(3), CONNECTION_REVOKED, (200, 201));
        });
    }
}

#[test]
fn an_unplacement_excuses_a_drop_after_a_restore_only_if_it_follows_that() {
    for (is_after_restore, expected) in [(true, &[][..]), (false, &[P2])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(4);
            let (time, revision, epoch) = if is_after_restore { (7500, 102, 100) } else { (1500, 5, 3) };
            history.add_write(time, revision, Operation::Unplace { expected_epoch: epoch });
            history.add_write(time + 100, revision + 1, create_placement("a", Some(revision)));
            restore_history(history);
            let gate = (if is_after_restore { 103 } else { 100 }, 101);
            history.add_probe(8100, "a", crate::packet::Packet::create_connection(3), CONNECTION_REVOKED, gate);
        });
    }
}

#[test]
fn a_table_that_no_restore_has_claimed_gives_a_new_vm_on_its_host_a_gap() {
    // The VM has moved to `b`, and both restores have it on `a`.
    for (host, expected) in [("b", &[][..]), ("c", &[P2])] {
        assert_doctored(expected, |history| {
            restore_history(history);
            history.restores.push(Restore { source_revision: 101, revision: 200, sent: 8000 });
            history.add_write(9000, 201, Operation::DeleteVm);
            history.add_write(9100, 202, create_put_vm(&["web"]));
            history.add_write(9200, 203, create_placement(host, None));
            history.add_probe(9300, host, crate::packet::Packet::create_connection(3), CONNECTION_REVOKED, (203, 202));
        });
    }
}

#[test]
fn a_former_host_has_an_old_table_at_a_restore_only_if_a_fault_has_disturbed_its_handoff() {
    for (fault_start, expected) in [(2900, &[][..]), (3500, &[P2])] {
        assert_doctored(expected, |history| {
            history.add_fault("b", fault_start, fault_start + 200);
            history.restores.push(Restore { source_revision: 8, revision: 100, sent: 6000 });
            history.add_write(7000, 101, create_put_vm(&["web"]));
            history.add_write(7100, 102, create_placement("a", None));
            history.add_write(7200, 103, Operation::PatchPolicy { rules: vec![create_connection_rule(Action::Allow)] });
            history.add_probe(7300, "a", crate::packet::Packet::create_connection(3), CONNECTION_REVOKED, (102, 103));
        });
    }
}

#[test]
fn a_vm_that_is_deleted_before_its_host_has_a_session_leaves_its_table_there() {
    for (time, expected) in [(8000, &[][..]), (4_000_000, &[P2])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(4);
            restore_history(history);
            history.add_write(time, 102, Operation::DeleteVm);
            history.add_write(time + 100, 103, create_put_vm(&["web"]));
            history.add_write(time + 200, 104, create_placement("a", None));
            history.add_probe(
                time + 300,
                "a",
                crate::packet::Packet::create_connection(3),
                CONNECTION_REVOKED,
                (104, 103),
            );
        });
    }
}

#[test]
fn a_read_after_a_restore_shows_the_backup() {
    for (value, expected) in [(create_policy_value(1, 80), &[][..]), (create_policy_value(4, 81), &[Linearizability])] {
        assert_doctored(expected, |history| {
            restore_history(history);
            history.add_read(6500, value);
        });
    }
}

#[test]
fn a_restore_excuses_no_drop_before_its_stores_start() {
    for (sent, expected) in [(5997, &[P6][..]), (5998, &[])] {
        assert_doctored(expected, |history| {
            restore_history(history);
            history.add_probe(sent, "b", create_packet(81), DROPPED, CLOSED);
        });
    }
}

#[test]
fn only_a_source_that_failed_gets_an_epoch_without_a_call() {
    for (failed_node, host, expected) in [("a", "a", &[][..]), ("b", "a", &[P6]), ("a", "b", &[P3])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(5);
            history.add_fault(failed_node, 2100, 2200);
            history.add_probe(2500, host, create_packet(81), FORWARDED, (6, 4));
            history.add_write(3000, 7, Operation::Cutover { epoch: 5 }).commit.as_mut().unwrap().epoch = Some(7);
            history.add_probe(3100, "b", create_packet(81), FORWARDED, (7, 4));
        });
    }
}

#[test]
fn probation_needs_a_fault_and_excuses_only_expired_leases() {
    for (failed_node, verdict, expected) in [("a", 2, &[][..]), ("a", DROPPED, &[P6]), ("b", 2, &[P6])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(4);
            history.add_fault(failed_node, 600, 700);
            history.probations.push(Probation { host: create_id("a"), from: 800, until: 9000 });
            history.add_probe(3000, "a", create_packet(81), FORWARDED, (3, 4));
            history.add_probe(3100, "a", create_packet(81), verdict, CLOSED);
        });
    }
}

#[test]
fn a_partition_between_two_hosts_loses_no_connection_that_was_staged() {
    for (opened, expected) in [(1900, &[Connections][..]), (2100, &[])] {
        assert_doctored(expected, |history| {
            let fault = history.add_fault("a", 1800, 3500);
            fault.effect = Effect::HandoffPartition;
            fault.peers = vec![create_id("b")];
            history.add_probe(opened, "a", crate::packet::Packet::create_connection(1), FORWARDED, (3, 4));
            history.add_probe(3100, "b", create_reply(1), DROPPED, (5, 4));
        });
    }
}

#[test]
fn a_connection_outlasts_a_restore_only_in_an_intact_table() {
    let (opening, reply) = (crate::packet::Packet::create_connection(20), create_reply(20));
    for (is_opened, is_deleted, expected) in [(true, false, &[][..]), (false, false, &[P5]), (true, true, &[P5])] {
        assert_doctored(expected, |history| {
            history.writes.truncate(4);
            if is_opened {
                history.add_probe(1500, "a", opening, FORWARDED, (3, 4));
            }
            if is_deleted {
                history.add_write(2000, 5, Operation::DeleteVm);
            }
            restore_history(history);
            history.add_probe(7100, "a", reply, FORWARDED, (100, 101));
        });
    }
}

#[test]
fn a_vm_write_may_repeat_one_that_was_sent_before_a_restore_only_if_that_committed_after_it() {
    for (revision, expected) in [(102, &[][..]), (8, &[Durability])] {
        assert_doctored(expected, |history| {
            restore_history(history);
            let write = history.add_write(5900, revision, create_put_vm(&[]));
            (write.commit.as_mut().unwrap().received, write.acknowledged) = (7200, Some(7200));
            history.add_write(7300, revision, create_put_vm(&[]));
        });
    }
}
