//! Changes the list of fleet policies and their scopes, and lets some lists revert.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochwall_client::types::{FleetPolicyList, FleetScope, Percent};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::Id;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::writes::{Confirmation, PendingWrite};
use super::{Load, RETRY_DELAY};
use crate::history::{Commit, FLEET_POLICIES_ID, FleetList, Operation, Promise, Write};
use crate::rules::create_id;

const CHANGE_INTERVAL: Duration = Duration::from_secs(1);
const REVERT_AFTER_MS: u64 = 1_000;

fn create_first_list(load: &Load) -> FleetList {
    vec![load.policies[load.get_tenant_policy_count()].id.clone()].into()
}

/// Returns the cluster's salt, which the first scope fixes. So every backup has it.
pub async fn create_fleet_policies(load: &Load) -> u64 {
    let mut scoped_list = create_first_list(load);
    add_scope(load, &mut scoped_list, 0, FleetScope::Tenants(vec![load.tenant.clone()]), 0);
    for list in [scoped_list, create_first_list(load)] {
        let pending = load.commit_write(&create_id(FLEET_POLICIES_ID), Operation::PutFleetPolicies(list), true).await;
        load.finish_write(pending, Confirmation::RepeatWrite, Duration::MAX).await;
    }
    let preview = retry_call(load, || async { load.client.preview_fleet_policies(&FleetPolicyList::default()).await });
    preview.await.map_or(0, |preview| preview.salt)
}

pub async fn change_fleet_policies(load: Arc<Load>, salt: u64) {
    let (mut random, mut current) = (load.create_random("fleet", 0), create_first_list(&load));
    let mut known_rollback_count = 0;
    while load.pause(CHANGE_INTERVAL, &mut random).await {
        // No restore may lose a revert whose revision is still unknown.
        let rollback_count = load.rollback_count.read().await;
        let is_current_known = std::mem::replace(&mut known_rollback_count, *rollback_count) == *rollback_count;
        if !is_current_known && let Some(restored) = retry_call(&load, || load.client.get_fleet_policies()).await {
            current = FleetList { scopes: restored.scopes, ..restored.policies.into() };
        }
        let mut list = current.clone();
        while list.compute_digest() == current.compute_digest() {
            list = choose_list(&load, salt, &mut random);
        }
        list.revert_after_ms = (is_current_known && random.random_bool(0.3)).then_some(REVERT_AFTER_MS);
        let (id, operation) = (create_id(FLEET_POLICIES_ID), Operation::PutFleetPolicies(list.clone()));
        let pending = load.send_until_decided(&id, operation, random.random(), *rollback_count).await;
        let mut revert = None;
        if let Some(commit) = pending.write.commit.filter(|_| list.revert_after_ms.is_some()) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..2 * REVERT_AFTER_MS))).await;
            revert = confirm_list(&load, &pending.write, commit, &current).await;
        }
        if pending.write.commit.is_some() && revert.is_none() {
            current = FleetList { revert_after_ms: None, ..list };
        }
        let revert = revert.map(|write| PendingWrite::from_committed(write, *rollback_count));
        drop(rollback_count);
        load.clone().confirm_shared_change(pending, StdRng::from_rng(&mut random)).await;
        if let Some(revert) = revert {
            load.finish_write(revert, Confirmation::GetChange, Duration::MAX).await;
        }
    }
}

/// Returns the revert to `previous`, as a write that was sent at its earliest permitted time, if it precedes the confirmation.
async fn confirm_list(load: &Load, write: &Write, commit: Commit, previous: &FleetList) -> Option<Write> {
    let idempotency_key = Some(format!("{:032x}", rand::random::<u128>()));
    let options = WriteOptions { idempotency_key, ..WriteOptions::without_waiting() };
    let is_confirmed = retry_call(load, || async {
        match load.client.confirm_fleet_policies(commit.revision, &options).await {
            Err(error) if error.get_problem().is_some_and(|problem| problem.get_code() == "superseded") => Ok(false),
            result => result.map(|_| true),
        }
    });
    if is_confirmed.await? {
        return None;
    }
    let revision = retry_call(load, || load.client.get_fleet_policies()).await?.version;
    let commit = Some(Commit { received: load.recorder.read_clock(), revision, epoch: None });
    // A slewed clock of a store runs up to 8.3% fast.
    let (operation, sent) = (Operation::PutFleetPolicies(previous.clone()), write.sent + REVERT_AFTER_MS * 900);
    Some(Write { operation, sent, commit, acknowledged: None, ..write.clone() })
}

async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(load: &Load, call: impl Fn() -> F) -> Option<T> {
    loop {
        match call().await {
            Ok(value) => return Some(value),
            Err(_) if !load.is_overdue() => tokio::time::sleep(RETRY_DELAY).await,
            Err(error) => {
                load.recorder
                    .report_violation(Promise::Recovery, format!("a call on the fleet policies failed: {error}"));
                return None;
            }
        }
    }
}

fn choose_list(load: &Load, salt: u64, random: &mut StdRng) -> FleetList {
    let candidates = &load.policies[load.get_tenant_policy_count()..];
    let count = random.random_range(0..=candidates.len());
    let policies = candidates.choose_multiple(random, count).map(|policy| policy.id.clone()).collect();
    let mut list = FleetList { policies, ..FleetList::default() };
    for index in 0..count {
        let scope = match random.random_range(0..6) {
            0 => FleetScope::Tenants(vec![load.tenant.clone()]),
            1 => FleetScope::Tenants(vec![create_id(format!("{}-other", load.tenant))]),
            2 | 3 => FleetScope::Percent(Percent(random.random_range(0..=10_000))),
            _ => continue,
        };
        add_scope(load, &mut list, index, scope, salt);
    }
    list
}

/// Gives the policy at `index` a scope, and derives its VMs as the manual defines them.
fn add_scope(load: &Load, list: &mut FleetList, index: usize, scope: FleetScope, salt: u64) {
    let policy = list.policies[index].clone();
    let is_in_scope = |vm: &Id| match &scope {
        FleetScope::Tenants(tenants) => tenants.contains(&load.tenant),
        FleetScope::Percent(Percent(basis_points)) => {
            let input = [&salt.to_be_bytes(), format!("{policy}/{vm}").as_bytes()].concat();
            let digest = ring::digest::digest(&ring::digest::SHA256, &input);
            let prefix = *digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
            u64::from_be_bytes(prefix) % 10_000 < u64::from(*basis_points)
        }
    };
    let vms = BTreeSet::from_iter(load.vms.iter().map(|vm| vm.id.clone()).filter(is_in_scope));
    list.scoped_vms.insert(policy.clone(), vms);
    list.scopes.insert(policy, scope);
}
