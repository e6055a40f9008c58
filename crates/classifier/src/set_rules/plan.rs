//! Decides which of a policy's sets are found in a [`SetIndex`], and which are searched one by one.

use std::sync::Arc;

use az::Az;
use epochwall_address_set::{AddressSet, HOST_LEVEL, MemberIndex};
use epochwall_policy::{Direction, ReferenceNumber};

use super::SetRules;
use super::column::Row;
use super::group::{Group, ReadBounds};
use crate::bindings::SetBindings;
use crate::set_index::SetIndex;

/// With fewer possible rounds, searching single sets is faster than the index.
const MIN_INDEXED_ROUND_COUNT: usize = 2;
/// A group uses the index only if a search reads at most this many entries for each set search that it can save. More are
/// possible if an address is in very many sets, or if the members were chosen to collide.
const MAX_ENTRIES_PER_ROUND: usize = 64;

/// How to search the sets of one [`crate::PolicyIndex`] under one [`SetBindings`].
#[derive(Default)]
pub struct SetPlan {
    /// For each reference number, the position of its set in the bindings.
    positions: Vec<u32>,
    indexed: Option<Box<IndexedPlan>>,
    has_unindexed_sets: bool,
}

pub(super) struct IndexedPlan {
    pub set_index: Arc<SetIndex>,
    /// For each set number, its reference number, or `u16::MAX`.
    pub reference_numbers: Vec<u16>,
    /// By direction, group and address family.
    groups: [Vec<[Option<GroupPlan>; 2]>; 2],
}

/// Arrays have the source's element, and then the destination's.
pub(super) struct GroupPlan {
    /// The levels of the index to search.
    pub levels: [u64; 2],
    /// The rules that have no set for this address, or one that `levels` do not cover.
    pub unfiltered_rules: [Row; 2],
    /// The rules with a set that `levels` do not cover.
    pub uncovered_rules: Row,
    pub has_uncovered_rules: bool,
    pub bounds: ReadBounds,
}

/// The sets of one index's references.
#[derive(Clone, Copy)]
pub struct BoundSets<'a> {
    bindings: &'a SetBindings,
    pub(super) plan: &'a SetPlan,
}

impl SetPlan {
    /// Returns `None` if a reference of `rules` is not bound.
    pub(crate) fn new(rules: &SetRules, bindings: &SetBindings, set_index: Option<&Arc<SetIndex>>) -> Option<Self> {
        let positions = bindings.find_positions(&rules.references)?;
        let mut groups = rules.parts.iter().flatten().flat_map(|part| &part.groups);
        let needs_index = groups.any(|group| is_index_useful(group, false) || is_index_useful(group, true));
        let Some(set_index) = set_index.filter(|_| needs_index) else {
            return Some(Self { has_unindexed_sets: needs_index, positions, indexed: None });
        };
        let set_numbers: Vec<_> = set_index.adopt_sets(bindings).collect();
        let get_set_number = |reference_number: usize| set_numbers[positions[reference_number] as usize];
        let (mut reference_numbers, mut has_unindexed_sets) =
            (vec![u16::MAX; set_index.members.count_sets() + 1], false);
        for (number, _) in rules.references.iter() {
            match get_set_number(number.as_index()) {
                Some(set_number) => reference_numbers[set_number] = number.as_index().az::<u16>(),
                None => has_unindexed_sets = true,
            }
        }
        let plan_group =
            |group| [false, true].map(|is_ipv6| GroupPlan::new(group, is_ipv6, &set_index.members, get_set_number));
        let groups =
            rules.parts.each_ref().map(|part| part.iter().flat_map(|part| &part.groups).map(plan_group).collect());
        let indexed = Some(Box::new(IndexedPlan { set_index: set_index.clone(), reference_numbers, groups }));
        Some(Self { positions, indexed, has_unindexed_sets })
    }

    /// Whether a new [`SetIndex`] would have more of the policy's sets, and its rules can use one.
    pub fn has_unindexed_sets(&self) -> bool {
        self.has_unindexed_sets
    }

    /// `bindings` must be those that the plan was made for.
    #[inline]
    pub fn bind_sets<'a>(&'a self, bindings: &'a SetBindings) -> BoundSets<'a> {
        BoundSets { bindings, plan: self }
    }

    #[inline(always)]
    pub(super) fn get_group_plan(
        &self,
        direction: Direction,
        group_index: usize,
        is_ipv6: bool,
    ) -> Option<(&IndexedPlan, &GroupPlan)> {
        let indexed = self.indexed.as_deref()?;
        Some((indexed, indexed.groups[direction as usize][group_index][usize::from(is_ipv6)].as_ref()?))
    }
}

impl GroupPlan {
    /// Returns `None` if the group should not use the index. `get_set_number` takes a reference number.
    fn new(
        group: &Group,
        is_ipv6: bool,
        members: &MemberIndex,
        get_set_number: impl Fn(usize) -> Option<usize>,
    ) -> Option<Self> {
        is_index_useful(group, is_ipv6).then_some(())?;
        let get_levels = |reference_number| Some(members.get_levels(get_set_number(reference_number)?, is_ipv6));
        let mut bounds = group.get_read_bounds(is_ipv6);
        let levels = [0, 1].map(|side| {
            let iter_set_levels =
                || group.iter_conditions(side).filter_map(|(reference_number, _)| get_levels(reference_number));
            let all_levels = iter_set_levels().fold(0, |left, right| left | right);
            let host_level = iter_set_levels().find(|&levels| levels == HOST_LEVEL);
            let is_affordable = |&levels: &u64| {
                levels.count_ones() as usize <= bounds.round_count
                    && members.get_max_entry_count(levels, is_ipv6) <= MAX_ENTRIES_PER_ROUND * bounds.round_count
            };
            std::iter::once(all_levels).chain(host_level).find(is_affordable).unwrap_or(0)
        });
        let (mut unfiltered_rules, mut uncovered_rules) = ([Row::FULL; 2], Row::EMPTY);
        let (mut uncovered_count, mut false_match_count) = (0, 0);
        for (side, levels) in levels.into_iter().enumerate() {
            for (reference_number, rules) in group.iter_conditions(side) {
                if get_levels(reference_number).is_some_and(|set_levels| set_levels & !levels == 0) {
                    unfiltered_rules[side] = unfiltered_rules[side].subtract(rules);
                } else {
                    uncovered_rules = uncovered_rules.unite(rules);
                    uncovered_count += 1;
                }
            }
            bounds.level_count += levels.count_ones() as usize;
            bounds.entry_count += members.get_max_entry_count(levels, is_ipv6);
            false_match_count += members.get_max_false_match_count(levels, is_ipv6);
        }
        // Every round but the last refutes an uncovered condition or a false match.
        bounds.round_count = bounds.round_count.min(uncovered_count + false_match_count + 1);
        let has_uncovered_rules = uncovered_count > 0;
        (levels != [0; 2]).then_some(Self { levels, unfiltered_rules, uncovered_rules, has_uncovered_rules, bounds })
    }
}

fn is_index_useful(group: &Group, is_ipv6: bool) -> bool {
    group.get_read_bounds(is_ipv6).round_count >= MIN_INDEXED_ROUND_COUNT
}

impl<'a> BoundSets<'a> {
    #[inline(always)]
    pub(super) fn get(self, number: ReferenceNumber) -> &'a AddressSet {
        self.bindings.get_by_position(self.plan.positions[number.as_index()] as usize)
    }
}
