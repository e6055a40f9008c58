//! Which rules keep a recovery from serving beside a witness set that its log has lost.

use epochwall_simulation::recovery_model::{RecoveryModel, Step};

/// The store's rules, with every fault that leaves one disk.
const STORE: RecoveryModel = RecoveryModel {
    is_announced: true,
    absent_host_limit: 1,
    kept_disk_count: 1,
    stale_host_limit: 3,
    has_unlisted_host: true,
};

#[test]
fn an_announcement_is_sufficient_if_one_voter_keeps_its_disk_and_waiting_for_every_host_is_not() {
    assert_eq!(RecoveryModel { absent_host_limit: 3, ..STORE }.find_counterexample(), None);
    assert!(RecoveryModel { is_announced: false, absent_host_limit: 0, ..STORE }.find_counterexample().is_some());
}

#[test]
fn half_of_the_hosts_is_sufficient_without_any_disk_if_most_hosts_learned_of_the_set() {
    let model = RecoveryModel { kept_disk_count: 0, stale_host_limit: 1, ..STORE };
    assert_eq!(model.find_counterexample(), None);
    assert!(RecoveryModel { absent_host_limit: 3, ..model }.find_counterexample().is_some());
}

/// Every disk and every listed host is then exactly as after a power loss without the set.
#[test]
fn no_rule_that_recovers_from_a_power_loss_is_sufficient_once_all_evidence_is_gone() {
    let steps = RecoveryModel { kept_disk_count: 0, absent_host_limit: 0, ..STORE }.find_counterexample().unwrap();
    assert_eq!(steps.last(), Some(&Step::Recover { kept_disks: 0, returned_hosts: 0b0111 }));
}
