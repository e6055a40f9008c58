//! Reconciliation after a restore.

use std::ffi::OsStr;
use std::fs;

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use super::fixture::{TestCluster, User, approve_tokens, assert_contains, create_rule, list_fields, wait_until};

/// A late renewal must not make a host's lease end half a lease before another's.
const LEASE_MS: u64 = 5000;

/// Starts the store from the file `backup`, and approves its tokens.
fn replace_store(cluster: &TestCluster) {
    cluster.kill_node("store-0").unwrap();
    let backup = cluster.get_directory().join("backup");
    let flags = ["--confirm-stopped", "--resume-with-old-rules", "--from-backup"].map(OsStr::new);
    cluster.restore_store("store-0", &[&flags[..], &[backup.as_os_str()]].concat()).unwrap();
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    approve_tokens(cluster);
}

/// Returns the flag that accepts the lost changes of the current history.
pub(super) fn build_acceptance_flag(operator: &User) -> String {
    format!("--accept-lost-changes {}", operator.get("/v1/cluster")["history_id"])
}

/// Restores the file `backup`, and waits until `live_host_count` hosts have new sessions.
pub(super) fn restore_backup(cluster: &TestCluster, live_host_count: usize) {
    replace_store(cluster);
    crate::history::wait_for_restore(cluster);
    wait_until("the hosts have new sessions", || {
        let run = cluster.get_operator().run("host list --state live --json");
        serde_json::from_str::<Value>(&run.stdout).is_ok_and(|page| page["items"][live_host_count - 1].is_object())
    });
}

fn list_differences(operator: &User, query: &str) -> Vec<String> {
    let format_difference = |item: &Value| {
        let state = if item["blocked_reason"].is_null() { "" } else { " blocked" };
        format!("{} {} {} {}{state}", item["vm"], item["kind"], item["host"], item["changed_fields"]).replace('"', "")
    };
    let plan = operator.get(&format!("/v1/reconciliation?{query}"));
    plan["differences"].as_array().unwrap().iter().map(format_difference).collect()
}

fn load_vms(operator: &User, vms: &[(&str, &str)], policy: &str) {
    let vms = vms.iter().map(|(id, host)| json!({"id": id, "tenant": "acme", "policies": [policy], "host": host}));
    let bulk = json!({"policies": [{"id": policy, "rules": [create_rule(80)]}], "vms": Vec::from_iter(vms)});
    operator.send("POST /v1/bulk", bulk).expect(200);
}

