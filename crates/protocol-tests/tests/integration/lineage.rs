//! What the leader and the witnesses do after a recovery that may have lost entries, and after a restore.

mod lost_sessions;
mod released_skips;
mod restores;
mod skips;
mod slot_commands;
mod strides;
mod tails;
mod unproven_disks;

use std::time::Duration;

use az::Az;
use epochwall_lease::*;
use epochwall_protocol::lineage::{Continuity, Position, Proof, TERMS_PER_ERA, encode_era_field};
use epochwall_protocol::messages::{SessionRequest, *};
use epochwall_protocol::timing::LEADER_TICK_INTERVAL;
use epochwall_protocol::{HostIndex, LinkId, Location, Revision, SessionId, Term, Time};
use epochwall_relay_core::{Relay, RelayAction, RelayConfig};
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{State, Tables};
use epochwall_store_core::leader::{Condition, LeaderConfig, Suspension};
use epochwall_store_core::shard::ShardCount;
use epochwall_store_core::{EFFECT_LOG_LIMIT_BYTES, EffectLog, ShardedNode, StoreAction};

use crate::fixture::*;

const LEASE: Duration = Duration::from_secs(5);
const RECOVERY_TERM: Term = Term(7 * TERMS_PER_ERA + 1);
/// The links below it belong to the witnesses.
const RELAY_LINK: LinkId = 3;

/// One store node whose proposals commit at once, one relay with every host, and three dedicated witnesses.
struct World {
    node: ShardedNode,
    term: Term,
    witnesses: Vec<Witness>,
    /// The first this many witnesses reach the store node.
    connected_count: usize,
    /// Otherwise proposals are lost.
    is_committing: bool,
    is_skip_committing: bool,
    now: Time,
    is_watch_resolved: bool,
}

impl World {
    /// Returns a world whose witnesses form a set that every host knows.
    fn start() -> Self {
        Self::start_from(Fixture::new().state)
    }

    fn start_from(state: State) -> Self {
        let create_member = |index: u64| {
            let (id, address) = (format!("witness-{index}"), format!("witness-{index}:7400"));
            Member { id: parse_id(&id), address, failure_domain: id }
        };
        let create_witness = |index| Witness::new(create_member(index), 0, index, Time::ZERO);
        let mut tables = Tables::clone(&state);
        tables
            .leases
            .fix_slots(SlotList::from_witnesses((0..3).map(create_member).map(|member| (member.id, member.address))));
        let mut world = Self {
            node: create_node(),
            term: TERM,
            witnesses: (0..3).map(create_witness).collect(),
            connected_count: 3,
            is_committing: true,
            is_skip_committing: true,
            now: Time::ZERO,
            is_watch_resolved: false,
        };
        world.elect(tables.into(), TERM);
        world.run_for(LEASE / 20);
        // Below feature level 4, only a leader of release 0.3 installs a set.
        if world.get_state().list_dedicated_witnesses().next().is_none() {
            let (id, members) = (world.get_state().leases.get_revision(), (0..3).map(create_member).collect());
            world.commit(Command::Lease(LeaseCommand::InstallSet { id, kind: SetKind::Dedicated, members }));
        }
        world.report_every_session();
        world.run_for(2 * LEASE);
        assert!(world.witnesses.iter().all(Witness::is_member));
        world
    }

    /// Starts a new store node on `state`, and watches the entry that elects it.
    fn elect(&mut self, state: State, term: Term) {
        self.node = create_node();
        self.node.restore_state(state);
        self.start_term(term);
    }

    /// Elects a node that has no links yet.
    fn start_term(&mut self, term: Term) {
        let (history, now) = (self.get_state().history, self.now);
        self.term = term;
        self.is_watch_resolved = false;
        self.node.handle_raft_status(Some(term), Vec::new(), now);
        let _ = self.node.apply_entry(term, None, now);
        let (leader, replica) = self.node.get_leader_mut().unwrap();
        leader.watch(replica, 0, Condition::Acknowledged(replica.revision));
        for link in 0..RELAY_LINK {
            self.node.handle_witness_link_opened(link, parse_id(&format!("witness-{link}")), SetKind::Dedicated);
        }
        self.node.handle_relay_link_opened(RELAY_LINK, parse_id("relay-0"), false, now);
        let location = Location { address: String::new(), failure_domain: String::new(), zone: None };
        self.send(RelayToStore::Hello(Hello {
            history,
            term,
            location,
            capacity: 10,
            former_hosts: Default::default(),
        }));
        for (slot, host) in (0..).zip(HOSTS) {
            self.send_event(slot, HostEvent::Attached { host: parse_id(host), is_primary: true });
        }
    }

