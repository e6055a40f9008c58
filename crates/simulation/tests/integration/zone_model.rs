//! Which rules keep a change from being acknowledged while a zone with its own witnesses forwards without it.

use epochwall_simulation::zone_model::{Rule, ZoneModel};
use strum::VariantArray;

#[test]
fn no_zone_forwards_without_an_acknowledged_change() {
    assert_eq!(ZoneModel::default().find_counterexample(), None);
}

#[test]
fn each_removed_rule_has_a_counterexample() {
    for &rule in Rule::VARIANTS {
        let counterexample = ZoneModel { removed_rule: Some(rule) }.find_counterexample();
        println!("{rule:?}: {counterexample:?}");
        assert!(counterexample.is_some(), "{rule:?}");
    }
}
