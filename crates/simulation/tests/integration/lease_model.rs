//! The lease scheme is safe at the quick bounds, and needs each of its rules.

use epochwall_simulation::lease_model::{Bounds, LeaseModel, LeaseRule, find_counterexample};

#[test]
fn no_lease_outlives_its_fence() {
    for bounds in Bounds::QUICK {
        let result = LeaseModel { bounds, removed_rule: None }.check_safety(1);
        assert_eq!(result.counterexample, None, "{bounds:?}");
        assert!(result.reaches_fence, "{bounds:?} never completes a fence");
    }
}

#[test]
fn each_removed_rule_has_a_counterexample() {
    for &rule in LeaseRule::ALL {
        assert!(find_counterexample(rule).is_some(), "removing {rule:?} gives no counterexample");
    }
}
