//! Spreads what a new leader must be told of the hosts that use this relay as their secondary.
//!
//! Every change waits until the leader has the routes to its hosts, and the primary ones suffice for that. The leader reads all
//! relays' hosts on one thread, so the secondary ones follow in steps, between the confirmations of those changes.

use std::collections::BTreeSet;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::Time;
use epochwall_protocol::messages::Slot;
use epochwall_protocol::timing::{RECONNECT_GRACE, is_shorter};

const STEP_INTERVAL: Duration = Duration::from_millis(25);
/// The hosts in one step of all relays together. They take about a third of the leader's time, so its queue stays short.
const FLEET_STEP_SIZE: usize = 2_560;
/// The steps grow if they would be more.
const MAX_STEP_COUNT: u32 = 40;

// A host whose primary relay has failed has a route before its lateness counts against it.
const _: () = assert!(is_shorter(STEP_INTERVAL.saturating_mul(MAX_STEP_COUNT + MAX_STEP_COUNT / 2), RECONNECT_GRACE));

#[derive(Clone, Debug, Default)]
pub(super) struct Replay {
    /// The leader knows nothing of these.
    slots: BTreeSet<Slot>,
    step_size: usize,
    step_at: Time,
}

impl Replay {
    pub fn new(slots: BTreeSet<Slot>, relay_count: usize, now: Time) -> Self {
        let step_size = slots.len().div_ceil(MAX_STEP_COUNT as usize).max(FLEET_STEP_SIZE / relay_count.max(1));
        // The leader reads the primary hosts meanwhile, which are about as many.
        let delay = STEP_INTERVAL * (slots.len().div_ceil(step_size.max(1)) / 2).saturating_as::<u32>();
        Self { slots, step_size, step_at: now + delay }
    }

    /// Returns whether the leader has yet to be told of `slot`, which the caller must then do.
    pub fn take_slot(&mut self, slot: Slot) -> bool {
        self.slots.remove(&slot)
    }

    pub fn take_due_slots(&mut self, now: Time) -> Vec<Slot> {
        if now < self.step_at {
            return Vec::new();
        }
        self.step_at = now + STEP_INTERVAL;
        std::iter::from_fn(|| self.slots.pop_first()).take(self.step_size).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.slots.first().map(|_| self.step_at)
    }
}
