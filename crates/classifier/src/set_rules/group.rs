//! Consecutive rules with references, and their search.

use std::sync::Arc;

use epochwall_address_set::{Address, find_members};
use epochwall_policy::{PrefixBits, ReferenceNumber, RuleFields};
use fearless_simd::prelude::*;

use super::column::{Column, Row};
use crate::batch::{BATCH_SIZE, iter_bits};
use crate::bindings::BoundSets;
use crate::entry::Entry;
use crate::key::{Field, PacketKey};
use crate::outcome::Outcome;

/// The ports and the protocol, whose columns both address families share.
const TRANSPORT_FIELDS: usize = 3;

/// The requirement that one address of a packet is in one set.
#[derive(Clone, Copy)]
struct Condition {
    reference: ReferenceNumber,
    /// 0 for the source and 1 for the destination.
    address_index: u8,
    /// An index of [`Group::condition_rules`].
    row: u16,
}

struct Candidate {
    /// As in [`Entry::get_precedence`].
    precedence: u64,
    /// Equal if the rule has one reference.
    conditions: [Condition; 2],
}

struct FamilyColumns {
    rules: Row,
    /// For each [`Field`]; `None` if no rule restricts it.
    columns: Vec<Option<Arc<Column>>>,
}

pub(super) struct Group {
    /// In order of precedence.
    candidates: Vec<Candidate>,
    /// For each distinct condition, the rules that have it.
    condition_rules: Vec<Row>,
    has_two_conditions: bool,
    /// IPv4, then IPv6.
    families: [FamilyColumns; 2],
}

impl Group {
    /// `rules` are in order of precedence.
    pub fn build(rules: &[RuleFields]) -> Self {
        let clear_prefixes = |rule: &RuleFields| {
            let any_address = PrefixBits::default();
            Entry::<2>::from_rule(&RuleFields { is_ipv6: None, source: any_address, destination: any_address, ..*rule })
        };
        let entries: Vec<_> = rules.iter().filter_map(clear_prefixes).collect();
        let (mut condition_rules, mut rows) = (Vec::new(), Vec::<[Option<u16>; 2]>::new());
        let mut candidates = Vec::with_capacity(rules.len());
        for (position, (rule, entry)) in rules.iter().zip(&entries).enumerate() {
            let mut add_condition = |address_index: u8, reference: Option<ReferenceNumber>| {
                let reference = reference?;
                rows.resize(rows.len().max(reference.as_index() + 1), [None; 2]);
                let row = *rows[reference.as_index()][usize::from(address_index)].get_or_insert_with(|| {
                    condition_rules.push(Row::EMPTY);
                    condition_rules.len() as u16 - 1
                });
                condition_rules[usize::from(row)].toggle_rule(position);
                Some(Condition { reference, address_index, row })
            };
            let source = add_condition(0, rule.source_reference);
            let destination = add_condition(1, rule.destination_reference);
            let conditions = [source.or(destination), destination.or(source)].map(|found| found.expect("a reference"));
            candidates.push(Candidate { precedence: entry.get_precedence(), conditions });
        }
        let transport_columns: Vec<_> =
            Field::iter_all::<2>().skip(2).map(|field| build_column(&entries, field)).collect();
        Self {
            has_two_conditions: candidates.iter().any(Candidate::has_two_conditions),
            candidates,
            condition_rules,
            families: [
                FamilyColumns::build::<2>(rules, &transport_columns),
                FamilyColumns::build::<8>(rules, &transport_columns),
            ],
        }
    }

