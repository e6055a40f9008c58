//! A node's entry point to the network.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochwall_names::NameCache;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::certificates::{AUTHORITY_NAME, get_certificate_path, get_key_path};
use crate::credentials::{CredentialStore, OwnExpiry};
use crate::destinations::Destinations;
use crate::handshake::run_client_handshake;
use crate::local_routes::LocalRoutes;
use crate::revocation::LinkRegistry;
use crate::{ExpectedPeer, Identity, Link, Listener, Role, TransportError};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct TransportConfig {
    /// PEM file with the trusted certificate authorities
    #[arg(long, env = "EPOCHWALL_CA_FILE", value_name = "FILE")]
    pub ca_file: PathBuf,
    /// PEM file with this node's certificate, which states its role and id
    #[arg(long, env = "EPOCHWALL_CERTIFICATE_FILE", value_name = "FILE")]
    pub certificate_file: PathBuf,
    /// PEM file with this node's private key
    #[arg(long, env = "EPOCHWALL_KEY_FILE", value_name = "FILE")]
    pub key_file: PathBuf,
    /// Directory in which the renewed certificate and the revoked serial numbers are kept [default: an agent's data directory, or that of --certificate-file]
    #[arg(long, env = "EPOCHWALL_RENEWAL_DIRECTORY", value_name = "DIRECTORY")]
    pub renewal_directory: Option<PathBuf>,
    /// Local IP address of outbound connections [default: chosen by the kernel]
    #[arg(long, env = "EPOCHWALL_SOURCE_ADDRESS", value_name = "IP")]
    pub source_address: Option<IpAddr>,
}

impl TransportConfig {
    /// Names `ca.pem`, `<id>.pem` and `<id>.key` in `directory`.
    pub fn from_directory(directory: &Path, id: &str) -> Self {
        Self {
            ca_file: get_certificate_path(directory, AUTHORITY_NAME),
            certificate_file: get_certificate_path(directory, id),
            key_file: get_key_path(directory, id),
            renewal_directory: None,
            source_address: None,
        }
    }

    /// Returns the path of the renewed certificate: the name of `certificate_file`, with the suffix `.renewed`.
    pub fn get_renewal_file(&self) -> PathBuf {
        let mut name = self.certificate_file.file_name().unwrap_or_default().to_owned();
        name.push(".renewed");
        match &self.renewal_directory {
            Some(directory) => directory.join(name),
            None => self.certificate_file.with_file_name(name),
        }
    }
}

/// A protocol spoken over links.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    /// The ALPN name, which ends with the wire version: `epochwall/raft/1`.
    pub name: &'static str,
    /// The roles that may connect.
    pub client_roles: &'static [Role],
    pub max_client_message_bytes: usize,
    pub max_server_message_bytes: usize,
}

/// Creates links with one node's credentials. Clones share the credentials and the revoked serial numbers.
#[derive(Clone)]
pub struct Endpoint {
    pub(crate) credentials: Arc<CredentialStore>,
    /// Held during an agent's check of its files, so that a stalled disk occupies one thread.
    pub(crate) credential_check_permit: Arc<tokio::sync::Mutex<()>>,
    pub(crate) registry: LinkRegistry,
    /// Keyed by service name.
    pub(crate) service_runtimes: Arc<Mutex<HashMap<&'static str, Vec<Handle>>>>,
    pub(crate) local_routes: LocalRoutes,
    source_address: Option<IpAddr>,
    renewal_file: Arc<Path>,
}

impl Endpoint {
    /// Loads and verifies the credentials. Files replaced later take effect for new connections, and a new serial number
    /// closes the earlier ones.
    pub fn new(config: &TransportConfig) -> Result<Self, TransportError> {
        Self::load(config, OwnExpiry::Refused)
    }

