//! Passes snapshots from the agent to the workers. Workers never wait; the publisher waits for them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::synchronization::{ArcSwap, AtomicU64, Guard, back_off, fence};

/// The deadline is inside the snapshot. Otherwise a descheduled worker could pair old gates with a new lease.
pub(crate) struct Snapshot<G> {
    pub lease_deadline: Duration,
    pub gates: Arc<G>,
}

/// Odd while its worker is inside a batch. Aligned so that workers share no cache line.
#[repr(align(128))]
struct BatchSequence(AtomicU64);

pub(crate) struct Publication<G> {
    current: ArcSwap<Snapshot<G>>,
    sequences: Box<[BatchSequence]>,
}

impl<G> Publication<G> {
    pub fn new(snapshot: Snapshot<G>, worker_count: usize) -> Self {
        Self {
            current: ArcSwap::new(Arc::new(snapshot)),
            sequences: (0..worker_count).map(|_| BatchSequence(AtomicU64::new(0))).collect(),
        }
    }

    pub fn get_current(&self) -> Arc<Snapshot<G>> {
        self.current.load_full()
    }

    /// Returns the previous snapshot. Holding it until after [`Self::drain`] keeps its destructor off the workers.
    pub fn replace(&self, snapshot: Snapshot<G>) -> Arc<Snapshot<G>> {
        self.current.swap(Arc::new(snapshot))
    }

    /// Returns when no worker uses a snapshot that was replaced before the call.
    pub fn drain(&self) {
        // Pairs with the fence in `enter`: either the worker loads the new snapshot, or its odd sequence is seen here.
        fence(Ordering::SeqCst);
        // All sequences are read first, so that the waits overlap.
        let observed: Vec<u64> = self.sequences.iter().map(|sequence| sequence.0.load(Ordering::Acquire)).collect();
        for (sequence, observed) in self.sequences.iter().zip(observed) {
            let mut attempt = 0u32;
            while observed % 2 == 1 && sequence.0.load(Ordering::Acquire) == observed {
                back_off(attempt);
                attempt = attempt.saturating_add(1);
            }
        }
    }

    /// Starts a batch. Only one thread may use a `worker_index`, for one batch at a time.
    pub fn enter(&self, worker_index: usize) -> BatchGuard<'_, G> {
        let sequence = &self.sequences[worker_index].0;
        let entered = sequence.load(Ordering::Relaxed) + 1;
        sequence.store(entered, Ordering::Release);
        fence(Ordering::SeqCst);
        BatchGuard { snapshot: self.current.load(), _exit: BatchExit { sequence, entered } }
    }
}

/// One worker's use of one snapshot.
pub(crate) struct BatchGuard<'a, G> {
    snapshot: Guard<Arc<Snapshot<G>>>,
    /// Declared last, so that the worker has released the snapshot when [`Publication::drain`] returns.
    _exit: BatchExit<'a>,
}

impl<G> BatchGuard<'_, G> {
    /// Runs `classify` and then reads the clock. The flag says whether the lease was valid at that read, which is the
    /// instant at which the batch counts as forwarded.
    #[inline]
    pub fn classify_under_lease<'a, R>(
        &'a self,
        classify: impl FnOnce(&'a Snapshot<G>) -> R,
        read_clock: impl FnOnce() -> Duration,
    ) -> (R, bool) {
        let result = classify(&self.snapshot);
        let now = read_clock();
        (result, now < self.snapshot.lease_deadline)
    }
}

struct BatchExit<'a> {
    sequence: &'a AtomicU64,
    entered: u64,
}

impl Drop for BatchExit<'_> {
    fn drop(&mut self) {
        self.sequence.store(self.entered + 1, Ordering::Release);
    }
}
