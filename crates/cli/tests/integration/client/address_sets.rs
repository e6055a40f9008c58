//! Address sets, groups and fleet policies, through the API, the commands and the probe port.

use std::fs;

use epochwall_harness::cluster::ClusterConfig;
use epochwall_harness::probe::{Prober, create_tcp_header};
use epochwall_policy::Direction;
use serde_json::{Value, json};

use super::fixture::{RUNTIME, SHARED, TestCluster, create_rule, list_fields, wait_until};
use crate::history::{restore_backup, start_store_from, wait_for_restore};

/// Returns the rule `port-<port>` with further `fields`.
fn create_rule_with(port: u16, fields: Value) -> Value {
    let mut rule = create_rule(port);
    rule.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    rule
}

impl TestCluster {
    /// Returns whether `host` forwards an inbound TCP packet from `source` to `port` of `vm`, which has no addresses.
    pub fn is_forwarded_from(&self, host: &str, vm: &str, source: [u8; 4], port: u16) -> bool {
        let header = create_tcp_header((source, 50_000), ([10, 0, 0, 5], port));
        RUNTIME.block_on(async {
            let prober = Prober::new(self.get_manifest()).await.unwrap();
            prober.send_packet(host, vm, Direction::Ingress, &header).await.unwrap().is_forwarded()
        })
    }
}

#[test]
fn a_set_is_enforced_versioned_and_rolled_back_like_a_policy() {
    SHARED.create_vm("sets", "host-1");
    let tenant = SHARED.create_tenant("sets");
    let probe_sources = || [1, 2].map(|host| SHARED.is_forwarded_from("host-1", "sets-vm", [192, 0, 2, host], 22));
    let first = tenant.send("PUT /v1/address-sets/sets.office", json!({"addresses": ["192.0.2.1", "2001:db8::/32"]}));
    let first = first.expect(200)["revision"].clone();
    let rule = create_rule_with(22, json!({"source_set": "sets.office", "description": "SSH\u{1b}[2J"}));
    tenant.send("PATCH /v1/policies/sets.web", json!({"add": [rule]})).expect(200);
    assert_eq!(probe_sources(), [true, false]);
    assert_eq!(tenant.get("/v1/policies/sets.web")["rules"][0], rule);
    tenant.run("policy get sets.web").expect(0, "set sets.office").expect(0, r"SSH\u{1b}[2J");

    let patch = json!({"add": ["192.0.2.2/31"], "remove": ["192.0.2.1/32"]});
    tenant.with_header("if-match", "\"1\"").send("PATCH /v1/address-sets/sets.office", patch.clone()).expect(412);
    let repeater = tenant.with_header("if-match", &first).with_header("idempotency-key", "swap");
    let second = repeater.send("PATCH /v1/address-sets/sets.office", patch.clone()).expect(200);
    assert_eq!(probe_sources(), [false, true]);
    assert_eq!(repeater.send("PATCH /v1/address-sets/sets.office", patch).expect(200), second);
    assert_eq!(tenant.get("/v1/vms/sets-vm")["version"], second["revision"]);
    let expected = json!({"id": "sets.office", "version": second["revision"], "is_shared": false, "policy_count": 1, "host_count": 1,
        "addresses": ["192.0.2.2/31", "2001:db8::/32"]});
    assert_eq!(tenant.get("/v1/address-sets/sets.office"), expected);
    assert_eq!(tenant.get(&format!("/v1/address-sets/sets.office?version={first}"))["addresses"][0], "192.0.2.1/32");
    let versions = &tenant.get("/v1/address-sets/sets.office/history")["versions"];
    assert_eq!(list_fields(versions, "author"), ["sets"; 2]);
    assert_eq!([&versions[0]["removed_address_count"], &versions[1]["added_address_count"]], [1, 2]);
    let explanation = tenant.get("/v1/vms/sets-vm/explain?source=192.0.2.3&destination=10.0.0.5&destination_port=22&protocol=tcp&direction=ingress");
    assert_eq!(
        explanation["members"],
        json!([{"field": "source_set", "id": "sets.office", "prefix": "192.0.2.2/31", "vm": null}])
    );

    tenant.send("POST /v1/address-sets/sets.office/rollback", json!({"version": first})).expect(200);
    assert_eq!(probe_sources(), [true, false]);
    tenant.send("PUT /v1/address-sets/sets.office", json!({"addresses": []})).expect(200);
    assert_eq!(probe_sources(), [false, false]);
    tenant.send("DELETE /v1/address-sets/sets.office", Value::Null).expect_problem(409, "sets.web");
    tenant.send("PATCH /v1/policies/sets.web", json!({"remove": ["port-22"]})).expect(200);
    tenant.send("DELETE /v1/address-sets/sets.office", Value::Null).expect(200);
    tenant.send("GET /v1/address-sets/sets.office", Value::Null).expect(404);
}

