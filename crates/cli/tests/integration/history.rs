//! Recoveries that do or do not lose entries, restores beside running nodes, and the answer to a fence.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_harness::probe::{Prober, create_tcp_header};
use epochwall_lease::MAX_RAISED_LEASE;
use epochwall_policy::Direction;
use serde_json::{Value, json};

use crate::client::fixture::{RUNTIME, Run, TestCluster, User, approve_tokens, create_rule, wait_until};

const LEASE_MS: u64 = 2000;
pub const STORES: [&str; 3] = ["store-0", "store-1", "store-2"];

fn start_cluster(store_count: usize, witness_count: usize) -> TestCluster {
    let mut config = ClusterConfig::new(store_count, 1, 2).with_lease_ms(LEASE_MS);
    config.options.witnesses = Some(witness_count);
    let cluster = TestCluster::start(&config);
    cluster.create_vm("acme", "host-0");
    cluster
}

pub fn power_off(cluster: &TestCluster, stores: &[&str]) {
    stores.iter().for_each(|store| cluster.kill_node(store).unwrap());
    stores.iter().for_each(|store| cluster.clear_runtime_directory(store).unwrap());
}

/// Returns the suspension, once it contains `text`.
pub fn wait_for_suspension(cluster: &TestCluster, text: &str) -> String {
    let client = cluster.create_client().unwrap().with_suspension_errors();
    let mut suspension = String::new();
    wait_until(&format!("the status says {text:?}"), || {
        suspension = match RUNTIME.block_on(client.get_cluster()) {
            Ok(status) => status.suspension,
            Err(error) => error.get_problem().filter(|problem| problem.is_suspension()).map(|it| it.detail.clone()),
        }
        .unwrap_or_default();
        suspension.contains(text)
    });
    suspension
}

/// Waits until the status reports a stop, and the log of `store-0` has `count` lines that name one of `nodes` as its proof.
fn wait_for_proof(cluster: &TestCluster, nodes: &[&str], count: usize) {
    wait_for_suspension(cluster, "the store has stopped");
    wait_until(&format!("{count} log lines name one of {nodes:?}"), || {
        let log = fs::read_to_string(&cluster.get_manifest().find_node("store-0").unwrap().log_file).unwrap();
        let count_proofs = |node| log.matches(&format!("has stopped, because {node} holds revision")).count();
        nodes.iter().map(count_proofs).sum::<usize>() >= count
    });
}

/// Waits until a restored store has outlasted the old history's leases, which takes 30 s after the attestation.
pub fn wait_for_restore(cluster: &TestCluster) {
    let client = cluster.create_client().unwrap();
    let is_serving = || {
        RUNTIME
            .block_on(client.get_cluster())
            .is_ok_and(|status| status.leader.is_some() && status.suspension.is_none())
    };
    let earliest = Instant::now() + MAX_RAISED_LEASE / 2;
    wait_until("half of the wait has passed", || is_serving() || Instant::now() >= earliest);
    wait_until("the restored store serves", is_serving);
}

/// Runs the `cluster fence-witnesses` command that the suspension with `text` asks for.
pub fn attest_suspension(operator: &User, text: &str) {
    let mut suspension = String::new();
    wait_until(&format!("the status says {text:?}"), || {
        let status: Value = serde_json::from_str(&operator.run("cluster status --json").stdout).unwrap_or_default();
        suspension = status["suspension"].as_str().unwrap_or_default().to_owned();
        suspension.contains(text)
    });
    let command = suspension.split('`').find_map(|part| part.strip_prefix("epochwall ")).unwrap();
    operator.run(command).expect(0, "fenced");
}

/// Runs `store init` for `store-0` as the only voter, into `directory`.
fn restore_store(cluster: &TestCluster, directory: &str, source: &str) -> Run {
    let node = cluster.get_manifest().find_node("store-0").unwrap();
    let voter = format!("--id store-0 --voter store-0={}:{}", node.machine, node.port);
    cluster
        .get_operator()
        .run(&format!("store init --data-directory {directory} {voter} {source} --resume-with-old-rules"))
}

fn revoke_rules(cluster: &TestCluster) {
    cluster.get_operator().send("PUT /v1/policies/acme.web", json!({"rules": []})).expect(200);
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
}

