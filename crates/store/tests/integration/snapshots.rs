//! Where a relay gets its replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochwall_policy::RuleSet;
use epochwall_protocol::command::Command;
use epochwall_protocol::relay::Relay;
use epochwall_relay::RelayNode;
use epochwall_transport::{Link, services};

use crate::fixture::*;

async fn put_policy(fixture: &Fixture, id: &str) {
    let command = Command::PutPolicy { id: parse_id(id), rules: RuleSet::default() };
    fixture.store.submit(command.into(), || ()).await.unwrap();
}

#[tokio::test]
async fn a_relay_loads_its_replica_from_another_relay_while_the_store_node_is_busy() {
    let fixture = Fixture::start().await;
    put_policy(&fixture, "acme.before").await;
    // An older release does not accept the snapshot service.
    fixture.start_relay("relay-old", &[services::AGENT]).await;
    fixture.start_relay("relay-source", &[services::AGENT, services::SNAPSHOT]).await;
    wait_until(|| fixture.is_relay_healthy("relay-old") && fixture.is_relay_healthy("relay-source")).await;

    // The one link is for the host table.
    fixture.snapshot_link_limit.store(1, Ordering::Relaxed);
    let relay = fixture.start_relay("relay-new", &[services::AGENT, services::SNAPSHOT]).await;
    wait_until(|| fixture.is_relay_healthy("relay-new")).await;
    put_policy(&fixture, "acme.after").await;
    wait_until(|| relay.read(Relay::copy_tables).is_some_and(|tables| tables.policies.len() == 2)).await;
    fixture.store.get_consensus().shut_down().await;
}

#[tokio::test]
async fn a_relay_discards_a_snapshot_whose_sender_fails_midway() {
    let fixture = Fixture::start().await;
    put_policy(&fixture, "acme.last-record").await;
    let mut has_failed = false;
    let fail_first_snapshot = move |relay: &Arc<RelayNode>, mut link: Link| {
        let Some(mut tables) = relay.read(Relay::copy_tables).filter(|_| !has_failed) else {
            return relay.accept_link(link);
        };
        has_failed = true;
        // Every record is whole, but the policy and the 9 bytes of the end record are missing.
        tables.policies.clear();
        let mut bytes = Vec::new();
        tables.write_snapshot(&mut bytes).unwrap();
        bytes.truncate(bytes.len() - 9);
        tokio::spawn(async move {
            link.receiver.receive_encoded().await.unwrap();
            link.sender.send_bulk_encoded(bytes.into());
            link.sender.wait_until_drained().await.unwrap();
        });
    };
    let source = fixture.start_relay_with_acceptor("relay-source", &[services::SNAPSHOT], fail_first_snapshot).await;
    wait_until(|| source.read(Relay::copy_tables).is_some()).await;

    // The one link is for the host table.
    fixture.snapshot_link_limit.store(1, Ordering::Relaxed);
    let relay = fixture.start_relay("relay-new", &[services::AGENT]).await;
    wait_until(|| relay.read(Relay::copy_tables).is_some()).await;
    assert_eq!(relay.read(Relay::copy_tables).unwrap().policies.len(), 1);
    fixture.store.get_consensus().shut_down().await;
}