#[test]
fn bad_sets_and_references_are_refused_without_revealing_other_tenants() {
    SHARED.create_vm("refuse", "host-0");
    let (tenant, operator) = (SHARED.create_tenant("refuse"), SHARED.get_operator());
    for id in ["refuse.own", "refuse2.present"] {
        operator.send(&format!("PUT /v1/address-sets/{id}"), json!({"addresses": ["10.0.0.0/8"]})).expect(200);
    }
    operator.send("PUT /v1/policies/refuse2.present", json!({"rules": []})).expect(200);
    let add_rule =
        |fields| tenant.send("PATCH /v1/policies/refuse.web", json!({"add": [create_rule_with(22, fields)]}));
    for field in ["source_set", "destination_group"] {
        add_rule(json!({field: "refuse.missing"})).expect_problem(422, "refuse.missing");
        let [present, missing] = ["refuse2.present", "refuse2.missing"]
            .map(|id| add_rule(json!({field: id})).expect(422).to_string().replace(id, ""));
        assert_eq!(present, missing);
    }
    add_rule(json!({"action": "pass"})).expect_problem(422, "pass");
    for id in ["refuse2.present", "refuse2.missing"] {
        tenant.send(&format!("GET /v1/address-sets/{id}"), Value::Null).expect_problem(403, "named refuse.*");
        tenant.send(&format!("PUT /v1/address-sets/{id}"), json!({"addresses": []})).expect(403);
    }
    assert_eq!(list_fields(&tenant.get("/v1/address-sets")["items"], "id"), ["refuse.own"]);
    tenant.send("GET /v1/fleet-policies", Value::Null).expect(403);
    tenant.send("PUT /v1/fleet-policies", json!({"policies": []})).expect(403);

    let patch_set = |body| tenant.send("PATCH /v1/address-sets/refuse.own", body);
    patch_set(json!({"add": ["192.0.2.1", "10.0.0.5/24"]})).expect_problem(400, "10.0.0.0/24 for the network");
    patch_set(json!({"addresses": []})).expect_problem(400, "unknown field");
    patch_set(json!({"add": ["192.0.2.1"], "remove": ["10.0.0.5"]})).expect_problem(422, "10.0.0.5/32");
    assert_eq!(tenant.get("/v1/address-sets/refuse.own")["addresses"], json!(["10.0.0.0/8"]));
    operator
        .send("PUT /v1/quotas/refuse", json!({"max_policies": 10, "max_rules": 3, "changes_per_second": 100}))
        .expect(200);
    patch_set(json!({"add": ["192.0.2.1", "192.0.2.2"]})).expect_problem(409, "quota");
}

#[test]
fn a_set_of_a_million_prefixes_is_written_read_and_limited() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1));
    cluster.create_vm("large", "host-0");
    let tenant = cluster.create_tenant("large");
    let create_body = |count: u32| {
        let addresses =
            (0..count).map(|index| format!("\"{}/32\"", std::net::Ipv4Addr::from_bits((11 << 24) + 2 * index)));
        format!(r#""addresses":[{}]}}"#, Vec::from_iter(addresses).join(","))
    };
    let put_set = |body: &str| {
        tenant.send_bytes("PUT /v1/address-sets/large.feed?timeout_ms=120000", format!("{{{body}").into_bytes())
    };
    put_set(&create_body(1_000_001)).expect_problem(400, "the limit is 1000000");
    let body = create_body(1_000_000);
    put_set(&body).expect(200);
    let rule = create_rule_with(22, json!({"source_set": "large.feed"}));
    tenant.send("PATCH /v1/policies/large.web", json!({"add": [rule]})).expect(200);
    let probe_sources = || [2, 3].map(|host| cluster.is_forwarded_from("host-0", "large-vm", [11, 30, 0, host], 22));
    assert_eq!(probe_sources(), [true, false]);
    assert!(tenant.send("GET /v1/address-sets/large.feed", Value::Null).text.ends_with(&body));
    tenant.send("PATCH /v1/address-sets/large.feed", json!({"add": ["11.30.0.3"]})).expect_problem(422, "1000000");
    tenant
        .send("PATCH /v1/address-sets/large.feed", json!({"add": ["11.30.0.3"], "remove": ["11.30.0.2"]}))
        .expect(200);
    assert_eq!(probe_sources(), [false, true]);
}

