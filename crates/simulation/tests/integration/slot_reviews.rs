//! Changes on a host whose cached flows follow a replacement only after their review.

use epochwall_simulation::cluster::Config;
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn change_is_acknowledged_only_after_the_review_of_cached_flows() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.require_full_availability();
        scenario.delay_slot_reviews(source, LEASE / 2);
        let first = scenario.change_policy("web", Edit::Patch);
        scenario.wait(LEASE / 4);
        let second = scenario.change_policy("shared", Edit::Patch);
        scenario.wait(LEASE / 8);
        for revision in [first, second] {
            assert!(!scenario.is_resolved(&Condition::Acknowledged(revision)), "{revision} preceded its review");
        }
        scenario.wait_for(LEASE / 4, Condition::Acknowledged(second));
    });
}

#[test]
fn endless_review_of_cached_flows_ends_before_the_lease_does() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.require_full_availability();
        scenario.delay_slot_reviews(source, LEASE * 100);
        (0..3).for_each(|_| _ = scenario.enforce_change("web", LEASE * 3 / 2));
        scenario.wait(LEASE * 2);
    });
}