    pub(crate) fn load(config: &TransportConfig, own_expiry: OwnExpiry) -> Result<Self, TransportError> {
        let registry = LinkRegistry::load(config.get_renewal_file().with_extension("revoked"))?;
        let credentials = Arc::new(CredentialStore::load(config, registry.clone(), own_expiry)?);
        Ok(Self {
            credential_check_permit: Arc::default(),
            credentials,
            registry,
            service_runtimes: Arc::default(),
            local_routes: LocalRoutes::new(NameCache::get_shared().clone()),
            source_address: config.source_address,
            renewal_file: config.get_renewal_file().into(),
        })
    }

    /// The role and id never change; the serial number is that of the most recently loaded certificate.
    pub fn get_identity(&self) -> Identity {
        self.credentials.get_loaded().identity.clone()
    }

    /// Returns the path of the renewed certificate. The node keeps its other small files beside it.
    pub fn get_renewal_file(&self) -> &Path {
        &self.renewal_file
    }

    /// Returns the local address of outbound traffic, if one is configured.
    pub fn get_source_address(&self) -> Option<IpAddr> {
        self.source_address
    }

    /// Makes this node's own connections to `advertised_address` go to `listen_address`, without a name lookup.
    pub fn add_local_route(&self, advertised_address: &str, listen_address: SocketAddr) {
        self.local_routes.add_route(advertised_address, listen_address);
    }

    /// Connects to `host:port` and returns once each side has accepted the other, or fails within 5 s. The first lookup
    /// of a name precedes that time.
    pub async fn connect(
        &self,
        address: &str,
        service: Service,
        expected: ExpectedPeer,
    ) -> Result<Link, TransportError> {
        self.connect_to_any_service(address, &[service], expected).await
    }

    /// Like [`Self::connect`], for the first of the server's services that is among `services`.
    pub async fn connect_to_any_service(
        &self,
        address: &str,
        services: &[Service],
        expected: ExpectedPeer,
    ) -> Result<Link, TransportError> {
        // Boxed so that the handshake's state does not stay in the caller's future for the life of the link.
        Box::pin(async {
            let mut destinations = Destinations::resolve(address, self.source_address, &self.local_routes).await?;
            let open_link =
                async { run_client_handshake(self, destinations.connect_stream().await?, services, &expected).await };
            apply_handshake_timeout(open_link).await.inspect(|_| destinations.confirm_address())
        })
        .await
    }

    pub async fn listen(&self, address: SocketAddr, services: &[Service]) -> io::Result<Listener> {
        Listener::bind(self.clone(), address, services)
    }

    /// Registers later links of `service` with a random one of `runtimes`, so that their I/O does not depend on the
    /// runtime that accepted or opened them. It applies to every clone of this endpoint.
    pub fn set_service_runtimes(&self, service: Service, runtimes: Vec<Handle>) {
        self.service_runtimes.lock().insert(service.name, runtimes);
    }

    /// Closes the links of revoked hexadecimal serial numbers, and refuses their handshakes. Those of earlier calls stay
    /// revoked, also after a restart: the set is saved beside the renewed certificate.
    ///
    /// An entry that [`normalize_serial`](crate::normalize_serial) rejects matches no certificate.
    pub fn set_revoked_serials(&self, serials: HashSet<String>) {
        self.registry.set_revoked_serials(serials);
    }

    /// Returns every serial number that this node has known as revoked, in any history.
    pub fn list_revoked_serials(&self) -> Vec<String> {
        self.registry.list_revoked_serials()
    }

    /// Replaces the serial numbers that are refused because their revocation may be committed. They are not saved.
    pub fn set_provisional_serials(&self, serials: HashSet<String>) {
        self.registry.set_provisional_serials(serials);
    }

    /// A configuration that presents this node's current certificate, requests none, and has no ALPN names.
    pub fn create_https_server_config(&self) -> Arc<rustls::ServerConfig> {
        Arc::new(self.credentials.create_https_server_config())
    }
}

pub(crate) async fn apply_handshake_timeout(
    handshake: impl Future<Output = Result<Link, TransportError>>,
) -> Result<Link, TransportError> {
    let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
    outcome.unwrap_or(Err(TransportError::HandshakeTimeout(HANDSHAKE_TIMEOUT)))
}
