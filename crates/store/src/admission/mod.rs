//! Lets writes start only as fast as the store commits and distributes them. The others wait in a [fair queue](queue), where
//! they cost no work, and where their age decides which are refused (journal/admission.md).

mod queue;

use std::sync::Arc;
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, oneshot};

use self::queue::FairQueue;
pub use self::queue::{Flow, WriteClass};
use crate::Store;

/// The writes that are being prepared or committed. This allows 25,000 per second if a commit takes 20 ms.
const ACTIVE_WRITE_LIMIT: usize = 512;
/// A batch or a bulk load counts as its items, up to this many, so that smaller writes can be committed behind it.
const MAX_PROPOSAL_WEIGHT: usize = ACTIVE_WRITE_LIMIT / 4;
/// How often the leader's backlog is read while there are writes.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Default)]
struct State {
    queue: FairQueue<oneshot::Sender<ActiveWrite>>,
    active_count: usize,
    /// The writes that may start until the next sample. `None` while no samples are taken.
    credit: Option<usize>,
    has_new_write: bool,
}

impl State {
    fn claim_turn(&mut self) -> bool {
        let has_room = self.active_count < ACTIVE_WRITE_LIMIT && self.credit != Some(0);
        if has_room {
            self.active_count += 1;
            self.credit = self.credit.map(|credit| credit - 1);
        }
        has_room
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    state: Mutex<State>,
    first_write: Notify,
    queued_writes: Counter,
    refused_writes: Counter,
}

/// Counts a write against [`ACTIVE_WRITE_LIMIT`] until it is dropped.
pub struct ActiveWrite {
    admission: Arc<Admission>,
    weight: usize,
}

impl Drop for ActiveWrite {
    fn drop(&mut self) {
        if self.weight > 0 {
            let mut state = self.admission.state.lock();
            state.active_count -= self.weight;
            self.admission.start_waiting_writes(state);
        }
    }
}

pub enum Turn {
    Now(ActiveWrite),
    /// Fails if the write is refused after all.
    Later(oneshot::Receiver<ActiveWrite>),
    Refused,
}

impl Admission {
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register("store_queued_writes", "Writes that waited for their turn", self.queued_writes.clone());
        registry.register("store_overload_refusals", "Writes refused for their wait", self.refused_writes.clone());
    }

    /// Counts a proposal, whether or not there is room for it.
    pub fn count_proposal(self: &Arc<Self>, weight: u32) -> ActiveWrite {
        let weight = MAX_PROPOSAL_WEIGHT.min(weight as usize);
        self.state.lock().active_count += weight;
        ActiveWrite { admission: self.clone(), weight }
    }

    fn request_turn(self: &Arc<Self>, flow: Flow) -> Turn {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_new_write, true) && state.credit.is_none() {
            self.first_write.notify_one();
        }
        if state.queue.is_empty() && state.claim_turn() {
            return Turn::Now(ActiveWrite { admission: self.clone(), weight: 1 });
        }
        let (sender, receiver) = oneshot::channel();
        if state.queue.push_item(flow, sender, read_authority_clock()) {
            self.queued_writes.inc();
            Turn::Later(receiver)
        } else {
            self.refused_writes.inc();
            Turn::Refused
        }
    }

    fn start_waiting_writes(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        while !state.queue.is_empty() && state.claim_turn() {
            let sender = state.queue.pop_item().expect("the queue is not empty");
            let result =
                MutexGuard::unlocked(&mut state, || sender.send(ActiveWrite { admission: self.clone(), weight: 1 }));
            // The caller has stopped waiting.
            if let Err(mut unused) = result {
                state.active_count -= std::mem::take(&mut unused.weight);
                state.credit = state.credit.map(|credit| credit.saturating_add(1));
            }
        }
    }

    /// `backlog_room` is the number of further changes that may wait for hosts. Returns whether another sample is needed.
    fn record_sample(self: &Arc<Self>, backlog_room: usize) -> bool {
        let mut state = self.state.lock();
        let expired = state.queue.take_expired(read_authority_clock());
        self.refused_writes.inc_by(expired.len() as u64);
        let credit = backlog_room.saturating_sub(state.active_count);
        let is_needed =
            std::mem::take(&mut state.has_new_write) || !state.queue.is_empty() || credit < ACTIVE_WRITE_LIMIT;
        state.credit = is_needed.then_some(credit);
        self.start_waiting_writes(state);
        is_needed
    }
}

impl Store {
    /// Drop the [`ActiveWrite`] once the write is submitted, or waits for anything else.
    pub fn request_turn(&self, flow: Flow) -> Turn {
        self.0.write_limits.admission.request_turn(flow)
    }

    pub(crate) async fn sample_backlog(self) {
        let admission = &self.0.write_limits.admission;
        let read_room = || self.read_leader(|leader, _, _| leader.get_backlog_room()).unwrap_or(usize::MAX);
        loop {
            admission.first_write.notified().await;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            while admission.record_sample(read_room()) {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request_turn(admission: &Arc<Admission>) -> Turn {
        admission.request_turn(Flow { class: WriteClass::Tenant, owner: "acme".parse().unwrap() })
    }

    fn queue_write(admission: &Arc<Admission>) -> oneshot::Receiver<ActiveWrite> {
        let Turn::Later(receiver) = request_turn(admission) else { panic!("the write is not queued") };
        receiver
    }

    #[test]
    fn each_finished_write_starts_the_next_one_whose_caller_still_waits() {
        let admission = Arc::<Admission>::default();
        let mut proposals: Vec<_> = (0..ACTIVE_WRITE_LIMIT).map(|_| admission.count_proposal(1)).collect();
        let [cancelled, mut first, mut second] = [(); 3].map(|()| queue_write(&admission));
        drop((cancelled, proposals.pop()));
        let active = first.try_recv().unwrap();
        assert!(second.try_recv().is_err());
        drop(active);
        drop((second.try_recv().unwrap(), proposals));
        assert_eq!(admission.state.lock().active_count, 0);
    }

    #[test]
    fn a_full_backlog_holds_writes_until_a_sample_shows_room() {
        let admission = Arc::<Admission>::default();
        assert!(admission.record_sample(1));
        assert!(matches!(request_turn(&admission), Turn::Now(_)));
        let mut waiting = queue_write(&admission);
        assert!(admission.record_sample(0) && waiting.try_recv().is_err());
        assert!(admission.record_sample(usize::MAX) && waiting.try_recv().is_ok());
        assert!(!admission.record_sample(usize::MAX));
    }
}
