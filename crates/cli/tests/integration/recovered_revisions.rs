//! What `/v1/changes` and the audit trail say of the writes around a recovery.

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use crate::client::fixture::{TestCluster, User, create_rule, wait_until};
use crate::history::{STORES, power_off};

/// Without a host or a relay, no node proves a loss.
fn start_cluster(store_count: usize) -> TestCluster {
    let mut config = ClusterConfig::new(store_count, 0, 0).with_lease_ms(2000);
    config.options.witnesses = Some(0);
    TestCluster::start(&config)
}

fn write_policy(operator: &User, port: u16) -> Value {
    let request = format!("PUT /v1/policies/acme.port-{port}");
    operator.send(&request, json!({"rules": [create_rule(port)]})).expect(200)["revision"].clone()
}

#[test]
fn a_surviving_revision_is_confirmed_only_if_a_majority_of_the_disks_holds_it() {
    for (is_majority_empty, expected_status) in [(false, 200), (true, 410)] {
        let cluster = start_cluster(3);
        let operator = cluster.get_operator();
        let (leader, follower) = cluster.find_leader_and_follower();
        // Each commit then needs both other disks.
        power_off(&cluster, &[&follower]);
        let operator = operator.with_store(&leader);
        [1, 2].into_iter().for_each(|port| drop(write_policy(&operator, port)));
        let keyed_operator = operator.with_header("idempotency-key", "port-3");
        let revision = write_policy(&keyed_operator, 3);
        power_off(&cluster, &Vec::from_iter(STORES.into_iter().filter(|store| *store != follower)));
        for store in STORES {
            let disk = if is_majority_empty && store != leader { RestartDisk::Empty } else { RestartDisk::Current };
            cluster.restart_node(store, disk).unwrap();
        }
        operator.run("policy list").expect(0, "acme.port-3");
        operator.send(&format!("GET /v1/changes/{revision}"), Value::Null).expect(expected_status);

        // The same write has another way to its confirmation.
        let version = operator.get("/v1/policies/acme.port-3")["version"].clone();
        assert_eq!(version != revision, is_majority_empty);
        operator.send(&format!("GET /v1/changes/{version}"), Value::Null).expect(200);
        let policy = json!({"rules": [create_rule(3)]});
        let repeat = operator.send("PUT /v1/policies/acme.port-3?wait=false", policy.clone());
        assert_eq!(repeat.expect(202)["revision"], version);
        // A stored result in the skipped range waits even with `wait=false`.
        let keyed_repeat = keyed_operator.send("PUT /v1/policies/acme.port-3?wait=false", policy.clone());
        keyed_repeat.expect(if is_majority_empty { 200 } else { 202 });
        std::fs::write(cluster.get_directory().join("policy.json"), policy.to_string()).unwrap();
        operator.run("policy apply acme.port-3 policy.json").expect(0, "");
    }
}

#[test]
fn a_rollback_of_the_disk_is_a_gap_only_for_a_reader_of_the_lost_records() {
    let cluster = start_cluster(1);
    let operator = cluster.get_operator();
    write_policy(&operator, 1);
    let surviving_cursor = operator.get("/v1/audit")["next"].clone();
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    write_policy(&operator, 2);
    let lost_cursor = operator.get("/v1/audit")["next"].clone();
    power_off(&cluster, &["store-0"]);
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    operator.run(&format!("audit list --fail-on-gap --after {surviving_cursor}")).expect(0, "");
    operator.run(&format!("audit list --fail-on-gap --after {lost_cursor}")).expect(1, "a recovery may have lost");
}