    /// Replaces each outcome that a matching rule of this group precedes. `first_token` is the first rule's token.
    ///
    /// In each round, a packet checks the sets of its first candidate. If one lacks its address, every rule with the
    /// same condition stops being a candidate.
    #[inline(always)]
    pub fn search<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        rows: &mut [Row; BATCH_SIZE],
        sets: BoundSets<'_>,
        first_token: u32,
    ) {
        self.families[usize::from(W == 8)].find_candidates(simd, keys, &mut rows[..keys.len()]);
        let mut unresolved = u64::MAX >> (BATCH_SIZE - keys.len());
        let (mut packets, mut positions) = ([0; BATCH_SIZE], [0; BATCH_SIZE]);
        let mut conditions = [self.candidates[0].conditions[0]; BATCH_SIZE];
        let mut addresses = [A::MAX; BATCH_SIZE];
        while unresolved != 0 {
            let mut query_count = 0;
            for packet in iter_bits(unresolved) {
                let position = rows[packet].find_first_rule(simd);
                let candidate = &self.candidates[position.min(self.candidates.len() - 1)];
                let query = query_count % BATCH_SIZE;
                packets[query] = packet;
                positions[query] = position;
                conditions[query] = candidate.conditions[0];
                addresses[query] = keys[packet].get_address(candidate.conditions[0].address_index);
                query_count += usize::from(
                    (position < self.candidates.len()) & outcomes[packet].is_overridden_by(candidate.precedence),
                );
            }
            if query_count == 0 {
                return;
            }
            let mut matches =
                find_members(simd, &addresses[..query_count], |query| sets.get(conditions[query].reference));
            if self.has_two_conditions {
                let (mut queries, mut second_count) = ([0; BATCH_SIZE], 0);
                for query in iter_bits(matches).filter(|&query| self.candidates[positions[query]].has_two_conditions())
                {
                    conditions[query] = self.candidates[positions[query]].conditions[1];
                    addresses[second_count] = keys[packets[query]].get_address(1);
                    queries[second_count] = query;
                    second_count += 1;
                }
                let members = find_members(simd, &addresses[..second_count], |index| {
                    sets.get(conditions[queries[index]].reference)
                });
                for (index, query) in queries[..second_count].iter().enumerate() {
                    matches &= !((!members >> index & 1) << query);
                }
            }
            for query in iter_bits(matches) {
                let position = positions[query];
                outcomes[packets[query]] =
                    Outcome::from_set_rule(self.candidates[position].precedence, first_token + position as u32);
            }
            unresolved = 0;
            for query in iter_bits(!matches & u64::MAX >> (BATCH_SIZE - query_count)) {
                rows[packets[query]].subtract(&self.condition_rules[usize::from(conditions[query].row)]);
                unresolved |= 1 << packets[query];
            }
        }
    }

    /// Returns an upper bound of the columns that one packet reads, and of the sets that it searches.
    pub fn get_read_bounds(&self, is_ipv6: bool) -> (usize, usize) {
        let columns = self.families[usize::from(is_ipv6)].columns.iter().flatten();
        let overlaps = columns.clone().map(|column| column.max_overlap);
        let round_count = overlaps.fold(self.condition_rules.len().min(self.candidates.len()), usize::min);
        (columns.count(), round_count << usize::from(self.has_two_conditions))
    }

    pub fn get_size_bytes(&self) -> usize {
        let [ipv4, ipv6] = &self.families;
        let columns = ipv4.columns.iter().chain(&ipv6.columns[..ipv6.columns.len() - TRANSPORT_FIELDS]).flatten();
        size_of::<Self>()
            + size_of_val(&*self.candidates)
            + size_of_val(&*self.condition_rules)
            + columns.map(|column| column.get_size_bytes()).sum::<usize>()
    }
}

impl Candidate {
    #[inline(always)]
    fn has_two_conditions(&self) -> bool {
        self.conditions[0].row != self.conditions[1].row
    }
}

impl FamilyColumns {
    fn build<const W: usize>(rules: &[RuleFields], transport_columns: &[Option<Arc<Column>>]) -> Self {
        let (mut family_rules, mut entries) = (Row::EMPTY, Vec::new());
        let has_prefixes = rules.iter().any(|rule| rule.is_ipv6 == Some(W == 8));
        for (position, rule) in rules.iter().enumerate() {
            if rule.is_ipv6 != Some(W != 8) {
                family_rules.toggle_rule(position);
            }
            if has_prefixes {
                entries.push(Entry::<W>::from_rule(rule).unwrap_or(Entry::VACANT.widen_to_ports(u32::MAX)));
            }
        }
        let address_columns = Field::iter_all::<W>().take(W).map(|field| build_column(&entries, field));
        Self { rules: family_rules, columns: address_columns.chain(transport_columns.iter().cloned()).collect() }
    }

    /// Writes for each key the rules that match it apart from their references.
    #[inline(always)]
    fn find_candidates<S: Simd, const W: usize>(&self, simd: S, keys: &[PacketKey<W>], rows: &mut [Row]) {
        rows.fill(self.rules);
        for (field, column) in Field::iter_all::<W>().zip(&self.columns) {
            if let Some(column) = column {
                let mut values = [0; BATCH_SIZE];
                for (value, key) in values.iter_mut().zip(keys) {
                    *value = field.get_value(key);
                }
                column.intersect_rows(simd, &values[..keys.len()], rows);
            }
        }
    }
}

fn build_column<const W: usize>(entries: &[Entry<W>], field: Field) -> Option<Arc<Column>> {
    Column::build(entries.iter().map(|entry| entry.get_range(field)), field.max_value).map(Arc::new)
}
