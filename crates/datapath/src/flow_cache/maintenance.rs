//! Schedules the work that a port's cache needs while its frames bypass the worker.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochwall_policy::Direction;

use super::FlowCache;
use crate::PortId;
use crate::pipeline::Pipeline;
use crate::ports::NextPoll;

/// The kernel wakes no worker for the segments that it records. A connection starts with a miss, so the interval is
/// shortest after one, and doubles while the ring stays empty.
const INTERVAL_RANGE: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(1));

/// A flow that is faster than the worker never lets its queue drain. So after this many frames without an empty queue, the
/// flows with queued misses hit again.
const MAX_ORDERED_FRAME_COUNT: usize = 1024;

/// What one turn of maintenance has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CacheActivity {
    Idle,
    /// The kernel has recorded segments.
    Recording,
    /// Some slots have yet to be reviewed.
    Reviewing,
}

pub(crate) struct CacheMaintenance {
    pub cache: Arc<FlowCache>,
    interval: Duration,
    next_time: Duration,
    /// That of the last turn. Another one has suspended every slot until its review.
    generation: u32,
    /// By direction, the frames since the miss markers last became obsolete.
    ordered_frame_counts: [usize; 2],
}

impl CacheMaintenance {
    pub fn new(cache: Arc<FlowCache>) -> Self {
        Self {
            cache,
            interval: INTERVAL_RANGE.0,
            next_time: Duration::ZERO,
            generation: 0,
            ordered_frame_counts: [0; 2],
        }
    }

    /// Call this before reading the queue of `direction`, when no earlier frame of it awaits transmission.
    pub fn start_receive(&mut self, direction: Direction) {
        let queue = &self.cache.get_memory().miss_queues[direction as usize];
        queue.start_receive();
        if self.ordered_frame_counts[direction as usize] >= MAX_ORDERED_FRAME_COUNT {
            self.ordered_frame_counts[direction as usize] = 0;
            queue.invalidate_markers();
        }
    }

    /// A `frame_count` of `None` means that the queue was empty.
    pub fn finish_receive(&mut self, direction: Direction, frame_count: Option<usize>) {
        let ordered_frame_count = &mut self.ordered_frame_counts[direction as usize];
        *ordered_frame_count = frame_count.map_or(0, |count| *ordered_frame_count + count);
        if frame_count.is_none() {
            self.cache.get_memory().miss_queues[direction as usize].mark_drained();
        }
    }

    /// Call this in each turn of the port `id`.
    pub fn poll_cache(&mut self, pipeline: &mut Pipeline, id: &PortId, has_misses: bool) -> NextPoll {
        let generation = self.cache.get_memory().control.generation.load(Ordering::Relaxed);
        if has_misses {
            (self.interval, self.next_time) = (INTERVAL_RANGE.0, self.next_time.min(pipeline.now + INTERVAL_RANGE.0));
        }
        if std::mem::replace(&mut self.generation, generation) != generation || self.next_time <= pipeline.now {
            self.interval = match pipeline.maintain_flow_cache(id) {
                CacheActivity::Idle => (2 * self.interval).clamp(INTERVAL_RANGE.0, INTERVAL_RANGE.1),
                CacheActivity::Recording => INTERVAL_RANGE.0,
                CacheActivity::Reviewing => Duration::ZERO,
            };
            self.next_time = pipeline.now + self.interval;
        }
        if self.next_time <= pipeline.now { NextPoll::Immediately } else { NextPoll::At(self.next_time) }
    }
}
