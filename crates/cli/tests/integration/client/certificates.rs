//! Automatic renewal of certificates, and the reports of their expiry.

use std::fs;
use std::process::Command;
use std::time::Duration;

use epochwall_harness::cluster::{ClusterConfig, LocalCluster, Node, RestartDisk};
use epochwall_transport::renewal::{RenewalReply, read_unix_time};
use epochwall_transport::{Endpoint, TransportConfig, services};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{RUNTIME, TestCluster, assert_contains, create_rule, list_fields, run_command, wait_until};
use crate::history::{STORES, power_off};

const VALIDITY_SECONDS: u32 = 15;

fn start_cluster(store_count: usize, relay_count: usize) -> TestCluster {
    let mut config = ClusterConfig::new(store_count, relay_count, 2);
    config.options.certificate_seconds = Some(VALIDITY_SECONDS);
    TestCluster::start(&config)
}

#[test]
fn every_role_restarts_after_its_first_certificate_has_expired_and_a_revoked_node_is_not_renewed() {
    let cluster = start_cluster(3, 1);
    let first_expiry = read_unix_time().as_secs() + u64::from(VALIDITY_SECONDS);
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let renewal_file = cluster.get_directory().join("data/host-1/host-1.pem.renewed");
    wait_until("host-1 has renewed its certificate", || renewal_file.exists());
    let original = operator.run("certificate show certificates/host-1.pem").expect_json();
    operator
        .run(&format!("cluster revoke-certificate {}", original["serial"].as_str().unwrap()))
        .expect(0, "refused from now on");
    wait_until("host-1 is cut off", || operator.get("/v1/hosts/host-1")["state"] != "live");
    let last_renewal = fs::read(&renewal_file).unwrap();

    wait_until("the first certificates have expired", || {
        assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
        read_unix_time().as_secs() > first_expiry + 1
    });
    for (port, node) in (1..).zip(["relay-0", "witness-0", "store-1", "host-0"]) {
        assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
        cluster.kill_node(node).unwrap();
        cluster.restart_node(node, RestartDisk::Current).unwrap();
        let patch = json!({"add": [create_rule(port)]});
        operator.send("PATCH /v1/policies/acme.web", patch).expect(200);
        wait_until("the rule is in force", || cluster.is_forwarded("host-0", "acme-vm", port));
    }
    operator.with_store("store-1").run("cluster status").expect(0, "8 reported; the first expires");
    wait_until("every node but host-1 has reported a certificate that outlasts its restart", || {
        let certificates = operator.run("cluster certificates --json").expect_json();
        let minimum_ms = (first_expiry + u64::from(VALIDITY_SECONDS) + 2) * 1000;
        assert!(!list_fields(&certificates["items"], "node").contains(&"agent/host-1"));
        certificates["items"]
            .as_array()
            .unwrap()
            .iter()
            .all(|item| item["expires_unix_time_ms"].as_u64() > Some(minimum_ms))
    });
    assert_eq!(fs::read(&renewal_file).unwrap(), last_renewal);
}

#[test]
fn lost_renewal_is_replaced_only_while_the_recorded_one_is_valid() {
    let cluster = start_cluster(1, 1);
    cluster.kill_node("host-1").unwrap();
    let last_expiry = read_unix_time().as_secs() + u64::from(VALIDITY_SECONDS);
    cluster.create_vm("acme", "host-0");
    wait_until("the first certificates have expired", || read_unix_time().as_secs() > last_expiry + 1);
    let get_session = || cluster.get_operator().get("/v1/hosts/host-0")["session"].as_u64();
    let old_session = get_session();
    ["relay-0", "host-0"].iter().for_each(|node| cluster.kill_node(node).unwrap());
    fs::remove_file(cluster.get_directory().join("certificates/relay-0.pem.renewed")).unwrap();
    for node in ["relay-0", "host-0", "host-1"] {
        cluster.restart_node(node, RestartDisk::Empty).unwrap();
    }
    cluster.allow_exit("host-1").unwrap();
    wait_until("host-0 has a new session", || get_session() > old_session);
    wait_until("the gate is open", || cluster.is_forwarded("host-0", "acme-vm", 80));
    let log_file = &cluster.get_manifest().find_node("host-1").unwrap().log_file;
    wait_until("host-1 is refused", || fs::read_to_string(log_file).unwrap().contains("has no valid renewal, or was"));
}

