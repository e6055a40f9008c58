//! Reads the links from relays and witnesses.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::messages::SetKind;
use epochwall_protocol::{LinkId, Time};
use epochwall_store_core::StoreNode;
use epochwall_transport::{Link, Role};
use serde::de::DeserializeOwned;

use crate::Machine;

/// A relay resets its backoff after each handshake, so it would repeat a closed link about 40 times per second.
const REFUSAL_DELAY: Duration = Duration::from_secs(5);

impl Machine {
    pub(crate) async fn serve_relay(self: Arc<Self>, link: Link) {
        if !link.sender.carries_extensions() && self.core.lock().requires_extensions() {
            tracing::error!(relay = %link.peer.id, "refused a relay that lacks features in use; upgrade it");
            return tokio::time::sleep(REFUSAL_DELAY).await;
        }
        let (id, is_embedded) = (link.peer.id.clone(), link.peer.role == Role::Store);
        let open_link = |node: &mut StoreNode, link, now| node.handle_relay_link_opened(link, id, is_embedded, now);
        self.serve_link(link, open_link, StoreNode::handle_relay_message).await;
    }

    pub(crate) async fn serve_witness(self: Arc<Self>, link: Link) {
        let id = link.peer.id.clone();
        let kind = if link.peer.role == Role::Store { SetKind::Store } else { SetKind::Dedicated };
        let open_link = |node: &mut StoreNode, link, _| node.handle_witness_link_opened(link, id, kind);
        self.serve_link(link, open_link, |node, link, message, now| node.handle_witness_message(link, &message, now))
            .await;
    }

    async fn serve_link<M: DeserializeOwned>(
        &self,
        Link { sender, mut receiver, .. }: Link,
        open_link: impl FnOnce(&mut StoreNode, LinkId, Time),
        handle_message: impl Fn(&mut StoreNode, LinkId, M, Time),
    ) {
        let link = self.update(|core, now| {
            let link = core.allocate_id();
            core.senders.insert(link, sender);
            open_link(&mut core.node, link, now);
            link
        });
        while let Ok(message) = receiver.receive().await {
            self.update(|core, now| handle_message(&mut core.node, link, message, now));
        }
        self.update(|core, now| {
            core.senders.remove(&link);
            core.node.handle_link_closed(link, now);
        });
    }
}
