//! The runtime of a relay, dedicated or inside a store node.

use epochwall_protocol::Time;
use epochwall_protocol::messages::{RelayToStore, StoreToRelay};
use epochwall_relay_core::{MIN_WINDOW, Relay, RelayAction, RelayConfig};
use rand::Rng;

use super::events::Machine;
use super::network::{CLIENT, Message, SERVER, Service};
use super::{Cluster, Config, Fault, Input, NodeId};

impl Cluster {
    pub(super) fn start_relay(&mut self, node: NodeId) {
        let Config { relay_capacity, embedded_relay_capacity, body_cache_limit_bytes, .. } = self.config;
        let capacity = if self.list_stores().contains(&node) { embedded_relay_capacity } else { relay_capacity };
        let config = RelayConfig { location: self.get_location(node), capacity, body_cache_limit_bytes };
        self.nodes[node].relay = Some(Relay::new(config).with_paced_host_count(self.config.paced_host_count));
        self.start_store_links(node, Service::Store);
    }

    pub(super) fn drive_relay(&mut self, node: NodeId, handle: impl FnOnce(&mut Relay, Time)) {
        let now = self.read_clock(node);
        handle(self.get_relay(node), now);
        while let Some(action) = self.get_relay(node).poll_action(now) {
            self.perform_relay_action(action);
        }
        // Writer threads may build the updates later.
        if self.get_relay(node).count_queued_updates() > 0 && self.random.random_bool(0.3) {
            self.schedule_soon(node, Input::WriteUpdates);
        } else {
            while self.claim_turn(node, Fault::SlowUpdates)
                && let Some((link, message)) = self.get_relay(node).poll_update(now)
            {
                self.send(link, CLIENT, Message::ToAgent(message));
            }
        }
        if let Some(deadline) = self.get_relay(node).get_next_deadline() {
            self.set_timer(node, Machine::Relay, deadline);
        }
    }

    pub(super) fn count_deliveries(&mut self, message: &StoreToRelay) {
        let StoreToRelay::Deliver(deliveries) = message else { return };
        for delivery in deliveries {
            if delivery.supplements.as_ref().is_some_and(|supplements| !supplements.targets.is_empty()) {
                self.count("supplements");
            }
            if delivery.count_hosts() >= self.config.paced_host_count {
                self.count("paced deliveries");
            }
            if delivery.count_hosts() > MIN_WINDOW.max(self.config.paced_host_count) {
                self.count("deliveries beyond the smallest window");
            }
        }
    }

    fn perform_relay_action(&mut self, action: RelayAction) {
        match action {
            RelayAction::SendToAgent(link, message) => self.send(link, CLIENT, Message::ToAgent(message)),
            RelayAction::SendBodyToAgent(link, bytes) => {
                self.send(link, CLIENT, Message::ToAgent(epochwall_encoding::decode(&bytes).expect("a body decodes")));
            }
            RelayAction::CloseAgentLink(link) => {
                self.count("refused subscriptions");
                self.close_link(link, SERVER);
            }
            RelayAction::SendToStore(link, message) => {
                if let RelayToStore::Hosts(batch) = &message
                    && batch.confirmations.iter().any(|confirmation| confirmation.slots.len() > 1)
                {
                    self.count("aggregated confirmations");
                }
                self.send(link, SERVER, Message::FromRelay(message));
            }
            RelayAction::SetRevokedSerials(_) => {}
        }
    }

    fn get_relay(&mut self, node: NodeId) -> &mut Relay {
        self.nodes[node].relay.as_mut().expect("only a running node gets events")
    }
}
