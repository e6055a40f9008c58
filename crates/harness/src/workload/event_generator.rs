//! The events of the `steady` and `storm` scenarios, and the generator state that `production` builds on.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use epochwall_policy::Id;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::fleet_generator::{FleetLayout, INITIAL_PRIORITIES, WIDE_POLICY_INDEX};
use super::rule_generator::generate_rule;
use super::{Event, EventKind, Workload, format_id, is_wide_change};

const FULL_FLEET_HOST_COUNT: f64 = 30_000.0;
const FULL_FLEET_MIGRATIONS_PER_HOUR: f64 = 8000.0;
const EVACUATION_INTERVAL_MS: usize = 5 * 60 * 1000 / 2000;
const MAX_EVACUATED_HOST_COUNT: usize = 100;
const WIDE_CHANGE_INTERVAL_MS: usize = 2000;
/// A VM migrates again no sooner than this after its scheduled cutover.
const MIGRATION_COOLDOWN_MS: u64 = 2000;
const ABUSIVE_TENANT_INDEX: usize = 1;

/// Returns the Zipf distribution of changes over `policy_count` policies.
pub fn weigh_by_rank(policy_count: usize) -> Result<WeightedIndex<f64>> {
    Ok(WeightedIndex::new((1..=policy_count).map(|rank| (rank as f64).powf(-0.8)))?)
}

pub struct EventGenerator<'a> {
    pub fleet: &'a Workload,
    pub layout: FleetLayout,
    pub random: ChaCha8Rng,
    pub duration_ms: u64,
    /// Per policy, the rules that events added and have not yet removed, oldest first.
    added_rule_ids: Vec<VecDeque<Id>>,
    /// In any order of time. Events of one time keep their order.
    pub events: Vec<Event>,
}

impl<'a> EventGenerator<'a> {
    pub fn new(fleet: &'a Workload, layout: FleetLayout, seed: u64, duration_seconds: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(u64::MAX);
        Self {
            added_rule_ids: vec![VecDeque::new(); fleet.policies.len()],
            fleet,
            layout,
            random,
            duration_ms: u64::from(duration_seconds) * 1000,
            events: Vec::new(),
        }
    }

    pub fn push_event(&mut self, time_ms: u64, label: &str, kind: EventKind) -> &mut Event {
        let id = format!("e{}", self.events.len());
        self.events.push_mut(Event { id, time_ms, label: label.to_owned(), is_overload: false, kind })
    }

    /// Returns the arrival times of a Poisson process.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
    pub fn generate_arrivals(&mut self, events_per_second: f64) -> Vec<u64> {
        let mut time_ms = 0.0;
        std::iter::from_fn(|| {
            time_ms += self.random.sample::<f64, _>(Exp1) * 1000.0 / events_per_second;
            (time_ms < self.duration_ms as f64).then_some(time_ms as u64)
        })
        .collect()
    }

    /// Returns the indexes of the attached, narrow policies, shuffled. Their order is their rank in [`weigh_by_rank`].
    pub fn list_narrow_policies(&mut self, has_abusive_tenant: bool) -> Result<Vec<usize>> {
        let vm_count = self.fleet.vms.len();
        let mut candidates: Vec<usize> = (self.layout.policy_usage.iter().enumerate())
            .filter(|(_, usage)| usage.vm_count > 0 && !is_wide_change(usage.vm_count, vm_count))
            .filter(|(_, usage)| !(has_abusive_tenant && usage.tenant_index == ABUSIVE_TENANT_INDEX))
            .map(|(index, _)| index)
            .collect();
        ensure!(!candidates.is_empty(), "no policy is narrow in a fleet of {vm_count} VMs; raise --hosts");
        candidates.shuffle(&mut self.random);
        Ok(candidates)
    }

    pub fn add_wide_changes(&mut self) {
        for time_ms in (1000..self.duration_ms).step_by(WIDE_CHANGE_INTERVAL_MS) {
            self.add_change(time_ms, "wide", WIDE_POLICY_INDEX);
        }
    }

    pub fn add_narrow_changes(&mut self, changes_per_second: f64, candidates: &[usize]) -> Result<()> {
        let change_rates = weigh_by_rank(candidates.len())?;
        for time_ms in self.generate_arrivals(changes_per_second) {
            let policy_index = candidates[self.random.sample(&change_rates)];
            self.add_change(time_ms, "narrow", policy_index);
        }
        Ok(())
    }

