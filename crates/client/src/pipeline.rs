//! Queues each pipelined write behind its predecessor, if this client sends both.
//!
//! The leader refuses a write whose predecessor is late, and then each of its successors. A client with a backlog would
//! otherwise spend its connections on such writes, and repeat them in no better order (journal/api-pipelining.md).

use std::collections::HashMap;
use std::time::Duration;

use http::HeaderValue;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// For this long after a 424, a write also waits for a predecessor whose call has not begun. A runtime with a backlog
/// starts its tasks out of order.
const UNKNOWN_PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(500);

/// The `Authorization` header and an idempotency key.
pub type WriteKey = (HeaderValue, HeaderValue);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    #[default]
    Unknown,
    Queued,
    /// The latest attempt entered a connection pool at this time.
    Sent(Instant),
    Failed,
    Succeeded,
}

#[derive(Default)]
pub struct Pipeline {
    /// Has an entry for the key of each [`Slot`].
    writes: Mutex<HashMap<WriteKey, watch::Sender<Progress>>>,
    refused_at: Mutex<Option<Instant>>,
}

/// Shared by the calls with one key and by their successors, whichever begins first.
struct Slot<'a> {
    pipeline: &'a Pipeline,
    key: WriteKey,
    /// `None` only while the slot is dropped.
    progress: Option<watch::Sender<Progress>>,
}

impl Slot<'_> {
    fn get_progress(&self) -> &watch::Sender<Progress> {
        self.progress.as_ref().expect("the slot is not being dropped")
    }

    fn has_progress(&self, expected: Progress) -> bool {
        *self.get_progress().borrow() == expected
    }

    fn set_progress(&self, new: Progress) {
        self.get_progress().send_if_modified(|old| *old != Progress::Succeeded && std::mem::replace(old, new) != new);
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut writes = self.pipeline.writes.lock();
        self.progress = None;
        if writes[&self.key].sender_count() == 1 {
            writes.remove(&self.key);
        }
    }
}

/// One call's position in a [`Pipeline`].
pub struct PipelinedWrite<'a> {
    slot: Slot<'a>,
    predecessor: Option<Slot<'a>>,
    /// The predecessor must get beyond this before a refused attempt is repeated.
    last_attempt: Progress,
}

impl Pipeline {
    pub fn register_write(&self, key: WriteKey, predecessor_key: Option<WriteKey>) -> PipelinedWrite<'_> {
        let predecessor = predecessor_key.filter(|other| *other != key).map(|other| self.acquire_slot(other));
        let slot = self.acquire_slot(key);
        slot.set_progress(Progress::Queued);
        PipelinedWrite { slot, predecessor, last_attempt: Progress::Queued }
    }

    fn acquire_slot(&self, key: WriteKey) -> Slot<'_> {
        let progress = Some(self.writes.lock().entry(key.clone()).or_default().clone());
        Slot { pipeline: self, key, progress }
    }
}

impl PipelinedWrite<'_> {
    /// Waits until the predecessor is sent. Returns false if it is unknown or has failed.
    pub async fn wait_for_predecessor(&self) -> bool {
        self.wait_for_predecessor_beyond(Progress::Queued).await
    }

    async fn wait_for_predecessor_beyond(&self, limit: Progress) -> bool {
        let Some(predecessor) = &self.predecessor else { return false };
        let mut progress = predecessor.get_progress().subscribe();
        let refused_at = *self.slot.pipeline.refused_at.lock();
        if let Some(time) = refused_at.filter(|time| time.elapsed() < UNKNOWN_PREDECESSOR_TIMEOUT) {
            let start = progress.wait_for(|&progress| progress != Progress::Unknown);
            drop(timeout_at(time + UNKNOWN_PREDECESSOR_TIMEOUT, start).await);
        }
        if *progress.borrow() == Progress::Unknown {
            return false;
        }
        progress.wait_for(|&progress| progress > limit).await.is_ok_and(|progress| *progress != Progress::Failed)
    }

    /// Returns whether an attempt would now overtake the predecessor.
    pub fn is_predecessor_queued(&self) -> bool {
        self.predecessor.as_ref().is_some_and(|predecessor| predecessor.has_progress(Progress::Queued))
    }

    pub fn record_attempt(&mut self) {
        // If this attempt is refused all the same, so is every repeat.
        self.predecessor.take_if(|predecessor| predecessor.has_progress(Progress::Succeeded));
        self.last_attempt = Progress::Sent(Instant::now());
        self.slot.set_progress(self.last_attempt);
    }

    pub fn record_success(&self) {
        self.slot.set_progress(Progress::Succeeded);
    }

    /// Call this after a 424. Returns whether a repeat can succeed, once that is known.
    pub async fn wait_for_repeat(&self) -> bool {
        *self.slot.pipeline.refused_at.lock() = Some(Instant::now());
        self.slot.set_progress(Progress::Queued);
        self.wait_for_predecessor_beyond(self.last_attempt).await
    }
}

impl Drop for PipelinedWrite<'_> {
    fn drop(&mut self) {
        self.slot.set_progress(Progress::Failed);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn register_write(pipeline: &Pipeline, index: u64) -> PipelinedWrite<'_> {
        let create_key = |index: u64| (HeaderValue::from_static("token"), index.into());
        pipeline.register_write(create_key(index), index.checked_sub(1).map(create_key))
    }

    fn poll_once(future: impl Future<Output = bool>) -> Poll<bool> {
        std::pin::pin!(future).poll(&mut Context::from_waker(Waker::noop()))
    }

    #[tokio::test(start_paused = true)]
    async fn refused_writes_are_repeated_in_order_once_the_missing_one_is_sent() {
        let pipeline = Pipeline::default();
        let [mut second, mut third] = [1, 2].map(|index| register_write(&pipeline, index));
        assert_eq!(poll_once(second.wait_for_predecessor()), Poll::Ready(false));
        assert!(third.is_predecessor_queued() && poll_once(third.wait_for_predecessor()).is_pending());
        second.record_attempt();
        assert_eq!(poll_once(third.wait_for_predecessor()), Poll::Ready(true));
        third.record_attempt();
        assert!(poll_once(third.wait_for_repeat()).is_pending() && poll_once(second.wait_for_repeat()).is_pending());

        tokio::time::advance(Duration::from_millis(1)).await;
        let mut first = register_write(&pipeline, 0);
        first.record_attempt();
        assert_eq!(poll_once(second.wait_for_repeat()), Poll::Ready(true));
        assert!(poll_once(third.wait_for_repeat()).is_pending());
        second.record_attempt();
        assert_eq!(poll_once(third.wait_for_repeat()), Poll::Ready(true));
        drop((first, second, third));
        assert!(pipeline.writes.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_final_if_the_predecessor_is_unknown_has_failed_or_had_already_succeeded() {
        let pipeline = Pipeline::default();
        let mut write = register_write(&pipeline, 1);
        assert!(!write.wait_for_repeat().await);
        drop(register_write(&pipeline, 0));
        assert_eq!(poll_once(write.wait_for_repeat()), Poll::Ready(false));
        register_write(&pipeline, 0).record_success();
        assert_eq!(poll_once(write.wait_for_repeat()), Poll::Ready(true));
        write.record_attempt();
        assert_eq!(poll_once(write.wait_for_repeat()), Poll::Ready(false));
    }
}