    /// Returns the end of the log that survived.
    fn recover(&mut self) -> Position {
        let state = self.get_state().clone();
        let survived = state.get_position();
        self.elect(state, RECOVERY_TERM);
        survived
    }

    fn get_state(&self) -> &State {
        self.node.get_state().unwrap()
    }

    fn get_suspension(&self) -> Option<&Suspension> {
        self.node.get_leader().unwrap().0.leader.get_suspension()
    }

    fn is_stopped(&self) -> bool {
        matches!(self.get_state().lineage.continuity, Continuity::Stopped(_))
    }

    fn commit(&mut self, command: Command) {
        let _ = self.node.apply_entry(self.term, Some(command.into()), self.now);
    }

    fn send(&mut self, message: RelayToStore) {
        self.node.handle_relay_message(RELAY_LINK, message, self.now);
    }

    fn send_event(&mut self, slot: Slot, event: HostEvent) {
        self.send(RelayToStore::Hosts(HostBatch { events: vec![(slot, event)], ..HostBatch::default() }));
    }

    fn report(&mut self, host: HostIndex, Position { history, era, revision, term }: Position) {
        let era = encode_era_field(era, term);
        let session = SessionKey { history, id: self.get_state().get_session_id(host).unwrap() };
        let (sequence, lagging, preparing, statuses, dropped_vm_ms) = Default::default();
        let report = Report {
            session,
            sequence,
            era,
            received: revision,
            lagging,
            preparing,
            statuses,
            dropped_vm_ms,
            feature_level: Default::default(),
            description: Default::default(),
            migration_outcomes: Default::default(),
        };
        self.send_event(host, HostEvent::Report(report));
    }

    /// Returns whether a host of `session` gets a lease at `position`.
    fn renew(&mut self, host: HostIndex, session: u64, position: Position) -> bool {
        self.now += Duration::from_millis(1);
        let leases = &self.get_state().leases;
        let terms = leases.get_session_terms(host, SessionId(session)).unwrap();
        let mut renewer = Renewer::new(terms, leases.get_witness_view());
        renewer.set_era(position.era);
        renewer.set_term(position.term);
        renewer.handle_timeout(position.revision, self.now);
        while let Some(action) = renewer.poll_action() {
            if let RenewerAction::Send { datagram, .. } = action {
                let replies = self.witnesses.iter_mut().filter_map(|one| one.handle_datagram(&datagram, self.now));
                replies.for_each(|reply| renewer.handle_datagram(&reply, self.now));
            }
        }
        renewer.get_lease_deadline() > self.now
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.now += LEADER_TICK_INTERVAL;
            let now = self.now;
            for (link, witness) in (0..).zip(&self.witnesses).take(self.connected_count) {
                self.node.handle_witness_message(link, &WitnessToStore::Status(witness.get_status(now)), now);
            }
            self.send(RelayToStore::Pong(Default::default()));
            let (leader, replica) = self.node.get_leader_mut().unwrap();
            leader.record_stored_revision(replica.revision);
            self.node.handle_timeout(now);
            while let Some(action) = self.node.poll_action(now) {
                match action {
                    StoreAction::Propose(command) if self.is_committing => self.commit(command),
                    StoreAction::ProposeSkip(era) if self.is_committing && self.is_skip_committing => {
                        let unix_time_us = self.get_state().history + now.as_micros().az::<u64>();
                        self.commit(self.node.build_skip(era, unix_time_us));
                    }
                    StoreAction::SendToWitness(link, message) => {
                        if let Some(reply) = self.witnesses[link.az::<usize>()].handle_message(&message, now) {
                            self.node.handle_witness_message(link, &reply, now);
                        }
                    }
                    StoreAction::Resolve(..) => self.is_watch_resolved = true,
                    _ => {}
                }
            }
        }
    }

    fn request_sessions(&mut self, hosts: std::ops::Range<Slot>) {
        hosts.clone().for_each(|slot| self.send_event(slot, build_abandoned_event(Position::default(), LEASE)));
        let (abandoned_secrets, failure_domain, handoff_address) = Default::default();
        let request = SessionRequest {
            nonce: [9; 32],
            abandoned_secrets,
            failure_domain,
            handoff_address,
            feature_level: Default::default(),
            description: Default::default(),
        };
        hosts.for_each(|slot| self.send_event(slot, HostEvent::Open(request.clone())));
    }

    /// Does what `cluster fence-witnesses` does.
    fn attest(&mut self, set: SetId) {
        self.commit(Command::Lease(LeaseCommand::AttestStopped { set }));
        let (leader, replica) = self.node.get_leader_mut().unwrap();
        leader.attest_unlisted_set(replica, set, self.now);
    }

    fn report_every_session(&mut self) {
        for host in 0..3 {
            if self.get_state().get_session_id(host).is_some() {
                self.report(host, self.get_state().get_position());
            }
        }
    }
}