    /// Adds a rule or removes an added one, so that policy sizes stay level.
    fn add_change(&mut self, time_ms: u64, label: &str, policy_index: usize) {
        let removed_id = self.added_rule_ids[policy_index].pop_front_if(|_| self.random.random_ratio(2, 3));
        let kind = match removed_id {
            Some(id) => {
                EventKind::RemoveRules { policy: self.fleet.policies[policy_index].id.clone(), rule_ids: vec![id] }
            }
            None => self.generate_addition(policy_index),
        };
        self.push_event(time_ms, label, kind);
    }

    fn generate_addition(&mut self, policy_index: usize) -> EventKind {
        let id = format_id(format_args!("added-{}", self.events.len()));
        self.added_rule_ids[policy_index].push_back(id.clone());
        // The rule precedes every initial rule, so it decides within its policy.
        let ipv6_percent = self.layout.policy_usage[policy_index].ipv6_percent;
        let rule = generate_rule(&mut self.random, id, 0..INITIAL_PRIORITIES.start, ipv6_percent);
        EventKind::AddRules { policy: self.fleet.policies[policy_index].id.clone(), rules: vec![rule] }
    }

    /// Only additions, so that no change depends on an earlier one that may have been refused.
    pub fn add_abusive_changes(&mut self, changes_per_second: f64) {
        let candidates: Vec<usize> = (0..self.fleet.policies.len())
            .filter(|&index| self.layout.policy_usage[index].tenant_index == ABUSIVE_TENANT_INDEX)
            .collect();
        for time_ms in self.generate_arrivals(changes_per_second) {
            let policy_index = *candidates.choose(&mut self.random).expect("a tenant has policies");
            let kind = self.generate_addition(policy_index);
            self.push_event(time_ms, "abusive", kind).is_overload = true;
        }
    }

    pub fn add_migrations(&mut self, migrations_per_hour: Option<u32>, has_evacuation: bool) {
        let host_count = self.fleet.hosts.len();
        let scaled_rate = FULL_FLEET_MIGRATIONS_PER_HOUR * host_count as f64 / FULL_FLEET_HOST_COUNT;
        let rate = migrations_per_hour.map_or(scaled_rate, f64::from) / 3600.0;
        let mut schedule: Vec<(u64, bool)> =
            self.generate_arrivals(rate).into_iter().map(|time| (time, false)).collect();
        if has_evacuation {
            schedule.extend((0..self.duration_ms).step_by(EVACUATION_INTERVAL_MS).map(|time_ms| (time_ms, true)));
            schedule.sort_unstable();
        }
        let group_size = if has_evacuation { (host_count / 10).clamp(1, MAX_EVACUATED_HOST_COUNT) } else { 0 };
        // Offsets below `group_size` from `group_start` are the evacuated group.
        let mut group_start = 0;
        let mut cooldown_end_ms = vec![0; self.fleet.vms.len()];
        for (time_ms, is_evacuation) in schedule {
            let vms_by_host = &mut self.layout.vms_by_host;
            if (0..group_size).all(|offset| vms_by_host[(group_start + offset) % host_count].is_empty()) {
                group_start += group_size;
            }
            let get_host = |offset: usize| (group_start + offset) % host_count;
            let source = if is_evacuation {
                (0..group_size).map(get_host).max_by_key(|&host| vms_by_host[host].len()).expect("the group has hosts")
            } else {
                get_host(self.random.random_range(group_size..host_count))
            };
            let targets = std::iter::repeat_with(|| get_host(self.random.random_range(group_size..host_count)));
            let target = targets.take(16).find(|&host| host != source);
            let position = vms_by_host[source].iter().position(|&vm_index| cooldown_end_ms[vm_index] <= time_ms);
            let (Some(target), Some(position)) = (target, position) else { continue };
            let vm_index = vms_by_host[source].remove(position);
            vms_by_host[target].push(vm_index);
            let precopy_ms = self.random.random_range(200..2000);
            cooldown_end_ms[vm_index] = time_ms + precopy_ms + MIGRATION_COOLDOWN_MS;
            let (vm, target_host) = (self.fleet.vms[vm_index].id.clone(), self.fleet.hosts[target].id.clone());
            let label = if is_evacuation { "evacuation" } else { "migration" };
            self.push_event(time_ms, label, EventKind::Migrate { vm, target_host, precopy_ms });
        }
    }
}
