//! Generates Corvale's fleet, scaled by host count.

use std::ops::Range;

use az::Az;
use epochwall_policy::{Id, Rule, RuleSet};
use rand::seq::{IteratorRandom, SliceRandom};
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
pub const MAX_POLICIES_PER_VM: usize = 5;
/// Weights of the numbers of VMs that a dedicated policy is attached to.
const DEDICATED_POLICY_WIDTHS: &[(usize, u32)] = &[(1, 8), (2, 4), (3, 2), (4, 2), (6, 1), (8, 1), (12, 1)];
/// Tenant 0 attaches policy 0 to one in this many of the fleet's VMs.
const WIDE_POLICY_DIVISOR: usize = 12;
pub const WIDE_POLICY_INDEX: usize = 0;
pub const SECOND_WIDE_POLICY_INDEX: usize = 1;
/// In [`REGION_FLEET`].
pub const LARGEST_GROUP_INDEX: usize = 1;
pub const LARGE_SHARED_POLICY_INDEX: usize = 2;
/// Initial rules use these priorities.
pub const INITIAL_PRIORITIES: Range<u32> = 1000..60_000;

/// What differs between the scenarios' fleets.
pub struct FleetProfile {
    /// The first policies of tenant 0, whose widths and sizes do not depend on the seed.
    pub shared_policies: &'static [SharedPolicy],
    /// Tenant 0 owns one VM in this many.
    first_tenant_divisor: usize,
    mean_rules_per_policy: usize,
    max_policies_per_tenant: usize,
    /// The share of a tenant's policies that are attached to only a few VMs.
    dedicated_policy_percent: usize,
    /// The share of IPv6 rules, cycled through by tenant index.
    ipv6_percents: &'static [u32],
}

pub struct SharedPolicy {
    /// The policy is attached to one in this many of the fleet's VMs.
    width_divisor: usize,
    rule_count: usize,
}

const WIDE_POLICY: SharedPolicy =
    SharedPolicy { width_divisor: WIDE_POLICY_DIVISOR, rule_count: MEAN_RULES_PER_POLICY };

pub const STORM_FLEET: FleetProfile = FleetProfile {
    shared_policies: &[WIDE_POLICY],
    first_tenant_divisor: WIDE_POLICY_DIVISOR,
    mean_rules_per_policy: MEAN_RULES_PER_POLICY,
    max_policies_per_tenant: usize::MAX - 1,
    dedicated_policy_percent: 0,
    ipv6_percents: &[10],
};

pub const PRODUCTION_FLEET: FleetProfile = FleetProfile {
    shared_policies: &[
        WIDE_POLICY,
        SharedPolicy { width_divisor: 18, rule_count: 2000 },
        SharedPolicy { width_divisor: 32, rule_count: MAX_RULES_PER_POLICY },
        SharedPolicy { width_divisor: 48, rule_count: 200 },
    ],
    first_tenant_divisor: WIDE_POLICY_DIVISOR,
    mean_rules_per_policy: MEAN_RULES_PER_POLICY,
    // About 1.6 million rules, of a default quota of 2 million.
    max_policies_per_tenant: 2000,
    dedicated_policy_percent: 33,
    ipv6_percents: &[10, 10, 10, 50, 10, 10, 10, 90],
};

pub const REGION_FLEET: FleetProfile = FleetProfile {
    shared_policies: &[WIDE_POLICY, SharedPolicy { width_divisor: 20, rule_count: 200 }],
    first_tenant_divisor: 8,
    mean_rules_per_policy: 400,
    ..PRODUCTION_FLEET
};

pub struct PolicyUsage {
    pub tenant_index: usize,
    pub vm_count: usize,
    pub ipv6_percent: u32,
}

/// The parts of a fleet that the event generator needs, by index.
pub struct FleetLayout {
    pub policy_usage: Vec<PolicyUsage>,
    pub vms_by_host: Vec<Vec<usize>>,
}

