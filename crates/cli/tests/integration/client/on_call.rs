//! Enforcement times, the search for an address, and certificates whose keys stay on their nodes.

use std::fs;
use std::time::Duration;

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, TestCluster, create_rule, list_fields, wait_until};

#[test]
fn slow_change_without_a_waiting_client_is_counted_and_its_host_is_logged() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    operator.run("vm migrate acme-vm --to host-1 --prepare").expect(0, "staged");
    let read_metric = |suffix: &str| {
        let name = format!("epochwall_leader_enforcement_seconds_{suffix} ");
        let text = operator.send("GET /metrics", Null).text;
        text.lines().find_map(|line| line.strip_prefix(&name)).expect(&text).parse::<f64>().unwrap()
    };
    operator.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(21)]})).expect(200);
    let [count, fast_count, sum] = ["count", "bucket{le=\"1.024\"}", "sum"].map(read_metric);

    cluster.pause_node("host-1").unwrap();
    let change = operator.send("PATCH /v1/policies/acme.web?wait=false", json!({"add": [create_rule(22)]})).expect(202);
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(read_metric("count"), count);
    cluster.resume_node("host-1").unwrap();
    wait_until("the change is counted", || read_metric("count") == count + 1.0);
    assert_eq!(read_metric("bucket{le=\"1.024\"}"), fast_count);
    assert_eq!(read_metric("bucket{le=\"+Inf\"}"), count + 1.0);
    assert!(read_metric("sum") >= sum + 1.4);
    let log_file = &cluster.get_manifest().find_node("store-0").unwrap().log_file;
    let fields = ["slow change".to_owned(), change["revision"].to_string(), "host-1".to_owned()];
    wait_until("the log names the change and host-1", || {
        fs::read_to_string(log_file).unwrap().lines().any(|line| fields.iter().all(|field| line.contains(field)))
    });
}

#[test]
fn vms_are_listed_by_an_address_of_any_nic() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("locator"));
    let specs = [
        ("locator-a", json!({"tenant": "locator", "policies": [], "addresses": ["10.66.1.5"]})),
        ("locator-b", json!({"tenant": "locator-other", "policies": [], "addresses": ["10.66.1.0/24"]})),
        (
            "locator-c",
            json!({"tenant": "locator", "policies": [], "additional_nics": [{"id": "b", "addresses": ["fd77::5"]}]}),
        ),
    ];
    for (id, spec) in specs {
        operator.send(&format!("PUT /v1/vms/{id}"), spec).expect(200);
    }
    for (user, address, expected) in [
        (&operator, "10.66.1.5", "locator-a locator-b"),
        (&operator, "::ffff:10.66.1.6", "locator-b"),
        (&operator, "fd77::5", "locator-c"),
        (&operator, "10.66.2.5", ""),
        (&tenant, "10.66.1.5", "locator-a"),
    ] {
        let page = user.run(&format!("vm list --json --address {address}")).expect_json();
        let ids = list_fields(&page["items"], "id").into_iter().filter(|id| id.starts_with("locator"));
        assert_eq!(Vec::from_iter(ids).join(" "), expected, "{address}");
    }
    operator.send("GET /v1/vms?address=10.66.1", Null).expect_problem(400, "address");
}

#[test]
fn nodes_with_signed_requests_join_renew_and_are_revoked() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2));
    let (operator, directory) = (cluster.get_operator(), cluster.get_directory());
    let machine = &cluster.get_manifest().find_node("store-0").unwrap().machine;
    // The agent's certificate is renewed by the issuer that the store has requested.
    for (role, id, options) in
        [("store", "store-0", format!("--name {machine}")), ("agent", "host-1", "--validity 30s".into())]
    {
        cluster.kill_node(id).unwrap();
        fs::remove_file(directory.join(format!("certificates/{id}.key"))).unwrap();
        let request = format!("--role {role} --key-file certificates/{id}.key --request-file {id}.csr");
        operator.run(&format!("certificate request {request}")).expect(0, "");
        let directories = "--authority-directory certificates --request-directory . --output-directory signed";
        operator.run(&format!("certificate sign {directories} --role {role} {options} {id}")).expect(0, id);
        assert!(!directory.join(format!("signed/{id}.key")).exists());
        fs::copy(directory.join(format!("signed/{id}.pem")), directory.join(format!("certificates/{id}.pem"))).unwrap();
        cluster.restart_node(id, if role == "store" { RestartDisk::Current } else { RestartDisk::Empty }).unwrap();
        wait_until("the store serves", || operator.run("vm list --json --timeout-ms 1000").stdout.contains("items"));
    }
    let certificate = operator.run("certificate show signed/host-1.pem").expect_json();
    let serial = certificate["serial"].as_str().unwrap();
    wait_until("host-1 has renewed its certificate", || directory.join("data/host-1/host-1.pem.renewed").exists());
    wait_until("host-1 has reported its certificate", || {
        list_fields(&operator.get("/v1/certificates")["items"], "serial").contains(&serial)
    });
    cluster.create_vm("acme", "host-1");
    wait_until("host-1 forwards", || cluster.is_forwarded("host-1", "acme-vm", 80));
    operator.run(&format!("cluster revoke-certificate {serial}")).expect(0, "revoked");
    wait_until("host-1 stops forwarding", || !cluster.is_forwarded("host-1", "acme-vm", 80));
}
