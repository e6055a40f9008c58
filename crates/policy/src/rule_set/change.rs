//! Patches and deltas. Both work on record bytes and share the chunks that they do not touch.

use std::{cmp::Ordering, ops::Range, sync::Arc};

use az::Az;
use serde::{Deserialize, Serialize};

use super::{Chunk, RuleSet, Summary, builder::ChunkBuilder, count_bytes, find_chunk_index};
use crate::{
    Id, MAX_PATCHED_RULES, MAX_RULES_PER_POLICY, RuleError,
    record::{Record, Records},
};

/// A change as a user submits it. Removals apply first, so one patch can replace a rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulePatch {
    pub add: RuleSet,
    pub remove: Vec<Id>,
}

impl RulePatch {
    /// Returns by how many rules the patch grows a set that accepts it.
    pub fn count_net_additions(&self) -> usize {
        self.add.len().saturating_sub(self.list_removals().len())
    }

    fn list_removals(&self) -> impl ExactSizeIterator<Item = Removal<'_>> {
        let mut ids: Vec<&str> = self.remove.iter().map(Id::as_str).collect();
        ids.sort_unstable();
        ids.dedup();
        ids.into_iter().map(|id| Removal { id, expected: None })
    }
}

/// Whether a host always applies a delta with these rule counts to its index at once, whatever the size of the policy.
/// After a larger delta, it builds a new index.
pub const fn is_delta_patchable(removed_count: usize, added_count: usize) -> bool {
    removed_count + added_count <= MAX_PATCHED_RULES
}

/// The difference between two sets. An edited rule is in both fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleDelta {
    pub removed: RuleSet,
    pub added: RuleSet,
}

impl RuleDelta {
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    /// An edited rule counts twice.
    pub fn count_rules(&self) -> usize {
        self.removed.len() + self.added.len()
    }

    /// See [`is_delta_patchable`].
    pub fn is_patchable(&self) -> bool {
        is_delta_patchable(self.removed.len(), self.added.len())
    }

    /// Returns the delta that undoes this one.
    pub fn invert(&self) -> Self {
        Self { removed: self.added.clone(), added: self.removed.clone() }
    }

    /// Returns the id of each removed, added or edited rule once, in order, without decoding rules.
    pub fn iter_ids(&self) -> impl Iterator<Item = &str> {
        let (mut removed, mut added) = (self.removed.iter_ids().peekable(), self.added.iter_ids().peekable());
        std::iter::from_fn(move || {
            let id = *removed.peek().into_iter().chain(added.peek()).min()?;
            removed.next_if_eq(&id);
            added.next_if_eq(&id);
            Some(id)
        })
    }

    pub fn get_encoded_size(&self) -> usize {
        self.removed.get_encoded_size() + self.added.get_encoded_size()
    }
}

struct Removal<'a> {
    id: &'a str,
    /// For a delta, the record that the set must hold.
    expected: Option<Record<'a>>,
}

impl RuleSet {
    /// Returns this set with `patch` applied. An id listed twice in `remove` is removed once.
    ///
    /// # Errors
    /// An id to remove is absent, an id to add remains present, or the result exceeds a limit.
    pub fn apply_patch(&self, patch: &RulePatch) -> Result<RuleSet, RuleError> {
        let mut rules = self.clone();
        rules.apply_edits(patch.list_removals(), &patch.add, |_, _| ())?;
        Ok(rules)
    }

    /// Applies `patch`, and returns the smallest delta from the previous rules. Unless the set has a clone or its number
    /// of chunks changes, it visits only the chunks from the first edited rule to the last.
    ///
    /// # Errors
    /// As [`Self::apply_patch`]. The set is then unchanged.
    pub fn patch_in_place(&mut self, patch: &RulePatch) -> Result<RuleDelta, RuleError> {
        if self.is_empty() {
            *self = self.apply_patch(patch)?;
            return Ok(RuleDelta { removed: Self::default(), added: self.clone() });
        }
        let (mut removed, mut added) = (ChunkBuilder::default(), ChunkBuilder::default());
        self.apply_edits(patch.list_removals(), &patch.add, |old, new| {
            if let Some(record) = old {
                removed.push_record(record);
            }
            if let Some(record) = new {
                added.push_record(record);
            }
        })?;
        Ok(RuleDelta { removed: removed.finish(), added: added.finish() })
    }

    /// Returns this set with `delta` applied.
    ///
    /// # Errors
    /// As [`Self::apply_patch`], and when a removed rule differs from the rule in this set.
    pub fn apply_delta(&self, delta: &RuleDelta) -> Result<RuleSet, RuleError> {
        let mut rules = self.clone();
        rules.apply_delta_in_place(delta)?;
        Ok(rules)
    }

