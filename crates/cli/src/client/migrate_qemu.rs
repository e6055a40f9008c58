//! The options of `epochwall vm migrate` that make it drive QEMU.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use epochwall_client::local::AgentClient;
use epochwall_hypervisor::{ClusterFirewall, Driver};
use epochwall_policy::Id;

use super::Context;
use super::migrate_hook::catch_interruption;

/// Either all of these are given, or none.
#[derive(Args)]
#[command(next_help_heading = "QEMU")]
#[group(requires_all = ["to", "source_qmp", "target_qmp", "source_agent", "target_agent", "migration_uri"],
    conflicts_with_all = ["prepare", "cutover", "abort", "hook", "hook_timeout"])]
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
        let driver = Driver::new(firewall, vm.clone(), self.source_qmp, self.target_qmp);
        let get_run_state = |is_paused| if is_paused { "paused" } else { "running" };
        if self.roll_back {
            let run_state = get_run_state(driver.abort_migration().await?);
            return context.print(&context.client.get_vm(vm).await?, |_| format!("{vm}: {run_state} on its source"));
        }
        let report = driver.migrate_vm(&self.migration_uri, catch_interruption()?).await?;
        let run_state = get_run_state(report.is_paused);
        context.print(&report, |report| format!("{vm}: {run_state} on {target} at epoch {}", report.epoch))
    }
}
