//! The certificates that nodes have reported.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{Certificate, CertificateFilter, CertificateSummary, Page, PageQuery};
use epochwall_state::NodeCertificate;
use epochwall_store::Store;
use epochwall_transport::certificates::describe_certificates;

use crate::access::read_unix_time_ms;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{Paging, parse_query};

/// Of a serial's 32. Among 100,000 nodes, an unrelated serial has that many of one with a probability below 10^-9.
const COPIED_DIGIT_COUNT: usize = 14;

/// Lists each node's certificate by role and id, apart from revoked ones.
#[utoipa::path(get, path = "/v1/certificates", tag = "access", params(CertificateFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<Certificate>)))]
pub async fn list_certificates(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let filter: CertificateFilter = parse_query(call.get_query())?;
    let paging = Paging::parse(call.get_query())?;
    let (tables, now_ms) = (call.read_tables().await?, read_unix_time_ms());
    call.run_blocking(move || {
        let rows = tables
            .list_certificates(paging.get_range())
            .filter(|(_, certificate)| filter.overdue.is_none_or(|expected| expected == certificate.is_overdue(now_ms)))
            .map(|row| describe_certificate(row, now_ms));
        Ok(encode_json(&paging.collect_page(rows, |certificate| certificate.node.clone())))
    })
    .await
}

/// Returns the node that last reported `serial`. Refuses a serial that no node certificate can have, or whose revocation would
/// leave the intended certificate valid. Any other may be that of a certificate which is replaced, or not yet installed.
pub(super) async fn find_revoked_node(call: &Call, serial: &str) -> Result<Option<String>> {
    let (tables, serial, api) = (call.read_tables().await?, serial.to_owned(), call.api.clone());
    call.run_blocking(move || {
        if let Some((node, _)) = tables.certificates.iter().find(|(_, certificate)| certificate.serial == serial) {
            return Ok(Some(node.clone()));
        }
        let authorities = describe_certificates(api.peers.get_ca_file()).unwrap_or_default();
        let similar = tables.list_certificates(..).find(|(_, certificate)| is_mistyped(&serial, &certificate.serial));
        let cause = match similar {
            _ if authorities.iter().any(|authority| authority.serial == serial) => {
                "is that of an authority, which cannot be revoked; replace the authority instead".to_owned()
            }
            Some((node, certificate)) => format!("is not that of {node}, which is {}", certificate.serial),
            None => return Ok(None),
        };
        Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "unknown-serial", format!("serial {serial} {cause}")))
    })
    .await
}

/// Returns whether the different `serial` has so many consecutive digits of the random `actual` that it must be a copy.
fn is_mistyped(serial: &str, actual: &str) -> bool {
    let ends = [actual.get(..COPIED_DIGIT_COUNT), actual.get(actual.len().saturating_sub(COPIED_DIGIT_COUNT)..)];
    ends.into_iter().flatten().any(|digits| digits.len() == COPIED_DIGIT_COUNT && serial.contains(digits))
}

/// Reads every node's record, outside the apply lock.
pub fn summarize_certificates(store: &Store) -> CertificateSummary {
    let Some(tables) = store.get_tables() else { return CertificateSummary::default() };
    let (rows, now_ms) = (Vec::from_iter(tables.list_certificates(..)), read_unix_time_ms());
    let first_to_expire = rows.iter().min_by_key(|(_, certificate)| certificate.expires_unix_time_ms);
    CertificateSummary {
        count: rows.len(),
        overdue_count: rows.iter().filter(|(_, certificate)| certificate.is_overdue(now_ms)).count(),
        first_to_expire: first_to_expire.map(|&row| describe_certificate(row, now_ms)),
        authority_expires_unix_time_ms: rows.iter().map(|(_, row)| row.authority_expires_unix_time_ms).min(),
        can_renew: store.can_renew_certificates(),
    }
}

fn describe_certificate((node, certificate): (&String, &NodeCertificate), now_ms: u64) -> Certificate {
    Certificate {
        node: node.clone(),
        serial: certificate.serial.clone(),
        expires_unix_time_ms: certificate.expires_unix_time_ms,
        is_overdue: certificate.is_overdue(now_ms),
    }
}
