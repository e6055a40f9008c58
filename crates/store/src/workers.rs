//! The threads that deliver effects. Each runs one shard, and reads and writes a share of the links to relays and witnesses.
//!
//! They never take the state's lock, so neither an entry nor an API call delays a socket.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_clock::read_authority_clock;
use epochwall_lease::StoreToWitness;
use epochwall_protocol::messages::{Delivery, StoreToRelay};
use epochwall_protocol::{LinkId, Time};
use epochwall_store_core::RelayQueues;
use epochwall_store_core::shard::{Shard, ShardAction, ShardCount, ShardIndex, ShardReader, ToShard};
use epochwall_transport::{Sender, Timer, write_by_link};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::coordinator::Input;
use crate::threads::{INPUT_BATCH_SIZE, start_thread, wait_for_inputs};

/// Deadlines are rounded up to this, so that under load one expiry sends many batches and checks many entries.
const TIMER_RESOLUTION: Duration = Duration::from_micros(500);

#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum PeerMessage {
    Relay(StoreToRelay),
    Witness(StoreToWitness),
}

pub(crate) enum WorkerInput {
    /// `None` once the link has closed.
    SetLink(LinkId, Option<Sender>),
    /// These overtake the effects that wait for their links.
    Send(Vec<(LinkId, PeerMessage)>),
    Deliver(Vec<(LinkId, Delivery)>),
    FromLeader(Vec<ToShard>),
    /// The permit limits what one link has queued.
    FromRelay(ToShard, Arc<OwnedSemaphorePermit>),
}

struct WorkerHandle {
    runtime: Handle,
    inputs: UnboundedSender<WorkerInput>,
    /// Only a status query shares this with the worker.
    shard: Mutex<Shard>,
}

/// A worker's index is that of its shard.
pub(crate) struct Workers(Vec<WorkerHandle>);

impl Workers {
    pub fn start(count: ShardCount, coordinator: &UnboundedSender<Input>) -> io::Result<Arc<Self>> {
        let (mut handles, mut threads) = (Vec::new(), Vec::new());
        for _ in 0..count.get() {
            let ((runtime, timer), (inputs, receiver)) = (start_thread("store-worker")?, unbounded_channel());
            handles.push(WorkerHandle { runtime, inputs, shard: Mutex::default() });
            threads.push((timer, receiver));
        }
        let workers = Arc::new(Self(handles));
        for (index, (timer, receiver)) in threads.into_iter().enumerate() {
            let worker = Worker {
                index,
                workers: workers.clone(),
                coordinator: coordinator.clone(),
                senders: HashMap::new(),
                queues: RelayQueues::default(),
                messages: Vec::new(),
            };
            workers.0[index].runtime.spawn(worker.run(timer, receiver));
        }
        Ok(workers)
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn list_runtimes(&self) -> Vec<Handle> {
        self.0.iter().map(|worker| worker.runtime.clone()).collect()
    }

    pub fn get_runtime(&self, index: usize) -> &Handle {
        &self.0[index].runtime
    }

    /// A link's id names its worker, so that a shard needs no table of them.
    pub fn create_link_id(&self, sequence: u64, index: usize) -> LinkId {
        sequence * self.0.len() as u64 + index as u64
    }

    pub fn get_link_worker(&self, link: LinkId) -> usize {
        (link % self.0.len() as u64).az::<usize>()
    }

    pub fn send_input(&self, index: usize, input: WorkerInput) {
        // A worker runs for as long as the process.
        let _ = self.0[index].inputs.send(input);
    }

    /// Returns an empty list for each worker.
    pub fn create_lists<T>(&self) -> Vec<Vec<T>> {
        self.0.iter().map(|_| Vec::new()).collect()
    }

    /// Sends each worker its list, unless that is empty.
    pub fn send_lists<T>(&self, lists: Vec<Vec<T>>, wrap_list: fn(Vec<T>) -> WorkerInput) {
        let lists = lists.into_iter().enumerate().filter(|(_, list)| !list.is_empty());
        lists.for_each(|(index, list)| self.send_input(index, wrap_list(list)));
    }
}

impl ShardReader for Workers {
    fn read_shard(&self, index: ShardIndex, read: &mut dyn FnMut(&Shard)) {
        read(&self.0[index].shard.lock());
    }
}

struct Worker {
    index: usize,
    workers: Arc<Workers>,
    coordinator: UnboundedSender<Input>,
    senders: HashMap<LinkId, Sender>,
    queues: RelayQueues,
    /// Written at the end of each round.
    messages: Vec<(Sender, PeerMessage)>,
}

impl Worker {
    async fn run(mut self, timer: Timer, mut receiver: UnboundedReceiver<WorkerInput>) {
        let (mut inputs, mut armed_at) = (Vec::new(), None);
        loop {
            if wait_for_inputs(&mut receiver, &mut inputs, &timer).await {
                armed_at = None;
            }
            let has_backlog = inputs.len() >= INPUT_BATCH_SIZE;
            let shard_deadline = self.run_shard(&mut inputs, has_backlog);
            let now = read_authority_clock();
            while let Some((link, mut batch)) = self.queues.take_batch(now) {
                // A relay of release 0.3 would drop the supplements, and their hosts would wait for a retransmission.
                if self.senders.get(&link).is_some_and(|sender| !sender.carries_extensions()) {
                    batch = batch.into_iter().flat_map(Delivery::into_whole_effects).collect();
                }
                self.queue_message(link, PeerMessage::Relay(StoreToRelay::Deliver(batch)));
            }
            write_by_link(std::mem::take(&mut self.messages));
            if let Some(deadline) = shard_deadline.into_iter().chain(self.queues.get_next_deadline()).min() {
                timer.advance_deadline(&mut armed_at, round_up(deadline), now);
            }
        }
    }

