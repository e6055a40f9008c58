//! Measures commit latency and failover time of three voters, each in its own process on this machine.
//!
//! `cargo run --release -p epochwall-consensus --example measure_commit -- --help`

mod node;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_policy::Id;
use epochwall_transport::Role;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const VOTER_COUNT: usize = 3;

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary data directories; it selects the disk
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Size of every snapshot
    #[arg(long, default_value_t = 0)]
    state_mib: u64,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Proposes 256-byte entries at random times, and confirms leadership every 5 ms
    Latency {
        #[command(flatten)]
        load: Load,
        /// What starts together with the measurement
        #[arg(long)]
        background: Option<Background>,
    },
    /// Kills the leader with SIGKILL, and times the next successful write
    Failover {
        #[arg(long, default_value_t = 20)]
        runs: usize,
    },
    #[command(hide = true)]
    Node { index: usize, addresses: Vec<String> },
}

#[derive(Clone, clap::Args, Serialize, Deserialize)]
struct Load {
    /// Entries per second
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Also proposes entries of this size, one after another
    #[arg(long)]
    bulk_mib: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Background {
    /// Every voter writes a snapshot
    SnapshotBuild,
    /// An erased follower receives the leader's snapshot
    SnapshotTransfer,
}

/// One line on a node's standard input, answered by one line on its standard output.
#[derive(Serialize, Deserialize)]
enum Instruction {
    WaitUntilAdmitted,
    /// Answered with whether one entry was committed.
    Propose,
    /// Proposes enough data to start a snapshot on every voter.
    TriggerSnapshot,
    RunLoad(Load),
}

fn get_store_id(index: usize) -> Result<Id> {
    Ok(format!("store-{index}").parse()?)
}

struct NodeProcess {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl NodeProcess {
    fn execute(&mut self, instruction: &Instruction) -> Result<String> {
        writeln!(self.child.stdin.as_ref().context("no standard input")?, "{}", serde_json::to_string(instruction)?)?;
        let mut line = String::new();
        anyhow::ensure!(self.output.read_line(&mut line)? > 0, "a node has exited");
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

struct Cluster {
    nodes: Vec<Option<NodeProcess>>,
    addresses: Vec<String>,
    state_mib: u64,
    directory: TempDir,
    runtime_directory: TempDir,
}

impl Cluster {
    fn start(parent_directory: &Path, state_mib: u64) -> Result<Self> {
        let directory = tempfile::tempdir_in(parent_directory)?;
        let authority = Authority::create(directory.path())?;
        let (mut voters, mut reserved_ports) = (Vec::new(), Vec::new());
        for index in 0..VOTER_COUNT {
            authority.issue_files(&CertificateRequest::new(Role::Store, get_store_id(index)?), directory.path())?;
            let listener = TcpListener::bind("127.0.0.1:0")?;
            voters.push((get_store_id(index)?, listener.local_addr()?.to_string()));
            reserved_ports.push(listener);
        }
        drop(reserved_ports);
        epochwall_consensus::create_cluster(&directory.path().join("0"), 1, &voters[0].0, &voters, |_| Ok(()))?;
        let mut cluster = Self {
            nodes: (0..VOTER_COUNT).map(|_| None).collect(),
            addresses: voters.into_iter().map(|(_, address)| address).collect(),
            state_mib,
            directory,
            runtime_directory: tempfile::tempdir_in("/dev/shm")?,
        };
        (0..VOTER_COUNT).try_for_each(|index| cluster.start_node(index))?;
        Ok(cluster)
    }

    fn start_node(&mut self, index: usize) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--directory").arg(self.directory.path()).args(["--state-mib", &self.state_mib.to_string()]);
        command.args(["node", &index.to_string()]).args(&self.addresses);
        command.env(node::RUNTIME_DIRECTORY_VARIABLE, self.runtime_directory.path());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().context("no standard output")?);
        self.nodes[index] = Some(NodeProcess { child, output });
        Ok(())
    }

    fn wait_until_admitted(&mut self) -> Result<()> {
        self.nodes.iter_mut().flatten().try_for_each(|node| node.execute(&Instruction::WaitUntilAdmitted).map(drop))
    }

    /// Returns the index of the first node that commits an entry.
    fn wait_for_write(&mut self) -> Result<usize> {
        loop {
            for (index, node) in self.nodes.iter_mut().enumerate() {
                if let Some(node) = node
                    && node.execute(&Instruction::Propose)?.parse()?
                {
                    return Ok(index);
                }
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn get_node(&mut self, index: usize) -> Result<&mut NodeProcess> {
        self.nodes[index].as_mut().context("the node is not running")
    }

    fn measure_latency(&mut self, load: Load, background: Option<Background>) -> Result<()> {
        self.wait_until_admitted()?;
        let leader = self.wait_for_write()?;
        let follower = (leader + 1) % VOTER_COUNT;
        let snapshot_paths = [0, 1, 2].map(|index| self.directory.path().join(format!("{index}/snapshot")));
        let state_bytes = self.state_mib << 20;
        let has_snapshot = |path: &PathBuf| path.metadata().is_ok_and(|metadata| metadata.len() > state_bytes);
        if background.is_some() {
            self.get_node(leader)?.execute(&Instruction::TriggerSnapshot)?;
        }
        if background == Some(Background::SnapshotTransfer) {
            while !snapshot_paths.iter().all(has_snapshot) {
                std::thread::sleep(Duration::from_millis(100));
            }
            self.nodes[follower] = None;
            std::fs::remove_dir_all(self.directory.path().join(follower.to_string()))?;
            Command::new("sync").arg("-f").arg(self.directory.path()).status()?;
            self.start_node(follower)?;
        }
        let start = SystemTime::now();
        println!("{}", self.get_node(leader)?.execute(&Instruction::RunLoad(load))?);
        if background.is_some() {
            let path = &snapshot_paths[follower];
            match has_snapshot(path) {
                true => println!("snapshot written after {:.1?}", path.metadata()?.modified()?.duration_since(start)?),
                false => println!("snapshot not complete at the end of the run"),
            }
        }
        Ok(())
    }

    fn measure_failover(&mut self, runs: usize) -> Result<()> {
        let mut durations = Vec::new();
        for _ in 0..runs {
            self.wait_until_admitted()?;
            std::thread::sleep(Duration::from_millis(rand::random_range(200..300)));
            let leader = self.wait_for_write()?;
            let start = Instant::now();
            self.nodes[leader] = None;
            self.wait_for_write()?;
            durations.push(start.elapsed());
            self.start_node(leader)?;
        }
        println!("{}", format_percentiles("failover", durations));
        Ok(())
    }
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
fn format_percentiles(label: &str, mut durations: Vec<Duration>) -> String {
    durations.sort();
    let get_milliseconds = |fraction: f64| {
        let position = (durations.len().saturating_sub(1) as f64 * fraction).round() as usize;
        durations.get(position).map_or(f64::NAN, |duration| duration.as_secs_f64() * 1e3)
    };
    let [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1.0].map(get_milliseconds);
    format!("{label:<9} n {:<6} p50 {p50:.3}  p90 {p90:.3}  p99 {p99:.3}  max {max:.1} ms", durations.len())
}

fn main() -> Result<()> {
    let Arguments { directory, state_mib, scenario } = Arguments::parse();
    match scenario {
        Scenario::Latency { load, background } => {
            Cluster::start(&directory, state_mib)?.measure_latency(load, background)
        }
        Scenario::Failover { runs } => Cluster::start(&directory, state_mib)?.measure_failover(runs),
        Scenario::Node { index, addresses } => node::run_node(&directory, index, addresses, state_mib),
    }
}
