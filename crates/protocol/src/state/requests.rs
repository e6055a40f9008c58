//! The outcomes of recent requests, by idempotency key.
//!
//! The last [`IDEMPOTENCY_KEY_LIMIT`] outcomes decide how an entry is applied. Any caller can push others out of those,
//! so an evicted outcome is *retained* until it is [`RETENTION_MS`] old. Only the leader reads retained outcomes, before
//! it proposes a request, so replicas whose snapshots did not record them still apply every entry alike.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::State;
use crate::command::{Author, Idempotency, Outcome, Refusal, Request};
use crate::{Term, compute_digest};

/// The number of recent outcomes, 27 minutes at 300 changes per second, and also of retained ones.
const IDEMPOTENCY_KEY_LIMIT: usize = 500_000;
const RETENTION_MS: u64 = 30 * 60 * 1000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct AcceptedRequest {
    pub idempotency: Idempotency,
    pub outcome: Outcome,
    /// A digest of the author's name. It and the time are 0 if the author is unknown.
    pub owner: u64,
    pub unix_time_ms: u64,
}

impl AcceptedRequest {
    pub fn new(idempotency: Idempotency, outcome: Outcome, author: Option<&Author>) -> Self {
        let compute_owner = |author: &Author| {
            u64::from_le_bytes(*compute_digest(author.name.as_str().as_bytes()).first_chunk().expect("32 bytes"))
        };
        let (owner, unix_time_ms) = author.map_or((0, 0), |author| (compute_owner(author), author.unix_time_ms));
        Self { idempotency, outcome, owner, unix_time_ms }
    }
}

/// Times and keys, oldest first.
type KeysByAge = OrdSet<(u64, u128)>;

#[derive(Clone, Debug, Default)]
pub(super) struct RetainedRequests {
    pub by_key: OrdMap<u128, AcceptedRequest>,
    by_age: KeysByAge,
    by_owner: OrdMap<u64, KeysByAge>,
    /// Each owner's number of keys, and the owner.
    owners_by_count: OrdSet<(usize, u64)>,
}

impl RetainedRequests {
    pub fn insert(&mut self, request: AcceptedRequest) {
        let key = request.idempotency.key;
        self.remove(key);
        self.by_key.insert(key, request);
        self.by_age.insert((request.unix_time_ms, key));
        self.update_owner(request.owner, |keys| keys.insert((request.unix_time_ms, key)));
    }

    fn remove(&mut self, key: u128) {
        let Some(request) = self.by_key.remove(&key) else { return };
        self.by_age.remove(&(request.unix_time_ms, key));
        self.update_owner(request.owner, |keys| keys.remove(&(request.unix_time_ms, key)));
    }

    fn update_owner<T>(&mut self, owner: u64, update: impl FnOnce(&mut KeysByAge) -> T) {
        let mut keys = self.by_owner.remove(&owner).unwrap_or_default();
        self.owners_by_count.remove(&(keys.len(), owner));
        update(&mut keys);
        if !keys.is_empty() {
            self.owners_by_count.insert((keys.len(), owner));
            self.by_owner.insert(owner, keys);
        }
    }

    /// Adds `request` unless it has expired. Beyond `limit`, the owner with the most keys loses its oldest.
    fn retain(&mut self, request: AcceptedRequest, now_unix_time_ms: u64, limit: usize) {
        let is_expired = |unix_time_ms| now_unix_time_ms.saturating_sub(unix_time_ms) > RETENTION_MS;
        // Two for each addition empty the table without ever stalling the apply path.
        for _ in 0..2 {
            if let Some(&(_, key)) = self.by_age.get_min().filter(|(unix_time_ms, _)| is_expired(*unix_time_ms)) {
                self.remove(key);
            }
        }
        if !is_expired(request.unix_time_ms) {
            self.insert(request);
        }
        if self.by_key.len() > limit
            && let Some((_, owner)) = self.owners_by_count.get_max()
            && let Some(&(_, key)) = self.by_owner[owner].get_min()
        {
            self.remove(key);
        }
    }
}

