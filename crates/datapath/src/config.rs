//! The datapath's command-line options.

use clap::{Args, Command, FromArgMatches, ValueEnum, value_parser};

/// Thirty days. The transfer format stores a remaining time as 32 bits of milliseconds.
const MAX_TIMEOUT_SECONDS: i64 = 30 * 86_400;

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Datapath")]
pub struct DatapathConfig {
    /// Number of packet worker threads
    #[arg(long, env = "EPOCHWALL_WORKERS", default_value_t = 1, value_parser = value_parser!(u16).range(1..=256))]
    pub workers: u16,
    /// Pin the workers to these CPUs, in order [default: not pinned]
    #[arg(long, env = "EPOCHWALL_WORKER_CPUS", value_delimiter = ',', value_name = "CPU,...")]
    pub worker_cpus: Vec<usize>,
    /// Whether the kernel forwards the permitted connections of a port between two interfaces
    #[arg(long, env = "EPOCHWALL_FLOW_CACHE", value_enum, default_value_t = FlowCacheMode::Auto)]
    pub flow_cache: FlowCacheMode,
    /// Open the probe port on this UDP address. It is unauthenticated and creates connections: use it only for tests
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "EPOCHWALL_PROBE_ADDRESS", value_name = "IP:PORT")]
    pub probe_address: Option<std::net::SocketAddr>,
    /// Send this many synthetic packets per second through each open gate, for load tests. They create connections
    /// with 198.19.0.0/16 and are never transmitted
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "EPOCHWALL_SYNTHETIC_RATE", value_parser = value_parser!(u32).range(1..))]
    pub synthetic_rate: Option<u32>,
    /// Number of flows in each VM's synthetic stream
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "EPOCHWALL_SYNTHETIC_FLOWS", default_value_t = 1000,
        value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub synthetic_flows: u32,
    /// Reset each synthetic TCP connection after its handshake, so that the stream keeps changing the table
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "EPOCHWALL_SYNTHETIC_CHURN")]
    pub synthetic_churn: bool,
    #[command(flatten)]
    pub connections: ConnectionConfig,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FlowCacheMode {
    /// Wherever the kernel and the agent's capabilities allow it
    Auto,
    Off,
}

/// The limit and the idle timeouts of each VM's connection table.
#[derive(Args, Clone, Copy, Debug)]
pub struct ConnectionConfig {
    /// Most tracked connections per VM; each uses about 115 bytes
    #[arg(long, env = "EPOCHWALL_MAX_CONNECTIONS", default_value_t = 262_144,
        value_parser = value_parser!(u32).range(1..=1 << 24))]
    pub max_connections: u32,
    /// Idle timeout of an established TCP connection
    #[arg(long, env = "EPOCHWALL_TCP_ESTABLISHED_TIMEOUT_SECONDS", default_value_t = 432_000,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub tcp_established_timeout_seconds: u32,
    /// Idle timeout of a TCP connection during its handshake, and after it has closed
    #[arg(long, env = "EPOCHWALL_TCP_HANDSHAKE_TIMEOUT_SECONDS", default_value_t = 60,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub tcp_handshake_timeout_seconds: u32,
    /// Idle timeout of a TCP connection that one side has closed
    #[arg(long, env = "EPOCHWALL_TCP_HALF_CLOSED_TIMEOUT_SECONDS", default_value_t = 120,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub tcp_half_closed_timeout_seconds: u32,
    /// Idle timeout of a UDP flow that is not a stream
    #[arg(long, env = "EPOCHWALL_UDP_TIMEOUT_SECONDS", default_value_t = 30,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub udp_timeout_seconds: u32,
    /// Idle timeout of a UDP stream: a flow that had a packet 2 s or more after its first reply
    #[arg(long, env = "EPOCHWALL_UDP_ANSWERED_TIMEOUT_SECONDS", default_value_t = 180,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub udp_answered_timeout_seconds: u32,
    /// Idle timeout of an ICMP echo exchange
    #[arg(long, env = "EPOCHWALL_ICMP_TIMEOUT_SECONDS", default_value_t = 30,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub icmp_timeout_seconds: u32,
    /// Idle timeout of a flow of any other protocol
    #[arg(long, env = "EPOCHWALL_OTHER_TIMEOUT_SECONDS", default_value_t = 600,
        value_parser = value_parser!(u32).range(1..=MAX_TIMEOUT_SECONDS))]
    pub other_timeout_seconds: u32,
}

impl Default for DatapathConfig {
    /// Returns the defaults of the options, ignoring the environment.
    fn default() -> Self {
        let command = Self::augment_args(Command::new("datapath")).mut_args(|argument| argument.env(None));
        Self::from_arg_matches(&command.get_matches_from(["datapath"])).expect("every option has a valid default")
    }
}
