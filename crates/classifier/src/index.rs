//! The index of one version of one policy.

use std::net::IpAddr;
use std::sync::Arc;

use epochwall_address_set::Lineage;
use epochwall_policy::{
    Action, Direction, PacketHeader, PortBitmap, Reference, ReferenceTable, Rule, RuleDelta, RuleFields, RuleSet,
    protocol,
};
use fearless_simd::{Level, dispatch};

use crate::build::build_part;
use crate::entry::Entry;
use crate::key::{Ipv4Key, Ipv6Key, Key};
use crate::outcome::{Outcome, TOKEN_EGRESS, TOKEN_IPV6, TOKEN_SET_RULE, decode_position};
use crate::part::Part;
use crate::set_rules::{ReferenceUse, SetRules, get_rule_fields};
use crate::{LoggedRules, SetBindings, SetIndex, SetPlan};

/// The parts of one address family, indexed by [`Direction`]. A part without rules is absent.
pub(crate) type PartPair<const W: usize> = [Option<Arc<Part<W>>>; 2];

/// An immutable index of a policy's rules, for both directions and address families. The default has no rules.
#[derive(Clone, Default)]
pub struct PolicyIndex {
    pub(crate) ipv4: PartPair<2>,
    pub(crate) ipv6: PartPair<8>,
    pub(crate) set_rules: SetRules,
    pass_count: usize,
    stateless_count: usize,
    extension_rule_count: usize,
    allowed_ports: PortBitmap,
    lineage: Lineage<RuleDelta>,
    logged_rules: Option<Arc<LoggedRules>>,
}

/// The entries of a rule set, indexed by [`Direction`]. A rule without addresses is in both families.
#[derive(Default)]
struct SplitRules {
    ipv4: [Vec<Entry<2>>; 2],
    ipv6: [Vec<Entry<8>>; 2],
    set_rules: [Vec<RuleFields>; 2],
    pass_count: usize,
    stateless_count: usize,
    extension_rule_count: usize,
    allowed_ports: PortBitmap,
}

impl SplitRules {
    fn new(rules: &RuleSet) -> Self {
        let mut split = Self::default();
        // The selected instruction set has single instructions for variable shifts and bit counts.
        dispatch!(Level::new(), _ => rules.visit_fields(#[inline(always)] |rule| {
            split.pass_count += usize::from(rule.action == Action::Pass);
            split.stateless_count += usize::from(rule.action == Action::AllowStateless);
            split.allowed_ports.add_allow_rule(rule);
            if rule.protocol.is_some_and(protocol::is_ipv6_extension) {
                std::hint::cold_path();
                let is_restricting = matches!(rule.action, Action::Deny | Action::Pass);
                split.extension_rule_count += usize::from(is_restricting && rule.is_ipv6 != Some(false));
            }
            if rule.has_reference() {
                std::hint::cold_path();
                return split.set_rules[rule.direction as usize].push(*rule);
            }
            if let Some(entry) = Entry::from_rule(rule) {
                split.ipv4[rule.direction as usize].push(entry);
            }
            if let Some(entry) = Entry::from_rule(rule) {
                split.ipv6[rule.direction as usize].push(entry);
            }
        }));
        split
    }
}

impl PolicyIndex {
    pub fn build(rules: &RuleSet) -> Self {
        Self { logged_rules: LoggedRules::build(rules), ..Self::build_matcher(rules) }
    }

    /// Ignores the field `log`, as does [`Self::patch_matcher`].
    pub(crate) fn build_matcher(rules: &RuleSet) -> Self {
        let split = SplitRules::new(rules);
        Self {
            ipv4: split.ipv4.map(|entries| build_part(entries).map(Arc::new)),
            ipv6: split.ipv6.map(|entries| build_part(entries).map(Arc::new)),
            set_rules: SetRules::build(rules.get_references().clone(), split.set_rules),
            pass_count: split.pass_count,
            stateless_count: split.stateless_count,
            extension_rule_count: split.extension_rule_count,
            allowed_ports: split.allowed_ports,
            lineage: Lineage::start(),
            logged_rules: None,
        }
    }

