//! The linear reference matcher over the policies of a VM.

use std::{fmt, net::IpAddr};

use serde::{Deserialize, Serialize};

use crate::{Action, Direction, Id, PacketHeader, Reference, Rule, RuleSet};

/// The list that attaches a policy to a VM. Tiers are tried in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(rename_all = "kebab-case")]
pub enum Tier {
    /// The fleet policies.
    Fleet,
    /// The VM's `operator_policies`.
    Operator,
    /// The VM's `policies`.
    Tenant,
}

impl fmt::Display for Tier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Fleet => "fleet",
            Self::Operator => "operator",
            Self::Tenant => "tenant",
        })
    }
}

/// A policy and its best matching rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PolicyMatch {
    pub policy: Id,
    pub rule: Rule,
}

/// How the policies of a VM judge a packet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TieredMatch {
    /// The `pass` rules that ended their tiers, in order.
    pub passes: Vec<(Tier, PolicyMatch)>,
    /// The deciding rule, whose action is never `pass`. `None` means drop.
    pub decision: Option<(Tier, PolicyMatch)>,
}

/// Evaluates `policies`, which are sorted by tier. The first with a matching rule decides, unless that rule passes the
/// packet to the next tier. `is_member` tells whether a reference contains an address.
pub fn find_tiered_match<'a>(
    policies: impl IntoIterator<Item = (Tier, &'a Id, &'a RuleSet)>,
    direction: Direction,
    header: &PacketHeader,
    is_member: impl Fn(&Reference, IpAddr) -> bool,
) -> TieredMatch {
    let mut passes = Vec::new();
    for (tier, policy, rules) in policies {
        if passes.last().is_some_and(|(passed_tier, _)| *passed_tier == tier) {
            continue;
        }
        let Some(rule) = rules.find_match_with(direction, header, &is_member) else { continue };
        let policy_match = PolicyMatch { policy: policy.clone(), rule };
        if policy_match.rule.action != Action::Pass {
            return TieredMatch { passes, decision: Some((tier, policy_match)) };
        }
        passes.push((tier, policy_match));
    }
    TieredMatch { passes, decision: None }
}

/// Evaluates the `policies` of one tier, with every reference empty. `None` means drop.
pub fn find_policy_match<'a>(
    policies: impl IntoIterator<Item = (&'a Id, &'a RuleSet)>,
    direction: Direction,
    header: &PacketHeader,
) -> Option<PolicyMatch> {
    let policies = policies.into_iter().map(|(id, rules)| (Tier::Tenant, id, rules));
    Some(find_tiered_match(policies, direction, header, |_, _| false).decision?.1)
}
