//! Keeps a recovery from issuing the revisions of lost entries again, because clients hold them as changes, versions and epochs.
//!
//! A skip has the effect of that many empty entries, so the eras' ends still decide which positions are lost.

use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::{Continuity, Era, MICROSECONDS_PER_REVISION, choose_later_history};
use serde::{Deserialize, Serialize};

use super::{AuditSequence, State, Tables};
use crate::command::{Outcome, Refusal};

/// The least skip of a restored history whose wall clock is behind: 80 days at 300 changes per second.
/// Its revisions count microseconds, so a skip puts them at most 72 minutes closer to the id of a later restore.
const RESTORED_REVISION_JUMP: u64 = 1 << 31;

/// The first revision and audit sequence that the next skip covers. An earlier skip may never have committed, and lost writes
/// may then have had the revisions after it. So a skip moves this start only once a verification or a write has followed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SkipStart {
    revision: Revision,
    sequence: AuditSequence,
}

impl Tables {
    /// Returns whether this history's revisions start at its id. A skip or a stride can take those of a new cluster beyond it too.
    pub fn is_restored_history(&self) -> bool {
        let first_jumps = self.skipped_revisions.front().into_iter().chain(self.strides.gaps.front());
        first_jumps.map(|range| range.start).fold(self.revision, Ord::min) >= Revision(self.history)
    }

    /// Returns the first revision of the current history. A restored history starts at its own id, and a new one at 1.
    pub fn get_history_start(&self) -> Revision {
        if self.is_restored_history() { Revision(self.history) } else { Revision(1) }
    }

    /// Returns whether the leader must skip revisions before it verifies the current era.
    pub fn is_skip_due(&self) -> bool {
        self.feature_level >= LEVEL_3
            && self.may_lack_issued_revisions()
            && self.find_last_skipped_era() < Some(self.lineage.get_era())
    }

    /// The directory of a restore looks unused, but may be an image that has run before.
    fn may_lack_issued_revisions(&self) -> bool {
        match self.lineage.continuity {
            Continuity::Recovered => true,
            Continuity::Restored => self.has_unique_revisions() && self.lineage.get_era() > 0,
            Continuity::Verified | Continuity::Stopped(_) => false,
        }
    }

    pub(crate) fn find_last_skipped_era(&self) -> Option<Era> {
        self.skipped_revisions.last().map(|range| self.lineage.find_era(range.end))
    }

    /// Returns whether `revision` may have been issued to a write that a recovery lost.
    pub fn is_skipped(&self, revision: Revision) -> bool {
        self.skipped_revisions.iter().any(|range| range.contains(&revision))
    }

    /// Returns the revision to which the entry at `revision` skips.
    ///
    /// It follows the history's age, so that it also exceeds an earlier skip that was lost with the same disks.
    fn choose_skip_target(&self, revision: Revision, unix_time_us: u64) -> Revision {
        let start = if self.is_restored_history() { self.history } else { 0 };
        let target = start + unix_time_us.saturating_sub(self.history) / MICROSECONDS_PER_REVISION;
        let fallback = match self.is_restored_history() {
            true => revision.saturating_add(RESTORED_REVISION_JUMP + unix_time_us % RESTORED_REVISION_JUMP),
            false => Revision(choose_later_history(revision, unix_time_us)),
        };
        if target > revision.0 { Revision(target) } else { fallback }
    }
}

impl State {
    /// Call this for an era's first entry, before it gets its revision.
    pub(super) fn record_skip_start(&mut self) {
        if self.has_unique_revisions() && self.may_lack_issued_revisions() {
            let start = SkipStart { revision: self.revision + 1, sequence: self.audit.get_last_sequence() + 1 };
            self.tables.skip_start.get_or_insert(start);
        }
    }

    pub(super) fn skip_revisions(&mut self, era: Era, unix_time_us: u64) -> Result<Outcome, Refusal> {
        let start = self.skip_start.map_or_else(|| self.find_uncovered_revision(), |start| start.revision);
        let count = self.skip_range(era, unix_time_us, start)?;
        match self.skip_start {
            Some(start) => self.tables.audit.skip_range(start.sequence, count),
            // Only a log of feature level 3 has this entry without a start.
            None => self.tables.audit.skip_sequences(count),
        }
        self.accept()
    }

    /// Moves the current entry beyond every lost one, and covers the revisions from `start` on. Returns the distance.
    pub(crate) fn skip_range(&mut self, era: Era, unix_time_us: u64, start: Revision) -> Result<u64, Refusal> {
        if !self.is_skip_due() || era != self.lineage.get_era() {
            return Err(Refusal::Void);
        }
        let end = self.choose_skip_target(self.revision, unix_time_us);
        self.tables.skipped_revisions.push_back(start..end);
        Ok(end.get_distance_from(std::mem::replace(&mut self.tables.revision, end)))
    }
}
