//! The packed encoding of one rule. Each rule has exactly one encoding, so equal bytes mean equal rules.
//!
//! | Bytes | Content |
//! |---|---|
//! | 1 | length of the whole record; see [`decode_length`] |
//! | 1 + n | id length, id |
//! | 1 | flags: bits 0-1 action, 2 egress, 3 has protocol, 4 has source, 5 has destination, 6 IPv6, 7 has extension |
//! | 1 | sizes: bits 0-1 and 2-3 count the source and destination port values, bits 4-6 the priority bytes |
//! | 0-4 | priority, big-endian, without leading zero bytes |
//! | 0-1 | protocol |
//! | 0-17, twice | prefix length, then the address bytes that it covers |
//! | 0, 2 or 4, twice | any port, one port, or first and last port, big-endian |
//! | 0 or more | any [`extension`], then zeros up to the record's length |

mod extension;

use std::hint::select_unpredictable;
use std::net::IpAddr;

use az::Az;
use extension::{Extension, encode_extension, is_extension_needed};

use crate::{Action, Direction, Id, PortRange, PrefixBits, Reference, ReferenceTable, Rule, RuleFields};

const ACTION_MASK: u8 = 0b11;
const EGRESS: u8 = 1 << 2;
const HAS_PROTOCOL: u8 = 1 << 3;
const HAS_SOURCE: u8 = 1 << 4;
const HAS_DESTINATION: u8 = 1 << 5;
const IPV6: u8 = 1 << 6;
const HAS_EXTENSION: u8 = 1 << 7;
/// From this length on, a record is padded to a multiple of [`LENGTH_UNIT`]. Only an extension or a long id makes it so long.
const MIN_PADDED_LENGTH: usize = 128;
const LENGTH_UNIT: usize = 16;
/// The most bytes of a record between its id and its extension.
const WINDOW_BYTES: usize = 49;
/// By prefix length. A load is faster than a 128-bit shift.
static NETWORK_MASKS: [u128; 129] = {
    let mut masks = [0; 129];
    let mut length = 1;
    while length < masks.len() {
        masks[length] = u128::MAX << (128 - length);
        length += 1;
    }
    masks
};

/// Appends the record of `rule`, which must have passed `check_structure`. Host bits are cleared.
pub(crate) fn encode_rule(rule: &Rule, output: &mut Vec<u8>) {
    let start = output.len();
    let id = rule.id.as_str().as_bytes();
    output.extend([0, id.len().az::<u8>()]);
    output.extend_from_slice(id);

    let select_flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
    output.push(
        rule.action as u8
            | select_flag(rule.direction == Direction::Egress, EGRESS)
            | select_flag(rule.protocol.is_some(), HAS_PROTOCOL)
            | select_flag(rule.source.is_some(), HAS_SOURCE)
            | select_flag(rule.destination.is_some(), HAS_DESTINATION)
            | select_flag(rule.is_ipv6() == Some(true), IPV6)
            | select_flag(is_extension_needed(rule), HAS_EXTENSION),
    );
    let priority = &rule.priority.to_be_bytes()[rule.priority.leading_zeros() as usize / 8..];
    output.push(
        count_port_values(rule.source_ports)
            | count_port_values(rule.destination_ports) << 2
            | priority.len().az::<u8>() << 4,
    );
    output.extend_from_slice(priority);
    output.extend(rule.protocol);
    for prefix in [rule.source, rule.destination].into_iter().flatten() {
        output.push(prefix.prefix_len());
        let byte_count = usize::from(prefix.prefix_len()).div_ceil(8);
        match prefix.network() {
            IpAddr::V4(address) => output.extend_from_slice(&address.octets()[..byte_count]),
            IpAddr::V6(address) => output.extend_from_slice(&address.octets()[..byte_count]),
        }
    }
    for range in [rule.source_ports, rule.destination_ports] {
        for port in &[range.first, range.last][..usize::from(count_port_values(range))] {
            output.extend(port.to_be_bytes());
        }
    }
    if is_extension_needed(rule) {
        encode_extension(rule, output);
    }
    output[start] = encode_length(output.len() - start);
    output.resize(start + decode_length(output[start]), 0);
}

/// Returns the first byte of a record that has `length` bytes before any padding.
fn encode_length(length: usize) -> u8 {
    length
        .checked_sub(MIN_PADDED_LENGTH)
        .map_or(length, |excess| MIN_PADDED_LENGTH + excess.div_ceil(LENGTH_UNIT))
        .az::<u8>()
}

/// Returns the length of a record. Its first byte counts bytes up to [`MIN_PADDED_LENGTH`], and then units.
#[inline(always)]
fn decode_length(first_byte: u8) -> usize {
    let value = usize::from(first_byte);
    if value <= MIN_PADDED_LENGTH {
        return value;
    }
    decode_padded_length(value)
}

