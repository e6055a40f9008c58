//! Seeded runs under loss, delay, repetition, restarts and clock drift. `LEASE_TEST_SEEDS` sets their number.

use std::time::Duration;

use az::Az;
use epochwall_lease::{FencerConfig, LeaseCommand};
use rand::Rng;

use crate::world::{LEASE_MS, STORE_COUNT, World};

const HOST_COUNT: usize = 6;
/// The hosts below this index never fail.
const HEALTHY_COUNT: usize = 3;

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("LEASE_TEST_SEEDS").map_or(24, |count| count.parse().unwrap())
}

/// Commits changes, and makes the other hosts fail and recover.
fn run_workload(world: &mut World, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        let index = world.random.random_range(0..HOST_COUNT);
        if !world.is_store_down {
            world.commit_change([index]);
        }
        if index >= HEALTHY_COUNT && world.random.random_bool(0.15) {
            let fault = world.random.random_range(0..7);
            let host = &mut world.hosts[index];
            host.is_paused = fault == 0;
            host.is_cut_from_relays = matches!(fault, 1..=3);
            host.is_building = fault == 4;
            host.needs_expiry = fault == 3;
        }
        world.run_for(50);
    }
}

fn change_lease(world: &mut World) {
    let lease = Duration::from_millis(world.random.random_range(LEASE_MS / 2..2 * LEASE_MS));
    world.commit_command(&LeaseCommand::SetLease(lease));
}

/// The world checks at each step that no lease below an announced revision is valid.
#[test]
fn no_lease_outlives_its_fence_under_any_faults() {
    let mut fence_count = 0;
    for seed in list_seeds() {
        println!("seed {seed}");
        let mut world = World::start(seed, [0, 3, 6][seed.az::<usize>() % 3], HOST_COUNT);
        for _ in 0..80 {
            let index = world.random.random_range(0..world.witnesses.len());
            let is_faulty = world.random.random_bool(0.4);
            match world.random.random_range(0..12) {
                0 => world.stop_witness(index),
                1..=3 => world.restart_witness(index),
                4 | 5 => world.witnesses[index].is_cut_from_store = is_faulty,
                6 => world.witnesses[index].is_cut_from_hosts = is_faulty,
                7 => {
                    let witness_limit = [0, 3, 5, 5][world.random.random_range(0..4)];
                    world.elect_leader(FencerConfig { witness_limit, ..FencerConfig::default() });
                }
                8 => change_lease(&mut world),
                9 => world.max_delay_ms = if is_faulty { 150 } else { 3 },
                10 => world.loss_probability = if is_faulty { 0.3 } else { 0.02 },
                _ => {
                    let voters = (0..STORE_COUNT).filter(|&voter| !is_faulty || voter != index % STORE_COUNT);
                    world.voters = voters.map(|voter| world.get_witness_id(voter)).collect();
                }
            }
            let duration_ms = world.random.random_range(0..1500);
            run_workload(&mut world, duration_ms);
        }
        fence_count += world.fence_count;

        // After the faults, everything converges.
        world.loss_probability = 0.0;
        world.max_delay_ms = 3;
        for index in 0..world.witnesses.len() {
            world.witnesses[index].is_cut_from_store = false;
            world.witnesses[index].is_cut_from_hosts = false;
            world.restart_witness(index);
        }
        for host in &mut world.hosts {
            host.is_paused = false;
            host.is_cut_from_relays = false;
            host.is_building = false;
            host.needs_expiry = false;
        }
        world.run_for(8 * LEASE_MS);
        for index in 0..HOST_COUNT {
            assert!(world.has_lease(index) && !world.is_awaited(index), "host {index}");
        }
        assert_eq!(world.table.list_sets().len(), world.table.get_witness_view().sets.len(), "an old set remains");
    }
    assert!(fence_count > 20 * list_seeds().end, "only {fence_count} fences were checked");
}

#[test]
fn healthy_hosts_never_lapse() {
    for seed in list_seeds() {
        println!("seed {seed}");
        let mut world = World::start(seed, 6, HOST_COUNT);
        world.loss_probability = 0.02;
        world.max_delay_ms = 10;
        let witness_count = world.witnesses.len();
        for _ in 0..8 {
            let index = world.random.random_range(0..witness_count);
            let stopped = match world.random.random_range(0..6) {
                0 => index..index + 1,
                1 => STORE_COUNT..witness_count,
                2 => {
                    world.is_store_down = true;
                    0..STORE_COUNT
                }
                3 => {
                    change_lease(&mut world);
                    0..0
                }
                4 => {
                    world.witnesses[index].is_cut_from_hosts = true;
                    0..0
                }
                _ => 0..0,
            };
            stopped.clone().for_each(|index| world.stop_witness(index));
            let duration_ms = world.random.random_range(0..13_000);
            run_workload(&mut world, duration_ms);
            stopped.for_each(|index| world.restart_witness(index));
            world.witnesses[index].is_cut_from_hosts = false;
            world.is_store_down = false;
            world.elect_leader(FencerConfig::default());
            run_workload(&mut world, 2000);
        }
        for (index, host) in (0..).zip(&world.hosts[..HEALTHY_COUNT]) {
            assert_eq!(host.lapsed_ms, 0, "host {index}");
            assert!(!world.table.is_on_probation(index));
        }
    }
}
