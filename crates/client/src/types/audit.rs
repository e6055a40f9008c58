//! The audit trail.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// The `next` value of an earlier page, or a record's `sequence`. Defaults to 0, the start of the trail.
    pub after: Option<u64>,
    /// The greatest number of records. Defaults to 1,000.
    #[param(minimum = 1, maximum = 10000)]
    pub limit: Option<usize>,
    /// Only the writes of this tenant's resources.
    pub tenant: Option<Id>,
    /// Only the writes made with the token of this id.
    pub author: Option<Id>,
    /// Only the writes of this resource or collection, such as `vms/web-1` or `tokens`.
    pub resource: Option<String>,
    /// Only the writes at or after this time.
    pub since_unix_time_ms: Option<u64>,
}

/// Records in commit order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub items: Vec<AuditRecord>,
    /// Pass this as `after` to continue. At the end of the trail, pass it later to get the new records.
    pub next: u64,
    /// False at the end of the trail. A page can be short or empty before that.
    pub has_more: bool,
    /// Set if records after `after` were dropped, by retention or a restore, or if a recovery may have lost the record `after`.
    /// The trail is complete after this sequence.
    pub dropped_through: Option<u64>,
}

/// One accepted write, as far as it concerns one tenant or the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditRecord {
    /// Grows with each record of any tenant.
    pub sequence: u64,
    pub revision: u64,
    /// By the leader's clock.
    pub unix_time_ms: u64,
    /// The id of the token that made the request.
    pub author: Id,
    /// The header `Epochwall-User` of a delegate token's request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The owner of `resources`. Null for the cluster's own.
    pub tenant: Option<Id>,
    pub method: String,
    pub path: String,
    /// What was written, such as `policies/acme.web`.
    pub resources: Vec<String>,
    /// The first 512 bytes of the request's body. Empty in a tenant's record of a write that also concerns others.
    pub body: String,
    pub is_body_truncated: bool,
}
