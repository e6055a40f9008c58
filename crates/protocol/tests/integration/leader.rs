//! When the leader removes a silent relay from the directory, answers a relay, and admits a bulk load.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::command::{BulkVm, Command, Request};
use epochwall_protocol::leader::{BULK_ITEM_COUNT, Leader, LeaderAction, LeaderConfig, TICK_INTERVAL};
use epochwall_protocol::messages::{Entry, Hello, LeaderToRelay, RelayToLeader, Renewal, Report, SessionKey, VmStatus};
use epochwall_protocol::replica::{BACKLOG_LIMIT_BYTES, Replica};
use epochwall_protocol::{LinkId, Revision, Time};

use crate::fixture::*;

const RELAY_LINK: LinkId = 0;

/// A leader with one dedicated relay.
struct LeaderFixture {
    leader: Leader,
    replica: Replica,
    now: Time,
    is_relay_listed: bool,
    /// The relay has applied no later entry.
    relay_revision_limit: Revision,
    /// Whether the leader refused a renewal in its last answer.
    is_renewal_refused: bool,
}

impl LeaderFixture {
    fn new() -> Self {
        let (replica, now) = (Replica::new(Fixture::new().state, BACKLOG_LIMIT_BYTES), Time::ZERO);
        let mut leader = Leader::new(LeaderConfig { witness_limit: 0 }, TERM, &replica.state, now);
        leader.handle_link_opened(&replica.state, RELAY_LINK, parse_id("relay-0"), false, now);
        let (nonce, address, failure_domain, zone, stream_after) = Default::default();
        let hello = Hello { history: replica.state.history, nonce, address, failure_domain, zone, stream_after };
        leader.handle_message(&replica, RELAY_LINK, RelayToLeader::Hello(hello), now);
        let mut fixture = Self {
            leader,
            replica,
            now,
            is_relay_listed: false,
            relay_revision_limit: Revision::MAX,
            is_renewal_refused: false,
        };
        fixture.run_with_heartbeats(1_000);
        assert!(fixture.is_relay_listed);
        fixture
    }

    fn load_vms(&mut self, vm_count: usize, host: Option<&str>) {
        let (spec, prefix) = (build_spec(&[]), self.replica.state.revision);
        let build_vm = |index| BulkVm {
            id: parse_id(&format!("vm-{prefix}-{index}")),
            spec: spec.clone(),
            host: host.map(parse_id),
        };
        self.apply(Command::BulkLoad { policies: vec![], vms: (0..vm_count).map(build_vm).collect() });
    }

    fn add_hosts(&mut self, host_count: usize) {
        let Command::OpenSession { request, .. } = open_session(0, 0, &[]) else { unreachable!() };
        for index in 0..host_count {
            self.apply(Command::OpenSession { host: parse_id(&format!("extra-{index}")), request: request.clone() });
        }
    }

    fn apply(&mut self, command: Command) {
        let request = Request::from(command);
        let (result, effects) = self.replica.apply(Entry { term: TERM, data: Some(request.encode()) }, Some(request));
        result.unwrap();
        self.leader.handle_applied(&self.replica, &effects, self.now);
    }

    fn tick(&mut self) {
        self.now += TICK_INTERVAL;
        self.leader.tick(&self.replica, self.now);
        while let Some(action) = self.leader.poll_action() {
            match action {
                LeaderAction::StartQuorumRound(round) => {
                    self.leader.handle_quorum_round(&self.replica.state, round, self.now);
                }
                LeaderAction::Send(_, LeaderToRelay::Directory(directory)) => {
                    self.is_relay_listed = !directory.relays.is_empty();
                }
                LeaderAction::Send(_, LeaderToRelay::Renewed { refused, barred, .. }) => {
                    self.is_renewal_refused = !refused.is_empty() || !barred.is_empty();
                }
                _ => {}
            }
        }
    }

    /// Each heartbeat renews host 0's lease.
    fn run_with_heartbeats(&mut self, duration_ms: u64) {
        let deadline = self.now + Duration::from_millis(duration_ms);
        while self.now < deadline {
            self.tick();
            let revision = Some(self.replica.state.revision.min(self.relay_revision_limit));
            let session = self.replica.state.get_session_id(0).unwrap();
            let renewals = Arc::new(vec![Renewal { host: 0, session, generation: 0 }]);
            let heartbeat = RelayToLeader::Heartbeat { batch: 0, revision, subscriber_count: 0, renewals };
            self.leader.handle_message(&self.replica, RELAY_LINK, heartbeat, self.now);
        }
    }

    /// Host 0 reports the current revision, with one VM.
    fn report(&mut self, is_ready: bool) {
        let state = &self.replica.state;
        let session = SessionKey { history: state.history, id: state.get_session_id(0).unwrap() };
        let (epoch, is_open, contacted_epoch, is_handing_off, handoff) = Default::default();
        let statuses =
            vec![VmStatus { vm: parse_id("vm"), epoch, is_ready, is_open, contacted_epoch, is_handing_off, handoff }];
        let (received, applied) = (state.revision, state.revision);
        let report = Report { session, sequence: 0, received, applied, statuses, dropped_vm_ms: 0 };
        self.leader.handle_message(&self.replica, RELAY_LINK, RelayToLeader::Reports(vec![(0, report)]), self.now);
    }

    fn is_ready_for_bulk_entry(&self) -> bool {
        self.leader.is_ready_for_bulk_entry(&self.replica.state, self.now)
    }

