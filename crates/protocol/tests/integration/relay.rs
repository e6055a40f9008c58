//! When a relay passes its hosts' reports to the leader, and when it replaces its replica.

use std::collections::BTreeMap;

use epochwall_protocol::command::Command;
use epochwall_protocol::messages::{
    AgentToRelay, Directory, LeaderToRelay, RelayToAgent, RelayToLeader, Report, SessionKey, Subscription, Update,
};
use epochwall_protocol::relay::{Relay, RelayAction, RelayConfig, TICK_INTERVAL};
use epochwall_protocol::state::State;
use epochwall_protocol::{HostIndex, LinkId, Time};

use crate::fixture::*;

const LEADER_LINK: LinkId = 100;

/// A relay to which each host is subscribed, on the link with its index. Every host has `acme.web`, and only host 2
/// has `acme.db`.
struct RelayFixture {
    relay: Relay,
    state: State,
    now: Time,
    /// The updates that the hosts have not reported.
    updates: BTreeMap<LinkId, Update>,
}

impl RelayFixture {
    fn new() -> Self {
        let mut fixture = Fixture::new();
        for (vm, host, policies) in [("vm-1", 1, &["acme.web"][..]), ("vm-2", 2, &["acme.web", "acme.db"])] {
            fixture.accept(put_vm(vm, policies));
            fixture.accept(place_vm(vm, host, 0));
        }
        let (address, failure_domain, zone) = Default::default();
        let config = RelayConfig { nonce: 0, address, failure_domain, zone, is_embedded: false };
        let (state, now) = (fixture.state, Time::ZERO);
        let mut relay = Relay::new(config, now);
        relay.handle_snapshot(state.clone());
        relay.handle_leader_message(LEADER_LINK, LeaderToRelay::Leading { history: state.history, term: TERM }, now);
        let mut fixture = Self { relay, state, now, updates: BTreeMap::new() };
        for (link, host) in (0..).zip(HOSTS) {
            fixture.relay.handle_agent_link_opened(link, parse_id(host));
            fixture.subscribe(link, 1);
            fixture.report(link);
        }
        // The first tick sends a heartbeat. The next heartbeat, which releases every report, is ten ticks away.
        fixture.tick();
        fixture
    }

    fn subscribe(&mut self, link: LinkId, number: u64) {
        self.send_subscription(link, number);
        self.poll();
    }

    fn send_subscription(&mut self, link: LinkId, number: u64) {
        let id = self.state.get_session_id(link as HostIndex).unwrap();
        let session = SessionKey { history: self.state.history, id };
        let subscription = Subscription { session, number, revision: 0, vms: Vec::new(), policies: Vec::new() };
        self.relay.handle_agent_message(link, AgentToRelay::Subscribe(subscription), self.now);
    }

    fn apply(&mut self, command: Command) {
        self.relay.apply_entry(TERM, Some(command.into()));
        self.poll();
    }

    fn report(&mut self, link: LinkId) -> Vec<Vec<HostIndex>> {
        self.send_report(link);
        self.poll()
    }

    fn send_report(&mut self, link: LinkId) {
        let Update { session, cursor, revision, .. } = self.updates.remove(&link).expect("the host has an update");
        let (received, applied, statuses) = (revision, revision, Vec::new());
        let report = Report { session, sequence: revision, received, applied, statuses, dropped_vm_ms: 0 };
        self.relay.handle_agent_message(link, AgentToRelay::Report { cursor, report }, self.now);
    }

    /// Returns the link of the update.
    fn take_update(&mut self) -> Option<LinkId> {
        let (link, mut messages) = self.relay.poll_update(self.now)?;
        let RelayToAgent::Update(update) = messages.remove(0) else { panic!("an update comes first") };
        self.updates.insert(link, update);
        Some(link)
    }

    fn tick(&mut self) -> Vec<Vec<HostIndex>> {
        self.now += TICK_INTERVAL;
        self.relay.tick(self.now);
        self.poll()
    }

    /// Returns the hosts in each message of reports to the leader.
    fn poll(&mut self) -> Vec<Vec<HostIndex>> {
        while self.take_update().is_some() {}
        let list_hosts = |action| match action {
            RelayAction::SendToLeader(_, RelayToLeader::Reports(reports)) => {
                Some(reports.into_iter().map(|(host, _)| host).collect())
            }
            _ => None,
        };
        std::iter::from_fn(|| self.relay.poll_action()).filter_map(list_hosts).collect()
    }
}

#[test]
fn reports_of_one_change_leave_in_one_message_with_the_last_report() {
    let mut fixture = RelayFixture::new();
    fixture.apply(put_policy("acme.web", [3]));
    assert!(fixture.report(2).is_empty() && fixture.report(0).is_empty());
    assert_eq!(fixture.report(1), [[2, 0, 1]]);
}

#[test]
fn silent_host_holds_the_other_reports_for_one_tick_and_no_later_change() {
    let mut fixture = RelayFixture::new();
    fixture.apply(put_policy("acme.web", [3]));
    assert!(fixture.report(1).is_empty() && fixture.report(2).is_empty());
    assert_eq!(fixture.tick(), [[1, 2]]);
    fixture.apply(put_policy("acme.db", [4]));
    assert_eq!(fixture.report(2), [[2]]);
    assert_eq!(fixture.report(0), [[0]]);
}