impl State {
    /// Returns the result of repeating an accepted request, or `None` if no request with its key is remembered.
    pub fn find_repeated_result(&self, idempotency: Idempotency) -> Option<Result<Outcome, Refusal>> {
        self.find_outcome(idempotency.key).map(|accepted| check_fingerprint(accepted, idempotency))
    }

    pub fn is_request_accepted(&self, key: u128) -> bool {
        self.find_outcome(key).is_some()
    }

    fn find_outcome(&self, key: u128) -> Option<(u64, Outcome)> {
        let find_retained = || self.retained_requests.by_key.get(&key);
        let recent = self.indexes.outcomes.get(&key).copied();
        recent.or_else(|| find_retained().map(|request| (request.idempotency.fingerprint, request.outcome)))
    }

    pub(super) fn apply_once(&mut self, term: Term, request: Request) -> Result<Outcome, Refusal> {
        if let Some(idempotency) = request.idempotency
            && let Some(&accepted) = self.indexes.outcomes.get(&idempotency.key)
        {
            return check_fingerprint(accepted, idempotency);
        }
        if request.predecessor.is_some_and(|key| !self.indexes.outcomes.contains_key(&key)) {
            return Err(Refusal::PredecessorMissing);
        }
        let Some(idempotency) = request.idempotency else { return self.execute(term, request) };
        let author = request.author.clone();
        let outcome = self.execute(term, request)?;
        let accepted = AcceptedRequest::new(idempotency, outcome, author.as_ref());
        self.indexes.outcomes.insert(idempotency.key, (idempotency.fingerprint, outcome));
        self.tables.recent_requests.push_back(accepted);
        if self.tables.recent_requests.len() > IDEMPOTENCY_KEY_LIMIT
            && let Some(oldest) = self.tables.recent_requests.pop_front()
        {
            self.indexes.outcomes.remove(&oldest.idempotency.key);
            self.tables.retained_requests.retain(oldest, accepted.unix_time_ms, IDEMPOTENCY_KEY_LIMIT);
        }
        Ok(outcome)
    }
}

fn check_fingerprint((fingerprint, outcome): (u64, Outcome), repeat: Idempotency) -> Result<Outcome, Refusal> {
    (fingerprint == repeat.fingerprint).then_some(outcome).ok_or(Refusal::IdempotencyKeyReused)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 10;

    fn retain_keys(retained: &mut RetainedRequests, owner: u64, keys: std::ops::Range<u128>, unix_time_ms: u64) {
        for key in keys {
            let (idempotency, outcome) = (Idempotency { key, fingerprint: 0 }, Outcome { revision: 1, epoch: None });
            retained.retain(AcceptedRequest { idempotency, outcome, owner, unix_time_ms }, unix_time_ms, LIMIT);
        }
    }

    fn list_keys(retained: &RetainedRequests) -> Vec<u128> {
        retained.by_key.keys().copied().collect()
    }

    #[test]
    fn a_full_table_evicts_the_oldest_key_of_the_largest_owner() {
        let mut retained = RetainedRequests::default();
        retain_keys(&mut retained, 1, 0..3, 1);
        retain_keys(&mut retained, 2, 100..200, 2);
        retain_keys(&mut retained, 1, 3..4, 3);
        assert_eq!(list_keys(&retained), [0, 1, 2, 3, 194, 195, 196, 197, 198, 199]);
    }

    #[test]
    fn expired_keys_are_removed_first_and_leave_no_owner_behind() {
        let mut retained = RetainedRequests::default();
        (0..LIMIT as u64).for_each(|owner| retain_keys(&mut retained, owner, owner.into()..u128::from(owner) + 1, 1));
        retain_keys(&mut retained, 20, 100..105, RETENTION_MS + 2);
        assert_eq!(list_keys(&retained), [100, 101, 102, 103, 104]);
        assert_eq!((retained.by_age.len(), retained.by_owner.len(), retained.owners_by_count.len()), (5, 1, 1));
    }
}
