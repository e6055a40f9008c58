//! The certificates that nodes have reported.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{Certificate, CertificateFilter, CertificateSummary, Page, PageQuery};
use epochwall_state::NodeCertificate;
use epochwall_store::Store;

use crate::access::read_unix_time_ms;
use crate::call::{CallExtension, encode_json};
use crate::error::Result;
use crate::parameters::{Paging, parse_query};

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