#[test]
fn a_host_write_that_waits_for_a_recovery_commits_after_the_skip() {
    let mut config = ClusterConfig::new(3, 0, 1).with_lease_ms(2000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    let (survivor, _) = cluster.find_leader_and_follower();
    let others: Vec<_> = STORES.into_iter().filter(|store| *store != survivor).collect();
    let operator = cluster.get_operator().with_store(&survivor);
    power_off(&cluster, &others);
    wait_until("the survivor does not lead", || {
        !operator.send("GET /v1/cluster", Value::Null).text.contains("\"leader\":\"")
    });
    let revisions = std::thread::scope(|scope| {
        let send_cordon = || operator.send("PUT /v1/hosts/host-0/cordon", Value::Null).expect(200)["revision"].clone();
        let writes = [(); 16].map(|()| scope.spawn(send_cordon));
        others.iter().for_each(|store| cluster.restart_node(store, RestartDisk::Current).unwrap());
        writes.map(|write| write.join().unwrap())
    });
    for revision in revisions {
        operator.run(&format!("cluster wait {revision}")).expect(0, "is enforced");
    }
}

/// Loses two disks after a staging and an edit. Returns `None` if the log has proven the staging committed.
fn skip_staging(is_target_restarted: bool) -> Option<TestCluster> {
    let mut config = ClusterConfig::new(3, 0, 2).with_lease_ms(5000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    let (leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&leader);
    write_policy(&operator, 1);
    operator.send("PUT /v1/vms/web", json!({"tenant": "acme", "policies": ["acme.port-1"]})).expect(200);
    operator.send("POST /v1/vms/web/place", json!({"host": "host-0"})).expect(200);
    // The log records the acknowledgements so far, and no later change is acknowledged while host-1 has its lease.
    std::thread::sleep(std::time::Duration::from_secs(2));
    power_off(&cluster, &["host-1", &follower]);
    [2, 3].into_iter().for_each(|port| drop(write_policy(&operator, port)));
    let staging = operator.send("POST /v1/vms/web/migration?wait=false", json!({"target": "host-1"})).expect(202);
    operator.send("PUT /v1/policies/acme.port-1?wait=false", json!({"rules": [create_rule(4)]})).expect(202);
    power_off(&cluster, &Vec::from_iter(STORES.into_iter().filter(|store| *store != follower)));
    for node in STORES.into_iter().chain(is_target_restarted.then_some("host-1")) {
        let is_kept = node == leader || node == "host-1";
        cluster.restart_node(node, if is_kept { RestartDisk::Current } else { RestartDisk::Empty }).unwrap();
    }
    operator.run("policy list").expect(0, "acme.port-3");
    let path = format!("/v1/changes/{}?wait={is_target_restarted}", staging["revision"]);
    let reply = operator.send(&format!("GET {path}"), Value::Null);
    reply.text.contains(if is_target_restarted { "history-replaced" } else { "may have lost" }).then_some(cluster)
}

#[test]
fn a_migration_whose_staging_a_recovery_has_skipped_is_continued() {
    let cluster = (0..5).find_map(|_| skip_staging(true)).expect("no recovery has skipped the staging");
    let operator = cluster.get_operator();
    let version = operator.get("/v1/policies/acme.port-1")["version"].clone();
    operator.send(&format!("GET /v1/changes/{version}"), Value::Null).expect(200);
    operator.run("vm migrate web --to host-1 --hook /bin/true").expect(0, "");
    assert!(cluster.is_forwarded("host-1", "web", 4));
}

#[test]
fn a_skipped_staging_gets_410_only_once_its_target_is_ready() {
    let cluster = (0..5).find_map(|_| skip_staging(false)).expect("no recovery has skipped the staging");
    let operator = cluster.get_operator();
    let epoch = operator.get("/v1/vms/web")["latest_epoch"].clone();
    for query in ["wait=false", "timeout_ms=500"] {
        let reply = operator.send(&format!("GET /v1/changes/{epoch}?{query}"), Value::Null);
        assert_eq!(reply.expect(504)["state"], "unknown");
    }
    cluster.restart_node("host-1", RestartDisk::Current).unwrap();
    operator.send(&format!("GET /v1/changes/{epoch}"), Value::Null).expect(410);
}

#[test]
fn a_repeat_of_a_skipped_staging_keeps_its_result_after_the_cutover() {
    let cluster = (0..5).find_map(|_| skip_staging(true)).expect("no recovery has skipped the staging");
    let operator = cluster.get_operator();
    let epoch = operator.get("/v1/vms/web")["latest_epoch"].clone();
    let send_staging = |key, target| {
        let body = json!({"target": target, "expected_epoch": epoch});
        operator.with_header("idempotency-key", key).send("POST /v1/vms/web/migration", body)
    };
    send_staging("other-target", "host-0").expect(409);
    assert_eq!(send_staging("staging", "host-1").expect(200)["epoch"], epoch);
    operator.send("POST /v1/vms/web/migration/cutover", json!({"epoch": epoch})).expect(200);
    assert_eq!(send_staging("staging", "host-1").expect(200)["epoch"], epoch);
    send_staging("new-key", "host-1").expect(409);
}

#[test]
fn a_rollback_to_a_skipped_version_is_refused_unless_it_is_a_repeat() {
    let cluster = start_cluster(3);
    let (leader, follower) = cluster.find_leader_and_follower();
    power_off(&cluster, &[&follower]);
    let operator = cluster.get_operator().with_store(&leader);
    let put_rule = |port| {
        operator.send("PUT /v1/policies/acme.web", json!({"rules": [create_rule(port)]})).expect(200)["revision"]
            .clone()
    };
    let [_, _, version, _] = [1, 2, 3, 4].map(put_rule);
    let send_rollback = |key, version: &Value| {
        let body = json!({"version": version});
        operator.with_header("idempotency-key", key).send("POST /v1/policies/acme.web/rollback", body)
    };
    let first_revision = send_rollback("first", &version).expect(200)["revision"].clone();
    put_rule(5);
    power_off(&cluster, &Vec::from_iter(STORES.into_iter().filter(|store| *store != follower)));
    for store in STORES {
        cluster.restart_node(store, if store == leader { RestartDisk::Current } else { RestartDisk::Empty }).unwrap();
    }
    operator.run("policy list").expect(0, "acme.web");
    operator.send(&format!("GET /v1/changes/{version}"), Value::Null).expect(410);
    let renumbered_version = operator.get("/v1/policies/acme.web")["version"].clone();

    assert_eq!(send_rollback("second", &version).expect(404)["is_final"], true);
    assert_eq!(send_rollback("first", &version).expect(200)["revision"], first_revision);
    assert_eq!(operator.get("/v1/policies/acme.web")["version"], renumbered_version);
    // The refusal advises this.
    let rules = operator.get(&format!("/v1/policies/acme.web?version={version}"))["rules"].clone();
    operator.send("PUT /v1/policies/acme.web", json!({"rules": rules})).expect(200);
    send_rollback("third", &renumbered_version).expect(200);
}

#[test]
fn a_read_that_outlasts_a_recovery_waits_for_the_verification() {
    let cluster = start_cluster(3);
    let (leader, _) = cluster.find_leader_and_follower();
    let followers = Vec::from_iter(STORES.into_iter().filter(|store| *store != leader));
    let operator = cluster.get_operator().with_store(&leader);
    write_policy(&operator, 1);
    power_off(&cluster, &followers);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            // A leader that steps down first refuses the read.
            wait_until("a read succeeds", || operator.send("GET /v1/policies/acme.port-1", Value::Null).status == 200);
            operator.get("/v1/cluster")["suspension"].clone()
        });
        followers.iter().for_each(|store| cluster.restart_node(store, RestartDisk::Current).unwrap());
        assert_eq!(reader.join().unwrap(), Value::Null);
    });
}