/// Returns a workload without events. It depends only on the arguments.
pub fn generate_fleet(profile: &FleetProfile, host_count: usize, seed: u64) -> (Workload, FleetLayout) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let hosts = generate_hosts(host_count);
    let vm_count = host_count * VMS_PER_HOST;
    let policy_count = (host_count * 4 / 3).max(MIN_POLICY_COUNT);

    let mut tenant_weights: Vec<f64> =
        (0..policy_count / MEAN_POLICIES_PER_TENANT).map(|rank| (rank.max(1) as f64).powf(-0.7)).collect();
    tenant_weights[0] = tenant_weights[1..].iter().sum::<f64>() / (profile.first_tenant_divisor - 1) as f64;
    let mut tenant_vm_counts = vec![vm_count.div_ceil(profile.first_tenant_divisor)];
    tenant_vm_counts.extend(distribute_total(vm_count - tenant_vm_counts[0], &tenant_weights[1..], 0..usize::MAX));
    let tenant_policy_counts =
        distribute_total(policy_count, &tenant_weights, MAX_POLICIES_PER_VM..profile.max_policies_per_tenant + 1);

    let mut host_slots: Vec<usize> = (0..vm_count).map(|slot| slot % host_count).collect();
    host_slots.shuffle(&mut random);
    let mut layout = FleetLayout { policy_usage: Vec::new(), vms_by_host: vec![Vec::new(); host_count] };
    let (mut policy_ids, mut vms) = (Vec::new(), Vec::new());
    for (tenant_index, (tenant_vm_count, tenant_policy_count)) in
        tenant_vm_counts.into_iter().zip(tenant_policy_counts).enumerate()
    {
        let tenant = format_id(format_args!("tenant-{tenant_index}"));
        let first_policy_index = policy_ids.len();
        let ipv6_percent = profile.ipv6_percents[tenant_index % profile.ipv6_percents.len()];
        let shared_policies = if tenant_index == 0 { profile.shared_policies } else { &[] };
        for index in 0..tenant_policy_count {
            policy_ids.push(format_id(format_args!("{tenant}.p{index}")));
            layout.policy_usage.push(PolicyUsage { tenant_index, vm_count: 0, ipv6_percent });
        }
        let dedicated_count = tenant_policy_count * profile.dedicated_policy_percent / 100;
        let common_count = (tenant_policy_count - dedicated_count)
            .max(shared_policies.len() + MAX_POLICIES_PER_VM)
            .min(tenant_policy_count);
        let first_vm_index = vms.len();
        for ordinal in 0..tenant_vm_count {
            // Each shared policy covers a range of the tenant's VMs that starts at another offset.
            let is_attached = |&index: &usize| {
                (ordinal + index * tenant_vm_count / shared_policies.len()) % tenant_vm_count
                    < vm_count.div_ceil(shared_policies[index].width_divisor)
            };
            let shared_offsets = (0..shared_policies.len()).filter(is_attached).collect();
            let mut policies = Vec::new();
            for offset in choose_policies(&mut random, shared_offsets, shared_policies.len()..common_count) {
                layout.policy_usage[first_policy_index + offset].vm_count += 1;
                policies.push(policy_ids[first_policy_index + offset].clone());
            }
            let (vm_index, host_index) = (vms.len(), host_slots[vms.len()]);
            layout.vms_by_host[host_index].push(vm_index);
            let id = format_id(format_args!("vm-{vm_index}"));
            vms.push(Vm {
                id,
                tenant: tenant.clone(),
                host: hosts[host_index].id.clone(),
                policies,
                addresses: Vec::new(),
            });
        }
        for (id, usage) in policy_ids.iter().zip(&mut layout.policy_usage).skip(first_policy_index + common_count) {
            let width = choose_weighted(&mut random, DEDICATED_POLICY_WIDTHS);
            let open_vms = vms[first_vm_index..].iter_mut().filter(|vm| vm.policies.len() < MAX_POLICIES_PER_VM);
            for vm in open_vms.choose_multiple(&mut random, width) {
                vm.policies.push(id.clone());
                usage.vm_count += 1;
            }
        }
    }

    let rule_counts = generate_rule_counts(&mut random, policy_count, profile);
    let policies = (policy_ids, rule_counts)
        .into_par_iter()
        .enumerate()
        .map(|(index, (id, rule_count))| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(index as u64 + 1);
            let rules = generate_rules(&mut random, 0..rule_count.az::<u32>(), layout.policy_usage[index].ipv6_percent);
            Policy { id, rules: RuleSet::from_rules(rules).expect("generated rules are valid") }
        })
        .collect();
    (Workload { hosts, policies, vms, ..Workload::default() }, layout)
}

pub fn generate_hosts(host_count: usize) -> Vec<Host> {
    let hosts_per_rack = (host_count / 4).clamp(1, MAX_HOSTS_PER_RACK);
    let create_host = |index| Host {
        id: format_id(format_args!("host-{index}")),
        rack: format!("rack-{}", index / hosts_per_rack),
        zone: None,
    };
    (0..host_count).map(create_host).collect()
}

/// Extends `indexes` with distinct `candidates`, which have Zipf popularity.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
fn choose_policies(random: &mut impl Rng, mut indexes: Vec<usize>, candidates: Range<usize>) -> Vec<usize> {
    let popularity = Zipf::new(candidates.end as f64, 1.0).expect("a tenant has policies");
    let attached_count = choose_weighted(random, POLICIES_PER_VM);
    while indexes.len() < attached_count {
        let index = random.sample(popularity) as usize - 1;
        if candidates.contains(&index) && !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}

/// Returns the sizes of the shared policies, followed by log-normal sizes that make the mean exact.
fn generate_rule_counts(random: &mut impl Rng, policy_count: usize, profile: &FleetProfile) -> Vec<usize> {
    let mut rule_counts: Vec<usize> = profile.shared_policies.iter().map(|policy| policy.rule_count).collect();
    let distribution = LogNormal::new(0.0, 1.3).expect("sigma is finite");
    let weights: Vec<f64> = random.sample_iter(distribution).take(policy_count - rule_counts.len()).collect();
    let total = policy_count * profile.mean_rules_per_policy - rule_counts.iter().sum::<usize>();
    rule_counts.extend(distribute_total(total, &weights, 1..MAX_RULES_PER_POLICY + 1));
    rule_counts
}

/// A policy's initial rules have the numbers from 0.
pub fn format_rule_id(number: u32) -> Id {
    format_id(format_args!("r{number:05}"))
}

pub fn generate_rules(random: &mut impl Rng, numbers: Range<u32>, ipv6_percent: u32) -> Vec<Rule> {
    numbers.map(|number| generate_rule(random, format_rule_id(number), INITIAL_PRIORITIES, ipv6_percent)).collect()
}

/// Splits exactly `total` in proportion to `weights`, with every share in `bounds`.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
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
