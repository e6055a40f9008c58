//! What is answered about a placement after later ones, or after its host has died.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::*;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(2000));
    cluster.create_vm("acme", "host-0");
    cluster
}

fn build_placement(operator: &User<'_>, host: &str) -> Value {
    json!({"host": host, "expected_epoch": operator.get("/v1/vms/acme-vm")["latest_epoch"]})
}

#[test]
fn confirmed_writes_stay_confirmed_after_the_vm_has_moved_on() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let mut writes = Vec::new();
    let mut send_write = |path: &str, body: Value| {
        let (user, request) = (operator.with_header("idempotency-key", path), format!("POST /v1/vms/acme-vm/{path}"));
        let change = user.send(&request, body.clone()).expect(200);
        writes.push((user, request, body, change.clone()));
        change
    };
    send_write("place", build_placement(&operator, "host-1"));
    let decision = json!({"epoch": send_write("migration", json!({"target": "host-2"}))["epoch"]});
    send_write("migration/cutover", decision.clone());
    operator.send("POST /v1/vms/acme-vm/place", build_placement(&operator, "host-0")).expect(200);
    for (user, request, body, change) in writes {
        assert_eq!(user.send(&request, body).expect(200), change);
        operator.get(&format!("/v1/changes/{}", change["revision"]));
        operator.get(&format!("/v1/changes/{}?wait=false", change["revision"]));
    }
    operator.send("POST /v1/vms/acme-vm/migration/cutover", decision).expect_problem(409, "revoked epoch");
}

#[test]
fn cold_move_to_a_stopped_host_confirms_no_evacuation_and_stays_superseded() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    cluster.stop_node("host-1").unwrap();
    let change =
        operator.send("POST /v1/vms/acme-vm/place?wait=false", build_placement(&operator, "host-1")).expect(202);
    operator.run("host evacuate host-0 --cold --timeout-ms 3000").expect(6, "not open on host-1");
    operator.send("POST /v1/vms/acme-vm/place", build_placement(&operator, "host-2")).expect(200);
    operator.run("host evacuate host-0 --cold").expect(0, "");
    for query in ["", "?wait=false"] {
        let reply = operator.send(&format!("GET /v1/changes/{}{query}", change["revision"]), Value::Null);
        reply.expect_problem(409, "before its host had reported");
    }
}

#[test]
fn host_that_dies_after_its_gate_opened_fails_no_evacuation_of_the_source() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let epoch = &operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"];
    // Without its source, the cutover has no confirmed handoff.
    cluster.stop_node("host-0").unwrap();
    operator.send("POST /v1/vms/acme-vm/migration/cutover", json!({"epoch": epoch})).expect(200);
    operator.run("host evacuate host-0").expect(0, "");
    cluster.stop_node("host-1").unwrap();
    operator.run("host evacuate host-0 --timeout-ms 5000").expect(0, "");
}

#[test]
fn cutover_succeeds_while_the_rules_change_continuously() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    std::thread::scope(|scope| {
        let migrations = scope.spawn(|| {
            for target in ["host-1", "host-2", "host-0"] {
                operator.run(&format!("vm migrate acme-vm --to {target}")).expect(0, "open on");
            }
        });
        for port in (1..u16::MAX).cycle().take_while(|_| !migrations.is_finished()) {
            let _ = operator.send("PUT /v1/policies/acme.web?wait=false", json!({"rules": [create_rule(port)]}));
        }
    });
}

#[test]
fn migration_that_is_aborted_after_a_timeout_has_failed() {
    let cluster = start_cluster();
    cluster.stop_node("host-1").unwrap();
    cluster.get_operator().run("vm migrate acme-vm --to host-1 --timeout-ms 3000").expect(1, "was aborted");
}

#[test]
fn bulk_load_awaits_no_gate_after_an_edit_of_its_vm() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    let vm = json!({"id": "web", "tenant": "acme", "policies": [], "host": "host-0"});
    let change = operator.send("POST /v1/bulk", json!({"vms": [vm]})).expect(200);
    operator.send("PATCH /v1/vms/web", json!({"addresses": ["10.0.0.6"]})).expect(200);
    cluster.stop_node("host-0").unwrap();
    wait_until("host-0 is down", || operator.get("/v1/hosts/host-0")["state"] == "down");
    assert_eq!(operator.get(&format!("/v1/changes/{}?wait=false", change["revision"]))["state"], "enforced");
}

#[test]
fn unplaced_vm_is_fenced_and_refuses_a_late_placement() {
    // The lease outlasts the test, so the change waits for as long as the host is paused.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let read_epoch = || operator.get("/v1/vms/acme-vm")["latest_epoch"].take();
    let unplace = |epoch: &Value, query: &str| {
        operator.send(&format!("POST /v1/vms/acme-vm/unplace{query}"), json!({"expected_epoch": epoch}))
    };
    let staged = operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200);
    unplace(&staged["epoch"], "").expect_problem(409, "cut it over or abort it");
    operator.send("POST /v1/vms/acme-vm/migration/abort", json!({"epoch": staged["epoch"]})).expect(200);
    unplace(&staged["epoch"], "").expect_problem(409, "latest_epoch");
    assert!(cluster.is_forwarded("host-0", "acme-vm", 80));

    let placed_epoch = read_epoch();
    cluster.pause_node("host-0").unwrap();
    // The second request finds the VM without a host, and must wait for the first.
    for _ in 0..2 {
        assert_eq!(unplace(&read_epoch(), "?timeout_ms=500").expect(504)["epoch"], read_epoch());
    }
    cluster.resume_node("host-0").unwrap();
    let change = operator.run("vm unplace acme-vm --json").expect_json();
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
    let vm = operator.get("/v1/vms/acme-vm");
    assert_eq!([&vm["host"], &vm["epoch"], &vm["latest_epoch"]], [&json!(null), &json!(0), &change["epoch"]]);

    let place = |epoch| operator.send("POST /v1/vms/acme-vm/place", json!({"host": "host-1", "expected_epoch": epoch}));
    place(&placed_epoch).expect_problem(409, "latest_epoch");
    let item = json!({"id": "acme-vm", "host": "host-1", "tenant": "acme", "policies": ["acme.web"]});
    operator.send("POST /v1/bulk", json!({"vms": [item]})).expect_problem(409, "latest_epoch");
    place(&change["epoch"]).expect(200);
    assert!(cluster.is_forwarded("host-1", "acme-vm", 80));
}