#[test]
fn voter_replaces_its_lost_renewal_itself_if_the_election_needs_it() {
    let cluster = start_cluster(3, 0);
    let first_expiry = read_unix_time().as_secs() + u64::from(VALIDITY_SECONDS);
    let operator = cluster.get_operator();
    // The recovery needs the witnesses, whose short certificates could expire during the outage.
    for witness in ["witness-0", "witness-1", "witness-2"] {
        let rotation = format!("certificate rotate --authority-directory certificates --validity 1h {witness}");
        let serial = operator.run(&rotation).expect_json()["serial"].take();
        wait_until("the witness has reported its new certificate", || {
            list_fields(&operator.get("/v1/certificates")["items"], "serial").contains(&serial.as_str().unwrap())
        });
    }
    wait_until("the first certificates have expired", || read_unix_time().as_secs() > first_expiry + 1);
    power_off(&cluster, &STORES);
    // A renewal of the others could expire while they wait, so the test removes those too.
    for store in STORES {
        fs::remove_file(cluster.get_directory().join(format!("certificates/{store}.pem.renewed"))).unwrap();
        cluster.restart_node(store, RestartDisk::Current).unwrap();
    }
    wait_until("the store serves", || operator.run("token whoami --timeout-ms 1000").stdout.contains("operator"));
}

#[test]
fn failed_renewal_shows_until_the_store_has_an_issuer() {
    let cluster = start_cluster(1, 0);
    let (operator, directory) = (cluster.get_operator(), cluster.get_directory().join("certificates"));
    let rotate =
        |arguments| operator.run(&format!("certificate rotate --authority-directory certificates {arguments}"));
    // Release 0.1 wrote only the node's own key.
    rotate("store-0").expect(0, "store-0");
    let key_file = fs::read_to_string(directory.join("store-0.key")).unwrap();
    fs::write(directory.join("store-0.key"), key_file.split_inclusive("-----END PRIVATE KEY-----\n").next().unwrap())
        .unwrap();
    rotate("--validity 24s host-0").expect(0, "host-0");
    let list_overdue = || list_fields(&operator.get("/v1/certificates?overdue=true")["items"], "node").join(" ");
    wait_until("host-0 is overdue", || list_overdue().contains("agent/host-0"));
    assert_contains(&operator.run("cluster status").expect(0, "OVERDUE").stdout, "NOT RENEWED");
    operator.run("cluster certificates --overdue").expect(0, "(renewal overdue)");
    let metrics = operator.send("GET /metrics", Null).text;
    assert_contains(&metrics, "epochwall_store_has_certificate_issuer 0");
    assert_contains(&metrics, "epochwall_certificate_authority_expiry_timestamp_seconds ");
    assert!(!metrics.contains("epochwall_store_overdue_certificates 0"));

    rotate("store-0").expect(0, "store-0");
    wait_until("host-0 has renewed its certificate", || !list_overdue().contains("agent/host-0"));
    assert!(
        operator.get("/v1/hosts/host-0")["certificate_expires_unix_time_ms"].as_u64().unwrap() / 1000
            > read_unix_time().as_secs() + 8
    );
}

#[test]
fn certificate_that_a_rotation_has_replaced_is_not_renewed() {
    let cluster = start_cluster(1, 0);
    let (operator, directory) = (cluster.get_operator(), cluster.get_directory());
    let issue = "certificate issue --authority-directory certificates --output-directory old --role agent host-0";
    operator.run(issue).expect(0, "host-0");
    let old = Endpoint::new(&TransportConfig::from_directory(&directory.join("old"), "host-0")).unwrap();
    std::thread::sleep(Duration::from_millis(1100));
    let new = operator.run("certificate rotate --authority-directory certificates --validity 15s host-0").expect_json();
    wait_until("host-0 has reported its new certificate", || {
        list_fields(&operator.get("/v1/certificates")["items"], "serial").contains(&new["serial"].as_str().unwrap())
    });
    let store = cluster.get_manifest().find_node("store-0").unwrap();
    let send_request = async || {
        let address = format!("{}:{}", store.machine, store.port);
        let mut link = old.connect(&address, services::RENEWAL, services::ANY_RELAY).await?;
        link.sender.send(&old.create_renewal_request(true));
        link.receiver.receive::<RenewalReply>().await
    };
    // The leader closes a node's link that directly follows its last one.
    // The first request replaces the recorded serial, which must not permit the second.
    for _ in 0..2 {
        wait_until("the leader answers", || {
            let Ok(reply) = RUNTIME.block_on(send_request()) else { return false };
            assert!(matches!(&reply, RenewalReply::Refused(reason) if reason.contains("which replaces")), "{reply:?}");
            true
        });
    }
}

#[test]
fn record_follows_a_host_to_a_later_certificate_and_back() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    let (operator, directory) = (cluster.get_operator(), cluster.get_directory().join("certificates"));
    let wait_for_record = || {
        let certificate = operator.run("certificate show certificates/host-0.pem").expect_json();
        wait_until("host-0 has reported its certificate", || {
            list_fields(&operator.get("/v1/certificates")["items"], "serial")
                .contains(&certificate["serial"].as_str().unwrap())
        });
    };
    wait_for_record();
    let original_files = ["host-0.pem", "host-0.key"].map(|name| (name, fs::read(directory.join(name)).unwrap()));
    // An issuance has a resolution of one second.
    std::thread::sleep(Duration::from_millis(1100));
    operator.run("certificate rotate --authority-directory certificates host-0").expect(0, "host-0");
    wait_for_record();
    original_files.iter().for_each(|(name, content)| fs::write(directory.join(name), content).unwrap());
    wait_for_record();
}

