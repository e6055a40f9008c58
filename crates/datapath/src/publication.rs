//! Passes snapshots from the agent to the workers. Workers never wait; the publisher waits for them.
//!
//! There are two snapshots. Workers read the active one, and the publisher changes the other, activates it and waits
//! for the workers to leave the first. It changes that one in the same way later, when nothing waits for it.
#![allow(unsafe_code)]

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::synchronization::{AtomicU64, AtomicUsize, UnsafeCell, fence, wait_until};

/// The deadline is inside the snapshot. Otherwise a descheduled worker could pair old gates with a new lease.
struct Snapshot<G> {
    /// In nanoseconds of the clock.
    lease_deadline: AtomicU64,
    gates: UnsafeCell<G>,
}

/// Odd while its worker is inside a batch. Aligned so that workers share no cache line.
#[repr(align(128))]
struct BatchSequence(AtomicU64);

struct Publication<G> {
    /// An index of `snapshots`. Outside [`Publisher::publish`], no worker uses the other snapshot.
    active: AtomicUsize,
    snapshots: [Snapshot<G>; 2],
    sequences: Box<[BatchSequence]>,
}

// SAFETY: workers only read `G`, and the publisher writes only a snapshot that no worker uses.
unsafe impl<G: Send + Sync> Sync for Publication<G> {}

/// The only writer of a publication.
pub(crate) struct Publisher<G> {
    publication: Arc<Publication<G>>,
    /// The last change, until it is applied to the inactive snapshot too.
    pending_change: Option<Change<G>>,
}

type Change<G> = Box<dyn Fn(&mut G) + Send>;

/// One worker's access to a publication.
pub(crate) struct Reader<G> {
    publication: Arc<Publication<G>>,
    worker_index: usize,
}

impl<G> Snapshot<G> {
    fn get_deadline(&self) -> Duration {
        Duration::from_nanos(self.lease_deadline.load(Ordering::Acquire))
    }

    fn set_deadline(&self, lease_deadline: Duration) {
        self.lease_deadline.store(lease_deadline.as_nanos().try_into().unwrap_or(u64::MAX), Ordering::Release);
    }
}

impl<G: Default> Publisher<G> {
    /// Starts with the default gates and no lease.
    pub fn new(worker_count: usize) -> (Self, Vec<Reader<G>>) {
        let publication = Arc::new(Publication {
            active: AtomicUsize::new(0),
            snapshots: [(); 2].map(|()| Snapshot { lease_deadline: AtomicU64::new(0), gates: UnsafeCell::default() }),
            sequences: (0..worker_count).map(|_| BatchSequence(AtomicU64::new(0))).collect(),
        });
        let readers = (0..worker_count).map(|worker_index| Reader { publication: publication.clone(), worker_index });
        (Self { publication: publication.clone(), pending_change: None }, readers.collect())
    }

    fn get_active(&self) -> &Snapshot<G> {
        &self.publication.snapshots[self.publication.active.load(Ordering::Relaxed)]
    }

    /// Calls `inspect` with the published lease deadline and gates.
    pub fn inspect<R>(&self, inspect: impl FnOnce(Duration, &G) -> R) -> R {
        let snapshot = self.get_active();
        let gates = snapshot.gates.get();
        // SAFETY: only the inactive snapshot is ever written.
        inspect(snapshot.get_deadline(), unsafe { gates.deref() })
    }

    /// Replaces the deadline of the published gates, without waiting for the workers.
    pub fn extend_lease(&mut self, lease_deadline: Duration) {
        self.get_active().set_deadline(lease_deadline);
    }

    /// Applies `change` to the gates and publishes them. Returns when no worker uses older gates. `change` runs again in
    /// [`Self::apply_pending_change`], and must have the same effect there.
    ///
    /// `prepare` gets the current deadline, the current gates and the new ones. Its result is dropped as soon as the
    /// new gates are active. Its destructor must not panic.
    pub fn publish<T>(
        &mut self,
        lease_deadline: Duration,
        change: impl Fn(&mut G) + Send + 'static,
        prepare: impl FnOnce(Duration, &G, &G) -> T,
    ) {
        self.apply_pending_change();
        let next_index = 1 - self.publication.active.load(Ordering::Relaxed);
        let next = &self.publication.snapshots[next_index];
        let guard = next.gates.with_mut(|gates| {
            // SAFETY: no worker uses the inactive snapshot.
            let gates = unsafe { &mut *gates };
            change(gates);
            self.inspect(|deadline, current| prepare(deadline, current, gates))
        });
        next.set_deadline(lease_deadline);
        self.publication.active.store(next_index, Ordering::Release);
        drop(guard);
        self.drain();
        self.pending_change = Some(Box::new(change));
    }

    /// Makes the inactive snapshot equal to the active one, which releases what the last change replaced.
    pub fn apply_pending_change(&mut self) {
        let Some(change) = self.pending_change.take() else { return };
        let inactive = &self.publication.snapshots[1 - self.publication.active.load(Ordering::Relaxed)];
        // SAFETY: `publish` has drained the workers, so each has left this snapshot and can enter only the other.
        inactive.gates.with_mut(|gates| change(unsafe { &mut *gates }));
    }

    /// Returns when no worker uses a snapshot that became inactive before the call.
    fn drain(&self) {
        // Pairs with the fence in `enter`: either the worker loads the new index, or its odd sequence is seen here.
        fence(Ordering::SeqCst);
        for sequences in self.publication.sequences.chunks(16) {
            // The sequences are read first, so that the waits overlap.
            let mut observed = [0; 16];
            observed
                .iter_mut()
                .zip(sequences)
                .for_each(|(value, sequence)| *value = sequence.0.load(Ordering::Acquire));
            for (sequence, observed) in sequences.iter().zip(observed) {
                wait_until(|| observed % 2 == 0 || sequence.0.load(Ordering::Acquire) != observed);
            }
        }
    }
}

impl<G> Reader<G> {
    /// Runs one batch under one snapshot. The publisher waits for `run_batch` to return.
    #[inline(always)]
    pub fn enter<R>(&mut self, run_batch: impl FnOnce(&LoadedSnapshot<'_, G>) -> R) -> R {
        let Publication { active, snapshots, sequences } = &*self.publication;
        let sequence = &sequences[self.worker_index].0;
        let exit = BatchExit { sequence, entered: sequence.load(Ordering::Relaxed) + 1 };
        sequence.store(exit.entered, Ordering::Release);
        fence(Ordering::SeqCst);
        let snapshot = &snapshots[active.load(Ordering::Acquire)];
        let gates = snapshot.gates.get();
        // SAFETY: the publisher does not write this snapshot before `exit` is dropped.
        run_batch(&LoadedSnapshot { lease_deadline: snapshot.get_deadline(), gates: unsafe { gates.deref() } })
    }
}

/// A snapshot as one batch sees it. A later extension of the lease does not apply to the batch.
pub(crate) struct LoadedSnapshot<'a, G> {
    pub lease_deadline: Duration,
    pub gates: &'a G,
}

impl<G> LoadedSnapshot<'_, G> {
    /// Runs `classify` and then reads the clock. The flag says whether the lease was valid at that read, which is the
    /// instant at which the batch counts as forwarded.
    #[inline(always)]
    pub fn classify_under_lease<R>(
        &self,
        classify: impl FnOnce() -> R,
        read_clock: impl FnOnce() -> Duration,
    ) -> (R, bool) {
        let result = classify();
        let now = read_clock();
        (result, now < self.lease_deadline)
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
