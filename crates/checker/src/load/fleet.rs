//! Changes the list of fleet policies.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Load;
use super::writes::Confirmation;
use crate::history::{FLEET_POLICIES_ID, Operation};
use crate::rules::create_id;

const CHANGE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn create_fleet_policies(load: &Load) {
    let operation = Operation::PutFleetPolicies(vec![load.policies[load.get_tenant_policy_count()].id.clone()]);
    let pending = load.commit_write(&create_id(FLEET_POLICIES_ID), operation, true).await;
    load.finish_write(pending, Confirmation::RepeatWrite, Duration::MAX).await;
}

pub async fn change_fleet_policies(load: Arc<Load>) {
    let (candidates, mut random) = (&load.policies[load.get_tenant_policy_count()..], load.create_random("fleet", 0));
    let mut previous_ids = vec![candidates[0].id.clone()];
    while load.pause(CHANGE_INTERVAL, &mut random).await {
        let mut ids = previous_ids.clone();
        while ids == previous_ids {
            let count = random.random_range(0..=candidates.len());
            ids = candidates.choose_multiple(&mut random, count).map(|policy| policy.id.clone()).collect();
        }
        previous_ids.clone_from(&ids);
        let pending =
            load.commit_write(&create_id(FLEET_POLICIES_ID), Operation::PutFleetPolicies(ids), random.random()).await;
        load.clone().confirm_shared_change(pending, StdRng::from_rng(&mut random)).await;
    }
}
