//! An agent's work in one event, when many VMs have many sets, and no two gates have the same policies.

use std::time::Duration;

use epochwall_address_set::AddressSet;
use epochwall_agent_core::TransferAdmission;
use epochwall_policy::Id;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::messages::{GrantState, *};
use epochwall_protocol::{Epoch, Revision};

use super::agent::{append_reference_edit, list_references, load_named_vms, name_own_policy};
use super::count_allocated_bytes;
use crate::agent_fixture::*;
use crate::fixture::*;

const SET_COUNT: usize = 1_000;

fn load_vms(vm_count: usize) -> AgentFixture {
    let ids = Vec::from_iter((0..vm_count).map(|index| format!("vm-{index:03}")));
    load_named_vms(&Vec::from_iter(ids.iter().map(String::as_str)), SET_COUNT, true)
}

/// Returns the views of the VMs of `load_vms`, as of the next revision.
fn describe_views(fixture: &mut AgentFixture, vm_count: usize) -> Vec<(Id, VmView)> {
    let describe_view = |vm: String| fixture.describe_vm(&vm, &[POLICY, &name_own_policy(&vm)]).vms.remove(0);
    (0..vm_count).map(|index| format!("vm-{index:03}")).map(describe_view).collect()
}

/// Adds `priority` to the policy, and removes one more set from it.
fn remove_reference(fixture: &mut AgentFixture, priority: u32) {
    let effect = append_reference_edit(fixture, priority, SET_COUNT - priority as usize);
    fixture.send_effect(effect);
}

#[track_caller]
fn assert_report_is_true(fixture: &AgentFixture) {
    let enforced = fixture.get_report().get_enforced_revision();
    assert!(fixture.gates.values().all(|(version, _)| *version >= enforced), "a gate is older than {enforced}");
}

/// Runs the timer until the agent enforces the current revision.
#[track_caller]
fn finish_update(fixture: &mut AgentFixture) {
    for _ in 0..100 {
        assert_report_is_true(fixture);
        if fixture.get_report().get_enforced_revision() == fixture.revision {
            return;
        }
        assert!(fixture.agent.get_next_deadline() <= fixture.now);
        fixture.run_timer();
    }
    panic!("the update did not end");
}

#[test]
fn work_of_a_reference_edit_in_one_event_does_not_grow_with_the_vms() {
    let [few, many] = [10, 80].map(|vm_count| {
        let mut fixture = load_vms(vm_count);
        let size_bytes = count_allocated_bytes(|| remove_reference(&mut fixture, 2));
        assert_eq!(fixture.get_report().received, fixture.revision);
        finish_update(&mut fixture);
        assert_eq!(fixture.gates.len(), vm_count);
        size_bytes
    });
    assert!(many < 2 * few, "{few} bytes for 10 VMs, and {many} for 80");
}

#[test]
fn work_of_a_new_set_in_one_event_does_not_grow_with_the_vms() {
    let [few, many] = [10, 80].map(|vm_count| {
        let mut fixture = load_vms(vm_count);
        let mut effect = append_reference_edit(&mut fixture, 2, SET_COUNT + 1);
        let EffectKind::Rules(changes) = &mut std::sync::Arc::make_mut(&mut effect.effect).kind else { unreachable!() };
        let id = DependencyId::Set(parse_id(&format!("acme.s{SET_COUNT:05}")));
        let body = BodyKey { id, revision: Revision(5), token: [7; 16] };
        changes.dependencies.push(Announcement { body, source: ContentSource::Body, revocations: Default::default() });
        fixture.send_effect(effect);
        (0..vm_count).for_each(|_| fixture.run_timer());
        let (link, key) = fixture.take_only_fetch();
        let body = Body {
            key,
            rules: Some((Revision(5), Content::Addresses(AddressSet::default()))),
            revocations: Default::default(),
        };
        let size_bytes = count_allocated_bytes(|| fixture.receive(link, RelayToAgent::Body(body)));
        finish_update(&mut fixture);
        assert_eq!(fixture.gates.len(), vm_count);
        size_bytes
    });
    assert!(many < 2 * few, "{few} bytes for 10 VMs, and {many} for 80");
}

