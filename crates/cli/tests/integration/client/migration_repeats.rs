//! Steps of a migration that are repeated or reverted.

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use super::fixture::*;
use super::reconciliation::restore_backup;

/// Returns the cluster, and the epoch at which `acme-vm` is staged from host-0 to host-1.
fn stage_migration() -> (TestCluster, Value) {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2));
    cluster.create_vm("acme", "host-0");
    let change = cluster.get_operator().send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200);
    (cluster, change["epoch"].clone())
}

fn restart_source(cluster: &TestCluster) {
    cluster.stop_node("host-0").unwrap();
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    cluster.wait_until_ready().unwrap();
}

#[test]
fn recovered_migration_is_staged_again_without_an_abort() {
    let (cluster, epoch) = stage_migration();
    let operator = cluster.get_operator();
    restart_source(&cluster);
    wait_until("the source is recovered", || operator.get("/v1/vms/acme-vm")["recovered_migration_epoch"] == epoch);
    operator.run("vm migrate acme-vm --to host-1 --hook true").expect(0, "open on host-1");
    let records = operator.get("/v1/audit").to_string();
    assert!(records.contains("/migration/cutover") && !records.contains("/migration/abort"), "{records}");
}

#[test]
fn release_is_repeatable_after_the_cutover_and_a_restart() {
    let (cluster, epoch) = stage_migration();
    let (operator, directory) =
        (cluster.get_operator(), &cluster.get_manifest().find_node("host-0").unwrap().data_directory);
    let release = format!("local release acme-vm --epoch {epoch} --json --data-directory {}", directory.display());
    let released_epoch = operator.run(&release).expect_json()["epoch"].clone();
    operator.run("vm migrate acme-vm --cutover").expect(0, "");
    wait_until("host-0 has recorded the release", || directory.join("releases").exists());
    for _ in 0..2 {
        let gate = operator.run(&release).expect_json();
        assert_eq!(
            [&gate["epoch"], &gate["grant"], &gate["is_open"]],
            [&released_epoch, &json!("revoked"), &json!(false)]
        );
        restart_source(&cluster);
    }
}

#[test]
fn mistaken_cutover_is_reverted_to_a_cordoned_source() {
    let (cluster, epoch) = stage_migration();
    let (operator, abort) = (cluster.get_operator(), "POST /v1/vms/acme-vm/migration/abort");
    operator.run("host cordon host-0").expect(0, "");
    operator.run("vm migrate acme-vm --cutover").expect(0, "");
    operator.send(abort, json!({"epoch": epoch})).expect_problem(409, "already ended");
    operator.send(abort, json!({"epoch": epoch, "reverts_cutover": true, "unless_released": true})).expect(400);
    for _ in 0..2 {
        operator.send(abort, json!({"epoch": epoch, "reverts_cutover": true})).expect(200);
    }
    let cutover = operator.send("POST /v1/vms/acme-vm/migration/cutover?wait=false", json!({"epoch": epoch}));
    cutover.expect_problem(409, "a later change revoked");
    assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
}

#[test]
fn repeat_of_a_successful_cutover_is_not_superseded_by_a_restore() {
    let (cluster, epoch) = stage_migration();
    let operator = cluster.get_operator().with_header("idempotency-key", "cutover");
    let cut_over = || operator.send("POST /v1/vms/acme-vm/migration/cutover", json!({"epoch": epoch}));
    cut_over().expect(200);
    operator.run("cluster backup backup").expect(0, "");
    restore_backup(&cluster, 2);
    cut_over().expect_problem(409, "no record of whether its host was ready");
    // A 202 would name the restore's revision, which `/v1/changes` confirms.
    let repeat = operator.send("POST /v1/vms/acme-vm/migration/cutover?wait=false", json!({"epoch": epoch}));
    repeat.expect_problem(409, "no record of whether its host was ready");
}

#[test]
fn repeated_release_is_not_refused_after_a_restart_before_the_cutover() {
    let (cluster, epoch) = stage_migration();
    let (operator, directory) =
        (cluster.get_operator(), &cluster.get_manifest().find_node("host-0").unwrap().data_directory);
    let release = format!("local release acme-vm --epoch {epoch} --data-directory {}", directory.display());
    operator.run(&release).expect(0, "");
    wait_until("host-1 forwards", || cluster.is_forwarded("host-1", "acme-vm", 80));
    restart_source(&cluster);
    operator.run(&release).expect(6, "is unknown here");
}
