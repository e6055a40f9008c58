//! What a restored store can and cannot conclude without an attestation.

use epochwall_simulation::restore_model::{Evidence, RestoreModel, Step, WitnessSet};

fn find_counterexample(evidence: Evidence, has_unlisted_host: bool, are_views_current: bool) -> Option<Vec<Step>> {
    RestoreModel { evidence: Some(evidence), has_unlisted_host, are_views_current }.find_counterexample()
}

#[test]
fn an_attestation_is_always_sufficient() {
    let model = RestoreModel { evidence: None, has_unlisted_host: true, are_views_current: false };
    assert_eq!(model.find_counterexample(), None);
}

#[test]
fn returned_hosts_are_sufficient_if_the_backup_lists_every_host() {
    assert_eq!(find_counterexample(Evidence::ReportedSets, false, false), None);
}

#[test]
fn an_unlisted_host_is_covered_only_if_a_returned_host_reports_its_witnesses() {
    assert_eq!(find_counterexample(Evidence::ReportedSets, true, true), None);
    assert!(find_counterexample(Evidence::ReturnedHosts, true, true).is_some());
    assert!(find_counterexample(Evidence::ReportedSets, true, false).is_some());
}

#[test]
fn neither_the_backup_nor_a_record_on_the_store_machines_accounts_for_an_absent_host() {
    let steps = find_counterexample(Evidence::Backup, false, false).unwrap();
    assert!(steps.contains(&Step::AddDedicatedWitnesses), "{steps:?}");
    let steps = find_counterexample(Evidence::StoreRecord, false, false).unwrap();
    assert!(steps.contains(&Step::Restore { stores: WitnessSet::SecondSiteStores, is_attested: true }), "{steps:?}");
}
