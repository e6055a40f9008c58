//! Cost models. One guides the build; the other bounds a lookup for the packet scheduler.
//!
//! The constants were fitted on an AMD Zen 5 core. Only their ratios matter, and the results are insensitive to them.

use az::Az;
use fearless_simd::{Level, dispatch, prelude::*};

use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::key::PacketKey;
use crate::outcome::Outcome;
use crate::remainder::{CUT_BYTES, GROUP_RULES, HEAD_RULES};

const TABLE_CYCLES: f32 = 2.0;
const PROBE_CYCLES: f32 = 6.0;
const DEFERRAL_CYCLES: f32 = 12.0;
const REMAINDER_CYCLES: f32 = 18.0;
/// The part of a remainder's cost that counts against leading rules, since trailing rules usually need one anyway.
pub(crate) const LEADING_REMAINDER_SHARE: f32 = 0.75;
const GROUP_CYCLES: f32 = 14.0;
const CANDIDATE_CYCLES: f32 = 12.0;
/// The distinct endpoints per rule in typical remainders.
const CELLS_PER_RULE: usize = 2;
/// What blocks and slots leave of the memory budget of an IPv4 part.
const SPARE_BYTES_PER_RULE: usize = 15;
/// Up to this many groups, a remainder is assumed to be scanned in full.
const MAX_UNSAMPLED_GROUPS: usize = 4;
const SAMPLE_COUNT: usize = 32;
/// The samples that the leading rules may leave unmatched.
const MAX_TRAILING_SAMPLES: usize = 1;
const HEAD_SAMPLE_COUNT: usize = 64;
const MIN_HEAD_MATCHES: usize = 62;
/// The low bits of both ports, which the summaries of a large remainder do not resolve.
const UNRESOLVED_PORT_BITS: u32 = 0x00ff_00ff;

/// Estimates the cycles per packet of one table in which a packet checks `probe_rate` blocks on average.
pub(crate) fn estimate_table_cycles(probe_rate: f32) -> f32 {
    TABLE_CYCLES + PROBE_CYCLES * probe_rate
}

/// Returns the first of the tables that are best searched after the others, only for the packets that still need
/// them. `tables` has the cycles per packet of each table, and the fraction of the rules that it holds.
pub(crate) fn choose_first_deferred_table(tables: &[(f32, f32)]) -> Option<usize> {
    let mut deferred_cycles: f32 = tables.iter().map(|(cycles, _)| cycles).sum();
    let (mut best_table, mut best_saving, mut held_fraction) = (None, DEFERRAL_CYCLES, 0.0);
    for (next_table, (cycles, fraction)) in (1..tables.len()).zip(tables) {
        deferred_cycles -= cycles;
        held_fraction += fraction;
        if held_fraction * deferred_cycles > best_saving {
            best_table = Some(next_table);
            best_saving = held_fraction * deferred_cycles;
        }
    }
    best_table
}

/// Estimates the cycles per packet of the remainders, if a packet scans all their rules.
pub(crate) fn estimate_remainder_cycles(rule_count: usize) -> f32 {
    if rule_count == 0 { 0.0 } else { REMAINDER_CYCLES + GROUP_CYCLES * rule_count as f32 / GROUP_RULES as f32 }
}

/// Estimates the cycles per packet that candidate checks add if `rule_count` rules of a part with `part_rule_count`
/// exceed one group, or the memory budget of exact rows.
pub(crate) fn estimate_candidate_cycles(rule_count: usize, part_rule_count: usize) -> f32 {
    let exact_bytes = CELLS_PER_RULE * rule_count * (rule_count.div_ceil(BLOCK_LANES) + CUT_BYTES)
        + rule_count * size_of::<Outcome>();
    let is_exact = rule_count <= GROUP_RULES && exact_bytes <= SPARE_BYTES_PER_RULE * part_rule_count;
    if is_exact { 0.0 } else { CANDIDATE_CYCLES }
}

/// Returns packets that stand for the traffic: the first packet of a few evenly spaced rules.
pub(crate) fn list_samples<const W: usize>(entries: &[Entry<W>]) -> Vec<PacketKey<W>> {
    let step = entries.len().div_ceil(SAMPLE_COUNT);
    entries[step / 2..].iter().step_by(step).map(Entry::get_first_key).collect()
}

