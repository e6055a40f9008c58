//! A migration whose VM is moved by the operator's program, and the signals that interrupt a command that runs it.

use std::os::unix::process::CommandExt as _;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use epochwall_client::types::{Change, MigrationDecision, MigrationTarget};
use epochwall_client::{Client, WriteOptions};
use epochwall_hypervisor::{convert_aborted_error, convert_late_error};
use epochwall_policy::Id;
use rustix::process::{Pid, Signal, kill_process_group, setsid};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::timeout;

use super::host::{format_host_state, is_reachable};
use super::output::print_diagnostic;

pub const DEFAULT_HOOK_TIMEOUT: &str = "2h";
/// How long a hook that has timed out may take to exit after SIGTERM, before it gets SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(60);
const GROUP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The `argv[0]` with which this program starts a hook.
const LAUNCHER_NAME: &str = "epochwall-hook-launcher";
/// As in a shell. It is at most 128, so it says that the VM has not moved.
const LAUNCH_FAILURE_EXIT_CODE: i32 = 127;

#[derive(Clone, Copy)]
pub struct Hook<'a> {
    pub program: &'a Path,
    pub timeout: Duration,
    /// The program does not start once this is true.
    pub interruption: &'a watch::Receiver<bool>,
}

enum HookError {
    /// The hook did not start, or has said with its exit code that the VM did not move.
    Failed(anyhow::Error),
    /// The hook was ended, and may have moved the VM.
    Interrupted(anyhow::Error),
}

impl Hook<'_> {
    /// Runs `program VM TARGET EPOCH`, with its output on standard error so that `--json` output stays parsable.
    async fn run_program(self, vm: &Id, target: &Id, epoch: u64) -> Result<(), HookError> {
        let name = self.program.display();
        if *self.interruption.borrow() {
            return Err(HookError::Failed(anyhow!("hook {name} was not started, because the command was interrupted")));
        }
        let mut command = tokio::process::Command::new("/proc/self/exe");
        command.arg0(LAUNCHER_NAME).arg(self.program);
        command.args([vm.as_str(), target.as_str(), &epoch.to_string()]).stdin(Stdio::null()).stdout(std::io::stderr());
        let child = command.kill_on_drop(true).spawn();
        let mut child = child.with_context(|| format!("cannot run hook {name}")).map_err(HookError::Failed)?;
        let Ok(status) = timeout(self.timeout, child.wait()).await else {
            // The hook is not reaped before that, so its id cannot be reused for another group.
            if let Some(group_id) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                terminate_process_group(group_id).await;
            }
            let duration = humantime::format_duration(self.timeout);
            return Err(HookError::Interrupted(anyhow!("hook {name} ran for over --hook-timeout {duration}")));
        };
        let status = status.with_context(|| format!("cannot wait for hook {name}")).map_err(HookError::Interrupted)?;
        let has_terminal = std::fs::File::open("/dev/tty").is_ok();
        let note = if has_terminal { " (a hook has no terminal, so it cannot prompt for a password)" } else { "" };
        match status.code() {
            Some(0) => Ok(()),
            // A shell reports a command that a signal has ended as 128 plus the signal's number, and ssh a lost link as 255.
            // After a signal, the hook's output may be closed, so it can fail although it has moved the VM.
            Some(..=128) if !*self.interruption.borrow() => {
                Err(HookError::Failed(anyhow!("hook {name} failed with {status}{note}")))
            }
            _ => Err(HookError::Interrupted(anyhow!("hook {name} was interrupted with {status}{note}"))),
        }
    }
}

/// If this process was started as [`LAUNCHER_NAME`], replaces it by the hook in its arguments, in a new session. The
/// terminal's SIGINT and SIGHUP do not reach that. With only a new process group, a prompt would stop the hook with SIGTTIN;
/// in a new session, opening `/dev/tty` fails. `Command` cannot start a session without unsafe code.
pub fn execute_hook_if_launcher() {
    let mut arguments = std::env::args_os();
    let (Some(name), Some(program)) = (arguments.next(), arguments.next()) else { return };
    if name == LAUNCHER_NAME {
        let error = setsid().map_or_else(Into::into, |_| std::process::Command::new(&program).args(arguments).exec());
        print_diagnostic(&format!("cannot run hook {}: {error}", program.display()));
        std::process::exit(LAUNCH_FAILURE_EXIT_CODE);
    }
}

/// Sends SIGTERM to the group, and SIGKILL once its processes have exited or after [`TERMINATION_TIMEOUT`].
async fn terminate_process_group(group_id: Pid) {
    let _ = kill_process_group(group_id, Signal::TERM);
    let exit = async {
        while has_live_process(group_id) {
            tokio::time::sleep(GROUP_POLL_INTERVAL).await;
        }
    };
    let _ = timeout(TERMINATION_TIMEOUT, exit).await;
    let _ = kill_process_group(group_id, Signal::KILL);
}

/// Reads `/proc`, because signal 0 also succeeds for a group of zombies. Without `/proc`, the result is true.
fn has_live_process(group_id: Pid) -> bool {
    let Ok(entries) = std::fs::read_dir("/proc") else { return true };
    let group_id = group_id.as_raw_nonzero().to_string();
    entries.filter_map(|entry| std::fs::read(entry.ok()?.path().join("stat")).ok()).any(|stat| {
        // The state, the parent's id and the group's id follow the command's name, which is in parentheses.
        let stat = String::from_utf8_lossy(&stat);
        let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        fields.next() != Some("Z") && fields.nth(1) == Some(&group_id)
    })
}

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
