//! Consecutive rules with references, and their search.

use arrayvec::ArrayVec;
use az::{Az, WrappingAs};
use epochwall_address_set::{Address, FilterKey, FilterProbe, find_members};
use epochwall_policy::{PortRange, ReferenceNumber, RuleFields};
use fearless_simd::prelude::*;

use super::GROUP_RULES;
use super::column::{BitmapCuts, Column, Row, SortedCuts};
use crate::batch::{BATCH_SIZE, iter_bits};
use crate::bindings::BoundSets;
use crate::entry::{Entry, encode_precedence};
use crate::instruction_set::call_separately;
use crate::key::{Field, PacketKey};
use crate::outcome::Outcome;

/// A filter is read for each candidate, but a set is searched once for all candidates that name it. Filters are skipped
/// where a packet may have more than this many candidates per search.
const MAX_FILTER_READS_PER_SEARCH: usize = 4;
/// This many filter words are prefetched before the first is read. Their lines fit the first-level cache.
const FILTER_READ_BATCH: usize = 256;

/// The requirement that one address of a packet is in one set.
#[derive(Clone, Copy)]
struct Condition {
    reference: ReferenceNumber,
    /// An index of [`Group::condition_rules`] in the high 15 bits. The low bit is 0 for the source and 1 for the
    /// destination.
    code: u16,
}

struct Candidate {
    /// As in [`Entry::get_precedence`].
    precedence: u64,
    /// Equal if the rule has one reference.
    conditions: [Condition; 2],
}

/// The columns that depend on the address family.
struct FamilyColumns {
    /// Has no rule that is limited to the other family.
    protocol: Column<BitmapCuts>,
    /// For the words that a rule restricts.
    addresses: Vec<(Field, Column<SortedCuts>)>,
    /// An upper bound of the rules that match one packet apart from their references.
    max_candidate_count: usize,
}

pub(super) struct Group {
    /// In order of precedence. The last stands for no rule, and overrides nothing.
    candidates: Vec<Candidate>,
    /// For each distinct condition, the rules that have it.
    condition_rules: Vec<Row>,
    has_two_conditions: bool,
    source_ports: Column<BitmapCuts>,
    destination_ports: Column<BitmapCuts>,
    /// IPv4, then IPv6.
    families: [FamilyColumns; 2],
}

/// Upper bounds of the work for one packet.
pub(super) struct ReadBounds {
    pub column_count: usize,
    pub filter_count: usize,
    round_count: usize,
    pub search_count: usize,
}

/// The state of each packet of a batch.
pub(crate) struct SetScratch {
    /// The rules that may still match.
    rows: [Row; BATCH_SIZE],
    /// The first of them.
    positions: [u16; BATCH_SIZE],
}

impl SetScratch {
    pub const EMPTY: Self = Self { rows: [Row::EMPTY; _], positions: [0; _] };
}

impl Group {
    /// `rules` are in order of precedence. There is at least one.
    pub fn build(rules: &[RuleFields]) -> Self {
        let (mut condition_rules, mut codes) = (Vec::new(), Vec::<[Option<u16>; 2]>::new());
        let mut candidates = Vec::with_capacity(rules.len() + 1);
        for (position, rule) in rules.iter().enumerate() {
            let mut add_condition = |address_index: u16, reference: Option<ReferenceNumber>| {
                let reference = reference?;
                codes.resize(codes.len().max(reference.as_index() + 1), [None; 2]);
                let code = *codes[reference.as_index()][usize::from(address_index)].get_or_insert_with(|| {
                    condition_rules.push(Row::EMPTY);
                    (condition_rules.len().az::<u16>() - 1) << 1 | address_index
                });
                condition_rules[usize::from(code >> 1)].toggle_rule(position);
                Some(Condition { reference, code })
            };
            let source = add_condition(0, rule.source_reference);
            let destination = add_condition(1, rule.destination_reference);
            let conditions = [source.or(destination), destination.or(source)].map(|found| found.expect("a reference"));
            candidates.push(Candidate { precedence: encode_precedence(rule), conditions });
        }
        candidates.push(Candidate { precedence: u64::MAX, ..candidates[0] });
        let build_port_column = |get_ports: fn(&RuleFields) -> PortRange| {
            let ranges = rules.iter().map(get_ports).map(|ports| Some((ports.first.into(), ports.last.into())));
            Column::build(ranges, u16::MAX.into())
        };
        let source_ports = build_port_column(|rule| rule.source_ports);
        let destination_ports = build_port_column(|rule| rule.destination_ports);
        let port_overlap = source_ports.max_overlap.min(destination_ports.max_overlap);
        Self {
            has_two_conditions: candidates.iter().any(Candidate::has_two_conditions),
            candidates,
            condition_rules,
            source_ports,
            destination_ports,
            families: [FamilyColumns::build::<2>(rules, port_overlap), FamilyColumns::build::<8>(rules, port_overlap)],
        }
    }

