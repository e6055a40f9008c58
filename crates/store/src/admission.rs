//! Runs the [admission of writes](epochwall_store_core::admission) for the API's tasks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochwall_clock::read_authority_clock;
use epochwall_store_core::admission::{self, Decision, Flow, SAMPLE_INTERVAL};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, oneshot};

use crate::Store;

type State = admission::Admission<oneshot::Sender<ActiveWrite>>;

#[derive(Default)]
pub(crate) struct Admission {
    state: Mutex<State>,
    first_write: Notify,
    queued_writes: Counter,
    refused_writes: Counter,
}

/// Counts a write against [`ACTIVE_WRITE_LIMIT`](admission::ACTIVE_WRITE_LIMIT) until it is dropped.
pub struct ActiveWrite {
    admission: Arc<Admission>,
    weight: usize,
}

impl Drop for ActiveWrite {
    fn drop(&mut self) {
        if self.weight > 0 {
            let mut state = self.admission.state.lock();
            state.release_weight(self.weight);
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
    pub fn count_proposal(self: &Arc<Self>, item_count: u32) -> ActiveWrite {
        ActiveWrite { admission: self.clone(), weight: self.state.lock().add_proposal(item_count) }
    }

    fn request_turn(self: &Arc<Self>, flow: Flow) -> Turn {
        let (mut state, mut receiver) = (self.state.lock(), None);
        if !state.is_sampling() {
            self.first_write.notify_one();
        }
        let create_waiter = || {
            let channel = oneshot::channel();
            receiver = Some(channel.1);
            channel.0
        };
        match state.request_turn(flow, read_authority_clock(), create_waiter) {
            Decision::Start => Turn::Now(ActiveWrite { admission: self.clone(), weight: 1 }),
            Decision::Queue => {
                self.queued_writes.inc();
                Turn::Later(receiver.expect("a queued write has a waiter"))
            }
            Decision::Refuse => {
                self.refused_writes.inc();
                Turn::Refused
            }
        }
    }

    fn start_waiting_writes(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        while let Some(sender) = state.poll_turn() {
            let result =
                MutexGuard::unlocked(&mut state, || sender.send(ActiveWrite { admission: self.clone(), weight: 1 }));
            // The caller has stopped waiting.
            if let Err(mut unused) = result {
                unused.weight = 0;
                state.return_turn();
            }
        }
    }

    /// `backlog_room` is the number of further changes that may wait for hosts. Returns whether another sample is needed.
    fn record_sample(self: &Arc<Self>, backlog_room: usize) -> bool {
        let mut state = self.state.lock();
        let expired = state.record_sample(backlog_room, read_authority_clock());
        self.refused_writes.inc_by(expired.len() as u64);
        let is_needed = state.is_sampling();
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
        let read_room = || self.0.machine.backlog_room.load(Ordering::Relaxed);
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
    use epochwall_store_core::admission::{ACTIVE_WRITE_LIMIT, WriteClass};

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
        assert_eq!(admission.state.lock().get_active_count(), 0);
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
