//! Holds a write until its predecessor is ahead of it in the log.
//!
//! This only avoids refusals. The order itself is enforced when the entry is applied, so nothing here has to survive a
//! leader change.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

#[derive(Default)]
struct Progress {
    queued: SetOnce<()>,
    /// The number of attempts that are uploading chunks, which can take long.
    upload_count: AtomicUsize,
}

#[derive(Default)]
struct SlotState {
    progress: Arc<Progress>,
    reference_count: usize,
}

/// Has an entry for each idempotency key that a [`Slot`] exists for.
#[derive(Default)]
pub struct Sequencer(Mutex<HashMap<u128, SlotState>>);

/// Shared by a write and by the writes that wait for it, whichever arrives first.
pub struct Slot<'a> {
    sequencer: &'a Sequencer,
    key: u128,
    is_uploader: AtomicBool,
    progress: Arc<Progress>,
}

impl Sequencer {
    pub fn acquire_slot(&self, key: u128) -> Slot<'_> {
        let mut slots = self.0.lock();
        let SlotState { progress, reference_count } = slots.entry(key).or_default();
        *reference_count += 1;
        Slot { sequencer: self, key, is_uploader: false.into(), progress: progress.clone() }
    }
}

impl Slot<'_> {
    /// Records that any later proposal follows this write in the log. Keep the slot until the write is applied.
    pub fn mark_queued(&self) {
        // A concurrent repeat may have set it.
        let _ = self.progress.queued.set(());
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

    pub async fn wait_until_queued(&self) {
        self.progress.queued.wait().await;
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.progress.upload_count.fetch_sub(usize::from(*self.is_uploader.get_mut()), Ordering::Relaxed);
        if let Entry::Occupied(mut entry) = self.sequencer.0.lock().entry(self.key) {
            entry.get_mut().reference_count -= 1;
            if entry.get().reference_count == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    fn is_queued(slot: &Slot) -> bool {
        std::pin::pin!(slot.wait_until_queued()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    #[test]
    fn a_successor_sees_its_predecessor_queued_whichever_arrives_first() {
        let sequencer = Sequencer::default();
        let (early, predecessor, unrelated) =
            (sequencer.acquire_slot(1), sequencer.acquire_slot(1), sequencer.acquire_slot(2));
        assert!(!is_queued(&early));
        predecessor.mark_queued();
        assert!(is_queued(&early) && is_queued(&sequencer.acquire_slot(1)) && !is_queued(&unrelated));
        drop((early, predecessor, unrelated));
        assert!(sequencer.0.lock().is_empty());
    }
}
