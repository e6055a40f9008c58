//! What a host is sent for an edit of any size, in bytes, and who may read a delta.

use std::net::Ipv4Addr;

use epochwall_encoding::{decode, encode};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressSet, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::content::Content;
use epochwall_protocol::messages::*;
use epochwall_state::command::Command;

use crate::agent_fixture::*;
use crate::fixture::*;
use crate::leader_fixture::*;

const LARGE_POLICY: &str = "acme.db";

/// Returns the key that announces the result of `command`.
fn commit_write(fixture: &mut LeaderFixture, command: Command) -> BodyKey {
    fixture.commit(command);
    let EffectKind::Rules(changes) = &fixture.deliveries.last().unwrap().effect.kind else { panic!("expected rules") };
    changes.dependencies[0].body.clone()
}

/// Returns the answer and its size in bytes, unless it is a refusal.
fn fetch(fixture: &mut LeaderFixture, key: &BodyKey) -> Option<(RelayToAgent, usize)> {
    fixture.send(PRIMARY, RelayToStore::Fetch(key.clone()));
    let StoreToRelay::Body { is_found, message, .. } = fixture.body_jobs.pop().unwrap().build_message() else {
        panic!("expected a body")
    };
    assert_eq!(epochwall_relay_core::is_body_found(&message), is_found);
    is_found.then(|| (decode(&message).unwrap(), message.len()))
}

fn fetch_content(fixture: &mut LeaderFixture, key: &BodyKey) -> (Content, usize) {
    let Some((RelayToAgent::Body(body), size_bytes)) = fetch(fixture, key) else { panic!("expected a whole body") };
    (body.rules.unwrap().1, size_bytes)
}

/// Returns the sizes in bytes of the delta and of the whole body.
fn measure_delta(fixture: &mut LeaderFixture, base: &BodyKey, key: &BodyKey) -> (usize, usize) {
    let ((base_content, _), (content, whole_bytes)) = (fetch_content(fixture, base), fetch_content(fixture, key));
    let Some((RelayToAgent::Delta(body), delta_bytes)) = fetch(fixture, &key.derive_delta_key(base)) else {
        panic!("expected a delta")
    };
    assert_eq!(base_content.apply_packed_delta(&body.rules.unwrap().1), Some(content));
    (delta_bytes, whole_bytes)
}

#[test]
fn edit_of_one_rule_takes_few_bytes_in_a_policy_of_any_size() {
    for rule_count in [10, 20_000] {
        let mut fixture = LeaderFixture::new();
        fixture.commit(put_policy(LARGE_POLICY, 0..rule_count));
        fixture.commit(put_policy(LARGE_POLICY, 0..=rule_count));
        let effect = fixture.deliveries.last().unwrap().effect.clone();
        let size_bytes = encode(&RelayToAgent::Update(vec![ChainedEffect { previous: effect.revision, effect }])).len();
        assert!(size_bytes <= 80, "{size_bytes} bytes for {rule_count} rules");
    }
}

#[test]
fn replacement_of_a_tenth_of_the_rules_takes_under_an_eighth_of_the_bytes() {
    let mut fixture = LeaderFixture::new();
    let base = commit_write(&mut fixture, put_policy(LARGE_POLICY, 10_000..30_000));
    let priorities = (10_000..30_000).map(|priority| priority + if priority % 10 == 0 { 20_000 } else { 0 });
    let key = commit_write(&mut fixture, put_policy(LARGE_POLICY, priorities));
    let (delta_bytes, whole_bytes) = measure_delta(&mut fixture, &base, &key);
    assert!(100 * delta_bytes <= 12 * whole_bytes, "{delta_bytes} of {whole_bytes} bytes");
}

#[test]
fn refresh_of_a_block_list_takes_two_bytes_for_each_edited_prefix() {
    let put_block_list = |start: u32| {
        let create_prefix = |number: u32| IpNet::V4(Ipv4Addr::from_bits(number.wrapping_mul(0x9e37_79b9)).into());
        let addresses = AddressSet::from_iter((start..start + 175_000).map(create_prefix));
        Command::PutAddressSet { id: parse_id("acme.blocked"), addresses }
    };
    let mut fixture = LeaderFixture::new();
    fixture.commit(put_set("acme.blocked", []));
    fixture.commit(put_referrer(LARGE_POLICY, [reference_set("acme.blocked")]));
    let [base, key] = [0, 12_500].map(|start| commit_write(&mut fixture, put_block_list(start)));
    let (delta_bytes, _) = measure_delta(&mut fixture, &base, &key);
    assert!(delta_bytes <= 2 * 25_000 + 200, "{delta_bytes} bytes");
}

