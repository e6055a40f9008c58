//! Zones on real processes.

use std::process::Command;
use std::time::{Duration, Instant};

use epochwall_harness::cluster::{ClusterConfig, Partition, RestartDisk};
use epochwall_harness::workload::PartitionDirection;
use serde_json::{Value, json};

use crate::client::fixture::{BINARY, TestCluster, User, create_rule, list_fields, run_command, wait_until};

const LEASE: Duration = Duration::from_secs(2);

/// `host-N`, `store-N` and the VM of tenant `tN` are in `zone-N`.
fn start_with_zone_witnesses() -> TestCluster {
    let mut config = ClusterConfig::new(3, 3, 3).with_lease_ms(2000).with_proxies().with_zones(Some(3)).unwrap();
    (config.options.has_zone_witnesses, config.options.max_lease_ms) = (true, Some(2000));
    let cluster = TestCluster::start(&config);
    (0..3).for_each(|index| cluster.create_vm(&format!("t{index}"), &format!("host-{index}")));
    cluster
}

/// Cuts off `zone-0`, and returns once the store records that.
fn isolate_zone(cluster: &TestCluster, operator: &User) -> Partition {
    let nodes = cluster.get_manifest().nodes.iter().filter(|node| node.zone.as_deref() == Some("zone-0"));
    let partition =
        cluster.partition_nodes(&Vec::from_iter(nodes.map(|node| node.id.as_str())), PartitionDirection::Both);
    wait_until("the zone is isolated", || {
        let reply = operator.send("GET /v1/cluster", Value::Null);
        reply.status == 200 && reply.expect(200)["zones"][0]["state"] == "isolated"
    });
    partition.unwrap()
}

/// Returns the revision. The request's timeout is far longer than the test, so only a prompt answer passes.
#[track_caller]
fn expect_blocked(operator: &User, request: &str, body: Value) -> u64 {
    let start = Instant::now();
    let problem = operator.send(&format!("{request}?timeout_ms=120000"), body).expect(504);
    assert!(start.elapsed() < Duration::from_secs(60), "the answer has waited for its timeout: {problem}");
    assert_eq!([&problem["state"], &problem["blocked_zones"]], [&json!("committed"), &json!(["zone-0"])], "{problem}");
    problem["revision"].as_u64().unwrap()
}

fn wait_until_enforced(operator: &User, revision: u64) {
    wait_until("the change is enforced", || {
        operator.send(&format!("GET /v1/changes/{revision}"), Value::Null).status == 200
    });
}

#[test]
fn hosts_are_listed_by_zone_and_version() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 4).with_zones(Some(3)).unwrap());
    let (operator, version) = (cluster.get_operator(), env!("CARGO_PKG_VERSION"));
    let host = operator.get("/v1/hosts/host-1");
    assert_eq!([&host["zone"], &host["version"]], ["zone-1", version]);
    let hosts = operator.run(&format!("host list --zone zone-0 --version {version} --json")).expect_json();
    assert_eq!(list_fields(&hosts["items"], "id"), ["host-0", "host-3"]);
    for query in ["zone=zone-3", "version=0.3.0"] {
        assert_eq!(list_fields(&operator.get(&format!("/v1/hosts?{query}"))["items"], "id"), [""; 0], "{query}");
    }
    operator.run("host list").expect(0, "zone-2");
}

