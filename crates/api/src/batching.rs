//! Gathers the VM writes that change one group into batches, so that the group's hosts get a few edits a second however
//! many VMs join or leave it (journal/group-batches.md).
//!
//! Which writes share a batch decides only the cost. The log applies each item as it would apply an entry of its own.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_state::BatchItem;
use epochwall_state::command::{Command, Request};
use epochwall_store::{Store, StoreError};
use epochwall_store_core::leader::Condition;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::write::LogResult;

/// A batch with this many items, or with request bodies of this size, is proposed at once. It delays every other write
/// while it is applied.
const MAX_ITEM_COUNT: usize = 512;
const MAX_BODY_BYTES: usize = 256 << 10;
const MAX_INTERVAL: Duration = Duration::from_millis(200);
/// A group on 2,000 hosts or more always has the longest interval.
const INTERVAL_PER_HOST: Duration = Duration::from_micros(100);
/// Above 1,000 writes per second each batch is larger than the last, so any group reaches the longest interval.
const INTERVAL_PER_ITEM: Duration = Duration::from_millis(1);

/// Returns the time from the proposal of a batch to that of the next one.
fn compute_interval(host_count: usize, item_count: usize) -> Duration {
    let host_time = INTERVAL_PER_HOST.saturating_mul(host_count.saturating_as());
    MAX_INTERVAL.min(host_time + INTERVAL_PER_ITEM * item_count.saturating_sub(1).saturating_as::<u32>())
}

struct QueuedWrite {
    item: BatchItem,
    body_bytes: usize,
    queued_sender: oneshot::Sender<()>,
    result_sender: oneshot::Sender<LogResult>,
}

/// The writes that wait for one group's next batches.
#[derive(Default)]
struct GroupQueue {
    next_batch: Vec<QueuedWrite>,
    next_vms: HashSet<Id>,
    next_body_bytes: usize,
    /// The writes that the next batch has no room for, or whose VM it already writes. Oldest first.
    later_writes: Vec<QueuedWrite>,
    host_count: usize,
    batch_full: Arc<Notify>,
}

impl GroupQueue {
    fn is_batch_full(&self) -> bool {
        self.next_batch.len() >= MAX_ITEM_COUNT || self.next_body_bytes >= MAX_BODY_BYTES
    }

    fn push_write(&mut self, write: QueuedWrite) {
        if self.is_batch_full() || !self.next_vms.insert(write.item.get_vm().clone()) {
            return self.later_writes.push(write);
        }
        self.next_body_bytes += write.body_bytes;
        self.next_batch.push(write);
    }

    /// Omits the writes whose callers have stopped waiting. The result is empty only if the queue is.
    fn take_batch(&mut self) -> Vec<QueuedWrite> {
        loop {
            let mut batch = std::mem::take(&mut self.next_batch);
            self.next_vms.clear();
            self.next_body_bytes = 0;
            std::mem::take(&mut self.later_writes).into_iter().for_each(|write| self.push_write(write));
            batch.retain(|write| !write.result_sender.is_closed());
            if !batch.is_empty() || self.next_batch.is_empty() {
                return batch;
            }
        }
    }
}

/// A group has a queue, and a task that drains it, from a write until an interval has passed without one.
#[derive(Clone)]
pub struct Batcher {
    queues: Arc<Mutex<HashMap<DependencyId, GroupQueue>>>,
    batch_sizes: Histogram,
}

impl Batcher {
    pub fn new(batch_sizes: Histogram) -> Self {
        Self { queues: Arc::default(), batch_sizes }
    }

    /// Like [`Store::submit`]. A write that changes no group which a host uses is an entry of its own.
    pub async fn submit(
        &self,
        store: &Store,
        request: Request,
        body_bytes: usize,
        on_queued: impl FnOnce(),
    ) -> LogResult {
        let group = match request.command.is_batchable() {
            true => store.read_state(|state| state.find_widest_edited_group(&request.command)).flatten(),
            false => None,
        };
        let Some(((group, host_count), item)) =
            group.and_then(|it| Some((it, BatchItem::from_request(request.clone())?)))
        else {
            return store.submit(request, on_queued).await;
        };
        drop(request);
        let ((queued_sender, queued), (result_sender, result)) = (oneshot::channel(), oneshot::channel());
        self.push_write(store, group, host_count, QueuedWrite { item, body_bytes, queued_sender, result_sender });
        if queued.await.is_ok() {
            on_queued();
        }
        result.await.unwrap_or(Err(StoreError::OutcomeUnknown))
    }

