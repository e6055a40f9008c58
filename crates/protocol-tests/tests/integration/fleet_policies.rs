//! The scopes of fleet policies, and the revert of an unconfirmed list.

use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::Scope;
use epochwall_protocol::{Revision, Term};
use epochwall_state::command::{Author, Command, Refusal, Request};
use epochwall_state::{Detachment, FleetWrite, RevertProgress, State, Tables};

use crate::fixture::*;

fn write_list(policies: &[&str], scope: Option<Scope>, revert_after_ms: Option<u64>) -> Command {
    let policies = Vec::from_iter(policies.iter().copied().map(parse_id));
    let scopes = Some(scope.map(|scope| (policies[0].clone(), scope)).into_iter().collect());
    Command::WriteFleetPolicies(Box::new(FleetWrite { policies, scopes, revert_after_ms }))
}

fn scope_to_tenant(tenant: &str) -> Option<Scope> {
    Some(Scope::Tenants([parse_id(tenant)].into()))
}

/// Returns a fixture whose list had `acme.db`, and is now empty with a pending revert, and that list's version.
fn create_pending_revert() -> (Fixture, Revision) {
    let mut fixture = Fixture::new();
    fixture.accept(write_list(&["acme.db"], scope_to_tenant("acme"), None));
    let version = fixture.accept(write_list(&[], None, Some(1_000))).revision;
    (fixture, version)
}

#[test]
fn wider_fraction_keeps_its_vms_also_after_a_restore() {
    let mut fixture = Fixture::new();
    let vms = Vec::from_iter((0..10_000).map(|index| parse_id(&format!("vm-{index}"))));
    let list_vms = |fixture: &mut Fixture, basis_points| {
        fixture.accept(write_list(&["acme.db"], Some(Scope::Fraction { basis_points }), None));
        let fleet = &fixture.state.fleet;
        Vec::from_iter(vms.iter().filter(|vm| fleet.is_in_scope(&fleet.policies[0], vm, &parse_id("acme"))))
    };
    let [none, few, half, all] = [0, 500, 5_000, 10_000].map(|basis_points| list_vms(&mut fixture, basis_points));
    assert_eq!([none.len(), all.len()], [0, vms.len()]);
    assert!((400..600).contains(&few.len()) && (4_800..5_200).contains(&half.len()));
    assert!(few.iter().all(|vm| half.contains(vm)));
    fixture.state = fixture.state.start_history(1 << 40).into();
    assert_eq!(list_vms(&mut fixture, 500), few);
}

#[test]
fn list_without_scopes_keeps_those_of_its_policies() {
    let mut fixture = Fixture::new();
    fixture.accept(write_list(&["acme.db"], scope_to_tenant("other"), None));
    fixture.accept(set_fleet_policies(&["acme.web", "acme.db"]));
    assert_eq!(fixture.state.fleet.get_scope(&parse_id("acme.db")).cloned(), scope_to_tenant("other"));
    fixture.accept(set_fleet_policies(&["acme.web"]));
    assert!(fixture.state.fleet.scopes.is_none());
}

#[test]
fn narrower_scope_is_a_detachment() {
    let mut fixture = Fixture::new();
    let mut is_detachment = |basis_points| {
        let revision = fixture.accept(write_list(&["acme.db"], Some(Scope::Fraction { basis_points }), None)).revision;
        fixture.state.unacknowledged[&revision].detachments.contains(&Detachment::Policy(parse_id("acme.db")))
    };
    assert_eq!([500, 600, 599].map(&mut is_detachment), [false, false, true]);
}

#[test]
fn exactly_one_of_revert_and_confirmation_takes_effect() {
    let (mut fixture, version) = create_pending_revert();
    let revision = fixture.accept(Command::ConfirmFleetPolicies { version }).revision;
    assert_eq!(fixture.state.unacknowledged[&revision].prerequisites, [version]);
    assert_eq!(fixture.refuse(Command::RevertFleetPolicies { version }), Refusal::Void);

    let (mut fixture, version) = create_pending_revert();
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    let current = fixture.accept(Command::RevertFleetPolicies { version }).revision;
    assert_eq!(fixture.state.fleet.get_scope(&parse_id("acme.db")).cloned(), scope_to_tenant("acme"));
    assert!(fixture.state.fleet_rollout.is_reverted(version));
    let refusal = fixture.refuse(Command::ConfirmFleetPolicies { version });
    assert_eq!(refusal, Refusal::FleetListSuperseded { version, current });
}

#[test]
fn other_write_of_the_list_cancels_its_revert() {
    for policies in [&["acme.web"][..], &[]] {
        let (mut fixture, _) = create_pending_revert();
        fixture.accept(set_fleet_policies(policies));
        let version = fixture.state.fleet.version;
        assert_eq!(fixture.refuse(Command::RevertFleetPolicies { version }), Refusal::Void);
    }
}

#[test]
fn confirmation_takes_the_revision_of_an_unchanged_write_and_not_that_of_a_lost_one() {
    let (mut fixture, version) = create_pending_revert();
    let backup = fixture.state.clone();
    let revision = fixture.accept(set_fleet_policies(&[])).revision;
    assert!(revision > version);
    fixture.accept(Command::ConfirmFleetPolicies { version: revision });
    fixture.state = backup.start_history(1 << 40).into();
    let result = fixture.state.apply(TERM, Some(Command::ConfirmFleetPolicies { version: revision }.into())).0;
    assert_eq!(result, Err(Refusal::FleetListSuperseded { version: revision, current: version }));
    fixture.accept(Command::ConfirmFleetPolicies { version: Revision(1 << 40) });
}

