//! What callers see while hosts and store nodes fail.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{
    BINARY, RUNTIME, SHARED, TestCluster, assert_contains, create_rule, list_fields, wait_until, write_script,
};

#[test]
fn timeout_and_status_name_the_awaited_host() {
    // The lease outlasts the test, so the change waits for as long as the host is paused.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let (operator, tenant, neighbor) =
        (cluster.get_operator(), cluster.create_tenant("acme"), cluster.create_tenant("globex"));
    operator.run("vm migrate acme-vm --to host-1 --prepare").expect(0, "staged");
    cluster.create_vm("globex", "host-2");
    cluster.pause_node("host-1").unwrap();

    let problem = tenant
        .send("PATCH /v1/policies/acme.web?timeout_ms=1000", json!({"add": [create_rule(22)]}))
        .expect_problem(504, "host-1");
    assert_eq!(
        [&problem["state"], &problem["awaited_hosts"], &problem["host_count"]],
        [&json!("committed"), &json!(["host-1"]), &json!(2)]
    );
    let path = format!("/v1/changes/{}", problem["revision"]);
    assert_eq!(tenant.send(&format!("GET {path}?wait=false"), Null).expect(202)["awaited_hosts"], json!(["host-1"]));
    assert_eq!(
        neighbor.send(&format!("GET {path}?wait=false"), Null).expect(202),
        json!({"revision": problem["revision"], "state": "committed"})
    );
    neighbor.send("PATCH /v1/policies/globex.web", json!({"add": [create_rule(22)]})).expect(200);

    let run = tenant.run("policy patch acme.web --remove port-80 --timeout-ms 1000");
    run.expect(6, "of 2 hosts; waiting for").expect(6, "epochwall cluster wait");
    let status = operator.run("cluster status --json").expect_json();
    assert_eq!(status["waiting_changes"]["items"][0]["awaited_hosts"], json!(["host-1"]));
    assert_eq!(list_fields(&status["migrating_vms"]["items"], "id"), ["acme-vm"]);
    let top = operator.run("cluster top --count 2 --interval-ms 50");
    assert_eq!(top.expect(0, "WAITING CHANGE").stdout.matches("store-0 (term").count(), 2);
    operator.run("host fence host-2 --confirm-stopped").expect(4, "still renewing");

    cluster.resume_node("host-1").unwrap();
    tenant.run(&format!("cluster wait {}", problem["revision"])).expect(0, "enforced");
    cluster.pause_node("store-0").unwrap();
    operator.run("token revoke globex --timeout-ms 1").expect(6, "may have taken effect");
}

#[test]
fn blocking_witnesses_are_named_and_fencing_unblocks_the_change() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(1000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    for node in ["host-0", "witness-0", "witness-1", "witness-2"] {
        cluster.kill_node(node).unwrap();
    }
    let change = operator.send("PUT /v1/policies/acme.web?wait=false", json!({"rules": []})).expect(202);
    let get_problem =
        || operator.send(&format!("GET /v1/changes/{}?timeout_ms=100", change["revision"]), Null).expect(504);
    wait_until("the expiry is blocked", || get_problem().get("blocking_witnesses").is_some());
    assert_contains(
        get_problem()["detail"].as_str().unwrap(),
        "host-0; their leases cannot be expired without the witnesses witness-",
    );
    wait_until("host-0 is silent", || operator.get("/v1/hosts/host-0")["state"] == "silent");
    operator.run("cluster status").expect(0, "SILENT HOST").expect(0, "BLOCKING WITNESSES");
    operator.run("host fence host-0").expect(2, "--confirm-stopped");
    operator.run("host fence host-0 --confirm-stopped").expect(0, "fenced");
    operator.run(&format!("cluster wait {}", change["revision"])).expect(0, "enforced");
}

