//! A repeated write never gets an answer that hides a change which is committed, or not yet enforced.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, TestCluster, create_rule, wait_until};

#[test]
fn repeat_with_a_key_returns_the_first_result_whatever_became_of_the_vm() {
    SHARED.create_vm("repeater", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("repeater"));
    let spec = json!({"tenant": "repeater", "policies": [], "source_check": true});
    let put_vm = || tenant.with_header("idempotency-key", "detach").send("PUT /v1/vms/repeater-vm", spec.clone());
    let first = put_vm().expect(200);
    operator.run("vm update repeater-vm --source-check false").expect(0, "enforced");
    assert_eq!(put_vm().expect(200), first);
    operator.send("DELETE /v1/vms/repeater-vm", Null).expect(200);
    assert_eq!(put_vm().expect(200), first);
    tenant.send("PUT /v1/vms/repeater-vm", spec.clone()).expect(404);
}

#[test]
fn repeat_without_a_key_waits_for_the_hosts() {
    // The lease outlasts the test, so each change waits for as long as the host is paused.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    cluster.create_vm("globex", "host-0");
    operator.run("vm create acme-second --tenant acme --policies acme.web --host host-1").expect(0, "open");
    let version = operator.get("/v1/vms/acme-vm")["version"].clone();
    cluster.pause_node("host-0").unwrap();
    cluster.pause_node("host-1").unwrap();

    let deletions = ["/v1/vms/acme-vm", "/v1/vms/acme-second", "/v1/policies/acme.web"];
    for path in deletions {
        let [first, repeat] =
            [(); 2].map(|()| operator.send(&format!("DELETE {path}?timeout_ms=500"), Null).expect(504));
        assert_eq!([&repeat["state"], &repeat["revision"]], [&json!("committed"), &first["revision"]]);
        assert_eq!(
            operator.send(&format!("DELETE {path}?wait=false"), Null).expect(202)["revision"],
            first["revision"]
        );
    }
    operator.with_header("if-match", &version).send("DELETE /v1/vms/acme-vm?wait=false", Null).expect(202);
    let remove_rule =
        |query| operator.send(&format!("PATCH /v1/policies/globex.web{query}"), json!({"remove": ["port-80"]}));
    remove_rule("?wait=false").expect(202);
    remove_rule("?timeout_ms=500").expect_problem(409, "not yet enforced");
    operator.run("policy patch globex.web --remove port-80 --timeout-ms 500").expect(4, "not yet enforced");

    cluster.resume_node("host-0").unwrap();
    cluster.resume_node("host-1").unwrap();
    remove_rule("").expect_problem(422, "port-80");
    assert!(!cluster.is_forwarded("host-0", "globex-vm", 80));
    for path in deletions {
        assert!([200, 404].contains(&operator.send(&format!("DELETE {path}"), Null).status));
        operator.send(&format!("DELETE {path}"), Null).expect(404);
    }
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
}

#[test]
fn certificate_revocation_is_committed_and_not_called_enforced() {
    let change = SHARED.get_operator().send("POST /v1/revoked-certificates", json!({"serial": "0badcafe"})).expect(200);
    assert_eq!(change["state"], "committed");
}

#[test]
fn refusal_holds_for_every_later_attempt_with_its_key() {
    SHARED.create_vm("latecomer", "host-0");
    let operator = SHARED.get_operator();
    // The log refuses the small patch. The API refuses the large one before it uploads anything.
    for rule_count in [1, 300] {
        let patch = json!({"add": Vec::from_iter((80..80 + rule_count).map(create_rule))});
        let keyed = operator.with_header("idempotency-key", format!("latecomer-{rule_count}"));
        let send_patch = || keyed.send("PATCH /v1/policies/latecomer.web", patch.clone());
        operator.send("PUT /v1/policies/latecomer.web", json!({"rules": [create_rule(80)]})).expect(200);
        let first = send_patch().expect_problem(422, "port-80");
        operator.send("PUT /v1/policies/latecomer.web", json!({"rules": []})).expect(200);
        let repeat = send_patch().expect_problem(422, "earlier attempt");
        assert_eq!([&repeat["type"], &repeat["is_final"]], [&first["type"], &json!(true)]);
        assert!(!SHARED.is_forwarded("host-0", "latecomer-vm", 80));
    }
}

#[test]
fn repeated_token_creation_says_that_it_is_committed() {
    let keyed = SHARED.get_operator().with_header("idempotency-key", "create-twice");
    let create_token = || keyed.send("POST /v1/tokens", json!({"id": "twice", "role": "orchestrator"}));
    let (first, repeat) = (create_token().expect(200), create_token().expect(409));
    assert_eq!([&repeat["state"], &repeat["revision"]], [&json!("committed"), &first["revision"]]);
}

