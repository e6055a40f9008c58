//! Finds the voters that answer, but do not store what is committed. They count toward no majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochwall_policy::Id;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::read_barrier::ReadIndexReply;
use crate::types::list_voters;

/// A voter lags once it has taken longer than this to store a committed entry.
const MAX_LAG: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct LagDetector {
    /// One committed index that the voter has not stored, and when it was first seen.
    awaited_index: Option<(u64, Instant)>,
    is_lagging: bool,
}

impl LagDetector {
    /// Returns whether the voter lags. That ends once it has stored an entry within [`MAX_LAG`].
    fn record_indexes(&mut self, stored_index: Option<u64>, committed_index: Option<u64>, now: Instant) -> bool {
        if let Some((index, since)) = self.awaited_index {
            if now > since + MAX_LAG {
                self.is_lagging = true;
            } else if stored_index >= Some(index) {
                self.is_lagging = false;
            }
            self.awaited_index.take_if(|_| stored_index >= Some(index));
        }
        if self.awaited_index.is_none() {
            // A pause of this process must not make a voter lag that has everything.
            self.awaited_index = committed_index.filter(|index| stored_index < Some(*index)).map(|index| (index, now));
            self.is_lagging &= self.awaited_index.is_some() || committed_index.is_none();
        }
        self.is_lagging
    }
}

/// Checks this node's disk, for its status. A heartbeat does not state the commit index of a follower that needs a snapshot.
pub(crate) async fn run_own_lag_checks(node: Arc<Node>, requests: mpsc::Sender<ReadIndexReply>) -> anyhow::Result<()> {
    let mut detector = LagDetector::default();
    loop {
        sleep(CHECK_INTERVAL).await;
        let fetch_read_index = async {
            let (reply, reply_receiver) = oneshot::channel();
            requests.send(reply).await.ok()?;
            reply_receiver.await.ok()
        };
        let committed_index = timeout(MAX_LAG / 2, fetch_read_index).await.ok().flatten();
        let stored_index = node.storage.mark_file.get_state().mark.and_then(|mark| mark.last_log_id).index();
        let is_lagging = detector.record_indexes(stored_index, committed_index, Instant::now());
        if !node.is_lagging.swap(is_lagging, Ordering::Relaxed) && is_lagging {
            tracing::warn!(
                stored_index,
                committed_index,
                "not ready: a committed entry is not stored after {MAX_LAG:?}"
            );
        }
    }
}

/// On the leader, checks every voter, for the metrics. One that keeps exiting cannot report that itself.
pub(crate) async fn run_voter_lag_checks(node: Arc<Node>) -> anyhow::Result<()> {
    let mut detectors = BTreeMap::<Id, LagDetector>::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let mut stored_indexes = BTreeMap::new();
        let mut committed_index = None;
        if let Some(instance) = node.get_leading_instance() {
            let metrics = instance.raft.data_metrics().borrow_watched().clone();
            committed_index = metrics.local_committed.index();
            for (raft_id, peer) in list_voters(instance.get_membership().membership()) {
                let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&raft_id)?);
                stored_indexes.insert(peer.name.clone(), matched.index());
            }
        }
        detectors.retain(|name, _| stored_indexes.contains_key(name));
        let check_voter = |(name, stored_index): (Id, _)| {
            let detector = detectors.entry(name.clone()).or_default();
            (name, detector.record_indexes(stored_index, committed_index, Instant::now()))
        };
        node.metrics.set_voter_lags(stored_indexes.into_iter().map(check_voter).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_lags_until_it_stores_an_entry_in_time() {
        let (start, mut detector) = (Instant::now(), LagDetector::default());
        // The seconds, the stored index, the committed index, and whether it lags.
        for (seconds, stored_index, committed_index, expected) in [
            (0, 10, 20, false),
            (5, 10, 30, false),
            (6, 10, 30, true),
            (7, 20, 40, true),
            (13, 40, 50, true),
            (14, 50, 60, false),
        ] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(detector.record_indexes(Some(stored_index), Some(committed_index), now), expected, "{seconds}");
        }
    }
}
