//! Lets writes start only as fast as the store commits and distributes them. The others wait in a [fair queue](queue), where
//! they cost no work, and where their age decides which are refused (journal/admission.md).

mod backlog;
mod delay_target;
mod queue;
mod stalls;

use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::Time;

pub use self::backlog::BacklogLimit;
use self::queue::FairQueue;

/// The writes that are being prepared or committed. This allows 25,000 per second if a commit takes 20 ms.
pub const ACTIVE_WRITE_LIMIT: usize = 512;
/// A batch or a bulk load counts as its items, up to this many, so that smaller writes can be committed behind it.
const MAX_PROPOSAL_WEIGHT: usize = ACTIVE_WRITE_LIMIT / 4;
/// The interval of [`Admission::record_sample`] while [`Admission::is_sampling`] is true.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(4);

/// The classes take turns, so that many busy tenants cannot starve the creations or migrations of VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    Tenant,
    /// An operator's or orchestrator's write of a VM's specification.
    Vm,
    /// A placement, or a step of a migration.
    Placement,
    /// Any other write of an operator or orchestrator.
    Operator,
}

/// The writes of one tenant, or of one token without a tenant in one class. The flows of a class take turns.
#[derive(Clone, Debug)]
pub struct Flow {
    pub class: WriteClass,
    pub owner: Id,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The write is active, with a weight of 1.
    Start,
    /// [`Admission::poll_turn`] or [`Admission::record_sample`] will return the write's waiter.
    Queue,
    Refuse,
}

/// A `T` stands for a write that waits for its turn.
pub struct Admission<T> {
    queue: FairQueue<T>,
    active_count: usize,
    /// The writes that may start until the next sample. `None` while no samples are taken.
    credit: Option<usize>,
    has_new_write: bool,
}

impl<T> Default for Admission<T> {
    fn default() -> Self {
        Self { queue: FairQueue::default(), active_count: 0, credit: None, has_new_write: false }
    }
}

impl<T> Admission<T> {
    pub fn request_turn(&mut self, flow: Flow, now: Time, create_waiter: impl FnOnce() -> T) -> Decision {
        self.has_new_write = true;
        if self.queue.is_empty() && self.claim_turn() {
            Decision::Start
        } else if self.queue.push_item(flow, create_waiter(), now) {
            Decision::Queue
        } else {
            Decision::Refuse
        }
    }

    /// Returns the next write that may start, which is then active with a weight of 1. Call this after each sample or release.
    pub fn poll_turn(&mut self) -> Option<T> {
        (!self.queue.is_empty() && self.claim_turn()).then(|| self.queue.pop_item()).flatten()
    }

    /// Takes back the turn of a write whose caller has stopped waiting.
    pub fn return_turn(&mut self) {
        self.release_weight(1);
        self.credit = self.credit.map(|credit| credit.saturating_add(1));
    }

    /// Counts a proposal of `item_count` writes, whether or not there is room for it. Returns its weight.
    pub fn add_proposal(&mut self, item_count: u32) -> usize {
        let weight = MAX_PROPOSAL_WEIGHT.min(item_count as usize);
        self.active_count += weight;
        weight
    }

    pub fn release_weight(&mut self, weight: usize) {
        self.active_count -= weight;
    }

    pub fn get_active_count(&self) -> usize {
        self.active_count
    }

    pub fn is_sampling(&self) -> bool {
        self.has_new_write || self.credit.is_some()
    }

    /// `backlog_room` is the number of further changes that may wait for hosts. Returns the writes that are refused for their age.
    pub fn record_sample(&mut self, backlog_room: usize, now: Time) -> Vec<T> {
        let expired = self.queue.take_expired(now);
        let credit = backlog_room.saturating_sub(self.active_count);
        let is_needed =
            std::mem::take(&mut self.has_new_write) || !self.queue.is_empty() || credit < ACTIVE_WRITE_LIMIT;
        self.credit = is_needed.then_some(credit);
        expired
    }

    fn claim_turn(&mut self) -> bool {
        let has_room = self.active_count < ACTIVE_WRITE_LIMIT && self.credit != Some(0);
        if has_room {
            self.active_count += 1;
            self.credit = self.credit.map(|credit| credit - 1);
        }
        has_room
    }
}
