//! Finds out whether every voter has an entry on its disk.
//!
//! Raft's matched index is not enough: it stands still while a disk takes longer than the append stream's timeout.

use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::network::Request;
use crate::node::{Instance, Node};
use crate::types::{LogId, Peer, RaftId, list_voters};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Precedes each query, so that a voter with a healthy disk gets none.
const QUERY_DELAY: Duration = Duration::from_millis(250);
const SYNC_TIMEOUT: Duration = Duration::from_secs(60);

impl Node {
    /// See [`Consensus::wait_for_every_voter`](crate::Consensus::wait_for_every_voter).
    pub async fn wait_for_every_voter(&self) -> bool {
        let (Some(instance), Some(log_id)) = (self.get_leading_instance(), self.storage.log.shared.get_position().1)
        else {
            return false;
        };
        let stored = instance.get_membership();
        let voters: Vec<_> = list_voters(stored.membership()).map(|(raft_id, peer)| (raft_id, peer.clone())).collect();
        let wait_for_obstacle = async {
            while self.get_leading_instance().is_some()
                && instance.get_membership().log_id() == stored.log_id()
                && voters.iter().all(|(raft_id, _)| self.is_responsive(&instance, *raft_id))
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        let waits = voters.iter().map(|(raft_id, peer)| self.wait_for_voter(&instance, *raft_id, peer, log_id));
        tokio::select! {
            biased;
            () = wait_for_obstacle => false,
            _ = join_all(waits) => true,
        }
    }

    async fn wait_for_voter(&self, instance: &Instance, raft_id: RaftId, peer: &Peer, log_id: LogId) {
        let get_matched = || *instance.raft.data_metrics().borrow_watched().replication.as_ref()?.get(&raft_id)?;
        let wait_until_matched = async {
            while get_matched() < Some(log_id) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = wait_until_matched => {}
            () = self.query_until_durable(peer, instance.cluster_id, log_id) => {}
        }
    }

    pub async fn query_until_durable(&self, peer: &Peer, cluster_id: u64, log_id: LogId) {
        let query_peer = async || {
            let mut link = self.connector.connect_to_peer(peer).await.ok()?;
            link.sender.send(&Request::SynchronizeEntry { cluster_id, log_id });
            timeout(SYNC_TIMEOUT, link.receiver.receive::<bool>()).await.ok()?.ok()
        };
        loop {
            sleep(QUERY_DELAY).await;
            if query_peer().await == Some(true) {
                return;
            }
        }
    }

    /// Returns whether this node has `log_id` on its disk, after waiting for the writes that are queued.
    pub async fn synchronize_entry(&self, log_id: LogId) -> bool {
        let log = &self.storage.log;
        log.contains(log_id) && matches!(timeout(SYNC_TIMEOUT, log.flush()).await, Ok(Ok(()))) && log.contains(log_id)
    }
}
