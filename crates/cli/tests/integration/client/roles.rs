//! The table of roles: every documented operation, and every field of a bulk load, needs a row here.

use std::collections::BTreeSet;

use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::{SHARED, TestCluster, User};

/// An operator may send everything. These are the other roles.
const NOBODY: &[&str] = &[];
const TENANT: &[&str] = &["tenant"];
const ORCHESTRATOR: &[&str] = &["orchestrator"];
const BOTH: &[&str] = &["tenant", "orchestrator"];

/// Each path after `/v1`, some of its methods, and the roles that may send those.
const OPERATIONS: &[(&str, &str, &[&str])] = &[
    ("/address-sets", "get", TENANT),
    ("/address-sets/{id}", "get put patch delete", TENANT),
    ("/address-sets/{id}/history", "get", TENANT),
    ("/address-sets/{id}/rollback", "post", TENANT),
    ("/audit", "get", TENANT),
    ("/bulk", "post", ORCHESTRATOR),
    ("/certificates", "get", NOBODY),
    ("/changes", "get", ORCHESTRATOR),
    ("/changes/{revision}", "get", BOTH),
    ("/cluster", "get", ORCHESTRATOR),
    ("/cluster/backup", "get", NOBODY),
    ("/cluster/leader", "put", NOBODY),
    ("/cluster/lease", "put", NOBODY),
    ("/cluster/release-sessions", "post", NOBODY),
    ("/cluster/voters/{id}", "put delete", NOBODY),
    ("/cluster/witness-sets/{id}/fence", "post", NOBODY),
    ("/cluster/witness-slots", "put", NOBODY),
    ("/cluster/witness-slots/{id}/replace", "post", NOBODY),
    ("/cluster/zones/{id}/fence", "post", NOBODY),
    ("/fleet-policies", "get put", NOBODY),
    ("/fleet-policies/confirm", "post", NOBODY),
    ("/fleet-policies/preview", "post", NOBODY),
    ("/hosts", "get", ORCHESTRATOR),
    ("/hosts/{id}", "get", ORCHESTRATOR),
    ("/hosts/{id}", "delete", NOBODY),
    ("/hosts/{id}/cordon", "put delete", ORCHESTRATOR),
    ("/hosts/{id}/fence", "post", NOBODY),
    ("/identity", "get", BOTH),
    ("/policies", "get", TENANT),
    ("/policies/{id}", "get put patch delete", TENANT),
    ("/policies/{id}/history", "get", TENANT),
    ("/policies/{id}/preview", "post", TENANT),
    ("/policies/{id}/rollback", "post", TENANT),
    ("/quotas", "get", NOBODY),
    ("/quotas/{id}", "get", TENANT),
    ("/quotas/{id}", "put patch delete", NOBODY),
    ("/reconciliation", "get post", NOBODY),
    ("/reconciliation/accept", "post", NOBODY),
    ("/revoked-certificates", "get post", NOBODY),
    ("/suspended-tokens", "get delete", NOBODY),
    ("/suspended-tokens/approve", "post", NOBODY),
    ("/tokens", "get post", NOBODY),
    ("/tokens/{id}", "delete", NOBODY),
    ("/tokens/{id}/approve", "post", NOBODY),
    ("/transactions", "post", TENANT),
    ("/vms", "get", BOTH),
    ("/vms/{id}", "get put patch", BOTH),
    ("/vms/{id}", "delete", ORCHESTRATOR),
    ("/vms/{id}/connections", "get", TENANT),
    ("/vms/{id}/drops", "get", TENANT),
    ("/vms/{id}/explain", "get", TENANT),
    ("/vms/{id}/migration", "post", ORCHESTRATOR),
    ("/vms/{id}/migration/abort", "post", ORCHESTRATOR),
    ("/vms/{id}/migration/cutover", "post", ORCHESTRATOR),
    ("/vms/{id}/nics", "patch", BOTH),
    ("/vms/{id}/place", "post", ORCHESTRATOR),
    ("/vms/{id}/ports", "get", BOTH),
    ("/vms/{id}/reach", "get", TENANT),
    ("/vms/{id}/rule-hits", "get", TENANT),
    ("/vms/{id}/unplace", "post", ORCHESTRATOR),
];

fn list_keys(object: &Value) -> BTreeSet<String> {
    object.as_object().unwrap().keys().cloned().collect()
}

