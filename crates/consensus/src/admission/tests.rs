//! The decision for reports that are hard to arrange in a cluster.

use std::collections::{BTreeMap, BTreeSet};

use super::decision::{Decision, Recovery, Report, WaitReason, decide_admission, find_cluster_id};
use crate::TERMS_PER_ERA;
use crate::types::{Membership, NO_CANDIDATE, Peer, RaftId, Vote, create_log_id};

/// Raft ids 1, 11, 21 and so on belong to `store-1`.
fn create_peer(raft_id: RaftId) -> Peer {
    Peer { name: format!("store-{}", raft_id % 10).parse().unwrap(), address: String::new(), api_url: String::new() }
}

fn create_report(number: u64, (term, index): (u64, u64), configs: &[&[RaftId]]) -> Report {
    let configs: Vec<BTreeSet<_>> = configs.iter().map(|voters| voters.iter().copied().collect()).collect();
    let nodes: BTreeMap<_, _> = configs.iter().flatten().map(|raft_id| (*raft_id, create_peer(*raft_id))).collect();
    Report {
        peer: create_peer(number),
        process_nonce: 0,
        cluster_id: Some(1),
        is_leader: false,
        proven_raft_id: None,
        vote: Some(Vote::new_committed(term, 1)),
        last_log_id: Some(create_log_id(term, index)),
        membership: Some(Membership::new(configs, nodes).unwrap()),
        lost_log_id: None,
        mark: Default::default(),
    }
}

fn decide(number: u64, reports: &[Report]) -> Decision {
    decide_admission(&create_peer(number).name, reports, reports, &BTreeMap::new(), false, false)
}

fn create_recovery(raft_id: RaftId, vote_term: u64, (term, index): (u64, u64)) -> Decision {
    let vote = Vote::new(vote_term, NO_CANDIDATE);
    Decision::Recover(Recovery { raft_id, vote, required_log_id: Some(create_log_id(term, index)) })
}

#[test]
fn voters_are_counted_by_name_in_the_most_advanced_log() {
    let mut reports = vec![
        create_report(1, (1, 90), &[&[1, 2, 3]]),
        create_report(2, (2, 50), &[&[1, 2, 3, 4], &[11, 2, 3, 4]]),
        create_report(3, (1, 10), &[&[1, 2, 3]]),
    ];
    let reason = WaitReason::MissingVoters { missing: vec!["store-4".to_owned()], most_advanced: create_peer(2).name };
    assert_eq!(decide(1, &reports), Decision::Wait(reason));
    reports.push(Report { vote: None, last_log_id: None, membership: None, ..create_report(4, (0, 0), &[&[4]]) });
    assert_eq!(decide(1, &reports), create_recovery(11, 3, (2, 50)));
    assert_eq!(decide(4, &reports), create_recovery(4, 3, (2, 50)));
}

#[test]
fn voters_that_recover_one_after_another_adopt_the_same_vote() {
    let mut reports = [1, 2, 3].map(|number| create_report(number, (4, 10), &[&[1, 2, 3]]));
    reports[2].vote = Some(Vote::new(7, 3));
    assert_eq!(decide(1, &reports), create_recovery(1, 8, (4, 10)));
    reports[0].vote = Some(Vote::new(8, NO_CANDIDATE));
    assert_eq!(decide(2, &reports), create_recovery(2, 8, (4, 10)));
}

#[test]
fn recovery_starts_a_new_era_unless_a_majority_is_proven() {
    let create_reports = |process_nonce| {
        [1, 2, 3].map(|number| Report { process_nonce, ..create_report(number, (4, 10), &[&[1, 2, 3]]) })
    };
    let mut reports = create_reports(7);
    reports[2].proven_raft_id = Some(3);
    assert_eq!(decide(1, &reports), create_recovery(1, 21 * TERMS_PER_ERA, (4, 10)));
    reports[0].vote = Some(Vote::new(21 * TERMS_PER_ERA, NO_CANDIDATE));
    assert_eq!(decide(2, &reports), create_recovery(2, 21 * TERMS_PER_ERA, (4, 10)));
    // The same disks lead to another era in other processes.
    assert_eq!(decide(1, &create_reports(5)), create_recovery(1, 15 * TERMS_PER_ERA, (4, 10)));

    let mut reports = create_reports(7);
    reports[2].proven_raft_id = Some(3);
    reports[1].proven_raft_id = Some(12);
    assert_eq!(decide(1, &reports), create_recovery(1, 21 * TERMS_PER_ERA, (4, 10)));
    reports[1].proven_raft_id = Some(2);
    assert_eq!(decide(1, &reports), create_recovery(1, 5, (4, 10)));
}

#[test]
fn a_learners_log_is_not_the_required_one() {
    let reports = [create_report(1, (1, 10), &[&[1]]), create_report(2, (1, 20), &[&[1]])];
    assert_eq!(decide(1, &reports), create_recovery(1, 2, (1, 10)));
    assert_eq!(decide(2, &reports), Decision::Wait(WaitReason::NotVoter));
}

#[test]
fn a_loss_is_refused_only_if_a_majority_held_what_no_voter_holds() {
    let mut reports = [1, 2, 3].map(|number| create_report(number, (1, 10 * number), &[&[1, 2, 3]]));
    reports[0].lost_log_id = Some(create_log_id(1, 35));
    reports[1].lost_log_id = Some(create_log_id(1, 30));
    assert_eq!(decide(1, &reports), create_recovery(1, 2, (1, 30)));
    reports[1].lost_log_id = Some(create_log_id(1, 31));
    assert_eq!(
        decide(3, &reports),
        Decision::RefuseLoss { lost: create_log_id(1, 31), most_advanced: create_peer(3).name }
    );
}

#[test]
fn an_empty_node_joins_no_cluster_if_it_reaches_two() {
    let reports = [Some(1), None, Some(2)].map(|cluster_id| Report { cluster_id, ..create_report(1, (1, 1), &[&[1]]) });
    assert_eq!(find_cluster_id(&reports[..2]), Ok(1));
    assert_eq!(find_cluster_id(&reports), Err(WaitReason::SeveralClusters([1, 2].into())));
}

#[test]
fn recovery_needs_two_equal_rounds() {
    let reports = [1, 2, 3].map(|number| create_report(number, (1, 10), &[&[1, 2, 3]]));
    let mut previous_reports = reports.clone();
    previous_reports[2].process_nonce += 1;
    let decision = decide_admission(&reports[0].peer.name, &reports, &previous_reports, &BTreeMap::new(), false, false);
    assert_eq!(decision, Decision::Wait(WaitReason::ChangingReports));
}
