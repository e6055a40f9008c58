//! How an agent follows its chain of effects, what it reports, and its copy of a policy while that is being indexed.

use std::sync::Arc;

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_agent_core::AgentAction;
use epochwall_policy::Reference;
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::messages::{GrantState, *};
use epochwall_protocol::{Epoch, Revision};

use crate::agent_fixture::*;
use crate::fixture::*;

#[test]
fn rules_include_every_edit_before_and_after_the_timer() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    fixture.edit_policy(&[], &[3]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![1, 2, 3])));
    assert_eq!(fixture.get_priorities(), Some(vec![1, 2, 3]));
    fixture.run_timer();
    assert_eq!(fixture.get_priorities(), Some(vec![1, 2, 3]));
    assert!(fixture.fetches.is_empty() && fixture.builds.is_empty());
}

#[test]
fn handoff_carries_the_version_of_the_last_edit() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    let mut changes = fixture.describe_vm("vm", &[POLICY]);
    let target = Peer { host: parse_id(HOSTS[1]), handoff_address: "target:7400".to_owned() };
    changes.vms[0].1.spec_version = Revision(10);
    changes.vms[0].1.grants.push(GrantView { epoch: Epoch(12), state: GrantState::Staged, peer: Some(target) });
    fixture.send_changes(changes);
    fixture.agent.handle_peer_contacted(&parse_id("vm"), Epoch(12), fixture.now);
    fixture.agent.handle_peer_version(&parse_id("vm"), Epoch(12), Some(Revision(12)));
    fixture.agent.release_for_cutover(&parse_id("vm"), Epoch(12), fixture.now).unwrap();
    let version = std::iter::from_fn(|| fixture.agent.poll_action()).find_map(|action| match action {
        AgentAction::SendHandoff { handoff, .. } => Some(handoff.version),
        _ => None,
    });
    assert_eq!(version, Some(Revision(11)));
}

#[test]
fn successor_resumes_with_the_deferred_edits() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    let mut successor = fixture.resume_successor();
    successor.finish_build(&[1, 2]);
    assert_eq!(successor.get_gate("vm"), Some((Revision(11), vec![1, 2])));
}

#[test]
fn build_starts_from_the_deferred_edits_without_a_fetch() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3]);
    fixture.edit_policy(&[2], &[]);
    fixture.finish_build(&[1, 3]);
    assert_eq!((fixture.get_gate("vm"), fixture.fetches.len()), (Some((Revision(12), vec![1, 3])), 0));
}

#[test]
fn rebuilt_index_catches_up_with_edits_that_were_deferred_during_the_rebuild() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3, 4, 5]);
    assert!(fixture.builds.is_empty(), "the rebuild waits for the timer");
    fixture.run_timer();
    fixture.edit_policy(&[], &[6]);
    fixture.finish_build(&[1, 2, 3, 4, 5]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![1, 2, 3, 4, 5, 6])));
    assert!(fixture.fetches.is_empty() && fixture.builds.is_empty());
}

#[test]
fn rebuild_does_not_wait_for_the_timer_after_many_changed_rules() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &Vec::from_iter(2..1_000));
    assert!(fixture.builds.is_empty());
    fixture.edit_policy(&[], &Vec::from_iter(1_000..=2_000));
    fixture.finish_build(&Vec::from_iter(1..=2_000));
}

#[test]
fn more_edits_than_the_buffer_holds_need_no_fetch() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2, 3, 4, 5, 6]);
    (7..=1_100).for_each(|priority| fixture.edit_policy(&[], &[priority]));
    fixture.run_timer();
    assert_eq!((fixture.get_priorities(), fixture.fetches.len()), (Some((1..=1_100).collect()), 0));
}

#[test]
fn edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[1]);
    fixture.edit_policy(&[], &[2]);
    assert_eq!(fixture.get_priorities(), None);
    let successor = fixture.resume_successor();
    assert!(successor.builds.is_empty() && successor.get_gate("vm").is_none());
    fixture.run_timer();
    fixture.answer_fetch(Revision(12), &[1, 2, 3]);
    fixture.finish_build(&[1, 2, 3]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![1, 2, 3])));
}

#[test]
fn edit_that_fits_neither_is_not_reported_until_the_policy_is_fetched_and_indexed() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[7], &[]);
    fixture.answer_fetch(Revision(11), &[2]);
    assert_eq!(
        (fixture.get_gate("vm"), fixture.agent.get_applied_revision()),
        (Some((Revision(10), vec![1])), Revision(10))
    );
    fixture.finish_build(&[2]);
    assert_eq!(
        (fixture.get_gate("vm"), fixture.agent.get_applied_revision()),
        (Some((Revision(11), vec![2])), Revision(11))
    );
}

