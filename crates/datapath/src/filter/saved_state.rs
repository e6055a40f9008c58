//! What a takeover passes on besides a VM's connections: its datagrams in transit, and the histories of its links and versions.

use std::collections::BTreeMap;

use epochwall_encoding::{Extension, tags};
use serde::{Deserialize, Serialize};

use super::VmState;
use super::fragments::SavedDatagram;
use super::link_history::LinkHistory;
use super::revocations::EnforcementHistory;
use super::untracked::UntrackedConnections;

/// Its times are those of this host's clock.
#[derive(Serialize, Deserialize)]
pub struct SavedFilterState {
    datagrams: Vec<SavedDatagram>,
    link_histories: BTreeMap<String, LinkHistory>,
    enforcement: Extension<EnforcementHistory, { tags::SAVED_ENFORCEMENT }>,
    untracked: Extension<UntrackedConnections, { tags::SAVED_UNTRACKED_CONNECTIONS }>,
}

impl VmState {
    pub fn save_filter_state(&self, now: u64) -> SavedFilterState {
        let mut untracked = self.untracked.clone();
        untracked.adoption_end_time = untracked.adoption_end_time.max(self.adoptions.get_end_time());
        SavedFilterState {
            datagrams: self.fragments.save_datagrams(now),
            link_histories: self.link_histories.clone(),
            enforcement: Extension::new(self.policies.enforcement.clone()),
            untracked: Extension::new(untracked),
        }
    }

    /// Call this before the first packet.
    pub fn restore_filter_state(&mut self, saved: SavedFilterState) {
        self.fragments.restore_datagrams(saved.datagrams);
        self.link_histories = saved.link_histories;
        self.policies.enforcement = saved.enforcement.0.unwrap_or_default();
        self.untracked = saved.untracked.0.unwrap_or_default();
    }
}
