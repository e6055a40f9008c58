//! The packet workers' side of the log. Nothing here takes a lock or makes a system call.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;

use crate::record::{FlowRecord, Loss, LossReason};

/// About 14 MiB.
const QUEUE_CAPACITY: usize = 65_536;
const BURST: Duration = Duration::from_secs(1);

/// The lost records of one VM under one tenant. It outlives the VM until it has been reported.
struct LossCounts {
    tenant: Id,
    vm: Id,
    /// Indexed by [`LossReason`].
    counts: [AtomicU64; LossReason::ALL.len()],
}

#[derive(Clone)]
pub struct FlowQueue {
    records: SyncSender<FlowRecord>,
    new_loss_counts: Sender<Arc<LossCounts>>,
    /// The inverse of each VM's rate limit.
    record_cost: Duration,
}

/// It only polls, so no worker has to wake it.
pub struct FlowReceiver {
    records: Receiver<FlowRecord>,
    new_loss_counts: Receiver<Arc<LossCounts>>,
    loss_counts: Vec<Arc<LossCounts>>,
}

impl FlowQueue {
    /// `rate_limit` is in records per second of each writer, and is not zero.
    pub fn new(rate_limit: u32) -> (Self, FlowReceiver) {
        let ((record_sender, records), (count_sender, new_loss_counts)) =
            (mpsc::sync_channel(QUEUE_CAPACITY), mpsc::channel());
        let queue = Self { records: record_sender, new_loss_counts: count_sender, record_cost: BURST / rate_limit };
        (queue, FlowReceiver { records, new_loss_counts, loss_counts: Vec::new() })
    }

    pub fn create_writer(&self) -> FlowWriter {
        FlowWriter { queue: self.clone(), limiter: RateLimiter::default(), loss_counts: None }
    }
}

/// One VM's share of the queue.
pub struct FlowWriter {
    queue: FlowQueue,
    limiter: RateLimiter,
    loss_counts: Option<Arc<LossCounts>>,
}

impl FlowWriter {
    /// Returns whether the VM's rate allows another record, and otherwise counts that as lost. `now` is of a monotonic clock.
    #[inline]
    pub fn admit_record(&mut self, tenant: &Id, vm: &Id, now: Duration) -> bool {
        let is_admitted = self.limiter.acquire(self.queue.record_cost, BURST, now).is_ok();
        if !is_admitted {
            self.count_loss(tenant, vm, LossReason::RateLimit);
        }
        is_admitted
    }

    /// Returns whether the queue had room, and otherwise counts `record` as lost.
    #[inline]
    pub fn submit_record(&mut self, record: FlowRecord) -> bool {
        let Err(mpsc::TrySendError::Full(record) | mpsc::TrySendError::Disconnected(record)) =
            self.queue.records.try_send(record)
        else {
            return true;
        };
        self.count_loss(&record.tenant, &record.vm, LossReason::QueueFull);
        false
    }

    fn count_loss(&mut self, tenant: &Id, vm: &Id, reason: LossReason) {
        self.loss_counts.take_if(|counts| counts.tenant != *tenant);
        let counts = self.loss_counts.get_or_insert_with(|| {
            let counts = Arc::new(LossCounts { tenant: tenant.clone(), vm: vm.clone(), counts: Default::default() });
            // It fails only once the log has stopped.
            let _ = self.queue.new_loss_counts.send(counts.clone());
            counts
        });
        counts.counts[reason as usize].fetch_add(1, Ordering::Relaxed);
    }
}

impl FlowReceiver {
    pub fn take_records(&mut self) -> Vec<FlowRecord> {
        self.records.try_iter().take(QUEUE_CAPACITY).collect()
    }

    pub(crate) fn take_losses(&mut self) -> Vec<Loss> {
        self.loss_counts.extend(self.new_loss_counts.try_iter());
        let (mut losses, unix_time_ms) = (Vec::new(), FlowRecord::read_unix_time_ms());
        self.loss_counts.retain_mut(|counts| {
            // It is read first, so that the counts of a dropped writer are final.
            let has_writer = Arc::get_mut(counts).is_none();
            for (reason, count) in LossReason::ALL.into_iter().zip(&counts.counts) {
                if let count @ 1.. = count.swap(0, Ordering::Relaxed) {
                    let owner = Some((counts.tenant.clone(), counts.vm.clone()));
                    losses.push(Loss { unix_time_ms, owner, reason, count });
                }
            }
            has_writer
        });
        losses
    }
}
