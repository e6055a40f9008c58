//! Uploads, streamed responses, and the quotas that large policies are charged to.

use std::ops::Range;

use epochwall_client::{create_http_client, load_tls_config};
use epochwall_harness::cluster::ClusterConfig;
use epochwall_state::Tables;
use serde_json::Value::Null;
use serde_json::{Value, json};

use super::fixture::{RUNTIME, SHARED, TestCluster, User, create_rule, list_fields, wait_until};

/// A higher port has a lower priority number, so the evaluation order differs from the id order.
fn build_rules(ports: Range<u16>) -> Vec<Value> {
    let build_rule = |port| {
        let mut rule = create_rule(port);
        rule["priority"] = (u16::MAX - port).into();
        rule
    };
    ports.rev().map(build_rule).collect()
}

fn put_rules(user: &User, policy: &str, ports: Range<u16>) -> super::fixture::Reply {
    user.send(&format!("PUT /v1/policies/{policy}"), json!({"rules": build_rules(ports)}))
}

fn download_tables(cluster: &TestCluster) -> Tables {
    let file = tempfile::tempdir().unwrap();
    let path = file.path().join("backup");
    cluster.get_operator().run(&format!("cluster backup {}", path.display())).expect(0, "wrote");
    Tables::read_snapshot(&mut std::fs::File::open(path).unwrap()).unwrap()
}

#[test]
fn large_writes_are_atomic_conditional_and_repeatable() {
    SHARED.create_vm("bulky", "host-1");
    let (tenant, path) = (SHARED.create_tenant("bulky"), "/v1/policies/bulky.web");
    let keyed = tenant.with_header("idempotency-key", "first");
    let first = put_rules(&keyed, "bulky.web", 1000..7000).expect(200);
    assert_eq!(put_rules(&tenant, "bulky.web", 1000..7000).expect(200), first);
    assert!(tenant.get(path)["rules"] == json!(build_rules(1000..7000)));

    let removed = json!(build_rules(1000..3000));
    let patch = json!({"add": build_rules(7000..9000), "remove": list_fields(&removed, "id")});
    let patching = tenant.with_header("idempotency-key", "patch").with_header("if-match", &first["revision"]);
    let patched = patching.send(&format!("PATCH {path}"), patch.clone()).expect(200);
    assert_eq!(
        [80, 2999, 3000, 8999].map(|port| SHARED.is_forwarded("host-1", "bulky-vm", port)),
        [false, false, true, true]
    );
    assert_eq!(patching.send(&format!("PATCH {path}"), patch.clone()).expect(200), patched);
    assert_eq!(put_rules(&keyed, "bulky.web", 1000..7000).expect(200), first);
    tenant.send(&format!("PATCH {path}"), patch.clone()).expect_problem(422, "port-1000");
    tenant.with_header("epochwall-after", "missing").send(&format!("PATCH {path}"), patch.clone()).expect(424);
    tenant.send("PATCH /v1/policies/bulky.missing", patch).expect(404);
    put_rules(&tenant.with_header("if-match", &first["revision"]), "bulky.web", 1..2).expect(412);
    assert_eq!(tenant.get(path)["version"], patched["revision"]);

    tenant.send(&format!("POST {path}/rollback"), json!({"version": first["revision"]})).expect(200);
    assert_eq!([2999, 8999].map(|port| SHARED.is_forwarded("host-1", "bulky-vm", port)), [true, false]);
    // Emptying the policy leaves no room for older edits. The version before the last edit stays listed.
    let emptied = put_rules(&tenant, "bulky.web", 1..1).expect(200);
    put_rules(&tenant, "bulky.web", 1..2).expect(200);
    assert_eq!(tenant.get(&format!("{path}/history"))["versions"][1]["version"], emptied["revision"]);
}

#[test]
fn streamed_policy_is_whole_and_in_evaluation_order_on_every_store() {
    let tenant = SHARED.create_tenant("stream");
    let revision = put_rules(&tenant, "stream.web", 1..40_000).expect(200)["revision"].clone();
    let expected = json!({"id": "stream.web", "version": revision, "vm_count": 0, "host_count": 0, "rules": build_rules(1..40_000)});
    for store in ["store-0", "store-1", "store-2"] {
        let reply = tenant.with_store(store).send("GET /v1/policies/stream.web", Null);
        assert_eq!(reply.headers["content-length"], reply.text.len().to_string());
        assert_eq!(reply.headers["etag"], format!("\"{revision}\""));
        assert!(reply.expect(200) == expected);
    }
}

