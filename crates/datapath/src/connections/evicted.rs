//! The flows that a full table has evicted. A packet of such a flow must not open it again with the other origin, which
//! would let it outlive its rule. TCP and ICMP echoes show their origin, and are not recorded.
//!
//! Memory is bounded and a flood is not, so flows are kept as ranges of clients of one service. A range is a single flow
//! while there are few. It can cover flows that never existed, and never omits one that has not expired.
//!
//! Each range has a copy in the entry array, and so in the table's file and in its exports. Such a slot has an
//! [`Entry::expiry`] of zero, so all other code, and release 0.2, takes it for a free entry.

use std::collections::BTreeMap;

use az::{SaturatingAs, WrappingAs};
use bytemuck::Zeroable;
use epochwall_policy::{Direction, protocol};

use super::entry::Entry;
use super::store::ConnectionStore;
use crate::flow::{FlowKey, reverse_direction};

/// In a [`RangeMap`] of this length, a flow extends the nearest range of its service, if there is one.
const MAX_EXACT_RANGES: usize = 4096;
/// In a [`RangeMap`] of this length, a new service shares a range with the others of its block of 256 ports.
const MAX_SERVICE_RANGES: usize = 6144;
/// Holds four maps, each with one more range for every block of ports, protocol and address family.
pub(super) const MAX_RANGE_SLOTS: usize = 32_768;
/// In milliseconds.
const PURGE_INTERVAL: u64 = 1000;
/// The [`Entry::action`] of a slot that holds a range.
const RANGE_ACTION: u8 = u8::MAX;

const PORT_BLOCK: u32 = 1 << 24;
const IPV6: u32 = 1 << 25;
const EGRESS_ORIGIN: u32 = 1 << 26;
/// The range stands for every flow of a table that was lost: for UDP's, or with protocol 0 for the others.
const LOST_TABLE: u32 = 1 << 27;

