//! The target's side of a migration: it merges the connection table and passes the handoff to the state machine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use epochwall_policy::Id;
use epochwall_protocol::LinkId;
use epochwall_protocol::agent::Admission;
use epochwall_transport::{Link, Listener, Receiver, Sender};
use tokio::time::timeout;

use crate::AgentNode;
use crate::transfer_source::{Destination, MERGE_REPLY, TransferMessage};

/// How long a link may take to name its grant, and how long this host may take to learn of that grant.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

impl AgentNode {
    /// `listener` accepts the [handoff](epochwall_transport::services::HANDOFF) service.
    pub async fn accept_sources(self: Arc<Self>, mut listener: Listener) {
        for id in 0.. {
            let Link { peer, sender, receiver, .. } = listener.accept().await;
            self.core.lock().source_links.insert(id, sender.clone());
            let node = self.clone();
            tokio::spawn(async move {
                let Err(error) = node.read_transfer(id, &peer.id, &sender, receiver).await;
                tracing::debug!(source = %peer.id, "handoff link closed: {error:#}");
                node.core.lock().source_links.remove(&id);
            });
        }
    }

    async fn read_transfer(
        self: &Arc<Self>,
        link: LinkId,
        source: &Id,
        sender: &Sender,
        mut receiver: Receiver,
    ) -> anyhow::Result<std::convert::Infallible> {
        let mut message: TransferMessage = timeout(ADMISSION_TIMEOUT, receiver.receive()).await??;
        loop {
            let Destination { history, vm, epoch } = &message.destination;
            let wait_for_view = self.wait_until(|agent, _| {
                Some(agent.admit_sender(source, *history, vm, *epoch)).filter(|result| *result != Admission::Early)
            });
            let admission = timeout(ADMISSION_TIMEOUT, wait_for_view).await?;
            ensure!(admission == Admission::Accepted, "the source holds no grant before epoch {epoch} of VM {vm}");
            if let Some(chunk) = &message.table_chunk {
                let table = self.core.lock().tables.get(vm).cloned().context("the VM has no connection table")?;
                // A table that cannot be merged costs its connections, but must not hold up the handoff.
                table.import(chunk).unwrap_or_else(|error| tracing::warn!(%vm, %error, "cannot merge connections"));
            }
            if let Some(handoff) = &message.handoff {
                let admission = self.update(|agent, now| agent.handle_handoff(link, source, handoff, now));
                ensure!(admission == Admission::Accepted, "epoch {} is revoked or released", handoff.epoch);
            }
            message = receiver.receive().await?;
            if message.table_chunk.is_none() && message.handoff.is_none() {
                sender.send_encoded(Bytes::from_static(MERGE_REPLY));
            }
        }
    }
}