    /// Returns the index of the rules after `delta`. It shares most of its memory with `self`.
    ///
    /// Returns `None` if the caller must use [`Self::build`]: `delta` is not [patchable](RuleDelta::is_patchable), or it
    /// removes a rule that `self` lacks. No sequence of earlier deltas makes it fail.
    pub fn apply_delta(&self, delta: &RuleDelta) -> Option<Self> {
        delta.is_patchable().then(|| self.apply_large_delta(delta))?
    }

    /// [`Self::apply_delta`] for a delta of any size. It may take as long as a build.
    pub fn apply_large_delta(&self, delta: &RuleDelta) -> Option<Self> {
        let mut index = self.patch_matcher(delta)?;
        index.logged_rules = LoggedRules::apply_delta(self.logged_rules.as_ref(), delta)?;
        Some(index)
    }

    pub(crate) fn patch_matcher(&self, delta: &RuleDelta) -> Option<Self> {
        let (removed, added) = (SplitRules::new(&delta.removed), SplitRules::new(&delta.added));
        Some(Self {
            ipv4: patch_parts(&self.ipv4, &removed.ipv4, &added.ipv4)?,
            ipv6: patch_parts(&self.ipv6, &removed.ipv6, &added.ipv6)?,
            set_rules: self.set_rules.apply_delta(delta)?,
            pass_count: (self.pass_count + added.pass_count).checked_sub(removed.pass_count)?,
            stateless_count: (self.stateless_count + added.stateless_count).checked_sub(removed.stateless_count)?,
            extension_rule_count: (self.extension_rule_count + added.extension_rule_count)
                .checked_sub(removed.extension_rule_count)?,
            allowed_ports: self.allowed_ports.merge_bitmap(&added.allowed_ports),
            lineage: self.lineage.append(delta, delta.removed.len() + delta.added.len()),
            logged_rules: None,
        })
    }

