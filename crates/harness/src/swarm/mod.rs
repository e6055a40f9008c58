//! Simulated hosts for `bench fleet --swarm`. They run in `epochwall bench swarm`, which this module starts and queries.

mod messages;
mod partition;
mod process;

pub use self::messages::{
    Command, Counters, FaultAction, Histogram, RelayPlan, Statistics, SwarmPlan, ThreadPlan, ThreadStatistics,
    Timelines, WideChangeTimeline,
};
pub(crate) use self::partition::HostPartition;
pub(crate) use self::process::SwarmProcess;

#[derive(Clone, Debug, clap::Args)]
pub struct SwarmOptions {
    /// Simulate most hosts and their relays: the real state machines, thousands to a thread, without a datapath
    #[arg(long = "swarm", conflicts_with = "cluster")]
    pub has_swarm: bool,
    /// With --swarm: the number of hosts that are real agents behind real relays, and are probed
    #[arg(long, default_value_t = 1000, value_name = "N", requires = "has_swarm")]
    pub real_hosts: usize,
    /// With --swarm: the number of threads for the simulated hosts [default: three for every four cores]
    #[arg(long, value_name = "N", requires = "has_swarm", value_parser = clap::value_parser!(u16).range(1..))]
    pub swarm_threads: Option<u16>,
}
