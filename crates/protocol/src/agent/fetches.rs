//! Obtains the rule bodies that the [policy cache](super::policies) asks for, through whichever relay answers.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::Id;

use super::policies::PolicyCache;
use super::uplinks::Uplinks;
use super::{AgentAction, RuleIndex};
use crate::messages::{AgentToRelay, Body, BodyKey};
use crate::timing::{FETCH_CHECK_INTERVAL, PREPARATION_TIMEOUT};
use crate::{HistoryId, LinkId, Revision, Time};

/// A relay that answers pings is replaced at every check of this number, or asked again for a prepared body.
const CHECKS_PER_ATTEMPT: u32 = 5;

#[derive(Clone, Debug)]
struct Fetch {
    key: BodyKey,
    is_prepared: bool,
    /// No gate waits for it yet.
    is_background: bool,
    /// The link that was asked last.
    link: Option<LinkId>,
    check_at: Time,
    check_count: u32,
}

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
    in_flight: Vec<Fetch>,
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
        self.in_flight.retain(|fetch| fetch.is_prepared || ids.contains(&fetch.key.policy));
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
        for fetch in self.in_flight.iter_mut().filter(|fetch| fetch.is_background && is_match(&fetch.key)) {
            // The next check pings the relay that has the fetch.
            *fetch = Fetch { is_background: false, check_at: Time::ZERO, check_count: 1, ..fetch.clone() };
        }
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
        let is_prepared = prepared_key.is_some();
        self.in_flight.extend(key.cloned().map(|key| Fetch {
            key,
            is_prepared,
            is_background: is_prepared,
            link: None,
            check_at: Time::ZERO,
            check_count: 0,
        }));
    }

    pub fn handle_body<I: RuleIndex>(
        &mut self,
        cache: &mut PolicyCache<I>,
        history: HistoryId,
        Body { key, rules }: Body,
    ) {
        let answered: Vec<_> = self.in_flight.extract_if(.., |fetch| fetch.key == key).collect();
        for fetch in answered {
            match (rules.clone(), fetch.is_prepared) {
                (Some((revision, rules)), false) => cache.handle_fetched(history, &key.policy, revision, rules),
                (Some((revision, rules)), true) if revision == key.revision => {
                    cache.handle_prepared_fetched(history, &key.policy, revision, rules);
                }
                (_, true) => {
                    self.consume_preparation(&key.policy, key.revision);
                    cache.discard_prepared(&key.policy, key.revision);
                }
                // The version is no longer retained, so a later one has been announced, or soon will be.
                (None, false) => self.in_flight.extend(self.keys.get(&key.policy).map(|newest| match *newest == key {
                    true => Fetch { link: None, ..fetch },
                    false => Fetch { key: newest.clone(), link: None, check_at: Time::ZERO, ..fetch },
                })),
            }
        }
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        for fetch in self.in_flight.iter_mut().filter(|fetch| fetch.link == Some(link)) {
            fetch.link = None;
            fetch.check_at = Time::ZERO;
        }
    }

    /// Returns whether a gate may be waiting for a body.
    pub fn has_foreground_fetch(&self) -> bool {
        self.in_flight.iter().any(|fetch| !fetch.is_background)
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.in_flight.iter().map(|fetch| fetch.check_at).min()
    }

    pub fn expire_preparations<I: RuleIndex>(&mut self, cache: &mut PolicyCache<I>, now: Time) {
        for Preparation { key, .. } in self.preparations.extract_if(.., |preparation| now >= preparation.expires_at) {
            cache.discard_prepared(&key.policy, key.revision);
            self.in_flight.retain(|fetch| !fetch.is_prepared || fetch.key != key);
        }
    }

    /// Sends the new fetches, and repeats those whose relay has stalled. A relay that answers pings is only busy, and
    /// asking another one would double the load that slows it.
    pub fn send_fetches<I>(&mut self, uplinks: &mut Uplinks, now: Time, actions: &mut impl Extend<AgentAction<I>>) {
        for fetch in self.in_flight.iter_mut().filter(|fetch| now >= fetch.check_at) {
            let is_attempt_due = fetch.check_count.is_multiple_of(CHECKS_PER_ATTEMPT);
            // A prepared body is large and goes to many hosts, and only its author waits for it.
            let doubling_count =
                if fetch.is_background { CHECKS_PER_ATTEMPT } else { fetch.check_count % CHECKS_PER_ATTEMPT };
            fetch.check_at = now + FETCH_CHECK_INTERVAL * (1 << doubling_count);
            fetch.check_count += 1;
            let stalled_link = fetch.link.filter(|&link| uplinks.is_stalled(link, now));
            match fetch.link.filter(|_| !is_attempt_due && stalled_link.is_none()) {
                Some(link) => actions.extend(uplinks.start_ping(link, now)),
                None => {
                    // A relay that is cut off from the store nodes answers pings too.
                    let avoided_link = if fetch.is_background { stalled_link } else { fetch.link };
                    fetch.link = uplinks.choose_fetch_link(avoided_link, now);
                    actions
                        .extend(fetch.link.map(|link| AgentAction::Send(link, AgentToRelay::Fetch(fetch.key.clone()))));
                }
            }
        }
    }

    /// Call this when a link has become usable.
    pub fn resume_fetches(&mut self) {
        self.in_flight
            .iter_mut()
            .filter(|fetch| fetch.link.is_none() || !fetch.is_background)
            .for_each(|fetch| fetch.check_at = Time::ZERO);
    }
}
