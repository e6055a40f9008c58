//! A leading store node whose proposals commit at once, and whose two relays are the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_lease::FencerConfig;
use epochwall_protocol::messages::*;
use epochwall_protocol::{Epoch, HostIndex, LinkId, Location, Revision, Term, Time};
use epochwall_state::State;
use epochwall_state::command::Command;
use epochwall_store_core::leader::{Condition, LeaderConfig, LeaderView, Resolution, WatchId};
use epochwall_store_core::shard::ShardCount;
use epochwall_store_core::{BodyJob, EFFECT_LOG_LIMIT_BYTES, Replica, ShardedNode, StoreAction};

use crate::fixture::*;

pub const PRIMARY: LinkId = 0;
pub const SECONDARY: LinkId = 1;

/// An effect on its way to one host: the relay, the host, and the revisions of the preceding effect and of this one. A
/// whole state has no preceding effect.
pub type Sent = (LinkId, HostIndex, Revision, Revision);

pub struct LeaderFixture {
    pub node: ShardedNode,
    term: Term,
    pub now: Time,
    /// The relays that answer pings.
    pub responsive_links: Vec<LinkId>,
    sent: Vec<Sent>,
    pub deliveries: Vec<Delivery>,
    /// The number of deliveries in each message.
    pub batch_lengths: Vec<usize>,
    pub directory: Arc<Directory>,
    pub body_jobs: Vec<BodyJob>,
    pub resolutions: BTreeMap<WatchId, Resolution>,
    sequence: u64,
}

impl LeaderFixture {
    pub fn new() -> Self {
        Self::with_log_limit(EFFECT_LOG_LIMIT_BYTES)
    }

    /// Every host has `acme.web`, and only host 2 has `acme.db`. Each has the slot of its index at both relays, and has
    /// reported the current revision.
    pub fn with_log_limit(limit_bytes: usize) -> Self {
        let mut fixture = Fixture::new();
        for (vm, host, policies) in [("vm-1", 1, &["acme.web"][..]), ("vm-2", 2, &["acme.web", "acme.db"])] {
            fixture.accept(put_vm(vm, policies));
            fixture.accept(place_vm(vm, host, Epoch::ZERO));
        }
        let mut node = ShardedNode::new(
            LeaderConfig { fencer: FencerConfig::default(), secret: [1; 32], shard_count: ShardCount::from_limit(2) },
            limit_bytes,
        );
        node.restore_state(fixture.state);
        for link in [PRIMARY, SECONDARY] {
            node.handle_relay_link_opened(link, parse_id(&format!("relay-{link}")), false, Time::ZERO);
        }
        let mut fixture = Self {
            node,
            term: TERM,
            now: Time::ZERO,
            responsive_links: vec![PRIMARY, SECONDARY],
            sent: Vec::new(),
            deliveries: Vec::new(),
            batch_lengths: Vec::new(),
            directory: Arc::default(),
            body_jobs: Vec::new(),
            resolutions: BTreeMap::new(),
            sequence: 0,
        };
        fixture.elect();
        fixture.run_for(600);
        for (link, host) in [PRIMARY, SECONDARY].into_iter().flat_map(|link| (0..3).map(move |host| (link, host))) {
            fixture.report(link, host, fixture.get_state().revision);
        }
        fixture.run_for(600);
        fixture.take_sent();
        fixture.deliveries.clear();
        fixture
    }

    /// Starts the next term. The relays attach every host, and send no report.
    pub fn elect(&mut self) {
        self.term += 1;
        self.node.handle_raft_status(Some(self.term), Vec::new(), self.now);
        let _ = self.node.apply_entry(self.term, None, self.now);
        for link in [PRIMARY, SECONDARY] {
            let location = Location { address: link.to_string(), failure_domain: String::new(), zone: None };
            self.send(
                link,
                RelayToStore::Hello(Hello {
                    history: 1,
                    term: self.term,
                    location,
                    capacity: 10,
                    former_hosts: Default::default(),
                }),
            );
            for (slot, host) in (0..).zip(HOSTS) {
                self.send_event(link, slot, HostEvent::Attached { host: parse_id(host), is_primary: link == PRIMARY });
            }
        }
    }

