//! Membership changes, on the leader.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use epochwall_policy::Id;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{ChangeMembers, EntryPayload, Precondition};
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::MembershipError;
use crate::node::{Instance, Node};
use crate::types::{Membership, Peer, RaftId, Types, find_voter_id, is_majority, is_voter, list_voters};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `add_voter` waits for a node to ask to join, and how long such a request counts.
const APPLICANT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `add_voter` waits for a node to receive the snapshot and the log.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// A node that synchronizes an entry within this time of its commit can serve in a majority, even with a slow disk.
const MAX_VOTER_LAG: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type Change = ChangeMembers<RaftId, Peer>;

#[derive(Default)]
pub(crate) struct MembershipState {
    /// The latest join request of each node. A node that is not a voter repeats its request continuously.
    applicants: Mutex<HashMap<Id, (RaftId, Peer, Instant)>>,
    /// Held from reading the membership until the change based on it is committed.
    change_lock: tokio::sync::Mutex<()>,
}

impl Node {
    /// Takes one step toward making `raft_id` the voter for a name that is already a voter's.
    pub async fn handle_join(&self, raft_id: RaftId, peer: Peer) -> Result<(), MembershipError> {
        let applicant = (raft_id, peer.clone(), Instant::now());
        self.membership_state.applicants.lock().insert(peer.name.clone(), applicant);
        self.advance_join(raft_id, peer, false).await.map(drop)
    }

    /// Returns whether `raft_id` is a voter with the addresses in `peer`.
    async fn advance_join(&self, raft_id: RaftId, peer: Peer, may_add_name: bool) -> Result<bool, MembershipError> {
        let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        // Outside the lock, so that one lagging learner delays no other change.
        let is_caught_up = list_learner_ids(&instance, &peer.name).contains(&raft_id)
            && self.wait_until_caught_up(&instance, raft_id, MAX_VOTER_LAG).await;
        let _guard = self.membership_state.change_lock.lock().await;
        self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        finish_joint_change(&instance).await?;
        let stored = instance.get_membership();
        let membership = stored.membership();
        let voter_id = find_voter_id(membership, &peer.name);
        if voter_id.is_none() && !may_add_name {
            return Ok(false);
        }
        let mut abandoned_ids = list_learner_ids(&instance, &peer.name);
        abandoned_ids.remove(&raft_id);
        if membership.get_node(&raft_id) != Some(&peer) || !abandoned_ids.is_empty() {
            // A leader without a majority could not commit the entry, which would block later changes.
            self.confirm_leadership().await.map_err(|_| MembershipError::NotLeader)?;

            let changes =
                vec![Change::RemoveNodes(abandoned_ids), Change::SetNodes(BTreeMap::from([(raft_id, peer.clone())]))];
            commit_change(&instance, Change::Batch(changes)).await?;
        }
        if !is_voter(membership, raft_id) {
            if !is_caught_up {
                return Ok(false);
            }
            tracing::info!(store = %peer.name, raft_id, replaced_raft_id = voter_id, "promoting a learner to voter");
            let voter_ids = membership.voter_ids().filter(|other_id| Some(*other_id) != voter_id).chain([raft_id]);
            change_voters(&instance, voter_ids.collect()).await?;
        }
        Ok(true)
    }

    /// A refusal leaves no new learner behind.
    pub async fn add_voter(&self, name: &Id) -> Result<(), MembershipError> {
        let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        let was_learner = !list_learner_ids(&instance, name).is_empty();
        let outcome = self.promote_applicant(name).await;
        match outcome {
            _ if was_learner || list_learner_ids(&instance, name).is_empty() => outcome,
            // It keeps catching up, or a snapshot that takes longer than one call would never arrive.
            Err(MembershipError::Lagging(_)) => Err(MembershipError::OutcomeUnknown),
            Err(
                MembershipError::UnknownNode(_)
                | MembershipError::UnlistedNode { .. }
                | MembershipError::UnknownConfiguration,
            ) => {
                let _guard = self.membership_state.change_lock.lock().await;
                commit_change(&instance, Change::RemoveNodes(list_learner_ids(&instance, name))).await.and(outcome)
            }
            _ => outcome,
        }
    }

