//! A blocked Bloom filter of evicted flows. It has no false negative, and about 0.1% false positives at 250,000 flows.
//!
//! Like a range of evicted flows, each block that is in use lies in a slot of the entry array.

use az::{Az, WrappingAs};
use epochwall_policy::protocol;

use super::entry::Entry;
use super::evicted::FlowRange;
use super::slot::{Slot, SlotKind};
use super::store::{ConnectionStore, HEADER_INDEX};
use crate::memory::prefetch;

const BLOCK_COUNT: usize = 16_384;
pub(super) const MAX_BLOCK_SLOTS: usize = 4 * BLOCK_COUNT;
/// In a block's position. UDP has its own blocks, because its flows expire sooner.
const UDP_BLOCK: u64 = 1 << 16;
const NO_SLOT: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) struct FilterBlock {
    pub bits: [u64; 4],
    /// The block's index, and possibly [`UDP_BLOCK`].
    pub position: u64,
    /// In milliseconds of the clock.
    pub expiry: u64,
}

impl FilterBlock {
    /// Ignores the other bits of `position`.
    pub fn new(bits: [u64; 4], position: u64, expiry: u64) -> Self {
        Self { bits, position: position & (UDP_BLOCK | (BLOCK_COUNT as u64 - 1)), expiry }
    }

    /// Returns `None` unless `entry` is the slot of a block.
    #[inline]
    pub fn from_slot(entry: &Entry) -> Option<Self> {
        let slot = Slot::from_entry(entry, SlotKind::FilterBlock)?;
        let [bits @ .., position] = slot.words;
        Some(Self::new(bits, position, slot.get_expiry()))
    }

    fn to_slot(self) -> Slot {
        let [first, second, third, fourth] = self.bits;
        Slot::new(SlotKind::FilterBlock, [first, second, third, fourth, self.position], [0; 2], self.expiry)
    }

    /// Returns a block with only the bits of `flow`, a range of one flow. The hash is part of the file and chunk formats.
    #[inline(always)]
    pub fn from_flow(flow: &FlowRange) -> Self {
        let mix_word = |hash: u64, word: u64| {
            let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
            product.wrapping_as::<u64>() ^ (product >> 64) as u64
        };
        let (address, port) = flow.first;
        let words = [u64::from(flow.service) << 16 | u64::from(port), (address >> 64) as u64, address.wrapping_as(), 0];
        let hash = words.into_iter().fold(0, mix_word);
        let get_bits = |shift: u32| 1 << (hash >> shift & 63) | 1 << (hash >> (shift + 6) & 63);
        let class = if flow.get_protocol() == protocol::UDP { UDP_BLOCK } else { 0 };
        Self::new([0, 12, 24, 36].map(get_bits), class | hash >> (u64::BITS - BLOCK_COUNT.ilog2()), flow.expiry)
    }

    fn is_udp(&self) -> bool {
        self.position & UDP_BLOCK != 0
    }

    fn get_index(&self) -> usize {
        (self.position % BLOCK_COUNT as u64).az()
    }

    fn merge_block(self, other: &Self) -> Self {
        let bits = std::array::from_fn(|index| self.bits[index] | other.bits[index]);
        Self { bits, expiry: self.expiry.max(other.expiry), ..self }
    }
}

/// By block index, its slot for each period, or [`NO_SLOT`]. UDP's are second. Empty until the first eviction.
pub(super) type FilterSlots = [Vec<[u32; 2]>; 2];

impl ConnectionStore {
    fn find_block(&self, slot: u32, now: u64) -> Option<FilterBlock> {
        (slot != NO_SLOT).then(|| FilterBlock::from_slot(self.get(slot)))?.filter(|block| now < block.expiry)
    }

    /// Returns the position of the block of `flow`, a range of one flow.
    #[inline(always)]
    pub(super) fn prefetch_block_slots(&self, flow: &FlowRange) -> u64 {
        let position = FilterBlock::from_flow(flow).position;
        self.get_block_slots(position).into_iter().for_each(prefetch);
        position
    }

    #[inline(never)]
    pub fn prefetch_blocks(&self, positions: &[u64]) {
        for &[first, second] in positions.iter().filter_map(|&position| self.get_block_slots(position)) {
            // The header stays cached.
            self.prefetch_entry(if first == NO_SLOT { HEADER_INDEX } else { first });
            self.prefetch_entry(if second == NO_SLOT { HEADER_INDEX } else { second });
        }
    }

    #[inline(always)]
    fn get_block_slots(&self, position: u64) -> Option<&[u32; 2]> {
        let block = FilterBlock::new([0; 4], position, 0);
        self.evicted_flows.filter_slots[usize::from(block.is_udp())].get(block.get_index())
    }

    /// Whether an unexpired block has all bits of `query`.
    pub(super) fn has_filter_bits(&self, query: &FilterBlock, now: u64) -> bool {
        let slots = self.get_block_slots(query.position);
        let mut blocks = slots.into_iter().flatten().filter_map(|&slot| self.find_block(slot, now));
        blocks.any(|block| block.merge_block(query).bits == block.bits)
    }

    pub(super) fn add_filter_block(&mut self, block: FilterBlock, now: u64) {
        if block.expiry <= now {
            return;
        }
        let (expiry, period) = self.get_retention(if block.is_udp() { protocol::UDP } else { 0 }, block.expiry, now);
        let (class, index) = (usize::from(block.is_udp()), block.get_index());
        self.evicted_flows.filter_slots[class].resize(BLOCK_COUNT, [NO_SLOT; 2]);
        let (slot, mut block) =
            (self.evicted_flows.filter_slots[class][index][period], FilterBlock { expiry, ..block });
        if let Some(previous) = self.find_block(slot, now) {
            block = previous.merge_block(&block);
            if (block.bits, block.expiry) == (previous.bits, previous.expiry) {
                return;
            }
        }
        let Some(slot) = Some(slot).filter(|&slot| slot != NO_SLOT).or_else(|| self.allocate_slot()) else { return };
        self.evicted_flows.filter_slots[class][index][period] = slot;
        self.write_slot(slot, block.to_slot());
    }
}
