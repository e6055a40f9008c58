//! Writes that another system orders by its own revisions.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::{Value, json};

use super::fixture::{Reply, SHARED, TestCluster, approve_tokens, create_rule, list_fields};
use super::restore_review::restore_backup;
use crate::history::wait_for_restore;

#[track_caller]
fn expect_conflict(reply: &Reply, code: &str) -> Value {
    let problem = reply.expect(409);
    assert_eq!(problem["type"], format!("urn:epochwall:problem:{code}"), "{problem}");
    problem
}

fn add_revision(body: &Value, source_revision: u64) -> Value {
    let mut body = body.clone();
    body["source_revision"] = json!(source_revision);
    body
}

fn build_rules(ports: impl IntoIterator<Item = u16>) -> Value {
    json!({"rules": Vec::from_iter(ports.into_iter().map(create_rule))})
}

#[test]
fn every_kind_of_resource_refuses_late_and_unnumbered_writes() {
    let operator = SHARED.get_operator();
    let large_set =
        |count: u32| json!({"addresses": Vec::from_iter((0..count).map(std::net::Ipv4Addr::from_bits).skip(1))});
    let spec = |address: &str| json!({"tenant": "order", "policies": [], "addresses": [address]});
    let (rule_patch, address_patch) = (json!({"add": [create_rule(22)]}), json!({"add": ["192.0.2.9"]}));
    // The large contents are uploads.
    for (path, first, second, patch) in [
        ("policies/order.small", build_rules([80]), build_rules([81]), &rule_patch),
        ("policies/order.large", build_rules(100..1300), build_rules(100..1301), &rule_patch),
        ("address-sets/order.small", large_set(2), large_set(3), &address_patch),
        ("address-sets/order.large", large_set(5000), large_set(5001), &address_patch),
        ("vms/order-vm", spec("10.0.0.1"), spec("10.0.0.2"), &json!({"log_drops": true})),
    ] {
        let send = |method: &str, body: Value| operator.send(&format!("{method} /v1/{path}"), body);
        let delete = |query: &str| operator.send(&format!("DELETE /v1/{path}{query}"), Null);
        let read = || operator.get(&format!("/v1/{path}"));
        send("PUT", first.clone()).expect(200);
        assert_eq!(read().get("source_revision"), None);
        expect_conflict(&send("PATCH", add_revision(patch, 1)), "source-base-mismatch");
        // A write that changes no content still supersedes the earlier ones.
        let version = read()["version"].take();
        send("PUT", add_revision(&first, 5)).expect(200);
        assert_eq!([&read()["version"], &read()["source_revision"]], [&version, &json!(5)]);
        let problem = expect_conflict(&send("PUT", add_revision(&second, 4)), "stale-source-revision");
        assert_eq!([&problem["source_revision"], &problem["is_final"]], [&json!(5), &json!(true)]);
        expect_conflict(&send("PUT", add_revision(&second, 5)), "source-revision-conflict");
        send("PUT", add_revision(&first, 5)).expect(200);
        for reply in [send("PUT", second.clone()), send("PUT", first.clone()), send("PATCH", patch.clone()), delete("")]
        {
            expect_conflict(&reply, "source-revision-required");
        }
        expect_conflict(&send("PATCH", add_revision(patch, 7)), "source-base-mismatch");
        assert_eq!(read()["version"], version);

        send("PUT", add_revision(&second, 6)).expect(200);
        let mut later_patch = add_revision(patch, 9);
        later_patch["base_source_revision"] = json!(6);
        send("PATCH", later_patch.clone()).expect(200);
        expect_conflict(&send("PATCH", later_patch), "stale-source-revision");
        let (collection, id) = path.split_once('/').unwrap();
        let items = operator.get(&format!("/v1/{collection}?tenant=order"))["items"].take();
        assert!(items.as_array().unwrap().iter().any(|item| item["id"] == id && item["source_revision"] == 9));

        expect_conflict(&delete("?source_revision=8"), "stale-source-revision");
        delete("?source_revision=9").expect(200);
        expect_conflict(&send("PUT", add_revision(&first, 9)), "stale-source-revision");
        expect_conflict(&send("PUT", first.clone()), "source-revision-required");
        delete("").expect(404);
        delete("?source_revision=11").expect(200);
        expect_conflict(&send("PUT", add_revision(&first, 10)), "stale-source-revision");
        send("PUT", add_revision(&first, 12)).expect(200);
    }
}

