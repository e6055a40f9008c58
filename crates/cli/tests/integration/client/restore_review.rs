//! The tokens, certificates and sessions of a restored store.

use std::ffi::OsStr;
use std::fs;

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_transport::{Endpoint, TransportConfig, TransportError, services};
use serde_json::{Value, json};

use super::fixture::{RUNTIME, TestCluster, User, approve_tokens, list_fields, wait_until};
use super::reconciliation::build_acceptance_flag;
use crate::history::wait_for_restore;

/// Starts the store from the file `backup`, on a machine that knows no revocation. Returns the restore's operator.
pub fn restore_backup<'a>(cluster: &'a TestCluster, flags: &[&OsStr]) -> User<'a> {
    cluster.kill_node("store-0").unwrap();
    forget_revocations(cluster, "certificates/store-0");
    let backup = cluster.get_directory().join("backup");
    let arguments = [&["--from-backup".as_ref(), backup.as_os_str(), "--confirm-stopped".as_ref()], flags].concat();
    cluster.restore_store("store-0", &arguments).unwrap();
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    let operator = cluster.get_restored_operator();
    let client = cluster.create_client().unwrap().with_token(&operator.token).unwrap();
    wait_until("the restored store has a leader", || RUNTIME.block_on(client.get_identity()).is_ok());
    operator
}

fn forget_revocations(cluster: &TestCluster, certificate_stem: &str) {
    let _ = fs::remove_file(cluster.get_directory().join(format!("{certificate_stem}.pem.revoked")));
}

/// Revokes a new certificate of `host`, and waits until `certificate_stem`'s node has saved that. Returns its serial.
fn revoke_new_certificate(cluster: &TestCluster, host: &str, certificate_stem: &str) -> String {
    let operator = cluster.get_operator();
    let command = format!("certificate issue --authority-directory certificates --role agent {host}");
    let serial = operator.run(&command).expect_json()["serial"].as_str().unwrap().to_owned();
    operator.run(&format!("cluster revoke-certificate {serial}")).expect(0, "refused from now on");
    let path = cluster.get_directory().join(format!("{certificate_stem}.pem.revoked"));
    wait_until("the revocation is saved", || fs::read_to_string(&path).is_ok_and(|text| text.contains(&serial)));
    serial
}

fn list_revoked_serials(operator: &User) -> Vec<String> {
    list_fields(&operator.get("/v1/revoked-certificates")["items"], "serial").into_iter().map(String::from).collect()
}

#[test]
fn no_token_of_the_backup_works_until_it_is_approved() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let old_operator = cluster.get_operator();
    let [leaver, alice, bob] = ["leaver", "alice", "bob"].map(|tenant| cluster.create_tenant(tenant));
    old_operator.run("cluster backup backup").expect(0, "wrote");
    old_operator.run("token revoke leaver").expect(0, "revoked");
    let token_file = cluster.get_directory().join("new.token");
    let operator = restore_backup(
        &cluster,
        &["--token-file".as_ref(), token_file.as_os_str(), "--resume-with-old-rules".as_ref()],
    );
    assert_eq!(fs::read_to_string(token_file).unwrap().trim(), operator.token);

    for user in [&old_operator, &leaver, &alice] {
        user.run("token whoami").expect(5, "suspended, because the store was restored");
    }
    for request in ["GET /v1/cluster", "POST /v1/suspended-tokens/approve", "POST /v1/tokens/operator/approve"] {
        let problem = old_operator.send(request, Value::Null).expect(401);
        assert!(problem["type"].as_str().unwrap().ends_with("token-suspended"), "{problem}");
    }
    let list_suspended_ids =
        |operator: &User| list_fields(&operator.get("/v1/suspended-tokens")["items"], "id").join(" ");
    assert_eq!(list_suspended_ids(&operator), "alice bob leaver operator");
    assert_eq!(operator.get("/v1/cluster")["suspended_token_count"], 4);
    operator.run("token list").expect(0, "(suspended)");
    operator.run("token create leaver --tenant leaver").expect(4, "already exists");
    operator.run("token approve absent").expect(3, "does not exist");
    operator.run("token approve").expect(2, "required");
    operator.run("token revoke leaver").expect(0, "revoked");
    for _ in 0..2 {
        operator.run("token approve alice").expect(0, "approved");
    }
    alice.run("token approve bob").expect(5, "operator");
    assert_eq!(alice.get("/v1/identity")["is_suspended"], false);
    assert_eq!(list_suspended_ids(&operator), "bob operator");
    operator.run("token approve --all-suspended").expect(0, "approved");
    bob.run("token whoami").expect(0, "bob");
    leaver.run("token whoami").expect(5, "unknown or revoked");
    let trail = operator.run("audit list");
    trail.expect(0, "POST /v1/tokens/alice/approve").expect(0, "POST /v1/suspended-tokens/approve");

    // The second restore does not know the token of the first.
    let second_operator = restore_backup(&cluster, &["--resume-with-old-rules".as_ref()]);
    operator.run("token whoami").expect(5, "unknown or revoked");
    second_operator.run("token approve bob").expect(0, "approved");
    second_operator.run("token revoke --all-suspended").expect(0, "revoked");
    assert_eq!(list_fields(&second_operator.get("/v1/tokens")["items"], "id").len(), 2);
    alice.run("token whoami").expect(5, "unknown or revoked");
    bob.run("token whoami").expect(0, "bob");
}

