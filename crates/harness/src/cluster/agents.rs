//! Second processes of a host's agent: a successor that takes over, or a duplicate that must be refused.

use std::process::Child;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tempfile::TempDir;

use super::local::copy_directory;
use super::process::{read_log_tail, spawn_process};
use super::{LocalCluster, Node};

const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// An agent with another one's certificate, and its own ports and data directory. Dropping it kills it.
pub struct DuplicateAgent {
    pub node: Node,
    child: Child,
    _data_directory: TempDir,
}

impl DuplicateAgent {
    /// Fails, quoting its log, if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => {
                bail!("the duplicate of {} exited ({status}):\n{}", self.node.id, read_log_tail(&self.node))
            }
            None => Ok(()),
        }
    }
}

impl Drop for DuplicateAgent {
    fn drop(&mut self) {
        // Both calls fail only for a process that has already been reaped.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl LocalCluster {
    /// Starts `epochwall agent --take-over`, and blocks until the old process has exited. On failure the old one stays.
    pub fn take_over_agent(&self, id: &str) -> Result<()> {
        let mut node = self.get_manifest().find_node(id)?.clone();
        node.command.push("--take-over".into());
        // The exit of either process must not reach `check_running`.
        let mut current = self.processes.lock().take_child(&node.id).with_context(|| format!("{id} is not running"))?;
        let mut replace_process = || {
            let (mut successor, deadline) = (spawn_process(&node)?, Instant::now() + TAKEOVER_TIMEOUT);
            while successor.try_wait()?.is_none() && Instant::now() < deadline {
                if current.try_wait()?.is_some() {
                    current = successor;
                    return Ok(());
                }
                sleep(POLL_INTERVAL);
            }
            let status = successor.kill().and_then(|()| successor.wait())?;
            bail!("the successor of {id} did not take over ({status}):\n{}", read_log_tail(&node))
        };
        let result = replace_process();
        self.processes.lock().insert_child(&node.id, current);
        result
    }

    /// With `copies_disk`, the duplicate starts with a copy of the first agent's files, otherwise with none.
    pub fn start_duplicate_agent(&self, id: &str, copies_disk: bool) -> Result<DuplicateAgent> {
        let mut node = self.get_manifest().find_node(id)?.clone();
        let data_directory = tempfile::Builder::new().prefix("duplicate-").tempdir_in(self.get_directory())?;
        if copies_disk {
            copy_directory(&node.data_directory, data_directory.path())?;
        }
        // An agent serves no metrics, so that port is reserved and unused, for both TCP and UDP.
        let address = node.get_metrics_listen_address().to_string();
        for index in 1..node.command.len() {
            match node.command[index - 1].as_str() {
                "--listen" | "--advertise" | "--probe-address" => node.command[index] = address.clone(),
                "--data-directory" => node.command[index] = data_directory.path().display().to_string(),
                _ => {}
            }
        }
        node.probe_address = Some(address);
        node.data_directory = data_directory.path().to_owned();
        node.log_file.set_extension("duplicate.log");
        Ok(DuplicateAgent { child: spawn_process(&node)?, node, _data_directory: data_directory })
    }
}
