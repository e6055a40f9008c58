//! Decides from the peers' reports how a node may take part in Raft. No I/O and no clock.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use crate::types::{LogId, Membership, NO_CANDIDATE, Peer, RaftId, Vote, find_voter_id, is_majority, list_voters};
use crate::{FIRST_START_FILE_NAME, TERMS_PER_ERA};

/// A recovery skips up to this many eras. Two recoveries from one old log choose the same era once in this many.
const ERA_CHOICE_COUNT: u64 = 10_000_000;

/// What a node has, whether or not it is admitted. The vote and the log include what is not durable yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub peer: Peer,
    /// Differs between two processes of one node.
    pub process_nonce: u64,
    pub cluster_id: Option<u64>,
    /// Whether the node leads and has recently heard from a majority.
    pub is_leader: bool,
    /// The Raft id whose every promise the node's disk is known to cover.
    pub proven_raft_id: Option<RaftId>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: Option<Membership>,
    /// The newest entry that the node is known to have synchronized and lost.
    pub lost_log_id: Option<LogId>,
    /// `None` from release 0.4.
    pub mark: Extension<MarkReport, { tags::MARK_REPORT }>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkReport {
    /// Unlike [`Report::proven_raft_id`], this includes the mark of a node that has yet to reach its required log id.
    pub has_mark: bool,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Decision {
    /// A majority works without this node: ask its leader to join.
    Join {
        leader: Peer,
        membership: Membership,
    },
    /// Every voter has reported: resume a voter's id.
    Recover(Recovery),
    Wait(WaitReason),
    /// A majority once held `lost`, and no voter holds it now.
    RefuseLoss {
        lost: LogId,
        most_advanced: Id,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Recovery {
    pub raft_id: RaftId,
    /// Exceeds every vote that this node can have cast, and deposes a leader that counts on its lost entries.
    pub vote: Vote,
    /// The end of the most advanced log, which covers every entry that this node can have acknowledged.
    pub required_log_id: Option<LogId>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum WaitReason {
    #[error("no reachable store holds a cluster's data; start the others, or run `epochwall store init` once")]
    NoCluster,
    #[error("the reachable stores belong to different clusters: {0:?}")]
    SeveralClusters(BTreeSet<u64>),
    #[error("there is no leader, and recovery needs every voter; missing: {}; most advanced log: {most_advanced}", missing.join(", "))]
    MissingVoters { missing: Vec<String>, most_advanced: Id },
    #[error(
        "there is no leader, and the disks may predate an added voter; waiting for the stores at {}. If such a node \
         has been removed from the cluster, delete its address from --stores and restart the node that lists it",
        .0.join(", ")
    )]
    MissingPeers(Vec<String>),
    #[error(
        "the data directory of {0} is as `store init` left it, and may be an old image of a cluster that has run since. If \
         the cluster has never run, create the empty file {FIRST_START_FILE_NAME} in that directory. Otherwise return \
         the voters' current disks, or restore a backup"
    )]
    UnprovenFirstStart(Id),
    #[error(
        "this node's history has never run, and the stores at {} belong to another cluster. If `store init` was repeated by \
         mistake, stop this node and empty its data directory. Otherwise stop those stores, or delete them from --stores",
        .0.join(", ")
    )]
    ForeignPeers(Vec<String>),
    #[error("there is no leader; a majority of the voters must run and reach each other")]
    UnconfirmedMark,
    #[error("this node is not a voter, and stays idle until an operator adds it")]
    NotVoter,
    #[error("there is no leader, and the voters' votes or logs are still changing")]
    ChangingReports,
    #[error("there is no leader, but a majority of the voters has lost nothing and can elect one")]
    Election,
}

/// The cluster that a node with an empty disk belongs to.
pub fn find_cluster_id(reports: &[Report]) -> Result<u64, WaitReason> {
    let cluster_ids: BTreeSet<_> = reports.iter().filter_map(|report| report.cluster_id).collect();
    match (cluster_ids.first(), cluster_ids.len()) {
        (None, _) => Err(WaitReason::NoCluster),
        (Some(cluster_id), 1) => Ok(*cluster_id),
        _ => Err(WaitReason::SeveralClusters(cluster_ids)),
    }
}

pub fn find_newest_generation(reports: &[Report]) -> u64 {
    reports.iter().filter_map(|report| Some(report.mark.0?.generation)).max().unwrap_or(0)
}

/// Returns whether one of `reports` would have the generation of any recovery that has resumed a Raft id on another disk.
///
/// That recovery has raised the generation of every voter, and a node without a mark may have forgotten it.
pub fn covers_every_recovery<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> bool {
    let has_mark = |report: &Report| report.mark.map_or(report.proven_raft_id.is_some(), |mark| mark.has_mark);
    reports.clone().any(|report| report.is_leader) || includes_majority(reports, has_mark)
}

/// Returns whether the reports that `is_counted` accepts are from a majority of the voters in any reported membership.
pub fn includes_majority<'a>(
    reports: impl Iterator<Item = &'a Report> + Clone,
    is_counted: impl Fn(&Report) -> bool,
) -> bool {
    let names = BTreeSet::from_iter(reports.clone().filter(|it| is_counted(it)).map(|report| &report.peer.name));
    reports.filter_map(|report| report.membership.as_ref()).any(|membership| {
        let has_name = |raft_id| membership.get_node(&raft_id).is_some_and(|peer| names.contains(&peer.name));
        membership.get_joint_config().iter().all(|voters| is_majority(voters, has_name))
    })
}

