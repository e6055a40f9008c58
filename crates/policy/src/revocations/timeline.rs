//! Which revision had been reached at which time, during the retention of revocations.

use std::sync::Arc;

use az::SaturatingAs;
use serde::{Deserialize, Serialize};

use super::REVOCATION_RETENTION;

/// Checkpoints are thinned to about this distance plus a quarter of their age. That leaves fewer than 64.
const RESOLUTION_MS: u64 = 500;

/// A lower bound of a revision that grows with time. Dropping or delaying a checkpoint keeps it one. Cloning is O(1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionTimeline {
    /// Milliseconds on the owner's clock, and the revision. Both ascend.
    checkpoints: Option<Arc<Vec<(u64, u64)>>>,
}

impl RevisionTimeline {
    /// Returns a revision that had been reached before `time_ms`, or 0.
    pub fn find_revision(&self, time_ms: u64) -> u64 {
        let checkpoints = self.get_checkpoints();
        checkpoints[..checkpoints.partition_point(|&(time, _)| time < time_ms)].last().map_or(0, |last| last.1)
    }

    /// Returns a revision that had been reached [`REVOCATION_RETENTION`] before `now_ms`, or 0.
    pub fn find_expired_revision(&self, now_ms: u64) -> u64 {
        self.find_revision(now_ms.saturating_sub(REVOCATION_RETENTION.as_millis().saturating_as()))
    }

    /// Records that `revision` had been reached at `time_ms`, or at the last checkpoint's time if that is later.
    pub fn add_checkpoint(&mut self, time_ms: u64, revision: u64) {
        let (last_time_ms, last_revision) = self.get_checkpoints().last().copied().unwrap_or_default();
        if revision <= last_revision {
            return;
        }
        let time_ms = time_ms.max(last_time_ms);
        let expired_revision = self.find_expired_revision(time_ms);
        let checkpoints = Arc::make_mut(self.checkpoints.get_or_insert_default());
        if let [.., (previous_time_ms, _), last] = &mut checkpoints[..]
            && time_ms.saturating_sub(*previous_time_ms) < RESOLUTION_MS
        {
            *last = (time_ms, revision);
            return;
        }
        checkpoints.retain(|&(_, other)| other >= expired_revision);
        checkpoints.push((time_ms, revision));
        let mut index = 1;
        while let Some(&[(earlier_ms, _), _, (later_ms, _)]) = checkpoints.get(index - 1..index + 2) {
            if later_ms.saturating_sub(earlier_ms) < RESOLUTION_MS + time_ms.saturating_sub(later_ms) / 4 {
                checkpoints.remove(index);
            } else {
                index += 1;
            }
        }
    }

    /// Returns each checkpoint's age at `now_ms` and its revision, for an owner with another clock.
    pub fn list_ages(&self, now_ms: u64) -> Vec<(u64, u64)> {
        self.get_checkpoints().iter().map(|&(time_ms, revision)| (now_ms.saturating_sub(time_ms), revision)).collect()
    }

    /// Adds the result of [`Self::list_ages`]. Its time in transit only delays the checkpoints.
    pub fn merge_ages(&mut self, ages: &[(u64, u64)], now_ms: u64) {
        let mut checkpoints = self.get_checkpoints().to_vec();
        checkpoints.extend(ages.iter().map(|&(age_ms, revision)| (now_ms.saturating_sub(age_ms), revision)));
        checkpoints.sort_unstable();
        *self = Self::default();
        checkpoints.into_iter().for_each(|(time_ms, revision)| self.add_checkpoint(time_ms, revision));
    }

    fn get_checkpoints(&self) -> &[(u64, u64)] {
        self.checkpoints.as_deref().map_or(&[], Vec::as_slice)
    }
}