#[test]
fn report_of_a_placement_is_not_held_for_a_change() {
    let mut fixture = RelayFixture::new();
    fixture.apply(put_policy("acme.web", [3]));
    fixture.apply(delete_vm("vm-2"));
    assert!(fixture.report(2).is_empty());
    assert_eq!(fixture.report(2), [[2, 2]]);
}

#[test]
fn report_of_two_merged_changes_is_not_held_for_either() {
    let mut fixture = RelayFixture::new();
    fixture.apply(put_policy("acme.db", [3]));
    fixture.apply(put_policy("acme.web", [4]));
    fixture.apply(put_policy("acme.db", [5]));
    assert_eq!(fixture.report(2), [[2]]);
    assert_eq!(fixture.report(2), [[2]]);
    assert!(fixture.report(0).is_empty());
    assert_eq!(fixture.report(1), [[0, 1]]);
}

#[test]
fn host_that_disconnects_holds_no_report() {
    let mut fixture = RelayFixture::new();
    fixture.apply(put_policy("acme.web", [3]));
    fixture.relay.handle_agent_link_closed(0);
    assert!(fixture.report(1).is_empty());
    assert_eq!(fixture.report(2), [[1, 2]]);
}

#[test]
fn replaced_subscriptions_do_not_fill_the_pacing_window() {
    let mut fixture = RelayFixture::new();
    (2..100).for_each(|number| fixture.subscribe(0, number));
    fixture.subscribe(1, 2);
    assert_eq!(fixture.report(1), [[1]]);
}

#[test]
fn leader_of_a_later_history_makes_the_relay_close_its_links_and_load_a_snapshot() {
    let RelayFixture { mut relay, state, now, .. } = RelayFixture::new();
    relay.handle_leader_message(LEADER_LINK + 1, LeaderToRelay::Leading { history: state.history + 1, term: 0 }, now);
    assert_eq!((relay.get_revision(), relay.count_subscribers()), (None, 0));
    let actions: Vec<_> = std::iter::from_fn(|| relay.poll_action()).collect();
    let closed_count = actions.iter().filter(|action| matches!(action, RelayAction::CloseAgentLink(_))).count();
    assert_eq!(closed_count, HOSTS.len());
    assert!(actions.iter().any(|action| matches!(action, RelayAction::LoadSnapshot)), "{actions:?}");
}

#[test]
fn relay_offers_only_a_whole_replica_and_only_with_its_leaders_directory() {
    let RelayFixture { mut relay, state, now, .. } = RelayFixture::new();
    let history = state.history;
    let send_directory = |relay: &mut Relay, term| {
        let directory = Directory { stamp: (history, term, 1), ..Directory::default() };
        relay.handle_leader_message(LEADER_LINK, LeaderToRelay::Directory(directory.into()), now);
    };
    assert!(relay.copy_tables().is_none());
    send_directory(&mut relay, TERM);
    assert_eq!(relay.copy_tables().unwrap().vms.len(), state.vms.len());
    relay.handle_store_link_closed(LEADER_LINK);
    assert!(relay.copy_tables().is_none());
    relay.handle_leader_message(LEADER_LINK, LeaderToRelay::Leading { history, term: TERM + 1 }, now);
    assert!(relay.copy_tables().is_none());
    send_directory(&mut relay, TERM + 1);
    assert!(relay.copy_tables().is_some());

    relay.handle_leader_message(LEADER_LINK, LeaderToRelay::SnapshotRequired { history, revision: u64::MAX }, now);
    relay.handle_host_table(state.copy_hosts().into());
    assert!(relay.copy_tables().is_none());
    relay.handle_snapshot(state);
    assert!(relay.copy_tables().is_some());
}

#[test]
fn each_waiting_subscription_starts_at_the_revision_that_it_needs() {
    let mut fixture = RelayFixture::new();
    let (history, base_revision) = (fixture.state.history, fixture.state.revision);
    for (link, lead) in [(0, 4), (1, 2), (2, 3)] {
        let session = SessionKey { history, id: fixture.state.get_session_id(link as HostIndex).unwrap() };
        let (revision, vms, policies) = (base_revision + lead, Vec::new(), Vec::new());
        let subscription = Subscription { session, number: 2, revision, vms, policies };
        fixture.relay.handle_agent_message(link, AgentToRelay::Subscribe(subscription), fixture.now);
    }
    for expected_links in [&[][..], &[1], &[1, 2], &[0, 1, 2]] {
        fixture.apply(Command::Acknowledge { through: 0, except: Vec::new() });
        assert!(fixture.updates.keys().eq(expected_links), "{:?}", fixture.updates.keys());
    }
}

#[test]
fn paced_update_is_sent_although_a_narrower_one_is_always_due() {
    let mut fixture = RelayFixture::new();
    fixture.send_subscription(0, 2);
    let is_sent = (10..14).any(|priority| {
        fixture.relay.apply_entry(TERM, Some(put_policy("acme.db", [priority]).into()));
        let link = fixture.take_update().unwrap();
        fixture.send_report(link);
        link == 0
    });
    assert!(is_sent);
}
