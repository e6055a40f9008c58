//! The bitmap index of consecutive rules with references.

use az::Az;
use epochwall_policy::{PortRange, ReferenceNumber, RuleFields};

use super::column::{BitmapCuts, ByteCuts, Column, Row, SortedCuts};
use crate::entry::{Entry, encode_precedence};
use crate::key::{Field, PacketKey};

/// The requirement that one address of a packet is in one set.
#[derive(Clone, Copy)]
pub(super) struct Condition {
    pub reference: ReferenceNumber,
    /// An index of [`Group::condition_rules`] in the high 15 bits. The low bit is 0 for the source and 1 for the
    /// destination.
    pub code: u16,
}

pub(super) struct Candidate {
    /// As in [`Entry::get_precedence`].
    pub precedence: u64,
    /// Equal if the rule has one reference.
    pub conditions: [Condition; 2],
}

/// The columns that depend on the address family.
struct FamilyColumns {
    /// Has no rule that is limited to the other family.
    protocol: Column<ByteCuts>,
    /// For the words that a rule restricts.
    addresses: Vec<(Field, Column<SortedCuts>)>,
    /// An upper bound of the rules that match one packet apart from their references.
    max_candidate_count: usize,
}

pub(super) struct Group {
    /// In order of precedence. The last stands for no rule, and overrides nothing.
    pub candidates: Vec<Candidate>,
    /// For each distinct condition, the rules that have it. The first row is empty, and stands for no condition.
    pub condition_rules: Vec<Row>,
    /// For the source and the destination, each reference number's index in `condition_rules`. The last element is 0.
    pub condition_indexes: [Vec<u16>; 2],
    pub has_two_conditions: bool,
    source_ports: Column<BitmapCuts>,
    destination_ports: Column<BitmapCuts>,
    /// IPv4, then IPv6.
    families: [FamilyColumns; 2],
}

/// Upper bounds of the work for one packet.
#[derive(Clone, Copy)]
pub(super) struct ReadBounds {
    pub column_count: usize,
    /// Of the [`crate::SetIndex`], like `entry_count`.
    pub level_count: usize,
    pub entry_count: usize,
    /// A round searches the sets of one candidate.
    pub round_count: usize,
    pub searches_per_round: usize,
}

impl Group {
    /// `rules` are in order of precedence. There is at least one.
    pub fn build(rules: &[RuleFields]) -> Self {
        let (mut condition_rules, mut condition_indexes) = (vec![Row::EMPTY], [vec![0], vec![0]]);
        let mut candidates = Vec::with_capacity(rules.len() + 1);
        for (position, rule) in rules.iter().enumerate() {
            let mut add_condition = |address_index: u16, reference: Option<ReferenceNumber>| {
                let reference = reference?;
                let indexes = &mut condition_indexes[usize::from(address_index)];
                indexes.resize(indexes.len().max(reference.as_index() + 2), 0);
                let index = &mut indexes[reference.as_index()];
                if *index == 0 {
                    *index = condition_rules.len().az::<u16>();
                    condition_rules.push(Row::EMPTY);
                }
                condition_rules[usize::from(*index)].toggle_rule(position);
                Some(Condition { reference, code: *index << 1 | address_index })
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
            condition_indexes,
            source_ports,
            destination_ports,
            families: [FamilyColumns::build::<2>(rules, port_overlap), FamilyColumns::build::<8>(rules, port_overlap)],
        }
    }

    /// Returns the rules that match `key` apart from their references.
    #[inline(always)]
    pub fn find_candidates<const W: usize>(&self, key: &PacketKey<W>) -> Row {
        let family = &self.families[usize::from(W == 8)];
        let mut row = self
            .destination_ports
            .find_row(key.ports >> 16)
            .intersect(family.protocol.find_row(key.get_protocol().into()));
        if self.source_ports.has_cuts() {
            row = row.intersect(self.source_ports.find_row(key.ports & 0xffff));
        }
        for (field, column) in &family.addresses {
            row = row.intersect(column.find_row(field.get_value(key)));
        }
        row
    }

    /// Yields each reference number that a rule has as its source (`side` 0) or destination (1), and those rules.
    pub fn iter_conditions(&self, side: usize) -> impl Iterator<Item = (usize, &Row)> {
        let indexes = self.condition_indexes[side].iter().enumerate().filter(|&(_, &index)| index != 0);
        indexes.map(|(reference_number, &index)| (reference_number, &self.condition_rules[usize::from(index)]))
    }

    /// Returns the bounds without a [`crate::SetIndex`].
    #[inline(always)]
    pub fn get_read_bounds(&self, is_ipv6: bool) -> ReadBounds {
        let FamilyColumns { addresses, max_candidate_count, .. } = &self.families[usize::from(is_ipv6)];
        ReadBounds {
            column_count: 3 + addresses.len(),
            level_count: 0,
            entry_count: 0,
            round_count: (self.condition_rules.len() - 1).min(*max_candidate_count),
            searches_per_round: 1 + usize::from(self.has_two_conditions),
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
            + self.condition_indexes.iter().map(|indexes| size_of_val(&**indexes)).sum::<usize>()
            + self.source_ports.get_size_bytes()
            + self.destination_ports.get_size_bytes()
            + self.families.iter().map(get_family_size).sum::<usize>()
    }
}

impl Candidate {
    #[inline(always)]
    pub fn has_two_conditions(&self) -> bool {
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
