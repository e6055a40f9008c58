//! Commands that read before they write, or that write several times.

use std::thread;

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::json;

use super::failover::{read_status_line, send_header};
use super::fixture::{SHARED, TestCluster, User, create_rule, list_fields, wait_until};

/// Returns the method and body of the last audited write of `tenant`.
fn read_last_write(operator: &User, tenant: &str) -> String {
    let page = operator.get(&format!("/v1/audit?tenant={tenant}"));
    let record = page["items"].as_array().unwrap().last().unwrap();
    format!("{} {}", record["method"].as_str().unwrap(), record["body"].as_str().unwrap())
}

#[test]
fn quota_set_sends_only_the_given_limits_and_loses_no_concurrent_one() {
    let operator = SHARED.get_operator();
    operator.run("quota set shared --max-rules 7").expect(0, "of 7");
    assert_eq!(read_last_write(&operator, "shared"), r#"PATCH {"max_rules":7}"#);
    for value in 1..20 {
        thread::scope(|scope| {
            for patch in [json!({"max_policies": value}), json!({"cpu_ms_per_second": value})] {
                scope.spawn(|| operator.send("PATCH /v1/quotas/shared", patch).expect(200));
            }
        });
        let quota = &operator.get("/v1/quotas/shared")["quota"];
        assert_eq!([&quota["max_policies"], &quota["cpu_ms_per_second"], &quota["max_rules"]], [value, value, 7]);
    }
    operator.send("PATCH /v1/quotas/shared", json!({"changes_per_second": 0})).expect_problem(400, "at least 1");
}

#[test]
fn vm_update_sends_only_the_given_fields() {
    SHARED.create_vm("partial", "host-0");
    let operator = SHARED.get_operator();
    operator.run("vm update partial-vm --serves-dhcp true").expect(0, "enforced");
    assert_eq!(read_last_write(&operator, "partial"), r#"PATCH {"serves_dhcp":true}"#);
    operator.run("vm update partial-vm --nic a --source-check false").expect(0, "enforced");
    assert_eq!(read_last_write(&operator, "partial"), r#"PATCH {"nic":"a","patch":{"source_check":false}}"#);
    for option in ["--mode observe", "--operator-policies"] {
        operator.run(&format!("vm update partial-vm --nic a {option}")).expect(2, "cannot be used with");
    }
    for patch in [json!({"mode": "observe"}), json!({"operator_policies": []}), json!({"tenant": "other"})] {
        let reply = operator.send("PATCH /v1/vms/partial-vm/nics", json!({"nic": "a", "patch": patch}));
        reply.expect_problem(400, "would apply to every NIC");
    }
    operator.run("vm update partial-vm --remove-nics a --nic b").expect(0, "enforced");
    operator.run("vm update partial-vm --policies").expect(0, "enforced");
    let vm = operator.get("/v1/vms/partial-vm");
    assert_eq!(list_fields(&vm["additional_nics"], "id"), ["b"]);
    assert_eq!(json!([vm["policies"], vm["source_check"]]), json!([[], true]));
    let add_nic = |index| operator.send("PATCH /v1/vms/partial-vm/nics", json!({"nic": format!("n{index}")}));
    (1..15).for_each(|index| drop(add_nic(index).expect(200)));
    add_nic(15).expect_problem(400, "more than 15");
    operator.run("vm update partial-absent --nic a").expect(3, "does not exist");
}

#[test]
fn every_input_refuses_ipv4_in_ipv6_notation() {
    SHARED.create_vm("mapped", "host-0");
    let (operator, addresses) = (SHARED.get_operator(), json!(["::ffff:192.0.2.7"]));
    let rule = json!({"id": "a", "priority": 1, "direction": "ingress", "action": "deny", "source": addresses[0]});
    let nics = json!([{"id": "a", "addresses": addresses}]);
    operator.send("PUT /v1/address-sets/mapped.set", json!({"addresses": []})).expect(200);
    for (request, body) in [
        ("PUT /v1/address-sets/mapped.set", json!({"addresses": addresses})),
        ("PATCH /v1/address-sets/mapped.set", json!({"add": addresses})),
        ("PUT /v1/policies/mapped.web", json!({"rules": [rule]})),
        ("PATCH /v1/policies/mapped.web", json!({"add": [rule]})),
        ("PUT /v1/vms/mapped-vm", json!({"tenant": "mapped", "policies": [], "addresses": addresses})),
        ("PATCH /v1/vms/mapped-vm", json!({"dhcp_servers": addresses})),
        ("PATCH /v1/vms/mapped-vm", json!({"additional_nics": nics})),
        ("PATCH /v1/vms/mapped-vm/nics", json!({"nic": "a", "patch": {"addresses": addresses}})),
        ("POST /v1/bulk", json!({"address_sets": [{"id": "mapped.set", "addresses": addresses}]})),
        ("POST /v1/bulk", json!({"vm_patches": [{"id": "mapped-vm", "patch": {"addresses": addresses}}]})),
    ] {
        operator.send(request, body).expect_problem(400, "use 192.0.2.7/32");
    }
    let packet = "--source ::ffff:192.0.2.7 --destination ::ffff:10.0.0.5 --destination-port 22";
    operator.run(&format!("vm explain mapped-vm {packet}")).expect(4, "use 192.0.2.7/32");
}

#[test]
fn repeated_rollback_does_not_restore_the_mistake() {
    SHARED.create_vm("undo", "host-0");
    let operator = SHARED.get_operator();
    let mistake = operator.send("PATCH /v1/policies/undo.web", json!({"add": [create_rule(22)]})).expect(200);
    let first_run = operator.run("policy rollback undo.web --no-wait --json").expect_json();
    operator.run(&format!("cluster wait {}", first_run["revision"])).expect(0, "enforced");
    // Only the store can restore a rule that is no longer accepted as input.
    assert!(read_last_write(&operator, "undo").starts_with("POST"));
    operator.run("policy rollback undo.web").expect(2, "already undoes");
    assert!(!SHARED.is_forwarded("host-0", "undo-vm", 22));
    operator.run(&format!("policy rollback undo.web --to {}", mistake["revision"])).expect(0, "+ port-22");
    // That run was confirmed, but the first still was not.
    let dry_run = "policy rollback undo.web --dry-run";
    operator.run(dry_run).expect(2, "not confirmed on this machine");
}

#[test]
fn repeated_rollback_does_not_undo_the_write_of_another_token() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("reverter"));
    let create_rules = |count: u16| json!({"rules": Vec::from_iter((1..=count).map(create_rule))});
    let create_addresses =
        |count| json!({"addresses": Vec::from_iter((1..=count).map(|host| format!("10.0.0.{host}")))});
    let kinds: [(_, _, fn(u16) -> _); 2] =
        [("policy", "policies", create_rules), ("address-set", "address-sets", create_addresses)];
    for (command, collection, create_body) in kinds {
        let (path, rollback) = (format!("/v1/{collection}/reverter.a"), format!("{command} rollback reverter.a"));
        let put =
            |user: &User, count| user.send(&format!("PUT {path}"), create_body(count)).expect(200)["revision"].clone();
        put(&tenant, 2);
        put(&operator, 3);
        tenant.run(&format!("{rollback} --no-wait")).expect(0, "1 removed");
        put(&operator, 1);
        tenant.run(&rollback).expect(2, "may be a repeat");
        // The rollback is forgotten once the history has dropped it.
        let last_version = Vec::from_iter((4..40).map(|count| put(&operator, count))).pop().unwrap();
        tenant.run(&rollback).expect(2, "no longer has the last write");
        assert_eq!(tenant.get(&path)["version"], last_version);
        put(&tenant, 1);
        put(&operator, 2);
        tenant.run(&rollback).expect(2, "has dropped versions");
    }
}

#[test]
fn rollback_after_many_edits_is_refused_only_if_an_earlier_one_was_not_confirmed() {
    let tenant = SHARED.create_tenant("block-list");
    // Each edit but the last is undone by the next. With `base_count`, a rollback is an upload.
    for (set, base_count) in [("block-list.small", 0), ("block-list.large", 20_000)] {
        let put_addresses = |count: u32| {
            let addresses = Vec::from_iter((0..count).map(|index| std::net::Ipv4Addr::from(0x0a00_0000 + 2 * index)));
            tenant.send(&format!("PUT /v1/address-sets/{set}"), json!({"addresses": addresses})).expect(200);
        };
        let edit_set = || (0..34).map(|index| 1 + index % 2).chain([base_count + 3, 4]).for_each(put_addresses);
        let rollback = format!("address-set rollback {set}");
        for flags in ["", "--no-wait"] {
            edit_set();
            tenant.run(format!("{rollback} {flags}").trim_end()).expect(0, "");
            let members = tenant.get(&format!("/v1/address-sets/{set}"))["addresses"].clone();
            assert_eq!(members.as_array().unwrap().len(), base_count as usize + 3);
        }
        edit_set();
        tenant.run(&rollback).expect(2, "may be a repeat");
    }
}

#[test]
fn rollback_that_was_not_confirmed_on_this_machine_does_not_take_effect_twice() {
    let tenant = SHARED.create_tenant("elsewhere");
    for (policy, is_confirmed_here) in [("elsewhere.a", true), ("elsewhere.b", false)] {
        let path = format!("/v1/policies/{policy}");
        let put_rules = |count: u16| {
            let rules = Vec::from_iter((1..=count).map(create_rule));
            tenant.send(&format!("PUT {path}"), json!({"rules": rules})).expect(200)["revision"].clone()
        };
        let (rollback, first_version) = (format!("policy rollback {policy}"), put_rules(3));
        put_rules(4);
        if is_confirmed_here {
            tenant.run(&rollback).expect(0, "1 removed");
        } else {
            tenant.send(&format!("POST {path}/rollback"), json!({"version": first_version})).expect(200);
        }
        put_rules(2);
        let last_version = put_rules(1);
        if is_confirmed_here {
            tenant.run(&rollback).expect(0, "1 rule added");
            tenant.run(&rollback).expect(0, "1 removed");
        } else {
            tenant.run(&rollback).expect(2, "not confirmed on this machine");
            assert_eq!(tenant.get(&path)["version"], last_version);
        }
    }
}

#[test]
fn repeat_of_an_uncommitted_rollback_does_not_undo_a_later_write_of_the_same_token() {
    let tenant = SHARED.create_tenant("rollback-repeater");
    let put_rules = |count: u16| {
        let rules = Vec::from_iter((1..=count).map(create_rule));
        tenant.send("PUT /v1/policies/rollback-repeater.a", json!({"rules": rules})).expect(200)["revision"].clone()
    };
    let set_quota =
        |count| drop(SHARED.get_operator().run(&format!("quota set rollback-repeater --max-rules {count}")));
    let rollback = "policy rollback rollback-repeater.a";
    let fail_rollback = || {
        set_quota(2);
        tenant.run(rollback).expect(4, "quota");
        set_quota(100);
    };
    let first_version = put_rules(3);
    put_rules(2);
    fail_rollback();
    let last_version = put_rules(1);
    for _ in 0..2 {
        tenant.run(rollback).expect(2, "may be a repeat");
    }
    assert_eq!(tenant.get("/v1/policies/rollback-repeater.a")["version"], last_version);
    tenant.run(&format!("{rollback} --to {first_version}")).expect(0, "2 rules added");
    // Without a write in between, the repeat takes effect, and it leaves no record.
    put_rules(2);
    fail_rollback();
    tenant.run(rollback).expect(0, "1 rule added");
    put_rules(4);
    tenant.run(rollback).expect(0, "1 removed");
}

#[test]
fn repeat_of_a_rollback_that_could_not_read_the_history_needs_a_version() {
    let tenant = SHARED.create_tenant("outage");
    let put_rules = |count: u16| {
        let rules = Vec::from_iter((1..=count).map(create_rule));
        tenant.send("PUT /v1/policies/outage.a", json!({"rules": rules})).expect(200)["revision"].clone()
    };
    let rollback = "policy rollback outage.a";
    // A definite refusal leaves no record.
    tenant.run(rollback).expect(3, "outage.a");
    put_rules(3);
    put_rules(4);
    tenant.run(rollback).expect(0, "1 removed");
    let first_version = put_rules(5);
    put_rules(2);
    tenant.run(&format!("{rollback} --api https://127.0.0.1:1 --timeout-ms 200")).expect(7, "no store node answered");
    let last_version = put_rules(1);
    for _ in 0..2 {
        tenant.run(rollback).expect(2, "ended before it had read the history");
    }
    assert_eq!(tenant.get("/v1/policies/outage.a")["version"], last_version);
    tenant.run(&format!("{rollback} --to {first_version}")).expect(0, "4 rules added");
}

#[test]
fn rollback_waits_out_the_read_limit() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    cluster.create_vm("acme", "host-0");
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    operator.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    // Two of the largest bodies use up the tenant's budget, so each further request gets 429 until they are cancelled.
    // The server asks for a body only once it has reserved its memory.
    let mut uploads = ["PUT /v1/policies/acme.a"; 2].map(|request| send_header(&cluster, &tenant.token, request));
    uploads.iter_mut().for_each(|upload| assert_eq!(read_status_line(upload), "HTTP/1.1 100"));
    let has_refused = |operation: &str| {
        operator.send("GET /metrics", Null).text.contains(&format!(r#"operation="{operation}",status="429""#))
    };
    thread::scope(|scope| {
        let rollback = scope.spawn(|| tenant.run("policy rollback acme.web"));
        wait_until("the rollback's read is refused", || has_refused("get_policy"));
        drop(uploads);
        rollback.join().unwrap().expect(0, "enforced");
    });
}

#[test]
fn refusal_has_its_exit_code_only_if_the_command_changed_nothing() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    operator.run("host cordon host-0").expect(0, "host-0");
    operator.run("vm create web --tenant acme --host host-0").expect(4, "cordoned");
    operator.send("GET /v1/vms/web", Null).expect(404);

    operator.run("quota set acme --max-policies 1").expect(0, "acme");
    let import_policies = |ids: &[&str]| {
        let policies: Vec<_> = ids.iter().map(|id| json!({"id": id, "rules": []})).collect();
        tenant.run_with_input("policy import -", &json!({"policies": policies}).to_string())
    };
    import_policies(&["acme.a", "acme.b"]).expect(1, "after 1 write");
    import_policies(&["acme.b"]).expect(4, "quota");
    assert_eq!(list_fields(&tenant.get("/v1/policies")["items"], "id"), ["acme.a"]);
}

#[test]
fn fleet_policy_affects_every_vm() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let operator = cluster.get_operator();
    ["acme", "globex"].into_iter().for_each(|tenant| cluster.create_vm(tenant, "host-0"));
    operator.send("PUT /v1/policies/block-list", json!({"rules": []})).expect(200);
    operator.run("fleet-policies set block-list").expect(0, "enforced");
    let rules = json!([create_rule(1)]).to_string();
    operator.run_with_input("policy apply block-list - --dry-run", &rules).expect(0, "affects 2 VMs on 1 host");
}

