//! The format in which connections move to another host or process, and the rules for merging them.
//!
//! A chunk is a version byte and then records. A record is, in little-endian order: the key's transport word (48
//! bits), the state flags (8), the expected TCP sequence number (32), the remaining milliseconds (32; zero removes the
//! entry), and the local and remote addresses (32 or 128 each). In a removal of a flow that does not show its origin, a
//! sequence number other than zero says that the exporter still has the expired entry.
//!
//! A context record applies to the records that follow it in its chunk. It has [`CONTEXT_KEY`], their NIC's tag as its
//! sequence number, their [`Entry::get_sequence_offset`] as its local address, and the flags [`KNOWN_NIC`],
//! [`UNCERTAIN_ORIGIN`], [`INHERITED_UNCERTAINTY`], [`BEFORE_TENANT_CHANGE`] and [`OPENED_ON_EXPORTER`].
//! Release 0.2 writes none, and reads one as the removal of an entry that cannot exist.
//!
//! A [`FlowRange`] is two such removals with [`RANGE_TRANSPORT`], one for its first client and one for its last. Each has the
//! client's port as its local port, one of [`FlowRange::ports`] as its remote port, and the client's address as the remote
//! one. Their sequence numbers are the service and the remaining milliseconds.
//! A [`FilterBlock`] is one such removal, with the remaining milliseconds as the sequence number.
//! A [`RuleFragment`] is one such removal, with its version's id as the sequence number.

use std::task::{Context, Poll};

use az::{SaturatingAs, WrappingAs};
use bytes::{Buf, BufMut};
use epochwall_policy::{Direction, protocol};

use super::bloom_filter::FilterBlock;
use super::entry::{
    ANSWERED, EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, FORMER_TENANT, HAS_NIC, LOCALLY_OPENED, MOVED,
    OriginCertainty, RESET, STATE_FLAGS,
};
use super::evicted::{Client, FlowRange, RULE_VERSION};
use super::saved_rules::RuleFragment;
use super::store::ConnectionStore;
use crate::flow::FlowKey;

const FORMAT_VERSION: u8 = 1;
const MAX_CHUNK_LENGTH: usize = 64 * 1024;
const TRANSPORT_LENGTH: usize = 6;
const FIXED_LENGTH: usize = TRANSPORT_LENGTH + 9;
const MAX_RECORD_LENGTH: usize = FIXED_LENGTH + 32;
/// An echo of protocol 0.
const CONTEXT_KEY: FlowKey = FlowKey { local: [0; 2], remote: [0; 2], transport: FlowKey::ECHO };
/// An IPv6 echo of protocol 0, which has its payload in place of the addresses.
const NOTICE_TRANSPORT: u64 = FlowKey::ECHO | FlowKey::IPV6;
/// An IPv6 echo of protocol 255.
const RANGE_TRANSPORT: u64 = FlowKey::ECHO | FlowKey::IPV6 | 0xff << 32;
const NOTICE_LENGTH: usize = 32;
const KNOWN_NIC: u8 = 1;
const UNCERTAIN_ORIGIN: u8 = 2;
const INHERITED_UNCERTAINTY: u8 = 4;
const BEFORE_TENANT_CHANGE: u8 = 8;
const OPENED_ON_EXPORTER: u8 = 16;
/// Bounds the memory of the removals that a repeated copy includes. Other protocols' copies expire within minutes.
const MAX_EXPORTED_REMOVALS: usize = 65_536;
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

/// The next entry index of an export among the changed entries, and among the refreshed ones.
pub(super) type ExportCursor = [u32; 2];

#[derive(Clone, Copy)]
pub(super) struct Record {
    key: FlowKey,
    /// The state flags and [`HAS_NIC`].
    flags: u8,
    next_sequence: u32,
    remaining_time: u32,
    origin_certainty: OriginCertainty,
    sequence_offset: u32,
    pub has_former_tenant: bool,
    /// The exporter's [`Entry::is_locally_opened`].
    is_opened_on_exporter: bool,
    /// Whether the exporter is on another host.
    is_from_peer: bool,
}

impl Record {
    fn create_removal(key: FlowKey) -> Self {
        Self {
            key,
            flags: HAS_NIC,
            next_sequence: 0,
            remaining_time: 0,
            origin_certainty: OriginCertainty::Certain,
            sequence_offset: 0,
            has_former_tenant: false,
            is_opened_on_exporter: false,
            is_from_peer: false,
        }
    }

