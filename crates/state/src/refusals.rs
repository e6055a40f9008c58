//! The refusals of recent requests, by idempotency key. A late attempt at a refused request must not take effect.
//!
//! They have a table of their own, so that they neither evict an accepted key nor count as a predecessor. A refusal binds
//! only the request with its fingerprint: a corrected request may use the same key.

use std::collections::VecDeque;

use epochwall_protocol::Revision;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::State;
use super::key_map::KeyMap;
use super::owner_index::{Owner, OwnerIndex};
use super::requests::RETENTION_MS;
use crate::command::{Idempotency, Refusal, RefusalCode};

const REFUSAL_LIMIT: usize = 100_000;
/// The number of refusals whose message is kept besides their code.
const MESSAGE_LIMIT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedRequest {
    pub(super) idempotency: Idempotency,
    code: RefusalCode,
    owner: Owner,
    /// On the [request clock](super::request_clock).
    time_ms: u64,
}

/// Keyed by the revision of the refused entry.
pub type RefusedRequests = OrdMap<Revision, RefusedRequest>;

#[derive(Clone, Debug, Default)]
pub(super) struct RefusalIndex {
    revisions: KeyMap<Revision>,
    owners: OwnerIndex<Revision>,
    /// Oldest first. No snapshot holds these, so no entry's result may depend on them.
    messages: VecDeque<(Idempotency, Refusal)>,
}

/// Both fields are digests, so their combination is one too.
pub(super) fn combine_digests(Idempotency { key, fingerprint }: Idempotency) -> u128 {
    key ^ (u128::from(fingerprint) << 64)
}

impl RefusalIndex {
    pub fn build(table: &RefusedRequests) -> Self {
        let mut index = Self::default();
        table.iter().for_each(|(&revision, request)| index.add_request(revision, request));
        index
    }

    fn add_request(&mut self, revision: Revision, request: &RefusedRequest) {
        self.revisions.insert(combine_digests(request.idempotency), revision);
        self.owners.insert(request.owner, revision);
    }

    /// Beyond `limit`, evicts the oldest refusal if it has expired, and otherwise the oldest of the largest owner.
    /// Returns the combined digests of the latter.
    fn insert(
        &mut self,
        table: &mut RefusedRequests,
        revision: Revision,
        request: RefusedRequest,
        limit: usize,
    ) -> Option<u128> {
        let now_ms = request.time_ms;
        self.add_request(revision, &request);
        table.insert(revision, request);
        if table.len() <= limit {
            return None;
        }
        let expired = table.get_min().filter(|(_, oldest)| now_ms.saturating_sub(oldest.time_ms) > RETENTION_MS);
        let expired = expired.map(|(revision, _)| *revision);
        let revision = expired.or_else(|| self.owners.find_evictable_key()).expect("the table is not empty");
        let evicted = table.remove(&revision).expect("owners indexes only stored refusals");
        self.owners.remove(evicted.owner, revision);
        self.revisions.remove(combine_digests(evicted.idempotency));
        expired.is_none().then(|| combine_digests(evicted.idempotency))
    }

    /// Returns whether further refusals would evict those of `owner`, now or soon.
    pub fn is_evicting(&self, table: &RefusedRequests, owner: Owner) -> bool {
        table.len() >= REFUSAL_LIMIT && self.owners.is_among_largest(owner)
    }
}

impl State {
    pub(super) fn find_refusal(&self, idempotency: Idempotency) -> Option<Refusal> {
        let revision = self.indexes.requests.refusals.revisions.get(combine_digests(idempotency))?;
        Some(Refusal::Recorded(self.refused_requests[revision].code.clone()))
    }

    /// Returns the refusal of the request's first attempt with all its details, if that was recent.
    pub fn find_original_refusal(&self, idempotency: Idempotency) -> Option<&Refusal> {
        let mut messages = self.indexes.requests.refusals.messages.iter().rev();
        messages.find(|(other, _)| *other == idempotency).map(|(_, refusal)| refusal)
    }

    pub(super) fn record_refusal(&mut self, idempotency: Idempotency, refusal: &Refusal, owner: Owner) {
        let time_ms = self.read_request_clock();
        let request = RefusedRequest { idempotency, code: refusal.get_code(), owner, time_ms };
        let index = &mut self.indexes.requests.refusals;
        let evicted = index.insert(&mut self.tables.refused_requests, self.tables.revision, request, REFUSAL_LIMIT);
        self.indexes.requests.evicted_keys.update(&mut self.tables.evicted_keys, evicted, time_ms);
        if !matches!(refusal, Refusal::Recorded(_)) {
            index.messages.push_back((idempotency, refusal.clone()));
            index.messages.drain(..index.messages.len().saturating_sub(MESSAGE_LIMIT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_evicts_an_expired_refusal_or_else_one_of_the_largest_owner() {
        let (mut index, mut table) = (RefusalIndex::default(), RefusedRequests::new());
        let mut insert_refusal = |revision: Revision, owner, time_ms| {
            let idempotency = Idempotency { key: revision.0.into(), fingerprint: 0 };
            let request = RefusedRequest { idempotency, code: Refusal::Void.get_code(), owner, time_ms };
            index.insert(&mut table, revision, request, 3);
            let indexed: Vec<_> = (0..20).filter_map(|key| index.revisions.get(key).copied()).collect();
            assert!(table.keys().eq(&indexed));
            indexed
        };
        insert_refusal(Revision(1), 1, 0);
        (2..9).for_each(|revision| drop(insert_refusal(Revision(revision), 2, 1)));
        assert_eq!(insert_refusal(Revision(9), 2, RETENTION_MS), [1, 8, 9].map(Revision));
        assert_eq!(insert_refusal(Revision(10), 2, RETENTION_MS + 1), [8, 9, 10].map(Revision));
    }
}