    /// Applies `delta` at the cost of [`Self::patch_in_place`].
    ///
    /// # Errors
    /// As [`Self::apply_delta`]. The set is then unchanged.
    pub fn apply_delta_in_place(&mut self, delta: &RuleDelta) -> Result<(), RuleError> {
        let removals =
            delta.removed.iter_records().map(|record| Removal { id: record.get_id(), expected: Some(record) });
        self.apply_edits(removals, &delta.added, |_, _| ())
    }

    /// Returns the smallest delta that turns this set into `newer`.
    pub fn compute_delta(&self, newer: &RuleSet) -> RuleDelta {
        if self.is_empty() || newer.is_empty() {
            return RuleDelta { removed: self.clone(), added: newer.clone() };
        }
        let (mut old, mut new) = (Cursor::new(self), Cursor::new(newer));
        let (mut removed, mut added) = (ChunkBuilder::default(), ChunkBuilder::default());
        loop {
            old.skip_shared_chunks(&mut new);
            let (old_record, new_record) = (old.peek_record(), new.peek_record());
            let order = match (old_record, new_record) {
                (None, None) => return RuleDelta { removed: removed.finish(), added: added.finish() },
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(old_record), Some(new_record)) if old_record == new_record => {
                    old.skip_record();
                    new.skip_record();
                    continue;
                }
                (Some(old_record), Some(new_record)) => old_record.get_id_bytes().cmp(new_record.get_id_bytes()),
            };
            if let Some(record) = old_record.filter(|_| order.is_le()) {
                removed.push_record(record);
                old.skip_record();
            }
            if let Some(record) = new_record.filter(|_| order.is_ge()) {
                added.push_record(record);
                new.skip_record();
            }
        }
    }

    /// Merges sorted, distinct `removals` and `additions` into this set, or changes nothing if it fails. Unless the set is
    /// empty, it passes the old and the new record of each rule that differs to `record_edit`.
    fn apply_edits<'a>(
        &mut self,
        removals: impl Iterator<Item = Removal<'a>>,
        additions: &RuleSet,
        mut record_edit: impl FnMut(Option<Record<'_>>, Option<Record<'_>>),
    ) -> Result<(), RuleError> {
        let mut removals = removals.peekable();
        if removals.peek().is_none() && self.is_empty() {
            *self = additions.clone();
            return Ok(());
        }
        let mut rule_count = self.len() + additions.len();
        let mut byte_count = self.get_encoded_size() + additions.get_encoded_size();
        let (mut removed_summary, added_summary) = (Summary::default(), &additions.summary);
        if removals.peek().is_none() && rule_count <= MAX_RULES_PER_POLICY && self.can_append(additions) {
            self.replace_summary(&removed_summary, added_summary, byte_count)?;
            additions.iter_records().for_each(|record| record_edit(None, Some(record)));
            let (last_index, mut builder) = (self.chunks.len() - 1, ChunkBuilder::default());
            builder.push_bytes(&self.chunks[last_index]);
            additions.chunks.iter().for_each(|chunk| builder.push_chunk(chunk));
            self.replace_chunks(last_index..self.chunks.len(), builder.into_chunks());
            self.rule_count = rule_count.az::<u32>();
            return Ok(());
        }
        let mut additions = additions.iter_records().peekable();
        let (mut cursor, mut builder) = (Cursor::new(self), ChunkBuilder::with_chunk_capacity());
        let (mut first_chunk_index, mut is_changed) = (None, false);
        loop {
            let next_addition = additions.peek().map(|record| record.get_id());
            let Some(id) = removals.peek().map(|removal| removal.id).into_iter().chain(next_addition).min() else {
                break;
            };
            if first_chunk_index.is_none() {
                let index = *first_chunk_index.insert(find_chunk_index(&self.chunks, id.as_bytes()));
                cursor.unopened = &self.chunks[index..];
            }
            let mut existing = cursor.copy_until(id.as_bytes(), &mut builder);
            let mut removed = None;
            if let Some(removal) = removals.next_if(|removal| removal.id == id) {
                let record = existing.take().ok_or_else(|| RuleError::unknown_id(Id::from_validated(id)))?;
                if removal.expected.is_some_and(|expected| expected != record) {
                    return Err(RuleError::delta_mismatch(Id::from_validated(id)));
                }
                cursor.skip_record();
                removed = Some(record);
                removed_summary.add_record(record);
                rule_count -= 1;
                byte_count -= record.as_bytes().len();
            }
            let added = additions.next_if(|record| record.get_id_bytes() == id.as_bytes());
            if let Some(record) = added {
                if existing.is_some() {
                    return Err(RuleError::duplicate_id(Id::from_validated(id)));
                }
                builder.push_bytes(record.as_bytes());
            }
            if removed != added {
                is_changed = true;
                record_edit(removed, added);
            }
        }
        if rule_count > MAX_RULES_PER_POLICY {
            return Err(RuleError::too_many_rules());
        }
        let Some(start) = first_chunk_index.filter(|_| is_changed) else { return Ok(()) };
        cursor.copy_chunks(0, &mut builder);
        while builder.has_small_remainder() && !cursor.unopened.is_empty() {
            cursor.copy_chunks(1, &mut builder);
        }
        let end = self.chunks.len() - cursor.unopened.len();
        self.replace_summary(&removed_summary, added_summary, byte_count)?;
        self.replace_chunks(start..end, builder.into_chunks());
        self.rule_count = rule_count.az::<u32>();
        Ok(())
    }

    /// Returns whether `additions` has several chunks, which can be shared because all of its ids follow this set's.
    fn can_append(&self, additions: &RuleSet) -> bool {
        let ([first, _, ..], Some(last)) = (&*additions.chunks, self.chunks.last()) else { return false };
        Records(last).last().is_some_and(|record| record.get_id_bytes() < Record::read_first(first).get_id_bytes())
    }

    /// Changes nothing if the edited set, of `byte_count` bytes, would exceed a limit.
    fn replace_summary(&mut self, removed: &Summary, added: &Summary, byte_count: usize) -> Result<(), RuleError> {
        let summary = self.summary.replace_records(removed, added);
        summary.check_limits(byte_count)?;
        self.summary = summary;
        Ok(())
    }

    fn replace_chunks(&mut self, range: Range<usize>, mut replacement: Vec<Chunk>) {
        self.byte_count = self.byte_count - count_bytes(&self.chunks[range.clone()]) + count_bytes(&replacement);
        match Arc::get_mut(&mut self.chunks) {
            Some(chunks) if range.len() == replacement.len() => chunks[range].swap_with_slice(&mut replacement),
            _ => {
                let (before, after) = (&self.chunks[..range.start], &self.chunks[range.end..]);
                self.chunks = before.iter().cloned().chain(replacement).chain(after.iter().cloned()).collect();
            }
        }
    }
}

