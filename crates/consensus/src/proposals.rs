//! Appends proposals, and bounds what any log holds beyond the committed entries.
//!
//! A leader appends a proposal only once the first entry of its term is committed, and with it every inherited one. So the
//! uncommitted proposals of a log are of one term, and weigh at most [`MAX_UNCOMMITTED_WEIGHT`]. openraft holds a membership
//! entry to the same condition, and allows one uncommitted entry of that kind.

use std::sync::Arc;

use bytes::Bytes;
use openraft::raft::ClientWriteResult;
use openraft::vote::leader_id_std::CommittedLeaderId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::node::Node;
use crate::types::{Data, Types};
use crate::{MAX_UNCOMMITTED_WEIGHT, ProposeError};

/// The weight that the leader of `term` can still append.
pub(crate) struct ProposalWindow {
    term: u64,
    permits: Arc<Semaphore>,
}

impl ProposalWindow {
    pub fn new(term: u64) -> Self {
        Self { term, permits: Arc::new(Semaphore::new(MAX_UNCOMMITTED_WEIGHT as usize)) }
    }
}

/// openraft owns it until its entry is applied or truncated, so a caller that stops waiting frees no weight.
pub(crate) struct Responder<T> {
    sender: Option<oneshot::Sender<T>>,
    _permit: OwnedSemaphorePermit,
}

impl<T: Send + 'static> openraft::raft::responder::Responder<Types, T> for Responder<T> {
    fn on_complete(self, result: T) {
        // The caller may have stopped waiting.
        let _ = self.sender.map(|sender| sender.send(result));
    }
}

impl Node {
    /// Returns once Raft has queued the entry. After an error or a cancellation, it is not appended.
    pub async fn queue_proposal(
        &self,
        data: Bytes,
        weight: u32,
        sender: Option<oneshot::Sender<ClientWriteResult<Types>>>,
    ) -> Result<(), ProposeError> {
        let instance = self.get_leading_instance().ok_or(ProposeError::NotLeader)?;
        let mut statuses = self.status.subscribe();
        let term = statuses.borrow().term;
        let permit = tokio::select! {
            biased;
            permit = self.acquire_weight(term, weight) => permit,
            _ = statuses.wait_for(|status| !status.is_leader || status.term != term) => None,
        };
        let responder = Responder { sender, _permit: permit.ok_or(ProposeError::NotLeader)? };
        // In a later term of this node, the entry could follow inherited ones that are not committed yet.
        let write = instance.raft.write(Data::Loaded(data)).with_leader(CommittedLeaderId::new(term));
        write.responder(responder).await.map_err(|_| ProposeError::NotLeader)
    }

    /// Returns `None` if `term` has ended.
    async fn acquire_weight(&self, term: u64, weight: u32) -> Option<OwnedSemaphorePermit> {
        let mut last_applied = self.applier.last_applied.subscribe();
        last_applied.wait_for(|log_id| log_id.is_some_and(|log_id| log_id.leader_id.term >= term)).await.ok()?;
        let permits = {
            let mut window = self.proposal_window.lock();
            if window.term < term {
                *window = ProposalWindow::new(term);
            }
            (window.term == term).then(|| Arc::clone(&window.permits))?
        };
        permits.acquire_many_owned(weight).await.ok()
    }
}

pub(crate) async fn run_detached_proposals(
    node: Arc<Node>,
    mut proposals: mpsc::Receiver<Bytes>,
) -> anyhow::Result<()> {
    while let Some(data) = proposals.recv().await {
        // It fails only on a node that does not lead.
        let _ = node.queue_proposal(data, 1, None).await;
    }
    Ok(())
}
