//! How a relay queues and paces effects, and passes reports to the leader.

mod bodies;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::messages::*;
use epochwall_protocol::{LinkId, Location, Revision, SessionId, Time};
use epochwall_relay_core::{Relay, RelayAction, RelayConfig};

use crate::agent_fixture::{POLICY, create_key};
use crate::fixture::*;

const LEADER: LinkId = 1_000;
const FOLLOWER: LinkId = 1_001;
const CAPACITY: u32 = 100;

/// A relay with two store links. Each host's link and slot are its number.
struct RelayFixture {
    relay: Relay,
    now: Time,
    /// For each link, the count of its updates and its last effect's revision.
    progress: BTreeMap<LinkId, (u64, Revision)>,
    batches: Vec<HostBatch>,
    /// The store link and the revision of each fetch.
    fetches: Vec<(LinkId, Revision)>,
    /// The agent link and the size of each body.
    bodies: Vec<(LinkId, usize)>,
    other_actions: Vec<RelayAction>,
}

impl RelayFixture {
    /// Each host is subscribed, and has reported revision 1. The cache holds 1 MB.
    fn new(host_count: LinkId) -> Self {
        let location = Location { address: String::new(), failure_domain: String::new(), zone: None };
        let relay = Relay::new(RelayConfig { location, capacity: CAPACITY, body_cache_limit_bytes: 1_000_000 });
        let (progress, batches, fetches, bodies, other_actions) = Default::default();
        let mut fixture = Self { relay, now: Time::ZERO, progress, batches, fetches, bodies, other_actions };
        for link in [LEADER, FOLLOWER] {
            fixture.relay.handle_store_link_opened(link, parse_id(&format!("store-{link}")), fixture.now);
        }
        fixture.receive_from_store(LEADER, StoreToRelay::Leading { history: 1, term: TERM });
        for link in 0..host_count {
            fixture.subscribe(link, link);
            fixture.report(link);
        }
        fixture.batches.clear();
        fixture.other_actions.clear();
        fixture
    }

    fn subscribe(&mut self, link: LinkId, host_number: u64) {
        self.relay.handle_agent_link_opened(link, parse_id(&format!("host-{host_number}")), self.now);
        self.progress.insert(link, (0, Revision(1)));
        self.receive_from_agent(link, AgentToRelay::Subscribe { is_primary: true });
    }

    fn receive_from_agent(&mut self, link: LinkId, message: AgentToRelay) {
        self.relay.handle_agent_message(link, message, self.now);
        self.poll();
    }

    fn receive_from_store(&mut self, link: LinkId, message: StoreToRelay) {
        self.relay.handle_store_message(link, message, self.now);
        self.poll();
    }

    fn deliver(&mut self, previous: Revision, revision: Revision, slots: impl IntoIterator<Item = Slot>) {
        let effect = Arc::new(Effect { history: 1, era: 0, revision, kind: EffectKind::Rules(RuleChanges::default()) });
        let targets = slots.into_iter().map(|slot| (slot, revision - previous)).collect();
        self.receive_from_store(LEADER, StoreToRelay::Deliver(vec![Delivery::new(effect, targets)]));
    }

    /// Returns the link and the revisions of each update that is due.
    fn take_updates(&mut self) -> Vec<(LinkId, Vec<Revision>)> {
        let take_update = || {
            let (link, RelayToAgent::Update(effects)) = self.relay.poll_update(self.now)? else { unreachable!() };
            let revisions = Vec::from_iter(effects.iter().map(|chained| chained.effect.revision));
            self.progress.insert(link, (self.progress[&link].0 + 1, *revisions.last().unwrap()));
            Some((link, revisions))
        };
        std::iter::from_fn(take_update).collect()
    }

    /// Answers every update that the link has been sent.
    fn send_report(&mut self, link: LinkId, edit_report: impl FnOnce(&mut Report)) {
        let ((update_count, received), session) = (self.progress[&link], SessionKey { history: 1, id: SessionId(1) });
        let (lagging, preparing, statuses, dropped_vm_ms) = Default::default();
        let mut report = Report {
            session,
            sequence: 1,
            era: 0,
            received,
            lagging,
            preparing,
            statuses,
            dropped_vm_ms,
            feature_level: Default::default(),
            description: Default::default(),
            migration_outcomes: Default::default(),
        };
        edit_report(&mut report);
        self.receive_from_agent(link, AgentToRelay::Report { update_count, report: Some(report) });
    }

    /// Returns the confirmations that this releases.
    fn report(&mut self, link: LinkId) -> Vec<(Revision, Vec<Slot>)> {
        self.send_report(link, |_| ());
        self.take_confirmations()
    }