#[test]
fn one_command_applies_what_the_hosts_report_once_it_is_confirmed() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(LEASE_MS));
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    load_vms(
        &operator,
        &["kept", "moved", "deleted", "changed", "staged", "open"].map(|id| (id, "host-0")),
        "acme.web",
    );
    operator.send("PUT /v1/policies/guard", json!({"rules": []})).expect(200);
    operator.run("vm migrate staged --to host-1 --prepare").expect(0, "");
    operator.run("vm migrate open --to host-1 --prepare").expect(0, "");
    operator.run("cluster reconcile --dry-run").expect(4, "no recent restore");
    operator.run("cluster backup backup").expect(0, "wrote");
    let seen_sequence = tenant.get("/v1/audit")["next"].clone();

    operator.run("vm migrate moved --to host-1").expect(0, "");
    operator.run("vm migrate staged --cutover").expect(0, "");
    operator.run("vm delete deleted").expect(0, "");
    operator.send("PATCH /v1/vms/changed", json!({"operator_policies": ["guard"]})).expect(200);
    load_vms(&operator, &[("created", "host-1")], "acme.web");
    load_vms(&operator, &[("orphan", "host-1")], "acme.new");
    tenant.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(443)]})).expect(200);
    operator.run("fleet-policies set guard").expect(0, "");
    restore_backup(&cluster, 2);

    // The backup has the audit trail, and a reader learns that the later records are lost.
    assert_contains(&tenant.run("audit list").expect(0, "POST /v1/bulk").stderr, "dropped by retention or a restore");
    tenant.run(&format!("audit list --after {seen_sequence} --fail-on-gap")).expect(1, "dropped");
    let expected = [
        "changed changed host-0 [operator_policies]",
        "created created host-1 [policies,tenant]",
        "deleted deleted null [] blocked",
        "moved moved host-1 []",
        "orphan created host-1 [policies,tenant] blocked",
        "staged moved host-1 []",
    ];
    assert_eq!(list_differences(&operator, ""), expected);
    let dry_run = operator.run("cluster reconcile --dry-run");
    dry_run.expect(0, "2 created, 2 moved, 1 changed, 1 deleted; 2 blocked").expect(0, "are lost: acme.new,acme.web");
    dry_run.expect(0, "policy acme.new does not exist").expect(0, r#"operator_policies=["guard"]"#);
    dry_run.expect(0, "the list of fleet policies changed");
    operator.run("fleet-policies set guard").expect(0, "");
    assert_eq!(operator.get("/v1/reconciliation")["are_fleet_policies_outdated"], false);
    tenant.run("cluster reconcile --dry-run").expect(5, "operator");
    operator.run("cluster reconcile").expect(1, "not confirmed");
    let list_open_gates = |host| -> Vec<_> {
        let vms = ["created", "deleted", "kept", "moved", "open", "orphan", "staged"];
        vms.into_iter().filter(|vm| cluster.is_forwarded(host, vm, 80)).collect()
    };
    assert!(list_open_gates("host-1").is_empty(), "a host's claim has opened a gate");

    operator.run_with_input("cluster reconcile", "yes\n").expect(1, "0 failed, 2 blocked");
    operator.run("vm delete deleted").expect(0, "");
    assert_eq!(list_open_gates("host-1"), ["created", "moved", "staged"]);
    wait_until("host-0 has its other VMs", || list_open_gates("host-0") == ["kept", "open"]);
    assert_eq!(tenant.get("/v1/vms/changed")["operator_policies"], json!(["guard"]));
    tenant.run("audit list --resource vms/moved").expect(0, "POST /v1/reconciliation  vms/moved");

    // A later change is no difference.
    operator.run("vm delete created").expect(0, "");
    operator.run("vm migrate moved --to host-0").expect(0, "");
    tenant.send("PUT /v1/policies/acme.new", json!({"rules": [create_rule(80)]})).expect(200);
    // Neither patch says anything about the lost rule, but a file with the whole policy does.
    tenant.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    let version = format!("\"{}\"", tenant.get("/v1/policies/acme.web")["version"]);
    let patch = json!({"add": [create_rule(23)]});
    tenant.with_header("if-match", &version).send("PATCH /v1/policies/acme.web", patch).expect(200);
    let run = operator.run_with_input("cluster reconcile", "yes\n");
    assert_contains(&run.expect(1, "have lost changes").stdout, "reconciled 1 VM");
    let policy = json!({"rules": [create_rule(80), create_rule(443)]});
    fs::write(cluster.get_directory().join("web.json"), policy.to_string()).unwrap();
    tenant.run("policy apply acme.web web.json").expect(0, "");
    operator.run(&format!("cluster reconcile {}", build_acceptance_flag(&operator))).expect(0, "reconciled 0 VMs");
    assert_eq!(list_open_gates("host-1"), ["orphan", "staged"]);
    assert_eq!(list_differences(&operator, ""), Vec::<String>::new());
}

#[test]
fn unreported_host_blocks_deletions_and_a_plan_overrides_no_later_change() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(LEASE_MS));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("a", "host-0"), ("b", "host-0"), ("c", "host-0"), ("d", "host-2")], "acme.web");
    operator.run("cluster backup backup").expect(0, "wrote");
    for (vm, host) in [("a", "host-1"), ("b", "host-1"), ("c", "host-2")] {
        operator.run(&format!("vm migrate {vm} --to {host}")).expect(0, "");
    }
    restore_backup(&cluster, 3);
    cluster.kill_node("host-2").unwrap();
    assert_eq!(list_differences(&operator, "")[2..], ["c deleted null [] blocked"]);
    assert_eq!(list_differences(&operator, "ignore_unreported_hosts=true")[2..], ["c deleted null [] blocked"]);

    let plan = operator.run("cluster reconcile --dry-run --json").expect_json();
    assert_eq!(list_fields(&plan["unreported_hosts"], "host"), ["host-2"]);
    let request = |history_id: &Value, range: std::ops::Range<usize>| json!({"history_id": history_id, "differences": plan["differences"].as_array().unwrap()[range]});
    operator.send("POST /v1/reconciliation", request(&plan["history_id"], 0..3)).expect_problem(400, "blocked_reason");
    operator.send("POST /v1/reconciliation", request(&json!(1), 0..1)).expect_problem(409, "make a new plan");
    let keyed_operator = operator.with_header("idempotency-key", "once");
    for _ in 0..2 {
        let result = keyed_operator.send("POST /v1/reconciliation", request(&plan["history_id"], 0..1)).expect(200);
        assert_eq!(result, json!({"enforced_count": 1, "failures": []}));
    }
    operator.run("vm migrate a --to host-0").expect(0, "");
    fs::write(cluster.get_directory().join("plan.json"), plan.to_string()).unwrap();
    let run = operator.run("cluster reconcile --plan plan.json");
    assert_contains(&run.expect(1, "1 failed, 1 blocked").stdout, "VM a was placed after the restore");
    assert_eq!(list_fields(&operator.get("/v1/vms")["items"], "host"), ["host-0", "host-1", "host-0", "host-2"]);

    let mut deletion = operator.get("/v1/reconciliation");
    deletion["differences"][0]["blocked_reason"] = Value::Null;
    operator.send("PATCH /v1/vms/c", json!({"policies": []})).expect(200);
    assert_eq!(list_differences(&operator, "ignore_unreported_hosts=true"), ["c deleted null [] blocked"]);
    let request = json!({"history_id": deletion["history_id"], "differences": deletion["differences"]});
    let failures = json!([{"vm": "c", "detail": "VM c was changed after the restore"}]);
    assert_eq!(operator.send("POST /v1/reconciliation", request).expect(200)["failures"], failures);

    operator.run("vm delete c").expect(0, "");
    operator.run(&format!("cluster reconcile {}", build_acceptance_flag(&operator))).expect(1, "hosts did not report");
    operator.run("cluster reconcile --ignore-unreported-hosts").expect(0, "reconciled 0 VMs");
}

