//! Searches a VM's policies in order, and knows which changes can have revoked a connection since it was judged.
//!
//! An allowed entry records a generation and a policy position. In that generation the policy at that position allowed
//! its first packet, and a search without the `allow` rules of earlier policies reached that position. An earlier
//! `allow` rule may have matched, which gives the same verdict. Only these changes can end that:
//!
//! - adding a matching rule other than `allow`, or removing a matching `pass`, at or before the position;
//! - removing a matching `allow` rule at it.
//!
//! Adding or removing a member of a set counts as adding or removing each rule that names the set, for that member.
//!
//! A small change marks the entries that it matches. Any other change makes every entry of its positions stale. The
//! next packet of a marked or stale entry has the policies searched again.
//!
//! A position in the list of one NIC is skipped for the keys of the others. An entry that only observe mode allows has no
//! policy's position, so every change makes it stale.

use std::cell::Cell;
use std::sync::Arc;

use arrayvec::ArrayVec;
use az::WrappingAs;
use epochwall_classifier::{Ipv4Key, Ipv6Key, Key, Outcome, SetPlan};
use epochwall_policy::{Action, Direction, Id, Tier, VmIdentity};

use super::BATCH_SIZE;
use super::extensions::MAX_SEARCH_COUNT;
use super::first_packets::{FirstPackets, MAX_SCANNED_LINES};
use super::marking::EntryMarker;
use super::revocations::EnforcementHistory;
use super::set_indexing::SetIndexer;
use super::set_versions::SetVersions;
use crate::connections::{ConnectionStore, Entry};
use crate::flow::FlowKey;
use crate::mask::{iter_bits, select_bits};
use crate::rule_hits::{DetachedHits, RuleHits};
use crate::{Gate, Tiers};

/// The policy position of a packet that no rule matches, and of an entry that is not allowed or is marked.
pub(super) const NO_POLICY: u8 = u8::MAX;
/// The policy position of an entry that only observe mode allows.
const OBSERVED: u8 = NO_POLICY - 1;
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
    is_observed: bool,
}

impl<'a> Query<'a> {
    #[inline(always)]
    pub fn new(key: &'a FlowKey, direction: Direction) -> Self {
        Self {
            key,
            direction,
            generation: 0,
            policy_position: NO_POLICY,
            outcome: Outcome::default(),
            is_observed: false,
        }
    }

    /// Returns the result of a rule that denies the packet outside of [`PolicyTracker::classify`].
    pub fn from_denial(key: &'a FlowKey, direction: Direction, policy_position: u8, outcome: Outcome) -> Self {
        Self { policy_position, outcome, ..Self::new(key, direction) }
    }

    #[inline(always)]
    pub fn get_action(&self) -> Option<Action> {
        if self.is_observed { Some(Action::Allow) } else { self.outcome.get_action() }
    }

    /// Whether only observe mode allows the packet. `outcome` is then a tenant's `deny` rule, or no match.
    #[inline(always)]
    pub fn is_observed(&self) -> bool {
        self.is_observed
    }

    /// Whether a `deny` rule matches, also one that observe mode suspends.
    pub fn has_denial(&self) -> bool {
        self.outcome.get_action() == Some(Action::Deny)
    }

    /// Whether the result is a drop that no fleet or operator rule has decided.
    pub fn is_tenant_drop(&self, tiers: Tiers) -> bool {
        self.policy_position == NO_POLICY
            || self.outcome.get_action() == Some(Action::Deny)
                && tiers.get_tier(self.policy_position.into()) == Tier::Tenant
    }

