//! The batch lookup. Each stage runs over the whole batch, so cache misses overlap and few branches depend on packets.

use std::cell::RefCell;

use az::Az;
use epochwall_policy::Direction;
use fearless_simd::{Level, dispatch, prelude::*};

use crate::batch::{BATCH_SIZE, Batch, Keys};
use crate::entry::IS_CONTESTED_BY_TABLE;
use crate::index::{PartPair, PolicyIndex};
use crate::instruction_set::{InstructionSet, call_separately};
use crate::key::{Ipv4Key, Ipv6Key, Key, PacketKey};
use crate::outcome::{Outcome, TOKEN_EGRESS, TOKEN_IPV6};
use crate::part::Part;
use crate::probes::ProbeScratch;
use crate::remainder::RemainderScratch;
use crate::selection::Selection;
use crate::set_rules::{BoundSets, SetScratch};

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
/// and direction are about twice as fast. Batches of 64 or more are fastest. Every reference is empty.
///
/// # Panics
/// If `lookups` and `outcomes` differ in length.
#[inline]
pub fn classify_batch<K: Key>(lookups: &[Lookup<'_, K>], outcomes: &mut [Outcome]) {
    K::classify(Level::new(), Request::Lookups(lookups), outcomes);
}

impl PolicyIndex {
    /// [`classify_batch`] for packets that share this index and `direction`, without a [`Lookup`] for each.
    ///
    /// # Panics
    /// If `keys` and `outcomes` differ in length.
    #[inline]
    pub fn classify_keys<K: Key>(&self, direction: Direction, keys: &[K], outcomes: &mut [Outcome]) {
        K::classify(Level::new(), Request::Keys(self, direction, keys), outcomes);
    }

    /// [`Self::classify_keys`] in which references resolve to `sets`, which must have this index's [`crate::SetPlan`].
    /// Returns how many times it searched a single set.
    #[inline]
    pub fn classify_keys_with_sets<K: Key>(
        &self,
        direction: Direction,
        sets: BoundSets<'_>,
        keys: &[K],
        outcomes: &mut [Outcome],
    ) -> usize {
        classify_with_sets(Level::new(), self, direction, sets, keys, outcomes)
    }
}

impl InstructionSet {
    /// [`classify_batch`] with this instruction set instead of the fastest.
    pub fn classify_batch<K: Key>(self, lookups: &[Lookup<'_, K>], outcomes: &mut [Outcome]) {
        K::classify(self.level, Request::Lookups(lookups), outcomes);
    }

    /// [`PolicyIndex::classify_keys`] with this instruction set instead of the fastest.
    pub fn classify_keys<K: Key>(
        self,
        index: &PolicyIndex,
        direction: Direction,
        keys: &[K],
        outcomes: &mut [Outcome],
    ) {
        K::classify(self.level, Request::Keys(index, direction, keys), outcomes);
    }

    /// [`PolicyIndex::classify_keys_with_sets`] with this instruction set instead of the fastest.
    pub fn classify_keys_with_sets<K: Key>(
        self,
        index: &PolicyIndex,
        direction: Direction,
        sets: BoundSets<'_>,
        keys: &[K],
        outcomes: &mut [Outcome],
    ) -> usize {
        classify_with_sets(self.level, index, direction, sets, keys, outcomes)
    }
}

#[inline(always)]
fn classify_with_sets<K: Key>(
    level: Level,
    index: &PolicyIndex,
    direction: Direction,
    sets: BoundSets<'_>,
    keys: &[K],
    outcomes: &mut [Outcome],
) -> usize {
    K::classify(level, Request::Keys(index, direction, keys), outcomes);
    if index.set_rules.has_rules(direction) {
        K::search_set_rules(level, index, direction, sets, keys, outcomes)
    } else {
        0
    }
}

/// The packets of one call.
#[derive(Clone, Copy)]
pub enum Request<'a, K> {
    Lookups(&'a [Lookup<'a, K>]),
    Keys(&'a PolicyIndex, Direction, &'a [K]),
}

