//! Requests and responses that lack the fields which release 0.2 added.

use epochwall_client::types::{Cluster, Host, Vm};
use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::TestCluster;

const LATER_VM_FIELDS: [&str; 5] =
    ["additional_macs", "dhcp_servers", "serves_dhcp", "advertises_routers", "additional_nics"];

fn remove_fields(value: &mut Value, names: &[&str]) {
    names.iter().for_each(|name| drop(value.as_object_mut().unwrap().remove(*name).unwrap()));
}

#[test]
fn conditional_put_without_the_later_fields_erases_none() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    let spec = json!({"tenant": "acme", "policies": [], "addresses": ["10.0.0.5"]});
    let put_vm = |spec: &Value| {
        let version = format!("\"{}\"", operator.get("/v1/vms/web")["version"]);
        operator.with_header("if-match", &version).send("PUT /v1/vms/web", spec.clone())
    };
    operator.send("PUT /v1/vms/web", json!({"tenant": "acme", "policies": []})).expect(200);
    put_vm(&spec).expect(200);
    for patch in [json!({"dhcp_servers": ["10.9.9.9"]}), json!({"additional_nics": [{"id": "storage"}]})] {
        operator.send("PATCH /v1/vms/web", patch).expect(200);
        let expected = operator.get("/v1/vms/web");
        put_vm(&spec).expect_problem(400, "upgrade the client");
        assert_eq!(operator.get("/v1/vms/web"), expected);
        put_vm(&json!({"tenant": "acme", "policies": [], "dhcp_servers": []})).expect(200);
    }
}

#[test]
fn responses_without_the_later_fields_decode() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    operator.send("PUT /v1/vms/web", json!({"tenant": "acme", "policies": []})).expect(200);
    let [mut vm, mut host, mut status] =
        ["/v1/vms/web", "/v1/hosts/host-0", "/v1/cluster"].map(|path| operator.get(path));
    remove_fields(&mut vm, &LATER_VM_FIELDS);
    remove_fields(&mut host, &["is_on_probation"]);
    remove_fields(&mut status["lease"], &["witness_sets", "probation_hosts"]);
    assert_eq!(serde_json::from_value::<Vm>(vm).unwrap().tenant.as_str(), "acme");
    assert!(!serde_json::from_value::<Host>(host).unwrap().is_on_probation);
    assert_eq!(serde_json::from_value::<Cluster>(status).unwrap().host_count, 1);
}
