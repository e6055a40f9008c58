//! Loom's versions of the primitives that `src/publication.rs` uses.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use loom::sync::atomic::AtomicUsize;
pub(crate) use loom::sync::atomic::{AtomicU64, fence};

pub(crate) type Guard<T> = T;

/// An atomic pointer with only acquire and release ordering, which is weaker than the real one's.
pub(crate) struct ArcSwap<T> {
    current: AtomicUsize,
    /// Behind a lock that loom does not see, so it orders nothing in the model.
    values: Mutex<Vec<Arc<T>>>,
}

impl<T> ArcSwap<T> {
    pub fn new(value: Arc<T>) -> Self {
        Self { current: AtomicUsize::new(0), values: Mutex::new(vec![value]) }
    }

    pub fn load(&self) -> Guard<Arc<T>> {
        self.load_full()
    }

    pub fn load_full(&self) -> Arc<T> {
        let index = self.current.load(Ordering::Acquire);
        self.values.lock().unwrap()[index].clone()
    }

    pub fn swap(&self, value: Arc<T>) -> Arc<T> {
        let index = {
            let mut values = self.values.lock().unwrap();
            values.push(value);
            values.len() - 1
        };
        let previous_index = self.current.swap(index, Ordering::AcqRel);
        self.values.lock().unwrap()[previous_index].clone()
    }
}

pub(crate) fn back_off(_attempt: u32) {
    loom::thread::yield_now();
}
