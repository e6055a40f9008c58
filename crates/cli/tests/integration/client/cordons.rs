//! Cordoned hosts, and the metric of dead ones.

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{TestCluster, list_fields, wait_until};

#[test]
fn cordoned_host_gets_no_vm_and_a_second_evacuation_does_not_refill_the_first_rack() {
    let mut config = ClusterConfig::new(1, 0, 3);
    for (host, rack) in config.hosts.iter_mut().zip(["rack-a", "rack-b", "rack-c"]) {
        host.rack = rack.into();
    }
    let cluster = TestCluster::start(&config);
    for (tenant, host) in [("a", "host-0"), ("b", "host-1"), ("c", "host-2")] {
        cluster.create_vm(tenant, host);
    }
    let operator = cluster.create_user(json!({"id": "scheduler", "role": "orchestrator"}));
    let list_cordoned = || list_fields(&operator.get("/v1/hosts?cordoned=true")["items"], "id").join(" ");
    operator.run("host evacuate --rack rack-a --dry-run").expect(0, "a-vm");
    operator.run("host evacuate --rack rack-a").expect(1, "nothing was changed");
    assert_eq!(list_cordoned(), "");
    for rack in ["rack-a", "rack-b"] {
        operator.run(&format!("host evacuate --rack {rack} --firewall-only")).expect(0, "open at epoch");
    }
    assert_eq!(list_fields(&operator.get("/v1/vms")["items"], "host"), ["host-2"; 3]);
    operator.run("host evacuate host-2 --firewall-only").expect(1, "cordoned");
    operator.run("host evacuate host-2 --firewall-only --to host-0").expect(1, "cordoned");

    // A cordon outlasts the host's session.
    cluster.kill_node("host-0").unwrap();
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(list_cordoned(), "host-0 host-1");
    operator.run("host list --cordoned").expect(0, "live, cordoned");
    operator.run("vm migrate c-vm --to host-0").expect(4, "host host-0 is cordoned");
    let place_vm = |host| {
        let epoch = &operator.get("/v1/vms/c-vm")["latest_epoch"];
        operator.send("POST /v1/vms/c-vm/place", json!({"host": host, "expected_epoch": epoch}))
    };
    place_vm("host-0").expect_problem(409, "cordoned");
    let bulk = json!({"vms": [{"id": "new", "tenant": "a", "policies": [], "host": "host-0"}]});
    operator.send("POST /v1/bulk", bulk).expect_problem(409, "cordoned");
    operator.send("GET /v1/vms/new", Null).expect(404);

    // Neither a staged migration nor a recovery on the same host is blocked.
    operator.run("host uncordon --rack rack-a").expect(0, "host-0: uncordoned");
    operator.run("vm migrate c-vm --to host-0 --prepare").expect(0, "");
    operator.run("host evacuate host-0 --firewall-only").expect(1, "VM c-vm is migrating to host-0");
    operator.run("vm migrate c-vm --cutover").expect(0, "");
    place_vm("host-0").expect(200);
    assert!(cluster.is_forwarded("host-0", "c-vm", 80));
    operator.send("DELETE /v1/hosts/host-1/cordon", Null).expect(200);
    assert_eq!(list_cordoned(), "host-0");
}

#[test]
fn dead_host_counts_as_silent_until_it_returns_or_is_removed() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(2000));
    let operator = cluster.get_operator();
    let has_metric = |line: &str| operator.send("GET /metrics", Null).text.contains(&format!("\nepochwall_{line}"));
    for (tenant, host) in [("a", "host-0"), ("b", "host-1")] {
        cluster.create_vm(tenant, host);
        cluster.kill_node(host).unwrap();
    }
    // Each deletion waits until the lease of the VM's host has ended. The session's expiry is a later entry.
    for vm in ["a-vm", "b-vm"] {
        operator.send(&format!("DELETE /v1/vms/{vm}"), Null).expect(200);
    }
    wait_until("both hosts are down", || {
        list_fields(&operator.get("/v1/hosts?state=down")["items"], "id") == ["host-0", "host-1"]
    });
    assert!(has_metric("leader_silent_hosts 2") && has_metric("leader_host_silent{host=\"host-1\"} 1"));
    operator.run("cluster status").expect(0, "DOWN HOST");
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    wait_until("host-0 has returned", || has_metric("leader_silent_hosts 1"));
    operator.run("host remove host-1").expect(0, "removed");
    assert!(has_metric("leader_silent_hosts 0") && !has_metric("leader_host_silent{"));
}
