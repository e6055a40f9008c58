//! The chunks and files of releases 0.1 to 0.3. Their entries have no stamps, and their rule histories are ignored.
//!
//! A chunk is a version byte and then records: the key's transport word (48 bits), the state flags (8), a sequence number
//! (32), the remaining milliseconds (32; zero removes the entry), and the two addresses. Everything else is written as the
//! removal of a key that cannot exist, which the upper bits of its transport word identify.

use az::{SaturatingAs, WrappingAs};
use bytes::{Buf, BufMut};
use epochwall_policy::{Direction, protocol};

use super::bloom_filter::FilterBlock;
use super::chunk::{ImportError, Presence, Record, TableContent, decode_addresses, encode_addresses};
use super::entry::{ESTABLISHED, Entry, FORMER_TENANT, HAS_NIC, Origins, RESET, STATE_FLAGS, Stamp};
use super::evicted::FlowRange;
use crate::flow::FlowKey;

pub(super) const FORMAT_VERSION: u8 = 1;
const TRANSPORT_LENGTH: usize = 6;

/// Applies to the records that follow: their NIC's tag is its sequence number, and their sequence offset its local address.
const CONTEXT: u64 = FlowKey::ECHO;
/// Has 32 bytes of the agent's in place of the addresses.
const NOTICE: u64 = FlowKey::ECHO | FlowKey::IPV6;
const BLOCK: u64 = NOTICE | 0xf0 << 32;
const RULE_FRAGMENT: u64 = NOTICE | 0xfe << 32;
/// One record for the first client with the service, and one for the last with the remaining time.
const RANGE: u64 = NOTICE | 0xff << 32;

// The flags of a context record.
const KNOWN_NIC: u8 = 1;
const UNCERTAIN_ORIGIN: u8 = 2;
const INHERITED_UNCERTAINTY: u8 = 4;
const BEFORE_TENANT_CHANGE: u8 = 8;
const OPENED_ON_EXPORTER: u8 = 16;

// The services of ranges that are not evicted flows.
const LOST_TABLE: u32 = 1 << 27;
const RULE_VERSION: u32 = 1 << 31;

/// The attribute bits of an entry in a file that is another host's copy, and those that tell it.
const COPY_ATTRIBUTES: [u8; 2] = [0x20, 0x28];
const FRAGMENT_SLOT_KIND: u8 = 0xfe;

#[derive(Clone, Copy)]
struct RawRecord {
    key: FlowKey,
    flags: u8,
    sequence: u32,
    remaining_time: u32,
}

impl RawRecord {
    fn from_words([first, second, third, fourth]: [u64; 4], transport: u64, sequence: u32) -> Self {
        let key = FlowKey { local: [first, second], remote: [third, fourth], transport };
        Self { key, flags: 0, sequence, remaining_time: 0 }
    }

    fn encode(&self, chunk: &mut Vec<u8>) {
        chunk.put_uint_le(self.key.transport, TRANSPORT_LENGTH);
        chunk.put_u8(self.flags);
        chunk.put_u32_le(self.sequence);
        chunk.put_u32_le(self.remaining_time);
        encode_addresses(chunk, &self.key);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let (transport, flags) = (input.try_get_uint_le(TRANSPORT_LENGTH).ok()?, input.try_get_u8().ok()?);
        let (sequence, remaining_time) = (input.try_get_u32_le().ok()?, input.try_get_u32_le().ok()?);
        let key = decode_addresses(input, transport)?;
        (flags & !STATE_FLAGS == 0 && transport < FlowKey::ECHO << 1).then_some(Self {
            key,
            flags,
            sequence,
            remaining_time,
        })
    }