#[test]
fn write_survives_a_leader_change_and_is_refused_without_a_majority() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let (first_leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&follower);
    let get_version = || operator.get("/v1/policies/acme.web")["version"].clone();

    // The patch is committed and waiting when its leader dies. Applying it twice would be refused as a duplicate id.
    cluster.pause_node("host-0").unwrap();
    let old_version = get_version();
    let change = std::thread::scope(|scope| {
        let write = scope.spawn(|| operator.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})));
        wait_until("the patch is committed", || get_version() != old_version);
        cluster.kill_node(&first_leader).unwrap();
        cluster.resume_node("host-0").unwrap();
        write.join().unwrap().expect(200)
    });
    assert_eq!(change["revision"], get_version());
    assert!(cluster.is_forwarded("host-0", "acme-vm", 22));
    operator.run("policy patch acme.web --remove port-22").expect(0, "enforced");

    let version = get_version();
    let third =
        ["store-0", "store-1", "store-2"].into_iter().find(|id| *id != first_leader && *id != follower).unwrap();
    cluster.kill_node(third).unwrap();
    wait_until("the last node is not ready", || operator.send("GET /readyz", Null).status == 503);
    let problem =
        operator.send("PUT /v1/policies/acme.web?timeout_ms=300", json!({"rules": []})).expect_problem(503, "majority");
    assert!(problem.get("state").is_none(), "{problem}");
    operator.run("policy delete acme.web --timeout-ms 300").expect(7, "majority");
    operator.run("cluster status").expect(7, "no leader");

    cluster.restart_node(&first_leader, RestartDisk::Current).unwrap();
    cluster.restart_node(third, RestartDisk::Current).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(get_version(), version);
    operator.run(&format!("cluster transfer-leadership {third}")).expect(0, third);
    assert_eq!(operator.get("/v1/cluster")["leader"], third);
    let voters = operator.run(&format!("cluster remove-voter {first_leader} --json")).expect_json();
    assert_eq!(voters["voters"].as_array().unwrap().len(), 2);
    let voters = operator.run(&format!("cluster add-voter {first_leader} --json")).expect_json();
    assert_eq!(voters["voters"], json!(["store-0", "store-1", "store-2"]));
    operator.run(&format!("cluster remove-voter {third}")).expect(0, &first_leader);
    operator.run(&format!("cluster transfer-leadership {first_leader}")).expect(0, &first_leader);
}

#[test]
fn idle_connections_beyond_the_descriptor_limit_lock_nobody_out() {
    let directory = tempfile::tempdir().unwrap();
    let binary = directory.path().join("epochwall");
    write_script(&binary, &format!("ulimit -n 128 && exec '{BINARY}' \"$@\""));
    let cluster = TestCluster::start_with_binary(&binary, &ClusterConfig::new(1, 0, 1));
    let address = cluster.get_manifest().api[0].trim_start_matches("https://");
    let tenant = cluster.create_tenant("acme");
    let open_tenant_connection = |_| {
        let client = Client::new(&cluster.get_manifest().api, &cluster.get_manifest().ca_file, &tenant.token).unwrap();
        RUNTIME.block_on(client.get_identity()).unwrap();
        client
    };
    let _tenant_connections: Vec<_> = (0..100).map(open_tenant_connection).collect();
    let _anonymous_connections: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
    // The timeout is shorter than that of the idle connections' handshakes.
    cluster
        .get_operator()
        .run("vm create web-1 --tenant acme --host host-0 --timeout-ms 5000")
        .expect(0, "open on host-0");
}

#[test]
fn status_names_the_leader_although_the_first_store_node_is_revoked() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let operator = cluster.get_operator();
    let certificate = operator.run("certificate show certificates/store-0.pem").expect_json();
    operator.run("cluster transfer-leadership store-1").expect(0, "store-1");
    operator
        .run(&format!("cluster revoke-certificate {}", certificate["serial"].as_str().unwrap()))
        .expect(0, "refused from now on");
    wait_until("store-0 has no leader", || {
        operator.send("GET /v1/cluster?timeout_ms=300", Null).text.contains("node store-0 has no leader")
    });
    let leader = operator.run("cluster status --json").expect_json()["leader"].clone();
    assert!(leader == "store-1" || leader == "store-2", "{leader}");
}

#[test]
fn a_write_that_waits_behind_a_backlog_until_its_timeout_is_never_sent() {
    // Nothing accepts on this port, so no handshake completes and the first requests fill the pool's queue.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let client = Client::new(&[url], &SHARED.get_manifest().ca_file, "token").unwrap();
    let (id, options) = ("web-1", WriteOptions::with_timeout(Duration::from_millis(100)));
    let result = RUNTIME.block_on(async {
        let backlog = futures_util::future::join_all((0..100).map(|_| client.get_identity()));
        tokio::select! {
            biased;
            _ = backlog => panic!("the backlog ended before the write's timeout"),
            result = async {
                tokio::time::sleep(Duration::from_millis(50)).await;
                client.delete_vm(id, &options).await
            } => result,
        }
    });
    assert!(matches!(&result, Err(ClientError::Unreachable(reason)) if reason.contains("waited")), "{result:?}");
}