/// What a scan of all rules in order shows about the traffic.
pub(crate) struct ScanEstimate {
    /// The cycles per packet if the remainders hold all rules. A scan is short if early rules shadow the others, or if
    /// so few rules share their ports that the summaries exclude most groups.
    pub cycles: f32,
    /// The count of leading rules that match nearly all packets, or of all rules if that takes more than half.
    pub leading_count: usize,
}

pub(crate) fn estimate_scan<const W: usize>(entries: &[Entry<W>], samples: &[PacketKey<W>]) -> ScanEstimate {
    if entries.len() <= MAX_UNSAMPLED_GROUPS * GROUP_RULES {
        return ScanEstimate { cycles: estimate_remainder_cycles(entries.len()), leading_count: entries.len() };
    }
    let (mut unmatched, mut scanned_count) = (samples.to_vec(), 0);
    let (mut open_count, mut leading_count) = (0, 0);
    dispatch!(Level::new(), simd => {
        for block in Block::create_chain(entries) {
            scanned_count += unmatched.len() * BLOCK_LANES;
            leading_count += usize::from(unmatched.len() > MAX_TRAILING_SAMPLES) * BLOCK_LANES;
            // `retain` would call its closure without the vector instructions.
            let mut index = 0;
            while let Some(key) = unmatched.get(index) {
                if block.match_key(simd, key).any_true() { unmatched.swap_remove(index); } else { index += 1; }
            }
            if unmatched.is_empty() {
                break;
            }
        }
        for chunk in entries.chunks(BLOCK_LANES) {
            let mut block = Block::VACANT;
            for (lane, entry) in chunk.iter().enumerate() {
                block.set_entry(lane, &entry.widen_to_ports(UNRESOLVED_PORT_BITS), 0);
            }
            for key in samples {
                open_count += block.match_key(simd, key).to_bitmask().count_ones() as usize * GROUP_RULES;
            }
            if open_count > scanned_count {
                break;
            }
        }
    });
    ScanEstimate {
        cycles: estimate_remainder_cycles(scanned_count.min(open_count).div_ceil(samples.len())),
        leading_count: if leading_count <= entries.len() / 2 { leading_count } else { entries.len() },
    }
}

/// Whether the first [`HEAD_RULES`] of `entries` match so many packets of the others that they should be a remainder
/// of their own.
pub(crate) fn is_head_worthwhile<const W: usize>(entries: &[Entry<W>]) -> bool {
    if entries.len() <= MAX_UNSAMPLED_GROUPS * GROUP_RULES {
        return false;
    }
    let (head, tail) = entries.split_at(HEAD_RULES);
    let blocks: Vec<_> = Block::create_chain(head).collect();
    let samples =
        tail.iter().step_by(tail.len() / HEAD_SAMPLE_COUNT).take(HEAD_SAMPLE_COUNT).map(Entry::get_middle_key);
    let matched_count = dispatch!(Level::new(), simd => {
        let mut matched_count = 0;
        for key in samples {
            matched_count += usize::from(blocks.iter().any(#[inline(always)] |block| block.match_key(simd, &key).any_true()));
        }
        matched_count
    });
    matched_count >= MIN_HEAD_MATCHES
}

/// The most that one lookup reads in one remainder.
pub(crate) struct ReadBounds {
    pub line_count: usize,
    pub block_count: usize,
    pub endpoint_count: usize,
}

/// Estimates the nanoseconds of a lookup that checks `table_block_count` blocks and then searches `remainders`.
pub(crate) fn estimate_worst_case_ns<const W: usize>(
    table_block_count: usize,
    remainders: impl Iterator<Item = ReadBounds>,
) -> u32 {
    let block_ns = 2 + W / 4;
    let remainder_ns = remainders
        .map(|bounds| 4 * (W + 3) + bounds.line_count + bounds.block_count * block_ns + bounds.endpoint_count);
    (10 + table_block_count * block_ns + remainder_ns.sum::<usize>()).az::<u32>()
}
