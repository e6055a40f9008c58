//! The flows that a full table has evicted. A packet of such a flow must not open it again with the other origin, which
//! would let it outlive its rule. TCP and ICMP echoes show their origin, and are not recorded.
//!
//! Memory is bounded and a flood is not. So a flow is added to a Bloom filter, and to the range of clients of its
//! service, which still limits the false positives once the filter is saturated. Neither omits an unexpired flow.
//!
//! Each range is in a [`Slot`].

use std::collections::HashMap;

use arrayvec::ArrayVec;
use az::WrappingAs;
use epochwall_policy::{Direction, protocol};

use super::bloom_filter::{FilterBlock, FilterSlots};
use super::entry::{Entry, Timeouts};
use super::slot::{GapExpiries, Slot, SlotKind};
use super::store::ConnectionStore;
use crate::filter::BATCH_SIZE;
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
    #[inline(always)]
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
    #[inline]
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

/// The index of the slot that has each service's range.
type RangeMap = HashMap<u32, u32, foldhash::fast::RandomState>;

/// The positions of the filter's blocks that a batch is likely to use.
pub(crate) type BlockPositions = ArrayVec<u64, { 2 * BATCH_SIZE }>;

#[derive(Default)]
pub(super) struct EvictedFlows {
    /// By origin. The two maps of an origin get new flows in alternate periods, each longer than a flow's lifetime, so
    /// that continual evictions do not keep a wide range alive.
    maps: [[RangeMap; 2]; 2],
    pub filter_slots: FilterSlots,
    /// By origin.
    latest_expiries: [u64; 2],
    next_purge: u64,
    /// In milliseconds. UDP's is second, and the first is the longest of the other protocols.
    lifetimes: [u64; 2],
}

impl EvictedFlows {
    pub fn new(timeouts: &Timeouts) -> Self {
        let [other, icmp, udp] = [0, protocol::ICMP, protocol::UDP].map(|protocol| {
            timeouts.get_longest_lifetime(&FlowKey::new(Direction::Egress, false, protocol, [0; 2], [0; 2]))
        });
        Self { lifetimes: [other.max(icmp), udp], ..Self::default() }
    }

    /// Returns the service under which `range` is kept in `period`, and its slot if it has one.
    #[inline]
    fn find_range_slot(&self, range: &FlowRange, period: usize) -> (u32, Option<u32>) {
        let map = &self.maps[range.get_origin() as usize][period];
        match map.get(&range.service) {
            None if map.len() >= MAX_SERVICE_RANGES => {
                (range.get_block_service(), map.get(&range.get_block_service()).copied())
            }
            slot => (range.service, slot.copied()),
        }
    }
}

fn read_range(entries: &[Entry], slot: u32) -> FlowRange {
    FlowRange::from_slot(&entries[slot as usize]).expect("a map has only the slots of ranges")
}

impl ConnectionStore {
    /// Whether a flow with `key`, whose first packet had direction `origin`, may have been evicted and not have expired.
    #[inline]
    pub(super) fn may_be_evicted(&self, key: &FlowKey, origin: Direction, now: u64) -> bool {
        now < self.evicted_flows.latest_expiries[origin as usize]
            && !key.shows_origin()
            && self.has_evicted_flow(&FlowRange::from_key(key, origin, now), now)
    }

    /// The filter comes first, because its blocks are prefetched.
    #[inline(never)]
    fn has_evicted_flow(&self, flow: &FlowRange, now: u64) -> bool {
        self.has_filter_bits(&FilterBlock::from_flow(flow), now) && self.has_range(flow, now)
    }

    /// Whether an unexpired range covers `flow`, a range of one flow.
    fn has_range(&self, flow: &FlowRange, now: u64) -> bool {
        self.evicted_flows.maps[flow.get_origin() as usize].iter().any(|map| {
            let slots = [flow.service, flow.get_block_service()].into_iter().filter_map(|service| map.get(&service));
            slots.map(|&slot| read_range(&self.entries, slot)).any(|range| {
                (range.first..=range.last).contains(&flow.first)
                    && (range.ports[0]..=range.ports[1]).contains(&flow.first.1)
                    && now < range.expiry
            })
        })
    }

    fn purge_expired_ranges(&mut self, now: u64) {
        if now >= self.evicted_flows.next_purge {
            self.evicted_flows.next_purge = now + PURGE_INTERVAL;
            for map in self.evicted_flows.maps.as_flattened_mut() {
                let expired = map.extract_if(|_, &mut slot| read_range(&self.entries, slot).expiry <= now);
                self.free_slots.extend(expired.map(|(_, slot)| slot));
            }
        }
    }

    /// Whether [`Self::start_prefetching`] has any use.
    #[inline(always)]
    pub fn has_evicted_flows(&self, now: u64) -> bool {
        now < self.evicted_flows.latest_expiries[0].max(self.evicted_flows.latest_expiries[1])
    }

    /// Starts loading what a batch of first packets in `direction` reads of the record, and what its evictions write. The
    /// blocks are one step further: pass the result to [`Self::prefetch_blocks`] after other work.
    #[inline(never)]
    pub fn start_prefetching<'a>(
        &self,
        keys: impl Iterator<Item = &'a FlowKey>,
        direction: Direction,
        now: u64,
    ) -> BlockPositions {
        let (mut positions, mut key_count) = (BlockPositions::new(), 0);
        for key in keys {
            key_count += 1;
            if !key.shows_origin() {
                positions.push(self.prefetch_block_slots(&FlowRange::from_key(key, reverse_direction(direction), now)));
            }
        }
        for entry in self.iter_next_evictions().take(key_count).filter(|entry| !entry.key.shows_origin()) {
            let flow = FlowRange::from_key(&entry.key, entry.get_origin(), now);
            positions.push(self.prefetch_block_slots(&flow));
            let (_, period) = self.get_retention(flow.get_protocol(), now, now);
            if let (_, Some(slot)) = self.evicted_flows.find_range_slot(&flow, period) {
                self.prefetch_entry(slot);
            }
        }
        positions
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
    #[inline]
    pub(super) fn get_retention(&self, protocol: u8, expiry: u64, now: u64) -> (u64, usize) {
        let lifetime = self.evicted_flows.lifetimes[usize::from(protocol == protocol::UDP)];
        (expiry.min(now + lifetime).next_multiple_of(1000), (now / (lifetime + 1000 + PURGE_INTERVAL) % 2) as usize)
    }

    pub(super) fn add_range(&mut self, range: FlowRange, now: u64) {
        if range.expiry <= now || range.first > range.last {
            return;
        }
        let (expiry, period) = self.get_retention(range.get_protocol(), range.expiry, now);
        self.purge_expired_ranges(now);
        let (origin, flows) = (range.get_origin() as usize, &mut self.evicted_flows);
        flows.latest_expiries[origin] = expiry.max(flows.latest_expiries[origin]);
        let (service, slot) = flows.find_range_slot(&range, period);
        let mut range = FlowRange { service, expiry, ..range };
        if let Some(previous) = slot.map(|slot| read_range(&self.entries, slot)) {
            range = range.merge_range(&previous);
            if range == previous {
                return;
            }
        }
        let Some(slot) = slot.or_else(|| {
            self.allocate_slot().inspect(|&slot| _ = self.evicted_flows.maps[origin][period].insert(service, slot))
        }) else {
            return;
        };
        self.write_slot(slot, range.to_slot());
        self.extend_gaps(GapExpiries { eviction: range.expiry, ..GapExpiries::default() });
    }
}