#[test]
fn transaction_and_bulk_load_with_one_late_item_change_nothing() {
    let (operator, tenant) =
        (SHARED.get_operator(), SHARED.create_user(json!({"id": "whole-delegate", "role": "delegate"})));
    let tenant = tenant.with_header("epochwall-tenant", "whole");
    let load = |[set, policy, vm]: [u64; 3]| {
        let bulk = json!({"address_sets": [{"id": "whole.set", "addresses": [], "source_revision": set}],
            "policies": [{"id": "whole.web", "rules": [], "source_revision": policy}],
            "vms": [{"id": "whole-vm", "tenant": "whole", "policies": [], "source_revision": vm}]});
        operator.send("POST /v1/bulk", bulk)
    };
    let read_revisions = || {
        let paths = ["address-sets/whole.set", "policies/whole.web", "vms/whole-vm"];
        paths.map(|path| operator.get(&format!("/v1/{path}"))["source_revision"].as_u64().unwrap())
    };
    load([2, 3, 4]).expect(200);
    for revisions in [[1, 9, 9], [9, 2, 9], [9, 9, 3]] {
        expect_conflict(&load(revisions), "stale-source-revision");
    }
    let patch_vm =
        |patch: Value| operator.send("POST /v1/bulk", json!({"vm_patches": [{"id": "whole-vm", "patch": patch}]}));
    expect_conflict(&patch_vm(json!({"source_check": false})), "source-revision-required");
    patch_vm(json!({"source_check": false, "source_revision": 5})).expect(200);
    assert_eq!(read_revisions(), [2, 3, 5]);

    let transact = |[set, policy]: [u64; 2]| {
        let writes = json!([
            {"method": "PUT", "path": "/v1/address-sets/whole.set", "body": {"addresses": [], "source_revision": set}},
            {"method": "PATCH", "path": "/v1/policies/whole.web", "body": {"add": [create_rule(22)], "source_revision": policy}},
            {"method": "DELETE", "path": "/v1/policies/whole.absent", "body": {"source_revision": 7}}]);
        tenant.send("POST /v1/transactions", json!({"writes": writes}))
    };
    expect_conflict(&transact([1, 4]), "stale-source-revision");
    expect_conflict(&transact([3, 5]), "source-base-mismatch");
    assert_eq!(read_revisions(), [2, 3, 5]);
    transact([3, 4]).expect(200);
    assert_eq!(read_revisions(), [3, 4, 5]);
    let creation = tenant.send("PUT /v1/policies/whole.absent", add_revision(&build_rules([]), 7));
    expect_conflict(&creation, "stale-source-revision");

    let own_token = SHARED.create_tenant("whole");
    let put_policies = |items: [(&str, u64); 2]| {
        let build_write = |(id, value)| json!({"method": "PUT", "path": format!("/v1/policies/whole.{id}"), "body": add_revision(&build_rules([]), value)});
        own_token.send("POST /v1/transactions", json!({"writes": items.map(build_write)}))
    };
    put_policies([("a", 2), ("b", 2)]).expect(200);
    expect_conflict(&put_policies([("a", 3), ("b", 1)]), "stale-source-revision");
    put_policies([("a", 3), ("web", 9)]).expect_problem(403, "another system owns it");
    assert_eq!(operator.get("/v1/policies/whole.a")["source_revision"], 2);
}

