//! Merges another table's records into the entries.
//!
//! The origins of a flow are merged by union. Of two TCP connections with one key, the later one stays. Otherwise the
//! side that has forwarded in the later epoch has the newer state.

use std::cmp::Ordering;

use epochwall_policy::protocol;

use super::adopted::UNCONFIRMED;
use super::chunk::{ImportError, Presence, Record, TableContent};
use super::entry::{
    ANSWERED, EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, FORMER_TENANT, HAS_NIC, Origins, REPEATED, Stamp,
};
use super::store::ConnectionStore;

/// Where a table comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Exporter {
    EarlierProcess,
    Peer,
    /// A peer that has sent its table for an earlier epoch, so that a third host may have run the VM since.
    EarlierPeer,
}

impl ConnectionStore {
    pub(super) fn import_content(
        &mut self,
        content: TableContent,
        exporter: Exporter,
        now: u64,
    ) -> Result<(), ImportError> {
        let TableContent {
            records,
            ranges,
            blocks,
            earlier_rules,
            gap_expiries,
            complete_version,
            outdated_version,
            has_loss,
        } = content;
        self.flush_slots();
        if records.iter().any(Record::is_outdated) {
            self.lower_outdated_version(outdated_version);
        }
        if has_loss {
            self.record_loss(now);
        }
        self.import_gaps(gap_expiries, now);
        earlier_rules.into_iter().for_each(|rules| self.add_earlier_rules(rules, now));
        blocks.into_iter().for_each(|block| self.add_filter_block(block, now));
        ranges.into_iter().for_each(|range| self.add_range(range, now));
        self.reserve(records.len());
        self.restart_revocation_search();
        let mut rejected_count = 0;
        for records in records.chunks(64) {
            let hashes: arrayvec::ArrayVec<u32, 64> = records.iter().map(|record| self.hash_key(&record.key)).collect();
            hashes.iter().for_each(|&hash| self.prefetch_bucket(hash));
            for (record, hash) in records.iter().zip(hashes) {
                rejected_count += usize::from(self.merge_record(record, exporter, hash, now).is_none());
            }
        }
        if exporter == Exporter::EarlierPeer && complete_version != 0 {
            self.lower_outdated_version(complete_version);
        }
        self.advance_complete_version(complete_version);
        match rejected_count {
            0 => Ok(()),
            _ => Err(ImportError::TableFull { rejected_count, limit: self.limit }),
        }
    }

    /// Returns `None` if the table is full.
    #[inline]
    fn merge_record(&mut self, record: &Record, exporter: Exporter, hash: u32, now: u64) -> Option<()> {
        let (mut imported, mut stamp) = (record.to_entry(now), record.stamp);
        let longest_time = self.timeouts.get_timeout(&imported) + self.timeouts.get_expiry_slack(&imported);
        imported.expiry = imported.expiry.min(now + longest_time);
        if exporter != Exporter::EarlierProcess {
            stamp = stamp.into_copy();
        }
        match (imported.get_origins(), exporter) {
            _ if imported.is_outdated() => {}
            (Origins::Provisional, Exporter::Peer | Exporter::EarlierPeer) => imported.set_origins(Origins::Both),
            (Origins::One | Origins::Assumed, Exporter::EarlierPeer) => imported.mark_outdated(&mut stamp),
            // The time of its first packet is unknown.
            (Origins::Provisional, Exporter::EarlierProcess) => self.provisional_since = Some(0),
            _ => {}
        }
        let is_live = record.presence == Presence::Live;
        let is_kept =
            is_live || record.presence == Presence::Expired && self.keeps_expired_flows && !record.key.shows_origin();
        let is_legacy = record.flags & HAS_NIC == 0;
        self.has_legacy_entries |= is_legacy;
        let index = match is_legacy && record.key.get_nic_tag() == 0 {
            true => self.find_on_all_nics(record.key).next(),
            false => self.find_any(&record.key, hash),
        };
        if self.closed_keys.contains(&record.key) && index.is_none_or(|index| self.get(index).expiry <= now) {
            return Some(());
        }
        let Some(index) = index else {
            // An expired flow displaces no entry.
            let is_inserted = is_kept && (is_live || self.get_entry_count() < self.limit);
            if is_inserted && self.insert(imported, stamp, hash, now).is_some() || !is_kept {
                return Some(());
            }
            self.record_eviction(&imported, now);
            return (!is_live).then_some(());
        };
        let own_stamp = self.entries.get_stamps()[index as usize];
        let (is_newer, is_expired) = (stamp.last_use >= own_stamp.last_use, self.get(index).expiry <= now);
        stamp.last_use = stamp.last_use.max(own_stamp.last_use);
        if !is_live && !is_newer && !is_expired {
            // The record may have expired after the entry's first packet, which was then a reply.
            self.keep_both_origins(index);
        } else if !is_kept {
            self.remove(index);
        } else if is_expired || !is_live {
            self.replace_entry(index, imported, stamp);
        } else if record.key.get_protocol() != protocol::TCP {
            self.merge_flow(index, &imported, exporter, is_newer);
            self.entries.get_stamps_mut()[index as usize].last_use = stamp.last_use;
        } else if self.get(index).get_origin() != imported.get_origin() {
            self.merge_reversed_connection(index, imported, stamp, is_newer && exporter == Exporter::EarlierProcess);
        } else {
            if !(stamp.marks_assumed_origin() && exporter == Exporter::EarlierProcess) {
                (stamp.opened_epoch, stamp.opened_time) = stamp.get_opening().max(own_stamp.get_opening());
            }
            // An origin that either side is sure of holds for both.
            if imported.is_outdated() && exporter != Exporter::EarlierProcess && self.get(index).has_one_tcp_origin() {
                imported.set_origins(self.get(index).get_origins());
            } else if self.get(index).is_outdated() && imported.has_one_tcp_origin() {
                self.update_entry(index, |entry| entry.set_origins(imported.get_origins()));
                self.get_mut(index).generation = 0;
            }
            match is_newer {
                true => self.replace_entry(index, imported, stamp),
                false => self.merge_earlier_state(index, &imported, stamp),
            }
        }
        Some(())
    }

