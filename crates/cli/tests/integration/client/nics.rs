//! The lists and networks of a VM's NICs, and observe mode.

use serde_json::{Value, json};

use super::fixture::{SHARED, User, create_rule};

/// Creates the VM `<tenant>-vm`, whose primary NIC allows port 80, and whose NIC `mgmt` allows port 22.
fn create_vm(tenant: &str) -> User<'static> {
    SHARED.create_vm(tenant, "host-0");
    let operator = SHARED.get_operator();
    operator.send(&format!("PUT /v1/policies/{tenant}.ssh"), json!({"rules": [create_rule(22)]})).expect(200);
    operator.run(&format!("vm update {tenant}-vm --source-check false")).expect(0, "enforced");
    let options = format!("--nic mgmt --source-check false --addresses 10.1.0.5 --policies {tenant}.ssh");
    operator.run(&format!("vm update {tenant}-vm {options}")).expect(0, "enforced");
    operator
}

/// Returns which of the ports 22 and 80 the host opens on the primary NIC and on `mgmt`, and checks that `vm explain` agrees.
#[track_caller]
fn list_open_ports(tenant: &str) -> [Vec<u16>; 2] {
    [("", ""), ("/mgmt", "&nic=mgmt")].map(|(suffix, query)| {
        let is_open = |&port: &u16| {
            let packet = format!(
                "direction=ingress&protocol=tcp&source=203.0.113.9&destination=10.0.0.5&destination_port={port}"
            );
            let explanation = SHARED.get_operator().get(&format!("/v1/vms/{tenant}-vm/explain?{packet}{query}"));
            let is_forwarded = SHARED.is_forwarded("host-0", &format!("{tenant}-vm{suffix}"), port);
            assert_eq!(explanation["verdict"] == "forward", is_forwarded, "{explanation}");
            is_forwarded
        };
        [22, 80].into_iter().filter(is_open).collect()
    })
}

#[test]
fn each_nic_follows_its_own_list_and_no_write_leaves_one_open_unnoticed() {
    let operator = create_vm("lists");
    assert_eq!(list_open_ports("lists"), [vec![80], vec![22]]);
    let patch_vm = |body: Value| operator.send("PATCH /v1/vms/lists-vm", body);
    patch_vm(json!({"policies": []})).expect_problem(409, "policies of its own");
    operator.send("PUT /v1/vms/lists-vm", json!({"tenant": "lists", "policies": []})).expect(409);
    operator.send("POST /v1/bulk", json!({"vm_patches": [{"id": "lists-vm", "patch": {"policies": []}}]})).expect(409);
    operator.send("PATCH /v1/vms/lists-vm/nics", json!({"patch": {"policies": []}})).expect(409);
    patch_vm(json!({"additional_nics": [{"id": "mgmt", "policies": []}, {"id": "new"}]})).expect_problem(400, "differ");
    patch_vm(json!({"additional_nics": [{"id": "mgmt"}, {"id": "new"}]})).expect_problem(400, "NIC new");
    operator.run("vm update lists-vm --nic new").expect(4, "NIC new");
    operator.run("vm update lists-vm --nic mgmt --policies lists.absent").expect(4, "does not exist");
    operator.send("DELETE /v1/policies/lists.ssh", Value::Null).expect(409);
    // A client that knows nothing of the lists.
    patch_vm(json!({"additional_nics": [{"id": "mgmt", "source_check": false}]})).expect(200);
    assert_eq!(list_open_ports("lists"), [vec![80], vec![22]]);

    operator.run("vm update lists-vm --policy-lists per-nic --policies lists.ssh").expect(0, "enforced");
    operator.run("vm update lists-vm --nic mgmt --policies lists.web,lists.ssh").expect(0, "enforced");
    assert_eq!(list_open_ports("lists"), [vec![22], vec![22, 80]]);
    operator.run("vm get lists-vm").expect(0, "policies lists.web,lists.ssh");
    operator.send("PUT /v1/policies/lists.ssh", json!({"rules": []})).expect(200);
    assert_eq!(list_open_ports("lists"), [vec![], vec![80]]);
    operator.run("vm update lists-vm --policy-lists shared --policies lists.web").expect(0, "enforced");
    assert_eq!(list_open_ports("lists"), [vec![80], vec![80]]);
    assert_eq!(operator.get("/v1/vms/lists-vm")["additional_nics"][0].get("policies"), None);
}

#[test]
fn tenant_sets_the_list_of_each_nic_and_nothing_else() {
    let (operator, tenant) = (create_vm("lister"), SHARED.create_tenant("lister"));
    operator.send("PUT /v1/policies/lister-base", json!({"rules": [create_rule(80)]})).expect(200);
    tenant.run("vm update lister-vm --nic mgmt --policies lister.web").expect(0, "enforced");
    let nics = json!([{"id": "mgmt", "policies": ["lister.ssh", "lister.web"]}]);
    tenant.send("PATCH /v1/vms/lister-vm", json!({"policies": [], "additional_nics": nics})).expect(200);
    assert_eq!(list_open_ports("lister"), [vec![], vec![22, 80]]);
    assert_eq!(operator.get("/v1/vms/lister-vm")["additional_nics"][0]["addresses"], json!(["10.1.0.5/32"]));

    operator.run("vm update lister-vm --nic mgmt --policies lister-base").expect(0, "enforced");
    let patch_nics = |body: Value| tenant.send("PATCH /v1/vms/lister-vm/nics", body);
    patch_nics(json!({"policy_lists": "per-nic", "patch": {"policies": ["lister-base"]}}))
        .expect_problem(403, "cannot attach");
    patch_nics(json!({"remove": ["mgmt"]})).expect(403);
    patch_nics(json!({"nic": "new"})).expect(403);
    patch_nics(json!({"nic": "new", "patch": {"policies": []}})).expect(422);
    for patch in [
        json!({"network": "bond"}),
        json!({"mode": "observe"}),
        json!({"additional_nics": [{"id": "new", "policies": []}]}),
    ] {
        tenant.send("PATCH /v1/vms/lister-vm", patch).expect(403);
    }
    let stranger = SHARED.create_tenant("other-lister");
    stranger.send("PATCH /v1/vms/lister-vm/nics", json!({"nic": "mgmt", "patch": {"policies": []}})).expect(404);
    assert_eq!(list_open_ports("lister"), [vec![], vec![80]]);
    tenant.run("vm update lister-vm --log-drops true").expect(0, "enforced");
    assert_eq!(tenant.get("/v1/vms/lister-vm")["log_drops"], true);
}

