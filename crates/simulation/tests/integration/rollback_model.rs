//! Which hosts must know of a witness set, and which must return, if every voter's disk is rolled back.

use epochwall_simulation::rollback_model::{InstallationRule, RecoveryRule, RollbackModel};

const STORE: RollbackModel = RollbackModel {
    installation_rule: InstallationRule::MajorityOfEachList,
    recovery_rule: RecoveryRule::HalfOfHosts,
    can_image_lack_hosts: false,
    can_host_lose_position: false,
    can_removed_host_return: false,
};

#[test]
fn a_majority_of_each_host_list_meets_the_half_that_returns() {
    assert_eq!(STORE.find_counterexample(), None);
}

#[test]
fn each_weaker_rule_for_the_hosts_has_a_counterexample() {
    for (installation_rule, recovery_rule) in [
        (InstallationRule::NoHost, RecoveryRule::EveryHost),
        (InstallationRule::MajorityOfCurrentList, RecoveryRule::HalfOfHosts),
        (InstallationRule::MajorityOfCurrentList, RecoveryRule::EveryHost),
        (InstallationRule::MajorityOfEachPrefix, RecoveryRule::HalfOfHosts),
        (InstallationRule::EveryHost, RecoveryRule::NoHost),
    ] {
        let model = RollbackModel { installation_rule, recovery_rule, ..STORE };
        assert!(model.find_counterexample().is_some(), "{model:?}");
    }
}

/// Every node that the image lists then returns exactly as from a power loss at the time of the image.
#[test]
fn the_strictest_rules_fail_if_no_listed_host_can_hold_a_proof() {
    let strictest = RollbackModel {
        installation_rule: InstallationRule::EveryHost,
        recovery_rule: RecoveryRule::EveryHost,
        ..STORE
    };
    assert_eq!(strictest.find_counterexample(), None);
    for model in [
        RollbackModel { can_image_lack_hosts: true, ..strictest },
        RollbackModel { can_host_lose_position: true, ..strictest },
        RollbackModel { can_removed_host_return: true, ..strictest },
    ] {
        assert!(model.find_counterexample().is_some(), "{model:?}");
    }
}
