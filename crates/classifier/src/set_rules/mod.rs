//! The rules that name sets. A bitmap index finds those that match a packet in every other field, and a
//! [`crate::SetIndex`] those whose sets contain its addresses. Sets that it lacks are searched in order of precedence.
//! The bitmap index knows only references, so a change of membership does not affect it.

mod column;
mod group;
mod plan;
mod search;

use std::sync::Arc;

use az::Az;
use epochwall_address_set::Address;
use epochwall_policy::{Action, Direction, Reference, ReferenceTable, Rule, RuleDelta, RuleFields, RuleSet};
use fearless_simd::Simd;

use crate::batch::BATCH_SIZE;
use crate::key::PacketKey;
use crate::outcome::{Outcome, TOKEN_EGRESS, TOKEN_IPV6};
use group::Group;
pub use plan::{BoundSets, SetPlan};
use search::GroupSearch;
pub(crate) use search::SetScratch;

const GROUP_RULES: usize = 1024;
/// Estimates for [`SetRules::get_lookup_cost`], with a set that is not in the core's caches.
const COLUMN_NANOSECONDS: usize = 5;
const INDEX_ENTRY_NANOSECONDS: usize = 3;
const IPV4_SET_NANOSECONDS: usize = 40;
const IPV6_SET_NANOSECONDS: usize = 80;

/// One way in which rules use a reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReferenceUse {
    pub direction: Direction,
    pub action: Action,
    pub is_source: bool,
}

#[derive(Clone, Default)]
pub(crate) struct SetRules {
    pub references: ReferenceTable,
    /// Indexed by [`Direction`]. A part without rules is absent.
    parts: [Option<Arc<SetPart>>; 2],
}

struct SetPart {
    /// Sorted by [`get_sort_key`]. A token is an index of this list.
    rules: Vec<RuleFields>,
    groups: Vec<Group>,
    /// For each reference number, one bit per [`Action`] of the rules that have it as the source, and as the destination.
    actions: Vec<[u8; 2]>,
}

/// Orders by precedence. Rules of one direction with equal keys are equal.
fn get_sort_key(rule: &RuleFields) -> impl Ord + use<> {
    let prefixes = [rule.source, rule.destination].map(|prefix| (prefix.bits, prefix.length));
    let references = (rule.source_reference, rule.destination_reference);
    let transport = (rule.protocol, rule.source_ports, rule.destination_ports);
    (rule.priority, rule.action, references, transport, rule.is_ipv6, prefixes)
}

impl SetRules {
    /// `rules` have references, numbered as in `references`.
    pub fn build(references: ReferenceTable, rules: [Vec<RuleFields>; 2]) -> Self {
        Self { references, parts: rules.map(SetPart::build) }
    }

