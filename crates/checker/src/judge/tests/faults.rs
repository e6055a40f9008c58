//! The fixture's lease lasts 1000 µs.

use super::fixture::*;
use crate::history::Effect;
use crate::history::Promise::*;

#[test]
fn an_isolated_host_forwards_for_at_most_one_lease() {
    for (sent, expected) in [(1600, &[][..]), (1601, &[Lease]), (1898, &[])] {
        assert_doctored(expected, |history| {
            history.add_fault("a", 590, 1910).effect = Effect::Isolation { from: 600, until: 1900 };
            history.add_probe(sent, "a", create_packet(81), FORWARDED, (3, 4));
        });
    }
}

#[test]
fn nothing_commits_while_a_majority_is_stalled() {
    for (from, until, expected) in [(1000, 1011, &[Durability][..]), (1001, 1011, &[]), (1000, 1010, &[])] {
        assert_doctored(expected, |history| {
            history.add_fault("store", from, until).effect = Effect::StalledMajority { from, until };
        });
    }
}

#[test]
fn two_agents_of_one_host_never_forward_within_one_lease() {
    for (sent, expected) in [(1497, &[P3][..]), (1498, &[])] {
        assert_doctored(expected, |history| {
            history.add_probe(1100, "a", create_packet(81), FORWARDED, (3, 4)).is_to_duplicate = true;
            history.add_probe(sent, "a", create_packet(81), FORWARDED, (3, 4));
        });
    }
}

#[test]
fn a_duplicate_may_be_closed_but_never_stale() {
    for (verdict, gate, expected) in [(DROPPED, CLOSED, &[][..]), (FORWARDED, (3, 2), &[P1])] {
        assert_doctored(expected, |history| {
            history.add_probe(1100, "a", create_packet(80), verdict, gate).is_to_duplicate = true;
        });
    }
}

#[test]
fn a_duplicate_excuses_a_drop_only_if_another_fault_let_it_take_the_session() {
    let mut history = create_history();
    history.add_fault("a", 2600, 2700).effect = Effect::Duplicate;
    history.add_probe(2800, "a", create_packet(81), FORWARDED, (3, 4));
    history.add_probe(2900, "a", create_packet(81), DROPPED, CLOSED);
    history.add_fault("a", 550, 599);
    history.assert_violations(&[P6]);
    history.add_fault("a", 550, 600);
    history.assert_violations(&[]);
}

#[test]
fn a_takeover_excuses_neither_a_drop_nor_a_lost_connection() {
    for (packet, gate, expected) in [(create_packet(80), CLOSED, P6), (create_reply(0), (3, 2), Connections)] {
        assert_doctored(&[expected], |history| {
            history.add_fault("a", 600, 700).effect = Effect::Transparent;
            history.add_probe(800, "a", packet, DROPPED, gate);
        });
    }
}

#[test]
fn a_graceful_restart_excuses_a_drop_and_keeps_the_connections_of_an_epoch() {
    let cases = [
        (800, "a", create_packet(80), CLOSED, &[][..]),
        (800, "a", create_reply(0), (3, 2), &[Connections]),
        (3100, "b", create_reply(0), (5, 4), &[]),
    ];
    for (sent, host, packet, gate, expected) in cases {
        assert_doctored(expected, |history| {
            history.add_fault("a", 600, 700).effect = Effect::GracefulRestart;
            history.add_probe(sent, host, packet, DROPPED, gate);
        });
    }
}

#[test]
fn a_flood_leaves_exactly_its_committed_writes_each_after_its_predecessor() {
    use crate::history::FloodOutcome::*;
    use crate::history::{Flood, FloodWrite};
    for (results, expected) in [
        ([(Committed, true), (Overloaded, false)], &[][..]),
        ([(Unknown, true), (Unknown, false)], &[]),
        ([(Committed, true), (Overloaded, true)], &[Durability]),
        ([(Refused, true), (Unknown, false)], &[Durability]),
        ([(Committed, true), (Committed, false)], &[Durability]),
        ([(Overloaded, false), (Committed, true)], &[Durability]),
    ] {
        assert_doctored(expected, |history| {
            let create_write =
                |(index, (outcome, is_applied))| FloodWrite { outcome, is_pipelined: index == 1, is_applied };
            let writes = results.into_iter().enumerate().map(create_write).collect();
            history.floods.push(Flood { object: crate::rules::create_id("flood"), sent: 1000, writes });
        });
    }
}
