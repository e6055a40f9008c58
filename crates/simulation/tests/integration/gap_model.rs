//! Gaps, origins and stamps suffice, and each of their rules is needed.

use epochwall_simulation::gap_model::{GapModel, Mutation};
use epochwall_simulation::pin_model::PinRule;
use epochwall_simulation::reversal_model::MergeOrder;

const MIGRATIONS: GapModel = GapModel { mutation: None, has_lagging_host: false, has_migrations: true };
const LAGGING_HOST: GapModel = GapModel { mutation: None, has_lagging_host: true, has_migrations: false };

#[test]
fn table_with_gaps_forwards_nothing_that_a_lossless_one_drops() {
    for model in [MIGRATIONS, LAGGING_HOST] {
        let (counterexample, state_count) = model.find_counterexample();
        assert_eq!(counterexample, None, "{model:?}");
        println!("{model:?}: {state_count} states");
    }
}

#[test]
fn each_rule_for_gaps_is_needed() {
    for (model, mutation) in [
        (MIGRATIONS, Mutation::StatelessReverseRuleLeavesOriginCertain),
        (MIGRATIONS, Mutation::StatelessPacketCreatesNoEntry),
        (MIGRATIONS, Mutation::StatelessPacketRestartsTimeout),
        (MIGRATIONS, Mutation::StatelessPacketKeepsProvisionalOrigin),
        (LAGGING_HOST, Mutation::RevocationAgesFromCommit),
        (MIGRATIONS, Mutation::LossStartsAtCurrentVersion),
        (MIGRATIONS, Mutation::LossDoesNotMoveWithTable),
        (MIGRATIONS, Mutation::LateGapDoesNotMoveWithTable),
        (MIGRATIONS, Mutation::LateTableOmitsExpiredEntries),
        (MIGRATIONS, Mutation::LateTableOmitsEndedGaps),
    ] {
        assert!(GapModel { mutation: Some(mutation), ..model }.find_counterexample().0.is_some(), "{mutation:?}");
    }
}

#[test]
fn only_the_epoch_and_time_of_the_first_packet_order_reversed_connections() {
    assert_eq!(MergeOrder::Opening.find_counterexample(), None);
    for order in [
        MergeOrder::OpeningEpoch,
        MergeOrder::FirstOpeningInDirection,
        MergeOrder::LastUse,
        MergeOrder::Record,
        MergeOrder::Entry,
    ] {
        assert!(order.find_counterexample().is_some(), "{order:?}");
    }
}

#[test]
fn only_a_pin_that_lasts_until_the_confirmed_removal_keeps_the_origin_of_a_copy_right() {
    assert_eq!(PinRule::UntilConfirmation.find_counterexample(), None);
    for rule in [PinRule::UntilAnyConfirmation, PinRule::UntilExport, PinRule::UntilRemoval] {
        assert!(rule.find_counterexample().is_some(), "{rule:?}");
    }
}
