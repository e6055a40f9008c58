//! Tokens, revoked certificates and quotas.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// May do everything.
    Operator,
    /// Creates, changes, places, migrates and deletes VMs, cordons hosts, and reads the cluster. Cannot read or change
    /// rules, or set `operator_policies`.
    Orchestrator,
    /// Reaches its own VMs and the policies named `<tenant>.*`.
    Tenant,
    /// Reads what an operator reads, apart from backups; with a tenant, what that tenant reads. Changes nothing.
    ReadOnly,
    /// With the header `Epochwall-Tenant`, a token of that tenant. Without it, an orchestrator that can also list the tenants'
    /// policies and address sets.
    Delegate,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Recorded as the author of the token's changes.
    pub id: Id,
    pub role: Role,
    /// Required for the role `tenant`, optional for `read_only`, and refused for the others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<Id>,
    /// Counted from the creation, on the leader's wall clock. Without it, the token never expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 3_153_600_000u64)]
    pub expires_in_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    pub id: Id,
    /// The bearer token. The store keeps only its digest.
    pub secret: String,
    pub revision: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub id: Id,
    pub role: Role,
    pub tenant: Option<Id>,
    pub created_unix_time_ms: u64,
    /// Null for a token that never expires.
    pub expires_unix_time_ms: Option<u64>,
    /// An expired token keeps its id until it is revoked.
    #[serde(default)]
    pub is_expired: bool,
    /// The token stems from the source of a restore, and is refused until an operator approves it.
    #[serde(default)]
    pub is_suspended: bool,
    /// Only in `GET /v1/identity`: the value for `if_history`, which each restore or recovery of the store changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokedCertificate {
    /// The serial number in hexadecimal.
    #[schema(pattern = "^[0-9a-fA-F:]{1,60}$")]
    pub serial: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CertificateRevocation {
    #[serde(flatten)]
    pub change: super::Change,
    /// `ROLE/ID` of the node that last reported the serial. Null if none has, as for a replaced certificate.
    #[serde(default)]
    pub node: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub max_policies: u64,
    /// Summed over the tenant's policies.
    pub max_rules: u64,
    /// The sustained rate of writes.
    #[schema(minimum = 1)]
    pub changes_per_second: u32,
    /// The sustained rate at which the tenant's writes may make one host index rules. Defaults to 200,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub indexed_rules_per_second: Option<u32>,
    /// The CPU time that the leader may spend on the tenant's large requests and responses. Defaults to 500.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub cpu_ms_per_second: Option<u32>,
}

/// The limits to change. The others keep their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotaPatch {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_policies: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_rules: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub changes_per_second: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub indexed_rules_per_second: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub cpu_ms_per_second: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantQuota {
    pub tenant: Id,
    pub quota: Quota,
    pub policy_count: u64,
    pub rule_count: u64,
}
