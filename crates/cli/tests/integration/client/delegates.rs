//! One token that acts for every tenant.

use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, create_rule, list_fields};

#[test]
fn delegate_has_the_rights_and_quota_of_the_named_tenant_and_audits_the_user() {
    let operator = SHARED.get_operator();
    // A follower must forward both headers.
    let service = SHARED.create_user(json!({"id": "cloud", "role": "delegate"}));
    let service = service.with_store(&SHARED.find_leader_and_follower().1).with_header("epochwall-user", "Ada L");
    let [red, blue] = ["cloud-red", "cloud-blue"].map(|tenant| service.with_header("epochwall-tenant", tenant));
    let rules = json!({"rules": [create_rule(80)]});
    operator.send("PATCH /v1/quotas/cloud-red", json!({"max_policies": 1})).expect(200);
    red.send("PUT /v1/policies/cloud-red.a", rules.clone()).expect(200);
    red.send("PUT /v1/policies/cloud-red.b", rules.clone()).expect_problem(409, "quota");
    blue.send("PUT /v1/policies/cloud-blue.b", rules.clone()).expect(200);
    blue.send("PUT /v1/policies/cloud-red.a", rules.clone()).expect(403);
    service.send("PUT /v1/policies/cloud-red.a", rules.clone()).expect_problem(403, "Epochwall-Tenant");

    let spec = json!({"tenant": "cloud-blue", "policies": ["cloud-red.a"]});
    service.send("PUT /v1/vms/cloud-vm", spec).expect(200);
    service.send("PATCH /v1/vms/cloud-vm", json!({"operator_policies": []})).expect(403);
    red.send("GET /v1/vms/cloud-vm", Null).expect(404);

    operator.send("PUT /v1/policies/cloud-guard", rules).expect(200);
    let policies = service.get("/v1/policies?after=cloud&limit=10000");
    let ids = list_fields(&policies["items"], "id");
    assert_eq!(Vec::from_iter(ids.into_iter().filter(|id| id.starts_with("cloud"))), ["cloud-blue.b", "cloud-red.a"]);

    let records = operator.get("/v1/audit?author=cloud");
    assert_eq!(list_fields(&records["items"], "tenant"), ["cloud-red", "cloud-blue", "cloud-blue"]);
    assert_eq!(list_fields(&records["items"], "user"), ["Ada L"; 3]);
    operator.run("audit list --author cloud").expect(0, "cloud for Ada L");
}

#[test]
fn delegate_has_the_rate_limit_of_the_named_tenant() {
    let service = SHARED.create_user(json!({"id": "paced", "role": "delegate"}));
    SHARED.get_operator().send("PATCH /v1/quotas/paced-slow", json!({"changes_per_second": 1})).expect(200);
    // Each of the three nodes has the quota once it has applied the write.
    let service = service.with_store(&SHARED.find_leader_and_follower().0);
    let put_policy = |tenant: &str| {
        let request = format!("PUT /v1/policies/{tenant}.web");
        service.with_header("epochwall-tenant", tenant).send(&request, json!({"rules": []})).status
    };
    let statuses = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..40).map(|_| scope.spawn(|| put_policy("paced-slow"))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    assert!(statuses.contains(&429), "{statuses:?}");
    assert_eq!(put_policy("paced-other"), 200);
}

#[test]
fn delegation_headers_are_refused_from_other_roles_and_with_invalid_values() {
    let service = SHARED.create_user(json!({"id": "strict", "role": "delegate"}));
    let orchestrator = SHARED.create_user(json!({"id": "strict-scheduler", "role": "orchestrator"}));
    for name in ["epochwall-tenant", "epochwall-user"] {
        for user in [&SHARED.get_operator(), &orchestrator, &SHARED.create_tenant(&format!("strict-{name}"))] {
            user.with_header(name, "acme").send("GET /v1/identity", Null).expect_problem(403, name);
        }
        let repeated = service.with_header(name, "a").with_header(name, "b");
        for user in [service.with_header(name, ""), service.with_header(name, "x".repeat(256)), repeated] {
            user.send("GET /v1/identity", Null).expect_problem(400, name);
        }
    }
    service.with_header("epochwall-tenant", "a.b").send("GET /v1/identity", Null).expect_problem(400, "'.'");
}