#[test]
fn edit_reaches_every_staged_vm_in_one_event_without_a_new_gate() {
    for is_source in [true, false] {
        let mut fixture = load_staged_vms(80, is_source);
        fixture.edit_policy(&[], &[2]);
        assert_eq!(fixture.get_report().get_enforced_revision(), fixture.revision);
        assert_eq!(fixture.replacement_count, if is_source { 80 } else { 0 });
        let staged_version = fixture.agent.get_staged_version(&parse_id("vm-040"), Epoch(STAGED_EPOCH));
        assert_eq!(staged_version, (!is_source).then_some(fixture.revision));
    }
}

#[test]
fn work_of_a_bulk_edit_in_one_event_does_not_grow_with_the_sets_of_its_vms() {
    let [few, many] = [10, 80].map(|vm_count| {
        let mut fixture = load_vms(vm_count);
        let vms = describe_views(&mut fixture, vm_count);
        let changes = RuleChanges { vms, references: list_references(SET_COUNT - 1), ..RuleChanges::default() };
        let size_bytes = count_allocated_bytes(|| fixture.send_changes(changes));
        finish_update(&mut fixture);
        assert_eq!(fixture.gates.len(), vm_count);
        size_bytes
    });
    assert!(many < 2 * few, "{few} bytes for 10 VMs, and {many} for 80");
}

#[test]
fn vm_that_gains_many_sets_in_a_longer_update_is_reported_as_lagging_until_its_turn() {
    // With 2 sets, the first effect gives the VM a rule version at once, and the last defers its gate.
    [2, 102].into_iter().for_each(check_vm_that_gains_many_sets);
}

fn check_vm_that_gains_many_sets(first_set_count: u32) {
    let (mut fixture, policy) = (load_vms(80), "acme.small");
    fixture.place_vm("vm-040-small", &[policy]);
    fixture.supply_rules(&[1]);
    let append_small_edit = |fixture: &mut AgentFixture, priority: u32, set_count: u32| {
        let mut chained = fixture.append_edit(policy, &[], &[priority]);
        let EffectKind::Rules(changes) = &mut std::sync::Arc::make_mut(&mut chained.effect).kind else {
            unreachable!()
        };
        let references = (0..set_count).map(|index| reference_set(&format!("acme.s{index:05}")));
        changes.references = vec![(parse_id(policy), references.collect())];
        chained
    };
    let effects = vec![
        append_small_edit(&mut fixture, 2, first_set_count),
        append_reference_edit(&mut fixture, 2, SET_COUNT - 1),
        append_small_edit(&mut fixture, 3, 103),
    ];
    let first_revision = effects[0].effect.revision;
    fixture.receive(0, RelayToAgent::Update(effects));
    assert!(fixture.get_gate("vm-040-small").unwrap().0 < first_revision);
    assert!(fixture.get_report().get_enforced_revision() < first_revision);
}

#[test]
fn work_of_a_reference_edit_in_one_event_does_not_grow_with_the_closed_gates() {
    let [few, many] = [10, 80].map(|vm_count| {
        let mut fixture = AgentFixture::open_session();
        let mut changes = fixture.describe_vm("vm", &[POLICY]);
        let view = changes.vms[0].1.clone();
        changes.vms = (0..vm_count).map(|index| (parse_id(&format!("vm-{index:03}")), view.clone())).collect();
        changes.references = list_references(SET_COUNT);
        fixture.send_changes(changes);
        count_allocated_bytes(|| remove_reference(&mut fixture, 2))
    });
    assert!(many < 2 * few, "{few} bytes for 10 VMs, and {many} for 80");
}

#[test]
fn successor_opens_every_gate_without_a_timer() {
    let mut successor = load_vms(80).resume_successor();
    successor.finish_builds();
    assert_eq!(successor.gates.len(), 80);
}

#[test]
fn continuous_reference_edits_starve_no_vm_and_block_no_takeover() {
    let mut fixture = load_vms(80);
    let loaded_revision = fixture.revision;
    for priority in 2..22 {
        remove_reference(&mut fixture, priority);
        assert_report_is_true(&fixture);
    }
    assert!((loaded_revision + 10..fixture.revision).contains(&fixture.get_report().get_enforced_revision()));
    assert!(fixture.agent.is_resumable());
}

