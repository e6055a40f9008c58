//! A migration whose VM is moved by the operator's program, and the signals that interrupt a command that runs it.

use anyhow::{Context as _, Result, ensure};
use epochwall_client::types::{Change, MigrationDecision, MigrationTarget};
use epochwall_client::{Client, WriteOptions};
use epochwall_hypervisor::{convert_aborted_error, convert_late_error};
use epochwall_policy::Id;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::hook::{Hook, HookError};
use super::host::{format_host_state, is_reachable};
use super::output::print_diagnostic;

/// Returns a future that completes at the next SIGINT, SIGTERM or SIGHUP. These no longer end the process.
pub fn catch_interruption() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

/// Returns a value that becomes true at the signal of [`catch_interruption`].
pub fn watch_interruption() -> Result<watch::Receiver<bool>> {
    let (interruption, (sender, receiver)) = (catch_interruption()?, watch::channel(false));
    tokio::spawn(async move {
        interruption.await;
        sender.send_replace(true);
        print_diagnostic("interrupted; waiting for the migrations in progress, and starting no further hook");
    });
    Ok(receiver)
}

pub fn describe_undecided_migration(vm: &Id, target: &Id, epoch: u64) -> String {
    format!(
        "the migration of {vm} to {target} at epoch {epoch} is undecided; run `epochwall vm migrate {vm} --cutover` if \
         the VM runs on {target}, and otherwise `epochwall vm migrate {vm} --abort`"
    )
}

/// Prepares, runs `hook`, and cuts over. A failure aborts the migration only if the VM is known not to have moved.
pub async fn migrate_vm(client: &Client, vm: &Id, body: &MigrationTarget, hook: Option<Hook<'_>>) -> Result<Change> {
    // An abort keeps the gate of a source that has not released the VM open, so there is nothing to wait for.
    let (target, abort_options) = (&body.target, &WriteOptions::without_waiting());
    let (epoch, error, abort) = match client.stage_migration(vm, body, &WriteOptions::default()).await {
        Ok(change) => {
            let epoch = change.epoch.context("the prepare response has no epoch")?;
            match run_hook(hook, vm, target, epoch).await {
                Ok(()) => return cut_over_migration(client, vm, target, epoch).await,
                Err(HookError::Failed(error)) => {
                    (epoch, error, client.abort_unreleased_migration(vm, epoch, abort_options).await)
                }
                Err(HookError::Interrupted(error)) => {
                    return Err(error.context(describe_undecided_migration(vm, target, epoch)));
                }
            }
        }
        Err(error) => match error.get_problem().and_then(|problem| problem.epoch) {
            Some(epoch) => (epoch, error.into(), client.abort_migration(vm, epoch, abort_options).await),
            None => return Err(error.into()),
        },
    };
    Err(match abort {
        Ok(_) => convert_aborted_error(error).context(format!("the migration of {vm} to {target} was aborted")),
        Err(refusal) => error.context(format!(
            "the migration of {vm} to {target} at epoch {epoch} was not aborted ({refusal}); repeat this command, or \
             decide it with `epochwall vm migrate {vm}` and --cutover or --abort"
        )),
    })
}

/// Continues a migration that an earlier command has left undecided. That command's hook may have moved the VM, so a
/// failure aborts nothing. `is_open` is false after a recovery of the source, which has revoked the staged `epoch`.
pub async fn resume_migration(
    client: &Client,
    vm: &Id,
    (target, epoch): (&Id, u64),
    is_open: bool,
    hook: Option<Hook<'_>>,
) -> Result<Change> {
    let epoch = if is_open { epoch } else { restage_migration(client, vm, target, epoch).await? };
    let describe_migration = || describe_undecided_migration(vm, target, epoch);
    client.wait_for_staging(vm, target, epoch).await.with_context(describe_migration)?;
    // That also succeeds for a staging that was complete before its abort, or before a recovery of its source.
    let record = client.get_vm(vm).await.with_context(describe_migration)?;
    let is_staged = record.migration.is_some_and(|migration| migration.epoch == epoch);
    let is_cut_over = record.epoch == epoch;
    ensure!(is_staged || is_cut_over, "epoch {epoch} of VM {vm} is no longer staged; repeat this command");
    match run_hook(hook, vm, target, epoch).await {
        Ok(()) => cut_over_migration(client, vm, target, epoch).await,
        Err(HookError::Failed(error) | HookError::Interrupted(error)) => Err(error.context(describe_migration())),
    }
}

/// Replaces the recovered migration at `epoch` by a new one to `target`, and returns its epoch without waiting for it.
/// The gate stays on the source, where the recovery has put it.
async fn restage_migration(client: &Client, vm: &Id, target: &Id, epoch: u64) -> Result<u64> {
    let describe_migration = || describe_undecided_migration(vm, target, epoch);
    let record = client.get_vm(vm).await?;
    let is_recovered = record.recovered_migration_epoch == Some(epoch);
    ensure!(is_recovered, "the migration of VM {vm} at epoch {epoch} was decided or replaced; repeat this command");
    let source = record.host.with_context(describe_migration)?;
    for id in [&source, target] {
        let host = client.get_host(id).await.with_context(describe_migration)?;
        let is_cordoned = host.is_cordoned && id == target;
        ensure!(
            is_reachable(&host) && !is_cordoned,
            "host {id} is {}, and {}",
            if is_cordoned { "cordoned".to_owned() } else { format_host_state(host.state) },
            describe_undecided_migration(vm, target, epoch)
        );
    }
    let body = MigrationTarget { target: target.clone(), expected_epoch: Some(record.latest_epoch) };
    let staging = client.stage_migration(vm, &body, &WriteOptions::without_waiting()).await;
    staging
        .map_err(convert_late_error)
        .with_context(describe_migration)?
        .epoch
        .context("the prepare response has no epoch")
}

async fn run_hook(hook: Option<Hook<'_>>, vm: &Id, target: &Id, epoch: u64) -> Result<(), HookError> {
    match hook {
        Some(hook) => hook.run_program(vm, target, epoch).await,
        None => Ok(()),
    }
}

/// A hook that is the QEMU driver may have aborted `epoch`, and cut over at a later one.
async fn cut_over_migration(client: &Client, vm: &Id, target: &Id, epoch: u64) -> Result<Change> {
    let options = &WriteOptions::default();
    let error = match client.cut_over_migration(vm, epoch, options).await {
        Err(error) if error.get_problem().is_some_and(|problem| problem.get_code() == "not-staged") => error,
        result => return result.map_err(convert_late_error),
    };
    let later = client.get_vm(vm).await?.current_migration;
    match later.filter(|later| later.target == *target && later.decision == Some(MigrationDecision::Cutover)) {
        Some(later) => client.cut_over_migration(vm, later.epoch, options).await.map_err(convert_late_error),
        None => Err(convert_late_error(error)),
    }
}
