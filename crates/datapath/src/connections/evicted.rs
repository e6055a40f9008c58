//! The flows that a full table has evicted. A packet of such a flow must not open it again with the other origin, which
//! would let it outlive its rule. TCP and ICMP echoes show their origin, and are not recorded.
//!
//! Memory is bounded and a flood is not. So a flow is added to a Bloom filter, and to the range of clients of its
//! service, which still limits the false positives once the filter is saturated. Neither omits an unexpired flow.
//!
//! Each range has a copy in a [`Slot`].

use std::collections::HashMap;

use az::WrappingAs;
use epochwall_policy::{Direction, protocol};

use super::bloom_filter::{FilterBlock, FilterSlots};
use super::entry::Entry;
use super::slot::{GapExpiries, Slot, SlotKind};
use super::store::ConnectionStore;
use crate::flow::{FlowKey, reverse_direction};

/// In a [`RangeMap`] of this length, a new service shares a range with the others of its block of 256 ports.
const MAX_SERVICE_RANGES: usize = 2048;
/// Holds four maps, each with one more range for every block of ports, protocol and address family.
pub(super) const MAX_RANGE_SLOTS: usize = 16_384;
/// In milliseconds.
const PURGE_INTERVAL: u64 = 1000;

const PORT_BLOCK: u32 = 1 << 24;
const IPV6: u32 = 1 << 25;
const EGRESS_ORIGIN: u32 = 1 << 26;

/// The remote address, and the source port of the first packet.
pub(super) type Client = (u128, u16);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FlowRange {
    /// From the lowest bit: the destination port of the first packet (16 bits), the protocol (8), [`PORT_BLOCK`],
    /// [`IPV6`] and [`EGRESS_ORIGIN`].
    pub service: u32,
    pub first: Client,
    pub last: Client,
    /// The lowest and the highest port of the clients, so that a flood from ephemeral ports covers no server.
    pub ports: [u16; 2],
    /// In milliseconds of the clock.
    pub expiry: u64,
}

impl FlowRange {
    fn from_key(key: &FlowKey, origin: Direction, expiry: u64) -> Self {
        let [source_port, destination_port] = key.get_ports(origin);
        let service = u32::from(destination_port)
            | u32::from(key.get_protocol()) << 16
            | if key.is_ipv6() { IPV6 } else { 0 }
            | if origin == Direction::Egress { EGRESS_ORIGIN } else { 0 };
        let client = (key.get_addresses(Direction::Ingress)[0], source_port);
        Self { service, first: client, last: client, ports: [source_port; 2], expiry }
    }

    /// Returns `None` unless `entry` is the slot of a range.
    pub fn from_slot(entry: &Entry) -> Option<Self> {
        let slot = Slot::from_entry(entry, SlotKind::FlowRange)?;
        let [first_low, first_high, last_low, last_high, transport] = slot.words;
        let join_halves = |low: u64, high: u64| u128::from(high) << 64 | u128::from(low);
        Some(Self {
            service: transport.wrapping_as(),
            first: (join_halves(first_low, first_high), (transport >> 32).wrapping_as()),
            last: (join_halves(last_low, last_high), (transport >> 48).wrapping_as()),
            ports: slot.ports,
            expiry: slot.get_expiry(),
        })
    }

    fn to_slot(self) -> Slot {
        let ((first, first_port), (last, last_port)) = (self.first, self.last);
        let transport = u64::from(self.service) | u64::from(first_port) << 32 | u64::from(last_port) << 48;
        let words = [first.wrapping_as(), (first >> 64) as u64, last.wrapping_as(), (last >> 64) as u64, transport];
        Slot::new(SlotKind::FlowRange, words, self.ports, self.expiry)
    }

    pub fn get_protocol(&self) -> u8 {
        (self.service >> 16).wrapping_as()
    }

    fn get_origin(&self) -> Direction {
        if self.service & EGRESS_ORIGIN == 0 { Direction::Ingress } else { Direction::Egress }
    }

    fn get_block_service(&self) -> u32 {
        self.service & !0xff | PORT_BLOCK
    }

    fn merge_range(self, other: &Self) -> Self {
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        let ports = [self.ports[0].min(other.ports[0]), self.ports[1].max(other.ports[1])];
        Self { first, last, ports, expiry: self.expiry.max(other.expiry), ..self }
    }
}

/// The range of each service, with the index of its slot.
type RangeMap = HashMap<u32, (FlowRange, u32), foldhash::fast::RandomState>;

