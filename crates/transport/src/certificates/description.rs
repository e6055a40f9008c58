//! The fields of a certificate that an operator needs.

use std::net::IpAddr;
use std::path::Path;

use epochwall_policy::Id;
use serde::Serialize;
use time::OffsetDateTime;
use x509_parser::prelude::GeneralName;

use crate::credentials::read_certificates;
use crate::identity::{format_serial, get_alternative_names, parse_certificate};
use crate::{Identity, Role, TransportError};

#[derive(Clone, Debug, Serialize)]
pub struct CertificateDescription {
    /// `None`, like `id`, unless this is a node certificate.
    pub role: Option<Role>,
    pub id: Option<Id>,
    pub is_authority: bool,
    pub serial: String,
    /// DNS names and IP addresses.
    pub names: Vec<String>,
    pub issuer: String,
    #[serde(with = "time::serde::rfc3339")]
    pub not_before: OffsetDateTime,
    #[serde(with = "time::serde::rfc3339")]
    pub not_after: OffsetDateTime,
}

/// Describes every certificate of a PEM file without verifying any.
pub fn describe_certificates(path: &Path) -> Result<Vec<CertificateDescription>, TransportError> {
    let certificates = read_certificates(path)?;
    let descriptions = certificates.iter().map(|der| describe_certificate(der));
    descriptions.collect::<Result<_, _>>().map_err(|error| TransportError::for_file(path, error))
}

pub(super) fn describe_certificate(der: &[u8]) -> Result<CertificateDescription, TransportError> {
    let certificate = parse_certificate(der)?;
    let (role, id) = Identity::from_certificate(&certificate).ok().map(|identity| (identity.role, identity.id)).unzip();
    Ok(CertificateDescription {
        role,
        id,
        is_authority: certificate.is_ca(),
        serial: format_serial(&certificate),
        names: get_alternative_names(&certificate).iter().filter_map(format_host_name).collect(),
        issuer: certificate.issuer().to_string(),
        not_before: certificate.validity().not_before.to_datetime(),
        not_after: certificate.validity().not_after.to_datetime(),
    })
}

fn format_host_name(name: &GeneralName<'_>) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(octets) => {
            let ipv4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
            Some(ipv4.or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}