    /// Returns the connection of an ordinary record.
    fn to_record(self, context: &Self) -> Record {
        let has_flag = |flag| context.flags & flag != 0;
        let flags = self.flags | if has_flag(KNOWN_NIC) { HAS_NIC } else { 0 };
        let mut entry = Entry::new(self.key.with_nic_tag(context.sequence), flags);
        (entry.expiry, entry.next_sequence) = (self.remaining_time.into(), self.sequence);
        entry.attributes |= if has_flag(BEFORE_TENANT_CHANGE) { FORMER_TENANT } else { 0 };
        set_sequence_offset(&mut entry, context.key.local[0].wrapping_as());
        if has_flag(UNCERTAIN_ORIGIN) {
            entry.set_origins(if has_flag(INHERITED_UNCERTAINTY) { Origins::Both } else { Origins::Provisional });
        }
        let record = Record::new(&entry, create_stamp(!has_flag(OPENED_ON_EXPORTER)), 0);
        let is_removed = self.remaining_time == 0 && self.sequence == 0;
        Record { presence: if is_removed { Presence::Removed } else { record.presence }, ..record }
    }
}

fn create_stamp(is_copy: bool) -> Stamp {
    if is_copy { Stamp::default() } else { Stamp::new(0, 0) }
}

/// Returns how far `acknowledged` is behind `next_sequence`, or during the handshake the length of the early data.
fn get_sequence_offset(entry: &Entry) -> u32 {
    // Release 0.2 kept a hash in `acknowledged`.
    let has_acknowledgement = entry.flags & ESTABLISHED != 0 && entry.flags & (HAS_NIC | RESET) != 0;
    if has_acknowledgement && entry.key.get_protocol() == protocol::TCP {
        entry.next_sequence.wrapping_sub(entry.acknowledged).cast_signed().saturating_as()
    } else {
        entry.get_early_data_length().into()
    }
}

fn set_sequence_offset(entry: &mut Entry, offset: u32) {
    match entry.flags & ESTABLISHED {
        0 => entry.set_handshake_numbers(offset.saturating_as(), entry.next_sequence),
        _ => entry.acknowledged = entry.next_sequence.wrapping_sub(offset),
    }
}

fn add_range(content: &mut TableContent, range: FlowRange) {
    if range.service & LOST_TABLE != 0 {
        let expiry = &mut content.gap_expiries.loss[usize::from(range.get_protocol() == protocol::UDP)];
        *expiry = range.expiry.max(*expiry);
    } else if range.service != RULE_VERSION {
        content.ranges.push(range);
    }
}

pub(super) fn add_file_entry(content: &mut TableContent, entry: &Entry, now: u64) {
    if let Some(range) = FlowRange::from_slot(entry) {
        add_range(content, range);
    } else if entry.expiry != 0 || entry.action != FRAGMENT_SLOT_KIND {
        let mut converted = Entry { attributes: entry.attributes & FORMER_TENANT, ..*entry };
        if entry.expiry != 0 {
            set_sequence_offset(&mut converted, get_sequence_offset(entry));
        }
        if entry.flags & HAS_NIC != 0 && entry.key.get_protocol() != protocol::TCP {
            let origins = [Origins::One, Origins::Provisional, Origins::Both].get(entry.acknowledged as usize);
            converted.set_origins(origins.copied().unwrap_or(Origins::One));
        }
        let is_copy = entry.flags & HAS_NIC == 0 || entry.attributes & COPY_ATTRIBUTES[1] == COPY_ATTRIBUTES[0];
        content.add_entry(&converted, create_stamp(is_copy), now);
    }
}

pub(super) fn decode_chunk(chunk: &[u8], now: u64) -> Result<TableContent, ImportError> {
    let (mut input, mut content, mut context) =
        (&chunk[1..], TableContent::default(), RawRecord::from_words([0; 4], 0, 0));
    while !input.is_empty() {
        let error = ImportError::Malformed(chunk.len() - input.len());
        let record @ RawRecord { key, sequence, .. } = RawRecord::decode(&mut input).ok_or(error.clone())?;
        match key.transport >> 32 << 32 {
            CONTEXT => context = record,
            NOTICE | RULE_FRAGMENT => {}
            BLOCK => {
                let bits = bytemuck::cast([key.local, key.remote]);
                content.blocks.push(FilterBlock::new(bits, key.transport, now + u64::from(sequence)));
            }
            RANGE => {
                let end = RawRecord::decode(&mut input).ok_or(error)?;
                let [first, last] =
                    [key, end.key].map(|key| (key.get_addresses(Direction::Ingress)[0], key.transport.wrapping_as()));
                let ports = [key, end.key].map(|key| (key.transport >> 16).wrapping_as());
                add_range(
                    &mut content,
                    FlowRange { service: sequence, first, last, ports, expiry: now + u64::from(end.sequence) },
                );
            }
            _ => content.records.push(record.to_record(&context)),
        }
    }
    Ok(content)
}