    fn push_write(&self, store: &Store, group: DependencyId, host_count: usize, write: QueuedWrite) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(group).or_insert_with_key(|group| {
            tokio::spawn(self.clone().drain_queue(store.clone(), group.clone()));
            GroupQueue::default()
        });
        queue.host_count = host_count;
        queue.push_write(write);
        if queue.is_batch_full() {
            queue.batch_full.notify_waiters();
        }
    }

    /// Returns the next batch with the interval that follows it. Removes the queue instead if that is empty.
    fn take_batch(&self, group: &DependencyId) -> Option<(Vec<QueuedWrite>, Duration)> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(group)?;
        let batch = queue.take_batch();
        let interval = compute_interval(queue.host_count, batch.len());
        if batch.is_empty() {
            queues.remove(group);
            return None;
        }
        Some((batch, interval))
    }

    async fn drain_queue(self, store: Store, group: DependencyId) {
        while let Some((batch, interval)) = self.take_batch(&group) {
            let (deadline, is_single) = (Instant::now() + interval, batch.len() == 1);
            self.batch_sizes.observe(batch.len() as f64);
            let (queued_sender, queued) = oneshot::channel();
            let proposal = tokio::spawn(propose_batch(store.clone(), batch, queued_sender));
            // So that the writes of one VM keep their order. It fails if the batch was not proposed.
            let _ = queued.await;
            // A caller that sends one write after another gains nothing from waiting. A dead host only disables this shortcut.
            let wait_until_idle = async {
                let revision = proposal.await.ok()??;
                store.wait_for(Condition::Acknowledged(revision)).await.ok()?;
                (self.queues.lock()[&group].next_batch.len() <= 1).then_some(())
            };
            tokio::select! {
                () = sleep_until(deadline) => {}
                () = self.wait_for_full_batch(&group) => {}
                Some(()) = wait_until_idle, if is_single => {}
            }
        }
    }

    async fn wait_for_full_batch(&self, group: &DependencyId) {
        let batch_full = self.queues.lock()[group].batch_full.clone();
        let notified = batch_full.notified();
        if !self.queues.lock()[group].is_batch_full() {
            notified.await;
        }
    }
}

/// Answers each write, and returns the batch's revision if it was applied.
async fn propose_batch(store: Store, batch: Vec<QueuedWrite>, queued_sender: oneshot::Sender<()>) -> Option<Revision> {
    let (items, (queued_senders, result_senders)): (Vec<_>, (Vec<_>, Vec<_>)) =
        batch.into_iter().map(|write| (write.item, (write.queued_sender, write.result_sender))).unzip();
    let on_queued = move || queued_senders.into_iter().chain([queued_sender]).for_each(|sender| _ = sender.send(()));
    match store.submit_entry(Command::WriteVms(items).into(), on_queued).await {
        Ok((outcome, results)) => {
            (result_senders.into_iter().zip(results))
                .for_each(|(sender, result)| _ = sender.send(result.map_err(Into::into)));
            Some(outcome.revision)
        }
        Err(error) => {
            result_senders.into_iter().for_each(|sender| _ = sender.send(Err(error.clone())));
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the receiver, which keeps the write from counting as abandoned.
    fn push_deletion(queue: &mut GroupQueue, vm: &str, body_bytes: usize) -> oneshot::Receiver<LogResult> {
        let item = BatchItem::from_request(Command::DeleteVm { id: vm.parse().unwrap() }.into()).unwrap();
        let (result_sender, result) = oneshot::channel();
        queue.push_write(QueuedWrite { item, body_bytes, queued_sender: oneshot::channel().0, result_sender });
        result
    }

    fn list_batches(mut queue: GroupQueue) -> Vec<Vec<String>> {
        let list_vms = |batch: Vec<QueuedWrite>| batch.iter().map(|write| write.item.get_vm().to_string()).collect();
        std::iter::from_fn(|| Some(queue.take_batch()).filter(|batch| !batch.is_empty())).map(list_vms).collect()
    }

    #[test]
    fn batch_writes_each_vm_once_and_omits_abandoned_writes() {
        let mut queue = GroupQueue::default();
        let mut results = Vec::from(["a", "b", "a", "a", "c", "b"].map(|vm| Some(push_deletion(&mut queue, vm, 1))));
        (results[2], results[4], results[5]) = (None, None, None);
        assert_eq!(list_batches(queue), [vec!["a", "b"], vec!["a"]]);
    }

    #[test]
    fn batch_is_full_at_its_item_count_or_size() {
        for (body_bytes, expected) in [(1, vec![512, 88]), (1 << 10, vec![256, 256, 88]), (1 << 20, vec![1; 600])] {
            let mut queue = GroupQueue::default();
            let _results = Vec::from_iter((0..600).map(|n| push_deletion(&mut queue, &format!("vm-{n}"), body_bytes)));
            assert!(queue.is_batch_full());
            assert_eq!(Vec::from_iter(list_batches(queue).iter().map(Vec::len)), expected);
        }
    }

    #[test]
    fn interval_reaches_its_limit_for_a_wide_or_a_busy_group() {
        assert_eq!([compute_interval(10, 1), compute_interval(100_000, 1)], [Duration::from_millis(1), MAX_INTERVAL]);
        let count_arrivals = |interval: Duration| (2 * interval.as_millis()).saturating_as::<usize>();
        let intervals = std::iter::successors(Some(compute_interval(10, 1)), |&last| {
            Some(compute_interval(10, count_arrivals(last)))
        });
        assert_eq!(intervals.take(10).last(), Some(MAX_INTERVAL));
    }
}
