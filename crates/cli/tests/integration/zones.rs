//! Zones on real processes.

use epochwall_harness::cluster::ClusterConfig;

use crate::client::fixture::{TestCluster, list_fields};

#[test]
fn hosts_are_listed_by_zone_and_version() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 4).with_zones(Some(3)).unwrap());
    let (operator, version) = (cluster.get_operator(), env!("CARGO_PKG_VERSION"));
    let host = operator.get("/v1/hosts/host-1");
    assert_eq!([&host["zone"], &host["version"]], ["zone-1", version]);
    let hosts = operator.run(&format!("host list --zone zone-0 --version {version} --json")).expect_json();
    assert_eq!(list_fields(&hosts["items"], "id"), ["host-0", "host-3"]);
    for query in ["zone=zone-3", "version=0.3.0"] {
        assert_eq!(list_fields(&operator.get(&format!("/v1/hosts?{query}"))["items"], "id"), [""; 0], "{query}");
    }
    operator.run("host list").expect(0, "zone-2");
}
