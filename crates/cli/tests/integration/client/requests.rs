//! The semantics of writes, lists and refusals.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use epochwall_client::types::{Placement, VmSpec};
use epochwall_client::{MAX_BODY_BYTES, WriteOptions};
use epochwall_harness::cluster::{ClusterConfig, LocalCluster};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, assert_contains, create_rule, list_fields};

#[test]
fn every_store_serves_writes_that_are_enforced_on_return() {
    SHARED.create_vm("any", "host-0");
    let tenant = SHARED.create_tenant("any");
    for (store, port) in [("store-0", 81), ("store-1", 82), ("store-2", 83)] {
        let patch = json!({"add": [create_rule(port)], "remove": [format!("port-{}", port - 1)]});
        let change = tenant.with_store(store).send("PATCH /v1/policies/any.web", patch).expect(200);
        assert_eq!(change["state"], "enforced");
        assert!(SHARED.is_forwarded("host-0", "any-vm", port) && !SHARED.is_forwarded("host-0", "any-vm", port - 1));
        let reply = tenant.with_store(store).send("GET /v1/policies/any.web", Null);
        assert_eq!(reply.expect(200)["rules"], json!([create_rule(port)]));
        assert_eq!(reply.headers["etag"], format!("\"{}\"", change["revision"]));
        assert_eq!(tenant.get("/v1/vms/any-vm")["version"], change["revision"]);
    }
    let change = tenant.send("PUT /v1/policies/any.web?wait=false", json!({"rules": []})).expect(202);
    assert_eq!(change["state"], "committed");
    assert_eq!(tenant.get(&format!("/v1/changes/{}", change["revision"]))["state"], "enforced");
    assert!(!SHARED.is_forwarded("host-0", "any-vm", 83));
    tenant.send("GET /v1/changes/18446744073709551615", Null).expect(404);
}

#[test]
fn idempotency_key_applies_a_write_once_for_each_token() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("once"));
    tenant.send("PUT /v1/policies/once.web", json!({"rules": []})).expect(200);
    let (request, patch) = ("PATCH /v1/policies/once.web", json!({"add": [create_rule(22)]}));
    let keyed = tenant.with_header("idempotency-key", "key-1");
    let first = keyed.send(request, patch.clone()).expect(200);
    tenant.send(request, json!({"remove": ["port-22"]})).expect(200);
    for store in ["store-0", "store-1", "store-2"] {
        assert_eq!(keyed.with_store(store).send(request, patch.clone()).expect(200), first);
    }
    keyed.send(request, json!({"add": [create_rule(23)]})).expect_problem(422, "different request");
    assert_eq!(tenant.get("/v1/policies/once.web")["rules"], json!([]));
    operator.with_header("idempotency-key", "key-1").send(request, patch).expect(200);
    assert_eq!(tenant.get("/v1/policies/once.web")["rules"], json!([create_rule(22)]));
}

#[test]
fn conditional_write_needs_the_current_version() {
    let tenant = SHARED.create_tenant("conditional");
    let put_policy = |store, (name, value): (&'static str, &str), port| {
        let user = tenant.with_store(store).with_header(name, value);
        user.send("PUT /v1/policies/conditional.web", json!({"rules": [create_rule(port)]}))
    };
    let version = put_policy("store-0", ("if-match", "\"0\""), 1).expect(200)["revision"].to_string();
    for store in ["store-0", "store-1", "store-2"] {
        put_policy(store, ("if-match", "\"0\""), 2).expect_problem(412, &version);
        put_policy(store, ("if-none-match", "*"), 2).expect(412);
    }
    put_policy("store-1", ("if-match", "W/\"1\""), 2).expect(400);
    put_policy("store-1", ("if-match", &format!("\"{version}\"")), 2).expect(200);
    SHARED
        .get_operator()
        .with_header("if-match", "\"1\"")
        .send("POST /v1/bulk", json!({}))
        .expect_problem(400, "If-Match");
}

#[test]
fn every_write_refuses_a_protocol_that_no_packet_matches() {
    let operator = SHARED.get_operator();
    let path = "/v1/policies/unmatchable";
    operator.send(&format!("PUT {path}"), json!({"rules": []})).expect(200);
    let create_rules = |protocol: u8, source: &str| json!([{"id": "x", "priority": 1, "direction": "ingress", "action": "deny", "protocol": protocol, "source": source}]);
    for protocol in [0, 43, 44, 51, 60] {
        let rules = create_rules(protocol, "::/0");
        for (request, body) in [
            (format!("PUT {path}"), json!({"rules": rules})),
            (format!("PATCH {path}"), json!({"add": rules})),
            ("POST /v1/bulk".to_owned(), json!({"policies": [{"id": "unmatchable", "rules": rules}]})),
        ] {
            let detail = format!("rule \"x\": protocol {protocol}: this is an IPv6 extension header");
            operator.send(&request, body).expect_problem(400, &detail);
        }
    }
    assert_eq!(operator.get(path)["rules"], json!([]));
    operator.send(&format!("PATCH {path}"), json!({"add": create_rules(51, "0.0.0.0/0")})).expect(200);
}

