//! An operator's restriction stays until the operator explicitly lifts it.

use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, User};

/// Places `<tenant>-vm` on host-0 with the operator policy `<tenant>.quarantine`, which denies ingress.
fn quarantine_vm(tenant: &str) -> User<'static> {
    SHARED.create_vm(tenant, "host-0");
    let operator = SHARED.get_operator();
    let rule = json!({"id": "deny", "priority": 0, "direction": "ingress", "action": "deny"});
    operator.send(&format!("PUT /v1/policies/{tenant}.quarantine"), json!({"rules": [rule]})).expect(200);
    operator.run(&format!("vm update {tenant}-vm --operator-policies {tenant}.quarantine")).expect(0, "enforced");
    operator
}

#[test]
fn tenant_cannot_empty_an_operator_policy_in_its_namespace() {
    let (operator, tenant) = (quarantine_vm("inmate"), SHARED.create_tenant("inmate"));
    let path = "/v1/policies/inmate.quarantine";
    let version = tenant.get(path)["version"].clone();
    tenant.send(&format!("PUT {path}"), json!({"rules": []})).expect_problem(403, "operator_policies");
    tenant.send(&format!("PATCH {path}"), json!({"remove": ["deny"]})).expect(403);
    tenant.send(&format!("POST {path}/rollback"), json!({"version": version})).expect(403);
    assert!(!SHARED.is_forwarded("host-0", "inmate-vm", 80));
    operator.run("vm update inmate-vm --operator-policies").expect(0, "enforced");
    tenant.send(&format!("PUT {path}"), json!({"rules": []})).expect(200);
}

#[test]
fn omitted_operator_policies_keep_their_value() {
    let operator = quarantine_vm("kept");
    operator.send("PUT /v1/vms/kept-vm", json!({"tenant": "kept", "policies": ["kept.web"]})).expect(200);
    assert!(!SHARED.is_forwarded("host-0", "kept-vm", 80));
    let vms = json!([{"id": "kept-vm", "tenant": "kept", "policies": ["kept.web"]}]);
    operator.send("POST /v1/bulk", json!({"vms": vms})).expect(200);
    assert!(!SHARED.is_forwarded("host-0", "kept-vm", 80));
    let spec = json!({"tenant": "kept", "policies": ["kept.web"], "operator_policies": []});
    operator.send("PUT /v1/vms/kept-vm", spec).expect(200);
    assert!(SHARED.is_forwarded("host-0", "kept-vm", 80));
}

#[test]
fn write_that_follows_a_stale_list_restores_no_policy_and_no_vm() {
    let operator = quarantine_vm("stale");
    let listed = operator.get("/v1/vms/stale-vm");
    SHARED.create_tenant("stale").send("PATCH /v1/vms/stale-vm", json!({"policies": []})).expect(200);
    let conditional = json!({"vms": [{"id": "stale-vm", "tenant": "stale", "policies": listed["policies"]}],
        "expected_vms": [{"id": "stale-vm", "version": listed["version"]}]});
    operator.send("POST /v1/bulk", conditional.clone()).expect_problem(412, "VM stale-vm");
    let partial = json!({"vm_patches": [{"id": "stale-vm", "patch": {"mac": "52:54:00:00:00:01"}}]});
    operator.send("POST /v1/bulk", partial.clone()).expect(200);
    let read_fields = || {
        let vm = operator.get("/v1/vms/stale-vm");
        json!([vm["policies"], vm["operator_policies"], vm["mac"]])
    };
    assert_eq!(read_fields(), json!([[], ["stale.quarantine"], "52:54:00:00:00:01"]));
    for field in ["policies", "operator_policies", "addresses", "additional_macs", "dhcp_servers", "additional_nics"] {
        operator.send("PATCH /v1/vms/stale-vm", json!({field: null})).expect_problem(400, "use [] to empty it");
    }
    for field in ["tenant", "source_check", "serves_dhcp", "advertises_routers"] {
        operator.send("PATCH /v1/vms/stale-vm", json!({field: null})).expect_problem(400, field);
    }
    operator.send("PATCH /v1/vms/stale-vm", json!({"mac": null})).expect(200);
    assert_eq!(read_fields(), json!([[], ["stale.quarantine"], null]));

    operator.send("DELETE /v1/vms/stale-vm", Null).expect(200);
    operator.send("POST /v1/bulk", conditional).expect(412);
    operator.send("POST /v1/bulk", partial).expect(404);
    operator.send("PATCH /v1/vms/stale-vm", json!({"tenant": "stale"})).expect(404);
}
