//! A relay: it multiplies the leader's effects over its hosts' links, gathers their reports, and caches rule bodies.
//!
//! It holds no replicated state and promises no delivery. The leader sends again whatever a host does not confirm, so a
//! relay serves as soon as it has started, and may drop what it cannot keep.

#![forbid(unsafe_code)]

mod batching;
mod bodies;
mod directory;
mod fanout;
mod pacing;
mod replay;
mod stores;
mod terms;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_encoding::Encoded;
use epochwall_policy::Id;

use self::batching::ReportBatcher;
use self::bodies::BodyCache;
pub use self::bodies::is_body_found;
use epochwall_protocol::messages::{
    AgentToRelay, ChainedEffect, Directory, Hello, HostEvent, RelayToAgent, RelayToStore, Report, SessionRequest, Slot,
    StoreToRelay,
};
use epochwall_protocol::timing::REPORT_HOLD_LIMIT;
use epochwall_protocol::{HistoryId, LinkId, Location, Term, Time};

use self::directory::DirectorySpreader;
use self::fanout::Fanout;
pub use self::fanout::PACED_HOST_COUNT;
pub use self::pacing::MIN_WINDOW;
use self::replay::Replay;
use self::stores::StoreLinks;
use self::terms::TermNotices;

/// The default of [`RelayConfig::capacity`] for a dedicated relay.
pub const DEDICATED_CAPACITY: u32 = 4_000;
/// The same for the relay inside a store node, which must keep most of its CPU time for the store.
pub const EMBEDDED_CAPACITY: u32 = 1_500;
pub const BODY_CACHE_LIMIT_BYTES: usize = 128 << 20;
/// A host's oldest link is closed when it has more than this many.
const LINKS_PER_HOST_LIMIT: usize = 8;
/// Bounds the size of the log entry that an agent can cause.
const SESSION_REQUEST_LIMIT_BYTES: usize = 1024;
const WITNESS_VIEW_LIMIT_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub struct RelayConfig {
    pub location: Location,
    /// The number of hosts that may use this relay as their primary, and also as their secondary.
    pub capacity: u32,
    pub body_cache_limit_bytes: usize,
}

/// The messages to each store node must be sent in order. Those to agents need not be.
#[derive(Clone, Debug)]
pub enum RelayAction {
    SendToAgent(LinkId, RelayToAgent),
    /// Send this encoded [`RelayToAgent::Body`] at low priority.
    SendBodyToAgent(LinkId, Encoded),
    CloseAgentLink(LinkId),
    SendToStore(LinkId, RelayToStore),
    SetRevokedSerials(Vec<String>),
}

#[derive(Clone, Debug)]
pub struct Relay {
    config: RelayConfig,
    stores: StoreLinks,
    /// The host of each slot.
    hosts: Vec<Id>,
    /// The history of each slot's last report. After a restore, no other node may know of a host that is cut off.
    reported_histories: Vec<Option<HistoryId>>,
    slots_by_host: BTreeMap<Id, Slot>,
    /// A link speaks for the host in its certificate, whatever its messages say.
    slots_by_link: BTreeMap<LinkId, Slot>,
    fanout: Fanout,
    terms: TermNotices,
    batcher: ReportBatcher,
    replay: Replay,
    bodies: BodyCache,
    directory: DirectorySpreader,
    actions: VecDeque<RelayAction>,
}

impl Relay {
    pub fn new(config: RelayConfig) -> Self {
        Self {
            bodies: BodyCache::new(config.body_cache_limit_bytes),
            config,
            stores: StoreLinks::default(),
            hosts: Vec::new(),
            reported_histories: Vec::new(),
            slots_by_host: BTreeMap::new(),
            slots_by_link: BTreeMap::new(),
            fanout: Fanout::default(),
            terms: TermNotices::default(),
            batcher: ReportBatcher::default(),
            replay: Replay::default(),
            directory: DirectorySpreader::default(),
            actions: VecDeque::new(),
        }
    }

    /// Replaces [`PACED_HOST_COUNT`], for a simulation with fewer hosts than that.
    pub fn with_paced_host_count(mut self, host_count: usize) -> Self {
        self.fanout.paced_host_count = Some(host_count);
        self
    }

    pub fn poll_action(&mut self, now: Time) -> Option<RelayAction> {
        if let Some(action) = self.actions.pop_front().or_else(|| self.bodies.poll_action()) {
            return Some(action);
        }
        // Without a leader the batch is dropped. The next leader gets every host's last report.
        if let Some(batch) =
            self.batcher.take_due_batch(self.directory.current.relays.len(), self.fanout.has_urgent_updates(), now)
            && let Some(link) = self.stores.get_leader_link()
        {
            return Some(RelayAction::SendToStore(link, RelayToStore::Hosts(batch)));
        }
        let is_open = |link| self.slots_by_link.contains_key(&link);
        let (link, message) = self.bodies.transfers.take_transfer(is_open, self.fanout.get_path_state(), now)?;
        Some(RelayAction::SendBodyToAgent(link, message))
    }

