//! Links, and the messages that travel outside them. A partition holds packets back, as retransmission would.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{
    AgentToRelay, Handoff, LeaderToRelay, RelayToAgent, RelayToLeader, WitnessReply, WitnessRequest,
};
use epochwall_protocol::relay::STORE_LINK_TIMEOUT;
use epochwall_protocol::{Epoch, LinkId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Cluster, Fault, Input, NodeId};

/// The longest time for which a connection to a machine that has vanished appears open.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY_LIMIT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    /// From an agent to a relay.
    Relay,
    /// From a relay to a store node.
    Store,
}

/// Indexes the two ends of a link.
pub(super) const CLIENT: usize = 0;
pub(super) const SERVER: usize = 1;

#[derive(Clone, Debug)]
pub(super) enum Message {
    Connect,
    Close,
    FromAgent(AgentToRelay),
    ToAgent(RelayToAgent),
    ToLeader(RelayToLeader),
    FromLeader(LeaderToRelay),
    WitnessRequest(WitnessRequest),
    WitnessReply(WitnessReply),
    /// With the contents of the connection table.
    Handoff(Handoff, BTreeSet<Epoch>),
    HandoffConfirmed(Id, Epoch),
}

impl Message {
    /// Large messages have their own ordered lane, so the others can overtake them.
    fn is_bulk(&self) -> bool {
        matches!(self, Self::ToAgent(RelayToAgent::Policy { .. }) | Self::FromLeader(LeaderToRelay::Entries { .. }))
    }

    /// A relay sends from several threads, so a later message can overtake these.
    fn is_unordered(&self) -> bool {
        match self {
            Self::ToAgent(_) => true,
            Self::ToLeader(message) => !matches!(message, RelayToLeader::Hello(_)),
            _ => false,
        }
    }

    /// Idle traffic is neither traced nor kept for replay.
    fn is_idle(&self) -> bool {
        match self {
            Self::ToLeader(RelayToLeader::Heartbeat { renewals, .. }) => renewals.is_empty(),
            Self::FromLeader(LeaderToRelay::Renewed { refused, barred, .. }) => refused.len() + barred.len() == 0,
            _ => false,
        }
    }

    /// Whether the message means something only at its position on its link. TLS never repeats or moves one.
    fn is_link_state(&self) -> bool {
        matches!(
            self,
            Self::Connect
                | Self::Close
                | Self::FromAgent(AgentToRelay::Subscribe(_) | AgentToRelay::Standby { .. })
                | Self::ToLeader(RelayToLeader::Hello(_))
        )
    }

    /// Whether the message names a batch, which is unique only within one relay process.
    fn is_batch_reply(&self) -> bool {
        matches!(self, Self::FromLeader(LeaderToRelay::Renewed { .. }) | Self::WitnessReply(_))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub sender: NodeId,
    pub sender_incarnation: u32,
    /// The link, and the end that receives the packet.
    link: Option<(LinkId, usize)>,
    pub message: Message,
}

#[derive(Debug)]
struct Link {
    service: Service,
    nodes: [NodeId; 2],
    is_closed: [bool; 2],
    /// Packets in flight are lost.
    is_broken: bool,
    /// When a packet was first held back, since the last delivery to the client.
    held_since: Option<Time>,
    /// For each receiving end, the last delivery on the ordinary lane and on the bulk lane.
    delivered_at: [[Time; 2]; 2],
}

#[derive(Debug, Default)]
pub(super) struct Network {
    links: Vec<Link>,
    /// Each packet that can be replayed, with its receiver and the receiver's incarnation.
    history: Vec<(NodeId, u32, Packet)>,
}

impl Cluster {
    pub(super) fn connect(&mut self, client: NodeId, server: NodeId, service: Service) -> LinkId {
        let (id, is_refused) = (self.network.links.len() as LinkId, !self.nodes[server].is_running);
        let (nodes, is_closed, delivered_at) = ([client, server], [false, is_refused], Default::default());
        self.network.links.push(Link { service, nodes, is_closed, is_broken: false, held_since: None, delivered_at });
        match is_refused {
            true => self.send(id, CLIENT, Message::Close),
            false => self.send(id, SERVER, Message::Connect),
        }
        id
    }

