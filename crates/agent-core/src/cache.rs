//! The host's policies, address sets and groups: one copy of the content and one index for each, however many VMs use it.

mod edits;
mod prepared;
mod queues;
mod records;
mod tasks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_protocol::revocations::VersionedRecord;

use self::edits::RunningEditJob;
pub use self::edits::{EditJob, EditResult};
use epochwall_protocol::content::{Content, Delta, DependencyId, Difference, Edit};
use epochwall_protocol::{HistoryId, Revision};

use self::prepared::PreparedBody;
use self::queues::{TaskKind, TaskQueue};
pub use self::records::RecordedIndex;
use self::tasks::{Build, OutdatedIndex};
use super::RuleIndex;
use super::builds::{Scheduler, Task};
use super::lookup_map::LookupMap;

/// Beyond this many edits that lack their base, the body is fetched again instead.
const BUFFERED_EDIT_LIMIT: usize = 1024;
/// Deferred edits, and a rebuild that they ask for, wait for the agent's timer until their [`estimate_patch_cost`] is this
/// high. Every host that has a policy needs its rebuild after the same edit, and the timers spread that work over a
/// renewal interval.
const DEFERRED_COST_LIMIT: usize = 512;
/// What an edit costs beside its rules, in rules.
const EDIT_OVERHEAD_RULES: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct DependencyUpdate {
    pub id: DependencyId,
    pub version: Revision,
    /// The edits since the version that was last announced. Empty if the whole body must be fetched.
    pub edits: Vec<Arc<Edit<Delta>>>,
}

/// What a gate searches. An address set needs no build.
#[derive(Clone, Debug)]
pub enum Index<I> {
    Rules(I),
    Addresses(AddressSet),
}

impl<I: RuleIndex> Index<I> {
    /// Returns `None` if `content` needs a build.
    fn from_content(content: &Content) -> Option<Self> {
        let Content::Addresses(addresses) = content else { return None };
        Some(Self::Addresses(addresses.with_host_tables()))
    }

    fn apply_delta(&self, delta: &Delta) -> Option<Self> {
        match (self, delta) {
            (Self::Rules(index), Delta::Rules(delta)) => index.apply_delta(delta).map(Self::Rules),
            (Self::Addresses(addresses), Delta::Addresses(delta)) => {
                Some(Self::Addresses(addresses.apply_delta(delta)))
            }
            _ => None,
        }
    }

    fn needs_rebuild(&self) -> bool {
        matches!(self, Self::Rules(index) if index.needs_rebuild())
    }
}

#[derive(Clone, Debug)]
struct CachedDependency<I> {
    /// The version in the agent's view.
    announced: Revision,
    content: Option<(Revision, Content)>,
    /// Announced edits that are not in `content`: they wait for their base version, or only the index needed them so far.
    edits: VecDeque<Arc<Edit<Delta>>>,
    index: Option<(Revision, Index<I>)>,
    record: VersionedRecord,
    /// Edits have degraded the index since it was built.
    needs_rebuild: bool,
    /// It is replaced faster than it can be fetched and indexed.
    is_contended: bool,
    /// The result of a build that `content` has moved on from. The next build starts from it.
    outdated_index: Option<OutdatedIndex<I>>,
    /// The number of the latest build or edit job.
    last_build: u64,
    /// Builds up to this number started from rules that were discarded since.
    last_discarded_build: u64,
}

#[derive(Clone, Debug)]
pub(super) struct DependencyCache<I> {
    history: HistoryId,
    entries: LookupMap<DependencyId, CachedDependency<I>>,
    /// By id and key.
    prepared: BTreeMap<(DependencyId, Revision), PreparedBody<I>>,
    /// The fetches in flight, each with the version that a prepared body has been announced as.
    fetches: Vec<(Task, Option<Revision>)>,
    /// The builds in flight.
    builds: BTreeMap<u64, Build>,
    edit_jobs: BTreeMap<u64, RunningEditJob>,
    /// In the order of [`TaskKind::ALL`].
    task_queues: [TaskQueue; TaskKind::ALL.len()],
    edit_scheduler: Scheduler,
    fetch_scheduler: Scheduler,
    build_scheduler: Scheduler,
    next_build: u64,
    /// A fetch or a build may have become necessary or possible.
    has_work: bool,
    /// The entries whose index is ahead of their content. Copying rules is a seventh of the cost of an update, and no
    /// change waits for it.
    deferred_ids: Vec<DependencyId>,
}

