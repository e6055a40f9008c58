//! Reads the links from relays and witnesses, on their workers' threads.

use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_clock::read_authority_clock;
use epochwall_protocol::messages::{RelayToStore, SetKind};
use epochwall_protocol::timing::RELAY_PING_INTERVAL;
use epochwall_protocol::{LinkId, Time};
use epochwall_store_core::shard::ToShard;
use epochwall_transport::{Link, Receiver, Role, decode, services};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Machine;
use crate::coordinator::Input;
use crate::workers::WorkerInput;

/// A relay resets its backoff after each handshake, so it would repeat a closed link about 40 times per second.
const REFUSAL_DELAY: Duration = Duration::from_secs(5);
/// A link is not read while its messages in one queue have this size, so a peer cannot fill the memory or the queue.
const QUEUE_LIMIT_BYTES: u32 = 256 << 10;
/// What a message counts for besides its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 1 << 10;

/// Limits the messages of one link that wait in one queue.
struct QueueShare(Arc<Semaphore>);

impl QueueShare {
    fn new() -> Self {
        Self(Arc::new(Semaphore::new(QUEUE_LIMIT_BYTES as usize)))
    }

    async fn acquire_permit(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let count = QUEUE_LIMIT_BYTES.min((size_bytes + MESSAGE_OVERHEAD_BYTES).saturating_as::<u32>());
        self.0.clone().acquire_many_owned(count).await.expect("the semaphore is never closed")
    }

    fn is_empty(&self) -> bool {
        self.0.available_permits() == QUEUE_LIMIT_BYTES as usize
    }
}

/// Returns the next message and its size, or `None` once the link has failed.
async fn receive_message<M: DeserializeOwned>(receiver: &mut Receiver) -> Option<(M, usize)> {
    let encoded = receiver.receive_encoded().await.ok()?;
    Some((decode(&encoded).ok()?, encoded.len()))
}

impl Machine {
    /// Has the workers poll the sockets of later links.
    pub(crate) fn assign_link_runtimes(&self) {
        for service in [services::STORE, services::WITNESS_FEED] {
            self.endpoint.set_service_runtimes(service, self.workers.list_runtimes());
        }
    }

    /// Takes a link from a relay or a witness.
    pub(crate) fn accept_link(self: &Arc<Self>, link: Link) {
        let (machine, index) = (self.clone(), link.runtime_index);
        let id = self.workers.create_link_id(self.allocate_id(), index);
        // Encrypting a large body must not delay the worker's effects.
        link.sender.set_flush_runtime(self.runtime.clone());
        self.workers.get_runtime(index).spawn(async move {
            machine.workers.send_input(index, WorkerInput::SetLink(id, Some(link.sender.clone())));
            match link.service == services::STORE.name {
                true => machine.serve_relay(id, link).await,
                false => machine.serve_witness(id, link).await,
            }
            machine.workers.send_input(index, WorkerInput::SetLink(id, None));
            machine.send_input(Input::LinkClosed(id));
        });
    }

    async fn serve_relay(&self, link: LinkId, Link { peer, sender, mut receiver, .. }: Link) {
        if !sender.carries_extensions() && self.summary.read().requires_extensions {
            tracing::error!(relay = %peer.id, "refused a relay that lacks features in use; upgrade it");
            return tokio::time::sleep(REFUSAL_DELAY).await;
        }
        let is_embedded = peer.role == Role::Store;
        self.send_input(Input::RelayOpened { link, id: peer.id, is_embedded, sender: sender.clone() });
        let (coordinator_share, shard_share, mut answered_at) = (QueueShare::new(), QueueShare::new(), Time::ZERO);
        while let Some((message, size_bytes)) = receive_message(&mut receiver).await {
            // A relay that removes extension fields may be about to be closed.
            if let RelayToStore::Fetch(key) = &message
                && sender.carries_extensions()
                && let Some(job) = self.bodies.find_job(key)
            {
                self.bodies.add_job(sender.clone(), job);
                continue;
            }
            let now = read_authority_clock();
            match message {
                // Confirmations also show the coordinator that the relay works, while its pongs are late.
                RelayToStore::Hosts(batch)
                    if batch.events.is_empty()
                        && coordinator_share.is_empty()
                        && now < answered_at + RELAY_PING_INTERVAL =>
                {
                    let permit = Arc::new(shard_share.acquire_permit(size_bytes).await);
                    let message = ToShard::from_confirmations(link, batch);
                    for index in 0..self.workers.get_count() {
                        self.workers.send_input(index, WorkerInput::FromRelay(message.clone(), permit.clone()));
                    }
                }
                message => {
                    if message.is_answer() {
                        answered_at = now;
                    }
                    self.send_input(Input::Relay(link, message, coordinator_share.acquire_permit(size_bytes).await));
                }
            }
        }
    }

    async fn serve_witness(&self, link: LinkId, Link { peer, mut receiver, .. }: Link) {
        let kind = if peer.role == Role::Store { SetKind::Store } else { SetKind::Dedicated };
        self.send_input(Input::WitnessOpened { link, id: peer.id, kind });
        let share = QueueShare::new();
        while let Some((message, size_bytes)) = receive_message(&mut receiver).await {
            self.send_input(Input::Witness(link, message, share.acquire_permit(size_bytes).await));
        }
    }
}
