//! Searches one group of rules for a batch of packets.

use std::hint::select_unpredictable;

use az::{Az, WrappingAs};
use epochwall_address_set::{Address, Matches, find_members};
use fearless_simd::prelude::*;

use super::column::Row;
use super::group::{Candidate, Condition, Group};
use super::plan::{BoundSets, GroupPlan, IndexedPlan};
use crate::batch::{BATCH_SIZE, iter_bits};
use crate::instruction_set::call_separately;
use crate::key::PacketKey;
use crate::outcome::Outcome;

type Rows = [Row; BATCH_SIZE];

/// The state of each packet of a batch.
pub(crate) struct SetScratch {
    /// The rules that may still match.
    candidate_rows: Rows,
    /// For the source and the destination, the rules whose set the index has reported. Empty between searches.
    member_rows: [Rows; 2],
}

impl SetScratch {
    pub const EMPTY: Self = Self { candidate_rows: [Row::EMPTY; _], member_rows: [[Row::EMPTY; _]; _] };
}

pub(super) struct GroupSearch<'a> {
    pub group: &'a Group,
    pub sets: BoundSets<'a>,
    /// `None` if every set is searched on its own.
    pub plans: Option<(&'a IndexedPlan, &'a GroupPlan)>,
    /// The token of the group's first rule.
    pub first_token: u32,
}