#[test]
fn gates_that_wait_for_their_turn_close_before_a_floor_ends_the_lease() {
    let mut fixture = load_vms(200);
    remove_reference(&mut fixture, 2);
    fixture.raise_floor();
    let mut lowest_gate_count = usize::MAX;
    for _ in 0..30 {
        fixture.now += Duration::from_millis(500);
        fixture.run_timer();
        assert!(fixture.agent.has_lease(fixture.now));
        assert_report_is_true(&fixture);
        lowest_gate_count = lowest_gate_count.min(fixture.gates.len());
    }
    assert!(lowest_gate_count < 200);
    assert_eq!(fixture.gates.len(), 200);
}

#[test]
fn loading_vms_takes_linear_work() {
    let [small, large] = [500, 2_000].map(|vm_count| {
        let mut fixture = AgentFixture::open_gate();
        let mut changes = fixture.describe_vm("vm", &[POLICY]);
        let ids = Vec::from_iter((0..vm_count).map(|index| parse_id(&format!("vm-{index:04}"))));
        changes.vms = ids.iter().map(|id| (id.clone(), changes.vms[0].1.clone())).collect();
        count_allocated_bytes(|| {
            fixture.send_changes(changes);
            assert_eq!(fixture.gates.len(), vm_count + 1);
            fixture.send_changes(RuleChanges { removed_vms: ids, ..RuleChanges::default() });
            assert_eq!(fixture.gates.len(), 1);
        })
    });
    assert!(large < 5 * small, "{small} bytes for 500 VMs, and {large} for 2,000");
}

#[test]
fn work_of_a_policy_that_gains_its_sets_in_one_event_does_not_grow_with_the_vms() {
    let [few, many] = [10, 80].map(|vm_count| {
        let mut fixture = load_vms(vm_count);
        // This VM keeps the sets in use.
        let mut changes = fixture.describe_vm("other", &["acme.other"]);
        changes.references = vec![(parse_id("acme.other"), list_references(SET_COUNT).remove(0).1)];
        fixture.send_changes(changes);
        fixture.supply_rules(&[1]);
        let effect = append_reference_edit(&mut fixture, 2, 10);
        fixture.send_effect(effect);
        (0..vm_count).for_each(|_| fixture.run_timer());
        let effect = append_reference_edit(&mut fixture, 3, SET_COUNT);
        let size_bytes = count_allocated_bytes(|| fixture.send_effect(effect));
        (0..vm_count).for_each(|_| fixture.run_timer());
        assert_eq!(fixture.get_report().get_enforced_revision(), fixture.revision);
        assert_eq!(fixture.gates.values().filter(|(version, _)| *version == fixture.revision).count(), vm_count);
        size_bytes
    });
    assert!(many < 2 * few, "{few} bytes for 10 VMs, and {many} for 80");
}

const STAGED_EPOCH: u64 = 9;

/// Returns views that give the VMs of `load_vms` a staged migration, from this host if `is_source`, and otherwise to it.
fn describe_staged_views(fixture: &mut AgentFixture, vm_count: usize, is_source: bool) -> RuleChanges {
    let mut vms = describe_views(fixture, vm_count);
    for (_, view) in &mut vms {
        let peer = Peer { host: parse_id(HOSTS[1]), handoff_address: "peer:7400".to_owned() };
        view.grants.push(GrantView { epoch: Epoch(STAGED_EPOCH), state: GrantState::Staged, peer: None });
        view.grants[usize::from(is_source)].peer = Some(peer);
    }
    RuleChanges { vms, ..RuleChanges::default() }
}

/// Like `remove_reference`, and gives the own policies of the first `vm_count` VMs the same sets.
fn edit_references(fixture: &mut AgentFixture, priority: u32, vm_count: usize) {
    let mut effect = append_reference_edit(fixture, priority, SET_COUNT - priority as usize);
    let EffectKind::Rules(changes) = &mut std::sync::Arc::make_mut(&mut effect.effect).kind else { unreachable!() };
    let references = changes.references[0].1.clone();
    let policies = (0..vm_count).map(|index| parse_id(&name_own_policy(&format!("vm-{index:03}"))));
    changes.references.extend(policies.map(|policy| (policy, references.clone())));
    fixture.send_effect(effect);
}