#[test]
fn large_writes_lose_no_concurrent_small_write_and_survive_a_leader_change() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    cluster.create_vm("acme", "host-0");
    let (leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&follower);
    let add_rules =
        |ports| operator.send("PATCH /v1/policies/acme.web", json!({"add": build_rules(ports)})).expect(200);
    std::thread::scope(|scope| {
        scope.spawn(|| (100..200).for_each(|port| _ = add_rules(port..port + 1)));
        scope.spawn(|| (1..11).for_each(|index| _ = add_rules(index * 3000..(index + 1) * 3000)));
        wait_until("an upload is committed", || {
            operator.get("/v1/policies")["items"][0]["rule_count"].as_u64() > Some(3000)
        });
        cluster.kill_node(&leader).unwrap();
    });
    assert_eq!(operator.get("/v1/policies")["items"][0]["rule_count"], 1 + 100 + 30_000);
}

#[test]
fn timed_out_upload_is_freed() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    let first = put_rules(&operator, "web", 1..30_000).expect(200);
    put_rules(&operator, "web", 30_000..60_000).expect(200);
    // The timeouts grow until one suffices, so the earlier ones end the request at many points of its upload.
    for timeout_ms in 1.. {
        let request = format!("POST /v1/policies/web/rollback?timeout_ms={}", timeout_ms * timeout_ms);
        if operator.send(&request, json!({"version": first["revision"]})).status == 200 {
            break;
        }
    }
    wait_until("every upload is freed", || download_tables(&cluster).uploads.is_empty());
}

#[test]
fn unread_responses_are_charged_to_their_tenant() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let (operator, tenant, neighbor) =
        (cluster.get_operator(), cluster.create_tenant("acme"), cluster.create_tenant("globex"));
    operator.run("quota set acme --cpu-ms-per-second 1000000").expect(0, "1000000");
    let mut rules = build_rules(1..60_000);
    rules.iter_mut().for_each(|rule| rule["id"] = format!("{:-<63}", rule["id"].as_str().unwrap()).into());
    tenant.send("PUT /v1/policies/acme.web", json!({"rules": rules})).expect(200);
    put_rules(&neighbor, "globex.web", 1..5000).expect(200);

    let client = create_http_client(load_tls_config(&cluster.get_manifest().ca_file).unwrap());
    let start_read = || {
        let builder = http::Request::get(format!("{}/v1/policies/acme.web", cluster.get_manifest().api[0]));
        let request = builder.header("authorization", format!("Bearer {}", tenant.token)).body(Default::default());
        RUNTIME.block_on(client.request(request.unwrap())).unwrap()
    };
    let unread: Vec<_> =
        std::iter::repeat_with(start_read).take(100).take_while(|reply| reply.status() == 200).collect();
    assert!((20..100).contains(&unread.len()), "{} responses are unread", unread.len());
    tenant.send("GET /v1/policies/acme.web", Null).expect_problem(429, "bytes of unread responses");
    tenant.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(1)]})).expect(200);
    neighbor.get("/v1/policies/globex.web");
    drop(unread);
    wait_until("the responses are released", || start_read().status() == 200);
}

#[test]
fn cpu_time_is_charged_to_its_tenant() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("reader"));
    put_rules(&operator, "reader.web", 1..10_000).expect(200);
    operator.run("quota set reader --cpu-ms-per-second 1").expect(0, "reader");
    let mut replies = (0..100).map(|_| tenant.send("GET /v1/policies/reader.web", Null));
    replies.find(|reply| reply.status != 200).unwrap().expect_problem(429, "cpu_ms_per_second");
    tenant.send("PATCH /v1/policies/reader.web", json!({"remove": ["port-1"]})).expect(200);
    operator.get("/v1/policies/reader.web");
}

#[test]
fn index_work_is_charged_to_its_tenant_on_each_host() {
    SHARED.create_vm("builder", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("builder"));
    operator.run("quota set builder --indexed-rules-per-second 1").expect(0, "builder");
    operator.run("vm create builder-near --tenant builder --host host-0").expect(0, "open");
    operator.run("vm create builder-far --tenant builder --host host-1").expect(0, "open");
    let keyed = tenant.with_header("idempotency-key", "first");
    let first = put_rules(&keyed, "builder.web", 1..3000).expect(200);
    assert_eq!(put_rules(&keyed, "builder.web", 1..3000).expect(200), first);
    put_rules(&tenant, "builder.web", 2000..5000).expect_problem(429, "indexed_rules_per_second");
    tenant.send("PATCH /v1/policies/builder.web", json!({"add": build_rules(5000..5200)})).expect(429);
    tenant.send("PATCH /v1/policies/builder.web", json!({"remove": ["port-1"]})).expect(200);

    put_rules(&tenant, "builder.unattached", 1..3000).expect(200);
    let attach = |vm, policy| tenant.send(&format!("PATCH /v1/vms/{vm}"), json!({"policies": [policy]}));
    attach("builder-near", "builder.unattached").expect_problem(429, "indexed_rules_per_second");
    attach("builder-near", "builder.web").expect(200);
    attach("builder-far", "builder.unattached").expect(200);
    put_rules(&operator, "builder.web", 2000..5000).expect(200);
}