    /// Builds the parts that `delta` changes again. Returns `None` if it removes a rule that `self` lacks.
    pub fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        let (removed_references, added_references) = (delta.removed.get_references(), delta.added.get_references());
        let mut next = self.clone();
        if removed_references.is_empty() && added_references.is_empty() {
            return Some(next);
        }
        removed_references.iter().all(|(_, reference)| self.references.contains(reference)).then_some(())?;
        next.references.replace_uses(removed_references, added_references);
        for (direction, part) in Direction::ALL.into_iter().zip(&mut next.parts) {
            let list_rules = |rules: &RuleSet, references| -> Vec<_> {
                let rules = rules.iter_rules_with_references().filter(|rule| rule.direction == direction);
                rules.map(|rule| RuleFields::from_rule(&rule, references)).collect()
            };
            let mut removed = list_rules(&delta.removed, &self.references);
            let added = list_rules(&delta.added, &next.references);
            if removed.is_empty() && added.is_empty() {
                continue;
            }
            removed.sort_by_key(get_sort_key);
            let mut removed = removed.iter().peekable();
            let old_rules = part.iter().flat_map(|part| &part.rules);
            let rules = old_rules.filter(|rule| removed.next_if_eq(rule).is_none()).copied().chain(added).collect();
            removed.next().is_none().then_some(())?;
            *part = SetPart::build(rules);
        }
        Some(next)
    }

    #[inline(always)]
    pub fn has_rules(&self, direction: Direction) -> bool {
        self.parts[direction as usize].is_some()
    }

    /// Replaces each of `outcomes` that a matching rule precedes. Returns how many times it searched a single set.
    #[inline(always)]
    pub fn search<S: Simd, A: Address, const W: usize>(
        &self,
        simd: S,
        direction: Direction,
        keys: &[PacketKey<W>],
        outcomes: &mut [Outcome],
        scratch: &mut SetScratch,
        sets: BoundSets<'_>,
    ) -> usize {
        let Some(part) = &self.parts[direction as usize] else { return 0 };
        let mut search_count = 0;
        let part_token = (direction as u32 * TOKEN_EGRESS) | (u32::from(W == 8) * TOKEN_IPV6);
        for (keys, outcomes) in keys.chunks(BATCH_SIZE).zip(outcomes.chunks_mut(BATCH_SIZE)) {
            for (group_index, group) in part.groups.iter().enumerate() {
                let search = GroupSearch {
                    group,
                    sets,
                    plans: sets.plan.get_group_plan(direction, group_index, W == 8),
                    first_token: part_token | (group_index * GROUP_RULES).az::<u32>(),
                };
                search_count += search.classify_keys::<S, A, W>(simd, keys, outcomes, scratch);
            }
        }
        search_count
    }

    /// Returns the rule at `position` of a token, and its source and destination references.
    pub fn get_rule(&self, direction: Direction, position: usize) -> Option<(&RuleFields, [Option<&Reference>; 2])> {
        let rule = self.parts[direction as usize].as_ref()?.rules.get(position)?;
        Some((rule, [rule.source_reference, rule.destination_reference].map(|number| self.references.get(number?))))
    }

    pub fn iter_uses(&self, reference: &Reference) -> impl Iterator<Item = ReferenceUse> {
        let number = self.references.get_number(reference);
        let get_actions = move |direction: Direction| {
            Some((direction, *self.parts[direction as usize].as_ref()?.actions.get(number?.as_index())?))
        };
        Direction::ALL.into_iter().filter_map(get_actions).flat_map(|(direction, actions)| {
            [true, false].into_iter().zip(actions).flat_map(move |(is_source, actions)| {
                let used_actions = Action::ALL.into_iter().filter(move |&action| actions >> action as u8 & 1 == 1);
                used_actions.map(move |action| ReferenceUse { direction, action, is_source })
            })
        })
    }

    /// Estimates the nanoseconds of the slowest possible search.
    #[inline]
    pub fn get_lookup_cost(&self, direction: Direction, is_ipv6: bool, plan: &SetPlan) -> u32 {
        let set_nanoseconds = if is_ipv6 { IPV6_SET_NANOSECONDS } else { IPV4_SET_NANOSECONDS };
        let groups = self.parts[direction as usize].iter().flat_map(|part| &part.groups);
        let get_cost = |(group_index, group): (usize, &Group)| {
            let plans = plan.get_group_plan(direction, group_index, is_ipv6);
            let bounds = plans.map_or_else(|| group.get_read_bounds(is_ipv6), |(_, plan)| plan.bounds);
            bounds.column_count * COLUMN_NANOSECONDS
                + bounds.entry_count * INDEX_ENTRY_NANOSECONDS
                + (bounds.level_count + bounds.round_count * bounds.searches_per_round) * set_nanoseconds
        };
        groups.enumerate().map(get_cost).sum::<usize>().az::<u32>()
    }

    pub fn get_size_bytes(&self) -> usize {
        let get_part_size = |part: &Arc<SetPart>| {
            size_of_val(&*part.rules) + part.groups.iter().map(Group::get_size_bytes).sum::<usize>()
        };
        self.parts.iter().flatten().map(get_part_size).sum()
    }
}

impl SetPart {
    fn build(mut rules: Vec<RuleFields>) -> Option<Arc<Self>> {
        rules.sort_by_key(get_sort_key);
        let mut actions = Vec::new();
        for rule in &rules {
            for (address_index, number) in [rule.source_reference, rule.destination_reference].into_iter().enumerate() {
                let Some(number) = number else { continue };
                actions.resize(actions.len().max(number.as_index() + 1), [0; 2]);
                actions[number.as_index()][address_index] |= 1 << rule.action as u8;
            }
        }
        let groups = rules.chunks(GROUP_RULES).map(Group::build).collect();
        (!rules.is_empty()).then(|| Arc::new(Self { rules, groups, actions }))
    }
}

/// Returns the fields of `rule`, with arbitrary reference numbers.
pub(crate) fn get_rule_fields(rule: &Rule) -> RuleFields {
    let mut references = ReferenceTable::default();
    rule.iter_references().for_each(|reference| _ = references.add_use(reference));
    RuleFields::from_rule(rule, &references)
}