#[test]
fn a_power_loss_with_intact_disks_recovers_by_itself_and_keeps_the_sessions() {
    let cluster = start_cluster(3, 3);
    let get_session = || cluster.get_operator().get("/v1/hosts/host-0")["session"].clone();
    let session = get_session();
    cluster.kill_node("host-1").unwrap();
    power_off(&cluster, &STORES);
    STORES.iter().for_each(|store| cluster.restart_node(store, RestartDisk::Current).unwrap());
    let client = cluster.create_client().unwrap();
    RUNTIME.block_on(client.get_identity()).unwrap();
    assert_eq!(get_session(), session);
    wait_until("the VM is forwarded", || cluster.is_forwarded("host-0", "acme-vm", 80));
    revoke_rules(&cluster);
}

#[test]
fn a_majority_with_empty_disks_stops_the_store_and_not_the_traffic() {
    let cluster = start_cluster(3, 3);
    let operator = cluster.get_operator();
    cluster.stop_node("store-2").unwrap();
    operator.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    power_off(&cluster, &STORES[..2]);
    STORES[..2].iter().for_each(|store| cluster.restart_node(store, RestartDisk::Empty).unwrap());
    cluster.restart_node("store-2", RestartDisk::Current).unwrap();
    wait_for_suspension(&cluster, "which its log lacks");
    operator.send("PUT /v1/policies/acme.web", json!({"rules": []})).expect_problem(503, "--from-data-directory");
    operator.run("cluster status").expect(7, "--from-data-directory");
    let backup_path = cluster.get_directory().join("backup");
    fs::write(&backup_path, "earlier backup").unwrap();
    operator.run("cluster backup backup").expect(7, "--from-data-directory");
    assert_eq!(fs::read_to_string(backup_path).unwrap(), "earlier backup");
    std::thread::sleep(Duration::from_millis(LEASE_MS));
    wait_until("the witnesses renew the lease", || cluster.is_forwarded("host-0", "acme-vm", 22));
}

#[test]
fn a_host_alone_proves_a_loss_and_a_new_history_ends_the_stop() {
    let cluster = start_cluster(1, 0);
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    cluster.get_operator().send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    power_off(&cluster, &["store-0"]);
    cluster.kill_node("relay-0").unwrap();
    cluster.restart_node("relay-0", RestartDisk::Current).unwrap();
    cluster.kill_node("host-1").unwrap();
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    wait_for_proof(&cluster, &["host-0"], 1);

    cluster.pause_node("host-0").unwrap();
    power_off(&cluster, &["store-0"]);
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    wait_for_proof(&cluster, &["host-0"], 2);
    cluster.resume_node("host-0").unwrap();

    cluster.kill_node("store-0").unwrap();
    fs::rename(cluster.get_directory().join("data/store-0"), cluster.get_directory().join("stopped")).unwrap();
    restore_store(&cluster, "data/store-0", "--from-data-directory stopped --confirm-stopped")
        .expect(0, "Created history");
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    approve_tokens(&cluster);
    wait_for_suspension(&cluster, "does not list: host-1;");
    cluster.restart_node("host-1", RestartDisk::Current).unwrap();
    wait_for_restore(&cluster);
    wait_until("the VM is open in the new history", || {
        cluster.is_forwarded("host-0", "acme-vm", 80) && !cluster.is_forwarded("host-0", "acme-vm", 22)
    });
    revoke_rules(&cluster);
}

#[test]
fn a_restarted_host_proves_a_loss() {
    let cluster = start_cluster(1, 0);
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    let change = cluster.get_operator().send("PUT /v1/policies/acme.web", json!({"rules": []})).expect(200);
    let revision = change["revision"].as_u64().unwrap();
    let path = cluster.get_directory().join("data/host-0/position");
    wait_until("the host has recorded the change", || {
        // A later effect can overwrite the change's position before it is read.
        let bytes = fs::read(&path).unwrap_or_default();
        let recorded = bytes.get(16..24).map(|field| u64::from_le_bytes(field.try_into().unwrap()));
        recorded >= Some(revision)
    });
    power_off(&cluster, &["store-0"]);
    for node in ["host-0", "host-1", "relay-0"] {
        cluster.kill_node(node).unwrap();
        cluster.restart_node(node, RestartDisk::Current).unwrap();
    }
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    // A later effect may have reached host-1 too. Only the two hosts have kept a position.
    wait_for_proof(&cluster, &["host-0", "host-1"], 1);
}