fn load_staged_vms(vm_count: usize, is_source: bool) -> AgentFixture {
    let mut fixture = load_vms(vm_count);
    let changes = describe_staged_views(&mut fixture, vm_count, is_source);
    fixture.send_changes(changes);
    finish_update(&mut fixture);
    assert_eq!(fixture.gates.len(), if is_source { vm_count } else { 0 });
    fixture
}

#[track_caller]
fn assert_staged_work_is_bounded(target_view_bytes: usize, send_change: impl Fn(&mut AgentFixture, usize, bool)) {
    for is_source in [true, false] {
        let [few, many] = [10, 80].map(|vm_count| {
            let mut fixture = load_staged_vms(vm_count, is_source);
            let size_bytes = count_allocated_bytes(|| send_change(&mut fixture, vm_count, is_source));
            finish_update(&mut fixture);
            size_bytes
        });
        let limit = 2 * few + if is_source { 0 } else { target_view_bytes };
        assert!(many < limit, "{few} bytes for 10 staged VMs, and {many} for 80; is_source: {is_source}");
    }
}

#[test]
fn work_of_a_reference_edit_in_one_event_does_not_grow_with_the_migrations() {
    assert_staged_work_is_bounded(0, |fixture, _, _| remove_reference(fixture, 2));
}

#[test]
fn work_of_a_bulk_edit_in_one_event_does_not_grow_with_the_migrations() {
    // A target builds no gate, so the new views are most of its work. The sets of one VM would take about 200 bytes each.
    assert_staged_work_is_bounded(80 * 4 * SET_COUNT, |fixture, vm_count, is_source| {
        let changes = describe_staged_views(fixture, vm_count, is_source);
        fixture.send_changes(RuleChanges { references: list_references(SET_COUNT - 1), ..changes });
    });
}

#[test]
fn target_defers_its_staged_vms_after_a_takeover() {
    let mut fixture = load_staged_vms(80, false);
    let mut successor = fixture.resume_successor();
    successor.finish_builds();
    assert_eq!(successor.agent.get_staged_version(&parse_id("vm-079"), Epoch(STAGED_EPOCH)), Some(Revision(11)));
    // A staged VM has no gate, so only a policy of its own makes its next version costly.
    fixture.agent = successor.agent;
    edit_references(&mut fixture, 2, 80);
    assert!(fixture.agent.get_next_deadline() <= fixture.now, "no VM is deferred");
    finish_update(&mut fixture);
}

#[test]
fn release_closes_a_deferred_gate_in_the_same_event() {
    let mut fixture = load_staged_vms(80, true);
    remove_reference(&mut fixture, 2);
    // The middle one is not among the next VMs to be updated.
    let deferred_vms = Vec::from_iter(fixture.gates.iter().filter(|(_, gate)| gate.0 < fixture.revision));
    let (vm, version) = (deferred_vms[35].0.clone(), deferred_vms[35].1.0);
    fixture.agent.handle_peer_version(&vm, Epoch(STAGED_EPOCH), Some(version));
    fixture.agent.release_for_cutover(&vm, Epoch(STAGED_EPOCH), fixture.now).unwrap();
    fixture.poll();
    assert!(!fixture.gates.contains_key(&vm));
    assert_report_is_true(&fixture);
}

#[test]
fn handoff_opens_a_deferred_gate_in_the_same_event() {
    for index in [0, 40, 79] {
        let mut fixture = load_staged_vms(80, false);
        edit_references(&mut fixture, 2, 80);
        let (vm, version) = (parse_id(&format!("vm-{index:03}")), fixture.revision);
        let handoff =
            Handoff { history: 1, vm: vm.clone(), epoch: Epoch(STAGED_EPOCH), version, caveats: Default::default() };
        let admission = fixture.agent.handle_handoff(7, &parse_id(HOSTS[1]), &handoff, fixture.now);
        assert_eq!(admission, TransferAdmission::Accepted);
        fixture.poll();
        assert_eq!(fixture.get_gate(vm.as_str()), Some((version, vec![1, 2])));
    }
}

