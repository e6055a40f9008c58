//! The records that packets and the scanner give to a flow log.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_flow_log::{FlowEvent, FlowQueue, FlowReceiver, FlowRecord, FlowVerdict, RuleName};
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::testing::RuleGenerator;
use epochwall_policy::{Action, Id, Rule, RuleSet, Tier, VmIdentity};
use rand::Rng;

use super::adoption::{create_exchange, set_observed, start_adoption};
use super::fixture::{TestVm, allow_port, create_id, create_identity, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::filter::has_logging;
use crate::flow::tcp_flag::{ACK, RST, SYN};
use crate::ports::synthetic::write_frame;
use crate::{ConnectionTable, DatapathConfig, DropReason, FlowScanner, Gate, OpenGates, ScanKey};

pub fn set_log(rule: Rule) -> Rule {
    Rule { is_logged: true, ..rule }
}

/// Returns the event, the destination port, the verdict and the rule.
pub fn format_record(record: &FlowRecord) -> String {
    let rule = if let Some(RuleName::Id(id)) = &record.rule { id.as_str() } else { "-" };
    format!("{:?} {} {:?} {rule}", record.event, record.header.destination_port, record.verdict)
}

impl OpenGates for Gate {
    fn list_logging_gates(&self) -> Vec<(Id, ScanKey)> {
        has_logging(self).then(|| (self.vm.clone(), ScanKey::new(self))).into_iter().collect()
    }

    fn get_open_gate(&self, _: &str) -> Option<Gate> {
        Some(self.clone())
    }
}

/// The consumer's side of a flow log.
pub struct TestLog {
    pub queue: FlowQueue,
    receiver: FlowReceiver,
    scanner: FlowScanner,
}

impl TestLog {
    pub fn new(rate_limit: u32) -> Self {
        let (queue, receiver) = FlowQueue::new(rate_limit);
        Self { queue, receiver, scanner: FlowScanner::default() }
    }

    pub fn create_table(&self) -> Arc<ConnectionTable> {
        Arc::new(ConnectionTable::with_flow_queue(DatapathConfig::default().connections, Some(self.queue.clone())))
    }

    pub fn create_vm(&self, rules: &[Rule]) -> TestVm {
        let mut vm = TestVm::new(rules);
        vm.gate.connections = self.create_table();
        vm.publish_same_version();
        vm
    }

    pub fn take_records(&mut self, gates: &impl OpenGates) -> Vec<FlowRecord> {
        let mut records = self.receiver.take_records();
        while self.scanner.run_turn(gates, &mut records) {}
        records
    }

    pub fn take_lines(&mut self, gates: &impl OpenGates) -> Vec<String> {
        self.take_records(gates).iter().map(format_record).collect()
    }
}

#[test]
fn tracked_connection_has_one_record_with_the_fields_of_its_gate() {
    for ends in FAMILIES {
        let mut log = TestLog::new(100);
        let mut vm = log.create_vm(&[set_log(allow_port(Ingress, 80)), allow_port(Ingress, 81)]);
        let additional_nics = vec![(create_id("mgmt"), create_identity())];
        let mut identity = VmIdentity::from(create_identity());
        identity.additional_nics = additional_nics;
        (vm.gate.identity, vm.nic) = (Arc::new(identity), Some("mgmt"));
        vm.publish_gate();
        let [segment, _] = vm.connect(ends, Ingress, [9, 80]);
        vm.connect(ends, Ingress, [9, 81]);
        let [record] = &log.take_records(&vm.gate)[..] else { panic!("expected one record") };
        assert_eq!(format_record(record), "New 80 Allow ingress-allow-80");
        assert_eq!((record.tenant.as_str(), record.vm.as_str(), record.direction), ("tenant", "vm", Ingress));
        assert_eq!((record.header.source, record.header.source_port), (ends[1].parse().unwrap(), 9));
        assert_eq!(
            (&record.nic, &record.policy),
            (&Some(create_id("mgmt")), &Some((Tier::Tenant, create_id("policy"))))
        );
        assert_eq!((record.version, record.epoch, record.reason), (vm.gate.version, vm.gate.epoch, None));

        // The same ports after a reset are another connection.
        vm.assert_forwarded(&segment.to_reply().with_flags(RST | ACK));
        vm.assert_forwarded(&segment.with_flags(SYN));
        assert_eq!(log.take_lines(&vm.gate), ["New 80 Allow ingress-allow-80"]);
    }
}

#[test]
fn packets_of_one_new_flow_in_one_batch_have_one_record() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[set_log(allow_port(Egress, 53))]);
    let frame = Packet::create_udp(FAMILIES[0], Egress, [9, 53], 0).to_frame();
    vm.send_batch(Egress, &[&frame[..]; 8]);
    assert_eq!(log.take_lines(&vm.gate), ["New 53 Allow egress-allow-53"]);
}

