//! `epochwall bench`: benchmarks of the production code.

mod classify;
mod fleet;
mod pipeline;

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Measure the rule index on one core, with ClassBench rules and no flow cache
    Classify(classify::ClassifyArgs),
    /// Measure the whole packet path: parser, gate, connection table and policies
    Pipeline(pipeline::PipelineArgs),
    /// Run a workload of rule changes, migrations and faults on real processes, and check every answer
    Fleet(Box<fleet::FleetArgs>),
    /// Run the simulated hosts of `bench fleet --swarm`, which starts this process itself
    #[command(hide = true)]
    Swarm,
}

pub fn run_command(command: BenchCommand) -> anyhow::Result<()> {
    match command {
        BenchCommand::Pipeline(args) => pipeline::run_benchmark(&args),
        BenchCommand::Classify(args) => classify::run_benchmark(&args),
        BenchCommand::Fleet(args) => fleet::run_benchmark(&args),
        BenchCommand::Swarm => epochwall_swarm::run_swarm(),
    }
}