#[test]
fn a_relay_proves_the_loss_of_a_write_that_reached_no_host() {
    let cluster = start_cluster(1, 0);
    // A host could receive an entry of the cluster's start after the snapshot, and prove the loss first.
    ["host-0", "host-1"].iter().for_each(|host| cluster.kill_node(host).unwrap());
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    cluster.get_operator().send("PUT /v1/policies/acme.unattached", json!({"rules": []})).expect(200);
    // The leader states its position with its pings, and the API does not report what a relay has read.
    std::thread::sleep(Duration::from_millis(LEASE_MS));
    power_off(&cluster, &["store-0"]);
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    wait_for_proof(&cluster, &["relay-0"], 1);
}

#[test]
fn a_host_proves_the_loss_of_a_token_revocation() {
    let cluster = start_cluster(1, 0);
    let leaver = cluster.create_user(json!({"id": "leaver", "role": "operator"}));
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    let revision =
        cluster.get_operator().send("DELETE /v1/tokens/leaver", Value::Null).expect(200)["revision"].as_u64();
    let path = cluster.get_directory().join("data/host-0/position");
    wait_until("the host has recorded the revocation", || {
        let bytes = fs::read(&path).unwrap_or_default();
        bytes.get(16..24).map(|field| u64::from_le_bytes(field.try_into().unwrap())) >= revision
    });
    power_off(&cluster, &["store-0"]);
    cluster.kill_node("relay-0").unwrap();
    cluster.restart_node("relay-0", RestartDisk::Current).unwrap();
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    wait_for_suspension(&cluster, "which its log lacks");
    leaver.send("PUT /v1/policies/acme.web", json!({"rules": []})).expect_problem(503, "which its log lacks");
}

#[test]
fn a_new_leader_refuses_to_fence_running_witnesses() {
    let cluster = start_cluster(3, 3);
    let operator = cluster.get_operator();
    let sets = operator.get("/v1/cluster")["lease"]["witness_sets"].clone();
    let set = &sets.as_array().unwrap().iter().find(|set| set["kind"] == "dedicated").unwrap()["id"];
    for store in STORES {
        operator.send("PUT /v1/cluster/leader", json!({"leader": store})).expect(200);
        operator
            .send(&format!("POST /v1/cluster/witness-sets/{set}/fence"), Value::Null)
            .expect_problem(409, "are running");
    }
}

#[test]
fn a_host_reports_its_certificate_to_a_restored_store() {
    let cluster = start_cluster(1, 0);
    let operator = cluster.get_operator();
    let find_serial = || {
        let page = operator.get("/v1/certificates");
        page["items"]
            .as_array()
            .unwrap()
            .iter()
            .find(|item| item["node"] == "agent/host-0")
            .map(|item| item["serial"].clone())
    };
    wait_until("the host has reported", || find_serial().is_some());
    let old_serial = find_serial();
    operator.run("cluster backup backup").expect(0, "wrote");
    operator
        .run("certificate rotate --authority-directory certificates --output-directory certificates host-0")
        .expect(0, "");
    cluster.kill_node("store-0").unwrap();
    restore_backup(&cluster, "restored", "--confirm-stopped");
    start_store_from(&cluster, "restored");
    wait_for_restore(&cluster);
    wait_until("the host has reported its new certificate", || find_serial() != old_serial);
}

#[test]
fn a_backup_writes_through_a_symbolic_link_and_replaces_only_a_regular_file() {
    let cluster = start_cluster(1, 0);
    let (directory, operator) = (cluster.get_directory(), cluster.get_operator());
    fs::create_dir(directory.join("volume")).unwrap();
    std::os::unix::fs::symlink("volume/backup", directory.join("link")).unwrap();
    for _ in ["the target is missing", "it exists"] {
        operator.run("cluster backup link").expect(0, "wrote");
        assert!(directory.join("link").is_symlink() && directory.join("volume/backup").is_file());
    }
    let _listener = std::os::unix::net::UnixListener::bind(directory.join("socket")).unwrap();
    operator.run("cluster backup socket").expect(1, "not a regular file");
}

#[test]
fn a_restore_is_refused_while_an_old_store_node_runs() {
    let cluster = start_cluster(3, 0);
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    restore_store(&cluster, "restored", "--from-backup backup").expect(1, "store-0 still accepts connections");
    cluster.kill_node("store-0").unwrap();
    for source in
        ["--from-backup backup --confirm-stopped", "--from-data-directory data/store-0 --confirm-other-disks-lost"]
    {
        restore_store(&cluster, "restored", source).expect(1, "store-1 still accepts connections");
    }
}

