//! The short form of the `simulate` example.

use epochwall_simulation::random_run::{Summary, run_seed};

#[test]
fn random_runs_keep_every_promise_and_recover() {
    let mut total = Summary::default();
    for seed in 0..500 {
        total.add(run_seed(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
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
        "witness retirements",
    ];
    for path in paths {
        assert!(total.counts.get(path).is_some_and(|&count| count >= 20), "too few {path}: {total:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false));
    }
}
