//! The format in which connections move to another host or process, and the rules for merging them.
//!
//! A chunk is a version byte and then records. A record is, in little-endian order: the key's transport word (48
//! bits), the state flags (8), the expected TCP sequence number (32), the remaining milliseconds (32; zero removes the
//! entry), and the local and remote addresses (32 or 128 each).

use std::task::{Context, Poll};

use az::WrappingAs;
use bytes::{Buf, BufMut};
use epochwall_policy::protocol;

use super::entry::{ANSWERED, EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, STATE_FLAGS};
use super::store::ConnectionStore;
use crate::flow::FlowKey;

const FORMAT_VERSION: u8 = 1;
const MAX_CHUNK_LENGTH: usize = 64 * 1024;
const TRANSPORT_LENGTH: usize = 6;
const FIXED_LENGTH: usize = TRANSPORT_LENGTH + 9;
const MAX_RECORD_LENGTH: usize = FIXED_LENGTH + 32;
/// The number of unexported changes that wakes the exporter. Fewer cost a handoff less than its one message does.
const BACKLOG_THRESHOLD: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error("connection chunk has format version {0}; this agent reads version {FORMAT_VERSION}")]
    UnknownVersion(u8),
    #[error("connection chunk has a truncated or invalid record at byte {0}; nothing was imported")]
    Malformed(usize),
    #[error("{rejected_count} connections exceed --max-connections {limit}; the others were imported")]
    TableFull { rejected_count: usize, limit: usize },
}

pub(super) struct Record {
    key: FlowKey,
    flags: u8,
    next_sequence: u32,
    remaining_time: u32,
}

impl Record {
    /// Takes an entry of another process, without its verdict. Returns `None` if it is free, expired or invalid.
    pub fn from_entry(entry: &Entry, now: u64) -> Option<Self> {
        let remaining_time = u32::try_from(entry.expiry.checked_sub(now)?).ok().filter(|&time| time > 0)?;
        let Entry { key, flags, next_sequence, .. } = *entry;
        let is_ipv4 = [key.local, key.remote].iter().all(|&[low, high]| low >> 32 | high == 0);
        let is_valid = key.transport < FlowKey::ECHO << 1 && (key.is_ipv6() || is_ipv4);
        is_valid.then_some(Self { key, flags: flags & STATE_FLAGS, next_sequence, remaining_time })
    }