fn create_node() -> ShardedNode {
    let fencer = FencerConfig { witness_limit: 3, ..FencerConfig::default() };
    ShardedNode::new(
        LeaderConfig { fencer, secret: [1; 32], shard_count: ShardCount::from_limit(2) },
        EFFECT_LOG_LIMIT_BYTES,
    )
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
    let _ = fixture.state.apply(Term(2 * RECOVERY_TERM.0), None);
    let verification = Command::VerifyHistory { era: fixture.state.lineage.get_era() };
    assert_eq!(fixture.state.apply(Term(2 * RECOVERY_TERM.0), Some(verification.into())).0, Err(Refusal::Void));
}

#[test]
fn a_recovery_is_verified_a_lease_after_a_witness_majority_and_once_every_host_has_reported() {
    let mut world = World::start();
    assert!(world.renew(2, world.get_state().get_session_id(2).unwrap().0, world.get_state().get_position()));
    let survived = world.recover();
    world.connected_count = 1;
    let current = world.get_state().get_position();
    (0..2).for_each(|host| world.report(host, current));
    world.report(2, survived);
    world.run_for(LEASE / 2);
    let missing = vec![parse_id("witness-1"), parse_id("witness-2")];
    let set = world.get_state().leases.list_sets().last().unwrap().id;
    assert_eq!(world.get_suspension(), Some(&Suspension::Witnesses { witnesses: missing, set }));
    let expected_command = format!("`epochwall cluster fence-witnesses {set} --confirm-stopped`");
    assert!(world.get_suspension().unwrap().to_string().ends_with(&expected_command));
    assert!(world.renew(0, world.get_state().get_session_id(0).unwrap().0, survived));
    world.connected_count = 2;
    world.run_for(LEASE / 50);
    assert_eq!(world.get_suspension(), Some(&Suspension::Hosts(vec![parse_id("host-2")])));
    world.report(2, current);
    world.run_for(LEASE * 9 / 10);
    assert!(!world.is_watch_resolved, "a session that only lost entries knew may still hold a lease");
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved && world.get_suspension().is_none());
}

#[test]
fn silent_witnesses_hold_a_recovery_until_a_lease_after_an_operator_attests_their_stop() {
    let mut world = World::start();
    let set = world.get_state().leases.list_sets()[0].id;
    world.recover();
    world.connected_count = 0;
    for _ in 0..10 {
        world.report_every_session();
        world.run_for(LEASE);
    }
    world.commit(Command::Lease(LeaseCommand::AttestStopped { set }));
    world.run_for(LEASE);
    assert!(!world.is_watch_resolved);
    world.run_for(LEASE / 5);
    assert!(world.is_watch_resolved);
}

#[test]
fn a_host_with_a_lost_position_stops_the_history_for_every_later_leader_and_keeps_its_lease() {
    let mut world = World::start();
    let lost = advance_position(world.recover());
    world.report(0, lost);
    world.run_for(LEASE / 10);
    world.elect(world.get_state().clone(), RECOVERY_TERM + 1);
    world.report_every_session();
    world.run_for(3 * LEASE);
    assert!(!world.is_watch_resolved);
    assert!(world.get_suspension().unwrap().to_string().contains("store init --from-data-directory"));
    assert!(world.renew(0, world.get_state().get_session_id(0).unwrap().0, lost));
}

