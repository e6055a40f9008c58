//! A certificate authority stored in a directory.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use epochwall_transport::TransportConfig;
use epochwall_transport::certificates::{
    AUTHORITY_NAME, CERTIFICATE_FILE_MODE, CertificateRequest, WriteMode, convert_days, create_base_parameters,
    create_issuer_parameters, describe_certificates, get_certificate_path, get_key_path, parse_certificate,
    read_certificates, write_file,
};
use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256};
use time::OffsetDateTime;

use crate::signing_request::{NodeKeys, generate_keys};

pub(crate) const DEFAULT_AUTHORITY_VALIDITY_DAYS: u16 = 3650;
pub(crate) const KEY_FILE_MODE: u32 = 0o600;

/// Signs node certificates. It can be shared between threads.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    not_after: OffsetDateTime,
    /// The authority's name, if its certificate permits no intermediate one.
    name_if_constrained: Option<String>,
    /// The contents of `ca.pem`, which may hold other authorities too.
    bundle: Vec<u8>,
}

impl Authority {
    /// Writes a new `ca.pem` and `ca.key`, valid for ten years, to `directory`. Fails if either exists.
    pub fn create(directory: &Path) -> Result<Self> {
        Self::create_with_validity(directory, DEFAULT_AUTHORITY_VALIDITY_DAYS)
    }

    pub fn create_with_validity(directory: &Path, validity_days: u16) -> Result<Self> {
        let certificate_path = get_certificate_path(directory, AUTHORITY_NAME);
        let key_path = get_key_path(directory, AUTHORITY_NAME);
        for path in [&certificate_path, &key_path] {
            ensure!(!path.exists(), "{} already exists; an authority is never overwritten", path.display());
        }
        // Distinct subjects let a verifier select the issuer from a bundle without trying every signature.
        let common_name = format!("Epochwall authority {:08x}", rand::random::<u32>());
        let mut parameters = create_base_parameters(&common_name, convert_days(validity_days));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.self_signed(&key)?;
        create_directory(directory)?;
        write_file(&key_path, key.serialize_pem().as_bytes(), KEY_FILE_MODE, WriteMode::CreateDurably)?;
        write_file(&certificate_path, certificate.pem().as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::CreateDurably)?;
        Self::load(directory)
    }

    /// Reads `ca.key` and the certificate of `ca.pem` that belongs to it.
    pub fn load(directory: &Path) -> Result<Self> {
        let certificate_path = get_certificate_path(directory, AUTHORITY_NAME);
        let key_path = get_key_path(directory, AUTHORITY_NAME);
        let read_key = || anyhow::Ok(KeyPair::from_pem(&fs::read_to_string(&key_path)?)?);
        let key = read_key().with_context(|| format!("cannot read the authority's key {}", key_path.display()))?;
        for der in read_certificates(&certificate_path)? {
            let certificate = parse_certificate(&der)?;
            if certificate.public_key().subject_public_key.data == key.public_key_raw() {
                let path_length = certificate.basic_constraints()?.and_then(|value| value.value.path_len_constraint);
                let name = certificate.subject().iter_common_name().find_map(|name| name.as_str().ok());
                return Ok(Self {
                    name_if_constrained: name.filter(|_| path_length == Some(0)).map(str::to_owned),
                    issuer: Issuer::from_ca_cert_der(&der, key)?,
                    not_after: certificate.validity().not_after.to_datetime(),
                    bundle: fs::read(&certificate_path)?,
                });
            }
        }
        anyhow::bail!("{} has no certificate for the key in {}", certificate_path.display(), key_path.display())
    }

    /// Writes `<id>.pem` and `<id>.key`, replacing earlier ones, and `ca.pem` if `output_directory` has none.
    ///
    /// A store's key file also gets the key and the certificate of a new [renewal](epochwall_transport::renewal) issuer.
    pub fn issue_files(&self, request: &CertificateRequest, output_directory: &Path) -> Result<TransportConfig> {
        let config = TransportConfig::from_directory(output_directory, request.id.as_str());
        let keys = generate_keys(request.role)?;
        let [certificate, issuer] = self.sign_keys(request, &NodeKeys::from_private_keys(&keys)?, &config)?;
        self.copy_bundle(&config, output_directory)?;
        let key_file = String::from_iter(keys.iter().map(KeyPair::serialize_pem)) + &issuer;
        write_file(&config.key_file, key_file.as_bytes(), KEY_FILE_MODE, WriteMode::Replace)?;
        write_file(&config.certificate_file, certificate.as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::Replace)?;
        Ok(config)
    }

    /// Like [`Self::issue_files`] for keys that the node holds. A store's `<id>.pem` also gets its issuer's certificate.
    pub(crate) fn sign_files(
        &self,
        request: &CertificateRequest,
        keys: &NodeKeys,
        output_directory: &Path,
    ) -> Result<TransportConfig> {
        let config = TransportConfig::from_directory(output_directory, request.id.as_str());
        let certificates = self.sign_keys(request, keys, &config)?.concat();
        self.copy_bundle(&config, output_directory)?;
        write_file(&config.certificate_file, certificates.as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::Replace)?;
        Ok(config)
    }

    /// Returns the PEM certificates of the node and of its renewal issuer. The second is empty without an issuer's key.
    fn sign_keys(
        &self,
        request: &CertificateRequest,
        keys: &NodeKeys,
        config: &TransportConfig,
    ) -> Result<[String; 2]> {
        ensure!(self.not_after > OffsetDateTime::now_utc(), "the authority expired at {}", self.not_after);
        let mut parameters = request.create_parameters()?;
        order_after_replaced(&mut parameters, &config.certificate_file)?;
        parameters.not_after = parameters.not_after.min(self.not_after);
        let certificate = parameters.signed_by(&keys.node_key, &self.issuer)?.pem();
        let Some(issuer_key) = &keys.issuer_key else { return Ok([certificate, String::new()]) };
        let mut parameters = create_issuer_parameters(&request.id, self.name_if_constrained.as_deref())?;
        parameters.not_after = self.not_after;
        Ok([certificate, parameters.signed_by(issuer_key, &self.issuer)?.pem()])
    }

    fn copy_bundle(&self, config: &TransportConfig, output_directory: &Path) -> Result<()> {
        if !config.ca_file.exists() {
            create_directory(output_directory)?;
            write_file(&config.ca_file, &self.bundle, CERTIFICATE_FILE_MODE, WriteMode::Replace)?;
        }
        Ok(())
    }
}

/// The store takes a node's latest certificate for its current one, so a replacement must start after the certificate in
/// `path`, even if the clock has stepped back since.
fn order_after_replaced(parameters: &mut CertificateParams, path: &Path) -> Result<()> {
    let Ok(replaced) = describe_certificates(path) else { return Ok(()) };
    let not_before = parameters.not_before.max(replaced[0].not_before + time::Duration::SECOND);
    ensure!(
        not_before <= OffsetDateTime::now_utc(),
        "{} is valid only from {}; correct this machine's clock, or remove that file and use `certificate issue`",
        path.display(),
        replaced[0].not_before
    );
    parameters.not_after += not_before - parameters.not_before;
    parameters.not_before = not_before;
    Ok(())
}

fn create_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))
}