#[test]
fn refused_requests_name_their_cause_and_change_nothing() {
    SHARED.create_vm("refused", "host-1");
    let operator = SHARED.get_operator();
    let read_resources = || [operator.get("/v1/policies/refused.web"), operator.get("/v1/vms/refused-vm")];
    let before = read_resources();
    let create_rules = |field: &str, value: &str| {
        let mut rule = create_rule(22);
        rule[field] = value.into();
        json!({"rules": [create_rule(21), rule]})
    };
    let (put, patch) = ("PUT /v1/policies/refused.web", "PATCH /v1/policies/refused.web");
    let put_vm = "PUT /v1/vms/refused-vm";
    let bulk = json!({"policies": [{"id": "refused.web", "rules": []}],
        "vms": [{"id": "refused-2", "tenant": "refused", "policies": [], "host": "host-9"}]});
    for (request, body, status, detail) in [
        (put, create_rules("sorce", "10.0.0.0/8"), 400, "sorce"),
        (put, create_rules("source", "10.0.0.5/8"), 400, "10.0.0.0/8"),
        (put, create_rules("destination_ports", "90-80"), 400, "90-80"),
        (put, create_rules("id", "port-21"), 400, "duplicate id"),
        (put, json!([[]]), 400, "JSON object"),
        (put, json!({}), 400, "rules"),
        ("PUT /v1/policies/refused.web?dry_run=true", json!({"rules": []}), 400, "dry_run"),
        ("PUT /v1/policies/refused.web?wait=no", json!({"rules": []}), 400, "wait"),
        ("PUT /v1/policies/Refused", json!({"rules": []}), 400, "Refused"),
        (patch, json!({"add": [create_rule(22)], "remove": ["port-80", "absent"]}), 422, "absent"),
        (patch, json!({"delete": ["port-80"]}), 400, "delete"),
        ("DELETE /v1/policies/refused.web", Null, 409, "attached to 1"),
        ("POST /v1/policies/refused.web", Null, 405, "POST"),
        ("POST /v1/policies/refused.web/rollback", json!({"version": 1}), 404, "version 1"),
        (put_vm, json!({"tenant": "refused", "policies": ["refused.absent"]}), 422, "refused.absent"),
        (put_vm, json!({"tenant": "refused.a", "policies": []}), 400, "'.'"),
        (put_vm, json!({"tenant": "refused", "policies": [], "mac": 5}), 400, "mac"),
        (
            put_vm,
            json!({"tenant": "refused", "policies": vec!["a"; 17]}),
            400,
            "policies: too many items: the limit is 16",
        ),
        (put_vm, json!({"tenant": "refused", "policies": [], "addresses": vec!["::1"; 257]}), 400, "the limit is 256"),
        ("POST /v1/vms/refused-vm/place", json!({"host": "host-0"}), 409, "latest_epoch"),
        ("POST /v1/vms/refused-vm/migration", json!({"target": "host-9"}), 422, "host-9"),
        ("POST /v1/vms/refused-vm/migration/cutover", json!({"epoch": 1}), 409, "not staged"),
        ("POST /v1/bulk", bulk, 422, "host-9"),
        ("POST /v1/bulk", json!({"policies": vec![json!({"id": "a", "rules": []}); 50_001]}), 400, "limit is 50000"),
        ("GET /v1/vms?limit=0", Null, 400, "limit 0"),
        ("GET /v2/vms", Null, 404, "/v2/vms"),
    ] {
        let problem = operator.send(request, body).expect_problem(status, detail);
        assert!(problem.get("state").is_none(), "{problem}");
    }
    operator.send_bytes(put, b"{\"rules\": [], \"rules\": []}".to_vec()).expect_problem(400, "duplicate field");
    operator.send_bytes(put, vec![b' '; MAX_BODY_BYTES + 1]).expect(413);
    assert_eq!(read_resources(), before);
}

