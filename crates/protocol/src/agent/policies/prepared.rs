//! Rule bodies that are fetched and indexed before their write is committed. They decide no packet until announced.

use epochwall_policy::{Id, RuleSet};

use super::tasks::{Build, BuildTarget};
use super::{PolicyCache, PolicyUpdate};
use crate::agent::builds::Task;
use crate::agent::{BuildPriority, RuleIndex};
use crate::state::get_policy_owner;
use crate::{HistoryId, Revision};

const MAX_BODIES: usize = 256;
const MAX_BODIES_PER_OWNER: usize = 32;
/// No fetch starts while the encoded rules of the prepared bodies have this size.
const MAX_BYTES: usize = 192 << 20;
const MAX_BYTES_PER_OWNER: usize = 64 << 20;

#[derive(Clone, Debug)]
pub(super) struct PreparedBody<I> {
    pub rules: Option<RuleSet>,
    pub index: Option<I>,
}

impl<I: RuleIndex> PolicyCache<I> {
    /// Asks for the body to be fetched and indexed. Returns `false`, and does nothing, if too many bodies are prepared.
    pub fn prepare(&mut self, policy: &Id, key: Revision) -> bool {
        let entry = (policy.clone(), key);
        if self.prepared.contains_key(&entry) {
            return true;
        }
        if self.prepared.len() >= MAX_BODIES || self.list_owner_bodies(policy).count() >= MAX_BODIES_PER_OWNER {
            return false;
        }
        self.prepared.insert(entry, PreparedBody { rules: None, index: None });
        self.has_work = true;
        true
    }

    /// Whether the body is on its way to being indexed. One that has no room is not, because only a commit makes room.
    pub fn is_preparing(&self, policy: &Id, key: Revision) -> bool {
        self.prepared.get(&(policy.clone(), key)).is_some_and(|body| {
            body.index.is_none() && (body.rules.is_some() || self.is_fetching(policy, key) || self.has_room(policy))
        })
    }

    /// Also ends the wait for the body's fetch. If the body has been announced, that version is fetched instead.
    pub fn discard_prepared(&mut self, policy: &Id, key: Revision) {
        self.prepared.remove(&(policy.clone(), key));
        self.remove_prepared_fetch(policy, key);
        self.builds.values_mut().filter(|build| is_build_of(build, policy, key)).for_each(Build::abandon);
        self.has_work = true;
    }

    /// Takes the answer to a fetch that has a key, whether or not the body has been announced since.
    pub fn handle_prepared_fetched(&mut self, history: HistoryId, policy: &Id, key: Revision, rules: RuleSet) {
        if history != self.history {
            return;
        }
        self.has_work = true;
        if let Some((version, cached)) = self.remove_prepared_fetch(policy, key).zip(self.policies.get_mut(policy)) {
            cached.replace_rules(version, rules);
        } else if let Some(body) = self.prepared.get_mut(&(policy.clone(), key)) {
            body.rules.get_or_insert(rules);
        }
    }

    /// Like [`Self::announce`], for a `version` that has the rules of the prepared body. Its fetch, build or index
    /// passes to that version. If the body is unknown, the version is fetched.
    pub fn announce_prepared(&mut self, policy: &Id, version: Revision, key: Revision) -> bool {
        let body = self.prepared.remove(&(policy.clone(), key));
        self.has_work = true;
        if self.announce(&PolicyUpdate { id: policy.clone(), version, edits: Vec::new() }) {
            self.remove_prepared_fetch(policy, key);
            return true;
        }
        let cached = self.policies.get_mut(policy).expect("an announced policy is cached");
        let Some(PreparedBody { rules: Some(rules), index }) = body else {
            let fetch = self.fetches.iter_mut().find(|(task, _)| task.policy == *policy && task.key == Some(key));
            fetch.into_iter().for_each(|(_, announced)| *announced = Some(version));
            return false;
        };
        cached.replace_rules(version, rules);
        if let Some(index) = index {
            cached.index = Some((version, index));
            cached.outdated_index = None;
            cached.needs_rebuild = false;
            cached.is_contended = false;
        } else if let Some(build) = self.builds.values_mut().find(|build| is_build_of(build, policy, key)) {
            build.target = BuildTarget::Version(version);
        }
        cached.is_current()
    }

    /// Returns the version that the body has been announced as.
    fn remove_prepared_fetch(&mut self, policy: &Id, key: Revision) -> Option<Revision> {
        let index = self.fetches.iter().position(|(task, _)| task.policy == *policy && task.key == Some(key))?;
        self.fetches.remove(index).1
    }
}

impl<I: RuleIndex> PolicyCache<I> {
    /// The size of a body is unknown until it arrives, so each counts as large.
    pub(super) fn list_prepared_fetches(&self) -> impl Iterator<Item = Task> {
        let missing = (self.prepared.iter()).filter(|((policy, key), body)| {
            body.rules.is_none() && !self.is_fetching(policy, *key) && self.has_room(policy)
        });
        missing.map(|((policy, key), _)| create_task(policy, *key, epochwall_policy::MAX_RULES_PER_POLICY))
    }

    pub(super) fn list_prepared_builds(&self) -> impl Iterator<Item = Task> {
        self.prepared.iter().filter_map(|((policy, key), body)| {
            let rules = body.rules.as_ref().filter(|_| body.index.is_none())?;
            let is_running = self.builds.values().any(|build| is_build_of(build, policy, *key));
            (!is_running).then(|| create_task(policy, *key, rules.len()))
        })
    }

    fn is_fetching(&self, policy: &Id, key: Revision) -> bool {
        self.fetches.iter().any(|(task, _)| task.policy == *policy && task.key == Some(key))
    }

    fn has_room(&self, policy: &Id) -> bool {
        count_bytes(self.prepared.values()) < MAX_BYTES
            && count_bytes(self.list_owner_bodies(policy)) < MAX_BYTES_PER_OWNER
    }

    /// Returns the bodies of all policies that have the same owner as `policy`.
    fn list_owner_bodies(&self, policy: &Id) -> impl Iterator<Item = &PreparedBody<I>> {
        let owner = get_policy_owner(policy);
        self.prepared.iter().filter(move |((other, _), _)| get_policy_owner(other) == owner).map(|(_, body)| body)
    }
}

fn is_build_of(build: &Build, policy: &Id, key: Revision) -> bool {
    build.target == BuildTarget::Prepared(key) && build.task.policy == *policy
}

/// An owner's bodies start in the order of their keys.
fn create_task(policy: &Id, key: Revision, rule_count: usize) -> Task {
    Task { policy: policy.clone(), key: Some(key), priority: BuildPriority::Preparation, rule_count, turn: key }
}

fn count_bytes<'a, I: 'a>(bodies: impl Iterator<Item = &'a PreparedBody<I>>) -> usize {
    bodies.filter_map(|body| body.rules.as_ref()).map(RuleSet::get_encoded_size).sum()
}