/// Converts an exported chunk for an agent of release 0.3. The result has at most twice its length.
///
/// That release keeps one origin for a TCP connection, so one with both is left out.
pub fn convert_to_released_chunk(chunk: &[u8]) -> Result<Vec<u8>, ImportError> {
    let TableContent { records, mut ranges, blocks, gap_expiries, .. } = TableContent::decode_chunk(chunk, 0)?;
    for (expiry, protocol) in gap_expiries.loss.into_iter().zip([0, protocol::UDP]).filter(|&(expiry, _)| expiry > 0) {
        let service = LOST_TABLE | u32::from(protocol) << 16;
        ranges.push(FlowRange { service, first: (0, 0), last: (0, 0), ports: [0; 2], expiry });
    }
    let (mut bytes, mut context) = (vec![FORMAT_VERSION], (0, 0, 0));
    for FlowRange { service, first, last, ports, expiry } in ranges {
        for ((address, port), bound, sequence) in [(first, ports[0], service), (last, ports[1], expiry.saturating_as())]
        {
            let (words, transport) =
                ([0, 0, address.wrapping_as(), (address >> 64) as u64], u64::from(bound) << 16 | u64::from(port));
            RawRecord::from_words(words, RANGE | transport, sequence).encode(&mut bytes);
        }
    }
    for block in blocks {
        RawRecord::from_words(block.bits, BLOCK | block.position, block.expiry.saturating_as()).encode(&mut bytes);
    }
    for record in records {
        let (entry, is_tcp) = (record.to_entry(0), record.key.get_protocol() == protocol::TCP);
        let flags = u8::from(record.flags & HAS_NIC != 0) * KNOWN_NIC
            + u8::from(entry.has_former_tenant()) * BEFORE_TENANT_CHANGE
            + u8::from(entry.has_both_origins()) * (UNCERTAIN_ORIGIN | INHERITED_UNCERTAINTY);
        let own_context @ (nic_tag, _, offset) = (record.key.get_nic_tag(), flags, get_sequence_offset(&entry));
        if std::mem::replace(&mut context, own_context) != own_context {
            RawRecord { flags, ..RawRecord::from_words([offset.into(), 0, 0, 0], CONTEXT, nic_tag) }.encode(&mut bytes);
        }
        let sequence = if is_tcp { record.next_sequence } else { u32::from(record.presence == Presence::Expired) };
        let remaining_time = if is_tcp && entry.has_both_origins() { 0 } else { record.remaining_time };
        RawRecord { key: record.key.with_nic_tag(0), flags: record.flags & STATE_FLAGS, sequence, remaining_time }
            .encode(&mut bytes);
    }
    Ok(bytes)
}

/// Returns the chunk in which release 0.3 carries `payload` ahead of a table.
pub fn encode_released_notice(payload: [u8; 32]) -> Vec<u8> {
    let mut chunk = vec![FORMAT_VERSION];
    RawRecord::from_words(bytemuck::cast::<_, [u64; 4]>(payload).map(u64::from_le), NOTICE, 0).encode(&mut chunk);
    chunk
}

/// Returns the payload if `chunk` is from [`encode_released_notice`].
pub fn decode_released_notice(chunk: &[u8]) -> Option<[u8; 32]> {
    let payload = *chunk.last_chunk()?;
    (encode_released_notice(payload) == chunk).then_some(payload)
}
