//! Chooses the shape of the next hash table: the one that holds the most rules in short chains.

use std::cmp::Reverse;

use fearless_simd::{Level, dispatch, mask32x16, prelude::*, u32x16};

use crate::batch::iter_bits;
use crate::block::BLOCK_LANES;
use crate::entry::Entry;
use crate::key::PacketKey;
use crate::lanes::{KeyLanes, LANE_COUNT, Lanes, append_lanes};
use crate::shape::{FIELD_COUNT, GUARD_BITS, Shape};
use crate::tables::{Directory, SlotAddress};

/// For each field, the percentiles of the rules' nonzero lengths that the coarse grid tries beside zero.
const GRID_PERCENTILES: [&[usize]; FIELD_COUNT] = [&[3, 20, 50, 85], &[3, 20, 50, 85], &[20, 80], &[20, 80]];
const MAX_ASCENT_ROUNDS: usize = 3;
/// Its guard bits stay clear whatever shape is subtracted, so it fits no table.
const UNUSED_LANE: u32 = !GUARD_BITS;

/// For each field, the count of rules with each length.
type LengthCounts = [[u32; 129]; FIELD_COUNT];

/// The rules that have no table yet, in columns.
pub(crate) struct ShapeSearch<const W: usize> {
    keys: Vec<KeyLanes<W>>,
    /// The shapes with their guard bits set, in groups like `keys`.
    guarded_shapes: Vec<Lanes>,
    length_counts: LengthCounts,
    hashes: Vec<u32>,
    bucket_sizes: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub shape: Shape,
    /// The rules that fit the table and the first block of their bucket.
    pub held_count: usize,
}

