//! Queues effects for each agent's link, and decides which link gets its update next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::messages::{ChainedEffect, Delivery, EffectKind, RelayTiming, Report, Slot};
use epochwall_protocol::timing::{REPORT_HOLD_LIMIT, WIDE_REPORT_HOLD_LIMIT};
use epochwall_protocol::{LinkId, Revision, Time};
use smallvec::SmallVec;

use super::batching::to_microseconds;
use super::pacing::{Pacer, UpdateClass, UpdateTicket};
use super::transfers::PathState;

/// An effect for this many of the relay's hosts is paced.
pub const PACED_HOST_COUNT: usize = 64;
/// A paced effect goes before one that arrived earlier by less than this for each further host of that one.
const PRECEDENCE_PER_HOST: Duration = Duration::from_micros(50);
/// While the pacing window has room, one update in this many is a paced one, so that narrower changes cannot starve them.
const PACED_UPDATE_PERIOD: u64 = 4;
/// A link with this many unanswered updates gathers its effects, so that a slow host costs few writes.
const IN_FLIGHT_LIMIT: usize = 2;
/// Further effects for a link are dropped, so that a slow host costs bounded memory.
const QUEUED_EFFECT_LIMIT: usize = 256;
/// Only a queue of one effect is larger.
const QUEUED_EFFECT_LIMIT_BYTES: usize = 16 << 20;

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Urgent,
    Paced { due_at: Time },
}

/// The links that have an update to send. A link whose priority has changed leaves a stale entry behind.
#[derive(Clone, Debug, Default)]
struct LinkQueues {
    urgent: VecDeque<(Priority, Slot, LinkId)>,
    paced: BinaryHeap<Reverse<(Priority, Slot, LinkId)>>,
}

impl LinkQueues {
    fn push_link(&mut self, priority: Priority, slot: Slot, link: LinkId) {
        match priority {
            Priority::Urgent => self.urgent.push_back((priority, slot, link)),
            Priority::Paced { .. } => self.paced.push(Reverse((priority, slot, link))),
        }
    }

    fn pop_link(&mut self, class: UpdateClass) -> Option<(Priority, Slot, LinkId)> {
        match class {
            UpdateClass::Urgent => self.urgent.pop_front(),
            UpdateClass::Paced => self.paced.pop().map(|Reverse(entry)| entry),
        }
    }

    fn count_links(&self, class: UpdateClass) -> usize {
        match class {
            UpdateClass::Urgent => self.urgent.len(),
            UpdateClass::Paced => self.paced.len(),
        }
    }
}

#[derive(Clone, Debug)]
struct SentUpdate {
    revisions: SmallVec<[Revision; 2]>,
    ticket: UpdateTicket,
}

#[derive(Clone, Debug)]
struct AgentLink {
    id: LinkId,
    /// Whether the agent has made this its primary link. `None` until it subscribes.
    is_primary: Option<bool>,
    effects: Vec<ChainedEffect>,
    /// For each of `effects`, its size plus that of the earlier ones.
    queued_sizes: SmallVec<[usize; 2]>,
    /// The highest priority among `effects`.
    priority: Option<Priority>,
    /// The fewest hosts that one of `effects` is for.
    host_count: u32,
    in_flight: VecDeque<SentUpdate>,
    answered_count: u64,
    report: Option<Report>,
}

impl AgentLink {
    /// Returns the priority of the next update, if it may be sent.
    fn get_due_priority(&self) -> Option<Priority> {
        let priority = self.priority?;
        let limit = if priority == Priority::Urgent { IN_FLIGHT_LIMIT } else { 1 };
        (self.in_flight.len() < limit).then_some(priority)
    }
}

/// What an agent's report answered.
#[derive(Clone, Debug, Default)]
pub(super) struct Answer {
    /// How long the report may wait for others. The leader needs every host of a change, so their reports travel together.
    pub hold_limit: Duration,
    /// The effects that every link has now answered.
    pub completed: Vec<(Revision, RelayTiming)>,
}

/// The number of links that have yet to answer each effect, and when it arrived.
#[derive(Clone, Debug, Default)]
struct OutstandingCounts(BTreeMap<Revision, (usize, Time)>);

impl OutstandingCounts {
    fn count_up(&mut self, revision: Revision, now: Time) {
        self.0.entry(revision).or_insert((0, now)).0 += 1;
    }

