//! The differences between a restored backup and what the hosts held.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::VmSpec;
use super::bounded::deserialize_list;

/// The greatest number of differences in one [`Reconciliation`].
pub const MAX_DIFFERENCE_COUNT: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReconciliationQuery {
    /// Has no effect: a VM that no host reports is always blocked.
    pub ignore_unreported_hosts: Option<bool>,
}

/// What the hosts report. None of it takes effect until an operator sends it back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReconciliationPlan {
    pub history_id: u64,
    pub backup_revision: u64,
    /// In id order. Omits what a request has decided since the restore.
    pub differences: Vec<VmDifference>,
    /// The policies that had later rules than the backup's, and have not been replaced since. Hosts know only attached ones.
    pub outdated_policies: Vec<Id>,
    pub outdated_address_sets: Vec<Id>,
    /// The list of fleet policies changed after the backup, and no confirmed writes have since given it and its scopes.
    pub are_fleet_policies_outdated: bool,
    pub unreported_hosts: Vec<UnreportedHost>,
    /// Every host, in id order. Changes after a host's revision may have been acknowledged without it.
    #[serde(default)]
    pub hosts: Vec<HostRevision>,
    /// The certificates that hosts know as revoked and the store does not, in serial order.
    #[serde(default)]
    pub lost_revocations: Vec<LostRevocation>,
    /// An operator has accepted that the restore may have lost changes which no host knows.
    #[serde(default)]
    pub are_lost_changes_accepted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HostRevision {
    pub host: Id,
    /// The last revision that the host received before the restore. Null if it does not report one.
    pub last_revision: Option<u64>,
}

/// A claim of hosts. `POST /v1/revoked-certificates` confirms it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LostRevocation {
    pub serial: String,
    /// The node that last reported this certificate, as `ROLE/ID`.
    pub node: Option<String>,
    /// The number of hosts that claim it.
    pub host_count: usize,
}

/// States that the changes after the source of a restore are repeated or given up.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LostChangeAcceptance {
    /// That of the restored store.
    pub history_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnreportedHost {
    pub host: Id,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VmDifference {
    pub vm: Id,
    pub kind: DifferenceKind,
    /// The host that claims the VM. Null for a deleted one, and for a created one that is to stay unplaced.
    pub host: Option<Id>,
    /// The VM's host in the store. It only informs.
    pub restored_host: Option<Id>,
    /// The specification that the host claims, unless the VM keeps its own.
    pub spec: Option<VmSpec>,
    /// The fields of `spec` that differ from the store's, or for a created VM from the defaults. They only inform.
    #[serde(default)]
    pub changed_fields: Vec<String>,
    /// Why the difference cannot be applied as it is.
    pub blocked_reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    Created,
    /// The specification may differ too.
    Moved,
    /// Only the specification differs.
    Changed,
    Deleted,
}

/// The differences that an operator confirms.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reconciliation {
    /// That of the plan.
    pub history_id: u64,
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_DIFFERENCE_COUNT>")]
    #[schema(max_items = 10000)]
    pub differences: Vec<VmDifference>,
    /// States that the plan's unreported hosts have been checked, so that a later restore does not name them again.
    /// Refused until the lost changes are accepted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_hosts_checked: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ReconciliationResult {
    /// The number of differences that are applied and enforced.
    pub enforced_count: usize,
    pub failures: Vec<ReconciliationFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReconciliationFailure {
    pub vm: Id,
    pub detail: String,
}
