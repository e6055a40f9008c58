//! The admission of bulk loads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochwall_policy::RuleSet;
use epochwall_protocol::command::{BulkVm, Command, Request};
use epochwall_protocol::leader::BULK_ITEM_COUNT;
use epochwall_protocol::messages::{Hello, RelayToLeader};
use epochwall_transport::{Role, services};

use crate::fixture::*;

fn load_bulk(prefix: &str) -> Request {
    let build_vm = |index| BulkVm { id: parse_id(&format!("{prefix}-{index}")), spec: build_spec(vec![]), host: None };
    Command::BulkLoad { policies: Vec::new(), vms: (0..BULK_ITEM_COUNT).map(build_vm).collect() }.into()
}

/// Starts a mock relay that sends heartbeats, and returns the revision that they confirm.
async fn start_relay(fixture: &Fixture) -> Arc<AtomicU64> {
    let link = fixture.connect(Role::Relay, "relay-0", services::LEADER).await;
    link.sender.send(&RelayToLeader::Hello(Hello {
        history: fixture.store.read_state(|state| state.history).unwrap(),
        nonce: 0,
        address: "relay-0.invalid:7400".to_owned(),
        failure_domain: "rack-1".to_owned(),
        zone: None,
        stream_after: None,
    }));
    let confirmed_revision = Arc::new(AtomicU64::new(fixture.get_revision()));
    let shared_revision = confirmed_revision.clone();
    tokio::spawn(async move {
        let link = link;
        for batch in 0.. {
            let (revision, renewals) = (Some(shared_revision.load(Ordering::Relaxed)), Arc::default());
            link.sender.send(&RelayToLeader::Heartbeat { batch, revision, subscriber_count: 0, renewals });
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    wait_until(|| fixture.is_relay_healthy("relay-0")).await;
    confirmed_revision
}

#[tokio::test]
async fn second_bulk_load_waits_until_the_relays_confirm_the_first_or_count_as_behind() {
    let fixture = Fixture::start().await;
    let confirmed_revision = start_relay(&fixture).await;
    let submit = async |prefix| {
        let revision = fixture.store.submit(load_bulk(prefix), || ()).await.unwrap().revision;
        (revision, fixture.is_relay_healthy("relay-0"))
    };
    let write_policy = async {
        wait_until(|| fixture.store.read_state(|state| !state.vms.is_empty()).unwrap()).await;
        let command = Command::PutPolicy { id: parse_id("acme.web"), rules: RuleSet::default() };
        fixture.store.submit(command.into(), || ()).await.unwrap().revision
    };

    // The relay confirms nothing, so only its removal lets the second load in. A small write does not wait.
    let loads = async { tokio::join!(biased; submit("first"), submit("second"), write_policy) };
    let (_, (second_revision, was_healthy), policy_revision) = tokio::time::timeout(TIMEOUT, loads).await.unwrap();
    assert!(!was_healthy, "the second load was committed while a healthy relay lacked the first");
    assert!(policy_revision < second_revision);

    // A relay that confirms stays healthy, and admits the next load.
    confirmed_revision.store(u64::MAX, Ordering::Relaxed);
    wait_until(|| fixture.is_relay_healthy("relay-0")).await;
    tokio::time::timeout(TIMEOUT, submit("third")).await.unwrap();
    fixture.store.get_consensus().shut_down().await;
}
