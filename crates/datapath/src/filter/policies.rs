//! Searches a VM's policies in order, and knows which changes can have revoked a connection since it was judged.
//!
//! An allowed entry records a generation and a policy position. In that generation the policy at that position allowed
//! its first packet, and no `deny` or `allow-stateless` rule of an earlier policy matched it. An earlier `allow` rule
//! may have matched, which gives the same verdict. Only two kinds of change can end that: adding a matching `deny` or
//! `allow-stateless` rule at or before the position, and removing a matching `allow` rule at it.
//!
//! A small change marks the entries that it matches. Any other change makes every entry of its positions stale. The
//! next packet of a marked or stale entry has the policies searched again.

use std::ops::RangeInclusive;

use arrayvec::ArrayVec;
use epochwall_classifier::{Ipv4Key, Ipv6Key, Key, Outcome};
use epochwall_policy::{Action, Direction, Id, Rule};

use super::BATCH_SIZE;
use super::first_packets::{FirstPackets, MAX_SCANNED_LINES};
use crate::Gate;
use crate::connections::{ConnectionStore, Entry};
use crate::flow::FlowKey;
use crate::mask::{iter_bits, select_bits};
use crate::rule_hits::RuleHits;

/// The policy position of a packet that no rule matches, and of an entry that is not allowed or is marked.
const NO_POLICY: u8 = u8::MAX;
/// Every rule change on the host and every other port of the worker waits for the batch in progress, so a VM
/// with expensive policies gets shorter ones.
const MAX_BATCH_NANOSECONDS: u32 = 80_000;
/// With cheap policies, reading the entries takes longer than classifying them.
const MAX_SEARCH_LIMIT: usize = 1024;

/// One packet to classify: first with its previous result, if that was `allow`, and after the search with its current
/// result.
#[derive(Clone, Copy)]
pub(super) struct Query<'a> {
    pub key: &'a FlowKey,
    pub direction: Direction,
    /// The generation of the previous result; zero if there is none.
    pub generation: u32,
    pub policy_position: u8,
    /// No match also if the previous result stands.
    pub outcome: Outcome,
}

impl<'a> Query<'a> {
    #[inline(always)]
    pub fn new(key: &'a FlowKey, direction: Direction) -> Self {
        Self { key, direction, generation: 0, policy_position: NO_POLICY, outcome: Outcome::default() }
    }

    #[inline(always)]
    pub fn get_action(&self) -> Option<Action> {
        self.outcome.get_action()
    }

    /// Starts from the entry's result if that was `allow`.
    #[inline(always)]
    pub fn from_entry(key: &'a FlowKey, entry: &Entry) -> Self {
        let generation = if entry.policy_position == NO_POLICY { 0 } else { entry.generation };
        Self { generation, policy_position: entry.policy_position, ..Self::new(key, entry.get_origin()) }
    }

    /// Returns the verdict on a connection's first packet after the search.
    #[inline(always)]
    pub fn get_entry_action(&self) -> Action {
        self.get_action().unwrap_or(if self.policy_position == NO_POLICY { Action::Deny } else { Action::Allow })
    }

    #[inline]
    pub fn get_rule<'g>(&self, gate: &'g Gate) -> Option<(&'g Id, u64)> {
        let (policy, index) = gate.policies.get(usize::from(self.policy_position))?;
        Some((policy, index.get_fingerprint(self.outcome.get_token()?)?))
    }
}

struct PolicyState {
    id: Id,
    index_id: u64,
    /// The last generation that may have added a `deny` or `allow-stateless` rule here without marking its entries.
    denied_at: u32,
    /// The last generation that may have removed an `allow` rule here without marking its entries.
    removed_at: u32,
    /// An unmarked entry that this policy allowed in this generation or later is still allowed.
    valid_since: u32,
    hits: RuleHits,
}

/// The policy list under which a VM's last batch was judged. A generation is a local number for one such list, so
/// every rule version has its own.
#[derive(Default)]
pub(crate) struct PolicyTracker {
    generation: u32,
    policies: Vec<PolicyState>,
    /// Has a row for every judged entry.
    first_packets: FirstPackets,
    /// The most packets that the policies classify within [`MAX_BATCH_NANOSECONDS`], whatever the packets are.
    search_limit: usize,
}

