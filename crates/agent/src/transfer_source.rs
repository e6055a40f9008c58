//! The source's side of a migration: it copies the connection table while the VM is staged, so that only the latest
//! changes travel with the handoff.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use bytes::Bytes;
use epochwall_client::types::VmTraffic;
use epochwall_datapath::{ConnectionTable, CopyHolder, convert_to_released_chunk, encode_released_notice};
use epochwall_policy::Id;
use epochwall_protocol::messages::{Handoff, Peer, TableCaveats};
use epochwall_protocol::{Epoch, HistoryId, Revision};
use epochwall_transport::{Backoff, ExpectedPeer, Link, Role, Sender, services};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::AgentNode;
use crate::traffic::TrafficSample;

/// While the VM is staged, a change to the table is sent after at most this long, and earlier if there are many.
const MAX_COPY_INTERVAL: Duration = Duration::from_millis(100);
/// Limits the wake-ups that a flood of new connections causes on both hosts.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(1);
/// A target that restarts refuses connections for a few milliseconds, and staging waits for the next attempt.
const RECONNECT_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(500));
/// Further messages wait until the link has sent these bytes. A link closes if its queue overflows.
const QUEUE_LIMIT_BYTES: usize = 4 << 20;
/// After this time, a released table is exported only for a target that admits it. Until then a round trip is saved.
const EAGER_DELIVERY_PERIOD: Duration = Duration::from_secs(10);
/// How long a stopping source waits for its targets to merge the last changes.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);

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

/// What the source sends after the link's first message, which is its [`Destination`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SourceMessage {
    Chunk(Bytes),
    /// The chunks so far are a whole copy of the table. The target answers with the result of merging them.
    CopyComplete,
    /// Carries the last changes, so that a cutover takes one message.
    Handoff {
        last_chunk: Option<Bytes>,
        handoff: Handoff,
    },
    /// Follows the confirmation of the handoff, so that it adds nothing to the gap.
    Traffic(Box<VmTraffic>),
    /// Applies to the chunks that follow.
    Notice(TableCaveats, TenantHash),
    /// As [`Self::CopyComplete`], from a stopping source whose table lacks no late entries.
    FinalCopyComplete,
    /// A release waits for a newer [`TargetMessage::Version`].
    ReleaseWaiting,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TargetMessage {
    Merged,
    /// Some connections of the copy, or of a later change, are missing. The target's log says why.
    MergeFailed,
    /// The version at which a handoff would open the gate. It is sent whenever it changes.
    Version(Option<Revision>),
    /// The gate is open.
    HandoffConfirmed,
}

/// A hash of the tenant that a released table's unmarked entries count for. Its encoding is all zeros if that is unknown.
pub(crate) type TenantHash = Option<[u8; 4]>;

impl SourceMessage {
    /// Returns what an agent of release 0.3 reads instead.
    fn into_released(self) -> Self {
        match self {
            Self::Chunk(chunk) => Self::Chunk(to_released_chunk(chunk)),
            Self::Handoff { last_chunk, handoff } => {
                Self::Handoff { last_chunk: last_chunk.map(to_released_chunk), handoff }
            }
            Self::Notice(caveats, tenant_hash) => {
                let mut payload = [0; 32];
                let notice = (caveats.missing_entries, caveats.is_outdated, tenant_hash);
                postcard::to_slice(&notice, &mut payload).expect("the caveats take at most 27 bytes");
                Self::Chunk(encode_released_notice(payload).into())
            }
            Self::FinalCopyComplete => Self::CopyComplete,
            Self::CopyComplete | Self::Traffic(_) => self,
            Self::ReleaseWaiting => unreachable!("only a link that carries extensions gets it"),
        }
    }
}

fn to_released_chunk(chunk: Bytes) -> Bytes {
    convert_to_released_chunk(&chunk).expect("a table of this process has exported the chunk").into()
}

pub(crate) struct Transfer {
    channel: Arc<Channel>,
    task: AbortHandle,
}

struct Channel {
    peer: Peer,
    destination: Destination,
    table: Arc<ConnectionTable>,
    state: Mutex<ChannelState>,
    backlog_added: Notify,
    /// The VM's statistics at its release.
    traffic: Mutex<Option<TrafficSample>>,
}

#[derive(Default)]
struct ChannelState {
    link: Option<LinkState>,
    /// Set once the VM is released, with the time of that.
    handoff: Option<(Handoff, Instant)>,
    tenant_hash: TenantHash,
}

struct LinkState {
    sender: Sender,
    /// The messages that do not fit in the link's queue yet.
    backlog: VecDeque<SourceMessage>,
    /// The number of [`SourceMessage::CopyComplete`] that the target has not answered.
    unanswered_count: usize,
}

impl LinkState {
    /// Returns whether any message is left.
    fn send_backlog(&mut self) -> bool {
        while self.sender.get_queued_bytes() < QUEUE_LIMIT_BYTES
            && let Some(message) = self.backlog.pop_front()
        {
            self.sender.send(&if self.sender.carries_extensions() { message } else { message.into_released() });
        }
        !self.backlog.is_empty()
    }
}

