//! Checks the lease model at every bound, and prints a shortest counterexample for each removed rule.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use epochwall_simulation::lease_model::{Bounds, LeaseModel, LeaseRule, find_counterexample};

#[derive(Parser)]
struct Arguments {
    /// Number of search threads.
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut failure_count = 0;
    for &rule in LeaseRule::ALL {
        let counterexample = find_counterexample(rule);
        println!("without {rule:?}: {counterexample:?}");
        failure_count += usize::from(counterexample.is_none());
    }
    for bounds in Bounds::QUICK.into_iter().chain(Bounds::FULL) {
        let start = Instant::now();
        let result = LeaseModel { bounds, removed_rule: None }.check_safety(arguments.threads);
        println!("{bounds:?}: {result:?} in {:.1?}", start.elapsed());
        failure_count += usize::from(result.counterexample.is_some() || !result.reaches_fence);
    }
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
