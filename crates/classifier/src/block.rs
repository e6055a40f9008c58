//! Eight rules laid out for one vector comparison with a packet.

use fearless_simd::{prelude::*, u16x16, u32x8};

use crate::entry::{Entry, HAS_PROTOCOL, PROTOCOL_SHIFT};
use crate::key::{PacketKey, count_bits_after};
use crate::outcome::Outcome;

pub(crate) const BLOCK_LANES: usize = 8;

/// Set in the attributes of the first lane if the chain continues in the next block.
const HAS_SUCCESSOR: u32 = 1 << 26;

type Row = [u32; BLOCK_LANES];

/// The fields of [`Entry`], one lane per rule: 192 bytes for IPv4 and 384 for IPv6.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Block<const W: usize> {
    addresses: [Row; W],
    first_ports: Row,
    last_ports: Row,
    attributes: Row,
    priorities: Row,
}

impl<const W: usize> Block<W> {
    pub const VACANT: Self = {
        let entry = Entry::<W>::VACANT;
        Self {
            addresses: [[0; BLOCK_LANES]; W],
            first_ports: [entry.first_ports; BLOCK_LANES],
            last_ports: [entry.last_ports; BLOCK_LANES],
            attributes: [entry.attributes; BLOCK_LANES],
            priorities: [entry.priority; BLOCK_LANES],
        }
    };

    /// Returns blocks that hold `entries` in order. Each but the last has a successor.
    pub fn create_chain(entries: &[Entry<W>]) -> impl ExactSizeIterator<Item = Self> {
        entries.chunks(BLOCK_LANES).enumerate().map(|(index, chunk)| {
            let mut block = Self::VACANT;
            for (lane, entry) in chunk.iter().enumerate() {
                block.set_entry(lane, entry);
            }
            if (index + 1) * BLOCK_LANES < entries.len() {
                block.attributes[0] |= HAS_SUCCESSOR;
            }
            block
        })
    }

    #[inline]
    pub fn set_entry(&mut self, lane: usize, entry: &Entry<W>) {
        for (row, word) in self.addresses.iter_mut().zip(entry.addresses) {
            row[lane] = word;
        }
        self.first_ports[lane] = entry.first_ports;
        self.last_ports[lane] = entry.last_ports;
        self.attributes[lane] = entry.attributes;
        self.priorities[lane] = entry.priority;
    }

    #[inline]
    pub fn get_entry(&self, lane: usize) -> Entry<W> {
        Entry {
            addresses: std::array::from_fn(|word| self.addresses[word][lane]),
            first_ports: self.first_ports[lane],
            last_ports: self.last_ports[lane],
            attributes: self.attributes[lane] & !HAS_SUCCESSOR,
            priority: self.priorities[lane],
        }
    }

    #[inline(always)]
    pub fn has_successor(&self) -> bool {
        self.attributes[0] & HAS_SUCCESSOR != 0
    }

    /// Returns one bit per lane, set if that rule matches `key` in every field.
    #[inline(always)]
    pub fn match_key<S: Simd>(&self, simd: S, key: &PacketKey<W>) -> u8 {
        let zero = u32x8::splat(simd, 0);
        let attributes = u32x8::load_array_ref(simd, &self.attributes);

        let ports: u16x16<S> = u32x8::splat(simd, key.ports).bitcast();
        let first_ports: u16x16<S> = u32x8::load_array_ref(simd, &self.first_ports).bitcast();
        let last_ports: u16x16<S> = u32x8::load_array_ref(simd, &self.last_ports).bitcast();
        let mut mismatch: u32x8<S> = (first_ports.saturating_sub(ports) | ports.saturating_sub(last_ports)).bitcast();

        let has_protocol = (attributes.cast_signed() >> HAS_PROTOCOL.trailing_zeros()).cast_unsigned();
        mismatch |= (attributes ^ key.protocol) & has_protocol & (0xff << PROTOCOL_SHIFT);

        for word in 0..W {
            let mut host_bits = (attributes >> (8 * (word / (W / 2)) as u32)) & 0xff;
            if count_bits_after::<W>(word) > 0 {
                host_bits = host_bits.max(count_bits_after::<W>(word)) - count_bits_after::<W>(word);
            }
            let difference = u32x8::load_array_ref(simd, &self.addresses[word]) ^ key.addresses[word];
            // The result of a shift by 32 or more depends on the instruction set.
            mismatch |= host_bits.cast_signed().simd_lt(32).select(difference >> host_bits, zero);
        }
        mismatch.simd_eq(zero).to_bitmask() as u8
    }

    /// Returns the outcome of the lowest lane in `matches`. `first_token` is the token of lane 0.
    #[inline(always)]
    pub fn get_outcome(&self, matches: u8, first_token: u32) -> Outcome {
        let lane = u32::from(matches).trailing_zeros() % BLOCK_LANES as u32;
        let outcome = Outcome::new(self.priorities[lane as usize], self.attributes[lane as usize], first_token | lane);
        std::hint::select_unpredictable(matches == 0, Outcome::NO_MATCH, outcome)
    }
}
