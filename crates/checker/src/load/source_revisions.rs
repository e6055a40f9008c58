//! Sends numbered writes of one address set out of order, as the workers of another system would.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use epochwall_client::types::Change;
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{AddressSet, Id};
use futures_util::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Load;
use crate::history::Promise;
use crate::rules::create_id;

const MEAN_PAUSE: Duration = Duration::from_millis(500);
const WRITES_PER_ROUND: u64 = 4;

/// No rule names this set, so the judge need not know it.
fn get_set_id(load: &Load) -> Id {
    create_id(format!("{}.numbered", load.tenant))
}

fn create_members(source_revision: u64) -> AddressSet {
    [IpAddr::from(Ipv6Addr::from_bits(0xfd00 << 112 | u128::from(source_revision))).into()].into_iter().collect()
}

fn is_stale(result: &Result<Change, ClientError>) -> bool {
    let problem = result.as_ref().err().and_then(ClientError::get_problem);
    problem.is_some_and(|problem| problem.get_code() == "stale-source-revision")
}

pub async fn send_numbered_writes(load: Arc<Load>) {
    let (id, mut random) = (get_set_id(&load), load.create_random("source revisions", 0));
    let mut last_value = 0;
    while load.pause(MEAN_PAUSE, &mut random).await {
        // A rollback may lose the writes of a round, so none begins during one.
        let _rollback_count = load.rollback_count.read().await;
        // A store of release 0.3 has no history.
        let Some(history) = load.client.get_identity().await.ok().and_then(|token| token.history) else { continue };
        let mut values = Vec::from_iter(last_value + 1..=last_value + WRITES_PER_ROUND);
        last_value += WRITES_PER_ROUND;
        values.shuffle(&mut random);
        let writes = Vec::from_iter(values.into_iter().map(|value| {
            let ((_, client), id) = (load.stores.choose(&mut random).expect("a cluster has a store"), &id);
            let (source_revision, if_history) = (Some(value), Some(history.clone()));
            let options = WriteOptions { source_revision, if_history, ..WriteOptions::without_waiting() };
            async move { (value, client.put_address_set(id, &create_members(value), &options).await) }
        }));
        let results = join_all(writes).await;
        // A stale write proves a later one.
        let least_values = results.iter().filter_map(|(value, result)| match result {
            Ok(_) => Some(*value),
            Err(_) => is_stale(result).then_some(value + 1),
        });
        let Some(least_value) = least_values.max() else { continue };
        let Ok(set) = load.client.get_address_set(&id, None).await else { continue };
        let value = set.source_revision.unwrap_or(0);
        if value < least_value || set.addresses != create_members(value) {
            let members = Vec::from_iter(set.addresses.iter());
            let message = format!("{id} has source_revision {value} and {members:?} after an answer for {least_value}");
            load.recorder.report_violation(Promise::Linearizability, message);
        }
    }
}

pub async fn delete_numbered_set(load: &Load) -> Result<(), ClientError> {
    let id = get_set_id(load);
    let source_revision = match load.client.get_address_set(&id, None).await {
        Err(error) if error.get_status() == Some(404) => return Ok(()),
        result => result?.source_revision,
    };
    let if_history = load.client.get_identity().await?.history;
    let options = WriteOptions { source_revision, if_history, ..WriteOptions::without_waiting() };
    load.client.delete_address_set(&id, &options).await.map(drop)
}