    fn take_confirmations(&mut self) -> Vec<(Revision, Vec<Slot>)> {
        assert!(self.batches.len() <= 1 || self.batches.iter().all(|batch| batch.confirmations.is_empty()));
        self.batches
            .drain(..)
            .flat_map(|batch| batch.confirmations)
            .map(|group| (group.revision, group.slots))
            .collect()
    }

    fn take_events(&mut self) -> Vec<(Slot, HostEvent)> {
        self.batches.drain(..).flat_map(|batch| batch.events).collect()
    }

    fn fetch(&mut self, link: LinkId, revision: Revision) {
        self.receive_from_agent(link, AgentToRelay::Fetch(create_key(POLICY, revision)));
    }

    /// A size of 0 is a refusal.
    fn answer_fetch(&mut self, store: LinkId, revision: Revision, size_bytes: usize) {
        let (key, message) = (create_key(POLICY, revision), vec![0; size_bytes].into());
        self.receive_from_store(store, StoreToRelay::Body { key, is_found: size_bytes > 0, message });
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            for link in [LEADER, FOLLOWER] {
                self.relay.handle_store_message(
                    link,
                    StoreToRelay::Ping { relay_count: 1, has_capacity: Default::default() },
                    self.now,
                );
            }
            if self.relay.get_next_deadline().is_some_and(|deadline| self.now >= deadline) {
                self.relay.handle_timeout(self.now);
            }
            self.poll();
        }
    }

    fn poll(&mut self) {
        while let Some(action) = self.relay.poll_action(self.now) {
            match action {
                RelayAction::SendToStore(_, RelayToStore::Hosts(batch)) => self.batches.push(batch),
                RelayAction::SendToStore(link, RelayToStore::Fetch(key)) => self.fetches.push((link, key.revision)),
                RelayAction::SendToStore(_, RelayToStore::Pong(_)) => {}
                RelayAction::SendBodyToAgent(link, message) => self.bodies.push((link, message.len())),
                action => self.other_actions.push(action),
            }
        }
    }
}

#[test]
fn reports_of_one_change_leave_in_one_confirmation_with_the_last_report() {
    let mut fixture = RelayFixture::new(3);
    fixture.deliver(Revision(1), Revision(2), 0..3);
    fixture.take_updates();
    assert!(fixture.report(2).is_empty() && fixture.report(0).is_empty());
    assert_eq!(fixture.report(1), [(Revision(2), vec![2, 0, 1])]);
}

#[test]
fn silent_host_holds_the_other_reports_briefly_and_no_later_change() {
    let mut fixture = RelayFixture::new(3);
    fixture.deliver(Revision(1), Revision(2), 0..3);
    fixture.take_updates();
    assert!(fixture.report(1).is_empty() && fixture.report(2).is_empty());
    fixture.run_for(3);
    assert_eq!(fixture.take_confirmations(), [(Revision(2), vec![1, 2])]);
    fixture.deliver(Revision(2), Revision(3), [2]);
    fixture.take_updates();
    assert_eq!(fixture.report(2), [(Revision(3), vec![2])]);
    assert_eq!(fixture.report(0), [(Revision(2), vec![0])]);
}

#[test]
fn report_that_completes_a_narrow_change_is_not_held_for_a_wide_one() {
    let mut fixture = RelayFixture::new(3);
    fixture.deliver(Revision(1), Revision(2), [2]);
    fixture.deliver(Revision(2), Revision(3), 0..3);
    assert_eq!(fixture.take_updates()[0], (2, vec![Revision(2), Revision(3)]));
    assert_eq!(fixture.report(2), [(Revision(3), vec![2])]);
    assert!(fixture.report(0).is_empty());
    assert_eq!(fixture.report(1), [(Revision(3), vec![0, 1])]);
}

#[test]
fn host_that_disconnects_is_detached_and_holds_no_report() {
    let mut fixture = RelayFixture::new(3);
    fixture.deliver(Revision(1), Revision(2), 0..3);
    fixture.take_updates();
    fixture.relay.handle_agent_link_closed(0, fixture.now);
    fixture.poll();
    assert!(matches!(fixture.take_events()[..], [(0, HostEvent::Detached)]));
    assert!(fixture.report(1).is_empty());
    assert_eq!(fixture.report(2), [(Revision(2), vec![1, 2])]);
}

