//! The transposed keys of all or some packets of a batch.

use az::Az;
use fearless_simd::{mask32x16, prelude::*};

use crate::batch::{BATCH_SIZE, BATCH_VECTORS, Batch};
use crate::lanes::{KeyLanes, LANE_COUNT, Lanes, append_lanes, number_lanes};

/// The selected packets occupy the first lanes.
pub(crate) struct Selection<const W: usize> {
    pub columns: [KeyLanes<W>; BATCH_VECTORS],
    /// The packet number of each lane, or [`BATCH_SIZE`] for an unused lane.
    pub packets: [Lanes; BATCH_VECTORS],
    pub vector_count: usize,
}

impl<const W: usize> Selection<W> {
    pub const EMPTY: Self = Self { columns: [KeyLanes::ZERO; _], packets: [Lanes::ZERO; _], vector_count: 0 };

    #[inline(always)]
    pub fn select_all<S: Simd>(&mut self, simd: S, batch: &Batch<'_, W>) {
        for (columns, keys) in self.columns.iter_mut().zip(batch.keys.as_chunks().0) {
            columns.set_keys(simd, keys);
        }
        for (vector, packets) in self.packets.iter_mut().enumerate() {
            packets.0 = number_lanes(simd, vector * LANE_COUNT).to_array();
        }
        self.set_packet_count(simd, batch.packet_count);
    }

    /// Selects the lanes of `source` that have a bit in `lanes`.
    #[inline(always)]
    pub fn select_lanes<S: Simd>(&mut self, simd: S, source: &Self, lanes: u64) {
        for word in 0..=W + 2 {
            let (mut list, mut length) = ([0; BATCH_SIZE], 0);
            for (vector, (keys, packets)) in source.columns.iter().zip(&source.packets).enumerate() {
                let values = if word < W + 2 { keys.get_word(word) } else { packets };
                let mask = mask32x16::from_bitmask(simd, lanes >> (vector * LANE_COUNT) & 0xffff);
                append_lanes(&mut list, &mut length, values.load(simd), mask);
            }
            for ((keys, packets), values) in self.columns.iter_mut().zip(&mut self.packets).zip(list.as_chunks().0) {
                (if word < W + 2 { keys.get_word_mut(word) } else { packets }).0 = *values;
            }
        }
        self.set_packet_count(simd, lanes.count_ones() as usize);
    }

    #[inline(always)]
    fn set_packet_count<S: Simd>(&mut self, simd: S, packet_count: usize) {
        self.vector_count = packet_count.div_ceil(LANE_COUNT);
        let unused = Lanes([BATCH_SIZE.az::<u32>(); _]).load(simd);
        for (vector, packets) in self.packets.iter_mut().enumerate() {
            let is_used = number_lanes(simd, vector * LANE_COUNT).simd_lt(packet_count.az::<u32>());
            packets.0 = is_used.select(packets.load(simd), unused).to_array();
        }
    }
}
