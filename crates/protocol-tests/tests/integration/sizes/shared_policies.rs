//! The VMs of a host share one object for each policy, so an agent's work follows what has changed, and not the VMs.

use std::sync::Arc;

use epochwall_address_set::AddressDelta;
use epochwall_agent_core::AgentAction;
use epochwall_protocol::content::{Delta, DependencyId, Edit};
use epochwall_protocol::messages::{GrantState, *};
use epochwall_protocol::{Epoch, Revision};

use super::agent::{answer_fetches, append_reference_edit, describe_vms, load_named_vms};
use super::count_allocated_bytes;
use crate::agent_fixture::*;
use crate::fixture::*;

fn call_with_vms<T>(vm_count: usize, function: impl FnOnce(&[&str]) -> T) -> T {
    let ids = Vec::from_iter((0..vm_count).map(|index| format!("vm-{index:03}")));
    function(&Vec::from_iter(ids.iter().map(String::as_str)))
}

fn append_set_edit(fixture: &mut AgentFixture) -> ChainedEffect {
    let version = fixture.revision + 1;
    let delta = Delta::Addresses(AddressDelta { removed: vec![], added: vec!["192.0.2.1/32".parse().unwrap()] });
    let body = BodyKey { id: DependencyId::Set(parse_id("acme.s00001")), revision: version, token: [7; 16] };
    let source = ContentSource::Edit(Arc::new(Edit { base: Revision(5), version, delta }));
    let dependencies = vec![Announcement { body, source, revocations: Default::default() }];
    fixture.append_effect(EffectKind::Rules(RuleChanges { dependencies, ..RuleChanges::default() }))
}

#[test]
fn edit_of_a_policy_or_a_set_allocates_nothing_for_a_vm() {
    for is_set in [false, true] {
        let [few, many] = [2, 300].map(|vm_count| {
            let mut fixture = call_with_vms(vm_count, |vms| load_named_vms(vms, 3, true));
            let effect = if is_set { append_set_edit(&mut fixture) } else { fixture.append_edit(POLICY, &[], &[2]) };
            let message = RelayToAgent::Update(vec![effect]);
            let size_bytes = count_allocated_bytes(|| fixture.agent.handle_relay_message(0, message, fixture.now));
            let Some(AgentAction::ReplaceIndexes(replacements)) = fixture.agent.poll_action() else { panic!() };
            assert_eq!(Vec::from_iter(replacements.iter().map(|replacement| replacement.vms.len())), [vm_count]);
            size_bytes
        });
        assert!(many < few + 298, "{few} bytes for 2 VMs, and {many} for 300; is_set: {is_set}");
    }
}

#[test]
fn edit_in_place_leaves_the_gate_of_a_lagging_vm_alone() {
    let mut fixture = call_with_vms(3, |vms| load_named_vms(vms, 3, false));
    fixture.place_vm("vm-001", &[POLICY, "acme.extra"]);
    let edit = append_set_edit(&mut fixture);
    fixture.send_effect(edit);
    fixture.edit_policy(&[], &[2]);
    let (old_gate, new_gate) = (Some((Revision(10), vec![1])), Some((Revision(13), vec![1, 2])));
    assert_eq!(["vm-000", "vm-001"].map(|vm| fixture.get_gate(vm)), [new_gate.clone(), old_gate]);
    assert_eq!((&fixture.get_report().lagging[..], fixture.replacement_count), (&[Revision(11)..=Revision(13)][..], 4));
    answer_fetches(&mut fixture);
    fixture.finish_builds();
    assert_eq!((fixture.get_gate("vm-001"), fixture.whole_gates["vm-001"].sets.count_members()), (new_gate, 1));
    fixture.edit_policy(&[], &[3]);
    assert!(fixture.gates.values().all(|gate| *gate == (Revision(14), vec![1, 2, 3])));
}

#[test]
fn policy_that_only_an_old_version_has_kept_is_not_reused() {
    let mut fixture = call_with_vms(1, |vms| load_named_vms(vms, 3, false));
    fixture.place_vm("vm-000", &["acme.extra"]);
    fixture.fetches.clear();
    // The policy has lost its references while this host had no use for it, and returns as a prepared body.
    let key = create_key(POLICY, Revision(7));
    let preparation = fixture.append_effect(EffectKind::Prepare(vec![key.clone()]));
    fixture.send_effect(preparation);
    answer_fetches(&mut fixture);
    fixture.finish_builds();
    let mut changes = fixture.describe_vm("vm-001", &[POLICY]);
    changes.dependencies[0].body.revision = Revision(12);
    changes.dependencies[0].source = ContentSource::Prepared(key.revision);
    fixture.send_changes(changes);
    assert_eq!(fixture.whole_gates["vm-001"].sets.iter().len(), 0);
}