impl PolicyTracker {
    /// Starts a new generation if `gate` has other indexes than the last batch had. Returns the longest batch to
    /// filter.
    #[inline]
    pub(super) fn adopt_gate(&mut self, gate: &Gate, connections: &mut ConnectionStore) -> usize {
        let adopted = self.policies.iter().map(|state| (state.index_id, &state.id));
        if self.generation == 0 || !adopted.eq(gate.policies.iter().map(|(id, index)| (index.get_id(), id))) {
            self.start_generation(gate, connections);
        }
        self.search_limit.min(BATCH_SIZE)
    }

    /// Returns how many entries one batch may check for revocation.
    #[inline]
    pub(super) fn get_search_limit(&self) -> usize {
        self.search_limit
    }

    #[cold]
    fn start_generation(&mut self, gate: &Gate, connections: &mut ConnectionStore) {
        assert!(gate.policies.len() < NO_POLICY.into(), "VM {} has {} policies", gate.vm, gate.policies.len());
        if self.generation == u32::MAX {
            connections.clear_generations();
            *self = Self::default();
        }
        self.generation += 1;
        connections.restart_revocation_search();
        let (generation, mut previous) = (self.generation, std::mem::take(&mut self.policies));
        let (mut line_budget, mut prefix_denied_at) = (MAX_SCANNED_LINES, 0);
        for (position, (id, index)) in (0..).zip(&gate.policies) {
            let (mut denied_at, mut removed_at) = (generation, generation);
            if let Some(state) = previous.get(usize::from(position))
                && let Some(deltas) = index.iter_deltas_since(state.index_id)
            {
                (denied_at, removed_at) = (state.denied_at, state.removed_at);
                let mut mark_entries =
                    |rule, positions| self.mark_entries(connections, &rule, positions, &mut line_budget);
                for delta in deltas {
                    let mut denials = delta.added.iter().filter(|rule| rule.action != Action::Allow);
                    if !denials.all(|rule| mark_entries(rule, position..=NO_POLICY)) {
                        denied_at = generation;
                    }
                    let mut removals = delta.removed.iter().filter(|rule| rule.action == Action::Allow);
                    if !removals.all(|rule| mark_entries(rule, position..=position)) {
                        removed_at = generation;
                    }
                }
            }
            prefix_denied_at = denied_at.max(prefix_denied_at);
            let valid_since = prefix_denied_at.max(removed_at);
            let hits = previous.iter_mut().find(|state| state.id == *id).map(|state| std::mem::take(&mut state.hits));
            let (id, index_id, mut hits) = (id.clone(), index.get_id(), hits.unwrap_or_default());
            hits.adopt_index(index);
            self.policies.push(PolicyState { id, index_id, denied_at, removed_at, valid_since, hits });
        }
        let get_cost = |(direction, is_ipv6)| {
            gate.policies.iter().map(|(_, index)| index.get_lookup_cost(direction, is_ipv6)).sum()
        };
        let cost = Direction::ALL
            .into_iter()
            .flat_map(|direction| [(direction, false), (direction, true)])
            .map(get_cost)
            .fold(1, u32::max);
        self.search_limit = ((MAX_BATCH_NANOSECONDS / cost) as usize).clamp(1, MAX_SEARCH_LIMIT);
    }

    /// Marks the entries whose first packet matches `rule` and whose policy has one of `positions`. Returns false if
    /// that would exceed `line_budget`.
    fn mark_entries(
        &self,
        connections: &mut ConnectionStore,
        rule: &Rule,
        positions: RangeInclusive<u8>,
        line_budget: &mut usize,
    ) -> bool {
        let Some(mut candidates) = self.first_packets.find_candidates(rule, line_budget) else { return false };
        candidates.retain(|&mut index| index < connections.get_used_count());
        candidates.iter().for_each(|&index| connections.prefetch_entry(index));
        for index in candidates {
            let entry = connections.get_mut(index);
            let origin = entry.get_origin();
            if positions.contains(&entry.policy_position) && rule.matches(origin, &entry.key.to_header(origin)) {
                entry.policy_position = NO_POLICY;
            }
        }
        true
    }

    #[inline(always)]
    pub(super) fn get_generation(&self) -> u32 {
        self.generation
    }

    /// Whether the entry's verdict stands because no change since its generation can have revoked it. An entry that is
    /// marked or not allowed is current only in its own generation.
    #[inline(always)]
    pub(super) fn is_current(&self, entry: &Entry) -> bool {
        let policy = self.policies.get(usize::from(entry.policy_position));
        entry.generation >= policy.map_or(self.generation, |policy| policy.valid_since)
    }

