//! The format in which a table moves to another host or process.
//!
//! A chunk is a version byte and then records. A record is a type byte, a length byte and that many bytes of little-endian
//! fields. A reader ignores the bytes after the fields that it knows, and takes a record of an unknown type for a loss.
//! Times are milliseconds from the moment of the export.
//!
//! | Type | Fields, with their bits |
//! |---|---|
//! | [`LIVE`], [`EXPIRED`], [`REMOVED`] | The key's transport word (64), the flags (8), the attributes (8), the remaining time (32), the local and the remote address (32 or 128 each). For TCP, `next_sequence` (32), `acknowledged` (32) and `opened_time` (64). For an answered flow of another protocol that is no stream, the age of its first reply (32), which release 0.4 omits |
//! | [`EPOCHS`] | `opened_epoch` and `last_use` (64 each) of the connections that follow in the chunk |
//! | [`RANGE`], [`BLOCK`], [`EARLIER_RULES`] | The remaining time (32), and the [`Slot`]'s words (5 × 64) and ports (2 × 16) |
//! | [`GAPS`] | The [`GapExpiries`] (3 × 64, signed) |
//! | [`CHECKPOINT`] | The exporter's `complete_version` (64). It follows everything that the exporter had at that version |
//! | [`OUTDATED`] | The earliest version (64) under which the chunk's [outdated](super::outdated) entries may have been reversed |

use az::{Az, SaturatingAs, WrappingAs};
use bytes::{Buf, BufMut};
use epochwall_policy::{Direction, protocol};

use super::bloom_filter::FilterBlock;
use super::earlier_rules::EarlierRules;
use super::entry::{ANSWERED, EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, HAS_NIC, MOVING_ATTRIBUTES, Stamp};
use super::evicted::FlowRange;
use super::export::Removal;
use super::released;
use super::slot::{GapExpiries, Slot, SlotKind};
use crate::flow::FlowKey;

const FORMAT_VERSION: u8 = 2;
const MAX_CHUNK_LENGTH: usize = 64 * 1024;
/// Of an IPv6 TCP connection with its epochs, and an [`OUTDATED`] record.
const MAX_RECORD_LENGTH: usize = 92;

/// In milliseconds. It exceeds the delay after which a flow is a stream.
const MAX_REPLY_AGE: u32 = 60_000;

const LIVE: u8 = 1;
const EXPIRED: u8 = 2;
const REMOVED: u8 = 3;
const EPOCHS: u8 = 4;
const RANGE: u8 = 5;
const BLOCK: u8 = 6;
const GAPS: u8 = 7;
const CHECKPOINT: u8 = 8;
const OUTDATED: u8 = 9;
const EARLIER_RULES: u8 = 10;
const SLOT_TYPES: [(SlotKind, u8); 3] =
    [(SlotKind::FlowRange, RANGE), (SlotKind::FilterBlock, BLOCK), (SlotKind::EarlierRules, EARLIER_RULES)];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error("connection chunk has format version {0}; this agent reads versions 1 and {FORMAT_VERSION}")]
    UnknownVersion(u8),
    #[error("connection chunk has a truncated or invalid record at byte {0}; nothing was imported")]
    Malformed(usize),
    #[error("{rejected_count} connections exceed --max-connections {limit}; the others were imported")]
    TableFull { rejected_count: usize, limit: usize },
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum Presence {
    Live = LIVE,
    /// The exporter still has the entry.
    Expired = EXPIRED,
    Removed = REMOVED,
}

/// One connection of another table, without its verdict.
#[derive(Clone, Copy)]
pub(super) struct Record {
    pub key: FlowKey,
    pub presence: Presence,
    pub flags: u8,
    /// Those of [`MOVING_ATTRIBUTES`].
    pub attributes: u8,
    /// In milliseconds.
    pub remaining_time: u32,
    /// Not for TCP: the milliseconds since the first reply, or 0.
    pub next_sequence: u32,
    pub acknowledged: u32,
    pub stamp: Stamp,
}

impl Record {
    pub fn create_removal(Removal { key, origin, last_use }: Removal) -> Self {
        let entry = Entry::new(key, HAS_NIC | if origin == Direction::Egress { EGRESS_ORIGIN } else { 0 });
        Self { presence: Presence::Removed, ..Self::new(&entry, Stamp { last_use, ..Stamp::default() }, 0) }
    }

    #[inline]
    pub fn new(entry: &Entry, stamp: Stamp, now: u64) -> Self {
        let Entry { key, flags, attributes, next_sequence, acknowledged, .. } = *entry;
        let remaining_time = entry.expiry.saturating_sub(now).saturating_as();
        let presence = if remaining_time == 0 { Presence::Expired } else { Presence::Live };
        let next_sequence = match key.get_protocol() {
            protocol::TCP => next_sequence,
            _ if flags & (ANSWERED | ESTABLISHED) != ANSWERED => 0,
            _ => now.wrapping_as::<u32>().wrapping_sub(next_sequence).cast_signed().max(0).cast_unsigned(),
        };
        let (flags, attributes) = (flags & !EXPORTED, attributes & MOVING_ATTRIBUTES);
        Self { key, presence, flags, attributes, remaining_time, next_sequence, acknowledged, stamp }
    }