impl AgentNode {
    /// Brings the targets of staged migrations up to date. The ports must be closed.
    pub(crate) async fn flush_transfers(&self) {
        let channels: Vec<_> = self.core.lock().transfers.values().map(|transfer| transfer.channel.clone()).collect();
        for channel in channels.iter().filter(|channel| !channel.is_released()) {
            let is_late = self.read(|agent, now| {
                let label = agent.get_table_label(&channel.destination.vm);
                label.and_then(|label| label.get_delivery_deadline()).is_some_and(|deadline| now < deadline)
            });
            channel.record_gate_version(self);
            channel.send_table(ConnectionTable::export_changes);
            channel.request_confirmation(if is_late {
                SourceMessage::CopyComplete
            } else {
                SourceMessage::FinalCopyComplete
            });
        }
        let is_unanswered =
            |channel: &Arc<Channel>| channel.state.lock().link.as_ref().is_some_and(|link| link.unanswered_count > 0);
        let _ =
            timeout(FLUSH_TIMEOUT, self.wait_until(|_, _| (!channels.iter().any(is_unanswered)).then_some(()))).await;
    }
}

impl Transfer {
    /// Asks the target to give the VM's rule version priority.
    pub fn announce_waiting_release(&self) {
        let state = self.channel.state.lock();
        let link = state.link.as_ref().filter(|link| link.sender.carries_extensions());
        link.into_iter().for_each(|link| link.sender.send(&SourceMessage::ReleaseWaiting));
    }

    pub fn start(node: &Arc<AgentNode>, peer: Peer, destination: Destination, table: Arc<ConnectionTable>) -> Self {
        table.set_copy_holder(CopyHolder::Target, true);
        let (state, backlog_added, traffic) = Default::default();
        let channel = Arc::new(Channel { peer, destination, table, state, backlog_added, traffic });
        Self { task: tokio::spawn(channel.clone().run(node.clone())).abort_handle(), channel }
    }

    pub fn leads_to(&self, peer: &Peer, destination: &Destination) -> bool {
        (&self.channel.peer, &self.channel.destination) == (peer, destination)
    }

    pub fn resend_table(&self) {
        self.channel.send_table(ConnectionTable::export_all);
    }

    pub fn set_traffic(&self, sample: Option<TrafficSample>) {
        *self.channel.traffic.lock() = sample;
    }

    pub fn cancel(self) {
        self.task.abort();
    }

    /// The gate must be closed and the workers drained, so that the table no longer changes.
    ///
    /// The caller keeps the transfer in `AgentCore::transfers`, so that the VM's next one cancels it. After an abort they would
    /// share the table, and each attempt to deliver this handoff would consume changes that the next one needs.
    pub fn finish(&self, handoff: Handoff, tenant_hash: TenantHash) {
        self.channel.state.lock().tenant_hash = tenant_hash;
        self.channel.state.lock().handoff = Some((handoff, Instant::now()));
        self.channel.send_table(ConnectionTable::export_changes);
    }
}

impl Channel {
    async fn run(self: Arc<Self>, node: Arc<AgentNode>) {
        let Destination { vm, epoch, .. } = &self.destination;
        let Peer { host: target, handoff_address: address } = &self.peer;
        let mut backoff = Backoff::new(RECONNECT_DELAY_RANGE.0, RECONNECT_DELAY_RANGE.1);
        let mut logged_error = String::new();
        while let Err(error) = self.use_link(&node).await {
            let error = format!("{error:#}");
            if error != logged_error {
                tracing::warn!(%vm, %target, address, error, "cannot copy the connection table; retrying");
                logged_error = error;
            }
            self.state.lock().link = None;
            node.update(|agent, now| agent.handle_peer_lost(vm, *epoch, now));
            backoff.wait().await;
        }
        self.table.set_copy_holder(CopyHolder::Target, false);
        node.core.lock().transfers.retain(|_, transfer| !Arc::ptr_eq(&transfer.channel, &self));
    }

