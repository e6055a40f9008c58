//! Concurrent writes, and those that name a predecessor with `Epochwall-After`.

use std::time::Duration;

use epochwall_client::types::PolicyPatch;
use epochwall_client::{Client, WriteOptions};
use epochwall_harness::cluster::ClusterConfig;
use serde_json::json;
use tokio::time::timeout;

use super::fixture::{RUNTIME, SHARED, TestCluster, create_rule, list_fields, wait_until};

#[test]
fn write_is_refused_until_its_predecessor_has_taken_effect() {
    let tenant = SHARED.create_tenant("ordered");
    tenant.send("PUT /v1/policies/ordered.web", json!({"rules": []})).expect(200);
    let request = "PATCH /v1/policies/ordered.web";
    let first = tenant.with_header("idempotency-key", "first");
    let second = tenant.with_header("idempotency-key", "second").with_header("epochwall-after", "first");
    let patch = json!({"add": [create_rule(2)]});
    for store in ["store-0", "store-1", "store-2"] {
        second.with_store(store).send(request, patch.clone()).expect_problem(424, "has not taken effect");
    }
    first.send(request, json!({"add": [create_rule(1), create_rule(1)]})).expect(400);
    SHARED.get_operator().with_header("idempotency-key", "first").send(request, json!({})).expect(200);
    second.send(request, patch.clone()).expect(424);
    assert_eq!(tenant.get("/v1/policies/ordered.web")["rules"], json!([]));

    first.send(request, json!({"add": [create_rule(1)]})).expect(200);
    let change = second.send(request, patch.clone()).expect(200);
    assert_eq!(second.send(request, patch.clone()).expect(200), change);
    assert_eq!(list_fields(&tenant.get("/v1/policies/ordered.web")["rules"], "id"), ["port-1", "port-2"]);

    second.with_header("epochwall-after", "other").send(request, patch).expect_problem(400, "one predecessor");
    second.send("POST /v1/bulk", json!({})).expect_problem(400, "one policy or VM");
}

#[test]
fn pipelined_writes_commit_once_and_in_order_while_the_leader_is_killed() {
    const WRITE_COUNT: u16 = 200;
    const BATCH_SIZE: u16 = 10;
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    cluster.create_vm("acme", "host-0");
    let (leader, _) = cluster.find_leader_and_follower();
    let client = cluster.get_manifest().create_client().unwrap();
    // Each patch adds its own rule and removes its predecessor's.
    let send_patch = |index: u16| {
        let patch = json!({"add": [create_rule(81 + index)], "remove": [format!("port-{}", 80 + index)]});
        let patch: PolicyPatch = serde_json::from_str(&patch.to_string()).unwrap();
        let options = WriteOptions {
            idempotency_key: Some(index.to_string()),
            predecessor_key: index.checked_sub(1).map(|previous| previous.to_string()),
            ..WriteOptions::default()
        };
        let client = client.clone();
        RUNTIME.spawn(async move {
            loop {
                match client.patch_policy("acme.web", &patch, &options).await {
                    Err(error) if error.get_status() == Some(424) => {}
                    result => break result.unwrap().revision,
                }
            }
        })
    };
    let mut writes = Vec::new();
    for first_index in (0..WRITE_COUNT).step_by(BATCH_SIZE.into()) {
        // In reverse, so that most writes arrive before their predecessors.
        let batch: Vec<_> = (first_index..first_index + BATCH_SIZE).rev().map(send_patch).collect();
        writes.extend(batch.into_iter().rev());
        std::thread::sleep(Duration::from_millis(5));
        if first_index == WRITE_COUNT / 2 {
            cluster.kill_node(&leader).unwrap();
        }
    }
    let join_write = |write| RUNTIME.block_on(async { timeout(Duration::from_secs(60), write).await.unwrap() });
    let revisions: Vec<_> = writes.into_iter().map(join_write).map(Result::unwrap).collect();

    assert!(revisions.is_sorted_by(|earlier, later| earlier < later), "{revisions:?}");
    let policy = RUNTIME.block_on(client.get_policy("acme.web")).unwrap();
    assert_eq!(policy.rules.iter_ids().collect::<Vec<_>>(), [format!("port-{}", 80 + WRITE_COUNT)]);
    assert_eq!(Some(&policy.version), revisions.last());
}

#[test]
fn waiting_writes_share_one_connection_to_a_follower_and_one_to_the_leader() {
    const WRITE_COUNT: u16 = 300;
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    cluster.create_vm("acme", "host-0");
    let ((leader, follower), manifest) = (cluster.find_leader_and_follower(), cluster.get_manifest());
    let follower_index: usize = follower.trim_start_matches("store-").parse().unwrap();
    let client =
        Client::new(&manifest.api[follower_index..=follower_index], &manifest.ca_file, &manifest.token).unwrap();
    cluster.pause_node("host-0").unwrap();
    let send_patch = |index: u16| {
        let patch: PolicyPatch = serde_json::from_str(&json!({"add": [create_rule(81 + index)]}).to_string()).unwrap();
        let client = client.clone();
        RUNTIME.spawn(async move { client.patch_policy("acme.web", &patch, &WriteOptions::default()).await })
    };
    let writes: Vec<_> = (0..WRITE_COUNT).map(send_patch).collect();
    let operator = cluster.get_operator();
    wait_until("every write is committed", || {
        operator.get("/v1/policies/acme.web")["rules"].as_array().unwrap().len() > WRITE_COUNT.into()
    });
    for store in [leader, follower] {
        let metrics = operator.with_store(&store).send("GET /metrics", serde_json::Value::Null).text;
        let count = metrics.lines().find_map(|line| line.strip_prefix("epochwall_api_connections ")).unwrap();
        // The first writes may each start a handshake, and the surplus connections may not be closed yet.
        assert!(count.parse::<u16>().unwrap() < WRITE_COUNT / 2, "{store} has {count} connections");
    }
    cluster.resume_node("host-0").unwrap();
    writes.into_iter().for_each(|write| _ = RUNTIME.block_on(write).unwrap().unwrap());
}