    /// Records the result of `query`, a resolved search for the first packet of `entry`.
    #[inline(always)]
    pub(super) fn stamp_entry(&mut self, entry_index: u32, entry: &mut Entry, query: &Query<'_>) {
        if entry.generation == 0 {
            self.first_packets.set_row(entry_index, entry);
        }
        let action = query.get_entry_action();
        (entry.action, entry.generation) = (action as u8, self.generation);
        entry.policy_position = if action == Action::Allow { query.policy_position } else { NO_POLICY };
    }

    /// Resolves at most [`BATCH_SIZE`] queries.
    pub(super) fn classify(&self, gate: &Gate, queries: &mut [Query<'_>]) {
        self.classify_family(gate, queries, false, |[source, destination], protocol, ports| {
            Ipv4Key::new(source as u32, destination as u32, protocol, ports[0], ports[1])
        });
        self.classify_family(gate, queries, true, |[source, destination], protocol, ports| {
            Ipv6Key::new(source, destination, protocol, ports[0], ports[1])
        });
    }

    #[inline(always)]
    fn classify_family<K: Key>(
        &self,
        gate: &Gate,
        queries: &mut [Query<'_>],
        is_ipv6: bool,
        create_key: impl Fn([u128; 2], u8, [u16; 2]) -> K,
    ) {
        let mut unresolved = select_bits(queries, |query| query.key.is_ipv6() == is_ipv6);
        if unresolved == 0 {
            return;
        }
        let mut keys = ArrayVec::<K, BATCH_SIZE>::new();
        for &Query { key, direction, .. } in &*queries {
            keys.push(create_key(key.get_addresses(direction), key.get_protocol(), key.get_ports(direction)));
        }
        let egress = select_bits(queries, |query| query.direction == Direction::Egress);
        let has_previous_results = queries.iter().any(|query| query.generation != 0);
        for (position, (state, (_, index))) in (0..).zip(self.policies.iter().zip(&gate.policies)) {
            if unresolved == 0 {
                return;
            }
            // The previous result tells that an earlier policy does not deny, and that the deciding policy allows.
            let mut searched = if has_previous_results { 0 } else { unresolved };
            for query_index in iter_bits(unresolved & !searched) {
                let query = &queries[query_index];
                let is_deciding = position == query.policy_position;
                let is_known = (position <= query.policy_position)
                    & (state.denied_at <= query.generation)
                    & (!is_deciding | (state.removed_at <= query.generation));
                searched |= u64::from(!is_known) << query_index;
                unresolved &= !(u64::from(is_known & is_deciding) << query_index);
            }
            for (direction, selected) in
                [(Direction::Ingress, searched & !egress), (Direction::Egress, searched & egress)]
            {
                if selected == 0 {
                    continue;
                }
                let mut selected_keys = ArrayVec::<_, BATCH_SIZE>::new();
                selected_keys.extend(iter_bits(selected).map(|query_index| keys[query_index]));
                let mut outcomes = [Outcome::default(); BATCH_SIZE];
                index.classify_keys(direction, &selected_keys, &mut outcomes[..selected_keys.len()]);
                for (query_index, &outcome) in iter_bits(selected).zip(&outcomes) {
                    let (query, is_match) = (&mut queries[query_index], outcome != Outcome::default());
                    query.outcome = outcome;
                    query.policy_position = std::hint::select_unpredictable(is_match, position, query.policy_position);
                    unresolved &= !(u64::from(is_match) << query_index);
                }
            }
        }
        iter_bits(unresolved).for_each(|query_index| queries[query_index].policy_position = NO_POLICY);
    }

    #[inline(always)]
    pub(super) fn count_hits(&mut self, gate: &Gate, queries: &[Query<'_>]) {
        for query in queries {
            if let Some(token) = query.outcome.get_token() {
                let position = usize::from(query.policy_position);
                self.policies[position].hits.add_hit(&gate.policies[position].1, token);
            }
        }
    }

    /// Allocates what judging the entries of `connections` needs, so that the first packets after a migration do not.
    pub fn reserve_rows(&mut self, connections: &ConnectionStore) {
        self.first_packets.reserve_rows(connections.get_used_count());
    }

    pub fn copy_hits(&self, policy: &Id) -> Option<RuleHits> {
        self.policies.iter().find(|state| state.id == *policy).map(|state| state.hits.clone())
    }
}