    /// Returns whether the relay is listed at the end.
    fn run_silently(&mut self, duration_ms: u64) -> bool {
        let deadline = self.now + Duration::from_millis(duration_ms);
        while self.now < deadline {
            self.tick();
        }
        self.is_relay_listed
    }
}

#[test]
fn relay_may_be_silent_for_half_a_second_after_a_bulk_entry() {
    for host in [Some(HOSTS[0]), None] {
        let mut fixture = LeaderFixture::new();
        fixture.load_vms(BULK_ITEM_COUNT, host);
        assert!(fixture.run_silently(500), "host is {host:?}");
        fixture.run_with_heartbeats(1_000);
        assert!(fixture.run_silently(200) && !fixture.run_silently(75), "the ordinary timeout must return");
    }
}

#[test]
fn small_entry_does_not_extend_the_timeout() {
    let mut fixture = LeaderFixture::new();
    fixture.load_vms(BULK_ITEM_COUNT - 1, Some(HOSTS[0]));
    assert!(!fixture.run_silently(275));
}

#[test]
fn dead_relay_leaves_after_a_second_although_bulk_entries_continue() {
    let mut fixture = LeaderFixture::new();
    assert!(fixture.run_silently(200));
    let listings = [(); 6].map(|()| {
        fixture.load_vms(BULK_ITEM_COUNT, Some(HOSTS[0]));
        fixture.run_silently(225)
    });
    assert_eq!(listings, [true, true, true, false, false, false]);
}

#[test]
fn only_a_heartbeat_and_no_bulk_entry_brings_a_silent_relay_back() {
    let mut fixture = LeaderFixture::new();
    assert!(!fixture.run_silently(300));
    fixture.load_vms(BULK_ITEM_COUNT, Some(HOSTS[0]));
    assert!(!fixture.run_silently(50));
    fixture.run_with_heartbeats(50);
    assert!(fixture.is_relay_listed);
}

#[test]
fn heartbeat_is_answered_only_by_a_round_that_began_after_it_arrived() {
    let LeaderFixture { mut leader, replica, now, .. } = LeaderFixture::new();
    let rounds = [1, 2].map(|batch| {
        let heartbeat =
            RelayToLeader::Heartbeat { batch, revision: None, subscriber_count: 0, renewals: Arc::default() };
        leader.handle_message(&replica, RELAY_LINK, heartbeat, now);
        leader.tick(&replica, now);
        let select_round = |action| if let LeaderAction::StartQuorumRound(round) = action { Some(round) } else { None };
        std::iter::from_fn(|| leader.poll_action()).filter_map(select_round).last().unwrap()
    });
    let answered_batches = rounds.map(|round| {
        leader.handle_quorum_round(&replica.state, round, now);
        let select_batch = |action| match action {
            LeaderAction::Send(_, LeaderToRelay::Renewed { batch, .. }) => Some(batch),
            _ => None,
        };
        std::iter::from_fn(|| leader.poll_action()).filter_map(select_batch).max()
    });
    assert_eq!(answered_batches, [Some(1), Some(2)]);
}

#[test]
fn next_bulk_load_waits_for_the_relays() {
    let mut fixture = LeaderFixture::new();
    fixture.load_vms(BULK_ITEM_COUNT, None);
    assert!(!fixture.is_ready_for_bulk_entry());
    fixture.run_with_heartbeats(25);
    assert!(fixture.is_ready_for_bulk_entry());
}

#[test]
fn next_bulk_load_waits_for_a_host_to_apply_and_index_the_last_one_but_only_for_a_lease() {
    let mut fixture = LeaderFixture::new();
    fixture.report(true);
    fixture.load_vms(BULK_ITEM_COUNT, Some(HOSTS[0]));
    fixture.run_with_heartbeats(25);
    assert!(!fixture.is_ready_for_bulk_entry());
    fixture.report(true);
    assert!(fixture.is_ready_for_bulk_entry());
    fixture.report(false);
    fixture.run_with_heartbeats(4_950);
    assert!(!fixture.is_ready_for_bulk_entry());
    fixture.run_with_heartbeats(25);
    assert!(fixture.is_ready_for_bulk_entry());
}

#[test]
fn relay_may_be_silent_for_half_a_second_while_the_hosts_of_a_bulk_load_fetch_their_rules() {
    let mut fixture = LeaderFixture::new();
    fixture.load_vms(BULK_ITEM_COUNT, Some(HOSTS[0]));
    fixture.report(false);
    fixture.run_with_heartbeats(2_000);
    assert!(fixture.run_silently(500) && !fixture.run_silently(550));
}

/// A small fleet's hosts can move to the store nodes. A large fleet's have nowhere to go.
#[test]
fn relay_that_is_behind_stops_bulk_loads_and_costs_no_lease_in_a_large_fleet() {
    for (host_count, is_large) in [(300, false), (3_001, true)] {
        let mut fixture = LeaderFixture::new();
        fixture.add_hosts(host_count);
        fixture.relay_revision_limit = fixture.replica.state.revision;
        fixture.load_vms(BULK_ITEM_COUNT, Some(HOSTS[0]));
        fixture.run_with_heartbeats(8_000);
        assert_eq!((fixture.is_renewal_refused, fixture.is_ready_for_bulk_entry()), (!is_large, !is_large));
        if is_large {
            fixture.relay_revision_limit = Revision::MAX;
            fixture.run_with_heartbeats(4_900);
            assert!(!fixture.is_renewal_refused);
            fixture.run_with_heartbeats(200);
            assert!(fixture.is_renewal_refused, "the host has had a lease to apply the change");
        }
    }
}