#[test]
fn a_group_follows_its_vms_within_one_tenant() {
    SHARED.create_vm("groups", "host-0");
    let (tenant, operator) = (SHARED.create_tenant("groups"), SHARED.get_operator());
    tenant.send("PUT /v1/policies/groups.client", json!({"rules": []})).expect(200);
    let rule = create_rule_with(22, json!({"source_group": "groups.client"}));
    tenant.send("PATCH /v1/policies/groups.web", json!({"add": [rule]})).expect(200);
    let probe_sources =
        |host| [1, 2, 3].map(|number| SHARED.is_forwarded_from(host, "groups-vm", [10, 1, 0, number], 22));
    assert_eq!(probe_sources("host-0"), [false; 3]);

    let member = json!({"tenant": "groups", "policies": ["groups.client"], "addresses": ["10.1.0.1"],
        "additional_nics": [{"id": "eth1", "addresses": ["10.1.0.2"]}]});
    operator.send("PUT /v1/vms/groups-member", member).expect(200);
    let foreign = json!({"tenant": "groups2", "policies": ["groups.client"], "addresses": ["10.1.0.3"]});
    operator.send("PUT /v1/vms/groups-foreign", foreign).expect(200);
    assert_eq!(probe_sources("host-0"), [true, true, false]);
    let members = tenant.run("policy members groups.client --json").expect_json();
    assert_eq!(
        members["items"],
        json!([{"vm": "groups-member", "tenant": "groups", "addresses": ["10.1.0.1/32", "10.1.0.2/32"]}])
    );
    let explain = "vm explain groups-vm --source 10.1.0.2 --destination 10.0.0.5 --destination-port 22";
    tenant.run(explain).expect(0, "source_group groups.client contains 10.1.0.2/32 of VM groups-member");

    let staged = operator.send("POST /v1/vms/groups-vm/migration", json!({"target": "host-2"})).expect(200);
    operator.send("DELETE /v1/vms/groups-member", Value::Null).expect(200);
    assert_eq!(probe_sources("host-0"), [false; 3]);
    let member = json!({"tenant": "groups", "policies": ["groups.client"], "addresses": ["10.1.0.3"]});
    operator.send("PUT /v1/vms/groups-later", member).expect(200);
    operator.send("POST /v1/vms/groups-vm/migration/cutover", json!({"epoch": staged["epoch"]})).expect(200);
    assert_eq!(probe_sources("host-2"), [false, false, true]);
    tenant.send("PATCH /v1/vms/groups-later", json!({"policies": []})).expect(200);
    assert_eq!(probe_sources("host-2"), [false; 3]);
    operator.send("DELETE /v1/vms/groups-foreign", Value::Null).expect(200);
    tenant.send("DELETE /v1/policies/groups.client", Value::Null).expect_problem(409, "groups.web");
}

