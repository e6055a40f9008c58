//! `epochwall vm migrate`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::{ArgGroup, Args};
use epochwall_client::types::{Change, MigrationDecision, MigrationRecord, Vm};
use epochwall_client::{Client, WriteOptions};
use epochwall_policy::Id;

use super::Context;
use super::exit_code::{RefusalError, UnknownStateError};
use super::hook::{DEFAULT_HOOK_TIMEOUT, Hook};
use super::migrate_hook::{MigrationAttempt, VmLocation, watch_interruption};
use super::migrate_qemu::QemuArgs;
use super::output::format_optional;

#[derive(Args)]
#[command(group = ArgGroup::new("step").required(true), after_help = "\
Examples:
  epochwall vm migrate web-1 --to host-2              prepare, then cut over, if the VM has no port
  epochwall vm migrate web-1 --to host-2 --prepare    stage the rules on host-2 while the hypervisor copies memory
  epochwall vm migrate web-1 --cutover                open the gate on host-2
  epochwall vm migrate web-1 --abort                  keep the VM on its source")]
pub struct MigrateArgs {
    vm: Id,
    /// The target host
    #[arg(long, group = "step", value_name = "HOST")]
    to: Option<Id>,
    /// Only stage the target
    #[arg(long, conflicts_with_all = ["cutover", "abort", "hook"])]
    prepare: bool,
    /// Complete the open migration
    #[arg(long, group = "step")]
    cutover: bool,
    /// Cancel the open migration
    #[arg(long, group = "step")]
    abort: bool,
    /// The staged epoch to cut over or abort; defaults to that of the undecided migration
    #[arg(long, conflicts_with = "to")]
    epoch: Option<u64>,
    /// A program to run between prepare and cutover, with the arguments VM TARGET EPOCH; its failure aborts the migration, unless the VM may have moved
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["cutover", "abort"])]
    hook: Option<PathBuf>,
    /// End a hook that runs for longer, and leave its migration undecided
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_HOOK_TIMEOUT, value_parser = humantime::parse_duration)]
    hook_timeout: Duration,
    /// Move only the firewall state, even if the VM has a port; a guest that still runs on the source loses its network
    #[arg(long, conflicts_with_all = ["prepare", "cutover", "abort", "hook"])]
    firewall_only: bool,
    #[command(flatten)]
    qemu: Option<QemuArgs>,
}

impl MigrateArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        if let (Some(qemu), Some(target)) = (self.qemu, &self.to) {
            return qemu.run(context, &self.vm, target).await;
        }
        let (client, vm, options) = (&context.client, &self.vm, &WriteOptions::default());
        let (change, summary) = match &self.to {
            Some(target) if self.prepare => {
                (client.prepare_migration(vm, target, options).await?, format!("staged on {target}"))
            }
            Some(target) => {
                let mut interruption = None;
                if self.hook.is_some() {
                    // A signal must not end this process between the hook's move of the VM and the cutover.
                    interruption = Some(watch_interruption()?);
                }
                let hook = self.hook.as_deref().zip(interruption.as_ref());
                let timeout = self.hook_timeout;
                let hook =
                    hook.map(|(program, interruption)| Hook { program, timeout, interruption, descriptor_limit: None });
                let must_have_no_port = hook.is_none() && !self.firewall_only;
                (migrate_or_resume(client, vm, target, hook, must_have_no_port).await?, format!("open on {target}"))
            }
            None => {
                let epoch = match self.epoch {
                    Some(epoch) => epoch,
                    None => {
                        let record = client.get_vm(vm).await?;
                        let epoch =
                            record.migration.map(|migration| migration.epoch).or(record.recovered_migration_epoch);
                        epoch.context(format!("VM {vm} has no open migration"))?
                    }
                };
                match self.abort {
                    true => (client.abort_migration(vm, epoch, options).await?, "open on its source".to_owned()),
                    false => (client.cut_over_migration(vm, epoch, options).await?, "open on its target".to_owned()),
                }
            }
        };
        context.print(&change, |change| format!("{vm}: {summary} at epoch {}", format_optional(change.epoch)))
    }
}

/// Migrates `vm` to `target`, or continues its undecided migration there.
async fn migrate_or_resume(
    client: &Client,
    vm: &Id,
    target: &Id,
    hook: Option<Hook<'_>>,
    must_have_no_port: bool,
) -> Result<Change> {
    let hook = match hook {
        Some(hook) => Some(hook.acquire_lock(vm).await?),
        None => None,
    };
    let record = client.get_vm(vm).await?;
    let has_checked_ports = must_have_no_port && check_no_port(client, &record, target).await?;
    let attempt = MigrationAttempt { client, vm, target, hook, location: &mut VmLocation::default() };
    match record.current_migration.filter(|migration| migration.target == *target) {
        Some(MigrationRecord { epoch, decision: None, .. }) => {
            attempt.resume_migration(epoch, record.migration.is_some()).await
        }
        Some(MigrationRecord { epoch, decision: Some(MigrationDecision::Cutover), .. }) => {
            Ok(client.cut_over_migration(vm, epoch, &WriteOptions::default()).await?)
        }
        // The check holds only for the host that has answered.
        _ => attempt.start_migration(record.host.as_ref(), has_checked_ports.then_some(record.latest_epoch)).await,
    }
}

/// Fails unless the source of a move to `target` confirms that the VM has no port. A host that does not answer may still run
/// the guest. Returns false if the move has no source.
async fn check_no_port(client: &Client, record: &Vm, target: &Id) -> Result<bool> {
    const REMEDY: &str =
        "move the guest too, with --hook or the QEMU options, or add --firewall-only if it does not run there";
    let vm = &record.id;
    match (&record.host, record.get_undecided_migration()) {
        (Some(host), _) if host != target => {}
        (None, Some(MigrationRecord { source, .. })) => bail!(UnknownStateError(format!(
            "nothing was changed: VM {vm} may have a port on {source}, whose agent has lost its session; {REMEDY}"
        ))),
        _ => return Ok(false),
    }
    let ports = match client.get_vm_ports(vm).await {
        Ok(ports) => ports,
        Err(error) => {
            let description = format!("nothing was changed: VM {vm} may have a port on its host; {REMEDY}");
            // The source has lost its session since `record` was read.
            ensure!(error.get_status() != Some(409), UnknownStateError(format!("{description}: {error}")));
            return Err(anyhow::Error::from(error).context(description));
        }
    };
    let host = &ports.host;
    ensure!(
        !ports.has_attached_port(),
        RefusalError(format!(
            "VM {vm} has a port on {host}, and would lose its network if only its firewall moved; {REMEDY}"
        ))
    );
    Ok(true)
}
