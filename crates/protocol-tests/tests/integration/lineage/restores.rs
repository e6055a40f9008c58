//! What a restored store waits for before it serves.

use epochwall_protocol::lineage::choose_later_history;
use epochwall_protocol::{Epoch, Revision, SessionId};

use super::*;

const HISTORY: u64 = 1_000_000;
const UNLISTED_SET: SetId = Revision(HISTORY - 1);

/// Returns a restored and attested world, and a position of the history that it replaces.
fn restore_world() -> (World, Position) {
    let mut world = World::start();
    let state = world.get_state().clone();
    let replaced = state.get_position();
    world.elect(state.start_history(HISTORY).into(), RECOVERY_TERM);
    world.attest(UNLISTED_SET);
    world.request_sessions(0..3);
    (world, replaced)
}

#[test]
fn a_restore_waits_for_an_absent_host_until_it_returns_or_every_lease_has_ended_after_an_attestation() {
    for is_attested in [false, true] {
        let mut world = World::start();
        world.elect(world.get_state().clone().start_history(HISTORY).into(), RECOVERY_TERM);
        let set = HISTORY;
        world.attest(UNLISTED_SET);
        // A recovery in between must not end the wait.
        for term in [RECOVERY_TERM + 1, Term(2 * RECOVERY_TERM.0)] {
            world.elect(world.get_state().clone(), term);
            world.request_sessions(0..2);
            world.run_for(2 * MAX_RAISED_LEASE);
            assert_eq!(
                world.get_suspension(),
                Some(&Suspension::AbsentHosts { hosts: vec![parse_id("host-2")], set: Revision(set) })
            );
        }
        if is_attested {
            world.attest(Revision(set));
            world.run_for(MAX_RAISED_LEASE);
            assert!(!world.is_watch_resolved);
        } else {
            world.request_sessions(2..3);
        }
        world.run_for(LEASE / 5);
        assert!(world.is_watch_resolved);
    }
}

#[test]
fn a_faultless_restore_waits_for_an_attestation() {
    let mut world = World::start();
    world.elect(world.get_state().clone().start_history(HISTORY).into(), RECOVERY_TERM);
    let set = world.get_state().leases.find_unlisted_set().unwrap().id;
    world.request_sessions(0..3);
    world.run_for(2 * MAX_RAISED_LEASE);
    assert_eq!(world.get_suspension(), Some(&Suspension::Unattested { set }));
    world.commit(Command::Lease(LeaseCommand::AttestStopped { set }));
    world.run_for(MAX_RAISED_LEASE);
    assert!(!world.is_watch_resolved);
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved);
}

#[test]
fn no_entry_raises_the_lease_above_the_maximum() {
    let mut table = LeaseTable::new(1, LEASE / 5);
    for (revision, lease) in [(1, LEASE), (2, LEASE + Duration::from_millis(1))] {
        table.apply(Revision(revision), &LeaseCommand::SetLease(lease));
        assert_eq!((table.get_lease(), table.start_history(HISTORY).get_max_lease()), (LEASE, LEASE));
    }
}

#[test]
fn a_restore_outlasts_the_longer_lease_that_a_host_reports() {
    let (mut world, position) = restore_world();
    world.run_for(Duration::from_secs(1));
    world.send_event(1, build_abandoned_event(position, 6 * LEASE));
    world.run_for(6 * LEASE - Duration::from_secs(1));
    assert!(!world.is_watch_resolved);
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved);
}

#[test]
fn a_restore_outlasts_the_approvals_of_witnesses_that_the_backup_lacks() {
    let mut world = World::start();
    let mut tables = Tables::clone(world.get_state());
    tables.leases.set_max_lease(3 * LEASE);
    world.elect(tables.into(), TERM + 1);
    world.commit(Command::Lease(LeaseCommand::SetLease(3 * LEASE)));
    world.run_for(LEASE / 10);
    assert!(world.renew(0, world.get_state().get_session_id(0).unwrap().0, world.get_state().get_position()));
    world.elect(Fixture::new().state.start_history(HISTORY).into(), RECOVERY_TERM);
    world.attest(UNLISTED_SET);
    world.request_sessions(0..3);
    world.run_for(MAX_RAISED_LEASE);
    assert!(!world.is_watch_resolved);
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved);
}

