//! Loading and reloading of a node's certificate, key and trusted authorities.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WantsServerCert, WebPkiClientVerifier};
use rustls::server::{NoServerSessionStorage, danger::ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};

use crate::{Identity, TransportConfig, TransportError};

/// AES-128-GCM and X25519 are preferred because they are the cheapest per message and per handshake; see journal/transport.md.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // A rustls server selects P-384 whenever both sides list it, whatever their order; see journal/recovery-time.md.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    #[allow(deprecated, reason = "deprecated for lacking post-quantum key exchange; see docs/security.md")]
    let defaults = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..defaults })
});

/// One consistent version of the three files.
pub(crate) struct Credentials {
    pub(crate) identity: Identity,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: ServerConfig,
    certified_key: Arc<CertifiedKey>,
}

impl Credentials {
    fn load(config: &TransportConfig) -> Result<Self, TransportError> {
        let reject_authorities = |reason: String| TransportError::for_file(&config.ca_file, reason);
        let reject_certificate = |reason: String| TransportError::for_file(&config.certificate_file, reason);
        let mut roots = RootCertStore::empty();
        for authority in read_certificates(&config.ca_file)? {
            roots.add(authority).map_err(|error| reject_authorities(error.to_string()))?;
        }
        let roots = Arc::new(roots);
        let client_verifier = WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&PROVIDER))
            .build()
            .map_err(|error| reject_authorities(error.to_string()))?;

        let chain = read_certificates(&config.certificate_file)?;
        let identity = Identity::from_der(&chain[0]).map_err(|error| reject_certificate(error.to_string()))?;
        client_verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map_err(|error| {
            reject_certificate(format!("verification against {} failed: {error}", config.ca_file.display()))
        })?;
        let key = PrivateKeyDer::from_pem_file(&config.key_file)
            .map_err(|error| TransportError::for_file(&config.key_file, format!("cannot read a key: {error}")))?;
        let certified_key = Arc::new(CertifiedKey::from_der(chain, key, &PROVIDER).map_err(|error| {
            reject_certificate(format!("cannot be used with the key in {}: {error}", config.key_file.display()))
        })?);
        let resolver = Arc::new(SingleCertAndKey::from(Arc::clone(&certified_key)));

        // Without resumption, every link is verified against the current authorities and the current time.
        let mut client_config = ClientConfig::builder_with_provider(Arc::clone(&PROVIDER))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ChainVerifier(roots)))
            .with_client_cert_resolver(resolver.clone());
        client_config.resumption = Resumption::disabled();
        let mut server_config = create_server_builder(client_verifier).with_cert_resolver(resolver);
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;
        Ok(Self { identity, client_config: Arc::new(client_config), server_config, certified_key })
    }
}

fn create_server_builder(verifier: Arc<dyn ClientCertVerifier>) -> ConfigBuilder<ServerConfig, WantsServerCert> {
    ServerConfig::builder_with_provider(Arc::clone(&PROVIDER))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("PROVIDER has TLS 1.3 cipher suites")
        .with_client_cert_verifier(verifier)
}

/// Returns the certificates of a PEM file, of which there is at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TransportError::for_file(path, format!("cannot read certificates: {error}")))?;
    if certificates.is_empty() {
        return Err(TransportError::for_file(path, "contains no PEM certificate"));
    }
    Ok(certificates)
}

/// Inode, size and change time of each of the three files; `None` for a missing file.
type FileStamps = [Option<(u64, u64, i64, i64)>; 3];

fn read_file_stamps(config: &TransportConfig) -> FileStamps {
    [&config.ca_file, &config.certificate_file, &config.key_file].map(|path| {
        let metadata = path.metadata().ok()?;
        Some((metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
    })
}

/// The newest valid credentials. The files are checked when a connection needs them, so no timer runs.
pub(crate) struct CredentialStore {
    config: TransportConfig,
    state: Mutex<StoreState>,
}

struct StoreState {
    credentials: Arc<Credentials>,
    /// Taken before `credentials` was read, so a concurrent replacement causes another reload.
    loaded_stamps: FileStamps,
    /// The files that were last rejected. They are retried, as the cause may be transient, but logged only once.
    rejected_stamps: Option<FileStamps>,
}

impl CredentialStore {
    pub(crate) fn load(config: &TransportConfig) -> Result<Self, TransportError> {
        let loaded_stamps = read_file_stamps(config);
        let credentials = Arc::new(Credentials::load(config)?);
        let state = Mutex::new(StoreState { credentials, loaded_stamps, rejected_stamps: None });
        Ok(Self { config: config.clone(), state })
    }

    pub(crate) fn get_loaded(&self) -> Arc<Credentials> {
        Arc::clone(&self.state.lock().credentials)
    }

    /// Reloads changed files first. Invalid files, as in the middle of a rotation, leave the old credentials in use.
    pub(crate) fn get_current(&self) -> Arc<Credentials> {
        let stamps = read_file_stamps(&self.config);
        let mut state = self.state.lock();
        if stamps != state.loaded_stamps {
            match self.load_replacement(&state.credentials.identity) {
                Ok(credentials) => {
                    tracing::info!(serial = credentials.identity.serial, "reloaded the TLS credentials");
                    state.credentials = Arc::new(credentials);
                    state.loaded_stamps = stamps;
                }
                Err(error) if state.rejected_stamps.replace(stamps) != Some(stamps) => {
                    tracing::warn!(%error, "the changed TLS credentials are invalid; the previous ones stay in use");
                }
                Err(_) => {}
            }
        }
        Arc::clone(&state.credentials)
    }

    fn load_replacement(&self, current: &Identity) -> Result<Credentials, TransportError> {
        let credentials = Credentials::load(&self.config)?;
        let replacement = &credentials.identity;
        if (replacement.role, &replacement.id) != (current.role, &current.id) {
            let reason = format!("names {replacement}, but this node is {current}");
            return Err(TransportError::for_file(&self.config.certificate_file, reason));
        }
        Ok(credentials)
    }

    pub(crate) fn create_https_server_config(self: &Arc<Self>) -> ServerConfig {
        create_server_builder(WebPkiClientVerifier::no_client_auth()).with_cert_resolver(self.clone())
    }
}

impl ResolvesServerCert for CredentialStore {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.get_current().certified_key))
    }
}

impl fmt::Debug for CredentialStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CredentialStore").field("config", &self.config).finish_non_exhaustive()
    }
}

/// Verifies a server's chain, validity and key usage but no host name. The handshake checks the role and id instead.
#[derive(Debug)]
struct ChainVerifier(Arc<RootCertStore>);

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let certificate = ParsedCertificate::try_from(end_entity)?;
        let algorithms = PROVIDER.signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&certificate, &self.0, intermediates, now, algorithms)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
