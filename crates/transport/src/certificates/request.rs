//! The contents of a node certificate, whether an authority or a renewal issuer signs it.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use epochwall_policy::Id;
use rcgen::{CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, KeyUsagePurpose, SanType};
use rustls::pki_types::DnsName;
use time::{Duration, OffsetDateTime};

use super::AUTHORITY_NAME;
use crate::Role;
use crate::identity::format_identity_uri;

pub const DEFAULT_NODE_VALIDITY_DAYS: u16 = 365;
/// Validity starts this long before issuance, so that a node whose wall clock steps back still accepts it.
pub(crate) const BACKDATING: Duration = Duration::days(30);

/// The contents of a node certificate.
#[derive(Clone, Debug)]
pub struct CertificateRequest {
    pub role: Role,
    pub id: Id,
    /// DNS names and IP addresses at which HTTPS clients reach a store. Other roles must have none.
    pub names: Vec<String>,
    /// Shortened if the authority expires earlier. Each renewal is valid for as long.
    pub validity: std::time::Duration,
}

impl CertificateRequest {
    pub fn new(role: Role, id: Id) -> Self {
        Self { role, id, names: Vec::new(), validity: convert_days(DEFAULT_NODE_VALIDITY_DAYS) }
    }

    pub fn with_names(self, names: impl IntoIterator<Item = impl ToString>) -> Self {
        Self { names: names.into_iter().map(|name| name.to_string()).collect(), ..self }
    }

    pub fn create_parameters(&self) -> Result<CertificateParams> {
        let Self { role, id, names, validity } = self;
        // RFC 5280 limits the organizational unit to 64 characters.
        let limit = Id::MAX_SHORT_LENGTH;
        ensure!(id.as_str().len() <= limit, "id \"{id}\" exceeds the limit of {limit} characters for a node");
        ensure!(id.as_str() != AUTHORITY_NAME, "id \"{id}\" is reserved for the authority's files");
        ensure!(
            *role == Role::Store || names.is_empty(),
            "names {names:?} are not allowed for role {role}: only a store serves HTTPS"
        );
        // OpenSSL treats the common name as a host name if no DNS name is present. With a space it matches no host.
        let mut parameters = create_base_parameters(&format!("Epochwall {role}"), *validity);
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, id.as_str());
        parameters.subject_alt_names = vec![SanType::URI(format_identity_uri(*role, id).try_into()?)];
        for name in names {
            parameters.subject_alt_names.push(parse_host_name(name)?);
        }
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        Ok(parameters)
    }
}

pub fn convert_days(day_count: u16) -> std::time::Duration {
    Duration::days(day_count.into()).unsigned_abs()
}

pub fn create_base_parameters(common_name: &str, validity: std::time::Duration) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    // The leading bits 01 make the number positive and always 32 hexadecimal digits long.
    let serial = rand::random::<u128>() >> 2 | 1 << 126;
    let mut parameters = CertificateParams::default();
    parameters.serial_number = Some(serial.to_be_bytes().to_vec().into());
    parameters.not_before = now - BACKDATING;
    parameters.not_after = now + validity;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters
}

fn parse_host_name(name: &str) -> Result<SanType> {
    if let Ok(address) = name.parse::<IpAddr>() {
        return Ok(SanType::IpAddress(address));
    }
    ensure!(DnsName::try_from(name).is_ok(), "name {name:?} is neither a DNS name nor an IP address");
    Ok(SanType::DnsName(name.try_into()?))
}
