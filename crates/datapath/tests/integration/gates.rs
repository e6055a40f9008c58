//! The two snapshots take turns, so a change that reached only one would be undone by the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_classifier::SetReplacement;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, GateIndex, IndexReplacement};
use epochwall_policy::Reference;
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
fn a_replacement_changes_one_index_of_an_open_gate_and_releases_the_old_one() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let mut gate = create_gate(&datapath, "a", 1, 53);
    gate.policies.extend(create_gate(&datapath, "a", 1, 54).policies);
    let mut expected_indexes = [0, 1].map(|position| Arc::downgrade(&gate.policies[position].1));
    datapath.publish(VALID_LEASE, vec![gate]);
    for (version, position) in (2..).zip([0, 1, 1, 0, 1, 0]) {
        let index = create_gate(&datapath, "a", version, 55).policies.remove(0).1;
        let old_index = std::mem::replace(&mut expected_indexes[position], Arc::downgrade(&index));
        let create_replacement = |vm| IndexReplacement {
            vm: create_id(vm),
            version,
            position,
            index: GateIndex::Policy(index.clone()),
            record: Default::default(),
        };
        datapath.replace_indexes(["closed", "a"].map(create_replacement).into());
        // A pending change must reach the other snapshot with or without a renewal.
        if version % 2 == 1 {
            datapath.extend_lease(VALID_LEASE);
            assert!(old_index.upgrade().is_none());
        }
        let gate = datapath.get_gate("a").unwrap();
        assert_eq!(gate.version, version);
        let actual_indexes = gate.policies.iter().map(|(_, index)| Arc::as_ptr(index));
        assert!(actual_indexes.eq(expected_indexes.iter().map(|index| index.as_ptr())), "version {version}");
        assert!(datapath.get_gate("closed").is_none());
    }
}

#[test]
fn a_set_replacement_gives_both_snapshots_the_same_bindings() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let references = [Reference::Set(create_id("web")), Reference::Group(create_id("web"))];
    let mut expected_sets = BTreeMap::from(references.clone().map(|reference| (reference, AddressSet::default())));
    let sets = expected_sets.clone().into_iter().collect();
    datapath.publish(VALID_LEASE, vec![Gate { sets, ..create_gate(&datapath, "a", 1, 53) }]);
    for (version, (position, reference)) in
        (2..8).zip((datapath.get_gate("a").unwrap().policies.len()..).zip(&references).cycle())
    {
        let previous_id = datapath.get_gate("a").unwrap().sets.get_id();
        let set = AddressSet::from_prefixes(&[format!("192.0.2.{version}/32").parse().unwrap()]);
        expected_sets.insert(reference.clone(), set.clone());
        let index = GateIndex::Set(SetReplacement::new(set));
        datapath.replace_indexes(vec![IndexReplacement {
            vm: create_id("a"),
            version,
            position,
            index,
            record: Default::default(),
        }]);
        let first = datapath.get_gate("a").unwrap();
        datapath.replace_indexes(Vec::new());
        let second = datapath.get_gate("a").unwrap();
        assert_ne!(first.sets.get_id(), previous_id);
        for gate in [&first, &second] {
            assert_eq!((gate.version, gate.sets.get_id()), (version, first.sets.get_id()));
            assert!(gate.sets.iter().map(|(_, set)| set.get_id()).eq(expected_sets.values().map(AddressSet::get_id)));
        }
    }
}

#[test]
fn closing_a_gate_releases_its_connection_table() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let gate = create_gate(&datapath, "a", 1, 53);
    let connections = Arc::downgrade(&gate.connections);
    datapath.publish(VALID_LEASE, vec![gate]);
    assert!(connections.upgrade().is_some());
    datapath.update_gates(VALID_LEASE, [(create_id("a"), None)]);
    assert!(connections.upgrade().is_none());
}