    /// `end` is the receiving end.
    pub(super) fn send(&mut self, id: LinkId, end: usize, message: Message) {
        let mut arrival = self.now + self.generate_latency();
        let server = self.network.links[id as usize].nodes[SERVER];
        if matches!(message, Message::ToAgent(_)) && self.has_fault(Fault::SlowRelay(server)) {
            arrival += Duration::from_secs(2) + self.generate_duration(Duration::from_secs(1));
        }
        let link = &mut self.network.links[id as usize];
        if link.is_broken && link.is_closed[end] && !link.is_closed[1 - end] && self.nodes[link.nodes[end]].is_running {
            // The machine no longer knows the connection, and answers with a reset.
            let (rebooted, sender) = (link.nodes[end], link.nodes[1 - end]);
            if self.can_send(sender, rebooted) && self.can_send(rebooted, sender) {
                self.transmit(rebooted, sender, Some((id, 1 - end)), arrival - self.now, Message::Close);
            }
            return;
        }
        if link.is_closed[end] || link.is_closed[1 - end] && !matches!(message, Message::Close) {
            return;
        }
        let [ordinary, bulk] = &mut link.delivered_at[end];
        let mut arrival = arrival.max(*ordinary);
        if message.is_bulk() {
            arrival = arrival.max(*bulk);
            *bulk = arrival;
        } else if !message.is_unordered() {
            *ordinary = arrival;
        }
        let (sender, receiver) = (link.nodes[1 - end], link.nodes[end]);
        self.transmit(sender, receiver, Some((id, end)), arrival - self.now, message);
    }

    /// Sends a message on a connection of its own, which may fail.
    pub(super) fn send_unlinked(&mut self, sender: NodeId, receiver: NodeId, message: Message) {
        let is_lost = self.random.random_bool(self.config.loss_probability);
        let delay = self.generate_latency();
        if !is_lost {
            self.transmit(sender, receiver, None, delay, message);
        }
    }

    fn transmit(
        &mut self,
        sender: NodeId,
        to: NodeId,
        link: Option<(LinkId, usize)>,
        delay: Duration,
        message: Message,
    ) {
        let packet = Packet { sender, sender_incarnation: self.nodes[sender].incarnation, link, message };
        if !packet.message.is_idle() && !packet.message.is_link_state() {
            self.network.history.push((to, self.nodes[to].incarnation, packet.clone()));
        }
        self.schedule(to, delay, Input::Receive(packet));
    }

