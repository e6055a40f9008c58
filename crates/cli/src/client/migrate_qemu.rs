//! The options of `epochwall vm migrate` that make it drive QEMU.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use epochwall_client::local::AgentClient;
use epochwall_hypervisor::{ClusterFirewall, Driver, DriverOptions, LinkSetting, RunState};
use epochwall_policy::Id;

use super::Context;
use super::migrate_hook::catch_interruption;

const DEFAULT_PAUSE_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout also limits each query of the source during the copy.
const MIN_PAUSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Either all of the sockets and the URI are given, or no option.
#[derive(Args)]
#[command(next_help_heading = "QEMU")]
#[group(requires_all = ["to", "source_qmp", "target_qmp", "source_agent", "target_agent", "migration_uri"],
    conflicts_with_all = ["prepare", "cutover", "abort", "hook", "hook_timeout", "firewall_only"])]
pub struct QemuArgs {
    /// The QMP socket of the QEMU that runs the VM
    #[arg(long, required = false, value_name = "SOCKET")]
    source_qmp: PathBuf,
    /// The QMP socket of a QEMU that was started with `-incoming defer` or `-incoming URI`
    #[arg(long, required = false, value_name = "SOCKET")]
    target_qmp: PathBuf,
    /// The source host's agent.sock
    #[arg(long, required = false, value_name = "SOCKET")]
    source_agent: PathBuf,
    /// The target host's agent.sock
    #[arg(long, required = false, value_name = "SOCKET")]
    target_agent: PathBuf,
    /// Where the target QEMU listens and the source connects, such as tcp:192.0.2.11:4444
    #[arg(long, required = false, value_name = "URI")]
    migration_uri: String,
    /// Return an interrupted migration to its source, unless the target may have run the VM
    #[arg(long)]
    roll_back: bool,
    /// The state in which to leave the guest if no command has observed its state at the end of the copy
    #[arg(long, value_name = "STATE")]
    run_state: Option<RunStateArg>,
    /// The state in which to leave a vhost-user link whose source back end has disconnected while no command ran
    #[arg(long, value_name = "STATE")]
    link_state: Option<LinkStateArg>,
    /// Roll back if the last part of the copy keeps the guest paused for longer [default: 20s]
    #[arg(long, value_name = "DURATION", value_parser = parse_pause_timeout)]
    pause_timeout: Option<Duration>,
}

#[derive(Clone, Copy, ValueEnum)]
enum RunStateArg {
    Running,
    Paused,
}

#[derive(Clone, Copy, ValueEnum)]
enum LinkStateArg {
    Up,
    Down,
}

fn parse_pause_timeout(text: &str) -> Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    ensure!(timeout >= MIN_PAUSE_TIMEOUT, "expected at least {MIN_PAUSE_TIMEOUT:?}");
    Ok(timeout)
}

impl QemuArgs {
    pub async fn run(self, context: &Context, vm: &Id, target: &Id) -> Result<()> {
        let firewall = ClusterFirewall {
            client: context.client.clone(),
            vm: vm.clone(),
            target: target.clone(),
            source_agent: AgentClient::new(self.source_agent),
            target_agent: AgentClient::new(self.target_agent),
        };
        let options = DriverOptions {
            pause_timeout: self.pause_timeout.unwrap_or(DEFAULT_PAUSE_TIMEOUT),
            run_state: self.run_state.map(|run_state| match run_state {
                RunStateArg::Running => RunState::Running,
                RunStateArg::Paused => RunState::Paused,
            }),
            link_setting: self.link_state.map(|link_state| match link_state {
                LinkStateArg::Up => LinkSetting::Up,
                LinkStateArg::Down => LinkSetting::Down,
            }),
        };
        let driver = Driver::new(firewall, vm.clone(), self.source_qmp, self.target_qmp, options);
        let get_run_state = |is_paused| if is_paused { "paused" } else { "running" };
        if self.roll_back {
            let run_state = get_run_state(driver.abort_migration().await? == RunState::Paused);
            return context.print(&context.client.get_vm(vm).await?, |_| format!("{vm}: {run_state} on its source"));
        }
        let report = driver.migrate_vm(&self.migration_uri, catch_interruption()?).await?;
        let run_state = get_run_state(report.is_paused);
        context.print(&report, |report| {
            let links: String =
                report.down_links.iter().map(|id| format!("; the link of netdev {id} is down")).collect();
            format!("{vm}: {run_state} on {target} at epoch {}{links}", report.epoch)
        })
    }
}
