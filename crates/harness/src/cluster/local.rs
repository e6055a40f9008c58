//! A cluster that belongs to this process, with fault injection.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use epochwall_client::Client;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::launch::{create_cluster, create_directory, create_init_command, ensure_empty, run_init_command};
use super::process::{Processes, StopMode, read_log_tail, stop_processes};
use super::proxy::{Partition, Proxies};
use super::readiness::wait_for_processes;
use super::restored_token::find_restored_token;
use super::{ClusterConfig, Manifest, Node, Role};
use crate::workload::PartitionDirection;

/// A running cluster. Its processes and temporary files are removed when it is dropped or this process dies.
///
/// ```no_run
/// # use epochwall_harness::cluster::{ClusterConfig, LocalCluster, RestartDisk};
/// let cluster = LocalCluster::start("target/release/epochwall", &ClusterConfig::new(3, 2, 8))?;
/// cluster.kill_node("store-0")?;
/// cluster.restart_node("store-0", RestartDisk::Empty)?;
/// cluster.wait_until_ready()?;
/// # anyhow::Ok(())
/// ```
pub struct LocalCluster {
    directory: PathBuf,
    manifest: Manifest,
    pub(super) processes: Mutex<Processes>,
    proxies: Option<Proxies>,
    _cleaner: Cleaner,
}

/// A copy of a node's data directory.
pub struct DiskSnapshot(TempDir);

impl DiskSnapshot {
    pub fn get_path(&self) -> &Path {
        self.0.path()
    }
}

#[derive(Clone, Copy)]
pub enum RestartDisk<'a> {
    Current,
    Empty,
    Old(&'a DiskSnapshot),
}

/// An `epochwall dev down` that waits for its standard input to close, which the kernel does even after SIGKILL.
struct Cleaner(Child);

impl Cleaner {
    fn spawn(binary: &Path, directory: &Path, is_temporary: bool) -> Result<Self> {
        let mut command = Command::new(binary);
        command.args(["dev", "down", "--force", "--after-input-closes", "--dir"]).arg(directory);
        command.args(is_temporary.then_some("--remove-directory"));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0).spawn();
        Ok(Self(child.with_context(|| format!("cannot run {}", binary.display()))?))
    }
}

impl Drop for Cleaner {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.0.wait();
    }
}

