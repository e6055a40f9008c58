//! Address sets.

use epochwall_policy::{AddressSet, Id, address_array};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddressSetMembers {
    /// IPv4 and IPv6 addresses, and prefixes without host bits. A repeated one counts once.
    #[schema(value_type = Vec<String>, max_items = 1000000)]
    #[serde(with = "address_array")]
    pub addresses: AddressSet,
    /// Whether tenants may read and name the set, which must be the operator's. If omitted, it stays as it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_shared: Option<bool>,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SharingFilter {
    /// If true, lists the operator's shared sets, for a tenant too.
    pub is_shared: Option<bool>,
}

/// An atomic edit. Removals apply first.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddressSetPatch {
    /// Adding a member again changes nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "address_array::deserialize_prefixes")]
    #[schema(value_type = Vec<String>, max_items = 1000000)]
    pub add: Vec<IpNet>,
    /// Each must be a member itself, not only be covered by one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "address_array::deserialize_stored_prefixes")]
    #[schema(value_type = Vec<String>, max_items = 1000000)]
    pub remove: Vec<IpNet>,
    /// Whether tenants may read and name the set, which must be the operator's. If omitted, it stays as it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_shared: Option<bool>,
    /// The revision of the result in the system that owns it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
    /// The `source_revision` that must be stored. Defaults to `source_revision` minus 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_source_revision: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NamedAddressSet {
    pub id: Id,
    /// The revision that wrote these addresses. It is also the `ETag`.
    pub version: u64,
    /// Whether tenants may read and name the set.
    #[serde(default)]
    pub is_shared: bool,
    /// The number of policies whose rules name the set. For a tenant that reads a shared set, only its own count.
    pub policy_count: usize,
    /// The number of hosts that have a VM with such a policy.
    pub host_count: usize,
    /// That of the last write, if another system owns the resource.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
    /// IPv4 before IPv6, each in address order.
    #[schema(value_type = Vec<String>)]
    #[serde(serialize_with = "address_array::serialize", deserialize_with = "address_array::deserialize_stored")]
    pub addresses: AddressSet,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AddressSetSummary {
    pub id: Id,
    pub version: u64,
    #[serde(default)]
    pub is_shared: bool,
    pub address_count: usize,
    pub policy_count: usize,
    /// That of the last write, if another system owns the resource.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AddressSetHistory {
    /// The retained versions, newest first.
    pub versions: Vec<AddressSetVersion>,
    /// The versions of the last 32 rollbacks by the caller's token, retained or not, newest first. Absent while the history has
    /// an edit from before feature level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback_versions: Option<Vec<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AddressSetVersion {
    pub version: u64,
    /// The id of the token that made the change.
    pub author: Option<Id>,
    pub unix_time_ms: Option<u64>,
    pub address_count: usize,
    pub added_address_count: usize,
    pub removed_address_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkAddressSet {
    pub id: Id,
    #[schema(value_type = Vec<String>, max_items = 1000000)]
    #[serde(with = "address_array")]
    pub addresses: AddressSet,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}
