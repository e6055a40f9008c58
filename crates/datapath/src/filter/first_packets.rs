//! The first packets of one VM's connections, stored by column, so that a rule change finds the connections that it
//! may affect by reading about two bytes of each.

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Direction, Rule};
use fearless_simd::{Level, dispatch, prelude::*, u16x32};

use crate::connections::Entry;
use crate::flow::{orient_pair, to_bits};
use crate::mask::iter_bits;
use crate::memory::prefetch;

const COLUMN_COUNT: usize = 6;
const LINE_LENGTH: usize = 32;
/// In lines. The hardware prefetcher stops at the end of each page.
const PREFETCH_DISTANCE: usize = 32;

/// The cache lines that the scans of one generation may read: about 60 µs. Every rule change on the host waits for the
/// batch that runs them.
pub(super) const MAX_SCANNED_LINES: usize = 24_576;
/// Checking a candidate takes about as long as reading this many lines.
const LINES_PER_CANDIDATE: usize = 16;

/// Entry indexes. A rule that matches more connections than fit is treated as matching all.
pub(super) type Candidates = ArrayVec<u32, 1024>;

/// One cache line of one column.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u16; LINE_LENGTH]);

/// The row of a connection is its entry index. A row stays after its entry is freed.
#[derive(Default)]
pub(super) struct FirstPackets {
    /// Of equal length.
    columns: [Vec<Line>; COLUMN_COUNT],
}

/// Returns the fields of a row, the most selective first. Of IPv6 addresses it keeps only the site, the subnet and the
/// last word of the remote one. Each field is monotonic within a rule, so the rows of the rule's first and last
/// packets bound the rows of all its packets.
#[inline(always)]
fn create_row(
    direction: Direction,
    is_ipv6: bool,
    protocol: u8,
    addresses: [u128; 2],
    ports: [u16; 2],
) -> [u16; COLUMN_COUNT] {
    let [local, remote] = orient_pair(direction, addresses);
    let words = if is_ipv6 { [remote >> 80, remote >> 64, remote] } else { [remote >> 16, remote, local] };
    let [first, second, third] = words.map(|word| word.wrapping_as::<u16>());
    [first, second, third, ports[1], ports[0], (direction as u16) << 8 | u16::from(protocol)]
}

/// Returns the lowest and the highest row that `rule` matches.
fn get_row_bounds(rule: &Rule) -> [[u16; COLUMN_COUNT]; 2] {
    let Rule { direction, protocol, source, destination, source_ports, destination_ports, .. } = *rule;
    let is_ipv6 = rule.is_ipv6() == Some(true);
    let get_addresses = |get_bound: fn(&IpNet) -> _, default| {
        [source, destination].map(|prefix| prefix.map_or(default, |prefix| to_bits(get_bound(&prefix))))
    };
    let (first_ports, last_ports) =
        ([source_ports.first, destination_ports.first], [source_ports.last, destination_ports.last]);
    [
        create_row(direction, is_ipv6, protocol.unwrap_or(0), get_addresses(IpNet::network, 0), first_ports),
        create_row(
            direction,
            is_ipv6,
            protocol.unwrap_or(u8::MAX),
            get_addresses(IpNet::broadcast, u128::MAX),
            last_ports,
        ),
    ]
}

impl FirstPackets {
    #[inline(always)]
    pub fn reserve_rows(&mut self, row_count: u32) {
        let line_count = (row_count as usize).div_ceil(LINE_LENGTH);
        if line_count > self.columns[0].len() {
            self.columns.iter_mut().for_each(|column| column.resize(line_count, Line::default()));
        }
    }

    #[inline(always)]
    pub fn set_row(&mut self, entry_index: u32, entry: &Entry) {
        let (line, lane) = (entry_index as usize / LINE_LENGTH, entry_index as usize % LINE_LENGTH);
        self.reserve_rows(entry_index + 1);
        let (key, origin) = (&entry.key, entry.get_origin());
        let row =
            create_row(origin, key.is_ipv6(), key.get_protocol(), key.get_addresses(origin), key.get_ports(origin));
        self.columns.iter_mut().zip(row).for_each(|(column, field)| column[line].0[lane] = field);
    }

    /// Returns every row that `rule` matches, and possibly others, also of unused entries. Subtracts the work from
    /// `line_budget`, and returns `None` if that is too small.
    pub fn find_candidates(&self, rule: &Rule, line_budget: &mut usize) -> Option<Candidates> {
        let line_count = self.columns[0].len();
        if line_count > *line_budget {
            return None;
        }
        let [lowest, highest] = get_row_bounds(rule);
        let conditions: ArrayVec<_, COLUMN_COUNT> = (0..COLUMN_COUNT)
            .map(|column| (&self.columns[column][..], lowest[column], highest[column] - lowest[column]))
            .filter(|&(_, _, span)| span != u16::MAX)
            .collect();
        let (&(first_column, first_lowest, first_span), later_conditions) =
            conditions.split_first().expect("every rule has a direction");
        *line_budget -= line_count;
        let mut candidates = Candidates::new();
        dispatch!(Level::new(), simd => {
            'lines: for (line_index, line) in first_column.iter().enumerate() {
                if let Some(upcoming) = first_column.get(line_index + PREFETCH_DISTANCE) { prefetch(upcoming); }
                let mut lanes = line.match_range(simd, first_lowest, first_span);
                for &(column, lowest, span) in later_conditions {
                    if lanes == 0 {
                        continue 'lines;
                    }
                    *line_budget = line_budget.checked_sub(1)?;
                    lanes &= column[line_index].match_range(simd, lowest, span);
                }
                for lane in iter_bits(lanes) {
                    candidates.try_push((line_index * LINE_LENGTH + lane).az::<u32>()).ok()?;
                }
            }
            Some(())
        })?;
        *line_budget = line_budget.checked_sub(candidates.len() * LINES_PER_CANDIDATE)?;
        Some(candidates)
    }
}

impl Line {
    /// Returns the mask of the lanes from `lowest` to `lowest + span`.
    #[inline(always)]
    fn match_range<S: Simd>(&self, simd: S, lowest: u16, span: u16) -> u64 {
        (u16x32::load_array_ref(simd, &self.0) - lowest).simd_le(span).to_bitmask()
    }
}
