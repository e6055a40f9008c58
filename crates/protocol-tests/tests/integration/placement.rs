//! Sessions, grants and new histories.

use std::time::Duration;

use epochwall_lease::LeaseCommand;
use epochwall_protocol::messages::GrantState::{Active, Pending, Revoked, Staged};
use epochwall_protocol::{Epoch, Revision, SessionId};
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{State, Tables};

use crate::fixture::*;

#[test]
fn cutover_activates_the_target_only_after_the_source_retires() {
    let mut fixture = Fixture::new();
    let (old, new) = (fixture.first_epoch, fixture.stage(1));
    assert_eq!(fixture.list_grants(), [(0, old, Active), (1, new, Staged)]);
    assert_eq!(fixture.refuse(retire_grant("vm", old)), Refusal::Void);
    fixture.accept(finish_migration("vm", new, Cutover));
    assert_eq!(fixture.list_grants(), [(0, old, Revoked), (1, new, Pending)]);
    assert!(matches!(fixture.refuse(prepare_migration("vm", 2)), Refusal::Settling(_)));
    fixture.accept(retire_grant("vm", old));
    assert_eq!(fixture.list_grants(), [(1, new, Active)]);
}

#[test]
fn abort_gives_the_source_a_new_epoch_and_fences_both_hosts() {
    let mut fixture = Fixture::new();
    let (old, staged) = (fixture.first_epoch, fixture.stage(1));
    let new = fixture.accept(finish_migration("vm", staged, Abort)).epoch.unwrap();
    assert!(new > staged);
    fixture.accept(retire_grant("vm", old));
    assert_eq!(fixture.list_grants(), [(1, staged, Revoked), (0, new, Pending)]);
    fixture.expire_session(1);
    assert_eq!(fixture.list_grants(), [(0, new, Active)]);
}

#[test]
fn repeated_decision_returns_the_first_result_and_the_opposite_is_refused() {
    for (decision, opposite) in [(Cutover, Abort), (Abort, Cutover)] {
        let mut fixture = Fixture::new();
        let epoch = fixture.stage(1);
        let first = fixture.accept(finish_migration("vm", epoch, decision));
        let before = fixture.state.clone();
        assert_eq!(fixture.accept(finish_migration("vm", epoch, decision)), first);
        assert_unchanged(&before, &fixture.state);
        let expected = Refusal::AlreadyDecided { vm: parse_id("vm"), epoch, decision };
        assert_eq!(fixture.refuse(finish_migration("vm", epoch, opposite)), expected);
    }
}

#[test]
fn invalid_placements_are_refused() {
    let mut fixture = Fixture::new();
    fixture.accept(put_vm("unplaced", &[]));
    let unknown_host = Command::PrepareMigration { id: parse_id("vm"), target: parse_id("host-9") };
    assert!(matches!(fixture.refuse(unknown_host), Refusal::UnknownHost(_)));
    assert!(matches!(fixture.refuse(place_vm("missing", 1, Epoch::ZERO)), Refusal::VmNotFound(_)));
    assert!(matches!(fixture.refuse(prepare_migration("unplaced", 1)), Refusal::NotPlaced(_)));
    assert!(matches!(fixture.refuse(prepare_migration("vm", 0)), Refusal::AlreadyPlaced { .. }));
    let epoch = fixture.stage(1);
    assert!(matches!(fixture.refuse(prepare_migration("vm", 2)), Refusal::MigrationInProgress { .. }));
    assert!(matches!(fixture.refuse(place_vm("vm", 2, fixture.first_epoch)), Refusal::EpochMismatch { .. }));
    assert!(matches!(fixture.refuse(finish_migration("vm", epoch - 1, Cutover)), Refusal::NotStaged { .. }));
}

#[test]
fn expiry_keeps_a_lone_active_grant_and_removes_a_migrating_one() {
    let mut fixture = Fixture::new();
    fixture.expire_session(0);
    assert_eq!(fixture.list_grants(), [(0, fixture.first_epoch, Active)]);
    fixture.accept(open_session(0, 1, &[]));
    let epoch = fixture.stage(1);
    fixture.expire_session(0);
    assert_eq!(fixture.list_grants(), [(1, epoch, Staged)]);
    fixture.accept(finish_migration("vm", epoch, Cutover));
    assert_eq!(fixture.list_grants(), [(1, epoch, Active)]);
}

#[test]
fn deleted_vm_blocks_its_id_until_fenced_and_epochs_are_not_reused() {
    let mut fixture = Fixture::new();
    let deletion = fixture.accept(delete_vm("vm"));
    assert_eq!(fixture.accept(delete_vm("vm")), deletion);
    fixture.accept(Command::Acknowledge { through: deletion.revision, except: Vec::new() });
    assert!(matches!(fixture.refuse(put_vm("vm", &[])), Refusal::VmBeingDeleted(_)));
    assert!(matches!(fixture.refuse(delete_vm("vm")), Refusal::VmNotFound(_)));
    fixture.accept(retire_grant("vm", fixture.first_epoch));
    fixture.accept(put_vm("vm", &[]));
    assert!(fixture.accept(place_vm("vm", 0, Epoch::ZERO)).epoch.unwrap() > fixture.first_epoch);
}

