//! The source's side of a migration: it copies the connection table while the VM is staged, so that only the latest
//! changes travel with the handoff.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwall_datapath::ConnectionTable;
use epochwall_policy::Id;
use epochwall_protocol::messages::{Handoff, Peer};
use epochwall_protocol::{Epoch, HistoryId};
use epochwall_transport::{Backoff, ExpectedPeer, Link, Role, Sender, TransportError, decode, services};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::AgentNode;

/// While the VM is staged, a change to the table is sent after at most this long, and earlier if there are many.
const MAX_COPY_INTERVAL: Duration = Duration::from_millis(100);
/// Limits the wake-ups that a flood of new connections causes on both hosts.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(1);
/// Staging does not wait longer than this for the connection and the first copy of the table.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the source keeps trying to deliver the table after it has released the VM.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));

pub(crate) const MERGE_REPLY: &[u8] = &[1];

/// The grant that a table is sent to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub history: HistoryId,
    pub vm: Id,
    pub epoch: Epoch,
}

impl From<&Handoff> for Destination {
    fn from(handoff: &Handoff) -> Self {
        Self { history: handoff.history, vm: handoff.vm.clone(), epoch: handoff.epoch }
    }
}

/// The target answers a message that has a handoff with `()`, once its gate is open.
///
/// A link starts with an empty message, which only names the grant. The target answers each later empty message with
/// [`MERGE_REPLY`], once it has merged the chunks before it. Release 0.1.0 neither sends nor answers those.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TransferMessage {
    pub destination: Destination,
    pub table_chunk: Option<Bytes>,
    pub handoff: Option<Handoff>,
}

pub(crate) struct Transfer {
    channel: Arc<Channel>,
    task: AbortHandle,
}

struct Channel {
    peer: Peer,
    destination: Destination,
    table: Arc<ConnectionTable>,
    /// The open link, and the handoff once the VM is released.
    state: Mutex<(Option<Sender>, Option<Handoff>)>,
}

impl Transfer {
    pub fn start(node: &Arc<AgentNode>, peer: Peer, destination: Destination, table: Arc<ConnectionTable>) -> Self {
        let channel = Arc::new(Channel { peer, destination, table, state: Mutex::default() });
        Self { task: tokio::spawn(channel.clone().run(node.clone())).abort_handle(), channel }
    }

    pub fn leads_to(&self, peer: &Peer, destination: &Destination) -> bool {
        (&self.channel.peer, &self.channel.destination) == (peer, destination)
    }

    pub fn resend_table(&self) {
        self.channel.send_table(ConnectionTable::export_all);
    }

    pub fn cancel(self) {
        self.task.abort();
    }

    /// The gate must be closed and the workers drained, so that the table no longer changes.
    ///
    /// The caller keeps the transfer in `Core::transfers`, so that the VM's next one cancels it. After an abort they would
    /// share the table, and each attempt to deliver this handoff would consume changes that the next one needs.
    pub fn finish(&self, node: &Arc<AgentNode>, handoff: Handoff) {
        self.channel.state.lock().1 = Some(handoff);
        self.channel.send_table(ConnectionTable::export_changes);
        let (node, channel) = (node.clone(), self.channel.clone());
        tokio::spawn(async move {
            sleep(DELIVERY_TIMEOUT).await;
            let is_expired = |_: &Id, transfer: &mut Self| Arc::ptr_eq(&transfer.channel, &channel);
            node.core.lock().transfers.extract_if(.., is_expired).for_each(|(_, transfer)| transfer.cancel());
        });
    }
}

impl Channel {
    async fn run(self: Arc<Self>, node: Arc<AgentNode>) {
        let Destination { vm, epoch, .. } = &self.destination;
        let report_contact = || node.update(|agent, now| agent.handle_peer_contacted(vm, *epoch, now));
        let deliver = async {
            let mut backoff = Backoff::new(RECONNECT_DELAY_RANGE.0, RECONNECT_DELAY_RANGE.1);
            while let Err(error) = self.use_link(&node, report_contact).await {
                tracing::debug!(%vm, target = %self.peer.host, %error, "handoff link failed");
                self.state.lock().0 = None;
                report_contact();
                backoff.wait().await;
            }
        };
        let mut deliver = std::pin::pin!(deliver);
        if timeout(CONTACT_TIMEOUT, &mut deliver).await.is_err() {
            report_contact();
            deliver.await;
        }
    }

    /// Returns once the target has confirmed the handoff.
    async fn use_link(&self, node: &Arc<AgentNode>, report_contact: impl Fn()) -> Result<(), TransportError> {
        let expected = ExpectedPeer::with_id(Role::Agent, self.peer.host.clone());
        let Link { sender, mut receiver, .. } =
            node.endpoint.connect(&self.peer.handoff_address, services::HANDOFF, expected).await?;
        let empty_message = TransferMessage { destination: self.destination.clone(), table_chunk: None, handoff: None };
        sender.send(&empty_message);
        self.state.lock().0 = Some(sender.clone());
        // A cutover can follow the staging call at once, and its handoff must not queue behind a large table.
        match self.send_table(ConnectionTable::export_all) {
            0 | 1 => report_contact(),
            _ => sender.send(&empty_message),
        }
        let wait_for_confirmation = async {
            loop {
                match &receiver.receive_encoded().await?[..] {
                    MERGE_REPLY => report_contact(),
                    reply => return decode::<()>(reply),
                }
            }
        };
        tokio::select! {
            result = wait_for_confirmation => result?,
            never = self.copy_changes(&sender) => match never {},
        }
        node.update(|agent, now| agent.handle_handoff_confirmed(&self.destination.vm, self.destination.epoch, now));
        Ok(())
    }

    /// Keeps the target's copy of the table current until the VM is released or the link fails.
    async fn copy_changes(&self, sender: &Sender) -> Infallible {
        loop {
            sleep(MIN_COPY_INTERVAL).await;
            let _ = timeout(MAX_COPY_INTERVAL, self.table.wait_for_backlog()).await;
            if sender.wait_until_drained().await.is_err() || self.state.lock().1.is_some() {
                return std::future::pending().await;
            }
            self.send_table(ConnectionTable::export_changes);
        }
    }

    /// Sends what `export` returns, if a link is open, and returns the number of chunks. The handoff, if there is one,
    /// shares the last message.
    fn send_table(&self, export: fn(&ConnectionTable) -> Vec<Bytes>) -> usize {
        let (Some(sender), handoff) = &*self.state.lock() else { return 0 };
        let send = |table_chunk, handoff| {
            sender.send(&TransferMessage { destination: self.destination.clone(), table_chunk, handoff });
        };
        let mut chunks = export(&self.table);
        let (chunk_count, last_chunk) = (chunks.len(), chunks.pop());
        chunks.into_iter().for_each(|chunk| send(Some(chunk), None));
        if last_chunk.is_some() || handoff.is_some() {
            send(last_chunk, handoff.clone());
        }
        chunk_count
    }
}
