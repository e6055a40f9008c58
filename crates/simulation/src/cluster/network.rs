//! Links, and the messages that travel outside them. A partition holds packets back, as retransmission would, but loses
//! datagrams.

use std::time::Duration;

use az::Az;
use epochwall_lease::{Datagram, StoreToWitness, WitnessToStore};
use epochwall_policy::Id;
use epochwall_protocol::messages::{AgentToRelay, Handoff, RelayToAgent, RelayToStore, StoreToRelay};
use epochwall_protocol::timing::STORE_LINK_TIMEOUT;
use epochwall_protocol::{Epoch, LinkId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Cluster, Fault, Input, NodeId};
use crate::oracle::ConnectionTable;

/// The longest time for which a connection to a machine that has vanished appears open.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    /// From an agent to a relay.
    Relay,
    /// From a relay to a store node.
    Store,
    /// From a witness to a store node.
    WitnessFeed,
}

/// Indexes the two ends of a link.
pub(super) const CLIENT: usize = 0;
pub(super) const SERVER: usize = 1;

#[derive(Clone, Debug)]
pub(super) enum Message {
    Connect,
    Accept,
    Close,
    FromAgent(AgentToRelay),
    ToAgent(RelayToAgent),
    FromRelay(RelayToStore),
    ToRelay(StoreToRelay),
    FromWitness(WitnessToStore),
    ToWitness(StoreToWitness),
    LeaseRequest(Datagram),
    LeaseReply(Datagram),
    /// With the contents of the connection table.
    Handoff(Handoff, ConnectionTable),
    HandoffConfirmed(Id, Epoch),
}

impl Message {
    /// Bodies have low priority, and a relay writes to an agent from several threads, so later messages overtake these.
    fn is_unordered(&self) -> bool {
        matches!(self, Self::ToAgent(_) | Self::ToRelay(StoreToRelay::Body { .. }))
    }

    fn is_datagram(&self) -> bool {
        matches!(self, Self::LeaseRequest(_) | Self::LeaseReply(_))
    }

    /// Idle traffic is neither traced nor kept for replay.
    fn is_idle(&self) -> bool {
        matches!(
            self,
            Self::FromRelay(RelayToStore::Pong(_))
                | Self::ToRelay(StoreToRelay::Ping { .. })
                | Self::FromWitness(WitnessToStore::Status(_) | WitnessToStore::ApprovalAges(_))
                | Self::ToWitness(
                    StoreToWitness::Keepalive | StoreToWitness::QueryApprovalAges | StoreToWitness::QueryRoundTrips
                )
        )
    }
}

#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub sender: NodeId,
    /// The link, and the end that receives the packet.
    pub link: Option<(LinkId, usize)>,
    pub message: Message,
}

#[derive(Debug)]
pub(super) struct Link {
    pub service: Service,
    pub nodes: [NodeId; 2],
    /// The server has accepted it.
    pub is_established: bool,
    is_closed: [bool; 2],
    /// Packets in flight are lost.
    is_broken: bool,
    /// For each receiving end, the last ordered delivery.
    pub delivered_at: [Time; 2],
}

#[derive(Debug, Default)]
pub(super) struct Network {
    pub links: Vec<Link>,
    /// Each packet that can be replayed, with its receiver.
    pub history: Vec<(NodeId, Packet)>,
}

