//! Runs writes that can block on a thread of their own, so that a stalled disk or pipe does not stop an event loop.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// How long a caller waits for its write. Below it, a write is complete on return, and so outlasts an exit or a crash.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);

struct QueueState<T> {
    items: VecDeque<T>,
    is_writing: bool,
    /// A write has timed out, and the queue has not been empty since.
    is_stalled: bool,
    is_closed: bool,
    dropped_count: u64,
}

impl<T> QueueState<T> {
    fn is_busy(&self) -> bool {
        self.is_writing || !self.items.is_empty()
    }
}

pub struct WriteQueue<T> {
    shared: Arc<(Mutex<QueueState<T>>, Condvar)>,
    capacity: usize,
}

impl<T: Send + 'static> WriteQueue<T> {
    /// `write` gets each item in order, with the number of items that were dropped just before it.
    pub fn start(name: &str, capacity: usize, mut write: impl FnMut(T, u64) + Send + 'static) -> io::Result<Self> {
        let state = QueueState {
            items: VecDeque::new(),
            is_writing: false,
            is_stalled: false,
            is_closed: false,
            dropped_count: 0,
        };
        let queue = Self { shared: Arc::new((Mutex::new(state), Condvar::new())), capacity };
        let shared = queue.shared.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let mut state = shared.0.lock();
            loop {
                shared.1.wait_while(&mut state, |state| state.items.is_empty() && !state.is_closed);
                let Some(item) = state.items.pop_front() else { return };
                let dropped_count = std::mem::take(&mut state.dropped_count);
                state.is_writing = true;
                parking_lot::MutexGuard::unlocked(&mut state, || write(item, dropped_count));
                state.is_writing = false;
                if state.items.is_empty() {
                    state.is_stalled = false;
                    shared.1.notify_all();
                }
            }
        })?;
        Ok(queue)
    }

    /// Waits for the write, but for at most one timeout in each stall. A full queue drops its oldest item.
    pub fn write_item(&self, item: T) {
        let mut state = self.shared.0.lock();
        if state.items.len() >= self.capacity {
            state.items.pop_front();
            state.dropped_count += 1;
        }
        state.items.push_back(item);
        self.shared.1.notify_all();
        self.shared.1.wait_while_for(&mut state, |state| state.is_busy() && !state.is_stalled, WRITE_TIMEOUT);
        state.is_stalled = state.is_busy();
    }

    /// Waits until every item is written, without a timeout.
    pub fn flush(&self) {
        self.shared.1.wait_while(&mut self.shared.0.lock(), |state| state.is_busy());
    }
}

impl<T> Drop for WriteQueue<T> {
    fn drop(&mut self) {
        self.shared.0.lock().is_closed = true;
        self.shared.1.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn stalled_write_blocks_no_caller_and_keeps_the_newest_items() {
        let ((resume_sender, resume_receiver), (sender, receiver)) = (channel::<()>(), channel());
        let write = move |item, dropped_count| {
            sender.send((item, dropped_count)).unwrap();
            resume_receiver.recv().unwrap_err();
        };
        let queue = WriteQueue::start("test", 2, write).unwrap();
        queue.write_item(0);
        assert_eq!(receiver.recv(), Ok((0, 0)));
        (1..=10_000).for_each(|item| queue.write_item(item));
        drop(resume_sender);
        queue.flush();
        assert_eq!(Vec::from_iter(receiver.try_iter()), [(9_999, 9_998), (10_000, 0)]);
    }
}
