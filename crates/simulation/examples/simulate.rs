//! Runs a range of seeds of the cluster simulation, or replays one with a trace.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use epochwall_simulation::random_run::{Summary, run_seed, run_zone_seed};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of seeds to run.
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Run only this seed, and print every event.
    #[arg(long, conflicts_with_all = ["first_seed", "seeds"])]
    replay: Option<u64>,
    /// Lay out three zones, which also fail as a whole.
    #[arg(long = "zones")]
    has_zones: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let first_seed = arguments.replay.unwrap_or(arguments.first_seed);
    let seed_count = if arguments.replay.is_some() { 1 } else { arguments.seeds };
    let (start, next_index) = (Instant::now(), AtomicU64::new(0));
    let (total, failures) = (Mutex::new((0, Summary::default())), Mutex::new(Vec::new()));
    let run_seed = if arguments.has_zones { run_zone_seed } else { run_seed };
    let run_seeds = || {
        while failures.lock().unwrap().len() < arguments.max_failures
            && let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < seed_count
        {
            let seed = first_seed.wrapping_add(index);
            let result = std::panic::catch_unwind(|| run_seed(seed, arguments.replay.is_some()));
            match result.unwrap_or_else(|_| Err("panic: see the standard error".to_owned())) {
                Ok(summary) => {
                    let (passed_count, total) = &mut *total.lock().unwrap();
                    *passed_count += 1;
                    total.add(summary);
                }
                Err(violation) => failures.lock().unwrap().push((seed, violation)),
            }
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| drop(scope.spawn(run_seeds))));
    let ((passed_count, total), mut failures) = (total.into_inner().unwrap(), failures.into_inner().unwrap());
    failures.sort();
    failures.iter().for_each(|(seed, violation)| println!("seed {seed} FAILED {violation}"));
    println!("{passed_count} seeds passed and {} failed in {:.1?}: {total:?}", failures.len(), start.elapsed());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
