//! The budget of a tenant's histories.

use super::*;
use epochwall_protocol::Epoch;

const POLICY_COUNT: u32 = 100;

/// Replaces all rules of each of many policies five times, and edits `acme.web` 20 times.
fn rewrite_policies(fixture: &mut Fixture, feature_level: u32) {
    let mut put = |id: &str, rules| {
        fixture.accept(Request { feature_level, ..Command::PutPolicy { id: parse_id(id), rules }.into() });
    };
    (10..30).for_each(|priority| put("acme.web", build_rules([priority])));
    for round in 0..6 {
        let rules = build_rules(round * 2000..(round + 1) * 2000);
        (0..POLICY_COUNT).for_each(|index| put(&format!("acme.p{index}"), rules.clone()));
    }
}

#[test]
fn older_versions_share_a_budget_and_each_policy_keeps_its_last_edit() {
    let mut fixture = Fixture::new();
    rewrite_policies(&mut fixture, 2);
    let usage = fixture.state.get_usage("acme");
    assert!((8 << 20..=(8 << 20) + usage.rule_bytes / 2).contains(&usage.older_history_bytes), "{usage:?}");
    assert_eq!(fixture.state.policies["acme.web"].history.len(), 21);
    for (id, policy) in fixture.state.policies.iter().filter(|(id, _)| id.as_str().starts_with("acme.p")) {
        let edit = policy.history.last().unwrap().edit.as_ref().unwrap();
        assert_eq!(policy.reconstruct(id, edit.base).unwrap(), build_rules(8000..10_000));
        assert!(edit.delta.added.ptr_eq(&policy.content));
    }

    let mut restored = Fixture { state: restore_state(&fixture.state), first_epoch: Epoch::ZERO };
    for fixture in [&mut fixture, &mut restored] {
        (0..20).for_each(|index| _ = fixture.accept(put_policy(&format!("acme.p{index}"), 0..3000)));
    }
    assert!(encode_snapshot(&restored.state) == encode_snapshot(&fixture.state));
}

#[test]
fn entries_of_level_1_keep_their_histories() {
    let mut fixture = create_level_1_fixture();
    rewrite_policies(&mut fixture, 1);
    let usage = fixture.state.get_usage("acme");
    assert!(usage.older_history_bytes > (8 << 20) + usage.rule_bytes / 2, "{usage:?}");
}

#[test]
fn small_edits_after_a_large_removal_keep_the_removed_rules() {
    let mut fixture = Fixture::new();
    let version = fixture.accept(put_policy("block-list", 0..20_000)).revision;
    (1..10).for_each(|rule_count| _ = fixture.accept(put_policy("block-list", 0..rule_count)));
    fixture.accept(Command::RollbackPolicy { id: parse_id("block-list"), version });
    assert_eq!(fixture.state.policies["block-list"].content, build_rules(0..20_000));
}