impl Cluster {
    pub(super) fn connect(&mut self, client: NodeId, server: NodeId, service: Service) -> LinkId {
        let (id, is_refused) = (self.network.links.len() as LinkId, !self.nodes[server].is_running);
        let (nodes, is_closed, delivered_at) = ([client, server], [false, is_refused], Default::default());
        let link = Link { service, nodes, is_established: false, is_closed, is_broken: false, delivered_at };
        self.network.links.push(link);
        match is_refused {
            true => self.send(id, CLIENT, Message::Close),
            false => self.send(id, SERVER, Message::Connect),
        }
        let timeout = if service == Service::Store { STORE_LINK_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        self.schedule(client, timeout, Input::HandshakeTimeout(id));
        id
    }

    pub(super) fn expire_handshake(&mut self, id: LinkId) {
        let link = &mut self.network.links[id.az::<usize>()];
        if !link.is_established && !link.is_closed[CLIENT] {
            link.is_closed = [true; 2];
            self.handle_close(id, CLIENT);
        }
    }

    /// `end` is the receiving end.
    pub(super) fn send(&mut self, id: LinkId, end: usize, message: Message) {
        let mut arrival = self.now + self.generate_latency();
        let server = self.network.links[id.az::<usize>()].nodes[SERVER];
        if matches!(message, Message::ToAgent(_)) && self.has_fault(Fault::SlowRelay(server)) {
            arrival += Duration::from_secs(2) + self.generate_duration(Duration::from_secs(1));
        }
        let link = &mut self.network.links[id.az::<usize>()];
        for node in link.nodes {
            if let Some(&Fault::Delayed(_, delay_ms)) =
                self.faults.range(Fault::Delayed(node, 0)..=Fault::Delayed(node, u16::MAX)).next()
            {
                arrival += Duration::from_millis(delay_ms.into());
            }
        }
        let (sender, receiver) = (link.nodes[1 - end], link.nodes[end]);
        if link.is_broken && link.is_closed[end] && !link.is_closed[1 - end] && self.nodes[receiver].is_running {
            // The machine no longer knows the connection, and answers with a reset.
            if self.can_send(sender, receiver) && self.can_send(receiver, sender) {
                let packet = Packet { sender: receiver, link: Some((id, 1 - end)), message: Message::Close };
                self.transmit(sender, arrival - self.now, packet);
            }
            return;
        }
        if link.is_closed[end] || link.is_closed[1 - end] && !matches!(message, Message::Close) {
            return;
        }
        arrival = arrival.max(link.delivered_at[end]);
        if !message.is_unordered() {
            link.delivered_at[end] = arrival;
        }
        self.transmit(receiver, arrival - self.now, Packet { sender, link: Some((id, end)), message });
    }

    /// Sends a datagram, or a message on a connection of its own. Either may be lost.
    pub(super) fn send_unlinked(&mut self, sender: NodeId, receiver: NodeId, message: Message) {
        let is_blocked = message.is_datagram() && !self.can_send(sender, receiver);
        if !is_blocked && !self.random.random_bool(self.config.loss_probability) {
            let mut delay = self.generate_latency();
            for node in [sender, receiver].into_iter().filter(|_| message.is_datagram()) {
                if let Some(&Fault::DelayedDatagrams(_, delay_ms)) =
                    self.faults.range(Fault::DelayedDatagrams(node, 0)..=Fault::DelayedDatagrams(node, u16::MAX)).next()
                {
                    delay += Duration::from_millis(delay_ms.into());
                }
            }
            self.transmit(receiver, delay, Packet { sender, link: None, message });
        }
    }

    fn transmit(&mut self, receiver: NodeId, delay: Duration, packet: Packet) {
        if !packet.message.is_idle() {
            self.record_for_replay(receiver, &packet);
        }
        self.schedule(receiver, delay, Input::Receive(packet));
    }

    pub(super) fn close_link(&mut self, id: LinkId, end: usize) {
        if !std::mem::replace(&mut self.network.links[id.az::<usize>()].is_closed[end], true) {
            self.send(id, 1 - end, Message::Close);
        }
    }

    /// After a power loss, packets in flight are lost and the peers notice late.
    pub(super) fn close_links(&mut self, node: NodeId, is_silent: bool) {
        if is_silent {
            self.break_links(node, KEEPALIVE_TIMEOUT);
        }
        self.list_link_ends(node).into_iter().for_each(|(id, end)| self.close_link(id, end));
    }

    /// Each end notices within `timeout`.
    pub fn break_links(&mut self, node: NodeId, timeout: Duration) {
        self.list_link_ends(node).into_iter().for_each(|(id, _)| self.break_link(id, timeout));
    }

    pub fn break_random_link(&mut self, node: NodeId) {
        if let Some(&(id, _)) = self.list_link_ends(node).choose(&mut self.random) {
            self.trace(node, format_args!("FAULT link {id} breaks"));
            let timeout = [Duration::from_millis(1), KEEPALIVE_TIMEOUT][self.random.random_range(0..2)];
            self.break_link(id, timeout);
        }
    }

    fn break_link(&mut self, id: LinkId, timeout: Duration) {
        self.network.links[id.az::<usize>()].is_broken = true;
        for end in [CLIENT, SERVER] {
            let noticed_at = self.now + self.generate_duration(timeout);
            let delivered_at = &mut self.network.links[id.az::<usize>()].delivered_at[end];
            *delivered_at = noticed_at.max(*delivered_at);
            self.send(id, end, Message::Close);
        }
    }

    /// Returns whether the packet must wait for the end of a partition.
    pub(super) fn is_held(&self, receiver: NodeId, packet: &Packet) -> bool {
        let is_blocked = !self.can_send(packet.sender, receiver);
        match (&packet.message, packet.link) {
            // A handshake needs both directions.
            (Message::Connect, _) => is_blocked || !self.can_send(receiver, packet.sender),
            (_, Some((id, _))) => is_blocked && !self.network.links[id.az::<usize>()].is_broken,
            (message, None) => is_blocked && !message.is_datagram(),
        }
    }

    /// Returns the open ends that `node` has.
    fn list_link_ends(&self, node: NodeId) -> Vec<(LinkId, usize)> {
        let ends = (0..).zip(&self.network.links).flat_map(|(id, link)| [(id, link, CLIENT), (id, link, SERVER)]);
        let open_ends = ends.filter(|(_, link, end)| link.nodes[*end] == node && !link.is_closed[*end]);
        open_ends.map(|(id, _, end)| (id, end)).collect()
    }

    pub(super) fn receive(&mut self, node: NodeId, packet: Packet) {
        let Packet { sender, link, message } = packet;
        let (id, end) = link.unwrap_or_default();
        if link.is_some() {
            let link = &mut self.network.links[id.az::<usize>()];
            let is_close = matches!(message, Message::Close);
            if link.is_closed[end] || link.is_broken && !is_close {
                return;
            }
            link.is_closed[end] = is_close;
        }
        if self.config.is_traced && !message.is_idle() {
            let name = &self.nodes[sender].name;
            match &message {
                Message::LeaseRequest(_) | Message::LeaseReply(_) => {}
                Message::ToRelay(StoreToRelay::Body { key, is_found, .. }) => {
                    self.trace(node, format_args!("from {name} on {id}: {key:?}, is_found: {is_found}"));
                }
                _ => self.trace(node, format_args!("from {name} on {id}: {message:?}")),
            }
        }
        match message {
            Message::Connect
                if self.network.links[id.az::<usize>()].service == Service::Relay
                    && !self.claim_turn(node, Fault::SlowHandshakes) =>
            {
                let delay = self.nodes[node].busy_until - self.now + self.generate_latency();
                self.schedule(node, delay, Input::Receive(Packet { sender, link, message }));
            }
            Message::Connect => self.accept_link(id),
            Message::Accept => self.open_store_link(node, id),
            Message::Close => self.handle_close(id, end),
            Message::FromAgent(message) => {
                self.drive_relay(node, |relay, now| relay.handle_agent_message(id, message, now));
            }
            Message::ToAgent(message) => self.handle_uplink_event(node, id, Some(message)),
            Message::FromRelay(message) => {
                self.drive_store(node, |store, now| store.handle_relay_message(id, message, now));
            }
            Message::ToRelay(message) => {
                self.record_store_message(node, id);
                self.count_deliveries(&message);
                self.drive_relay(node, |relay, now| relay.handle_store_message(id, message, now));
            }
            Message::FromWitness(message) => {
                self.drive_store(node, |store, now| store.handle_witness_message(id, &message, now));
            }
            Message::ToWitness(message) => {
                self.record_store_message(node, id);
                self.answer_store(node, id, &message);
            }
            Message::LeaseRequest(datagram) => self.answer_lease_request(node, sender, &datagram),
            Message::LeaseReply(datagram) => self.receive_lease_reply(node, datagram),
            Message::Handoff(handoff, table) => self.receive_handoff(node, sender, handoff, table),
            Message::HandoffConfirmed(vm, epoch) => self.confirm_handoff(node, &vm, epoch),
        }
    }

    fn accept_link(&mut self, id: LinkId) {
        let link = &mut self.network.links[id.az::<usize>()];
        link.is_established = true;
        let (service, [client, server]) = (link.service, link.nodes);
        if service == Service::Relay {
            let host = self.get_identity(client).clone();
            return self.drive_relay(server, |relay, now| relay.handle_agent_link_opened(id, host, now));
        }
        self.send(id, CLIENT, Message::Accept);
        self.accept_store_link(server, id, client, service);
    }

    /// Tells the node at `end` that the link has closed.
    pub(super) fn handle_close(&mut self, id: LinkId, end: usize) {
        let Link { service, nodes, .. } = self.network.links[id.az::<usize>()];
        match (service, end) {
            (Service::Relay, CLIENT) => self.handle_uplink_event(nodes[end], id, None),
            (Service::Relay, _) => self.drive_relay(nodes[end], |relay, now| relay.handle_agent_link_closed(id, now)),
            (_, CLIENT) => self.replace_store_link(nodes[end], id),
            _ => self.drive_store(nodes[end], |store, now| store.handle_link_closed(id, now)),
        }
    }
}
