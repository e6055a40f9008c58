//! The `libvirt` command.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use epochwall_client::local::{AGENT_SOCKET_NAME, AgentClient};
use epochwall_libvirt::{HookOperation, LibvirtHost};
use epochwall_policy::Id;
use tracing_subscriber::filter::LevelFilter;

use super::{LogFormat, start_logging, watch_stop_signals};

#[derive(Args)]
pub struct LibvirtArgs {
    #[command(subcommand)]
    callback: Option<Callback>,
    /// TOML file whose keys are flag names. Flags and environment variables take precedence
    #[arg(long, global = true, env = "EPOCHWALL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The Linux or Open vSwitch bridge that ports are plugged into. Required
    #[arg(long, global = true, env = "EPOCHWALL_BRIDGE")]
    bridge: Option<String>,
    /// Another bridge, for the NICs with this `network`. Repeat it for each network
    #[arg(long, global = true, value_name = "NETWORK=BRIDGE", value_parser = parse_network_bridge)]
    network_bridge: Vec<(Id, String)>,
    /// Bind each port to OVN's logical port with the NIC's id, or with the VM's id for a primary NIC
    #[arg(long, global = true, env = "EPOCHWALL_OVN")]
    ovn: bool,
    /// The agent's data directory
    #[arg(long, global = true, env = "EPOCHWALL_DATA_DIRECTORY", default_value = "/var/lib/epochwall/agent")]
    data_directory: PathBuf,
    /// Where libvirt keeps the status of each running QEMU domain
    #[arg(long, global = true, env = "EPOCHWALL_STATUS_DIRECTORY", default_value = "/run/libvirt/qemu")]
    status_directory: PathBuf,
    /// Where the service and the hook keep their records. A reboot must empty it
    #[arg(long, global = true, env = "EPOCHWALL_RECORD_DIRECTORY", default_value = "/run/epochwall/libvirt")]
    record_directory: PathBuf,
    /// How long a domain's start waits for an agent without a session, as after a reboot
    #[arg(long, global = true, env = "EPOCHWALL_AGENT_TIMEOUT", default_value = "2m", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    agent_timeout: Duration,
    #[arg(long, global = true, env = "EPOCHWALL_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "EPOCHWALL_LOG_LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

#[derive(Subcommand)]
enum Callback {
    /// Run one operation of libvirt's QEMU hook, with the domain's XML on standard input
    Hook { operation: String },
    /// Keep a TAP that libvirt has just created down until it has a port, as the script of its interface
    Isolate { tap: String },
}

fn parse_network_bridge(text: &str) -> Result<(Id, String)> {
    let (network, bridge) = text.split_once('=').context("expected NETWORK=BRIDGE")?;
    Ok((network.parse()?, bridge.to_owned()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_libvirt(arguments: LibvirtArgs) -> Result<()> {
    let host = LibvirtHost {
        agent: AgentClient::new(arguments.data_directory.join(AGENT_SOCKET_NAME)),
        bridge: arguments.bridge.context("--bridge is required")?,
        network_bridges: arguments.network_bridge.into_iter().collect(),
        uses_ovn: arguments.ovn,
        status_directory: arguments.status_directory,
        record_directory: arguments.record_directory,
        agent_timeout: arguments.agent_timeout,
    };
    match arguments.callback {
        Some(Callback::Hook { operation }) => match HookOperation::parse_name(&operation) {
            Some(operation) => host.run_hook(operation, &std::io::read_to_string(std::io::stdin())?).await,
            None => Ok(()),
        },
        Some(Callback::Isolate { tap }) => host.isolate_tap(&tap),
        None => {
            start_logging(arguments.log_format, arguments.log_level);
            let stop_signal = watch_stop_signals()?;
            tracing::info!(version = env!("CARGO_PKG_VERSION"), "following libvirt's domains");
            tokio::select! {
                Err(error) = host.run_service() => Err(error),
                () = stop_signal => Ok(()),
            }
        }
    }
}