#[test]
fn only_the_operator_fields_of_a_numbered_vm_need_no_revision() {
    SHARED.create_vm("owned", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("owned"));
    let spec = json!({"tenant": "owned", "policies": ["owned.web"], "source_revision": 1});
    tenant.send("PUT /v1/vms/owned-vm", spec.clone()).expect_problem(403, "source_revision");
    operator.send("PUT /v1/vms/owned-vm", spec.clone()).expect(200);
    expect_conflict(&tenant.send("PATCH /v1/vms/owned-vm", json!({"policies": []})), "source-revision-required");
    SHARED.create_tenant("owned-other").send("PATCH /v1/vms/owned-vm", json!({"policies": []})).expect(404);
    expect_conflict(&operator.send("PATCH /v1/vms/owned-vm/nics", json!({"nic": "a"})), "source-revision-required");

    operator.send("PUT /v1/policies/owned-guard", build_rules([])).expect(200);
    operator.run("vm update owned-vm --operator-policies owned-guard --mode enforce").expect(0, "enforced");
    operator.send("PUT /v1/vms/owned-vm", spec).expect(200);
    operator.run("vm update owned-vm --nic a --source-revision 2").expect(0, "enforced");
    assert_eq!(operator.get("/v1/vms/owned-vm")["source_revision"], 2);
    operator.run("vm delete owned-vm").expect(4, "another system owns it");
    operator.run("vm delete owned-vm --source-revision 2").expect(0, "deleted");

    let rules = build_rules([80, 443]).to_string();
    tenant.run_with_input("policy apply owned.web - --source-revision 40", &rules).expect(0, "enforced");
    tenant.run("policy patch owned.web --remove port-80 --source-revision 41").expect(0, "enforced");
    tenant.run("policy get owned.web").expect(0, "source revision 41");
    tenant.run("policy rollback owned.web").expect(4, "another system owns it");
    for body in
        [json!({"base_source_revision": 41}), json!({"source_revision": 0}), json!({"source_revision": 1u64 << 53})]
    {
        tenant.send("PATCH /v1/policies/owned.web", body).expect_problem(400, "source_revision");
    }
}

#[test]
fn no_answer_claims_a_revocation_before_it_is_enforced() {
    // The lease outlasts the test, so each change waits for as long as the host is paused.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let put_rules = |ports: &[u16], source_revision, query: &str| {
        let body = add_revision(&build_rules(ports.iter().copied()), source_revision);
        operator.send(&format!("PUT /v1/policies/acme.web?{query}"), body)
    };
    cluster.pause_node("host-0").unwrap();
    put_rules(&[], 2, "wait=false").expect(202);
    for source_revision in [2, 3] {
        assert_eq!(put_rules(&[], source_revision, "timeout_ms=500").expect(504)["state"], "committed");
        expect_conflict(&put_rules(&[80], 1, "timeout_ms=500&wait=false"), "change-pending");
    }
    cluster.resume_node("host-0").unwrap();
    expect_conflict(&put_rules(&[80], 1, ""), "stale-source-revision");
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
}

#[test]
fn write_from_before_a_restore_does_not_reinstate_a_revoked_rule() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    let old_history = operator.get("/v1/identity")["history"].as_str().unwrap().to_owned();
    let request = |history: &str| format!("PUT /v1/policies/acme.web?if_history={history}");
    operator.send(&request(&old_history), add_revision(&build_rules([]), 3)).expect(200);
    operator.run("cluster backup backup").expect(0, "wrote");
    operator.send(&request(&old_history), add_revision(&build_rules([]), 6)).expect(200);

    let operator = restore_backup(&cluster, &["--resume-with-old-rules".as_ref()]);
    approve_tokens(&cluster);
    wait_for_restore(&cluster);
    let late_body = add_revision(&build_rules([80]), 5);
    expect_conflict(&operator.send(&request(&old_history), late_body.clone()), "history-mismatch");
    expect_conflict(&operator.send("PUT /v1/policies/acme.web", late_body), "history-mismatch");
    let policy = operator.get("/v1/policies/acme.web");
    assert_eq!((list_fields(&policy["rules"], "id"), &policy["source_revision"]), (Vec::new(), &json!(3)));
    let history = operator.get("/v1/identity")["history"].as_str().unwrap().to_owned();
    operator.send(&(request(&history) + "&wait=false"), add_revision(&build_rules([]), 6)).expect(202);
    let write = json!({"method": "PUT", "path": "/v1/policies/acme.web", "body": add_revision(&build_rules([]), 7)});
    let apply_file = |flags: &str| {
        operator
            .run_with_input(&format!("transaction apply - --no-wait {flags}"), &json!({"writes": [write]}).to_string())
    };
    apply_file("").expect(4, "if_history is missing");
    apply_file(&format!("--if-history {old_history}")).expect(4, "names another history");
    apply_file(&format!("--if-history {history}")).expect(0, "1 write");
}
