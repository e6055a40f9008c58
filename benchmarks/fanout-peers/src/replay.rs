//! The open-loop client: sends changes on schedule, times them and verifies their acknowledgements.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochwall_harness::bench::LatencySummary;
use serde::Serialize;

use crate::processes::{Processes, START_TIMEOUT};
use crate::protocol::{Acknowledgement, compute_digest, hash_message};
use crate::workload::{Change, WARM_UP_CHANGE_COUNT, Workload};

/// Lets subscriptions propagate before the warm-up, and duplicate acknowledgements arrive after the replay.
const SETTLING_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub type SendChange = Box<dyn FnMut(&Change) -> Result<()>>;

pub struct Backend {
    pub description: String,
    /// Sends a change without waiting for its commit. It is called once for each change, in index order.
    pub send_change: SendChange,
}

#[derive(Default)]
struct ChangeState {
    /// The number of outstanding host acknowledgements, plus 1 until the store confirms the commit.
    remaining_count: AtomicI64,
    is_committed: AtomicBool,
    digest: AtomicU64,
    completion_time: OnceLock<Instant>,
}

pub struct Tracker {
    pub workload: Workload,
    states: Vec<ChangeState>,
    first_error: OnceLock<String>,
}

impl Tracker {
    pub fn new(workload: Workload) -> Self {
        let create_state = |change| ChangeState {
            remaining_count: AtomicI64::new(workload.get_expected_hosts(change).len() as i64 + 1),
            ..ChangeState::default()
        };
        Self { states: workload.changes.iter().map(create_state).collect(), workload, first_error: OnceLock::new() }
    }

    /// Runs `receive_replies` in a thread. Its error fails the run.
    pub fn spawn_receiver(self: &Arc<Self>, receive_replies: impl FnOnce(&Self) -> Result<()> + Send + 'static) {
        let tracker = self.clone();
        std::thread::spawn(move || {
            if let Err(error) = receive_replies(&tracker) {
                let _ = tracker.first_error.set(format!("{error:#}"));
            }
        });
    }

    pub fn record_commit(&self, change_index: u32) -> Result<()> {
        let state = self.get_state(change_index)?;
        ensure!(!state.is_committed.swap(true, SeqCst), "change {change_index} was committed twice");
        state.decrease_remaining_count(1);
        Ok(())
    }

    pub fn record_acknowledgement(&self, acknowledgement: Acknowledgement) -> Result<()> {
        let state = self.get_state(acknowledgement.change_index)?;
        state.digest.fetch_add(acknowledgement.digest, SeqCst);
        state.decrease_remaining_count(acknowledgement.host_count.into());
        Ok(())
    }

    fn get_state(&self, change_index: u32) -> Result<&ChangeState> {
        self.states.get(change_index as usize).with_context(|| format!("a reply names unknown change {change_index}"))
    }

    /// Returns whether the change completed before `deadline` and before any receiver failed.
    fn wait_for_change(&self, change_index: usize, deadline: Instant) -> bool {
        while self.states[change_index].completion_time.get().is_none() {
            if Instant::now() >= deadline || self.first_error.get().is_some() {
                return false;
            }
            sleep(POLL_INTERVAL);
        }
        true
    }

    fn check_receivers(&self) -> Result<()> {
        self.first_error.get().map_or(Ok(()), |error| bail!("{error}"))
    }

    /// Counts the completed changes whose acknowledgements differ from one by each expected host.
    fn count_mismatches(&self) -> usize {
        let is_mismatch = |(change, state): &(&Change, &ChangeState)| {
            let message_hash = hash_message(&change.message);
            let digests =
                self.workload.get_expected_hosts(change).iter().map(|&host| compute_digest(host, message_hash));
            let expected_digest = digests.fold(0, u64::wrapping_add);
            state.completion_time.get().is_some()
                && (state.remaining_count.load(SeqCst), state.digest.load(SeqCst)) != (0, expected_digest)
        };
        self.workload.changes.iter().zip(&self.states).filter(is_mismatch).count()
    }
}

