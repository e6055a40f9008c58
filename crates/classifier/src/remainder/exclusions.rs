//! Finds all the false candidates of one packet without reading their blocks.
//!
//! A rule in a cell's row fails to match a value in that cell only if one of its ranges ends inside the cell, on the
//! wrong side of the value. Comparing the value with a list of those endpoints costs a few instructions per rule on
//! every instruction set, and reads consecutive memory.

use az::{Az, WrappingAs};
use fearless_simd::{prelude::*, u8x64, u16x16, u32x16};

use super::{LINE_BYTES, Line, MAX_GROUPS, MAX_REMAINDER_RULES, Remainder};
use crate::block::BLOCK_LANES;
use crate::key::{Field, PacketKey};
use crate::lanes::{LANE_COUNT, append_lanes};

/// Set in a rule's position if its range starts after the endpoint, and clear if it ends there.
const STARTS_AFTER: u16 = 1 << 15;
/// A field has at most two endpoints per rule, and spreads them over at least 240 cells if they are so many.
const MAX_CELL_ENDPOINTS: usize = (2 * MAX_REMAINDER_RULES / 240).next_multiple_of(LANE_COUNT);

/// The rules of a remainder that are in all the rows of one packet but do not match it.
pub(super) struct Exclusions {
    /// One bit per rule.
    lines: [Line; MAX_GROUPS],
    /// For each excluded rule, its block number in the low half and the bit of its lane in the high half.
    list: [u32; Field::MAX_COUNT * MAX_CELL_ENDPOINTS + LANE_COUNT],
}

/// Sixteen endpoints. An unused lane is a range that ends at the highest value, which excludes nothing.
#[derive(Clone, Copy)]
struct EndpointLanes {
    values: [u32; LANE_COUNT],
    positions: [u16; LANE_COUNT],
}

/// The endpoints inside each cell of one field, in no order. The default records none.
#[derive(Default)]
pub(super) struct InnerEndpoints {
    vectors: Box<[EndpointLanes]>,
    vectors_per_cell: usize,
}

impl InnerEndpoints {
    /// `cuts` are the last values of the cells, and no cell has more than `max_count` endpoints inside. Each of `ranges`
    /// is a rule's first and last value, then their cells.
    pub fn collect(cuts: &[u32], max_value: u32, max_count: usize, ranges: &[[u32; 4]]) -> Self {
        assert!(max_count <= MAX_CELL_ENDPOINTS, "a cell has {max_count} endpoints");
        let vectors_per_cell = max_count.div_ceil(LANE_COUNT);
        let unused = EndpointLanes { values: [u32::MAX; _], positions: [0; _] };
        let mut vectors: Box<[_]> = vec![unused; (cuts.len() + 1) * vectors_per_cell].into();
        let mut next_indexes: Vec<_> = (0..=cuts.len()).map(|cell| cell * vectors_per_cell * LANE_COUNT).collect();
        let mut add_endpoint = |cell: usize, value, position| {
            let index = next_indexes[cell];
            next_indexes[cell] += 1;
            let vector = &mut vectors[index / LANE_COUNT];
            vector.values[index % LANE_COUNT] = value;
            vector.positions[index % LANE_COUNT] = position;
        };
        for (&[first, last, first_cell, last_cell], position) in ranges.iter().zip(0..) {
            let (first_cell, last_cell) = (first_cell as usize, last_cell as usize);
            if first != first_cell.checked_sub(1).map_or(0, |cell| cuts[cell] + 1) {
                add_endpoint(first_cell, first - 1, position | STARTS_AFTER);
            }
            if last != cuts.get(last_cell).copied().unwrap_or(max_value) {
                add_endpoint(last_cell, last, position);
            }
        }
        Self { vectors, vectors_per_cell }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.vectors)
    }
}

impl Exclusions {
    pub const EMPTY: Self = Self { lines: [Line::ZERO; _], list: [0; _] };