    pub(super) fn close_link(&mut self, id: LinkId, end: usize) {
        if !std::mem::replace(&mut self.network.links[id as usize].is_closed[end], true) {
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
        let link = &mut self.network.links[id as usize];
        link.is_broken = true;
        let limit = if link.service == Service::Store { STORE_LINK_TIMEOUT } else { timeout };
        for end in [CLIENT, SERVER] {
            let noticed_at = self.now + self.generate_duration(timeout).min(limit);
            let delivered_at = &mut self.network.links[id as usize].delivered_at[end][0];
            *delivered_at = noticed_at.max(*delivered_at);
            self.send(id, end, Message::Close);
        }
    }

    /// Returns whether the packet must wait. A store link that is held for too long times out.
    pub(super) fn hold_packet(&mut self, receiver: NodeId, packet: &Packet) -> bool {
        let is_held = self.nodes[receiver].is_paused || !self.can_send(packet.sender, receiver);
        let Some((id, end)) = packet.link else { return is_held };
        let link = &mut self.network.links[id as usize];
        if link.is_broken {
            return self.nodes[receiver].is_paused;
        }
        if !is_held {
            link.held_since.take_if(|_| end == CLIENT);
        } else if link.service == Service::Store
            && self.now >= *link.held_since.get_or_insert(self.now) + STORE_LINK_TIMEOUT
        {
            self.break_link(id, Duration::from_millis(1));
        }
        is_held
    }

    /// Returns the open ends that `node` has.
    fn list_link_ends(&self, node: NodeId) -> Vec<(LinkId, usize)> {
        let ends = (0..).zip(&self.network.links).flat_map(|(id, link)| [(id, link, CLIENT), (id, link, SERVER)]);
        let open_ends = ends.filter(|(_, link, end)| link.nodes[*end] == node && !link.is_closed[*end]);
        open_ends.map(|(id, _, end)| (id, end)).collect()
    }

    pub(super) fn get_link_client(&self, id: LinkId) -> NodeId {
        self.network.links[id as usize].nodes[CLIENT]
    }

    pub fn count_replayable_messages(&self) -> usize {
        self.network.history.len()
    }

    /// Delivers an earlier message again, on the newest link between the same nodes, even to a later process.
    pub fn replay_message(&mut self, index: usize) {
        let (receiver, incarnation, mut packet) = self.network.history[index].clone();
        let is_stale = |node: NodeId, incarnation| self.nodes[node].incarnation != incarnation;
        if let Some((id, end)) = &mut packet.link {
            let old = &self.network.links[*id as usize];
            let is_successor = |link: &Link| (link.service, link.nodes) == (old.service, old.nodes);
            let newest = self.network.links.iter().rposition(is_successor).expect("a link succeeds itself") as LinkId;
            // A message from a relay names its history only through its link's hello, and `Leading` names its link.
            if *id != newest
                && old.service == Service::Store
                && (*end == SERVER || matches!(packet.message, Message::FromLeader(LeaderToRelay::Leading { .. })))
            {
                return;
            }
            *id = newest;
        }
        let has_stale_batch = match packet.message {
            Message::WitnessRequest(_) => is_stale(packet.sender, packet.sender_incarnation),
            _ => packet.message.is_batch_reply() && is_stale(receiver, incarnation),
        };
        if !has_stale_batch {
            let ready_at =
                packet.link.map_or(self.now, |(id, end)| self.network.links[id as usize].delivered_at[end][0]);
            self.trace(receiver, format_args!("FAULT replay of message {index}"));
            self.schedule(receiver, ready_at.saturating_sub(self.now), Input::Receive(packet));
        }
    }

    pub(super) fn receive(&mut self, node: NodeId, packet: Packet) {
        let Packet { sender, sender_incarnation, link, message } = packet;
        let (id, end) = link.unwrap_or_default();
        let mut service = None;
        if link.is_some() {
            let link = &mut self.network.links[id as usize];
            let is_close = matches!(message, Message::Close);
            if link.is_closed[end] || link.is_broken && !is_close {
                return;
            }
            (link.is_closed[end], service) = (is_close, Some(link.service));
        }
        if !message.is_idle() {
            self.trace(node, format_args!("from {} on {id}: {message:?}", self.nodes[sender].name));
        }
        let identity = self.get_identity(sender).clone();
        match (message, service, end) {
            (Message::Connect, Some(Service::Store), _) => self.accept_relay_link(node, id),
            (Message::Connect, ..) => self.drive_relay(node, |relay, _| relay.handle_agent_link_opened(id, identity)),
            (Message::Close, Some(Service::Store), SERVER) => self.drop_relay_link(node, id),
            (Message::Close, Some(Service::Store), _) => {
                self.drive_relay(node, |relay, _| relay.handle_store_link_closed(id));
                let delay = self.generate_duration(RECONNECT_DELAY_LIMIT);
                self.schedule(node, delay, Input::ConnectToStore(sender));
            }
            (Message::Close, _, SERVER) => self.drive_relay(node, |relay, _| relay.handle_agent_link_closed(id)),
            (Message::Close, ..) => self.handle_uplink_event(node, id, None),
            (Message::ToAgent(message), ..) => self.handle_uplink_event(node, id, Some(message)),
            (Message::FromAgent(message), ..) => {
                self.drive_relay(node, |relay, now| relay.handle_agent_message(id, message, now))
            }
            (Message::ToLeader(message), ..) => {
                self.drive_leader(node, |leader, replica, now| leader.handle_message(replica, id, message, now));
            }
            (Message::FromLeader(message), ..) => {
                self.drive_relay(node, |relay, now| relay.handle_leader_message(id, message, now));
            }
            (Message::WitnessRequest(request), ..) => self.answer_relay(node, (sender, sender_incarnation), &request),
            (Message::WitnessReply(reply), ..) => {
                self.count("witness replies");
                self.drive_relay(node, |relay, _| relay.handle_witness_reply(&identity, &reply));
            }
            (Message::Handoff(handoff, table), ..) => self.receive_handoff(node, sender, handoff, table),
            (Message::HandoffConfirmed(vm, epoch), ..) => {
                self.drive_agent(node, |agent, now| agent.handle_handoff_confirmed(&vm, epoch, now));
            }
        }
    }
}