#[test]
fn fleet_policies_come_first_on_present_and_future_vms() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 2));
    cluster.create_vm("early", "host-0");
    let (tenant, operator) = (cluster.create_tenant("early"), cluster.get_operator());
    operator.send("PUT /v1/address-sets/blocked", json!({"addresses": ["192.0.2.0/24"]})).expect(200);
    let exempt =
        json!({"id": "scanner", "priority": 1, "direction": "ingress", "action": "pass", "source": "192.0.2.9"});
    let block =
        json!({"id": "block", "priority": 1, "direction": "ingress", "action": "deny", "source_set": "blocked"});
    operator.send("PUT /v1/policies/exempt", json!({"rules": [exempt]})).expect(200);
    operator.send("PUT /v1/policies/block", json!({"rules": [block]})).expect(200);
    let probe = |host, vm| {
        [(1, 80), (9, 80), (9, 22)].map(|(source, port)| cluster.is_forwarded_from(host, vm, [192, 0, 2, source], port))
    };
    assert_eq!(probe("host-0", "early-vm"), [true, true, false]);

    operator.run("fleet-policies set exempt missing").expect(4, "missing");
    let change = operator.run("fleet-policies set exempt block --json").expect_json();
    assert_eq!(
        operator.get("/v1/fleet-policies"),
        json!({"policies": ["exempt", "block"], "version": change["revision"]})
    );
    cluster.create_vm("late", "host-1");
    assert_eq!([probe("host-0", "early-vm"), probe("host-1", "late-vm")], [[false, true, false]; 2]);

    let explain =
        |source| format!("vm explain early-vm --source {source} --destination 10.0.0.5 --destination-port 80 --json");
    let passed = tenant.run(&explain("192.0.2.9")).expect_json();
    assert_eq!(passed["passes"], json!([{"tier": "fleet", "policy": "exempt", "rule": null, "members": []}]));
    assert_eq!([&passed["tier"], &passed["policy"]], ["tenant", "early.web"]);
    let denied = tenant.run(&explain("192.0.2.1")).expect_json();
    assert_eq!([&denied["tier"], &denied["rule"], &denied["members"]], [&json!("fleet"), &Value::Null, &json!([])]);
    assert_eq!(operator.run(&explain("192.0.2.1")).expect_json()["members"][0]["prefix"], "192.0.2.0/24");

    operator.send("DELETE /v1/policies/block", Value::Null).expect_problem(409, "fleet");
    operator.send("PATCH /v1/vms/early-vm", json!({"policies": ["exempt"]})).expect_problem(422, "pass");
    operator.run("address-set patch blocked --remove 192.0.2.0/24").expect(0, "enforced");
    assert_eq!(probe("host-1", "late-vm"), [true, true, false]);
    operator.run("address-set rollback blocked").expect(0, "+ 192.0.2.0/24").expect(0, "affects 1 policy on 2 hosts");
    assert_eq!(probe("host-1", "late-vm"), [false, true, false]);
    operator.with_header("if-match", "\"1\"").send("PUT /v1/fleet-policies", json!({"policies": []})).expect(412);
    operator.run("fleet-policies clear").expect(0, "enforced");
    assert_eq!(probe("host-0", "early-vm"), [true, true, false]);
}

#[test]
fn a_named_group_is_limited_to_200_000_vms() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    operator.send("PUT /v1/policies/acme.client", json!({"rules": []})).expect(200);
    let addition = json!({"add": [create_rule_with(22, json!({"source_group": "acme.client"}))]});
    operator.send("PATCH /v1/policies/acme.web", addition.clone()).expect(200);
    let load_vms = |indexes: std::ops::Range<u32>| {
        let create_vm = |index| {
            json!({"id": format!("vm-{index}"), "tenant": "acme", "policies": ["acme.client"],
                "addresses": [format!("10.{}.{}.{}", 1 + index / 50_000, index / 250 % 200, index % 250)]})
        };
        operator.send("POST /v1/bulk", json!({"vms": Vec::from_iter(indexes.map(create_vm))}))
    };
    for first_index in (0..200_000).step_by(10_000) {
        load_vms(first_index..first_index + 10_000).expect(200);
    }
    load_vms(200_000..200_001).expect_problem(422, "200000");
    let verdicts =
        [[10, 4, 199, 249], [10, 5, 0, 0]].map(|source| cluster.is_forwarded_from("host-0", "acme-vm", source, 22));
    assert_eq!(verdicts, [true, false]);
    operator.send("PATCH /v1/policies/acme.web", json!({"remove": ["port-22"]})).expect(200);
    load_vms(200_000..200_001).expect(200);
    operator.send("PATCH /v1/policies/acme.web", addition).expect_problem(422, "200000");
}