#[test]
fn flow_without_an_entry_is_logged_again_after_ten_seconds_or_with_another_verdict() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[set_log(create_rule(Ingress, Action::Deny, 7))]);
    let packet = Packet::create_udp(FAMILIES[0], Ingress, [9, 7], 0);
    for (seconds, expected_count) in [(0, 1), (9, 0), (1, 1)] {
        vm.advance_seconds(seconds);
        (0..3).for_each(|_| vm.assert_dropped(&packet, DropReason::DeniedByRule));
        assert_eq!(log.take_lines(&vm.gate), vec!["New 7 Drop ingress-deny-7"; expected_count]);
    }
    vm.set_rules(&[set_log(create_rule(Ingress, Action::AllowStateless, 7))]);
    (0..3).for_each(|_| vm.assert_forwarded(&packet));
    assert_eq!(log.take_lines(&vm.gate), ["New 7 Allow ingress-allow-stateless-7"]);
}

#[test]
fn idle_connection_is_reported_once_for_each_change_of_its_logged_verdict() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[allow_port(Egress, 80), allow_port(Egress, 81)]);
    [80, 81].into_iter().for_each(|port| drop(vm.connect(FAMILIES[0], Egress, [9, port])));
    assert!(log.take_lines(&vm.gate).is_empty());
    vm.apply_delta(0, &[allow_port(Egress, 80)], &[set_log(allow_port(Egress, 80))]);
    assert_eq!(log.take_lines(&vm.gate), ["Existing 80 Allow egress-allow-80"]);
    vm.apply_delta(0, &[], &[set_log(allow_port(Egress, 82))]);
    assert!(log.take_lines(&vm.gate).is_empty());
    vm.apply_delta(0, &[], &[set_log(create_rule(Egress, Action::Deny, 0))]);
    let records = log.take_records(&vm.gate);
    assert_eq!(
        records.iter().map(format_record).collect::<Vec<_>>(),
        ["Existing 80 Drop egress-deny-0", "Existing 81 Drop egress-deny-0"]
    );
    assert!(
        records.iter().all(|record| (record.version, record.reason) == (vm.gate.version, Some("connection_revoked")))
    );
}

#[test]
fn moved_connection_is_not_new_on_its_target_even_if_its_table_is_late() {
    let (mut log, rules) = (TestLog::new(100), [set_log(allow_port(Egress, 80))]);
    let (mut source, mut target) = (log.create_vm(&rules), log.create_vm(&rules));
    let [segment, _] = source.connect(FAMILIES[0], Egress, [9, 80]);
    assert_eq!(log.take_lines(&target.gate), ["New 80 Allow egress-allow-80"]);
    target.receive_table(&source);
    target.assert_forwarded(&segment);
    let [record] = &log.take_records(&target.gate)[..] else { panic!("expected one record") };
    assert_eq!((record.event, record.epoch), (FlowEvent::Existing, target.gate.epoch));
}

#[test]
fn log_drops_reports_the_flows_and_the_connections_that_no_rule_matches() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[allow_port(Egress, 80), create_rule(Ingress, Action::Deny, 7)]);
    vm.connect(FAMILIES[0], Egress, [9, 80]);
    Arc::make_mut(&mut vm.gate.identity).drop_logging.replace(());
    vm.publish_gate();
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Ingress, [9, 7], 0), DropReason::DeniedByRule);
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Ingress, [9, 8], 0), DropReason::NoMatchingRule);
    assert_eq!(log.take_lines(&vm.gate), ["New 8 Drop -"]);
    vm.set_rules(&[]);
    assert_eq!(log.take_lines(&vm.gate), ["Existing 80 Drop -"]);
}

