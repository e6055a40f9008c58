//! Delivers earlier messages again, which is more than TLS allows. Effects, bodies, reports, tables and datagrams say
//! what they refer to, so they must be harmless at any time and on any link.

use az::Az;
use epochwall_lease::WitnessToStore;
use epochwall_protocol::LinkId;
use epochwall_protocol::messages::{AgentToRelay, HostEvent, RelayToStore, StoreToRelay};

use super::network::{Link, Message, Packet};
use super::{Cluster, Input, NodeId};

impl Cluster {
    /// Omits what has a meaning only at its position on its link.
    pub(super) fn record_for_replay(&mut self, receiver: NodeId, packet: &Packet) {
        let mut packet = packet.clone();
        match &mut packet.message {
            Message::Connect
            | Message::Accept
            | Message::Close
            | Message::FromAgent(AgentToRelay::Subscribe { .. })
            | Message::FromRelay(RelayToStore::Hello(_)) => return,
            Message::FromRelay(RelayToStore::Hosts(batch)) => {
                batch.events.retain(|(_, event)| !matches!(event, HostEvent::Attached { .. } | HostEvent::Detached));
            }
            _ => {}
        }
        self.network.history.push((receiver, packet));
    }

    pub fn count_replayable_messages(&self) -> usize {
        self.network.history.len()
    }

    /// Delivers an earlier message again, on the newest link between the same nodes, even to a later process.
    pub fn replay_message(&mut self, index: usize) {
        let (receiver, mut packet) = self.network.history[index].clone();
        let mut ready_at = self.now;
        if let Some((id, end)) = &mut packet.link {
            let old = &self.network.links[(*id).az::<usize>()];
            let is_successor = |link: &Link| (link.service, link.nodes) == (old.service, old.nodes);
            let newest = self.network.links.iter().rposition(is_successor).expect("a link succeeds itself");
            // A slot belongs to one relay process, `Leading` names its link, and an answer describes one witness process.
            let is_bound_to_link = matches!(
                packet.message,
                Message::FromRelay(RelayToStore::Hosts(_))
                    | Message::ToRelay(StoreToRelay::Leading { .. } | StoreToRelay::Deliver(_))
                    | Message::FromWitness(WitnessToStore::Answer(_))
            );
            let link = &self.network.links[newest];
            if std::mem::replace(id, newest as LinkId) != newest as LinkId && is_bound_to_link || !link.is_established {
                return;
            }
            ready_at = link.delivered_at[*end];
        }
        self.trace(receiver, format_args!("FAULT replay of message {index}"));
        self.schedule(receiver, ready_at.saturating_sub(self.now), Input::Receive(packet));
    }
}
