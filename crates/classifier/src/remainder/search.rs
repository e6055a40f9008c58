//! Searches remainders for a batch.
//!
//! Each round finds the next candidate block of every unfinished packet and checks those blocks as probes. Neither
//! step has a branch that depends on a packet. The few packets that outlast the rounds finish one by one.

use az::Az;
use fearless_simd::{prelude::*, u32x16, u64x8};

use super::exclusions::Exclusions;
use super::view::{MAX_CHECKS_BEFORE_EXCLUSION, View};
use super::{GROUP_BLOCKS, PAIR_COUNT, Remainder, list_all_groups};
use crate::batch::{BATCH_SIZE, BATCH_VECTORS, Batch, iter_bits, list_lanes_with_bits};
use crate::entry::IS_CONTESTED;
use crate::instruction_set::{call_separately, count_registers};
use crate::key::{Field, PacketKey};
use crate::lanes::{KeyLanes, LANE_COUNT, number_lanes};
use crate::outcome::Outcome;
use crate::part::Part;
use crate::probes::ProbeScratch;

const MAX_ROUNDS: usize = 4;
/// A round has a fixed cost of a few mispredicted loop exits.
const MIN_ROUND_PACKETS: u32 = 4;
/// The cells of fewer packets are found faster one packet at a time than for the whole batch in vectors. The
/// cost of a permutation, and so this limit, grows with the square of the registers per vector, unless port tables
/// replace most permutations.
const MIN_VECTOR_PACKETS: u32 = 12;
/// The most false candidates whose blocks one lookup checks, in a remainder that has its inner endpoints.
pub(super) const MAX_FALSE_CHECKS: usize = MAX_ROUNDS + MAX_CHECKS_BEFORE_EXCLUSION as usize;

/// One value per packet.
pub(super) type Column<T> = [T; BATCH_SIZE];

#[repr(C, align(64))]
pub(crate) struct RemainderScratch {
    /// For each field, the byte offset of the packet's row.
    row_offsets: [Column<u32>; Field::MAX_COUNT],
    summary_indexes: [Column<u32>; PAIR_COUNT],
    /// The groups that may have an unchecked candidate.
    open_groups: Column<u64>,
    /// The blocks of the first open group that may have an unchecked candidate.
    open_blocks: Column<u64>,
    /// The blocks of the first open group that have a candidate.
    candidates: Column<u64>,
    exclusions: Exclusions,
}

impl<const W: usize> Remainder<W> {
    /// Returns the groups that the summaries at `indexes` leave open.
    #[inline(always)]
    fn read_summaries(&self, indexes: [u32; PAIR_COUNT]) -> u64 {
        indexes.into_iter().fold(u64::MAX, |groups, index| groups & self.summaries[index as usize])
    }
}

impl RemainderScratch {
    pub fn new() -> Self {
        Self {
            row_offsets: [[0; _]; _],
            summary_indexes: [[0; _]; _],
            open_groups: [0; _],
            open_blocks: [0; _],
            candidates: [0; _],
            exclusions: Exclusions::EMPTY,
        }
    }