#[test]
fn rules_include_the_edits_before_a_replacement_that_is_being_fetched() {
    let mut fixture = AgentFixture::open_gate();
    fixture.edit_policy(&[], &[2]);
    fixture.announce_version(POLICY, ContentSource::Body);
    assert_eq!(fixture.get_priorities(), Some(vec![1, 2]));
}

/// The first build ends while the agent has no rules, and a successor process could not reopen a gate without them.
#[test]
fn gate_opens_after_its_policy_is_dropped_and_announced_again_during_its_build() {
    let mut fixture = AgentFixture::start_build();
    fixture.send_changes(RuleChanges { removed_vms: vec![parse_id("vm")], ..RuleChanges::default() });
    fixture.place_vm("vm", &[POLICY]);
    fixture.edit_policy(&[], &[2]);
    fixture.finish_build(&[1]);
    assert_eq!(fixture.get_gate("vm"), None);
    fixture.answer_fetch(Revision(10), &[1]);
    fixture.finish_build(&[1, 2]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(13), vec![1, 2])));
}

/// The heavy tenant's VMs sort first, and its builds never end.
#[test]
fn large_builds_of_one_tenant_delay_no_attachment_or_new_vm_of_another() {
    let mut fixture = AgentFixture::open_gate();
    let heavy_policies = ["heavy.a", "heavy.b", "heavy.c"];
    for policy in heavy_policies {
        fixture.place_vm(&format!("a-{policy}"), &[policy]);
        fixture.supply_rules(&[1]);
    }
    for policy in heavy_policies {
        fixture.announce_version(policy, ContentSource::Body);
        fixture.answer_fetch(fixture.revision, &Vec::from_iter(1..=30_000));
    }
    assert!(!std::mem::take(&mut fixture.builds).is_empty(), "the heavy tenant makes progress");
    for (vm, policy, rule_count) in [("vm", "acme.extra", 1), ("new-0", "other.web", 2), ("new-1", "other.db", 30_000)]
    {
        let priorities = Vec::from_iter(1..=rule_count);
        fixture.place_vm(vm, &[policy]);
        fixture.supply_rules(&priorities);
        assert_eq!(fixture.get_gate(vm), Some((fixture.revision, priorities)), "{vm}");
    }
}

#[test]
fn effect_that_overtakes_its_predecessor_waits_for_it_and_a_repeat_changes_nothing() {
    let mut fixture = AgentFixture::open_gate();
    let [first, second, third] = [2, 3, 4].map(|priority| fixture.append_edit(POLICY, &[], &[priority]));
    fixture.receive(1, RelayToAgent::Update(vec![third.clone(), second.clone()]));
    assert_eq!((fixture.get_gate("vm"), fixture.get_report().received), (Some((Revision(10), vec![1])), Revision(10)));
    fixture.send_effect(first.clone());
    fixture.receive(1, RelayToAgent::Update(vec![first, second, third]));
    assert_eq!(
        (fixture.get_gate("vm"), fixture.get_report().received),
        (Some((Revision(13), vec![1, 2, 3, 4])), Revision(13))
    );
    assert_eq!(fixture.replacement_count, 1, "only the last edit of a burst reaches the datapath");
}

#[test]
fn effect_of_another_history_or_era_is_ignored() {
    for (history, era) in [(2, 0), (1, 1)] {
        let mut fixture = AgentFixture::open_gate();
        let mut chained = fixture.append_edit(POLICY, &[], &[2]);
        chained.effect = Arc::new(Effect { history, era, ..Effect::clone(&chained.effect) });
        fixture.send_effect(chained);
        assert_eq!(
            (fixture.get_gate("vm"), fixture.get_report().received),
            (Some((Revision(10), vec![1])), Revision(10))
        );
    }
}

#[test]
fn whole_state_closes_the_gates_that_it_omits_unless_it_is_late() {
    let mut fixture = AgentFixture::open_gate();
    let late_state = fixture.create_state(RuleChanges::default());
    fixture.edit_policy(&[], &[2]);
    fixture.send_effect(late_state);
    assert!(fixture.get_gate("vm").is_some());
    fixture.revision += 5;
    fixture.send_state(RuleChanges::default());
    assert_eq!((fixture.get_gate("vm"), fixture.get_report().received), (None, Revision(16)));
}

