//! Each rule of the review after a restore is necessary, and no evidence can replace the acceptance.

use epochwall_simulation::review_model::{CERTIFICATE_SAFETY, COMPLETENESS, Evidence, ReviewModel, Step, TOKEN_SAFETY};

const STORE: ReviewModel = ReviewModel {
    evidence: None,
    suspends_tokens: true,
    notifies_hosts_of_token_revocations: true,
    collects_server_revocations: true,
    lists_host_revocations: true,
};

#[test]
fn rules_of_the_store_are_sufficient() {
    assert_eq!(STORE.list_counterexamples(), []);
}

#[test]
fn no_evidence_that_lets_a_faultless_restore_succeed_excludes_a_lost_change() {
    for evidence in [Evidence::HostLeases, Evidence::FaultlessRestore] {
        let model = ReviewModel { evidence: Some(evidence), ..STORE };
        let [(COMPLETENESS, steps)] = &model.list_counterexamples()[..] else { panic!("{model:?} is complete") };
        let expected_steps = [Step::CutOffEveryHost, Step::ChangeRule, Step::Restore, Step::Reconcile];
        assert!(steps.iter().filter(|step| expected_steps.contains(step)).eq(&expected_steps), "{steps:?}");
    }
}

#[test]
fn each_rule_for_revocations_is_necessary() {
    for (model, expected_property, expected_step) in [
        (ReviewModel { suspends_tokens: false, ..STORE }, TOKEN_SAFETY, Step::Restore),
        (ReviewModel { notifies_hosts_of_token_revocations: false, ..STORE }, TOKEN_SAFETY, Step::RollBackDisks),
        (ReviewModel { collects_server_revocations: false, ..STORE }, CERTIFICATE_SAFETY, Step::CutOffEveryHost),
        (ReviewModel { lists_host_revocations: false, ..STORE }, CERTIFICATE_SAFETY, Step::ReplaceServers),
    ] {
        let [(property, steps)] = &model.list_counterexamples()[..] else {
            panic!("expected one violation: {model:?}")
        };
        assert!(*property == expected_property && steps.contains(&expected_step), "{model:?}: {property}: {steps:?}");
    }
}
