//! Consecutive rules with references, and their search.

use epochwall_address_set::{Address, find_members};
use epochwall_policy::{PortRange, ReferenceNumber, RuleFields};
use fearless_simd::prelude::*;

use super::column::{BitmapCuts, Column, Row, SortedCuts};
use crate::batch::{BATCH_SIZE, iter_bits};
use crate::bindings::BoundSets;
use crate::entry::{Entry, encode_precedence};
use crate::instruction_set::call_separately;
use crate::key::{Field, PacketKey};
use crate::outcome::Outcome;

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
                    (condition_rules.len() as u16 - 1) << 1 | address_index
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
        Self {
            has_two_conditions: candidates.iter().any(Candidate::has_two_conditions),
            candidates,
            condition_rules,
            source_ports: build_port_column(|rule| rule.source_ports),
            destination_ports: build_port_column(|rule| rule.destination_ports),
            families: [FamilyColumns::build::<2>(rules), FamilyColumns::build::<8>(rules)],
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
        let mut unresolved = u64::MAX >> (BATCH_SIZE - keys.len());
        let (mut conditions, mut addresses) = ([self.candidates[0].conditions[0]; BATCH_SIZE], [A::MAX; BATCH_SIZE]);
        let (candidates, outcomes) = (&self.candidates[..], &mut outcomes[..keys.len()]);
        loop {
            for packet in iter_bits(std::mem::take(&mut unresolved)) {
                let position = rows[packet].find_first_rule(simd).min(candidates.len() - 1);
                let Candidate { precedence, conditions: [condition, _] } = candidates[position];
                positions[packet] = position as u16;
                conditions[packet] = condition;
                addresses[packet] = keys[packet].get_address(condition.code as u8 % 2);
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
            unresolved &= !matches;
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

    /// Returns an upper bound of the columns that one packet reads, and of the sets that it searches.
    pub fn get_read_bounds(&self, is_ipv6: bool) -> (usize, usize) {
        let family = &self.families[usize::from(is_ipv6)];
        let overlaps = [&family.protocol, &self.source_ports, &self.destination_ports].map(|column| column.max_overlap);
        let overlaps = overlaps.into_iter().chain(family.addresses.iter().map(|(_, column)| column.max_overlap));
        let round_count = overlaps.clone().fold(self.condition_rules.len(), usize::min);
        (overlaps.count(), round_count << usize::from(self.has_two_conditions))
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
    fn build<const W: usize>(rules: &[RuleFields]) -> Self {
        let get_protocols = |rule: &RuleFields| {
            let range = rule.protocol.map_or((0, u8::MAX.into()), |number| (number.into(), number.into()));
            (rule.is_ipv6 != Some(W != 8)).then_some(range)
        };
        let mut addresses = Vec::new();
        if rules.iter().any(|rule| rule.is_ipv6 == Some(W == 8)) {
            let entries: Vec<_> = rules.iter().map(Entry::<W>::from_rule).collect();
            for field in Field::iter_all::<W>().take(W) {
                let ranges = entries.iter().map(|entry| entry.map(|entry| entry.get_range(field)));
                addresses.extend(
                    Some((field, Column::build(ranges, field.max_value))).filter(|(_, column)| column.has_cuts()),
                );
            }
        }
        Self { protocol: Column::build(rules.iter().map(get_protocols), u8::MAX.into()), addresses }
    }
}
