//! Changes policies, and probes their VMs at the moment of each acknowledgement.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_policy::{Action, Rule};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::traffic::RuleGenerator;
use super::writes::{Confirmation, PendingWrite};
use super::{Load, traffic};
use crate::history::Operation;
use crate::rules::Padding;

/// Attached to a quarter of the VMs, and changed by two writers at once.
pub const WIDE_POLICY_INDEX: usize = 0;
const CHANGES_PER_SECOND: u32 = 100;
const MIN_CHANGE_INTERVAL: Duration = Duration::from_millis(200);
pub const MAX_UNACKNOWLEDGED_WRITES: usize = 3;
/// Enough that a replacement or an attachment of the policy is staged on its hosts before it is committed.
const PADDING_RULE_COUNT: u32 = 3000;
/// Enough that a replacement is uploaded in chunks, and that VMs lag while their host indexes the policy.
const LARGE_PADDING_RULE_COUNT: u32 = 40_000;

impl Load {
    /// Returns a check that fails until each policy's latest write as of now, or a later one, is acknowledged.
    pub fn create_progress_check(&self) -> impl Fn() -> Result<()> {
        let generations: Vec<_> =
            self.policies.iter().map(|policy| policy.generation.load(Ordering::Relaxed)).collect();
        move || {
            self.policies.iter().zip(&generations).try_for_each(|(policy, generation)| {
                let is_acknowledged = policy.acknowledged_generation.load(Ordering::Relaxed) >= *generation;
                ensure!(is_acknowledged, "write {generation} to {} is not acknowledged", policy.id);
                Ok(())
            })
        }
    }
}

pub async fn create_policy(load: &Load, index: usize) {
    let operation = create_put(load, index, 0, &mut load.create_random("policy", index));
    let pending = load.commit_write(&load.policies[index].id, operation, true).await;
    load.finish_write(pending, Confirmation::RepeatWrite, Duration::MAX).await;
}

pub fn spawn_writers(load: &Arc<Load>, tasks: &mut JoinSet<()>) {
    for (writer_index, index) in (0..load.policies.len()).chain([WIDE_POLICY_INDEX]).enumerate() {
        tasks.spawn(change_policy(load.clone(), index, load.create_random("writer", writer_index)));
    }
}

async fn change_policy(load: Arc<Load>, index: usize, mut random: StdRng) {
    let policy = &load.policies[index];
    let interval = match index {
        WIDE_POLICY_INDEX => 4 * MIN_CHANGE_INTERVAL,
        _ if index >= load.get_tenant_policy_count() => 8 * MIN_CHANGE_INTERVAL,
        _ => MIN_CHANGE_INTERVAL.max(Duration::from_secs(load.policies.len() as u64) / CHANGES_PER_SECOND),
    };
    let mut confirmations = JoinSet::new();
    while load.pause(interval, &mut random).await {
        let generation = policy.generation.fetch_add(1, Ordering::Relaxed) + 1;
        let operation = match random.random_bool(0.1) {
            true => create_put(&load, index, generation, &mut random),
            false => create_patch(&load, index, generation, &mut random),
        };
        if index != WIDE_POLICY_INDEX && matches!(operation, Operation::PatchPolicy { .. }) && random.random_bool(0.05)
        {
            commit_transaction(&load, (index, generation, operation), &mut random).await;
            continue;
        }
        let mut pending = load.commit_write(&policy.id, operation, random.random()).await;
        if index != WIDE_POLICY_INDEX && pending.write.acknowledged.is_none() && random.random_bool(0.2) {
            load.repeat_with_new_key(&mut pending).await;
        }
        confirmations.spawn(confirm_change(load.clone(), pending, index, generation, StdRng::from_rng(&mut random)));
        if confirmations.len() >= MAX_UNACKNOWLEDGED_WRITES {
            confirmations.join_next().await;
        }
    }
    confirmations.join_all().await;
}

