//! TCP entries from before another host ran the VM without pinning them.
//!
//! That host may have seen their ports reused in the other direction, so they have [`Origins::Provisional`], and need the rules
//! of both directions. Each gets its origin back from the current source's record, which pins it, or if the rules have denied
//! the reverse ever since.

use epochwall_policy::protocol;

use super::chunk::Record;
use super::entry::{Entry, Origins, Stamp};
use super::store::ConnectionStore;

impl Entry {
    #[inline]
    pub(super) fn is_outdated(&self) -> bool {
        self.get_origins() == Origins::Provisional && self.key.get_protocol() == protocol::TCP
    }

    /// `stamp` is this entry's, and keeps whether its origin was assumed.
    pub(super) fn mark_outdated(&mut self, stamp: &mut Stamp) {
        if self.has_one_tcp_origin() {
            stamp.opened_time = if self.has_assumed_origin() { 0 } else { stamp.opened_time.max(1) };
            self.set_origins(Origins::Provisional);
        }
    }

    pub(super) fn has_one_tcp_origin(&self) -> bool {
        matches!(self.get_origins(), Origins::One | Origins::Assumed) && self.key.get_protocol() == protocol::TCP
    }
}

impl Stamp {
    /// Whether the outdated entry with this stamp had [`Origins::Assumed`].
    pub(super) fn marks_assumed_origin(&self) -> bool {
        self.opened_epoch != 0 && self.opened_time == 0
    }
}

impl Record {
    #[inline]
    pub(super) fn is_outdated(&self) -> bool {
        let provisional = Origins::Provisional as u8;
        self.attributes & provisional == provisional && self.key.get_protocol() == protocol::TCP
    }
}

impl ConnectionStore {
    pub(super) fn mark_outdated(&mut self) {
        self.flush_slots();
        for index in 0..self.used_count {
            if self.get(index).expiry != 0 && self.get(index).has_one_tcp_origin() {
                let mut stamp = self.entries.get_stamps()[index as usize];
                self.update_entry(index, |entry| {
                    entry.mark_outdated(&mut stamp);
                    entry.generation = 0;
                });
                self.entries.get_stamps_mut()[index as usize] = stamp;
                self.lower_outdated_version(self.entries.get_header().complete_version);
            }
        }
    }

    /// Says that an outdated entry may have been reversed under `version` of the rules, or a later one.
    pub(super) fn lower_outdated_version(&mut self, version: u64) {
        self.are_outdated_entries_judged = false;
        if self.outdated_version.is_none_or(|lowest| version < lowest) {
            self.outdated_version = Some(version);
            self.clear_generations();
        }
    }

    /// Returns the first version under which the entry at `index` may have been reversed, if it is outdated.
    pub fn get_outdated_version(&self, index: u32) -> Option<u64> {
        self.outdated_version.filter(|_| self.get(index).is_outdated())
    }

    pub fn has_unjudged_outdated_entries(&self) -> bool {
        !self.are_outdated_entries_judged
    }

    /// Confirms the origin of each outdated entry for which `is_reversal_excluded`, given the entry and its outdated version.
    pub fn judge_outdated_entries(&mut self, is_reversal_excluded: impl Fn(&Entry, u64) -> bool) {
        self.are_outdated_entries_judged = true;
        for index in 0..self.used_count {
            let version = self.get_outdated_version(index).filter(|_| self.get(index).expiry != 0);
            if version.is_some_and(|version| is_reversal_excluded(self.get(index), version)) {
                self.confirm_origin(index);
                self.get_mut(index).generation = 0;
            }
        }
    }

    /// Says that the table's gate closes at `version`.
    pub fn record_last_version(&mut self, version: u64) {
        if self.late_gap.is_none() {
            self.advance_complete_version(version);
        }
    }

    /// Gives the outdated entry at `index` its one origin back.
    pub fn confirm_origin(&mut self, index: u32) {
        let is_assumed = self.entries.get_stamps()[index as usize].marks_assumed_origin();
        self.update_entry(index, |entry| entry.set_origins(if is_assumed { Origins::Assumed } else { Origins::One }));
    }
}
