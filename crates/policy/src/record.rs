//! The packed encoding of one rule. Each rule has exactly one encoding, so equal bytes mean equal rules.
//!
//! | Bytes | Content |
//! |---|---|
//! | 1 | length of the whole record |
//! | 1 + n | id length, id |
//! | 1 | flags: bits 0-1 action, 2 egress, 3 has protocol, 4 has source, 5 has destination, 6 IPv6 |
//! | 1 | sizes: bits 0-1 and 2-3 count the source and destination port values, bits 4-6 the priority bytes |
//! | 0-4 | priority, big-endian, without leading zero bytes |
//! | 0-1 | protocol |
//! | 0-17, twice | prefix length, then the address bytes that it covers |
//! | 0, 2 or 4, twice | any port, one port, or first and last port, big-endian |

use std::net::IpAddr;

use ipnet::IpNet;

use crate::{Action, Direction, Id, PortRange, Rule};

const ACTION_MASK: u8 = 0b11;
const EGRESS: u8 = 1 << 2;
const HAS_PROTOCOL: u8 = 1 << 3;
const HAS_SOURCE: u8 = 1 << 4;
const HAS_DESTINATION: u8 = 1 << 5;
const IPV6: u8 = 1 << 6;
const RESERVED: u8 = 1 << 7;

/// Appends the record of `rule`, which must have passed `check_structure`. Host bits are cleared.
pub(crate) fn encode_rule(rule: &Rule, output: &mut Vec<u8>) {
    let start = output.len();
    let id = rule.id.as_str().as_bytes();
    output.extend([0, id.len() as u8]);
    output.extend_from_slice(id);

    let select_flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
    output.push(
        rule.action as u8
            | select_flag(rule.direction == Direction::Egress, EGRESS)
            | select_flag(rule.protocol.is_some(), HAS_PROTOCOL)
            | select_flag(rule.source.is_some(), HAS_SOURCE)
            | select_flag(rule.destination.is_some(), HAS_DESTINATION)
            | select_flag(rule.is_ipv6() == Some(true), IPV6),
    );
    let priority = &rule.priority.to_be_bytes()[rule.priority.leading_zeros() as usize / 8..];
    output.push(
        count_port_values(rule.source_ports)
            | count_port_values(rule.destination_ports) << 2
            | (priority.len() as u8) << 4,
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
    output[start] = (output.len() - start) as u8;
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
        let record = bytes.get(..usize::from(*bytes.first()?))?;
        Id::is_valid(RawRule::parse(record)?.id).then_some(Self(record))
    }

    /// Returns the record at the start of `bytes`, which hold valid records.
    #[inline]
    pub fn read_first(bytes: &'a [u8]) -> Self {
        Self(&bytes[..usize::from(bytes[0])])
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
        let raw = self.parse();
        (raw.priority, raw.action)
    }

    #[inline]
    pub fn decode(self) -> Rule {
        let raw = self.parse();
        let is_ipv6 = raw.flags & IPV6 != 0;
        Rule {
            id: Id::from_validated(self.get_id()),
            priority: raw.priority,
            direction: if raw.flags & EGRESS == 0 { Direction::Ingress } else { Direction::Egress },
            action: raw.action,
            protocol: raw.protocol,
            source: raw.source.map(|prefix| prefix.decode(is_ipv6)),
            destination: raw.destination.map(|prefix| prefix.decode(is_ipv6)),
            source_ports: raw.source_ports,
            destination_ports: raw.destination_ports,
        }
    }

    #[inline]
    fn parse(self) -> RawRule<'a> {
        RawRule::parse(self.0).expect("records are validated when they enter a set")
    }
}

/// Iterates over consecutive valid records.
#[derive(Clone)]
pub(crate) struct Records<'a>(pub &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        self.0.split_off(..usize::from(*self.0.first()?)).map(Record)
    }
}

/// A parsed record that still borrows its id and addresses, so that validation copies nothing.
struct RawRule<'a> {
    id: &'a [u8],
    flags: u8,
    action: Action,
    priority: u32,
    protocol: Option<u8>,
    source: Option<RawPrefix<'a>>,
    destination: Option<RawPrefix<'a>>,
    source_ports: PortRange,
    destination_ports: PortRange,
}

impl<'a> RawRule<'a> {
    #[inline(always)]
    fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        let input = &mut bytes;
        let [_, id_length] = take_array(input)?;
        let id = input.split_off(..usize::from(id_length))?;
        let [flags, sizes] = take_array(input)?;
        let priority = input.split_off(..usize::from(sizes >> 4))?;
        let has_family_without_address = flags & (IPV6 | HAS_SOURCE | HAS_DESTINATION) == IPV6;
        if flags & RESERVED != 0 || has_family_without_address || priority.len() > 4 || priority.first() == Some(&0) {
            return None;
        }
        let max_length = if flags & IPV6 == 0 { 32 } else { 128 };
        let rule = Self {
            id,
            flags,
            action: *Action::ALL.get(usize::from(flags & ACTION_MASK))?,
            priority: priority.iter().fold(0, |value, &byte| value << 8 | u32::from(byte)),
            protocol: if flags & HAS_PROTOCOL == 0 { None } else { Some(*input.split_off_first()?) },
            source: if flags & HAS_SOURCE == 0 { None } else { Some(RawPrefix::take(input, max_length)?) },
            destination: if flags & HAS_DESTINATION == 0 { None } else { Some(RawPrefix::take(input, max_length)?) },
            source_ports: take_ports(input, sizes & 0b11)?,
            destination_ports: take_ports(input, sizes >> 2 & 0b11)?,
        };
        input.is_empty().then_some(rule)
    }
}

struct RawPrefix<'a> {
    length: u8,
    address: &'a [u8],
}

impl<'a> RawPrefix<'a> {
    #[inline(always)]
    fn take(input: &mut &'a [u8], max_length: u8) -> Option<Self> {
        let length = *input.split_off_first()?;
        let address = input.split_off(..usize::from(length).div_ceil(8))?;
        let host_mask = (1u8 << (length.wrapping_neg() % 8)) - 1;
        (length <= max_length && address.last().is_none_or(|byte| byte & host_mask == 0))
            .then_some(Self { length, address })
    }

    #[inline]
    fn decode(self, is_ipv6: bool) -> IpNet {
        let address =
            if is_ipv6 { IpAddr::from(self.pad_address::<16>()) } else { IpAddr::from(self.pad_address::<4>()) };
        IpNet::new_assert(address, self.length)
    }

    #[inline]
    fn pad_address<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|index| self.address.get(index).copied().unwrap_or(0))
    }
}

#[inline(always)]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

#[inline(always)]
fn take_ports(input: &mut &[u8], value_count: u8) -> Option<PortRange> {
    let mut take_port = || take_array(input).map(u16::from_be_bytes);
    match value_count {
        0 => Some(PortRange::ANY),
        1 => take_port().map(PortRange::single),
        2 => Some(PortRange { first: take_port()?, last: take_port()? })
            .filter(|range| range.first < range.last && *range != PortRange::ANY),
        _ => None,
    }
}
