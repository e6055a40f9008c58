//! The outcomes of recent requests, by idempotency key.
//!
//! The last [`IDEMPOTENCY_KEY_LIMIT`] outcomes decide how an entry is applied. Any caller can push others out of those,
//! so an evicted outcome is *retained* until it is [`RETENTION_MS`] old. Only the leader reads retained outcomes, before
//! it proposes a request, so replicas whose snapshots did not record them still apply every entry alike.
//! If that table is full too, only the key's [digest](super::evicted_keys) is kept.

use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::{Term, compute_digest};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::evicted_keys::{EVICTED_KEY_LIMIT, EvictedKeyIndex};
use super::key_map::KeyMap;
use super::owner_index::{Owner, OwnerIndex};
use super::refusals::{RefusalIndex, combine_digests};
use super::{State, Tables};
use crate::command::{Author, ClockReading, Idempotency, Origin, Outcome, Refusal, Request};

/// The number of recent outcomes, 27 minutes at 300 changes per second, and also of retained ones.
const IDEMPOTENCY_KEY_LIMIT: usize = 500_000;
pub(super) const RETENTION_MS: u64 = 30 * 60 * 1000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AcceptedRequest {
    pub idempotency: Idempotency,
    pub outcome: Outcome,
    /// It and the time are 0 if the author is unknown.
    pub owner: Owner,
    /// From [`LEVEL_3`] on, the time of the [request clock](super::request_clock).
    pub unix_time_ms: u64,
}

fn compute_owner(author: &Author) -> Owner {
    u64::from_le_bytes(*compute_digest(author.name.as_str().as_bytes()).first_chunk().expect("32 bytes"))
}

impl AcceptedRequest {
    pub fn get_timed_key(&self) -> TimedKey {
        (self.unix_time_ms, self.idempotency.key)
    }
}

/// A request's time and key.
type TimedKey = (u64, u128);
/// Oldest first, so that additions and removals touch only its two ends, which stay in the CPU's cache.
pub(super) type RetainedRequests = OrdMap<TimedKey, AcceptedRequest>;

#[derive(Clone, Debug, Default)]
pub(super) struct RequestIndex {
    /// The fingerprint and outcome of each recent request.
    outcomes: KeyMap<(u64, Outcome)>,
    retained_times: KeyMap<u64>,
    retained_owners: OwnerIndex<TimedKey>,
    pub refusals: RefusalIndex,
    pub evicted_keys: EvictedKeyIndex,
}

impl RequestIndex {
    pub fn build(tables: &Tables) -> Self {
        let mut index = Self {
            refusals: RefusalIndex::build(&tables.refused_requests),
            evicted_keys: EvictedKeyIndex::build(&tables.evicted_keys),
            ..Self::default()
        };
        tables.recent_requests.iter().for_each(|request| index.add_recent(request));
        tables.retained_requests.values().for_each(|request| index.add_retained(request));
        index
    }

    fn add_recent(&mut self, AcceptedRequest { idempotency, outcome, .. }: &AcceptedRequest) {
        self.outcomes.insert(idempotency.key, (idempotency.fingerprint, *outcome));
    }

    fn add_retained(&mut self, request: &AcceptedRequest) {
        self.retained_times.insert(request.idempotency.key, request.unix_time_ms);
        self.retained_owners.insert(request.owner, request.get_timed_key());
    }

    fn remove_retained(&mut self, retained: &mut RetainedRequests, key: u128) {
        let Some(unix_time_ms) = self.retained_times.remove(key) else { return };
        let request = retained.remove(&(unix_time_ms, key)).expect("retained_times indexes only retained requests");
        self.retained_owners.remove(request.owner, (unix_time_ms, key));
    }

    /// Adds `request` to `retained` unless it has expired. Beyond `limit`, the owner with the most keys loses its oldest,
    /// which is returned.
    fn retain(
        &mut self,
        retained: &mut RetainedRequests,
        request: AcceptedRequest,
        now_unix_time_ms: u64,
        limit: usize,
    ) -> Option<u128> {
        let is_expired = |unix_time_ms| now_unix_time_ms.saturating_sub(unix_time_ms) > RETENTION_MS;
        // Two for each addition empty the table without ever stalling the apply path.
        for _ in 0..2 {
            if let Some(&((_, key), _)) = retained.get_min().filter(|(_, oldest)| is_expired(oldest.unix_time_ms)) {
                self.remove_retained(retained, key);
            }
        }
        if !is_expired(request.unix_time_ms) {
            self.remove_retained(retained, request.idempotency.key);
            self.add_retained(&request);
            retained.insert(request.get_timed_key(), request);
        }
        let (_, key) = (retained.len() > limit).then(|| self.retained_owners.find_evictable_key())??;
        self.remove_retained(retained, key);
        Some(key)
    }
}

