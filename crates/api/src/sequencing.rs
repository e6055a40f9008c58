//! Holds a write until its predecessor is ahead of it in the log.
//!
//! This only avoids refusals. The order itself is enforced when the entry is applied, so nothing here has to survive a
//! leader change.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// How long a write is held for a predecessor that has not arrived. A refusal or acceptance is remembered for as long.
pub const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
struct SlotState {
    /// False if the write was refused for overload.
    is_queued: Arc<SetOnce<bool>>,
    is_accepted: bool,
    reference_count: usize,
    /// The number of attempts at this write that are running.
    attempt_count: usize,
    /// The key of the write that this one is waiting for. These links form no cycle.
    awaited_key: Option<u128>,
}

#[derive(Default)]
struct Slots {
    /// Has an entry for each idempotency key that a [`Slot`] or a result refers to.
    states: HashMap<u128, SlotState>,
    /// Oldest first, each with its expiry time.
    results: VecDeque<(Instant, u128)>,
}

impl Slots {
    fn add_reference(&mut self, key: u128, now: Instant) -> &mut SlotState {
        while let Some((_, expired_key)) = self.results.pop_front_if(|(expires_at, _)| *expires_at <= now) {
            self.release_reference(expired_key);
        }
        let state = self.states.entry(key).or_default();
        state.reference_count += 1;
        state
    }

    /// Keeps the state of `key`, which a slot refers to, for [`PREDECESSOR_TIMEOUT`].
    fn retain_result(&mut self, key: u128, now: Instant) -> &mut SlotState {
        self.results.push_back((now + PREDECESSOR_TIMEOUT, key));
        self.add_reference(key, now)
    }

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
    holder: Holder,
    is_queued: Arc<SetOnce<bool>>,
}

enum Holder {
    Attempt,
    /// With its own key, if it has one.
    Successor(Option<u128>),
}

impl Sequencer {
    /// Returns the slot of the write with `key`, for an attempt at that write. It supersedes an earlier attempt's refusal.
    pub fn acquire_own_slot(&self, key: u128, now: Instant) -> Slot<'_> {
        let mut slots = self.0.lock();
        let state = slots.add_reference(key, now);
        state.attempt_count += 1;
        if state.is_queued.get() == Some(&false) {
            state.is_queued = Arc::default();
        }
        Slot { sequencer: self, key, holder: Holder::Attempt, is_queued: state.is_queued.clone() }
    }

    /// Returns the slot of the write with `key`, or `None` if that write is itself waiting for `successor_key`.
    pub fn acquire_predecessor_slot(&self, key: u128, successor_key: Option<u128>, now: Instant) -> Option<Slot<'_>> {
        let mut slots = self.0.lock();
        if let Some(successor_key) = successor_key {
            let find_awaited_key = |key: &u128| slots.states.get(key)?.awaited_key;
            // Walking a backlog's chain for each new write would take quadratic time. Mostly, none waits for that write yet.
            let is_awaited =
                slots.states.get(&successor_key).is_some_and(|state| state.reference_count > state.attempt_count);
            let mut chain =
                std::iter::successors(Some(key), find_awaited_key).take(if is_awaited { usize::MAX } else { 1 });
            if chain.any(|other| other == successor_key) {
                return None;
            }
            slots.states.entry(successor_key).and_modify(|state| state.awaited_key = Some(key));
        }
        let is_queued = slots.add_reference(key, now).is_queued.clone();
        Some(Slot { sequencer: self, key, holder: Holder::Successor(successor_key), is_queued })
    }
}