/// Seals [`Key`], and compiles the lookup in this crate instead of in each caller.
pub trait Family: Sized {
    #[doc(hidden)]
    fn classify(level: Level, request: Request<'_, Self>, outcomes: &mut [Outcome]);

    #[doc(hidden)]
    fn search_set_rules(
        level: Level,
        index: &PolicyIndex,
        direction: Direction,
        sets: BoundSets<'_>,
        keys: &[Self],
        outcomes: &mut [Outcome],
    ) -> usize;
}

impl Family for Ipv4Key {
    fn classify(level: Level, request: Request<'_, Self>, outcomes: &mut [Outcome]) {
        SCRATCH.with_borrow_mut(|scratch| {
            let Scratch { ipv4_batch, stages, .. } = &mut **scratch;
            dispatch!(level, simd => stages.classify(simd, ipv4_batch, request, outcomes, |index| &index.ipv4, 0));
        });
    }

    fn search_set_rules(
        level: Level,
        index: &PolicyIndex,
        direction: Direction,
        sets: BoundSets<'_>,
        keys: &[Self],
        outcomes: &mut [Outcome],
    ) -> usize {
        SCRATCH.with_borrow_mut(|scratch| {
            dispatch!(level, simd => index.set_rules.search::<_, u32, _>(simd, direction, keys, outcomes, &mut scratch.sets, sets))
        })
    }
}

impl Family for Ipv6Key {
    fn classify(level: Level, request: Request<'_, Self>, outcomes: &mut [Outcome]) {
        SCRATCH.with_borrow_mut(|scratch| {
            let Scratch { ipv6_batch, stages, .. } = &mut **scratch;
            dispatch!(level, simd => stages.classify(simd, ipv6_batch, request, outcomes, |index| &index.ipv6, TOKEN_IPV6));
        });
    }

    fn search_set_rules(
        level: Level,
        index: &PolicyIndex,
        direction: Direction,
        sets: BoundSets<'_>,
        keys: &[Self],
        outcomes: &mut [Outcome],
    ) -> usize {
        SCRATCH.with_borrow_mut(|scratch| {
            dispatch!(level, simd => index.set_rules.search::<_, u128, _>(simd, direction, keys, outcomes, &mut scratch.sets, sets))
        })
    }
}

impl<'a, const W: usize> Request<'a, PacketKey<W>> {
    #[inline(always)]
    fn count_packets(self) -> usize {
        match self {
            Self::Lookups(lookups) => lookups.len(),
            Self::Keys(_, _, keys) => keys.len(),
        }
    }

    #[inline(always)]
    fn get_lookup(self, position: usize) -> Lookup<'a, PacketKey<W>> {
        match self {
            Self::Lookups(lookups) => lookups[position],
            Self::Keys(index, direction, keys) => Lookup { index, direction, key: keys[position] },
        }
    }

    /// Returns the keys from `start` on that have the same index and direction, up to one batch, and their count. They
    /// are copied to `buffer` unless they are contiguous and fill a batch.
    #[inline(always)]
    fn read_run(self, start: usize, buffer: &'a mut Keys<W>) -> (&'a Keys<W>, usize) {
        let max_length = BATCH_SIZE.min(self.count_packets() - start);
        match self {
            Self::Keys(_, _, keys) => match keys[start..].first_chunk() {
                Some(keys) => return (keys, BATCH_SIZE),
                None => buffer[..max_length].copy_from_slice(&keys[start..]),
            },
            Self::Lookups(lookups) => {
                let Lookup { index, direction, .. } = lookups[start];
                for (position, lookup) in lookups[start..][..max_length].iter().enumerate() {
                    if !std::ptr::eq(lookup.index, index) || lookup.direction != direction {
                        return (buffer, position);
                    }
                    buffer[position] = lookup.key;
                }
            }
        }
        (buffer, max_length)
    }
}

/// Reused, because clearing it would cost as much as a whole batch.
struct Scratch {
    ipv4_batch: (Keys<2>, [Selection<2>; 2]),
    ipv6_batch: (Keys<8>, [Selection<8>; 2]),
    stages: Stages,
    sets: SetScratch,
}