#[test]
fn observe_mode_reports_each_new_or_idle_connection_that_enforcement_then_cuts() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[allow_port(Egress, 0)]);
    let mut segments = Vec::from([80, 81].map(|port| vm.connect(FAMILIES[0], Egress, [9, port])));
    set_observed(&mut vm, true);
    vm.set_rules(&[allow_port(Egress, 80), create_rule(Egress, Action::Deny, 82)]);
    assert_eq!(log.take_lines(&vm.gate), ["Existing 81 WouldDrop -"]);
    segments.extend([82, 83].map(|port| vm.connect(FAMILIES[0], Egress, [9, port])));
    let records = log.take_records(&vm.gate);
    let rows = records.iter().map(|record| (record.header.destination_port, record.verdict, record.reason.unwrap()));
    let expected = [(82, FlowVerdict::WouldDrop, "denied_by_rule"), (83, FlowVerdict::WouldDrop, "no_matching_rule")];
    assert_eq!(rows.collect::<Vec<_>>(), expected);
    set_observed(&mut vm, false);
    vm.assert_forwarded(&segments[0][0]);
    segments[1..].iter().for_each(|[segment, _]| vm.assert_dropped(segment, DropReason::ConnectionRevoked));
}

#[test]
fn adopted_connection_is_reported_as_existing() {
    let mut log = TestLog::new(100);
    let mut vm = start_adoption(log.create_vm(&[set_log(allow_port(Egress, 443))]));
    for local_port in [40_000, 40_001] {
        create_exchange([local_port, 443]).iter().for_each(|segment| vm.assert_forwarded(segment));
        assert_eq!(log.take_lines(&vm.gate), ["Existing 443 Allow egress-allow-443"]);
    }
}

/// Gives the VM to another tenant just before the `remaining_count`th next read of its gate.
struct ChangingGates {
    gate: RefCell<Gate>,
    remaining_count: Cell<u32>,
}

impl OpenGates for ChangingGates {
    fn list_logging_gates(&self) -> Vec<(Id, ScanKey)> {
        self.gate.borrow().list_logging_gates()
    }

    fn get_open_gate(&self, _: &str) -> Option<Gate> {
        let mut gate = self.gate.borrow_mut();
        if self.remaining_count.replace(self.remaining_count.get().wrapping_sub(1)) == 1 {
            gate.connections.mark_former_tenant();
            (gate.tenant, gate.version) = (create_id("next"), gate.version + 1);
        }
        Some(gate.clone())
    }
}

#[test]
fn scan_gives_no_connection_of_one_tenant_to_the_next() {
    for read_count in 1..=2 {
        let mut log = TestLog::new(100);
        let mut vm = log.create_vm(&[allow_port(Egress, 80)]);
        vm.connect(FAMILIES[0], Egress, [9, 80]);
        vm.set_rules(&[set_log(allow_port(Egress, 80))]);
        let gates = ChangingGates { gate: vm.gate.clone().into(), remaining_count: read_count.into() };
        assert_eq!([log.take_lines(&gates), log.take_lines(&gates)].concat(), Vec::<String>::new());
        assert_eq!(gates.gate.borrow().tenant.as_str(), "next");
    }
}

#[test]
fn batch_during_which_the_lease_ends_has_no_record() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[set_log(create_rule(Ingress, Action::Deny, 7))]);
    // The batch starts before the deadline, and the real clock is past it.
    vm.pipeline.now /= 4;
    vm.set_lease_deadline(2 * vm.pipeline.now);
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Ingress, [9, 7], 0), DropReason::LeaseExpired);
    assert!(log.take_lines(&vm.gate).is_empty());
}

#[test]
fn flood_of_one_vm_is_forwarded_and_takes_no_record_from_another() {
    let (mut log, rules) = (TestLog::new(100), [set_log(allow_port(Ingress, 0))]);
    let (mut flooded, mut other) = (log.create_vm(&rules), log.create_vm(&rules));
    (1000..2000).for_each(|port| flooded.assert_forwarded(&Packet::create_udp(FAMILIES[0], Ingress, [port, 7], 0)));
    other.assert_forwarded(&Packet::create_udp(FAMILIES[0], Ingress, [9, 8], 0));
    let lines = log.take_lines(&other.gate);
    assert_eq!((lines.len(), lines[100].as_str()), (101, "New 8 Allow ingress-allow-0"));
}