impl Slot<'_> {
    /// Records that any later proposal follows this write in the log. Keep the slot until the write is applied.
    pub fn mark_queued(&self) {
        // A concurrent repeat may have set it.
        let _ = self.is_queued.set(true);
    }

    /// Records that the write was refused for overload, so that its successors need not wait for it.
    pub fn mark_refused(&self, now: Instant) {
        if self.is_queued.set(false).is_ok() {
            self.sequencer.0.lock().retain_result(self.key, now);
        }
    }

    /// Records that the log has accepted the write, so that its successors need not read that from the state.
    pub fn mark_accepted(&self, now: Instant) {
        self.sequencer.0.lock().retain_result(self.key, now).is_accepted = true;
    }

    pub fn is_accepted(&self) -> bool {
        self.sequencer.0.lock().states[&self.key].is_accepted
    }

    /// Returns whether the write has arrived, and has not been answered.
    pub fn has_running_attempt(&self) -> bool {
        self.sequencer.0.lock().states[&self.key].attempt_count > 0
    }

    /// Returns whether two or more attempts at the write are running.
    pub fn has_concurrent_attempts(&self) -> bool {
        self.sequencer.0.lock().states[&self.key].attempt_count > 1
    }

    pub fn is_queued(&self) -> bool {
        self.is_queued.get() == Some(&true)
    }

    /// Returns false if the write was refused instead.
    pub async fn wait_until_queued(&self) -> bool {
        *self.is_queued.wait().await
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut slots = self.sequencer.0.lock();
        match self.holder {
            Holder::Attempt => {
                let state = slots.states.get_mut(&self.key).expect("a slot holds a reference");
                state.attempt_count -= 1;
                // The log has applied the write or refused it. After a refusal, successors must wait for its repeat.
                if state.attempt_count == 0 && state.is_queued.get() == Some(&true) {
                    state.is_queued = Arc::default();
                }
            }
            Holder::Successor(Some(key)) => drop(slots.states.entry(key).and_modify(|state| state.awaited_key = None)),
            Holder::Successor(None) => {}
        }
        slots.release_reference(self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn poll_slot(slot: &Slot) -> Poll<bool> {
        std::pin::pin!(slot.wait_until_queued()).poll(&mut Context::from_waker(Waker::noop()))
    }

    fn await_key(sequencer: &Sequencer, key: u128, now: Instant) -> Slot<'_> {
        sequencer.acquire_predecessor_slot(key, None, now).unwrap()
    }

    fn is_queued(slot: &Slot) -> bool {
        poll_slot(slot) == Poll::Ready(true)
    }

    #[test]
    fn a_refusal_reaches_successors_until_it_expires_or_the_write_is_repeated() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        let early = await_key(&sequencer, 1, now);
        [1, 2].into_iter().for_each(|key| sequencer.acquire_own_slot(key, now).mark_refused(now));
        assert_eq!([poll_slot(&early), poll_slot(&await_key(&sequencer, 2, now))], [Poll::Ready(false); 2]);
        let repeat = sequencer.acquire_own_slot(1, now);
        assert!(poll_slot(&await_key(&sequencer, 1, now)).is_pending());
        drop((early, repeat));
        assert!(poll_slot(&await_key(&sequencer, 2, now + PREDECESSOR_TIMEOUT)).is_pending());
        assert!(sequencer.0.lock().states.is_empty());
    }

    #[test]
    fn an_acceptance_is_remembered_for_the_timeout() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        sequencer.acquire_own_slot(1, now).mark_accepted(now);
        assert!(await_key(&sequencer, 1, now).is_accepted() && !await_key(&sequencer, 2, now).is_accepted());
        assert!(!await_key(&sequencer, 1, now + PREDECESSOR_TIMEOUT).is_accepted());
        assert!(sequencer.0.lock().states.is_empty());
    }

    #[test]
    fn a_successor_sees_its_predecessor_queued_whichever_arrives_first() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        let [early, unrelated] = [1, 2].map(|key| await_key(&sequencer, key, now));
        assert!(!early.has_running_attempt());
        let predecessor = sequencer.acquire_own_slot(1, now);
        assert!(!is_queued(&early) && early.has_running_attempt());
        predecessor.mark_queued();
        assert!(is_queued(&early) && is_queued(&await_key(&sequencer, 1, now)) && !is_queued(&unrelated));
        drop(predecessor);
        assert!(!early.has_running_attempt() && !is_queued(&await_key(&sequencer, 1, now)));
        drop((early, unrelated));
        assert!(sequencer.0.lock().states.is_empty());
    }

    #[test]
    fn a_write_does_not_wait_for_its_own_successor() {
        let (sequencer, now) = (Sequencer::default(), Instant::now());
        let _attempts = [1, 2, 3].map(|key| sequencer.acquire_own_slot(key, now));
        let acquire_slot = |key, successor_key| sequencer.acquire_predecessor_slot(key, Some(successor_key), now);
        let waits = [acquire_slot(1, 2).unwrap(), acquire_slot(2, 3).unwrap()];
        assert!(acquire_slot(3, 1).is_none() && acquire_slot(1, 1).is_none());
        drop(waits);
        assert!(acquire_slot(3, 1).is_some());
    }
}
