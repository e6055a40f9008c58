//! Clusters over several machines: one plan directory is copied to all, and each starts its own nodes from it.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_authority::Authority;
use epochwall_transport::{Role, TransportConfig};

use super::config::format_zone;
use super::launch::{
    CERTIFICATE_DIRECTORY, create_directory, ensure_empty, initialize_store, name_runtime_directory, prepare_nodes,
    reclaim_runtime_directory,
};
use super::local::copy_directory;
use super::manifest::{MANIFEST_FILE, PORTS_PER_NODE};
use super::process::Processes;
use super::{ClusterConfig, Manifest, NodeOptions};

/// The first store's disk as `store init` left it.
const INITIAL_DISK_DIRECTORY: &str = "data";
/// A node with a bad flag or a port in use exits within this time.
const STARTUP_CHECK_DELAY: Duration = Duration::from_millis(500);
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Which machine runs which nodes. A machine may appear several times and in several lists.
#[derive(Clone, Debug, clap::Args)]
pub struct MachinePlan {
    /// Names or IPv4 addresses of the machines that each run a store
    #[arg(long, required = true, value_delimiter = ',', num_args = 1.., value_name = "MACHINE")]
    pub store_machines: Vec<String>,
    /// Machines that each run a relay; repeat a name for several relays
    #[arg(long, value_delimiter = ',', num_args = 1.., value_name = "MACHINE")]
    pub relay_machines: Vec<String>,
    /// Machines that each run a witness [default: the first relay machines, then the store machines]
    #[arg(long, value_delimiter = ',', num_args = 1.., value_name = "MACHINE", conflicts_with = "witnesses")]
    pub witness_machines: Vec<String>,
    /// Machines that run equal shares of the agents
    #[arg(long, required = true, value_delimiter = ',', num_args = 1.., value_name = "MACHINE")]
    pub agent_machines: Vec<String>,
    /// Total number of agents
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub hosts: u32,
    /// Number of zones, which the machines of each list take in turn
    #[arg(long, value_name = "COUNT", conflicts_with = "has_machine_zones", value_parser = clap::value_parser!(u8).range(1..=9))]
    pub zones: Option<u8>,
    /// Each machine's nodes take four ports each, counting up from this one
    #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u16).range(1024..))]
    pub first_port: u16,
    #[command(flatten)]
    pub options: NodeOptions,
}

