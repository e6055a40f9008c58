//! The live connections that a change would cut.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Connection;

pub const MAX_PREVIEW_VM_COUNT: usize = 100;
/// For each VM.
pub const MAX_PREVIEW_SAMPLE_COUNT: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PreviewQuery {
    /// Up to 100 of the policy's VMs, separated by commas. Required if the policy applies to more than 100 placed VMs.
    pub vms: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// The version to which the patch was applied. Give it as `If-Match` to make exactly this change.
    pub policy_version: u64,
    /// Of all `vms`.
    pub cut_connection_count: u64,
    /// Whether `vms` has each of the caller's placed VMs that the policy applies to, and each of them is complete.
    pub is_complete: bool,
    /// In id order.
    pub vms: Vec<VmPreview>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VmPreview {
    pub vm: Id,
    pub host: Option<Id>,
    /// Of the gate whose connections were judged. Null, like `version`, if none was.
    pub epoch: Option<u64>,
    pub version: Option<u64>,
    /// Whether every tracked connection of the VM was judged.
    pub is_complete: bool,
    /// Null if `is_complete` is true.
    pub incomplete_reason: Option<String>,
    /// Whether the VM has `allow-stateless` rules. Their flows are not tracked, so they are in no count.
    pub has_stateless_rules: bool,
    /// The tracked connections that pass now.
    pub connection_count: u64,
    /// Those of them that would stop passing in at least one direction.
    pub cut_connection_count: u64,
    /// Up to 100 of those, each with the rule that would deny it.
    pub samples: Vec<Connection>,
}