#[test]
fn a_stop_is_reported_only_once_it_is_committed() {
    let mut world = World::start();
    let lost = advance_position(world.recover());
    world.is_committing = false;
    world.report(0, lost);
    world.run_for(LEASE);
    assert!(matches!(world.get_suspension(), Some(Suspension::Stopping(_))) && !world.is_stopped());
    assert!(!world.get_suspension().unwrap().to_string().contains("store init"));
    world.is_committing = true;
    world.run_for(LEASE / 5);
    assert!(matches!(world.get_suspension(), Some(Suspension::Stopped(_))) && world.is_stopped());
}

#[test]
fn a_witness_with_a_lost_table_stops_the_history() {
    let mut world = World::start();
    let old_state = world.get_state().clone();
    world.commit(Command::Lease(LeaseCommand::SetLease(LEASE / 2)));
    world.run_for(LEASE / 10);
    world.connected_count = 0;
    world.elect(old_state, RECOVERY_TERM);
    (0..10).for_each(|step| world.commit(Command::Lease(LeaseCommand::SetLease(LEASE - Duration::from_millis(step)))));
    world.connected_count = 1;
    world.run_for(LEASE / 10);
    assert!(world.is_stopped());
}

#[test]
fn a_late_lost_session_gets_no_lease_and_stops_the_history_unless_its_host_is_verified() {
    for (host, is_stop_expected) in [(0, false), (2, true), (7, true)] {
        let mut world = World::start();
        world.commit(Command::EndSession { host: 2, session: world.get_state().get_session_id(2).unwrap() });
        let lost = advance_position(world.recover());
        world.report_every_session();
        world.run_for(2 * LEASE);
        assert!(world.is_watch_resolved);
        assert!(!world.renew(host, lost.revision.0, lost));
        world.run_for(LEASE / 10);
        assert_eq!(world.is_stopped(), is_stop_expected, "host {host}");
        assert!(!world.renew(host, lost.revision.0, lost), "it lacks the changes that were acknowledged meanwhile");
    }
}

#[test]
fn a_store_that_never_recovered_believes_only_a_host_that_it_never_listed_and_only_of_its_own_history() {
    for (host, history_offset, has_vm, delay_seconds, is_stop_expected) in [
        ("host-0", 0, false, 0, false),
        ("new", 1000, false, 0, false),
        ("new", 0, false, 31, true),
        ("new", 0, true, 0, true),
        ("new", 0, true, 31, false),
    ] {
        let mut world = World::start();
        let mut state = State::from(Tables::new(1, LEASE));
        for command in (0..HOSTS.len()).map(|host| open_session(host, 0, &[])).chain(has_vm.then(|| put_vm("vm", &[])))
        {
            state.apply(TERM, Some(command.into())).0.unwrap();
        }
        world.connected_count = 0;
        world.elect(state, TERM + 1);
        world.run_for(Duration::from_secs(delay_seconds));
        let position = Position {
            history: world.get_state().history + history_offset,
            era: 5,
            revision: Revision(9),
            term: Term::ZERO,
        };
        world.send_event(9, HostEvent::Attached { host: parse_id(host), is_primary: true });
        world.send_event(9, build_abandoned_event(position, LEASE));
        world.run_for(LEASE / 10);
        assert_eq!(world.is_stopped(), is_stop_expected, "{host}, has_vm={has_vm}, delay_seconds={delay_seconds}");
    }
}

#[test]
fn a_later_leader_believes_an_unlisted_host_at_first_unless_a_vm_is_placed() {
    for (has_placed_vm, delay_seconds, is_stop_expected) in [(false, 0, true), (false, 31, false), (true, 0, false)] {
        let mut world = World::start();
        if !has_placed_vm {
            let mut state = State::from(Tables::new(1, LEASE));
            state.apply(TERM, Some(put_vm("vm", &[]).into())).0.unwrap();
            world.elect(state, TERM);
            let registration = LeaseCommand::RegisterWitness { id: parse_id("other"), nonce: 1, replaces: None };
            world.commit(Command::Lease(registration));
        }
        let state = world.get_state().clone();
        assert!(state.leases.has_registrations(), "the next leader would count as the first");
        assert_eq!(state.vms.values().any(|vm| !vm.grants.is_empty()), has_placed_vm);
        world.connected_count = 0;
        world.elect(state, TERM + 1);
        world.run_for(Duration::from_secs(delay_seconds));
        let position = Position { history: world.get_state().history, era: 5, revision: Revision(9), term: Term::ZERO };
        world.send_event(9, HostEvent::Attached { host: parse_id("new"), is_primary: true });
        world.send_event(9, build_abandoned_event(position, LEASE));
        world.run_for(LEASE / 10);
        assert_eq!(world.is_stopped(), is_stop_expected, "has_placed_vm={has_placed_vm}, delay={delay_seconds} s");
    }
}

