//! The current content of a dependency with its retained versions, and the writes that policies and address sets share.

use std::sync::Arc;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Id, RevocationRecord, RuleDelta, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::content::{DependencyId, Difference, Edit};
use epochwall_protocol::feature_level::LEVEL_3;
use serde::{Deserialize, Serialize};

use super::revocations::PortCache;
use super::{Collection, State, Tables, Usage};
use crate::command::{Author, Outcome, Refusal};

/// The number of versions that a history retains.
pub const HISTORY_LIMIT: usize = 32;
/// The memory that a version uses besides its edit's items.
const VERSION_OVERHEAD_BYTES: usize = 256;
/// Older edits are dropped once the history exceeds twice the content's size by this much.
const HISTORY_SLACK_BYTES: usize = 64 << 10;

pub type Policy = Versioned<RuleSet>;
pub type PolicyVersion = Version<RuleDelta>;
pub type PolicyEdit = Edit<RuleDelta>;
type History<C> = Vec<Arc<Version<<C as Collection>::Delta>>>;
pub(super) type RecordField = Extension<RevocationRecord, { tags::DEPENDENCY_RECORD }>;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "(C, History<C>, RecordField)", bound = "")]
pub struct Versioned<C: Collection> {
    pub content: C,
    /// The retained versions, oldest first. The last one is the current version.
    pub history: History<C>,
    pub(super) revocations: RecordField,
    #[serde(skip)]
    summary: HistorySummary,
    #[serde(skip)]
    pub(super) allowed_ports: PortCache,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version<D> {
    pub version: Revision,
    pub author: Option<Author>,
    /// `None` for the first version.
    pub edit: Option<Arc<Edit<D>>>,
}

impl<D: Difference> Version<D> {
    pub(super) fn get_size_bytes(&self) -> usize {
        self.edit.as_ref().map_or(0, |edit| edit.delta.get_size_bytes())
    }
}

/// Derived from a history. Reading the history instead costs two cache misses for each version.
#[derive(Clone, Debug, Default)]
struct HistorySummary {
    version: Revision,
    edit_bytes: usize,
    last_edit_bytes: usize,
    dropped_item_count: usize,
}

impl HistorySummary {
    fn add_version<D: Difference>(&mut self, entry: &Version<D>) {
        let (removed_count, added_count) = entry.edit.as_ref().map_or((0, 0), |edit| edit.delta.get_edit_counts());
        self.version = entry.version;
        self.last_edit_bytes = entry.get_size_bytes();
        self.edit_bytes += self.last_edit_bytes;
        self.dropped_item_count = removed_count.saturating_sub(added_count);
    }
}

impl<C: Collection> From<(C, History<C>, RecordField)> for Versioned<C> {
    fn from((content, history, revocations): (C, History<C>, RecordField)) -> Self {
        let mut summary = HistorySummary::default();
        history.iter().for_each(|entry| summary.add_version(entry));
        Self { content, history, revocations, summary, allowed_ports: PortCache::default() }
    }
}

impl<C: Collection> Versioned<C> {
    pub(super) fn new(content: C, version: Revision, author: Option<&Author>, revocations: RecordField) -> Self {
        Self::from((content, vec![Arc::new(Version { version, author: author.cloned(), edit: None })], revocations))
    }

    pub fn get_version(&self) -> Revision {
        self.summary.version
    }

    /// Returns the size of the content and of the history.
    pub fn get_size_bytes(&self) -> usize {
        self.content.get_size_bytes() + self.summary.edit_bytes
    }

    pub(super) fn get_usage(&self) -> Usage {
        let overhead_bytes = self.history.len().saturating_sub(1) * VERSION_OVERHEAD_BYTES;
        Usage {
            policy_count: 1,
            rule_count: self.content.count_items() as u64,
            dropped_rule_count: self.summary.dropped_item_count as u64,
            rule_bytes: self.content.get_size_bytes() as u64,
            older_history_bytes: (self.summary.edit_bytes - self.summary.last_edit_bytes + overhead_bytes) as u64,
        }
    }

    /// Adds `version` unless the delta of `edit_content` is empty, and returns the old versions that this drops.
    /// `edit_content` must leave the content unchanged if it fails or returns an empty delta.
    ///
    /// With `exempts_largest_edit`, the history's budget grows by that edit's size. The edit that replaced large content
    /// with small content holds the only copy of the former, and exceeds a budget that follows the latter.
    pub(super) fn add_version<E>(
        &mut self,
        version: Revision,
        author: Option<&Author>,
        exempts_largest_edit: bool,
        edit_content: impl FnOnce(&mut C) -> Result<C::Delta, E>,
    ) -> Result<History<C>, E> {
        let budget_bytes = 2 * self.content.get_size_bytes() + HISTORY_SLACK_BYTES;
        let (delta, mut dropped) = (edit_content(&mut self.content)?, Vec::new());
        if delta.count_edits() == 0 {
            return Ok(dropped);
        }
        let edit = Some(Arc::new(Edit { base: self.get_version(), version, delta }));
        let entry = Version { version, author: author.cloned(), edit };
        while self.history.len() >= HISTORY_LIMIT || self.exceeds_budget(budget_bytes, exempts_largest_edit) {
            dropped.push(self.drop_oldest_version());
        }
        self.summary.add_version(&entry);
        self.allowed_ports = PortCache::default();
        self.history.push(Arc::new(entry));
        Ok(dropped)
    }

