//! The expiry of node certificates.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The certificate that a node last reported.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// The node's role and id, such as `agent/host-0`.
    pub node: String,
    /// Renewals keep it, so revoking it covers all of them.
    pub serial: String,
    pub expires_unix_time_ms: u64,
    /// The certificate is in the last third of its validity, so its renewal has failed.
    pub is_overdue: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CertificateFilter {
    pub overdue: Option<bool>,
}

/// Covers the nodes that have reported a certificate which is not revoked.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CertificateSummary {
    pub count: usize,
    pub overdue_count: usize,
    pub first_to_expire: Option<Certificate>,
    /// The earliest expiry among the nodes' authorities. No renewal extends past it.
    pub authority_expires_unix_time_ms: Option<u64>,
    /// False if the key file of the store node that answered has no renewal issuer.
    pub can_renew: bool,
}