#[test]
fn report_excludes_exactly_the_changes_of_a_vm_that_lacks_an_index() {
    let mut fixture = AgentFixture::open_gate();
    fixture.place_vm("slow-vm", &[POLICY, "acme.large"]);
    fixture.supply_rules(&[7]);
    fixture.place_vm("other-vm", &["other.web"]);
    fixture.supply_rules(&[1]);
    fixture.announce_version("acme.large", ContentSource::Body);
    let unrelated_edit = fixture.append_edit("other.web", &[], &[2]);
    fixture.send_effect(unrelated_edit);
    fixture.edit_policy(&[], &[2]);
    assert_eq!(
        (fixture.get_report().received, &fixture.get_report().lagging[..]),
        (Revision(15), &[Revision(13)..=Revision(13), Revision(15)..=Revision(15)][..])
    );
    let gates = ["vm", "slow-vm", "other-vm"].map(|vm| fixture.get_gate(vm).unwrap());
    assert_eq!(gates, [(Revision(15), vec![1, 2]), (Revision(11), vec![1]), (Revision(14), vec![1, 2])]);
    fixture.answer_fetch(Revision(13), &[8]);
    fixture.finish_build(&[8]);
    assert_eq!(
        (fixture.get_gate("slow-vm"), fixture.get_report().lagging.len()),
        (Some((Revision(15), vec![1, 2])), 0)
    );
}

#[test]
fn lagging_gate_advances_to_a_superseded_version_once_that_is_indexed() {
    let mut fixture = AgentFixture::open_gate();
    fixture.announce_version(POLICY, ContentSource::Body);
    fixture.answer_fetch(Revision(11), &[2]);
    fixture.announce_version(POLICY, ContentSource::Body);
    fixture.finish_build(&[2]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(11), vec![2])));
    assert_eq!(fixture.get_report().lagging, [Revision(12)..=Revision(12)]);
}

#[test]
fn report_lists_a_settled_vm_while_the_host_has_no_lease() {
    let mut fixture = AgentFixture::open_gate();
    fixture.reports.clear();
    fixture.now += 2 * LEASE;
    fixture.run_timer();
    assert_eq!(Vec::from_iter(fixture.reports[0].2.statuses.iter().map(|status| status.is_open)), [false]);
    fixture.run_for(5_000);
    assert!(fixture.agent.has_lease(fixture.now) && fixture.get_report().statuses.is_empty());
}

#[test]
fn report_joins_many_lagging_ranges_without_dropping_a_change() {
    let mut fixture = AgentFixture::open_gate();
    let mut revisions = Vec::new();
    for _ in 0..100 {
        fixture.announce_version(POLICY, ContentSource::Body);
        revisions.push(fixture.revision);
        fixture.send_changes(RuleChanges::default());
    }
    let lagging = &fixture.get_report().lagging;
    assert_eq!(lagging.len(), 64);
    assert!(revisions.iter().all(|revision| lagging.iter().any(|range| range.contains(revision))));
}

#[test]
fn routine_update_is_answered_on_its_own_link_and_news_on_every_link() {
    let mut fixture = AgentFixture::open_gate();
    let sequence = fixture.get_report().sequence;
    let take_reports = |fixture: &mut AgentFixture| {
        let reports = fixture.reports.drain(..).map(|(link, count, report)| (link, count, report.sequence - sequence));
        std::collections::BTreeSet::from_iter(reports)
    };
    fixture.reports.clear();
    let edit = fixture.append_edit(POLICY, &[], &[2]);
    fixture.receive(1, RelayToAgent::Update(vec![edit]));
    assert_eq!(take_reports(&mut fixture), [(1, 1, 0)].into());
    fixture.announce_version(POLICY, ContentSource::Body);
    assert_eq!(take_reports(&mut fixture), [(0, 3, 1), (1, 1, 1)].into());
}

#[test]
fn lease_is_renewed_while_every_relay_is_silent() {
    let mut fixture = AgentFixture::open_gate();
    fixture.silent_links.extend(0..100);
    fixture.run_for(30_000);
    assert!(fixture.agent.has_lease(fixture.now) && fixture.agent.get_dropped_vm_time().is_zero());
}

const SET: &str = "acme.clients";

fn announce_set(revision: Revision, source: ContentSource) -> Announcement {
    Announcement {
        body: BodyKey { id: DependencyId::Set(parse_id(SET)), ..create_key(SET, revision) },
        source,
        revocations: Default::default(),
    }
}

/// The gate of `vm` is open, with [`POLICY`] and the empty [`SET`], both at version 10.
fn open_gate_with_set() -> AgentFixture {
    let mut fixture = AgentFixture::open_session();
    let mut changes = fixture.describe_vm("vm", &[POLICY]);
    changes.references.push((parse_id(POLICY), vec![Reference::Set(parse_id(SET))]));
    changes.dependencies.push(announce_set(Revision(10), ContentSource::Body));
    fixture.send_changes(changes);
    while let Some((link, key)) = fixture.fetches.pop() {
        let content = match key.id {
            DependencyId::Policy(_) => Content::Rules(build_rules([1])),
            _ => Content::Addresses(AddressSet::default()),
        };
        fixture.receive(
            link,
            RelayToAgent::Body(Body { key, rules: Some((Revision(10), content)), revocations: Default::default() }),
        );
    }
    fixture.finish_build(&[1]);
    fixture
}

