//! Gathers what the hosts tell the leader into few messages.

use std::time::Duration;

use az::Az;
use epochwall_pacing::RateLimiter;

use crate::messages::{Confirmation, HostBatch, HostEvent, RelayTiming, Slot};
use crate::timing::{LEADER_MESSAGE_BURST, LEADER_MESSAGE_COST};
use crate::{Revision, Time};

/// A confirmation joins one of this many latest groups, or starts its own.
const GROUP_SEARCH_LIMIT: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct ReportBatcher {
    batch: HostBatch,
    /// When the batch is sent if the budget allows, unless it is empty.
    due_at: Option<Time>,
    /// When the report behind each of `batch.timings` was read.
    answer_times: Vec<Time>,
    budget: RateLimiter,
}

impl ReportBatcher {
    pub fn add_event(&mut self, slot: Slot, event: HostEvent, hold_limit: Duration, now: Time) {
        self.batch.events.push((slot, event));
        self.schedule_batch(hold_limit, now);
    }

    pub fn add_confirmation(&mut self, slot: Slot, revision: Revision, hold_limit: Duration, now: Time) {
        let mut groups = self.batch.confirmations.iter_mut().rev().take(GROUP_SEARCH_LIMIT);
        match groups.find(|group| group.revision == revision) {
            Some(group) => group.slots.push(slot),
            None => self.batch.confirmations.push(Confirmation { revision, slots: vec![slot] }),
        }
        self.schedule_batch(hold_limit, now);
    }

    pub fn add_timings(&mut self, timings: Vec<(Revision, RelayTiming)>, now: Time) {
        self.batch.timings.extend(timings);
        self.answer_times.resize(self.batch.timings.len(), now);
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.due_at.map(|due_at| due_at.max(self.budget.get_available_time(LEADER_MESSAGE_BURST)))
    }

    /// `relay_count` relays share the leader. Under overload, their batches wait and grow.
    pub fn take_due_batch(&mut self, relay_count: usize, now: Time) -> Option<HostBatch> {
        self.due_at.take_if(|due_at| now >= *due_at && self.budget.is_available(LEADER_MESSAGE_BURST, now))?;
        self.budget.charge(LEADER_MESSAGE_COST * relay_count.az::<u32>(), now);
        for ((_, timing), answered_at) in self.batch.timings.iter_mut().zip(self.answer_times.drain(..)) {
            timing.batch_us = to_microseconds(now.saturating_sub(answered_at));
        }
        Some(std::mem::take(&mut self.batch))
    }

    fn schedule_batch(&mut self, hold_limit: Duration, now: Time) {
        let due_at = now + hold_limit;
        self.due_at = Some(self.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
    }
}

pub(super) fn to_microseconds(duration: Duration) -> u32 {
    u32::try_from(duration.as_micros()).unwrap_or(u32::MAX)
}
