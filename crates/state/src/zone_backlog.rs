//! One marker for all the changes that an isolated zone lacks. It takes a bit for each change, and no list of hosts.

use std::ops::RangeInclusive;

use epochwall_protocol::Revision;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::Detachment;

/// The most blocks of revisions and detachments that a backlog holds together.
const ROW_LIMIT: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ZoneBacklog {
    /// The entry that isolated the zone. It stands for every blocked change in the index of detachments.
    pub(super) marker: Revision,
    /// The change that all of the zone's sessions must confirm, and that then ends the backlog. `None` while the zone is isolated.
    pub rejoin_revision: Option<Revision>,
    /// A bit for each blocked revision, keyed by the revision divided by 64.
    blocks: OrdMap<u64, u64>,
    pub(super) detachments: OrdSet<Detachment>,
    /// The limit is reached, so every revision from this one on is blocked.
    overflow_revision: Option<Revision>,
    pub change_count: u64,
}

impl ZoneBacklog {
    pub(super) fn new(marker: Revision) -> Self {
        let (blocks, detachments) = Default::default();
        Self { marker, rejoin_revision: None, blocks, detachments, overflow_revision: None, change_count: 0 }
    }

    pub fn is_isolated(&self) -> bool {
        self.rejoin_revision.is_none()
    }

    pub fn has_overflowed(&self) -> bool {
        self.overflow_revision.is_some()
    }

    pub fn count_rows(&self) -> usize {
        self.blocks.len() + self.detachments.len()
    }

    pub fn contains_revision(&self, revision: Revision) -> bool {
        let has_bit = self.blocks.get(&(revision.0 / 64)).is_some_and(|bits| bits >> (revision.0 % 64) & 1 == 1);
        has_bit || revision == self.marker || self.overflow_revision.is_some_and(|first| revision >= first)
    }

    /// Lists the blocked revisions after `after`, in order. The first of an overflow stands for the later ones.
    pub(super) fn list_revisions(&self, after: Revision) -> impl Iterator<Item = Revision> {
        let listed = self.blocks.range(after.0 / 64..).flat_map(|(&block, &bits)| {
            (0..64).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| Revision(block * 64 + bit))
        });
        let listed = listed.take_while(|&revision| self.overflow_revision.is_none_or(|first| revision < first));
        listed.chain(self.overflow_revision).filter(move |&revision| revision > after)
    }

    pub(super) fn get_first_revision(&self) -> Revision {
        let first = self.blocks.get_min().map(|(block, bits)| Revision(block * 64 + u64::from(bits.trailing_zeros())));
        first.into_iter().chain(self.overflow_revision).fold(self.marker, Revision::min)
    }

    /// Blocks the `revisions` of one change. Returns those of its `detachments` that the backlog now has, and lacked before.
    pub(super) fn add_change<'a>(
        &mut self,
        revisions: RangeInclusive<Revision>,
        detachments: impl Iterator<Item = &'a Detachment>,
    ) -> Vec<&'a Detachment> {
        self.add_change_within_limit(revisions, detachments, ROW_LIMIT)
    }

    fn add_change_within_limit<'a>(
        &mut self,
        revisions: RangeInclusive<Revision>,
        detachments: impl Iterator<Item = &'a Detachment>,
        row_limit: usize,
    ) -> Vec<&'a Detachment> {
        let (first, last) = revisions.into_inner();
        self.change_count += u64::from(!self.contains_revision(last) || self.has_overflowed());
        if self.count_rows() >= row_limit {
            self.overflow_revision = Some(self.overflow_revision.map_or(first, |earlier| earlier.min(first)));
            return Vec::new();
        }
        (first.0..=last.0).for_each(|revision| *self.blocks.entry(revision / 64).or_default() |= 1 << (revision % 64));
        detachments.filter(|&detachment| self.detachments.insert(detachment.clone()).is_none()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_blocked(backlog: &ZoneBacklog) -> Vec<u64> {
        (0..200).filter(|&revision| backlog.contains_revision(Revision(revision))).collect()
    }

    #[test]
    fn backlog_blocks_exactly_its_changes_and_holds_a_detachment_once() {
        let (mut backlog, detachments) = (ZoneBacklog::new(Revision(100)), [Detachment::Fleet]);
        assert_eq!(backlog.add_change(Revision(63)..=Revision(65), detachments.iter()).len(), 1);
        assert_eq!(backlog.add_change(Revision(130)..=Revision(130), detachments.iter()).len(), 0);
        assert_eq!(list_blocked(&backlog), [63, 64, 65, 100, 130]);
        assert_eq!((backlog.get_first_revision(), backlog.change_count), (Revision(63), 2));
    }

    #[test]
    fn full_backlog_stops_growing_and_blocks_every_later_revision() {
        let mut backlog = ZoneBacklog::new(Revision(1));
        for revision in [2, 70, 197, 1_000, 2_000].map(Revision) {
            backlog.add_change_within_limit(revision..=revision, std::iter::empty(), 2);
        }
        assert_eq!((list_blocked(&backlog), backlog.count_rows()), (vec![1, 2, 70, 197, 198, 199], 2));
    }
}