    /// Returns once the target has confirmed the handoff.
    async fn use_link(&self, node: &Arc<AgentNode>) -> anyhow::Result<()> {
        let Destination { vm, epoch, .. } = &self.destination;
        let expected = ExpectedPeer::with_id(Role::Agent, self.peer.host.clone());
        let Link { sender, mut receiver, .. } =
            node.endpoint.connect(&self.peer.handoff_address, services::HANDOFF, expected).await?;
        sender.send(&self.destination);
        // No guest waits for a handoff without a version, and its peer usually refuses it.
        let is_urgent = |(handoff, time): &(Handoff, Instant)| {
            handoff.version != Revision::ZERO && time.elapsed() < EAGER_DELIVERY_PERIOD
        };
        if !self.state.lock().handoff.as_ref().is_none_or(is_urgent) {
            while !matches!(receiver.receive().await?, TargetMessage::Version(Some(_))) {}
        }
        // An agent of release 0.3 takes the first notice as the sign that the figures restart at a change of tenant.
        let backlog = VecDeque::from([SourceMessage::Notice(TableCaveats::default(), None)]);
        self.state.lock().link = Some(LinkState { sender: sender.clone(), backlog, unanswered_count: 0 });
        self.record_gate_version(node);
        self.table.start_confirmation();
        self.send_table(ConnectionTable::export_all);
        // Staging waits for the answer, so a cutover finds the connections there and does not queue behind them.
        if !self.is_released() {
            self.request_confirmation(SourceMessage::CopyComplete);
        }
        let wait_for_confirmation = async {
            loop {
                match receiver.receive().await? {
                    TargetMessage::Merged => {
                        if let Some(link) = &mut self.state.lock().link {
                            link.unanswered_count = link.unanswered_count.saturating_sub(1);
                            if link.unanswered_count == 0 {
                                self.table.finish_confirmation();
                            }
                        }
                        node.update(|agent, now| agent.handle_peer_contacted(vm, *epoch, now));
                    }
                    // The VM is paused, so a new copy must not hold up the handoff.
                    TargetMessage::MergeFailed if self.is_released() => {}
                    TargetMessage::MergeFailed => bail!("the target cannot merge every connection; its log says why"),
                    TargetMessage::Version(version) => {
                        node.update(|agent, _| agent.handle_peer_version(vm, *epoch, version));
                    }
                    TargetMessage::HandoffConfirmed => return Ok(()),
                }
            }
        };
        tokio::select! {
            result = wait_for_confirmation => result?,
            never = self.copy_changes(node, &sender) => match never {},
            never = self.drain_backlog(&sender) => match never {},
        }
        node.update(|agent, now| agent.handle_handoff_confirmed(vm, *epoch, now));
        let sample = self.traffic.lock().take();
        if let Some(sample) = sample
            && let Ok(traffic) = tokio::task::spawn_blocking(|| sample.describe_traffic()).await
        {
            sender.send(&SourceMessage::Traffic(Box::new(traffic)));
            // The handoff is complete, so a failure must not repeat it.
            let _ = sender.wait_until_drained().await;
        }
        Ok(())
    }

    /// Keeps the target's copy of the table current until the VM is released or the link fails.
    async fn copy_changes(&self, node: &AgentNode, sender: &Sender) -> Infallible {
        loop {
            sleep(MIN_COPY_INTERVAL).await;
            let _ = timeout(MAX_COPY_INTERVAL, self.table.wait_for_backlog()).await;
            if sender.wait_until_drained().await.is_err() || self.is_released() {
                return std::future::pending().await;
            }
            let unanswered_count = self
                .state
                .lock()
                .link
                .as_ref()
                .filter(|link| link.backlog.is_empty())
                .map(|link| link.unanswered_count);
            if let Some(unanswered_count) = unanswered_count {
                let needs_confirmation = unanswered_count == 0 && self.table.start_confirmation();
                self.record_gate_version(node);
                self.send_table(ConnectionTable::export_changes);
                if needs_confirmation {
                    self.request_confirmation(SourceMessage::CopyComplete);
                }
            }
        }
    }

    async fn drain_backlog(&self, sender: &Sender) -> Infallible {
        loop {
            self.backlog_added.notified().await;
            while sender.wait_until_drained().await.is_ok()
                && self.state.lock().link.as_mut().is_some_and(LinkState::send_backlog)
            {
                // A link that drains at once must not keep the agent from renewing its lease.
                tokio::task::yield_now().await;
            }
        }
    }

    fn is_released(&self) -> bool {
        self.state.lock().handoff.is_some()
    }

    /// Call this before an export.
    fn record_gate_version(&self, node: &AgentNode) {
        let gate = node.datapath.get_gate(self.destination.vm.as_str());
        gate.into_iter().for_each(|gate| gate.connections.record_gate_version(gate.version));
    }

    fn request_confirmation(&self, request: SourceMessage) {
        if let Some(link) = &mut self.state.lock().link {
            link.unanswered_count += 1;
            self.send_messages(link, [request]);
        }
    }

    fn send_messages(&self, link: &mut LinkState, messages: impl IntoIterator<Item = SourceMessage>) {
        link.backlog.extend(messages);
        if link.send_backlog() {
            self.backlog_added.notify_one();
        }
    }

    /// Sends what `export` returns, if a link is open, and then the handoff if there is one.
    fn send_table(&self, export: fn(&ConnectionTable) -> Vec<Bytes>) {
        let ChannelState { link: Some(link), handoff, tenant_hash } = &mut *self.state.lock() else { return };
        let mut chunks = export(&self.table);
        let notice = handoff.as_ref().map(|(handoff, _)| SourceMessage::Notice(handoff.caveats, *tenant_hash));
        let handoff = handoff.clone().map(|(handoff, _)| SourceMessage::Handoff { last_chunk: chunks.pop(), handoff });
        self.send_messages(link, notice.into_iter().chain(chunks.into_iter().map(SourceMessage::Chunk)).chain(handoff));
    }
}
