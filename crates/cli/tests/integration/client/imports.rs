//! Repeated imports, which must allow nothing that both the old and the new file deny.

use serde_json::{Value, json};

use super::fixture::{Run, SHARED, User, create_rule};

fn run_import(user: &User, document: &Value) -> Run {
    user.run_with_input("policy import -", &document.to_string())
}

#[test]
fn vm_leaves_a_group_at_the_revision_of_its_new_rule() {
    let operator = SHARED.get_operator();
    let build_document = |rules: Value, policies: Value| {
        json!({"policies": [{"id": "joint.web", "rules": rules}],
            "vms": [{"id": "joint-vm", "tenant": "joint", "policies": policies, "host": "host-0"}]})
    };
    run_import(&operator, &build_document(json!([]), json!(["joint.web"]))).expect(0, "enforced");
    run_import(&operator, &build_document(json!([create_rule(22)]), json!([]))).expect(0, "joint.web: revision");
    assert_eq!(operator.get("/v1/policies/joint.web")["version"], operator.get("/v1/vms/joint-vm")["spec_version"]);
}

#[test]
fn set_grows_at_the_revision_that_removes_its_rule() {
    let tenant = SHARED.create_tenant("joint-set");
    let mut rule = create_rule(22);
    rule["source_set"] = json!("joint-set.peers");
    let build_document = |rules: Value, addresses: Value| {
        json!({"policies": [{"id": "joint-set.web", "rules": rules}],
            "address_sets": [{"id": "joint-set.peers", "addresses": addresses}]})
    };
    run_import(&tenant, &build_document(json!([rule]), json!(["192.0.2.1"]))).expect(0, "enforced");
    run_import(&tenant, &build_document(json!([]), json!(["192.0.2.1", "192.0.2.2"]))).expect(0, "enforced");
    let (policy, set) = (tenant.get("/v1/policies/joint-set.web"), tenant.get("/v1/address-sets/joint-set.peers"));
    assert_eq!((&policy["rules"], &policy["version"]), (&json!([]), &set["version"]));
}

#[test]
fn address_of_an_absent_member_is_not_given_to_another_vm() {
    let operator = SHARED.get_operator();
    let import_vm = |id: &str, policies: Value, address: &str| {
        let vm = json!({"id": id, "tenant": "absent", "policies": policies, "addresses": [address]});
        run_import(&operator, &json!({"policies": [{"id": "absent.admins", "rules": []}], "vms": [vm]}))
    };
    import_vm("absent-admin", json!(["absent.admins"]), "10.0.0.6").expect(0, "enforced");
    import_vm("absent-new", json!([]), "10.0.0.6").expect(4, "vm delete absent-admin");
    operator.send("GET /v1/vms/absent-new", Value::Null).expect(404);
    assert!(
        import_vm("absent-new", json!([]), "10.0.0.7").expect(0, "enforced").stderr.contains("such as absent-admin")
    );
}

#[test]
fn tenant_imports_more_independent_edits_than_a_transaction_holds() {
    let tenant = SHARED.create_tenant("many-edits");
    for port in [80, 81] {
        let build_policy = |index| json!({"id": format!("many-edits.{index}"), "rules": [create_rule(port)]});
        let set = json!({"id": "many-edits.peers", "addresses": [format!("192.0.2.{port}")]});
        let document = json!({"policies": Vec::from_iter((0..70).map(build_policy)), "address_sets": [set]});
        run_import(&tenant, &document).expect(0, "many-edits.69: revision");
    }
}

#[test]
fn bulk_load_is_refused_if_a_set_has_another_version() {
    let operator = SHARED.get_operator();
    let version =
        operator.send("PUT /v1/address-sets/guarded", json!({"addresses": []})).expect(200)["revision"].take();
    let load = json!({"address_sets": [{"id": "guarded", "addresses": ["192.0.2.1"]}],
        "expected_address_sets": [{"id": "guarded", "version": version}]});
    operator.send("POST /v1/bulk", load.clone()).expect(200);
    operator.send("POST /v1/bulk", load).expect_problem(412, "address set guarded");
}
