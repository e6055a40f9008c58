//! Starts, finds and stops node processes.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochwall_policy::Id;
use epochwall_transport::{Role, reserve_file_descriptors};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};

use super::Node;

const GRACEFUL_STOP_TIMEOUT: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_LINE_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopMode {
    /// SIGTERM, and SIGKILL after five seconds. Agents stop first, so that they can end their sessions.
    Graceful,
    Kill,
}

/// The node processes that this process started and has not reaped. Dropping it leaves them running.
#[derive(Default)]
pub(super) struct Processes {
    children: HashMap<Id, Child>,
    /// The nodes whose current process may exit by itself.
    expected_exits: HashSet<Id>,
    /// The nodes that were restarted since the cluster was last ready.
    pub restarted_ids: HashSet<Id>,
}

impl Processes {
    /// Starts each of `nodes` that has a command and no process, and updates every `pid`.
    pub fn spawn_missing(&mut self, nodes: &mut [Node]) -> Result<()> {
        // Nodes inherit the limit, and a relay needs a descriptor for each host.
        reserve_file_descriptors()?;
        let running_pids: HashMap<_, _> = find_processes(nodes)?.into_iter().collect();
        for (index, node) in nodes.iter_mut().enumerate().filter(|(_, node)| !node.command.is_empty()) {
            node.pid = match running_pids.get(&index) {
                Some(process) => process.pid.unsigned_abs(),
                None => self.spawn(node)?,
            };
        }
        Ok(())
    }

    pub fn spawn(&mut self, node: &Node) -> Result<u32> {
        let child = spawn_process(node)?;
        let pid = child.id();
        self.insert_child(&node.id, child);
        Ok(pid)
    }

    pub fn insert_child(&mut self, id: &Id, child: Child) {
        self.expected_exits.remove(id);
        self.children.insert(id.clone(), child);
    }

    pub fn allow_exit(&mut self, id: &Id) {
        self.expected_exits.insert(id.clone());
    }

    pub fn get_pid(&self, id: &Id) -> Option<u32> {
        self.children.get(id).map(Child::id)
    }

    /// Does nothing if the node has no process.
    pub fn send_signal(&self, id: &Id, signal: Signal) -> Result<()> {
        if let Some(child) = self.children.get(id) {
            kill_process(Pid::from_child(child), signal).with_context(|| format!("cannot signal {id}"))?;
        }
        Ok(())
    }

    pub fn take_child(&mut self, id: &Id) -> Option<Child> {
        self.children.remove(id)
    }

    /// Fails, quoting its log, if one of `nodes` has exited by itself.
    pub fn check_running(&mut self, nodes: &[Node]) -> Result<()> {
        for node in nodes.iter().filter(|node| !self.expected_exits.contains(&node.id)) {
            if let Some(status) = self.children.get_mut(&node.id).map(Child::try_wait).transpose()?.flatten() {
                self.children.remove(&node.id);
                bail!("{} exited ({status}); {} ends with:\n{}", node.id, node.log_file.display(), read_log_tail(node));
            }
        }
        Ok(())
    }

    pub fn kill_all(&mut self) {
        // Both calls fail only for a process that has already been reaped.
        self.children.values_mut().for_each(|child| drop(child.kill()));
        self.children.drain().for_each(|(_, mut child)| drop(child.wait()));
    }
}

pub(super) fn spawn_process(node: &Node) -> Result<Child> {
    let spawn_child = || {
        let log_file = File::options().create(true).append(true).open(&node.log_file)?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).envs(&node.environment);
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        // Keeps the terminal's Ctrl-C from reaching the node.
        command.process_group(0).spawn()
    };
    spawn_child().with_context(|| format!("cannot start {}", node.id))
}

pub(super) fn read_log_tail(node: &Node) -> String {
    let log = fs::read(&node.log_file).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}

/// A process, distinguished by its start time from a later one with the same pid.
#[derive(Clone, Copy)]
pub(super) struct ProcessIdentity {
    pub pid: i32,
    start_time: u64,
}

impl ProcessIdentity {
    fn is_running(self) -> bool {
        let status = Process::new(self.pid).and_then(|process| process.stat());
        // A zombie's other threads may still hold its sockets and locks.
        status
            .is_ok_and(|status| status.starttime == self.start_time && (status.state != 'Z' || status.num_threads > 1))
    }

    fn send_signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_running()) {
            // A process that this fails to stop is reported by the wait that follows.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Returns the processes that run one of `nodes`, each with the node's index.
///
/// A process is recognized by its role and the path of its key, which is inside the cluster's directory. The recorded
/// pid would miss a node that the user restarted, and may belong to an unrelated process by now.
pub(super) fn find_processes(nodes: &[Node]) -> Result<Vec<(usize, ProcessIdentity)>> {
    fn get_signature(command: &[String]) -> Option<(&str, &str)> {
        let key_file = command.windows(2).find(|pair| pair[0] == "--key-file")?;
        Some((&command[1], &key_file[1]))
    }
    let indexes: HashMap<_, _> =
        nodes.iter().enumerate().filter_map(|(index, node)| Some((get_signature(&node.command)?, index))).collect();
    let identify_process = |process: Process| {
        let index = *indexes.get(&get_signature(&process.cmdline().ok()?)?)?;
        Some((index, ProcessIdentity { pid: process.pid, start_time: process.stat().ok()?.starttime }))
    };
    Ok(procfs::process::all_processes()?.flatten().filter_map(identify_process).collect())
}

/// Returns the number of processes that were running.
pub(super) fn stop_processes(nodes: &[Node], mode: StopMode) -> Result<usize> {
    let processes = find_processes(nodes)?;
    if mode == StopMode::Graceful {
        for role in [Role::Agent, Role::Relay, Role::Witness, Role::Store] {
            let group = processes.iter().filter(|(index, _)| nodes[*index].role == role).map(|(_, process)| *process);
            signal_and_wait(group.collect(), &[Signal::TERM, Signal::CONT], GRACEFUL_STOP_TIMEOUT);
        }
    }
    let remaining =
        signal_and_wait(processes.iter().map(|(_, process)| *process).collect(), &[Signal::KILL], KILL_TIMEOUT);
    ensure!(remaining.is_empty(), "cannot stop {} processes, among them pid {}", remaining.len(), remaining[0].pid);
    Ok(processes.len())
}

/// Returns the processes that still run after `timeout`.
fn signal_and_wait(mut processes: Vec<ProcessIdentity>, signals: &[Signal], timeout: Duration) -> Vec<ProcessIdentity> {
    for process in &processes {
        signals.iter().for_each(|signal| process.send_signal(*signal));
    }
    let deadline = Instant::now() + timeout;
    while !processes.is_empty() && Instant::now() < deadline {
        sleep(Duration::from_millis(5));
        processes.retain(|process| process.is_running());
    }
    processes
}