/// Combines `patch`, of the policy at `index`, with one of the wide policy and one of a set.
async fn commit_transaction(
    load: &Arc<Load>,
    (index, generation, patch): (usize, u32, Operation),
    random: &mut StdRng,
) {
    let (policy, wide_policy) = (&load.policies[index], &load.policies[WIDE_POLICY_INDEX]);
    let wide_generation = wide_policy.generation.fetch_add(1, Ordering::Relaxed) + 1;
    // No other write has this member, so the set changes whatever its own writer does.
    let member = Ipv4Addr::from_bits(Ipv4Addr::new(10, 192, 0, 0).to_bits() + wide_generation);
    let writes = vec![
        (policy.id.clone(), patch),
        (wide_policy.id.clone(), create_patch(load, WIDE_POLICY_INDEX, wide_generation, random)),
        (
            load.sets[index % load.sets.len()].clone(),
            Operation::PatchSet { add: vec![IpAddr::from(member).into()], remove: Vec::new() },
        ),
    ];
    let pending = load.commit_write(&policy.id, Operation::Transaction(writes), random.random()).await;
    if confirm_change(load.clone(), pending, index, generation, StdRng::from_rng(random)).await {
        wide_policy.acknowledged_generation.fetch_max(wide_generation, Ordering::Relaxed);
    }
}

fn create_put(load: &Load, index: usize, generation: u32, random: &mut StdRng) -> Operation {
    let count = match index {
        _ if index >= load.get_tenant_policy_count() => 0,
        _ if index % 8 == 1 => PADDING_RULE_COUNT,
        _ if index % 64 == 7 => LARGE_PADDING_RULE_COUNT,
        _ => 0,
    };
    let padding = Padding { count, port: traffic::get_generation_port(generation) };
    *load.policies[index].padding.lock() = padding;
    let mut rules = vec![traffic::create_marker_rule(index, generation)];
    let generator = RuleGenerator::new(load, index, generation, random);
    rules.extend(generator.create_connection_rules(random));
    rules.extend(generator.create_member_rules(random));
    rules.extend((0..traffic::RANDOM_RULE_COUNT).map(|rule_index| generator.create_random_rule(rule_index, random)));
    Operation::PutPolicy { rules: select_logged_rules(load, generation, rules), padding }
}

/// Sets `log` on two rules in three, which differ between generations. Only the check's own agents have a flow log.
fn select_logged_rules(load: &Load, generation: u32, mut rules: Vec<Rule>) -> Vec<Rule> {
    for (rule, number) in rules.iter_mut().zip(generation..) {
        rule.is_logged = load.settings.owns_cluster && rule.action != Action::Pass && number % 3 != 0;
    }
    rules
}

fn create_patch(load: &Load, index: usize, generation: u32, random: &mut StdRng) -> Operation {
    let generator = RuleGenerator::new(load, index, generation, random);
    let rule_index = random.random_range(0..traffic::RANDOM_RULE_COUNT);
    let mut rules =
        vec![traffic::create_marker_rule(index, generation), generator.create_random_rule(rule_index, random)];
    if random.random_bool(0.25) {
        rules.extend(generator.create_connection_rules(random));
        rules.extend(generator.create_member_rules(random));
    }
    Operation::PatchPolicy { rules: select_logged_rules(load, generation, rules) }
}

/// Returns whether the change was acknowledged.
async fn confirm_change(
    load: Arc<Load>,
    pending: PendingWrite,
    index: usize,
    generation: u32,
    mut random: StdRng,
) -> bool {
    let method = if random.random() { Confirmation::RepeatWrite } else { Confirmation::GetChange };
    // The VMs are chosen first, so that the probes follow the acknowledgement at once.
    let vms = load.choose_probed_vms(|view| view.policy_indexes.contains(&index), &mut random);
    let is_acknowledged = load.finish_write(pending, method, Duration::MAX).await.acknowledged.is_some();
    if is_acknowledged {
        load.policies[index].acknowledged_generation.fetch_max(generation, Ordering::Relaxed);
    }
    for vm in vms {
        let packet = traffic::create_marker_packet(index, generation - random.random_range(0..2), &mut random);
        load.probe_recent_hosts(vm, packet, 2);
    }
    is_acknowledged
}
