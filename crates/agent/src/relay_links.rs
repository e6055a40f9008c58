//! The links to relays. The state machine decides when they open and close.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::LinkId;
use epochwall_protocol::messages::{AgentToRelay, RelayToAgent};
use epochwall_transport::{Sender, TransportError, decode, services};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use crate::AgentNode;

/// A larger message is decoded on another thread, and later messages overtake it. The agent orders effects itself.
const INLINE_DECODE_BYTE_LIMIT: usize = 128 << 10;
/// A longer update is applied in parts, so that a backlog of any length delays a renewal by a few milliseconds of CPU time.
const EFFECT_BATCH_SIZE: usize = 16;
/// The state machine hears this often that a long message is arriving, behind which the answers to its pings wait.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it closes the link.
pub(crate) struct RelayLink {
    sender: Option<Sender>,
    task: AbortHandle,
}

impl RelayLink {
    pub fn connect(node: &Arc<AgentNode>, link: LinkId, address: String) -> Self {
        let node = node.clone();
        let task = tokio::spawn(async move {
            let Err(error) = read_messages(&node, link, &address).await;
            match error {
                TransportError::Io(_) | TransportError::PeerClosed => {
                    tracing::debug!(address, %error, "relay link failed")
                }
                _ => tracing::warn!(address, %error, "relay link failed"),
            }
            node.update(|agent, now| agent.handle_link_closed(link, now));
            node.core.lock().relay_links.remove(&link);
        });
        Self { sender: None, task: task.abort_handle() }
    }

    pub fn send(&self, message: &AgentToRelay) {
        self.sender.iter().for_each(|sender| sender.send(message));
    }
}

impl Drop for RelayLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read_messages(
    node: &Arc<AgentNode>,
    id: LinkId,
    address: &str,
) -> Result<std::convert::Infallible, TransportError> {
    let mut link = node.endpoint.connect(address, services::AGENT, services::ANY_RELAY).await?;
    node.core.lock().relay_links.entry(id).and_modify(|entry| entry.sender = Some(link.sender));
    let (mut decodings, mut progress_at) = (JoinSet::new(), Instant::now());
    loop {
        let mut message: RelayToAgent = tokio::select! {
            biased;
            Some(result) = decodings.join_next() => result.unwrap_or(Err(TransportError::Closed))?,
            encoded = link.receiver.receive_part() => match encoded? {
                None => {
                    if progress_at.elapsed() >= PROGRESS_INTERVAL {
                        progress_at = Instant::now();
                        node.update(|agent, now| agent.handle_link_progress(id, now));
                    }
                    continue;
                }
                Some(encoded) if encoded.len() <= INLINE_DECODE_BYTE_LIMIT => decode(&encoded)?,
                Some(encoded) => {
                    decodings.spawn_blocking(move || decode(&encoded));
                    continue;
                }
            },
        };
        if let RelayToAgent::SharedUpdate(_, host_count) = message {
            node.position_file.record_host_count(host_count);
        }
        if let RelayToAgent::Update(effects) | RelayToAgent::SharedUpdate(effects, _) = &mut message
            && effects.len() > EFFECT_BATCH_SIZE
        {
            let mut remaining = std::mem::take(effects).into_iter();
            while remaining.len() > EFFECT_BATCH_SIZE {
                let batch = remaining.by_ref().take(EFFECT_BATCH_SIZE).collect();
                node.update_after_datagrams(|agent, now| agent.handle_partial_update(batch, now));
            }
            effects.extend(remaining);
        }
        node.update_after_datagrams(|agent, now| agent.handle_relay_message(id, message, now));
    }
}
