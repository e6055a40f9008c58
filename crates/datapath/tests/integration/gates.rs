//! The two snapshots take turns, so a change that reached only one would be undone by the next.

use std::collections::BTreeMap;

use epochwall_datapath::{Datapath, DatapathConfig, Gate};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{VALID_LEASE, create_gate, create_id};

#[test]
fn the_published_gates_are_the_result_of_every_change_in_order() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let (template, vms) = (create_gate(&datapath, "a", 0, 53), ["a", "b", "c", "d", "e"]);
    let (mut random, mut expected_versions) = (SmallRng::seed_from_u64(1), BTreeMap::new());
    for version in 1..2000 {
        let mut changes = Vec::new();
        for _ in 0..random.random_range(0..4) {
            let vm = create_id(vms[random.random_range(0..vms.len())]);
            let gate = random.random_bool(0.6).then(|| Gate { vm: vm.clone(), version, ..template.clone() });
            expected_versions.insert(vm.clone(), gate.as_ref().map(|gate| gate.version));
            changes.push((vm, gate));
        }
        datapath.update_gates(VALID_LEASE, changes);
        for (vm, expected) in &expected_versions {
            assert_eq!(datapath.get_gate(vm.as_str()).map(|gate| gate.version), *expected, "{vm} at {version}");
        }
    }
}

#[test]
fn closing_a_gate_releases_its_connection_table() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let gate = create_gate(&datapath, "a", 1, 53);
    let connections = std::sync::Arc::downgrade(&gate.connections);
    datapath.publish(VALID_LEASE, vec![gate]);
    assert!(connections.upgrade().is_some());
    datapath.update_gates(VALID_LEASE, [(create_id("a"), None)]);
    assert!(connections.upgrade().is_none());
}