    /// Starts from the entry's result if that was `allow`.
    #[inline(always)]
    pub fn from_entry(key: &'a FlowKey, entry: &Entry) -> Self {
        let (generation, policy_position) =
            if entry.policy_position >= OBSERVED { (0, NO_POLICY) } else { (entry.generation, entry.policy_position) };
        Self { generation, policy_position, ..Self::new(key, entry.get_origin()) }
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

/// The position of a policy and the token of its `pass` rule that a packet matched.
pub(super) type PassHit = (u8, u32);

struct PolicyState {
    id: Id,
    index_id: u64,
    tier: Tier,
    /// See [`Gate::find_list_tag`].
    list_tag: Option<u32>,
    has_pass: bool,
    set_plan: SetPlan,
    /// The last generation in which this policy may have started to deny or to divert packets that it or a later one
    /// allowed, without marking their entries.
    denied_at: u32,
    /// The last generation that may have removed an `allow` rule here without marking its entries.
    removed_at: u32,
    /// An unmarked entry that this policy allowed in this generation or later is still allowed.
    valid_since: u32,
    hits: RuleHits,
}

/// The policies and sets under which a VM's last batch was judged. A generation is a local number for one such list, so
/// every version has its own.
#[derive(Default)]
pub(crate) struct PolicyTracker {
    generation: u32,
    policies: Vec<PolicyState>,
    tiers: Tiers,
    /// It has the mode, and the lists and networks of the NICs.
    identity: Arc<VmIdentity>,
    sets: SetVersions,
    set_indexer: SetIndexer,
    /// The searches of single sets in the current batch.
    set_search_count: Cell<usize>,
    /// Whether the gate has a set for every reference.
    has_all_sets: bool,
    /// Whether a policy [has an extension rule](epochwall_classifier::PolicyIndex::has_extension_rule).
    pub(super) has_extension_rule: bool,
    /// Has a row for every judged entry.
    first_packets: FirstPackets,
    /// The most packets that the policies classify within [`MAX_BATCH_NANOSECONDS`], whatever the packets are.
    search_limit: usize,
    pub(super) enforcement: EnforcementHistory,
    pub detached_hits: DetachedHits,
}

impl PolicyTracker {
    /// Returns a tracker that serves only [`Self::classify`] under `gate`, or `None` if the gate lacks a set.
    pub(super) fn from_gate(gate: &Gate) -> Option<Self> {
        let mut tracker = Self::default();
        for (position, (id, index)) in gate.policies.iter().enumerate() {
            tracker.policies.push(PolicyState {
                id: id.clone(),
                index_id: index.get_id(),
                tier: gate.tiers.get_tier(position),
                list_tag: gate.find_list_tag(position),
                has_pass: index.has_pass(),
                set_plan: index.plan_set_search(&gate.sets, None)?,
                denied_at: 1,
                removed_at: 1,
                valid_since: 1,
                hits: RuleHits::default(),
            });
        }
        Some(tracker)
    }

    /// Starts a new generation if `gate` has other indexes or sets than the last batch had. Returns the longest batch to
    /// filter, or `None` if the gate lacks a set.
    #[inline]
    pub(super) fn adopt_gate(&mut self, gate: &Gate, connections: &mut ConnectionStore, now: u64) -> Option<usize> {
        let adopted = self.policies.iter().map(|state| (state.index_id, &state.id));
        if self.generation == 0
            || (self.tiers, self.sets.bindings_id) != (gate.tiers, gate.sets.get_id())
            || !Arc::ptr_eq(&self.identity, &gate.identity)
            || !adopted.eq(gate.policies.iter().map(|(id, index)| (index.get_id(), id)))
        {
            self.start_generation(gate, connections);
        }
        self.enforcement.record_batch(gate, now);
        if self.set_indexer.poll_index(&gate.sets) {
            self.plan_searches(gate);
        }
        self.has_all_sets.then_some(self.search_limit.min(BATCH_SIZE))
    }

    /// Returns how many times the batch has searched a single set.
    #[inline]
    pub fn finish_batch(&mut self) -> usize {
        let search_count = self.set_search_count.take();
        self.set_indexer.add_searches(search_count);
        search_count
    }

    /// Returns how many entries one batch may check for revocation.
    #[inline]
    pub(super) fn get_search_limit(&self) -> usize {
        self.search_limit
    }

    #[cold]
    fn start_generation(&mut self, gate: &Gate, connections: &mut ConnectionStore) {
        assert!(gate.policies.len() < OBSERVED.into(), "VM {} has {} policies", gate.vm, gate.policies.len());
        if self.generation == u32::MAX {
            connections.clear_generations();
            *self = Self::default();
        }
        self.generation += 1;
        connections.restart_revocation_search();
        let (generation, mut previous) = (self.generation, std::mem::take(&mut self.policies));
        let previous_count = previous.len();
        let changed_sets = self.sets.adopt_bindings(&gate.sets);
        let had_all_sets = std::mem::replace(&mut self.has_all_sets, true);
        let mut marker =
            EntryMarker { first_packets: &self.first_packets, connections, line_budget: MAX_SCANNED_LINES };
        let (mut prefix_denied_at, mut is_pass_changed) = (0, false);
        for (position, (id, index)) in (0..).zip(&gate.policies) {
            let (state, tier) = (previous.get(usize::from(position)), gate.tiers.get_tier(position.into()));
            let (mut denied_at, mut removed_at) = (generation, generation);
            let list_tag = gate.find_list_tag(position.into());
            if let Some(state) = state.filter(|state| had_all_sets && state.tier == tier && state.list_tag == list_tag)
            {
                let unmarked = marker.mark_changes(position, index, state.index_id, &changed_sets);
                denied_at = if unmarked.has_denial || is_pass_changed { generation } else { state.denied_at };
                removed_at = if unmarked.has_removal { generation } else { state.removed_at };
            }
            // A packet that no longer passes reaches policies that were not searched for it.
            is_pass_changed |= denied_at == generation && state.is_some_and(|state| state.has_pass);
            prefix_denied_at = denied_at.max(prefix_denied_at);
            self.policies.push(PolicyState {
                id: id.clone(),
                index_id: index.get_id(),
                tier,
                list_tag,
                has_pass: index.has_pass(),
                set_plan: SetPlan::default(),
                denied_at,
                removed_at,
                valid_since: prefix_denied_at.max(removed_at),
                hits: RuleHits::default(),
            });
        }
        for (state, (_, index)) in self.policies.iter_mut().zip(&gate.policies) {
            if let Some(position) = previous.iter().position(|other| other.id == state.id) {
                state.hits = previous.remove(position).hits;
            }
            state.hits.adopt_index(index);
        }
        let has_detachment = !previous.is_empty();
        previous.into_iter().for_each(|state| self.detached_hits.add_policy(state.id, state.hits));
        if has_detachment && self.detached_hits.is_full() || self.policies.iter().any(|state| state.hits.is_full()) {
            self.clear_hits();
            self.detached_hits.record_restart();
        }
        self.tiers = gate.tiers;
        let was_observed = std::mem::replace(&mut self.identity, gate.identity.clone()).is_observed();
        self.has_extension_rule = gate.policies.iter().any(|(_, index)| index.has_extension_rule());
        self.plan_searches(gate);
        let is_unchanged =
            |position| self.policies.get(position).is_some_and(|state: &PolicyState| state.valid_since < generation);
        if !self.has_all_sets {
            connections.suspend_slots();
        } else if was_observed || !(0..previous_count).all(is_unchanged) {
            connections.require_review();
        }
    }

    #[cold]
    fn plan_searches(&mut self, gate: &Gate) {
        for (state, (_, index)) in self.policies.iter_mut().zip(&gate.policies) {
            let set_plan = index.plan_set_search(&gate.sets, self.set_indexer.index.as_ref());
            self.has_all_sets &= set_plan.is_some();
            state.set_plan = set_plan.unwrap_or_default();
        }
        self.set_indexer
            .set_coverage(&gate.sets, self.policies.iter().any(|state| state.set_plan.has_unindexed_sets()));
        let get_cost = |(direction, is_ipv6)| {
            let sum_costs = |states: &[PolicyState], start: usize| -> u32 {
                let policies = states.iter().zip(&gate.policies[start..]);
                policies
                    .map(|(state, (_, index))| index.get_lookup_cost_with_plan(direction, is_ipv6, &state.set_plan))
                    .sum()
            };
            // A packet meets the policies of all NICs, and the list of one.
            let (mut start, mut costs) = (0, [0; 2]);
            for list in self.policies.chunk_by(|left, right| left.list_tag == right.list_tag) {
                let cost = &mut costs[usize::from(list[0].list_tag.is_some())];
                *cost = sum_costs(list, start).max(*cost);
                start += list.len();
            }
            costs[0] + costs[1]
        };
        let cost = Direction::ALL
            .into_iter()
            .flat_map(|direction| [(direction, false), (direction, true)])
            .map(get_cost)
            .fold(1, u32::max);
        let cost = if self.has_extension_rule { cost.saturating_mul(MAX_SEARCH_COUNT) } else { cost };
        self.search_limit = ((MAX_BATCH_NANOSECONDS / cost) as usize).clamp(1, MAX_SEARCH_LIMIT);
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

    /// Whether the entry is allowed, and stays so until a change marks it or makes its position stale.
    #[inline]
    pub(super) fn is_allowed_until_marked(&self, entry: &Entry) -> bool {
        entry.policy_position != NO_POLICY && entry.has_action(Action::Allow) && self.is_current(entry)
    }

    /// Records the result of `query`, a resolved search for the first packet of `entry`.
    #[inline(always)]
    pub(super) fn stamp_entry(&mut self, entry_index: u32, entry: &mut Entry, query: &Query<'_>) {
        if entry.generation == 0 {
            self.first_packets.set_row(entry_index, entry);
        }
        let action = query.get_entry_action();
        entry.action = action as u8;
        entry.generation = self.generation;
        entry.policy_position = match action {
            _ if query.is_observed => OBSERVED,
            Action::Allow => query.policy_position,
            _ => NO_POLICY,
        };
    }

    /// Makes a stamped entry current only in this generation, with `action`.
    pub(super) fn override_entry(entry: &mut Entry, action: Action) {
        (entry.action, entry.policy_position) = (action as u8, NO_POLICY);
    }

    /// Resolves at most [`BATCH_SIZE`] queries under the adopted gate. No result is `pass`.
    pub(super) fn classify(&self, gate: &Gate, queries: &mut [Query<'_>]) -> Vec<PassHit> {
        let mut passes = Vec::new();
        self.classify_family(gate, queries, &mut passes, false, |[source, destination], protocol, ports| {
            Ipv4Key::new(source.wrapping_as::<u32>(), destination.wrapping_as::<u32>(), protocol, ports[0], ports[1])
        });
        self.classify_family(gate, queries, &mut passes, true, |[source, destination], protocol, ports| {
            Ipv6Key::new(source, destination, protocol, ports[0], ports[1])
        });
        if gate.identity.is_observed() {
            queries.iter_mut().for_each(|query| query.is_observed = query.is_tenant_drop(gate.tiers));
        }
        passes
    }

    #[inline(always)]
    fn classify_family<K: Key>(
        &self,
        gate: &Gate,
        queries: &mut [Query<'_>],
        passes: &mut Vec<PassHit>,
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
        // These queries skip the rest of `passed_tier`.
        let (mut passed, mut passed_tier) = (0, Tier::Fleet);
        for (position, (state, (_, index))) in (0..).zip(self.policies.iter().zip(&gate.policies)) {
            if state.tier != passed_tier {
                unresolved |= std::mem::take(&mut passed);
            }
            if unresolved | passed == 0 {
                return;
            }
            // The previous result tells that an earlier policy does not deny, and that the deciding policy allows.
            // It does not tell whether a policy passes.
            let select_nic = |tag| select_bits(queries, |query| query.key.get_nic_tag() == tag);
            let applicable = unresolved & state.list_tag.map_or(u64::MAX, select_nic);
            let mut searched = if has_previous_results && !state.has_pass { 0 } else { applicable };
            for query_index in iter_bits(applicable & !searched) {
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
                let (sets, outcomes) = (state.set_plan.bind_sets(&gate.sets), &mut outcomes[..selected_keys.len()]);
                let search_count = index.classify_keys_with_sets(direction, sets, &selected_keys, outcomes);
                self.set_search_count.update(|total| total + search_count);
                if state.has_pass {
                    for (query_index, outcome) in iter_bits(selected).zip(&mut *outcomes) {
                        if outcome.get_action() == Some(Action::Pass) {
                            passes.extend(std::mem::take(outcome).get_token().map(|token| (position, token)));
                            passed |= 1 << query_index;
                        }
                    }
                    unresolved &= !passed;
                    passed_tier = state.tier;
                }
                for (query_index, &outcome) in iter_bits(selected).zip(&*outcomes) {
                    let (query, is_match) = (&mut queries[query_index], outcome != Outcome::default());
                    query.outcome = outcome;
                    query.policy_position = std::hint::select_unpredictable(is_match, position, query.policy_position);
                    unresolved &= !(u64::from(is_match) << query_index);
                }
            }
        }
        iter_bits(unresolved | passed).for_each(|query_index| queries[query_index].policy_position = NO_POLICY);
    }

    /// Whether the policy at `position` is in a list of the NIC of `key`.
    pub(super) fn is_applicable(&self, position: usize, key: &FlowKey) -> bool {
        self.policies[position].list_tag.is_none_or(|tag| tag == key.get_nic_tag())
    }

    /// Returns the best rule of the policy at `position` for `key`.
    pub(super) fn search_policy(&self, gate: &Gate, position: usize, direction: Direction, key: impl Key) -> Outcome {
        let (sets, mut outcomes) = (self.policies[position].set_plan.bind_sets(&gate.sets), [Outcome::default()]);
        gate.policies[position].1.classify_keys_with_sets(direction, sets, &[key], &mut outcomes);
        outcomes[0]
    }

    #[inline(always)]
    pub(super) fn prefetch_hit_count(&self, query: &Query<'_>) {
        if let Some(token) = query.outcome.get_token() {
            self.policies[usize::from(query.policy_position)].hits.prefetch_count(token);
        }
    }

    #[inline(always)]
    pub(super) fn count_hits(&mut self, gate: &Gate, queries: &[Query<'_>], passes: &[PassHit]) {
        for query in queries {
            if let Some(token) = query.outcome.get_token() {
                self.add_hit(gate, query.policy_position.into(), token);
            }
        }
        passes.iter().for_each(|&(position, token)| self.add_hit(gate, position.into(), token));
    }

    #[inline(always)]
    fn add_hit(&mut self, gate: &Gate, position: usize, token: u32) {
        self.policies[position].hits.add_hit(&gate.policies[position].1, token);
    }

    /// Allocates what judging the entries of `connections` needs, so that the first packets after a migration do not.
    pub fn reserve_rows(&mut self, connections: &ConnectionStore) {
        self.first_packets.reserve_rows(connections.get_used_count());
    }

    pub fn clear_hits(&mut self) {
        self.policies.iter_mut().for_each(|state| state.hits = RuleHits::default());
        self.detached_hits.clear_hits();
    }

    pub fn copy_hits(&self, policy: &Id) -> Option<RuleHits> {
        let attached_hits = self.policies.iter().filter(|state| state.id == *policy).map(|state| state.hits.clone());
        attached_hits.chain(self.detached_hits.copy_hits(policy)).reduce(RuleHits::merge)
    }
}
