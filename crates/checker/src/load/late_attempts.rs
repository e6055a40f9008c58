//! Repeats a refused write under its idempotency key once it could succeed, as a delayed attempt would.

use std::sync::Arc;
use std::time::Duration;

use epochwall_client::WriteOptions;
use epochwall_policy::Id;
use rand::seq::IndexedRandom;

use super::Load;
use crate::history::Promise;
use crate::rules::create_id;

/// Each of the two pauses is long enough for some rounds to span a fault.
const MEAN_PAUSE: Duration = Duration::from_secs(1);

/// No rule names this set, so the judge need not know it.
pub fn get_set_id(load: &Load) -> Id {
    create_id(format!("{}.late", load.tenant))
}

pub async fn send_late_attempts(load: Arc<Load>) {
    let (id, mut random) = (get_set_id(&load), load.create_random("late attempts", 0));
    while load.pause(MEAN_PAUSE, &mut random).await {
        let key = format!("{:032x}", rand::random::<u128>());
        let options = WriteOptions { idempotency_key: Some(key), ..WriteOptions::without_waiting() };
        let first_rollback_count = {
            let rollback_count = load.rollback_count.read().await;
            match load.client.delete_address_set(&id, &options).await {
                Err(error) if error.is_definite_refusal() && error.get_status() == Some(404) => {}
                // This has deleted the previous round's set, or a fault has prevented that.
                _ => continue,
            }
            // If the creation fails, the late attempt proves nothing, and is harmless.
            let _ = load.client.put_address_set(&id, &Default::default(), &WriteOptions::without_waiting()).await;
            *rollback_count
        };
        load.pause(MEAN_PAUSE, &mut random).await;
        let rollback_count = load.rollback_count.read().await;
        let (store, client) = load.stores.choose(&mut random).expect("a cluster has a store");
        // A rollback may have lost the refusal.
        if *rollback_count == first_rollback_count
            && let Ok(change) = client.delete_address_set(&id, &options).await
        {
            let message =
                format!("a deletion of {id} was refused, and its repeat on {store} got revision {}", change.revision);
            load.recorder.report_violation(Promise::Durability, message);
        }
    }
}
