//! What a restored store can and cannot conclude without an attestation.

use epochwall_simulation::restore_model::{Evidence, RestoreModel, Step, WitnessSet};

const ALL_FAULTS: RestoreModel = RestoreModel {
    evidence: None,
    listed_host_count: 1,
    is_first_host_current: false,
    can_reboot_stores: true,
    has_second_site: true,
};
const SECOND_SITE_RESTORE: Step = Step::Restore { stores: WitnessSet::SecondSiteStores, is_attested: true };

fn find_counterexample(evidence: Evidence, model: RestoreModel) -> Option<Vec<Step>> {
    RestoreModel { evidence: Some(evidence), ..model }.find_counterexample()
}

#[test]
fn an_attestation_is_always_sufficient() {
    assert_eq!(ALL_FAULTS.find_counterexample(), None);
}

#[test]
fn returned_hosts_are_sufficient_only_if_the_backup_lists_every_host() {
    assert_eq!(find_counterexample(Evidence::ReturnedHosts, RestoreModel { listed_host_count: 2, ..ALL_FAULTS }), None);
    let model = RestoreModel { is_first_host_current: true, ..ALL_FAULTS };
    assert!(find_counterexample(Evidence::ReturnedHosts, model).is_some());
}

#[test]
fn records_cover_an_unlisted_host_unless_every_surviving_record_is_stale() {
    for model in [
        RestoreModel { is_first_host_current: true, ..ALL_FAULTS },
        RestoreModel { can_reboot_stores: false, has_second_site: false, ..ALL_FAULTS },
        RestoreModel { listed_host_count: 0, has_second_site: false, ..ALL_FAULTS },
    ] {
        assert_eq!(find_counterexample(Evidence::Records, model), None, "{model:?}");
        assert!(find_counterexample(Evidence::SessionViews, model).is_some(), "{model:?}");
    }
    let steps = find_counterexample(Evidence::Records, RestoreModel { has_second_site: false, ..ALL_FAULTS }).unwrap();
    assert!(steps.contains(&Step::RebootStoreMachines), "{steps:?}");
}

#[test]
fn no_evidence_that_lets_a_faultless_restore_serve_is_always_sufficient() {
    let steps = find_counterexample(Evidence::FaultlessRestore, ALL_FAULTS).unwrap();
    assert!(steps.contains(&SECOND_SITE_RESTORE), "{steps:?}");
}

#[test]
fn neither_the_backup_nor_a_record_on_the_store_machines_accounts_for_an_absent_host() {
    let model = RestoreModel { listed_host_count: 2, ..ALL_FAULTS };
    let steps = find_counterexample(Evidence::Backup, model).unwrap();
    assert!(steps.contains(&Step::AddDedicatedWitnesses), "{steps:?}");
    let steps = find_counterexample(Evidence::StoreRecord, model).unwrap();
    assert!(steps.contains(&SECOND_SITE_RESTORE), "{steps:?}");
}
