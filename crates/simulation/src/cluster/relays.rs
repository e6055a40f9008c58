//! The runtime of a relay, dedicated or inside a store node.

use std::time::Duration;

use epochwall_protocol::Time;
use epochwall_protocol::messages::WitnessRequest;
use epochwall_protocol::relay::{Relay, RelayAction, RelayConfig};
use epochwall_protocol::state::Tables;
use rand::Rng;

use super::network::{CLIENT, Message, SERVER};
use super::{Cluster, Input, NodeId};

/// Five real ticks. Most ticks do nothing, and a late one is within the fault model.
const TICK_INTERVAL: Duration = Duration::from_millis(25);
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub(super) enum Scope {
    Hosts,
    Everything,
}

impl Cluster {
    pub(super) fn start_relay(&mut self, node: NodeId) {
        let config = RelayConfig {
            nonce: self.random.random(),
            address: self.nodes[node].name.to_string(),
            failure_domain: format!("rack-{}", node % 4),
            zone: self.config.has_zones.then(|| format!("zone-{}", node % 2)),
            is_embedded: self.list_stores().contains(&node),
        };
        self.relays[node] = Some(Relay::new(config, self.read_clock(node)));
        self.list_stores().for_each(|store| self.schedule_soon(node, Input::ConnectToStore(store)));
        let delay = self.generate_duration(TICK_INTERVAL);
        self.schedule(node, delay, Input::RelayTick);
    }

    pub(super) fn tick_relay(&mut self, node: NodeId) {
        self.drive_relay(node, Relay::tick);
        self.schedule(node, TICK_INTERVAL, Input::RelayTick);
    }

    /// Each scope may come from another store node, so the snapshot can be older than the host table.
    pub(super) fn request_state(&mut self, node: NodeId, scope: Scope) {
        let store = self.random.random_range(self.list_stores());
        let replica =
            self.stores[store].replica.as_ref().filter(|_| self.is_responsive(store) && self.can_send(store, node));
        let (tables, duration) = match (replica, scope) {
            (None, _) => return self.schedule(node, SNAPSHOT_RETRY_INTERVAL, Input::RequestState(scope)),
            (Some(replica), Scope::Hosts) => (replica.state.copy_hosts(), Duration::ZERO),
            (Some(replica), Scope::Everything) => (Tables::clone(&replica.state), self.config.snapshot_duration),
        };
        let delay = duration + self.generate_latency();
        self.schedule(node, delay, Input::LoadState(scope, Box::new(tables)));
    }

    pub(super) fn load_state(&mut self, node: NodeId, scope: Scope, tables: Tables) {
        self.trace(node, format_args!("LOADED {scope:?} at revision {}", tables.revision));
        match scope {
            Scope::Hosts => {
                self.drive_relay(node, |relay, _| relay.handle_host_table(tables.into()));
                self.request_state(node, Scope::Everything);
            }
            Scope::Everything => {
                self.count("snapshot loads");
                self.drive_relay(node, |relay, _| relay.handle_snapshot(tables.into()));
            }
        }
    }

    /// A reply returns on the request's connection, so it never reaches a later process.
    pub(super) fn answer_relay(
        &mut self,
        node: NodeId,
        (sender, incarnation): (NodeId, u32),
        request: &WitnessRequest,
    ) {
        let mut reply = None;
        self.drive_relay(node, |relay, now| reply = relay.handle_witness_request(request, now));
        if let Some(reply) = reply.filter(|_| self.nodes[sender].incarnation == incarnation) {
            self.send_unlinked(node, sender, Message::WitnessReply(reply));
        }
    }

    pub(super) fn drive_relay(&mut self, node: NodeId, handle: impl FnOnce(&mut Relay, Time)) {
        let now = self.read_clock(node);
        handle(self.get_relay(node), now);
        while let Some(action) = self.get_relay(node).poll_action() {
            match action {
                RelayAction::SendToAgent(link, message) => self.send(link, CLIENT, Message::ToAgent(message)),
                RelayAction::CloseAgentLink(link) => self.close_link(link, SERVER),
                RelayAction::SendToLeader(link, message) => self.send(link, SERVER, Message::ToLeader(message)),
                RelayAction::AskWitness(witness, request) => {
                    self.send_unlinked(node, self.find_node(&witness.address), Message::WitnessRequest(request));
                }
                RelayAction::LoadSnapshot => self.schedule_soon(node, Input::RequestState(Scope::Hosts)),
                RelayAction::SetRevokedSerials(_) => {}
            }
        }
        // Writer threads may build the updates later.
        if self.get_relay(node).count_queued_updates() > 0 && self.random.random_bool(0.3) {
            return self.schedule_soon(node, Input::WriteUpdates);
        }
        while let Some((link, messages)) = self.get_relay(node).poll_update(now) {
            messages.into_iter().for_each(|message| self.send(link, CLIENT, Message::ToAgent(message)));
        }
    }

    fn get_relay(&mut self, node: NodeId) -> &mut Relay {
        self.relays[node].as_mut().expect("only a running node gets events")
    }
}