#[test]
fn a_restore_waits_for_a_reported_set_unless_its_source_accounts_for_it() {
    // After a disk loss, the source has reused the revision of a later view.
    for (address, is_later, is_awaited) in [("listed", true, false), ("other", false, true), ("other", true, true)] {
        let mut world = World::start();
        let mut state = world.get_state().clone();
        let (id, members) = (state.leases.get_revision(), build_store_set("listed").members);
        let installation = Command::Lease(LeaseCommand::InstallSet { id, kind: SetKind::Store, members });
        state.apply(TERM, Some(installation.into())).0.unwrap();
        let position = state.get_position();
        world.elect(state.start_history(HISTORY).into(), RECOVERY_TERM);
        world.attest(UNLISTED_SET);
        world.run_for(2 * LEASE);
        let session =
            build_abandoned_session(position, (position.revision + u64::from(is_later)).0, build_store_set(address));
        world.send_event(1, HostEvent::Abandoned(session));
        world.request_sessions(0..3);
        world.run_for(2 * MAX_RAISED_LEASE);
        assert_eq!(
            world.get_suspension().cloned(),
            is_awaited
                .then(|| Suspension::ReportedWitnesses { witnesses: vec![parse_id("store-0")], set: Revision::ZERO })
        );
        if is_awaited {
            world.attest(Revision::ZERO);
            world.run_for(MAX_RAISED_LEASE);
            assert!(!world.is_watch_resolved);
            world.run_for(LEASE / 5);
        }
        assert!(world.is_watch_resolved);
    }
}

#[test]
fn a_relay_does_not_forward_an_oversized_view() {
    let location = Location { address: String::new(), failure_domain: String::new(), zone: None };
    let mut relay = Relay::new(RelayConfig { location, capacity: 10, body_cache_limit_bytes: 0 });
    relay.handle_agent_link_opened(0, parse_id("host-0"), Time::ZERO);
    relay.handle_store_link_opened(1, parse_id("store-0"), Time::ZERO);
    relay.handle_store_message(1, StoreToRelay::Leading { history: 1, term: TERM }, Time::ZERO);
    for (length, is_forwarded) in [(64 << 10, false), (255, true)] {
        let session = build_abandoned_session(
            Position { history: 1, era: 0, revision: Revision(1), term: Term::ZERO },
            1,
            build_store_set(&"a".repeat(length)),
        );
        relay.handle_agent_message(0, AgentToRelay::Abandoned(session), Time::ZERO);
        relay.handle_agent_message(0, AgentToRelay::End(SessionKey { history: 1, id: SessionId(1) }), Time::ZERO);
        let batches = std::iter::from_fn(|| relay.poll_action(Time::ZERO)).filter_map(|action| match action {
            RelayAction::SendToStore(_, RelayToStore::Hosts(batch)) => Some(batch.events),
            _ => None,
        });
        let events: Vec<_> = batches.flatten().collect();
        assert!(events.iter().any(|(_, event)| matches!(event, HostEvent::End(_))));
        assert_eq!(events.iter().any(|(_, event)| matches!(event, HostEvent::Abandoned(_))), is_forwarded);
    }
}

#[test]
fn a_relay_tells_the_leaders_of_two_histories_about_each_other() {
    let location = Location { address: String::new(), failure_domain: String::new(), zone: None };
    let mut relay = Relay::new(RelayConfig { location, capacity: 10, body_cache_limit_bytes: 0 });
    for (link, history) in [(0, 1), (1, HISTORY)] {
        relay.handle_store_link_opened(link, parse_id(&format!("store-{link}")), Time::ZERO);
        relay.handle_store_message(link, StoreToRelay::Leading { history, term: TERM }, Time::ZERO);
    }
    relay.handle_store_message(0, StoreToRelay::Ping { relay_count: 1, has_capacity: Default::default() }, Time::ZERO);
    let actions: Vec<_> = std::iter::from_fn(|| relay.poll_action(Time::ZERO)).collect();
    assert!(actions.iter().any(|action| matches!(action, RelayAction::SendToStore(1, RelayToStore::EarlierStore))));
    assert!(actions.iter().any(|action| {
        matches!(action, RelayAction::SendToStore(0, RelayToStore::Position(Position { history: HISTORY, .. })))
    }));
}

#[test]
fn a_restore_waits_while_a_relay_reaches_an_earlier_store() {
    let (mut world, _) = restore_world();
    for _ in 0..8 {
        world.send(RelayToStore::EarlierStore);
        world.run_for(LEASE);
        assert_eq!(world.get_suspension(), Some(&Suspension::EarlierStore(parse_id("relay-0"))));
    }
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved);
}

