//! `epochwall bench`: benchmarks of the production code.

mod classify;

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Measure the rule index on one core, with ClassBench rules and no flow cache
    Classify(classify::ClassifyArgs),
}

pub fn run_command(command: BenchCommand) -> anyhow::Result<()> {
    match command {
        BenchCommand::Classify(args) => classify::run_benchmark(&args),
    }
}