    /// Returns the shard's next deadline. With `has_backlog`, the confirmations that a timeout would check are still queued.
    fn run_shard(&mut self, inputs: &mut Vec<WorkerInput>, has_backlog: bool) -> Option<Time> {
        let workers = self.workers.clone();
        let (mut shard, now) = (workers.0[self.index].shard.lock(), read_authority_clock());
        for input in inputs.drain(..) {
            match input {
                WorkerInput::SetLink(link, Some(sender)) => drop(self.senders.insert(link, sender)),
                WorkerInput::SetLink(link, None) => drop(self.senders.remove(&link)),
                WorkerInput::Send(messages) => {
                    messages.into_iter().for_each(|(link, message)| self.queue_message(link, message));
                }
                WorkerInput::Deliver(deliveries) => {
                    deliveries.into_iter().for_each(|(link, delivery)| self.queues.push_delivery(link, delivery));
                }
                WorkerInput::FromLeader(messages) => {
                    messages.into_iter().for_each(|message| shard.handle_message(message, now));
                }
                WorkerInput::FromRelay(message, _permit) => shard.handle_message(message, now),
            }
        }
        if !has_backlog {
            shard.handle_timeout(now);
        }
        let (mut deliveries, mut events) = (workers.create_lists(), Vec::new());
        while let Some(action) = shard.poll_action() {
            match action {
                ShardAction::Deliver(link, delivery) => match workers.get_link_worker(link) {
                    index if index == self.index => self.queues.push_delivery(link, delivery),
                    index => deliveries[index].push((link, delivery)),
                },
                ShardAction::SendToLeader(event) => events.push(event),
            }
        }
        let deadline = shard.get_next_deadline();
        drop(shard);
        if !events.is_empty() {
            let _ = self.coordinator.send(Input::Shard(events));
        }
        workers.send_lists(deliveries, WorkerInput::Deliver);
        deadline
    }

    fn queue_message(&mut self, link: LinkId, message: PeerMessage) {
        self.messages.extend(self.senders.get(&link).map(|sender| (sender.clone(), message)));
    }
}

fn round_up(deadline: Time) -> Time {
    Time::from_nanos(deadline.as_nanos().next_multiple_of(TIMER_RESOLUTION.as_nanos()).saturating_as::<u64>())
}