#[test]
fn every_operation_follows_the_table_of_roles() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let users = [
        ("tenant", false, json!({"id": "a", "role": "tenant", "tenant": "acme"})),
        ("tenant", true, json!({"id": "b", "role": "read_only", "tenant": "acme"})),
        ("orchestrator", false, json!({"id": "c", "role": "orchestrator"})),
        ("operator", true, json!({"id": "d", "role": "read_only"})),
    ]
    .map(|(role, is_read_only, token)| (role, is_read_only, cluster.create_user(token)));
    let delegate = cluster.create_user(json!({"id": "e", "role": "delegate"}));
    let delegates =
        [("tenant", false, delegate.with_header("epochwall-tenant", "acme")), ("delegate", false, delegate)];
    let users = [&users[..], &delegates].concat();
    let rows = OPERATIONS.iter().flat_map(|&(path, methods, roles)| methods.split(' ').map(move |m| (path, m, roles)));
    let document = cluster.get_operator().get("/openapi.json");
    let documented = document["paths"].as_object().unwrap().iter().flat_map(|(path, item)| {
        list_keys(item).into_iter().filter_map(|method| Some(format!("{method} {}", path.strip_prefix("/v1")?)))
    });
    let listed = rows.clone().map(|(path, method, _)| format!("{method} {path}"));
    assert_eq!(documented.collect::<BTreeSet<_>>(), listed.collect());

    for (path, method, roles) in rows {
        let id = if path.starts_with("/quotas") { "acme" } else { "acme.absent" };
        let target = path.replace("{id}", id).replace("{revision}", "1");
        let request = format!("{} /v1{target}", method.to_uppercase());
        for (role, is_read_only, user) in &users {
            let is_read = method == "get" && path != "/cluster/backup" || path == "/policies/{id}/preview";
            let is_delegated = roles.contains(&"orchestrator") || ["/policies", "/address-sets"].contains(&path);
            let has_role = if *role == "delegate" { is_delegated } else { *role == "operator" || roles.contains(role) };
            let is_permitted = has_role && (is_read || !is_read_only);
            // The body is invalid, so no permitted request changes anything.
            let reply = user.send(&request, json!({"unknown": 0}));
            assert_eq!(reply.status != 403, is_permitted, "{request} as {role}, {is_read_only}: {}", reply.text);
        }
    }
}

#[test]
fn every_field_of_a_bulk_load_follows_the_table_of_roles() {
    SHARED.create_vm("loader", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("loader"));
    let orchestrator = SHARED.create_user(json!({"id": "loader-scheduler", "role": "orchestrator"}));
    let document = operator.get("/openapi.json");
    let list_fields = |schema: &str| list_keys(&document["components"]["schemas"][schema]["properties"]);
    let check_bulk = |bulk: Value, is_for_orchestrator: bool| {
        let send_bulk = |user: &User| user.send("POST /v1/bulk", bulk.clone());
        send_bulk(&tenant).expect(403);
        send_bulk(&orchestrator).expect(if is_for_orchestrator { 200 } else { 403 });
        send_bulk(&operator).expect(200);
    };
    // Each field, a valid value, and whether an orchestrator may send it.
    let fields = [
        ("address_sets", json!([{"id": "loader.set", "addresses": []}]), false),
        ("policies", json!([{"id": "loader.empty", "rules": []}]), false),
        ("expected_address_sets", json!([{"id": "loader.absent", "version": 0}]), false),
        ("expected_policies", json!([{"id": "loader.absent", "version": 0}]), false),
        ("vms", json!([{"id": "loader-new", "tenant": "loader", "policies": []}]), true),
        ("vm_patches", json!([{"id": "loader-vm", "patch": {}}]), true),
        ("expected_vms", json!([{"id": "loader-absent", "version": 0}]), true),
    ];
    assert_eq!(list_fields("BulkLoad"), fields.iter().map(|(name, ..)| name.to_string()).collect());
    fields.into_iter().for_each(|(name, value, is_permitted)| check_bulk(json!({name: value}), is_permitted));

    let vm_fields = [
        ("tenant", json!("loader"), true),
        ("policies", json!(["loader.web"]), true),
        ("operator_policies", json!([]), false),
        ("mac", json!("52:54:00:00:00:01"), true),
        ("addresses", json!(["10.0.0.5"]), true),
        ("source_check", json!(true), true),
        ("additional_macs", json!([]), true),
        ("dhcp_servers", json!([]), true),
        ("serves_dhcp", json!(false), true),
        ("advertises_routers", json!(false), true),
        ("network", json!("bond"), true),
        ("mode", json!("enforce"), false),
        ("log_drops", json!(false), true),
        ("additional_nics", json!([]), true),
    ];
    let names = vm_fields.iter().map(|(name, ..)| name.to_string());
    // The tests of source revisions cover these.
    let names = names.chain(["source_revision".to_owned()]);
    assert_eq!(list_fields("VmPatch"), names.clone().chain(["base_source_revision".to_owned()]).collect());
    assert_eq!(list_fields("BulkVm"), names.chain(["id".to_owned(), "host".to_owned()]).collect());
    for (name, value, is_permitted) in vm_fields {
        let mut vm = json!({"id": "loader-vm", "host": "host-0", "tenant": "loader", "policies": []});
        vm[name] = value.clone();
        check_bulk(json!({"vms": [vm]}), is_permitted);
        check_bulk(json!({"vm_patches": [{"id": "loader-vm", "patch": {name: value}}]}), is_permitted);
        if name != "additional_nics" {
            let reply = orchestrator.send("PATCH /v1/vms/loader-vm/nics", json!({"nic": "a", "patch": {name: value}}));
            let status = if matches!(name, "tenant" | "log_drops") { 400 } else { 200 };
            reply.expect(if is_permitted { status } else { 403 });
            let reply = tenant.send("PATCH /v1/vms/loader-vm/nics", json!({"nic": "a", "patch": {name: value}}));
            reply.expect(if name == "policies" {
                200
            } else if status == 400 {
                400
            } else {
                403
            });
            operator.send("PATCH /v1/vms/loader-vm", json!({"additional_nics": []})).expect(200);
        }
    }
}
