//! Copies a table's live entries in short parts, for work that must not hold its lock.

use epochwall_policy::{Direction, protocol};

use super::ConnectionTable;
use super::entry::{ANSWERED, ESTABLISHED, Entry, LOCAL_FIN, REMOTE_FIN};
use super::store::ConnectionStore;
use crate::clock::read_table_time;
use crate::flow::FlowKey;

/// Copying so many entries takes about 5 µs.
const PART_LENGTH: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// TCP in its handshake, or another protocol without a reply.
    Opening,
    Established,
    /// One side of a TCP connection has sent a FIN.
    HalfClosed,
}

/// An entry that has neither expired nor closed.
#[derive(Clone, Copy)]
pub(crate) struct EntryCopy {
    pub index: u32,
    pub key: FlowKey,
    pub origin: Direction,
    pub has_both_origins: bool,
    pub has_assumed_origin: bool,
    /// The entry has both origins until a rule allows either.
    pub is_origin_undecided: bool,
    /// The version under which a denial of the reverse direction gives an outdated entry its one origin back.
    pub outdated_version: Option<u64>,
    pub has_former_tenant: bool,
    pub state: ConnectionState,
    pub idle_time_ms: u64,
}

impl ConnectionStore {
    fn copy_entry(&self, index: u32, now: u64) -> Option<EntryCopy> {
        let entry = Some(self.get(index)).filter(|entry| entry.expiry > now && !entry.is_closed())?;
        Some(EntryCopy {
            index,
            key: entry.key,
            origin: entry.get_origin(),
            has_both_origins: entry.has_both_origins(),
            has_assumed_origin: entry.has_assumed_origin(),
            is_origin_undecided: false,
            outdated_version: self.outdated_version.filter(|_| entry.is_outdated()),
            has_former_tenant: entry.has_former_tenant(),
            state: get_state(entry),
            idle_time_ms: self.timeouts.get_idle_time(entry, now),
        })
    }
}

fn get_state(entry: &Entry) -> ConnectionState {
    match entry.key.get_protocol() {
        protocol::TCP if entry.flags & (LOCAL_FIN | REMOTE_FIN) != 0 => ConnectionState::HalfClosed,
        protocol::TCP if entry.flags & ESTABLISHED == 0 => ConnectionState::Opening,
        protocol::TCP => ConnectionState::Established,
        _ if entry.flags & ANSWERED == 0 => ConnectionState::Opening,
        _ => ConnectionState::Established,
    }
}

impl ConnectionTable {
    /// Returns a random number, which tells this table's indexes from another's.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Whether a connection may exist without an entry, because the table is late, or has lost or evicted entries.
    pub(crate) fn has_gap(&self) -> bool {
        self.access_state(|state| state.connections.has_table_gap(read_table_time())).unwrap_or(false)
    }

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
            for entry in entries.iter_mut().filter(|entry| entry.has_both_origins) {
                entry.is_origin_undecided = state.is_origin_undecided(&entry.key);
            }
            (end < store.get_used_count()).then_some(end)
        });
        (entries, next_start.flatten())
    }
}
