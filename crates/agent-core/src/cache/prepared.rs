//! Bodies that are fetched and indexed before their write is committed. They decide no packet until announced.

use epochwall_protocol::content::{Content, DependencyId};
use epochwall_protocol::revocations::VersionedRecord;
use epochwall_protocol::{HistoryId, Revision};

use super::tasks::{Build, BuildTarget};
use super::{DependencyCache, DependencyUpdate, Index};
use crate::builds::Task;
use crate::{BuildPriority, RuleIndex};

const MAX_BODIES: usize = 256;
const MAX_BODIES_PER_OWNER: usize = 32;
/// No fetch starts while the prepared bodies have this size.
const MAX_BYTES: usize = 192 << 20;
const MAX_BYTES_PER_OWNER: usize = 64 << 20;

#[derive(Clone, Debug)]
pub(super) struct PreparedBody<I> {
    pub content: Option<Content>,
    pub index: Option<Index<I>>,
    /// An upload has none.
    pub record: Option<VersionedRecord>,
}

impl<I: RuleIndex> DependencyCache<I> {
    /// Asks for the body to be fetched and indexed. Returns `false`, and does nothing, if too many bodies are prepared.
    pub fn prepare(&mut self, id: &DependencyId, key: Revision) -> bool {
        let entry = (id.clone(), key);
        if self.prepared.contains_key(&entry) {
            return true;
        }
        if self.prepared.len() >= MAX_BODIES || self.list_owner_bodies(id).count() >= MAX_BODIES_PER_OWNER {
            return false;
        }
        self.prepared.insert(entry, PreparedBody { content: None, index: None, record: None });
        self.has_work = true;
        true
    }

    /// Returns the version of [`Self::get_content`].
    pub fn get_content_version(&self, id: &DependencyId) -> Revision {
        self.entries.get(id).map_or(Revision::ZERO, |entry| entry.get_reachable_version())
    }

    /// Whether the body is on its way to being indexed. One that has no room is not, because only a commit makes room.
    pub fn is_preparing(&self, id: &DependencyId, key: Revision) -> bool {
        self.prepared.get(&(id.clone(), key)).is_some_and(|body| {
            body.index.is_none() && (body.content.is_some() || self.is_fetching(id, key) || self.has_room(id))
        })
    }

    /// Also ends the wait for the body's fetch. If the body has been announced, that version is fetched instead.
    pub fn discard_prepared(&mut self, id: &DependencyId, key: Revision) {
        self.prepared.remove(&(id.clone(), key));
        self.remove_prepared_fetch(id, key);
        self.builds.values_mut().filter(|build| is_build_of(build, id, key)).for_each(Build::abandon);
        self.has_work = true;
    }

    /// Takes the answer to a fetch that has a key, whether or not the body has been announced since.
    pub fn handle_prepared_fetched(&mut self, history: HistoryId, id: &DependencyId, key: Revision, content: Content) {
        if history != self.history {
            return;
        }
        self.has_work = true;
        if let Some((version, cached)) = self.remove_prepared_fetch(id, key).zip(self.entries.get_mut(id)) {
            cached.replace_content(id, version, content);
            self.queue_tasks(id);
        } else if let Some(body) = self.prepared.get_mut(&(id.clone(), key)) {
            body.index = body.index.take().or_else(|| Index::from_content(&content));
            body.content.get_or_insert(content);
        }
    }

    /// Call this before [`Self::handle_prepared_fetched`].
    pub fn adopt_prepared_record(&mut self, id: &DependencyId, key: Revision, record: Option<VersionedRecord>) {
        match self.prepared.get_mut(&(id.clone(), key)) {
            Some(body) => body.record = record,
            None => self.adopt_record(id, record),
        }
    }

