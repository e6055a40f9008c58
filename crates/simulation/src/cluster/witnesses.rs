//! The runtime of a witness, dedicated or inside a store node.

use epochwall_lease::{Datagram, StoreToWitness, Witness, WitnessToStore};
use epochwall_protocol::messages::Member;
use epochwall_protocol::{LinkId, Location};
use rand::Rng;

use super::network::{Message, SERVER, Service};
use super::{Cluster, NodeId};

impl Cluster {
    pub(super) fn start_witness(&mut self, node: NodeId) {
        let Location { address, failure_domain, .. } = self.get_location(node);
        let member = Member { id: self.get_identity(node).clone(), address, failure_domain };
        self.nodes[node].witness =
            Some(Witness::new(member, self.nodes[node].machine, self.random.random(), self.read_clock(node)));
        self.get_witness(node).record = self.nodes[node].witness_record.clone();
        self.start_store_links(node, Service::WitnessFeed);
    }

    pub(super) fn send_witness_status(&mut self, node: NodeId, link: LinkId) {
        let now = self.read_clock(node);
        let status = self.get_witness(node).get_status(now);
        self.send(link, SERVER, Message::FromWitness(WitnessToStore::Status(status)));
    }

    pub(super) fn answer_store(&mut self, node: NodeId, link: LinkId, message: &StoreToWitness) {
        let now = self.read_clock(node);
        if let Some(reply) = self.get_witness(node).handle_message(message, now) {
            self.send(link, SERVER, Message::FromWitness(reply));
        }
        if self.list_stores().contains(&node) {
            self.nodes[node].witness_record = self.get_witness(node).record.clone();
        }
    }

    pub(super) fn answer_lease_request(&mut self, node: NodeId, sender: NodeId, request: &Datagram) {
        let now = self.read_clock(node);
        let witness = self.get_witness(node);
        let refused_count = witness.get_counters().refused;
        let reply = witness.handle_datagram(request, now);
        let is_refused = witness.get_counters().refused > refused_count;
        let (verdict, name) =
            (reply.map(|_| if is_refused { "refused" } else { "approved" }), &self.nodes[sender].name);
        self.trace(node, format_args!("lease request of {name}: {}", verdict.unwrap_or("ignored")));
        if is_refused {
            self.count("refused renewals");
        }
        if let Some(reply) = reply {
            self.send_unlinked(node, sender, Message::LeaseReply(reply));
        }
    }

    fn get_witness(&mut self, node: NodeId) -> &mut Witness {
        self.nodes[node].witness.as_mut().expect("only a running node gets events")
    }
}
