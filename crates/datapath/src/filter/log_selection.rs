//! Decides which verdicts are logged, and under which rule.

use arrayvec::ArrayVec;
use az::WrappingAs;
use epochwall_classifier::{Ipv4Key, Ipv6Key, Key, Outcome, PolicyIndex, SetPlan};
use epochwall_flow_log::{FlowEvent, FlowRecord, FlowVerdict, RuleName};
use epochwall_policy::{Direction, Id};

use super::BATCH_SIZE;
use super::policies::Query;
use crate::flow::FlowKey;
use crate::mask::{iter_bits, select_bits};
use crate::{DropReason, Gate};

/// Whether any verdict under `gate` can be logged.
#[inline]
pub(crate) fn has_logging(gate: &Gate) -> bool {
    gate.identity.logs_drops()
        || gate.identity.is_observed()
        || gate.policies.iter().any(|(_, index)| index.get_logged_rules().is_some())
}

/// False for most of the resolved queries that [`LogSelector::select_verdicts`] would skip.
#[inline(always)]
pub(super) fn may_be_logged(gate: &Gate, query: &Query<'_>) -> bool {
    let policy = gate.policies.get(usize::from(query.policy_position));
    query.is_observed() || policy.map_or(gate.identity.logs_drops(), |(_, index)| index.get_logged_rules().is_some())
}

/// The `reason` of an `allow` record whose direction an adoption has guessed.
const UNKNOWN_OPENER: &str = "unknown_opener";

/// A verdict that is logged. Equal values need only one record.
#[derive(Clone, Copy, Hash)]
pub(super) struct LoggedVerdict<'a> {
    key: &'a FlowKey,
    direction: Direction,
    verdict: FlowVerdict,
    drop_reason: Option<DropReason>,
    /// The policy, and the fingerprint of its rule.
    rule: Option<(&'a Id, u64)>,
    /// `None` unless the rule has `log`.
    rule_id: Option<&'a Id>,
    has_assumed_origin: bool,
}

impl LoggedVerdict<'_> {
    /// `query` and `gate` are those of [`LogSelector::select_verdicts`]. The record has no time yet.
    pub fn to_record(self, gate: &Gate, query: &Query<'_>, event: FlowEvent, nic: Option<Id>) -> FlowRecord {
        let position = usize::from(query.policy_position);
        let name_rule =
            |(_, fingerprint)| self.rule_id.cloned().map_or(RuleName::Fingerprint(fingerprint), RuleName::Id);
        FlowRecord {
            unix_time_ms: 0,
            event,
            tenant: gate.tenant.clone(),
            vm: gate.vm.clone(),
            nic,
            direction: self.direction,
            header: self.key.to_header(self.direction),
            verdict: self.verdict,
            reason: self.drop_reason.map(DropReason::as_str).or(self.has_assumed_origin.then_some(UNKNOWN_OPENER)),
            policy: self.rule.map(|(policy, _)| (gate.tiers.get_tier(position), policy.clone())),
            rule: self.rule.map(name_rule),
            version: gate.version,
            epoch: gate.epoch,
        }
    }
}

/// Searches the logged rules of one gate's policies.
#[derive(Default)]
pub(super) struct LogSelector {
    /// The position of each policy that has logged rules, and the plan of their index.
    plans: Vec<(u8, SetPlan)>,
}

impl LogSelector {
    /// `gate` has all of its sets.
    pub fn new(gate: &Gate) -> Self {
        let plan_search = |(position, (_, index)): (u8, &(Id, std::sync::Arc<PolicyIndex>))| {
            Some((position, index.get_logged_rules()?.get_index().plan_set_search(&gate.sets, None)?))
        };
        Self { plans: (0..).zip(&gate.policies).filter_map(plan_search).collect() }
    }

