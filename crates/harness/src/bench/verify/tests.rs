use std::sync::Arc;

use az::Az;
use epochwall_client::types::{AddressSetPatch, PolicyPatch};
use epochwall_policy::{Direction, Rule};

use super::ViolationKind::*;
use super::*;
use crate::bench::requests::create_vm_spec;
use crate::probe::ProbeReply;
use crate::workload::{Policy, Vm};

const FORWARDED: u8 = 0;
const DROPPED: u8 = 1;

fn parse_id(text: &str) -> Id {
    text.parse().unwrap()
}

fn create_write(request: Request, revision: Option<u64>, send_ms: u64, acknowledgement_ms: Option<u64>) -> WriteRecord {
    WriteRecord {
        event_index: send_ms.az::<usize>(),
        request: Arc::new(request),
        send_time: Duration::from_millis(send_ms),
        revision,
        epoch: Some(2),
        acknowledgement_time: acknowledgement_ms.map(Duration::from_millis),
    }
}

fn create_removal() -> Request {
    Request::PatchPolicy(parse_id("p"), PolicyPatch { remove: vec![parse_id("allow")], ..PolicyPatch::default() })
}

fn create_probe(host: &str, send_ms: u64, verdict: u8, epoch: u64, version: u64) -> ProbeRecord {
    ProbeRecord {
        vm: parse_id("vm"),
        host: parse_id(host),
        packet: Packet::create_default(),
        send_time: Duration::from_millis(send_ms),
        receive_time: Duration::from_millis(send_ms + 1),
        reply: ProbeReply { verdict, epoch, version },
        is_open_expected: None,
    }
}

fn create_vm() -> Vm {
    Vm {
        id: parse_id("vm"),
        tenant: parse_id("t"),
        host: parse_id("a"),
        policies: vec![parse_id("p")],
        addresses: Vec::new(),
    }
}

/// Judges a history of one VM whose one policy starts with a rule that allows all ingress.
fn verify(writes: Vec<WriteRecord>, probes: &[ProbeRecord]) -> Findings {
    let rules = RuleSet::from_rules(vec![Rule::new(parse_id("allow"), 1, Direction::Ingress, Action::Allow)]).unwrap();
    let workload =
        Workload { policies: vec![Policy { id: parse_id("p"), rules }], vms: vec![create_vm()], ..Workload::default() };
    verify_history(&workload, &History { writes, probes: probes.to_vec(), ..History::default() })
}

/// The rule is removed at revision 10 (acknowledged at 20 ms), and the VM is cut over to epoch 2 (at 40 ms).
fn find_violations(probes: &[ProbeRecord]) -> Vec<ViolationKind> {
    let cutover = create_write(Request::CutOver(parse_id("vm"), 2), Some(11), 30, Some(40));
    let writes = vec![create_write(create_removal(), Some(10), 10, Some(20)), cutover];
    verify(writes, probes).violation_counts.into_keys().collect()
}

#[test]
fn a_correct_history_has_no_violation() {
    let probes = [
        create_probe("a", 0, FORWARDED, 1, 5),
        create_probe("a", 15, FORWARDED, 1, 5),
        create_probe("a", 25, DROPPED, 1, 10),
        create_probe("a", 35, DROPPED, 0, 0),
        create_probe("b", 45, DROPPED, 2, 10),
    ];
    assert_eq!(find_violations(&probes), []);
}

#[test]
fn each_kind_of_violation_is_detected() {
    let expect_gate = |is_open, probe| ProbeRecord { is_open_expected: Some(is_open), ..probe };
    let cases = [
        (vec![create_probe("a", 25, FORWARDED, 1, 10)], WrongVerdict),
        (vec![create_probe("a", 0, DROPPED, 1, 5)], WrongVerdict),
        (vec![create_probe("a", 0, FORWARDED, 0, 0)], WrongVerdict),
        (vec![create_probe("a", 25, FORWARDED, 1, 5)], StaleVersion),
        (vec![create_probe("a", 12, DROPPED, 1, 10), create_probe("a", 15, FORWARDED, 1, 5)], VersionRegression),
        (vec![create_probe("a", 45, DROPPED, 1, 10)], StaleEpoch),
        (vec![create_probe("b", 32, DROPPED, 2, 10), create_probe("a", 35, DROPPED, 1, 10)], StaleEpoch),
        (vec![create_probe("a", 0, FORWARDED, 1, 5), create_probe("b", 5, FORWARDED, 1, 5)], WrongHost),
        (vec![expect_gate(false, create_probe("b", 25, DROPPED, 2, 10))], WrongHost),
        (vec![expect_gate(true, create_probe("a", 0, DROPPED, 0, 0))], ClosedGate),
    ];
    for (probes, expected) in cases {
        assert_eq!(find_violations(&probes), [expected], "{probes:?}");
    }
}

