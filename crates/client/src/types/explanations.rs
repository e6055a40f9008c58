//! The parts of an explanation that concern tiers and references.

use epochwall_policy::{Id, Rule, Tier};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A rule with the action `pass`, which ended its tier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PassedTier {
    pub tier: Tier,
    pub policy: Id,
    /// Null if the caller cannot read the policy.
    pub rule: Option<Rule>,
    /// Empty if `rule` is null.
    pub members: Vec<MatchedMember>,
}

/// The member of an address set or a group by which a rule matches.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MatchedMember {
    /// `source_set`, `destination_set`, `source_group` or `destination_group`.
    pub field: String,
    /// The value of that field.
    pub id: Id,
    /// A member that contains the packet's address. Null if the caller cannot read the address set.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    /// For a group, the first VM in id order that has `prefix`.
    pub vm: Option<Id>,
}
