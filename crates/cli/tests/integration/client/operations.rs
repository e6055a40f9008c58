//! The commands that operators use, on clusters of their own.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::json;

use super::fixture::{TestCluster, approve_tokens, create_rule, list_fields, wait_until, write_script};

#[test]
fn evacuation_empties_a_rack_a_host_and_a_dead_host() {
    let mut config = ClusterConfig::new(1, 0, 4).with_lease_ms(2000);
    for (host, rack) in config.hosts.iter_mut().zip(["rack-a", "rack-a", "rack-b", "rack-c"]) {
        host.rack = rack.into();
    }
    let cluster = TestCluster::start(&config);
    let operator = cluster.get_operator();
    let vms = (0..6).map(|index| json!({"id": format!("vm-{index}"), "tenant": "acme", "policies": ["web"], "host": format!("host-{}", index % 2)}));
    let bulk = json!({"policies": [{"id": "web", "rules": [create_rule(80)]}], "vms": Vec::from_iter(vms)});
    operator.send("POST /v1/bulk", bulk).expect(200);
    let count_forwarding_vms =
        |host| (0..6).filter(|index| cluster.is_forwarded(host, &format!("vm-{index}"), 80)).count();
    let count_all = || ["host-0", "host-1", "host-2", "host-3"].map(count_forwarding_vms);
    wait_until("every gate is open", || count_all() == [3, 3, 0, 0]);

    operator.run("host evacuate --rack rack-a --dry-run").expect(0, "vm-5");
    operator.run("host evacuate --rack rack-z").expect(1, "rack-z");
    for arguments in ["host-0", "host-0 --cold", "--rack rack-a"] {
        operator.run(&format!("host evacuate {arguments}")).expect(1, "--hook");
    }
    operator.run("host evacuate host-0 --hook false").expect(1, "3 of 3 VMs did not move");
    assert_eq!(count_all(), [3, 3, 0, 0]);

    // `mkdir` fails while another hook runs, so this evacuation succeeds only if it runs one migration at a time.
    write_script(&cluster.get_directory().join("hook"), "mkdir lock && sleep 0.05 && rmdir lock");
    let run = operator.run("host evacuate --rack rack-a --concurrency 1 --hook ./hook");
    assert!(run.expect(0, "open at epoch").stderr.contains("finished 1 of 6 VMs"), "{run:?}");
    assert_eq!(count_all(), [0, 0, 3, 3]);
    operator.run("host evacuate host-2 --to host-3 --firewall-only").expect(0, "host-3");
    assert_eq!(count_all(), [0, 0, 0, 6]);
    // A cutover returns before the source's grant is retired, and the next plan counts that grant.
    wait_until("host-2 holds no grant", || operator.get("/v1/hosts/host-2")["vm_count"] == 0);

    operator.run("host uncordon host-0 host-1 host-2").expect(0, "uncordoned");
    cluster.kill_node("host-3").unwrap();
    wait_until("host-3 is silent", || operator.get("/v1/hosts/host-3")["state"] == "silent");
    operator.run("host evacuate host-3").expect(1, "--cold");
    operator.run("host evacuate host-3 --cold").expect(0, "open at epoch");
    assert_eq!(["host-0", "host-1", "host-2"].map(count_forwarding_vms), [2, 2, 2]);
    assert_eq!(list_fields(&operator.run("host list --state down --json").expect_json()["items"], "id"), ["host-3"]);
}