#[derive(Default)]
pub(super) struct EvictedFlows {
    /// By origin. The two maps of an origin get new flows in alternate periods, each longer than a flow's lifetime, so
    /// that continual evictions do not keep a wide range alive.
    maps: [[RangeMap; 2]; 2],
    pub filter_slots: FilterSlots,
    /// By origin.
    latest_expiries: [u64; 2],
    next_purge: u64,
}

impl EvictedFlows {
    /// Whether an unexpired range covers `flow`, a range of one flow.
    fn has_range(&self, flow: &FlowRange, now: u64) -> bool {
        self.maps[flow.get_origin() as usize].iter().any(|map| {
            let mut ranges =
                [flow.service, flow.get_block_service()].into_iter().filter_map(|service| map.get(&service));
            ranges.any(|(range, _)| {
                (range.first..=range.last).contains(&flow.first)
                    && (range.ports[0]..=range.ports[1]).contains(&flow.first.1)
                    && now < range.expiry
            })
        })
    }

    fn purge_expired_ranges(&mut self, free_slots: &mut Vec<u32>, now: u64) {
        if now >= self.next_purge {
            self.next_purge = now + PURGE_INTERVAL;
            for map in self.maps.as_flattened_mut() {
                free_slots.extend(map.extract_if(|_, (range, _)| range.expiry <= now).map(|(_, (_, slot))| slot));
            }
        }
    }
}

impl ConnectionStore {
    /// Whether a flow with `key`, whose first packet had direction `origin`, may have been evicted and not have expired.
    #[inline]
    pub(super) fn may_be_evicted(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        now < self.evicted_flows.latest_expiries[origin as usize]
            && !key.shows_origin()
            && self.has_evicted_flow(&FlowRange::from_key(key, origin, now), now)
    }

    #[inline(never)]
    fn has_evicted_flow(&self, flow: &FlowRange, now: u64) -> bool {
        self.evicted_flows.has_range(flow, now) && self.has_filter_bits(&FilterBlock::from_flow(flow), now)
    }

    /// Call this before the table forgets `entry` for lack of room.
    #[inline]
    pub(super) fn record_eviction(&mut self, entry: &Entry, now: u64) {
        if !entry.key.shows_origin() {
            self.add_flow(FlowRange::from_key(&entry.key, entry.get_origin(), entry.expiry), now);
            if entry.has_both_origins() {
                let origin = reverse_direction(entry.get_origin());
                self.add_flow(FlowRange::from_key(&entry.key, origin, entry.expiry), now);
            }
        }
    }

    #[inline(never)]
    fn add_flow(&mut self, flow: FlowRange, now: u64) {
        // An expired flow counts too: a host that forwards without this table may have seen a reply in it.
        self.extend_gaps(GapExpiries { eviction: flow.expiry.next_multiple_of(1000), ..GapExpiries::default() });
        self.add_filter_block(FilterBlock::from_flow(&flow), now);
        self.add_range(flow, now);
    }

    /// Returns `expiry`, limited to the lifetime of `protocol` and rounded up to a slot's whole seconds, and the index
    /// of the current period.
    pub(super) fn get_retention(&self, protocol: u8, expiry: u64, now: u64) -> (u64, usize) {
        let lifetime = match protocol {
            protocol::UDP => self.get_protocol_lifetime(protocol),
            _ => self.get_protocol_lifetime(0).max(self.get_protocol_lifetime(protocol::ICMP)),
        };
        (expiry.min(now + lifetime).next_multiple_of(1000), (now / (lifetime + 1000 + PURGE_INTERVAL) % 2) as usize)
    }

    pub(super) fn add_range(&mut self, range: FlowRange, now: u64) {
        if range.expiry <= now || range.first > range.last {
            return;
        }
        let protocol = range.get_protocol();
        let (expiry, period) = self.get_retention(protocol, range.expiry, now);
        let (mut range, origin, flows) =
            (FlowRange { expiry, ..range }, range.get_origin() as usize, &mut self.evicted_flows);
        flows.purge_expired_ranges(&mut self.free_slots, now);
        flows.latest_expiries[origin] = range.expiry.max(flows.latest_expiries[origin]);
        let map = &flows.maps[origin][period];
        if map.len() >= MAX_SERVICE_RANGES && !map.contains_key(&range.service) {
            range.service = range.get_block_service();
        }
        let slot = match map.get(&range.service) {
            Some((previous, slot)) => {
                range = range.merge_range(previous);
                (range != *previous).then_some(*slot)
            }
            None => self.allocate_slot(),
        };
        let Some(slot) = slot else { return };
        self.evicted_flows.maps[origin][period].insert(range.service, (range, slot));
        self.write_slot(slot, range.to_slot());
        self.extend_gaps(GapExpiries { eviction: range.expiry, ..GapExpiries::default() });
    }
}
