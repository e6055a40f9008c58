//! The fleet policies, their scopes and their revert.

use std::collections::BTreeMap;
use std::fmt;

use az::Az;
use epochwall_policy::{Id, MAX_POLICIES_PER_VM};
use serde::{Deserialize, Serialize, Serializer};
use utoipa::{IntoParams, ToSchema};

use super::bounded::{deserialize_list, deserialize_optional_map};

pub const REVERT_AFTER_MS: std::ops::RangeInclusive<u64> = 1_000..=24 * 3_600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FleetPolicyList {
    /// Tried in this order on every VM in their scope, before its own policies.
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_POLICIES_PER_VM>")]
    #[schema(max_items = 16)]
    pub policies: Vec<Id>,
    /// By policy. One without an entry applies to every VM. If this field is omitted, each listed policy keeps its scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_optional_map::<_, _, _, MAX_POLICIES_PER_VM>")]
    pub scopes: Option<BTreeMap<Id, FleetScope>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FleetScope {
    /// The VMs of these tenants.
    Tenants(#[serde(deserialize_with = "deserialize_list::<_, _, 1024>")] Vec<Id>),
    /// A share of the VMs, chosen by their ids. A greater one keeps every VM of a smaller one.
    Percent(Percent),
}

/// From 0 to 100, in steps of 0.01.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(try_from = "f64")]
#[schema(value_type = f64)]
pub struct Percent(
    /// In basis points.
    pub u16,
);

impl TryFrom<f64> for Percent {
    type Error = String;

    fn try_from(percent: f64) -> Result<Self, String> {
        let basis_points = (percent * 100.0).round();
        if !(0.0..=100.0).contains(&percent) || (percent * 100.0 - basis_points).abs() > 1e-6 {
            return Err(format!("percent {percent}: use 0 to 100, in steps of 0.01"));
        }
        Ok(Self(basis_points.az()))
    }
}

impl Serialize for Percent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 % 100 {
            0 => serializer.serialize_u16(self.0 / 100),
            _ => serializer.serialize_f64(f64::from(self.0) / 100.0),
        }
    }
}

impl fmt::Display for Percent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}%", f64::from(self.0) / 100.0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RevertQuery {
    /// The previous list returns this long after the commit, unless the new one is confirmed or written again.
    #[param(minimum = 1000, maximum = 86400000)]
    pub revert_after_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FleetConfirmation {
    /// The list's `version`, which is the `revision` of its write.
    pub revision: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FleetPolicies {
    pub policies: Vec<Id>,
    /// Absent if every policy applies to every VM.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub scopes: BTreeMap<Id, FleetScope>,
    /// The revision that wrote the list, or 0. It is also the `ETag`.
    pub version: u64,
    /// Present until the list is confirmed, reverted or written again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_revert: Option<PendingRevert>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingRevert {
    /// The list that would return.
    pub policies: Vec<Id>,
    pub scopes: BTreeMap<Id, FleetScope>,
    /// Counted from the commit. `null` if a restore or a recovery has suspended the revert.
    pub revert_after_ms: Option<u64>,
}

/// What a write of the fleet policies would change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FleetPreview {
    /// Of the current list.
    pub version: u64,
    /// The cluster's input to the choice of VMs for a `percent`.
    pub salt: u64,
    pub vm_count: usize,
    /// The VMs whose fleet policies, or their order, would change.
    pub affected_vm_count: usize,
    /// The policies of the new list, and then those that would leave it.
    pub policies: Vec<FleetPolicyCounts>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FleetPolicyCounts {
    pub id: Id,
    /// The VMs that would have it as a fleet policy.
    pub vm_count: usize,
    pub added_vm_count: usize,
    pub removed_vm_count: usize,
}