    /// Finds the cells of 16 packets per vector, so they must all search `remainder`.
    #[inline(always)]
    pub fn search_remainder<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        columns: &[KeyLanes<W>; BATCH_VECTORS],
        probes: &mut ProbeScratch,
        remainder: &Remainder<W>,
    ) {
        let mut packets = 0;
        for (vector, keys) in columns.iter().enumerate() {
            packets |= remainder.bounds.match_keys(simd, keys).to_bitmask() << (vector * LANE_COUNT);
        }
        packets &= batch.list_contested(simd);
        if packets == 0 {
            return;
        }
        let has_port_table = || remainder.ranked_fields.iter().any(|ranked| ranked.tree.has_port_table());
        let register_count = if count_registers(simd) == 1 || has_port_table() { 1 } else { count_registers(simd) };
        let field_count = if packets.count_ones() < MIN_VECTOR_PACKETS * register_count.pow(2) {
            self.open_groups = [0; _];
            for packet in iter_bits(packets) {
                self.select_rows(simd, remainder, packet, &batch.keys[packet]);
            }
            W + 3
        } else {
            self.select_batch_rows(simd, remainder, packets, columns);
            remainder.ranked_fields.len()
        };
        let view = remainder.get_view().assume_no_removals();
        let has_removals = remainder.removed_count > 0;
        // A constant field count unrolls the intersection.
        let padded_count = [3, 5].into_iter().find(|&count| count >= field_count && !has_removals).unwrap_or(W + 3);
        self.row_offsets[field_count..padded_count].fill([0; _]);
        let is_exact = !remainder.exact_outcomes.is_empty();
        match padded_count {
            _ if has_removals => call_separately(
                simd,
                #[inline(always)]
                || self.search_with_removals(simd, batch, probes, packets, remainder),
            ),
            3 if is_exact => self.read_exact_rows(simd, batch, packets, 3, view, &remainder.exact_outcomes),
            5 if is_exact => self.read_exact_rows(simd, batch, packets, 5, view, &remainder.exact_outcomes),
            3 => self.search_rows(simd, batch, probes, 3, |_| Some(view)),
            5 if W + 3 > 5 => self.search_rows(simd, batch, probes, 5, |_| Some(view)),
            _ => self.search_rows(simd, batch, probes, W + 3, |_| Some(view)),
        }
    }

    #[inline(always)]
    fn search_with_removals<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        probes: &mut ProbeScratch,
        packets: u64,
        remainder: &Remainder<W>,
    ) {
        let view = remainder.get_view();
        if remainder.exact_outcomes.is_empty() {
            self.search_rows(simd, batch, probes, W + 3, |_| Some(view));
        } else {
            self.read_exact_rows(simd, batch, packets, W + 3, view, &remainder.exact_outcomes);
        }
    }

    #[inline(always)]
    fn select_batch_rows<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        remainder: &Remainder<W>,
        packets: u64,
        columns: &[KeyLanes<W>; BATCH_VECTORS],
    ) {
        let has_summaries = !remainder.summaries.is_empty();
        self.summary_indexes = [[0; _]; _];
        for (index, rows) in remainder.ranked_fields.iter().enumerate() {
            let mut values = [u32x16::splat(simd, 0); BATCH_VECTORS];
            for (values, keys) in values.iter_mut().zip(columns) {
                *values = (keys.get_word(rows.field.word).load(simd) >> rows.field.shift) & rows.field.max_value;
            }
            let first_row = u32::from(remainder.first_rows[rows.field.index]);
            let cells = rows.tree.find_cells(simd, values);
            for (cells, offsets) in cells.iter().zip(self.row_offsets[index].as_chunks_mut::<LANE_COUNT>().0) {
                *offsets = ((*cells + first_row) * remainder.row_bytes).to_array();
            }
            if has_summaries && let Some(indexes) = self.summary_indexes.get_mut(index / 2) {
                for (cells, indexes) in cells.iter().zip(indexes.as_chunks_mut::<LANE_COUNT>().0) {
                    let term = (*cells >> rows.summary_shift) * rows.summary_stride + rows.first_summary;
                    *indexes = (u32x16::load_array(simd, *indexes) + term).to_array();
                }
            }
        }
        self.open_groups = [list_all_groups(remainder.group_count); _];
        if has_summaries {
            self.open_groups = [0; _];
            for packet in iter_bits(packets) {
                self.open_groups[packet] =
                    remainder.read_summaries(self.summary_indexes.each_ref().map(|indexes| indexes[packet]));
            }
        }
    }

    /// Finds the cells of one packet at a time, so each may search a different part.
    #[inline(always)]
    pub fn search_parts<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        probes: &mut ProbeScratch,
        parts: &Column<Option<&Part<W>>>,
    ) {
        let mut remainders = [None; BATCH_SIZE];
        for remainder_index in 0.. {
            let mut packets = 0;
            for packet in iter_bits(batch.list_contested(simd)) {
                let remainder_count = parts[packet].map_or(0, |part| part.remainders.len());
                packets |= u64::from(remainder_index < remainder_count) << packet;
            }
            if packets == 0 {
                return;
            }
            self.open_groups = [0; _];
            let mut has_later_remainder = false;
            for packet in iter_bits(packets) {
                let Some(part) = parts[packet] else { continue };
                let remainder = remainders[packet].insert(&part.remainders[remainder_index]);
                self.select_rows(simd, remainder, packet, &batch.keys[packet]);
                has_later_remainder |= remainder_index + 1 < part.remainders.len();
            }
            self.search_rows(simd, batch, probes, W + 3, |packet| remainders[packet].map(Remainder::get_view));
            if !has_later_remainder {
                return;
            }
        }
    }

    /// [`Self::search_parts`] for the overflow of each part.
    #[inline(always)]
    pub fn search_overflows<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        probes: &mut ProbeScratch,
        parts: &Column<Option<&Part<W>>>,
    ) {
        for index in 0..parts.iter().flatten().map(|part| part.overflow.len()).max().unwrap_or(0) {
            let remainders = parts.map(|part| part?.overflow.get(index));
            self.open_groups = [0; _];
            for (packet, remainder) in remainders.into_iter().enumerate() {
                let Some(remainder) = remainder else { continue };
                batch.outcomes[packet] |= IS_CONTESTED;
                self.select_rows(simd, remainder, packet, &batch.keys[packet]);
            }
            self.search_rows(simd, batch, probes, W + 3, |packet| Some(remainders[packet]?.get_view()));
        }
    }

    #[inline(always)]
    fn select_rows<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        remainder: &Remainder<W>,
        packet: usize,
        key: &PacketKey<W>,
    ) {
        let mut cells = [0; Field::MAX_COUNT];
        for field in Field::iter_all::<W>() {
            let cell = remainder.cuts.find_cell(simd, field.index, field.get_value(key)).az::<u32>();
            self.row_offsets[field.index][packet] =
                (cell + u32::from(remainder.first_rows[field.index])) * remainder.row_bytes;
            cells[field.index] = cell;
        }
        self.open_groups[packet] = list_all_groups(remainder.group_count);
        if !remainder.summaries.is_empty() {
            let mut indexes = [0; PAIR_COUNT];
            for (rank, rows) in remainder.ranked_fields.iter().enumerate().take(2 * PAIR_COUNT) {
                indexes[rank / 2] +=
                    (cells[rows.field.index] >> rows.summary_shift) * rows.summary_stride + rows.first_summary;
            }
            self.open_groups[packet] = remainder.read_summaries(indexes);
        }
    }

    /// Searches a single group whose candidates all match, so that the first needs no check.
    #[inline(always)]
    fn read_exact_rows<S: Simd, const W: usize>(
        &self,
        simd: S,
        batch: &mut Batch<'_, W>,
        packets: u64,
        field_count: usize,
        view: View<'_, W>,
        exact_outcomes: &[u64],
    ) {
        let mut outcomes = [Outcome::NO_MATCH.0; BATCH_SIZE];
        for packet in iter_bits(packets) {
            let candidates = view.intersect_rows(simd, &self.row_offsets[..field_count], packet, 0);
            outcomes[packet] = find_first_bit(candidates.bitcast());
        }
        let miss_position = exact_outcomes.len().checked_sub(1).expect("exact_outcomes ends with a miss");
        for packet in iter_bits(packets) {
            outcomes[packet] = exact_outcomes[miss_position.min(outcomes[packet].az::<usize>())];
        }
        batch.offer_outcomes(simd, &outcomes);
    }

    /// Searches for the packets that are contested and have an open group.
    #[inline(always)]
    fn search_rows<'a, S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        probes: &mut ProbeScratch,
        field_count: usize,
        get_view: impl Fn(usize) -> Option<View<'a, W>>,
    ) {
        self.open_blocks = [u64::MAX; _];
        for round in 0.. {
            let row_offsets = &self.row_offsets[..field_count];
            let packets = batch.list_contested(simd) & list_lanes_with_bits(simd, &self.open_groups, u64::MAX);
            if round == MAX_ROUNDS || packets.count_ones() < MIN_ROUND_PACKETS {
                for packet in iter_bits(packets) {
                    let Some(view) = get_view(packet) else { continue };
                    let progress = (self.open_groups[packet], self.open_blocks[packet]);
                    if let Some(outcome) = view.finish_search(
                        simd,
                        row_offsets,
                        packet,
                        progress,
                        batch.keys[packet],
                        &mut self.exclusions,
                    ) {
                        batch.offer_outcome(packet, outcome, true);
                    }
                }
                return;
            }
            self.candidates = [0; _];
            for packet in iter_bits(packets) {
                let Some(view) = get_view(packet) else { continue };
                let group = self.open_groups[packet].trailing_zeros() as usize;
                self.candidates[packet] = view.list_candidates(simd, row_offsets, packet, group);
            }
            let probe_count = self.take_first_candidates(simd, probes);
            probes.check_candidates(simd, batch, probe_count, |packet| Some(get_view(packet)?.blocks));
        }
    }

    /// Appends a probe for each packet's first open candidate and closes it, and closes the groups that have no other.
    #[inline(always)]
    fn take_first_candidates<S: Simd>(&mut self, simd: S, probes: &mut ProbeScratch) -> usize {
        let mut probe_count = 0;
        for start in (0..BATCH_SIZE).step_by(LANE_COUNT) {
            let mut block_numbers = [u64x8::splat(simd, 0); 2];
            for (half, block_numbers) in block_numbers.iter_mut().enumerate() {
                let packets = start + half * 8..start + half * 8 + 8;
                let groups = u64x8::from_slice(simd, &self.open_groups[packets.clone()]);
                let candidates = u64x8::from_slice(simd, &self.candidates[packets.clone()])
                    & u64x8::from_slice(simd, &self.open_blocks[packets.clone()]);
                let block_number =
                    count_trailing_zeros(groups) * GROUP_BLOCKS as u64 + count_trailing_zeros(candidates);
                *block_numbers = candidates.simd_eq(0).select(u64x8::splat(simd, u64::MAX), block_number);
                let later_blocks = candidates & (candidates - 1);
                let closes_group = later_blocks.simd_eq(0);
                closes_group
                    .select(u64x8::splat(simd, u64::MAX), later_blocks)
                    .store_slice(&mut self.open_blocks[packets.clone()]);
                closes_group.select(groups & (groups - 1), groups).store_slice(&mut self.open_groups[packets]);
            }
            let [low, high] = block_numbers.map(|numbers| numbers.bitcast::<u32x16<S>>());
            let block_numbers = low.unzip_low(high);
            probes.append_blocks(
                &mut probe_count,
                number_lanes(simd, start),
                block_numbers,
                block_numbers.simd_ne(u32::MAX),
            );
        }
        probe_count
    }
}

#[inline(always)]
fn count_trailing_zeros<S: Simd>(values: u64x8<S>) -> u64x8<S> {
    ((values - 1) & !values).count_ones()
}

/// Returns the position of the lowest set bit, or at least 512 if there is none.
#[inline(always)]
fn find_first_bit<S: Simd>(words: u64x8<S>) -> u64 {
    let (simd, has_bit) = (words.simd, words.simd_ne(0));
    if count_registers(simd) == 1 {
        let positions = count_trailing_zeros(words) + u64x8::from_fn(simd, |word| 64 * word as u64);
        return positions.compress_merge(has_bit, u64x8::splat(simd, u64::MAX))[0];
    }
    let word = has_bit.to_bitmask().trailing_zeros();
    (64 * word + words[word as usize % 8].trailing_zeros()).into()
}
