//! The effects that every voter derives, and the rule bodies that it serves.

use az::Az;
use epochwall_policy::{MAX_PATCHED_RULES, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{GrantState, *};
use epochwall_protocol::timing::APPLY_WAIT_TIMEOUT;
use epochwall_state::PolicyWrite;
use epochwall_state::command::{BulkVm, Command};
use epochwall_store_core::{BodyCatalog, StoreAction};

use crate::fixture::*;
use crate::leader_fixture::*;

fn get_last_changes(fixture: &LeaderFixture) -> RuleChanges {
    let EffectKind::Rules(changes) = &fixture.deliveries.last().unwrap().effect.kind else { panic!("expected rules") };
    changes.clone()
}

fn fetch_body(fixture: &mut LeaderFixture, key: &BodyKey) -> Option<(Revision, RuleSet)> {
    fixture.send(PRIMARY, RelayToStore::Fetch(key.clone()));
    let StoreToRelay::Body { is_found, message, .. } = fixture.body_jobs.pop().unwrap().build_message() else {
        panic!("expected a body")
    };
    let RelayToAgent::Body(body) = epochwall_encoding::decode(&message).unwrap() else { panic!("expected a body") };
    assert_eq!((&body.key, body.rules.is_some()), (key, is_found));
    body.rules.map(|(revision, content)| (revision, content.as_rules().unwrap().clone()))
}

#[test]
fn chain_of_a_host_has_only_its_own_effects() {
    let mut fixture = LeaderFixture::new();
    let start = fixture.get_leader().1.effects.get_last_revision(0);
    let commands =
        [put_policy("acme.web", [3]), put_policy("acme.db", [3]), put_policy("unused", [3]), delete_vm("vm")];
    let [wide, narrow, _, deletion] = commands.map(|command| fixture.commit(command));
    let list_chain = |host, received| {
        let chain = fixture.get_leader().1.effects.list_effects_after(host, received).unwrap();
        Vec::from_iter(chain.iter().map(|link| (link.previous, link.effect.revision)))
    };
    assert_eq!(list_chain(0, start), [(start, wide), (wide, deletion)]);
    assert_eq!(list_chain(1, wide), []);
    assert_eq!(list_chain(2, wide), [(wide, narrow)]);
    assert_eq!(get_last_changes(&fixture).vms[0].1.grants[0].state, GrantState::Revoked);
}

#[test]
fn chain_ends_with_its_session_and_at_its_length_limit() {
    let mut fixture = LeaderFixture::new();
    let start = fixture.get_state().revision;
    let has_chain =
        |fixture: &LeaderFixture, host| fixture.get_leader().1.effects.list_effects_after(host, start).is_some();
    fixture.commit(open_session(0, 1, &[0]));
    (10..266).for_each(|priority| _ = fixture.commit(put_policy("acme.web", [priority])));
    assert_eq!([0, 1].map(|host| has_chain(&fixture, host)), [false, true]);
    fixture.commit(put_policy("acme.web", [1]));
    assert!(!has_chain(&fixture, 1));
}

#[test]
fn effect_carries_an_edit_exactly_if_a_host_can_patch_it() {
    let mut fixture = LeaderFixture::new();
    fixture.commit(put_policy("acme.db", []));
    for (rule_count, is_edit) in [(MAX_PATCHED_RULES, true), (2 * MAX_PATCHED_RULES + 1, false)] {
        fixture.commit(put_policy("acme.db", 0..rule_count.az::<u32>()));
        assert_eq!(matches!(get_last_changes(&fixture).dependencies[0].source, ContentSource::Edit(_)), is_edit);
    }
}

#[test]
fn body_is_served_at_its_announced_version_and_only_with_its_own_token() {
    let mut fixture = LeaderFixture::new();
    let revision = fixture.commit(put_policy("acme.db", [3]));
    let key = get_last_changes(&fixture).dependencies.remove(0).body;
    let later_revision = fixture.commit(put_policy("acme.db", [4]));
    assert_eq!(fetch_body(&mut fixture, &key), Some((revision, build_rules([3]))));
    for other_key in [
        BodyKey { token: [0; 16], ..key.clone() },
        BodyKey { revision: later_revision, ..key.clone() },
        BodyKey { id: DependencyId::Policy(parse_id("acme.web")), ..key },
    ] {
        assert_eq!(fetch_body(&mut fixture, &other_key), None);
    }
}

#[test]
fn catalog_answers_like_the_replica_and_only_for_the_announced_current_version() {
    let mut fixture = LeaderFixture::new();
    let [old_key, key] = [3, 4].map(|priority| {
        fixture.commit(put_policy("acme.db", [priority]));
        get_last_changes(&fixture).dependencies.remove(0).body
    });
    let catalog = BodyCatalog::new(fixture.get_state());
    fixture.send(PRIMARY, RelayToStore::Fetch(key.clone()));
    let [expected, actual] =
        [fixture.body_jobs.pop(), catalog.create_job(&key)].map(|job| job.unwrap().build_message());
    assert!(matches!(actual, StoreToRelay::Body { is_found: true, .. }));
    assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
    fixture.commit(put_policy("acme.db", [5]));
    let later_key = get_last_changes(&fixture).dependencies.remove(0).body;
    for other_key in [BodyKey { token: old_key.token, ..key }, old_key, later_key] {
        assert!(catalog.create_job(&other_key).is_none(), "{other_key:?}");
    }
}

#[test]
fn large_bulk_load_gives_each_host_the_effect_with_its_own_vms() {
    let mut fixture = LeaderFixture::new();
    let build_vm = |index: usize| BulkVm {
        id: parse_id(&format!("new-{index:04}")),
        spec: build_spec(&["acme.db"]),
        host: Some(parse_id(HOSTS[index % 3])),
    };
    let previous = fixture.get_state().revision;
    fixture.commit(Command::BulkLoad { policies: Vec::new(), vms: (0..900).map(build_vm).collect() });
    for host in 0..3 {
        let chain = fixture.get_leader().1.effects.list_effects_after(host, previous).unwrap();
        let EffectKind::Rules(changes) = &chain[0].effect.kind else { panic!("expected rules") };
        let expected_ids = Vec::from_iter((host as usize..900).step_by(3).map(|index| build_vm(index).id));
        assert_eq!(Vec::from_iter(changes.vms.iter().map(|(id, _)| id.clone())), expected_ids);
        assert_eq!(changes.dependencies.len(), 1);
    }
}

#[test]
fn fetch_of_an_entry_that_is_not_applied_yet_waits_for_it() {
    let (mut ahead, mut behind) = (LeaderFixture::new(), LeaderFixture::new());
    ahead.commit(put_policy("acme.db", [3]));
    behind.send(PRIMARY, RelayToStore::Fetch(get_last_changes(&ahead).dependencies.remove(0).body));
    assert!(behind.body_jobs.is_empty());
    behind.commit(put_policy("acme.db", [3]));
    assert!(matches!(behind.body_jobs.pop().unwrap().build_message(), StoreToRelay::Body { is_found: true, .. }));
}

#[test]
fn store_node_that_is_catching_up_refuses_a_fetch_after_a_short_wait() {
    let (mut ahead, mut behind) = (LeaderFixture::new(), LeaderFixture::new());
    ahead.commit(put_policy("acme.db", [3]));
    behind.send(PRIMARY, RelayToStore::Fetch(get_last_changes(&ahead).dependencies.remove(0).body));
    let now = behind.now + APPLY_WAIT_TIMEOUT;
    behind.node.handle_timeout(now);
    let is_refusal =
        |action| matches!(action, StoreAction::SendToRelay(PRIMARY, StoreToRelay::Body { is_found: false, .. }));
    assert!(std::iter::from_fn(|| behind.node.poll_action(now)).any(is_refusal));
}

#[test]
fn upload_is_served_before_its_commit_which_then_names_the_preparation() {
    let mut fixture = LeaderFixture::new();
    let (id, rules) = (parse_id("acme.db"), build_rules(0..3_000));
    let write = PolicyWrite::Put(rules.clone());
    let plan = write.plan_upload(&id, Some(&fixture.get_state().policies[&id])).unwrap();
    let upload = fixture.commit(plan.build_begin_command());
    plan.chunks.iter().for_each(|chunk| _ = fixture.commit(Command::ExtendUpload { upload, chunk: chunk.clone() }));
    assert_eq!(fixture.take_sent(), []);
    let revision = fixture.commit(Command::PrepareUpload { upload });
    let EffectKind::Prepare(keys) = fixture.deliveries[0].effect.kind.clone() else { panic!("expected a preparation") };
    assert_eq!(fetch_body(&mut fixture, &keys[0]), Some((revision, rules)));
    fixture.commit(plan.build_commit_command(upload));
    assert!(
        matches!(get_last_changes(&fixture).dependencies[0].source, ContentSource::Prepared(key) if key == revision)
    );
}