#[test]
fn a_restore_needs_the_directories_of_a_majority_and_takes_the_most_advanced() {
    let cluster = start_cluster(3, 0);
    cluster.get_operator().send("PUT /v1/cluster/leader", json!({"leader": "store-0"})).expect(200);
    cluster.kill_node("store-2").unwrap();
    cluster.get_operator().send("PUT /v1/policies/acme.later", json!({"rules": []})).expect(200);
    power_off(&cluster, &["store-0", "store-1"]);
    let [current, lagging] = ["store-1", "store-2"].map(|store| format!("--from-data-directory data/{store}"));
    restore_store(&cluster, "refused", &lagging).expect(1, "directories of 2 different voters");
    restore_store(&cluster, "refused", &format!("{lagging} {lagging}/.")).expect(1, "is named twice");
    let copy = cluster.snapshot_disk("store-2").unwrap();
    restore_store(&cluster, "refused", &format!("{lagging} --from-data-directory {}", copy.get_path().display()))
        .expect(1, "directories of 2 different voters");
    restore_store(&cluster, "first", &format!("{lagging} {current}")).expect(0, "with 2 policies");
    restore_store(&cluster, "second", &format!("{current} {lagging}")).expect(0, "with 2 policies");
    restore_store(&cluster, "refused", &format!("{lagging} --from-data-directory first"))
        .expect(1, "different clusters");
    restore_store(&cluster, "third", &format!("{lagging} --confirm-other-disks-lost")).expect(0, "Created history");
}

#[test]
fn a_restore_refuses_a_directory_with_entries_that_a_recovery_has_lost() {
    let cluster = start_cluster(1, 0);
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    cluster.get_operator().send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    power_off(&cluster, &["store-0"]);
    let data_directory = cluster.get_directory().join("data/store-0");
    fs::rename(&data_directory, cluster.get_directory().join("later")).unwrap();
    fs::create_dir(&data_directory).unwrap();
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    wait_for_suspension(&cluster, "which its log lacks");
    cluster.kill_node("store-0").unwrap();
    let sources = "--from-data-directory data/store-0 --from-data-directory later";
    restore_store(&cluster, "refused", sources).expect(1, "because a recovery continued without them");
}

