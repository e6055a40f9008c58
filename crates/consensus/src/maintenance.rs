//! Periodic work: compaction, and the checks by which a leader notices that it should not lead.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::commit_monitor::{CommitMonitor, Progress};
use crate::node::{Instance, Node};
use crate::types::LogId;

/// A leader steps down after this many heartbeat intervals without a majority. Counting intervals instead of time
/// keeps a paused process from stepping down before it has tried to reach the others.
const MAX_INTERVALS_WITHOUT_QUORUM: u32 = 12;
/// A leader hands over when its disk is this far behind the commits. The followers commit without it meanwhile, but it
/// must hold the unwritten entries in memory.
const MAX_DISK_LAG: Duration = Duration::from_secs(2);

/// The entries that one purge frees, in about 0.5 ms of the Raft thread. A large state's log has over a million.
const PURGE_STEP: u64 = 16_384;

pub(crate) async fn run_compaction(node: Arc<Node>) -> anyhow::Result<()> {
    // Voters apply the same entries, and should not all write their snapshots at the same time.
    let jitter_factor = rand::random_range(1.0..1.25);
    let (mut purged_snapshot_index, mut purge_index) = (None, None);
    loop {
        sleep(node.config.get_heartbeat_interval()).await;
        node.metrics.update_gauges(&node);
        let (Some(instance), Some(snapshot)) = (node.get_instance(), node.storage.snapshots.get_current()) else {
            continue;
        };
        let threshold_bytes = node.config.snapshot_threshold_bytes.max(snapshot.length / 2) as f64 * jitter_factor;
        // A trigger fails only if Raft has stopped, which the status task reports.
        if node.applier.bytes_since_snapshot.load(Ordering::Relaxed) as f64 >= threshold_bytes
            || snapshot.needs_rebuild.swap(false, Ordering::Relaxed)
        {
            let _ = instance.raft.trigger().snapshot().await;
        }
        let snapshot_index = instance.raft.data_metrics().borrow_watched().snapshot.index();
        if std::mem::replace(&mut purged_snapshot_index, snapshot_index) != snapshot_index
            && let Some(snapshot_index) = snapshot_index
            // A follower that is slightly behind should not need the whole snapshot.
            && let Some(index) = node.storage.log.find_purge_index(snapshot_index, node.config.snapshot_threshold_bytes)
        {
            // A follower's stream may postpone one purge, but not two.
            if let Some(previous_index) = purge_index.replace(index) {
                instance.replication.first_streamed_index.store(previous_index + 1, Ordering::Relaxed);
            }
        }
        let next_index = instance.raft.data_metrics().borrow_watched().purged.next_index();
        if let Some(index) = purge_index.filter(|index| next_index <= *index) {
            let _ = instance.raft.trigger().purge_log(index.min(next_index + PURGE_STEP)).await;
        }
    }
}

pub(crate) async fn run_leader_checks(node: Arc<Node>) -> anyhow::Result<()> {
    let (mut intervals_without_quorum, mut unwritten_commit) = (0, None);
    let mut commit_monitor = CommitMonitor::new(node.config.get_election_timeout());
    loop {
        sleep(node.config.get_heartbeat_interval()).await;
        let Some(instance) = node.get_leading_instance() else {
            intervals_without_quorum = 0;
            unwritten_commit = None;
            commit_monitor.reset_stall();
            continue;
        };
        let has_quorum = instance.get_quorum_age().is_some_and(|age| age < node.config.get_election_timeout());
        intervals_without_quorum = if has_quorum { 0 } else { intervals_without_quorum + 1 };
        let disk_lag = update_disk_lag(&instance, &mut unwritten_commit);
        if intervals_without_quorum >= MAX_INTERVALS_WITHOUT_QUORUM {
            // Its heartbeats may still arrive, and would keep the others from electing a leader.
            let term = node.status.borrow().term;
            tracing::warn!(term, "stepping down: no majority of the voters answers");
            node.step_down(&instance, term).await;
        } else if let Some(term) = find_expired_transfer(&node, &instance) {
            tracing::warn!(
                term,
                "stepping down: the successor has not taken over, and Raft accepts no write in this term"
            );
            node.step_down(&instance, term).await;
        } else if let Some(stall) =
            commit_monitor.record_progress(read_progress(&node, &instance), node.config.get_heartbeat_interval())
        {
            let term = node.status.borrow().term;
            tracing::warn!(term, ?stall, "stepping down: the voters answer, but no majority synchronizes the log");
            // Its log is the longest, so it would win the next election too.
            *instance.abstains_until.lock() = tokio::time::Instant::now() + commit_monitor.base_timeout;
            node.step_down(&instance, term).await;
        } else if disk_lag > MAX_DISK_LAG && node.is_replaceable(&instance) {
            tracing::warn!(?disk_lag, "handing over leadership: the disk is slower than the followers'");
            // It times out if this node cannot save the successor's vote.
            let _ = node.transfer_leadership(None).await;
        } else if instance.get_membership().membership().get_joint_config().len() > 1 {
            let node = Arc::clone(&node);
            tokio::spawn(async move { node.finish_abandoned_change(&instance).await });
        }
    }
}

/// Returns the current term if a transfer of leadership has timed out in it.
fn find_expired_transfer(node: &Node, instance: &Instance) -> Option<u64> {
    let (term, deadline) = (*instance.transfer_deadline.lock())?;
    (term == node.status.borrow().term && tokio::time::Instant::now() >= deadline).then_some(term)
}

fn read_progress(node: &Node, instance: &Instance) -> Progress {
    let metrics = instance.raft.data_metrics().borrow_watched().clone();
    let next_commit_index = metrics.local_committed.next_index();
    let get_next_index =
        |raft_id| metrics.replication.as_ref().and_then(|matched| *matched.get(&raft_id)?).next_index();
    let voter_ids = instance.get_membership().membership().voter_ids().collect::<Vec<_>>();
    let has_uncommitted_entry = node.storage.log.shared.get_position().1.next_index() > next_commit_index;
    Progress {
        next_commit_index,
        catch_up_position: (
            voter_ids.into_iter().map(|raft_id| get_next_index(raft_id).min(next_commit_index)).sum(),
            instance.replication.sent_chunk_count.load(Ordering::Relaxed),
        ),
        pending_bytes: has_uncommitted_entry.then(|| node.storage.log.get_request_bytes(next_commit_index)),
    }
}

/// Tracks one committed entry that the leader has not synchronized, and returns for how long that has been so.
fn update_disk_lag(instance: &Instance, unwritten_commit: &mut Option<(LogId, Instant)>) -> Duration {
    let receiver = instance.raft.data_metrics();
    let metrics = receiver.borrow_watched();
    let synchronized = metrics.replication.as_ref().and_then(|matched| *matched.get(&instance.raft_id)?);
    let newest_commit = metrics.local_committed.map(|log_id| (log_id, Instant::now()));
    *unwritten_commit =
        [*unwritten_commit, newest_commit].into_iter().flatten().find(|(log_id, _)| Some(*log_id) > synchronized);
    unwritten_commit.map_or(Duration::ZERO, |(_, time)| time.elapsed())
}
