//! Membership changes, on the leader.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use epochwall_policy::Id;
use openraft::ChangeMembers;
use openraft::errors::{ClientWriteError, RaftError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::MembershipError;
use crate::node::{Instance, Node};
use crate::types::{Peer, RaftId, find_voter_id, is_majority, is_voter};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `add_voter` waits for a node to ask to join, and how long such a request counts.
const APPLICANT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `add_voter` waits for a node to receive the snapshot and the log.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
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
        let _guard = self.membership_state.change_lock.lock().await;
        let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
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
            if !self.wait_until_caught_up(&instance, raft_id).await {
                return Ok(false);
            }
            tracing::info!(store = %peer.name, raft_id, replaced_raft_id = voter_id, "promoting a learner to voter");
            let changes =
                vec![Change::AddVoterIds([raft_id].into()), Change::RemoveVoters(voter_id.into_iter().collect())];
            commit_change(&instance, Change::Batch(changes)).await?;
        }
        Ok(true)
    }

    pub async fn add_voter(&self, name: &Id) -> Result<(), MembershipError> {
        let start = Instant::now();
        loop {
            let instance = self.get_leading_instance().ok_or(MembershipError::NotLeader)?;
            if find_voter_id(instance.get_membership().membership(), name).is_some() {
                let _guard = self.membership_state.change_lock.lock().await;
                return finish_joint_change(&instance).await;
            }
            let applicant = self.membership_state.applicants.lock().get(name).cloned();
            match applicant.filter(|(_, _, time)| time.elapsed() < APPLICANT_TIMEOUT) {
                Some((raft_id, peer, _)) => {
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
        let changes = vec![Change::RemoveNodes(learner_ids), Change::RemoveVoters(voter_id.into_iter().collect())];
        commit_change(&instance, Change::Batch(changes)).await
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

async fn commit_change(instance: &Instance, change: Change) -> Result<(), MembershipError> {
    let commit = async {
        loop {
            match instance.raft.change_membership(change.clone(), false).await {
                Ok(_) => return Ok(()),
                // The previous change, or the leader's first entry, is not committed yet.
                Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(_))) => sleep(POLL_INTERVAL).await,
                // The first of the change's two entries may be committed.
                Err(_) => return Err(MembershipError::OutcomeUnknown),
            }
        }
    };
    timeout(CHANGE_TIMEOUT, commit).await.unwrap_or(Err(MembershipError::OutcomeUnknown))
}