impl<const W: usize> ShapeSearch<W> {
    pub fn new<'a>(entries: impl ExactSizeIterator<Item = &'a Entry<W>>) -> Self {
        let group_count = entries.len().div_ceil(LANE_COUNT);
        let mut search = Self {
            keys: vec![KeyLanes::ZERO; group_count],
            guarded_shapes: vec![Lanes([UNUSED_LANE; LANE_COUNT]); group_count],
            hashes: vec![0; (group_count + 1) * LANE_COUNT],
            bucket_sizes: Vec::new(),
            length_counts: [[0; _]; _],
        };
        dispatch!(Level::new(), _ => {
            for (index, entry) in entries.enumerate() {
                let shape = entry.get_shape();
                // No table hashes the protocol.
                let key = PacketKey { addresses: entry.addresses, ports: entry.first_ports, protocol: 0 };
                search.keys[index / LANE_COUNT].set_key(index % LANE_COUNT, &key);
                search.guarded_shapes[index / LANE_COUNT].0[index % LANE_COUNT] = shape.0 | GUARD_BITS;
                for field in 0..FIELD_COUNT {
                    search.length_counts[field][shape.get_length(field) as usize] += 1;
                }
            }
        });
        search
    }

    /// Searches a coarse grid, then improves one field at a time. A tie goes to the longer mask, which fewer
    /// packets hit.
    pub fn choose_shape(&mut self) -> Choice {
        let histograms: [Vec<(u32, u32)>; FIELD_COUNT] = std::array::from_fn(|field| {
            let counts = &self.length_counts[field][..=if field < 2 { 16 * W } else { 16 }];
            let mut histogram = Vec::with_capacity(counts.len());
            histogram.extend((0..).zip(counts.iter().copied()).filter(|&(length, count)| length == 0 || count > 0));
            histogram
        });
        let mut best = Choice { shape: Shape::default(), held_count: 0 };
        let mut tried = Vec::new();
        self.try_shapes(list_grid(&histograms), &mut tried, &mut best);

        for _ in 0..MAX_ASCENT_ROUNDS {
            let start = best.shape;
            for (field, lengths) in histograms.iter().enumerate() {
                let position = lengths.partition_point(|&(length, _)| length < best.shape.get_length(field));
                let neighbors = [1, 2, 4, 8, 16, 64]
                    .into_iter()
                    .flat_map(|step| [position.saturating_sub(step), (position + step).min(lengths.len() - 1)])
                    .map(|position| best.shape.with_length(field, lengths[position].0));
                self.try_shapes(neighbors.collect(), &mut tried, &mut best);
            }
            if best.shape == start {
                break;
            }
        }
        best
    }

    /// Calls `visit` with the position and the address of each rule that fits `table`, in order.
    pub fn locate_rules(&self, directory: &Directory<W>, table: usize, mut visit: impl FnMut(usize, SlotAddress)) {
        dispatch!(Level::new(), simd => {
            for (vector, (keys, shapes)) in self.keys.iter().zip(&self.guarded_shapes).enumerate() {
                let addresses = directory.locate_keys(simd, table, keys);
                for lane in iter_bits(find_fitting(shapes.load(simd), directory.get_shape(table)).to_bitmask()) {
                    visit(vector * LANE_COUNT + lane, addresses.get_address(lane));
                }
            }
        });
    }

    /// Estimates the distinct keys of the rules that fit `table`.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
    pub fn count_keys(&mut self, table: Shape) -> usize {
        self.count_held(table, dispatch!(Level::new(), simd => self.count_fitting(simd, table)), 0);
        let empty_count: u32 =
            dispatch!(Level::new(), _ => self.bucket_sizes.iter().map(|&size| u32::from(size == 0)).sum());
        let bucket_count = self.bucket_sizes.len() as f32;
        (bucket_count * (bucket_count / empty_count as f32).ln()) as usize
    }

    /// Updates `best`. The count of fitting rules bounds a shape's score, so most shapes are never hashed.
    fn try_shapes(&mut self, mut shapes: Vec<Shape>, tried: &mut Vec<Shape>, best: &mut Choice) {
        shapes.sort_unstable();
        shapes.dedup();
        shapes.retain(|shape| !tried.contains(shape));
        tried.extend(&shapes);
        let mut bounded = Vec::with_capacity(shapes.len());
        dispatch!(Level::new(), simd => {
            for shape in shapes {
                let fitting_count = self.count_fitting(simd, shape);
                if fitting_count >= best.held_count {
                    bounded.push((fitting_count, shape.sum_lengths(), shape));
                }
            }
        });
        bounded.sort_unstable_by_key(|&candidate| Reverse(candidate));
        for (fitting_count, length_sum, shape) in bounded {
            let best_score = (best.held_count, best.shape.sum_lengths());
            if (fitting_count, length_sum) <= best_score {
                break;
            }
            let held_count = self.count_held(shape, fitting_count, best.held_count);
            if (held_count, length_sum) > best_score {
                *best = Choice { shape, held_count };
            }
        }
    }

    #[inline(always)]
    fn count_fitting<S: Simd>(&self, simd: S, table: Shape) -> usize {
        let mut counts = u32x16::splat(simd, 0);
        for shapes in &self.guarded_shapes {
            counts = find_fitting(shapes.load(simd), table).select(counts + 1, counts);
        }
        counts.to_array().into_iter().sum::<u32>() as usize
    }

    /// If the count is below `min_count`, the result may be any other number below it.
    fn count_held(&mut self, table: Shape, fitting_count: usize, min_count: usize) -> usize {
        dispatch!(Level::new(), simd => self.hash_fitting(simd, table));
        let bucket_count = (2 * fitting_count).next_power_of_two().max(2);
        let hash_shift = 32 - bucket_count.ilog2();
        self.bucket_sizes.clear();
        self.bucket_sizes.resize(bucket_count, 0);
        let (mut held_count, bucket_sizes) = (fitting_count, self.bucket_sizes.as_mut_slice());
        for hashes in self.hashes[..fitting_count].chunks(4 * LANE_COUNT) {
            for hash in hashes {
                let size = &mut bucket_sizes[(hash >> hash_shift) as usize];
                let is_full = usize::from(*size) >= BLOCK_LANES;
                *size += u8::from(!is_full);
                held_count -= usize::from(is_full);
            }
            if held_count < min_count {
                break;
            }
        }
        held_count
    }

    /// Writes the hashes of the rules that fit `table` to the start of `self.hashes`.
    #[inline(always)]
    fn hash_fitting<S: Simd>(&mut self, simd: S, table: Shape) {
        let mask = table.to_mask();
        let mut count = 0;
        for (keys, shapes) in self.keys.iter().zip(&self.guarded_shapes) {
            let fits = find_fitting(shapes.load(simd), table);
            append_lanes(&mut self.hashes, &mut count, keys.hash_masked(simd, &mask), fits);
        }
    }
}

/// [`Shape::fits`] for each lane.
#[inline(always)]
fn find_fitting<S: Simd>(guarded_shapes: u32x16<S>, table: Shape) -> mask32x16<S> {
    ((guarded_shapes - table.0) & GUARD_BITS).simd_eq(GUARD_BITS)
}

/// Each histogram lists lengths in order, with their rule counts, and starts with the length 0.
fn list_grid(histograms: &[Vec<(u32, u32)>; FIELD_COUNT]) -> Vec<Shape> {
    let mut grid = vec![Shape::default()];
    for (field, histogram) in histograms.iter().enumerate() {
        let nonzero_count: usize = histogram[1..].iter().map(|&(_, count)| count as usize).sum();
        let mut lengths: Vec<u32> = GRID_PERCENTILES[field]
            .iter()
            .filter_map(|percentile| {
                let mut cumulative_count = 0;
                histogram[1..].iter().find_map(|&(length, count)| {
                    cumulative_count += count as usize;
                    (cumulative_count > nonzero_count * percentile / 100).then_some(length)
                })
            })
            .collect();
        lengths.dedup();
        let shape_count = grid.len();
        for length in lengths {
            for index in 0..shape_count {
                grid.push(grid[index].with_length(field, length));
            }
        }
    }
    grid
}
