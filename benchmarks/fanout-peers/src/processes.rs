//! Child processes, their temporary directory and their loopback addresses.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use tempfile::TempDir;

use crate::epoll::Epoll;

pub const STORE_COUNT: usize = 3;
pub const START_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_STARTING_HOST_COUNT: usize = 64;
const PARENT_ID_VARIABLE: &str = "FANOUT_PEERS_PARENT_ID";
const LOG_FILE_NAME: &str = "children.log";
const MAX_LOG_LINE_COUNT: usize = 20;

#[derive(Args)]
pub struct HostArguments {
    pub host_index: u32,
    /// The relay, NATS server or etcd member
    pub server_address: SocketAddr,
    /// The policies that a NATS or etcd host subscribes to
    pub policy_indexes: Vec<u32>,
    /// Where an etcd host sends its acknowledgements
    #[arg(long)]
    pub client_address: Option<SocketAddr>,
}

/// Dropping it kills the children and removes their directory.
pub struct Processes {
    children: Vec<(&'static str, Child)>,
    log_file: File,
    /// The standard output of this binary's children. Each host writes one byte when it is ready.
    readiness_pipe: (PipeReader, PipeWriter),
    directory: TempDir,
}

impl Processes {
    pub fn new() -> Result<Self> {
        raise_open_file_limit()?;
        let directory = tempfile::Builder::new().prefix("fanout-peers-").tempdir()?;
        let log_file = File::options().create(true).append(true).open(directory.path().join(LOG_FILE_NAME))?;
        Ok(Self { children: Vec::new(), log_file, readiness_pipe: io::pipe()?, directory })
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Returns a command that runs this binary's `subcommand`.
    pub fn create_command(&self, subcommand: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.env(PARENT_ID_VARIABLE, std::process::id().to_string());
        command.arg(subcommand).stdin(Stdio::null()).stdout(self.readiness_pipe.1.try_clone()?);
        Ok(command)
    }

    /// Returns a command that runs a peer's server.
    pub fn create_server_command(&self, binary: &Path) -> Result<Command> {
        let mut command = self.create_command("server")?;
        command.arg(binary).stdout(Stdio::null());
        Ok(command)
    }

    /// Call it from the main thread only: the kernel kills the child when the spawning thread exits.
    pub fn spawn_child(&mut self, role: &'static str, command: &mut Command) -> Result<()> {
        let child = command.stderr(self.log_file.try_clone()?).spawn();
        self.children.push((role, child.with_context(|| format!("cannot run {}", command.get_program().display()))?));
        Ok(())
    }

    /// Gives host N the server N modulo their number, and returns when all hosts are ready.
    pub fn start_hosts(
        &mut self,
        subcommand: &str,
        host_indexes: Range<usize>,
        server_addresses: &[SocketAddr],
        list_arguments: impl Fn(usize) -> Vec<String>,
    ) -> Result<()> {
        let host_count = host_indexes.len();
        eprintln!("Starting {host_count} hosts");
        for (started_count, host_index) in host_indexes.enumerate() {
            if started_count >= MAX_STARTING_HOST_COUNT {
                self.wait_for_readiness(1)?;
            }
            let mut command = self.create_command(subcommand)?;
            command.arg(host_index.to_string()).arg(server_addresses[host_index % server_addresses.len()].to_string());
            self.spawn_child("host", command.args(list_arguments(host_index)))?;
        }
        self.wait_for_readiness(host_count.min(MAX_STARTING_HOST_COUNT))
    }

    fn wait_for_readiness(&mut self, child_count: usize) -> Result<()> {
        let mut epoll = Epoll::new()?;
        epoll.register_source(&self.readiness_pipe.0, 0)?;
        for _ in 0..child_count {
            let deadline = Instant::now() + START_TIMEOUT;
            while epoll.wait_for_tokens(Some(Duration::from_secs(1)))?.next().is_none() {
                self.check_children()?;
                ensure!(Instant::now() < deadline, "no child became ready within {START_TIMEOUT:?}");
            }
            self.readiness_pipe.0.read_exact(&mut [0])?;
        }
        Ok(())
    }

    /// Repeats `operation` until it succeeds, a child exits or `START_TIMEOUT` passes.
    pub fn retry_operation<Value>(&mut self, mut operation: impl FnMut() -> Result<Value>) -> Result<Value> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            self.check_children()?;
            match operation() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(200)),
                result => return result.with_context(|| format!("the servers are not ready after {START_TIMEOUT:?}")),
            }
        }
    }

    pub fn check_children(&mut self) -> Result<()> {
        for (role, child) in &mut self.children {
            if let Some(status) = child.try_wait()? {
                bail!("{role} process {} exited with {status}", child.id());
            }
        }
        Ok(())
    }

    /// Fails if a child does.
    pub fn wait_for_children(&mut self) -> Result<()> {
        for (role, child) in &mut self.children {
            let status = child.wait()?;
            ensure!(status.success(), "{role} process {} exited with {status}", child.id());
        }
        Ok(())
    }

    /// Adds the end of the children's output to an error.
    pub fn attach_log<Value>(&self, result: Result<Value>) -> Result<Value> {
        result.map_err(|error| {
            let log = std::fs::read_to_string(self.get_path(LOG_FILE_NAME)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            match &lines[lines.len().saturating_sub(MAX_LOG_LINE_COUNT)..] {
                [] => error,
                tail => anyhow!("{error:#}; the output of the child processes ends with:\n{}", tail.join("\n")),
            }
        })
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for (_, child) in &mut self.children {
            let _ = child.kill();
        }
        for (_, child) in &mut self.children {
            let _ = child.wait();
        }
    }
}

/// Makes a child of [`Processes`] exit with its parent. The child does this itself, because a hook before `exec` would make
/// each spawn copy the page tables of a parent that has read the whole workload.
pub fn bind_to_parent() -> Result<()> {
    if let Ok(parent_id) = std::env::var(PARENT_ID_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(std::os::unix::process::parent_id().to_string() == parent_id, "process {parent_id} has exited");
    }
    Ok(())
}

pub fn raise_open_file_limit() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the open file limit")
}

pub fn signal_readiness() -> Result<()> {
    Ok(io::stdout().write_all(b"\n")?)
}

/// Binds a free port on a loopback address that is derived from this process's id, so concurrent runs do not collide.
pub fn bind_listener() -> Result<TcpListener> {
    let [_, high_byte, middle_byte, low_byte] = std::process::id().to_be_bytes();
    Ok(TcpListener::bind((Ipv4Addr::new(127, 1 + high_byte, middle_byte, low_byte), 0))?)
}

/// Returns `count` distinct free addresses, for servers that bind their own sockets.
pub fn allocate_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners = (0..count).map(|_| bind_listener()).collect::<Result<Vec<_>>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?)).collect()
}

/// Returns the first line that `binary --version` prints.
pub fn read_version(binary: &Path) -> Result<String> {
    let output = Command::new(binary).arg("--version").output();
    let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
    Ok(String::from_utf8_lossy(&output.stdout).lines().next().unwrap_or_default().to_owned())
}
