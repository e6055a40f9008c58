//! What the leader and a witness do after a recovery that may have lost entries, and after a restore.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::command::{Command, Refusal, Request};
use epochwall_protocol::leader::{Condition, Leader, LeaderAction, LeaderConfig, Suspension, TICK_INTERVAL};
use epochwall_protocol::lineage::{Continuity, Position, Proof, TERMS_PER_ERA};
use epochwall_protocol::messages::*;
use epochwall_protocol::replica::{BACKLOG_LIMIT_BYTES, Replica};
use epochwall_protocol::state::{State, Witness};
use epochwall_protocol::witness::WitnessRole;
use epochwall_protocol::{HostIndex, LinkId, Term, Time};

use crate::fixture::*;

const LEASE: Duration = Duration::from_secs(5);
const RECOVERY_TERM: Term = 7 * TERMS_PER_ERA + 1;

/// A leader whose proposals commit at once. Link `n` belongs to `relay-n`.
struct Store {
    leader: Leader,
    replica: Replica,
    now: Time,
    floors: Option<FloorTable>,
    is_watch_resolved: bool,
}

impl Store {
    /// Elects a leader in `term`, and watches the entry that starts it.
    fn elect(state: State, term: Term) -> Self {
        let mut replica = Replica::new(state, BACKLOG_LIMIT_BYTES);
        let _ = replica.apply(Entry { term, data: None }, None);
        let mut leader = Leader::new(LeaderConfig { witness_limit: 3 }, term, &replica.state, Time::ZERO);
        leader.watch(&replica.state, 0, Condition::Acknowledged(replica.state.revision));
        Self { leader, replica, now: Time::ZERO, floors: None, is_watch_resolved: false }
    }

    /// Returns a recovered store with three hosts and three witnesses, and the end of the log that survived.
    fn recover() -> (Self, Position) {
        let mut fixture = Fixture::new();
        let build_witness = |index| {
            let id = parse_id(&format!("relay-{index}"));
            Witness { id, address: String::new(), failure_domain: String::new() }
        };
        fixture.accept(Command::InstallWitnesses { members: (0..3).map(build_witness).collect() });
        let position = fixture.state.get_position();
        (Self::elect(fixture.state, RECOVERY_TERM), position)
    }

    fn send(&mut self, link: LinkId, message: RelayToLeader) {
        self.leader.handle_message(&self.replica, link, message, self.now);
    }

    fn connect_relay(&mut self, link: LinkId, position: Position) {
        self.leader.handle_link_opened(&self.replica.state, link, parse_id(&format!("relay-{link}")), false, self.now);
        let (nonce, address, failure_domain, zone, stream_after) = Default::default();
        self.send(link, RelayToLeader::Hello(Hello { position, nonce, address, failure_domain, zone, stream_after }));
    }

    fn report(&mut self, host: HostIndex, Position { history, era, revision }: Position) {
        let session = SessionKey { history, id: self.replica.state.get_session_id(host).unwrap() };
        let (sequence, statuses, dropped_vm_ms) = Default::default();
        let report = Report { session, sequence, era, received: revision, applied: revision, statuses, dropped_vm_ms };
        self.send(0, RelayToLeader::Reports(vec![(host, report)]));
    }

    fn send_host_position(&mut self, host: &str, position: Position, lease: Duration) {
        self.send(0, RelayToLeader::HostPosition { host: parse_id(host), position, lease });
    }

    fn run_for(&mut self, duration: Duration) {
        let (deadline, term) = (self.now + duration, self.leader.get_term());
        while self.now < deadline {
            self.now += TICK_INTERVAL;
            self.leader.tick(&self.replica, self.now);
            while let Some(action) = self.leader.poll_action() {
                match action {
                    LeaderAction::StartQuorumRound(round) => {
                        self.leader.handle_quorum_round(&self.replica.state, round, self.now);
                    }
                    LeaderAction::Propose(command) => {
                        let (_, effects) = self.replica.apply(Entry { term, data: None }, Some(Request::from(command)));
                        self.leader.handle_applied(&self.replica, &effects, self.now);
                    }
                    LeaderAction::Send(link, LeaderToRelay::Floors(table)) => {
                        self.floors = Some(table);
                        self.send(link, RelayToLeader::FloorsLoaded { term });
                    }
                    LeaderAction::Resolve { .. } => self.is_watch_resolved = true,
                    LeaderAction::Send(..) => {}
                }
            }
        }
    }

    /// Returns a store that has verified its recovery, while host 2 had no session.
    fn recover_and_verify() -> (Self, Position) {
        let mut fixture = Fixture::new();
        fixture.accept(Command::EndSession { host: 2, session: fixture.state.get_session_id(2).unwrap() });
        let survived = fixture.state.get_position();
        let mut store = Self::elect(fixture.state, RECOVERY_TERM);
        store.connect_relay(0, survived);
        (0..2).for_each(|host| store.report(host, store.replica.state.get_position()));
        store.run_for(LEASE);
        assert!(!store.is_watch_resolved, "a session that only lost entries knew may still hold a lease");
        store.run_for(LEASE);
        assert!(store.is_watch_resolved);
        (store, survived)
    }

    fn is_stopped(&self) -> bool {
        matches!(self.replica.state.lineage.continuity, Continuity::Stopped(_))
    }
}

fn advance_position(position: Position) -> Position {
    Position { revision: position.revision + 1, ..position }
}