    /// Returns the entry as it is at `now`, if its timeout is long enough.
    #[inline]
    pub fn to_entry(self, now: u64) -> Entry {
        let Self { key, attributes, next_sequence, acknowledged, .. } = self;
        let mut entry = Entry { attributes, next_sequence, acknowledged, ..Entry::new(key, 0) };
        entry.set_flags(self.flags);
        entry.expiry = now + u64::from(self.remaining_time);
        if key.get_protocol() != protocol::TCP {
            entry.next_sequence = now.wrapping_as::<u32>().wrapping_sub(next_sequence.min(MAX_REPLY_AGE));
        }
        entry
    }

    #[inline]
    fn decode(presence: Presence, mut fields: &[u8], [opened_epoch, last_use]: [u64; 2]) -> Option<Self> {
        let transport = fields.try_get_u64_le().ok()?;
        let (flags, attributes) = (fields.try_get_u8().ok()?, fields.try_get_u8().ok()?);
        let remaining_time = fields.try_get_u32_le().ok()?;
        let key = decode_addresses(&mut fields, transport)?;
        let (next_sequence, acknowledged, opened_time) = match key.get_protocol() {
            protocol::TCP => {
                (fields.try_get_u32_le().ok()?, fields.try_get_u32_le().ok()?, fields.try_get_u64_le().ok()?)
            }
            _ => (fields.try_get_u32_le().unwrap_or(0), 0, 0),
        };
        let stamp = Stamp { opened_epoch, opened_time, last_use };
        let is_valid = flags & EXPORTED == 0
            && attributes & !MOVING_ATTRIBUTES == 0
            && (presence == Presence::Live) == (remaining_time > 0);
        is_valid.then_some(Self {
            key,
            presence,
            flags,
            attributes,
            remaining_time,
            next_sequence,
            acknowledged,
            stamp,
        })
    }
}

#[inline]
pub(super) fn encode_addresses(bytes: &mut Vec<u8>, key: &FlowKey) {
    for [low, high] in [key.local, key.remote] {
        if key.is_ipv6() {
            bytes.put_u64_le(low);
            bytes.put_u64_le(high);
        } else {
            bytes.put_u32_le(low.wrapping_as::<u32>());
        }
    }
}

#[inline]
pub(super) fn decode_addresses(input: &mut &[u8], transport: u64) -> Option<FlowKey> {
    let mut decode_address = || match transport & FlowKey::IPV6 {
        0 => Some([input.try_get_u32_le().ok()?.into(), 0]),
        _ => Some([input.try_get_u64_le().ok()?, input.try_get_u64_le().ok()?]),
    };
    Some(FlowKey { local: decode_address()?, remote: decode_address()?, transport })
}

pub(super) struct ChunkWriter {
    bytes: Vec<u8>,
    epochs: [u64; 2],
    now: u64,
}

impl ChunkWriter {
    pub fn new(now: u64) -> Self {
        Self { bytes: vec![FORMAT_VERSION], epochs: [0; 2], now }
    }

    pub fn has_room(&self) -> bool {
        self.bytes.len() + MAX_RECORD_LENGTH <= MAX_CHUNK_LENGTH
    }

    /// Returns `None` if the chunk has no record.
    pub fn into_bytes(self) -> Option<Vec<u8>> {
        (self.bytes.len() > 1).then_some(self.bytes)
    }

    #[inline]
    fn write_record(&mut self, record_type: u8, write_fields: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.extend([record_type, 0]);
        let start = self.bytes.len();
        write_fields(&mut self.bytes);
        self.bytes[start - 1] = (self.bytes.len() - start).az();
    }

