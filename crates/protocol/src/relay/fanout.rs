//! Decides which host gets its update next, and when reports go to the leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::pacing::Pacer;
use super::subscriber::Subscriber;
use crate::budget::MessageBudget;
use crate::messages::{Cursor, RelayToAgent, Report};
use crate::state::{Effects, State};
use crate::{HostIndex, LinkId, Time};

/// Lower classes are served first: placement, then changes in order of their host count, then new subscriptions.
type Class = usize;
/// From this class on, which has 64 hosts or more, updates are paced.
const FIRST_PACED_CLASS: Class = 4;
const SUBSCRIPTION_CLASS: Class = 6;
const CLASS_COUNT: usize = SUBSCRIPTION_CLASS + 1;
/// While the pacing window has room, one update in this many is a paced one, so that narrower changes cannot starve them.
const PACED_UPDATE_PERIOD: u64 = 4;
/// This many reports are sent without waiting, so that the leader works while the rest arrive.
const REPORT_BATCH_LIMIT: usize = 128;
/// Allows all relays together 20,000 messages of reports per second. Beyond that, reports wait for a later one or the tick.
const REPORT_MESSAGE_COST: Duration = Duration::from_micros(50);

/// Numbers the hosts of one change on this relay. The leader needs all of their reports, so these travel together.
type GroupId = u64;

#[derive(Clone, Copy, Debug)]
struct PendingUpdate {
    class: Class,
    /// Set if the update carries one policy change and nothing else.
    group: Option<GroupId>,
}

const PLACEMENT_UPDATE: PendingUpdate = PendingUpdate { class: 0, group: None };

#[derive(Clone, Debug)]
struct Slot {
    subscriber: Subscriber,
    /// The update that the host needs. It is in its class's queue unless an update is in flight.
    due: Option<PendingUpdate>,
    /// The update that the agent has not acknowledged.
    in_flight: Option<PendingUpdate>,
    /// When that update was sent, if no paced update was ahead of it.
    sampled_at: Option<Time>,
    report: Option<Report>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fanout {
    /// Indexed by host.
    slots: Vec<Option<Box<Slot>>>,
    pub subscriber_count: usize,
    /// A host whose class has changed leaves a stale entry behind.
    queues: [VecDeque<HostIndex>; CLASS_COUNT],
    /// The number of hosts in each group that have not reported.
    group_sizes: BTreeMap<GroupId, usize>,
    next_group: GroupId,
    /// The number of updates that were taken.
    update_count: u64,
    pacer: Pacer,
    reports: Vec<(HostIndex, Report)>,
    report_budget: MessageBudget,
    /// The number of relays that share the leader.
    pub relay_count: u32,
    has_awaited_report: bool,
    are_reports_due: bool,
}

impl Fanout {
    /// Returns the host's subscriber if it is on `link`.
    pub fn find_subscriber(&mut self, host: HostIndex, link: LinkId) -> Option<&mut Subscriber> {
        self.get_slot(host).map(|slot| &mut slot.subscriber).filter(|subscriber| subscriber.link == link)
    }

    /// Returns the cursor of the host's last update, if nothing that the host needs has changed since.
    pub fn get_current_cursor(&mut self, host: HostIndex, link: LinkId) -> Option<Cursor> {
        let slot = self.get_slot(host).filter(|slot| slot.subscriber.link == link && slot.due.is_none())?;
        Some(slot.subscriber.cursor)
    }

    pub fn add_subscriber(&mut self, host: HostIndex, subscriber: Subscriber) {
        let get_order = |subscriber: &Subscriber| (subscriber.session.id, subscriber.cursor.subscription);
        if self.get_slot(host).is_some_and(|slot| get_order(&slot.subscriber) >= get_order(&subscriber)) {
            return;
        }
        self.remove_subscriber(host);
        if self.slots.len() <= host as usize {
            self.slots.resize_with(host as usize + 1, || None);
        }
        let slot = Slot { subscriber, due: None, in_flight: None, sampled_at: None, report: None };
        self.slots[host as usize] = Some(Box::new(slot));
        self.subscriber_count += 1;
        self.schedule_update(host, PendingUpdate { class: SUBSCRIPTION_CLASS, group: None });
    }

    pub fn remove_subscriber(&mut self, host: HostIndex) {
        if let Some(slot) = self.slots.get_mut(host as usize).and_then(Option::take) {
            self.subscriber_count -= 1;
            self.pacer.remove_update(host);
            for update in [slot.due, slot.in_flight].into_iter().flatten() {
                self.leave_group(update);
            }
        }
    }

    pub fn mark_affected(&mut self, effects: &Effects) {
        if self.subscriber_count == 0 {
            return;
        }
        for (host, _) in &effects.vms {
            self.get_slot(*host).into_iter().for_each(|slot| slot.subscriber.mark_changed(None));
            self.schedule_update(*host, PLACEMENT_UPDATE);
        }
        let Some(change) = effects.change.as_ref().filter(|_| !effects.policies.is_empty()) else { return };
        let hosts: Vec<_> = change.holders.iter().copied().filter(|&host| self.get_slot(host).is_some()).collect();
        let class = (1 + hosts.len().max(1).ilog(4) as Class).min(SUBSCRIPTION_CLASS - 1);
        let only_policy = effects.policies.first().filter(|_| effects.policies.len() == 1);
        let update = PendingUpdate { class, group: Some(self.next_group) };
        self.next_group += 1;
        for host in hosts {
            let subscriber = &mut self.get_slot(host).expect("hosts have slots").subscriber;
            subscriber.mark_changed(only_policy);
            // A cutover waits for its target to have every change that its source has.
            let update = if subscriber.has_migration { PLACEMENT_UPDATE } else { update };
            self.schedule_update(host, update);
        }
    }

