//! The two snapshots take turns, so a change that reached only one would be undone by the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_datapath::{Datapath, DatapathConfig, Gate, GateIndex, IndexReplacement, SetBindings};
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
    let policies = ["first", "second"].map(create_id);
    gate.policies.iter_mut().zip(&policies).for_each(|(policy, id)| policy.0 = id.clone());
    let mut expected_indexes = [0, 1].map(|position| Arc::downgrade(&gate.policies[position].1));
    datapath.publish(VALID_LEASE, vec![gate]);
    for (version, position) in (2..).zip([0, 1, 1, 0, 1, 0]) {
        let index = create_gate(&datapath, "a", version, 55).policies.remove(0).1;
        let old_index = std::mem::replace(&mut expected_indexes[position], Arc::downgrade(&index));
        let (vms, index) =
            (Arc::new(["a", "closed"].map(create_id).into()), GateIndex::Policy(policies[position].clone(), index));
        datapath.replace_indexes(vec![IndexReplacement::new(vms, version, index, Default::default())]);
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
fn a_set_replacement_gives_both_snapshots_the_same_bindings_and_changes_only_its_gates() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let references = [Reference::Set(create_id("web")), Reference::Group(create_id("web"))];
    let mut expected_sets = BTreeMap::from(references.clone().map(|reference| (reference, AddressSet::default())));
    let [shared_sets, own_sets] = [(); 2].map(|()| SetBindings::from_iter(expected_sets.clone()));
    let gates = [("a", &shared_sets), ("b", &own_sets), ("c", &shared_sets), ("lagging", &shared_sets)];
    let gates = gates.map(|(vm, sets)| Gate { sets: sets.clone(), ..create_gate(&datapath, vm, 1, 53) });
    datapath.publish(VALID_LEASE, gates.into());
    let read_ids = || ["a", "b", "c", "lagging"].map(|vm| datapath.get_gate(vm).unwrap().sets.get_id());
    for (version, reference) in (2..8).zip(references.iter().cycle()) {
        let previous_ids = read_ids();
        let set = AddressSet::from_prefixes(&[format!("192.0.2.{version}/32").parse().unwrap()]);
        expected_sets.insert(reference.clone(), set.clone());
        let (vms, index) = (Arc::new(["a", "b", "c"].map(create_id).into()), GateIndex::Set(reference.clone(), set));
        datapath.replace_indexes(vec![IndexReplacement::new(vms, version, index, Default::default())]);
        let ids = read_ids();
        assert!(ids[0] == ids[2] && ids[0] != ids[1] && ids[..3].iter().all(|id| !previous_ids.contains(id)));
        for _ in 0..2 {
            assert_eq!(read_ids(), [ids[0], ids[1], ids[2], shared_sets.get_id()]);
            for gate in ["a", "b", "c"].map(|vm| datapath.get_gate(vm).unwrap()) {
                assert_eq!(gate.version, version);
                assert!(
                    gate.sets.iter().map(|(_, set)| set.get_id()).eq(expected_sets.values().map(AddressSet::get_id))
                );
            }
            let lagging_gate = datapath.get_gate("lagging").unwrap();
            assert_eq!((lagging_gate.version, lagging_gate.sets.count_members()), (1, 0));
            datapath.replace_indexes(Vec::new());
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