    /// Replaces each outcome that a matching rule of this group precedes. `first_token` is the first rule's token.
    ///
    /// The sets' filters first remove most candidates. In each round, a packet checks the sets of its first candidate. If one lacks its address, every rule with the
    /// same condition stops being a candidate.
    #[inline(always)]
    pub fn search<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        scratch: &mut SetScratch,
        sets: BoundSets<'_>,
        first_token: u32,
    ) {
        let SetScratch { rows, positions } = scratch;
        call_separately(
            simd,
            #[inline(always)]
            || self.find_candidates(simd, keys, rows),
        );
        let ReadBounds { filter_count, round_count, .. } = self.get_read_bounds(W == 8);
        if filter_count > 0 {
            call_separately(
                simd,
                #[inline(always)]
                || self.filter_candidates::<S, A, W>(simd, keys, outcomes, rows, sets),
            );
        }
        let mut unresolved = u64::MAX >> (BATCH_SIZE - keys.len());
        let (mut conditions, mut addresses) = ([self.candidates[0].conditions[0]; BATCH_SIZE], [A::MAX; BATCH_SIZE]);
        let (candidates, outcomes) = (&self.candidates[..], &mut outcomes[..keys.len()]);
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
                return;
            }
            let mut matches = check_conditions(simd, unresolved, &conditions, &addresses, sets);
            if self.has_two_conditions {
                let mut unchecked = 0;
                for packet in iter_bits(matches) {
                    let candidate = &candidates[usize::from(positions[packet])];
                    conditions[packet] = candidate.conditions[1];
                    addresses[packet] = keys[packet].get_address(1);
                    unchecked |= u64::from(candidate.has_two_conditions()) << packet;
                }
                matches = matches & !unchecked | check_conditions(simd, unchecked, &conditions, &addresses, sets);
            }
            for packet in iter_bits(matches) {
                let position = positions[packet];
                let precedence = candidates[usize::from(position)].precedence;
                outcomes[packet] = Outcome::from_set_rule(precedence, first_token + u32::from(position));
            }
            unresolved &= if round < round_count { !matches } else { 0 };
            for packet in iter_bits(unresolved) {
                rows[packet] =
                    rows[packet].subtract(simd, &self.condition_rules[usize::from(conditions[packet].code >> 1)]);
            }
        }
    }

    /// Writes for each key the rules that match it apart from their references.
    #[inline(always)]
    fn find_candidates<S: Simd, const W: usize>(&self, simd: S, keys: &[PacketKey<W>], rows: &mut [Row; BATCH_SIZE]) {
        let family = &self.families[usize::from(W == 8)];
        for (row, key) in rows.iter_mut().zip(keys) {
            let protocol_row = family.protocol.find_row(key.get_protocol().into());
            *row = self.destination_ports.find_row(key.ports >> 16).intersect(simd, protocol_row);
        }
        if self.source_ports.has_cuts() {
            for (row, key) in rows.iter_mut().zip(keys) {
                *row = row.intersect(simd, self.source_ports.find_row(key.ports & 0xffff));
            }
        }
        for (field, column) in &family.addresses {
            for (row, key) in rows.iter_mut().zip(keys) {
                *row = row.intersect(simd, column.find_row(field.get_value(key)));
            }
        }
    }

    /// Removes the candidates whose first set certainly lacks the packet's address.
    #[inline(always)]
    fn filter_candidates<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        keys: &[PacketKey<W>],
        outcomes: &[Outcome],
        rows: &mut [Row; BATCH_SIZE],
        sets: BoundSets<'_>,
    ) {
        let candidates = &self.candidates[..];
        let mut probes = ArrayVec::<(FilterProbe<'_>, u16, u16), { FILTER_READ_BATCH + GROUP_RULES }>::new();
        for (packet, (key, outcome)) in (0..).zip(keys.iter().zip(outcomes)) {
            if outcome.is_overridden_by(candidates[0].precedence) {
                let filter_keys = [FilterKey::<A>::new(key.get_address(0)), FilterKey::new(key.get_address(1))];
                rows[usize::from(packet)].visit_rules(
                    simd,
                    #[inline(always)]
                    |position| {
                        let Condition { reference, code } = candidates[position].conditions[0];
                        if let Some(probe) = sets.get(reference).prefetch_filter(filter_keys[usize::from(code % 2)]) {
                            probes.push((probe, packet, position.az::<u16>()));
                        }
                    },
                );
            }
            if probes.len() >= FILTER_READ_BATCH || usize::from(packet) + 1 == keys.len() {
                for &(probe, packet, position) in &probes {
                    rows[usize::from(packet) % BATCH_SIZE].remove_rule_if(position.into(), probe.is_absent());
                }
                probes.clear();
            }
        }
    }

    #[inline(always)]
    pub fn get_read_bounds(&self, is_ipv6: bool) -> ReadBounds {
        let FamilyColumns { addresses, max_candidate_count, .. } = &self.families[usize::from(is_ipv6)];
        let round_count = self.condition_rules.len().min(*max_candidate_count);
        let has_filters = round_count > 1 && *max_candidate_count <= MAX_FILTER_READS_PER_SEARCH * round_count;
        ReadBounds {
            column_count: 3 + addresses.len(),
            filter_count: if has_filters { *max_candidate_count } else { 0 },
            round_count,
            search_count: round_count << usize::from(self.has_two_conditions),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let get_family_size = |family: &FamilyColumns| {
            family.protocol.get_size_bytes()
                + family.addresses.iter().map(|(_, column)| column.get_size_bytes()).sum::<usize>()
        };
        size_of::<Self>()
            + size_of_val(&*self.candidates)
            + size_of_val(&*self.condition_rules)
            + self.source_ports.get_size_bytes()
            + self.destination_ports.get_size_bytes()
            + self.families.iter().map(get_family_size).sum::<usize>()
    }
}

/// Returns the bits of `packets` whose address meets their condition.
#[inline(always)]
fn check_conditions<S: Simd, A: Address>(
    simd: S,
    packets: u64,
    conditions: &[Condition; BATCH_SIZE],
    addresses: &[A; BATCH_SIZE],
    sets: BoundSets<'_>,
) -> u64 {
    call_separately(
        simd,
        #[inline(always)]
        move || find_members(simd, packets, addresses, |packet| sets.get(conditions[packet].reference)),
    )
}

impl Candidate {
    #[inline(always)]
    fn has_two_conditions(&self) -> bool {
        self.conditions[0].code != self.conditions[1].code
    }
}

impl FamilyColumns {
    fn build<const W: usize>(rules: &[RuleFields], port_overlap: usize) -> Self {
        let get_protocols = |rule: &RuleFields| {
            let range = rule.protocol.map_or((0, u8::MAX.into()), |number| (number.into(), number.into()));
            (rule.is_ipv6 != Some(W != 8)).then_some(range)
        };
        let mut addresses = Vec::<(_, Column<_>)>::new();
        if rules.iter().any(|rule| rule.is_ipv6 == Some(W == 8)) {
            let entries: Vec<_> = rules.iter().map(Entry::<W>::from_rule).collect();
            for field in Field::iter_all::<W>().take(W) {
                let ranges = entries.iter().map(|entry| entry.map(|entry| entry.get_range(field)));
                addresses.extend(
                    Some((field, Column::build(ranges, field.max_value))).filter(|(_, column)| column.has_cuts()),
                );
            }
        }
        let protocol = Column::build(rules.iter().map(get_protocols), u8::MAX.into());
        let overlaps = addresses.iter().map(|(_, column)| column.max_overlap).chain([protocol.max_overlap]);
        Self { max_candidate_count: overlaps.fold(port_overlap, usize::min), protocol, addresses }
    }
}
