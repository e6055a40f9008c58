//! Which rules keep two entries from sharing a revision, and a recovery from answering for a lost write.

use epochwall_simulation::stride_model::{Rule, StrideModel, Violation};
use strum::VariantArray;

const ELECTIONS: StrideModel = StrideModel {
    removed_rule: None,
    has_upgrade: false,
    batch_limit: 2,
    election_limit: 4,
    write_limit: 3,
    recovery_limit: 0,
};
const ONE_RECOVERY: StrideModel = StrideModel { write_limit: 2, recovery_limit: 1, ..ELECTIONS };
const TWO_RECOVERIES: StrideModel = StrideModel { write_limit: 1, recovery_limit: 2, ..ELECTIONS };
const UPGRADE: StrideModel = StrideModel { has_upgrade: true, batch_limit: 1, election_limit: 3, ..ONE_RECOVERY };

#[test]
fn the_rules_together_have_no_counterexample() {
    for model in [ELECTIONS, ONE_RECOVERY, TWO_RECOVERIES, UPGRADE] {
        let state_count = model.check(Violation::VARIANTS).unwrap();
        println!("{model:?}: {state_count} states");
    }
}

#[test]
fn each_removed_rule_has_a_counterexample() {
    for (rule, model, violation) in [
        (Rule::Stride, ONE_RECOVERY, Violation::LostWriteMatched),
        (Rule::EveryTermCounts, ELECTIONS, Violation::SharedRevision),
        (Rule::NothingButStrides, ELECTIONS, Violation::SharedRevision),
        (Rule::FirstEntryOfEra, ONE_RECOVERY, Violation::SharedRevision),
        (Rule::OnlyTermsOfEra, ONE_RECOVERY, Violation::AheadOfClock),
        (Rule::Window, ELECTIONS, Violation::SharedRevision),
        (Rule::BatchWeight, ELECTIONS, Violation::SharedRevision),
        (Rule::FirstEntryCommitted, ELECTIONS, Violation::SharedRevision),
        (Rule::TermInterval, ELECTIONS, Violation::AheadOfClock),
        (Rule::GapRefused, ONE_RECOVERY, Violation::LostWriteAnswered),
        (Rule::UnverifiedEraCovered, TWO_RECOVERIES, Violation::LostWriteAnswered),
        (Rule::UpgradeConfirmed, UPGRADE, Violation::LostWriteAnswered),
    ] {
        let result = StrideModel { removed_rule: Some(rule), ..model }.check(&[violation]);
        println!("{rule:?}: {result:?}");
        assert!(result.is_err(), "{violation:?} is unreachable without {rule:?}");
    }
}