#[test]
fn a_lost_position_stays_outside_the_log_however_far_it_grows() {
    let mut fixture = Fixture::new();
    let survived = fixture.state.get_position();
    (0..10).for_each(|_| drop(fixture.state.apply(RECOVERY_TERM, None)));
    let current = fixture.state.get_position();
    assert!(fixture.state.is_contained(survived) && fixture.state.is_contained(current));
    for lost in [advance_position(survived), Position { era: 3, ..survived }, Position { era: 9, ..survived }] {
        assert!(!fixture.state.is_contained(lost));
    }
    let stop = |position| Some(Command::StopHistory { proof: Proof { node: parse_id("relay-0"), position } }.into());
    assert_eq!(fixture.state.apply(RECOVERY_TERM, stop(current)).0, Err(Refusal::Void));
    let ahead = advance_position(fixture.state.get_position());
    fixture.state.apply(RECOVERY_TERM, stop(ahead)).0.unwrap();
    let _ = fixture.state.apply(2 * RECOVERY_TERM, None);
    let verification = Command::VerifyHistory { era: fixture.state.lineage.get_era() };
    assert_eq!(fixture.state.apply(2 * RECOVERY_TERM, Some(verification.into())).0, Err(Refusal::Void));
}

#[test]
fn a_recovery_is_verified_a_lease_after_a_witness_majority_and_once_every_host_has_reported() {
    let (mut store, survived) = Store::recover();
    let current = store.replica.state.get_position();
    store.connect_relay(0, survived);
    (0..2).for_each(|host| store.report(host, current));
    store.report(2, survived);
    store.run_for(3 * LEASE);
    let missing = vec![parse_id("relay-1"), parse_id("relay-2")];
    assert_eq!(store.leader.get_suspension(), Some(&Suspension::Witnesses(missing)));
    store.connect_relay(1, survived);
    store.run_for(LEASE / 10);
    assert_eq!(store.leader.get_suspension(), Some(&Suspension::Hosts(vec![parse_id("host-2")])));
    store.report(2, current);
    store.run_for(LEASE * 9 / 10);
    assert!(!store.is_watch_resolved);
    store.run_for(LEASE / 5);
    assert!(store.is_watch_resolved && store.leader.get_suspension().is_none());
}

#[test]
fn a_relay_with_a_lost_position_stops_the_history_for_every_later_leader() {
    let (mut store, survived) = Store::recover();
    store.connect_relay(0, advance_position(survived));
    store.run_for(TICK_INTERVAL);
    let mut store = Store::elect(store.replica.state, RECOVERY_TERM + 1);
    (0..3).for_each(|link| store.connect_relay(link, survived));
    (0..3).for_each(|host| store.report(host, store.replica.state.get_position()));
    store.run_for(3 * LEASE);
    assert!(!store.is_watch_resolved);
    assert!(store.leader.get_suspension().unwrap().to_string().contains("store init --from-data-directory"));
}

#[test]
fn a_witness_of_the_new_era_refuses_a_lost_position() {
    let (mut store, survived) = Store::recover();
    store.connect_relay(0, survived);
    store.run_for(LEASE / 10);
    let mut witness = WitnessRole::new(0, Time::ZERO);
    witness.handle_floors(store.floors.unwrap());
    let mut is_answered = |position| {
        let request = WitnessRequest { position, generation: 0, batch: 0, renewals: Arc::default() };
        witness.handle_request(&request, Time::ZERO).is_some()
    };
    assert!(is_answered(survived) && is_answered(store.replica.state.get_position()));
    assert!(!is_answered(advance_position(survived)));
}

#[test]
fn a_late_proof_counts_only_from_a_host_that_was_absent() {
    for (host, is_stop_expected) in [("host-0", false), ("host-2", true), ("unknown-host", true)] {
        let (mut store, survived) = Store::recover_and_verify();
        store.send_host_position(host, advance_position(survived), Duration::ZERO);
        store.run_for(LEASE);
        assert_eq!(store.is_stopped(), is_stop_expected, "{host}");
    }
}

/// Returns a restored store with one relay, and a position of the history that it replaces.
fn restore_store() -> (Store, Position) {
    let state = Fixture::new().state;
    let replaced = state.get_position();
    let mut store = Store::elect(state.start_history(1000).into(), RECOVERY_TERM);
    store.connect_relay(0, store.replica.state.get_position());
    (store, replaced)
}

#[test]
fn a_restore_outlasts_the_longer_lease_that_a_host_reports() {
    let (mut store, replaced) = restore_store();
    store.run_for(Duration::from_secs(1));
    store.send_host_position("host-1", replaced, 6 * LEASE);
    store.run_for(6 * LEASE - Duration::from_secs(1));
    assert!(!store.is_watch_resolved);
    store.run_for(LEASE / 5);
    assert!(store.is_watch_resolved);
}

#[test]
fn a_restore_waits_while_a_relay_reaches_an_earlier_store() {
    let (mut store, _) = restore_store();
    for _ in 0..3 {
        store.send(0, RelayToLeader::EarlierStore);
        store.run_for(LEASE);
        assert_eq!(store.leader.get_suspension(), Some(&Suspension::EarlierStore(parse_id("relay-0"))));
    }
    store.run_for(LEASE / 5);
    assert!(store.is_watch_resolved);
}

#[test]
fn a_restore_stops_if_its_revisions_were_issued_before() {
    for (history, revision) in [(2000, 2000), (900, 1000)] {
        let (mut store, _) = restore_store();
        store.send_host_position("host-1", Position { history, era: 0, revision }, LEASE);
        store.run_for(2 * LEASE);
        assert!(store.is_stopped() && !store.is_watch_resolved);
    }
}
