//! A blocked Bloom filter of evicted flows. It has no false negative, and about 0.1% false positives at 250,000 flows.
//!
//! Like a range of evicted flows, each block that is in use lies in a slot of the entry array.

use az::{Az, SaturatingAs, WrappingAs};
use bytemuck::Zeroable;
use epochwall_policy::protocol;

use super::entry::Entry;
use super::evicted::FlowRange;
use super::store::ConnectionStore;
use crate::flow::FlowKey;

const BLOCK_COUNT: usize = 16_384;
pub(super) const MAX_BLOCK_SLOTS: usize = 4 * BLOCK_COUNT;
/// An IPv6 echo of protocol 240.
const BLOCK_TRANSPORT: u64 = FlowKey::ECHO | FlowKey::IPV6 | 0xf0 << 32;
/// The [`Entry::action`] of a slot that holds a block.
const BLOCK_ACTION: u8 = 0xf0;
/// In a block's key. UDP has its own blocks, because its flows expire sooner.
const UDP_BLOCK: u64 = 1 << 16;
const NO_SLOT: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) struct FilterBlock {
    /// Has [`BLOCK_TRANSPORT`], the block's index and possibly [`UDP_BLOCK`]. The addresses are the block's 256 bits.
    pub key: FlowKey,
    /// In milliseconds of the clock.
    pub expiry: u64,
}

impl FilterBlock {
    /// Returns `None` unless `key` is that of a block.
    pub fn new(key: FlowKey, expiry: u64) -> Option<Self> {
        (key.transport >> 32 == BLOCK_TRANSPORT >> 32).then_some(Self { key, expiry })
    }

    /// Returns `None` unless `entry` is the slot of a block.
    pub fn from_slot(entry: &Entry) -> Option<Self> {
        Self::new(entry.key, u64::from(entry.acknowledged) * 1000)
            .filter(|_| entry.expiry == 0 && entry.action == BLOCK_ACTION)
    }

    /// Returns a block with only the bits of `flow`, a range of one flow. The hash is part of the file and chunk formats.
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
        let transport = BLOCK_TRANSPORT | class | hash >> (u64::BITS - BLOCK_COUNT.ilog2());
        let key = FlowKey { local: [0, 12].map(get_bits), remote: [24, 36].map(get_bits), transport };
        Self { key, expiry: flow.expiry }
    }

    fn is_udp(&self) -> bool {
        self.key.transport & UDP_BLOCK != 0
    }

    fn get_index(&self) -> usize {
        (self.key.transport % BLOCK_COUNT as u64).az()
    }

    fn merge_block(mut self, other: &Self) -> Self {
        for index in 0..2 {
            self.key.local[index] |= other.key.local[index];
            self.key.remote[index] |= other.key.remote[index];
        }
        Self { expiry: self.expiry.max(other.expiry), ..self }
    }
}

/// By block index, its slot for each period, or [`NO_SLOT`]. UDP's are second. Empty until the first eviction.
pub(super) type FilterSlots = [Vec<[u32; 2]>; 2];

impl ConnectionStore {
    fn find_block(&self, slot: u32, now: u64) -> Option<FilterBlock> {
        (slot != NO_SLOT).then(|| FilterBlock::from_slot(self.get(slot)))?.filter(|block| now < block.expiry)
    }

    /// Whether an unexpired block has all bits of `query`.
    pub(super) fn has_filter_bits(&self, query: &FilterBlock, now: u64) -> bool {
        let slots = self.evicted_flows.filter_slots[usize::from(query.is_udp())].get(query.get_index());
        let mut blocks = slots.into_iter().flatten().filter_map(|&slot| self.find_block(slot, now));
        blocks.any(|block| block.merge_block(query).key == block.key)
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
            if (block.key, block.expiry) == (previous.key, previous.expiry) {
                return;
            }
        }
        let Some(slot) = Some(slot).filter(|&slot| slot != NO_SLOT).or_else(|| self.allocate_slot()) else { return };
        self.evicted_flows.filter_slots[class][index][period] = slot;
        let acknowledged = (block.expiry / 1000).saturating_as();
        self.write_slot(slot, Entry { key: block.key, acknowledged, action: BLOCK_ACTION, ..Entry::zeroed() });
    }
}