/// Writes the authority, the first store's disk and `cluster.json` to `directory`.
pub fn plan_cluster(binary: &Path, directory: &Path, plan: &MachinePlan) -> Result<Manifest> {
    let mut config = ClusterConfig::new(plan.store_machines.len(), plan.relay_machines.len(), plan.hosts as usize);
    config.options = plan.options.clone();
    let (machine_count, host_count) = (plan.agent_machines.len(), config.hosts.len());
    let get_machine_index = |host_index: usize| host_index * machine_count / host_count;
    if let Some(zone_count) = plan.zones.map(usize::from) {
        ensure!(
            zone_count <= machine_count.min(host_count),
            "--zones is {zone_count}, and the plan has {host_count} hosts on {machine_count} agent machines"
        );
        for (index, host) in config.hosts.iter_mut().enumerate() {
            host.zone = Some(format_zone(get_machine_index(index) % zone_count));
        }
    }
    let mut witness_machines = Vec::from_iter(&plan.witness_machines);
    if witness_machines.is_empty() {
        let mut seen = HashSet::new();
        witness_machines
            .extend(plan.relay_machines.iter().chain(&plan.store_machines).filter(|machine| seen.insert(*machine)));
    } else {
        let (count, set_count) = (witness_machines.len(), plan.zones.filter(|_| plan.options.has_zone_witnesses));
        let set_count = usize::from(set_count.unwrap_or(1));
        ensure!(count % set_count == 0, "{count} witness machines cannot be divided among {set_count} zones");
        config.options.witnesses = Some(count / set_count);
    }
    let mut next_ports = HashMap::new();
    let mut manifest = Manifest::lay_out(&config, |role, index| {
        let machine = match role {
            Role::Store => &plan.store_machines[index],
            Role::Relay => &plan.relay_machines[index],
            Role::Witness => witness_machines[index % witness_machines.len()],
            Role::Agent => &plan.agent_machines[get_machine_index(index)],
        };
        let is_valid = !machine.is_empty()
            && machine.chars().all(|character| character.is_ascii_alphanumeric() || ".-".contains(character));
        ensure!(is_valid, "machine {machine:?} is neither a host name nor an IPv4 address");
        let next_port = next_ports.entry(machine).or_insert(plan.first_port);
        let port = *next_port;
        ensure!(
            port <= FIRST_EPHEMERAL_PORT - PORTS_PER_NODE,
            "the ports of machine {machine:?} reach the ephemeral range at {FIRST_EPHEMERAL_PORT}"
        );
        *next_port += PORTS_PER_NODE;
        Ok((machine.clone(), port))
    })?;
    for node in manifest.nodes.iter_mut().filter(|node| node.role != Role::Agent) {
        node.failure_domain.clone_from(&node.machine);
    }
    let directory = create_directory(directory)?;
    ensure_empty(&directory)?;
    manifest.token = initialize_store(&manifest, binary, &directory.join(INITIAL_DISK_DIRECTORY), false)?;
    Authority::create(&directory.join(CERTIFICATE_DIRECTORY))?;
    manifest.ca_file = TransportConfig::from_directory(Path::new(CERTIFICATE_DIRECTORY), "").ca_file;
    manifest.write(&directory)?;
    Ok(manifest)
}

/// Starts those of `machine`'s nodes that are down, with their files in `directory`, and returns how many it has.
///
/// Only with `is_new_cluster` does the first store get the planned disk. Otherwise a machine that lost its disk could
/// create the cluster a second time.
pub fn start_machine(
    binary: &Path,
    plan_directory: &Path,
    machine: &str,
    directory: &Path,
    is_new_cluster: bool,
) -> Result<usize> {
    let plan = Manifest::read(plan_directory)?;
    if !plan.nodes.iter().any(|node| node.machine == machine) {
        return Ok(0);
    }
    let directory = create_directory(directory)?;
    let mut manifest = if directory.join(MANIFEST_FILE).exists() {
        let manifest = Manifest::read(&directory)?;
        let is_same = manifest.token == plan.token && manifest.nodes.iter().all(|node| node.machine == machine);
        ensure!(is_same, "{} belongs to another plan or machine; use a new directory", directory.display());
        manifest
    } else {
        ensure_empty(&directory)?;
        let mut manifest = Manifest { runtime_directory: Some(name_runtime_directory()), ..plan };
        let authority = Authority::load(&plan_directory.join(CERTIFICATE_DIRECTORY))?;
        prepare_nodes(&mut manifest, |node| node.machine == machine, binary, &directory, &authority, false)?;
        if is_new_cluster && manifest.nodes[0].machine == machine {
            copy_directory(&plan_directory.join(INITIAL_DISK_DIRECTORY), &manifest.nodes[0].data_directory)
                .context("cannot copy the first store's disk")?;
            // `store init` ran on the machine that made the plan.
            std::fs::write(manifest.nodes[0].data_directory.join("confirm-first-start"), "")?;
        }
        manifest.nodes.retain(|node| node.machine == machine);
        manifest.write(&directory)?;
        rustix::fs::syncfs(std::fs::File::open(&directory)?)?;
        manifest
    };
    reclaim_runtime_directory(&manifest, &directory)?;
    let mut processes = Processes::default();
    processes.spawn_missing(&mut manifest.nodes)?;
    manifest.write(&directory)?;
    std::thread::sleep(STARTUP_CHECK_DELAY);
    processes.check_running(&manifest.nodes)?;
    Ok(manifest.nodes.len())
}