    /// Calls `visit` with the index of each of the resolved `queries` that is logged. `get_drop_reason` returns for such
    /// an index why the filter drops the flow, if it does. The queries in the mask `assumed` are of an assumed origin.
    #[inline]
    pub fn select_verdicts<'a>(
        &self,
        gate: &'a Gate,
        queries: &[Query<'a>],
        assumed: u64,
        get_drop_reason: impl Fn(usize) -> Option<DropReason>,
        mut visit: impl FnMut(usize, LoggedVerdict<'a>),
    ) {
        let mut logged_rules = [None; BATCH_SIZE];
        for (position, plan) in &self.plans {
            let search = RuleSearch { gate, position: *position, plan, queries };
            search.find_rules(false, &mut logged_rules, |[source, destination], protocol, ports| {
                Ipv4Key::new(source.wrapping_as(), destination.wrapping_as(), protocol, ports[0], ports[1])
            });
            search.find_rules(true, &mut logged_rules, |[source, destination], protocol, ports| {
                Ipv6Key::new(source, destination, protocol, ports[0], ports[1])
            });
        }
        for (index, (query, logged_rule)) in queries.iter().zip(logged_rules).enumerate() {
            let is_unmatched = query.outcome == Outcome::default();
            let has_assumed_origin =
                assumed >> index & 1 == 1 && !query.is_observed() && get_drop_reason(index).is_none();
            let is_always_logged = query.is_observed() || has_assumed_origin;
            if !(logged_rule.is_some() || is_unmatched && gate.identity.logs_drops() || is_always_logged) {
                continue;
            }
            let (verdict, drop_reason) = match get_drop_reason(index) {
                reason @ Some(_) => (FlowVerdict::Drop, reason),
                None if !query.is_observed() => (FlowVerdict::Allow, None),
                None if is_unmatched => (FlowVerdict::WouldDrop, Some(DropReason::NoMatchingRule)),
                None => (FlowVerdict::WouldDrop, Some(DropReason::DeniedByRule)),
            };
            let rule = query.get_rule(gate).map(|(policy, fingerprint)| (policy, logged_rule.unwrap_or(fingerprint)));
            let rule_id = rule.and_then(|(_, fingerprint)| {
                gate.policies[usize::from(query.policy_position)].1.get_logged_rules()?.find_id(fingerprint)
            });
            let (key, direction) = (query.key, query.direction);
            visit(index, LoggedVerdict { key, direction, verdict, drop_reason, rule, rule_id, has_assumed_origin });
        }
    }
}

/// A search of the logged rules of the policy at `position`.
struct RuleSearch<'a, 'q> {
    gate: &'a Gate,
    position: u8,
    plan: &'a SetPlan,
    queries: &'a [Query<'q>],
}

impl RuleSearch<'_, '_> {
    /// For each query of one family that the policy has decided, writes the fingerprint of a logged rule that matches with
    /// the same priority and action.
    fn find_rules<K: Key>(
        &self,
        is_ipv6: bool,
        fingerprints: &mut [Option<u64>],
        create_key: impl Fn([u128; 2], u8, [u16; 2]) -> K,
    ) {
        let Self { gate, position, plan, queries } = *self;
        let Some(index) = gate.policies[usize::from(position)].1.get_logged_rules().map(|rules| rules.get_index())
        else {
            return;
        };
        for direction in Direction::ALL {
            let selected = select_bits(queries, |query| {
                (query.policy_position, query.direction, query.key.is_ipv6()) == (position, direction, is_ipv6)
            });
            if selected == 0 {
                continue;
            }
            let keys: ArrayVec<_, BATCH_SIZE> = iter_bits(selected)
                .map(|query_index| queries[query_index].key)
                .map(|key| create_key(key.get_addresses(direction), key.get_protocol(), key.get_ports(direction)))
                .collect();
            let outcomes = &mut [Outcome::default(); BATCH_SIZE][..keys.len()];
            index.classify_keys_with_sets(direction, plan.bind_sets(&gate.sets), &keys, outcomes);
            let get_precedence = |outcome: Outcome| (outcome.get_priority(), outcome.get_action());
            for (query_index, &outcome) in iter_bits(selected).zip(&*outcomes) {
                if get_precedence(outcome) == get_precedence(queries[query_index].outcome) {
                    fingerprints[query_index] = outcome.get_token().and_then(|token| index.get_fingerprint(token));
                }
            }
        }
    }
}
