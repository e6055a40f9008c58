//! Runs the operator's program that moves a VM.
//!
//! A watchdog process ends the hook at its timeout, or when the command has exited. So both hold while the command is
//! stopped or after it was killed. The watchdog's standard input is a pipe that carries the hook's process id, and that
//! closes with the command. Its standard output is the lock that keeps a repeat waiting.

use std::ffi::OsString;
use std::hash::{BuildHasher as _, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind, PipeWriter, Read as _, Write as _};
use std::os::fd::{AsFd as _, OwnedFd};
use std::os::linux::net::SocketAddrExt as _;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::os::unix::process::CommandExt as _;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, ensure};
use epochwall_policy::Id;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, getrlimit, kill_process_group, pidfd_open, setrlimit, setsid,
};
use tokio::process::{Child, Command};
use tokio::sync::watch;

use super::exit_code::RefusalError;
use super::output::print_diagnostic;

pub const DEFAULT_HOOK_TIMEOUT: &str = "2h";
/// How long a hook may take to exit after SIGTERM, before it gets SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a command waits for an earlier one, whose hook may just have got SIGTERM.
const LOCK_TIMEOUT: Duration = Duration::from_secs(70);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The `argv[0]` with which this program starts a hook, and that of its watchdog.
const LAUNCHER_NAME: &str = "epochwall-hook-launcher";
const WATCHDOG_NAME: &str = "epochwall-hook-watchdog";
/// As in a shell. It is at most 128, so it says that the VM has not moved.
const LAUNCH_FAILURE_EXIT_CODE: i32 = 127;
/// The watchdog has ended the hook. The code is that of `timeout(1)`.
const TIMEOUT_EXIT_CODE: i32 = 124;

/// Gives the launcher the soft limit on open files with which the command was started.
const DESCRIPTOR_LIMIT_VARIABLE: &str = "EPOCHWALL_HOOK_DESCRIPTOR_LIMIT";
/// The lock, the watchdog's pipe, and a pidfd for each of the two processes.
const DESCRIPTORS_PER_HOOK: u64 = 4;
/// For the runtime, and for the start of one process.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;

/// Raises the soft limit on open files for `migration_count` concurrent migrations, and returns the previous one.
pub fn raise_descriptor_limit(migration_count: usize, has_hook: bool) -> Result<Option<u64>> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // Each migration also has a connection to the API.
    let required_count =
        migration_count as u64 * (1 + u64::from(has_hook) * DESCRIPTORS_PER_HOOK) + RESERVED_DESCRIPTOR_COUNT;
    if let Some(limit) = maximum.filter(|&limit| limit < required_count) {
        anyhow::bail!(RefusalError(format!(
            "{migration_count} concurrent migrations need {required_count} open files, and the hard limit is {limit}; \
             lower --concurrency, or raise that limit"
        )));
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    Ok(current)
}

#[derive(Clone, Copy)]
pub struct Hook<'a> {
    pub program: &'a Path,
    pub timeout: Duration,
    /// The program does not start once this is true.
    pub interruption: &'a watch::Receiver<bool>,
    /// The program's soft limit on open files, if it differs from this process's.
    pub descriptor_limit: Option<u64>,
}

/// A hook that no other command on this machine runs for one VM. Its holder reads the migration's state after it has got
/// the lock, and keeps the lock until its cutover or abort has returned.
pub struct LockedHook<'a> {
    hook: Hook<'a>,
    lock: OwnedFd,
}

pub enum HookError {
    /// The hook did not start, or has said with its exit code that the VM did not move.
    Failed(anyhow::Error),
    /// The hook was ended, and may have moved the VM.
    Interrupted(anyhow::Error),
}

impl LockedHook<'_> {
    pub async fn run_program(&self, vm: &Id, target: &Id, epoch: u64) -> Result<(), HookError> {
        self.hook.run_program(&self.lock, vm, target, epoch).await
    }
}

impl<'a> Hook<'a> {
    /// Runs `program VM TARGET EPOCH`, with its output on standard error so that `--json` output stays parsable.
    async fn run_program(self, lock: &OwnedFd, vm: &Id, target: &Id, epoch: u64) -> Result<(), HookError> {
        let name = self.program.display();
        if *self.interruption.borrow() {
            return Err(HookError::Failed(anyhow!("hook {name} was not started, because the command was interrupted")));
        }
        let processes = self.spawn_processes(lock, [vm.as_str(), target.as_str(), &epoch.to_string()]);
        let (mut watchdog, mut child, _pipe) =
            processes.with_context(|| format!("cannot run hook {name}")).map_err(HookError::Failed)?;
        // The hook is reaped last, so that its id cannot be reused for another group.
        let watchdog_status = watchdog.wait().await;
        let watchdog_code = watchdog_status.as_ref().ok().and_then(|status| status.code());
        if watchdog_code == Some(TIMEOUT_EXIT_CODE) {
            let duration = humantime::format_duration(self.timeout);
            return Err(HookError::Interrupted(anyhow!("hook {name} ran for over --hook-timeout {duration}")));
        } else if watchdog_code != Some(0) {
            if let Some(group_id) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                let _ = tokio::task::spawn_blocking(move || terminate_process_group(group_id)).await;
            }
            let reason = watchdog_status.map_or_else(|error| error.to_string(), |status| status.to_string());
            return Err(HookError::Interrupted(anyhow!(
                "hook {name} was ended, because its watchdog failed: {reason}"
            )));
        }
        let status = child.wait().await;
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