    /// Replaces the exclusions by those of `key`.
    #[inline(always)]
    pub fn collect<S: Simd, const W: usize>(&mut self, simd: S, remainder: &Remainder<W>, key: &PacketKey<W>) {
        // Finding all cells first lets the cache misses of their lists overlap.
        let mut cells = [0; Field::MAX_COUNT];
        for field in Field::iter_all::<W>() {
            cells[field.index] = remainder.cuts.find_cell(simd, field.index, field.get_value(key));
        }
        let mut excluded_count = 0;
        for ranked in remainder.ranked_fields.iter() {
            let InnerEndpoints { ref vectors, vectors_per_cell } = ranked.inner_endpoints;
            let value = ranked.field.get_value(key);
            for vector in &vectors[cells[ranked.field.index] * vectors_per_cell..][..vectors_per_cell] {
                let (low, high) = u16x16::load_array_ref(simd, &vector.positions).widen();
                let positions = low.combine(high);
                let is_after = u32x16::load_array_ref(simd, &vector.values).simd_lt(value);
                let is_excluded = is_after ^ positions.simd_ge(u32::from(STARTS_AFTER));
                let lanes = u32x16::splat(simd, 1 << u16::BITS) << (positions & (BLOCK_LANES.az::<u32>() - 1));
                append_lanes(
                    &mut self.list,
                    &mut excluded_count,
                    lanes | (positions >> BLOCK_LANES.ilog2()),
                    is_excluded,
                );
            }
        }
        self.lines[..remainder.group_count as usize].fill(Line::ZERO);
        let blocks: &mut [u8; MAX_GROUPS * LINE_BYTES] = bytemuck::cast_mut(&mut self.lines);
        for [block_number, lane] in bytemuck::cast_slice::<_, [u16; 2]>(&self.list[..excluded_count]) {
            // The modulus drops `STARTS_AFTER`.
            blocks[usize::from(*block_number) % blocks.len()] |= (*lane).wrapping_as::<u8>();
        }
    }

    #[inline(always)]
    pub fn load_group<S: Simd>(&self, simd: S, group: usize) -> u8x64<S> {
        self.lines[group].load(simd)
    }
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Action, Direction, PortRange, Rule, ipnet::IpNet, protocol};
    use fearless_simd::dispatch;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::InstructionSet;
    use crate::entry::Entry;
    use crate::remainder::GROUP_RULES;

    fn generate_entry(random: &mut StdRng, priority: u32) -> Entry<2> {
        let mut rule = Rule::new("rule".parse().unwrap(), priority, Direction::Ingress, Action::Allow);
        rule.protocol = Some(if priority.is_multiple_of(500) { random.random() } else { protocol::TCP });
        [rule.source, rule.destination] = [(); 2].map(|()| {
            let length = if random.random() { 0 } else { random.random_range(1..=32) };
            Some(IpNet::new_assert(random.random::<[u8; 4]>().into(), length).trunc())
        });
        [rule.source_ports, rule.destination_ports] = [(); 2].map(|()| {
            let [one, other]: [u16; 2] = random.random();
            PortRange { first: one.min(other), last: one.max(other) }
        });
        Entry::from_rule(&epochwall_policy::RuleFields::from_rule(&rule, &Default::default())).unwrap()
    }

    /// A missing exclusion only costs time, so no comparison of verdicts would find it.
    #[test]
    fn the_rows_without_the_exclusions_are_exactly_the_matching_rules() {
        let mut random = StdRng::seed_from_u64(1);
        let entries: Vec<_> = (0..3000).map(|priority| generate_entry(&mut random, priority)).collect();
        let remainder = Remainder::build(&entries, 0, 0);
        assert!(remainder.has_inner_endpoints());
        let mut exclusions = Exclusions::EMPTY;
        for (entry, instruction_set) in entries[..400].iter().zip(InstructionSet::list_supported().iter().cycle()) {
            let [source, destination, source_port, destination_port, protocol] = std::array::from_fn(|index| {
                let (first, last) = entry.get_range(Field::iter_all::<2>().nth(index).unwrap());
                [first.wrapping_sub(1), first, first, last, last, last.wrapping_add(1)][random.random_range(0..6)]
            });
            // The field holds the complement of the protocol number.
            let key = PacketKey::<2>::new(
                source,
                destination,
                (!protocol).wrapping_as::<u8>(),
                source_port.wrapping_as::<u16>(),
                destination_port.wrapping_as::<u16>(),
            );
            dispatch!(instruction_set.level, simd => {
                exclusions.collect(simd, &remainder, &key);
                for (position, entry) in entries.iter().enumerate() {
                    let (group, block) = (position / GROUP_RULES, position % GROUP_RULES / BLOCK_LANES);
                    let (mut lanes, mut is_match) = (!exclusions.lines[group].0[block], true);
                    for field in Field::iter_all::<2>() {
                        let ((first, last), value) = (entry.get_range(field), field.get_value(&key));
                        let row = usize::from(remainder.first_rows[field.index]) + remainder.cuts.find_cell(simd, field.index, value);
                        lanes &= remainder.lines[row * remainder.group_count as usize + group].0[block];
                        is_match &= (first..=last).contains(&value);
                    }
                    assert_eq!(lanes >> (position % BLOCK_LANES) & 1 == 1, is_match, "{entry:?}, {key:?}");
                }
            });
        }
    }
}
