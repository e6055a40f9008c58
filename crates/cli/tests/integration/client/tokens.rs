//! The orchestrator's writes, read-only tokens, and expiry.

use serde_json::Value::Null;
use serde_json::json;

use super::access::list_requests;
use super::fixture::{SHARED, User, assert_contains, create_rule, wait_until};

fn create_user(arguments: &str) -> User<'static> {
    let mut user = SHARED.get_operator();
    user.token = user.run(&format!("token create {arguments}")).expect(0, "ew_").stdout.trim().to_owned();
    user
}

#[test]
fn orchestrator_runs_a_vm_from_creation_to_deletion_but_changes_no_rule_or_restriction() {
    let (operator, orchestrator) = (SHARED.get_operator(), create_user("nova --role orchestrator"));
    operator.send("PUT /v1/policies/nova.web", json!({"rules": [create_rule(80)]})).expect(200);
    operator.send("PUT /v1/policies/nova-restriction", json!({"rules": []})).expect(200);
    orchestrator.run("vm create nova-vm --tenant nova --policies nova.web --host host-0").expect(0, "host-0");
    assert!(SHARED.is_forwarded("host-0", "nova-vm", 80));
    let epoch = &orchestrator.get("/v1/vms/nova-vm")["latest_epoch"];
    orchestrator.send("POST /v1/vms/nova-vm/place", json!({"host": "host-1", "expected_epoch": epoch})).expect(200);
    assert!(SHARED.is_forwarded("host-1", "nova-vm", 80));

    operator.run("vm update nova-vm --operator-policies nova-restriction").expect(0, "enforced");
    orchestrator.run("vm update nova-vm --addresses 10.0.0.5").expect(0, "enforced");
    orchestrator.send("PUT /v1/vms/nova-vm", json!({"tenant": "nova", "policies": []})).expect(200);
    let patch = json!({"operator_policies": []});
    orchestrator.send("PATCH /v1/vms/nova-vm", patch.clone()).expect_problem(403, "operator_policies");
    let send_bulk = |bulk| orchestrator.send("POST /v1/bulk", bulk);
    send_bulk(json!({"vm_patches": [{"id": "nova-vm", "patch": patch}]})).expect_problem(403, "operator_policies");
    send_bulk(json!({"policies": [{"id": "nova.web", "rules": []}]})).expect_problem(403, "operator token");
    send_bulk(json!({"vms": [{"id": "nova-vm-2", "tenant": "nova", "policies": [], "host": "host-2"}]})).expect(200);
    assert_eq!(operator.get("/v1/vms/nova-vm")["operator_policies"], json!(["nova-restriction"]));
    orchestrator.run("vm delete nova-vm").expect(0, "enforced");
    orchestrator.send("DELETE /v1/vms/nova-vm-2", Null).expect(200);
}

#[test]
fn read_only_token_reads_everything_but_backups_and_writes_nothing() {
    SHARED.create_vm("viewed", "host-0");
    let reader = create_user("dashboard --role read-only");
    for request in list_requests(&reader) {
        let is_preview = request == "POST /v1/policies/owner.web/preview";
        let is_permitted = request.starts_with("GET") && !request.ends_with("/backup") || is_preview;
        assert_eq!(reader.send(&request, Null).status != 403, is_permitted, "{request}");
    }
    reader.run("policy get viewed.web").expect(0, "port-80");
    reader.run("policy delete viewed.web").expect(5, "token dashboard is read-only");
    reader.run("token whoami").expect(0, "read-only");

    let create_reader =
        |tenant| SHARED.create_user(json!({"id": format!("{tenant}-reader"), "role": "read_only", "tenant": tenant}));
    let (own_reader, other_reader) = (create_reader("viewed"), create_reader("unrelated"));
    assert_eq!(own_reader.get("/v1/vms/viewed-vm")["tenant"], "viewed");
    own_reader.send("PUT /v1/policies/viewed.web", json!({"rules": []})).expect_problem(403, "read-only");
    own_reader.send("GET /v1/hosts", Null).expect(403);
    other_reader.send("GET /v1/vms/viewed-vm", Null).expect(404);
}

#[test]
fn expired_token_is_refused_by_every_store_node_and_listed_as_expired() {
    let operator = SHARED.get_operator();
    let token = create_user("daily --role operator --expires-in 1d").get("/v1/identity");
    assert_eq!(token["expires_unix_time_ms"], token["created_unix_time_ms"].as_u64().unwrap() + 86_400_000);
    assert_eq!(token["is_expired"], false);
    let user = create_user("brief --role operator --expires-in 1s");
    wait_until("the token has expired", || user.send("GET /v1/identity", Null).status == 401);
    for store in ["store-0", "store-1", "store-2"] {
        let reply = user.with_store(store).send("PUT /v1/policies/brief", json!({"rules": []}));
        reply.expect_problem(401, "token brief has expired");
    }
    user.run("host list").expect(5, "has expired");
    let list = operator.run("token list");
    assert_contains(list.stdout.lines().find(|line| line.starts_with("brief ")).unwrap(), "(expired)");
    for seconds in [0, u64::MAX] {
        let request = json!({"id": "invalid", "role": "operator", "expires_in_seconds": seconds});
        operator.send("POST /v1/tokens", request).expect_problem(400, "expires_in_seconds");
    }
}