#[test]
fn an_open_gate_after_an_acknowledged_delete_is_stale() {
    let delete = create_write(Request::DeleteVm(parse_id("vm")), Some(10), 10, Some(20));
    let findings = verify(vec![delete], &[create_probe("a", 25, FORWARDED, 1, 5)]);
    assert_eq!(findings.violation_counts, [(StaleVersion, 1)].into());
}

#[test]
fn removing_a_rule_twice_means_that_the_first_removal_was_lost() {
    let writes = [10, 11].map(|revision| create_write(create_removal(), Some(revision), revision, Some(20)));
    assert_eq!(verify(writes.into(), &[]).violation_counts, [(LostChange, 1)].into());
}

#[test]
fn a_write_with_an_unknown_outcome_excuses_only_later_verdicts() {
    let probes = [create_probe("a", 0, DROPPED, 1, 5), create_probe("a", 25, DROPPED, 1, 10)];
    let findings = verify(vec![create_write(create_removal(), None, 10, None)], &probes);
    assert_eq!((findings.violation_counts, findings.unverified_probe_count), ([(WrongVerdict, 1)].into(), 1));
}

#[test]
fn changes_to_a_policy_must_commit_in_the_order_of_their_events() {
    let put = |(revision, send_ms)| {
        create_write(Request::PutPolicy(parse_id("p"), RuleSet::default()), Some(revision), send_ms, None)
    };
    assert_eq!(verify([(11, 2), (10, 1), (11, 3)].map(put).into(), &[]).violation_counts, [].into());
    assert_eq!(verify([(11, 1), (10, 2)].map(put).into(), &[]).violation_counts, [(CommitOrder, 1)].into());
}

fn create_rules(ids: &[&str]) -> RuleSet {
    RuleSet::from_rules(ids.iter().map(|id| Rule::new(parse_id(id), 1, Direction::Ingress, Action::Allow)).collect())
        .unwrap()
}

fn create_addition(id: &str) -> Request {
    Request::PatchPolicy(parse_id("p"), PolicyPatch { add: create_rules(&[id]), ..PolicyPatch::default() })
}

fn create_put(ids: &[&str]) -> Request {
    Request::PutPolicy(parse_id("p"), create_rules(ids))
}

/// Judges two pipelined writes, given in the order of their events, for both orders of sending.
#[track_caller]
fn assert_pipelined_findings(
    writes: [(Request, u64); 2],
    expected_violations: &[ViolationKind],
    expected_rule_ids: Option<&[&str]>,
) {
    let writes = writes.map(|(request, revision)| (Arc::new(request), revision));
    for send_times_ms in [[1, 2], [2, 1]] {
        let records = writes.iter().enumerate().map(|(event_index, (request, revision))| WriteRecord {
            event_index,
            request: request.clone(),
            ..create_write(create_removal(), Some(*revision), send_times_ms[event_index], Some(20))
        });
        let findings = verify(records.collect(), &[]);
        let violations = Vec::from_iter(findings.violation_counts.into_keys());
        assert_eq!(violations, expected_violations, "{writes:?} sent at {send_times_ms:?}");
        if let Some(ids) = expected_rule_ids {
            assert_eq!(findings.final_policies, [(parse_id("p"), create_rules(ids))]);
        }
    }
}

#[test]
fn a_put_that_changes_nothing_may_repeat_the_revision_of_a_pipelined_patch() {
    let ids = ["allow", "new"];
    assert_pipelined_findings([(create_addition("new"), 10), (create_put(&ids), 10)], &[], Some(&ids));
    assert_pipelined_findings([(create_removal(), 10), (create_put(&[]), 10)], &[], Some(&[]));
}

#[test]
fn a_write_that_changes_the_rules_must_not_repeat_a_revision() {
    let pairs = [
        [create_addition("new"), create_put(&["allow"])],
        [create_addition("new"), create_put(&["allow", "new", "other"])],
        [create_addition("new"), create_addition("other")],
        [create_addition("new"), create_addition("new")],
        [create_removal(), create_removal()],
        [create_put(&["allow", "new"]), create_addition("new")],
        [create_put(&[]), create_addition("new")],
        [create_put(&[]), create_removal()],
        [create_put(&["new"]), create_put(&["other"])],
    ];
    for pair in pairs {
        assert_pipelined_findings(pair.map(|request| (request, 10)), &[LostChange], None);
    }
}

#[test]
fn a_put_that_overtakes_a_pipelined_patch_is_detected() {
    let writes = [(create_addition("new"), 11), (create_put(&["allow", "new"]), 10)];
    assert_pipelined_findings(writes, &[LostChange, CommitOrder], None);
    // The PUT is a no-op at the initial revision, and the patch applies after it.
    assert_pipelined_findings([(create_addition("new"), 10), (create_put(&["allow"]), 5)], &[CommitOrder], None);
}