#[test]
fn zone_forwards_during_ten_leases_of_isolation_and_blocks_only_its_own_changes() {
    let cluster = start_with_zone_witnesses();
    let operator = cluster.get_operator().with_store("store-1");
    let partition = isolate_zone(&cluster, &operator);
    let revision = expect_blocked(&operator, "PUT /v1/policies/t0.web", json!({"rules": [create_rule(81)]}));
    // This refusal would say that the rule is gone.
    let removal = operator.send("PATCH /v1/policies/t0.web", json!({"remove": ["port-80"]})).expect(409);
    assert!(removal["type"].as_str().unwrap().ends_with("change-pending"), "{removal}");
    let epoch = &operator.get("/v1/vms/t1-vm")["epoch"];
    operator
        .run(&format!("vm place t1-vm --host host-0 --expected-epoch {epoch}"))
        .expect(4, "zone-0, which is isolated");
    operator.run("zone list").expect(0, "isolated");
    assert_eq!(operator.get("/v1/hosts/host-0")["state"], "unknown");
    let (start, mut port) = (Instant::now(), 100);
    while start.elapsed() < 10 * LEASE {
        port += 1;
        operator.send("PUT /v1/policies/t1.web", json!({"rules": [create_rule(port)]})).expect(200);
        assert!(cluster.is_forwarded("host-1", "t1-vm", port) && cluster.is_forwarded("host-0", "t0-vm", 80));
        assert_eq!(expect_blocked(&operator, &format!("GET /v1/changes/{revision}"), Value::Null), revision);
        std::thread::sleep(LEASE / 10);
    }
    let listed = operator.get("/v1/changes")["items"].take();
    assert!(listed.as_array().unwrap().iter().any(|change| change["revision"] == revision), "{listed}");
    assert_ne!(operator.get("/v1/cluster")["waiting_change_count"], 0);
    drop(partition);
    wait_until_enforced(&operator, revision);
    assert_eq!([80, 81].map(|port| cluster.is_forwarded("host-0", "t0-vm", port)), [false, true]);
    for host in operator.get("/v1/hosts")["items"].as_array().unwrap() {
        assert_eq!(host["dropped_vm_seconds"], 0.0, "{host}");
    }
}

#[test]
fn vm_of_an_isolated_zone_opens_elsewhere_only_after_the_zone_is_fenced() {
    let cluster = start_with_zone_witnesses();
    let operator = cluster.get_operator().with_store("store-1");
    operator.run("zone fence zone-0 --confirm-stopped").expect(4, "3 of the 3 witnesses of zone zone-0 are running");
    operator.run("cluster set-witnesses --none --confirm-images-destroyed").expect(4, "fixed at `store init`");
    let partition = isolate_zone(&cluster, &operator);
    let placement = json!({"host": "host-1", "expected_epoch": operator.get("/v1/vms/t0-vm")["epoch"]});
    let revision = expect_blocked(&operator, "POST /v1/vms/t0-vm/place", placement);
    let list_forwarders = || ["host-0", "host-1"].map(|host| cluster.is_forwarded(host, "t0-vm", 80));
    std::thread::sleep(2 * LEASE);
    assert_eq!(list_forwarders(), [true, false]);
    let witnesses = ["witness-0", "witness-3"];
    witnesses.iter().for_each(|id| cluster.kill_node(id).unwrap());
    operator.run("zone fence zone-0 --confirm-stopped").expect(0, "zone zone-0: fenced");
    operator.run("audit list --resource cluster/zones").expect(0, "/fence");
    wait_until_enforced(&operator, revision);
    assert_eq!(list_forwarders(), [false, true]);
    witnesses.iter().for_each(|id| cluster.restart_node(id, RestartDisk::Current).unwrap());
    drop(partition);
    cluster.wait_until_ready().unwrap();
    assert_eq!(list_forwarders(), [false, true]);
}

#[test]
fn history_check_passes_when_zones_fail() {
    let arguments =
        "check --hosts 6 --relays 3 --zones 3 --lease-ms 2000 --max-lease-ms 2000 --duration 8 --faults 2 --seed 1";
    for options in [
        "--fault-kinds kill:leader-zone,partition:follower-zone",
        "--zone-witnesses --fault-kinds partition:leader-zone,fence:follower-zone",
    ] {
        let report = run_command(Command::new(BINARY), &format!("{arguments} --json {options}"), "").expect_json();
        assert_eq!(report["counts"]["faults"], 2, "{report}");
    }
}