#[test]
fn repeated_membership_change_does_not_undo_a_later_one() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let operator = cluster.get_operator();
    let transfer_leadership = |key, leader| {
        operator
            .with_header("idempotency-key", key)
            .send("PUT /v1/cluster/leader", json!({"leader": leader}))
            .expect(200);
        operator.get("/v1/cluster")["leader"].clone()
    };
    assert_eq!(transfer_leadership("first", "store-1"), "store-1");
    assert_eq!(transfer_leadership("second", "store-0"), "store-0");
    assert_eq!(transfer_leadership("first", "store-1"), "store-0");

    let keyed = operator.with_header("idempotency-key", "removal");
    keyed.send("DELETE /v1/cluster/voters/store-2", Null).expect(200);
    wait_until("store-2 is a voter", || operator.send("PUT /v1/cluster/voters/store-2", Null).status == 200);
    let voters = keyed.send("DELETE /v1/cluster/voters/store-2", Null).expect(200);
    assert_eq!(voters["voters"], json!(["store-0", "store-1", "store-2"]));
}

#[test]
fn membership_change_without_a_result_is_not_repeated_after_another() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    // The leader waits 3 s for the node, so the attempt ends without a result.
    let keyed = operator.with_header("idempotency-key", "addition");
    wait_until("the attempt has begun", || {
        keyed.send("PUT /v1/cluster/voters/store-9?timeout_ms=200", Null).expect(504);
        operator.get("/v1/audit").to_string().contains("store-9")
    });
    operator.send("PUT /v1/cluster/leader", json!({"leader": "store-0"})).expect(200);
    let problem = keyed.send("PUT /v1/cluster/voters/store-9", Null).expect_problem(409, "changed after it");
    assert_eq!(problem["state"], "unknown");
}

#[test]
fn repeated_removal_of_a_nic_waits_for_the_hosts_of_its_group() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    let rule =
        json!({"id": "web", "priority": 1, "direction": "ingress", "action": "allow", "source_group": "acme.web"});
    let vm = json!({"id": "db", "tenant": "acme", "policies": ["acme.db"], "host": "host-1"});
    operator.send("POST /v1/bulk", json!({"policies": [{"id": "acme.db", "rules": [rule]}], "vms": [vm]})).expect(200);
    operator.run("vm update acme-vm --nic eth1 --addresses 10.0.1.5").expect(0, "");
    cluster.pause_node("host-1").unwrap();
    operator.run("vm update acme-vm --remove-nics eth1 --no-wait").expect(0, "");
    operator.send("PUT /v1/policies/acme.web", json!({"rules": []})).expect(200);
    operator.run("vm update acme-vm --remove-nics eth1 --timeout-ms 500").expect(1, "has not confirmed");
    cluster.resume_node("host-1").unwrap();
}

#[test]
fn repeated_removal_of_a_nic_waits_for_the_host() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(60_000));
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    operator.run("vm update acme-vm --nic eth1 --mac 52:54:00:00:00:02 --addresses 10.0.1.5").expect(0, "");
    cluster.pause_node("host-0").unwrap();
    operator.run("vm update acme-vm --remove-nics eth1 --no-wait").expect(0, "");
    let output = operator.run("vm update acme-vm --remove-nics eth1 --timeout-ms 500");
    assert!(!output.expect(1, "has not confirmed").expect(1, "wrote nothing").stderr.contains("cluster wait"));
    cluster.resume_node("host-0").unwrap();
    let output = operator.run("vm update acme-vm --remove-nics eth1");
    assert!(!output.expect(1, "no such additional NIC").stderr.contains("has not confirmed"));
}

#[test]
fn waiting_addition_of_a_voter_ends_when_its_token_is_revoked() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 0));
    let operator = cluster.get_operator();
    // The leader waits 3 s for the node. A revocation that comes later tests nothing, so it is tried again.
    let mut token_ids = (0..).map(|index| format!("temporary-{index}"));
    wait_until("a revocation has ended the wait", || {
        let id = token_ids.next().unwrap();
        let user = cluster.create_user(json!({"id": id, "role": "operator"}));
        std::thread::scope(|scope| {
            let addition = scope.spawn(|| user.send(&format!("PUT /v1/cluster/voters/{id}"), Null));
            wait_until("the attempt has begun", || {
                operator.get("/v1/audit").to_string().contains(&format!("voters/{id}"))
            });
            operator.send(&format!("DELETE /v1/tokens/{id}"), Null).expect(200);
            let reply = addition.join().unwrap();
            reply.status == 401 && reply.text.contains(r#""state":"unknown""#)
        })
    });
}

#[test]
fn leader_without_a_majority_answers_no_repeat() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let (leader, _) = cluster.find_leader_and_follower();
    let tenant = cluster.create_tenant("acme").with_store(&leader);
    let put_policy = |query| {
        let keyed = tenant.with_header("idempotency-key", "repeated");
        keyed.send(&format!("PUT /v1/policies/acme.web?wait=false{query}"), json!({"rules": []}))
    };
    put_policy("").expect(202);
    for follower in ["store-0", "store-1", "store-2"].into_iter().filter(|id| *id != leader) {
        cluster.kill_node(follower).unwrap();
    }
    // The leader cannot tell this from a partition, behind which the others may have revoked the token.
    let reply = put_policy("&timeout_ms=300");
    assert!([503, 504].contains(&reply.status), "{}", reply.text);
    assert!(!reply.text.contains("committed\""), "{}", reply.text);
}
