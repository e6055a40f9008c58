//! Where a relay gets its replica.

use std::sync::atomic::Ordering;

use epochwall_policy::RuleSet;
use epochwall_protocol::command::Command;
use epochwall_protocol::relay::Relay;
use epochwall_transport::services;

use crate::fixture::*;

#[tokio::test]
async fn a_relay_loads_its_replica_from_another_relay_while_the_store_node_is_busy() {
    let fixture = Fixture::start().await;
    let put_policy = async |id| {
        let command = Command::PutPolicy { id: parse_id(id), rules: RuleSet::default() };
        fixture.store.submit(command.into(), || ()).await.unwrap();
    };
    put_policy("acme.before").await;
    // An older release does not accept the snapshot service.
    fixture.start_relay("relay-old", &[services::AGENT]).await;
    fixture.start_relay("relay-source", &[services::AGENT, services::SNAPSHOT]).await;
    wait_until(|| fixture.is_relay_healthy("relay-old") && fixture.is_relay_healthy("relay-source")).await;

    // The one link is for the host table.
    fixture.snapshot_link_limit.store(1, Ordering::Relaxed);
    let relay = fixture.start_relay("relay-new", &[services::AGENT, services::SNAPSHOT]).await;
    wait_until(|| fixture.is_relay_healthy("relay-new")).await;
    put_policy("acme.after").await;
    wait_until(|| relay.read(Relay::copy_tables).is_some_and(|tables| tables.policies.len() == 2)).await;
    fixture.store.get_consensus().shut_down().await;
}