#[test]
fn new_tenant_of_a_vm_reads_only_its_own_drops() {
    SHARED.create_vm("former", "host-0");
    let (operator, successor) = (SHARED.get_operator(), SHARED.create_tenant("successor"));
    let list_ports = |user: &User| -> Vec<_> {
        let drops = user.get("/v1/vms/former-vm/drops")["drops"].clone();
        drops.as_array().unwrap().iter().map(|drop| drop["header"]["destination_port"].as_u64().unwrap()).collect()
    };
    // Drops are sampled.
    let log_drop = |port: u16| {
        wait_until("the drop is logged", || {
            !SHARED.is_forwarded("host-0", "former-vm", port) && list_ports(&operator).contains(&port.into())
        });
    };
    log_drop(22);
    operator.send("PUT /v1/vms/former-vm", json!({"tenant": "successor", "policies": []})).expect(200);
    log_drop(23);
    let ports = list_ports(&successor);
    assert!(ports.contains(&23) && !ports.contains(&22), "{ports:?}");
}

#[test]
fn new_tenant_of_a_vm_reads_only_its_own_counters() {
    SHARED.create_vm("seller", "host-0");
    let (operator, buyer) = (SHARED.get_operator(), SHARED.create_tenant("buyer"));
    let read_figures = |user: &User| {
        let traffic = user.get("/v1/vms/seller-vm/drops");
        json!([traffic["ingress"], traffic["connections"], traffic["drops"].as_array().unwrap().len()])
    };
    assert!(SHARED.is_forwarded("host-0", "seller-vm", 80) && !SHARED.is_forwarded("host-0", "seller-vm", 22));
    // The second host inherits these figures, and adds its own.
    operator.run("vm migrate seller-vm --to host-1").expect(0, "");
    assert!(SHARED.is_forwarded("host-1", "seller-vm", 80));
    wait_until("both hosts' packets are counted", || read_figures(&operator)[0]["forwarded"] == 2);
    operator.send("PATCH /v1/vms/seller-vm", json!({"tenant": "buyer", "policies": []})).expect(200);
    assert!(!SHARED.is_forwarded("host-1", "seller-vm", 23));
    assert_eq!(read_figures(&buyer), json!([{"forwarded": 0, "dropped": {"no_matching_rule": 1}}, 0, 1]));
}

#[test]
fn host_that_lacks_a_change_of_tenant_reports_no_counters_to_the_new_one() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let (operator, buyer) = (cluster.get_operator(), cluster.create_tenant("buyer"));
    assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
    cluster.pause_node("relay-0").unwrap();
    operator.send("PATCH /v1/vms/acme-vm?wait=false", json!({"tenant": "buyer", "policies": []})).expect(202);
    // The host may get the change from the store node meanwhile.
    let reply = buyer.send("GET /v1/vms/acme-vm/drops", Null);
    assert!(reply.status == 502 || reply.expect(200)["ingress"]["forwarded"] == 0, "{}", reply.text);
}

#[test]
fn write_that_takes_no_body_refuses_one() {
    SHARED.create_vm("bodiless", "host-0");
    let operator = SHARED.get_operator();
    for request in ["DELETE /v1/vms/bodiless-vm", "DELETE /v1/quotas/bodiless", "PUT /v1/cluster/voters/store-0"] {
        operator.send(request, json!({"dry_run": true})).expect_problem(400, "takes no request body");
    }
    operator.send("DELETE /v1/vms/bodiless-vm", json!({})).expect(200);
}
