//! Partitions that keep an effect or its fetch from a host that still renews its lease.

use epochwall_simulation::cluster::{Author, Config, Fault};
use epochwall_simulation::workload::{Edit, put_policy};
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn open_gate_survives_relays_that_cannot_send_to_the_stores() {
    for lease in [millis(2_000), millis(5_000)] {
        run_scenario(Config { lease, relay_count: 4, ..Config::default() }, |scenario| {
            scenario.require_full_availability();
            let phase = scenario.generate_duration(lease);
            scenario.wait(millis(3_000) + phase);
            for store in scenario.list_stores() {
                let relays = scenario.list_dedicated_relays();
                scenario.block_senders(relays, store);
            }
            let revision = scenario.change_policy("web", Edit::Fetch);
            scenario.wait_for(lease * 2, Condition::Acknowledged(revision));
            scenario.wait(lease);
        });
    }
}

#[test]
fn open_gate_survives_stores_that_hear_no_other_node() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let phase = scenario.generate_duration(LEASE);
        scenario.wait(millis(3_000) + phase);
        let stores = scenario.list_stores();
        for store in stores.clone() {
            let senders = scenario.list_nodes().filter(|node| !stores.contains(node));
            scenario.block_senders(senders, store);
        }
        let revision = scenario.change_policy("web", Edit::Fetch);
        scenario.wait(LEASE * 3);
        scenario.list_faults().into_iter().for_each(|fault: Fault| scenario.repair(fault));
        scenario.wait_for(LEASE, Condition::Acknowledged(revision));
    });
}

#[test]
fn open_gate_survives_many_relays_that_are_cut_off() {
    let lease = millis(2_000);
    run_scenario(Config { lease, relay_count: 12, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        let phase = scenario.generate_duration(lease);
        scenario.wait(millis(3_000) + phase);
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Isolated(relay)));
        let revision = scenario.change_policy("web", Edit::Fetch);
        scenario.wait_for(lease * 2, Condition::Acknowledged(revision));
        scenario.wait(lease);
    });
}

#[test]
fn open_gate_survives_stores_that_hear_other_nodes_only_briefly() {
    let lease = millis(2_000);
    run_scenario(Config { lease, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.wait(millis(3_000));
        let stores = scenario.list_stores();
        for _ in 0..6 {
            for store in stores.clone() {
                let senders = scenario.list_nodes().filter(|node| !stores.contains(node));
                scenario.block_senders(senders, store);
            }
            scenario.change_policy("web", Edit::Fetch);
            scenario.wait(lease * 3 / 2);
            scenario.repair_all();
            let duration = scenario.generate_duration(millis(60));
            scenario.wait(duration);
        }
    });
}

#[test]
fn staging_leaves_a_relay_that_has_lost_the_stores() {
    for relay_index in 0..2 {
        run_scenario(Config { relay_count: 2, ..Config::default() }, |scenario| {
            scenario.require_full_availability();
            let (relay, stores) = (scenario.list_dedicated_relays().start + relay_index, scenario.list_stores());
            scenario.block_receivers(relay, stores);
            scenario.start_upload(put_policy("web", Edit::Fetch, 100), Author::Waits);
            scenario.wait_for_event(millis(150), "committed uploads");
        });
    }
}