    #[inline]
    fn new(entry: &Entry, remaining_time: u32) -> Self {
        let Entry { key, flags, next_sequence, .. } = *entry;
        let origin_certainty =
            if flags & HAS_NIC == 0 { OriginCertainty::Certain } else { entry.get_origin_certainty() };
        let sequence_offset = entry.get_sequence_offset();
        let next_sequence = if remaining_time == 0 && !key.shows_origin() { 1 } else { next_sequence };
        Self {
            key,
            flags: flags & !EXPORTED,
            next_sequence,
            remaining_time,
            origin_certainty,
            sequence_offset,
            has_former_tenant: entry.has_former_tenant(),
            is_opened_on_exporter: entry.is_locally_opened(),
            is_from_peer: false,
        }
    }

    /// Takes an entry of another process, without its verdict. Returns `None` if it is free or invalid, or if it has
    /// expired and is not kept under [`ConnectionStore::keeps_expired_flows`].
    pub fn from_entry(entry: &Entry, now: u64, keeps_expired_flows: bool) -> Option<Self> {
        let key = entry.key;
        let is_kept = |&time: &u32| time > 0 || keeps_expired_flows && entry.expiry != 0 && !key.shows_origin();
        let remaining_time = u32::try_from(entry.expiry.saturating_sub(now)).ok().filter(is_kept)?;
        let is_ipv4 = [key.local, key.remote].iter().all(|&[low, high]| low >> 32 | high == 0);
        (key.is_ipv6() || is_ipv4).then(|| Self::new(entry, remaining_time))
    }

    fn from_client((address, port): Client, port_bound: u16, next_sequence: u32) -> Self {
        let key = FlowKey::new(Direction::Egress, true, 0, [0, address], [0; 2]);
        let key = FlowKey { transport: RANGE_TRANSPORT | u64::from(port_bound) << 16 | u64::from(port), ..key };
        Self { flags: 0, next_sequence, ..Self::create_removal(key) }
    }

    fn get_client(&self) -> Client {
        (self.key.get_addresses(Direction::Ingress)[0], self.key.transport.wrapping_as())
    }

    /// Call this for a record of another host.
    pub fn inherit_uncertainty(&mut self) {
        self.is_from_peer = true;
        if self.origin_certainty == OriginCertainty::Pending {
            self.origin_certainty = OriginCertainty::Inherited;
        }
    }

    /// `context` is the tag, the flags and the sequence offset of the last context record in `chunk`, or zeros.
    #[inline]
    fn append_to(&self, chunk: &mut Vec<u8>, context: &mut (u32, u8, u32)) {
        let flags = u8::from(self.flags & HAS_NIC != 0) * KNOWN_NIC
            + u8::from(self.has_former_tenant) * BEFORE_TENANT_CHANGE
            + u8::from(self.is_opened_on_exporter) * OPENED_ON_EXPORTER
            + match self.origin_certainty {
                OriginCertainty::Certain => 0,
                OriginCertainty::Pending => UNCERTAIN_ORIGIN,
                OriginCertainty::Inherited => UNCERTAIN_ORIGIN | INHERITED_UNCERTAINTY,
            };
        let nic_tag = self.key.get_nic_tag();
        let own_context = (nic_tag, flags, self.sequence_offset);
        if std::mem::replace(context, own_context) != own_context {
            let key = FlowKey { local: [self.sequence_offset.into(), 0], ..CONTEXT_KEY };
            Self { flags, next_sequence: nic_tag, ..Self::create_removal(key) }.encode(chunk);
        }
        Self { key: self.key.with_nic_tag(0), flags: self.flags & STATE_FLAGS, ..*self }.encode(chunk);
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
        is_valid.then_some(Self { flags, next_sequence, remaining_time, ..Self::create_removal(key) })
    }
}

/// Returns a chunk that carries `payload` to [`decode_notice`], and whose import changes no table.
pub fn encode_notice(payload: [u8; NOTICE_LENGTH]) -> Vec<u8> {
    let [local, remote] = bytemuck::cast::<_, [[u64; 2]; 2]>(payload).map(|words| words.map(u64::from_le));
    let mut chunk = vec![FORMAT_VERSION];
    Record { flags: 0, ..Record::create_removal(FlowKey { local, remote, transport: NOTICE_TRANSPORT }) }
        .encode(&mut chunk);
    chunk
}