#[test]
fn second_restore_of_one_backup_hides_no_lost_write_and_undoes_no_answer() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(LEASE_MS));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("a", "host-0"), ("b", "host-0")], "acme.web");
    operator.send("PUT /v1/policies/guard", json!({"rules": []})).expect(200);
    operator.run("cluster backup backup").expect(0, "wrote");
    load_vms(&operator, &[("c", "host-0"), ("d", "host-0")], "acme.web");
    for vm in ["a", "b"] {
        operator.send(&format!("PATCH /v1/vms/{vm}"), json!({"operator_policies": ["guard"]})).expect(200);
    }
    restore_backup(&cluster, 1);
    // A live session may not have its first lease yet, and its host would be named.
    wait_until("the gate is open", || cluster.is_forwarded("host-0", "a", 80));
    restore_backup(&cluster, 1);
    operator.send("PATCH /v1/vms/b", json!({"operator_policies": []})).expect(200);
    operator.send("DELETE /v1/vms/d", Value::Null).expect(404);
    let expected = ["a changed host-0 [operator_policies] blocked", "c created host-0 [policies,tenant] blocked"];
    assert_eq!(list_differences(&operator, ""), expected);

    let mut plan = operator.get("/v1/reconciliation");
    plan["differences"].as_array_mut().unwrap().iter_mut().for_each(|item| item["blocked_reason"] = Value::Null);
    fs::write(cluster.get_directory().join("plan.json"), plan.to_string()).unwrap();
    let command = format!("cluster reconcile --plan plan.json {}", build_acceptance_flag(&operator));
    operator.run(&command).expect(0, "reconciled 2 VMs");
    assert!(cluster.is_forwarded("host-0", "c", 80));
    assert_eq!(list_differences(&operator, ""), Vec::<String>::new());
}

#[test]
fn restarted_agent_reports_what_it_held_before_the_restore_unless_it_missed_the_end_of_a_history() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(LEASE_MS));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("web", "host-0")], "acme.web");
    operator.run("cluster backup backup").expect(0, "wrote");
    operator.run("vm update web --serves-dhcp true").expect(0, "");
    replace_store(&cluster);
    let file = cluster.get_directory().join("data/host-0/final-views");
    wait_until("the agent has written its view", || file.exists());
    let restart_agent = || {
        cluster.restart_node("host-0", RestartDisk::Current).unwrap();
        crate::history::wait_for_restore(&cluster);
        wait_until("the gate is open", || cluster.is_forwarded("host-0", "web", 80));
    };
    cluster.kill_node("host-0").unwrap();
    restart_agent();
    assert_eq!(list_differences(&operator, ""), ["web changed host-0 [serves_dhcp]"]);
    assert_eq!(operator.get("/v1/reconciliation")["unreported_hosts"], json!([]));

    // No file shows this answer, so the lost write must not be proposed as if nothing had replaced it.
    operator.run("vm update web --serves-dhcp false").expect(0, "");
    cluster.kill_node("host-0").unwrap();
    replace_store(&cluster);
    restart_agent();
    assert_eq!(list_differences(&operator, ""), [""; 0]);
    assert_eq!(list_fields(&operator.get("/v1/reconciliation")["unreported_hosts"], "host"), ["host-0"]);
}

