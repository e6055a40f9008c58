//! The floor of a host whose relays have failed must neither outlast the store nor delay a change.

use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn store_that_fails_just_after_the_relays_stops_no_host() {
    for delay_ms in [300, 600, 1_000, 1_400, 1_800] {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Paused(relay)));
            scenario.change_policy("web", Edit::Patch);
            scenario.wait(millis(delay_ms));
            let stores = scenario.list_stores();
            scenario.stop_nodes(stores, Exit::Crash);
            scenario.wait(LEASE * 3);
        });
    }
}

#[test]
fn host_that_renews_behind_failed_relays_delays_a_change_by_one_lease() {
    run_scenario(Config::default(), |scenario| {
        let (source, stores) = (scenario.source, scenario.list_stores());
        scenario.block_receivers(source, stores);
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Paused(relay)));
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.run_until(LEASE + millis(500), |cluster| find_host(cluster, "vm").is_none()).unwrap();
        // The witnesses' drift margin, and the difference between the clocks, follow the end of the lease.
        scenario.wait_for(LEASE * 3 / 100 + millis(20), change);
    });
}
