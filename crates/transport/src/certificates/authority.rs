//! A certificate authority stored in a directory.

use std::fs;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use epochwall_policy::Id;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};
use rustls::pki_types::DnsName;
use tempfile::NamedTempFile;
use time::{Duration, OffsetDateTime};

use super::issuer::create_issuer_parameters;
use super::{AUTHORITY_NAME, get_certificate_path, get_key_path};
use crate::credentials::read_certificates;
use crate::identity::{format_identity_uri, parse_certificate};
use crate::{Role, TransportConfig};

pub(super) const DEFAULT_AUTHORITY_VALIDITY_DAYS: u16 = 3650;
pub(super) const DEFAULT_NODE_VALIDITY_DAYS: u16 = 365;
/// Validity starts this long before issuance, so that a node whose wall clock steps back still accepts it.
pub(crate) const BACKDATING: Duration = Duration::days(30);
const KEY_FILE_MODE: u32 = 0o600;
pub(crate) const CERTIFICATE_FILE_MODE: u32 = 0o644;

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

    pub(super) fn create_parameters(&self) -> Result<CertificateParams> {
        let Self { role, id, names, validity } = self;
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
    /// A store's key file also gets the key and the certificate of a new [renewal](crate::renewal) issuer.
    pub fn issue_files(&self, request: &CertificateRequest, output_directory: &Path) -> Result<TransportConfig> {
        ensure!(self.not_after > OffsetDateTime::now_utc(), "the authority expired at {}", self.not_after);
        let mut parameters = request.create_parameters()?;
        parameters.not_after = parameters.not_after.min(self.not_after);
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        let config = TransportConfig::from_directory(output_directory, request.id.as_str());
        if !config.ca_file.exists() {
            create_directory(output_directory)?;
            write_file(&config.ca_file, &self.bundle, CERTIFICATE_FILE_MODE, WriteMode::Replace)?;
        }
        let mut key_file = key.serialize_pem();
        if request.role == Role::Store {
            let issuer_key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
            let mut parameters = create_issuer_parameters(&request.id, self.name_if_constrained.as_deref())?;
            parameters.not_after = self.not_after;
            key_file += &(issuer_key.serialize_pem() + &parameters.signed_by(&issuer_key, &self.issuer)?.pem());
        }
        write_file(&config.key_file, key_file.as_bytes(), KEY_FILE_MODE, WriteMode::Replace)?;
        write_file(&config.certificate_file, certificate.pem().as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::Replace)?;
        Ok(config)
    }
}

pub(super) fn convert_days(day_count: u16) -> std::time::Duration {
    Duration::days(day_count.into()).unsigned_abs()
}

pub(super) fn create_base_parameters(common_name: &str, validity: std::time::Duration) -> CertificateParams {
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

fn create_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))
}

pub(crate) enum WriteMode {
    /// Synced, and refused if the file exists: an authority cannot be recreated.
    CreateDurably,
    /// Not synced: a node certificate can be issued again.
    Replace,
    /// Synced: a node whose first certificate has expired cannot start without its renewed one.
    ReplaceDurably,
}

/// Writes a temporary file and renames it, so that a running node never reads a partial file.
pub(crate) fn write_file(path: &Path, contents: &[u8], permissions: u32, mode: WriteMode) -> Result<()> {
    let write_and_rename = || {
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut file = NamedTempFile::new_in(directory)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(permissions))?;
        file.write_all(contents)?;
        let is_durable = !matches!(mode, WriteMode::Replace);
        if is_durable {
            file.as_file().sync_all()?;
        }
        match mode {
            WriteMode::CreateDurably => file.persist_noclobber(path)?,
            WriteMode::Replace | WriteMode::ReplaceDurably => file.persist(path)?,
        };
        if is_durable {
            fs::File::open(directory)?.sync_all()?;
        }
        anyhow::Ok(())
    };
    write_and_rename().with_context(|| format!("cannot write {}", path.display()))
}