#[test]
fn restored_store_commits_the_revocations_that_a_relay_remembers() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1));
    cluster.get_operator().run("cluster backup backup").expect(0, "wrote");
    let serial = revoke_new_certificate(&cluster, "stolen", "certificates/relay-0");
    cluster.kill_node("relay-0").unwrap();
    let operator = restore_backup(&cluster, &["--resume-with-old-rules".as_ref()]);
    cluster.restart_node("relay-0", RestartDisk::Current).unwrap();
    wait_until("the certificate is revoked again", || list_revoked_serials(&operator) == [serial.clone()]);
}

#[test]
fn reported_revocations_count_only_from_a_server_and_after_a_loss() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 1, 1));
    let store = cluster.get_manifest().find_node("store-0").unwrap();
    let report_serial = |node| {
        let config = TransportConfig::from_directory(&cluster.get_directory().join("certificates"), node);
        RUNTIME.block_on(async {
            let address = format!("{}:{}", store.machine, store.port);
            let mut link =
                Endpoint::new(&config)?.connect(&address, services::REVOCATIONS, services::ANY_RELAY).await?;
            link.sender.send(&vec!["abcdef0123456789"]);
            // The store closes the link once it has handled the report.
            assert!(link.receiver.receive::<()>().await.is_err());
            Ok::<_, TransportError>(())
        })
    };
    assert!(matches!(report_serial("host-0"), Err(TransportError::RoleRefused(_))));
    report_serial("relay-0").unwrap();
    let serial = revoke_new_certificate(&cluster, "stolen", "certificates/store-0");
    let saved_serials = fs::read_to_string(cluster.get_directory().join("certificates/store-0.pem.revoked")).unwrap();
    assert_eq!(saved_serials.trim(), serial);
}

#[test]
fn a_restore_with_default_options_opens_no_gate_while_the_operator_repeats_the_lost_changes() {
    let mut config = ClusterConfig::new(1, 0, 2).with_lease_ms(5000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    operator.run("cluster backup backup").expect(0, "wrote");
    operator.run("vm migrate acme-vm --to host-1").expect(0, "");
    let serial = revoke_new_certificate(&cluster, "stolen", "data/host-0/host-0");
    restore_backup(&cluster, &[]);
    approve_tokens(&cluster);
    wait_for_restore(&cluster);
    operator.run("cluster status").expect(0, "cluster release-sessions");

    // Only hosts remember the revocation, and their claim needs a confirmation.
    assert_eq!(list_revoked_serials(&operator), [""; 0]);
    operator.run("cluster reconcile").expect(1, "not confirmed").expect(1, &serial);
    let command = format!("cluster reconcile {}", build_acceptance_flag(&operator));
    operator.run_with_input(&command, "yes\n").expect(1, "the sessions are held");
    assert_eq!(list_revoked_serials(&operator), [serial]);
    assert_eq!(operator.get("/v1/vms/acme-vm")["host"], "host-1");
    assert_eq!(operator.get("/v1/cluster")["live_host_count"], 0);
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80) && !cluster.is_forwarded("host-1", "acme-vm", 80));

    for _ in 0..2 {
        operator.run("cluster release-sessions").expect(0, "released");
    }
    wait_until("the gate is open", || cluster.is_forwarded("host-1", "acme-vm", 80));
    operator.run("cluster reconcile").expect(0, "reconciled 0 VMs");
    assert_eq!(operator.get("/v1/reconciliation")["lost_revocations"], json!([]));
}