#[test]
fn packet_is_logged_exactly_if_a_logged_rule_is_among_its_best_matches() {
    let mut logged_count = 0;
    for seed in 0..40 {
        let (mut generator, mut log) = (RuleGenerator::new(seed), TestLog::new(1_000_000));
        let mut vm = log.create_vm(&[]);
        vm.set_identity(Default::default());
        let mut rules = RuleSet::default();
        vm.gate.policies[0].1 = Arc::new(PolicyIndex::build(&rules));
        for _ in 0..10 {
            let mut patch = generator.generate_patch(&rules, 30);
            let edit_rule = |rule| Rule {
                is_logged: generator.random.random(),
                priority: generator.random.random_range(0..2),
                ..rule
            };
            patch.add = RuleSet::from_rules(patch.add.iter().map(edit_rule).collect()).unwrap();
            let delta = rules.patch_in_place(&patch).unwrap();
            vm.apply_delta(0, &Vec::from_iter(delta.removed.iter()), &Vec::from_iter(delta.added.iter()));
            let rule_list = Vec::from_iter(rules.iter());
            for _ in 0..50 {
                let (direction, header) = generator.generate_packet(&rule_list);
                if header.protocol != epochwall_policy::protocol::TCP {
                    continue;
                }
                vm.gate.connections = log.create_table();
                vm.publish_same_version();
                let mut frame = Vec::new();
                write_frame(&mut frame, [2; 6], &header, SYN);
                vm.send_frame(direction, &frame);
                let best = rules.find_match(direction, &header).map(|rule| (rule.priority, rule.action));
                let is_expected = |rule: &&Rule| {
                    rule.is_logged && rule.matches(direction, &header) && Some((rule.priority, rule.action)) == best
                };
                let expected: Vec<_> = rule_list.iter().filter(is_expected).collect();
                let records = log.receiver.take_records();
                assert_eq!(records.len(), expected.len().min(1), "seed {seed}: {header:?}");
                for record in records {
                    assert!(
                        expected.iter().any(|rule| record.rule == Some(RuleName::Id(rule.id.clone()))),
                        "seed {seed}"
                    );
                    assert_eq!(record.verdict == FlowVerdict::Drop, expected[0].action == Action::Deny);
                    logged_count += 1;
                }
            }
        }
    }
    assert!(logged_count > 1000, "{logged_count}");
}

#[test]
fn connection_is_reported_again_after_its_vm_has_logged_nothing() {
    let mut log = TestLog::new(100);
    let mut vm = log.create_vm(&[]);
    set_observed(&mut vm, true);
    vm.connect(FAMILIES[0], Ingress, [9, 22]);
    assert_eq!(log.take_lines(&vm.gate), ["New 22 WouldDrop -"]);
    [false, true].into_iter().for_each(|is_observed| set_observed(&mut vm, is_observed));
    assert_eq!(log.take_lines(&vm.gate), ["Existing 22 WouldDrop -"]);
    set_observed(&mut vm, false);

    // An edit of a policy replaces only its index.
    let rule = set_log(allow_port(Ingress, 22));
    let renamed_rule = Rule { id: create_id("renamed"), ..rule.clone() };
    for rules in [vec![rule.clone()], vec![], vec![rule], vec![renamed_rule]] {
        let expected = Vec::from_iter(rules.iter().map(|rule| format!("Existing 22 Allow {}", rule.id)));
        vm.gate.policies[0].1 = Arc::new(PolicyIndex::build(&RuleSet::from_rules(rules).unwrap()));
        vm.gate.version += 1;
        assert_eq!(log.take_lines(&vm.gate), expected);
    }
}

#[test]
fn each_connection_that_reuses_an_established_entry_has_one_record_and_one_hit() {
    for origin in [Ingress, Egress] {
        let (mut log, rules) = (TestLog::new(100), [set_log(allow_port(origin, 2049))]);
        let mut vm = log.create_vm(&rules);
        for number in [1u32 << 20, 2 << 20, 3 << 20] {
            let segment = Packet::create_tcp(FAMILIES[0], origin, [900, 2049], ACK);
            let set_numbers = |packet: Packet, sequence: u32| {
                packet.with_bytes(4, &sequence.to_be_bytes()).with_bytes(8, &(number + 1).to_be_bytes())
            };
            let syn = set_numbers(segment.with_flags(SYN), number);
            let answer = set_numbers(segment.to_reply().with_flags(SYN | ACK), number);
            let acknowledgement = set_numbers(segment, number + 1);
            [&syn, &syn, &answer, &answer, &acknowledgement, &answer]
                .into_iter()
                .for_each(|packet| vm.assert_forwarded(packet));
            assert_eq!(log.take_lines(&vm.gate), [format!("New 2049 Allow {}", rules[0].id)]);
        }
        let hits =
            vm.gate.connections.get_rule_hits(&create_id("policy"), &RuleSet::from_rules(rules.to_vec()).unwrap());
        assert_eq!(hits, [(rules[0].id.clone(), 3)]);
    }
}
