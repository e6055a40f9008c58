//! PKCS#10 requests, through which a node gets a certificate without disclosing its private key.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use epochwall_transport::Role;
use epochwall_transport::certificates::{CERTIFICATE_FILE_MODE, WriteMode, write_file};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData, SubjectPublicKeyInfo,
};
use x509_parser::pem::Pem;
use x509_parser::prelude::{FromDer, X509CertificationRequest};

use crate::authority::KEY_FILE_MODE;

const MAX_REQUEST_FILE_BYTES: u64 = 64 * 1024;

/// The public keys that a node's certificates bind.
pub(crate) struct NodeKeys {
    pub node_key: SubjectPublicKeyInfo,
    /// That of a store's [renewal](epochwall_transport::renewal) issuer. No other role has one.
    pub issuer_key: Option<SubjectPublicKeyInfo>,
}

pub(crate) fn get_request_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.csr"))
}

/// Returns a node's own private key, followed by its renewal issuer's if `role` has one.
pub(crate) fn generate_keys(role: Role) -> Result<Vec<KeyPair>> {
    (0..count_keys(role)).map(|_| Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)).collect()
}

fn count_keys(role: Role) -> usize {
    1 + usize::from(role == Role::Store)
}

/// Writes the new private keys of a node to `key_file`, and one request for each to `request_file`. Neither may exist.
pub(crate) fn create_request(role: Role, key_file: &Path, request_file: &Path) -> Result<()> {
    for path in [key_file, request_file] {
        ensure!(!path.exists(), "{} already exists, and is never overwritten; choose another path", path.display());
    }
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, format!("Epochwall {role}"));
    let (mut keys, mut requests) = (String::new(), String::new());
    for key in generate_keys(role)? {
        keys += &key.serialize_pem();
        requests += &parameters.serialize_request(&key)?.pem()?;
    }
    write_file(key_file, keys.as_bytes(), KEY_FILE_MODE, WriteMode::CreateDurably)?;
    // A key without a request is useless, and would block a retry.
    write_file(request_file, requests.as_bytes(), CERTIFICATE_FILE_MODE, WriteMode::CreateDurably)
        .inspect_err(|_| drop(fs::remove_file(key_file)))
}

impl NodeKeys {
    /// `keys` has the order of [`generate_keys`].
    fn from_keys(keys: Vec<SubjectPublicKeyInfo>) -> Self {
        let mut keys = keys.into_iter();
        Self { node_key: keys.next().expect("every role has a key"), issuer_key: keys.next() }
    }

    pub fn from_private_keys(keys: &[KeyPair]) -> Result<Self> {
        let keys = keys.iter().map(|key| SubjectPublicKeyInfo::from_der(&key.subject_public_key_info()));
        Ok(Self::from_keys(keys.collect::<Result<_, _>>()?))
    }

    /// Verifies the signatures of the requests in `path`, and takes only their public keys.
    pub fn read_request(path: &Path, role: Role) -> Result<Self> {
        let read_keys = || {
            let mut text = Vec::new();
            File::open(path)?.take(MAX_REQUEST_FILE_BYTES + 1).read_to_end(&mut text)?;
            ensure!(text.len() as u64 <= MAX_REQUEST_FILE_BYTES, "it exceeds {MAX_REQUEST_FILE_BYTES} bytes");
            let blocks = Pem::iter_from_buffer(&text).map(|block| verify_request(&block.context("it is not PEM")?));
            let keys = blocks.collect::<Result<Vec<_>>>()?;
            let (count, expected_count) = (keys.len(), count_keys(role));
            ensure!(
                count == expected_count,
                "the number of PEM certificate requests is {count}, and role {role} needs {expected_count}; \
                 run `epochwall certificate request --role {role}` on the node"
            );
            Ok(Self::from_keys(keys))
        };
        read_keys().with_context(|| format!("cannot use the request file {}", path.display()))
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        [&self.node_key].into_iter().chain(&self.issuer_key).map(PublicKeyData::der_bytes)
    }
}

/// Returns the request's public key, once the signature has proved that the requester holds the private key.
fn verify_request(block: &Pem) -> Result<SubjectPublicKeyInfo> {
    ensure!(block.label.ends_with("CERTIFICATE REQUEST"), "it holds a {:?}, not a CERTIFICATE REQUEST", block.label);
    let Ok(([], request)) = X509CertificationRequest::from_der(&block.contents) else {
        bail!("it is not a signed PKCS#10 request");
    };
    let key = SubjectPublicKeyInfo::from_der(request.certification_request_info.subject_pki.raw).ok();
    let key = key.filter(|key| key.algorithm() == &PKCS_ECDSA_P256_SHA256).context("its key is not ECDSA P-256")?;
    request.verify_signature().map_err(|error| anyhow!("its signature is not valid for its public key ({error})"))?;
    Ok(key)
}
