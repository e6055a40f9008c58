//! The layout and the faults of the runs with zones.

use rand::Rng;
use rand::rngs::SmallRng;

use super::faults::QUIET_PERIOD;
use super::{Profile, Run, choose};
use crate::cluster::{Config, Exit, Fault};

pub(super) fn add_zones(config: Config, random: &mut SmallRng) -> Config {
    let config = Config { zone_count: 3, host_count: choose(random, &[3, 3, 4, 6]), ..config };
    match random.random_bool(0.8) {
        true => Config { has_zone_witnesses: true, witness_count: 9, ..config },
        false => config,
    }
}

impl Run {
    pub(super) fn inject_zone_fault(&mut self) {
        let cluster = &mut self.cluster;
        let zone = cluster.random.random_range(0..cluster.config.zone_count);
        let (partition, nodes) = (cluster.create_zone_partition(zone), cluster.list_zone_nodes(zone));
        if self.profile == Profile::Tolerable {
            if cluster.config.has_zone_witnesses && cluster.get_time() >= self.quiet_until {
                self.quiet_until = self.inject_for_random_duration(vec![partition]) + QUIET_PERIOD;
            }
            return;
        }
        let faults = match cluster.random.random_range(0..8) {
            0 => nodes.into_iter().map(|node| Fault::Stopped(node, Exit::PowerLoss)).collect(),
            1 => nodes.into_iter().map(Fault::Paused).collect(),
            2 | 3 if cluster.config.has_zone_witnesses => {
                let witnesses = cluster.list_zone_witnesses(zone).into_iter().skip(cluster.random.random_range(0..2));
                let faults = Vec::from_iter(witnesses.map(|witness| Fault::Stopped(witness, Exit::Crash)));
                faults.iter().for_each(|&fault| cluster.inject(fault));
                cluster.submit(cluster.create_zone_fence(zone).into());
                faults
            }
            _ => vec![partition],
        };
        self.inject_for_random_duration(faults);
    }
}
