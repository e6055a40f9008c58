//! Generates Corvale's fleet, scaled by host count.

use std::ops::Range;

use epochwall_policy::RuleSet;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};
use rayon::prelude::*;

use super::rule_generator::{choose_weighted, generate_rule};
use super::{Host, Policy, Vm, Workload, format_id};

const VMS_PER_HOST: usize = 20;
const MAX_HOSTS_PER_RACK: usize = 40;
/// Small fleets keep this many policies, so that a host still holds about 50,000 rules and most changes are narrow.
const MIN_POLICY_COUNT: usize = 240;
const MEAN_POLICIES_PER_TENANT: usize = 16;
const MEAN_RULES_PER_POLICY: usize = 800;
const MAX_RULES_PER_POLICY: usize = 20_000;
/// Weights of 1 to 5 policies per VM; the mean is 3.3.
const POLICIES_PER_VM: &[(usize, u32)] = &[(1, 10), (2, 18), (3, 27), (4, 23), (5, 22)];
const MAX_POLICIES_PER_VM: usize = 5;
/// Tenant 0 owns one VM in this many, and attaches policy 0 to all of them.
const WIDE_POLICY_DIVISOR: usize = 12;
pub const WIDE_POLICY_INDEX: usize = 0;
/// Initial rules use these priorities. Rules that events add use lower numbers, so they decide within their policy.
pub const INITIAL_PRIORITIES: Range<u32> = 1000..60_000;

pub struct PolicyUsage {
    pub tenant_index: usize,
    pub vm_count: usize,
}

/// The parts of a fleet that the event generator needs, by index.
pub struct FleetLayout {
    pub policy_usage: Vec<PolicyUsage>,
    pub vms_by_host: Vec<Vec<usize>>,
}

/// Returns a workload without events. It depends only on `host_count` and `seed`.
pub fn generate_fleet(host_count: usize, seed: u64) -> (Workload, FleetLayout) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let hosts = generate_hosts(host_count);
    let vm_count = host_count * VMS_PER_HOST;
    let policy_count = (host_count * 4 / 3).max(MIN_POLICY_COUNT);

    let mut tenant_weights: Vec<f64> =
        (0..policy_count / MEAN_POLICIES_PER_TENANT).map(|rank| (rank.max(1) as f64).powf(-0.7)).collect();
    tenant_weights[0] = tenant_weights[1..].iter().sum::<f64>() / (WIDE_POLICY_DIVISOR - 1) as f64;
    let mut tenant_vm_counts = vec![vm_count.div_ceil(WIDE_POLICY_DIVISOR)];
    tenant_vm_counts.extend(distribute_total(vm_count - tenant_vm_counts[0], &tenant_weights[1..], 0..usize::MAX));
    let tenant_policy_counts = distribute_total(policy_count, &tenant_weights, MAX_POLICIES_PER_VM..usize::MAX);

    let mut host_slots: Vec<usize> = (0..vm_count).map(|slot| slot % host_count).collect();
    host_slots.shuffle(&mut random);
    let mut layout = FleetLayout { policy_usage: Vec::new(), vms_by_host: vec![Vec::new(); host_count] };
    let (mut policy_ids, mut vms) = (Vec::new(), Vec::new());
    for (tenant_index, (tenant_vm_count, tenant_policy_count)) in
        tenant_vm_counts.into_iter().zip(tenant_policy_counts).enumerate()
    {
        let tenant = format_id(format_args!("tenant-{tenant_index}"));
        let first_policy_index = policy_ids.len();
        for index in 0..tenant_policy_count {
            policy_ids.push(format_id(format_args!("{tenant}.p{index}")));
            layout.policy_usage.push(PolicyUsage { tenant_index, vm_count: 0 });
        }
        for _ in 0..tenant_vm_count {
            let mut policies = Vec::new();
            for offset in choose_policies(&mut random, tenant_policy_count, tenant_index == 0) {
                layout.policy_usage[first_policy_index + offset].vm_count += 1;
                policies.push(policy_ids[first_policy_index + offset].clone());
            }
            let (vm_index, host_index) = (vms.len(), host_slots[vms.len()]);
            layout.vms_by_host[host_index].push(vm_index);
            let id = format_id(format_args!("vm-{vm_index}"));
            vms.push(Vm { id, tenant: tenant.clone(), host: hosts[host_index].id.clone(), policies });
        }
    }

    let rule_counts = generate_rule_counts(&mut random, policy_count);
    let policies = (policy_ids, rule_counts)
        .into_par_iter()
        .enumerate()
        .map(|(index, (id, rule_count))| Policy { id, rules: generate_rule_set(seed, index, rule_count) })
        .collect();
    (Workload { hosts, policies, vms, events: Vec::new() }, layout)
}

pub fn generate_hosts(host_count: usize) -> Vec<Host> {
    let hosts_per_rack = (host_count / 4).clamp(1, MAX_HOSTS_PER_RACK);
    let create_host =
        |index| Host { id: format_id(format_args!("host-{index}")), rack: format!("rack-{}", index / hosts_per_rack) };
    (0..host_count).map(create_host).collect()
}

/// Chooses distinct indexes below `policy_count`, with Zipf popularity.
fn choose_policies(random: &mut impl Rng, policy_count: usize, has_wide_policy: bool) -> Vec<usize> {
    let popularity = Zipf::new(policy_count as f64, 1.0).expect("a tenant has policies");
    let attached_count = choose_weighted(random, POLICIES_PER_VM);
    let mut indexes = if has_wide_policy { vec![WIDE_POLICY_INDEX] } else { Vec::new() };
    while indexes.len() < attached_count {
        let index = random.sample(popularity) as usize - 1;
        if !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}

/// Log-normal sizes with exactly the mean size. The wide policy has the mean size, whatever the seed.
fn generate_rule_counts(random: &mut impl Rng, policy_count: usize) -> Vec<usize> {
    let distribution = LogNormal::new(0.0, 1.3).expect("sigma is finite");
    let weights: Vec<f64> = random.sample_iter(distribution).take(policy_count - 1).collect();
    let mut rule_counts =
        distribute_total(weights.len() * MEAN_RULES_PER_POLICY, &weights, 1..MAX_RULES_PER_POLICY + 1);
    rule_counts.insert(WIDE_POLICY_INDEX, MEAN_RULES_PER_POLICY);
    rule_counts
}

fn generate_rule_set(seed: u64, policy_index: usize, rule_count: usize) -> RuleSet {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(policy_index as u64 + 1);
    let rules = (0..rule_count)
        .map(|index| generate_rule(&mut random, format_id(format_args!("r{index:05}")), INITIAL_PRIORITIES))
        .collect();
    RuleSet::from_rules(rules).expect("generated rules are valid")
}

/// Splits exactly `total` in proportion to `weights`, with every share in `bounds`.
fn distribute_total(total: usize, weights: &[f64], bounds: Range<usize>) -> Vec<usize> {
    let mut shares = vec![bounds.start; weights.len()];
    let mut remaining = total - bounds.start * weights.len();
    let mut remaining_weight: f64 = weights.iter().sum();
    // Heaviest first, so that what the upper bound cuts off is spread over the lighter shares.
    let mut indexes: Vec<usize> = (0..weights.len()).collect();
    indexes.sort_by(|&left, &right| weights[right].total_cmp(&weights[left]));
    for index in indexes {
        let proportional = (remaining as f64 * weights[index] / remaining_weight).round() as usize;
        let extra = proportional.min(remaining).min(bounds.end - 1 - bounds.start);
        shares[index] += extra;
        remaining -= extra;
        remaining_weight -= weights[index];
    }
    shares
}
