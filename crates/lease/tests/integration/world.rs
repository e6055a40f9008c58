//! Runs the real lease components around a minimal log and change stream, in steps of one millisecond.
//!
//! Every step checks that no host holds a lease below a revision that the fencer has announced for it.

use std::collections::BTreeMap;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_lease::*;
use epochwall_policy::Id;
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_protocol::{HostIndex, LinkId, Revision, SessionId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const LEASE_MS: u64 = 2000;
pub const STORE_COUNT: usize = 3;

/// Differs from any other in rate by just under 1%, or not at all.
#[derive(Clone, Copy)]
struct Clock {
    offset_ms: u64,
    nanoseconds_per_ms: u64,
}

impl Clock {
    fn new(random: &mut StdRng) -> Self {
        Self {
            offset_ms: random.random_range(0..100_000),
            nanoseconds_per_ms: if random.random() { 995_100 } else { 1_004_900 },
        }
    }

    fn read(self, now_ms: u64) -> Time {
        Duration::from_nanos((self.offset_ms + now_ms) * self.nanoseconds_per_ms)
    }
}

pub struct WitnessNode {
    pub member: Member,
    pub machine: MachineId,
    clock: Clock,
    process: Option<Witness>,
    /// The link to the store, with the arrival time of its last message.
    link: Option<(LinkId, WitnessFeed, u64)>,
    pub is_cut_from_store: bool,
    pub is_cut_from_hosts: bool,
}

pub struct Host {
    clock: Clock,
    renewer: Option<Renewer>,
    enforced: Revision,
    /// The revision that the leader counts the agent's session as enforcing. `Revision::MAX` once it is expired.
    announced: Revision,
    /// Its agent abandons the session as soon as it reaches a relay.
    is_barred: bool,
    pub is_paused: bool,
    pub is_cut_from_relays: bool,
    /// It receives changes, and enforces none.
    pub is_building: bool,
    /// It receives each change this long after its commit, unless the change is acknowledged earlier.
    pub lag_ms: u64,
    pub is_path_healthy: bool,
    pub needs_expiry: bool,
    pub is_revoked: bool,
    pub failure_domain: String,
    /// The live session in the log.
    pub session: Option<SessionId>,
    reported: Revision,
    received: Revision,
    /// The revision of its latest change.
    changed: Revision,
    /// The unacknowledged changes, with their commit times.
    awaited: BTreeMap<Revision, u64>,
    pub latencies_ms: Vec<u64>,
    pub lapsed_ms: u64,
}

impl Host {
    /// Returns the newest unacknowledged change that is at least `age_ms` old.
    fn find_change_before(&self, now_ms: u64, age_ms: u64) -> Option<Revision> {
        let old_changes = self.awaited.iter().take_while(|&(_, time_ms)| time_ms + age_ms <= now_ms);
        old_changes.last().map(|(&revision, _)| revision)
    }
}

enum Event {
    Request(usize, HostIndex, Datagram),
    Reply(HostIndex, Datagram),
    ToWitness(usize, LinkId, StoreToWitness),
    ToStore(usize, LinkId, WitnessToStore),
    Commit(LeaseCommand),
}

pub struct World {
    pub random: StdRng,
    pub now_ms: u64,
    pub table: LeaseTable,
    revision: Revision,
    pub fencer: Fencer,
    leader_clock: Clock,
    pub witnesses: Vec<WitnessNode>,
    pub hosts: Vec<Host>,
    pub voters: Vec<Id>,
    events: BTreeMap<(u64, u64), Event>,
    next_id: u64,
    pub is_store_down: bool,
    pub can_blame_hosts: bool,
    /// If set, every tick ends a wait of a backlog that began then.
    pub backlog_start: Option<Time>,
    pub loss_probability: f64,
    pub max_delay_ms: u64,
    pub request_count: u64,
    /// How often a host was announced as enforcing a revision that it did not enforce.
    pub fence_count: u64,
}

impl World {
    /// The first [`STORE_COUNT`] witnesses are the voters. Returns once every host holds a lease from the final sets.
    pub fn start(seed: u64, dedicated_count: usize, host_count: usize) -> Self {
        let mut world =
            Self::new(seed, dedicated_count, host_count, LeaseTable::new(1, Duration::from_millis(LEASE_MS)));
        world.run_for(2 * LEASE_MS);
        for host in &mut world.hosts {
            host.lapsed_ms = 0;
            host.latencies_ms.clear();
        }
        world
    }

    pub fn new(seed: u64, dedicated_count: usize, host_count: usize, table: LeaseTable) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let create_witness = |index: usize| {
            let name = format!("witness-{index}");
            let member = Member { id: name.parse().unwrap(), address: index.to_string(), failure_domain: name };
            let clock = Clock::new(&mut random);
            WitnessNode {
                member,
                machine: index as u64,
                clock,
                process: None,
                link: None,
                is_cut_from_store: false,
                is_cut_from_hosts: false,
            }
        };
        let witnesses: Vec<_> = (0..STORE_COUNT + dedicated_count).map(create_witness).collect();
        let create_host = |index| Host {
            clock: Clock::new(&mut random),
            renewer: None,
            enforced: Revision::ZERO,
            announced: Revision::ZERO,
            is_barred: false,
            is_paused: false,
            is_cut_from_relays: false,
            is_building: false,
            lag_ms: 0,
            is_path_healthy: true,
            needs_expiry: false,
            is_revoked: false,
            failure_domain: format!("rack-{index}"),
            session: None,
            reported: Revision::ZERO,
            received: Revision::ZERO,
            changed: Revision::ZERO,
            awaited: BTreeMap::new(),
            latencies_ms: Vec::new(),
            lapsed_ms: 0,
        };
        let hosts = (0..host_count).map(create_host).collect();
        let leader_clock = Clock::new(&mut random);
        let mut world = Self {
            random,
            now_ms: 0,
            revision: table.get_revision(),
            table,
            fencer: Fencer::new(FencerConfig::default(), leader_clock.read(0)),
            leader_clock,
            voters: witnesses[..STORE_COUNT].iter().map(|witness| witness.member.id.clone()).collect(),
            witnesses,
            hosts,
            events: BTreeMap::new(),
            next_id: 0,
            is_store_down: false,
            can_blame_hosts: true,
            backlog_start: None,
            loss_probability: 0.0,
            max_delay_ms: 3,
            request_count: 0,
            fence_count: 0,
        };
        (0..world.witnesses.len()).for_each(|index| world.restart_witness(index));
        world.commit_command(&LeaseCommand::InstallSecret([7; 32]));
        world
    }

    pub fn get_leader_time(&self) -> Time {
        self.leader_clock.read(self.now_ms)
    }

    pub fn stop_witness(&mut self, index: usize) {
        self.witnesses[index].process = None;
        self.close_link(index);
    }

    pub fn restart_witness(&mut self, index: usize) {
        self.close_link(index);
        let node = &mut self.witnesses[index];
        node.process =
            Some(Witness::new(node.member.clone(), node.machine, self.random.random(), node.clock.read(self.now_ms)));
    }

    pub fn get_refusal(&self, index: usize) -> Option<&str> {
        self.witnesses[index].process.as_ref()?.get_refusal()
    }

    pub fn get_witness_id(&self, index: usize) -> Id {
        self.witnesses[index].member.id.clone()
    }

    pub fn elect_leader(&mut self, config: FencerConfig) {
        self.leader_clock = Clock::new(&mut self.random);
        self.fencer = Fencer::new(config, self.get_leader_time());
    }

    /// Replaces the log with that of a new history. The agents keep their old sessions while they are cut off.
    pub fn restore_table(&mut self, table: LeaseTable) {
        self.revision = table.get_revision();
        self.table = table;
        self.hosts.iter_mut().for_each(|host| host.session = None);
        self.events.retain(|_, event| !matches!(event, Event::Commit(_)));
        self.elect_leader(FencerConfig::default());
    }

    pub fn commit_change(&mut self, hosts: impl IntoIterator<Item = usize>) {
        self.revision += 1;
        for index in hosts {
            let host = &mut self.hosts[index];
            host.changed = self.revision;
            host.awaited.extend(host.session.map(|_| (self.revision, self.now_ms)));
        }
    }

    pub fn commit_command(&mut self, command: &LeaseCommand) {
        if self.table.apply(self.revision + 1, command) {
            self.commit_change(0..self.hosts.len());
        } else {
            self.revision += 1;
        }
    }

    pub fn has_lease(&self, index: usize) -> bool {
        let host = &self.hosts[index];
        host.renewer.as_ref().is_some_and(|renewer| host.clock.read(self.now_ms) < renewer.get_lease_deadline())
    }

    pub fn is_awaited(&self, index: usize) -> bool {
        !self.hosts[index].awaited.is_empty()
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now_ms) {
                let event = entry.remove();
                self.handle_event(event);
            }
            (0..self.witnesses.len()).for_each(|index| self.run_link(index));
            (0..self.hosts.len()).for_each(|index| self.run_host(index));
            if !self.is_store_down {
                self.run_leader();
            }
            for index in 0..self.hosts.len() {
                let has_lease = self.has_lease(index);
                let host = &mut self.hosts[index];
                assert!(
                    !has_lease || host.enforced >= host.announced,
                    "host {index} has a stale lease at {} ms",
                    self.now_ms
                );
                host.lapsed_ms += u64::from(!has_lease);
            }
        }
    }

    fn draw_arrival_time(&mut self) -> u64 {
        self.now_ms + self.random.random_range(1..=self.max_delay_ms)
    }

    fn schedule_event(&mut self, time_ms: u64, event: Event) {
        self.next_id += 1;
        self.events.insert((time_ms, self.next_id), event);
    }

    /// Loses, delays, and sometimes repeats the datagram seconds later.
    fn send_datagram(&mut self, create_event: impl Fn() -> Event) {
        let time_ms = self.draw_arrival_time();
        if !self.random.random_bool(self.loss_probability) {
            self.schedule_event(time_ms, create_event());
        }
        if self.random.random_bool(self.loss_probability) {
            let delay_ms = self.random.random_range(0..2 * LEASE_MS);
            self.schedule_event(time_ms + delay_ms, create_event());
        }
    }

    fn send_on_link(&mut self, index: usize, create_event: impl FnOnce(LinkId) -> Event) {
        let time_ms = self.draw_arrival_time();
        let Some((link, _, arrival_ms)) = &mut self.witnesses[index].link else { return };
        *arrival_ms = time_ms.max(*arrival_ms);
        let (time_ms, event) = (*arrival_ms, create_event(*link));
        self.schedule_event(time_ms, event);
    }

    fn close_link(&mut self, index: usize) {
        if let Some((link, ..)) = self.witnesses[index].link.take() {
            self.fencer.handle_link_closed(link);
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now_ms = self.now_ms;
        match event {
            Event::Request(index, host, datagram) => {
                let node = &mut self.witnesses[index];
                let process = node.process.as_mut().filter(|_| !node.is_cut_from_hosts);
                if let Some(reply) =
                    process.and_then(|process| process.handle_datagram(&datagram, node.clock.read(now_ms)))
                {
                    self.send_datagram(|| Event::Reply(host, reply));
                }
            }
            Event::Reply(index, datagram) => {
                let host = &mut self.hosts[index as usize];
                if host.is_paused {
                    self.schedule_event(now_ms + 10, Event::Reply(index, datagram));
                } else if let Some(renewer) = &mut host.renewer {
                    renewer.handle_datagram(&datagram, host.clock.read(now_ms));
                }
            }
            Event::ToWitness(index, link, message) => {
                let node = &mut self.witnesses[index];
                let process = node.process.as_mut().filter(|_| node.link.as_ref().is_some_and(|open| open.0 == link));
                if let Some(reply) =
                    process.and_then(|process| process.handle_message(&message, node.clock.read(now_ms)))
                {
                    self.send_on_link(index, |link| Event::ToStore(index, link, reply));
                }
            }
            Event::ToStore(index, link, message) => {
                let now = self.get_leader_time();
                let node = &mut self.witnesses[index];
                let Some((_, feed, _)) = node.link.as_mut().filter(|open| open.0 == link) else { return };
                let kind = if index < STORE_COUNT { SetKind::Store } else { SetKind::Dedicated };
                self.fencer.handle_message(&self.table, link, &node.member.id, kind, &message, now);
                if let Some(reply) = feed.handle_message(&self.table, &message) {
                    self.send_on_link(index, |link| Event::ToWitness(index, link, reply));
                }
            }
            Event::Commit(_) if self.is_store_down => {}
            Event::Commit(command) => self.commit_command(&command),
        }
    }

    fn run_link(&mut self, index: usize) {
        let node = &mut self.witnesses[index];
        let Some(process) = node.process.as_ref().filter(|_| !node.is_cut_from_store && !self.is_store_down) else {
            return self.close_link(index);
        };
        let is_status_due =
            node.link.is_none() || self.now_ms.is_multiple_of(STATUS_INTERVAL.as_millis().saturating_as::<u64>());
        let status = is_status_due.then(|| process.get_status(node.clock.read(self.now_ms)));
        self.next_id += 1;
        let (_, feed, _) = node.link.get_or_insert_with(|| (self.next_id, WitnessFeed::default(), 0));
        if let Some(update) = feed.poll_update(&self.table) {
            self.send_on_link(index, |link| Event::ToWitness(index, link, update));
        }
        if let Some(status) = status {
            self.send_on_link(index, |link| Event::ToStore(index, link, WitnessToStore::Status(status)));
        }
    }

    fn run_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if host.is_paused {
            return;
        }
        if !host.is_cut_from_relays && !self.is_store_down && self.random.random_bool(0.2) {
            self.synchronize_host(index);
        }
        let host = &mut self.hosts[index];
        let Some(renewer) = &mut host.renewer else { return };
        renewer.handle_timeout(host.enforced, host.clock.read(self.now_ms));
        for action in std::iter::from_fn(|| renewer.poll_action()).collect::<Vec<_>>() {
            match action {
                RenewerAction::Send { address, datagram } => {
                    self.request_count += 1;
                    self.send_datagram(|| Event::Request(address.parse().unwrap(), index.az::<HostIndex>(), datagram));
                }
                RenewerAction::SessionBarred => self.hosts[index].is_barred = true,
                RenewerAction::ExtendLease(_) | RenewerAction::RequireRevision(_) => {}
            }
        }
    }

    /// Opens a session if the host has none, delivers its changes, and takes its report.
    fn synchronize_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if std::mem::take(&mut host.is_barred) || host.session.is_none() {
            self.fencer.handle_session_end(index.az::<HostIndex>());
            self.revision += 1;
            host.session = Some(SessionId::from_revision(self.revision));
            let terms =
                self.table.get_session_terms(index.az::<HostIndex>(), SessionId::from_revision(self.revision)).unwrap();
            host.renewer = Some(Renewer::new(terms, self.table.get_witness_view()));
            host.announced = Revision::ZERO;
        }
        host.renewer.as_mut().unwrap().set_view(self.table.get_witness_view());
        host.received = match host.awaited.is_empty() || host.lag_ms == 0 {
            true => host.changed,
            false => host.find_change_before(self.now_ms, host.lag_ms).unwrap_or(host.received),
        };
        host.renewer.as_mut().unwrap().record_relay_contact(host.received);
        if !host.is_building {
            host.enforced = host.received;
            host.reported = host.received;
            self.acknowledge_changes(index, self.hosts[index].reported);
        }
    }

    fn acknowledge_changes(&mut self, index: usize, revision: Revision) {
        let host = &mut self.hosts[index];
        while let Some(entry) = host.awaited.first_entry().filter(|entry| *entry.key() <= revision) {
            host.latencies_ms.push(self.now_ms - entry.remove());
        }
    }

    fn list_late_hosts(&self) -> Vec<LateHost> {
        let watched_hosts = self.fencer.list_watched_hosts(&self.table);
        let describe_host = |(index, host): (HostIndex, &Host)| {
            let awaited = host.awaited.first_key_value().zip(host.awaited.keys().last());
            let awaited = awaited.map(|((&oldest, &since_ms), &newest)| AwaitedChanges {
                oldest,
                since: self.leader_clock.read(since_ms),
                overdue: host
                    .find_change_before(self.now_ms, BACKLOG_TIMEOUT.as_millis().saturating_as::<u64>())
                    .unwrap_or(oldest),
                newest,
                received: host.received,
            });
            let is_late = |awaited: AwaitedChanges| {
                watched_hosts.contains(&index) || self.get_leader_time() >= awaited.since + LISTING_DELAY
            };
            let session = host.session.filter(|_| host.needs_expiry || awaited.is_some_and(is_late))?;
            Some(LateHost {
                host: index,
                session,
                failure_domain: host.failure_domain.as_str().into(),
                reported_revision: host.reported,
                awaited,
                needs_expiry: host.needs_expiry,
                is_path_healthy: host.is_path_healthy,
                is_revoked: host.is_revoked,
                zone: None,
                is_rejoining: false,
            })
        };
        (0..).zip(&self.hosts).filter_map(describe_host).collect()
    }

    fn run_leader(&mut self) {
        if self.now_ms.is_multiple_of(10) {
            let oldest_awaited = self.hosts.iter().filter_map(|host| host.awaited.keys().next()).min();
            let input = FencerInput {
                late_hosts: &self.list_late_hosts(),
                can_blame_hosts: self.can_blame_hosts,
                session_count: self.hosts.len(),
                waiting_count: if self.backlog_start.is_some() { self.hosts.len() } else { 0 },
                served_since: self.backlog_start,
                voters: &self.voters,
                acknowledged_view_revision: oldest_awaited.map_or(self.revision, |&revision| revision - 1),
                stored_revision: self.revision,
                supports_slots: true,
                has_resources: true,
                had_dedicated_set: self.witnesses.len() >= STORE_COUNT + 3,
            };
            self.fencer.handle_tick(&self.table, &input, self.leader_clock.read(self.now_ms));
        }
        while let Some(action) = self.fencer.poll_action() {
            match action {
                FencerAction::Propose(command) => {
                    let time_ms = self.draw_arrival_time();
                    self.schedule_event(time_ms, Event::Commit(command));
                }
                FencerAction::Send(link, message) => {
                    let has_link = |node: &WitnessNode| node.link.as_ref().is_some_and(|open| open.0 == link);
                    if let Some(index) = self.witnesses.iter().position(has_link) {
                        self.send_on_link(index, |link| Event::ToWitness(index, link, message));
                    }
                }
                FencerAction::Enforced { host, session, revision } => {
                    self.announce_revision(host as usize, session, revision)
                }
                FencerAction::Expire { host, session } => {
                    self.announce_revision(host as usize, session, Revision::MAX);
                    let state = &mut self.hosts[host as usize];
                    if state.session.take_if(|live| *live == session).is_some() {
                        state.needs_expiry = false;
                        self.fencer.handle_session_end(host);
                    }
                }
            }
        }
    }

    fn announce_revision(&mut self, index: usize, session: SessionId, revision: Revision) {
        let host = &mut self.hosts[index];
        if host.session == Some(session) {
            host.announced = host.announced.max(revision);
            self.fence_count += u64::from(host.enforced < revision);
            // A revocation stays awaited until the session ends.
            if !host.needs_expiry || revision == Revision::MAX {
                self.acknowledge_changes(index, revision);
            }
        }
    }
}