/// Returns the payload if `chunk` is from [`encode_notice`].
pub fn decode_notice(chunk: &[u8]) -> Option<[u8; NOTICE_LENGTH]> {
    let payload = *chunk.last_chunk()?;
    (encode_notice(payload) == chunk).then_some(payload)
}

/// What a chunk or a part of a file holds.
pub(super) struct TableContent {
    pub records: Vec<Record>,
    pub ranges: Vec<FlowRange>,
    pub blocks: Vec<FilterBlock>,
    pub fragments: Vec<RuleFragment>,
}

pub(super) fn decode_chunk(chunk: &[u8], now: u64) -> Result<TableContent, ImportError> {
    let (&version, mut input) = chunk.split_first().ok_or(ImportError::Malformed(0))?;
    if version != FORMAT_VERSION {
        return Err(ImportError::UnknownVersion(version));
    }
    let mut records = Vec::with_capacity(input.len() / (FIXED_LENGTH + 8));
    let (mut ranges, mut blocks, mut fragments) = (Vec::new(), Vec::new(), Vec::new());
    let (mut nic_tag, mut context_flags, mut sequence_offset) = (0, 0, 0);
    while !input.is_empty() {
        let offset = chunk.len() - input.len();
        let record = Record::decode(&mut input).ok_or(ImportError::Malformed(offset))?;
        if record.key.transport == CONTEXT_KEY.transport {
            sequence_offset = record.key.local[0].wrapping_as();
            (nic_tag, context_flags) = (record.next_sequence, record.flags);
        } else if let Some(fragment) = RuleFragment::new(record.key, record.next_sequence) {
            fragments.push(fragment);
        } else if let Some(block) = FilterBlock::new(record.key, now + u64::from(record.next_sequence)) {
            blocks.push(block);
        } else if record.key.transport >> 32 == RANGE_TRANSPORT >> 32 {
            let end = Record::decode(&mut input).ok_or(ImportError::Malformed(offset))?;
            let (service, expiry) = (record.next_sequence, now + u64::from(end.next_sequence));
            let ports = [record, end].map(|record| (record.key.transport >> 16).wrapping_as());
            ranges.push(FlowRange { service, first: record.get_client(), last: end.get_client(), ports, expiry });
        } else {
            records.push(Record {
                key: record.key.with_nic_tag(nic_tag),
                flags: record.flags | if context_flags & KNOWN_NIC == 0 { 0 } else { HAS_NIC },
                origin_certainty: match context_flags & (UNCERTAIN_ORIGIN | INHERITED_UNCERTAINTY) {
                    0 => OriginCertainty::Certain,
                    UNCERTAIN_ORIGIN => OriginCertainty::Pending,
                    _ => OriginCertainty::Inherited,
                },
                sequence_offset,
                has_former_tenant: context_flags & BEFORE_TENANT_CHANGE != 0,
                is_opened_on_exporter: context_flags & OPENED_ON_EXPORTER != 0,
                ..record
            });
        }
    }
    Ok(TableContent { records, ranges, blocks, fragments })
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

    /// Makes the following chunks include every entry, and the latest removals again.
    pub(super) fn mark_all_changed(&mut self) {
        self.changed.fill(self.used_count);
        self.removed_keys.extend(std::mem::take(&mut self.exported_removals).into_iter().rev());
    }

    /// Makes the next whole copy repeat the removals among `records`, which are from this host's previous process.
    pub(super) fn inherit_removals(&mut self, records: &[Record]) {
        records.iter().filter(|record| record.remaining_time == 0).for_each(|record| self.remember_removal(record.key));
    }

    pub(super) fn mark_all_exported(&mut self) {
        self.entries[..self.used_count as usize].iter_mut().for_each(|entry| entry.flags |= EXPORTED);
    }

    pub(super) fn mark_all_moved(&mut self) {
        self.clear_generations();
        self.entries[..self.used_count as usize]
            .iter_mut()
            .for_each(|entry| entry.timeout_class = entry.timeout_class & !LOCALLY_OPENED | MOVED);
    }

    fn remember_removal(&mut self, key: FlowKey) {
        if key.get_protocol() == protocol::TCP {
            if self.exported_removals.len() == MAX_EXPORTED_REMOVALS {
                self.exported_removals.pop_front();
            }
            self.exported_removals.push_back(key);
        }
    }

    /// Encodes the removals, and the changed and refreshed entries from `cursor` on. Returns `None` when there are none.
    /// Only a table that `is_incomplete` can get late records, so only its successor needs [`OPENED_ON_EXPORTER`].
    pub(super) fn export_chunk(&mut self, cursor: &mut ExportCursor, is_incomplete: bool, now: u64) -> Option<Vec<u8>> {
        let (mut chunk, mut context) = (vec![FORMAT_VERSION], (0, 0, 0));
        while chunk.len() + 2 * MAX_RECORD_LENGTH <= MAX_CHUNK_LENGTH {
            if let Some(key) = self.removed_keys.pop() {
                match self.find_any(&key, self.hash_key(&key)) {
                    // A newer connection with the same key has its own record, which replaces the copy.
                    Some(index) => self.get_mut(index).flags |= EXPORTED,
                    None => {
                        Record::create_removal(key).append_to(&mut chunk, &mut context);
                        self.remember_removal(key);
                    }
                }
                continue;
            }
            let Some(index) = self.take_next_change(cursor) else { break };
            let entry = &mut self.entries[index as usize];
            if entry.expiry == 0 {
                if let Some(range) =
                    FlowRange::from_slot(entry).filter(|range| now < range.expiry || range.service == RULE_VERSION)
                {
                    Record::from_client(range.first, range.ports[0], range.service).encode(&mut chunk);
                    Record::from_client(range.last, range.ports[1], range.expiry.saturating_sub(now).saturating_as())
                        .encode(&mut chunk);
                } else if let Some(block) = FilterBlock::from_slot(entry).filter(|block| now < block.expiry) {
                    let next_sequence = (block.expiry - now).saturating_as();
                    Record { flags: 0, next_sequence, ..Record::create_removal(block.key) }.encode(&mut chunk);
                } else if let Some(RuleFragment { key, version_id }) = RuleFragment::from_slot(entry) {
                    Record { flags: 0, next_sequence: version_id, ..Record::create_removal(key) }.encode(&mut chunk);
                }
                continue;
            }
            // Only an entry that has forwarded here gets slack, so that repeated moves add none.
            let (slack, has_forwarded) = (self.timeouts.get_expiry_slack(entry), entry.is_permitted());
            if entry.flags & (EXPORTED | RESET) == 0 && has_forwarded && self.timeouts.get_idle_time(entry, now) < slack
            {
                entry.expiry += slack;
            }
            entry.flags |= EXPORTED;
            let remaining_time = u32::try_from(entry.expiry.saturating_sub(now)).unwrap_or(u32::MAX);
            let mut record = Record::new(entry, remaining_time);
            record.is_opened_on_exporter &= is_incomplete;
            record.append_to(&mut chunk, &mut context);
        }
        (chunk.len() > 1).then_some(chunk)
    }

    #[inline]
    fn take_next_change(&mut self, cursor: &mut ExportCursor) -> Option<u32> {
        let index = [&self.changed, &self.refreshed].into_iter().zip(cursor).find_map(|(set, start)| {
            let index = set.find_from(*start);
            *start = index.map_or(u32::MAX, |index| index + 1);
            index
        })?;
        self.changed.set(index, false);
        self.refreshed.set(index, false);
        Some(index)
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
            _ => Err(ImportError::TableFull { rejected_count, limit: self.limit }),
        }
    }

    /// Returns `None` if the table is full.
    #[inline]
    fn merge_record(&mut self, record: &Record, hash: u32, now: u64) -> Option<()> {
        let mut imported = Entry::new(record.key, record.flags);
        imported.timeout_class |= MOVED | if record.has_former_tenant { FORMER_TENANT } else { 0 };
        imported.timeout_class |= if record.is_opened_on_exporter && !record.is_from_peer { LOCALLY_OPENED } else { 0 };
        // Other protocols keep a time there, which is of the exporter's clock.
        let is_tcp = record.key.get_protocol() == protocol::TCP;
        imported.next_sequence = if is_tcp { record.next_sequence } else { now.wrapping_as::<u32>() };
        imported.acknowledged = if is_tcp { record.next_sequence } else { record.origin_certainty as u32 };
        if is_tcp && record.flags & ESTABLISHED == 0 {
            imported.set_handshake_numbers(record.sequence_offset.saturating_as(), record.next_sequence);
        } else if is_tcp {
            imported.acknowledged = record.next_sequence.wrapping_sub(record.sequence_offset);
        }
        self.has_uncertain_origins |= record.origin_certainty == OriginCertainty::Pending;
        let longest_time = self.timeouts.get_timeout(&imported) + self.timeouts.get_expiry_slack(&imported);
        imported.expiry = now + longest_time.min(record.remaining_time.into());
        let is_removal = record.remaining_time == 0;
        let is_expired_flow = is_removal && record.next_sequence != 0 && !record.key.shows_origin();
        let is_kept = !is_removal || is_expired_flow && self.keeps_expired_flows;
        let is_legacy = record.flags & HAS_NIC == 0;
        self.has_legacy_entries |= is_legacy;
        self.revocations.has_imported_flows |= !record.key.shows_origin();
        let index = match is_legacy && record.key.get_nic_tag() == 0 {
            true => self.find_on_all_nics(record.key).next(),
            false => self.find_any(&record.key, hash),
        };
        if self.closed_keys.contains(&record.key) && index.is_none_or(|index| self.get(index).expiry <= now) {
            return Some(());
        }
        let Some(index) = index else {
            // An expired flow displaces no entry.
            let is_inserted = is_kept && (!is_removal || self.get_entry_count() < self.limit);
            if is_inserted && self.insert(imported, hash, now).is_none() {
                self.record_eviction(&imported, now);
                return None;
            }
            return Some(());
        };
        let timeout = self.timeouts.get_timeout(self.get(index));
        let entry = self.get_mut(index);
        imported.key = entry.key;
        // The records of this host's previous process are newer than the entries that it has passed on before.
        let is_record_older = record.is_from_peer || entry.timeout_class & MOVED == 0;
        let is_own_connection = is_tcp && entry.is_locally_opened() && is_record_older && entry.expiry > now;
        if is_own_connection && !is_removal && entry.get_origin() != imported.get_origin() {
            // A SYN on this host has shown the origin, so the record is of an earlier connection.
            return Some(());
        }
        entry.timeout_class |= MOVED | if is_own_connection { LOCALLY_OPENED } else { 0 };
        let has_local_traffic = is_own_connection || entry.generation != 0 && entry.expiry > now;
        if !has_local_traffic && is_kept {
            imported.flags |= entry.flags & EXPORTED;
            self.update_entry(index, |entry| entry.replace_with(imported));
        } else if !has_local_traffic {
            self.remove(index);
        } else if is_removal {
            if entry.get_origin_certainty() == OriginCertainty::Pending
                && (entry.get_origin() != imported.get_origin() || imported.is_origin_uncertain())
            {
                // The record may have expired after the local entry's first packet, which was then a reply.
                self.update_entry(index, |entry| entry.set_origin_certainty(OriginCertainty::Inherited));
            }
        } else if !imported.is_closed() {
            // The gate opened before the record arrived. The record knows who opened the connection: a local entry
            // in the other direction was created by a reply, and would survive the revocation of the real rule.
            let mut flags = entry.flags | imported.flags & (ANSWERED | ESTABLISHED);
            if entry.get_origin() != imported.get_origin() {
                flags = (flags ^ EGRESS_ORIGIN) | ANSWERED | ESTABLISHED;
                entry.generation = 0;
            }
            if !is_tcp && entry.get_origin_certainty() != record.origin_certainty {
                entry.set_origin_certainty(record.origin_certainty);
                entry.generation = 0;
            }
            let is_newer = entry.flags & ESTABLISHED == 0
                || imported.next_sequence.wrapping_sub(entry.next_sequence).cast_signed() > 0;
            if is_tcp && imported.flags & ESTABLISHED != 0 && is_newer {
                (entry.next_sequence, entry.acknowledged) = (imported.next_sequence, imported.acknowledged);
            }
            if flags == entry.flags {
                // A record is no packet, and restarts no timeout.
                self.update_entry(index, |entry| entry.expiry = entry.expiry.max(imported.expiry.min(now + timeout)));
            } else {
                self.change_flags(index, flags, now);
            }
        }
        Some(())
    }
}