    /// Like [`Self::announce_version`], for a `version` that has the content of the prepared body. Its fetch, build or index
    /// passes to that version. If the body is unknown, the version is fetched.
    pub fn announce_prepared(
        &mut self,
        id: &DependencyId,
        version: Revision,
        key: Revision,
        record: Option<VersionedRecord>,
    ) -> bool {
        let mut body = self.prepared.remove(&(id.clone(), key));
        self.has_work = true;
        if self.announce_version(&DependencyUpdate { id: id.clone(), version, edits: Vec::new() }) {
            self.remove_prepared_fetch(id, key);
            return true;
        }
        let cached = self.entries.get_mut(id).expect("an announced policy is cached");
        let records = [record, body.as_mut().and_then(|body| body.record.take())];
        records.into_iter().flatten().for_each(|record| cached.adopt_record(id, record));
        let Some(PreparedBody { content: Some(content), index, .. }) = body else {
            let fetch = self.fetches.iter_mut().find(|(task, _)| task.id == *id && task.key == Some(key));
            if let Some((_, announced)) = fetch {
                *announced = Some(version);
            }
            return false;
        };
        cached.replace_content(id, version, content);
        if let Some(index) = index.filter(|_| cached.get_index_version() < version) {
            cached.index = Some((version, index));
            cached.outdated_index = None;
            cached.needs_rebuild = false;
            cached.is_contended = false;
        } else if let Some(build) = self.builds.values_mut().find(|build| is_build_of(build, id, key)) {
            build.target = BuildTarget::Version(version);
        }
        let is_current = cached.is_current();
        self.queue_tasks(id);
        is_current
    }

    /// Returns the version that the body has been announced as.
    fn remove_prepared_fetch(&mut self, id: &DependencyId, key: Revision) -> Option<Revision> {
        let index = self.fetches.iter().position(|(task, _)| task.id == *id && task.key == Some(key))?;
        self.fetches.remove(index).1
    }
}

impl<I: RuleIndex> DependencyCache<I> {
    /// The size of a body is unknown until it arrives, so each counts as large.
    pub(super) fn list_prepared_fetches(&self) -> impl Iterator<Item = Task> {
        let missing = (self.prepared.iter())
            .filter(|((id, key), body)| body.content.is_none() && !self.is_fetching(id, *key) && self.has_room(id));
        missing.map(|((id, key), _)| create_task(id, *key, epochwall_policy::MAX_RULES_PER_POLICY))
    }

    pub(super) fn list_prepared_builds(&self) -> impl Iterator<Item = Task> {
        self.prepared.iter().filter_map(|((id, key), body)| {
            let content = body.content.as_ref().filter(|_| body.index.is_none())?;
            let is_running = self.builds.values().any(|build| is_build_of(build, id, *key));
            (!is_running).then(|| create_task(id, *key, content.count_items()))
        })
    }

    fn is_fetching(&self, id: &DependencyId, key: Revision) -> bool {
        self.fetches.iter().any(|(task, _)| task.id == *id && task.key == Some(key))
    }

    fn has_room(&self, id: &DependencyId) -> bool {
        count_bytes(self.prepared.values()) < MAX_BYTES && count_bytes(self.list_owner_bodies(id)) < MAX_BYTES_PER_OWNER
    }

    /// Returns the bodies of all dependencies that have the same owner as `id`.
    fn list_owner_bodies(&self, id: &DependencyId) -> impl Iterator<Item = &PreparedBody<I>> {
        let owner = id.get_owner();
        self.prepared.iter().filter(move |((other, _), _)| other.get_owner() == owner).map(|(_, body)| body)
    }
}

fn is_build_of(build: &Build, id: &DependencyId, key: Revision) -> bool {
    build.target == BuildTarget::Prepared(key) && build.task.id == *id
}

/// An owner's bodies start in the order of their keys.
fn create_task(id: &DependencyId, key: Revision, item_count: usize) -> Task {
    Task { id: id.clone(), key: Some(key), priority: BuildPriority::Preparation, item_count, turn: key.0 }
}

fn count_bytes<'a, I: 'a>(bodies: impl Iterator<Item = &'a PreparedBody<I>>) -> usize {
    bodies.filter_map(|body| body.content.as_ref()).map(Content::get_size_bytes).sum()
}
