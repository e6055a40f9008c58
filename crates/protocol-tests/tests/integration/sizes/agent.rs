//! An agent's work beside VMs that have many sets.

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, Reference};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::messages::*;

use super::count_allocated_bytes;
use crate::agent_fixture::*;
use crate::fixture::*;

const VMS: [&str; 4] = ["vm-0", "vm-1", "vm-2", "vm-3"];

pub(super) fn list_references(set_count: usize) -> Vec<(Id, Vec<Reference>)> {
    vec![(parse_id(POLICY), (0..set_count).map(|index| reference_set(&format!("acme.s{index:05}"))).collect())]
}

/// Places [`VMS`] under a policy that names `set_count` sets, and supplies every body.
fn load_vms(set_count: usize) -> AgentFixture {
    load_named_vms(&VMS, set_count, false)
}

/// Returns the policy that only `vm` has.
pub(super) fn name_own_policy(vm: &str) -> String {
    format!("acme.own-{vm}")
}

/// Describes `vms` with [`POLICY`], which names `set_count` sets. With `has_own_policies`, each also has a policy that names the
/// first set, so that no two gates share their sets.
pub(super) fn describe_vms(
    fixture: &mut AgentFixture,
    vms: &[&str],
    set_count: usize,
    has_own_policies: bool,
) -> RuleChanges {
    let mut changes = RuleChanges { references: list_references(set_count), ..RuleChanges::default() };
    for reference in &changes.references[0].1 {
        let body = BodyKey { id: DependencyId::Set(reference.get_id().clone()), revision: Revision(5), token: [7; 16] };
        changes.dependencies.push(Announcement { body, source: ContentSource::Body, revocations: Default::default() });
    }
    for vm in vms {
        let own_policy = name_own_policy(vm);
        let described = fixture.describe_vm(vm, &[POLICY, &own_policy][..=usize::from(has_own_policies)]);
        changes.vms.extend(described.vms);
        changes.dependencies.extend(described.dependencies);
        changes.references.extend(has_own_policies.then(|| (parse_id(&own_policy), list_references(1).remove(0).1)));
    }
    changes
}

/// Answers every fetch: a policy has the priority 1, and a set is empty.
pub(super) fn answer_fetches(fixture: &mut AgentFixture) {
    while let Some((link, key)) = fixture.fetches.pop() {
        let content = match key.id {
            DependencyId::Policy(_) => Content::Rules(build_rules([1])),
            _ => Content::Addresses(AddressSet::default()),
        };
        fixture.receive(
            link,
            RelayToAgent::Body(Body { rules: Some((key.revision, content)), key, revocations: Default::default() }),
        );
    }
}

pub(super) fn load_named_vms(vms: &[&str], set_count: usize, has_own_policies: bool) -> AgentFixture {
    let mut fixture = AgentFixture::open_session();
    let changes = describe_vms(&mut fixture, vms, set_count, has_own_policies);
    fixture.send_changes(changes);
    answer_fetches(&mut fixture);
    fixture.finish_builds();
    let mut turn_count = 0;
    while fixture.agent.get_next_deadline() <= fixture.now {
        turn_count += 1;
        assert!(turn_count <= 100 * vms.len(), "the timer is still due after {turn_count} turns");
        fixture.run_timer();
    }
    assert_eq!(fixture.gates.len(), vms.len());
    fixture
}

/// Returns an edit that adds `priority` to the policy, which then names `set_count` sets.
pub(super) fn append_reference_edit(fixture: &mut AgentFixture, priority: u32, set_count: usize) -> ChainedEffect {
    let mut chained = fixture.append_edit(POLICY, &[], &[priority]);
    let EffectKind::Rules(changes) = &mut std::sync::Arc::make_mut(&mut chained.effect).kind else { unreachable!() };
    changes.references = list_references(set_count);
    chained
}

#[test]
fn loading_sets_takes_linear_work() {
    let [small, large] = [500, 2_000].map(|set_count| count_allocated_bytes(|| drop(load_vms(set_count))));
    assert!(large < 5 * small, "{small} bytes for 500 sets, and {large} for 2,000");
}

#[test]
fn edit_of_a_vm_does_not_visit_the_sets_of_other_vms() {
    let [small, large] = [10, 1_000].map(|set_count| {
        let mut fixture = load_vms(set_count);
        fixture.place_vm("other", &["globex.web"]);
        fixture.supply_rules(&[2]);
        count_allocated_bytes(|| fixture.place_vm("other", &["globex.web"]))
    });
    assert!(large < 2 * small, "{small} bytes beside 10 sets, and {large} beside 1,000");
}

#[test]
fn backlog_of_reference_edits_rebuilds_each_gate_once() {
    let [single, backlog] = [1, 16].map(|edit_count| {
        let mut fixture = load_named_vms(&VMS, 1_000, true);
        let append_edit = |index: u32| append_reference_edit(&mut fixture, 2 + index, 999 - index as usize);
        let effects = (0..edit_count).map(append_edit).collect();
        let size_bytes = count_allocated_bytes(|| fixture.receive(0, RelayToAgent::Update(effects)));
        let expected_gate = Some((fixture.revision, Vec::from_iter(1..2 + edit_count)));
        assert!(VMS.iter().all(|vm| fixture.get_gate(vm) == expected_gate));
        size_bytes
    });
    assert!(backlog < 3 * single, "{single} bytes for one edit, and {backlog} for 16");
}

#[test]
fn change_that_a_partial_update_defers_is_not_reported_as_enforced() {
    let mut fixture = load_vms(100);
    let loaded_revision = fixture.revision;
    let effect = append_reference_edit(&mut fixture, 2, 99);
    fixture.agent.handle_partial_update(vec![effect], fixture.now);
    fixture.poll();
    assert_eq!(fixture.get_report().received, fixture.revision);
    assert_eq!(fixture.get_report().get_enforced_revision(), fixture.get_gate(VMS[0]).unwrap().0);
    fixture.run_timer();
    assert_eq!(fixture.get_gate(VMS[0]), Some((loaded_revision + 1, vec![1, 2])));
    assert_eq!(fixture.get_report().get_enforced_revision(), fixture.revision);
}
