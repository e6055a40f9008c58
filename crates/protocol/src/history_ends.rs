//! When a lost history last acknowledged changes. A host cannot tell its own isolation from the end of the store, so only
//! the store nodes' activity records show whether its lease lasted until then.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::HistoryId;

/// A store node updates its record at this interval while it leads a verified history, or hears its leader.
pub const ACTIVITY_INTERVAL: Duration = Duration::from_millis(100);
/// A history is taken to have ended this long after its last record.
const END_MARGIN: Duration = ACTIVITY_INTERVAL.saturating_mul(2);
/// The lease clock drifts from true time by less than an interval divided by this.
const DRIFT_DIVISOR: u32 = 5000;

/// A store node's last activity in one history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActivityReport {
    pub history: HistoryId,
    pub age: Duration,
    /// The time since a majority last answered this node as its leader.
    pub quorum_age: Option<Duration>,
    /// The voters at that time.
    pub voters: Vec<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryEnd {
    /// The history had ended by then, so a lease that lasted longer is complete.
    pub age: Duration,
    /// The history lasted until then, so a lease that ended earlier has expired. `age` does not show that, because a node
    /// that resumes from a pause is active until it notices that it has no majority.
    pub quorum_age: Option<Duration>,
    /// Every last voter has reported. Otherwise the history may have continued on the others.
    pub is_proven: bool,
}

pub type HistoryEnds = BTreeMap<HistoryId, HistoryEnd>;

/// `reports` has each report with the id of its store node. All ages count back from one time.
pub fn compute_history_ends(reports: &[(Id, ActivityReport)]) -> HistoryEnds {
    let compute_end = |history| {
        let reports = || reports.iter().filter(|(_, report)| report.history == history);
        let (_, last) = reports().min_by_key(|(_, report)| report.age)?;
        let is_proven = last.voters.iter().all(|voter| reports().any(|(node, _)| node == voter));
        let quorum_age = reports().filter_map(|(_, report)| report.quorum_age).min();
        let add_margin = |age: Duration| age.saturating_sub(END_MARGIN);
        Some((history, HistoryEnd { age: add_margin(last.age), quorum_age: quorum_age.map(add_margin), is_proven }))
    };
    reports.iter().filter_map(|(_, report)| compute_end(report.history)).collect()
}

/// Compares one age on two clocks. The wall clock can step and the lease clock drifts, so `unix_age` is the better one
/// unless this returns true.
pub fn has_wall_clock_stepped(lease_age: Duration, unix_age: Duration) -> bool {
    lease_age.abs_diff(unix_age) > lease_age / DRIFT_DIVISOR
}