#[test]
fn late_revert_leaves_a_later_unconfirmed_list_alone() {
    let (mut fixture, version) = create_pending_revert();
    fixture.accept(write_list(&["acme.web"], None, Some(1_000)));
    assert_eq!(fixture.refuse(Command::RevertFleetPolicies { version }), Refusal::Void);
}

#[test]
fn repeated_write_with_a_revert_does_not_confirm_the_list() {
    let (mut fixture, version) = create_pending_revert();
    assert_eq!(fixture.accept(write_list(&[], None, Some(1_000))).revision, version);
    fixture.accept(Command::RevertFleetPolicies { version });
    assert_eq!(fixture.state.fleet.policies, [parse_id("acme.db")]);
}

#[test]
fn pending_revert_pins_the_previous_policies() {
    let (mut fixture, version) = create_pending_revert();
    let (id, author) = (parse_id("acme.db"), Some(Author { name: parse_id("acme"), is_tenant: true, unix_time_ms: 0 }));
    let edit = Request { author, ..put_policy("acme.db", [3]).into() };
    assert_eq!(fixture.refuse(edit.clone()), Refusal::OperatorPolicy(id.clone()));
    assert_eq!(fixture.refuse(Command::DeletePolicy { id: id.clone() }), Refusal::PinnedByRevert(id.clone()));
    fixture.accept(Command::ConfirmFleetPolicies { version });
    fixture.accept(edit);
    fixture.accept(Command::DeletePolicy { id });
}

#[test]
fn restore_and_recovery_suspend_the_revert() {
    let (fixture, version) = create_pending_revert();
    let restored = State::from(fixture.state.clone().start_history(1 << 40));
    let next_era = Term(epochwall_protocol::lineage::TERMS_PER_ERA + 1);
    for (mut state, term) in [(restored, TERM), (fixture.state, next_era)] {
        assert_eq!(state.apply(term, Some(Command::RevertFleetPolicies { version }.into())).0, Err(Refusal::Void));
        assert_eq!(state.fleet_rollout.pending_revert.as_ref().map(|pending| pending.timeout_ms), Some(None));
    }
}

#[test]
fn restore_keeps_the_salt_of_a_first_scope_that_it_has_lost() {
    let mut source = Fixture::new();
    let mut restored = Fixture { state: source.state.clone().start_history(1 << 40).into(), ..Fixture::new() };
    restored.accept(Command::RestartHistory { history: 1 << 41 });
    for fixture in [&mut source, &mut restored] {
        fixture.accept(write_list(&["acme.db"], Some(Scope::Fraction { basis_points: 2_500 }), None));
    }
    assert_eq!(restored.state.fleet.scopes, source.state.fleet.scopes);
}

#[test]
fn repeated_write_with_a_timeout_restarts_a_suspended_revert_from_level_5() {
    let (fixture, version) = create_pending_revert();
    let next_era = Term(epochwall_protocol::lineage::TERMS_PER_ERA + 1);
    let repeat_write = |state: &mut State, term| state.apply(term, Some(write_list(&[], None, Some(500)).into())).0;
    let mut old_tables = Tables::clone(&fixture.state);
    old_tables.feature_level = LEVEL_4;
    let mut old_state = State::from(old_tables);
    repeat_write(&mut old_state, next_era).unwrap();
    assert_eq!(old_state.find_running_revert(), None);

    for (mut state, term) in [(fixture.state.clone().start_history(1 << 40).into(), TERM), (fixture.state, next_era)] {
        let start = repeat_write(&mut state, term).unwrap().revision;
        state = Tables::read_snapshot(&mut &encode_snapshot(&state)[..]).unwrap().into();
        let expected = (std::time::Duration::from_millis(500), RevertProgress { start, elapsed_ms: 0 });
        assert_eq!(state.find_running_revert(), Some(expected));
        state.apply(term, Some(Command::RevertFleetPolicies { version }.into())).0.unwrap();
        assert_eq!(state.fleet.policies, [parse_id("acme.db")]);
        assert!(state.fleet_rollout.is_reverted(start));
    }
}

#[test]
fn repeated_write_with_a_shorter_timeout_is_refused() {
    let (mut fixture, _) = create_pending_revert();
    assert!(matches!(fixture.refuse(write_list(&[], None, Some(999))), Refusal::InvalidFleetPolicies(_)));
}

#[test]
fn elapsed_time_of_one_revert_does_not_count_for_the_next() {
    let (mut fixture, start) = create_pending_revert();
    let record_progress = |elapsed_ms| Command::RecordRevertProgress(RevertProgress { start, elapsed_ms });
    fixture.accept(record_progress(500));
    assert_eq!(fixture.refuse(record_progress(400)), Refusal::Void);
    fixture.accept(write_list(&["acme.web"], None, Some(1_000)));
    assert_eq!(fixture.refuse(record_progress(600)), Refusal::Void);
}
