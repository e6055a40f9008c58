//! Which rules keep every witness that can renew a lease within a fence, whatever disk images the voters return with.

use epochwall_simulation::slot_model::{Rule, SlotModel};
use strum::VariantArray;

#[test]
fn no_lease_outlasts_a_fence() {
    assert_eq!(SlotModel::default().find_counterexample(), None);
}

#[test]
fn each_removed_rule_has_a_counterexample() {
    for &rule in Rule::VARIANTS {
        let counterexample = SlotModel { removed_rule: Some(rule) }.find_counterexample();
        println!("{rule:?}: {counterexample:?}");
        assert!(counterexample.is_some(), "{rule:?}");
    }
}