    /// Returns the effect's time of arrival if it has no link left.
    fn count_down(&mut self, revision: Revision) -> Option<Time> {
        let (count, _) = self.0.get_mut(&revision).expect("an effect is counted until its last link answers");
        *count -= 1;
        (*count == 0).then(|| self.0.remove(&revision))?.map(|(_, arrived_at)| arrived_at)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fanout {
    /// The links of each slot, oldest first. There are several only while two processes claim the host.
    slots: Vec<Vec<AgentLink>>,
    queues: LinkQueues,
    outstanding: OutstandingCounts,
    /// The numbers of secondary and of primary links.
    subscriber_counts: [usize; 2],
    update_count: u64,
    /// Replaces [`PACED_HOST_COUNT`].
    pub paced_host_count: Option<usize>,
    pacer: Pacer,
}

impl Fanout {
    pub fn add_link(&mut self, slot: Slot, id: LinkId) {
        self.slots.resize_with(self.slots.len().max(slot as usize + 1), Vec::new);
        let links = &mut self.slots[slot as usize];
        links.reserve_exact(1);
        links.push(AgentLink {
            id,
            is_primary: None,
            effects: Vec::new(),
            queued_sizes: SmallVec::new(),
            priority: None,
            host_count: u32::MAX,
            in_flight: VecDeque::new(),
            answered_count: 0,
            report: None,
        });
    }

    pub fn remove_link(&mut self, slot: Slot, id: LinkId) {
        for link in self.slots[slot as usize].extract_if(.., |link| link.id == id) {
            if let Some(is_primary) = link.is_primary {
                self.subscriber_counts[usize::from(is_primary)] -= 1;
            }
            link.in_flight.iter().for_each(|update| self.pacer.remove_update(update.ticket));
            let sent = link.in_flight.into_iter().flat_map(|update| update.revisions);
            for revision in link.effects.iter().map(|chained| chained.effect.revision).chain(sent) {
                self.outstanding.count_down(revision);
            }
        }
    }

    pub fn list_links(&self, slot: Slot) -> impl Iterator<Item = LinkId> {
        self.slots.get(slot as usize).into_iter().flatten().map(|link| link.id)
    }

    /// Returns the slot's oldest link if it has more than `limit`.
    pub fn find_surplus_link(&self, slot: Slot, limit: usize) -> Option<LinkId> {
        let links = &self.slots[slot as usize];
        (links.len() > limit).then(|| links[0].id)
    }

    pub fn set_role(&mut self, slot: Slot, id: LinkId, is_primary: bool) {
        let Some(link) = find_link(&mut self.slots, slot, id) else { return };
        if let Some(was_primary) = link.is_primary.replace(is_primary) {
            self.subscriber_counts[usize::from(was_primary)] -= 1;
        }
        self.subscriber_counts[usize::from(is_primary)] += 1;
    }

    /// Returns whether this relay is the host's primary, or `None` if the host has not subscribed.
    pub fn get_role(&self, slot: Slot) -> Option<bool> {
        self.slots[slot as usize].iter().filter_map(|link| link.is_primary).max()
    }

    pub fn count_subscribers(&self, is_primary: bool) -> usize {
        self.subscriber_counts[usize::from(is_primary)]
    }

    /// Returns the link's previous report.
    pub fn replace_report(&mut self, slot: Slot, id: LinkId, report: Report) -> Option<Report> {
        find_link(&mut self.slots, slot, id)?.report.replace(report)
    }

    pub fn list_reports(&self, slot: Slot) -> impl Iterator<Item = &Report> {
        self.slots[slot as usize].iter().filter_map(|link| link.report.as_ref())
    }

    pub fn add_delivery(&mut self, delivery: Delivery, now: Time) {
        let target_count = delivery.count_hosts();
        delivery.into_whole_effects().for_each(|delivery| self.add_effect(delivery, target_count, now));
    }

    /// `target_count` hosts get an effect of the same entry.
    fn add_effect(&mut self, Delivery { effect, targets, .. }: Delivery, target_count: usize, now: Time) {
        let has_many_hosts = target_count >= self.paced_host_count.unwrap_or(PACED_HOST_COUNT);
        let is_wide = has_many_hosts || matches!(effect.kind, EffectKind::Host(_));
        let size_bytes = effect.estimate_size_bytes();
        // A whole state is for one host, and no change's other hosts wait for it.
        let host_count = if has_many_hosts { target_count } else { self.slots.len() };
        let due_at = now + PRECEDENCE_PER_HOST * host_count.saturating_as::<u32>();
        self.pacer.expire_updates(now);
        for (slot, distance) in targets {
            let links = self.slots.get_mut(slot as usize).into_iter().flatten();
            for link in links.filter(|link| link.is_primary.is_some()) {
                let chained =
                    ChainedEffect { previous: effect.revision.saturating_sub(distance), effect: effect.clone() };
                // A retransmission, or a whole state, replaces the queued effects that it covers.
                while let Some(covered) = link.effects.pop_if(|queued| queued.effect.revision > chained.previous) {
                    self.outstanding.count_down(covered.effect.revision);
                }
                link.queued_sizes.truncate(link.effects.len());
                let queued_bytes = link.queued_sizes.last().unwrap_or(&0) + size_bytes;
                let is_full = link.effects.len() >= QUEUED_EFFECT_LIMIT || queued_bytes > QUEUED_EFFECT_LIMIT_BYTES;
                if is_full && !link.effects.is_empty() {
                    continue;
                }
                link.queued_sizes.push(queued_bytes);
                link.effects.push(chained);
                link.host_count = link.host_count.min(target_count.saturating_as());
                self.outstanding.count_up(effect.revision, now);
                // A cutover waits for its target to have every change that its source has.
                let has_migration = link.report.as_ref().is_some_and(|report| !report.statuses.is_empty());
                let priority = if is_wide && !has_migration { Priority::Paced { due_at } } else { Priority::Urgent };
                let previous_priority = link.get_due_priority();
                link.priority = Some(link.priority.map_or(priority, |other| other.min(priority)));
                if let Some(priority) = link.get_due_priority().filter(|&priority| Some(priority) != previous_priority)
                {
                    self.queues.push_link(priority, slot, link.id);
                }
            }
        }
    }

    pub fn get_path_state(&self) -> PathState {
        PathState {
            idle_round_trip: self.pacer.get_idle_round_trip(),
            has_paced_updates: !self.queues.paced.is_empty(),
        }
    }

    pub fn count_queued(&self) -> usize {
        UpdateClass::ALL
            .into_iter()
            .map(|class| self.queues.count_links(class).min(self.pacer.get_capacity(class)))
            .sum()
    }

    /// Returns whether a host has yet to answer a narrow change.
    pub fn has_urgent_updates(&self) -> bool {
        self.queues.urgent.len() + self.pacer.count_in_flight(UpdateClass::Urgent) > 0
    }

    /// Also returns the fewest hosts that one of the effects is for.
    pub fn take_update(&mut self, now: Time) -> Option<(LinkId, Vec<ChainedEffect>, u32)> {
        let mut classes = UpdateClass::ALL;
        if self.update_count.is_multiple_of(PACED_UPDATE_PERIOD) {
            classes.reverse();
        }
        for class in classes {
            while self.pacer.get_capacity(class) > 0
                && let Some((priority, slot, id)) = self.queues.pop_link(class)
            {
                let link =
                    find_link(&mut self.slots, slot, id).filter(|link| link.get_due_priority() == Some(priority));
                let Some(link) = link else { continue };
                link.priority = None;
                link.in_flight.push_back(SentUpdate {
                    revisions: link.effects.iter().map(|chained| chained.effect.revision).collect(),
                    ticket: self.pacer.add_update(class, now),
                });
                self.update_count += 1;
                return Some((
                    id,
                    std::mem::take(&mut link.effects),
                    std::mem::replace(&mut link.host_count, u32::MAX),
                ));
            }
        }
        None
    }

    /// `update_count` is the number of updates that the agent has handled on the link.
    pub fn acknowledge_updates(&mut self, slot: Slot, id: LinkId, update_count: u64, now: Time) -> Answer {
        let mut answer = Answer::default();
        let Some(link) = find_link(&mut self.slots, slot, id) else { return answer };
        let previous_priority = link.get_due_priority();
        let mut hold_limit = None;
        while let Some(SentUpdate { revisions, ticket }) =
            link.in_flight.pop_front_if(|_| link.answered_count < update_count)
        {
            link.answered_count += 1;
            self.pacer.record_answer(ticket, now);
            let round_trip = now.saturating_sub(ticket.sent_at);
            let is_sending = ticket.class == UpdateClass::Paced && !self.queues.paced.is_empty();
            let limit = if is_sending { WIDE_REPORT_HOLD_LIMIT } else { REPORT_HOLD_LIMIT };
            hold_limit = Some(hold_limit.map_or(limit, |other| limit.min(other)));
            for revision in revisions {
                let Some(arrived_at) = self.outstanding.count_down(revision) else { continue };
                let queue_us = to_microseconds(ticket.sent_at.saturating_sub(arrived_at));
                answer
                    .completed
                    .push((revision, RelayTiming { queue_us, host_us: to_microseconds(round_trip), batch_us: 0 }));
            }
        }
        if let Some(priority) = link.get_due_priority().filter(|_| previous_priority.is_none()) {
            self.queues.push_link(priority, slot, id);
        }
        answer.hold_limit = hold_limit.filter(|_| answer.completed.is_empty()).unwrap_or_default();
        answer
    }

    /// Returns when queued updates stop waiting for a silent host.
    pub fn get_next_deadline(&self) -> Option<Time> {
        let waiting_classes = UpdateClass::ALL.into_iter().filter(|&class| self.queues.count_links(class) > 0);
        let blocked_classes = waiting_classes.filter(|&class| self.pacer.get_capacity(class) == 0);
        blocked_classes.filter_map(|class| self.pacer.get_expiry_time(class)).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.pacer.expire_updates(now);
    }
}

fn find_link(slots: &mut [Vec<AgentLink>], slot: Slot, id: LinkId) -> Option<&mut AgentLink> {
    slots[slot as usize].iter_mut().find(|link| link.id == id)
}
