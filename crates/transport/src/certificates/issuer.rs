//! The intermediate authority with which a store node renews certificates.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_policy::Id;
use rcgen::{
    BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType, SubjectPublicKeyInfo,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::prelude::{GeneralName, X509Certificate};

use super::CertificateRequest;
use super::description::describe_certificate;
use super::request::create_base_parameters;
use crate::Identity;
use crate::identity::{get_alternative_names, parse_certificate};
use crate::renewal::Validity;

/// Marks an issuer's certificate, so that nodes accept nothing from it but renewals.
const URI_PREFIX: &str = "epochwall-issuer://";

pub(crate) fn is_renewal_issuer(certificate: &X509Certificate<'_>) -> bool {
    let is_mark = |name: &GeneralName<'_>| matches!(name, GeneralName::URI(uri) if uri.starts_with(URI_PREFIX));
    get_alternative_names(certificate).iter().any(is_mark)
}

/// With `authority_name` the certificate is self-issued, which RFC 5280 exempts from the authority's path length limit.
pub fn create_issuer_parameters(store: &Id, authority_name: Option<&str>) -> Result<CertificateParams> {
    let own_name = format!("Epochwall issuer {:08x}", rand::random::<u32>());
    let mut parameters = create_base_parameters(authority_name.unwrap_or(&own_name), Duration::ZERO);
    parameters.subject_alt_names = vec![SanType::URI(format!("{URI_PREFIX}{store}").try_into()?)];
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

pub(crate) struct RenewalIssuer {
    issuer: Issuer<'static, KeyPair>,
    pub(crate) certificate: CertificateDer<'static>,
}

impl RenewalIssuer {
    /// Reads the second key of `key_file`. Returns `None` if it has only the node's own key.
    ///
    /// `certificate` is the issuer's from the node's certificate file. Without it, `key_file` must hold that too.
    pub(crate) fn load(key_file: &Path, certificate: Option<CertificateDer<'static>>) -> Result<Option<Self>> {
        let text = std::fs::read(key_file)?;
        let Some(key) = PrivateKeyDer::pem_slice_iter(&text).nth(1) else { return Ok(None) };
        let key = KeyPair::try_from(&key?)?;
        let certificate = certificate.map_or_else(|| CertificateDer::from_pem_slice(&text), Ok);
        let certificate = certificate.context("the second key has no certificate")?;
        let parsed = parse_certificate(&certificate)?;
        ensure!(
            is_renewal_issuer(&parsed) && parsed.public_key().subject_public_key.data == key.public_key_raw(),
            "the certificate is not the renewal issuer's that belongs to the second key"
        );
        Ok(Some(Self { issuer: Issuer::from_ca_cert_der(&certificate, key)?, certificate }))
    }

    /// Returns a certificate that is valid from now on, and otherwise states what `original` states.
    pub(crate) fn sign_renewal(&self, original: &[u8]) -> Result<CertificateDer<'static>> {
        let names = describe_certificate(original)?.names;
        let (original, own) = (parse_certificate(original)?, parse_certificate(&self.certificate)?);
        // Otherwise the renewal would become invalid when the replacement of an authority ends.
        ensure!(
            original.issuer() == own.issuer(),
            "the node and the leader have certificates of different authorities"
        );
        let Identity { role, id, .. } = Identity::from_certificate(&original)?;
        let validity = Validity::read(&original).get_lifetime();
        let mut parameters = CertificateRequest { role, id, names, validity }.create_parameters()?;
        parameters.serial_number = Some(original.serial.to_bytes_be().into());
        parameters.not_after = parameters.not_after.min(own.validity().not_after.to_datetime());
        let key = SubjectPublicKeyInfo::from_der(original.public_key().raw)?;
        Ok(parameters.signed_by(&key, &self.issuer)?.into())
    }
}