/// A confirmation says that every change through its revision is enforced, and names no session or era.
#[test]
fn report_with_an_exception_or_with_news_is_never_reduced_to_a_confirmation() {
    type EditReport = fn(&mut Report);
    let edits: [(EditReport, usize); 6] = [
        (|report| report.lagging.push(Revision(2)..=Revision(2)), 2),
        (|report| report.preparing.push(Revision(2)), 2),
        (|report| report.era = 1, 2),
        (|report| report.session.history = 0, 2),
        (|report| report.session.id = SessionId(2), 1),
        (|report| report.sequence = 2, 1),
    ];
    for (index, (edit_report, expected_event_count)) in edits.into_iter().enumerate() {
        let mut fixture = RelayFixture::new(1);
        for revision in [2, 3] {
            fixture.deliver(Revision(revision - 1), Revision(revision), [0]);
            fixture.take_updates();
            fixture.send_report(0, edit_report);
        }
        assert_eq!(fixture.take_events().len(), expected_event_count, "edit {index}");
    }
}

#[test]
fn slow_host_gets_two_updates_and_then_a_bounded_number_of_effects_in_one() {
    let mut fixture = RelayFixture::new(1);
    let mut updates = Vec::new();
    for revision in 2..1_000 {
        fixture.deliver(Revision(revision - 1), Revision(revision), [0]);
        updates.extend(fixture.take_updates());
    }
    assert_eq!(updates, [(0, vec![Revision(2)]), (0, vec![Revision(3)])]);
    fixture.report(0);
    assert_eq!(fixture.take_updates(), [(0, Vec::from_iter((4..260).map(Revision)))]);
}

#[test]
fn retransmission_replaces_the_queued_effects_that_it_covers() {
    let mut fixture = RelayFixture::new(1);
    [2, 3, 4, 3, 4].into_iter().for_each(|revision| fixture.deliver(Revision(revision - 1), Revision(revision), [0]));
    assert_eq!(fixture.take_updates(), [(0, vec![Revision(2), Revision(3), Revision(4)])]);
    assert_eq!(fixture.report(0), [(Revision(4), vec![0])]);
}

#[test]
fn narrow_change_overtakes_a_wide_one_whose_window_silent_hosts_fill_only_briefly() {
    let mut fixture = RelayFixture::new(100);
    fixture.deliver(Revision(1), Revision(2), 0..100);
    let window = fixture.take_updates().len();
    assert!((1..50).contains(&window), "{window}");
    fixture.deliver(Revision(2), Revision(3), [99]);
    assert_eq!(fixture.take_updates(), [(99, vec![Revision(2), Revision(3)])]);
    fixture.relay.handle_agent_link_closed(0, fixture.now);
    fixture.report(1);
    assert_eq!(fixture.take_updates().len(), 2, "a closed link and an answer each free one slot");
    fixture.run_for(11);
    assert_eq!(fixture.take_updates().len(), window);
}

#[test]
fn paced_update_is_sent_although_narrower_ones_are_always_due() {
    let mut fixture = RelayFixture::new(100);
    fixture.deliver(Revision(1), Revision(2), 0..70);
    (70..100).for_each(|slot| fixture.deliver(Revision(1), Revision(3), [slot]));
    assert_eq!(fixture.take_updates()[..16].iter().filter(|(link, _)| *link < 70).count(), 4);
}

#[test]
fn new_leader_gets_every_host_with_its_last_report_and_a_deposed_one_nothing() {
    let mut fixture = RelayFixture::new(1);
    fixture.deliver(Revision(1), Revision(2), [0]);
    fixture.take_updates();
    fixture.relay.handle_store_link_closed(LEADER, fixture.now);
    assert!(fixture.report(0).is_empty() && !fixture.relay.has_leader());
    fixture.receive_from_store(FOLLOWER, StoreToRelay::Leading { history: 1, term: TERM + 1 });
    fixture.receive_from_store(LEADER, StoreToRelay::Leading { history: 1, term: TERM });
    assert!(matches!(fixture.other_actions[..], [RelayAction::SendToStore(FOLLOWER, RelayToStore::Hello(_))]));
    let events = fixture.take_events();
    assert!(matches!(
        events[..],
        [(0, HostEvent::Attached { .. }), (0, HostEvent::Report(Report { received: Revision(2), .. }))]
    ));
}