    /// Returns a number that only this index and its clones have in this process.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.lineage.get_id()
    }

    /// Returns the deltas from the index with `id` to `self`, oldest first, if they are few and small.
    pub fn iter_deltas_since(&self, id: u64) -> Option<impl Iterator<Item = &RuleDelta>> {
        self.lineage.iter_deltas_since(id)
    }

    /// Returns the references that [`Self::classify_keys_with_sets`] needs sets for.
    pub fn get_references(&self) -> &ReferenceTable {
        &self.set_rules.references
    }

    /// Returns the distinct uses of `reference`; none if no rule has it.
    pub fn iter_reference_uses(&self, reference: &Reference) -> impl Iterator<Item = ReferenceUse> {
        self.set_rules.iter_uses(reference)
    }

    /// Returns `None` if no rule has `log`.
    #[inline]
    pub fn get_logged_rules(&self) -> Option<&LoggedRules> {
        self.logged_rules.as_deref()
    }

    /// Whether a rule has the action `pass`.
    pub fn has_pass(&self) -> bool {
        self.pass_count > 0
    }

    /// Whether a rule has the action `allow-stateless`.
    pub fn has_stateless_rule(&self) -> bool {
        self.stateless_count > 0
    }

    /// Returns the ports of the `allow` rules, and of those that were removed since the last build.
    pub fn get_allowed_ports(&self) -> &PortBitmap {
        &self.allowed_ports
    }

    /// Whether a `deny` or `pass` rule names an IPv6 extension header, and is not limited to IPv4.
    pub fn has_extension_rule(&self) -> bool {
        self.extension_rule_count > 0
    }

    /// Whether a full build would be notably faster or smaller. The index is correct either way.
    pub fn needs_rebuild(&self) -> bool {
        self.ipv4.iter().flatten().any(|part| part.needs_rebuild)
            || self.ipv6.iter().flatten().any(|part| part.needs_rebuild)
            || self.get_logged_rules().is_some_and(|rules| rules.index.needs_rebuild())
    }

    /// Includes the memory that is shared with other versions.
    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.set_rules.get_size_bytes()
            + self.get_logged_rules().map_or(0, LoggedRules::get_size_bytes)
            + self.ipv4.iter().flatten().map(|part| part.get_size_bytes()).sum::<usize>()
            + self.ipv6.iter().flatten().map(|part| part.get_size_bytes()).sum::<usize>()
    }

    /// Estimates the nanoseconds of the slowest possible lookup in a full batch. Returns 0 if no rule can match.
    #[inline]
    pub fn get_lookup_cost(&self, direction: Direction, is_ipv6: bool) -> u32 {
        self.get_lookup_cost_with_plan(direction, is_ipv6, &SetPlan::default())
    }

    /// [`Self::get_lookup_cost`] with the [`SetIndex`] of `plan`, if it has one.
    #[inline]
    pub fn get_lookup_cost_with_plan(&self, direction: Direction, is_ipv6: bool, plan: &SetPlan) -> u32 {
        let cost = if is_ipv6 {
            self.ipv6[direction as usize].as_ref().map(|part| part.lookup_cost)
        } else {
            self.ipv4[direction as usize].as_ref().map(|part| part.lookup_cost)
        };
        let log_cost = self.get_logged_rules().map_or(0, |rules| rules.index.get_lookup_cost(direction, is_ipv6));
        cost.unwrap_or(0) + log_cost + self.set_rules.get_lookup_cost(direction, is_ipv6, plan)
    }

    /// Returns `None` if `bindings` lack one of [`Self::get_references`]. The sets that `set_index` lacks are searched one by one.
    pub fn plan_set_search(&self, bindings: &SetBindings, set_index: Option<&Arc<SetIndex>>) -> Option<SetPlan> {
        SetPlan::new(&self.set_rules, bindings, set_index)
    }

    /// Classifies one packet; [`Self::classify_keys`] is several times faster per packet. A header whose addresses are of
    /// different families matches nothing, and every reference is empty.
    pub fn classify(&self, direction: Direction, header: &PacketHeader) -> Outcome {
        let PacketHeader { protocol, source_port, destination_port, .. } = *header;
        match (header.source, header.destination) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => self.classify_key(
                direction,
                Ipv4Key::new(source.into(), destination.into(), protocol, source_port, destination_port),
            ),
            (IpAddr::V6(source), IpAddr::V6(destination)) => self.classify_key(
                direction,
                Ipv6Key::new(source.into(), destination.into(), protocol, source_port, destination_port),
            ),
            _ => Outcome::NO_MATCH,
        }
    }

    fn classify_key<K: Key>(&self, direction: Direction, key: K) -> Outcome {
        let mut outcomes = [Outcome::NO_MATCH];
        self.classify_keys(direction, &[key], &mut outcomes);
        outcomes[0]
    }

    /// Returns the fingerprint of the rule behind a token from a lookup in `self`, in a few nanoseconds.
    ///
    /// When several matching rules have the best priority and action, a token may name any of them.
    pub fn get_fingerprint(&self, token: u32) -> Option<u64> {
        self.compute_token_fingerprint(token, 0)
    }

    /// As [`Self::get_fingerprint`], for [`iter_match_fingerprints`].
    pub fn get_match_fingerprint(&self, token: u32) -> Option<u64> {
        self.compute_token_fingerprint(token, crate::entry::PRIORITY_MASK)
    }

    fn compute_token_fingerprint(&self, token: u32, ignored_bits: u64) -> Option<u64> {
        let direction = if token & TOKEN_EGRESS == 0 { Direction::Ingress } else { Direction::Egress };
        let is_ipv6 = token & TOKEN_IPV6 != 0;
        if token & TOKEN_SET_RULE != 0 {
            let (rule, references) = self.set_rules.get_rule(direction, decode_position(token).0)?;
            return compute_fingerprints(rule, references, ignored_bits)[usize::from(is_ipv6)];
        }
        Some(if is_ipv6 {
            self.ipv6[direction as usize].as_ref()?.get_entry(token)?.compute_fingerprint(
                direction,
                [None; 2],
                ignored_bits,
            )
        } else {
            self.ipv4[direction as usize].as_ref()?.get_entry(token)?.compute_fingerprint(
                direction,
                [None; 2],
                ignored_bits,
            )
        })
    }

    /// Returns [`Rule::names_remote_address`] of the rule behind a token from a lookup in `self`.
    pub fn names_remote_address(&self, token: u32) -> Option<bool> {
        let direction = if token & TOKEN_EGRESS == 0 { Direction::Ingress } else { Direction::Egress };
        let side = usize::from(direction == Direction::Egress);
        if token & TOKEN_SET_RULE != 0 {
            let (rule, references) = self.set_rules.get_rule(direction, decode_position(token).0)?;
            return Some(references[side].is_some() || [rule.source, rule.destination][side].length > 0);
        }
        Some(if token & TOKEN_IPV6 != 0 {
            self.ipv6[direction as usize].as_ref()?.get_entry(token)?.has_prefix(side)
        } else {
            self.ipv4[direction as usize].as_ref()?.get_entry(token)?.has_prefix(side)
        })
    }

    /// Returns the rule behind a token from a lookup in `self`, by scanning `rules`, the set that `self` indexes.
    pub fn find_rule(&self, rules: &RuleSet, token: u32) -> Option<Rule> {
        let fingerprint = self.get_fingerprint(token)?;
        rules.iter().find(|rule| iter_fingerprints(rule).any(|other| other == fingerprint))
    }
}

