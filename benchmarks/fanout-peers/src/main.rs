//! Replays a workload's rule changes on a back end: a commit on three nodes, a fan-out to every host that uses the
//! policy, and an acknowledgement from each. Every host is a single-threaded process of this binary.

mod epoll;
mod etcd;
mod floor;
mod grpc;
mod nats;
mod processes;
mod protocol;
mod replay;
mod workload;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use epochwall_harness::workload::{self as fleet, Scenario, ScenarioConfig};

use crate::processes::{HostArguments, Processes};
use crate::replay::{Backend, Tracker};
use crate::workload::Workload;

/// Times durable changes from their scheduled time to the last host's acknowledgement, and prints one JSON line
#[derive(Parser)]
enum Role {
    /// Plain TCP and fdatasync: the least that the topology can cost
    Floor(WithReplay<floor::Options>),
    /// A JetStream stream with three replicas that republishes each stored message
    Nats(WithReplay<nats::Options>),
    /// Three etcd members with watches, and acknowledgements over plain TCP
    Etcd(WithReplay<etcd::Options>),
    /// The leader of a floor on several machines
    FloorLeader(floor::LeaderArguments),
    /// One of its two followers
    FloorFollower(floor::StoreArguments),
    /// One of its relays
    FloorRelay(floor::RelayArguments),
    /// One machine's share of its hosts, each in its own process
    FloorHosts(floor::HostsArguments),
    #[command(hide = true)]
    FloorHost(HostArguments),
    #[command(hide = true)]
    NatsHost(HostArguments),
    #[command(hide = true)]
    EtcdHost(HostArguments),
    #[command(hide = true)]
    Server {
        binary: PathBuf,
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
}

#[derive(Args)]
struct WithReplay<Options: Args> {
    /// A workload directory, as `epochwall bench fleet --write-workload` writes it
    #[arg(long, value_name = "DIRECTORY", required_unless_present = "scenario", conflicts_with = "ScenarioConfig")]
    workload: Option<PathBuf>,
    /// Generate the workload, as `epochwall bench fleet` does with the same options
    #[arg(long, conflicts_with = "workload")]
    scenario: Option<Scenario>,
    #[command(flatten)]
    scenario_config: ScenarioConfig,
    /// The limit for each change, counted from its scheduled time
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    timeout_ms: u64,
    #[command(flatten)]
    options: Options,
}

fn run_benchmark<Options: Args>(
    arguments: WithReplay<Options>,
    start_backend: impl FnOnce(&Options, &Arc<Tracker>, &mut Processes) -> Result<Backend>,
) -> Result<()> {
    let workload = Workload::new(&match (&arguments.workload, arguments.scenario) {
        (Some(directory), _) => fleet::Workload::read_directory(directory)?,
        (None, Some(scenario)) => scenario.generate_workload(&arguments.scenario_config)?,
        (None, None) => unreachable!("clap requires --workload or --scenario"),
    })?;
    let tracker = Arc::new(Tracker::new(workload));
    let mut processes = Processes::new()?;
    let replay_workload = || {
        let backend = start_backend(&arguments.options, &tracker, &mut processes)?;
        let timeout = Duration::from_millis(arguments.timeout_ms);
        let report = replay::replay_changes(backend, &tracker, &mut processes, timeout)?;
        println!("{}", serde_json::to_string(&report)?);
        ensure!(report.is_verified, "the run had a timeout, a mismatch or an error");
        Ok(())
    };
    let result = replay_workload();
    processes.attach_log(result)
}

fn main() -> Result<()> {
    processes::bind_to_parent()?;
    match Role::parse() {
        Role::Floor(arguments) => run_benchmark(arguments, floor::start_backend),
        Role::Nats(arguments) => run_benchmark(arguments, nats::start_backend),
        Role::Etcd(arguments) => run_benchmark(arguments, etcd::start_backend),
        Role::FloorLeader(arguments) => floor::run_leader(&arguments),
        Role::FloorFollower(arguments) => floor::run_follower(&arguments),
        Role::FloorRelay(arguments) => floor::run_relay(&arguments),
        Role::FloorHosts(arguments) => floor::run_hosts(&arguments),
        Role::FloorHost(arguments) => floor::run_host(&arguments),
        Role::NatsHost(arguments) => nats::run_host(&arguments),
        Role::EtcdHost(arguments) => etcd::run_host(&arguments),
        Role::Server { binary, arguments } => Err(Command::new(binary).args(arguments).exec().into()),
    }
}