#[test]
fn new_leader_gets_the_primary_hosts_at_once_and_each_other_in_a_later_step_or_before_its_next_message() {
    let mut fixture = RelayFixture::new(CAPACITY.into());
    (0..90).for_each(|link| fixture.receive_from_agent(link, AgentToRelay::Subscribe { is_primary: false }));
    let entry =
        DirectoryEntry { address: String::new(), failure_domain: String::new(), zone: None, is_preferred: true };
    let directory = Directory { stamp: (1, TERM, 1), relays: vec![entry; 40], revoked_serials: Vec::new() };
    fixture.receive_from_store(LEADER, StoreToRelay::Directory(Arc::new(directory)));
    fixture.run_for(100);
    fixture.batches.clear();
    let take_announced_slots = |fixture: &mut RelayFixture| {
        let get_slot = |pair: &[(Slot, HostEvent)]| match pair {
            [(slot, HostEvent::Attached { .. }), (other, HostEvent::Report(_))] if slot == other => *slot,
            _ => panic!("{pair:?}"),
        };
        Vec::from_iter(fixture.take_events().chunks(2).map(get_slot))
    };
    fixture.receive_from_store(FOLLOWER, StoreToRelay::Leading { history: 1, term: TERM + 1 });
    assert_eq!(take_announced_slots(&mut fixture), Vec::from_iter(90..100));
    fixture.send_report(70, |_| ());
    assert_eq!(take_announced_slots(&mut fixture), [70]);
    fixture.run_for(30);
    assert_eq!(take_announced_slots(&mut fixture), Vec::from_iter(0..64));
    fixture.run_for(30);
    assert_eq!(take_announced_slots(&mut fixture), Vec::from_iter((64..70).chain(71..90)));
}

#[test]
fn full_relay_refuses_a_new_host_but_not_another_link_of_its_own() {
    let mut fixture = RelayFixture::new(CAPACITY.into());
    fixture.subscribe(200, 200);
    fixture.subscribe(201, 0);
    fixture.other_actions.retain(|action| matches!(action, RelayAction::CloseAgentLink(_)));
    assert!(matches!(fixture.other_actions[..], [RelayAction::CloseAgentLink(200)]));
    fixture.deliver(Revision(1), Revision(2), [0, 100, 9_999]);
    assert_eq!(fixture.take_updates(), [(0, vec![Revision(2)]), (201, vec![Revision(2)])]);
}

#[test]
fn reports_of_a_wide_change_are_held_longer_while_it_is_being_sent() {
    let mut fixture = RelayFixture::new(100);
    fixture.deliver(Revision(1), Revision(2), 0..100);
    fixture.take_updates();
    assert!(fixture.report(0).is_empty());
    fixture.run_for(24);
    assert!(fixture.take_confirmations().is_empty());
    fixture.run_for(1);
    assert_eq!(fixture.take_confirmations(), [(Revision(2), vec![0])]);
    assert!(fixture.report(1).is_empty());
    fixture.deliver(Revision(2), Revision(3), [2]);
    fixture.take_updates();
    assert_eq!(fixture.report(2), [(Revision(2), vec![1]), (Revision(3), vec![2])], "a narrow change releases them");
}

#[test]
fn hosts_that_answer_promptly_get_every_change_at_once() {
    let mut fixture = RelayFixture::new(30);
    for revision in 2..100 {
        fixture.deliver(Revision(revision - 1), Revision(revision), 0..30);
        assert_eq!(fixture.take_updates().len(), 30);
        (0..30).for_each(|link| fixture.send_report(link, |_| ()));
    }
}

#[test]
fn updates_beyond_the_window_wait_for_answers_or_their_timeout_and_merge() {
    let mut fixture = RelayFixture::new(50);
    fixture.deliver(Revision(1), Revision(2), 0..50);
    assert_eq!(fixture.take_updates().len(), 32);
    fixture.deliver(Revision(2), Revision(3), 32..50);
    assert_eq!(fixture.relay.count_queued_updates(), 0);
    fixture.report(0);
    assert_eq!(fixture.take_updates(), [(32, vec![Revision(2), Revision(3)])]);
    fixture.run_for(4);
    assert_eq!(fixture.take_updates().len(), 17);
}

#[test]
fn paced_change_overtakes_a_wider_one_unless_that_has_waited_long() {
    for (delay_ms, expected_first_link) in [(1, 36), (2, 0)] {
        let mut fixture = RelayFixture::new(100);
        fixture.deliver(Revision(1), Revision(2), 0..100);
        fixture.run_for(delay_ms);
        fixture.deliver(Revision(2), Revision(3), 36..100);
        assert_eq!(fixture.take_updates()[0].0, expected_first_link);
    }
}

#[test]
fn queue_of_a_link_is_bounded_by_bytes() {
    let mut fixture = RelayFixture::new(1);
    let announcement = Announcement {
        body: create_key(POLICY, Revision(1)),
        source: ContentSource::Body,
        revocations: Default::default(),
    };
    let kind = EffectKind::Rules(RuleChanges { dependencies: vec![announcement; 30_000], ..RuleChanges::default() });
    for revision in 2..10 {
        let effect = Arc::new(Effect { history: 1, era: 0, revision: Revision(revision), kind: kind.clone() });
        fixture.receive_from_store(LEADER, StoreToRelay::Deliver(vec![Delivery::new(effect, vec![(0, 1)])]));
    }
    assert_eq!(fixture.take_updates(), [(0, vec![Revision(2), Revision(3)])]);
}