/// A position in a set: the unread part of the open chunk, and the chunks after it.
struct Cursor<'a> {
    unread: &'a [u8],
    unopened: &'a [Chunk],
}

impl<'a> Cursor<'a> {
    fn new(set: &'a RuleSet) -> Self {
        Self { unread: &[], unopened: &set.chunks }
    }

    /// Returns the next record without opening its chunk, which can therefore still be shared.
    fn peek_record(&self) -> Option<Record<'a>> {
        let bytes = if self.unread.is_empty() { self.unopened.first()? } else { self.unread };
        Some(Record::read_first(bytes))
    }

    fn open_chunk_if_exhausted(&mut self) {
        if self.unread.is_empty()
            && let Some(chunk) = self.unopened.split_off_first()
        {
            self.unread = chunk;
        }
    }

    /// Requires that [`Self::peek_record`] returned a record.
    fn skip_record(&mut self) {
        self.open_chunk_if_exhausted();
        self.unread = &self.unread[Record::read_first(self.unread).as_bytes().len()..];
    }

    fn skip_shared_chunks(&mut self, other: &mut Self) {
        if self.unread.is_empty() && other.unread.is_empty() {
            let pairs = self.unopened.iter().zip(other.unopened);
            let shared_count = pairs.take_while(|(left, right)| Arc::ptr_eq(left, right)).count();
            self.unopened = &self.unopened[shared_count..];
            other.unopened = &other.unopened[shared_count..];
        }
    }

    /// Copies the rest of the open chunk and shares the next `chunk_count` chunks.
    fn copy_chunks(&mut self, chunk_count: usize, builder: &mut ChunkBuilder) {
        builder.push_bytes(std::mem::take(&mut self.unread));
        let (copied, unopened) = self.unopened.split_at(chunk_count);
        copied.iter().for_each(|chunk| builder.push_chunk(chunk));
        self.unopened = unopened;
    }

    /// Copies every record below `id`, and returns the next record if it has that id.
    fn copy_until(&mut self, id: &[u8], builder: &mut ChunkBuilder) -> Option<Record<'a>> {
        if self.unopened.first().is_some_and(|chunk| Record::read_first(chunk).get_id_bytes() <= id) {
            self.copy_chunks(find_chunk_index(self.unopened, id), builder);
            self.open_chunk_if_exhausted();
        }
        let start = self.unread;
        while !self.unread.is_empty() && Record::read_first(self.unread).get_id_bytes() < id {
            self.skip_record();
        }
        builder.push_bytes(&start[..start.len() - self.unread.len()]);
        self.peek_record().filter(|record| record.get_id_bytes() == id)
    }
}
