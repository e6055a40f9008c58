//! Follows each dependency's revocation record through its announced edits. All gates that use the dependency share it.

use epochwall_policy::RevocationRecord;
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Delta, DependencyId, Edit};
use epochwall_protocol::revocations::{Revocation, VersionedRecord};

use super::{CachedDependency, DependencyCache, Index};
use crate::RuleIndex;

/// What a gate needs of one version of a dependency.
pub type RecordedIndex<I> = (Index<I>, RevocationRecord);

impl<I: RuleIndex> DependencyCache<I> {
    /// Like [`Self::get_current`], with the record.
    pub fn get_recorded_index(&self, id: &DependencyId) -> (Revision, Option<RecordedIndex<I>>) {
        let Some(entry) = self.entries.get(id) else { return (Revision::ZERO, None) };
        (entry.announced, entry.get_current_index().map(|index| (index, entry.record.get_record(entry.announced))))
    }

    pub fn get_record(&self, id: &DependencyId, version: Revision) -> RevocationRecord {
        self.entries.get(id).map(|entry| entry.record.clone()).unwrap_or_default().get_record(version)
    }

    pub fn list_records(&self) -> Vec<(DependencyId, VersionedRecord)> {
        self.entries.iter().map(|(id, entry)| (id.clone(), entry.record.clone())).collect()
    }

    /// Call this before the content of `record`'s version arrives, which would otherwise count as having none.
    pub fn adopt_record(&mut self, id: &DependencyId, record: Option<VersionedRecord>) {
        if let Some((entry, record)) = self.entries.get_mut(id).zip(record) {
            entry.adopt_record(id, record);
        }
    }

    /// Gates keep their records until the next change.
    pub fn expire_records(&mut self, revision: Revision) {
        self.entries.update_values(|entry| entry.record.record.expire_through(revision.0));
    }
}

impl<I: RuleIndex> CachedDependency<I> {
    /// Does nothing unless `record` is newer.
    pub(super) fn adopt_record(&mut self, id: &DependencyId, record: VersionedRecord) {
        if record.version > self.record.version {
            self.record = record;
            self.edits.clone().iter().for_each(|edit| self.record_edit(id, edit));
        }
    }

    /// Does nothing unless the record has the base of `edit`, and lacks its version. A fetched record can lie between the two:
    /// it is of the store's newest version, which a recovery may have lost.
    pub(super) fn record_edit(&mut self, id: &DependencyId, edit: &Edit<Delta>) {
        if (edit.base..edit.version).contains(&self.record.version) {
            // The store counts the members after the edit, which only the index has so far.
            let item_count = match &self.index {
                Some((version, Index::Addresses(addresses))) if *version == edit.version => Some(addresses.len()),
                _ => None,
            };
            edit.delta.add_to_record(&mut self.record.record, edit.version, id, item_count);
            self.record.version = edit.version;
        }
    }
}
