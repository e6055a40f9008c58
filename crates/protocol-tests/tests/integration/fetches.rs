//! How an agent obtains rule bodies, for announced versions and before a commit.

use az::SaturatingAs;
use epochwall_protocol::Revision;
use epochwall_protocol::content::Content;
use epochwall_protocol::messages::*;
use epochwall_protocol::timing::PREPARATION_TIMEOUT;

use crate::agent_fixture::*;

/// The gate is open at version 10, and version 11 is being fetched on link 0.
fn start_fetch() -> AgentFixture {
    let mut fixture = AgentFixture::open_gate();
    fixture.announce_version(POLICY, ContentSource::Body);
    assert_eq!(fixture.take_only_fetch(), (0, create_key(POLICY, Revision(11))));
    fixture
}

/// The gate is open at version 10, and the preparation at revision 11 has started its fetch on the link that
/// carries no updates.
fn start_preparation() -> AgentFixture {
    let mut fixture = AgentFixture::open_gate();
    let effect = fixture.append_effect(EffectKind::Prepare(vec![create_key(POLICY, Revision(11))]));
    fixture.send_effect(effect);
    assert_eq!(
        (&fixture.fetches[..], &fixture.get_report().preparing[..]),
        (&[(1, create_key(POLICY, Revision(11)))][..], &[Revision(11)][..])
    );
    fixture
}

fn refuse_fetch(fixture: &mut AgentFixture, revision: Revision) {
    fixture.receive(
        0,
        RelayToAgent::Body(Body { key: create_key(POLICY, revision), rules: None, revocations: Default::default() }),
    );
}

#[test]
fn fetch_moves_to_the_other_relay_only_if_its_own_refuses_it_or_answers_no_ping() {
    let mut fixture = start_fetch();
    fixture.run_for(4_000);
    assert_eq!(fixture.fetches, []);
    refuse_fetch(&mut fixture, Revision(11));
    fixture.run_for(50);
    assert_eq!(fixture.take_only_fetch().0, 1, "a relay may be cut off from the store nodes");

    let mut fixture = start_fetch();
    fixture.silent_links.insert(0);
    fixture.run_for(130);
    assert_eq!(fixture.take_only_fetch().0, 1);
}

#[test]
fn fetch_moves_at_once_when_its_link_closes() {
    let mut fixture = start_fetch();
    fixture.agent.handle_link_closed(0, fixture.now);
    fixture.poll();
    assert_eq!(fixture.take_only_fetch(), (1, create_key(POLICY, Revision(11))));
}

#[test]
fn refused_fetch_is_repeated_after_a_delay_or_at_once_for_a_newer_version() {
    let mut fixture = start_fetch();
    refuse_fetch(&mut fixture, Revision(11));
    assert_eq!(fixture.fetches, []);
    fixture.run_for(50);
    assert_eq!(fixture.take_only_fetch().1.revision, Revision(11));
    fixture.announce_version(POLICY, ContentSource::Body);
    refuse_fetch(&mut fixture, Revision(11));
    fixture.supply_rules(&[2]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![2])));
}

#[test]
fn later_body_than_the_fetched_one_decides_no_packet_until_it_is_announced() {
    let mut fixture = AgentFixture::open_gate();
    fixture.announce_version(POLICY, ContentSource::Body);
    fixture.answer_fetch(Revision(12), &[2, 3]);
    fixture.finish_build(&[2, 3]);
    assert_eq!(
        (fixture.get_gate("vm"), fixture.agent.get_applied_revision()),
        (Some((Revision(10), vec![1])), Revision(10))
    );
    fixture.edit_policy(&[], &[3]);
    assert_eq!(
        (fixture.get_gate("vm"), fixture.agent.get_applied_revision()),
        (Some((Revision(12), vec![2, 3])), Revision(12))
    );
    assert!(fixture.fetches.is_empty() && fixture.builds.is_empty());
}

#[test]
fn body_that_was_not_fetched_is_ignored() {
    let mut fixture = start_fetch();
    let key = BodyKey { token: [8; 16], ..create_key(POLICY, Revision(11)) };
    fixture.receive(
        0,
        RelayToAgent::Body(Body {
            key,
            rules: Some((Revision(11), Content::Rules(Default::default()))),
            revocations: Default::default(),
        }),
    );
    assert!(fixture.builds.is_empty());
}