#[test]
fn restored_backup_serves_its_rules_and_reuses_no_revision_or_epoch() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(2000));
    cluster.create_vm("acme", "host-0");
    let (operator, tenant) = (cluster.get_operator(), cluster.create_tenant("acme"));
    tenant.run("cluster backup backup").expect(5, "operator");
    assert!(!cluster.get_directory().join("backup").exists());
    operator.run("cluster backup backup").expect(0, "wrote");
    // The backup lacks these changes, which the agents have applied.
    operator.run("vm migrate acme-vm --to host-1").expect(0, "open on host-1");
    let lost = tenant.send("PUT /v1/policies/acme.web", json!({"rules": [create_rule(22)]})).expect(200);

    cluster.kill_node("store-0").unwrap();
    let node = cluster.get_manifest().find_node("store-0").unwrap();
    fs::remove_dir_all(&node.data_directory).unwrap();
    fs::create_dir(&node.data_directory).unwrap();
    if rustix::process::geteuid().is_root() {
        // As with the systemd unit, the emptied directory belongs to another user.
        chown(&node.data_directory, Some(65_534), None).unwrap();
    }
    let restore = |file| {
        let voter = format!("--id store-0 --voter store-0={}:{}", node.machine, node.port);
        let source = format!("--from-backup {file} --confirm-stopped --resume-with-old-rules");
        operator.run(&format!("store init --data-directory data/store-0 {voter} {source}"))
    };
    let backup = fs::read(cluster.get_directory().join("backup")).unwrap();
    fs::write(cluster.get_directory().join("truncated"), &backup[..backup.len() - 1]).unwrap();
    restore("truncated").expect(1, "truncated or unreadable");
    restore("backup").expect(0, "1 policies and 1 VMs");
    let owners = [".", "lock", "snapshot"].map(|name| node.data_directory.join(name).metadata().unwrap().uid());
    assert_eq!(owners, [owners[0]; 3]);
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    approve_tokens(&cluster);
    cluster.wait_until_ready().unwrap();

    wait_until("the restored placement is open", || cluster.is_forwarded("host-0", "acme-vm", 80));
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 22) && !cluster.is_forwarded("host-1", "acme-vm", 22));
    tenant.run(&format!("cluster wait {}", lost["revision"])).expect(4, "precedes a restore");
    tenant
        .run_with_input("policy apply acme.web -", &json!({"rules": [create_rule(80)]}).to_string())
        .expect(0, "enforced");
    let vm = tenant.get("/v1/vms/acme-vm");
    let change = tenant.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(443)]})).expect(200);
    for number in [&vm["epoch"], &vm["version"], &change["revision"]] {
        assert!(number.as_u64() > lost["revision"].as_u64(), "{number} was issued before the restore");
    }
    assert!(cluster.is_forwarded("host-0", "acme-vm", 443));
}

#[test]
fn host_with_a_revoked_certificate_loses_its_lease() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(1000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let certificate = operator.run("certificate show certificates/host-0.pem").expect_json();
    let serial = certificate["serial"].as_str().unwrap();
    operator.run("cluster revoke-certificate xyz").expect(4, "hexadecimal");
    operator.run(&format!("cluster revoke-certificate 00{}", serial.to_uppercase())).expect(0, "refused from now on");
    assert_eq!(list_fields(&operator.run("cluster revoked-certificates --json").expect_json(), "serial"), [serial]);
    wait_until("host-0 stops forwarding", || !cluster.is_forwarded("host-0", "acme-vm", 80));
    wait_until("only host-1 is live", || {
        list_fields(&operator.get("/v1/hosts?state=live")["items"], "id") == ["host-1"]
    });
}

#[test]
fn removed_host_disappears_and_can_join_again() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(2000));
    cluster.create_vm("acme", "host-1");
    let operator = cluster.get_operator();
    let list_hosts = || list_fields(&operator.get("/v1/hosts")["items"], "id").join(" ");
    cluster.create_tenant("acme").run("host remove host-0").expect(5, "operator");
    let orchestrator = cluster.create_user(json!({"id": "scheduler", "role": "orchestrator"}));
    orchestrator.run("host remove host-0").expect(5, "operator");
    operator.send_bytes("DELETE /v1/hosts/host-9", Vec::new()).expect_problem(404, "host-9");
    operator.send_bytes("DELETE /v1/hosts/host-0", Vec::new()).expect_problem(409, "stop its agent");

    for host in ["host-0", "host-1"] {
        cluster.kill_node(host).unwrap();
        wait_until("the host is silent", || operator.get(&format!("/v1/hosts/{host}"))["state"] == "silent");
    }
    operator.send_bytes("DELETE /v1/hosts/host-1", Vec::new()).expect_problem(409, "host evacuate host-1");
    let keyed_operator = operator.with_header("idempotency-key", "removal");
    let removal = keyed_operator.send_bytes("DELETE /v1/hosts/host-0", Vec::new()).expect(200);
    assert_eq!(keyed_operator.send_bytes("DELETE /v1/hosts/host-0", Vec::new()).expect(200), removal);
    operator.run("host evacuate host-1 --cold").expect(0, "host-2");
    operator.run("host remove host-1").expect(0, "removed");

    assert_eq!(list_hosts(), "host-2");
    operator.send_bytes("GET /v1/hosts/host-0", Vec::new()).expect(404);
    let status = operator.get("/v1/cluster");
    assert_eq!(["host_count", "live_host_count", "silent_host_count"].map(|key| status[key].clone()), [1, 1, 0]);
    operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-0"})).expect_problem(422, "host-0");

    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    wait_until("host-0 has joined again", || list_hosts() == "host-0 host-2");
    operator.run("vm migrate acme-vm --to host-0").expect(0, "open on host-0");
    assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
}
