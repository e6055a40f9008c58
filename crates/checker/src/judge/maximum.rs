//! The greatest value that had been observed before a given time.

use crate::history::Time;

pub struct RunningMaximum(Vec<(Time, u64)>);

impl RunningMaximum {
    pub fn new(observations: impl Iterator<Item = (Time, u64)>) -> Self {
        let mut observations: Vec<_> = observations.collect();
        observations.sort_unstable();
        observations.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(observations)
    }

    /// Returns the greatest value observed strictly before `time`, with the time of its first observation.
    pub fn find_before(&self, time: Time) -> Option<(Time, u64)> {
        self.0[..self.0.partition_point(|(observed, _)| *observed < time)].last().copied()
    }
}
