//! What a takeover passes on besides a VM's connections: its datagrams in transit, and the histories of its links.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::VmState;
use super::fragments::SavedDatagram;
use super::link_history::LinkHistory;

/// Its times are those of this host's clock.
#[derive(Serialize, Deserialize)]
pub struct SavedFilterState {
    datagrams: Vec<SavedDatagram>,
    link_histories: BTreeMap<String, LinkHistory>,
}

impl VmState {
    pub fn save_filter_state(&self, now: u64) -> SavedFilterState {
        SavedFilterState { datagrams: self.fragments.save_datagrams(now), link_histories: self.link_histories.clone() }
    }

    /// Call this before the first packet.
    pub fn restore_filter_state(&mut self, saved: SavedFilterState) {
        self.fragments.restore_datagrams(saved.datagrams);
        self.link_histories = saved.link_histories;
    }
}