    fn replace_entry(&mut self, index: u32, imported: Entry, stamp: Stamp) {
        self.entries.get_stamps_mut()[index as usize] = stamp;
        self.update_entry(index, |entry| {
            entry.replace_with(Entry { key: entry.key, flags: imported.flags | entry.flags & EXPORTED, ..imported })
        });
    }

    /// Merges two unexpired entries of a protocol other than TCP. A record is no packet, and restarts no timeout.
    fn merge_flow(&mut self, index: u32, imported: &Entry, exporter: Exporter, is_newer: bool) {
        self.update_entry_state(index, |entry| {
            let is_reversed = entry.get_origin() != imported.get_origin();
            let mut flags = entry.flags | imported.flags & (ANSWERED | ESTABLISHED | REPEATED);
            let origins = match (entry.get_origins(), imported.get_origins()) {
                // The gate opened before the record arrived, which knows who opened the flow.
                (Origins::Provisional, origins) if exporter != Exporter::EarlierProcess => {
                    if is_reversed {
                        flags = (flags ^ EGRESS_ORIGIN) | ANSWERED | ESTABLISHED;
                    }
                    origins
                }
                (own, other) if own == other && !is_reversed => own,
                _ => Origins::Both,
            };
            if origins != entry.get_origins() || is_reversed {
                entry.generation = 0;
            }
            if is_newer {
                entry.attributes = entry.attributes & !FORMER_TENANT | imported.attributes & FORMER_TENANT;
            }
            entry.set_flags(flags);
            entry.set_origins(origins);
        });
        let entry = self.get_mut(index);
        entry.expiry = entry.expiry.max(imported.expiry);
    }

    /// `is_update` says that `imported` is a later state of the same table.
    fn merge_reversed_connection(&mut self, index: u32, imported: Entry, stamp: Stamp, is_update: bool) {
        let own_stamp = self.entries.get_stamps()[index as usize];
        // Release 0.3 has no stamps.
        let is_ordered = stamp.opened_epoch != 0 && own_stamp.opened_epoch != 0;
        match stamp.get_opening().cmp(&own_stamp.get_opening()) {
            Ordering::Less if is_ordered => {}
            Ordering::Greater if is_ordered => self.replace_entry(index, imported, stamp),
            _ if is_update || own_stamp.is_copy() => self.replace_entry(index, imported, stamp),
            _ => self.update_entry(index, |entry| {
                entry.set_origins(Origins::Both);
                entry.generation = 0;
            }),
        }
    }

    /// Adds what an earlier host knew of a TCP connection that has forwarded here since.
    fn merge_earlier_state(&mut self, index: u32, imported: &Entry, stamp: Stamp) {
        self.entries.get_stamps_mut()[index as usize] = stamp;
        if imported.is_closed() {
            return;
        }
        self.update_entry_state(index, |entry| {
            let is_ahead = entry.flags & ESTABLISHED == 0
                || imported.next_sequence.wrapping_sub(entry.next_sequence).cast_signed() > 0;
            if imported.flags & ESTABLISHED != 0 && is_ahead {
                (entry.next_sequence, entry.acknowledged) = (imported.next_sequence, imported.acknowledged);
            }
            let is_confirmed = entry.is_unconfirmed() && imported.flags & ESTABLISHED != 0;
            let own_flags = if is_confirmed { entry.flags & !UNCONFIRMED } else { entry.flags };
            entry.set_flags(own_flags | imported.flags & (ANSWERED | ESTABLISHED));
        });
    }
}
