//! `epochwall vm migrate`.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context as _, Result, ensure};
use clap::{ArgGroup, Args};
use epochwall_client::types::Change;
use epochwall_client::{Client, WriteOptions};
use epochwall_policy::Id;

use super::Context;
use super::migrate_qemu::QemuArgs;
use super::output::format_optional;

#[derive(Args)]
#[command(group = ArgGroup::new("step").required(true), after_help = "\
Examples:
  epochwall vm migrate web-1 --to host-2              prepare, then cut over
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
    /// A program to run between prepare and cutover, with the arguments VM TARGET EPOCH; its failure aborts the migration
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["cutover", "abort"])]
    hook: Option<PathBuf>,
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
            Some(target) => (migrate_vm(client, vm, target, self.hook.as_deref()).await?, format!("open on {target}")),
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

/// Prepares, runs `hook`, and cuts over. A failure before the cutover aborts the migration.
pub async fn migrate_vm(client: &Client, vm: &Id, target: &Id, hook: Option<&Path>) -> Result<Change> {
    let options = &WriteOptions::default();
    let (epoch, preparation) = match client.prepare_migration(vm, target, options).await {
        Ok(change) => {
            let epoch = change.epoch.context("the prepare response has no epoch")?;
            (epoch, run_hook(hook, vm, target, epoch).await)
        }
        Err(error) => match error.get_problem().and_then(|problem| problem.epoch) {
            Some(epoch) => (epoch, Err(error.into())),
            None => return Err(error.into()),
        },
    };
    if let Err(error) = preparation {
        // The abort keeps the source's gate open, so there is nothing to wait for.
        return Err(match client.abort_migration(vm, epoch, &WriteOptions::without_waiting()).await {
            Ok(_) => error.context(format!("the migration of {vm} to {target} was aborted")),
            Err(abort_error) => error.context(format!("the migration of {vm} could not be aborted ({abort_error})")),
        });
    }
    Ok(client.cut_over_migration(vm, epoch, options).await?)
}

/// Runs `hook VM TARGET EPOCH`, with its output on standard error so that `--json` output stays parsable.
pub async fn run_hook(hook: Option<&Path>, vm: &Id, target: &Id, epoch: u64) -> Result<()> {
    let Some(hook) = hook else { return Ok(()) };
    let mut command = tokio::process::Command::new(hook);
    command.args([vm.as_str(), target.as_str(), &epoch.to_string()]).stdin(Stdio::null()).stdout(std::io::stderr());
    let status = command.status().await.with_context(|| format!("cannot run hook {}", hook.display()))?;
    ensure!(status.success(), "hook {} failed with {status}", hook.display());
    Ok(())
}
