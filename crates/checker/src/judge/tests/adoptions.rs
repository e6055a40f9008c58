//! A port on `a` adopts from 1010 for 1000 µs, at epoch 3. Version 20 revokes one service at 3000.

use epochwall_policy::Direction::{self, Egress, Ingress};

use super::fixture::*;
use crate::adoptions::{Adoption, Segment, Service};
use crate::flow_logs::FlowLine;
use crate::history::Promise::{self, *};
use crate::history::{Effect, History, Reply, Restore, Time};
use crate::rules::create_id;

/// The time, the host, and the verdict with its gate.
type Event = (Time, &'static str, u8, (u64, u64));

const TIMELY: Event = (1100, "a", FORWARDED, (3, 2));

#[track_caller]
fn assert_reply(expected: &[Promise], service: Service, guest: Option<Event>, remote: Event, doctor: fn(&mut History)) {
    let create_segment = |direction: Direction, (sent, host, verdict, (epoch, version)): Event| {
        let (host, reply) = (create_id(host), Some(Reply { verdict, epoch, version }));
        Segment { service, guest_port: 1, direction, host, sent, received: sent + 2, reply }
    };
    let segments =
        guest.map(|guest| create_segment(Egress, guest)).into_iter().chain([create_segment(Ingress, remote)]);
    let (vm, host, revocation) = (create_id("adopted"), create_id("a"), Some((3000, Some(20))));
    let adoption = Adoption {
        vm,
        host,
        epoch: 3,
        sent: 1000,
        received: 1010,
        period: 1000,
        revocation,
        segments: segments.collect(),
    };
    assert_doctored(expected, |history| {
        history.adoptions.push(adoption);
        doctor(history);
    });
}

#[test]
fn only_a_timely_segment_of_the_guest_under_the_first_rules_and_epoch_adopts() {
    let remote = (2500, "a", FORWARDED, (3, 2));
    assert_reply(&[], Service::Kept, Some(TIMELY), remote, |_| ());
    assert_reply(&[P5], Service::Added, Some(TIMELY), remote, |_| ());
    for guest in [
        None,
        Some((2200, "a", FORWARDED, (3, 2))),
        Some((1100, "a", FORWARDED, (5, 2))),
        Some((1100, "b", FORWARDED, (3, 2))),
    ] {
        assert_reply(&[P5], Service::Kept, guest, remote, |_| ());
    }
    assert_reply(&[P5], Service::Kept, Some(TIMELY), remote, |history| {
        let fault = history.add_fault("a", 1020, 1030);
        (fault.name, fault.effect) = ("take-over:host".into(), Effect::Transparent);
    });
}

#[test]
fn an_adopted_connection_survives_a_migration_and_a_takeover() {
    let migrated = (3500, "b", DROPPED, (5, 20));
    assert_reply(&[Connections], Service::Kept, Some(TIMELY), migrated, |_| ());
    assert_reply(&[Connections], Service::Kept, Some(TIMELY), migrated, |history| {
        history.add_fault("a", 1500, 1600).effect = Effect::Transparent;
    });
    assert_reply(&[], Service::Kept, Some(TIMELY), migrated, |history| _ = history.add_fault("a", 1500, 1600));
    assert_reply(&[], Service::Kept, Some((1950, "a", FORWARDED, (3, 2))), migrated, |_| ());
}

#[test]
fn an_adopted_connection_needs_its_rule_until_a_restore_returns_that() {
    assert_reply(&[Connections], Service::Revoked, Some(TIMELY), (2500, "a", DROPPED, (3, 2)), |_| ());
    assert_reply(&[], Service::Revoked, Some(TIMELY), (3500, "a", DROPPED, (3, 20)), |_| ());
    assert_reply(&[P5], Service::Revoked, Some(TIMELY), (3500, "a", FORWARDED, (3, 20)), |_| ());
    assert_reply(&[], Service::Revoked, Some(TIMELY), (7000, "a", FORWARDED, (100, 100)), |history| {
        history.restores.push(Restore { source_revision: 8, revision: 100, sent: 6000 });
    });
}

fn add_record(history: &mut History, edit: fn(&mut FlowLine)) {
    let address = [10, 0, 0, 5].into();
    let mut flow = FlowLine {
        event: "existing".into(),
        vm: create_id("adopted"),
        nic: None,
        direction: Egress,
        protocol: 6,
        source: address,
        source_port: 1,
        destination: address,
        destination_port: Service::Kept as u16,
        verdict: "allow".into(),
        reason: Some("unknown_opener".into()),
        rule: None,
        version: 2,
        epoch: 3,
        host: create_id("a"),
        process: 1,
        sequence: 1000 + history.flows.len() as u64,
    };
    edit(&mut flow);
    history.flows.push(flow);
}

#[test]
fn an_adopted_connection_has_a_true_record_of_its_guessed_origin() {
    let assert_records = |expected: &[Promise], doctor| {
        assert_reply(expected, Service::Kept, Some(TIMELY), (2500, "a", FORWARDED, (3, 2)), doctor);
    };
    assert_records(&[], |history| add_record(history, |_| ()));
    assert_records(&[FlowLog], |history| add_record(history, |flow| flow.reason = None));
    assert_records(&[FlowLog], |history| {
        add_record(history, |_| ());
        add_record(history, |flow| flow.source_port = 2);
    });
    assert_reply(&[FlowLog], Service::Revoked, Some(TIMELY), (2500, "a", FORWARDED, (3, 2)), |history| {
        add_record(history, |flow| (flow.destination_port, flow.version) = (Service::Revoked as u16, 20));
    });
    // The record of another adoption shows that the agents have flow logs.
    assert_records(&[FlowLog], |history| {
        history.adoptions.push(Adoption { vm: create_id("other"), ..history.adoptions[0].clone() });
        add_record(history, |_| ());
    });
}
