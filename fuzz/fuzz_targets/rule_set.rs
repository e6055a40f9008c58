//! The binary form of rule sets. Accepted records must be canonical, and usable in patches, deltas and indexes.

#![no_main]

use std::sync::LazyLock;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Id, RulePatch, RuleSet, testing::RuleGenerator};
use epochwall_encoding::{decode, encode};

/// Spans several chunks.
static BASE: LazyLock<RuleSet> = LazyLock::new(|| RuleGenerator::new(0).generate_rule_set(300));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((add, removal_bytes)) = epochwall_encoding::decode_prefix::<RuleSet>(bytes) else { return };
    assert_eq!(RuleSet::from_rules(add.iter().collect()).unwrap(), add);
    PolicyIndex::build(&add);
    let ids: Vec<&str> = BASE.iter_ids().collect();
    let remove = removal_bytes.iter().map(|&index| Id::new(ids[usize::from(index)]).unwrap()).collect();
    if let Ok(patched) = BASE.apply_patch(&RulePatch { add, remove }) {
        assert_eq!(BASE.apply_delta(&BASE.compute_delta(&patched)).unwrap(), patched);
        assert_eq!(decode::<RuleSet>(&encode(&patched)).unwrap(), patched);
    }
});
