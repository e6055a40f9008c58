//! Revocations on store nodes that have restarted, and have not replayed their logs.

use std::sync::Barrier;
use std::{fs, thread};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_transport::{Endpoint, ExpectedPeer, Role, TransportConfig, TransportError, services};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{RUNTIME, TestCluster, User, assert_contains, wait_until};

const STORES: [&str; 3] = ["store-0", "store-1", "store-2"];
const VOTERS: &str = "its voters are store-0, store-1, store-2";

/// Returns what `cluster status` says without a leader.
fn read_status_refusal(user: &User) -> String {
    user.run("cluster status --timeout-ms 1000").expect(7, "").stderr.clone()
}

fn read_serial(cluster: &TestCluster, node: &str) -> String {
    let certificate = cluster.get_operator().run(&format!("certificate show certificates/{node}.pem")).expect_json();
    certificate["serial"].as_str().unwrap().to_owned()
}

/// Returns the leader, which holds every committed entry.
fn kill_stores(cluster: &TestCluster) -> String {
    let (leader, _) = cluster.find_leader_and_follower();
    STORES.iter().for_each(|store| cluster.kill_node(store).unwrap());
    leader
}

#[test]
fn node_without_a_leader_honours_the_tokens_in_its_log_and_names_the_awaited_voter() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    // The first operator token is in the snapshot, and the others are only in the log.
    let [valid, revoked] = ["valid", "revoked"].map(|id| cluster.create_user(json!({"id": id, "role": "operator"})));
    let (leader, follower) = cluster.find_leader_and_follower();
    for id in ["revoked", "operator"] {
        valid.send(&format!("DELETE /v1/tokens/{id}"), Null).expect(200);
    }
    STORES.iter().for_each(|store| cluster.kill_node(store).unwrap());

    for is_power_loss in [false, true] {
        if is_power_loss {
            cluster.kill_node(&leader).unwrap();
            cluster.clear_runtime_directory(&leader).unwrap();
        }
        cluster.restart_node(&leader, RestartDisk::Current).unwrap();
        let user = valid.with_store(&leader);
        wait_until("the node names its voters", || read_status_refusal(&user).contains(VOTERS));
        if is_power_loss {
            assert_contains(read_status_refusal(&user).split_once(VOTERS).unwrap().1, &follower);
        }
        for user in [&revoked, &cluster.get_operator()] {
            assert!(!read_status_refusal(&user.with_store(&leader)).contains("store-"));
        }
    }
}

#[test]
fn node_without_a_leader_accepts_a_token_whose_revocation_was_refused() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let successor = cluster.create_user(json!({"id": "successor", "role": "operator"}));
    let leader = cluster.find_leader_and_follower().0;
    successor.run("token revoke operator").expect(0, "");
    successor.run("token revoke successor").expect(4, "last");
    STORES.iter().for_each(|store| cluster.kill_node(store).unwrap());
    cluster.restart_node(&leader, RestartDisk::Current).unwrap();
    let user = successor.with_store(&leader);
    wait_until("the node names its voters", || read_status_refusal(&user).contains(VOTERS));
}

#[test]
fn node_without_a_leader_accepts_a_token_whose_concurrent_revocation_was_refused() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let leader = cluster.find_leader_and_follower().0;
    let create_operator = |id| (cluster.create_user(json!({"id": id, "role": "operator"})).with_store(&leader), id);
    let operators = ["a", "b", "c", "d", "e", "f", "g", "h"].map(create_operator);
    cluster.get_operator().run("token revoke operator").expect(0, "");
    let barrier = &Barrier::new(operators.len());
    thread::scope(|scope| {
        for (user, id) in &operators {
            scope.spawn(move || {
                barrier.wait();
                let _ = user.send(&format!("DELETE /v1/tokens/{id}"), Null);
            });
        }
    });
    let (survivor, _) = operators.iter().find(|(user, _)| !user.run("token list").stdout.is_empty()).unwrap();
    STORES.iter().for_each(|store| cluster.kill_node(store).unwrap());
    cluster.restart_node(&leader, RestartDisk::Current).unwrap();
    wait_until("the node names its voters", || read_status_refusal(survivor).contains(VOTERS));
}

#[test]
fn node_without_a_leader_refuses_a_certificate_that_only_its_log_revokes() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let serial = read_serial(&cluster, "host-0");
    cluster.get_operator().run(&format!("cluster revoke-certificate {serial}")).expect(0, "refused from now on");
    let members = cluster.get_operator().get("/v1/cluster")["members"].clone();
    let leader = kill_stores(&cluster);
    // As after an upgrade from release 0.2, which saved no revocations.
    let certificates = cluster.get_directory().join("certificates");
    let _ = fs::remove_file(certificates.join(format!("{leader}.pem.revoked")));
    cluster.restart_node(&leader, RestartDisk::Current).unwrap();

    let user = cluster.get_operator().with_store(&leader);
    wait_until("the node names its voters", || read_status_refusal(&user).contains(VOTERS));
    let member = members.as_array().unwrap().iter().find(|member| member["id"] == leader).unwrap();
    let host = Endpoint::new(&TransportConfig::from_directory(&certificates, "host-0")).unwrap();
    let address = member["peer_address"].as_str().unwrap();
    let link = RUNTIME.block_on(host.connect(address, services::AGENT, ExpectedPeer::with_roles(&[Role::Store])));
    assert!(matches!(link, Err(TransportError::CertificateRevoked)), "{:?}", link.map(drop));
}

#[test]
fn certificate_that_the_majority_needs_is_revoked_only_after_its_rotation() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let (leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&leader);
    let revoke = |serial: &str| operator.send("POST /v1/revoked-certificates", json!({"serial": serial}));
    let last_follower = STORES.into_iter().find(|store| *store != leader && *store != follower).unwrap();
    let [first_serial, last_serial] = [follower.as_str(), last_follower].map(|store| read_serial(&cluster, store));
    wait_until("one voter is revoked", || revoke(&first_serial).status == 200);
    revoke(&last_serial).expect_problem(409, "rotate the certificate");
    revoke(&read_serial(&cluster, &leader)).expect_problem(409, "rotate the certificate");
    revoke(&first_serial).expect(200);

    operator.run(&format!("certificate rotate --authority-directory certificates {last_follower}")).expect(0, "");
    wait_until("the old certificate is revoked", || revoke(&last_serial).status == 200);
    wait_until("a write succeeds", || operator.send("PUT /v1/policies/acme.web", json!({"rules": []})).status == 200);
}

#[test]
fn only_the_serial_of_a_node_is_reported_as_revoked() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    let revoke = |serial: &str| operator.run(&format!("cluster revoke-certificate {serial}"));
    let serial = read_serial(&cluster, "host-0");
    wait_until("host-0 has reported its serial", || operator.get("/v1/certificates").to_string().contains(&serial));
    for mistyped in [&serial[..31], &serial[1..], &format!("{}0{}", &serial[..16], &serial[16..])] {
        revoke(mistyped).expect(4, &format!("is not that of agent/host-0, which is {serial}"));
    }
    revoke(&read_serial(&cluster, "ca")).expect(4, "is that of an authority");
    assert_eq!(operator.get("/v1/revoked-certificates")["items"], json!([]));
    assert!(!revoke("4badcafe").expect(0, "names no node").stdout.contains("revoked"));
    revoke(&serial).expect(0, "of agent/host-0: revoked");
}
