//! Gathers what the hosts tell the leader into few messages.
//!
//! A relay may answer each of the leader's deliveries at once, so the leader sets the rate of reports by that of its own
//! messages. Further batches share a fixed budget.

use std::collections::BTreeMap;
use std::time::Duration;

use az::Az;
use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::{AbandonedSession, Confirmation, HostBatch, HostEvent, RelayTiming, Slot};
use epochwall_protocol::timing::{RELAY_BATCH_BURST, RELAY_BATCH_COST, SESSION_REPEAT_BURST, SESSION_REPEAT_COST};
use epochwall_protocol::{Revision, Time};

/// A confirmation joins one of this many latest groups, or starts its own.
const GROUP_SEARCH_LIMIT: usize = 8;
/// Bounds the burst of batches after deliveries that had few answers.
const CREDIT_LIMIT: u32 = 4;
/// The last credit is kept for this long while hosts are still answering, because their reports would wait for the budget.
const LAST_CREDIT_DELAY: Duration = Duration::from_micros(500);

/// Lasts for one leader.
#[derive(Clone, Debug, Default)]
pub(super) struct ReportBatcher {
    batch: HostBatch,
    /// When the batch is sent if the budget allows, unless it is empty.
    due_at: Option<Time>,
    /// When the report behind each of `batch.timings` was read.
    answer_times: Vec<Time>,
    budget: RateLimiter,
    /// The number of deliveries that no batch has answered.
    credit_count: u32,
    /// The number of relays that shared the leader at the last batch.
    relay_count: u32,
    /// The nonce of each host's last request for a session.
    requested_nonces: BTreeMap<Slot, [u8; 32]>,
    /// Each host's last notice, and whether a repeat of it is held. A notice may prove that the store has lost entries,
    /// so the request that follows it never travels without it.
    notices: BTreeMap<Slot, (AbandonedSession, bool)>,
    repeat_budget: RateLimiter,
}

