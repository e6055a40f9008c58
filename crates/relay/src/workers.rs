//! The threads that read from and write to agents.
//!
//! Each has its own runtime, so a message wakes one thread and no other. A worker reads all of its ready links, and then
//! takes the lock once, to deliver their messages and to fetch its next writes.

use std::sync::Arc;

use epochwall_protocol::LinkId;
use epochwall_protocol::messages::AgentToRelay;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;

use crate::RelayNode;

/// One worker in this many has links. A read costs less than a write, and fewer readers find more links ready at once.
pub(crate) const WORKERS_PER_READER: usize = 2;
/// One worker is awake for this many waiting messages.
const MESSAGES_PER_WORKER: usize = 8;
/// A wake-up costs as much as a write, so a thread wakes at most this many workers, and they wake the rest.
const WAKE_LIMIT: usize = 2;

pub(crate) enum LinkEvent {
    Received(AgentToRelay),
    Closed,
}

pub(crate) struct Worker {
    pub runtime: Handle,
    /// The events of this worker's links that the state machine has not seen.
    inbox: Mutex<Vec<(LinkId, LinkEvent)>>,
    work_available: Notify,
}

impl Worker {
    /// Pass the runtime to [`RelayNode::start_worker`].
    pub fn new() -> (Self, Runtime) {
        let runtime = Builder::new_current_thread().enable_all().build().expect("cannot create a worker's runtime");
        (Self { runtime: runtime.handle().clone(), inbox: Mutex::default(), work_available: Notify::new() }, runtime)
    }

    /// Returns the number of queued events.
    pub fn queue_event(&self, link: LinkId, event: LinkEvent) -> usize {
        let mut inbox = self.inbox.lock();
        inbox.push((link, event));
        self.wake();
        inbox.len()
    }

    pub fn wake(&self) {
        self.work_available.notify_one();
    }
}

/// Tracks which workers wait for [`Worker::wake`]. Each of the others fetches writes until none is left.
pub(crate) struct IdleWorkers {
    /// The worker that ran last, whose caches are warmest, is at the end.
    indexes: Vec<usize>,
    worker_count: usize,
}

impl IdleWorkers {
    pub fn new(worker_count: usize) -> Self {
        Self { indexes: (0..worker_count).collect(), worker_count }
    }

    pub fn set_idle(&mut self, index: usize, is_idle: bool) {
        self.indexes.retain(|&other| other != index);
        self.indexes.extend(is_idle.then_some(index));
    }

    /// Returns the workers that the caller must wake for `message_count` waiting messages.
    pub fn take_needed(&mut self, message_count: usize) -> Vec<usize> {
        let awake_count = self.worker_count - self.indexes.len();
        let needed_count = message_count.div_ceil(MESSAGES_PER_WORKER).saturating_sub(awake_count).min(WAKE_LIMIT);
        self.indexes.split_off(self.indexes.len().saturating_sub(needed_count))
    }
}

impl RelayNode {
    pub(crate) fn start_worker(self: Arc<Self>, index: usize, runtime: Runtime) {
        let thread = std::thread::Builder::new().name("relay-worker".into());
        thread.spawn(move || runtime.block_on(self.run_worker(index))).expect("cannot start a relay worker thread");
    }

    async fn run_worker(self: Arc<Self>, index: usize) {
        let worker = &self.workers[index];
        loop {
            let events = std::mem::take(&mut *worker.inbox.lock());
            let ((), has_waiting_messages) = self.update_as_worker(Some(index), |relay, now| {
                for (link, event) in events {
                    match event {
                        LinkEvent::Received(message) => relay.handle_agent_message(link, message, now),
                        LinkEvent::Closed => relay.handle_agent_link_closed(link, now),
                    }
                }
            });
            match has_waiting_messages {
                // The runtime reads the ready links before it resumes this task.
                true => tokio::task::yield_now().await,
                false => worker.work_available.notified().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_message_wakes_a_worker_only_if_none_is_awake() {
        let mut workers = IdleWorkers::new(4);
        assert!(workers.take_needed(0).is_empty());
        assert_eq!(workers.take_needed(1), [3]);
        assert!(workers.take_needed(1).is_empty());
        workers.set_idle(3, true);
        workers.set_idle(0, true);
        assert_eq!(workers.take_needed(1), [0]);
    }

    #[test]
    fn a_backlog_wakes_every_worker_once() {
        let mut workers = IdleWorkers::new(5);
        workers.set_idle(1, false);
        let woken: Vec<_> = (0..5).map(|_| workers.take_needed(1000)).collect();
        assert!(woken.iter().all(|indexes| indexes.len() <= WAKE_LIMIT));
        let mut indexes = woken.concat();
        indexes.sort_unstable();
        assert_eq!(indexes, [0, 2, 3, 4]);
    }
}