#[cold]
fn decode_padded_length(value: usize) -> usize {
    MIN_PADDED_LENGTH + (value - MIN_PADDED_LENGTH) * LENGTH_UNIT
}

fn count_port_values(range: PortRange) -> u8 {
    if range == PortRange::ANY { 0 } else { 1 + u8::from(range.first != range.last) }
}

/// The bytes of one valid record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Record<'a>(&'a [u8]);

impl<'a> Record<'a> {
    /// Returns the record at the start of untrusted `bytes`, if it is valid and canonical.
    #[inline]
    pub fn validate_first(bytes: &'a [u8]) -> Option<Self> {
        let record = bytes.get(..decode_length(*bytes.first()?))?;
        check_record(record).map(|()| Self(record))
    }

    /// Returns the record at the start of `bytes`, which hold valid records.
    #[inline]
    pub fn read_first(bytes: &'a [u8]) -> Self {
        Self(&bytes[..decode_length(bytes[0])])
    }

    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn get_id_bytes(self) -> &'a [u8] {
        &self.0[2..2 + usize::from(self.0[1])]
    }

    pub fn get_id(self) -> &'a str {
        str::from_utf8(self.get_id_bytes()).expect("a validated id is ASCII")
    }

    /// Returns the key that orders rules for evaluation, before their ids.
    pub fn get_precedence(self) -> (u32, Action) {
        let (fields, _) = decode_fixed_fields(self.0);
        (fields.priority, fields.action)
    }

    #[inline]
    pub fn get_action(self) -> Action {
        Action::ALL[usize::from(self.get_flags() & ACTION_MASK)]
    }

    /// Returns the source and the destination reference, or `None` if the record has no extension.
    #[inline]
    pub fn decode_references(self) -> Option<[Option<Reference>; 2]> {
        (self.get_flags() & HAS_EXTENSION != 0).then(|| read_extension(self.0).decode_references())
    }

    #[inline]
    pub fn is_logged(self) -> bool {
        self.get_flags() & HAS_EXTENSION != 0 && read_extension(self.0).is_logged
    }

    #[inline]
    fn get_flags(self) -> u8 {
        self.0[2 + usize::from(self.0[1])]
    }

    #[inline]
    pub fn decode(self) -> Rule {
        let ((fields, _), flags) = (decode_fixed_fields(self.0), self.get_flags());
        let convert_prefix =
            |flag, prefix: PrefixBits| (flags & flag != 0).then(|| prefix.to_prefix(flags & IPV6 != 0));
        let mut rule = Rule {
            id: Id::from_validated(self.get_id()),
            priority: fields.priority,
            direction: fields.direction,
            action: fields.action,
            protocol: fields.protocol,
            source: convert_prefix(HAS_SOURCE, fields.source),
            destination: convert_prefix(HAS_DESTINATION, fields.destination),
            source_ports: fields.source_ports,
            destination_ports: fields.destination_ports,
            source_reference: None,
            destination_reference: None,
            description: None,
            is_logged: false,
        };
        if flags & HAS_EXTENSION != 0 {
            let extension = read_extension(self.0);
            [rule.source_reference, rule.destination_reference] = extension.decode_references();
            rule.description = extension.decode_description();
            rule.is_logged = extension.is_logged;
        }
        rule
    }
}

/// Returns the extension of the valid record at the start of `bytes`, which has one.
#[inline(never)]
fn read_extension(bytes: &[u8]) -> Extension<'_> {
    let (_, offset) = decode_fixed_fields(bytes);
    Extension::take(&mut &bytes[offset..]).expect("a validated record")
}

/// Decodes the valid record at the start of `bytes`, whose references are in `references`. It is fastest if other bytes
/// follow the record.
#[inline(always)]
pub(crate) fn decode_fields(bytes: &[u8], references: &ReferenceTable) -> RuleFields {
    let (mut fields, _) = decode_fixed_fields(bytes);
    if !references.is_empty()
        && let Some(pair) = Record::read_first(bytes).decode_references()
    {
        [fields.source_reference, fields.destination_reference] =
            pair.map(|reference| Some(references.get_number(&reference?).expect("the table lists every reference")));
    }
    fields
}