impl GroupSearch<'_> {
    /// Replaces each outcome that a matching rule of the group precedes. Returns how many times it searched a single set.
    #[inline(always)]
    pub fn classify_keys<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        scratch: &mut SetScratch,
    ) -> usize {
        let mut unresolved = u64::MAX >> (BATCH_SIZE - keys.len());
        if let Some((indexed, plan)) = self.plans {
            let mut matches = Matches { found: if plan.has_uncovered_rules { unresolved } else { 0 }, uncertain: 0 };
            for ((side, levels), rows) in (0..).zip(plan.levels).zip(&mut scratch.member_rows) {
                if levels != 0 {
                    let Matches { found, uncertain } = call_separately(
                        simd,
                        #[inline(always)]
                        || self.search_index::<S, A, W>(simd, indexed, side, levels, keys, rows),
                    );
                    matches.found |= found;
                    matches.uncertain |= uncertain;
                }
            }
            unresolved = call_separately(
                simd,
                #[inline(always)]
                || self.resolve_matches(simd, plan, matches, keys, outcomes, scratch),
            );
        } else {
            for (row, key) in scratch.candidate_rows.iter_mut().zip(keys) {
                *row = self.group.find_candidates(key);
            }
        }
        if unresolved == 0 {
            return 0;
        }
        self.check_candidates::<S, A, W>(simd, unresolved, keys, outcomes, &mut scratch.candidate_rows)
    }

    /// Adds to `rows` the rules whose set on `side` may contain the key's address.
    #[inline(always)]
    fn search_index<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        indexed: &IndexedPlan,
        side: u8,
        levels: u64,
        keys: &[PacketKey<W>],
        rows: &mut Rows,
    ) -> Matches {
        let mut addresses = [A::MAX; BATCH_SIZE];
        for (address, key) in addresses.iter_mut().zip(keys) {
            *address = key.get_address(side);
        }
        let (reference_numbers, condition_rules) = (&indexed.reference_numbers[..], &self.group.condition_rules[..]);
        let condition_indexes = &self.group.condition_indexes[usize::from(side)][..];
        indexed.set_index.members.search(
            simd,
            levels,
            &addresses[..keys.len()],
            #[inline(always)]
            |packet, set_number| {
                let reference_number = usize::from(reference_numbers[set_number]).min(condition_indexes.len() - 1);
                rows[packet] = rows[packet].unite(&condition_rules[usize::from(condition_indexes[reference_number])]);
            },
        )
    }

    /// Decides the found packets whose first candidate certainly matches. Returns the bits of those that have an
    /// uncertain one, and writes their candidates.
    #[inline(always)]
    fn resolve_matches<S: Simd, const W: usize>(
        &self,
        simd: S,
        plan: &GroupPlan,
        matches: Matches,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        scratch: &mut SetScratch,
    ) -> u64 {
        let (candidates, outcomes) = (&self.group.candidates[..], &mut outcomes[..keys.len()]);
        for packet in iter_bits(matches.found) {
            let mut row = self.group.find_candidates(&keys[packet]);
            for side in 0..2 {
                if plan.levels[side] != 0 {
                    let member_row = &mut scratch.member_rows[side][packet];
                    row = row.intersect(&member_row.unite(&plan.unfiltered_rules[side]));
                    *member_row = Row::EMPTY;
                }
            }
            scratch.candidate_rows[packet] = row;
        }
        let mut unresolved = 0;
        for packet in iter_bits(matches.found) {
            let position = scratch.candidate_rows[packet].find_first_rule(simd).min(candidates.len() - 1);
            let (precedence, outcome) = (candidates[position].precedence, &mut outcomes[packet]);
            let is_uncertain = (matches.uncertain >> packet & 1 == 1) | plan.uncovered_rules.has_rule(position);
            let is_overridden = outcome.is_overridden_by(precedence);
            let candidate = Outcome::from_set_rule(precedence, self.first_token + position.az::<u32>());
            *outcome = select_unpredictable(is_overridden & !is_uncertain, candidate, *outcome);
            unresolved |= u64::from(is_overridden & is_uncertain) << packet;
        }
        unresolved
    }

    /// In each round, every unresolved packet searches the sets of its first candidate. If one lacks its address, every
    /// rule with the same condition stops being a candidate. Returns the number of searches.
    #[inline(always)]
    fn check_candidates<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        mut unresolved: u64,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        rows: &mut Rows,
    ) -> usize {
        let (candidates, outcomes) = (&self.group.candidates[..], &mut outcomes[..keys.len()]);
        let (mut conditions, mut addresses) = ([candidates[0].conditions[0]; BATCH_SIZE], [A::MAX; BATCH_SIZE]);
        let (mut positions, mut search_count) = ([0; BATCH_SIZE], 0);
        let round_count = self.group.get_read_bounds(W == 8).round_count;
        for round in 1..=round_count {
            for packet in iter_bits(std::mem::take(&mut unresolved)) {
                let position = rows[packet].find_first_rule(simd).min(candidates.len() - 1);
                let Candidate { precedence, conditions: [condition, _] } = candidates[position];
                positions[packet] = position.az::<u16>();
                conditions[packet] = condition;
                addresses[packet] = keys[packet].get_address(condition.code.wrapping_as::<u8>() % 2);
                unresolved |= u64::from(outcomes[packet].is_overridden_by(precedence)) << packet;
            }
            if unresolved == 0 {
                break;
            }
            search_count += unresolved.count_ones() as usize;
            let mut matches = self.check_conditions(simd, unresolved, &conditions, &addresses);
            if self.group.has_two_conditions {
                let mut unchecked = 0;
                for packet in iter_bits(matches) {
                    let candidate = &candidates[usize::from(positions[packet])];
                    conditions[packet] = candidate.conditions[1];
                    addresses[packet] = keys[packet].get_address(1);
                    unchecked |= u64::from(candidate.has_two_conditions()) << packet;
                }
                search_count += unchecked.count_ones() as usize;
                matches = matches & !unchecked | self.check_conditions(simd, unchecked, &conditions, &addresses);
            }
            for packet in iter_bits(matches) {
                let position = positions[packet];
                let precedence = candidates[usize::from(position)].precedence;
                outcomes[packet] = Outcome::from_set_rule(precedence, self.first_token + u32::from(position));
            }
            unresolved &= if round < round_count { !matches } else { 0 };
            for packet in iter_bits(unresolved) {
                rows[packet] =
                    rows[packet].subtract(&self.group.condition_rules[usize::from(conditions[packet].code >> 1)]);
            }
            // A round costs the latency of a search however few packets remain.
            if unresolved.count_ones() as usize <= round {
                for packet in iter_bits(unresolved) {
                    search_count += call_separately(
                        simd,
                        #[inline(always)]
                        || self.finish_packet::<S, A, W>(simd, &keys[packet], &mut outcomes[packet], rows[packet]),
                    );
                }
                break;
            }
        }
        search_count
    }

    /// Searches the sets of many of one packet's candidates at once, so that their cache misses overlap. Returns the number
    /// of searches.
    #[inline(always)]
    fn finish_packet<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        key: &PacketKey<W>,
        outcome: &mut Outcome,
        mut row: Row,
    ) -> usize {
        let candidates = &self.group.candidates[..];
        let (mut conditions, mut addresses) = ([candidates[0].conditions[0]; BATCH_SIZE], [A::MAX; BATCH_SIZE]);
        let (mut positions, mut search_count) = ([0; BATCH_SIZE], 0);
        let queries_per_rule = 1 + usize::from(self.group.has_two_conditions);
        loop {
            let (mut query_count, mut first_queries) = (0, 0u64);
            for position in row.iter_rules().take(BATCH_SIZE / queries_per_rule) {
                if !outcome.is_overridden_by(candidates[position].precedence) {
                    break;
                }
                positions[query_count] = position;
                first_queries |= 1 << query_count;
                for &condition in &candidates[position].conditions[..queries_per_rule] {
                    conditions[query_count] = condition;
                    addresses[query_count] = key.get_address(condition.code.wrapping_as::<u8>() % 2);
                    query_count += 1;
                }
            }
            if query_count == 0 {
                return search_count;
            }
            search_count += query_count;
            let queries = u64::MAX >> (BATCH_SIZE - query_count);
            let members = self.check_conditions(simd, queries, &conditions, &addresses);
            if let Some(query) = iter_bits(first_queries & members & members >> (queries_per_rule - 1)).next() {
                let position = positions[query];
                *outcome =
                    Outcome::from_set_rule(candidates[position].precedence, self.first_token + position.az::<u32>());
                return search_count;
            }
            for query in iter_bits(queries & !members) {
                row = row.subtract(&self.group.condition_rules[usize::from(conditions[query].code >> 1)]);
            }
        }
    }

    /// Returns the bits of `packets` whose address meets their condition.
    #[inline(always)]
    fn check_conditions<S: Simd, A: Address>(
        &self,
        simd: S,
        packets: u64,
        conditions: &[Condition; BATCH_SIZE],
        addresses: &[A; BATCH_SIZE],
    ) -> u64 {
        let sets = self.sets;
        call_separately(
            simd,
            #[inline(always)]
            move || find_members(simd, packets, addresses, |packet| sets.get(conditions[packet].reference)),
        )
    }
}
