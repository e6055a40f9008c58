//! Keeps a hit from overtaking an earlier miss of the same flow and direction.
//!
//! The worker numbers its receive calls. A miss leaves a marker with the current number, and the flow's later frames miss
//! too, until a later call has found the queue empty. Markers only turn hits into misses, so no verdict depends on them.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::Key;
use crate::layout::{MISS_MARKER_COUNT, Memory, MissQueue};

/// The marker of one flow and direction.
pub(crate) struct MissMarker<'a> {
    word: &'a AtomicU64,
    queue: &'a MissQueue,
    /// Distinguishes the flows that share `word`. One can overwrite another's marker, but does not wait for it.
    tag: u32,
}

impl<'a> MissMarker<'a> {
    #[inline(always)]
    pub fn find(memory: &'a Memory, key: &Key, direction: usize) -> Self {
        let (hash, queue) = (memory.hash_key(key), &memory.miss_queues[direction & 1]);
        Self { word: &queue.markers[(hash >> 32) as usize % MISS_MARKER_COUNT], queue, tag: hash as u32 | 1 }
    }

    #[inline(always)]
    pub fn record_miss(&self) {
        self.word.store(u64::from(self.queue.receive_number.load(Relaxed)) << 32 | u64::from(self.tag), Relaxed);
    }

    /// Also clears a marker whose miss has left the queue, so that later hits do not read the worker's counters.
    #[inline(always)]
    pub fn has_queued_miss(&self) -> bool {
        let word = self.word.load(Relaxed);
        word as u32 == self.tag
            && (((word >> 32) as u32).wrapping_sub(self.queue.drained_number.load(Relaxed)).cast_signed() >= 0
                || self.word.compare_exchange(word, 0, SeqCst, SeqCst).is_err_and(|current| current != 0))
    }
}

impl MissQueue {
    /// The worker calls this before it reads the queue.
    pub fn start_receive(&self) {
        self.receive_number.fetch_add(1, SeqCst);
    }

    /// The worker has transmitted or dropped every frame that was queued before the last [`Self::start_receive`].
    pub fn mark_drained(&self) {
        self.drained_number.store(self.receive_number.load(Relaxed), SeqCst);
    }

    /// Invalidates every marker, including those that are written until the next [`Self::start_receive`].
    pub fn invalidate_markers(&self) {
        self.drained_number.store(self.receive_number.load(Relaxed).wrapping_add(1), SeqCst);
    }
}