#[test]
fn a_restore_stops_if_its_revisions_were_issued_before_and_a_newer_restore_may_have_replaced_it() {
    for (history, revision) in [(2 * HISTORY, 2 * HISTORY), (HISTORY - 100, HISTORY)] {
        for is_reelected in [false, true] {
            let (mut world, _) = restore_world();
            world.run_for(if is_reelected { LEASE } else { MAX_RAISED_LEASE });
            if is_reelected {
                world.elect(world.get_state().clone(), RECOVERY_TERM + 1);
            }
            world.send_event(
                1,
                build_abandoned_event(
                    Position { history, era: 0, revision: Revision(revision), term: Term::ZERO },
                    LEASE,
                ),
            );
            world.run_for(2 * MAX_RAISED_LEASE);
            assert!(world.is_stopped() && !world.is_watch_resolved);
        }
    }
}

#[test]
fn a_restore_that_is_starting_moves_beyond_revisions_that_were_issued_before() {
    for (history, revision, is_moved) in
        [(2 * HISTORY, 2 * HISTORY, true), (HISTORY - 100, HISTORY, true), (2 * HISTORY, u64::MAX, false)]
    {
        let (mut world, _) = restore_world();
        let backup_revision = world.get_state().restore.as_ref().unwrap().backup_revision;
        world.send_event(
            1,
            build_abandoned_event(Position { history, era: 0, revision: Revision(revision), term: Term::ZERO }, LEASE),
        );
        world.run_for(LEASE);
        assert_eq!(world.is_stopped(), !is_moved);
        if is_moved {
            let state = world.get_state().clone();
            assert!(state.vms["vm"].latest_epoch > Epoch(revision) && state.history > revision);
            assert_eq!(state.restore.as_ref().unwrap().backup_revision, backup_revision);
            world.elect(state, RECOVERY_TERM + 1);
            world.request_sessions(0..3);
            world.run_for(MAX_RAISED_LEASE);
            assert!(!world.is_watch_resolved);
            world.run_for(LEASE / 5);
            assert!(world.is_watch_resolved);
        }
    }
}

#[test]
fn a_restore_moves_beyond_the_revisions_of_its_source_however_late_it_learns_of_them() {
    let (mut world, source) = restore_world();
    world.elect(world.get_state().clone(), RECOVERY_TERM + 1);
    world.run_for(2 * MAX_RAISED_LEASE);
    let position = Position { revision: Revision(2 * HISTORY), ..source };
    world.send_event(1, build_abandoned_event(position, LEASE));
    world.run_for(LEASE);
    assert!(!world.is_stopped() && world.get_state().history > position.revision.0);
}

#[test]
fn an_attestation_restarts_a_stopped_restore_only_if_it_has_never_served() {
    for has_served in [false, true] {
        let (mut world, _) = restore_world();
        world.run_for(if has_served { 2 * MAX_RAISED_LEASE } else { LEASE });
        assert_eq!(world.is_watch_resolved, has_served);
        world.elect(world.get_state().clone(), RECOVERY_TERM + 1);
        let position =
            Position { history: 2 * HISTORY, era: 0, revision: Revision(2 * HISTORY + 500), term: Term::ZERO };
        world.send(RelayToStore::Position(position));
        world.run_for(LEASE);
        // Neither an election nor a recovery ends the stop, or changes the command.
        let history = choose_later_history(position.revision, HISTORY);
        world.elect(world.get_state().clone(), Term(2 * RECOVERY_TERM.0));
        let proof = Proof { node: parse_id("relay-0"), position };
        let expected = match has_served {
            true => Suspension::Stopped(proof),
            false => Suspension::StoppedRestore { proof, set: Revision(history - 1) },
        };
        assert_eq!(world.get_suspension(), Some(&expected));
        world.commit(Command::RestartHistory { history: history + 1 });
        assert!(world.is_stopped());
        world.commit(Command::RestartHistory { history });
        assert_eq!(world.is_stopped(), has_served);
        if !has_served {
            assert!(world.get_state().vms["vm"].latest_epoch > Epoch::from_revision(position.revision));
            world.elect(world.get_state().clone(), Term(2 * RECOVERY_TERM.0) + 1);
            world.request_sessions(0..3);
            world.run_for(MAX_RAISED_LEASE);
            assert!(!world.is_watch_resolved);
            world.run_for(LEASE / 5);
            assert!(world.is_watch_resolved);
        }
    }
}

#[test]
fn every_request_for_an_attestation_says_that_old_store_nodes_must_stay_stopped() {
    let (set, proof) = (UNLISTED_SET, Proof { node: parse_id("host-0"), position: Position::default() });
    for suspension in [
        Suspension::Unattested { set },
        Suspension::AbsentHosts { hosts: Vec::new(), set },
        Suspension::StoppedRestore { proof, set },
    ] {
        let text = suspension.to_string();
        assert!(
            text.contains("old store node, on every site, and keep it stopped") && !text.contains("restart"),
            "{text}"
        );
    }
}