    async fn promote_applicant(&self, name: &Id) -> Result<(), MembershipError> {
        let (start, mut checked_peer) = (Instant::now(), None);
        loop {
            let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
            if find_voter_id(instance.get_membership().membership(), name).is_some() {
                let _guard = self.membership_state.change_lock.lock().await;
                return finish_joint_change(&instance).await;
            }
            let applicant = self.membership_state.applicants.lock().get(name).cloned();
            match applicant.filter(|(_, _, time)| time.elapsed() < APPLICANT_TIMEOUT) {
                Some((raft_id, peer, _)) => {
                    if checked_peer.replace(peer.clone()).as_ref() != Some(&peer) {
                        self.check_configured_addresses(&instance, &peer).await?;
                    }
                    if self.advance_join(raft_id, peer, true).await? {
                        return Ok(());
                    } else if start.elapsed() > CATCH_UP_TIMEOUT {
                        return Err(MembershipError::Lagging(name.clone()));
                    }
                }
                None if start.elapsed() > APPLICANT_TIMEOUT => return Err(MembershipError::UnknownNode(name.clone())),
                None => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Requires `peer` in the `--stores` of every voter that answers, and an answer from a majority. If the disks that
    /// record the new voter are lost, those lists are the only evidence of it.
    async fn check_configured_addresses(&self, instance: &Instance, peer: &Peer) -> Result<(), MembershipError> {
        let stored = instance.get_membership();
        let read_listing = async |(raft_id, voter): (RaftId, Peer)| {
            let addresses = match raft_id == instance.raft_id {
                true => self.peer_addresses.clone(),
                false => self.connector.describe_peer(&voter).await.ok()?.configured_addresses,
            };
            Some((raft_id, (voter.name, self.is_peer_listed(peer, &addresses).await)))
        };
        let voters: Vec<_> = list_voters(stored.membership()).map(|(id, voter)| (id, voter.clone())).collect();
        let listings: BTreeMap<_, _> =
            join_all(voters.into_iter().map(read_listing)).await.into_iter().flatten().collect();
        let voters: Vec<_> =
            listings.values().filter(|(_, is_listed)| !is_listed).map(|(name, _)| name.to_string()).collect();
        if !voters.is_empty() {
            return Err(MembershipError::UnlistedNode {
                node: peer.name.clone(),
                address: peer.address.clone(),
                voters,
            });
        }
        let has_majority = |voter_ids| is_majority(voter_ids, |raft_id| listings.contains_key(&raft_id));
        let is_checked = stored.membership().get_joint_config().iter().all(has_majority);
        is_checked.then_some(()).ok_or(MembershipError::UnknownConfiguration)
    }

    /// Whether one of `addresses` leads to `peer`. It may be a host name for the address that `peer` advertises.
    async fn is_peer_listed(&self, peer: &Peer, addresses: &[String]) -> bool {
        let connect = |address| self.connector.connect_to_address(address, Some(peer.name.clone()));
        addresses.contains(&peer.address)
            || join_all(addresses.iter().map(String::as_str).map(connect)).await.iter().any(Result::is_ok)
    }

    /// Removes every Raft id of `name`, learners included.
    pub async fn remove_voter(&self, name: &Id) -> Result<(), MembershipError> {
        let _guard = self.membership_state.change_lock.lock().await;
        let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        finish_joint_change(&instance).await?;
        let stored = instance.get_membership();
        let voter_id = find_voter_id(stored.membership(), name);
        let learner_ids = list_learner_ids(&instance, name);
        if voter_id.is_none() && learner_ids.is_empty() {
            // A removal is repeated when its reply is lost, as when it removed the leader. An unknown name is a mistake.
            let earlier = self.storage.find_membership(|earlier| earlier.nodes().any(|(_, peer)| peer.name == *name));
            return earlier.map(drop).ok_or_else(|| MembershipError::NotVoter(name.clone()));
        }
        let remaining_ids = stored.membership().voter_ids().filter(|raft_id| Some(*raft_id) != voter_id).collect();
        if !is_majority(&remaining_ids, |raft_id| self.is_responsive(&instance, raft_id)) {
            return Err(MembershipError::QuorumAtRisk(name.clone()));
        }
        // Even without learners this commits an entry, which shows whose disks work.
        commit_change(&instance, Change::RemoveNodes(learner_ids)).await?;
        if voter_id.is_none() {
            return Ok(());
        }
        if !self.wait_for_majority(&instance, &remaining_ids).await {
            return Err(MembershipError::QuorumAtRisk(name.clone()));
        }
        change_voters(&instance, remaining_ids).await
    }

    pub async fn check_revocation(
        &self,
        serial: &str,
        is_revoked: impl Fn(&str) -> bool,
    ) -> Result<MutexGuard<'_, ()>, MembershipError> {
        let guard = self.membership_state.change_lock.lock().await;
        if is_revoked(serial) {
            return Ok(guard);
        }
        let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
        let stored = instance.get_membership();
        let (instance, membership) = (&instance, stored.membership());
        let read_serial = async |(raft_id, peer): (RaftId, Peer)| {
            let voter_serial = self.connector.fetch_serial(&peer).await.ok()?;
            let is_affected = voter_serial == serial;
            let is_counted = is_affected
                || (!is_revoked(&voter_serial) && self.wait_until_caught_up(instance, raft_id, MAX_VOTER_LAG).await);
            is_counted.then_some((raft_id, peer.name, is_affected))
        };
        let voters: Vec<_> = list_voters(membership).map(|(raft_id, peer)| (raft_id, peer.clone())).collect();
        let mut answers: FuturesUnordered<_> = voters.into_iter().map(read_serial).collect();
        let (mut remaining_ids, mut revoked_name) = (BTreeSet::new(), None);
        while let Some(answer) = answers.next().await {
            match answer {
                Some((_, name, true)) => revoked_name = Some(name),
                Some((raft_id, _, false)) => drop(remaining_ids.insert(raft_id)),
                None => {}
            }
            let has_majority = |voter_ids| is_majority(voter_ids, |raft_id| remaining_ids.contains(&raft_id));
            if membership.get_joint_config().iter().all(has_majority) {
                return Ok(guard);
            }
        }
        revoked_name.map_or(Ok(guard), |name| Err(MembershipError::CertificateInUse(name)))
    }

    /// Returns whether a majority of `voter_ids` synchronizes everything that is committed now.
    async fn wait_for_majority(&self, instance: &Instance, voter_ids: &BTreeSet<RaftId>) -> bool {
        let checks: FuturesUnordered<_> =
            voter_ids.iter().map(|raft_id| self.wait_until_caught_up(instance, *raft_id, MAX_VOTER_LAG)).collect();
        let mut successes = checks.filter(|is_caught_up| std::future::ready(*is_caught_up)).skip(voter_ids.len() / 2);
        successes.next().await.is_some()
    }

    /// Completes a change that an earlier leader or a cancelled call left in its joint phase.
    pub async fn finish_abandoned_change(&self, instance: &Instance) {
        if let Ok(_guard) = self.membership_state.change_lock.try_lock()
            && let Err(error) = finish_joint_change(instance).await
        {
            tracing::debug!(%error, "cannot leave the joint membership yet");
        }
    }
}

fn list_learner_ids(instance: &Instance, name: &Id) -> BTreeSet<RaftId> {
    let stored = instance.get_membership();
    let has_name = |raft_id: &RaftId| stored.membership().get_node(raft_id).is_some_and(|peer| peer.name == *name);
    stored.membership().non_write_voter_ids().filter(has_name).collect()
}

async fn finish_joint_change(instance: &Instance) -> Result<(), MembershipError> {
    if instance.get_membership().membership().get_joint_config().len() == 1 {
        return Ok(());
    }
    commit_change(instance, Change::AddVoterIds(BTreeSet::new())).await
}

/// Replaces the voters through a joint membership, also where openraft would need only one entry.
///
/// A recovery takes its voters from the newest log, and cannot tell whether that membership was committed. A joint
/// entry names both sets, and the final entry exists only once a majority of each set holds every earlier entry.
pub(crate) async fn change_voters(instance: &Instance, voter_ids: BTreeSet<RaftId>) -> Result<(), MembershipError> {
    let stored = instance.get_membership();
    let nodes: BTreeMap<_, _> = stored.nodes().map(|(raft_id, peer)| (*raft_id, peer.clone())).collect();
    let joint = Membership::new(vec![stored.membership().voter_ids().collect(), voter_ids], nodes);
    // Another leader has changed the membership since the caller read it.
    let joint = joint.map_err(|_| MembershipError::NotLeader)?;
    let precondition = Precondition::LastMembershipLogId { last_membership_log_id: *stored.log_id() };
    retry_change(|| instance.raft.append_membership(joint.clone(), EntryPayload::Blank, [precondition.clone()]))
        .await?;
    commit_change(instance, Change::AddVoterIds(BTreeSet::new())).await
}

async fn commit_change(instance: &Instance, change: Change) -> Result<(), MembershipError> {
    retry_change(|| instance.raft.change_membership(change.clone(), false)).await
}

async fn retry_change<T, F>(propose_change: impl Fn() -> F) -> Result<(), MembershipError>
where
    F: Future<Output = Result<T, RaftError<Types, ClientWriteError<Types>>>>,
{
    let commit = async {
        loop {
            match propose_change().await.map(drop) {
                Ok(()) => return Ok(()),
                // The previous change, or the leader's first entry, is not committed yet.
                Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(_))) => sleep(POLL_INTERVAL).await,
                // The first of the change's two entries may be committed.
                Err(_) => return Err(MembershipError::OutcomeUnknown),
            }
        }
    };
    timeout(CHANGE_TIMEOUT, commit).await.unwrap_or(Err(MembershipError::OutcomeUnknown))
}
