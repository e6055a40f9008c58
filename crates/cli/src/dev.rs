//! `epochwall dev`: clusters for development and benchmarks.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use epochwall_harness::cluster::{
    ClusterConfig, MachinePlan, Manifest, NodeOptions, StopMode, UsageMeter, plan_cluster, start_cluster,
    start_machine, stop_cluster,
};
use epochwall_transport::Role;

#[derive(Subcommand)]
pub enum DevCommand {
    /// Start a cluster on this machine, or the stopped nodes of the cluster in --dir, and wait until it is ready
    Up {
        /// Directory for cluster.json, certificates, data and logs
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Number of store nodes [default: 3]
        #[arg(long)]
        stores: Option<usize>,
        /// Number of relays, besides the one in each store node [default: 2 for each zone]
        #[arg(long)]
        relays: Option<u8>,
        /// Number of agents [default: 8]
        #[arg(long)]
        hosts: Option<u16>,
        /// Number of zones, which the racks and the nodes of each other role take in turn
        #[arg(long, value_name = "COUNT", conflicts_with = "has_machine_zones", value_parser = clap::value_parser!(u8).range(1..=9))]
        zones: Option<u8>,
        #[command(flatten)]
        options: NodeOptions,
    },
    /// Stop the nodes that `dev up` or `dev start` started, keeping their data
    Down {
        /// The directory that holds cluster.json
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Send SIGKILL at once instead of SIGTERM first
        #[arg(long)]
        force: bool,
        /// Wait for the end of standard input first, which ties the cluster to the process that holds the pipe
        #[arg(long, hide = true)]
        after_input_closes: bool,
        /// Delete the directory afterwards
        #[arg(long, hide = true, requires = "after_input_closes")]
        remove_directory: bool,
    },
    /// Plan a cluster over several machines, in a directory to copy to each of them
    Plan {
        /// Directory for the plan
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        #[command(flatten)]
        plan: MachinePlan,
    },
    /// Start those of one machine's planned nodes that are not running
    Start {
        /// The directory that `dev plan` wrote
        #[arg(long, value_name = "DIRECTORY")]
        plan: PathBuf,
        /// This machine's name in the plan
        #[arg(long)]
        machine: String,
        /// Directory for this machine's certificates, data and logs
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Create the cluster. Give it for the first start only, never for a machine that lost its disk
        #[arg(long)]
        new_cluster: bool,
    },
    /// Measure the CPU and memory use of this machine's nodes
    Usage {
        /// The directory that holds cluster.json
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Length of the measurement
        #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
        duration: u64,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

pub fn run(command: DevCommand) -> Result<()> {
    let binary = std::env::current_exe()?;
    match command {
        DevCommand::Up { directory, stores, relays, hosts, zones, options } => {
            let counts = [stores, relays.map(usize::from), hosts.map(usize::from)];
            if let Ok(existing) = Manifest::read(&directory) {
                let has_counts = counts
                    .iter()
                    .zip(existing.count_nodes())
                    .all(|(given, count)| given.is_none_or(|given| given == count));
                let has_zones = zones.is_none_or(|count| existing.list_zones().len() == usize::from(count));
                ensure!(
                    has_counts && has_zones && [&existing.options, &NodeOptions::default()].contains(&&options),
                    "{} holds a cluster of {} with other settings; omit the options to restart it, or use a new --dir",
                    directory.display(),
                    describe_nodes(&existing)
                );
            }
            let relay_count = counts[1].unwrap_or(2 * usize::from(zones.unwrap_or(1)));
            let config = ClusterConfig::new(counts[0].unwrap_or(3), relay_count, counts[2].unwrap_or(8));
            let config = ClusterConfig { options, ..config }.with_zones(zones)?;
            let manifest = start_cluster(&binary, &directory, &config)?;
            println!("Ready: {}. See {}.", describe_nodes(&manifest), directory.join("cluster.json").display());
        }
        DevCommand::Down { directory, force, after_input_closes, remove_directory } => {
            if after_input_closes {
                std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
            }
            let result = stop_cluster(&directory, if force { StopMode::Kill } else { StopMode::Graceful });
            if remove_directory {
                std::fs::remove_dir_all(&directory)
                    .with_context(|| format!("cannot remove {}", directory.display()))?;
            }
            println!("Stopped {} processes.", result?);
        }
        DevCommand::Plan { directory, plan } => {
            let manifest = plan_cluster(&binary, &directory, &plan)?;
            println!("Planned {} in {}.", describe_nodes(&manifest), directory.display());
        }
        DevCommand::Start { plan, machine, directory, new_cluster } => {
            let node_count = start_machine(&binary, &plan, &machine, &directory, new_cluster)?;
            println!("The plan has {node_count} nodes for machine {machine:?}; all are running.");
        }
        DevCommand::Usage { directory, duration, json } => {
            let manifest = Manifest::read(&directory)?;
            let meter = UsageMeter::start(&manifest.nodes)?;
            std::thread::sleep(Duration::from_secs(duration));
            let usage_by_role = meter.finish()?;
            if json {
                println!("{}", serde_json::to_string(&usage_by_role)?);
            } else {
                usage_by_role.iter().for_each(|(role, usage)| println!("{role}: {usage}"));
            }
        }
    }
    Ok(())
}

fn describe_nodes(manifest: &Manifest) -> String {
    let [stores, relays, hosts] = manifest.count_nodes();
    let witnesses = manifest.iter_nodes(Role::Witness).count();
    format!("{stores} stores, {relays} relays, {witnesses} witnesses, {hosts} hosts")
}