    #[inline]
    pub fn write_connection(&mut self, record: &Record) {
        let epochs = [record.stamp.opened_epoch, record.stamp.last_use];
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            self.write_record(EPOCHS, |bytes| epochs.into_iter().for_each(|epoch| bytes.put_u64_le(epoch)));
        }
        self.write_record(record.presence as u8, |bytes| {
            bytes.put_u64_le(record.key.transport);
            bytes.extend([record.flags, record.attributes]);
            bytes.put_u32_le(record.remaining_time);
            encode_addresses(bytes, &record.key);
            if record.key.get_protocol() == protocol::TCP {
                bytes.put_u32_le(record.next_sequence);
                bytes.put_u32_le(record.acknowledged);
                bytes.put_u64_le(record.stamp.opened_time);
            } else if record.next_sequence != 0 {
                bytes.put_u32_le(record.next_sequence);
            }
        });
    }

    /// Writes nothing unless `entry` is an unexpired [`Slot`].
    pub fn write_slot(&mut self, entry: &Entry) {
        let now = self.now;
        for (kind, record_type) in SLOT_TYPES {
            if let Some(slot) = Slot::from_entry(entry, kind).filter(|slot| now < slot.get_expiry()) {
                self.write_record(record_type, |bytes| {
                    bytes.put_u32_le((slot.get_expiry() - now).saturating_as());
                    slot.words.into_iter().for_each(|word| bytes.put_u64_le(word));
                    slot.ports.into_iter().for_each(|port| bytes.put_u16_le(port));
                });
            }
        }
    }

    /// Writes nothing for a table that has never had a gap.
    pub fn write_gaps(&mut self, expiries: GapExpiries) {
        let now = self.now.cast_signed();
        let get_offset = |expiry: u64| if expiry == 0 { i64::MIN } else { expiry.saturating_as::<i64>() - now };
        if expiries != GapExpiries::default() {
            let offsets = bytemuck::cast::<_, [u64; 3]>(expiries).map(get_offset);
            self.write_record(GAPS, |bytes| offsets.into_iter().for_each(|offset| bytes.put_i64_le(offset)));
        }
    }

    pub fn write_outdated_version(&mut self, version: u64) {
        self.write_record(OUTDATED, |bytes| bytes.put_u64_le(version));
    }

    pub fn write_checkpoint(&mut self, version: u64) {
        self.write_record(CHECKPOINT, |bytes| bytes.put_u64_le(version));
    }
}

/// What a chunk or a part of a file holds.
#[derive(Default)]
pub(super) struct TableContent {
    pub records: Vec<Record>,
    pub ranges: Vec<FlowRange>,
    pub blocks: Vec<FilterBlock>,
    pub earlier_rules: Vec<EarlierRules>,
    pub gap_expiries: GapExpiries,
    /// Zero if there is no checkpoint.
    pub complete_version: u64,
    /// Zero if it is unknown.
    pub outdated_version: u64,
    /// Whether a part could not be read.
    pub has_loss: bool,
}

impl TableContent {
    pub fn decode_chunk(chunk: &[u8], now: u64) -> Result<Self, ImportError> {
        let mut input = match chunk.split_first().ok_or(ImportError::Malformed(0))? {
            (&FORMAT_VERSION, input) => input,
            (&released::FORMAT_VERSION, _) => return released::decode_chunk(chunk, now),
            (&version, _) => return Err(ImportError::UnknownVersion(version)),
        };
        let (mut content, mut epochs) = (Self::default(), [0; 2]);
        content.records.reserve(input.len() / 24);
        while !input.is_empty() {
            let offset = chunk.len() - input.len();
            content.decode_record(&mut input, &mut epochs, now).ok_or(ImportError::Malformed(offset))?;
        }
        Ok(content)
    }

    #[inline]
    fn decode_record(&mut self, input: &mut &[u8], epochs: &mut [u64; 2], now: u64) -> Option<()> {
        let (record_type, length) = (input.try_get_u8().ok()?, input.try_get_u8().ok()?);
        let mut fields = input.split_off(..usize::from(length))?;
        match record_type {
            LIVE => self.records.push(Record::decode(Presence::Live, fields, *epochs)?),
            EXPIRED => self.records.push(Record::decode(Presence::Expired, fields, *epochs)?),
            REMOVED => self.records.push(Record::decode(Presence::Removed, fields, *epochs)?),
            EPOCHS => *epochs = decode_words(&mut fields)?,
            RANGE | BLOCK | EARLIER_RULES => {
                let expiry = now + u64::from(fields.try_get_u32_le().ok()?);
                let words = decode_words(&mut fields)?;
                let ports = [fields.try_get_u16_le().ok()?, fields.try_get_u16_le().ok()?];
                let (kind, _) = SLOT_TYPES.into_iter().find(|&(_, slot_type)| slot_type == record_type)?;
                self.add_slot(&bytemuck::cast(Slot::new(kind, words, ports, expiry)));
            }
            GAPS => {
                let offsets = decode_words::<3>(&mut fields)?;
                self.gap_expiries =
                    bytemuck::cast(offsets.map(|offset| now.saturating_add_signed(offset.cast_signed())));
            }
            CHECKPOINT => [self.complete_version] = decode_words(&mut fields)?,
            OUTDATED => [self.outdated_version] = decode_words(&mut fields)?,
            _ => self.has_loss = true,
        }
        Some(())
    }

    /// Returns whether `entry` is a valid [`Slot`].
    pub fn add_slot(&mut self, entry: &Entry) -> bool {
        let (range, block) = (FlowRange::from_slot(entry), FilterBlock::from_slot(entry));
        self.ranges.extend(range);
        self.blocks.extend(block);
        let rules = EarlierRules::from_slot(entry);
        self.earlier_rules.extend(rules);
        range.is_some() || block.is_some() || rules.is_some()
    }
}

fn decode_words<const COUNT: usize>(fields: &mut &[u8]) -> Option<[u64; COUNT]> {
    (fields.len() >= COUNT * size_of::<u64>()).then(|| std::array::from_fn(|_| fields.get_u64_le()))
}
