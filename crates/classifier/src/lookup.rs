//! The batch lookup. Each stage runs over the whole batch, so cache misses overlap and few branches depend on packets.

use std::cell::RefCell;

use epochwall_policy::Direction;
use fearless_simd::{Level, dispatch, prelude::*};

use crate::batch::{BATCH_SIZE, Batch};
use crate::entry::IS_CONTESTED_BY_TABLE;
use crate::index::{PartPair, PolicyIndex};
use crate::instruction_set::{InstructionSet, call_separately};
use crate::key::{Ipv4Key, Ipv6Key, Key, PacketKey};
use crate::outcome::{Outcome, TOKEN_EGRESS, TOKEN_IPV6};
use crate::part::Part;
use crate::probes::ProbeScratch;
use crate::remainder::RemainderScratch;
use crate::selection::Selection;

/// At least this many consecutive lookups with one index and direction form a batch of their own.
const MIN_RUN_LENGTH: usize = 8;

/// One packet to classify against one policy.
#[derive(Clone, Copy)]
pub struct Lookup<'a, K> {
    pub index: &'a PolicyIndex,
    pub direction: Direction,
    pub key: K,
}

/// Writes the outcome of each lookup. Lookups may name different indexes, but consecutive lookups with the same index
/// and direction are about twice as fast. Batches of 64 or more are fastest.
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
        SCRATCH.with_borrow_mut(|scratch| {
            let Scratch { ipv4_batch, stages, .. } = &mut **scratch;
            dispatch!(level, simd => stages.classify(simd, ipv4_batch, lookups, outcomes, |index| &index.ipv4, 0));
        });
    }
}

impl Family for Ipv6Key {
    fn classify_batch(level: Level, lookups: &[Lookup<'_, Self>], outcomes: &mut [Outcome]) {
        SCRATCH.with_borrow_mut(|scratch| {
            let Scratch { ipv6_batch, stages, .. } = &mut **scratch;
            dispatch!(level, simd => stages.classify(simd, ipv6_batch, lookups, outcomes, |index| &index.ipv6, TOKEN_IPV6));
        });
    }
}

/// Reused, because clearing it would cost as much as a whole batch.
struct Scratch {
    ipv4_batch: (Batch<2>, [Selection<2>; 2]),
    ipv6_batch: (Batch<8>, [Selection<8>; 2]),
    stages: Stages,
}

struct Stages {
    probes: ProbeScratch,
    remainder: RemainderScratch,
}

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::new(Box::new(Scratch {
        ipv4_batch: (Batch::EMPTY, [Selection::EMPTY; _]),
        ipv6_batch: (Batch::EMPTY, [Selection::EMPTY; _]),
        stages: Stages { probes: ProbeScratch::new(), remainder: RemainderScratch::new() },
    }));
}

impl Stages {
    #[inline(always)]
    fn classify<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        (batch, selections): &mut (Batch<W>, [Selection<W>; 2]),
        lookups: &[Lookup<'_, PacketKey<W>>],
        outcomes: &mut [Outcome],
        get_parts: impl Fn(&PolicyIndex) -> &PartPair<W>,
        family_token: u32,
    ) {
        assert_eq!(lookups.len(), outcomes.len(), "lookups and outcomes must have equal lengths");
        let get_token = |direction: Direction| family_token | (direction as u32 * TOKEN_EGRESS);
        let mut start = 0;
        while let Some(first) = lookups.get(start) {
            let (lookups, outcomes) = (&lookups[start..lookups.len().min(start + BATCH_SIZE)], &mut outcomes[start..]);
            batch.outcomes = [Outcome::NO_MATCH.0; _];
            let run_length = copy_run(lookups, &mut batch.keys);
            if run_length >= MIN_RUN_LENGTH {
                batch.packet_count = run_length;
                if let Some(part) = &get_parts(first.index)[first.direction as usize] {
                    self.search_part(simd, batch, selections, part);
                }
                let token = get_token(first.direction);
                for (outcome, best) in outcomes[..run_length].iter_mut().zip(&batch.outcomes) {
                    *outcome = Outcome(*best).finish(token);
                }
            } else {
                batch.packet_count = lookups.len();
                let mut parts = [None; BATCH_SIZE];
                for ((lookup, part), key) in lookups.iter().zip(&mut parts).zip(&mut batch.keys) {
                    *part = get_parts(lookup.index)[lookup.direction as usize].as_deref();
                    *key = lookup.key;
                }
                self.search_parts(simd, batch, &parts);
                for ((lookup, outcome), best) in lookups.iter().zip(outcomes).zip(&batch.outcomes) {
                    *outcome = Outcome(*best).finish(get_token(lookup.direction));
                }
            }
            start += batch.packet_count;
        }
    }

    #[inline(always)]
    fn search_part<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        [all, contested]: &mut [Selection<W>; 2],
        part: &Part<W>,
    ) {
        call_separately(
            simd,
            #[inline(always)]
            || all.select_all(simd, batch),
        );
        let all_tables = ((1u32 << part.table_count) - 1) as u16;
        self.search_tables(simd, batch, all, part, all_tables & !part.deferred_tables);
        if part.deferred_tables != 0 {
            call_separately(
                simd,
                #[inline(always)]
                || contested.select_lanes(simd, all, batch.list_with_bits(simd, IS_CONTESTED_BY_TABLE)),
            );
            self.search_tables(simd, batch, contested, part, part.deferred_tables);
        }
        for remainder in part.remainders.iter() {
            call_separately(
                simd,
                #[inline(always)]
                || self.remainder.search_remainder(simd, batch, &all.columns, &mut self.probes, remainder),
            );
        }
    }

    #[inline(always)]
    fn search_tables<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        selection: &Selection<W>,
        part: &Part<W>,
        tables: u16,
    ) {
        if tables != 0 && selection.vector_count > 0 {
            call_separately(
                simd,
                #[inline(always)]
                || self.probes.search_tables(simd, batch, selection, part, tables),
            );
        }
    }

    #[inline(always)]
    fn search_parts<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        parts: &[Option<&Part<W>>; BATCH_SIZE],
    ) {
        call_separately(
            simd,
            #[inline(always)]
            || self.probes.search_parts(simd, batch, parts),
        );
        call_separately(
            simd,
            #[inline(always)]
            || self.remainder.search_parts(simd, batch, &mut self.probes, parts),
        );
    }
}

/// Copies the keys of the leading lookups that have the same index and direction, and returns their count.
#[inline(always)]
fn copy_run<K: Copy>(lookups: &[Lookup<'_, K>], keys: &mut [K; BATCH_SIZE]) -> usize {
    let Lookup { index, direction, .. } = lookups[0];
    for (position, (lookup, key)) in lookups.iter().zip(keys).enumerate() {
        if !std::ptr::eq(lookup.index, index) || lookup.direction != direction {
            return position;
        }
        *key = lookup.key;
    }
    lookups.len()
}