/// Adds an edit of version `base` of [`SET`] to `chained`.
fn add_set_edit(mut chained: ChainedEffect, base: Revision) -> ChainedEffect {
    let Effect { revision, kind: EffectKind::Rules(changes), .. } = Arc::get_mut(&mut chained.effect).unwrap() else {
        panic!("expected EffectKind::Rules")
    };
    let delta = AddressDelta { removed: vec![], added: vec![format!("192.0.2.{revision}/32").parse().unwrap()] };
    let edit = Edit { base, version: *revision, delta: Delta::Addresses(delta) };
    changes.dependencies.insert(0, announce_set(*revision, ContentSource::Edit(Arc::new(edit))));
    chained
}

#[test]
fn set_and_policy_edits_reach_a_settled_gate_in_one_replacement_action() {
    let mut fixture = open_gate_with_set();
    let mut effects =
        Vec::from([10, 11].map(|base| add_set_edit(fixture.append_edit(POLICY, &[], &[base]), Revision(base.into()))));
    effects.push(fixture.append_edit(POLICY, &[], &[12]));
    fixture.agent.handle_relay_message(0, RelayToAgent::Update(effects), fixture.now);
    let mut batches = Vec::new();
    while let Some(action) = fixture.agent.poll_action() {
        assert!(!matches!(action, AgentAction::SetGates { .. }), "the gate was rebuilt");
        if let AgentAction::ReplaceIndexes(batch) = action {
            batches.push(Vec::from_iter(
                batch.iter().map(|replacement| (replacement.dependency.clone(), replacement.version)),
            ));
        }
    }
    let (set, policy) = (DependencyId::Set(parse_id(SET)), DependencyId::Policy(parse_id(POLICY)));
    assert_eq!(batches, [[(set, Revision(12)), (policy, Revision(13))]]);
}

#[test]
fn edits_of_a_set_that_many_policies_name_are_coalesced_and_reach_every_gate() {
    const VM_COUNT: usize = 100;
    const POLICIES_PER_VM: usize = 15;
    const EDIT_COUNT: usize = 16;
    let mut fixture = open_gate_with_set();
    for vm_index in 0..VM_COUNT {
        let policies = Vec::from_iter((0..POLICIES_PER_VM).map(|index| format!("acme.p{vm_index}-{index}")));
        let mut changes =
            fixture.describe_vm(&format!("vm-{vm_index}"), &Vec::from_iter(policies.iter().map(String::as_str)));
        changes.references.extend(policies.iter().map(|id| (parse_id(id), vec![Reference::Set(parse_id(SET))])));
        changes.dependencies.push(announce_set(Revision(10), ContentSource::Body));
        fixture.send_changes(changes);
        while let Some((link, key)) = fixture.fetches.pop() {
            let rules = Some((key.revision, Content::Rules(build_rules([1]))));
            fixture.receive(link, RelayToAgent::Body(Body { key, rules, revocations: Default::default() }));
            fixture.finish_builds();
        }
    }
    let mut base = Revision(10);
    for _ in 0..2 {
        let mut append_edit = |_| {
            let effect = fixture.append_effect(EffectKind::Rules(RuleChanges::default()));
            add_set_edit(effect, std::mem::replace(&mut base, fixture.revision))
        };
        let effects = Vec::from_iter((0..EDIT_COUNT).map(&mut append_edit));
        let previous_sets = fixture.whole_gates["vm"].sets.get_id();
        fixture.receive(0, RelayToAgent::Update(effects));
        fixture.run_timer();
        // Replacements in place keep the fixture's copy of the sets.
        assert_ne!(fixture.whole_gates["vm"].sets.get_id(), previous_sets, "each edit visited every policy");
        assert_eq!(fixture.gates.values().filter(|(version, _)| *version == base).count(), VM_COUNT + 1);
        assert_eq!(fixture.get_report().get_enforced_revision(), base);
    }
}

#[test]
fn set_edit_waits_for_the_unindexed_policy_of_the_same_effect() {
    let mut fixture = open_gate_with_set();
    let effect = add_set_edit(fixture.append_edit(POLICY, &[1], &[2]), Revision(10));
    fixture.send_effect(effect);
    assert_eq!((fixture.get_gate("vm"), fixture.replacement_count), (Some((Revision(10), vec![1])), 0));
    fixture.finish_build(&[2]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(11), vec![2])));
    let effect = add_set_edit(fixture.append_effect(EffectKind::Rules(RuleChanges::default())), Revision(11));
    fixture.send_effect(effect);
    assert_eq!((fixture.get_gate("vm"), fixture.replacement_count), (Some((Revision(12), vec![2])), 1));
}
