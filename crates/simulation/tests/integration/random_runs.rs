//! The short form of the `simulate` example.

use epochwall_simulation::random_run::{Summary, run_seed};

const SEED_COUNT: u64 = 750;
/// The first seeds, which each mutation runs first, must reach every path by themselves.
const COUNTED_SEED_COUNT: u64 = 500;

#[test]
fn random_runs_keep_every_promise_and_recover() {
    let check_seed = |seed| run_seed(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let mut total = Summary::default();
    (0..COUNTED_SEED_COUNT).for_each(|seed| total.add(check_seed(seed)));
    println!("{total:?}");
    let paths = [
        "address set writes",
        "admitted handoffs",
        "aggregated confirmations",
        "applied deltas",
        "applied set deltas",
        "batched writes",
        "bodies from followers",
        "committed uploads",
        "cutovers at a version",
        "deliveries beyond the smallest window",
        "expiries",
        "fleet policy lists",
        "fleet reverts",
        "fleet rollouts",
        "forgotten positions",
        "handovers",
        "hypervisor outcomes",
        "late attempts at refused requests",
        "NIC edits",
        "outdated cutovers",
        "outdated stagings",
        "paced deliveries",
        "preparations",
        "probations",
        "refused handoffs",
        "refused renewals",
        "refused subscriptions",
        "restores",
        "retransmissions",
        "source recoveries",
        "stagings at an epoch",
        "supplements",
        "transactions",
        "unplacements",
        "witness retirements",
    ];
    for path in paths {
        assert!(total.counts.get(path).is_some_and(|&count| count >= 20), "too few {path}: {total:?}");
    }
    (COUNTED_SEED_COUNT..SEED_COUNT).for_each(|seed| _ = check_seed(seed));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false));
    }
}