#[test]
fn a_damaged_log_is_a_source_only_if_the_loss_is_accepted() {
    let cluster = start_cluster(1, 0);
    for id in ["damaged", "later", "last"] {
        cluster.get_operator().send(&format!("PUT /v1/policies/acme.{id}"), json!({"rules": []})).expect(200);
    }
    cluster.kill_node("store-0").unwrap();
    let marker = b"acme.damaged";
    for entry in fs::read_dir(cluster.get_directory().join("data/store-0")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(offset) = bytes.windows(marker.len()).position(|window| window == marker) {
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    let source = "--from-data-directory data/store-0";
    restore_store(&cluster, "restored", source).expect(1, "the log is damaged");
    restore_store(&cluster, "restored", &format!("{source} --accept-damaged-log")).expect(0, "with 1 policies");
}

/// Restores the file `backup` into `directory`, while the cluster's only store node is stopped.
pub fn restore_backup(cluster: &TestCluster, directory: &str, flags: &str) {
    restore_store(cluster, directory, &format!("--from-backup backup {flags}")).expect(0, "Created history");
}

/// Starts `store-0` with the restored `directory` as its data directory, and approves the tokens.
pub fn start_store_from(cluster: &TestCluster, directory: &str) {
    let data_directory = cluster.get_directory().join("data/store-0");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(cluster.get_directory().join(directory), data_directory).unwrap();
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    approve_tokens(cluster);
}

/// Waits until `acme-vm` is open at an epoch above `previous_epoch`, and returns that epoch.
fn wait_for_later_epoch(cluster: &TestCluster, previous_epoch: u64) -> u64 {
    let header = create_tcp_header(([203, 0, 113, 9], 50_000), ([10, 0, 0, 5], 80));
    let prober = RUNTIME.block_on(Prober::new(cluster.get_manifest())).unwrap();
    let mut epoch = 0;
    wait_until(&format!("the VM is open above epoch {previous_epoch}"), || {
        let reply = RUNTIME.block_on(prober.send_packet("host-0", "acme-vm", Direction::Ingress, &header)).unwrap();
        epoch = reply.epoch;
        reply.is_forwarded() && epoch > previous_epoch
    });
    epoch
}

#[test]
fn a_restore_waits_for_hosts_whose_lease_is_longer_than_its_backups() {
    let cluster = start_cluster(1, 0);
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    let restore = |flags: &str| {
        cluster.kill_node("store-0").unwrap();
        restore_backup(&cluster, "restored", flags);
        start_store_from(&cluster, "restored");
    };
    let epoch = wait_for_later_epoch(&cluster, 0);
    restore_store(&cluster, "restored", "--from-backup backup --lease-ms 30001").expect(1, "at most 30000 ms");
    restore(&format!("--lease-ms {} --confirm-stopped", 4 * LEASE_MS));
    wait_for_restore(&cluster);
    wait_for_later_epoch(&cluster, epoch);

    // The paused hosts keep their leases, and cannot report their duration.
    ["host-0", "host-1"].iter().for_each(|host| cluster.pause_node(host).unwrap());
    cluster.kill_node("relay-0").unwrap();
    restore("--confirm-stopped");
    ["host-0", "host-1"].iter().for_each(|host| drop(wait_for_suspension(&cluster, host)));
    let operator = cluster.get_operator();
    assert_eq!(operator.get("/v1/vms/acme-vm")["host"], "host-0");
    let revoke = |query| operator.send(&format!("PUT /v1/policies/acme.web{query}"), json!({"rules": []}));
    revoke("?timeout_ms=7000").expect_problem(503, "fence-witnesses");
    operator.send("DELETE /v1/hosts/host-1?timeout_ms=500", Value::Null).expect_problem(503, "fence-witnesses");
    ["host-0", "host-1"].iter().for_each(|host| cluster.resume_node(host).unwrap());
    wait_for_restore(&cluster);
    revoke("").expect(200);
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
}

#[test]
fn a_restore_reads_the_records_of_restarted_nodes_despite_an_attestation_and_needs_one_without_them() {
    let cluster = start_cluster(1, 3);
    let (hosts, witnesses) = (["host-0", "host-1"], ["witness-0", "witness-1", "witness-2"]);
    let count_sets = || cluster.get_operator().get("/v1/cluster")["lease"]["witness_sets"].as_array().unwrap().len();
    witnesses.iter().for_each(|witness| cluster.kill_node(witness).unwrap());
    wait_until("the dedicated set is retired", || count_sets() == 1);
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    witnesses.iter().for_each(|witness| cluster.restart_node(witness, RestartDisk::Current).unwrap());
    let record_path = cluster.get_directory().join("data/host-0/witnesses.json");
    wait_until("the host has recorded the new set", || {
        let record: Value = serde_json::from_slice(&fs::read(&record_path).unwrap()).unwrap();
        record["sets"].as_array().unwrap().len() == 2
    });
    revoke_rules(&cluster);
    witnesses.iter().for_each(|witness| cluster.pause_node(witness).unwrap());
    let restore = |is_store_rebooted: bool, removed_host_files: &[&str], flags| {
        cluster.kill_node("store-0").unwrap();
        if is_store_rebooted {
            cluster.clear_runtime_directory("store-0").unwrap();
        }
        for host in hosts {
            cluster.kill_node(host).unwrap();
            let directory = cluster.get_directory().join("data").join(host);
            removed_host_files.iter().for_each(|name| fs::remove_file(directory.join(name)).unwrap());
            cluster.restart_node(host, RestartDisk::Current).unwrap();
        }
        restore_backup(&cluster, "restored", flags);
        start_store_from(&cluster, "restored");
    };
    let record = fs::read(&record_path).unwrap();
    restore(false, &["witnesses.json"], "--confirm-stopped");
    wait_for_suspension(&cluster, "a node has recorded: witness-");
    restore(true, &["witnesses.json"], "");
    wait_for_suspension(&cluster, "cannot know every witness");
    fs::write(record_path, record).unwrap();
    restore(true, &[], "--confirm-stopped");
    wait_for_suspension(&cluster, "a node has recorded: witness-");
    witnesses.iter().for_each(|witness| cluster.kill_node(witness).unwrap());
    attest_suspension(&cluster.get_operator(), "a node has recorded: witness-");
    wait_for_later_epoch(&cluster, 0);
}

/// Starting two restores in reverse order is equivalent to stepping the wall clock back between them.
#[test]
fn a_restore_with_an_earlier_history_id_raises_the_epochs_by_itself() {
    let cluster = start_cluster(1, 0);
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    let first_epoch = wait_for_later_epoch(&cluster, 0);
    cluster.kill_node("store-0").unwrap();
    restore_backup(&cluster, "earlier", "--confirm-stopped");
    restore_backup(&cluster, "later", "");
    start_store_from(&cluster, "later");
    attest_suspension(&cluster.get_operator(), "cannot know every witness");
    let later_epoch = wait_for_later_epoch(&cluster, first_epoch);

    cluster.kill_node("store-0").unwrap();
    start_store_from(&cluster, "earlier");
    wait_for_restore(&cluster);
    wait_for_later_epoch(&cluster, later_epoch);
    revoke_rules(&cluster);
}

#[test]
fn an_attestation_restarts_a_restore_that_a_late_host_has_stopped() {
    let cluster = start_cluster(1, 0);
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    let first_epoch = wait_for_later_epoch(&cluster, 0);
    cluster.kill_node("store-0").unwrap();
    restore_backup(&cluster, "earlier", "--confirm-stopped");
    restore_backup(&cluster, "later", "--confirm-stopped");
    start_store_from(&cluster, "later");
    wait_for_restore(&cluster);
    let later_epoch = wait_for_later_epoch(&cluster, first_epoch);

    let late_nodes = ["host-0", "host-1", "relay-0"];
    late_nodes.iter().for_each(|node| cluster.pause_node(node).unwrap());
    cluster.kill_node("store-0").unwrap();
    start_store_from(&cluster, "earlier");
    // The next leader is not the history's first.
    wait_for_suspension(&cluster, "does not list: host-");
    cluster.kill_node("store-0").unwrap();
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    late_nodes.iter().for_each(|node| cluster.resume_node(node).unwrap());
    attest_suspension(&cluster.get_operator(), "the restored store has stopped");
    wait_for_restore(&cluster);
    wait_for_later_epoch(&cluster, later_epoch);
    revoke_rules(&cluster);
}

#[test]
fn a_fence_does_not_call_a_pending_revision_enforced() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let session = operator.get("/v1/hosts/host-1")["session"].clone();
    cluster.stop_node("host-1").unwrap();
    cluster.pause_node("host-0").unwrap();
    let change = operator.send("PUT /v1/policies/acme.web?wait=false", json!({"rules": []})).expect(202);
    let fence = operator.send("POST /v1/hosts/host-1/fence", json!({"session": session})).expect(200);
    operator.send(&format!("GET /v1/changes/{}?wait=false", change["revision"]), Value::Null).expect(202);
    operator.send(&format!("GET /v1/changes/{}?wait=false", fence["revision"]), Value::Null).expect(200);
}

#[test]
fn a_token_whose_revocation_is_lost_reaches_no_host_and_no_setting_before_or_after_the_proof() {
    // The recovery waits a lease for the paused hosts.
    let mut config = ClusterConfig::new(1, 1, 2).with_lease_ms(60_000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    let revoked = cluster.create_user(json!({"id": "leaver", "role": "operator"}));
    let old_disk = cluster.snapshot_disk("store-0").unwrap();
    cluster.get_operator().send("DELETE /v1/tokens/leaver", Value::Null).expect(200);
    power_off(&cluster, &["store-0"]);
    cluster.kill_node("relay-0").unwrap();
    ["host-0", "host-1"].iter().for_each(|host| cluster.pause_node(host).unwrap());
    cluster.restart_node("store-0", RestartDisk::Old(&old_disk)).unwrap();
    wait_for_suspension(&cluster, "after a recovery");
    check_that_every_route_refuses(&revoked, "after a recovery");

    ["host-0", "host-1"].iter().for_each(|host| cluster.resume_node(host).unwrap());
    wait_for_suspension(&cluster, "the store has stopped");
    check_that_every_route_refuses(&revoked, "the store has stopped");
}

/// Sends each operation of the OpenAPI document that takes a token. All must get one 503, which names no node.
fn check_that_every_route_refuses(user: &User, text: &str) {
    let (document, mut requests) = (user.get("/openapi.json"), Vec::new());
    let paths = document["paths"].as_object().unwrap().iter();
    for (path, item) in paths.filter(|(path, _)| path.starts_with("/v1/") || *path == "/metrics") {
        let path = Vec::from_iter(path.split('/').map(|segment| if segment.starts_with('{') { "1" } else { segment }));
        let methods = item.as_object().unwrap().keys();
        requests.extend(methods.map(|method| format!("{} {}?timeout_ms=5000", method.to_uppercase(), path.join("/"))));
    }
    let read_detail = |request| user.send(request, Value::Null).expect(503)["detail"].as_str().unwrap().to_owned();
    let details: BTreeSet<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(requests.iter().map(|request| scope.spawn(move || read_detail(request))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let [detail] = Vec::from_iter(&details)[..] else { panic!("the refusals differ: {details:?}") };
    assert!(detail.contains(text) && !detail.contains(char::is_numeric), "{detail}");
}
