//! Epochwall's topology on plain TCP, with no elections or recovery.
//!
//! Only the client reads the workload. It sends the leader each host's policies, and the leader passes them on to the relays.
//! Host N uses relay N modulo the number of relays. Nodes start in any order, serve one run, and exit when the client does.

mod aggregator;
mod frames;
mod relay;
mod store;

use std::io::{BufReader, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;

use self::frames::{Greeting, RunSetup, encode_frame, get_body, open_session, read_frame, wait_for_confirmation};
pub use self::relay::{RelayArguments, run_relay};
pub use self::store::{LeaderArguments, StoreArguments, run_follower, run_leader};
use crate::processes::{HostArguments, Processes, STORE_COUNT, allocate_addresses, signal_readiness};
use crate::protocol::{Acknowledgement, AcknowledgementReader, resolve_address};
use crate::replay::{Backend, Tracker};
use crate::workload::Change;

const HOSTS_PER_RELAY: usize = 1000;
const MIN_RELAY_COUNT: usize = 2;
const SERVER_BUFFER_BYTES: usize = 256 << 10;

#[derive(Args)]
pub struct Options {
    /// Drive the running nodes of this `floor-leader`, instead of starting nodes on this machine
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    leader: Option<SocketAddr>,
    /// Writer threads of each started relay [default: CPUs per relay, from 2 to 8]
    #[arg(long, conflicts_with = "leader", value_parser = RangedU64ValueParser::<usize>::new().range(1..=256))]
    writer_threads: Option<usize>,
}

#[derive(Args)]
pub struct HostsArguments {
    /// Every relay, in the order of the leader's --relays
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT", value_parser = resolve_address)]
    relays: Vec<SocketAddr>,
    /// The index of this machine's first host in hosts.jsonl, from 0
    #[arg(long)]
    first_host: usize,
    /// The number of hosts on this machine
    #[arg(long)]
    host_count: usize,
}

pub fn start_backend(options: &Options, tracker: &Arc<Tracker>, processes: &mut Processes) -> Result<Backend> {
    let workload = &tracker.workload;
    let leader_address = match options.leader {
        Some(address) => address,
        None => start_nodes(options, workload.policies_by_host.len(), processes)?,
    };
    let setup = RunSetup {
        log_bytes: workload.changes.iter().map(|change| encode_frame(&change.message).len()).sum(),
        policies_by_host: workload.policies_by_host.clone(),
    };
    let mut leader = open_session(leader_address, &setup)?;
    wait_for_confirmation(&leader)?;
    let mut reader = AcknowledgementReader::new(leader.try_clone()?);
    tracker.spawn_receiver(move |tracker| {
        loop {
            reader.read_batch(|acknowledgement| {
                tracker.record_acknowledgement(acknowledgement)?;
                tracker.record_commit(acknowledgement.change_index)
            })?;
        }
    });
    Ok(Backend {
        description: "floor".into(),
        send_change: Box::new(move |change: &Change| Ok(leader.write_all(&encode_frame(&change.message))?)),
    })
}

/// Starts every node on this machine, and returns the leader's address.
fn start_nodes(options: &Options, host_count: usize, processes: &mut Processes) -> Result<SocketAddr> {
    let relay_count = host_count.div_ceil(HOSTS_PER_RELAY).max(MIN_RELAY_COUNT);
    let writer_count = options.writer_threads.unwrap_or_else(|| relay::choose_writer_count(relay_count));
    let addresses = allocate_addresses(STORE_COUNT + relay_count)?;
    let (store_addresses, relay_addresses) = addresses.split_at(STORE_COUNT);
    for (store_index, address) in store_addresses.iter().enumerate() {
        let mut command = processes.create_command(if store_index == 0 { "floor-leader" } else { "floor-follower" })?;
        command.arg(format!("--listen={address}")).arg("--data-directory").arg(processes.get_path(""));
        if store_index == 0 {
            command.args(store_addresses[1..].iter().map(|address| format!("--followers={address}")));
            command.args(relay_addresses.iter().map(|address| format!("--relays={address}")));
        }
        processes.spawn_child("store", &mut command)?;
    }
    for address in relay_addresses {
        let mut command = processes.create_command("floor-relay")?;
        command.args([format!("--listen={address}"), format!("--writer-threads={writer_count}")]);
        processes.spawn_child("relay", &mut command)?;
    }
    processes.start_hosts("floor-host", 0..host_count, relay_addresses, |_| Vec::new())?;
    Ok(store_addresses[0])
}

/// Runs `run_loop` in a thread. Its error ends the process.
fn spawn_thread(run_loop: impl FnOnce() -> Result<()> + Send + 'static) {
    std::thread::spawn(move || {
        if let Err(error) = run_loop() {
            eprintln!("Error: {error:#}");
            std::process::exit(1);
        }
    });
}

/// Starts one process per host, and waits until all have exited. They are killed if this process ends earlier.
pub fn run_hosts(arguments: &HostsArguments) -> Result<()> {
    let mut processes = Processes::new()?;
    let host_indexes = arguments.first_host..arguments.first_host.saturating_add(arguments.host_count);
    ensure!(u32::try_from(host_indexes.end).is_ok(), "the host indexes {host_indexes:?} exceed {}", u32::MAX);
    let result = (processes.start_hosts("floor-host", host_indexes, &arguments.relays, |_| Vec::new()))
        .and_then(|()| processes.wait_for_children());
    processes.attach_log(result)
}

pub fn run_host(arguments: &HostArguments) -> Result<()> {
    let relay = open_session(arguments.server_address, &Greeting::Host(arguments.host_index))?;
    signal_readiness()?;
    let mut reader = BufReader::new(&relay);
    while let Some(frame) = read_frame(&mut reader)? {
        (&relay).write_all(&Acknowledgement::from_message(arguments.host_index, get_body(&frame)).to_bytes())?;
    }
    Ok(())
}
