//! Short digests of idempotency keys, for a filter that tells a new key without reading the state.

use super::Tables;
use super::evicted_keys::fold_key;
use super::refusals::combine_digests;
use crate::command::{Command, Idempotency, Request};

/// Returns the digest under which an accepted request with `key` is remembered.
pub fn compute_key_digest(key: u128) -> u64 {
    fold_key(key)
}

impl Idempotency {
    /// [`State::find_repeated_result`](super::State::find_repeated_result) returns `None` unless the state has one of these.
    pub fn list_digests(self) -> [u64; 2] {
        [self.key, combine_digests(self)].map(fold_key)
    }
}

impl Request {
    /// Returns a digest for each key that applying the request may make the state remember.
    pub fn iter_key_digests(&self) -> impl Iterator<Item = u64> {
        let items = if let Command::WriteVms(items) = &self.command { &items[..] } else { &[] };
        let item_keys = items.iter().filter_map(|item| item.get_idempotency());
        self.idempotency.into_iter().chain(item_keys).map(|idempotency| fold_key(idempotency.key))
    }
}

impl Tables {
    pub fn count_keys(&self) -> usize {
        self.recent_requests.len()
            + self.retained_requests.len()
            + self.refused_requests.len()
            + self.evicted_keys.len()
    }

    /// Returns a digest for each remembered key.
    pub fn iter_key_digests(&self) -> impl Iterator<Item = u64> {
        let accepted = self.recent_requests.iter().chain(self.retained_requests.values()).map(|it| it.idempotency);
        let keys = accepted.chain(self.refused_requests.values().map(|request| request.idempotency));
        keys.map(|idempotency| fold_key(idempotency.key)).chain(self.evicted_keys.iter().map(|key| key.digest))
    }
}