    pub fn get_leader(&self) -> (LeaderView<'_>, &Replica) {
        self.node.get_leader().unwrap()
    }

    pub fn get_state(&self) -> &State {
        self.node.get_state().unwrap()
    }

    /// Returns the entry's revision.
    #[track_caller]
    pub fn commit(&mut self, command: Command) -> Revision {
        self.node.apply_entry(self.term, Some(command.into()), self.now).0.unwrap();
        let revision = self.get_state().revision;
        self.poll();
        revision
    }

    pub fn is_acknowledged(&self, revision: Revision) -> bool {
        self.get_leader().0.is_acknowledged(self.get_state(), revision)
    }

    pub fn watch(&mut self, watch: WatchId, condition: Condition) {
        let (leader, replica) = self.node.get_leader_mut().unwrap();
        leader.watch(replica, watch, condition);
        self.poll();
    }

    pub fn send(&mut self, link: LinkId, message: RelayToStore) {
        self.node.handle_relay_message(link, message, self.now);
        self.poll();
    }

    pub fn send_event(&mut self, link: LinkId, slot: Slot, event: HostEvent) {
        self.send(link, RelayToStore::Hosts(HostBatch { events: vec![(slot, event)], ..HostBatch::default() }));
    }

    pub fn create_report(&mut self, host: HostIndex, received: Revision) -> Report {
        self.sequence += 1;
        let session = SessionKey { history: 1, id: self.get_state().get_session_id(host).unwrap() };
        let (lagging, preparing, statuses, dropped_vm_ms) = Default::default();
        Report {
            session,
            sequence: self.sequence,
            era: 0,
            received,
            lagging,
            preparing,
            statuses,
            dropped_vm_ms,
            feature_level: Default::default(),
            description: Default::default(),
            migration_outcomes: Default::default(),
        }
    }

    pub fn report(&mut self, link: LinkId, host: HostIndex, received: Revision) {
        let report = self.create_report(host, received);
        self.send_event(link, host, HostEvent::Report(report));
    }

    pub fn confirm(&mut self, link: LinkId, hosts: &[HostIndex], revision: Revision) {
        let confirmations = vec![Confirmation { revision, slots: hosts.to_vec() }];
        self.send(link, RelayToStore::Hosts(HostBatch { confirmations, ..HostBatch::default() }));
    }

    pub fn take_sent(&mut self) -> Vec<Sent> {
        std::mem::take(&mut self.sent)
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            for link in self.responsive_links.clone() {
                self.node.handle_relay_message(link, RelayToStore::Pong(Default::default()), self.now);
            }
            if self.now >= self.node.get_next_deadline() {
                self.node.handle_timeout(self.now);
            }
            self.poll();
        }
    }

    pub fn poll(&mut self) {
        while let Some(action) = self.node.poll_action(self.now) {
            match action {
                StoreAction::Propose(command) => drop(self.node.apply_entry(self.term, Some(command.into()), self.now)),
                StoreAction::SendToRelay(link, StoreToRelay::Deliver(deliveries)) => {
                    for Delivery { effect, targets, .. } in &deliveries {
                        let describe = |&(slot, distance)| (link, slot, effect.revision - distance, effect.revision);
                        self.sent.extend(targets.iter().map(describe));
                    }
                    self.batch_lengths.push(deliveries.len());
                    self.deliveries.extend(deliveries);
                }
                StoreAction::SendToRelay(_, StoreToRelay::Directory(directory)) => self.directory = directory,
                StoreAction::ServeBody(_, job) => self.body_jobs.push(job),
                StoreAction::Resolve(watch, resolution) => drop(self.resolutions.insert(watch, resolution)),
                _ => {}
            }
        }
    }
}
