//! The link that each relay and each witness keeps to every store node.

use std::time::Duration;

use az::Az;
use epochwall_lease::STATUS_INTERVAL;
use epochwall_protocol::LinkId;
use epochwall_protocol::timing::STORE_LINK_TIMEOUT;

use super::network::{CLIENT, Link, SERVER, Service};
use super::{Cluster, Input, NodeId};

const WITNESS_LINK_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY_LIMIT: Duration = Duration::from_millis(300);

/// An established link, at its client.
#[derive(Clone, Copy, Debug)]
pub(super) struct StoreLink {
    id: LinkId,
    /// Counted in ticks, so that a pause of the client adds nothing.
    silence: Duration,
}

impl Cluster {
    pub(super) fn start_store_links(&mut self, node: NodeId, service: Service) {
        self.list_stores().for_each(|store| self.schedule_soon(node, Input::ConnectToStore(store, service)));
    }

    pub(super) fn open_store_link(&mut self, node: NodeId, id: LinkId) {
        self.nodes[node].store_links.push(StoreLink { id, silence: Duration::ZERO });
        let Link { service, nodes, .. } = self.network.links[id.az::<usize>()];
        if service == Service::WitnessFeed {
            return self.send_witness_status(node, id);
        }
        let store = self.get_identity(nodes[SERVER]).clone();
        self.drive_relay(node, |relay, now| relay.handle_store_link_opened(id, store, now));
    }

    pub(super) fn record_store_message(&mut self, node: NodeId, id: LinkId) {
        if let Some(link) = self.nodes[node].store_links.iter_mut().find(|link| link.id == id) {
            link.silence = Duration::ZERO;
        }
    }

    pub(super) fn replace_store_link(&mut self, node: NodeId, id: LinkId) {
        self.nodes[node].store_links.retain(|link| link.id != id);
        let Link { service, nodes, .. } = self.network.links[id.az::<usize>()];
        if service == Service::Store {
            self.drive_relay(node, |relay, now| relay.handle_store_link_closed(id, now));
        }
        let delay = self.generate_duration(RECONNECT_DELAY_LIMIT);
        self.schedule(node, delay, Input::ConnectToStore(nodes[SERVER], service));
    }

    /// Closes the silent links, and sends the witness's status on its others.
    pub(super) fn tick_store_links(&mut self, node: NodeId) {
        self.schedule(node, STATUS_INTERVAL, Input::TickStoreLinks);
        for index in (0..self.nodes[node].store_links.len()).rev() {
            let link = &mut self.nodes[node].store_links[index];
            link.silence += STATUS_INTERVAL;
            let StoreLink { id, silence } = *link;
            let is_witness_link = self.network.links[id.az::<usize>()].service == Service::WitnessFeed;
            if silence > if is_witness_link { WITNESS_LINK_TIMEOUT } else { STORE_LINK_TIMEOUT } {
                self.trace(node, format_args!("link {id} timed out"));
                self.close_link(id, CLIENT);
                self.replace_store_link(node, id);
            } else if is_witness_link {
                self.send_witness_status(node, id);
            }
        }
    }
}
