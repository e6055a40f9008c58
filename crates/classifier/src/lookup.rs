//! The batch lookup. Each stage runs over the whole batch, so cache misses overlap and few branches depend on packets.

use std::cell::RefCell;

use epochwall_policy::Direction;
use fearless_simd::{Level, dispatch, prelude::*, u32x16};

use crate::block::BLOCK_LANES;
use crate::index::{PartPair, PolicyIndex};
use crate::instruction_set::{InstructionSet, prefetch};
use crate::key::{Ipv4Key, Ipv6Key, Key, PacketKey};
use crate::outcome::{Outcome, TOKEN_EGRESS, TOKEN_IPV6};
use crate::part::Part;
use crate::remainder::RowSelection;
use crate::tables::{Lanes, MAX_TABLES, SLOT_BLOCK_SHIFT};

const BATCH_SIZE: usize = 64;

/// One packet to classify against one policy.
#[derive(Clone, Copy)]
pub struct Lookup<'a, K> {
    pub index: &'a PolicyIndex,
    pub direction: Direction,
    pub key: K,
}

/// Writes the outcome of each lookup. Lookups may name different indexes. Batches of 64 or more are fastest.
///
/// # Panics
/// If `lookups` and `outcomes` differ in length.
#[inline]
pub fn classify_batch<K: Key>(lookups: &[Lookup<'_, K>], outcomes: &mut [Outcome]) {
    K::classify_batch(Level::new(), lookups, outcomes);
}

impl InstructionSet {
    /// [`classify_batch`] with this instruction set instead of the fastest.
    pub fn classify_batch<K: Key>(self, lookups: &[Lookup<'_, K>], outcomes: &mut [Outcome]) {
        K::classify_batch(self.level, lookups, outcomes);
    }
}

/// Seals [`Key`], and compiles the lookup in this crate instead of in each caller.
pub trait Family: Sized {
    #[doc(hidden)]
    fn classify_batch(level: Level, lookups: &[Lookup<'_, Self>], outcomes: &mut [Outcome]);
}

impl Family for Ipv4Key {
    fn classify_batch(level: Level, lookups: &[Lookup<'_, Self>], outcomes: &mut [Outcome]) {
        classify_family(level, lookups, outcomes, |index| &index.ipv4, 0);
    }
}

impl Family for Ipv6Key {
    fn classify_batch(level: Level, lookups: &[Lookup<'_, Self>], outcomes: &mut [Outcome]) {
        classify_family(level, lookups, outcomes, |index| &index.ipv6, TOKEN_IPV6);
    }
}

/// Reused, because clearing it would cost as much as several lookups.
struct Scratch {
    /// First slot indexes, then the slots themselves.
    slots: [Lanes; BATCH_SIZE],
    filter_bits: [Lanes; BATCH_SIZE],
    /// The blocks to check: a block number as in a slot, with the packet number in the low bits.
    probes: [u32; BATCH_SIZE * MAX_TABLES],
    selections: [RowSelection; BATCH_SIZE],
}

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::new(Box::new(Scratch {
        slots: [Lanes::default(); _],
        filter_bits: [Lanes::default(); _],
        probes: [0; _],
        selections: [RowSelection::default(); _],
    }));
}

#[inline(always)]
fn classify_family<const W: usize>(
    level: Level,
    lookups: &[Lookup<'_, PacketKey<W>>],
    outcomes: &mut [Outcome],
    get_parts: impl Fn(&PolicyIndex) -> &PartPair<W>,
    family_token: u32,
) {
    assert_eq!(lookups.len(), outcomes.len(), "lookups and outcomes must have equal lengths");
    SCRATCH.with_borrow_mut(|scratch| {
        for (lookups, outcomes) in lookups.chunks(BATCH_SIZE).zip(outcomes.chunks_mut(BATCH_SIZE)) {
            let mut parts = [None; BATCH_SIZE];
            for (part, lookup) in parts.iter_mut().zip(lookups) {
                *part = get_parts(lookup.index)[lookup.direction as usize].as_deref();
            }
            outcomes.fill(Outcome::NO_MATCH);
            dispatch!(level, simd => search_parts(simd, scratch, &parts, lookups, outcomes));
            for (outcome, lookup) in outcomes.iter_mut().zip(lookups) {
                outcome.0 |= u64::from(family_token | (lookup.direction as u32 * TOKEN_EGRESS));
            }
        }
    });
}

#[inline(always)]
fn search_parts<S: Simd, const W: usize>(
    simd: S,
    scratch: &mut Scratch,
    parts: &[Option<&Part<W>>; BATCH_SIZE],
    lookups: &[Lookup<'_, PacketKey<W>>],
    outcomes: &mut [Outcome],
) {
    let mut remainder_packets = 0u64;
    for (packet, lookup) in lookups.iter().enumerate().take(BATCH_SIZE) {
        let Some(part) = parts[packet] else { continue };
        (scratch.slots[packet], scratch.filter_bits[packet]) = part.directory.locate_key(simd, &lookup.key);
        remainder_packets |= u64::from(part.remainder.is_some()) << packet;
    }
    read_slots(scratch, &parts[..lookups.len()]);
    let mut probe_count = list_probes(simd, scratch, &parts[..lookups.len()]);
    while probe_count > 0 {
        probe_count = check_probes(simd, &mut scratch.probes[..probe_count], parts, lookups, outcomes);
    }
    if remainder_packets != 0 {
        for (packet, lookup) in lookups.iter().enumerate().take(BATCH_SIZE) {
            let Some(remainder) = parts[packet].and_then(|part| part.remainder.as_ref()) else { continue };
            remainder.select_rows(simd, &lookup.key, &mut scratch.selections[packet]);
        }
        for (packet, lookup) in lookups.iter().enumerate().take(BATCH_SIZE) {
            let Some(remainder) = parts[packet].and_then(|part| part.remainder.as_ref()) else { continue };
            outcomes[packet] = remainder.scan_rows(simd, &lookup.key, &scratch.selections[packet], outcomes[packet]);
        }
    }
}

/// Replaces slot indexes by slots.
#[inline(always)]
fn read_slots<const W: usize>(scratch: &mut Scratch, parts: &[Option<&Part<W>>]) {
    for (part, lanes) in parts.iter().zip(&mut scratch.slots) {
        let Some(part) = part else { continue };
        let (low, high) = lanes.0.split_at_mut(MAX_TABLES / 2);
        let slots = part.slots.as_slice();
        low.iter_mut().for_each(|lane| *lane = slots[*lane as usize]);
        if part.table_count > low.len() {
            high.iter_mut().for_each(|lane| *lane = slots[*lane as usize]);
        } else {
            high.fill(0);
        }
    }
}

/// Lists the slots whose filter contains the packet's bits, and returns their count.
#[inline(always)]
fn list_probes<S: Simd, const W: usize>(simd: S, scratch: &mut Scratch, parts: &[Option<&Part<W>>]) -> usize {
    let mut probe_count = 0;
    for (packet, part) in parts.iter().enumerate().take(BATCH_SIZE) {
        if part.is_some() {
            let (slots, filter_bits) = (scratch.slots[packet].load(simd), scratch.filter_bits[packet].load(simd));
            let is_hit = (slots & filter_bits).simd_eq(filter_bits);
            let probes = (slots & (u32::MAX << SLOT_BLOCK_SHIFT)) | u32x16::splat(simd, packet as u32);
            probes.compress(is_hit).store_slice(&mut scratch.probes[probe_count..probe_count + MAX_TABLES]);
            probe_count += is_hit.to_bitmask().count_ones() as usize;
        }
    }
    probe_count
}

/// Checks one block per probe. Leaves the probes whose chain continues at the start, and returns their count.
#[inline(always)]
fn check_probes<S: Simd, const W: usize>(
    simd: S,
    probes: &mut [u32],
    parts: &[Option<&Part<W>>; BATCH_SIZE],
    lookups: &[Lookup<'_, PacketKey<W>>],
    outcomes: &mut [Outcome],
) -> usize {
    for &probe in &*probes {
        if let Some(part) = parts[probe as usize % BATCH_SIZE] {
            prefetch(part.get_block((probe >> SLOT_BLOCK_SHIFT) as usize));
        }
    }
    let mut continued_count = 0;
    for index in 0..probes.len() {
        let probe = probes[index];
        let (packet, block_number) = (probe as usize % BATCH_SIZE, probe >> SLOT_BLOCK_SHIFT);
        let Some(part) = parts[packet] else { continue };
        let block = part.get_block(block_number as usize);
        let matches = block.match_key(simd, &lookups[packet].key);
        outcomes[packet] = outcomes[packet].min(block.get_outcome(matches, block_number * BLOCK_LANES as u32));
        probes[continued_count] = probe.wrapping_add(1 << SLOT_BLOCK_SHIFT);
        continued_count += usize::from(block.has_successor() & (matches == 0));
    }
    continued_count
}
