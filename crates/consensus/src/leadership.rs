//! Confirming, transferring and giving up leadership.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{LinearizableReadError, RaftError};
use openraft::raft::VoteRequest;
use openraft::{Instant, LogIdOptionExt, ReadPolicy};
use tokio::time::{sleep, timeout, timeout_at};

use crate::network::{Description, Request, call_peer};
use crate::node::{Instance, Node};
use crate::types::{NO_CANDIDATE, Peer, RaftId, Vote, find_voter_id, is_majority, is_voter};
use crate::{MembershipError, QuorumError};

/// A successor must apply what the leader has applied within this time.
const MAX_APPLY_LAG: Duration = Duration::from_secs(1);
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Confirmation {
    pub term: u64,
    /// Every entry that was committed before the round began has at most this index.
    pub read_index: u64,
}

impl Node {
    pub async fn confirm_leadership(&self) -> Result<Confirmation, QuorumError> {
        let (vote, _) = self.storage.log.shared.get_position();
        let is_elected = |instance: &Arc<Instance>| {
            vote.is_some_and(|vote| vote.committed && vote.leader_id.voted_for == instance.raft_id)
        };
        let instance = self.get_instance().filter(is_elected).ok_or(QuorumError::NotLeader)?;
        // Raft has its own timeout, but cannot apply it while it waits for a stalled disk to save a vote.
        let round = instance.raft.get_read_linearizer(ReadPolicy::ReadIndex);
        match timeout(2 * self.config.get_election_timeout(), round).await {
            Ok(Ok(linearizer)) => {
                let log_id = *linearizer.read_log_id().log_id();
                Ok(Confirmation { term: log_id.leader_id.term, read_index: log_id.index })
            }
            Ok(Err(RaftError::APIError(LinearizableReadError::QuorumNotEnough(_)))) | Err(_) => {
                Err(QuorumError::NoQuorum)
            }
            Ok(Err(_)) => Err(QuorumError::NotLeader),
        }
    }

    /// Whether the leader has heard from `raft_id` within the election timeout. The leader itself is responsive.
    pub fn is_responsive(&self, instance: &Instance, raft_id: RaftId) -> bool {
        let metrics = instance.raft.data_metrics();
        let last_reply = metrics.borrow_watched().heartbeat.as_ref().and_then(|times| *times.get(&raft_id)?);
        raft_id == instance.raft_id
            || last_reply.is_some_and(|time| time.elapsed() < self.config.get_election_timeout())
    }

    /// Waits until `raft_id` has synchronized everything that is committed now. A heartbeat does not show that.
    pub async fn wait_until_caught_up(&self, instance: &Instance, raft_id: RaftId, timeout: Duration) -> bool {
        let committed = instance.raft.data_metrics().borrow_watched().local_committed;
        let wait = instance.raft.wait(Some(timeout));
        let caught_up = wait.metrics(
            |metrics| {
                let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&raft_id)?);
                matched.is_some() && matched >= committed && self.is_responsive(instance, raft_id)
            },
            "catch up",
        );
        caught_up.await.is_ok()
    }

    pub async fn transfer_leadership(&self, name: Option<&Id>) -> Result<Id, MembershipError> {
        // A leader that has removed itself is about to step down, and would never learn who succeeds it.
        let is_member = |instance: &Arc<Instance>| is_voter(instance.get_membership().membership(), instance.raft_id);
        let instance = self.get_leading_instance().filter(is_member).ok_or(MembershipError::NotLeader)?;
        let stored = instance.get_membership();
        let candidates = match name {
            Some(name) if *name == self.own_peer.name => return Ok(name.clone()),
            Some(name) => {
                vec![find_voter_id(stored.membership(), name).ok_or_else(|| MembershipError::NotVoter(name.clone()))?]
            }
            None => self.list_best_followers(&instance),
        };
        let mut successor = Err(MembershipError::NoSuccessor);
        for (raft_id, peer) in candidates.into_iter().filter_map(|id| Some((id, stored.get_node(&id)?))) {
            // Writes stop during a transfer, so one that cannot succeed must not start.
            if self.wait_until_caught_up(&instance, raft_id, self.config.get_election_timeout()).await
                && self.wait_until_applied(peer).await
            {
                successor = Ok((raft_id, &peer.name));
                break;
            }
            successor = Err(MembershipError::Lagging(peer.name.clone()));
        }
        let (target, name) = successor?;
        // The waits above outlast a removal.
        if !is_voter(instance.get_membership().membership(), target) {
            return Err(MembershipError::NotVoter(name.clone()));
        }
        self.hand_over(&instance, target, name).await
    }

    /// If `target` does not take over in time, the leader's checks end this term, also after the call is cancelled.
    pub async fn hand_over(&self, instance: &Instance, target: RaftId, name: &Id) -> Result<Id, MembershipError> {
        let deadline = tokio::time::Instant::now() + 4 * self.config.get_election_timeout();
        let term = self.status.borrow().term;
        instance.transfer_deadline.lock().take_if(|(earlier_term, _)| *earlier_term != term);
        instance.transfer_deadline.lock().get_or_insert((term, deadline));
        tracing::info!(target = %name, "transferring leadership");
        let mut status = self.status.subscribe();
        let transfer = async {
            instance.raft.trigger().transfer_leader(target).await.ok()?;
            status.wait_for(|status| status.leader.as_ref() == Some(name)).await.ok().map(|_| name.clone())
        };
        timeout_at(deadline, transfer).await.ok().flatten().ok_or(MembershipError::OutcomeUnknown)
    }

    /// Waits until `peer` has applied what this node has now.
    async fn wait_until_applied(&self, peer: &Peer) -> bool {
        let last_applied = *self.applier.last_applied.borrow();
        let poll = async {
            let mut link = self.connector.connect_to_peer(peer).await?;
            while call_peer::<Description>(&mut link, &Request::Describe).await?.last_applied < last_applied {
                sleep(APPLY_POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        matches!(timeout(MAX_APPLY_LAG.max(self.config.get_election_timeout()), poll).await, Ok(Ok(())))
    }

    /// Whether the responsive voters can elect a leader without this node.
    pub fn is_replaceable(&self, instance: &Instance) -> bool {
        let is_available = |raft_id| raft_id != instance.raft_id && self.is_responsive(instance, raft_id);
        instance.get_membership().membership().get_joint_config().iter().all(|voters| is_majority(voters, is_available))
    }

    /// The other responsive voters, the longest log first.
    fn list_best_followers(&self, instance: &Instance) -> Vec<RaftId> {
        let is_available = |raft_id: &RaftId| *raft_id != instance.raft_id && self.is_responsive(instance, *raft_id);
        let matched = instance.raft.data_metrics().borrow_watched().replication.clone().unwrap_or_default();
        let mut followers: Vec<_> = instance.get_membership().membership().voter_ids().filter(is_available).collect();
        followers.sort_by_key(|raft_id| Reverse(matched.get(raft_id).map(LogIdOptionExt::next_index)));
        followers
    }

    /// Ends the leadership of `term`. openraft has no such call, so the node votes for no candidate in the next term.
    pub async fn step_down(&self, instance: &Instance, term: u64) {
        let request = VoteRequest {
            vote: Vote::new(term + 1, NO_CANDIDATE),
            last_log_id: self.storage.log.shared.get_position().1,
            leadership_transfer_from: Some(Vote::new_committed(term, instance.raft_id)),
        };
        // An error means that Raft has stopped, which the status task reports.
        let _ = instance.raft.vote(request).await;
    }
}