impl ReportBatcher {
    /// Drops a repeated request for a session that exceeds the budget. When a whole fleet restarts, the repeats would
    /// otherwise queue in front of the leader until each session expired before its host heard of it.
    pub fn add_event(&mut self, slot: Slot, event: HostEvent, hold_limit: Duration, now: Time) {
        match &event {
            HostEvent::Abandoned(notice) => {
                let is_repeat = self.notices.get(&slot).is_some_and(|(previous, _)| {
                    previous.position == notice.position && previous.witnesses == notice.witnesses
                });
                self.notices.insert(slot, (notice.clone(), is_repeat));
                if is_repeat {
                    return;
                }
            }
            HostEvent::Open(request) => {
                if self.requested_nonces.insert(slot, request.nonce) == Some(request.nonce) {
                    if !self.repeat_budget.is_available(SESSION_REPEAT_BURST, now) {
                        return;
                    }
                    self.repeat_budget.charge(SESSION_REPEAT_COST * self.relay_count.max(1), now);
                }
                if let Some((notice, is_held)) = self.notices.get_mut(&slot)
                    && std::mem::take(is_held)
                {
                    self.batch.events.push((slot, HostEvent::Abandoned(notice.clone())));
                }
            }
            HostEvent::Detached => {
                self.requested_nonces.remove(&slot);
                self.notices.remove(&slot);
            }
            _ => {}
        }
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

    /// Call this for each message with effects.
    pub fn add_credit(&mut self) {
        self.credit_count = CREDIT_LIMIT.min(self.credit_count + 1);
    }

    /// `expects_reports` tells whether hosts have yet to answer a narrow change.
    pub fn get_next_deadline(&self, expects_reports: bool) -> Option<Time> {
        let due_at = self.due_at?;
        let budget_at = due_at.max(self.budget.get_available_time(RELAY_BATCH_BURST));
        Some(match self.credit_count {
            0 => budget_at,
            1 if expects_reports => budget_at.min(due_at + LAST_CREDIT_DELAY),
            _ => due_at,
        })
    }

    /// `relay_count` relays share the leader. Under overload, their batches wait and grow.
    pub fn take_due_batch(&mut self, relay_count: usize, expects_reports: bool, now: Time) -> Option<HostBatch> {
        self.get_next_deadline(expects_reports).filter(|&deadline| now >= deadline)?;
        (self.due_at, self.relay_count) = (None, relay_count.az::<u32>());
        let keeps_credit =
            self.credit_count == 1 && expects_reports && self.budget.is_available(RELAY_BATCH_BURST, now);
        match self.credit_count.checked_sub(1).filter(|_| !keeps_credit) {
            Some(credit_count) => self.credit_count = credit_count,
            None => self.budget.charge(RELAY_BATCH_COST * self.relay_count, now),
        }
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

#[cfg(test)]
mod tests {
    use epochwall_protocol::Term;
    use epochwall_protocol::lineage::Position;
    use epochwall_protocol::messages::SessionRequest;
    use epochwall_protocol::timing::SESSION_RETRY_INTERVAL;

    use super::*;

    fn create_notice(revision: Revision) -> HostEvent {
        let position = Position { history: 1, era: 0, revision, term: Term::ZERO };
        HostEvent::Abandoned(AbandonedSession { position, witnesses: Default::default() })
    }

    #[test]
    fn only_repeated_session_requests_are_limited_and_each_follows_its_notice() {
        let mut batcher = ReportBatcher::default();
        for (round, nonce, expected_count) in [(0, 1, 1000), (1, 1, 100), (2, 1, 100), (3, 2, 1000)] {
            let now = SESSION_RETRY_INTERVAL * round;
            let (abandoned_secrets, failure_domain, handoff_address) = Default::default();
            let request = SessionRequest {
                nonce: [nonce; 32],
                abandoned_secrets,
                failure_domain,
                handoff_address,
                feature_level: Default::default(),
                description: Default::default(),
            };
            for slot in 0..1000 {
                batcher.add_event(slot, create_notice(Revision(5)), Duration::ZERO, now);
                batcher.add_event(slot, HostEvent::Open(request.clone()), Duration::ZERO, now);
            }
            let events = batcher.take_due_batch(4, false, now).unwrap().events;
            assert_eq!(events.len(), 2 * expected_count, "round {round}");
            for pair in events.chunks(2) {
                assert!(
                    matches!(pair, [(left, HostEvent::Abandoned(_)), (right, HostEvent::Open(_))] if left == right)
                );
            }
        }
    }

    #[test]
    fn each_delivery_allows_one_batch_beyond_the_budget() {
        let (mut batcher, now) = (ReportBatcher::default(), Time::from_secs(1));
        let send_batch = |batcher: &mut ReportBatcher, expects_reports| {
            batcher.add_confirmation(0, Revision(1), Duration::ZERO, now);
            batcher.take_due_batch(150, expects_reports, now).is_some()
        };
        assert_eq!((0..100).filter(|_| send_batch(&mut batcher, false)).count(), 2, "the burst of the budget");
        for (delivery_count, expected_count) in [(1, 1), (3, 3), (100, CREDIT_LIMIT as usize)] {
            (0..delivery_count).for_each(|_| batcher.add_credit());
            assert_eq!((0..100).filter(|_| send_batch(&mut batcher, false)).count(), expected_count);
        }
        batcher.add_credit();
        assert!(!send_batch(&mut batcher, true));
        assert_eq!(batcher.get_next_deadline(true), Some(now + LAST_CREDIT_DELAY));
    }

    #[test]
    fn a_new_notice_does_not_wait_for_a_request() {
        let mut batcher = ReportBatcher::default();
        for revision in [9, 9, 5] {
            batcher.add_event(0, create_notice(Revision(revision)), Duration::ZERO, Time::ZERO);
        }
        let events = batcher.take_due_batch(1, false, Time::ZERO).unwrap().events;
        let [(0, HostEvent::Abandoned(first)), (0, HostEvent::Abandoned(second))] = &events[..] else {
            panic!("{events:?}")
        };
        assert_eq!((first.position.revision, second.position.revision), (Revision(9), Revision(5)));
    }
}