#[test]
fn prepared_body_is_reported_once_indexed_and_enforced_by_its_commit_alone() {
    let mut fixture = start_preparation();
    fixture.answer_fetch(Revision(11), &[2]);
    assert_eq!(fixture.get_report().preparing, [11].map(Revision));
    fixture.finish_build(&[2]);
    assert_eq!((fixture.get_gate("vm"), fixture.get_report().preparing.len()), (Some((Revision(10), vec![1])), 0));
    fixture.announce_version(POLICY, ContentSource::Prepared(Revision(11)));
    assert_eq!(
        (fixture.get_gate("vm"), fixture.agent.get_applied_revision()),
        (Some((Revision(12), vec![2])), Revision(12))
    );
    assert!(fixture.fetches.is_empty() && fixture.builds.is_empty());
}

#[test]
fn prepared_attachment_needs_no_fetch_or_build_at_its_commit() {
    let mut fixture = AgentFixture::open_gate();
    let effect = fixture.append_effect(EffectKind::Prepare(vec![
        create_key("acme.db", Revision(12)),
        create_key(POLICY, Revision(10)),
    ]));
    fixture.send_effect(effect);
    fixture.answer_fetch(Revision(12), &[2]);
    fixture.finish_build(&[2]);
    fixture.place_vm("vm", &["acme.db", POLICY]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![2])));
}

#[test]
fn host_that_missed_or_could_not_fetch_a_preparation_builds_after_the_commit() {
    let mut refused = start_preparation();
    refused.fetches.clear();
    refuse_fetch(&mut refused, Revision(11));
    let mut substituted = start_preparation();
    substituted.answer_fetch(Revision(12), &[3]);
    for mut fixture in [AgentFixture::open_gate(), refused, substituted] {
        assert!(fixture.get_report().preparing.is_empty() && fixture.builds.is_empty());
        fixture.announce_version(POLICY, ContentSource::Prepared(Revision(11)));
        fixture.supply_rules(&[2]);
        assert_eq!(fixture.get_gate("vm"), Some((fixture.revision, vec![2])));
    }
}

#[test]
fn preparation_that_is_never_committed_expires() {
    let mut fixture = start_preparation();
    fixture.run_for(3 * PREPARATION_TIMEOUT.as_millis().saturating_as::<u64>());
    fixture.fetches.clear();
    fixture.run_for(20_000);
    assert!(fixture.get_report().preparing.is_empty() && fixture.fetches.is_empty());
}

#[test]
fn stalled_fetch_of_a_prepared_body_moves_quickly_once_a_gate_waits_for_it() {
    let mut fixture = start_preparation();
    fixture.fetches.clear();
    fixture.silent_links.insert(1);
    fixture.announce_version(POLICY, ContentSource::Prepared(Revision(11)));
    fixture.run_for(130);
    assert_eq!(fixture.fetches, [(0, create_key(POLICY, Revision(11)))]);
    fixture.answer_fetch(Revision(11), &[2]);
    fixture.finish_build(&[2]);
    assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![2])));
}

#[test]
fn fetch_of_a_prepared_body_moves_only_to_a_relay_that_answers_while_its_own_does_not() {
    for (silent_links, is_moved) in [(&[][..], false), (&[1], true), (&[0, 1], false)] {
        let mut fixture = start_preparation();
        fixture.fetches.clear();
        fixture.silent_links.extend(silent_links);
        fixture.run_for(if is_moved { 90 } else { 1_000 });
        assert_eq!(fixture.fetches, Vec::from_iter(is_moved.then(|| (0, create_key(POLICY, Revision(11))))));
    }
}

#[test]
fn successor_continues_a_preparation() {
    let mut successor = start_preparation().resume_successor();
    successor.finish_build(&[1]);
    successor.run_for(100);
    assert_eq!(successor.take_only_fetch().1, create_key(POLICY, Revision(11)));
    assert_eq!(successor.get_report().preparing, [11].map(Revision));
}
