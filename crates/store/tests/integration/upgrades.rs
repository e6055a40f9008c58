//! A cluster whose nodes run different releases.

use epochwall_policy::RuleSet;
use epochwall_protocol::command::{Command, Refusal, Request};
use epochwall_protocol::messages::LeaderToRelay;
use epochwall_store::StoreError;
use epochwall_transport::{Role, services};

use crate::fixture::*;

#[tokio::test]
async fn no_entry_with_a_predecessor_is_appended_while_an_older_node_is_linked() {
    let fixture = Fixture::start().await;
    let is_appended = async || {
        let command = Command::PutPolicy { id: parse_id("acme.web"), rules: RuleSet::default() };
        let mut is_queued = false;
        let result =
            fixture.store.submit(Request { predecessor: Some(1), ..command.into() }, || is_queued = true).await;
        assert!(matches!(result, Err(StoreError::Refused(Refusal::PredecessorMissing))), "{result:?}");
        is_queued
    };
    assert!(is_appended().await);

    let mut link = fixture.connect(Role::Relay, "relay-0", services::LEADER_V1).await;
    link.receiver.receive::<Option<LeaderToRelay>>().await.unwrap();
    assert!(!is_appended().await);

    drop(link);
    let wait_for_append = async {
        while !is_appended().await {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_append).await.unwrap();
    fixture.store.get_consensus().shut_down().await;
}
