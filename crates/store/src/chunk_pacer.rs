//! Spaces the chunks of uploads while other writes share the log. A write waits for every chunk ahead of it to be sent,
//! stored and applied, so it is prompt only if the log is rarely busy with more than one. See journal/tenant-isolation.md.

use std::time::Duration;

use epochwall_pacing::RateLimiter;
use epochwall_protocol::Time;

/// About twice the time that a chunk takes to commit by itself.
const CHUNK_INTERVAL: Duration = Duration::from_millis(4);
/// A rare replacement of 20,000 rules is not slowed.
const BURST_CHUNK_COUNT: u32 = 8;
/// Chunks are paced for this long after another write.
const SHARING_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ChunkPacer {
    limiter: RateLimiter,
    shared_until: Time,
}

impl ChunkPacer {
    /// Records a write that is no part of an upload.
    pub fn record_other_write(&mut self, now: Time) {
        self.shared_until = now + SHARING_PERIOD;
    }

    /// Returns how long the next chunk must wait.
    pub fn reserve_chunk(&mut self, now: Time) -> Duration {
        if now >= self.shared_until {
            return Duration::ZERO;
        }
        let reservation = self.limiter.reserve(CHUNK_INTERVAL, BURST_CHUNK_COUNT * CHUNK_INTERVAL, Duration::MAX, now);
        reservation.expect("no delay exceeds Duration::MAX")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_beyond_a_burst_are_spaced_only_after_another_write() {
        let (mut pacer, start) = (ChunkPacer::default(), Time::from_secs(100));
        assert!((0..100).all(|_| pacer.reserve_chunk(start).is_zero()));
        pacer.record_other_write(start);
        assert!((0..BURST_CHUNK_COUNT).all(|_| pacer.reserve_chunk(start).is_zero()));
        assert_eq!([(); 3].map(|()| pacer.reserve_chunk(start)), [1, 2, 3].map(|count| count * CHUNK_INTERVAL));
        assert!((0..100).all(|_| pacer.reserve_chunk(start + SHARING_PERIOD).is_zero()));
    }
}