struct Stages {
    probes: ProbeScratch,
    remainder: RemainderScratch,
}

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::new(Box::new(Scratch {
        ipv4_batch: ([PacketKey::ZERO; _], [Selection::EMPTY; _]),
        ipv6_batch: ([PacketKey::ZERO; _], [Selection::EMPTY; _]),
        stages: Stages { probes: ProbeScratch::new(), remainder: RemainderScratch::new() },
        sets: SetScratch::EMPTY,
    }));
}

impl Stages {
    #[inline(always)]
    fn classify<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        (key_buffer, selections): &mut (Keys<W>, [Selection<W>; 2]),
        request: Request<'_, PacketKey<W>>,
        outcomes: &mut [Outcome],
        get_parts: impl Fn(&PolicyIndex) -> &PartPair<W>,
        family_token: u32,
    ) {
        assert_eq!(request.count_packets(), outcomes.len(), "outcomes must have one element per packet");
        let get_token = |direction: Direction| family_token | (direction as u32 * TOKEN_EGRESS);
        let mut start = 0;
        while start < outcomes.len() {
            let outcomes = &mut outcomes[start..];
            let (keys, mut packet_count) = request.read_run(start, key_buffer);
            if packet_count >= MIN_RUN_LENGTH {
                let Lookup { index, direction, .. } = request.get_lookup(start);
                let batch = &mut Batch::new(keys, packet_count);
                if let Some(part) = &get_parts(index)[direction as usize] {
                    self.search_part(simd, batch, selections, part);
                }
                batch.finish(outcomes, |_| get_token(direction));
            } else {
                packet_count = outcomes.len().min(BATCH_SIZE);
                let mut parts = [None; BATCH_SIZE];
                for packet in 0..packet_count {
                    let Lookup { index, direction, key } = request.get_lookup(start + packet);
                    parts[packet] = get_parts(index)[direction as usize].as_deref();
                    key_buffer[packet] = key;
                }
                let batch = &mut Batch::new(key_buffer, packet_count);
                self.search_parts(simd, batch, &parts);
                batch.finish(outcomes, |packet| get_token(request.get_lookup(start + packet).direction));
            }
            start += packet_count;
        }
    }

    #[inline(always)]
    fn search_part<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        [all, contested]: &mut [Selection<W>; 2],
        part: &Part<W>,
    ) {
        call_separately(
            simd,
            #[inline(always)]
            || all.select_all(simd, batch),
        );
        let all_tables = ((1u32 << part.table_count) - 1).az::<u16>();
        self.search_tables(simd, batch, all, part, all_tables & !(part.deferred_tables | part.trailing_tables));
        if part.deferred_tables != 0 {
            call_separately(
                simd,
                #[inline(always)]
                || contested.select_lanes(simd, all, batch.list_with_bits(simd, IS_CONTESTED_BY_TABLE)),
            );
            self.search_tables(simd, batch, contested, part, part.deferred_tables);
        }
        for (index, remainder) in part.iter_remainders().enumerate() {
            if index >= part.remainders.len() {
                std::hint::cold_path();
                batch.contest_overridden_by(simd, remainder.get_first_precedence());
            }
            call_separately(
                simd,
                #[inline(always)]
                || self.remainder.search_remainder(simd, batch, &all.columns, &mut self.probes, remainder),
            );
        }
        if part.trailing_tables != 0
            && let packets @ 1.. = batch.list_overridden_by(simd, part.trailing_precedence)
        {
            call_separately(
                simd,
                #[inline(always)]
                || contested.select_lanes(simd, all, packets),
            );
            self.search_tables(simd, batch, contested, part, part.trailing_tables);
        }
    }

    #[inline(always)]
    fn search_tables<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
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
        batch: &mut Batch<'_, W>,
        parts: &[Option<&Part<W>>; BATCH_SIZE],
    ) {
        let has_overflow = call_separately(
            simd,
            #[inline(always)]
            || self.probes.search_parts(simd, batch, parts),
        );
        call_separately(
            simd,
            #[inline(always)]
            || self.remainder.search_parts(simd, batch, &mut self.probes, parts),
        );
        if has_overflow {
            call_separately(
                simd,
                #[inline(always)]
                || self.remainder.search_overflows(simd, batch, &mut self.probes, parts),
            );
        }
    }
}
