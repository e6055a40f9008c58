//! Stalls a store's disk: `ptrace` holds the thread that writes the log at its next `fsync` or `fdatasync`.
//!
//! The thread stops only there, so it holds the locks that it would hold on a stalled disk. All other threads run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use nix::libc::{SYS_fdatasync, SYS_fsync};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

const LOG_THREAD_NAME: &str = "raft-log";
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// Dropping it also ends the stall, because the kernel detaches the tracees of a thread that exits.
pub struct DiskStall {
    release: Sender<()>,
    tracer: JoinHandle<Result<()>>,
}

impl DiskStall {
    /// No synchronization that the log thread of process `pid` begins after this returns can complete.
    pub fn start(pid: u32) -> Result<Self> {
        let (thread_id, thread_directory) = find_log_thread(pid)?;
        let ((release, released), (attached_sender, attached)) = (mpsc::channel(), mpsc::channel());
        let tracer = thread::spawn(move || {
            ptrace::seize(thread_id, ptrace::Options::PTRACE_O_TRACESYSGOOD)?;
            ptrace::interrupt(thread_id)?;
            attached_sender.send(())?;
            hold_at_synchronization(thread_id, &thread_directory, &released)
        });
        let stall = Self { release, tracer };
        match attached.recv() {
            Ok(()) => Ok(stall),
            Err(error) => stall.end().and(Err(error.into())),
        }
    }

    pub fn end(self) -> Result<()> {
        drop(self.release);
        self.tracer.join().map_err(|_| anyhow!("the tracer panicked"))?.context("cannot trace the store's log thread")
    }
}

fn find_log_thread(pid: u32) -> Result<(Pid, PathBuf)> {
    for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
        let entry = entry?;
        if fs::read_to_string(entry.path().join("comm")).is_ok_and(|name| name.trim_end() == LOG_THREAD_NAME) {
            return Ok((Pid::from_raw(entry.file_name().to_string_lossy().parse()?), entry.path()));
        }
    }
    bail!("process {pid} has no thread named {LOG_THREAD_NAME}")
}

fn hold_at_synchronization(thread_id: Pid, thread_directory: &Path, released: &Receiver<()>) -> Result<()> {
    let is_synchronizing = || {
        let registers = fs::read_to_string(thread_directory.join("syscall"))?;
        let number = registers.split(' ').next().and_then(|number| number.parse().ok());
        anyhow::Ok(number.is_some_and(|number| [SYS_fsync, SYS_fdatasync].contains(&number)))
    };
    while released.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        match waitpid(thread_id, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG))? {
            WaitStatus::StillAlive => {}
            WaitStatus::PtraceSyscall(_) if is_synchronizing()? => _ = released.recv(),
            WaitStatus::PtraceSyscall(_) | WaitStatus::PtraceEvent(..) => ptrace::syscall(thread_id, None)?,
            WaitStatus::Stopped(_, signal) => ptrace::syscall(thread_id, signal)?,
            status => bail!("the thread has ended: {status:?}"),
        }
    }
    Ok(())
}
