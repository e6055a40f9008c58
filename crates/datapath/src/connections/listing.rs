//! Copies a table's live entries in short parts, for work that must not hold its lock.

use epochwall_policy::Direction;

use super::ConnectionTable;
use super::store::ConnectionStore;
use crate::clock::read_table_time;
use crate::flow::FlowKey;

/// Copying so many entries takes about 5 µs.
const PART_LENGTH: u32 = 1024;

/// An entry that has neither expired nor closed.
#[derive(Clone, Copy)]
pub(crate) struct EntryCopy {
    pub index: u32,
    pub key: FlowKey,
    pub origin: Direction,
    pub has_both_origins: bool,
    /// The version under which a denial of the reverse direction gives an outdated entry its one origin back.
    pub outdated_version: Option<u64>,
    pub has_former_tenant: bool,
}

impl ConnectionStore {
    fn copy_entry(&self, index: u32, now: u64) -> Option<EntryCopy> {
        let entry = Some(self.get(index)).filter(|entry| entry.expiry > now && !entry.is_closed())?;
        Some(EntryCopy {
            index,
            key: entry.key,
            origin: entry.get_origin(),
            has_both_origins: entry.has_both_origins(),
            outdated_version: self.outdated_version.filter(|_| entry.is_outdated()),
            has_former_tenant: entry.has_former_tenant(),
        })
    }
}

impl ConnectionTable {
    /// Applies the packets that the flow caches have forwarded to the entries.
    pub(crate) fn collect_cached_activity(&self, now: u64) {
        let mut cursor = 0;
        while self.access_state(|state| state.connections.collect_next_part(&mut cursor, now)) == Some(true) {}
    }

    /// Returns the entries of the part that starts at index `start`, and the start of the next part if there is one.
    /// An entry keeps its index for life, so the parts have every entry that exists throughout, once.
    pub(crate) fn copy_part(&self, start: u32) -> (Vec<EntryCopy>, Option<u32>) {
        let (now, mut entries) = (read_table_time(), Vec::with_capacity(PART_LENGTH as usize));
        let next_start = self.access_state(|state| {
            let store = &state.connections;
            let end = start.saturating_add(PART_LENGTH).min(store.get_used_count());
            entries.extend((start..end).filter_map(|index| store.copy_entry(index, now)));
            (end < store.get_used_count()).then_some(end)
        });
        (entries, next_start.flatten())
    }
}
