//! TCP entries from before another host ran the VM without pinning them.
//!
//! That host may have seen their ports reused in the other direction, so they have [`Origins::Provisional`], and need the rules
//! of both directions. Each gets its origin back from the current source's record, which pins it, or if the rules have denied
//! the reverse ever since.

use epochwall_policy::{Action, protocol};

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
        if self.outdated_version.is_none_or(|lowest| version < lowest) {
            self.outdated_version = Some(version);
            self.clear_generations();
        }
    }

    /// Whether the entry at `index` is outdated, but cannot have been reversed. `reverse_action` is of the rules at `version`.
    pub fn is_reversal_excluded(&self, index: u32, reverse_action: Action, version: u64) -> bool {
        self.get(index).is_outdated() && reverse_action == Action::Deny && self.outdated_version == Some(version)
    }

    /// Gives the outdated entry at `index` its one origin back.
    pub fn confirm_origin(&mut self, index: u32) {
        self.update_entry(index, |entry| entry.set_origins(Origins::One));
    }
}
