//! Knows the keys of the rule bodies that the [policy cache](super::policies) asks for, and passes it the answers.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::Id;

use super::RuleIndex;
use super::body_requests::BodyRequests;
use super::policies::PolicyCache;
use crate::messages::{Body, BodyKey};
use crate::timing::PREPARATION_TIMEOUT;
use crate::{HistoryId, Revision, Time};

#[derive(Clone, Debug)]
struct Preparation {
    /// Of the effect that asked for it.
    revision: Revision,
    key: BodyKey,
    expires_at: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fetches {
    /// The key of each policy's announced version.
    keys: BTreeMap<Id, BodyKey>,
    preparations: Vec<Preparation>,
    pub requests: BodyRequests,
}

impl Fetches {
    pub fn list_keys(&self) -> impl Iterator<Item = &BodyKey> {
        self.keys.values()
    }

    pub fn record_key(&mut self, key: &BodyKey) {
        self.keys.insert(key.policy.clone(), key.clone());
    }

    pub fn retain_policies(&mut self, ids: &BTreeSet<&Id>) {
        self.keys.retain(|id, _| ids.contains(id));
        self.requests.retain_requests(|fetch| fetch.is_prepared || ids.contains(&fetch.key.policy));
    }

    pub fn prepare_bodies<I: RuleIndex>(
        &mut self,
        cache: &mut PolicyCache<I>,
        revision: Revision,
        keys: &[BodyKey],
        now: Time,
    ) {
        for key in keys {
            if cache.get_current(&key.policy).0 != key.revision && cache.prepare(&key.policy, key.revision) {
                self.preparations.push(Preparation {
                    revision,
                    key: key.clone(),
                    expires_at: now + 2 * PREPARATION_TIMEOUT,
                });
            }
        }
    }

    /// Returns whether the body was being prepared.
    pub fn consume_preparation(&mut self, policy: &Id, key: Revision) -> bool {
        let is_match = |other: &BodyKey| other.policy == *policy && other.revision == key;
        self.requests.promote_requests(is_match);
        self.preparations.extract_if(.., |other| is_match(&other.key)).count() > 0
    }

    /// Returns the revisions of the preparations that are still being fetched or indexed.
    pub fn list_unfinished_preparations<I: RuleIndex>(&self, cache: &PolicyCache<I>) -> Vec<Revision> {
        let unfinished =
            self.preparations.iter().filter(|other| cache.is_preparing(&other.key.policy, other.key.revision));
        let mut revisions: Vec<_> = unfinished.map(|preparation| preparation.revision).collect();
        revisions.dedup();
        revisions
    }

    /// Starts fetching the announced version of `policy`, or its prepared body with `prepared_key`.
    pub fn add_fetch(&mut self, policy: &Id, prepared_key: Option<Revision>) {
        let key = match prepared_key {
            Some(revision) => (self.preparations.iter().map(|preparation| &preparation.key))
                .find(|key| key.policy == *policy && key.revision == revision),
            None => self.keys.get(policy),
        };
        if let Some(key) = key {
            self.requests.add_request(key.clone(), prepared_key.is_some());
        }
    }

    pub fn handle_body<I: RuleIndex>(
        &mut self,
        cache: &mut PolicyCache<I>,
        history: HistoryId,
        Body { key, rules }: Body,
    ) {
        for fetch in self.requests.take_answered(&key, rules.is_some()) {
            match (rules.clone(), fetch.is_prepared) {
                (Some((revision, rules)), false) => cache.handle_fetched(history, &key.policy, revision, rules),
                (Some((revision, rules)), true) if revision == key.revision => {
                    cache.handle_prepared_fetched(history, &key.policy, revision, rules);
                }
                (_, true) => {
                    self.consume_preparation(&key.policy, key.revision);
                    cache.discard_prepared(&key.policy, key.revision);
                }
                // The relay reaches no store node, or the version is no longer retained and a later one is announced.
                (None, false) => {
                    if let Some(newest_key) = self.keys.get(&key.policy) {
                        self.requests.repeat_request(fetch, newest_key);
                    }
                }
            }
        }
    }

    pub fn expire_preparations<I: RuleIndex>(&mut self, cache: &mut PolicyCache<I>, now: Time) {
        for Preparation { key, .. } in self.preparations.extract_if(.., |preparation| now >= preparation.expires_at) {
            cache.discard_prepared(&key.policy, key.revision);
            self.requests.retain_requests(|fetch| !fetch.is_prepared || fetch.key != key);
        }
    }
}