#[test]
fn nics_on_one_network_need_equal_lists_and_keep_it_until_it_is_removed() {
    let operator = create_vm("bond");
    operator.run("vm update bond-vm --network storage").expect(0, "enforced");
    operator.run("vm update bond-vm --nic mgmt --network storage").expect(4, "different policies");
    operator.run("vm update bond-vm --nic mgmt --network storage --policies bond.web").expect(0, "enforced");
    let get_networks = || {
        let vm = operator.get("/v1/vms/bond-vm");
        json!([vm["network"], vm["additional_nics"][0]["network"]])
    };
    let spec = json!({"tenant": "bond", "policies": ["bond.web"], "additional_nics": [{"id": "mgmt"}]});
    operator.send("PUT /v1/vms/bond-vm", spec).expect(200);
    assert_eq!(get_networks(), json!(["storage", "storage"]));
    operator.run("vm update bond-vm --nic mgmt --network").expect(0, "enforced");
    assert_eq!(get_networks(), json!(["storage", null]));
    operator.send("PATCH /v1/vms/bond-vm", json!({"network": null})).expect(200);
    assert_eq!(get_networks(), json!([null, null]));
}

#[test]
fn observe_mode_lifts_only_the_tenant_tier_and_every_write_says_so() {
    let (operator, tenant) = (create_vm("watched"), SHARED.create_tenant("watched"));
    operator.run("vm update watched-vm --mode observe").expect(0, "1 VM is in observe mode");
    assert_eq!(list_open_ports("watched"), [vec![22, 80], vec![22, 80]]);
    let explain = |port| {
        let packet = format!("--source 203.0.113.8 --destination 10.0.0.5 --destination-port {port} --json");
        tenant.run(&format!("vm explain watched-vm {packet}")).expect_json()["would_drop"].clone()
    };
    assert_eq!([explain(22), explain(80)], [true, false]);
    assert_eq!(tenant.get("/v1/vms/watched-vm")["mode"], "observe");
    let put_policy = |id: &str| tenant.send(&format!("PUT /v1/policies/{id}"), json!({"rules": []})).expect(200);
    assert_eq!(put_policy("watched.ssh")["observed_vm_count"], 1);
    assert_eq!(put_policy("watched.unused").get("observed_vm_count"), None);

    let denial = json!({"id": "all", "priority": 1, "direction": "ingress", "action": "deny"});
    operator.send("PUT /v1/policies/watched-quarantine", json!({"rules": [denial]})).expect(200);
    operator.run("vm update watched-vm --operator-policies watched-quarantine").expect(0, "enforced");
    assert_eq!(list_open_ports("watched"), [vec![0; 0], vec![]]);
    operator.run("vm update watched-vm --operator-policies").expect(0, "observe mode");
    let nics = json!([{"id": "mgmt", "source_check": false}]);
    let mut spec =
        json!({"tenant": "watched", "policies": ["watched.web"], "source_check": false, "additional_nics": nics});
    assert_eq!(operator.send("PUT /v1/vms/watched-vm", spec.clone()).expect(200)["observed_vm_count"], 1);
    spec["tenant"] = json!("watched-next");
    assert_eq!(operator.send("PUT /v1/vms/watched-vm", spec).expect(200).get("observed_vm_count"), None);
    assert_eq!(list_open_ports("watched"), [vec![80], vec![]]);
}

#[test]
fn nic_that_replaces_the_only_one_with_a_list_does_not_inherit_the_primary_list() {
    let operator = create_vm("swap");
    let spec = json!({"tenant": "swap", "policies": ["swap.web"], "additional_nics": [{"id": "other"}]});
    for (request, body) in [
        ("PATCH /v1/vms/swap-vm/nics", json!({"remove": ["mgmt"], "nic": "other"})),
        ("PATCH /v1/vms/swap-vm", json!({"additional_nics": [{"id": "other"}]})),
        ("PUT /v1/vms/swap-vm", spec),
    ] {
        operator.send(request, body).expect_problem(400, "NIC other would have none");
    }
    assert_eq!(list_open_ports("swap"), [vec![80], vec![22]]);
    let replacement = json!({"remove": ["mgmt"], "nic": "other", "patch": {"policies": []}});
    operator.send("PATCH /v1/vms/swap-vm/nics", replacement).expect(200);
    let replacement =
        json!({"remove": ["other"], "nic": "mgmt", "policy_lists": "shared", "patch": {"source_check": false}});
    operator.send("PATCH /v1/vms/swap-vm/nics", replacement).expect(200);
    assert_eq!(list_open_ports("swap"), [vec![80], vec![80]]);
}
