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
