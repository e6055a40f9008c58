//! The commands that run one node.

mod agent;
mod config_file;
mod libvirt;
mod log_output;
mod monitoring;
mod relay;
mod store;
mod store_init;
mod witness;

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use epochwall_policy::Id;
use epochwall_protocol::Location;
use epochwall_transport::{Endpoint, Listener, Role, Service, TransportConfig, reserve_file_descriptors};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

pub use self::config_file::expand_config_file;

const DEFAULT_THREAD_LIMIT: usize = 8;

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run a store node, or create a cluster with `store init`
    Store(Box<store::StoreCommand>),
    /// Run a relay, which serves about 1,000 hosts and keeps nothing on disk
    Relay(Box<relay::RelayArgs>),
    /// Run a witness, which renews leases over UDP and keeps no state on disk
    Witness(Box<witness::WitnessArgs>),
    /// Run a host's agent, which filters the traffic of its VMs
    Agent(Box<agent::AgentArgs>),
    /// Run a host's service for libvirt, which plugs the ports of its domains and follows their migrations
    Libvirt(Box<libvirt::LibvirtArgs>),
}

impl NodeCommand {
    pub fn run(self) -> Result<()> {
        log_output::limit_panic_output();
        let result = match self {
            Self::Store(command) => command.run(),
            Self::Relay(arguments) => relay::run_relay(*arguments),
            Self::Witness(arguments) => witness::run_witness(*arguments),
            Self::Agent(arguments) => agent::run_agent(*arguments),
            Self::Libvirt(arguments) => libvirt::run_libvirt(*arguments),
        };
        // The caller prints the error.
        result.inspect_err(|_| log_output::start_exit_timer(|| std::process::exit(1)))
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Args)]
struct CommonArgs {
    /// TOML file whose keys are flag names. Flags and environment variables take precedence
    #[arg(long, env = "EPOCHWALL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    transport: TransportConfig,
    /// Address for links from other nodes
    #[arg(long, env = "EPOCHWALL_LISTEN", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Address at which other nodes reach this one [default: the listen address]
    #[arg(long, env = "EPOCHWALL_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// The rack that fails together with this node
    #[arg(long, env = "EPOCHWALL_FAILURE_DOMAIN", default_value = "default", value_parser = parse_name)]
    failure_domain: String,
    /// A part of the network. An agent uses the relays of its own zone while any of them is healthy, and its zone's witnesses
    /// if `store init --zone-witness` has named them
    #[arg(long, env = "EPOCHWALL_ZONE", value_parser = parse_name)]
    zone: Option<String>,
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP and without a token
    #[arg(long, env = "EPOCHWALL_METRICS_LISTEN", value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    #[arg(long, env = "EPOCHWALL_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// off, error, warn, info, debug or trace
    #[arg(long, env = "EPOCHWALL_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

#[derive(Args)]
struct ServerArgs {
    /// Addresses of the store nodes
    #[arg(long, env = "EPOCHWALL_STORES", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    #[arg(value_parser = parse_address)]
    stores: Vec<String>,
    /// Number of threads that serve agents, and of those for other work [default: one per core, up to 8]
    #[arg(long, env = "EPOCHWALL_THREADS")]
    threads: Option<NonZero<usize>>,
}

/// A node that is listening.
struct Node {
    endpoint: Endpoint,
    listener: Listener,
    location: Location,
}

impl CommonArgs {
    async fn start_node(&self, role: Role, services: &[Service], stores: &[String]) -> Result<Node> {
        self.start_listening(self.create_endpoint(role, None, stores).await?, services).await
    }

    /// `seeds` are the addresses of relays or store nodes, through which a lost renewal is replaced.
    async fn create_endpoint(
        &self,
        role: Role,
        default_renewal_directory: Option<&Path>,
        seeds: &[String],
    ) -> Result<Endpoint> {
        self.start_logging();
        let renewal_directory =
            self.transport.renewal_directory.as_deref().or(default_renewal_directory).map(PathBuf::from);
        let config = TransportConfig { renewal_directory, ..self.transport.clone() };
        let endpoint = epochwall_transport::renewal::create_endpoint(&config, seeds).await?;
        let (identity, certificate) = (endpoint.get_identity(), self.transport.certificate_file.display());
        ensure!(identity.role == role, "{certificate} is the certificate of {identity}; expected the role {role}");
        Ok(endpoint)
    }

    async fn start_listening(&self, endpoint: Endpoint, services: &[Service]) -> Result<Node> {
        let listener = endpoint.listen(self.listen, services).await?;
        let location = self.announce_location(&endpoint, listener.get_local_address())?;
        endpoint.add_local_route(&location.address, listener.get_local_address());
        Ok(Node { endpoint, listener, location })
    }

    /// Logs the start of the node that listens on `local_address`, and returns its location.
    fn announce_location(&self, endpoint: &Endpoint, local_address: SocketAddr) -> Result<Location> {
        let advertised_address = match &self.advertise {
            Some(address) => address.clone(),
            None => require_reachable(local_address, "--advertise")?.to_string(),
        };
        let (identity, version) = (endpoint.get_identity(), env!("CARGO_PKG_VERSION"));
        tracing::info!(role = %identity.role, id = %identity.id, address = advertised_address, version, "starting");
        let (failure_domain, zone) = (self.failure_domain.clone(), self.zone.clone());
        Ok(Location { address: advertised_address, failure_domain, zone })
    }

    fn start_logging(&self) {
        start_logging(self.log_format, self.log_level);
    }
}

fn start_logging(log_format: LogFormat, log_level: LevelFilter) {
    let library_level = if log_level > LevelFilter::DEBUG { log_level } else { LevelFilter::OFF };
    let filter = Targets::new().with_target("epochwall", log_level).with_default(library_level);
    let output = std::sync::Arc::new(log_output::LogOutput::new(log_format));
    let layer = tracing_subscriber::fmt::layer().with_writer(output).with_target(false);
    let layer = if log_format == LogFormat::Json { layer.json().flatten_event(true).boxed() } else { layer.boxed() };
    let _ = tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer).with(filter));
}

impl ServerArgs {
    /// Also raises the soft limit on open files, because a server holds a socket for each of its hosts.
    fn create_runtime(&self) -> Result<Runtime> {
        reserve_file_descriptors().context("cannot raise the open file limit")?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count = self.threads.map_or(core_count.clamp(2, DEFAULT_THREAD_LIMIT), NonZero::get);
        Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?)
    }
}

fn require_reachable(address: SocketAddr, flag: &str) -> Result<SocketAddr> {
    ensure!(!address.ip().is_unspecified(), "other nodes cannot connect to {address}; set {flag}");
    Ok(address)
}

fn parse_name(text: &str) -> Result<String> {
    let is_valid = (1..=255).contains(&text.len()) && !text.contains(char::is_control);
    ensure!(is_valid, "expected 1 to 255 bytes without control characters");
    Ok(text.to_owned())
}

fn parse_address(text: &str) -> Result<String> {
    let parts = text.trim().rsplit_once(':').filter(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    ensure!(parts.is_some(), "expected HOST:PORT, such as store-1.example.com:7400");
    parse_name(text.trim())
}

pub fn parse_node_address(text: &str) -> Result<(Id, String)> {
    let (id, address) = text.split_once('=').context("expected ID=HOST:PORT")?;
    Ok((id.parse()?, parse_address(address)?))
}

/// Registers for SIGTERM and SIGINT now. The future completes when either arrives.
fn watch_stop_signals() -> Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    })
}