#[test]
fn verdicts_are_uncertain_from_the_first_unknown_write_that_was_sent() {
    let create_unknown =
        |(event_index, send_ms)| WriteRecord { event_index, ..create_write(create_removal(), None, send_ms, None) };
    let findings = verify([(0, 30), (1, 10)].map(create_unknown).into(), &[create_probe("a", 20, DROPPED, 1, 10)]);
    assert_eq!((findings.violation_counts, findings.unverified_probe_count), ([].into(), 1));
}

#[test]
fn a_write_with_an_unknown_outcome_excuses_only_revisions_that_it_can_precede() {
    // The second write repeats revision 10, which is correct only if the unknown write added rule "other" earlier.
    let count_lost_changes = |unknown_send_ms, acknowledgement_ms, probes: &[ProbeRecord]| {
        let writes = vec![
            create_write(create_addition("new"), Some(10), 1, acknowledgement_ms),
            create_write(create_put(&["allow", "new", "other"]), Some(10), 2, None),
            create_write(create_addition("other"), None, unknown_send_ms, None),
        ];
        verify(writes, probes).violation_counts.get(&LostChange).copied().unwrap_or(0)
    };
    assert_eq!(count_lost_changes(0, Some(20), &[]), 0);
    assert_eq!(count_lost_changes(30, None, &[create_probe("a", 20, FORWARDED, 1, 9)]), 0);
    assert_eq!(count_lost_changes(30, Some(20), &[]), 1);
    assert_eq!(count_lost_changes(30, None, &[create_probe("a", 20, FORWARDED, 1, 10)]), 1);
}

/// Judges one probe after `requests`, which have the revisions from 10 on. The VM's policy allows `reference`, and the fleet
/// policy denies the set "blocked".
fn judge_reference(reference: &Reference, requests: Vec<Request>, verdict: u8, version: u64) -> Vec<ViolationKind> {
    let create_policy = |id, action, reference| {
        let rule =
            Rule { source_reference: Some(reference), ..Rule::new(parse_id("r"), 1, Direction::Ingress, action) };
        Policy { id: parse_id(id), rules: RuleSet::from_rules(vec![rule]).unwrap() }
    };
    let workload = Workload {
        policies: vec![
            create_policy("p", Action::Allow, reference.clone()),
            create_policy("fleet", Action::Deny, Reference::Set(parse_id("blocked"))),
        ],
        fleet_policies: vec![parse_id("fleet")],
        vms: vec![create_vm()],
        ..Workload::default()
    };
    let writes = requests
        .into_iter()
        .zip(10..)
        .map(|(request, revision)| create_write(request, Some(revision), revision, Some(20)));
    let history = History {
        writes: writes.collect(),
        probes: vec![create_probe("a", 25, verdict, 1, version)],
        ..History::default()
    };
    verify_history(&workload, &history).violation_counts.into_keys().collect()
}

#[test]
fn verdicts_and_versions_follow_sets_and_fleet_policies() {
    let patch = AddressSetPatch {
        add: vec![Packet::create_default().header.source.into()],
        remove: Vec::new(),
        ..Default::default()
    };
    let judge = |sets: &[&str], verdict, version| {
        let requests = sets.iter().map(|set| Request::PatchAddressSet(parse_id(set), patch.clone()));
        judge_reference(&Reference::Set(parse_id("s")), requests.collect(), verdict, version)
    };
    assert_eq!(judge(&["s"], FORWARDED, 10), []);
    assert_eq!(judge(&["s"], DROPPED, 10), [WrongVerdict]);
    assert_eq!(judge(&["s"], DROPPED, 5), [StaleVersion]);
    assert_eq!(judge(&["s", "blocked"], DROPPED, 11), []);
    assert_eq!(judge(&["s", "blocked"], FORWARDED, 11), [WrongVerdict]);
    assert_eq!(judge(&["s", "blocked"], FORWARDED, 10), [StaleVersion]);
}

#[test]
fn verdicts_and_versions_follow_the_groups_of_the_own_tenant() {
    let addresses = [Packet::create_default().header.source.into()];
    let put =
        |vm, tenant| Request::PutVm(parse_id(vm), create_vm_spec(&parse_id(tenant), &[parse_id("g")], &addresses));
    let delete = |vm| Request::DeleteVm(parse_id(vm));
    let judge =
        |requests, verdict, version| judge_reference(&Reference::Group(parse_id("g")), requests, verdict, version);
    assert_eq!(judge(vec![put("a", "t")], FORWARDED, 10), []);
    assert_eq!(judge(vec![put("a", "t")], DROPPED, 5), [StaleVersion]);
    assert_eq!(judge(vec![put("a", "other")], DROPPED, 5), []);
    assert_eq!(judge(vec![put("a", "t"), delete("a")], FORWARDED, 10), [StaleVersion]);
    assert_eq!(judge(vec![put("a", "t"), delete("a")], FORWARDED, 11), [WrongVerdict]);
    assert_eq!(judge(vec![put("a", "t"), put("b", "t"), delete("a")], FORWARDED, 10), []);
}