impl State {
    /// Returns the result of repeating a request, or `None` if no request with its key is remembered.
    pub fn find_repeated_result(&self, idempotency: Idempotency) -> Option<Result<Outcome, Refusal>> {
        let find_accepted = || Some(check_fingerprint(self.find_outcome(idempotency.key)?, idempotency));
        let is_evicted = |key| self.indexes.requests.evicted_keys.contains(key);
        let find_evicted = || [idempotency.key, combine_digests(idempotency)].into_iter().any(is_evicted);
        let result = self.find_refusal(idempotency).map(Err).or_else(find_accepted);
        result.or_else(|| find_evicted().then_some(Err(Refusal::ResultEvicted)))
    }

    pub fn is_request_accepted(&self, key: u128) -> bool {
        self.find_outcome(key).is_some()
    }

    /// Returns whether `author` must not write at `reading`, because its keys could be kept only by forgetting others early.
    pub fn is_out_of_keys(&self, author: &Author, reading: ClockReading) -> bool {
        self.exceeds_evicted_key_limit(author, reading, EVICTED_KEY_LIMIT)
    }

    fn exceeds_evicted_key_limit(&self, author: &Author, reading: ClockReading, limit: usize) -> bool {
        // A new leader's time counts only from its first entry on.
        if self.evicted_keys.len() < limit || !self.has_clock_reading(reading.clock_id) {
            return false;
        }
        let (index, owner) = (&self.indexes.requests, compute_owner(author));
        let is_retained_full = self.retained_requests.len() >= IDEMPOTENCY_KEY_LIMIT;
        let is_evicting = is_retained_full && index.retained_owners.is_among_largest(owner)
            || index.refusals.is_evicting(&self.refused_requests, owner);
        is_evicting
            && !self.predict_request_clock(reading).is_some_and(|now_ms| self.evicted_keys[0].is_expired(now_ms))
    }

    fn find_outcome(&self, key: u128) -> Option<(u64, Outcome)> {
        let find_retained = || self.retained_requests.get(&(*self.indexes.requests.retained_times.get(key)?, key));
        let recent = self.indexes.requests.outcomes.get(key).copied();
        recent.or_else(|| find_retained().map(|request| (request.idempotency.fingerprint, request.outcome)))
    }

    pub(super) fn apply_once(&mut self, term: Term, mut request: Request) -> Result<Outcome, Refusal> {
        let is_level_3 = self.feature_level >= LEVEL_3;
        // The API waits for the skip, but a request can outlast a recovery. It would get a lost write's revision.
        if request.author.is_some() && self.has_unique_revisions() && self.is_skip_due() {
            return Err(Refusal::SkipPending);
        }
        if let Some(refusal) = request.idempotency.and_then(|idempotency| self.find_refusal(idempotency)) {
            return Err(refusal);
        }
        if let Some(idempotency) = request.idempotency
            && let Some(&accepted) = self.indexes.requests.outcomes.get(idempotency.key)
        {
            return check_fingerprint(accepted, idempotency);
        }
        if let Some(origin) = request.origin.filter(|_| is_level_3) {
            self.check_token(&origin, request.author.as_ref())?;
            self.tables.advance_request_clock(origin.time);
        }
        if request.predecessor.is_some_and(|key| self.indexes.requests.outcomes.get(key).is_none()) {
            return Err(Refusal::PredecessorMissing);
        }
        let Some(idempotency) = request.idempotency else { return self.execute(term, request) };
        let author = request.author.clone();
        let note = request.audit.take();
        let owner = author.as_ref().map_or(0, compute_owner);
        let outcome = self.execute(term, request).inspect_err(|refusal| {
            if is_level_3 && !refusal.is_transient() {
                self.record_refusal(idempotency, refusal, owner);
            }
        })?;
        if let Some((note, author)) = note.zip(author.as_ref()).filter(|_| outcome.revision == self.revision) {
            self.record_audit_note(*note, author);
        }
        let unix_time_ms =
            if is_level_3 { self.read_request_clock() } else { author.map_or(0, |author| author.unix_time_ms) };
        let accepted = AcceptedRequest { idempotency, outcome, owner, unix_time_ms };
        self.indexes.requests.add_recent(&accepted);
        self.tables.recent_requests.push_back(accepted);
        if self.tables.recent_requests.len() > IDEMPOTENCY_KEY_LIMIT
            && let Some(oldest) = self.tables.recent_requests.pop_front()
        {
            self.indexes.requests.outcomes.remove(oldest.idempotency.key);
            let retained = &mut self.tables.retained_requests;
            let evicted = self.indexes.requests.retain(retained, oldest, unix_time_ms, IDEMPOTENCY_KEY_LIMIT);
            let evicted = evicted.filter(|_| is_level_3);
            self.indexes.requests.evicted_keys.update(&mut self.tables.evicted_keys, evicted, unix_time_ms);
        }
        Ok(outcome)
    }

    /// The API checked the token earlier, but a write can be uploaded, staged or queued for many seconds after that.
    fn check_token(&self, origin: &Origin, author: Option<&Author>) -> Result<(), Refusal> {
        let token = self.tokens.get(&origin.token_digest).ok_or(Refusal::TokenInvalid)?;
        match token.expires_unix_time_ms.zip(author) {
            Some((expiry_ms, author)) if expiry_ms <= author.unix_time_ms => Err(Refusal::TokenInvalid),
            _ => Ok(()),
        }
    }
}

