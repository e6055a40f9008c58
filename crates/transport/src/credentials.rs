//! Loading and reloading of a node's certificate, key and trusted authorities.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert, WantsServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio::sync::watch;

use crate::certificates::{RenewalIssuer, is_renewal_issuer, parse_certificate};
use crate::handshake::list_protocol_names;
use crate::renewal::CertificateStatus;
use crate::revocation::LinkRegistry;
use crate::services::LOST_RENEWAL;
use crate::verifier::ChainVerifier;
use crate::{Identity, TransportConfig, TransportError};

/// AES-128-GCM and X25519 are preferred because they are the cheapest per message and per handshake; see journal/transport.md.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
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

/// One consistent version of the node's files.
pub(crate) struct Credentials {
    pub(crate) identity: Identity,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: ServerConfig,
    /// Accepts expired clients, and only for [`LOST_RENEWAL`].
    pub(crate) lost_renewal_config: Arc<ServerConfig>,
    pub(crate) certified_key: Arc<CertifiedKey>,
    /// Lacks the original certificate of a renewed chain, which means nothing to an HTTPS client.
    https_key: Arc<CertifiedKey>,
    pub(crate) verifier: Arc<ChainVerifier>,
    pub(crate) status: CertificateStatus,
    pub(crate) issuer: Option<RenewalIssuer>,
}

/// Whether a node's own certificate may have expired.
#[derive(Clone, Copy)]
pub(crate) enum OwnExpiry {
    Refused,
    Accepted,
}

impl Credentials {
    fn load(config: &TransportConfig, own_expiry: OwnExpiry) -> Result<Self, TransportError> {
        let reject_authorities = |reason: String| TransportError::for_file(&config.ca_file, reason);
        let reject_certificate = |reason: String| TransportError::for_file(&config.certificate_file, reason);
        let mut roots = RootCertStore::empty();
        let authorities = read_certificates(&config.ca_file)?;
        for authority in &authorities {
            roots.add(authority.clone()).map_err(|error| reject_authorities(error.to_string()))?;
        }
        let verifier = Arc::new(ChainVerifier::new(roots).map_err(|error| reject_authorities(error.to_string()))?);

        let mut original = read_certificates(&config.certificate_file)?;
        // `certificate sign` cannot append a store's renewal issuer to the key file, so it follows the node's certificate.
        let has_issuer =
            matches!(&original[..], [_, der] if parse_certificate(der).is_ok_and(|it| is_renewal_issuer(&it)));
        let issuer_certificate = original.pop_if(|_| has_issuer);
        let identity = Identity::from_der(&original[0]).map_err(|error| reject_certificate(error.to_string()))?;
        // A renewal of an earlier certificate is obsolete, and a damaged one must not hide a valid original.
        let renewed = read_certificates(&config.get_renewal_file())
            .ok()
            .filter(|chain| chain.len() == 3 && chain[2] == original[0] && verifier.verify_chain(chain).is_ok());
        let is_renewed = renewed.is_some();
        let chain = renewed.unwrap_or(original);
        let lenient_verifier = Arc::new(verifier.accept_expired_clients());
        let own_verifier = match own_expiry {
            OwnExpiry::Refused => &verifier,
            OwnExpiry::Accepted => &lenient_verifier,
        };
        own_verifier.verify_chain(&chain).map_err(|error| {
            let (ca_file, renewal_file) = (config.ca_file.display(), config.get_renewal_file());
            let renewal_file = renewal_file.display();
            reject_certificate(format!(
                "verification against {ca_file} failed: {error}; {renewal_file} holds no valid renewal"
            ))
        })?;
        let status = CertificateStatus::read(&chain, &authorities)?;
        let issuer = RenewalIssuer::load(&config.key_file, issuer_certificate)
            .map_err(|error| TransportError::for_file(&config.key_file, format!("cannot read a key: {error:#}")))?;
        let key = PrivateKeyDer::from_pem_file(&config.key_file)
            .map_err(|error| TransportError::for_file(&config.key_file, format!("cannot read a key: {error}")))?;
        let certified_key = Arc::new(CertifiedKey::from_der(chain, key, &PROVIDER).map_err(|error| {
            reject_certificate(format!("cannot be used with the key in {}: {error}", config.key_file.display()))
        })?);
        let mut https_key = Arc::clone(&certified_key);
        if is_renewed {
            Arc::make_mut(&mut https_key).cert.pop();
        }
        let resolver = Arc::new(SingleCertAndKey::from(Arc::clone(&certified_key)));

        // Without resumption, every link is verified against the current authorities and the current time.
        let mut client_config = ClientConfig::builder_with_provider(Arc::clone(&PROVIDER))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(resolver.clone());
        client_config.resumption = Resumption::disabled();
        let [server_config, mut lost_renewal_config] = [verifier.clone(), lenient_verifier].map(|verifier| {
            let mut server_config = create_server_builder(verifier).with_cert_resolver(resolver.clone());
            server_config.session_storage = Arc::new(NoServerSessionStorage {});
            server_config.send_tls13_tickets = 0;
            server_config
        });
        lost_renewal_config.alpn_protocols = list_protocol_names(&[LOST_RENEWAL]);
        Ok(Self {
            identity,
            client_config: Arc::new(client_config),
            server_config,
            lost_renewal_config: Arc::new(lost_renewal_config),
            certified_key,
            https_key,
            verifier,
            status,
            issuer,
        })
    }
}

