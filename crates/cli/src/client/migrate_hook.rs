//! A migration whose VM is moved by the operator's program, and the signals that interrupt a command that runs it.

use anyhow::{Context as _, Result, ensure};
use epochwall_client::types::{Change, MigrationDecision, MigrationTarget};
use epochwall_client::{Client, WriteOptions};
use epochwall_hypervisor::{convert_aborted_error, convert_late_error};
use epochwall_policy::Id;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::hook::{HookError, LockedHook};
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

/// Where a command has left a VM. `None` is unknown.
#[derive(Default, Serialize)]
pub struct VmLocation {
    /// The host that has the guest. A command without a hook does not know that once it has moved the gate.
    pub guest_host: Option<Id>,
    /// The host that is confirmed to have the gate.
    pub gate_host: Option<Id>,
    /// The epoch that the command has staged or continued.
    pub staged_epoch: Option<u64>,
}

impl VmLocation {
    pub fn on_host(host: Option<&Id>) -> Self {
        Self { guest_host: host.cloned(), gate_host: host.cloned(), staged_epoch: None }
    }

    /// Returns whether the guest's host is known, and is not confirmed to have the gate.
    pub fn lacks_gate(&self) -> bool {
        self.guest_host.is_some() && self.guest_host != self.gate_host
    }
}

/// One command's attempt to move `vm` to `target`.
pub struct MigrationAttempt<'a> {
    pub client: &'a Client,
    pub vm: &'a Id,
    pub target: &'a Id,
    pub hook: Option<LockedHook<'a>>,
    /// Holds after each step, whether or not the attempt succeeds.
    pub location: &'a mut VmLocation,
}

impl MigrationAttempt<'_> {
    /// Prepares, runs the hook, and cuts over. A failure aborts the migration only if the VM is known not to have moved.
    pub async fn start_migration(mut self, source: Option<&Id>, expected_epoch: Option<u64>) -> Result<Change> {
        let Self { client, vm, target, .. } = self;
        // An abort keeps the gate of a source that has not released the VM open, so there is nothing to wait for.
        let abort_options = &WriteOptions::without_waiting();
        let body = &MigrationTarget { target: target.clone(), expected_epoch };
        let (epoch, error, abort) = match client.stage_migration(vm, body, &WriteOptions::default()).await {
            Ok(change) => {
                let epoch = change.epoch.context("the prepare response has no epoch")?;
                self.location.staged_epoch = Some(epoch);
                if self.hook.is_some() {
                    self.check_staging(epoch).await?;
                }
                match self.run_hook(epoch).await {
                    Ok(()) => return self.cut_over_migration(epoch).await,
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
                None => {
                    // After a conflict, another command may have moved the VM.
                    *self.location = VmLocation::on_host(source.filter(|_| error.get_status() != Some(409)));
                    return Err(error.into());
                }
            },
        };
        *self.location =
            VmLocation { staged_epoch: Some(epoch), ..VmLocation::on_host(source.filter(|_| abort.is_ok())) };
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
    pub async fn resume_migration(mut self, epoch: u64, is_open: bool) -> Result<Change> {
        let Self { client, vm, target, .. } = self;
        let epoch = if is_open { epoch } else { restage_migration(client, vm, target, epoch).await? };
        self.location.staged_epoch = Some(epoch);
        let describe_migration = || describe_undecided_migration(vm, target, epoch);
        client.wait_for_staging(vm, target, epoch).await.with_context(describe_migration)?;
        self.check_staging(epoch).await?;
        match self.run_hook(epoch).await {
            Ok(()) => self.cut_over_migration(epoch).await,
            Err(HookError::Failed(error) | HookError::Interrupted(error)) => Err(error.context(describe_migration())),
        }
    }

    /// A wait for a staging also succeeds if that was complete before its decision, or before a recovery of its source. So
    /// this fails unless `epoch` is staged or cut over. After a cutover, it drops the hook, which runs only under a staging.
    async fn check_staging(&mut self, epoch: u64) -> Result<()> {
        let Self { client, vm, target, .. } = *self;
        let record = client.get_vm(vm).await.with_context(|| describe_undecided_migration(vm, target, epoch))?;
        if record.migration.is_none_or(|migration| migration.epoch != epoch) {
            ensure!(record.epoch == epoch, "epoch {epoch} of VM {vm} is no longer staged; repeat this command");
            self.hook = None;
        }
        Ok(())
    }

    async fn run_hook(&mut self, epoch: u64) -> Result<(), HookError> {
        let Some(hook) = &self.hook else { return Ok(()) };
        hook.run_program(self.vm, self.target, epoch).await?;
        self.location.guest_host = Some(self.target.clone());
        Ok(())
    }

    async fn cut_over_migration(self, epoch: u64) -> Result<Change> {
        let Self { client, vm, target, location, .. } = self;
        let result = cut_over_migration(client, vm, target, epoch).await;
        location.gate_host = result.is_ok().then(|| target.clone());
        match result {
            Err(error) if location.lacks_gate() => Err(error.context(format!(
                "the hook has moved VM {vm} to {target}, where it may have no network, because the cutover of epoch \
                 {epoch} is not confirmed; do not abort it: run `epochwall vm migrate {vm} --cutover --epoch {epoch}`, \
                 or `epochwall vm place` if that epoch was aborted"
            ))),
            result => result,
        }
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