#[test]
fn handoff_that_precedes_its_version_opens_the_gate_at_the_edit() {
    let (mut fixture, vm, source) = (AgentFixture::open_gate(), parse_id("incoming"), parse_id(HOSTS[1]));
    let mut changes = fixture.describe_vm(vm.as_str(), &[POLICY]);
    let (grants, epoch) = (&mut changes.vms[0].1.grants, Epoch(9));
    grants[0].peer = Some(Peer { host: source.clone(), handoff_address: "peer:7400".to_owned() });
    grants.push(GrantView { epoch, state: GrantState::Staged, peer: None });
    fixture.send_changes(changes);
    let handoff = Handoff { history: 1, vm, epoch, version: fixture.revision + 1, caveats: Default::default() };
    fixture.agent.handle_handoff(7, &source, &handoff, fixture.now);
    fixture.poll();
    assert_eq!(fixture.get_gate("incoming"), None);
    fixture.edit_policy(&[], &[2]);
    assert_eq!(fixture.get_gate("incoming"), Some((handoff.version, vec![1, 2])));
}

#[test]
fn work_of_loading_is_not_the_product_of_the_sets_and_the_vms() {
    let measure_load = |vm_count, set_count| {
        count_allocated_bytes(|| drop(call_with_vms(vm_count, |vms| load_named_vms(vms, set_count, false))))
    };
    let (sum, both) = (measure_load(1, 1_000) + measure_load(500, 1), measure_load(500, 1_000));
    assert!(both < sum + sum / 4, "{both} bytes for 500 VMs with 1,000 sets, and {sum} for each alone");
}

#[test]
fn gates_with_the_same_policies_share_their_sets() {
    let mut fixture = call_with_vms(80, |vms| load_named_vms(vms, 1_000, false));
    let effect = append_reference_edit(&mut fixture, 2, 999);
    fixture.send_effect(effect);
    assert_eq!(fixture.get_report().get_enforced_revision(), fixture.revision);
    fixture.place_vm("vm-later", &[POLICY]);
    let first_sets = &fixture.whole_gates["vm-000"].sets;
    assert_eq!((first_sets.iter().len(), fixture.whole_gates.len()), (999, 81));
    assert!(fixture.whole_gates.values().all(|gate| gate.sets.get_id() == first_sets.get_id()));
}

#[test]
fn event_allocates_nothing_for_a_vm_that_waits_for_its_rules() {
    let [few, many] = [2, 300].map(|vm_count| {
        let mut fixture = AgentFixture::open_session();
        let changes = call_with_vms(vm_count, |vms| describe_vms(&mut fixture, vms, 3, false));
        fixture.send_changes(changes);
        count_allocated_bytes(|| {
            fixture.agent.handle_timeout(fixture.now);
            fixture.agent.handle_relay_message(0, RelayToAgent::Pong(Default::default()), fixture.now);
        })
    });
    assert_eq!(few, many);
}

#[test]
fn work_of_loading_policies_does_not_grow_with_their_owners() {
    let [one, many] = [1, 200].map(|owner_count| {
        let (mut fixture, mut changes) = (AgentFixture::open_session(), RuleChanges::default());
        for index in 0..200 {
            let policies = Vec::from_iter((0..10).map(|number| format!("t{}.p{index}-{number}", index % owner_count)));
            let policies = Vec::from_iter(policies.iter().map(String::as_str));
            let described = fixture.describe_vm(&format!("vm-{index:03}"), &policies);
            changes.vms.extend(described.vms);
            changes.dependencies.extend(described.dependencies);
        }
        let size_bytes = count_allocated_bytes(|| {
            fixture.send_changes(changes);
            answer_fetches(&mut fixture);
            fixture.finish_builds();
        });
        assert_eq!(fixture.gates.len(), 200);
        size_bytes
    });
    assert!(many < 2 * one, "{one} bytes with one owner, and {many} with 200");
}