impl ChangeState {
    fn decrease_remaining_count(&self, count: i64) {
        if self.remaining_count.fetch_sub(count, SeqCst) <= count {
            self.completion_time.get_or_init(Instant::now);
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    backend: String,
    host_count: usize,
    /// A change that timed out counts with the timeout as its latency.
    narrow_ack_ms: LatencySummary,
    wide_ack_ms: LatencySummary,
    timeout_count: usize,
    mismatch_count: usize,
    expected_acknowledgement_count: usize,
    pub is_verified: bool,
    error: Option<String>,
    schedule_lag_ms: LatencySummary,
}

pub fn replay_changes(
    mut backend: Backend,
    tracker: &Tracker,
    processes: &mut Processes,
    timeout: Duration,
) -> Result<Report> {
    let (warm_up_changes, changes) = tracker.workload.changes.split_at(WARM_UP_CHANGE_COUNT);
    sleep(SETTLING_DELAY);
    for (change_index, change) in warm_up_changes.iter().enumerate() {
        (backend.send_change)(change)?;
        let is_complete = tracker.wait_for_change(change_index, Instant::now() + START_TIMEOUT);
        tracker.check_receivers()?;
        ensure!(is_complete, "warm-up change {change_index} did not complete within {START_TIMEOUT:?}");
    }
    sleep(SETTLING_DELAY);

    eprintln!("Replaying {} changes", changes.len());
    // By default, the kernel may end each of this thread's sleeps 50 µs late.
    rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
    let start_time = Instant::now();
    let mut schedule_lags = Vec::with_capacity(changes.len());
    for change in changes {
        let scheduled_time = start_time + change.scheduled_time;
        sleep(scheduled_time.saturating_duration_since(Instant::now()));
        schedule_lags.push(scheduled_time.elapsed());
        tracker.check_receivers()?;
        (backend.send_change)(change)?;
    }
    let (mut narrow_latencies, mut wide_latencies, mut timeout_count) = (Vec::new(), Vec::new(), 0);
    for (change_index, change) in (WARM_UP_CHANGE_COUNT..).zip(changes) {
        let scheduled_time = start_time + change.scheduled_time;
        tracker.wait_for_change(change_index, scheduled_time + timeout);
        let completion_time = tracker.states[change_index].completion_time.get();
        let latency = completion_time.map_or(timeout, |&time| (time - scheduled_time).min(timeout));
        timeout_count += usize::from(latency == timeout);
        if change.is_wide { &mut wide_latencies } else { &mut narrow_latencies }.push(latency);
    }

    sleep(SETTLING_DELAY);
    let mismatch_count = tracker.count_mismatches();
    let error = processes.check_children().and(tracker.check_receivers()).err().map(|error| format!("{error:#}"));
    let host_counts = changes.iter().map(|change| tracker.workload.get_expected_hosts(change).len());
    Ok(Report {
        backend: backend.description,
        host_count: tracker.workload.policies_by_host.len(),
        narrow_ack_ms: LatencySummary::from_latencies(narrow_latencies),
        wide_ack_ms: LatencySummary::from_latencies(wide_latencies),
        timeout_count,
        mismatch_count,
        expected_acknowledgement_count: host_counts.sum(),
        is_verified: timeout_count == 0 && mismatch_count == 0 && error.is_none(),
        error,
        schedule_lag_ms: LatencySummary::from_latencies(schedule_lags),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::encode_message;

    /// Commits one change that hosts 0 and 1 must acknowledge, and returns its completion and the mismatch count.
    fn verify_acknowledgements(acknowledgements: &[(u32, &str)]) -> (bool, usize) {
        let message = encode_message(0, 0, b"expected");
        let changes = vec![Change { scheduled_time: Duration::ZERO, policy_index: 0, is_wide: false, message }];
        let tracker = Tracker::new(Workload { policies_by_host: vec![], hosts_by_policy: vec![vec![0, 1]], changes });
        tracker.record_commit(0).unwrap();
        for &(host_index, payload) in acknowledgements {
            let message = encode_message(0, 0, payload.as_bytes());
            tracker.record_acknowledgement(Acknowledgement::from_message(host_index, &message)).unwrap();
        }
        (tracker.wait_for_change(0, Instant::now()), tracker.count_mismatches())
    }

    #[test]
    fn accepts_only_one_acknowledgement_from_each_expected_host() {
        assert_eq!(verify_acknowledgements(&[(1, "expected"), (0, "expected")]), (true, 0));
        assert_eq!(verify_acknowledgements(&[(0, "expected")]), (false, 0));
        assert_eq!(verify_acknowledgements(&[(0, "expected"), (0, "expected")]), (true, 1));
        assert_eq!(verify_acknowledgements(&[(0, "expected"), (2, "expected")]), (true, 1));
        assert_eq!(verify_acknowledgements(&[(0, "expected"), (1, "different")]), (true, 1));
        assert_eq!(verify_acknowledgements(&[(0, "expected"), (1, "expected"), (1, "expected")]), (true, 1));
    }
}