    fn schedule_update(&mut self, host: HostIndex, update: PendingUpdate) {
        let Some(slot) = self.get_slot(host) else { return };
        let earlier = slot.due;
        let merge = |earlier: PendingUpdate| PendingUpdate { class: earlier.class.min(update.class), group: None };
        slot.due = Some(earlier.map_or(update, merge));
        if slot.in_flight.is_none() && earlier.is_none_or(|earlier| update.class < earlier.class) {
            self.queues[update.class].push_back(host);
        }
        match (earlier, update.group) {
            (Some(earlier), _) => _ = self.leave_group(earlier),
            (None, Some(group)) => *self.group_sizes.entry(group).or_default() += 1,
            (None, None) => {}
        }
    }

    /// Returns whether other hosts of the update's group have yet to report.
    fn leave_group(&mut self, update: PendingUpdate) -> bool {
        let Some(group) = update.group else { return false };
        let size = self.group_sizes.get_mut(&group).expect("a group lasts until its last host leaves");
        *size -= 1;
        let has_hosts = *size > 0;
        if !has_hosts {
            self.group_sizes.remove(&group);
        }
        has_hosts
    }

    pub fn count_queued(&self) -> usize {
        let count = |queues: &[VecDeque<_>]| queues.iter().map(VecDeque::len).sum::<usize>();
        let (urgent, paced) = self.queues.split_at(FIRST_PACED_CLASS);
        count(urgent) + count(paced).min(self.pacer.get_capacity())
    }

    pub fn take_update(&mut self, state: &State, now: Time) -> Option<(LinkId, Vec<RelayToAgent>)> {
        let sampled_at = self.pacer.is_idle().then_some(now);
        let class_count = if self.pacer.get_capacity() > 0 { CLASS_COUNT } else { FIRST_PACED_CLASS };
        let first_class = if self.update_count.is_multiple_of(PACED_UPDATE_PERIOD) { FIRST_PACED_CLASS } else { 0 };
        for class in (first_class..class_count).chain(0..first_class) {
            while let Some(host) = self.queues[class].pop_front() {
                let is_due =
                    |slot: &&mut Slot| slot.due.is_some_and(|due| due.class == class) && slot.in_flight.is_none();
                let Some(slot) = self.get_slot(host).filter(is_due) else { continue };
                (slot.in_flight, slot.sampled_at) = (slot.due.take(), sampled_at);
                let messages = (slot.subscriber.link, slot.subscriber.build_messages(state, host));
                if class >= FIRST_PACED_CLASS {
                    self.pacer.add_update(host, now);
                }
                self.update_count += 1;
                return Some(messages);
            }
        }
        None
    }

    /// `is_awaited` is false for the copy that accompanies a renewal, which can wait for the next heartbeat.
    pub fn handle_report(&mut self, host: HostIndex, cursor: Cursor, report: Report, is_awaited: bool, now: Time) {
        let Some(slot) = self.get_slot(host) else { return };
        slot.report = Some(report.clone());
        let acknowledged = slot.in_flight.take_if(|_| cursor == slot.subscriber.cursor);
        let (due, sampled_at) = (slot.due, slot.sampled_at);
        self.reports.push((host, report));
        let mut is_batched = !is_awaited;
        if let Some(update) = acknowledged {
            is_batched = self.leave_group(update);
            self.pacer.acknowledge_update(host, now);
            sampled_at.into_iter().for_each(|time| self.pacer.record_idle_round_trip(now.saturating_sub(time)));
            due.into_iter().for_each(|due| self.queues[due.class].push_back(host));
        }
        self.has_awaited_report |= is_awaited;
        if !is_batched && !self.are_reports_due && self.report_budget.is_available(now) {
            self.report_budget.spend(REPORT_MESSAGE_COST * self.relay_count, now);
            self.are_reports_due = true;
        }
        self.are_reports_due |= self.reports.len() >= REPORT_BATCH_LIMIT;
    }

    /// Stops holding back the reports that the leader may be waiting for, and the updates that wait for silent hosts.
    pub fn tick(&mut self, now: Time) {
        self.pacer.expire_updates(now);
        self.are_reports_due |= self.has_awaited_report;
    }

    pub fn release_all_reports(&mut self) {
        self.are_reports_due = true;
    }

    /// Queues each host's latest report for a new leader.
    pub fn repeat_reports(&mut self) {
        let reports = (0..).zip(&self.slots).filter_map(|(host, slot)| Some((host, slot.as_ref()?.report.clone()?)));
        self.reports = reports.collect();
        self.are_reports_due = true;
    }

    pub fn take_due_reports(&mut self) -> Option<Vec<(HostIndex, Report)>> {
        if !std::mem::take(&mut self.are_reports_due) || self.reports.is_empty() {
            return None;
        }
        self.has_awaited_report = false;
        Some(std::mem::take(&mut self.reports))
    }

    fn get_slot(&mut self, host: HostIndex) -> Option<&mut Slot> {
        self.slots.get_mut(host as usize)?.as_deref_mut()
    }
}