#[test]
fn live_session_is_replaced_only_with_its_secret() {
    let mut fixture = Fixture::new();
    let old = fixture.state.get_session_id(0).unwrap();
    assert!(matches!(fixture.refuse(open_session(0, 1, &[])), Refusal::SessionLive(_)));
    assert!(matches!(fixture.refuse(open_session(0, 1, &[7])), Refusal::SessionLive(_)));
    let new = fixture.accept(open_session(0, 1, &[7, 0])).revision;
    fixture.accept(Command::EndSession { host: 0, session: old });
    fixture.accept(Command::ExpireSessions { term: TERM, sessions: vec![(0, old)] });
    assert_eq!(fixture.state.get_session_id(0), Some(SessionId::from_revision(new)));
}

#[test]
fn expiry_is_void_outside_the_term_that_measured_it() {
    let mut fixture = Fixture::new();
    let sessions = vec![(0, fixture.state.get_session_id(0).unwrap())];
    assert_eq!(fixture.refuse(Command::ExpireSessions { term: TERM - 1, sessions }), Refusal::Void);
}

#[test]
fn new_history_ends_sessions_and_outranks_every_old_epoch_and_version() {
    const HISTORY: u64 = 1 << 40;
    let mut fixture = Fixture::new();
    fixture.accept(put_vm("idle", &["acme.db"]));
    fixture.accept(place_vm("idle", 2, Epoch::ZERO));
    let old_epoch = fixture.stage(1);
    fixture.state = State::from(fixture.state.start_history(HISTORY));
    let state = &fixture.state;
    assert_eq!((state.history, state.revision, state.unacknowledged.len()), (HISTORY, Revision(HISTORY), 0));
    assert!((0..3).all(|host| state.get_session_id(host).is_none()));
    assert!(
        state
            .vms
            .iter()
            .all(|(id, vm)| state.get_vm_version(id, vm) == Revision(HISTORY) && vm.latest_epoch == Epoch(HISTORY))
    );
    assert_eq!(state.vms["idle"].get_placement().map(|grant| (grant.host, grant.epoch)), Some((2, Epoch(HISTORY))));
    assert_eq!(fixture.list_grants(), [(1, Epoch(HISTORY), Staged)]);
    assert!(matches!(fixture.refuse(finish_migration("vm", old_epoch, Cutover)), Refusal::NotStaged { .. }));
    fixture.accept(finish_migration("vm", Epoch(HISTORY), Cutover));
    assert_eq!(fixture.list_grants(), [(1, Epoch(HISTORY), Active)]);
}

fn remove_host(host: usize, silent_session: Option<u64>) -> Command {
    Command::RemoveHost { id: parse_id(HOSTS[host]), silent_session: silent_session.map(SessionId) }
}

#[test]
fn host_is_not_removed_while_it_could_hold_a_vm() {
    let mut fixture = Fixture::new();
    let sessions = [0, 1].map(|host| fixture.state.get_session_id(host));
    assert!(matches!(
        fixture.refuse(remove_host(0, sessions[0].map(u64::from))),
        Refusal::HostHasVms { vm_count: 1, .. }
    ));
    assert!(matches!(fixture.refuse(remove_host(1, None)), Refusal::HostHasSession(_)));
    assert!(matches!(fixture.refuse(remove_host(1, sessions[0].map(u64::from))), Refusal::HostHasSession(_)));
    let epoch = fixture.stage(1);
    assert!(matches!(fixture.refuse(remove_host(1, sessions[1].map(u64::from))), Refusal::HostHasVms { .. }));
    // The source has no grant now, but an abort would give it one.
    fixture.expire_session(0);
    assert!(matches!(fixture.refuse(remove_host(0, None)), Refusal::HostInMigration { .. }));
    fixture.accept(finish_migration("vm", epoch, Cutover));
    fixture.accept(remove_host(0, None));
    assert!(matches!(fixture.refuse(remove_host(0, None)), Refusal::HostNotFound(_)));
    assert!(matches!(fixture.refuse(place_vm("vm", 0, epoch)), Refusal::UnknownHost(_)));
}

#[test]
fn removed_host_leaves_probation_and_gets_its_index_back_after_a_snapshot() {
    let mut fixture = Fixture::new();
    let probation = Command::Lease(LeaseCommand::SetProbation { host: 1, lease: Some(Duration::from_secs(1)) });
    fixture.accept(probation.clone());
    fixture.accept(remove_host(1, fixture.state.get_session_id(1).map(u64::from)));
    assert_eq!(fixture.refuse(probation), Refusal::Void);

    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    let list_indexes = |fixture: &Fixture| Vec::from_iter(fixture.state.get_hosts_by_id().values().copied());
    assert_eq!((list_indexes(&fixture), fixture.state.count_sessions()), (vec![0, 2], 2));
    assert!(!fixture.state.leases.is_on_probation(1));
    fixture.accept(open_session(1, 9, &[]));
    assert_eq!((list_indexes(&fixture), fixture.state.count_sessions()), (vec![0, 1, 2], 3));
    fixture.stage(1);
}

#[test]
fn first_session_after_a_restore_follows_none_that_had_a_new_placement() {
    let term = epochwall_protocol::Term(epochwall_protocol::lineage::TERMS_PER_ERA + 1);
    let mut state = epochwall_state::State::from(Fixture::new().state.start_history(1 << 40));
    let mut apply = |command: Command| state.apply(term, Some(command.into())).0.unwrap();
    apply(Command::VerifyHistory { era: 1 });
    apply(put_vm("new", &[]));
    let placement = apply(place_vm("new", 1, Epoch::ZERO)).revision;
    apply(open_session(1, 1, &[]));
    let (_, end) = state.find_previous_end(1, state.get_session_id(1).unwrap()).unwrap();
    assert!(Revision(1 << 40) < end && end <= placement, "{end}, {placement}");
}
