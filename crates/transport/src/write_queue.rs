//! Runs writes that can block on a thread of their own, so that a stalled disk or pipe does not stop an event loop.
//!
//! The thread exists only while there are writes, because one machine may run thousands of agents.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long a caller waits for its write. Below it, a write is complete on return, and so outlasts an exit or a crash.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// The thread ends after this long without an item.
const IDLE_TIMEOUT: Duration = Duration::from_millis(20);

struct QueueState<T> {
    items: VecDeque<T>,
    has_thread: bool,
    is_writing: bool,
    /// A write has timed out, and the queue has not been empty since.
    is_stalled: bool,
    dropped_count: u64,
}

impl<T> QueueState<T> {
    fn is_busy(&self) -> bool {
        self.is_writing || !self.items.is_empty()
    }
}

struct Shared<T> {
    state: Mutex<QueueState<T>>,
    state_changed: Condvar,
    write: Box<dyn Fn(T, u64) + Send + Sync>,
}

pub struct WriteQueue<T> {
    shared: Arc<Shared<T>>,
    thread_name: &'static str,
    capacity: usize,
}

impl<T> Shared<T> {
    /// Returns once the queue has been empty for `idle_timeout`. The caller has set `has_thread`.
    fn write_items(&self, state: &mut MutexGuard<'_, QueueState<T>>, idle_timeout: Duration) {
        while let Some(item) = state.items.pop_front() {
            let dropped_count = std::mem::take(&mut state.dropped_count);
            state.is_writing = true;
            MutexGuard::unlocked(state, || (self.write)(item, dropped_count));
            state.is_writing = false;
            if state.items.is_empty() {
                state.is_stalled = false;
                self.state_changed.notify_all();
                self.state_changed.wait_while_for(state, |state| state.items.is_empty(), idle_timeout);
            }
        }
        state.has_thread = false;
    }
}

impl<T: Send + 'static> WriteQueue<T> {
    /// `write` gets each item in order, with the number of items that were dropped just before it.
    pub fn new(thread_name: &'static str, capacity: usize, write: impl Fn(T, u64) + Send + Sync + 'static) -> Self {
        let state = QueueState {
            items: VecDeque::new(),
            has_thread: false,
            is_writing: false,
            is_stalled: false,
            dropped_count: 0,
        };
        let shared = Shared { state: Mutex::new(state), state_changed: Condvar::new(), write: Box::new(write) };
        Self { shared: Arc::new(shared), thread_name, capacity }
    }

    /// Waits for the write, but for at most one timeout in each stall. A full queue drops its oldest item. If the system
    /// refuses a thread, the caller's does the write.
    pub fn write_item(&self, item: T) {
        let mut state = self.shared.state.lock();
        if state.items.len() >= self.capacity {
            state.items.pop_front();
            state.dropped_count += 1;
        }
        state.items.push_back(item);
        if !std::mem::replace(&mut state.has_thread, true) {
            let (shared, thread) = (self.shared.clone(), std::thread::Builder::new().name(self.thread_name.into()));
            if thread.spawn(move || shared.write_items(&mut shared.state.lock(), IDLE_TIMEOUT)).is_err() {
                self.shared.write_items(&mut state, Duration::ZERO);
            }
        }
        let state_changed = &self.shared.state_changed;
        state_changed.notify_all();
        state_changed.wait_while_for(&mut state, |state| state.is_busy() && !state.is_stalled, WRITE_TIMEOUT);
        state.is_stalled = state.is_busy();
    }

    /// Waits until every item is written, without a timeout.
    pub fn flush(&self) {
        self.shared.state_changed.wait_while(&mut self.shared.state.lock(), |state| state.is_busy());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn stalled_write_blocks_no_caller_and_keeps_the_newest_items() {
        let ((resume_sender, resume_receiver), (sender, receiver)) = (channel::<()>(), channel());
        let resume_receiver = Mutex::new(resume_receiver);
        let write = move |item, dropped_count| {
            sender.send((item, dropped_count)).unwrap();
            resume_receiver.lock().recv().unwrap_err();
        };
        let queue = WriteQueue::new("test", 2, write);
        queue.write_item(0);
        assert_eq!(receiver.recv(), Ok((0, 0)));
        (1..=10_000).for_each(|item| queue.write_item(item));
        drop(resume_sender);
        queue.flush();
        assert_eq!(Vec::from_iter(receiver.try_iter()), [(9_999, 9_998), (10_000, 0)]);
    }

    #[test]
    fn thread_ends_when_idle_and_the_next_item_starts_another() {
        let (sender, receiver) = channel();
        let queue = WriteQueue::new("test", 2, move |item, _| sender.send(item).unwrap());
        for item in 0..3 {
            queue.write_item(item);
            assert_eq!(receiver.recv(), Ok(item));
            while queue.shared.state.lock().has_thread {
                std::thread::sleep(IDLE_TIMEOUT);
            }
        }
    }
}