/// Returns the fields that precede the extension of the valid record at the start of `bytes`, and where they end.
///
/// Each field is loaded at its largest size and masked, because branches on the flags and sizes would be mispredicted.
#[inline(always)]
fn decode_fixed_fields(bytes: &[u8]) -> (RuleFields, usize) {
    let body = &bytes[2 + usize::from(bytes[1])..];
    let mut padded;
    let window: &[u8; WINDOW_BYTES] = match body.first_chunk() {
        Some(window) => window,
        None => {
            padded = [0; WINDOW_BYTES];
            padded[..body.len()].copy_from_slice(body);
            &padded
        }
    };
    let (flags, sizes) = (window[0], window[1]);
    let priority_bytes = usize::from(sizes >> 4 & 0b111);
    let priority = (u64::from(u32::from_be_bytes(load_array(window, 2))) << (8 * priority_bytes) >> 32) as u32;
    let mut offset = 2 + priority_bytes;
    let protocol = select_unpredictable(flags & HAS_PROTOCOL != 0, Some(window[offset]), None);
    offset += usize::from(flags & HAS_PROTOCOL != 0);
    let source = decode_prefix(window, &mut offset, flags & HAS_SOURCE != 0);
    let destination = decode_prefix(window, &mut offset, flags & HAS_DESTINATION != 0);
    let source_ports = decode_ports(window, &mut offset, sizes & 0b11);
    let fields = RuleFields {
        priority,
        direction: select_unpredictable(flags & EGRESS == 0, Direction::Ingress, Direction::Egress),
        action: Action::ALL[usize::from(flags & ACTION_MASK)],
        protocol,
        is_ipv6: select_unpredictable(flags & (HAS_SOURCE | HAS_DESTINATION) != 0, Some(flags & IPV6 != 0), None),
        source,
        destination,
        source_ports,
        destination_ports: decode_ports(window, &mut offset, sizes >> 2 & 0b11),
        source_reference: None,
        destination_reference: None,
    };
    (fields, bytes.len() - body.len() + offset)
}

#[inline(always)]
fn decode_prefix(window: &[u8; WINDOW_BYTES], offset: &mut usize, is_present: bool) -> PrefixBits {
    let length = select_unpredictable(is_present, window[*offset], 0);
    let bits = u128::from_be_bytes(load_array(window, *offset + 1)) & NETWORK_MASKS[usize::from(length)];
    *offset += usize::from(is_present) + usize::from(length).div_ceil(8);
    PrefixBits { bits, length }
}

#[inline(always)]
fn decode_ports(window: &[u8; WINDOW_BYTES], offset: &mut usize, value_count: u8) -> PortRange {
    let first = u16::from_be_bytes(load_array(window, *offset));
    *offset += 2 * usize::from(value_count);
    let last = u16::from_be_bytes(load_array(window, *offset - 2));
    select_unpredictable(value_count == 0, PortRange::ANY, PortRange { first, last })
}

#[inline(always)]
fn load_array<const N: usize>(window: &[u8; WINDOW_BYTES], offset: usize) -> [u8; N] {
    *window[offset..].first_chunk().expect("a valid record fits the window")
}

/// Iterates over consecutive valid records.
#[derive(Clone)]
pub(crate) struct Records<'a>(pub &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        self.0.split_off(..decode_length(*self.0.first()?)).map(Record)
    }
}

/// Returns `None` unless `bytes` are exactly one canonical record.
#[inline(always)]
fn check_record(mut bytes: &[u8]) -> Option<()> {
    let input = &mut bytes;
    let length = input.len();
    let [length_byte, id_length] = take_array(input)?;
    let id = input.split_off(..usize::from(id_length))?;
    let [flags, sizes] = take_array(input)?;
    let priority = input.split_off(..usize::from(sizes >> 4))?;
    let has_family_without_address = flags & (IPV6 | HAS_SOURCE | HAS_DESTINATION) == IPV6;
    if has_family_without_address || priority.len() > 4 || priority.first() == Some(&0) {
        return None;
    }
    input.split_off(..usize::from(flags & HAS_PROTOCOL != 0))?;
    for flag in [HAS_SOURCE, HAS_DESTINATION] {
        if flags & flag != 0 {
            check_prefix(input, if flags & IPV6 == 0 { 32 } else { 128 })?;
        }
    }
    check_ports(input, sizes & 0b11)?;
    check_ports(input, sizes >> 2 & 0b11)?;
    let has_prefix = [flags & HAS_SOURCE != 0, flags & HAS_DESTINATION != 0];
    if flags & HAS_EXTENSION != 0 && !Extension::take(input)?.is_valid(has_prefix) {
        return None;
    }
    let is_padding_canonical =
        input.is_empty() || (encode_length(length - input.len()) == length_byte && input.iter().all(|&byte| byte == 0));
    (is_padding_canonical && Id::is_valid(id)).then_some(())
}

#[inline(always)]
fn check_prefix(input: &mut &[u8], max_length: u8) -> Option<()> {
    let length = *input.split_off_first()?;
    let address = input.split_off(..usize::from(length).div_ceil(8))?;
    let host_mask = (1u8 << (length.wrapping_neg() % 8)) - 1;
    (length <= max_length && address.last().is_none_or(|byte| byte & host_mask == 0)).then_some(())
}

#[inline(always)]
fn check_ports(input: &mut &[u8], value_count: u8) -> Option<()> {
    let mut take_port = || take_array(input).map(u16::from_be_bytes);
    match value_count {
        0 => Some(()),
        1 => take_port().map(drop),
        2 => {
            let range = PortRange { first: take_port()?, last: take_port()? };
            (range.first < range.last && range != PortRange::ANY).then_some(())
        }
        _ => None,
    }
}

#[inline(always)]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
