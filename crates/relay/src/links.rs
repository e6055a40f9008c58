//! Reads the links to agents and store nodes.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::LinkId;
use epochwall_protocol::messages::StoreToRelay;
use epochwall_protocol::timing::STORE_LINK_TIMEOUT;
use epochwall_transport::{Backoff, ExpectedPeer, Link, Receiver, Role, decode, services};
use futures_util::FutureExt;
use tokio::time::timeout;

use crate::RelayNode;
use crate::throttle::Throttle;
use crate::workers::{LinkEvent, Worker};

/// Beyond this, a link lets its worker run after each message.
const QUEUED_EVENT_LIMIT: usize = 128;
/// Bounds the time for which one batch of a store node's messages holds the lock.
const STORE_BATCH_BYTES: usize = 64 << 10;
const RECONNECT_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(300));
const ANY_STORE: ExpectedPeer = ExpectedPeer::with_roles(&[Role::Store]);

impl RelayNode {
    pub(crate) async fn serve_agent(self: Arc<Self>, mut link: Link) {
        // One worker may read every link. If it also wrote every large policy, reports would wait for it.
        link.sender.set_flush_runtime(self.runtime.clone());
        let (id, host) = (self.register_link(link.sender.clone()), link.peer.id.clone());
        let (throttle, worker) = (self.register_throttle(id, host.clone()), &self.workers[link.runtime_index]);
        self.update(|relay, now| relay.handle_agent_link_opened(id, host.clone(), now));
        let error = read_agent_link(id, &mut link, &throttle, worker).await.err();
        tracing::debug!(%host, ?error, "agent link closed");
        worker.queue_event(id, LinkEvent::Closed);
        self.unregister_link(id);
    }

    pub(crate) async fn follow_store(self: Arc<Self>, address: String) {
        let mut backoff = Backoff::new(RECONNECT_DELAY_RANGE.0, RECONNECT_DELAY_RANGE.1);
        let mut is_failure_logged = false;
        loop {
            let connection = timeout(STORE_LINK_TIMEOUT, self.endpoint.connect(&address, services::STORE, ANY_STORE));
            let error = match connection.await {
                Ok(Ok(link)) => {
                    is_failure_logged = false;
                    backoff.reset();
                    self.read_store_link(link).await
                }
                Ok(Err(error)) => error.into(),
                Err(elapsed) => elapsed.into(),
            };
            if !std::mem::replace(&mut is_failure_logged, true) {
                tracing::warn!(address, %error, "no link to store node; retrying");
            }
            backoff.wait().await;
        }
    }

    async fn read_store_link(self: &Arc<Self>, Link { peer, sender, mut receiver, .. }: Link) -> anyhow::Error {
        let link = self.register_link(sender);
        self.update(|relay, now| relay.handle_store_link_opened(link, peer.id.clone(), now));
        let error = loop {
            let messages = match receive_store_messages(&mut receiver).await {
                Ok(messages) => messages,
                Err(error) => break error,
            };
            for message in &messages {
                if let StoreToRelay::Leading { term, .. } = message {
                    tracing::info!(leader = %peer.id, %term, "store node announced its leadership");
                }
            }
            self.update(|relay, now| {
                messages.into_iter().for_each(|message| relay.handle_store_message(link, message, now));
            });
        };
        self.update(|relay, now| relay.handle_store_link_closed(link, now));
        self.unregister_link(link);
        error
    }
}

async fn read_agent_link(id: LinkId, link: &mut Link, throttle: &Throttle, worker: &Worker) -> anyhow::Result<()> {
    while throttle.wait_until_readable(&link.sender).await {
        let encoded = link.receiver.receive_encoded().await?;
        let message = decode(&encoded)?;
        throttle.charge_request(&message, encoded.len());
        // One read can hold thousands of messages.
        if worker.queue_event(id, LinkEvent::Received(message)) >= QUEUED_EVENT_LIMIT {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

/// Waits for a message, and adds those that have already arrived. A relay that took its lock for each one would fall
/// ever further behind once it is contended.
async fn receive_store_messages(receiver: &mut Receiver) -> anyhow::Result<Vec<StoreToRelay>> {
    let (mut messages, mut size_bytes) = (Vec::new(), 0);
    let mut next = Some(timeout(STORE_LINK_TIMEOUT, receiver.receive_encoded()).await??);
    while let Some(encoded) = next {
        messages.push(decode(&encoded)?);
        size_bytes += encoded.len();
        // The next call gets the same error.
        next = (size_bytes < STORE_BATCH_BYTES).then(|| receiver.receive_encoded().now_or_never()?.ok()).flatten();
    }
    Ok(messages)
}
