//! Runs a thread's relay state machines, and their links to the store nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use az::WrappingAs;
use epochwall_clock::read_authority_clock;
use epochwall_policy::Id;
use epochwall_protocol::messages::{AgentToRelay, RelayToAgent, StoreToRelay};
use epochwall_protocol::timing::STORE_LINK_TIMEOUT;
use epochwall_protocol::{LinkId, Location, Revision, Time};
use epochwall_relay_core::{BODY_CACHE_LIMIT_BYTES, DEDICATED_CAPACITY, Relay, RelayAction, RelayConfig};
use epochwall_transport::{Backoff, Endpoint, ExpectedPeer, Link, Role, Sender, TransportConfig, decode, services};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Swarm;
use crate::contents::decode_placeholder_body;
use crate::worker::{Event, TURN_DURATION, Worker};

/// A relay's ids for its links to store nodes start here. Those of its links to hosts are from [`to_relay_link`].
const FIRST_STORE_LINK: LinkId = 1 << 62;
/// The number of updates that a relay sends in one round, as a real relay's thread does. It also performs twice as many actions.
const UPDATE_BATCH_SIZE: usize = 8;
const RECONNECT_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(300));
const ANY_STORE: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

pub(crate) enum StoreLinkEvent {
    Opened(Id, Sender),
    Received { message: StoreToRelay, size_bytes: usize },
    Closed,
}

pub(crate) enum RelayInput {
    Store(LinkId, StoreLinkEvent),
    AgentOpened(LinkId, Id),
    AgentMessage(LinkId, AgentToRelay),
    AgentClosed(LinkId),
}

pub(crate) enum RelayState {
    Running,
    /// Holds what a real relay's sockets would.
    Paused(Vec<RelayInput>),
    Killed,
}

pub(crate) struct SimulatedRelay {
    pub relay: Relay,
    pub state: RelayState,
    store_tasks: JoinSet<()>,
    store_senders: HashMap<LinkId, Sender>,
    pub last_sampled_revision: Revision,
}

/// Returns a relay's id for the link that a host knows as `link`.
pub(crate) fn to_relay_link(host_index: usize, link: LinkId) -> LinkId {
    (host_index as u64) << u32::BITS | link
}

fn to_host_link(link: LinkId) -> (usize, LinkId) {
    ((link >> u32::BITS) as usize, link.wrapping_as::<u32>().into())
}

impl SimulatedRelay {
    pub fn start(swarm: &Arc<Swarm>, thread_index: usize, relay_index: usize) -> Result<Self> {
        let thread = &swarm.plan.threads[thread_index];
        let plan = &thread.relays[relay_index];
        let endpoint =
            Endpoint::new(&TransportConfig::from_directory(&swarm.plan.certificate_directory, plan.id.as_str()))?;
        let mut store_tasks = JoinSet::new();
        for (store_index, address) in (0..).zip(swarm.plan.store_addresses.clone()) {
            let (swarm, endpoint) = (swarm.clone(), endpoint.clone());
            store_tasks.spawn(async move {
                let mut backoff = Backoff::new(RECONNECT_DELAY_RANGE.0, RECONNECT_DELAY_RANGE.1);
                for link in FIRST_STORE_LINK + (store_index << u32::BITS).. {
                    let send_event =
                        |event| swarm.send_event(thread_index, Event::StoreLink { relay_index, link, event });
                    let connection = endpoint.connect(&address, services::STORE, ANY_STORE);
                    if let Ok(Ok(connection)) = timeout(STORE_LINK_TIMEOUT, connection).await {
                        backoff.reset();
                        read_store_link(connection, send_event).await;
                    }
                    backoff.wait().await;
                }
            });
        }
        let location = Location {
            address: plan.address.clone(),
            failure_domain: plan.id.to_string(),
            zone: Some(thread.zone.clone()),
        };
        let config =
            RelayConfig { location, capacity: DEDICATED_CAPACITY, body_cache_limit_bytes: BODY_CACHE_LIMIT_BYTES };
        Ok(Self {
            relay: Relay::new(config),
            state: RelayState::Running,
            store_tasks,
            store_senders: HashMap::new(),
            last_sampled_revision: Revision::ZERO,
        })
    }

    pub fn kill(&mut self) {
        self.state = RelayState::Killed;
        self.store_tasks.abort_all();
        self.store_senders.clear();
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.relay.get_next_deadline().filter(|_| matches!(self.state, RelayState::Running))
    }
}

async fn read_store_link(Link { peer, sender, mut receiver, .. }: Link, send_event: impl Fn(StoreLinkEvent)) {
    send_event(StoreLinkEvent::Opened(peer.id.clone(), sender));
    while let Ok(Ok(encoded)) = timeout(STORE_LINK_TIMEOUT, receiver.receive_encoded()).await
        && let Ok(message) = decode(&encoded)
    {
        send_event(StoreLinkEvent::Received { message, size_bytes: encoded.len() });
    }
    send_event(StoreLinkEvent::Closed);
}