/// The remote address, and the source port of the first packet.
pub(super) type Client = (u128, u16);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FlowRange {
    /// From the lowest bit: the destination port of the first packet (16 bits), the protocol (8), [`PORT_BLOCK`],
    /// [`IPV6`], [`EGRESS_ORIGIN`] and [`LOST_TABLE`].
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
        let ([first, last], transport) = (entry.key.get_addresses(Direction::Egress), entry.key.transport);
        (entry.expiry == 0 && entry.action == RANGE_ACTION).then(|| Self {
            service: transport.wrapping_as(),
            first: (first, (transport >> 32).wrapping_as()),
            last: (last, (transport >> 48).wrapping_as()),
            ports: bytemuck::cast(entry.next_sequence),
            expiry: u64::from(entry.acknowledged) * 1000,
        })
    }

    fn to_slot(self) -> Entry {
        let transport = u64::from(self.service) | u64::from(self.first.1) << 32 | u64::from(self.last.1) << 48;
        let key =
            FlowKey { transport, ..FlowKey::new(Direction::Egress, true, 0, [self.first.0, self.last.0], [0; 2]) };
        Entry {
            key,
            acknowledged: (self.expiry / 1000).saturating_as(),
            next_sequence: bytemuck::cast(self.ports),
            action: RANGE_ACTION,
            ..Entry::zeroed()
        }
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

/// Disjoint ranges by their service and first client, each with the index of its slot.
#[derive(Default)]
struct RangeMap(BTreeMap<(u32, Client), (FlowRange, u32)>);

impl RangeMap {
    /// Returns the last range of `service` that starts at or before `client`.
    fn find_preceding(&self, service: u32, client: Client) -> Option<&FlowRange> {
        self.0
            .range(..=(service, client))
            .next_back()
            .map(|(_, (range, _))| range)
            .filter(|range| range.service == service)
    }

    /// Returns the range of the same service with the nearest address.
    fn find_nearest(&self, range: &FlowRange) -> Option<&FlowRange> {
        let following = self.0.range((range.service, range.first)..).next().map(|(_, (other, _))| other);
        let neighbors = following.filter(|other| other.service == range.service).into_iter();
        let compute_gap = |other: &&FlowRange| {
            other.first.0.saturating_sub(range.last.0).max(range.first.0.saturating_sub(other.last.0))
        };
        neighbors.chain(self.find_preceding(range.service, range.first)).min_by_key(compute_gap)
    }

    /// Returns `range`, widened as far as the length of the map requires.
    fn widen_range(&self, range: FlowRange) -> FlowRange {
        let is_overlapping =
            self.find_preceding(range.service, range.last).is_some_and(|other| other.last >= range.first);
        if is_overlapping || self.0.len() < MAX_EXACT_RANGES {
            return range;
        }
        match self.find_nearest(&range) {
            Some(nearest) => range.merge_range(nearest),
            None if self.0.len() < MAX_SERVICE_RANGES || range.service & PORT_BLOCK != 0 => range,
            None => self.widen_range(FlowRange { service: range.get_block_service(), ..range }),
        }
    }
}

#[derive(Default)]
pub(super) struct EvictedFlows {
    /// By origin. The two maps of an origin get new flows in alternate periods, each longer than a flow's lifetime, so
    /// that continual evictions do not keep a wide range alive.
    maps: [[RangeMap; 2]; 2],
    /// By origin.
    latest_expiries: [u64; 2],
    /// Of the ranges with [`LOST_TABLE`]. UDP's is second.
    loss_expiries: [u64; 2],
    next_purge: u64,
}

impl EvictedFlows {
    /// Whether a flow with `key`, whose first packet had direction `origin`, may have been evicted and not have expired.
    #[inline]
    pub fn may_contain(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        now < self.latest_expiries[origin as usize] && !key.shows_origin() && self.search_maps(key, origin, now)
    }

    #[inline(never)]
    fn search_maps(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        let flow = FlowRange::from_key(key, origin, now);
        self.maps[origin as usize].iter().any(|map| {
            let mut ranges = [flow.service, flow.get_block_service()]
                .into_iter()
                .filter_map(|service| map.find_preceding(service, flow.first));
            ranges.any(|range| {
                flow.first <= range.last
                    && (range.ports[0]..=range.ports[1]).contains(&flow.first.1)
                    && now < range.expiry
            })
        })
    }

    fn purge_expired_ranges(&mut self, free_slots: &mut Vec<u32>, now: u64) {
        if now >= self.next_purge {
            self.next_purge = now + PURGE_INTERVAL;
            for map in self.maps.as_flattened_mut() {
                free_slots.extend(map.0.extract_if(.., |_, (range, _)| range.expiry <= now).map(|(_, (_, slot))| slot));
            }
        }
    }
}

impl ConnectionStore {
    /// See [`EvictedFlows::may_contain`].
    #[inline]
    pub fn may_be_evicted(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        self.evicted_flows.may_contain(key, origin, now)
    }

    /// Whether a flow with `key` may have been in a table that was lost, and not have expired.
    #[inline]
    pub fn may_be_lost(&self, key: &FlowKey, now: u64) -> bool {
        now < self.evicted_flows.loss_expiries[usize::from(key.get_protocol() == protocol::UDP)]
    }

    /// Says that the VM had another table until `time`.
    pub(super) fn record_loss(&mut self, time: u64, now: u64) {
        for protocol in [0, protocol::UDP] {
            let (service, expiry) =
                (LOST_TABLE | u32::from(protocol) << 16, time + self.get_longest_lifetime(protocol));
            self.add_range(FlowRange { service, first: (0, 0), last: (0, 0), ports: [0; 2], expiry }, now);
        }
    }

    fn get_longest_lifetime(&self, protocol: u8) -> u64 {
        self.timeouts.get_longest_lifetime(&FlowKey::new(Direction::Egress, false, protocol, [0; 2], [0; 2]))
    }

    /// Call this before the table forgets `entry` for lack of room.
    #[inline]
    pub(super) fn record_eviction(&mut self, entry: &Entry, now: u64) {
        if !entry.key.shows_origin() {
            self.add_range(FlowRange::from_key(&entry.key, entry.get_origin(), entry.expiry), now);
            if entry.is_origin_uncertain() {
                let origin = reverse_direction(entry.get_origin());
                self.add_range(FlowRange::from_key(&entry.key, origin, entry.expiry), now);
            }
        }
    }

    pub(super) fn add_range(&mut self, range: FlowRange, now: u64) {
        if range.expiry <= now || range.first > range.last {
            return;
        }
        let protocol = (range.service >> 16).wrapping_as();
        let lifetime = self.get_longest_lifetime(protocol);
        // A slot holds whole seconds.
        let range = FlowRange { expiry: range.expiry.min(now + lifetime).next_multiple_of(1000), ..range };
        let (origin, flows) = (range.get_origin() as usize, &mut self.evicted_flows);
        let map_index = (now / (lifetime + 1000 + PURGE_INTERVAL) % 2) as usize;
        flows.purge_expired_ranges(&mut self.free_slots, now);
        let latest_expiry = match range.service & LOST_TABLE {
            0 => &mut flows.latest_expiries[origin],
            _ => &mut flows.loss_expiries[usize::from(protocol == protocol::UDP)],
        };
        *latest_expiry = range.expiry.max(*latest_expiry);
        let map = &mut flows.maps[origin][map_index];
        let mut range = map.widen_range(range);
        while let Some(&other) = map.find_preceding(range.service, range.last).filter(|other| other.last >= range.first)
        {
            range = range.merge_range(&other);
            if range == other {
                return;
            }
            self.free_slots.extend(map.0.remove(&(other.service, other.first)).map(|(_, slot)| slot));
        }
        let Some(slot) = self.allocate_slot() else { return };
        self.evicted_flows.maps[origin][map_index].0.insert((range.service, range.first), (range, slot));
        self.write_slot(slot, range.to_slot());
    }
}