    /// Returns the most urgent update. Each link's updates must be sent in the order in which they are returned.
    pub fn poll_update(&mut self, now: Time) -> Option<(LinkId, RelayToAgent)> {
        self.poll_effects(now).map(|(link, effects, _)| (link, RelayToAgent::Update(effects)))
    }

    /// Like [`Self::poll_update`], with the fields of a [`RelayToAgent::SharedUpdate`].
    pub fn poll_effects(&mut self, now: Time) -> Option<(LinkId, Vec<ChainedEffect>, u32)> {
        let (link, effects, host_count) = self.fanout.take_update(now)?;
        Some((link, self.terms.insert_notices(effects), host_count))
    }

    /// Returns an upper bound of the number of updates that [`Self::poll_update`] has ready.
    pub fn count_queued_updates(&self) -> usize {
        self.fanout.count_queued()
    }

    /// Returns the numbers of hosts that use this relay as their primary and as their secondary.
    pub fn count_hosts(&self) -> (usize, usize) {
        (self.fanout.count_subscribers(true), self.fanout.count_subscribers(false))
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.bodies.get_size_bytes()
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.current.clone()
    }

    pub fn has_leader(&self) -> bool {
        self.stores.get_leader_link().is_some()
    }

    /// Returns when [`Self::handle_timeout`] is next due. Any other call can change it.
    pub fn get_next_deadline(&self) -> Option<Time> {
        [
            self.batcher.get_next_deadline(self.fanout.has_urgent_updates()),
            self.fanout.get_next_deadline(),
            self.bodies.get_next_deadline(),
            self.directory.get_next_deadline(),
            self.replay.get_next_deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.fanout.handle_timeout(now);
        self.bodies.handle_timeout(&self.stores, now);
        self.spread_directory(now);
        self.replay.take_due_slots(now).into_iter().for_each(|slot| self.announce_host(slot, now));
    }

    /// `id` is that in the store node's certificate.
    pub fn handle_store_link_opened(&mut self, link: LinkId, id: Id, now: Time) {
        self.stores.add_link(link, id, now);
        self.bodies.handle_timeout(&self.stores, now);
    }

    pub fn handle_store_link_closed(&mut self, link: LinkId, now: Time) {
        self.stores.remove_link(link);
        self.bodies.handle_store_link_closed(&self.stores, link, now);
    }

    pub fn handle_store_message(&mut self, link: LinkId, message: StoreToRelay, now: Time) {
        match message {
            StoreToRelay::Ping { relay_count, has_capacity } => {
                let mut pong = self.stores.answer_ping(link, relay_count, has_capacity, now).unwrap_or_default();
                *pong.capacity = Some(self.config.capacity);
                self.actions.push_back(RelayAction::SendToStore(link, RelayToStore::Pong(pong)));
                let notices = self.stores.list_era_notices(link).into_iter();
                self.actions.extend(notices.map(|(link, notice)| RelayAction::SendToStore(link, notice)));
            }
            StoreToRelay::Position(position) => self.stores.record_position(link, position, now),
            StoreToRelay::Leading { history, term } => self.follow_leader(link, history, term, now),
            // Effects are committed, whichever leader sent them.
            StoreToRelay::Deliver(deliveries) => {
                self.batcher.add_credit();
                for delivery in deliveries {
                    match delivery.effect.get_announced_term() {
                        Some(term) => self.terms.record_notice(delivery.effect, term),
                        None => self.fanout.add_delivery(delivery, now),
                    }
                }
            }
            StoreToRelay::Directory(directory) if directory.stamp > self.directory.current.stamp => {
                self.adopt_directory(directory, now);
            }
            StoreToRelay::Directory(_) => {}
            StoreToRelay::RevokedSerials(serials) => self.actions.push_back(RelayAction::SetRevokedSerials(serials)),
            StoreToRelay::AvoidRelay { address, slots } => {
                let links = slots.into_iter().flat_map(|slot| self.fanout.list_links(slot));
                self.actions.extend(
                    links.map(|link| RelayAction::SendToAgent(link, RelayToAgent::AvoidRelay(address.clone()))),
                );
            }
            StoreToRelay::Body { key, is_found, message } => {
                self.bodies.handle_answer(&self.stores, link, key, (is_found, message), now);
            }
        }
    }

    /// `host` is the id in the agent's certificate.
    pub fn handle_agent_link_opened(&mut self, link: LinkId, host: Id, now: Time) {
        let slot = *self.slots_by_host.entry(host).or_insert_with_key(|host| {
            self.hosts.push(host.clone());
            self.reported_histories.push(None);
            self.hosts.len().az::<Slot>() - 1
        });
        self.slots_by_link.insert(link, slot);
        self.fanout.add_link(slot, link);
        self.actions.push_back(RelayAction::SendToAgent(
            link,
            RelayToAgent::DirectoryDelta(self.directory.first_message.clone()),
        ));
        if let Some(oldest) = self.fanout.find_surplus_link(slot, LINKS_PER_HOST_LIMIT) {
            self.close_agent_link(oldest, now);
        }
    }

    pub fn handle_agent_link_closed(&mut self, link: LinkId, now: Time) {
        if let Some(slot) = self.slots_by_link.remove(&link) {
            self.change_subscription(slot, now, |fanout| fanout.remove_link(slot, link));
        }
    }

    pub fn handle_agent_message(&mut self, link: LinkId, message: AgentToRelay, now: Time) {
        let Some(&slot) = self.slots_by_link.get(&link) else { return };
        if self.replay.take_slot(slot) {
            self.announce_host(slot, now);
        }
        match message {
            AgentToRelay::Subscribe { is_primary } => {
                let is_full = self.fanout.count_subscribers(is_primary) >= self.config.capacity as usize;
                if is_full && self.fanout.get_role(slot).is_none() {
                    let Some(evicted) = self.choose_evicted_link(is_primary) else {
                        return self.close_agent_link(link, now);
                    };
                    self.close_agent_link(evicted, now);
                }
                self.change_subscription(slot, now, |fanout| fanout.set_role(slot, link, is_primary));
            }
            AgentToRelay::Open(SessionRequest { description, .. })
            | AgentToRelay::Report { report: Some(Report { description, .. }), .. }
                if description.as_ref().is_some_and(|description| !description.is_valid()) =>
            {
                self.close_agent_link(link, now);
            }
            AgentToRelay::Open(request) if count_request_bytes(&request) > SESSION_REQUEST_LIMIT_BYTES => {
                self.close_agent_link(link, now);
            }
            AgentToRelay::Open(_) if !self.has_leader() => {
                let refusal = RelayToAgent::AvoidRelay(self.config.location.address.clone());
                self.actions.push_back(RelayAction::SendToAgent(link, refusal));
            }
            AgentToRelay::Open(request) => self.batcher.add_event(slot, HostEvent::Open(request), Duration::ZERO, now),
            AgentToRelay::End(session) => self.batcher.add_event(slot, HostEvent::End(session), Duration::ZERO, now),
            AgentToRelay::Report { update_count, report } => self.handle_report(slot, link, update_count, report, now),
            // The view comes from the host's disk, so closing the link would exclude the host permanently.
            AgentToRelay::Abandoned(session) if session.witnesses.count_bytes() > WITNESS_VIEW_LIMIT_BYTES => {}
            AgentToRelay::Abandoned(session) => {
                self.batcher.add_event(slot, HostEvent::Abandoned(session), REPORT_HOLD_LIMIT, now)
            }
            AgentToRelay::Fetch(key) => self.bodies.handle_fetch(&self.stores, link, key, now),
            AgentToRelay::BodyReceived => self.bodies.transfers.confirm_transfer(link, now),
            AgentToRelay::FetchDirectory => {
                self.actions.push_back(RelayAction::SendToAgent(link, RelayToAgent::Directory(self.get_directory())))
            }
            AgentToRelay::Ping => {
                let pong = RelayToAgent::Pong(self.stores.measure_leader_silence(now));
                self.actions.push_back(RelayAction::SendToAgent(link, pong));
            }
        }
    }

    /// A store node that the directory omits is the last resort of hosts below their floors, so it admits every host in place
    /// of its oldest link. Link ids grow. Any other relay keeps its hosts, because the newcomer has a choice.
    fn choose_evicted_link(&self, is_primary: bool) -> Option<LinkId> {
        let is_listed = self.directory.current.relays.iter().any(|relay| relay.address == self.config.location.address);
        if is_listed || self.directory.current.stamp == Default::default() {
            return None;
        }
        let mut links = self.slots_by_link.iter();
        links.find(|&(_, &slot)| self.fanout.get_role(slot) == Some(is_primary)).map(|(&link, _)| link)
    }

    fn handle_report(&mut self, slot: Slot, link: LinkId, update_count: u64, report: Option<Report>, now: Time) {
        let answer = self.fanout.acknowledge_updates(slot, link, update_count, now);
        self.batcher.add_timings(answer.completed, now);
        let Some(report) = report else { return };
        self.reported_histories[slot as usize] = Some(report.session.history);
        // The next leader learns the host's statuses only from the report that is kept here.
        if self.fanout.list_reports(slot).any(|kept| kept.session == report.session && kept.sequence > report.sequence)
        {
            return;
        }
        let previous = self.fanout.replace_report(slot, link, report.clone());
        let is_confirmation_only = (report.session.history, report.get_position().era) == self.stores.get_era()
            && report.lagging.is_empty()
            && report.preparing.is_empty()
            && previous.is_some_and(|old| (old.session, old.sequence) == (report.session, report.sequence));
        match is_confirmation_only {
            true => self.batcher.add_confirmation(slot, report.received, answer.hold_limit, now),
            false => self.batcher.add_event(slot, HostEvent::Report(report), answer.hold_limit, now),
        }
    }

    /// Tells the leader if `change` alters whether or how the host uses this relay.
    fn change_subscription(&mut self, slot: Slot, now: Time, change: impl FnOnce(&mut Fanout)) {
        let previous = self.fanout.get_role(slot);
        change(&mut self.fanout);
        match self.fanout.get_role(slot) {
            role if role == previous => {}
            Some(is_primary) => self.attach_host(slot, is_primary, now),
            None => self.batcher.add_event(slot, HostEvent::Detached, Duration::ZERO, now),
        }
    }

    fn attach_host(&mut self, slot: Slot, is_primary: bool, now: Time) {
        let host = self.hosts[slot as usize].clone();
        self.batcher.add_event(slot, HostEvent::Attached { host, is_primary }, Duration::ZERO, now);
    }

    fn close_agent_link(&mut self, link: LinkId, now: Time) {
        self.handle_agent_link_closed(link, now);
        self.actions.push_back(RelayAction::CloseAgentLink(link));
    }

    /// Tells a new leader everything that it must know of this relay.
    fn follow_leader(&mut self, link: LinkId, history: HistoryId, term: Term, now: Time) {
        if !self.stores.follow_leader(link, history, term) {
            return;
        }
        let reports = self.hosts.iter().zip(&self.reported_histories);
        let former_hosts =
            reports.filter_map(|(id, last)| last.filter(|&last| last < history).map(|it| (id.clone(), it)));
        let (location, capacity) = (self.config.location.clone(), self.config.capacity);
        let mut hello = Hello { history, term, location, capacity, former_hosts: Default::default() };
        *hello.former_hosts = Some(Vec::from_iter(former_hosts)).filter(|hosts| !hosts.is_empty());
        self.actions.push_back(RelayAction::SendToStore(link, RelayToStore::Hello(hello)));
        let position = self.stores.get_position().map(RelayToStore::Position);
        self.actions.extend(position.map(|position| RelayAction::SendToStore(link, position)));
        self.batcher = ReportBatcher::default();
        let slots = 0..self.hosts.len().az::<Slot>();
        let (mut slots, deferred): (BTreeSet<_>, _) =
            slots.partition(|&slot| self.fanout.get_role(slot) != Some(false));
        self.replay = Replay::new(deferred, self.directory.current.relays.len(), now);
        slots.extend(self.replay.take_due_slots(now));
        slots.into_iter().for_each(|slot| self.announce_host(slot, now));
    }

    /// Tells the leader of the host, unless that has unsubscribed.
    fn announce_host(&mut self, slot: Slot, now: Time) {
        let Some(is_primary) = self.fanout.get_role(slot) else { return };
        self.attach_host(slot, is_primary, now);
        for report in self.fanout.list_reports(slot) {
            self.batcher.add_event(slot, HostEvent::Report(report.clone()), Duration::ZERO, now);
        }
    }

    fn adopt_directory(&mut self, directory: Arc<Directory>, now: Time) {
        if self.directory.adopt_directory(directory, self.slots_by_link.keys().copied(), now) {
            self.actions.push_back(RelayAction::SetRevokedSerials(self.directory.current.revoked_serials.clone()));
        }
        self.spread_directory(now);
    }

    fn spread_directory(&mut self, now: Time) {
        let messages = self.directory.take_due_messages(self.slots_by_link.len(), now);
        self.actions
            .extend(messages.map(|(link, delta)| RelayAction::SendToAgent(link, RelayToAgent::DirectoryDelta(delta))));
    }
}

fn count_request_bytes(request: &SessionRequest) -> usize {
    request.failure_domain.len() + request.handoff_address.len() + size_of_val(&*request.abandoned_secrets)
}
