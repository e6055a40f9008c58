//! Holds a write until its predecessor is ahead of it in the log.
//!
//! This only avoids refusals. The order itself is enforced when the entry is applied, so nothing here has to survive a
//! leader change.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

#[derive(Default)]
struct SlotState {
    queued: Arc<SetOnce<()>>,
    reference_count: usize,
}

/// Has an entry for each idempotency key that a [`Slot`] exists for.
#[derive(Default)]
pub struct Sequencer(Mutex<HashMap<u128, SlotState>>);

/// Shared by a write and by the writes that wait for it, whichever arrives first.
pub struct Slot<'a> {
    sequencer: &'a Sequencer,
    key: u128,
    queued: Arc<SetOnce<()>>,
}

impl Sequencer {
    pub fn acquire_slot(&self, key: u128) -> Slot<'_> {
        let mut slots = self.0.lock();
        let SlotState { queued, reference_count } = slots.entry(key).or_default();
        *reference_count += 1;
        Slot { sequencer: self, key, queued: queued.clone() }
    }
}

impl Slot<'_> {
    /// Records that any later proposal follows this write in the log. Keep the slot until the write is applied.
    pub fn mark_queued(&self) {
        // A concurrent repeat may have set it.
        let _ = self.queued.set(());
    }

    pub async fn wait_until_queued(&self) {
        self.queued.wait().await;
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.sequencer.0.lock().entry(self.key) {
            entry.get_mut().reference_count -= 1;
            if entry.get().reference_count == 0 {
                entry.remove();
            }
        }
    }
}
