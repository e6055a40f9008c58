use epochwall_policy::Action;

use super::fixture::*;
use crate::flow_logs::FlowLine;
use crate::history::Promise::FlowLog;
use crate::history::{History, Operation, Promise};
use crate::packet::Packet;
use crate::rules::create_id;

/// Logs the connection of the correct history, whose record `doctor` gets.
#[track_caller]
fn assert_logged(expected: &[Promise], doctor: impl FnOnce(&mut History, FlowLine)) {
    assert_doctored(expected, |history| {
        let Operation::PutPolicy { rules, .. } = &mut history.get_write(1).operation else { unreachable!() };
        rules[1] = epochwall_policy::Rule { is_logged: true, ..create_connection_rule(Action::Allow) };
        let packet = Packet::create_connection(0);
        let (source, destination) = packet.get_addresses();
        let flow = FlowLine {
            event: "new".into(),
            vm: create_id("vm"),
            nic: None,
            direction: packet.direction,
            protocol: packet.protocol,
            source,
            source_port: packet.source_port,
            destination,
            destination_port: packet.destination_port,
            verdict: "allow".into(),
            reason: None,
            rule: Some(create_id("connections")),
            version: 2,
            epoch: 3,
            host: create_id("a"),
            process: 1,
            sequence: 1,
        };
        doctor(history, flow);
    });
}

#[test]
fn a_logged_connection_needs_a_record_unless_its_host_fails() {
    assert_logged(&[], |history, flow| history.flows.push(flow));
    assert_logged(&[FlowLog], |_, _| ());
    assert_logged(&[], |history, _| _ = history.add_fault("a", 600, 700));
}

#[test]
fn a_record_must_be_true_of_its_version_and_epoch() {
    let doctors: [fn(&mut FlowLine); 7] = [
        |flow| (flow.verdict, flow.reason) = ("would_drop".into(), Some("no_matching_rule".into())),
        |flow| flow.version = 7,
        |flow| flow.version = 3,
        |flow| flow.epoch = 5,
        |flow| flow.rule = None,
        |flow| flow.destination_port += 1,
        |flow| (flow.verdict, flow.reason) = ("drop".into(), Some("connection_revoked".into())),
    ];
    for doctor in doctors {
        assert_logged(&[FlowLog], |history, flow| {
            let mut second = FlowLine { event: "existing".into(), sequence: 2, ..flow.clone() };
            doctor(&mut second);
            history.flows.extend([flow, second]);
        });
    }
}

#[test]
fn a_target_reports_a_connection_only_as_existing_and_only_once_its_gate_may_open() {
    for (event, is_cut_over, expected) in
        [("existing", true, &[][..]), ("new", true, &[FlowLog]), ("existing", false, &[FlowLog])]
    {
        assert_logged(expected, |history, flow| {
            history.writes.truncate(if is_cut_over { 6 } else { 5 });
            let moved = FlowLine { event: event.into(), host: create_id("b"), epoch: 5, version: 4, ..flow.clone() };
            history.flows.extend([flow, moved]);
        });
    }
}

#[test]
fn no_record_is_written_twice() {
    for (event, sequence, expected) in [("existing", 2, &[][..]), ("existing", 1, &[FlowLog]), ("new", 2, &[FlowLog])] {
        assert_logged(expected, |history, flow| {
            history.flows.extend([flow.clone(), FlowLine { event: event.into(), sequence, ..flow }]);
        });
    }
}
