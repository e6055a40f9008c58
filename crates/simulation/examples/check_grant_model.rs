//! Searches every state of the real machines within the given bounds.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use epochwall_simulation::grant_model::{Bounds, search_states};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2)]
    hosts: usize,
    /// Number of stagings, cutovers, aborts, cold moves, unplacements, deletions and creations.
    #[arg(long, default_value_t = 2)]
    placements: u8,
    /// Number of policy edits and detachments.
    #[arg(long, default_value_t = 1)]
    changes: u8,
    /// Number of expiries and agent restarts.
    #[arg(long, default_value_t = 0)]
    failures: u8,
    /// Number of staged replacements, whose last entries are logged in every order.
    #[arg(long, default_value_t = 0)]
    uploads: u8,
    /// Add a second VM with a policy of its own to the first host.
    #[arg(long)]
    neighbor: bool,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn main() -> ExitCode {
    let Arguments { hosts, placements, changes, failures, uploads, neighbor, threads } = Arguments::parse();
    let bounds =
        Bounds { upload_count: uploads, has_neighbor: neighbor, ..Bounds::new(hosts, placements, changes, failures) };
    let start = Instant::now();
    let result = search_states(bounds, threads);
    println!("{bounds:?}: {result:?} in {:.1?}", start.elapsed());
    if result.counterexample.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
