//! Scopes, dry runs and reverts of the fleet policies, through the API, the commands and the probe port.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::{TestCluster, wait_until};

const TENANTS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// Each tenant has one VM, whose port 80 the policy `canary` would close.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1));
    TENANTS.iter().for_each(|tenant| cluster.create_vm(tenant, "host-0"));
    let rule = json!({"id": "all", "priority": 1, "direction": "ingress", "action": "deny"});
    cluster.get_operator().send("PUT /v1/policies/canary", json!({"rules": [rule]})).expect(200);
    cluster
}

fn list_blocked_tenants(cluster: &TestCluster) -> Vec<&'static str> {
    TENANTS.into_iter().filter(|tenant| !cluster.is_forwarded("host-0", &format!("{tenant}-vm"), 80)).collect()
}

#[test]
fn scope_limits_a_fleet_policy_to_the_vms_that_the_dry_run_counts() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    operator.run("fleet-policies set canary --dry-run").expect(0, "affects 6 of 6 VMs");
    let command = "fleet-policies set canary --scope canary=tenants:b,c";
    operator.run(&format!("{command} --dry-run")).expect(0, "canary: 2 VMs (2 added, 0 removed)");
    assert_eq!(list_blocked_tenants(&cluster), [""; 0]);
    operator.run(command).expect(0, "enforced");
    assert_eq!(list_blocked_tenants(&cluster), ["b", "c"]);
    let explain =
        |vm| format!("vm explain {vm} --source 192.0.2.1 --destination 10.0.0.5 --destination-port 80 --json");
    assert_eq!(
        ["a-vm", "b-vm"].map(|vm| operator.run(&explain(vm)).expect_json()["tier"].clone()),
        ["tenant", "fleet"]
    );

    // A client that knows no scopes must not widen one.
    operator.send("PUT /v1/fleet-policies", json!({"policies": ["canary", "a.web"]})).expect(200);
    assert_eq!(operator.get("/v1/fleet-policies")["scopes"], json!({"canary": {"tenants": ["b", "c"]}}));
    operator.send("PATCH /v1/vms/d-vm", json!({"tenant": "b", "policies": ["d.web"]})).expect(200);
    assert_eq!(list_blocked_tenants(&cluster), ["b", "c", "d"]);

    let mut previous_tenants = Vec::new();
    for percent in [json!(0), json!(33.33), json!(70), json!(100)] {
        let list = json!({"policies": ["canary"], "scopes": {"canary": {"percent": percent}}});
        let counts = operator.send("POST /v1/fleet-policies/preview", list.clone()).expect(200)["policies"][0].clone();
        operator.send("PUT /v1/fleet-policies", list.clone()).expect(200);
        assert_eq!(operator.get("/v1/fleet-policies")["scopes"], list["scopes"]);
        let tenants = list_blocked_tenants(&cluster);
        let policies = operator.get("/v1/policies?after=c.web&limit=1");
        let vm_counts = [&counts, &operator.get("/v1/policies/canary"), &policies["items"][0]];
        assert_eq!(vm_counts.map(|item| item["vm_count"].clone()), [tenants.len(); 3]);
        assert!(previous_tenants.iter().all(|tenant| tenants.contains(tenant)));
        previous_tenants = tenants;
    }
    assert_eq!(previous_tenants, TENANTS);
    operator.run("fleet-policies set canary --scope canary=all").expect(0, "enforced");
    assert_eq!(operator.get("/v1/fleet-policies")["scopes"], Value::Null);
}

#[test]
fn unconfirmed_list_is_reverted_and_never_reported_as_enforced_again() {
    let cluster = start_cluster();
    let operator = cluster.get_operator();
    let (repeater, list) = (operator.with_header("idempotency-key", "first"), json!({"policies": ["canary"]}));
    let request = "PUT /v1/fleet-policies?revert_after_ms=1000&wait=false";
    let reply = repeater.send(request, list.clone());
    // On a busy machine, the revert can precede the answer.
    let revision = reply.expect(if reply.status == 409 { 409 } else { 202 })["revision"].clone();
    wait_until("the revert", || {
        list_blocked_tenants(&cluster).is_empty() && operator.get("/v1/fleet-policies")["policies"] == json!([])
    });
    repeater.send(request, list.clone()).expect_problem(409, "have been reverted");
    repeater.send("PUT /v1/fleet-policies", list).expect_problem(422, "different request");
    operator.send(&format!("GET /v1/changes/{revision}"), Value::Null).expect_problem(409, "have been reverted");
    operator.send("POST /v1/fleet-policies/confirm", json!({"revision": revision})).expect_problem(409, "reverted");
    operator.run("audit list --resource fleet-policies").expect(0, "REVERT");

    operator.run("fleet-policies set canary --revert-after 1h").expect(0, "fleet-policies confirm");
    operator.run("fleet-policies get").expect(0, "1h after the commit");
    let version = operator.get("/v1/fleet-policies")["version"].clone();
    operator.run(&format!("fleet-policies confirm {version}")).expect(0, "confirmed");
    assert_eq!(operator.get("/v1/fleet-policies"), json!({"policies": ["canary"], "version": version}));
    assert_eq!(list_blocked_tenants(&cluster), TENANTS);
}

#[test]
fn confirmation_is_refused_only_once_no_host_applies_its_list() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1).with_lease_ms(30_000));
    cluster.create_vm("a", "host-0");
    let operator = cluster.get_operator();
    let revision =
        operator.send("PUT /v1/fleet-policies", json!({"policies": ["a.web"]})).expect(200)["revision"].take();
    cluster.pause_node("host-0").unwrap();
    operator.send("PUT /v1/fleet-policies?wait=false", json!({"policies": []})).expect(202);
    let confirm =
        |query| operator.send(&format!("POST /v1/fleet-policies/confirm?{query}"), json!({"revision": revision}));
    confirm("timeout_ms=500&wait=false").expect(504);
    cluster.resume_node("host-0").unwrap();
    confirm("wait=false").expect_problem(409, "written since");
}

#[test]
fn bad_scopes_and_timeouts_change_nothing() {
    let cluster = start_cluster();
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("a"));
    for (scopes, status, detail) in [
        (json!({"canary": {"percent": 100.5}}), 400, "0 to 100"),
        (json!({"canary": {"percent": 0.001}}), 400, "steps of 0.01"),
        (json!({"canary": {"percent": 5, "tenants": ["a"]}}), 400, "scopes"),
        (json!({"canary": {"hosts": []}}), 400, "tenants"),
        (json!({"canary": {"tenants": ["a.b"]}}), 400, "may not contain"),
        (Value::Null, 400, "an object"),
        (json!({"canry": {"percent": 5}}), 422, "canry has a scope"),
    ] {
        let list = json!({"policies": ["canary"], "scopes": scopes});
        operator.send("PUT /v1/fleet-policies", list.clone()).expect_problem(status, detail);
        operator.send("POST /v1/fleet-policies/preview", list).expect_problem(status, detail);
    }
    let list = json!({"policies": ["canary"]});
    operator.send("PUT /v1/fleet-policies?revert_after_ms=10", list.clone()).expect_problem(400, "1000 to");
    operator.run("fleet-policies set canary --scope canary=5").expect(2, "POLICY=5%");
    tenant.send("POST /v1/fleet-policies/preview", list).expect(403);
    tenant.send("POST /v1/fleet-policies/confirm", json!({"revision": 0})).expect(403);
    assert_eq!(operator.get("/v1/fleet-policies"), json!({"policies": [], "version": 0}));
}