#[test]
fn conditional_edits_that_arrive_before_an_attachment_are_charged_for_its_references() {
    const EDIT_COUNT: usize = 30;
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    let mut rules = build_rules(1..1201);
    (0..).zip(&mut rules).for_each(|(index, rule)| rule["source_group"] = format!("acme.group{index}").into());
    for index in 0..rules.len() {
        operator.send(&format!("PUT /v1/policies/acme.group{index}"), json!({"rules": []})).expect(200);
    }
    operator.send("PUT /v1/policies/acme.web", json!({"rules": rules})).expect(200);
    operator.send("PUT /v1/vms/vm", json!({"tenant": "acme", "policies": []})).expect(200);
    // One charge exhausts this quota.
    operator.send("PATCH /v1/quotas/acme", json!({"indexed_rules_per_second": 1})).expect(200);
    let (attachment, edit) = (tenant.with_header("idempotency-key", "attach"), tenant.with_header("if-match", "\"1\""));
    let edit = edit.with_header("epochwall-after", "attach");
    let statuses = std::thread::scope(|scope| {
        let send_edit = || edit.send("PATCH /v1/vms/vm", json!({"policies": []})).status;
        let threads = Vec::from_iter((0..EDIT_COUNT).map(|_| scope.spawn(send_edit)));
        // The delay lets the edits arrive first. The bound below holds in any order.
        std::thread::sleep(std::time::Duration::from_millis(200));
        attachment.send("PATCH /v1/vms/vm", json!({"policies": ["acme.web"]})).expect(200);
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    // An edit that gave up waiting for the attachment gets 424.
    assert!(statuses.iter().all(|&status| status == 412 || status == 424 || status == 429), "{statuses:?}");
    assert!(statuses.iter().filter(|&&status| status == 412).count() <= 9, "{statuses:?}");
}

/// Each staging and each edit takes one revision, so the first edit's revision counts the stagings before it.
#[test]
fn conditional_edits_hold_no_permit_while_they_stage_for_a_paused_host() {
    const EDIT_COUNT: u64 = 16;
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(60_000));
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    for index in 0..EDIT_COUNT {
        put_rules(&operator, &format!("acme.p{index}"), 1..2049).expect(200);
    }
    let mut round = 0;
    // On a busy machine, the edits of one round can arrive too far apart.
    wait_until("every edit stages before the first is proposed", || {
        round += 1;
        let create_vm = |index| {
            let vm = json!({"id": format!("vm-{round}-{index}"), "tenant": "acme", "policies": [], "host": "host-0"});
            operator.send("POST /v1/bulk", json!({"vms": [vm]})).expect(200)["revision"].as_u64().unwrap()
        };
        let base_revision = (0..EDIT_COUNT).map(create_vm).max().unwrap();
        let get_path = |index| format!("/v1/vms/vm-{round}-{index}");
        let versions = Vec::from_iter((0..EDIT_COUNT).map(|index| operator.get(&get_path(index))["version"].clone()));
        let send_edit = |index, version: &Value| {
            let user = tenant.with_header("if-match", format!("\"{version}\""));
            let body = json!({"policies": [format!("acme.p{index}")]});
            user.send(&format!("PATCH {}?wait=false", get_path(index)), body).expect(202)["revision"].as_u64().unwrap()
        };
        cluster.pause_node("host-0").unwrap();
        let first_revision = std::thread::scope(|scope| {
            let threads = (0..).zip(&versions).map(|(index, version)| scope.spawn(move || send_edit(index, version)));
            Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()).min().unwrap()
        });
        cluster.resume_node("host-0").unwrap();
        for index in 0..EDIT_COUNT {
            operator.send(&format!("PATCH {}", get_path(index)), json!({"policies": []})).expect(200);
        }
        first_revision > base_revision + EDIT_COUNT
    });
}