impl<I> Default for DependencyCache<I> {
    fn default() -> Self {
        Self {
            history: 0,
            entries: LookupMap::default(),
            prepared: BTreeMap::new(),
            fetches: Vec::new(),
            builds: BTreeMap::new(),
            edit_jobs: BTreeMap::new(),
            task_queues: Default::default(),
            edit_scheduler: Scheduler::default(),
            fetch_scheduler: Scheduler::default(),
            build_scheduler: Scheduler::default(),
            next_build: 0,
            has_work: false,
            deferred_ids: Vec::new(),
        }
    }
}

impl<I: RuleIndex> DependencyCache<I> {
    /// A version identifies content only within one history.
    pub fn enter_history(&mut self, history: HistoryId) {
        if std::mem::replace(&mut self.history, history) != history {
            self.entries.clear();
            self.prepared.clear();
            self.edit_jobs.clear();
            self.fetches.clear();
            self.builds.values_mut().for_each(Build::abandon);
        }
    }

    pub fn list_announced_versions(&self) -> Vec<(DependencyId, Revision)> {
        self.entries.iter().map(|(id, entry)| (id.clone(), entry.announced)).collect()
    }

    pub fn list_contents(&self) -> Vec<(DependencyId, Revision, Content)> {
        let copy_content = |(id, entry): (&DependencyId, &CachedDependency<I>)| {
            entry.derive_content().map(|(version, content)| (id.clone(), version, content))
        };
        self.entries.iter().filter_map(copy_content).collect()
    }

    pub fn get_content(&self, id: &DependencyId) -> Option<Content> {
        self.entries.get(id)?.derive_content().map(|(_, content)| content)
    }

    /// Returns the announced version, and its index if that exists.
    pub fn get_current(&self, id: &DependencyId) -> (Revision, Option<Index<I>>) {
        let Some(entry) = self.entries.get(id) else { return (Revision::ZERO, None) };
        (entry.announced, entry.get_current_index())
    }

    /// Returns the newest index with its version, which need not be the announced one.
    pub fn get_index(&self, id: &DependencyId) -> Option<(Revision, Index<I>)> {
        self.entries.get(id)?.index.clone()
    }

    /// Returns whether every announced version is indexed.
    pub fn are_all_current(&self) -> bool {
        self.entries.are_all(CachedDependency::is_current)
    }

    /// An entry is removed with the last view that has its dependency.
    pub fn has_entry(&self, id: &DependencyId) -> bool {
        self.entries.get(id).is_some()
    }