#[test]
fn bulk_load_is_listed_in_pages_with_filters() {
    let operator = SHARED.get_operator();
    let policies =
        ["paged-a.web", "paged.a", "paged.b", "paged.c", "paged0.web"].map(|id| json!({"id": id, "rules": []}));
    let create_vm = |index: usize| {
        json!({"id": format!("paged-{index}"), "tenant": "paged", "policies": [if index < 2 { "paged.a" } else { "paged.b" }],
            "host": format!("host-{}", index % 2)})
    };
    operator
        .send("POST /v1/bulk", json!({"policies": policies, "vms": Vec::from_iter((0..5).map(create_vm))}))
        .expect(200);
    let list_pages = |path: &str| {
        let (mut pages, mut after) = (Vec::new(), Some(String::new()));
        while let Some(key) = after {
            let page = operator.get(&format!("{path}&limit=2&after={key}"));
            pages.push(list_fields(&page["items"], "id").join(" "));
            after = page["next"].as_str().map(str::to_owned);
        }
        pages
    };
    assert_eq!(list_pages("/v1/policies?tenant=paged"), ["paged.a paged.b", "paged.c"]);
    assert_eq!(list_pages("/v1/vms?tenant=paged"), ["paged-0 paged-1", "paged-2 paged-3", "paged-4"]);
    assert_eq!(list_pages("/v1/vms?tenant=paged&host=host-1"), ["paged-1 paged-3"]);
    assert_eq!(list_pages("/v1/vms?policy=paged.b"), ["paged-2 paged-3", "paged-4"]);
    assert_eq!(list_pages("/v1/hosts?state=live"), ["host-0 host-1", "host-2"]);
    assert_eq!(operator.get("/v1/policies?tenant=paged")["items"][1]["vm_count"], 3);
}

#[test]
fn repeated_cutover_returns_the_first_result_and_an_abort_conflicts() {
    SHARED.create_vm("repeat", "host-0");
    let operator = SHARED.get_operator();
    // Each prepare follows the previous cutover at once, while the old host's grant may still await its retirement.
    for target in ["host-1", "host-2", "host-0"] {
        let staged = operator.send("POST /v1/vms/repeat-vm/migration", json!({"target": target})).expect(200);
        let epoch = json!({"epoch": staged["epoch"]});
        assert!(!SHARED.is_forwarded(target, "repeat-vm", 80));
        let first = operator.send("POST /v1/vms/repeat-vm/migration/cutover", epoch.clone()).expect(200);
        assert!(SHARED.is_forwarded(target, "repeat-vm", 80));
        assert_eq!(operator.send("POST /v1/vms/repeat-vm/migration/cutover", epoch.clone()).expect(200), first);
        operator.send("POST /v1/vms/repeat-vm/migration/abort", epoch).expect_problem(409, "cutover");
    }
    operator.send("DELETE /v1/vms/repeat-vm", Null).expect(200);
    assert!(!SHARED.is_forwarded("host-0", "repeat-vm", 80));
    operator.send("PUT /v1/vms/repeat-vm", json!({"tenant": "repeat", "policies": []})).expect(200);
}

#[test]
fn health_endpoints_need_no_token_and_survive_malformed_connections() {
    let address = SHARED.get_manifest().api[0].trim_start_matches("https://");
    let _idle_connections: Vec<_> = (0..50).map(|_| TcpStream::connect(address).unwrap()).collect();
    let mut plaintext = TcpStream::connect(address).unwrap();
    plaintext.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
    let mut reply = Vec::new();
    plaintext.read_to_end(&mut reply).unwrap();
    assert!(!reply.starts_with(b"HTTP"));

    let mut anonymous = SHARED.get_operator();
    anonymous.get("/v1/identity");
    anonymous.token = "unknown".into();
    assert_eq!(["GET /healthz", "GET /readyz"].map(|request| anonymous.send(request, Null).status), [200, 200]);
    anonymous.send("GET /metrics", Null).expect(401);
    SHARED.create_tenant("scraper").send("GET /metrics", Null).expect(403);
    assert_contains(
        &SHARED.get_operator().send("GET /metrics", Null).text,
        "api_requests_total{operation=\"get_identity\",status=\"200\"}",
    );
    assert_eq!(anonymous.get("/openapi.json"), anonymous.run("openapi").expect_json());
}

#[tokio::test]
async fn a_write_is_not_refused_while_another_attempt_at_it_waits_for_a_fence() {
    let config = ClusterConfig::new(1, 0, 1);
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_epochwall"), &config).unwrap();
    let (client, options) = (cluster.create_client().unwrap(), WriteOptions::default());
    let (vm, spec) =
        ("vm".parse::<epochwall_policy::Id>().unwrap(), VmSpec::new("tenant".parse().unwrap(), Vec::new()));
    client.put_vm(&vm, &spec, &options).await.unwrap();
    client.place_vm(&vm, &Placement { host: "host-0".parse().unwrap(), expected_epoch: None }, &options).await.unwrap();
    cluster.pause_node("host-0").unwrap();
    client.delete_vm(&vm, &WriteOptions::without_waiting()).await.unwrap();

    let options = WriteOptions { idempotency_key: Some("recreate".into()), ..options };
    let repeat_with_short_timeout = async {
        let options = WriteOptions { timeout: Some(Duration::from_secs(1)), ..options.clone() };
        let result = client.put_vm(&vm, &spec, &options).await;
        cluster.resume_node("host-0").unwrap();
        result.unwrap_err()
    };
    let (result, error) = tokio::join!(client.put_vm(&vm, &spec, &options), repeat_with_short_timeout);
    result.unwrap();
    assert!(!error.is_definite_refusal(), "{error}");
}