    /// Gives the current version the number `version`, and keeps its content, author and predecessor.
    pub(super) fn renumber_version(&mut self, version: Revision) {
        let entry = Arc::make_mut(self.history.last_mut().expect("a history has the current version"));
        (entry.version, self.summary.version) = (version, version);
        if let Some(edit) = &mut entry.edit {
            Arc::make_mut(edit).version = version;
        }
    }

    fn exceeds_budget(&self, budget_bytes: usize, exempts_largest_edit: bool) -> bool {
        let excess_bytes = self.summary.edit_bytes.saturating_sub(budget_bytes);
        let covers_excess = |entry: &Arc<Version<C::Delta>>| entry.get_size_bytes() >= excess_bytes;
        excess_bytes > 0 && !(exempts_largest_edit && self.history.iter().any(covers_excess))
    }

    pub(super) fn drop_oldest_version(&mut self) -> Arc<Version<C::Delta>> {
        let oldest = self.history.remove(0);
        self.summary.edit_bytes -= oldest.get_size_bytes();
        oldest
    }

    /// Returns the edit that made the current version.
    pub fn get_last_edit(&self) -> Option<&Arc<Edit<C::Delta>>> {
        self.history.last()?.edit.as_ref()
    }

    /// Returns the content at `version`. `id` is this record's own, and names it in the refusal.
    pub fn reconstruct(&self, id: &Id, version: Revision) -> Result<C, Refusal> {
        self.find_content(version).ok_or_else(|| Refusal::UnknownVersion { id: C::qualify_id(id.clone()), version })
    }

    /// Returns `None` unless `version` is retained.
    pub fn find_content(&self, version: Revision) -> Option<C> {
        let mut edits = self.get_edits_since(version)?.rev();
        edits.try_fold(self.content.clone(), |content, edit| content.revert_delta(&edit.delta).ok())
    }

    /// Returns the edits that lead from `version` to the current version, if they are all retained.
    pub fn get_edits_since(&self, version: Revision) -> Option<impl DoubleEndedIterator<Item = &Arc<Edit<C::Delta>>>> {
        let is_successor = |entry: &Arc<Version<_>>| entry.edit.as_ref().is_some_and(|edit| edit.base == version);
        let start = match version == self.get_version() {
            true => self.history.len(),
            false => self.history.iter().rposition(is_successor)?,
        };
        Some(self.history[start..].iter().filter_map(|entry| entry.edit.as_ref()))
    }
}

impl Tables {
    /// Returns 0 for a dependency that does not exist.
    pub fn get_version(&self, id: &DependencyId) -> Revision {
        match id {
            DependencyId::Policy(id) => self.get_policy_version(id),
            _ => self.find_addresses(id).map_or(Revision::ZERO, |addresses| addresses.get_version()),
        }
    }
}

impl State {
    /// Creates the record, or gives it `content`, which `delta` leads to from its current content.
    pub(super) fn replace_content<C: Collection>(
        &mut self,
        id: &Id,
        content: C,
        delta: C::Delta,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let Some(old) = C::get_table(self).get(id).map(|record| record.content.clone()) else {
            self.effects.discard(delta.get_size_bytes(), delta);
            let record = Versioned::new(content, self.revision, author, self.create_record());
            let dependency = C::qualify_id(id.clone());
            self.indexes.replace_usage(&dependency, Usage::default(), record.get_usage());
            C::get_table_mut(&mut self.tables).insert(id.clone(), Arc::new(record));
            self.effects.changed.push(dependency);
            return self.accept();
        };
        self.effects.discard(old.get_size_bytes(), old);
        self.edit_content(id, author, |current| {
            if delta.count_edits() > 0 {
                *current = content;
            }
            Ok(delta)
        })
    }

    /// Adds a version to an existing record, which is copied only if a snapshot or a reader shares it.
    pub(super) fn edit_content<C: Collection>(
        &mut self,
        id: &Id,
        author: Option<&Author>,
        edit: impl FnOnce(&mut C) -> Result<C::Delta, Refusal>,
    ) -> Result<Outcome, Refusal> {
        let (version, dependency) = (self.revision, C::qualify_id(id.clone()));
        let (exempts_largest_edit, expired_revision) = (self.feature_level >= LEVEL_3, self.get_expired_revision());
        let record = Arc::make_mut(C::get_table_mut(&mut self.tables).get_mut(id).expect("the caller found it"));
        let old_usage = record.get_usage();
        for dropped in record.add_version(version, author, exempts_largest_edit, edit)? {
            self.effects.discard(dropped.get_size_bytes(), dropped);
        }
        if record.get_version() != version {
            return Ok(Outcome { revision: record.get_version(), epoch: None });
        }
        record.record_last_edit(&dependency, expired_revision);
        self.indexes.replace_usage(&dependency, old_usage, record.get_usage());
        self.trim_histories(&dependency);
        self.effects.changed.push(dependency);
        self.accept()
    }

    pub(super) fn remove_record<C: Collection>(&mut self, id: &Id) -> Result<Outcome, Refusal> {
        let record = C::get_table_mut(&mut self.tables).remove(id).expect("the caller found it");
        let dependency = C::qualify_id(id.clone());
        self.indexes.replace_usage(&dependency, record.get_usage(), Usage::default());
        self.effects.discard(record.get_size_bytes(), record);
        self.trim_histories(&dependency);
        self.effects.changed.push(dependency);
        self.accept()
    }
}