fn check_fingerprint((fingerprint, outcome): (u64, Outcome), repeat: Idempotency) -> Result<Outcome, Refusal> {
    (fingerprint == repeat.fingerprint).then_some(outcome).ok_or(Refusal::IdempotencyKeyReused)
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Revision;
    use std::collections::BTreeSet;

    use super::*;
    use crate::command::Command;

    const LIMIT: usize = 10;

    #[derive(Default)]
    struct Fixture {
        index: RequestIndex,
        retained: RetainedRequests,
    }

    impl Fixture {
        fn retain_keys(&mut self, owner: u64, keys: std::ops::Range<u128>, unix_time_ms: u64) {
            for key in keys {
                let (idempotency, outcome) =
                    (Idempotency { key, fingerprint: 0 }, Outcome { revision: Revision(1), epoch: None });
                let request = AcceptedRequest { idempotency, outcome, owner, unix_time_ms };
                self.index.retain(&mut self.retained, request, unix_time_ms, LIMIT);
            }
        }

        /// Lists the keys that the index finds, after checking that the table holds no others.
        fn list_keys(&self) -> Vec<u128> {
            let keys: Vec<_> = (0..200).filter(|&key| self.index.retained_times.get(key).is_some()).collect();
            assert_eq!(BTreeSet::from_iter(&keys), self.retained.keys().map(|(_, key)| key).collect());
            assert_eq!(keys.len(), self.retained.len());
            keys
        }
    }

    #[test]
    fn a_full_table_evicts_the_oldest_key_of_the_largest_owner() {
        let mut fixture = Fixture::default();
        fixture.retain_keys(1, 0..3, 1);
        fixture.retain_keys(2, 100..200, 2);
        fixture.retain_keys(1, 2..4, 3);
        assert_eq!(fixture.list_keys(), [0, 1, 2, 3, 194, 195, 196, 197, 198, 199]);
    }

    #[test]
    fn a_busy_token_loses_results_but_no_key_and_is_refused_at_the_limit() {
        let mut state = State::from(Tables::new(1, std::time::Duration::from_secs(5)));
        let create_author = |name: &str| Author { name: name.parse().unwrap(), is_tenant: false, unix_time_ms: 0 };
        let create_reading = |clock_id, time_ms| ClockReading { clock_id, time_ms };
        let create_key = |key| Idempotency { key, fingerprint: 7 };
        let [writer, refused, quiet] = ["writer", "refused", "quiet"].map(create_author);
        let apply_requests = |state: &mut State, author: &Author, keys: std::ops::Range<u128>, command: Command| {
            for key in keys {
                let (author, idempotency) = (Some(author.clone()), Some(create_key(key)));
                let _ = state.apply(Term(1), Some(Request { author, idempotency, ..command.clone().into() }));
            }
        };
        let no_change = Command::Acknowledge { through: Revision::ZERO, except: Vec::new() };
        state.tables.advance_request_clock(create_reading(1, 0));
        apply_requests(&mut state, &writer, 0..1_000_001, no_change.clone());
        apply_requests(&mut state, &refused, 2_000_000..2_100_001, Command::Refuse(Refusal::Void.get_code()));
        let mut snapshot = Vec::new();
        state.write_snapshot(&mut snapshot).unwrap();
        let mut state = State::from(Tables::read_snapshot(&mut &snapshot[..]).unwrap());
        let find_results = |state: &State| [0, 2_000_000].map(|key| state.find_repeated_result(create_key(key)));
        assert_eq!(find_results(&state), [const { Some(Err(Refusal::ResultEvicted)) }; 2]);

        let list_refused = |reading, limit| {
            [&writer, &refused, &quiet].map(|author| state.exceeds_evicted_key_limit(author, reading, limit))
        };
        assert_eq!(list_refused(create_reading(1, RETENTION_MS), 2), [true, true, false]);
        assert_eq!(list_refused(create_reading(1, RETENTION_MS), 3), [false; 3]);
        assert_eq!(list_refused(create_reading(1, RETENTION_MS + 1), 2), [false; 3]);
        assert_eq!(list_refused(create_reading(2, 0), 2), [false; 3]);
        state.tables.advance_request_clock(create_reading(1, RETENTION_MS + 1));
        apply_requests(&mut state, &quiet, 3_000_000..3_000_001, no_change);
        assert_eq!(find_results(&state), [None, None]);
    }

    #[test]
    fn expired_keys_are_removed_first_and_leave_no_owner_behind() {
        let mut fixture = Fixture::default();
        (0..LIMIT as u64).for_each(|owner| fixture.retain_keys(owner, owner.into()..u128::from(owner) + 1, 1));
        fixture.retain_keys(20, 100..105, RETENTION_MS + 2);
        assert_eq!(fixture.list_keys(), [100, 101, 102, 103, 104]);
        assert_eq!(fixture.index.retained_owners.get_lengths(), (1, 1));
    }
}