#[test]
fn a_later_leader_that_saw_the_history_begin_believes_an_unlisted_host_although_a_vm_is_placed() {
    for (is_replay, delay_seconds, is_stop_expected) in [(false, 20, true), (false, 31, false), (true, 20, false)] {
        let mut world = World::start();
        world.connected_count = 0;
        world.node = create_node();
        world.node.restore_state(Fixture::new().state);
        if is_replay {
            world.node.record_stored_entries();
        }
        world.commit(Command::Lease(LeaseCommand::RegisterWitness { id: parse_id("other"), nonce: 1, replaces: None }));
        assert!(world.get_state().vms.values().any(|vm| !vm.grants.is_empty()));
        world.now += Duration::from_secs(delay_seconds);
        world.start_term(TERM + 1);
        world.run_for(LEASE / 10);
        let position = Position { history: world.get_state().history, era: 5, revision: Revision(9), term: Term::ZERO };
        world.send_event(9, HostEvent::Attached { host: parse_id("new"), is_primary: true });
        world.send_event(9, build_abandoned_event(position, LEASE));
        world.run_for(LEASE / 10);
        assert_eq!(world.is_stopped(), is_stop_expected, "is_replay={is_replay}, delay={delay_seconds} s");
    }
}

#[test]
fn the_disk_of_a_host_from_another_cluster_does_not_stop_a_recovery() {
    let mut world = World::start();
    let survived = world.recover();
    world.send_event(9, HostEvent::Attached { host: parse_id("new"), is_primary: true });
    world.send_event(9, build_abandoned_event(Position { history: survived.history + 1000, ..survived }, LEASE));
    world.run_for(LEASE / 10);
    assert!(!world.is_stopped());
}

#[test]
fn a_reused_revision_has_another_body_key_than_the_lost_one() {
    let survived = World::start().get_state().clone();
    // An era's first term makes no stride.
    let [lost_key, reused_key, other_key] = [TERM, Term(7 * TERMS_PER_ERA), Term(14 * TERMS_PER_ERA)].map(|term| {
        let mut state = survived.clone();
        let _ = state.apply(term, None);
        let mut effects = EffectLog::new(&state, EFFECT_LOG_LIMIT_BYTES);
        let (_, changed) = state.apply(term, Some(put_policy("acme.web", [5]).into()));
        effects.record_entry(&state, &changed, Vec::new);
        match &effects.find_entry(state.revision).unwrap().effects[0].effect.kind {
            EffectKind::Rules(changes) => changes.dependencies[0].body.clone(),
            other => panic!("expected rule changes, got {other:?}"),
        }
    });
    assert_eq!(lost_key.revision, reused_key.revision);
    assert_ne!(lost_key, reused_key, "a relay would serve the lost body from its cache");
    assert_ne!(reused_key, other_key, "two recoveries from one disk end its era alike");
}

#[test]
fn a_replaced_history_stops_and_grants_no_lease() {
    let mut world = World::start();
    let (position, session) = (world.get_state().get_position(), world.get_state().get_session_id(0).unwrap());
    assert!(world.renew(0, session.0, position));
    world.send(RelayToStore::Position(Position { history: 1000, era: 0, revision: Revision::ZERO, term: Term::ZERO }));
    world.run_for(LEASE / 10);
    assert!(world.is_stopped() && !world.renew(0, session.0, position));
}

fn build_abandoned_event(position: Position, max_lease: Duration) -> HostEvent {
    HostEvent::Abandoned(AbandonedSession { position, witnesses: WitnessView { max_lease, ..WitnessView::default() } })
}

fn build_store_set(address: &str) -> WitnessSet {
    let member = Member { id: parse_id("store-0"), address: address.into(), failure_domain: String::new() };
    WitnessSet { id: Revision::ZERO, kind: SetKind::Store, members: vec![member], status: SetStatus::Current }
}

fn build_abandoned_session(position: Position, revision: u64, set: WitnessSet) -> AbandonedSession {
    AbandonedSession {
        position,
        witnesses: WitnessView { revision: Revision(revision), sets: vec![set].into(), ..WitnessView::default() },
    }
}
