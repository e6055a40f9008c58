//! A session that only lost entries knew, when the store does not stop for it.

use std::sync::Arc;

use epochwall_protocol::lineage::{Continuity, Lineage};
use epochwall_protocol::{Revision, SessionId};

use super::*;
use crate::agent_fixture::AgentFixture;

#[test]
fn a_lost_session_does_not_end_the_session_that_has_reused_its_id() {
    let mut world = World::start();
    let position = world.get_state().get_position();
    let session = SessionKey { history: position.history, id: world.get_state().get_session_id(0).unwrap() };
    world.send_event(9, HostEvent::Attached { host: parse_id(HOSTS[0]), is_primary: false });
    let (sequence, lagging, preparing, statuses, dropped_vm_ms) = Default::default();
    let report = Report {
        session,
        sequence,
        era: 5,
        received: Revision(9),
        lagging,
        preparing,
        statuses,
        dropped_vm_ms,
        feature_level: Default::default(),
        description: Default::default(),
        migration_outcomes: Default::default(),
    };
    world.send_event(9, HostEvent::Report(report));
    for (slot, expected_session) in [(9, Some(session.id)), (0, None)] {
        world.send_event(slot, HostEvent::End(session));
        world.run_for(LEASE / 10);
        assert_eq!(world.get_state().get_session_id(0), expected_session, "slot {slot}");
    }
}

#[test]
fn an_unlisted_host_that_is_not_believed_is_told_that_it_has_no_session() {
    let mut world = World::start();
    world.run_for(Duration::from_secs(30));
    let session = SessionKey { history: world.get_state().history, id: SessionId(4) };
    world.send_event(9, HostEvent::Attached { host: parse_id("old"), is_primary: true });
    let (sequence, lagging, preparing, statuses, dropped_vm_ms) = Default::default();
    let report = Report {
        session,
        sequence,
        era: 5,
        received: Revision(9),
        lagging,
        preparing,
        statuses,
        dropped_vm_ms,
        feature_level: Default::default(),
        description: Default::default(),
        migration_outcomes: Default::default(),
    };
    world.send_event(9, HostEvent::Report(report));
    let is_empty_state = |Delivery { effect, targets, .. }: &Delivery| {
        matches!(&effect.kind, EffectKind::Host(state) if state.session.is_none()) && targets[0].0 == 9
    };
    let mut actions = std::iter::from_fn(|| world.node.poll_action(world.now));
    assert!(actions.any(|action| {
        matches!(action, StoreAction::SendToRelay(_, StoreToRelay::Deliver(batch)) if batch.iter().any(is_empty_state))
    }));
}

#[test]
fn a_log_of_a_lower_era_that_lacks_the_host_ends_its_session_only_after_its_lease() {
    let mut fixture = AgentFixture::open_session();
    let mut later_state = Effect::clone(&fixture.create_state(RuleChanges::default()).effect);
    let EffectKind::Host(state) = &mut later_state.kind else { unreachable!() };
    state.lineage.record_term(Term(5 * TERMS_PER_ERA), later_state.revision);
    later_state.era = 5;
    fixture.send_effect(ChainedEffect { previous: Revision::ZERO, effect: Arc::new(later_state) });

    let state = HostState { session: None, rules: RuleChanges::default(), lineage: Lineage::default() };
    let effect =
        Arc::new(Effect { history: 1, era: 0, revision: Revision(3), kind: EffectKind::Host(Box::new(state)) });
    fixture.send_effect(ChainedEffect { previous: Revision::ZERO, effect: effect.clone() });
    assert!(fixture.agent.has_session());
    fixture.now = fixture.agent.get_lease_deadline();
    assert!(fixture.agent.has_session() && !fixture.agent.has_lease(fixture.now));
    fixture.send_effect(ChainedEffect { previous: Revision::ZERO, effect });
    assert!(!fixture.agent.has_session());
}

#[test]
fn an_agent_enters_only_an_era_that_contains_its_position() {
    for (lost_entry_count, expected_era) in [(0, 5), (1, 0)] {
        let mut fixture = AgentFixture::open_session();
        let era_end = fixture.revision - lost_entry_count;
        fixture.revision += 10;
        let mut effect = Effect { era: 5, ..Effect::clone(&fixture.create_state(RuleChanges::default()).effect) };
        let EffectKind::Host(state) = &mut effect.kind else { unreachable!() };
        state.lineage.record_term(Term(5 * TERMS_PER_ERA), era_end);
        state.lineage.continuity = Continuity::Recovered;
        fixture.send_effect(ChainedEffect { previous: Revision::ZERO, effect: Arc::new(effect) });
        assert_eq!(fixture.agent.get_position().map(|position| position.era), Some(expected_era));
    }
}