/// `reports` includes this node's own, and none from another cluster. `silent_addresses` maps the configured peers
/// that did not answer to a node that lists them. `is_first_start` proves that a log which ends at index 0 is no old image.
/// `awaits_election` is false once the others have had their time to elect a leader.
pub fn decide_admission(
    own_name: &Id,
    reports: &[Report],
    previous_reports: &[Report],
    silent_addresses: &BTreeMap<String, Id>,
    is_first_start: bool,
    awaits_election: bool,
) -> Decision {
    let get_term = |report: &&Report| report.vote.map(|vote| vote.leader_id.term);
    if let Some(leader) = reports.iter().filter(|report| report.is_leader).max_by_key(get_term)
        && let Some(membership) = &leader.membership
    {
        return Decision::Join { leader: leader.peer.clone(), membership: membership.clone() };
    }
    let logs = || reports.iter().filter_map(|report| Some((report, report.membership.as_ref()?)));
    let newest = logs().max_by_key(|(report, _)| report.last_log_id);
    // Only a voter can win an election, so a learner's log cannot be the one that the others must reach.
    let winner = logs()
        .filter(|(report, membership)| find_voter_id(membership, &report.peer.name).is_some())
        .max_by_key(|(report, _)| report.last_log_id);
    let find_report = |name: &Id| reports.iter().find(|report| report.peer.name == *name);

    let memberships = [newest, winner].into_iter().flatten().map(|(_, membership)| membership);
    let voter_names: BTreeSet<_> = memberships.flat_map(list_voters).map(|(_, peer)| &peer.name).collect();
    let missing: Vec<_> =
        voter_names.iter().filter(|name| find_report(name).is_none()).map(|name| name.to_string()).collect();
    if !missing.is_empty()
        && let Some((report, _)) = newest
    {
        return Decision::Wait(WaitReason::MissingVoters { missing, most_advanced: report.peer.name.clone() });
    }
    let Some((winner, membership)) = winner else { return Decision::Wait(WaitReason::NoCluster) };
    // Every committed entry is on a majority, so it survives if another majority has provably lost nothing.
    let generation = find_newest_generation(reports);
    let is_current = |report: &&Report| report.mark.is_none_or(|mark| mark.generation == generation);
    let is_proven = |raft_id| reports.iter().filter(is_current).any(|report| report.proven_raft_id == Some(raft_id));
    let has_proven_majority = membership.get_joint_config().iter().all(|voters| is_majority(voters, is_proven));
    // Otherwise every surviving log may predate an added voter, which only `--stores` names. A new cluster of several
    // voters may list nodes that do not exist yet.
    let is_initial_log = winner.last_log_id.is_some_and(|log_id| log_id.index == 0);
    let is_new_cluster = is_first_start && voter_names.len() > 1 && is_initial_log;
    let is_former_address = |address: &String| list_voters(membership).any(|(_, peer)| peer.address == *address);
    let missing_peers: Vec<_> = (silent_addresses.iter())
        .filter(|(address, _)| !is_former_address(address))
        .map(|(address, name)| format!("{address} (listed by {name})"))
        .collect();
    if !has_proven_majority && !is_new_cluster && !missing_peers.is_empty() {
        return Decision::Wait(WaitReason::MissingPeers(missing_peers));
    }
    let Some(raft_id) = find_voter_id(membership, own_name) else { return Decision::Wait(WaitReason::NotVoter) };

    // The reports are taken at different times. Two equal rounds show that they all held at one instant.
    if reports != previous_reports {
        return Decision::Wait(WaitReason::ChangingReports);
    }

    let get_loss = |raft_id: RaftId| {
        let lost_log_id = find_report(&membership.get_node(&raft_id)?.name)?.lost_log_id;
        lost_log_id.filter(|lost| Some(*lost) > winner.last_log_id)
    };
    if membership.get_joint_config().iter().all(|voters| is_majority(voters, |raft_id| get_loss(raft_id).is_some()))
        && let Some(lost) = membership.voter_ids().filter_map(get_loss).min()
    {
        return Decision::RefuseLoss { lost, most_advanced: winner.peer.name.clone() };
    }

    // The state machine verifies no first election, so it would not fence the hosts of an earlier run.
    if is_initial_log && !is_first_start && !has_proven_majority {
        return Decision::Wait(WaitReason::UnprovenFirstStart(winner.peer.name.clone()));
    }

    // Nodes that recover together adopt the same vote instead of outbidding each other.
    let get_next_term = |vote: Vote| vote.leader_id.term + u64::from(vote.leader_id.voted_for != NO_CANDIDATE);
    let mut term = reports.iter().filter_map(|report| report.vote).map(get_next_term).max().unwrap_or(0);

    if !has_proven_majority {
        let nonces = voter_names.iter().filter_map(|name| find_report(name)).map(|report| report.process_nonce);
        term = enter_era(term, nonces.fold(0, u64::wrapping_add));
    } else if awaits_election && !is_proven(raft_id) {
        // A busy leader reports as none. A recovery would depose it, and is not needed to get another.
        return Decision::Wait(WaitReason::Election);
    }
    Decision::Recover(Recovery { raft_id, vote: Vote::new(term, NO_CANDIDATE), required_log_id: winner.last_log_id })
}

/// Returns the first term from `term` on whose era matches `seed`, which the voters' processes share.
fn enter_era(term: u64, seed: u64) -> u64 {
    let era = term / TERMS_PER_ERA;
    let skipped_count = (seed % ERA_CHOICE_COUNT + ERA_CHOICE_COUNT - era % ERA_CHOICE_COUNT) % ERA_CHOICE_COUNT;
    term.max((era + skipped_count) * TERMS_PER_ERA)
}
