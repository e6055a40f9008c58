//! What `/v1/changes` and the audit trail say of the writes around a recovery.

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_protocol::lineage::TERM_STRIDE;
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
fn a_surviving_write_keeps_its_revision_and_version_with_one_disk_or_all() {
    for is_majority_empty in [false, true] {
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
        operator.send(&format!("GET /v1/changes/{revision}"), Value::Null).expect(200);
        assert_eq!(operator.get("/v1/policies/acme.port-3")["version"], revision);
        for user in [&operator, &keyed_operator] {
            let repeat = user.send("PUT /v1/policies/acme.port-3?wait=false", json!({"rules": [create_rule(3)]}));
            assert_eq!(repeat.expect(202)["revision"], revision);
        }
    }
}

#[test]
fn a_revision_that_an_election_has_passed_over_gets_410_and_is_no_audit_gap() {
    let cluster = start_cluster(3);
    let (operator, (_, follower)) = (cluster.get_operator(), cluster.find_leader_and_follower());
    let earlier = write_policy(&operator, 1).as_u64().unwrap();
    let cursor = operator.get("/v1/audit")["next"].clone();
    operator.run(&format!("cluster transfer-leadership {follower}")).expect(0, "");
    let later = write_policy(&operator, 2).as_u64().unwrap();
    for (revision, expected_status) in [(earlier, 200), (earlier + TERM_STRIDE / 2, 410), (later, 200)] {
        operator.send(&format!("GET /v1/changes/{revision}"), Value::Null).expect(expected_status);
    }
    operator.run(&format!("audit list --fail-on-gap --limit 1 --after {cursor}")).expect(0, "");
    operator.run(&format!("audit list --fail-on-gap --after {cursor}")).expect(0, "acme.port-2");
}

#[test]
fn a_bulk_load_with_more_audit_records_than_a_stride_is_refused() {
    let cluster = start_cluster(1);
    let operator = cluster.get_operator();
    let policies = (0..TERM_STRIDE).map(|index| json!({"id": format!("tenant-{index}.web"), "rules": []}));
    let reply = operator.send("POST /v1/bulk", json!({"policies": Vec::from_iter(policies)}));
    assert!(reply.expect(413)["detail"].as_str().unwrap().contains("32769 audit records"));
    assert_eq!(operator.get("/v1/policies")["items"], json!([]));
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

/// Loses two disks after a staging on a stopped host, and an edit. Returns the staged epoch too.
fn recover_staging() -> (TestCluster, Value) {
    let mut config = ClusterConfig::new(3, 0, 2).with_lease_ms(5000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    let (leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&leader);
    write_policy(&operator, 1);
    operator.send("PUT /v1/vms/web", json!({"tenant": "acme", "policies": ["acme.port-1"]})).expect(200);
    operator.send("POST /v1/vms/web/place", json!({"host": "host-0"})).expect(200);
    power_off(&cluster, &["host-1", &follower]);
    [2, 3].into_iter().for_each(|port| drop(write_policy(&operator, port)));
    let staging = operator.send("POST /v1/vms/web/migration?wait=false", json!({"target": "host-1"})).expect(202);
    operator.send("PUT /v1/policies/acme.port-1?wait=false", json!({"rules": [create_rule(4)]})).expect(202);
    power_off(&cluster, &Vec::from_iter(STORES.into_iter().filter(|store| *store != follower)));
    for store in STORES {
        cluster.restart_node(store, if store == leader { RestartDisk::Current } else { RestartDisk::Empty }).unwrap();
    }
    operator.run("policy list").expect(0, "acme.port-3");
    (cluster, staging["epoch"].clone())
}

#[test]
fn a_staging_that_survives_on_one_disk_awaits_its_target_and_is_continued() {
    let (cluster, epoch) = recover_staging();
    let operator = cluster.get_operator();
    let reply = operator.send(&format!("GET /v1/changes/{epoch}?timeout_ms=500"), Value::Null);
    assert_eq!(reply.expect(504)["state"], "committed");
    cluster.restart_node("host-1", RestartDisk::Current).unwrap();
    assert_eq!(operator.send(&format!("GET /v1/changes/{epoch}"), Value::Null).expect(200)["epoch"], epoch);
    operator.run("vm migrate web --to host-1 --hook /bin/true").expect(0, "");
    assert!(cluster.is_forwarded("host-1", "web", 4));
    assert_eq!(operator.get("/v1/vms/web")["epoch"], epoch);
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