/// Stages one VM of `tenant` on this host, and returns the most events for which it lacks an edit of the shared policy.
/// Each edit also changes the own policies of `edited_vm_count` other VMs.
fn count_events_until_staged_version(mut fixture: AgentFixture, tenant: &str, edited_vm_count: usize) -> usize {
    let id = parse_id("vm-040-incoming");
    let mut view = fixture.describe_vm(id.as_str(), &[POLICY]).vms.remove(0).1;
    view.tenant = parse_id(tenant);
    view.grants[0].peer = Some(Peer { host: parse_id(HOSTS[1]), handoff_address: "peer:7400".to_owned() });
    view.grants.push(GrantView { epoch: Epoch(STAGED_EPOCH), state: GrantState::Staged, peer: None });
    let mut effect = append_reference_edit(&mut fixture, 2, SET_COUNT - 2);
    let EffectKind::Rules(changes) = &mut std::sync::Arc::make_mut(&mut effect.effect).kind else { unreachable!() };
    changes.vms.push((id.clone(), view));
    fixture.send_effect(effect);
    let mut versions = Vec::new();
    for priority in 3..33 {
        edit_references(&mut fixture, priority, edited_vm_count);
        assert_report_is_true(&fixture);
        versions.push(fixture.agent.get_staged_version(&id, Epoch(STAGED_EPOCH)).unwrap());
    }
    assert!(fixture.get_report().get_enforced_revision() + 25 > fixture.revision, "another VM is starved");
    versions.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap()
}

#[test]
fn incoming_vm_does_not_wait_for_running_vms() {
    assert_eq!(count_events_until_staged_version(load_vms(80), "acme", 0), 1);
}

#[test]
fn incoming_vm_waits_one_turn_for_the_incoming_vms_of_another_tenant() {
    for tenant in ["aaa", "globex"] {
        let event_count = count_events_until_staged_version(load_staged_vms(80, false), tenant, 80);
        assert!(event_count <= 2, "{tenant} waited for {event_count} events");
        let event_count = count_events_until_own_version(tenant, None);
        assert!(event_count <= 2, "{tenant} waited for {event_count} events with a policy of its own");
    }
}

#[test]
fn incoming_vm_does_not_wait_for_the_incoming_vms_that_share_its_policy() {
    assert_eq!(count_events_until_staged_version(load_staged_vms(80, false), "acme", 0), 1);
}

#[test]
fn incoming_vm_waits_one_turn_for_the_incoming_vms_of_its_own_tenant() {
    let event_count = count_events_until_staged_version(load_staged_vms(80, false), "acme", 80);
    assert!(event_count <= 2, "the VM waited for {event_count} events");
}

/// Returns the most events for which one of 80 staged VMs lacks an edit, while each edit changes every VM's own policy.
/// That VM belongs to `tenant`, and the others to `acme`.
fn count_events_until_own_version(tenant: &str, waiting_release_epoch: Option<u64>) -> usize {
    let (mut fixture, id) = (load_staged_vms(80, false), parse_id("vm-040"));
    let mut changes = describe_staged_views(&mut fixture, 80, false);
    changes.vms[40].1.tenant = parse_id(tenant);
    fixture.send_changes(changes);
    finish_update(&mut fixture);
    waiting_release_epoch.into_iter().for_each(|epoch| fixture.agent.handle_waiting_release(&id, Epoch(epoch)));
    let mut versions = Vec::new();
    for priority in 2..42 {
        edit_references(&mut fixture, priority, 80);
        assert_report_is_true(&fixture);
        versions.push(fixture.agent.get_staged_version(&id, Epoch(STAGED_EPOCH)).unwrap());
    }
    assert!(fixture.get_report().get_enforced_revision() + 25 > fixture.revision, "another VM is starved");
    versions.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap()
}

#[test]
fn incoming_vm_whose_release_waits_precedes_the_incoming_vms_of_its_own_tenant() {
    let [awaited, other_epoch, unawaited] =
        [Some(STAGED_EPOCH), Some(STAGED_EPOCH - 2), None].map(|epoch| count_events_until_own_version("acme", epoch));
    assert!(awaited <= 2, "the VM waited for {awaited} events");
    assert!(unawaited >= 8 && other_epoch == unawaited, "{unawaited} and {other_epoch} events without a release");
}
