//! Holds a write until its predecessor is ahead of it in the log.
//!
//! This only avoids refusals. The order itself is enforced when the entry is applied, so nothing here has to survive a
//! leader change.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// How long a write is held for its predecessor to be proposed, unless that is being uploaded. A refusal is remembered for
/// as long.
pub const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Progress {
    /// False if the write was refused for overload.
    is_queued: SetOnce<bool>,
    /// The number of attempts that are uploading chunks, which can take long.
    upload_count: AtomicUsize,
}

#[derive(Default)]
struct SlotState {
    progress: Arc<Progress>,
    reference_count: usize,
}

#[derive(Default)]
struct Slots {
    /// Has an entry for each idempotency key that a [`Slot`] or a refusal refers to.
    states: HashMap<u128, SlotState>,
    /// Oldest first, each with its expiry time.
    refusals: VecDeque<(Instant, u128)>,
}

impl Slots {
    fn release_reference(&mut self, key: u128) {
        if let Entry::Occupied(mut entry) = self.states.entry(key) {
            entry.get_mut().reference_count -= 1;
            if entry.get().reference_count == 0 {
                entry.remove();
            }
        }
    }
}

#[derive(Default)]
pub struct Sequencer(Mutex<Slots>);

/// Shared by a write and by the writes that wait for it, whichever arrives first.
pub struct Slot<'a> {
    sequencer: &'a Sequencer,
    key: u128,
    is_uploader: AtomicBool,
    progress: Arc<Progress>,
}

impl Sequencer {
    /// Returns the slot of the write with `key`, for an attempt at that write. It supersedes an earlier attempt's refusal.
    pub fn acquire_own_slot(&self, key: u128, now: Instant) -> Slot<'_> {
        if let Some(state) = self.0.lock().states.get_mut(&key)
            && state.progress.is_queued.get() == Some(&false)
        {
            state.progress = Arc::default();
        }
        self.acquire_slot(key, now)
    }

    pub fn acquire_slot(&self, key: u128, now: Instant) -> Slot<'_> {
        let mut slots = self.0.lock();
        while let Some((_, refused_key)) = slots.refusals.pop_front_if(|(expires_at, _)| *expires_at <= now) {
            slots.release_reference(refused_key);
        }
        let SlotState { progress, reference_count } = slots.states.entry(key).or_default();
        *reference_count += 1;
        Slot { sequencer: self, key, is_uploader: false.into(), progress: progress.clone() }
    }
}

impl Slot<'_> {
    /// Records that any later proposal follows this write in the log. Keep the slot until the write is applied.
    pub fn mark_queued(&self) {
        // A concurrent repeat may have set it.
        let _ = self.progress.is_queued.set(true);
    }

    /// Records that the write was refused for overload, so that its successors need not wait for it.
    pub fn mark_refused(&self, now: Instant) {
        if self.progress.is_queued.set(false).is_ok() {
            let mut slots = self.sequencer.0.lock();
            slots.states.entry(self.key).and_modify(|state| state.reference_count += 1);
            slots.refusals.push_back((now + PREDECESSOR_TIMEOUT, self.key));
        }
    }

    /// Records, until the slot is dropped, that the write has arrived and will be queued after its upload.
    pub fn mark_uploading(&self) {
        if !self.is_uploader.swap(true, Ordering::Relaxed) {
            self.progress.upload_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn is_uploading(&self) -> bool {
        self.progress.upload_count.load(Ordering::Relaxed) > 0
    }

    /// Returns false if the write was refused instead.
    pub async fn wait_until_queued(&self) -> bool {
        *self.progress.is_queued.wait().await
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.progress.upload_count.fetch_sub(usize::from(*self.is_uploader.get_mut()), Ordering::Relaxed);
        self.sequencer.0.lock().release_reference(self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn poll_slot(slot: &Slot) -> Poll<bool> {
        std::pin::pin!(slot.wait_until_queued()).poll(&mut Context::from_waker(Waker::noop()))
    }

    fn is_queued(slot: &Slot) -> bool {
        poll_slot(slot) == Poll::Ready(true)
    }

    #[test]
    fn a_refusal_reaches_successors_until_it_expires_or_the_write_is_repeated() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        let early = sequencer.acquire_slot(1, now);
        [1, 2].into_iter().for_each(|key| sequencer.acquire_own_slot(key, now).mark_refused(now));
        assert_eq!([poll_slot(&early), poll_slot(&sequencer.acquire_slot(2, now))], [Poll::Ready(false); 2]);
        let repeat = sequencer.acquire_own_slot(1, now);
        assert!(poll_slot(&sequencer.acquire_slot(1, now)).is_pending());
        drop((early, repeat));
        assert!(poll_slot(&sequencer.acquire_slot(2, now + PREDECESSOR_TIMEOUT)).is_pending());
        assert!(sequencer.0.lock().states.is_empty());
    }

    #[test]
    fn a_successor_sees_its_predecessor_queued_whichever_arrives_first() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        let [early, predecessor, unrelated] = [1, 1, 2].map(|key| sequencer.acquire_slot(key, now));
        assert!(!is_queued(&early));
        predecessor.mark_queued();
        assert!(is_queued(&early) && is_queued(&sequencer.acquire_slot(1, now)) && !is_queued(&unrelated));
        drop((early, predecessor, unrelated));
        assert!(sequencer.0.lock().states.is_empty());
    }
}