#[test]
fn a_restored_backup_enforces_its_sets_groups_and_fleet_policies() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(2000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let bulk = json!({
        "address_sets": [{"id": "office", "addresses": ["10.1.0.1"]}],
        "policies": [{"id": "acme.client", "rules": []}, {"id": "fleet", "rules": [
            create_rule_with(22, json!({"source_set": "office"})),
            create_rule_with(23, json!({"source_group": "acme.client"})),
        ]}],
        "vms": [{"id": "member", "tenant": "acme", "policies": ["acme.client"], "addresses": ["10.1.0.1"]}],
    });
    operator.send("POST /v1/bulk", bulk).expect(200);
    operator.run("fleet-policies set fleet").expect(0, "enforced");
    operator.run("cluster backup backup").expect(0, "wrote");
    let probe_ports =
        |number| [22, 23].map(|port| cluster.is_forwarded_from("host-0", "acme-vm", [10, 1, 0, number], port));
    let replace_members = || {
        for request in ["PUT /v1/address-sets/office", "PATCH /v1/vms/member"] {
            operator.send(request, json!({"addresses": ["10.1.0.2"]})).expect(200);
        }
        assert_eq!([1, 2].map(probe_ports), [[false; 2], [true; 2]]);
    };
    replace_members();

    cluster.kill_node("store-0").unwrap();
    restore_backup(&cluster, "restored", "--confirm-stopped");
    start_store_from(&cluster, "restored");
    wait_for_restore(&cluster);
    wait_until("the backup's members are enforced", || [1, 2].map(probe_ports) == [[true; 2], [false; 2]]);
    replace_members();
}

#[test]
fn an_export_with_references_is_imported_by_its_tenant() {
    let tenant = SHARED.create_tenant("refs");
    let create_group = |id: &str, peer: &str| {
        json!({"GroupId": id, "IpPermissionsEgress": [], "IpPermissions": [{"IpProtocol": "tcp", "FromPort": 22, "ToPort": 22,
            "UserIdGroupPairs": [{"GroupId": peer}, {"GroupId": "sg-other"}], "PrefixListIds": [{"PrefixListId": "pl-1"}]}]})
    };
    let export = json!({"SecurityGroups": [create_group("sg-a", "sg-b"), create_group("sg-b", "sg-a")]});
    fs::write(SHARED.get_directory().join("refs.json"), export.to_string()).unwrap();
    let conversion = std::process::Command::new(super::fixture::BINARY)
        .args(["policy", "convert", "--from", "aws", "--tenant", "refs"])
        .arg(SHARED.get_directory().join("refs.json"))
        .output();
    let policies = String::from_utf8(conversion.unwrap().stdout).unwrap();
    let list_policies = || list_fields(&tenant.get("/v1/policies")["items"], "id").join(" ");

    tenant.run_with_input("policy import -", &policies.replace("allow", "deny")).expect(1, "create it first");
    tenant.run_with_input("policy import - --dry-run", &policies).expect(0, "from group refs.sg-b");
    assert_eq!(list_policies(), "");
    let import = tenant.run_with_input("policy import -", &policies);
    assert!(import.expect(0, "enforced").stderr.contains("address set \"refs.pl-1\" did not exist"));
    assert_eq!(list_policies(), "refs.sg-a refs.sg-b refs.sg-other");

    let list = "\u{feff}# Offices\r\n192.0.2.1\r\n198.51.100.0/24 ; Berlin\r\n";
    tenant.run_with_input("address-set apply refs.pl-1 -", list).expect(0, "2 addresses added, 0 removed");
    tenant.run_with_input("address-set apply refs.pl-1 -", "# empty\n").expect(1, "no address");
    tenant.run_with_input("policy import -", &policies).expect(0, "0 rules added, 0 changed, 0 removed");
    let shown = tenant.run("address-set get refs.pl-1").expect(0, "2 addresses, named by 2 policies").stdout.clone();
    tenant
        .run_with_input("address-set apply refs.pl-1 -", &(shown + "2001:db8::1"))
        .expect(0, "1 address added, 0 removed");
    tenant.run("address-set history refs.pl-1").expect(0, "+1 -0");
    tenant.run("address-set list").expect(0, "refs.pl-1");
    tenant.run("address-set delete refs.pl-1").expect(4, "refs.sg-a");
}
