//! Searches a VM's policies in order, and knows which of them changed since a connection was judged.

use arrayvec::ArrayVec;
use epochwall_classifier::{Ipv4Key, Ipv6Key, Key, Lookup, Outcome, classify_batch};
use epochwall_policy::{Action, Direction, Id};

use super::BATCH_SIZE;
use super::recent_changes::RecentChanges;
use crate::Gate;
use crate::connections::{ConnectionStore, Entry};
use crate::flow::FlowKey;
use crate::mask::{iter_bits, select_bits};
use crate::rule_hits::RuleHits;

/// The policy position of a packet that no rule matches.
const NO_POLICY: u8 = u8::MAX;
/// Every rule change on the host waits for the batches in progress, so a VM with expensive policies gets shorter ones.
const MAX_BATCH_NANOSECONDS: u32 = 80_000;

/// One packet to classify: first with its previous result, if any, and after the search with its current result.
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

    #[inline(always)]
    pub fn is_unmatched(&self) -> bool {
        self.policy_position == NO_POLICY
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
    /// The generation that put the index at this position.
    changed_at: u32,
    /// The last generation whose change to this position is not in `PolicyTracker::recent_changes`.
    replaced_at: u32,
    /// The latest `changed_at` and `replaced_at` of this policy and those before it.
    prefix_changed_at: u32,
    prefix_replaced_at: u32,
    hits: RuleHits,
}

/// The policy list under which a VM's last batch was judged. A generation is a local number for one such list, so
/// every rule version has its own.
#[derive(Default)]
pub(crate) struct PolicyTracker {
    generation: u32,
    /// The last generation that replaced any policy or changed their number.
    replaced_at: u32,
    policies: Vec<PolicyState>,
    recent_changes: RecentChanges,
    /// The most packets that the policies classify within [`MAX_BATCH_NANOSECONDS`], whatever the packets are.
    batch_limit: usize,
}

impl PolicyTracker {
    /// Starts a new generation if `gate` has other indexes than the last batch had. Returns the longest batch to filter.
    #[inline]
    pub(super) fn adopt_gate(&mut self, gate: &Gate, connections: &mut ConnectionStore) -> usize {
        let adopted = self.policies.iter().map(|state| (state.index_id, &state.id));
        if self.generation == 0 || !adopted.eq(gate.policies.iter().map(|(id, index)| (index.get_id(), id))) {
            self.start_generation(gate, connections);
        }
        self.batch_limit
    }

    #[cold]
    fn start_generation(&mut self, gate: &Gate, connections: &mut ConnectionStore) {
        assert!(gate.policies.len() < NO_POLICY.into(), "VM {} has {} policies", gate.vm, gate.policies.len());
        if self.generation == u32::MAX {
            connections.clear_generations();
            *self = Self::default();
        }
        self.generation += 1;
        let (generation, mut previous) = (self.generation, std::mem::take(&mut self.policies));
        let (mut prefix_changed_at, mut prefix_replaced_at) = (0, 0);
        for (position, (id, index)) in gate.policies.iter().enumerate() {
            let (mut changed_at, mut replaced_at) = (generation, generation);
            if let Some(state) = previous.get(position) {
                if state.index_id == index.get_id() {
                    (changed_at, replaced_at) = (state.changed_at, state.replaced_at);
                } else if let Some(rules) = index.list_changes_since(state.index_id) {
                    rules.iter().for_each(|rule| self.recent_changes.add_rule(rule, generation));
                    replaced_at = state.replaced_at;
                }
            }
            (prefix_changed_at, prefix_replaced_at) =
                (prefix_changed_at.max(changed_at), prefix_replaced_at.max(replaced_at));
            let hits = previous.iter_mut().find(|state| state.id == *id).map(|state| std::mem::take(&mut state.hits));
            let (id, index_id, mut hits) = (id.clone(), index.get_id(), hits.unwrap_or_default());
            hits.adopt_index(index);
            self.policies.push(PolicyState {
                id,
                index_id,
                changed_at,
                replaced_at,
                prefix_changed_at,
                prefix_replaced_at,
                hits,
            });
        }
        let get_cost = |(direction, is_ipv6)| {
            gate.policies.iter().map(|(_, index)| index.get_lookup_cost(direction, is_ipv6)).sum()
        };
        let cost = Direction::ALL
            .into_iter()
            .flat_map(|direction| [(direction, false), (direction, true)])
            .map(get_cost)
            .fold(1, u32::max);
        self.batch_limit = (MAX_BATCH_NANOSECONDS / cost).max(1) as usize;
        let is_resized = generation == 1 || previous.len() != self.policies.len();
        self.replaced_at = if is_resized { generation } else { self.replaced_at.max(prefix_replaced_at) };
    }

    #[inline(always)]
    pub(super) fn get_generation(&self) -> u32 {
        self.generation
    }

    /// Whether the entry's verdict stands because neither its deciding policy nor an earlier one has changed.
    #[inline(always)]
    pub(super) fn is_current(&self, entry: &Entry) -> bool {
        let policy = self.policies.get(usize::from(entry.policy_position));
        entry.generation >= policy.map_or(self.generation, |policy| policy.prefix_changed_at)
    }

    /// Whether the entry's verdict stands because no rule that has changed can match its first packet.
    #[inline(always)]
    pub(super) fn is_unaffected(&self, entry: &Entry) -> bool {
        let policy = self.policies.get(usize::from(entry.policy_position));
        entry.generation >= policy.map_or(self.replaced_at, |policy| policy.prefix_replaced_at)
            && !self.recent_changes.may_match(&entry.key, entry.get_origin(), entry.generation)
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
        let has_previous_results = queries.iter().any(|query| query.generation != 0);
        for (position, (state, (_, index))) in (0..).zip(self.policies.iter().zip(&gate.policies)) {
            if unresolved == 0 {
                return;
            }
            // An unchanged policy gives the same result again: no match before the deciding policy, a match in it.
            let mut searched = if has_previous_results { 0 } else { unresolved };
            for query_index in iter_bits(unresolved & !searched) {
                let query = &queries[query_index];
                let is_unchanged = state.changed_at <= query.generation;
                searched |= u64::from(!is_unchanged | (position > query.policy_position)) << query_index;
                unresolved &= !(u64::from(is_unchanged & (position == query.policy_position)) << query_index);
            }
            if searched == 0 {
                continue;
            }
            let mut lookups = ArrayVec::<_, BATCH_SIZE>::new();
            for query_index in iter_bits(searched) {
                lookups.push(Lookup { index, direction: queries[query_index].direction, key: keys[query_index] });
            }
            let mut outcomes = [Outcome::default(); BATCH_SIZE];
            classify_batch(&lookups, &mut outcomes[..lookups.len()]);
            for (query_index, &outcome) in iter_bits(searched).zip(&outcomes) {
                let (query, is_match) = (&mut queries[query_index], outcome != Outcome::default());
                query.outcome = outcome;
                query.policy_position = std::hint::select_unpredictable(is_match, position, query.policy_position);
                unresolved &= !(u64::from(is_match) << query_index);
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

    pub fn copy_hits(&self, policy: &Id) -> Option<RuleHits> {
        self.policies.iter().find(|state| state.id == *policy).map(|state| state.hits.clone())
    }
}