    pub fn is_contended(&self, id: &DependencyId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.is_contended)
    }

    /// Prepared bodies stay.
    pub fn remove_dependencies(&mut self, ids: &BTreeSet<DependencyId>) {
        ids.iter().for_each(|id| drop(self.entries.remove(id)));
        self.fetches.retain(|(task, version)| !ids.contains(&task.id) || (task.key.is_some() && version.is_none()));
        self.has_work = true;
    }

    /// A new session gets no answer to the fetches of the previous one.
    pub fn forget_fetches(&mut self) {
        self.fetches.clear();
    }

    /// Returns whether the announced version is indexed.
    pub fn announce_version(&mut self, update: &DependencyUpdate) -> bool {
        let entry = self.entries.entry(update.id.clone()).or_insert_with(|| CachedDependency {
            announced: Revision::ZERO,
            content: None,
            edits: VecDeque::new(),
            index: None,
            record: VersionedRecord::default(),
            needs_rebuild: false,
            is_contended: false,
            outdated_index: None,
            last_build: 0,
            last_discarded_build: 0,
        });
        let previous_version = std::mem::replace(&mut entry.announced, update.version);
        if (update.edits.is_empty() && previous_version != update.version) || entry.edits.len() > BUFFERED_EDIT_LIMIT {
            entry.apply_edits();
            entry.edits.clear();
            self.has_work = true;
        }
        for edit in &update.edits {
            entry.patch_index(edit);
            entry.record_edit(&update.id, edit);
        }
        self.builds.values_mut().for_each(|build| build.record_edits(update));
        if entry.edits.is_empty() {
            self.deferred_ids.push(update.id.clone());
        }
        entry.edits.extend(update.edits.iter().cloned());
        entry.is_contended &= !entry.is_current();
        self.has_work |= !entry.is_current() || estimate_patch_cost(&entry.edits) >= DEFERRED_COST_LIMIT;
        let is_current = entry.is_current();
        self.queue_tasks(&update.id);
        is_current
    }

    /// Brings the contents up to date with the indexes, unless that needs a job. Call this before a fetch or a build is decided.
    pub fn apply_deferred_edits(&mut self) {
        for id in std::mem::take(&mut self.deferred_ids) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            entry.apply_edits();
            self.has_work |= entry.content.is_none() || entry.needs_rebuild || entry.needs_edit_job();
            self.queue_tasks(&id);
        }
    }

    pub fn handle_fetched(&mut self, history: HistoryId, id: &DependencyId, version: Revision, content: Content) {
        let Some(entry) = self.entries.get_mut(id).filter(|_| history == self.history) else { return };
        self.fetches.retain(|(task, _)| task.id != *id || task.key.is_some());
        self.has_work = true;
        entry.replace_content(id, version, content);
        self.queue_tasks(id);
    }

    pub fn take_has_work(&mut self) -> bool {
        if self.has_work {
            self.apply_deferred_edits();
        }
        std::mem::take(&mut self.has_work)
    }
}

impl<I: RuleIndex> CachedDependency<I> {
    fn get_content_version(&self) -> Revision {
        self.content.as_ref().map_or(Revision::ZERO, |(version, _)| *version)
    }

    fn count_items(&self) -> usize {
        self.content.as_ref().map_or(0, |(_, content)| content.count_items())
    }

    /// Does nothing unless `version` is newer.
    fn replace_content(&mut self, id: &DependencyId, version: Revision, content: Content) {
        self.adopt_record(id, VersionedRecord::from_unknown_version(version));
        self.adopt_indexed_addresses();
        if self.get_content_version() < version {
            self.content = Some((version, content));
            self.apply_edits();
            self.is_contended |= self.get_reachable_version() < self.announced;
            if let Some((version, content)) = &self.content
                && let Some(index) = Index::from_content(content)
            {
                self.index = Some((*version, index));
                self.is_contended = *version < self.announced;
            }
        }
    }

    fn get_index_version(&self) -> Revision {
        self.index.as_ref().map_or(Revision::ZERO, |(version, _)| *version)
    }

    fn get_current_index(&self) -> Option<Index<I>> {
        self.index.as_ref().filter(|(version, _)| *version == self.announced).map(|(_, index)| index.clone())
    }

    fn is_current(&self) -> bool {
        self.get_index_version() == self.announced
    }

    fn patch_index(&mut self, edit: &Edit<Delta>) {
        let index = self.index.as_ref().filter(|(indexed, _)| *indexed == edit.base);
        if let Some(patched) = index.and_then(|(_, index)| index.apply_delta(&edit.delta)) {
            self.needs_rebuild = patched.needs_rebuild();
            self.index = Some((edit.version, patched));
        }
    }
}

/// The unit is the time to patch one rule.
fn estimate_patch_cost<'a>(edits: impl IntoIterator<Item = &'a Arc<Edit<Delta>>>) -> usize {
    edits.into_iter().map(|edit| EDIT_OVERHEAD_RULES + edit.delta.count_edits()).sum()
}