impl Worker {
    pub(crate) fn send_to_relay(&mut self, index: usize, input: RelayInput, now: Time) {
        let SimulatedRelay { relay, state, .. } = &mut self.relays[index];
        match (state, input) {
            (RelayState::Killed, _) => {}
            (RelayState::Paused(inputs), input) => inputs.push(input),
            (_, RelayInput::Store(link, event)) => self.handle_store_link_event(index, link, event, now),
            (_, RelayInput::AgentOpened(link, host)) => relay.handle_agent_link_opened(link, host, now),
            (_, RelayInput::AgentMessage(link, message)) => relay.handle_agent_message(link, message, now),
            (_, RelayInput::AgentClosed(link)) => relay.handle_agent_link_closed(link, now),
        }
    }

    fn handle_store_link_event(&mut self, index: usize, link: LinkId, event: StoreLinkEvent, now: Time) {
        match event {
            StoreLinkEvent::Opened(id, sender) => {
                self.relays[index].store_senders.insert(link, sender);
                self.relays[index].relay.handle_store_link_opened(link, id, now);
            }
            StoreLinkEvent::Received { mut message, size_bytes } => {
                self.statistics.counters.store_messages += 1;
                self.statistics.counters.store_bytes += size_bytes as u64;
                match &mut message {
                    StoreToRelay::Deliver(deliveries) => {
                        for delivery in deliveries {
                            self.swarm.contents.take_edits(Arc::make_mut(&mut delivery.effect));
                            if let Some(supplements) = &mut *delivery.supplements {
                                let announcements = Arc::make_mut(&mut supplements.announcements).iter_mut();
                                announcements.for_each(|(_, announcement)| self.swarm.contents.take_edit(announcement));
                            }
                            self.record_delivery(index, delivery, now);
                        }
                    }
                    StoreToRelay::Body { key, is_found: true, message } => {
                        *message = self.swarm.contents.add_body(&key.id, message.clone());
                    }
                    _ => {}
                }
                self.relays[index].relay.handle_store_message(link, message, now);
            }
            StoreLinkEvent::Closed => {
                self.statistics.counters.closed_store_links += 1;
                self.relays[index].store_senders.remove(&link);
                self.relays[index].relay.handle_store_link_closed(link, now);
            }
        }
    }

    /// Gives the relays rounds in turn. Returns whether they may have work left.
    pub(crate) fn run_relays(&mut self) -> bool {
        let (end_time, mut idle_count) = (read_authority_clock() + TURN_DURATION, 0);
        // A host that one relay serves may send a message to another.
        while idle_count < self.relays.len() {
            let (index, now) = (self.next_relay_index, read_authority_clock());
            if now >= end_time {
                return true;
            }
            self.next_relay_index = (index + 1) % self.relays.len();
            idle_count = if self.run_relay_round(index, now) { 0 } else { idle_count + 1 };
        }
        false
    }

    /// Returns whether the relay had any work.
    fn run_relay_round(&mut self, index: usize, now: Time) -> bool {
        if !matches!(self.relays[index].state, RelayState::Running) {
            return false;
        }
        if self.relays[index].relay.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.relays[index].relay.handle_timeout(now);
        }
        let mut has_worked = false;
        for _ in 0..UPDATE_BATCH_SIZE {
            let Some((link, update)) = self.relays[index].relay.poll_update(now) else { break };
            self.send_to_host(to_host_link(link), update, now);
            has_worked = true;
        }
        for _ in 0..2 * UPDATE_BATCH_SIZE {
            let Some(action) = self.relays[index].relay.poll_action(now) else { break };
            self.perform_relay_action(index, action, now);
            has_worked = true;
        }
        has_worked
    }

    fn perform_relay_action(&mut self, index: usize, action: RelayAction, now: Time) {
        match action {
            RelayAction::SendToAgent(link, message) => self.send_to_host(to_host_link(link), message, now),
            RelayAction::SendBodyToAgent(link, encoded) => {
                self.statistics.counters.bodies += 1;
                self.statistics.counters.body_bytes += encoded.len() as u64;
                if let Some(body) = decode_placeholder_body(&encoded) {
                    self.send_to_host(to_host_link(link), RelayToAgent::Body(body), now);
                }
            }
            RelayAction::CloseAgentLink(link) => {
                let (host_index, link) = to_host_link(link);
                self.swarm.send_event(self.thread_index, Event::UplinkClosed { host_index, link });
            }
            RelayAction::SendToStore(link, message) => {
                self.relays[index].store_senders.get(&link).into_iter().for_each(|sender| sender.send(&message));
            }
            RelayAction::SetRevokedSerials(_) => {}
        }
    }
}
