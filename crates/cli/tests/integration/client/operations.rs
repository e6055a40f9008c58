//! The commands that operators use, on clusters of their own.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::json;

use super::fixture::{TestCluster, create_rule, list_fields, wait_until};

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
    operator.run("host evacuate host-0 --hook false").expect(1, "3 of 3 VMs did not move");
    assert_eq!(count_all(), [3, 3, 0, 0]);

    // `mkdir` fails while another hook runs, so this evacuation succeeds only if it runs one migration at a time.
    let hook = cluster.get_directory().join("hook");
    std::fs::write(cluster.get_directory().join("hook.txt"), "#!/bin/sh\nmkdir lock && sleep 0.05 && rmdir lock\n")
        .unwrap();
    // A file that this process wrote could still be open in a concurrently forked child, and then cannot be executed.
    assert!(
        std::process::Command::new("install").arg(hook.with_extension("txt")).arg(&hook).status().unwrap().success()
    );
    let run = operator.run("host evacuate --rack rack-a --concurrency 1 --hook ./hook");
    assert!(run.expect(0, "open at epoch").stderr.contains("finished 1 of 6 VMs"), "{run:?}");
    assert_eq!(count_all(), [0, 0, 3, 3]);
    operator.run("host evacuate host-2 --to host-3").expect(0, "host-3");
    assert_eq!(count_all(), [0, 0, 0, 6]);

    cluster.kill_node("host-3").unwrap();
    wait_until("host-3 is silent", || operator.get("/v1/hosts/host-3")["state"] == "silent");
    operator.run("host evacuate host-3").expect(1, "--cold");
    operator.run("host evacuate host-3 --cold").expect(0, "open at epoch");
    assert_eq!(["host-0", "host-1", "host-2"].map(count_forwarding_vms), [2, 2, 2]);
    assert_eq!(list_fields(&operator.run("host list --state down --json").expect_json()["items"], "id"), ["host-3"]);
}