fn create_server_builder(verifier: Arc<dyn ClientCertVerifier>) -> ConfigBuilder<ServerConfig, WantsServerCert> {
    ServerConfig::builder_with_provider(Arc::clone(&PROVIDER))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("PROVIDER has TLS 1.3 cipher suites")
        .with_client_cert_verifier(verifier)
}

/// Returns the certificates of a PEM file, of which there is at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TransportError::for_file(path, format!("cannot read certificates: {error}")))?;
    if certificates.is_empty() {
        return Err(TransportError::for_file(path, "contains no PEM certificate"));
    }
    Ok(certificates)
}

/// Inode, size and change time of each of the four files; `None` for a missing file.
type FileStamps = [Option<(u64, u64, i64, i64)>; 4];

fn read_file_stamps(config: &TransportConfig) -> FileStamps {
    [&config.ca_file, &config.certificate_file, &config.key_file, &config.get_renewal_file()].map(|path| {
        let metadata = path.metadata().ok()?;
        Some((metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
    })
}

/// The newest valid credentials. The files are checked when a connection needs them, so no timer runs.
pub(crate) struct CredentialStore {
    config: TransportConfig,
    /// Never locked during a file access.
    credentials: Mutex<Arc<Credentials>>,
    /// Locked during a reload.
    state: Mutex<StoreState>,
    registry: LinkRegistry,
    /// Changes with each reload.
    reloads: watch::Sender<()>,
}

struct StoreState {
    /// Taken before the credentials were read, so a concurrent replacement causes another reload.
    loaded_stamps: FileStamps,
    /// The files that were last rejected. They are retried, as the cause may be transient, but logged only once.
    rejected_stamps: Option<FileStamps>,
}

impl CredentialStore {
    pub(crate) fn load(
        config: &TransportConfig,
        registry: LinkRegistry,
        own_expiry: OwnExpiry,
    ) -> Result<Self, TransportError> {
        let loaded_stamps = read_file_stamps(config);
        let credentials = Mutex::new(Arc::new(Credentials::load(config, own_expiry)?));
        let state = Mutex::new(StoreState { loaded_stamps, rejected_stamps: None });
        Ok(Self { config: config.clone(), credentials, state, registry, reloads: watch::Sender::new(()) })
    }

    pub(crate) fn get_config(&self) -> &TransportConfig {
        &self.config
    }

    pub(crate) fn subscribe_to_reloads(&self) -> watch::Receiver<()> {
        self.reloads.subscribe()
    }

    pub(crate) fn get_renewal_file(&self) -> PathBuf {
        self.config.get_renewal_file()
    }

    pub(crate) fn get_loaded(&self) -> Arc<Credentials> {
        Arc::clone(&self.credentials.lock())
    }

    /// Reloads changed files first. Invalid files, as in the middle of a rotation, leave the old credentials in use.
    pub(crate) fn get_current(&self) -> Arc<Credentials> {
        let stamps = read_file_stamps(&self.config);
        let mut state = self.state.lock();
        if stamps != state.loaded_stamps {
            let previous = self.get_loaded();
            match self.load_replacement(&previous.identity) {
                Ok(credentials) => {
                    tracing::info!(serial = credentials.identity.serial, "reloaded the TLS credentials");
                    let mut loaded = self.credentials.lock();
                    if credentials.identity.serial != previous.identity.serial {
                        self.registry.record_rotation(&credentials.identity.serial);
                    }
                    *loaded = Arc::new(credentials);
                    drop(loaded);
                    state.loaded_stamps = stamps;
                    self.reloads.send_replace(());
                }
                Err(error) if state.rejected_stamps.replace(stamps) != Some(stamps) => {
                    tracing::warn!(%error, "the changed TLS credentials are invalid; the previous ones stay in use");
                }
                Err(_) => {}
            }
        }
        self.get_loaded()
    }

    fn load_replacement(&self, current: &Identity) -> Result<Credentials, TransportError> {
        let credentials = Credentials::load(&self.config, OwnExpiry::Refused)?;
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
        Some(Arc::clone(&self.get_current().https_key))
    }
}

impl fmt::Debug for CredentialStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CredentialStore").field("config", &self.config).finish_non_exhaustive()
    }
}