#[test]
fn delta_spans_several_versions_and_a_rewrite_is_sent_whole() {
    let mut fixture = LeaderFixture::new();
    let [first, _, third, rewrite] =
        [0, 100, 200, 5_000].map(|start| commit_write(&mut fixture, put_policy(LARGE_POLICY, start..start + 2_000)));
    let (delta_bytes, whole_bytes) = measure_delta(&mut fixture, &first, &third);
    assert!(delta_bytes < whole_bytes / 5);
    let (content, _) = fetch_content(&mut fixture, &rewrite.derive_delta_key(&third));
    assert_eq!(content, Content::Rules(build_rules(5_000..7_000)));
}

#[test]
fn delta_needs_the_tokens_of_both_of_its_versions() {
    let mut fixture = LeaderFixture::new();
    let other = commit_write(&mut fixture, put_policy("acme.web", 0..2_000));
    let [base, key] = [0, 1].map(|start| commit_write(&mut fixture, put_policy(LARGE_POLICY, start..2_000)));
    assert!(fetch(&mut fixture, &key.derive_delta_key(&base)).is_some());
    let guess_key = |key: &BodyKey| BodyKey { token: [1; 16], ..key.clone() };
    let pairs = [(&key, &guess_key(&base)), (&guess_key(&key), &base), (&key, &key), (&key, &other), (&base, &key)];
    for (index, (key, base)) in pairs.into_iter().enumerate() {
        assert!(fetch(&mut fixture, &key.derive_delta_key(base)).is_none(), "pair {index}");
    }
}

fn create_delta_key(revision: Revision) -> BodyKey {
    create_key(POLICY, revision).derive_delta_key(&create_key(POLICY, Revision(11)))
}

/// The gate is open at version 11, which has the priorities 0 to 599.
fn open_large_gate() -> AgentFixture {
    let mut fixture = AgentFixture::open_gate();
    fixture.announce_version(POLICY, ContentSource::Body);
    fixture.supply_rules(&Vec::from_iter(0..600));
    fixture
}

fn answer_with_delta(fixture: &mut AgentFixture, base: RuleSet, rules: RuleSet) {
    let (link, key) = fixture.take_only_fetch();
    let rules = Content::Rules(base).pack_delta(&Content::Rules(rules)).map(|delta| (Revision(11), delta));
    fixture.receive(link, RelayToAgent::Delta(Body { key, rules, revocations: Default::default() }));
}

fn refuse_fetch(fixture: &mut AgentFixture) {
    let (link, key) = fixture.take_only_fetch();
    fixture.receive(link, decode(&encode_refusal(&key)).unwrap());
}

#[test]
fn delta_that_does_not_fit_is_replaced_by_the_whole_body() {
    for other_base in [0..601, 1..601] {
        let mut fixture = open_large_gate();
        fixture.announce_version(POLICY, ContentSource::Body);
        assert_eq!(fixture.fetches[0].1, create_delta_key(Revision(12)));
        answer_with_delta(&mut fixture, build_rules(other_base), build_rules(2..600));
        assert_eq!((&fixture.fetches[0].1, fixture.builds.len()), (&create_key(POLICY, Revision(12)), 0));
        fixture.supply_rules(&[2]);
        assert_eq!(fixture.get_gate("vm"), Some((Revision(12), vec![2])));
    }
}

#[test]
fn prepared_delta_applies_to_the_version_from_which_it_was_requested() {
    let mut fixture = open_large_gate();
    let effect = fixture.append_effect(EffectKind::Prepare(vec![create_key(POLICY, Revision(12))]));
    fixture.send_effect(effect);
    fixture.edit_policy(&[], &[700]);
    answer_with_delta(&mut fixture, build_rules(0..600), build_rules(5..605));
    fixture.finish_build(&Vec::from_iter(5..605));
    assert_eq!(fixture.get_gate("vm").unwrap().1, Vec::from_iter((0..600).chain([700])));
}

#[test]
fn refused_delta_of_an_upload_is_fetched_whole_only_before_the_commit() {
    for (is_committed, expected_key) in
        [(false, create_key(POLICY, Revision(12))), (true, create_delta_key(Revision(13)))]
    {
        let mut fixture = open_large_gate();
        let effect = fixture.append_effect(EffectKind::Prepare(vec![create_key(POLICY, Revision(12))]));
        fixture.send_effect(effect);
        if is_committed {
            fixture.announce_version(POLICY, ContentSource::Prepared(Revision(12)));
        }
        refuse_fetch(&mut fixture);
        assert_eq!(fixture.take_only_fetch().1, expected_key);
    }
}
