//! Selects what each export of a table includes.

use std::task::{Context, Poll};

use epochwall_policy::Direction;

use super::chunk::{ChunkWriter, Presence, Record};
use super::entry::{EXPORTED, RESET};
use super::store::{ConnectionStore, HEADER_INDEX};
use crate::flow::FlowKey;

/// The number of unexported changes that wakes the exporter. Fewer cost a handoff less than its one message does.
const BACKLOG_THRESHOLD: usize = 128;

/// An entry that was removed.
#[derive(Clone, Copy)]
pub(super) struct Removal {
    pub key: FlowKey,
    pub origin: Direction,
    /// See [`super::entry::Stamp::last_use`].
    pub last_use: u64,
}

/// One export, between whose chunks the table can change. Slots come first, so that no copy loses an evicted entry
/// before it has the gap.
pub(super) struct ExportRound {
    removals: Vec<Removal>,
    slot_cursor: u32,
    /// The next index among the changed entries, and among the refreshed ones.
    entry_cursors: [u32; 2],
    complete_version: u64,
}

impl ConnectionStore {
    #[inline]
    fn has_backlog(&self) -> bool {
        self.changed.get_count() + self.changed_slots.get_count() + self.removals.len() >= BACKLOG_THRESHOLD
    }

    pub(super) fn poll_backlog(&mut self, context: &Context<'_>) -> Poll<()> {
        self.export_waker = (!self.has_backlog()).then(|| context.waker().clone());
        if self.export_waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// A worker calls this after each batch.
    #[inline]
    pub fn wake_exporter(&mut self) {
        if self.export_waker.is_some()
            && self.has_backlog()
            && let Some(waker) = self.export_waker.take()
        {
            waker.wake();
        }
    }

    /// Makes the next export include everything, and the unconfirmed removals of TCP entries again.
    pub(super) fn mark_all_changed(&mut self) {
        self.changed.fill(self.used_count);
        self.slot_indexes.iter().for_each(|&index| self.changed_slots.set(index, true));
        self.removals.extend(self.pins.iter_removals());
        self.exported_version = 0;
    }

    /// Makes the next whole copy repeat the removals among `records`, which are from this host's previous process.
    pub(super) fn inherit_removals(&mut self, records: &[Record]) {
        for record in records.iter().filter(|record| record.presence != Presence::Live) {
            self.pins.inherit_removal(record);
        }
    }

    pub(super) fn mark_all_exported(&mut self) {
        self.entries[..self.used_count as usize].iter_mut().for_each(|entry| entry.flags |= EXPORTED);
    }

    #[inline]
    pub(super) fn describe_removal(&self, index: u32) -> Removal {
        let (entry, stamp) = (self.get(index), self.entries.get_stamps()[index as usize]);
        Removal { key: entry.key, origin: entry.get_origin(), last_use: stamp.last_use }
    }

    pub(super) fn start_export(&mut self, now: u64) -> ExportRound {
        self.expire_late_gap(now);
        let complete_version = self.entries.get_header().complete_version;
        ExportRound {
            removals: std::mem::take(&mut self.removals),
            slot_cursor: 0,
            entry_cursors: [0; 2],
            complete_version,
        }
    }

    /// Returns `None` once `round` is complete.
    pub(super) fn export_chunk(&mut self, round: &mut ExportRound, now: u64) -> Option<Vec<u8>> {
        let mut writer = ChunkWriter::new(now);
        while writer.has_room() {
            if let Some(index) = self.take_changed_slot(&mut round.slot_cursor) {
                match index {
                    HEADER_INDEX => writer.write_gaps(self.entries.get_header().gap_expiries),
                    _ => writer.write_slot(self.get(index)),
                }
            } else if let Some(removal) = round.removals.pop() {
                self.export_removal(&mut writer, removal);
            } else if let Some(index) = self.take_changed_entry(&mut round.entry_cursors) {
                self.export_entry(&mut writer, index, now);
            } else {
                // An entry that was evicted during the round is only in the slots of the next.
                if round.complete_version > self.exported_version && self.changed_slots.get_count() == 0 {
                    self.exported_version = round.complete_version;
                    writer.write_checkpoint(round.complete_version);
                }
                break;
            }
        }
        writer.into_bytes()
    }

    fn export_removal(&mut self, writer: &mut ChunkWriter, removal: Removal) {
        match self.find_any(&removal.key, self.hash_key(&removal.key)) {
            // A newer connection with the same key has its own record, which replaces the copy.
            Some(index) => self.get_mut(index).flags |= EXPORTED,
            None => writer.write_connection(&Record::create_removal(removal)),
        }
    }

    #[inline]
    fn export_entry(&mut self, writer: &mut ChunkWriter, index: u32, now: u64) {
        let entry = &mut self.entries[index as usize];
        if entry.expiry == 0 {
            return;
        }
        // Only an entry that has forwarded here gets slack, so that repeated moves add none.
        let (slack, has_forwarded) = (self.timeouts.get_expiry_slack(entry), entry.is_permitted());
        if entry.flags & (EXPORTED | RESET) == 0 && has_forwarded && self.timeouts.get_idle_time(entry, now) < slack {
            entry.expiry += slack;
        }
        entry.flags |= EXPORTED;
        if entry.is_outdated() {
            writer.write_outdated_version(self.outdated_version.unwrap_or(0));
        }
        writer.write_connection(&Record::new(self.get(index), self.entries.get_stamps()[index as usize], now));
    }

    #[inline]
    fn take_changed_slot(&mut self, cursor: &mut u32) -> Option<u32> {
        let index = self.changed_slots.find_from(*cursor);
        *cursor = index.map_or(u32::MAX, |index| index + 1);
        index.inspect(|&index| self.changed_slots.set(index, false))
    }

    #[inline]
    fn take_changed_entry(&mut self, cursors: &mut [u32; 2]) -> Option<u32> {
        let index = [&self.changed, &self.refreshed].into_iter().zip(cursors).find_map(|(set, start)| {
            let index = set.find_from(*start);
            *start = index.map_or(u32::MAX, |index| index + 1);
            index
        })?;
        self.changed.set(index, false);
        self.refreshed.set(index, false);
        Some(index)
    }
}