impl LocalCluster {
    /// Starts a cluster in a temporary directory, and blocks until it is ready. `binary` is the `epochwall` executable.
    pub fn start(binary: impl AsRef<Path>, config: &ClusterConfig) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("epochwall-").tempdir()?.keep();
        Self::start_with_cleaner(binary.as_ref(), &directory, config, true, |_| {})
    }

    /// As [`Self::start`], in a directory that is kept with its logs and data.
    pub fn start_in(binary: impl AsRef<Path>, directory: &Path, config: &ClusterConfig) -> Result<Self> {
        Self::start_with_node_edits(binary, directory, config, |_| {})
    }

    /// As [`Self::start_in`]. `edit_node` may change each node's command and environment before its first start.
    pub fn start_with_node_edits(
        binary: impl AsRef<Path>,
        directory: &Path,
        config: &ClusterConfig,
        edit_node: impl FnMut(&mut Node),
    ) -> Result<Self> {
        Self::start_with_cleaner(binary.as_ref(), directory, config, false, edit_node)
    }

    fn start_with_cleaner(
        binary: &Path,
        directory: &Path,
        config: &ClusterConfig,
        is_temporary: bool,
        edit_node: impl FnMut(&mut Node),
    ) -> Result<Self> {
        let directory = create_directory(directory)?;
        // The cleaner must never be aimed at a cluster that was already there.
        ensure_empty(&directory)?;
        let cleaner = Cleaner::spawn(binary, &directory, is_temporary)?;
        let mut manifest = create_cluster(binary, &directory, config)?;
        manifest.nodes.iter_mut().for_each(edit_node);
        let proxies = config.has_proxies.then(|| Proxies::start(&manifest.nodes)).transpose()?;
        let mut cluster = Self { directory, manifest, processes: Mutex::default(), proxies, _cleaner: cleaner };
        cluster.processes.get_mut().spawn_missing(&mut cluster.manifest.nodes)?;
        cluster.manifest.write(&cluster.directory)?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Returns the directory that holds `cluster.json`.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// The pids are those of the first start; see [`Self::get_pid`].
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns a client with the operator's token.
    pub fn create_client(&self) -> Result<Client> {
        self.manifest.create_client()
    }

    /// Returns `None` for a node that was killed or stopped.
    pub fn get_pid(&self, id: &str) -> Result<Option<u32>> {
        Ok(self.processes.lock().get_pid(&self.manifest.find_node(id)?.id))
    }

    /// Blocks until every node has joined. No node may be down, paused or partitioned.
    pub fn wait_until_ready(&self) -> Result<()> {
        wait_for_processes(&self.manifest, &mut self.processes.lock())
    }

    /// Fails, quoting its log, if a node has exited that was neither killed nor stopped.
    pub fn check_running(&self) -> Result<()> {
        self.processes.lock().check_running(&self.manifest.nodes)
    }

    /// Exempts the node's current process from [`Self::check_running`]. Kill the node before restarting it.
    pub fn allow_exit(&self, id: &str) -> Result<()> {
        self.processes.lock().allow_exit(&self.manifest.find_node(id)?.id);
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&self, id: &str) -> Result<()> {
        self.end_process(id, &[Signal::KILL])
    }

    /// Like [`Self::kill_node`], for an agent that may have been replaced in a takeover.
    pub fn kill_node_and_successors(&self, id: &str) -> Result<()> {
        self.allow_exit(id)?;
        self.kill_node(id)?;
        stop_processes(std::slice::from_ref(self.manifest.find_node(id)?), StopMode::Kill).map(drop)
    }

    /// Sends SIGTERM and waits for the exit.
    pub fn stop_node(&self, id: &str) -> Result<()> {
        self.end_process(id, &[Signal::TERM, Signal::CONT])
    }

    pub fn pause_node(&self, id: &str) -> Result<()> {
        self.processes.lock().send_signal(&self.manifest.find_node(id)?.id, Signal::STOP)
    }

    pub fn resume_node(&self, id: &str) -> Result<()> {
        self.processes.lock().send_signal(&self.manifest.find_node(id)?.id, Signal::CONT)
    }

    /// Starts a node that was killed or stopped. Does not wait for it to join.
    pub fn restart_node(&self, id: &str, disk: RestartDisk) -> Result<()> {
        let node = self.manifest.find_node(id)?;
        ensure!(self.get_pid(id)?.is_none(), "cannot restart {id}, which is running");
        if !matches!(disk, RestartDisk::Current) {
            fs::remove_dir_all(&node.data_directory)?;
            fs::create_dir(&node.data_directory)?;
        }
        if let RestartDisk::Old(snapshot) = disk {
            copy_directory(snapshot.0.path(), &node.data_directory)?;
        }
        let mut processes = self.processes.lock();
        processes.restarted_ids.insert(node.id.clone());
        processes.spawn(node).map(drop)
    }

    /// Removes a stopped store's memory-backed files, as a reboot does.
    pub fn clear_runtime_directory(&self, id: &str) -> Result<()> {
        ensure!(self.get_pid(id)?.is_none(), "cannot clear the runtime directory of {id}, which is running");
        let root = self.manifest.runtime_directory.as_ref().expect("a local cluster has a runtime directory");
        Ok(ignore_not_found(fs::remove_dir_all(root.join(id)))?)
    }

    /// Copies the node's data directory file by file. The copy of a running node may be inconsistent.
    pub fn snapshot_disk(&self, id: &str) -> Result<DiskSnapshot> {
        let copy = tempfile::Builder::new().prefix("snapshot-").tempdir_in(&self.directory)?;
        copy_directory(&self.manifest.find_node(id)?.data_directory, copy.path())?;
        Ok(DiskSnapshot(copy))
    }

    /// Holds back the bytes between `ids` and all other nodes until the result is dropped.
    ///
    /// The API and probe ports stay reachable. The cluster needs [`ClusterConfig::has_proxies`].
    pub fn partition_nodes(&self, ids: &[impl AsRef<str>], direction: PartitionDirection) -> Result<Partition> {
        Ok(self.get_proxies()?.partition_nodes(&self.find_nodes(ids)?, None, direction))
    }

    /// As [`Self::partition_nodes`], for only the links between `ids` and `peer_ids`.
    pub fn partition_links(
        &self,
        ids: &[impl AsRef<str>],
        peer_ids: &[impl AsRef<str>],
        direction: PartitionDirection,
    ) -> Result<Partition> {
        Ok(self.get_proxies()?.partition_nodes(&self.find_nodes(ids)?, Some(&self.find_nodes(peer_ids)?), direction))
    }

    /// Runs `store init` with `arguments`, which name the source, into the emptied data directory of store `id`.
    /// Every store must be stopped. Returns the id of the new history, and starts no node.
    pub fn restore_store(&self, id: &str, arguments: &[&OsStr]) -> Result<u64> {
        let node = self.manifest.find_node(id)?;
        ignore_not_found(fs::remove_dir_all(&node.data_directory))?;
        fs::create_dir(&node.data_directory)?;
        let mut command =
            create_init_command(&self.manifest, Path::new(&node.command[0]), node, self.proxies.is_some());
        command.arg("--data-directory").arg(&node.data_directory).args(arguments);
        // `store init` takes an accepted connection for a running store.
        let store_proxies = || {
            self.proxies
                .iter()
                .flat_map(|proxies| self.manifest.iter_nodes(Role::Store).map(move |node| (proxies, node)))
        };
        store_proxies().for_each(|(proxies, node)| proxies.close_listener(node));
        let result = run_init_command(command);
        store_proxies().try_for_each(|(proxies, node)| proxies.open_listener(node))?;
        let output = result?;
        let history = output.strip_prefix("Created history ").and_then(|rest| rest.split(' ').next()?.parse().ok());
        history.with_context(|| format!("`store init` printed no history id: {output:?}"))
    }

    /// Returns the operator token of the last restore. The manifest's is suspended until this one approves it.
    pub fn read_restored_token(&self) -> Result<String> {
        Ok(find_restored_token(&self.manifest)?.context("no store's directory holds a restore's token")?.secret)
    }

    fn get_proxies(&self) -> Result<&Proxies> {
        self.proxies.as_ref().context("partitions need a cluster that was started with proxies")
    }

    fn find_nodes(&self, ids: &[impl AsRef<str>]) -> Result<Vec<&Node>> {
        ids.iter().map(|id| self.manifest.find_node(id.as_ref())).collect()
    }

    fn end_process(&self, id: &str, signals: &[Signal]) -> Result<()> {
        let node = self.manifest.find_node(id)?;
        let child = {
            let mut processes = self.processes.lock();
            processes.check_running(std::slice::from_ref(node))?;
            processes.take_child(&node.id)
        };
        if let Some(mut child) = child {
            signals.iter().try_for_each(|signal| kill_process(Pid::from_child(&child), *signal))?;
            child.wait()?;
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.processes.get_mut().kill_all();
        if std::thread::panicking() {
            for node in self.manifest.nodes.iter().take(16) {
                eprintln!("--- log of {} ---\n{}", node.id, read_log_tail(node));
            }
        }
    }
}

/// Copies regular files and directories, skipping those that are removed meanwhile.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        ignore_not_found(entry.file_type().and_then(|file_type| match file_type {
            _ if file_type.is_dir() => copy_directory(&entry.path(), &target),
            _ if file_type.is_file() => fs::copy(entry.path(), &target).map(drop),
            _ => Ok(()),
        }))?;
    }
    Ok(())
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