    #[inline]
    fn encode(&self, chunk: &mut Vec<u8>) {
        chunk.put_slice(&self.key.transport.to_le_bytes()[..TRANSPORT_LENGTH]);
        chunk.put_u8(self.flags);
        chunk.put_u32_le(self.next_sequence);
        chunk.put_u32_le(self.remaining_time);
        for [low, high] in [self.key.local, self.key.remote] {
            if self.key.is_ipv6() {
                chunk.put_u64_le(low);
                chunk.put_u64_le(high);
            } else {
                chunk.put_u32_le(low.wrapping_as::<u32>());
            }
        }
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Self> {
        let transport = input.try_get_uint_le(TRANSPORT_LENGTH).ok()?;
        let flags = input.try_get_u8().ok()?;
        let (next_sequence, remaining_time) = (input.try_get_u32_le().ok()?, input.try_get_u32_le().ok()?);
        let mut decode_address = || match transport & FlowKey::IPV6 {
            0 => Some([input.try_get_u32_le().ok()?.into(), 0]),
            _ => Some([input.try_get_u64_le().ok()?, input.try_get_u64_le().ok()?]),
        };
        let key = FlowKey { local: decode_address()?, remote: decode_address()?, transport };
        let is_valid = flags & !STATE_FLAGS == 0 && transport < FlowKey::ECHO << 1;
        is_valid.then_some(Self { key, flags, next_sequence, remaining_time })
    }
}

pub(super) fn decode_chunk(chunk: &[u8]) -> Result<Vec<Record>, ImportError> {
    let (&version, mut input) = chunk.split_first().ok_or(ImportError::Malformed(0))?;
    if version != FORMAT_VERSION {
        return Err(ImportError::UnknownVersion(version));
    }
    let mut records = Vec::with_capacity(input.len() / (FIXED_LENGTH + 8));
    while !input.is_empty() {
        let offset = chunk.len() - input.len();
        records.push(Record::decode(&mut input).ok_or(ImportError::Malformed(offset))?);
    }
    Ok(records)
}

impl ConnectionStore {
    #[inline]
    fn has_backlog(&self) -> bool {
        self.changed.get_count() + self.removed_keys.len() >= BACKLOG_THRESHOLD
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

    /// Makes the following chunks include every entry.
    pub(super) fn mark_all_changed(&mut self) {
        self.changed.fill(self.used_count);
    }

    /// Encodes the removals, and the changed entries from index `cursor` on. Returns `None` when there are none.
    pub(super) fn export_chunk(&mut self, cursor: &mut u32, now: u64) -> Option<Vec<u8>> {
        let mut chunk = vec![FORMAT_VERSION];
        while chunk.len() + MAX_RECORD_LENGTH <= MAX_CHUNK_LENGTH {
            if let Some(key) = self.removed_keys.pop() {
                match self.find_any(&key, self.hash_key(&key)) {
                    // A newer connection with the same key has its own record, which replaces the copy.
                    Some(index) => self.get_mut(index).flags |= EXPORTED,
                    None => Record { key, flags: 0, next_sequence: 0, remaining_time: 0 }.encode(&mut chunk),
                }
                continue;
            }
            let Some(index) = self.changed.find_from(*cursor) else { break };
            self.changed.set(index, false);
            *cursor = index + 1;
            let entry = &mut self.entries[index as usize];
            if entry.expiry == 0 {
                continue;
            }
            entry.flags |= EXPORTED;
            let expiry = if entry.expiry > now { entry.expiry | self.timeouts.get_expiry_slack(entry) } else { now };
            let remaining_time = u32::try_from(expiry - now).unwrap_or(u32::MAX);
            Record {
                key: entry.key,
                flags: entry.flags & STATE_FLAGS,
                next_sequence: entry.next_sequence,
                remaining_time,
            }
            .encode(&mut chunk);
        }
        (chunk.len() > 1).then_some(chunk)
    }

    pub(super) fn import_records(&mut self, records: &[Record], now: u64) -> Result<(), ImportError> {
        self.reserve(records.len());
        self.restart_revocation_search();
        let mut rejected_count = 0;
        for records in records.chunks(64) {
            let hashes: arrayvec::ArrayVec<u32, 64> = records.iter().map(|record| self.hash_key(&record.key)).collect();
            hashes.iter().for_each(|&hash| self.prefetch_bucket(hash));
            for (record, hash) in records.iter().zip(hashes) {
                rejected_count += usize::from(self.merge_record(record, hash, now).is_none());
            }
        }
        match rejected_count {
            0 => Ok(()),
            _ => Err(ImportError::TableFull { rejected_count, limit: self.entries.len() }),
        }
    }

    /// Returns `None` if the table is full.
    #[inline]
    fn merge_record(&mut self, record: &Record, hash: u32, now: u64) -> Option<()> {
        let mut imported = Entry::new(record.key, hash, record.flags);
        // Other protocols keep a time there, which is of the exporter's clock.
        let is_tcp = record.key.get_protocol() == protocol::TCP;
        imported.next_sequence = if is_tcp { record.next_sequence } else { now.wrapping_as::<u32>() };
        let longest_time = self.timeouts.get_timeout(&imported) + self.timeouts.get_expiry_slack(&imported);
        imported.expiry = now + longest_time.min(record.remaining_time.into());
        let is_removal = record.remaining_time == 0;
        let Some(index) = self.find_any(&record.key, hash) else {
            return if is_removal { Some(()) } else { self.insert(imported, now).map(drop) };
        };
        let entry = self.get_mut(index);
        let has_local_traffic = entry.generation != 0 && entry.expiry > now;
        if is_removal {
            if !has_local_traffic {
                self.remove(index);
            }
        } else if !has_local_traffic {
            imported.flags |= entry.flags & EXPORTED;
            self.update_entry(index, |entry| entry.replace_with(imported));
        } else if !imported.is_closed() {
            // The gate opened before the record arrived. The record knows who opened the connection: a local entry
            // in the other direction was created by a reply, and would survive the revocation of the real rule.
            let mut flags = entry.flags | imported.flags & (ANSWERED | ESTABLISHED);
            if entry.get_origin() != imported.get_origin() {
                flags = (flags ^ EGRESS_ORIGIN) | ANSWERED | ESTABLISHED;
                entry.generation = 0;
            }
            self.update_entry(index, |entry| entry.set_flags(flags));
            self.restart_timeout(index, now);
        }
        Some(())
    }
}