    /// Waits until no command on this machine migrates `vm` with this program. The lock is an abstract socket, which needs
    /// no directory and ends with its last holder.
    pub async fn acquire_lock(self, vm: &Id) -> Result<LockedHook<'a>> {
        let program = self.program.canonicalize().unwrap_or_else(|_| self.program.to_owned());
        let key = BuildHasherDefault::<DefaultHasher>::new().hash_one((program, vm.as_str()));
        let address = SocketAddr::from_abstract_name(format!("epochwall-hook-{key:016x}"))?;
        let (deadline, mut is_waiting) = (Instant::now() + LOCK_TIMEOUT, false);
        loop {
            match UnixListener::bind_addr(&address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                result => {
                    return Ok(LockedHook {
                        hook: self,
                        lock: result.context("cannot create the hook's lock")?.into(),
                    });
                }
            }
            if !std::mem::replace(&mut is_waiting, true) {
                print_diagnostic(&format!("waiting for another command that migrates VM {vm} with the same hook"));
            }
            let may_wait = Instant::now() < deadline && !*self.interruption.borrow();
            ensure!(may_wait, "hook {} of another command still runs for VM {vm}", self.program.display());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the watchdog, the hook, and this command's end of the watchdog's pipe.
    fn spawn_processes(self, lock: &OwnedFd, arguments: [&str; 3]) -> io::Result<(Child, Child, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(WATCHDOG_NAME).arg(humantime::format_duration(self.timeout).to_string()).process_group(0);
        let watchdog = command.stdin(reader).stdout(lock.try_clone()?).spawn()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(LAUNCHER_NAME).arg(self.program).args(arguments);
        command.envs(self.descriptor_limit.map(|limit| (DESCRIPTOR_LIMIT_VARIABLE, limit.to_string())));
        let child = command.stdin(writer.try_clone()?).stdout(io::stderr()).spawn()?;
        Ok((watchdog, child, writer))
    }
}

/// Does not return if this process was started as a hook's launcher or watchdog.
pub fn run_hook_process_if_requested() {
    let mut arguments = std::env::args_os();
    let (Some(name), Some(argument)) = (arguments.next(), arguments.next()) else { return };
    if name == LAUNCHER_NAME {
        let Err(error) = execute_hook(&argument, arguments);
        print_diagnostic(&format!("cannot run hook {}: {error}", argument.display()));
        std::process::exit(LAUNCH_FAILURE_EXIT_CODE);
    } else if name == WATCHDOG_NAME {
        let result = watch_hook(&argument.to_string_lossy());
        std::process::exit(result.unwrap_or_else(|error| {
            print_diagnostic(&format!("cannot watch the hook: {error:#}"));
            1
        }));
    }
}

/// Replaces this process by `program`, in a new session. The terminal's SIGINT and SIGHUP do not reach that. With only a
/// new process group, a prompt would stop the hook with SIGTTIN; in a new session, opening `/dev/tty` fails. `Command`
/// cannot start a session without unsafe code.
fn execute_hook(program: &OsString, arguments: std::env::ArgsOs) -> io::Result<std::convert::Infallible> {
    let group_id = setsid()?.as_raw_nonzero().get();
    PipeWriter::from(io::stdin().as_fd().try_clone_to_owned()?).write_all(&group_id.to_ne_bytes())?;
    if let Some(limit) = std::env::var(DESCRIPTOR_LIMIT_VARIABLE).ok().and_then(|text| text.parse().ok()) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(limit), ..getrlimit(Resource::Nofile) })?;
    }
    let mut command = std::process::Command::new(program);
    Err(command.args(arguments).env_remove(DESCRIPTOR_LIMIT_VARIABLE).stdin(Stdio::null()).exec())
}

/// Returns the watchdog's exit code once the hook has exited.
fn watch_hook(timeout: &str) -> Result<i32> {
    let timeout = Timespec::try_from(humantime::parse_duration(timeout)?).ok();
    let (mut pipe, mut id_bytes) = (io::stdin(), [0; 4]);
    if pipe.read_exact(&mut id_bytes).is_err() {
        // The command has exited before it started the hook.
        return Ok(0);
    }
    let group_id = Pid::from_raw(i32::from_ne_bytes(id_bytes)).context("the hook's process id is 0")?;
    let hook = pidfd_open(group_id, PidfdFlags::empty())?;
    let mut descriptors = [PollFd::new(&hook, PollFlags::IN), PollFd::new(&pipe, PollFlags::IN)];
    poll(&mut descriptors, timeout.as_ref())?;
    if !descriptors[0].revents().is_empty() {
        return Ok(0);
    }
    terminate_process_group(group_id);
    Ok(TIMEOUT_EXIT_CODE)
}

/// Sends SIGTERM to the group, and SIGKILL once its processes have exited or after [`TERMINATION_TIMEOUT`].
fn terminate_process_group(group_id: Pid) {
    let _ = kill_process_group(group_id, Signal::TERM);
    let deadline = Instant::now() + TERMINATION_TIMEOUT;
    while has_live_process(group_id) && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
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
