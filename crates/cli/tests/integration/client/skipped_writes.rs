//! Commands that stop before their last write.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::json;

use super::fixture::{TestCluster, create_rule};

#[test]
fn import_that_skips_a_write_after_a_timeout_does_not_exit_as_unconfirmed() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(60_000));
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    cluster.pause_node("host-0").unwrap();
    let directory = tempfile::tempdir().unwrap();
    let import = |ids: &[&str], port: u16| {
        let rule = create_rule(port);
        let policies: Vec<_> = ids.iter().map(|id| json!({"id": id, "rules": [rule]})).collect();
        let file = directory.path().join("policies.json");
        std::fs::write(&file, json!({"policies": policies}).to_string()).unwrap();
        operator.run(&format!("policy import {} --timeout-ms 2000", file.display()))
    };
    import(&["acme.web", "acme.other"], 1001).expect(1, "did not send 1 later write; repeat it");
    import(&["acme.other", "acme.web"], 1002).expect(6, "cluster wait");
}
