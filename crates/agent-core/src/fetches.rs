//! Knows the keys of the bodies that the [dependency cache](super::cache) asks for, and passes it the answers.

use std::collections::BTreeSet;

use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{Body, BodyKey};
use epochwall_protocol::timing::PREPARATION_TIMEOUT;
use epochwall_protocol::{HistoryId, Revision, Time};

use super::RuleIndex;
use super::body_requests::BodyRequests;
use super::cache::DependencyCache;
use super::deltas::{DeltaBase, MIN_DELTA_BASE_ITEMS};
use super::lookup_map::LookupMap;

#[derive(Clone, Debug)]
struct Preparation {
    /// Of the effect that asked for it.
    revision: Revision,
    key: BodyKey,
    expires_at: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fetches {
    /// The key of each dependency's announced version.
    keys: LookupMap<DependencyId, BodyKey>,
    /// The key of the last version whose content the host had when a later one was announced without an edit.
    base_keys: LookupMap<DependencyId, BodyKey>,
    preparations: Vec<Preparation>,
    pub requests: BodyRequests,
}

impl Fetches {
    pub fn list_keys(&self) -> impl Iterator<Item = &BodyKey> {
        self.keys.iter().map(|(_, key)| key)
    }

    pub fn list_prepared_keys(&self) -> impl Iterator<Item = (Revision, BodyKey)> {
        self.preparations.iter().map(|preparation| (preparation.revision, preparation.key.clone()))
    }

    pub fn record_key(&mut self, key: &BodyKey) {
        self.keys.insert(key.id.clone(), key.clone());
    }

    /// Call this before [`Self::record_key`] for a `new_key` that may have to be fetched.
    pub fn keep_base_key<I: RuleIndex>(&mut self, cache: &DependencyCache<I>, new_key: &BodyKey) {
        let is_base =
            |key: &&BodyKey| key.revision < new_key.revision && key.revision == cache.get_content_version(&key.id);
        if let Some(key) = self.keys.get(&new_key.id).filter(is_base) {
            self.base_keys.insert(key.id.clone(), key.clone());
        }
    }

    pub fn remove_dependencies(&mut self, ids: &BTreeSet<DependencyId>) {
        ids.iter().for_each(|id| drop((self.keys.remove(id), self.base_keys.remove(id))));
        self.requests.retain_requests(|fetch| fetch.is_prepared || !ids.contains(&fetch.key.id));
    }

    pub fn prepare_bodies<I: RuleIndex>(
        &mut self,
        cache: &mut DependencyCache<I>,
        revision: Revision,
        keys: &[BodyKey],
        now: Time,
    ) {
        for key in keys {
            if cache.get_current(&key.id).0 != key.revision && cache.prepare(&key.id, key.revision) {
                self.preparations.push(Preparation {
                    revision,
                    key: key.clone(),
                    expires_at: now + 2 * PREPARATION_TIMEOUT,
                });
            }
        }
    }

    /// Returns whether the body was being prepared.
    pub fn consume_preparation(&mut self, id: &DependencyId, key: Revision) -> bool {
        let is_match = |other: &BodyKey| other.id == *id && other.revision == key;
        self.requests.promote_requests(is_match);
        self.preparations.extract_if(.., |other| is_match(&other.key)).count() > 0
    }

    /// Returns the revisions of the preparations that are still being fetched or indexed.
    pub fn list_unfinished_preparations<I: RuleIndex>(&self, cache: &DependencyCache<I>) -> Vec<Revision> {
        let unfinished = self.preparations.iter().filter(|other| cache.is_preparing(&other.key.id, other.key.revision));
        let mut revisions: Vec<_> = unfinished.map(|preparation| preparation.revision).collect();
        revisions.dedup();
        revisions
    }

    /// Starts fetching the announced version of `id`, or its prepared body with `prepared_key`.
    pub fn add_fetch<I: RuleIndex>(
        &mut self,
        cache: &DependencyCache<I>,
        id: &DependencyId,
        prepared_key: Option<Revision>,
    ) {
        let key = match prepared_key {
            Some(revision) => (self.preparations.iter().map(|preparation| &preparation.key))
                .find(|key| key.id == *id && key.revision == revision),
            None => self.keys.get(id),
        };
        if let Some(key) = key {
            self.requests.add_request(key.clone(), self.find_delta_base(cache, key), prepared_key.is_some());
        }
    }

    fn find_delta_base<I: RuleIndex>(&self, cache: &DependencyCache<I>, key: &BodyKey) -> Option<DeltaBase> {
        let version = Some(cache.get_content_version(&key.id)).filter(|&version| version < key.revision)?;
        let mut base_keys = [&self.keys, &self.base_keys].into_iter().filter_map(|keys| keys.get(&key.id));
        let base_key = base_keys.find(|base_key| base_key.revision == version)?;
        let content = cache.get_content(&key.id).filter(|content| content.count_items() >= MIN_DELTA_BASE_ITEMS)?;
        Some(DeltaBase { key: base_key.clone(), content })
    }

    pub fn handle_body<I: RuleIndex>(
        &mut self,
        cache: &mut DependencyCache<I>,
        history: HistoryId,
        Body { key, rules: content, revocations }: Body,
    ) {
        for fetch in self.requests.take_answered(&key, content.is_some()) {
            match (content.clone(), fetch.is_prepared) {
                (Some((revision, content)), false) => {
                    cache.adopt_record(&key.id, revocations.0.clone());
                    cache.handle_fetched(history, &key.id, revision, content);
                }
                (Some((revision, content)), true) if revision == key.revision => {
                    cache.adopt_prepared_record(&key.id, revision, revocations.0.clone());
                    cache.handle_prepared_fetched(history, &key.id, revision, content);
                }
                // The store no longer retains the base, or runs release 0.3.
                (None, _) if fetch.may_have_whole_body() => self.requests.request_whole_body(fetch),
                (_, true) => {
                    self.consume_preparation(&key.id, key.revision);
                    cache.discard_prepared(&key.id, key.revision);
                }
                // The relay reaches no store node, or the version is no longer retained and a later one is announced.
                (None, false) => {
                    if let Some(newest_key) = self.keys.get(&key.id) {
                        self.requests.repeat_request(fetch, newest_key);
                    }
                }
            }
        }
    }

    pub fn expire_preparations<I: RuleIndex>(&mut self, cache: &mut DependencyCache<I>, now: Time) {
        for Preparation { key, .. } in self.preparations.extract_if(.., |preparation| now >= preparation.expires_at) {
            cache.discard_prepared(&key.id, key.revision);
            self.requests.retain_requests(|fetch| !fetch.is_prepared || fetch.key != key);
        }
    }
}
