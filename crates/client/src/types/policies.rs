//! Policies, their history, and bulk loads.

use std::net::IpAddr;

use epochwall_policy::{
    Id, MAX_ADDITIONAL_MACS_PER_NIC, MAX_DHCP_SERVERS_PER_NIC, MAX_POLICIES_PER_VM, MAX_RULES_PER_POLICY, MacAddress,
    Rule, RuleSet, rule_array,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::bounded::{deserialize_list, deserialize_optional_list};

use super::{BulkAddressSet, VmPatch, VmSpec};
use crate::{MAX_BULK_POLICY_COUNT, MAX_BULK_VM_COUNT};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyRules {
    #[schema(value_type = Vec<Rule>, max_items = 100000)]
    #[serde(serialize_with = "rule_array::serialize", deserialize_with = "rule_array::deserialize_input")]
    pub rules: RuleSet,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}

/// An atomic edit. Removals apply first, so a rule is replaced by naming it in both lists.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyPatch {
    #[serde(default, skip_serializing_if = "RuleSet::is_empty")]
    #[serde(serialize_with = "rule_array::serialize", deserialize_with = "rule_array::deserialize_input")]
    #[schema(value_type = Vec<Rule>)]
    pub add: RuleSet,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_RULES_PER_POLICY>")]
    pub remove: Vec<Id>,
    /// The revision of the result in the system that owns it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
    /// The `source_revision` that must be stored. Defaults to `source_revision` minus 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_source_revision: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Policy {
    pub id: Id,
    /// The revision that wrote these rules. It is also the `ETag`.
    pub version: u64,
    /// The number of VMs that the policy applies to: all of them for a fleet policy.
    pub vm_count: usize,
    pub host_count: usize,
    /// That of the last write, if another system owns the resource.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
    /// In evaluation order.
    #[schema(value_type = Vec<Rule>)]
    #[serde(with = "rule_array")]
    pub rules: RuleSet,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PolicyQuery {
    /// A version from the history. Defaults to the current one.
    pub version: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PolicySummary {
    pub id: Id,
    pub version: u64,
    pub rule_count: usize,
    pub vm_count: usize,
    /// That of the last write, if another system owns the resource.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_revision: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PolicyFilter {
    /// Only the ids of the form `<tenant>.*`.
    pub tenant: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PolicyHistory {
    /// The retained versions, newest first.
    pub versions: Vec<PolicyVersion>,
    /// The versions of the last 32 rollbacks by the caller's token, retained or not, newest first. Absent while the history has
    /// an edit from before feature level 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback_versions: Option<Vec<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PolicyVersion {
    pub version: u64,
    /// The id of the token that made the change.
    pub author: Option<Id>,
    pub unix_time_ms: Option<u64>,
    pub rule_count: usize,
    /// An edited rule counts as both added and removed.
    pub added_rule_count: usize,
    pub removed_rule_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// The version whose content becomes the new version.
    pub version: u64,
}

/// Puts all address sets, then all policies, then puts and patches all VMs, or changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkLoad {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_BULK_POLICY_COUNT>")]
    #[schema(max_items = 50000)]
    pub address_sets: Vec<BulkAddressSet>,
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_BULK_POLICY_COUNT>")]
    #[schema(max_items = 50000)]
    pub policies: Vec<BulkPolicy>,
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_BULK_VM_COUNT>")]
    #[schema(max_items = 10000)]
    pub vms: Vec<BulkVm>,
    /// Changes only the given fields, and creates no VM. Use it to edit VMs that were listed earlier.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_BULK_VM_COUNT>")]
    #[schema(max_items = 10000)]
    pub vm_patches: Vec<BulkVmPatch>,
    /// The load is refused with 412 unless each of these policies has the given version before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_BULK_POLICY_COUNT>")]
    #[schema(max_items = 50000)]
    pub expected_policies: Vec<ItemVersion>,
    /// The same for VMs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_BULK_VM_COUNT>")]
    #[schema(max_items = 10000)]
    pub expected_vms: Vec<ItemVersion>,
    /// The same for address sets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_BULK_POLICY_COUNT>")]
    #[schema(max_items = 50000)]
    pub expected_address_sets: Vec<ItemVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkVmPatch {
    pub id: Id,
    pub patch: VmPatch,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ItemVersion {
    pub id: Id,
    /// 0 means that the item must not exist.
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkPolicy {
    pub id: Id,
    #[schema(value_type = Vec<Rule>, max_items = 100000)]
    #[serde(serialize_with = "rule_array::serialize", deserialize_with = "rule_array::deserialize_input")]
    pub rules: RuleSet,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}

/// The fields of `PUT /v1/vms/{id}`, with the id and an optional first placement.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkVm {
    pub id: Id,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<Id>,
    pub tenant: Id,
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(max_items = 16)]
    pub policies: Vec<Id>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(max_items = 16)]
    pub operator_policies: Option<Vec<Id>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mac: Option<MacAddress>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "super::vms::deserialize_addresses")]
    #[schema(value_type = Option<Vec<String>>, max_items = 256)]
    pub addresses: Option<Vec<IpNet>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_check: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_ADDITIONAL_MACS_PER_NIC>")]
    #[schema(max_items = 32)]
    pub additional_macs: Option<Vec<MacAddress>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_list::<_, _, MAX_DHCP_SERVERS_PER_NIC>")]
    #[schema(value_type = Option<Vec<String>>, max_items = 16)]
    pub dhcp_servers: Option<Vec<IpAddr>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serves_dhcp: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertises_routers: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "super::vms::nics::deserialize_nics")]
    #[schema(max_items = 15)]
    pub additional_nics: Option<Vec<super::Nic>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "super::vms::deserialize_present")]
    #[schema(value_type = Option<Id>)]
    pub network: Option<Option<Id>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "super::vms::deserialize_present")]
    #[schema(nullable = false)]
    pub mode: Option<super::VmMode>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "super::vms::deserialize_present")]
    #[schema(nullable = false)]
    pub log_drops: Option<bool>,
    /// The revision of this content in the system that owns it. It must exceed the stored one, or equal it with equal content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
}

impl BulkVm {
    pub fn new(id: Id, host: Option<Id>, spec: VmSpec) -> Self {
        let VmSpec {
            tenant,
            policies,
            operator_policies,
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            additional_nics,
            network,
            mode,
            log_drops,
            source_revision,
        } = spec;
        Self {
            id,
            host,
            tenant,
            policies,
            operator_policies,
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            additional_nics,
            network,
            mode,
            log_drops,
            source_revision,
        }
    }

    /// Returns the id, the host and the specification.
    pub fn into_parts(self) -> (Id, Option<Id>, VmSpec) {
        let Self {
            id,
            host,
            tenant,
            policies,
            operator_policies,
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            additional_nics,
            network,
            mode,
            log_drops,
            source_revision,
        } = self;
        (
            id,
            host,
            VmSpec {
                tenant,
                policies,
                operator_policies,
                mac,
                addresses,
                source_check,
                additional_macs,
                dhcp_servers,
                serves_dhcp,
                advertises_routers,
                additional_nics,
                network,
                mode,
                log_drops,
                source_revision,
            },
        )
    }
}