/// Returns one fingerprint for each address family that `rule` can match.
///
/// A fingerprint is a hash of everything in the rule but its id, description and `log`, so it is the same in every index that has the rule.
pub fn iter_fingerprints(rule: &Rule) -> impl Iterator<Item = u64> + use<> {
    iter_rule_fingerprints(rule, 0)
}

/// As [`iter_fingerprints`], but without the priority, so that a renumbered rule keeps them.
pub fn iter_match_fingerprints(rule: &Rule) -> impl Iterator<Item = u64> + use<> {
    iter_rule_fingerprints(rule, crate::entry::PRIORITY_MASK)
}

fn iter_rule_fingerprints(rule: &Rule, ignored_bits: u64) -> impl Iterator<Item = u64> + use<> {
    let references = [rule.source_reference.as_ref(), rule.destination_reference.as_ref()];
    compute_fingerprints(&get_rule_fields(rule), references, ignored_bits).into_iter().flatten()
}

/// Returns the IPv4 and the IPv6 fingerprint.
fn compute_fingerprints(rule: &RuleFields, references: [Option<&Reference>; 2], ignored_bits: u64) -> [Option<u64>; 2] {
    [
        Entry::<2>::from_rule(rule).map(|entry| entry.compute_fingerprint(rule.direction, references, ignored_bits)),
        Entry::<8>::from_rule(rule).map(|entry| entry.compute_fingerprint(rule.direction, references, ignored_bits)),
    ]
}

fn patch_parts<const W: usize>(
    parts: &PartPair<W>,
    removed: &[Vec<Entry<W>>; 2],
    added: &[Vec<Entry<W>>; 2],
) -> Option<PartPair<W>> {
    let mut patched = PartPair::default();
    for (direction, (removed, added)) in removed.iter().zip(added).enumerate() {
        patched[direction] = match &parts[direction] {
            part if removed.is_empty() && added.is_empty() => part.clone(),
            Some(part) => {
                let part = part.patch(removed, added)?;
                (part.rule_count > 0).then(|| Arc::new(part))
            }
            None if removed.is_empty() => build_part(added.clone()).map(Arc::new),
            None => return None,
        };
    }
    Some(patched)
}
