//! One seeded run: a random cluster, random operations and faults, then recovery.

mod dependencies;
mod faults;
mod operations;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_lease::FencerConfig;
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Time};
use epochwall_state::Decision;
use epochwall_state::command::{Refusal, Request};
use epochwall_store_core::leader::Suspension;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use crate::cluster::{Backup, Cluster, Config, Exit, Fault};

/// The time that the cluster has to converge once the faults have ended. The withdrawal of a witness set alone waits 10 s.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);

/// The release of slots, and the attestations of a restore and of a recovery.
const OPERATOR_STEP_LIMIT: usize = 3;

/// One seed in this many is [dense](Run::is_dense).
const DENSE_SEED_PERIOD: u64 = 8;
/// For each step of a run.
const LATE_RELEASE_PROBABILITY: f64 = 0.02;
/// For each step of a dense run.
const LATE_HANDOFF_PROBABILITY: f64 = 0.1;

const RACED_EVENTS: [&str; 9] = [
    "floor proposals",
    "floor proposals",
    "expiry proposals",
    "expiry proposals",
    "witness installations",
    "witness registrations",
    "whole states",
    "sessions",
    "elections",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Profile {
    /// Any fault, in any number. P6 is not checked.
    Unrestricted,
    /// One failure of the control plane at a time (a node, a node's links to one role, or every store node and relay), and
    /// any fault on the first host. The other hosts must drop nothing.
    Tolerable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub simulated_time: Duration,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Summary {
    pub fn add(&mut self, other: Self) {
        self.simulated_time += other.simulated_time;
        other.counts.into_iter().for_each(|(name, count)| *self.counts.entry(name).or_default() += count);
    }
}

struct Run {
    cluster: Cluster,
    profile: Profile,
    /// The relative frequency of each kind of fault. Each run omits some kinds, so that the others pile up.
    fault_weights: Vec<(faults::Kind, u32)>,
    /// No control-plane fault of the tolerable profile starts before this time.
    quiet_until: Time,
    /// The share of policies that name sets or groups, and of VMs that have addresses. Some runs have neither.
    reference_probability: f64,
    /// Every host has a VM, sets are large enough for deltas, batches that change several groups are frequent, and relays pace
    /// an effect for two hosts or more.
    is_dense: bool,
    operation_count: u64,
    /// The migrations whose failure a hypervisor has reported.
    failed_migrations: BTreeSet<(Id, Epoch)>,
    requests: Vec<Request>,
    /// Of the current log.
    backup: Option<Backup>,
    /// Of an earlier history.
    restored_backup: Option<Backup>,
}

/// Fails with the first violation of a promise, or if the cluster does not recover.
pub fn run_seed(seed: u64, is_traced: bool) -> Result<Summary, String> {
    run_with_layout(seed, is_traced, |config, _| config)
}

/// Like [`run_seed`], in a cluster whose zones also fail as a whole. Most have witnesses of their own.
pub fn run_zone_seed(seed: u64, is_traced: bool) -> Result<Summary, String> {
    run_with_layout(seed, is_traced, zones::add_zones)
}

fn run_with_layout(
    seed: u64,
    is_traced: bool,
    edit_layout: fn(Config, &mut SmallRng) -> Config,
) -> Result<Summary, String> {
    let mut random = SmallRng::seed_from_u64(!seed);
    let profile = if random.random_bool(0.2) { Profile::Tolerable } else { Profile::Unrestricted };
    let is_dense = seed % DENSE_SEED_PERIOD == DENSE_SEED_PERIOD - 1;
    let mut config = Config { is_traced, ..generate_config(&mut random, profile) };
    if is_dense {
        config = generate_dense_config(&mut random, config, profile);
    }
    let config = edit_layout(config, &mut random);
    if is_traced {
        println!("{profile:?} {config:?}");
    }
    let mut run = Run {
        cluster: Cluster::new(config, seed),
        profile,
        fault_weights: faults::Kind::VARIANTS
            .iter()
            .map(|&kind| (kind, choose(&mut random, &[0, 0, 1, 1, 4])))
            .collect(),
        quiet_until: Time::ZERO,
        reference_probability: if is_dense { 0.9 } else { choose(&mut random, &[0.0, 0.5, 0.9]) },
        is_dense,
        operation_count: 0,
        failed_migrations: BTreeSet::new(),
        requests: Vec::new(),
        backup: None,
        restored_backup: None,
    };
    run.populate_cluster()?;
    run.run_faults(choose(&mut random, &[0.1, 0.3, 0.5]))?;
    run.recover()?;
    Ok(Summary { simulated_time: run.cluster.get_time(), counts: run.cluster.counts })
}

fn choose<T: Clone>(random: &mut SmallRng, values: &[T]) -> T {
    values.choose(random).expect("values is not empty").clone()
}

fn generate_config(random: &mut SmallRng, profile: Profile) -> Config {
    let defaults = Config::default();
    // 24 hosts that get their whole state at once can fill the pacing window of a relay.
    let host_count = if random.random_bool(0.02) { 24 } else { choose(random, &[2, 3, 3]) };
    let relay_count = choose(random, &[0, 1, 2, 3, 3, 4]);
    // The relays that remain after one failure always have room for every host.
    let (relay_capacity, embedded_relay_capacity) = match random.random_range(0..10) {
        0 | 1 => (1, defaults.embedded_relay_capacity),
        2 if relay_count >= 2 => (defaults.relay_capacity, 0),
        _ => (defaults.relay_capacity, defaults.embedded_relay_capacity),
    };
    let config = Config {
        relay_count,
        witness_count: choose(random, &[0, 0, 3, 3, 3, 4, 6]),
        has_initial_slots: random.random(),
        host_count,
        fencer: FencerConfig { witness_limit: choose(random, &[3, 3, 5]), ..defaults.fencer },
        shard_count: choose(random, &[1, 2, 2, 4]),
        has_zones: random.random(),
        relay_capacity,
        embedded_relay_capacity,
        effect_log_limit_bytes: choose(random, &[0, 2_000, defaults.effect_log_limit_bytes]),
        body_cache_limit_bytes: choose(random, &[0, 1000, defaults.body_cache_limit_bytes]),
        build_duration: Duration::from_millis(choose(random, &[0, 5, 100])),
        position_sync_delay: Duration::from_secs(1),
        latency: Duration::from_micros(choose(random, &[200, 2_000, 10_000])),
        ..defaults
    };
    match profile {
        Profile::Tolerable => Config {
            lease: Duration::from_secs(choose(random, &[2, 2, 5, 10])),
            max_lease: Duration::from_secs(10),
            ..config
        },
        Profile::Unrestricted => Config {
            store_count: choose(random, &[1, 3, 3, 3, 3]),
            lease: Duration::from_millis(choose(random, &[1_000, 1_000, 2_000, 5_000])),
            long_latency_probability: choose(random, &[0.0, 0.002, 0.02]),
            long_latency: Duration::from_millis(choose(random, &[50, 300, 2_000])),
            loss_probability: choose(random, &[0.0, 0.02, 0.3]),
            step_down_probability: choose(random, &[1.0, 0.2, 0.01]),
            ..config
        },
    }
}

/// With 24 hosts on one relay, an effect exceeds the smallest pacing window.
fn generate_dense_config(random: &mut SmallRng, config: Config, profile: Profile) -> Config {
    let defaults = Config::default();
    let host_count = choose(random, &[5, 5, 8, 24, 24, 24]);
    // Hosts spread over the store nodes if those have capacity. The tolerable profile needs them for the failure of the relay.
    let has_single_relay = host_count == 24 && profile == Profile::Unrestricted;
    Config {
        host_count,
        relay_count: if host_count == 24 { 1 } else { config.relay_count },
        shard_count: if host_count == 24 { 1 } else { config.shard_count },
        relay_capacity: defaults.relay_capacity,
        embedded_relay_capacity: if has_single_relay { 0 } else { defaults.embedded_relay_capacity },
        paced_host_count: 2,
        ..config
    }
}

impl Run {
    fn populate_cluster(&mut self) -> Result<(), String> {
        let cluster = &mut self.cluster;
        if self.profile == Profile::Tolerable {
            let hosts = cluster.list_hosts().skip(1).map(|node| cluster.get_identity(node).clone()).collect();
            cluster.oracle.healthy_hosts = hosts;
        }
        cluster.run_for(Duration::from_secs(1))?;
        for command in self.list_initial_commands() {
            let command = self.vary_command(command);
            self.cluster.submit(command.into());
            self.cluster.run_for(Duration::from_millis(25))?;
        }
        self.cluster.run_for(Duration::from_millis(300))
    }

    /// Steps come in bursts, so that a fault often hits an operation in flight.
    fn run_faults(&mut self, fault_probability: f64) -> Result<(), String> {
        let Config { lease, latency, .. } = self.cluster.config;
        let race_probability = choose(&mut self.cluster.random, &[0.0, 0.05, 0.2]);
        for _ in 0..self.cluster.random.random_range(20..100) {
            if self.cluster.random.random_bool(fault_probability) {
                self.inject_fault()?;
            } else {
                self.perform_operation();
            }
            if self.profile == Profile::Unrestricted && self.cluster.random.random_bool(race_probability) {
                self.race_next_event()?;
            }
            if self.profile == Profile::Unrestricted && self.cluster.random.random_bool(LATE_RELEASE_PROBABILITY) {
                self.release_after_abort()?;
            }
            if self.is_dense
                && self.profile == Profile::Unrestricted
                && self.cluster.random.random_bool(LATE_HANDOFF_PROBABILITY)
            {
                self.deliver_handoff_after_abort()?;
            }
            let limit = choose(&mut self.cluster.random, &[latency, latency * 4, latency * 20, lease / 10, lease / 2]);
            let gap = self.cluster.generate_duration(limit);
            self.cluster.run_for(gap)?;
        }
        Ok(())
    }

    /// Waits for a rare event, and injects several faults at that instant.
    fn race_next_event(&mut self) -> Result<(), String> {
        let name = choose(&mut self.cluster.random, &RACED_EVENTS);
        let (count, timeout) = (self.cluster.get_count(name), self.cluster.config.lease * 2);
        let deadline = self.cluster.get_time() + timeout;
        self.cluster
            .run_until(timeout * 2, |cluster| cluster.get_count(name) > count || cluster.get_time() >= deadline)?;
        for _ in 0..if self.cluster.get_count(name) > count { 4 } else { 0 } {
            self.inject_racing_fault()?;
            let limit = choose(&mut self.cluster.random, &[1, 1, 30, 300]);
            let gap = self.cluster.generate_duration(Duration::from_millis(limit));
            self.cluster.run_for(gap)?;
        }
        Ok(())
    }

    /// The operator starts a new history if entries were lost, and the store has found that out.
    fn wait_for_convergence(&mut self) -> Result<(), String> {
        let result = self.finish_restore();
        let cluster = &mut self.cluster;
        if cluster.oracle.violation.is_some() || !cluster.is_history_stopped() || cluster.get_count("disk losses") == 0
        {
            return result;
        }
        cluster.restore_backup(cluster.take_backup());
        self.finish_restore()
    }

    /// Converges. The operator releases the slots of moved witnesses. After a restore, or a recovery without fixed slots, the
    /// operator attests that the witnesses were stopped, and for absent hosts only if one is dead.
    fn finish_restore(&mut self) -> Result<(), String> {
        let cluster = &mut self.cluster;
        let mut result = cluster.run_until_converged(RECOVERY_TIMEOUT);
        for _ in 0..OPERATOR_STEP_LIMIT {
            let has_dead_host = cluster.has_fault(Fault::Stopped(cluster.list_hosts().start, Exit::PowerLoss));
            let needs_attestation = match cluster.get_suspension() {
                Some(Suspension::Unattested { .. } | Suspension::OpenSlots { .. }) => true,
                Some(Suspension::AbsentHosts { .. }) => has_dead_host,
                _ => false,
            };
            let is_blocked = result.is_err() && cluster.oracle.violation.is_none();
            if !is_blocked
                || !(cluster.release_refused_slots() || needs_attestation && cluster.fence_unlisted_witnesses())
            {
                break;
            }
            result = cluster.run_until_converged(RECOVERY_TIMEOUT);
        }
        result
    }

    /// The cluster must converge with no help, often first with one host still dead, and then carry out a rule change and a migration of every VM.
    fn recover(&mut self) -> Result<(), String> {
        let config = &mut self.cluster.config;
        config.long_latency_probability = 0.0;
        config.loss_probability = 0.0;
        self.cluster.repair_all();
        if self.cluster.random.random_bool(0.3) {
            let dead_host = Fault::Stopped(self.cluster.list_hosts().start, Exit::PowerLoss);
            self.cluster.inject(dead_host);
            self.wait_for_convergence()?;
            self.cluster.repair(dead_host);
        }
        self.cluster.run_for(self.cluster.config.long_latency)?;
        self.wait_for_convergence()?;
        for list_commands in [Self::list_cutovers, Self::list_final_commands, Self::list_cutovers] {
            for command in list_commands(self) {
                let result = self.cluster.execute(command.clone(), RECOVERY_TIMEOUT)?;
                // A host's report of that failure can still be on its way, and the first decision stands.
                if let Err(Refusal::AlreadyDecided { vm, epoch, decision: Decision::Abort }) = &result
                    && self.failed_migrations.remove(&(vm.clone(), *epoch))
                {
                    continue;
                }
                result.map_err(|refusal| format!("liveness: {command:?} is refused after recovery: {refusal}"))?;
            }
            self.wait_for_convergence()?;
        }
        Ok(())
    }
}
