//! A Bloom filter of the idempotency keys that the state may remember. Nearly every write has a new key, and learns that here,
//! without the state's lock (journal/leader-capacity.md).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use az::WrappingAs;
use epochwall_state::Tables;
use parking_lot::RwLock;

const MIN_CAPACITY: usize = 1 << 16;
/// With four bits for each key, a full filter takes under 1% of new digests for known ones.
const KEYS_PER_WORD: usize = 4;

struct Filter {
    words: Box<[AtomicU64]>,
    digest_count: AtomicUsize,
}

impl Filter {
    /// Has room for twice `key_count`.
    fn new(key_count: usize) -> Arc<Self> {
        let words = (0..MIN_CAPACITY.max(2 * key_count) / KEYS_PER_WORD).map(|_| AtomicU64::new(0)).collect();
        Arc::new(Self { words, digest_count: AtomicUsize::new(0) })
    }

    fn find_bits(&self, digest: u64) -> (&AtomicU64, u64) {
        let mask = (0..4).fold(0, |mask, index| mask | 1 << (digest >> (6 * index) & 63));
        (&self.words[(digest >> 24).wrapping_as::<usize>() % self.words.len()], mask)
    }

    fn insert_digest(&self, digest: u64) {
        let (word, mask) = self.find_bits(digest);
        word.fetch_or(mask, Ordering::SeqCst);
        self.digest_count.fetch_add(1, Ordering::Relaxed);
    }

    fn insert_tables(&self, tables: &Tables) {
        tables.iter_key_digests().for_each(|digest| self.insert_digest(digest));
    }

    fn is_full(&self) -> bool {
        self.digest_count.load(Ordering::Relaxed) >= self.words.len() * KEYS_PER_WORD
    }
}

struct Filters {
    current: Arc<Filter>,
    /// Gets every new key, while another thread adds the earlier ones.
    next: Option<Arc<Filter>>,
}

/// Only the applying thread may add keys or start a rebuild. The lock is written only to replace a filter.
#[derive(Clone)]
pub(crate) struct KnownKeys(Arc<RwLock<Filters>>);

impl Default for KnownKeys {
    fn default() -> Self {
        Self(Arc::new(RwLock::new(Filters { current: Filter::new(0), next: None })))
    }
}

impl KnownKeys {
    pub fn may_contain(&self, digest: u64) -> bool {
        let filters = self.0.read();
        let (word, mask) = filters.current.find_bits(digest);
        word.load(Ordering::SeqCst) & mask == mask
    }

    /// Call this before the entries with `digests` are applied.
    pub fn insert_digests(&self, digests: impl Iterator<Item = u64>) {
        let filters = self.0.read();
        for digest in digests {
            filters.next.iter().chain([&filters.current]).for_each(|filter| filter.insert_digest(digest));
        }
    }

    /// Call this before `tables` replace the state.
    pub fn reset_keys(&self, tables: &Tables) {
        let current = Filter::new(tables.count_keys());
        current.insert_tables(tables);
        *self.0.write() = Filters { current, next: None };
    }

    pub fn needs_rebuild(&self) -> bool {
        let filters = self.0.read();
        filters.next.is_none() && filters.current.is_full()
    }

    /// Returns the job that replaces the filter by one without the keys that the state has forgotten. `tables` must have every
    /// entry whose digests were inserted.
    pub fn start_rebuild(&self, tables: Tables) -> impl FnOnce() + use<> {
        let (keys, next) = (self.clone(), Filter::new(tables.count_keys()));
        self.0.write().next = Some(next.clone());
        move || {
            next.insert_tables(&tables);
            let mut filters = keys.0.write();
            // A snapshot may have replaced the state meanwhile.
            if filters.next.take_if(|other| Arc::ptr_eq(other, &next)).is_some() {
                filters.current = next;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwall_protocol::{Revision, Term, compute_digest};
    use epochwall_state::State;
    use epochwall_state::command::{Command, Idempotency, Refusal, Request};

    use super::*;

    fn create_key(number: u32) -> Idempotency {
        let key = u128::from_le_bytes(*compute_digest(&number.to_le_bytes()).first_chunk().unwrap());
        Idempotency { key, fingerprint: number.into() }
    }

    /// Odd numbers are refused.
    fn apply_requests(state: &mut State, keys: &KnownKeys, numbers: std::ops::Range<u32>) {
        for number in numbers {
            let command = match number % 2 {
                0 => Command::Acknowledge { through: Revision::ZERO, except: Vec::new() },
                _ => Command::Refuse(Refusal::Void.get_code()),
            };
            let request = Request { idempotency: Some(create_key(number)), ..command.into() };
            keys.insert_digests(request.iter_key_digests());
            let _ = state.apply(Term(1), Some(request));
        }
    }

    fn count_known(keys: &KnownKeys, numbers: std::ops::Range<u32>) -> usize {
        numbers.filter(|&it| create_key(it).list_digests().into_iter().any(|digest| keys.may_contain(digest))).count()
    }

    fn create_state() -> State {
        State::from(Tables::new(1, Duration::from_secs(5)))
    }

    #[test]
    fn rebuild_keeps_the_keys_from_before_and_during_it_and_few_others() {
        let (mut state, keys) = (create_state(), KnownKeys::default());
        // The table of refusals evicts some of these.
        apply_requests(&mut state, &keys, 0..210_000);
        assert!(keys.needs_rebuild());
        let finish_rebuild = keys.start_rebuild(Tables::clone(&state));
        apply_requests(&mut state, &keys, 210_000..211_000);
        assert!(!keys.needs_rebuild());
        finish_rebuild();
        assert_eq!(state.find_repeated_result(create_key(1)), Some(Err(Refusal::ResultEvicted)));
        assert_eq!(count_known(&keys, 0..211_000), 211_000);
        assert!(count_known(&keys, 300_000..400_000) < 1_000 && !keys.needs_rebuild());
    }

    #[test]
    fn snapshot_supersedes_a_running_rebuild() {
        let (mut state, keys) = (create_state(), KnownKeys::default());
        let finish_rebuild = keys.start_rebuild(Tables::clone(&state));
        apply_requests(&mut state, &KnownKeys::default(), 0..100);
        keys.reset_keys(&state);
        finish_rebuild();
        assert_eq!(count_known(&keys, 0..100), 100);
    }
}
