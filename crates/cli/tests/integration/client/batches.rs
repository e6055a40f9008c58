//! Concurrent writes of the VMs of one group, and conditions on a VM that such writes must not fail.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::fixture::{SHARED, User, create_rule};

const WRITER_COUNT: u8 = 40;

/// Lets `<tenant>-vm` admit port 22 from the group of `<tenant>.db`.
fn create_group(tenant: &str) -> User<'static> {
    SHARED.create_vm(tenant, "host-1");
    let (operator, mut rule) = (SHARED.get_operator(), create_rule(22));
    rule["source_group"] = json!(format!("{tenant}.db"));
    operator.send(&format!("PUT /v1/policies/{tenant}.db"), json!({"rules": []})).expect(200);
    operator.send(&format!("PATCH /v1/policies/{tenant}.web"), json!({"add": [rule]})).expect(200);
    operator
}

fn build_member(tenant: &str, number: u8) -> Value {
    json!({"tenant": tenant, "policies": [format!("{tenant}.db")], "addresses": [format!("192.0.2.{number}/32")]})
}

fn run_writers<T: Send>(write: impl Fn(u8) -> T + Sync) -> Vec<T> {
    let write = &write;
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..WRITER_COUNT).map(|number| scope.spawn(move || write(number))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn concurrent_members_each_get_their_own_answer_key_and_audit_record() {
    let operator = create_group("batch");
    let is_admitted = |number| SHARED.is_forwarded_from("host-1", "batch-vm", [192, 0, 2, number], 22);
    let is_stale = |number| number % 5 == 0;
    let create_member = |number| {
        let writer = operator.with_header("idempotency-key", format!("batch-{number}"));
        let request = format!("PUT /v1/vms/batch-{number}?if_spec_version={}", u8::from(is_stale(number)));
        let answer =
            writer.send(&request, build_member("batch", number)).expect(if is_stale(number) { 412 } else { 200 });
        assert_eq!(is_admitted(number), !is_stale(number));
        answer["revision"].as_u64()
    };
    let revisions = run_writers(create_member);
    assert_eq!(run_writers(create_member), revisions);
    assert_eq!(BTreeSet::from_iter(revisions.iter().flatten()).len(), 32);
    for (number, revision) in (0..).zip(revisions).filter(|(_, revision)| revision.is_some()) {
        assert_eq!(operator.get(&format!("/v1/vms/batch-{number}"))["spec_version"], json!(revision));
        let records = &operator.get(&format!("/v1/audit?tenant=batch&resource=vms/batch-{number}"))["items"];
        assert_eq!(Vec::from_iter(records.as_array().unwrap().iter().map(|it| it["revision"].as_u64())), [revision]);
    }

    run_writers(|number| {
        let deletion = operator.send(&format!("DELETE /v1/vms/batch-{number}?wait=false"), Value::Null);
        let deletion = deletion.expect(if is_stale(number) { 404 } else { 202 });
        deletion["revision"].as_u64().inspect(|revision| drop(operator.get(&format!("/v1/changes/{revision}"))));
        assert!(!is_admitted(number));
    });
}

#[test]
fn new_member_of_a_group_fails_no_condition_on_the_spec_version_of_another_vm() {
    let (operator, tenant) = (create_group("joins"), SHARED.create_tenant("joins"));
    let vm = tenant.get("/v1/vms/joins-vm");
    operator.send("PUT /v1/vms/joins-1", build_member("joins", 1)).expect(200);
    assert_ne!(tenant.get("/v1/vms/joins-vm")["version"], vm["version"]);
    let (patch, writer) = (json!({"policies": ["joins.web"]}), tenant.with_header("if-match", &vm["version"]));
    writer.send("PATCH /v1/vms/joins-vm", patch.clone()).expect(412);

    tenant.send("PATCH /v1/policies/joins.web", json!({"add": [create_rule(443)]})).expect(200);
    let condition = format!("joins-vm --if-spec-version {}", vm["spec_version"]);
    tenant.run(&format!("vm update {condition} --policies joins.db")).expect(0, "enforced");
    let request = format!("PATCH /v1/vms/joins-vm?if_spec_version={}", vm["spec_version"]);
    tenant.send(&request, patch).expect_problem(412, "spec_version");
    operator.run(&format!("vm delete {condition}")).expect(4, "spec_version");
    assert_eq!(tenant.get("/v1/vms/joins-vm")["policies"], json!(["joins.db"]));
}
