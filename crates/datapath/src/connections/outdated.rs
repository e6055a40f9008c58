//! TCP entries from before another host ran the VM without pinning them.
//!
//! That host may have seen their ports reused in the other direction, so they have [`Origins::Provisional`], and need the rules
//! of both directions. Each gets its origin back from the current source's record, which pins it, or if the rules have denied
//! the reverse ever since.

use epochwall_policy::protocol;

use super::chunk::Record;
use super::entry::{Entry, Origins};
use super::store::ConnectionStore;

impl Entry {
    #[inline]
    pub(super) fn is_outdated(&self) -> bool {
        self.get_origins() == Origins::Provisional && self.key.get_protocol() == protocol::TCP
    }

    pub(super) fn mark_outdated(&mut self) {
        if self.has_one_tcp_origin() {
            self.set_origins(Origins::Provisional);
        }
    }

    pub(super) fn has_one_tcp_origin(&self) -> bool {
        self.get_origins() == Origins::One && self.key.get_protocol() == protocol::TCP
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
                self.update_entry(index, |entry| {
                    entry.mark_outdated();
                    entry.generation = 0;
                });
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
        self.update_entry(index, |entry| entry.set_origins(Origins::One));
    }
}
