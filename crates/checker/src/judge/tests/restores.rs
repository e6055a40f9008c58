//! Changes that no call makes: restores, recoveries of a migration's source, and probation.

use super::fixture::*;
use crate::history::Promise::*;
use crate::history::{Effect, History, Operation, Probation, Restore};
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