#[test]
fn every_restore_fails_until_its_lost_changes_are_accepted() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(LEASE_MS));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("web", "host-0")], "acme.web");
    operator.run("cluster backup backup").expect(0, "wrote");
    // No host learns of this write.
    operator.send("PUT /v1/policies/acme.unattached", json!({"rules": []})).expect(200);
    restore_backup(&cluster, 1);
    let (plan, flag) = (operator.get("/v1/reconciliation"), build_acceptance_flag(&operator));
    assert_eq!([&plan["differences"], &plan["unreported_hosts"]], [&json!([]); 2]);
    let run = operator.run("cluster reconcile --ignore-unreported-hosts");
    let last_revision = plan["hosts"][0]["last_revision"].as_u64().unwrap();
    assert_contains(&run.expect(1, &flag).stderr, &format!("host-0  {last_revision}"));
    operator.run("cluster status").expect(0, &flag);
    assert_eq!(operator.get("/v1/cluster")["unaccepted_loss_after_revision"], plan["backup_revision"]);

    // The client of release 0.3 sends this before it exits with 0.
    let request = json!({"history_id": plan["history_id"], "differences": [], "are_hosts_checked": true});
    operator.send("POST /v1/reconciliation", request).expect_problem(409, &flag);
    operator.run("cluster reconcile --accept-lost-changes 7").expect(1, "is for history");
    operator.send("POST /v1/reconciliation/accept", json!({"history_id": 7})).expect_problem(409, "history_id is 7");
    let reader = cluster.create_user(json!({"id": "reader", "role": "read_only"}));
    reader.run(&format!("cluster reconcile {flag}")).expect(5, "token reader is read-only");
    fs::write(cluster.get_directory().join("plan.json"), plan.to_string()).unwrap();
    operator.run("cluster reconcile --plan plan.json").expect(1, &flag);

    operator.run(&format!("cluster reconcile {flag}")).expect(0, "reconciled 0 VMs");
    reader.run("cluster reconcile").expect(0, "reconciled 0 VMs");
    assert_eq!(operator.get("/v1/cluster")["unaccepted_loss_after_revision"], Value::Null);
    operator.run("audit list").expect(0, "POST /v1/reconciliation/accept");

    operator.run("cluster backup backup").expect(0, "wrote");
    restore_backup(&cluster, 1);
    operator.run("cluster reconcile").expect(1, "--accept-lost-changes");
    operator.run(&format!("cluster reconcile {flag}")).expect(1, "is for history");
    operator.run(&format!("cluster reconcile --plan plan.json {flag}")).expect(4, "make a new plan");
}

#[test]
fn agent_that_has_had_no_session_since_a_restore_keeps_its_views_through_the_next() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(1000));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("web", "host-0")], "acme.web");
    operator.run("cluster backup backup").expect(0, "wrote");
    operator.run("vm update web --serves-dhcp true").expect(0, "");
    replace_store(&cluster);
    let file = cluster.get_directory().join("data/host-0/final-views");
    wait_until("the agent has written its view", || file.exists());
    cluster.kill_node("host-0").unwrap();
    replace_store(&cluster);
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    crate::history::wait_for_restore(&cluster);
    wait_until("the gate is open", || cluster.is_forwarded("host-0", "web", 80));
    assert_eq!(list_differences(&operator, ""), ["web changed host-0 [serves_dhcp]"]);
}

#[test]
fn difference_that_is_refused_with_its_request_fails_no_other() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(LEASE_MS));
    let operator = cluster.get_operator();
    load_vms(&operator, &[("kept", "host-0")], "acme.web");
    operator.run("cluster backup backup").expect(0, "wrote");
    load_vms(&operator, &["created", "invalid", "unplaced"].map(|id| (id, "host-0")), "acme.web");
    restore_backup(&cluster, 1);
    operator.run("vm unplace unplaced").expect(3, "unplaced");

    let mut plan = operator.get("/v1/reconciliation");
    plan["differences"][1]["spec"] = Value::Null;
    fs::write(cluster.get_directory().join("plan.json"), plan.to_string()).unwrap();
    let run = operator.run("cluster reconcile --plan plan.json");
    assert_contains(&run.expect(1, "1 failed").stdout, "invalid: the difference of VM invalid needs a spec");
    assert!(cluster.is_forwarded("host-0", "created", 80));
    assert_eq!(operator.get("/v1/vms/unplaced")["host"], Value::Null);
    assert_eq!(list_differences(&operator, ""), ["invalid created host-0 [policies,tenant]"]);
}
