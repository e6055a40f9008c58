//! Pipelined append requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochwall_transport::{Link, Receiver, Sender, TransportError};
use futures_util::{Stream, StreamExt, stream};
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::{REQUEST_TIMEOUT, ReplicationState};
use crate::node::Node;
use crate::types::{Data, LogId, Raft, Types, Vote, get_data_length};

/// Larger contents travel as messages of their own, which neither side copies on the Raft thread.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// The limits on unanswered requests, which bound the memory of a follower whose disk is slow.
const WINDOW_REQUEST_COUNT: usize = 64;
const WINDOW_BYTES: usize = 16 << 20;
/// The reply timeout grows with the unanswered bytes at this rate.
pub const MIN_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

/// The wire form of an [`AppendResult`].
#[derive(Serialize, Deserialize)]
enum Reply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Reply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Reply> for AppendResult<Types> {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Matched(log_id) => Ok(log_id),
            Reply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Reply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

fn send_request(sender: &Sender, mut request: AppendEntriesRequest<Types>) {
    let mut detached_contents = Vec::new();
    for entry in &mut request.entries {
        if let EntryPayload::Normal(Data::Loaded(content)) = &entry.payload
            && content.len() > MAX_INLINE_BYTES
        {
            detached_contents.push(content.clone());
            entry.payload = EntryPayload::Normal(Data::Detached);
        }
    }
    sender.send(&request);
    detached_contents.into_iter().for_each(|content| sender.send_encoded(content));
}

async fn receive_request(receiver: &mut Receiver) -> Result<AppendEntriesRequest<Types>, TransportError> {
    let mut request: AppendEntriesRequest<Types> = receiver.receive().await?;
    for entry in &mut request.entries {
        if let EntryPayload::Normal(data @ Data::Detached) = &mut entry.payload {
            *data = Data::Loaded(receiver.receive_encoded().await?);
        }
    }
    Ok(request)
}

/// Stops the node and returns `false` if its leader's log differs from the entries that it has applied. openraft takes
/// every committed index for a match, so the replicas would diverge.
fn check_applied_entries(node: &Node, request: &AppendEntriesRequest<Types>) -> bool {
    let Some(applied) = *node.applier.last_applied.borrow() else { return true };
    // Terms never decrease within a log.
    let is_conflicting = |log_id: &LogId| {
        (log_id.index <= applied.index && log_id.leader_id > applied.leader_id)
            || (log_id.index >= applied.index && log_id.leader_id < applied.leader_id)
    };
    let mut log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
    let Some(conflict) = log_ids.find(is_conflicting) else { return true };
    // Raft rejects a deposed leader, whose uncommitted entries may conflict.
    let is_from_current_leader = Some(request.vote) >= node.storage.log.shared.get_position().0;
    if is_from_current_leader {
        node.failure.report(format!(
            "the leader's entry {conflict} conflicts with entry {applied}, which this node has applied, so their \
             histories differ; move {} aside, list every voter in --stores, and start the node again",
            node.config.data_directory.display()
        ));
    }
    !is_from_current_leader
}

/// Answers append requests in order, up to and including the first that Raft rejects.
pub async fn serve_append_stream(node: &Arc<Node>, raft: Raft, link: Link) -> anyhow::Result<()> {
    // Shared, because Raft drops the request stream before its last result is sent, and that would close the link.
    let receiver = Arc::new(tokio::sync::Mutex::new(link.receiver));
    let requests = stream::unfold(Arc::clone(&receiver).lock_owned().await, |mut receiver| async move {
        Some((receive_request(&mut receiver).await.ok()?, receiver))
    });
    let node = Arc::clone(node);
    let requests = requests.take_while(move |request| std::future::ready(check_applied_entries(&node, request)));
    let mut results = std::pin::pin!(raft.stream_append(requests));
    let mut end_of_requests = std::pin::pin!(receiver.lock());
    loop {
        tokio::select! {
            biased;
            result = results.next() => match result {
                Some(result) => link.sender.send(&Reply::from(result?)),
                None => break,
            },
            // The leader has given up, as it does on a stalled disk.
            _ = &mut end_of_requests => return Ok(()),
        }
    }
    // Closing with unread requests would reset the connection and could discard the last result.
    let mut receiver = end_of_requests.await;
    let _ = tokio::time::timeout(REQUEST_TIMEOUT, async { while receiver.receive_encoded().await.is_ok() {} }).await;
    Ok(())
}

/// The leader's side of one sequence of append requests.
pub struct Pipeline<S> {
    link: Link,
    /// `None` once it has ended.
    requests: Option<S>,
    /// The content bytes of each unanswered request.
    unanswered: VecDeque<usize>,
    last_progress: Instant,
    replication: Arc<ReplicationState>,
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<S> {
    pub fn new(link: Link, requests: S, replication: Arc<ReplicationState>) -> Self {
        Self { link, requests: Some(requests), unanswered: VecDeque::new(), last_progress: Instant::now(), replication }
    }

    /// Sends requests until a result arrives. Returns `None` when all requests are sent and answered.
    pub async fn receive_result(&mut self) -> anyhow::Result<Option<AppendResult<Types>>> {
        while self.requests.is_some() || !self.unanswered.is_empty() {
            let unanswered_bytes: usize = self.unanswered.iter().sum();
            let is_window_open = self.unanswered.len() < WINDOW_REQUEST_COUNT && unanswered_bytes < WINDOW_BYTES;
            let timeout = REQUEST_TIMEOUT + Duration::from_secs_f64(unanswered_bytes as f64 / MIN_BYTES_PER_SECOND);
            let may_send = is_window_open && self.requests.is_some();
            tokio::select! {
                biased;
                reply = self.link.receiver.receive() => {
                    let reply: Reply = reply?;
                    anyhow::ensure!(self.unanswered.pop_front().is_some(), "a reply arrived without a request");
                    self.last_progress = Instant::now();
                    return Ok(Some(reply.into()));
                }
                request = async { self.requests.as_mut()?.next().await }, if may_send => match request {
                    Some(request) => {
                        let first_index = self.replication.first_streamed_index.load(Ordering::Relaxed);
                        anyhow::ensure!(
                            request.entries.first().is_none_or(|entry| entry.log_id.index >= first_index),
                            "the follower needs entries before index {first_index}, and gets a snapshot instead"
                        );
                        if self.unanswered.is_empty() {
                            self.last_progress = Instant::now();
                        }
                        self.unanswered.push_back(request.entries.iter().map(get_data_length).sum());
                        send_request(&self.link.sender, request);
                    }
                    None => self.requests = None,
                },
                () = sleep_until(self.last_progress + timeout), if !self.unanswered.is_empty() => {
                    anyhow::bail!("no reply within {timeout:?}");
                }
            }
        }
        Ok(None)
    }
}

impl<S> Pipeline<S> {
    /// Returns the link unless a reply is outstanding, which the next sequence would take for its own.
    pub fn into_idle_link(self) -> Option<Link> {
        self.unanswered.is_empty().then_some(self.link)
    }
}
