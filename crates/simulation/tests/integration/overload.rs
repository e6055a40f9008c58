//! Admission under floods, stalls and a dead host.

use epochwall_simulation::overload::{Counts, run_distant_fleet_seed, run_overload_seed};

const SEED_COUNT: u64 = 100;

#[test]
fn overload_is_refused_fairly_uses_the_capacity_and_ends() {
    let run_seed = |seed| run_overload_seed(seed).unwrap_or_else(|error| panic!("{error}"));
    let runs = Vec::from_iter((0..SEED_COUNT).map(run_seed));
    assert!(runs.iter().all(|counts| counts.immediate_refusals > 0 && counts.cancelled_writes > 0));
    let count_runs = |get_count: fn(&Counts) -> usize| runs.iter().filter(|counts| get_count(counts) > 0).count();
    let run_counts =
        [count_runs(|it| it.expired_writes), count_runs(|it| it.full_backlogs), count_runs(|it| it.full_windows)];
    assert!(run_counts.iter().all(|&run_count| run_count >= 20), "{run_counts:?}");
}

#[test]
fn burst_within_the_capacity_of_a_distant_fleet_is_neither_refused_nor_delayed() {
    for seed in 0..SEED_COUNT {
        let counts = run_distant_fleet_seed(seed).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(counts.acknowledged_writes + counts.cancelled_writes, counts.offered_writes, "seed {seed}");
    }
}

#[test]
fn overload_seed_repeats_exactly() {
    assert_eq!(run_overload_seed(1), run_overload_seed(1));
}