#[test]
fn follower_forwards_after_the_authority_is_replaced() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let (operator, directory) = (cluster.get_operator(), cluster.get_directory());
    let (leader, _) = cluster.find_leader_and_follower();
    operator.run("certificate create-authority --authority-directory next").expect_json();
    let bundle = ["certificates/ca.pem", "next/ca.pem"].map(|name| fs::read_to_string(directory.join(name)).unwrap());
    fs::write(directory.join("certificates/ca.pem"), bundle.concat()).unwrap();
    let rotate =
        "certificate rotate --authority-directory next --output-directory certificates store-0 store-1 store-2";
    operator.run(rotate).expect(0, "store-2");
    // A restart closes the connections that were verified under the old authority.
    cluster.kill_node(&leader).unwrap();
    cluster.restart_node(&leader, RestartDisk::Current).unwrap();
    for url in &cluster.get_manifest().api {
        let arguments = format!("vm list --json --api {url}");
        wait_until("every node answers", || operator.run(&arguments).stdout.contains("items"));
    }
}

#[test]
fn witness_reports_its_certificate_to_a_leader_that_it_learned_of() {
    let directory = tempfile::tempdir().unwrap();
    let keep_first_store = |node: &mut Node| {
        if let Some(index) =
            node.command.iter().position(|word| word == "--stores").filter(|_| node.id.as_str() == "witness-0")
        {
            node.command[index + 1] = node.command[index + 1].split(',').next().unwrap().to_owned();
        }
    };
    let (binary, config) = (env!("CARGO_BIN_EXE_epochwall"), ClusterConfig::new(3, 0, 0));
    let cluster = LocalCluster::start_with_node_edits(binary, directory.path(), &config, keep_first_store).unwrap();
    cluster.kill_node("store-0").unwrap();
    let run = |arguments: &str| {
        let mut command = Command::new(binary);
        command.current_dir(directory.path()).env("EPOCHWALL_DIR", directory.path());
        run_command(command, arguments, "")
    };
    let rotated = run("certificate rotate --authority-directory certificates witness-0").expect_json();
    wait_until("witness-0 has reported its new certificate", || {
        run("cluster certificates --json").stdout.contains(rotated["serial"].as_str().unwrap())
    });
}

#[test]
fn store_refuses_an_advertised_api_address_that_is_no_https_url() {
    let urls = ["", ":0", ":7443/v1", ":7443?a", ":7443#a"].map(|suffix| format!("https://store-0.invalid{suffix}"));
    for address in
        ["store-0.invalid:7443", "http://store-0.invalid:7443"].into_iter().chain(urls.iter().map(String::as_str))
    {
        let command = Command::new(env!("CARGO_BIN_EXE_epochwall"));
        run_command(command, &format!("store --api-advertise {address}"), "").expect(2, "https://HOST:PORT");
    }
}

/// Replaces the certificate of `store` with one that is never renewed. `name` defaults to the advertised host.
pub(super) fn install_certificate(cluster: &TestCluster, store: &str, name: Option<&str>, validity: &str) {
    let certificates = cluster.get_directory().join("certificates");
    // A directory in place of the file fails each save of a renewal.
    fs::create_dir(certificates.join(format!("{store}.pem.renewed"))).unwrap();
    let issue = "certificate issue --authority-directory certificates --output-directory replacement --role store";
    let name = name.unwrap_or(&cluster.get_manifest().find_node(store).unwrap().machine);
    cluster.get_operator().run(&format!("{issue} --name {name} --validity {validity} {store}")).expect_json();
    for name in [format!("{store}.pem"), format!("{store}.key")] {
        fs::rename(cluster.get_directory().join("replacement").join(&name), certificates.join(name)).unwrap();
    }
}

/// Installs a certificate on the leader, and waits until another voter leads.
fn check_handover(name: Option<&str>, validity: &str) {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let (leader, follower) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&follower);
    install_certificate(&cluster, &leader, name, validity);
    wait_until("another voter leads", || {
        let reply = operator.send("GET /v1/cluster", Null);
        reply.status == 200 && reply.expect(200)["leader"].as_str().is_some_and(|id| id != leader)
    });
    operator.run_with_input("policy apply acme.web -", "[]").expect(0, "acme.web");
}

#[test]
fn leader_hands_over_if_its_certificate_lacks_the_advertised_name() {
    check_handover(Some("store.invalid"), "1h");
}

#[test]
fn leader_hands_over_once_its_certificate_has_expired() {
    check_handover(None, "8s");
}
