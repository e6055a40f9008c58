//! Decides when this node campaigns, and whose pre-vote it supports. openraft's own election timer is off.
//!
//! A follower *suspects* its leader once the leader's process has exited, or has been silent for the election timeout.
//! Only a majority of suspecting voters can pass a pre-vote, so one node's mistake deposes nobody. Safety rests on none
//! of this: no read or lease relies on a leader's time in office.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use az::Az;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use openraft::type_config::alias::SerdeInstantOf;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::network::Request;
use crate::node::{Instance, Node};
use crate::types::{NO_CANDIDATE, RaftId, Types, Vote, is_voter};

/// The timers' resolution, and the delay between the campaigns of two voters, as a fraction of the election timeout.
const STEPS_PER_TIMEOUT: u32 = 30;
/// Keeps one long stall of the disk from delaying elections long after it has ended.
const MAX_CAMPAIGN_DELAY: Duration = Duration::from_secs(10);

/// A vote and the last message of its leader. Any change means that a leader or a candidate is active.
type Activity = (Option<Vote>, Option<SerdeInstantOf<Types>>);

fn read_activity(node: &Node, instance: &Instance) -> Activity {
    (node.storage.log.shared.get_position().0, instance.raft.server_metrics().borrow_watched().last_leader_contact)
}

fn get_step(node: &Node) -> Duration {
    node.config.get_election_timeout() / STEPS_PER_TIMEOUT
}

/// Returns the timeout for one round of an election. Its requests, and the winner's first entry, each open a link, so between
/// distant voters the election timeout alone would start the next round before this one can end.
pub(crate) fn get_round_timeout(node: &Node) -> Duration {
    let election_timeout = node.config.get_election_timeout();
    election_timeout + 2 * node.connector.get_connect_duration().min(2 * election_timeout)
}

pub(crate) async fn run_elections(node: Arc<Node>) -> anyhow::Result<()> {
    let (mut instances, mut votes) = (node.instance.subscribe(), node.storage.log.watch_vote());
    loop {
        let instance = instances.borrow_and_update().clone();
        let vote = *votes.borrow_and_update();
        let replace_leader = async {
            let Some(instance) = instance else { return std::future::pending().await };
            instance.suspected_since.send_replace(None);
            // The vote has just come from its leader, which may exit before this node has a link to it.
            let mut alive_at = Instant::now();
            loop {
                let activity = wait_for_failure(&node, &instance, vote, &mut alive_at).await;
                campaign(&node, &instance, activity).await;
            }
        };
        tokio::select! {
            biased;
            result = instances.changed() => result?,
            result = votes.changed() => result?,
            () = replace_leader => {}
        }
    }
}

/// Returns the last activity, once the leader or the election of `vote` seems to have failed.
async fn wait_for_failure(node: &Node, instance: &Instance, vote: Option<Vote>, alive_at: &mut Instant) -> Activity {
    let election_timeout = node.config.get_election_timeout();
    let leader_id = vote.filter(|vote| vote.committed).map(|vote| vote.leader_id.voted_for);
    let mut wait_for_last_message = async |raft_id| {
        wait_for_exit(node, instance, raft_id, alive_at).await;
        // Messages that the leader sent before it exited may still be unread.
        wait_for_silence(node, instance, get_step(node)).await
    };
    match leader_id.filter(|raft_id| *raft_id != instance.raft_id) {
        Some(raft_id) => tokio::select! {
            activity = wait_for_silence(node, instance, election_timeout) => activity,
            activity = wait_for_last_message(raft_id) => activity,
        },
        None => wait_for_silence(node, instance, get_round_timeout(node).mul_f64(rand::random_range(0.5..1.0))).await,
    }
}

/// Counts only the time for which this thread runs. If it is starved or paused, the leader's messages wait unread.
async fn wait_for_silence(node: &Node, instance: &Instance, duration: Duration) -> Activity {
    let (step, mut silence, mut last_activity) = (get_step(node), Duration::ZERO, read_activity(node, instance));
    while silence < duration {
        let start = Instant::now();
        sleep(step).await;
        silence += start.elapsed().min(step * 3 / 2);
        let activity = read_activity(node, instance);
        if std::mem::replace(&mut last_activity, activity) != activity || node.status.borrow().is_leader {
            silence = Duration::ZERO;
        }
    }
    last_activity
}

/// Returns once an idle link to the leader has closed and a new one has failed. The kernel does that for a dead process.
///
/// A failure counts for one election timeout after `alive_at`, so that it outlasts a late message of the dead leader, and a
/// leader that is only unreachable from here is not suspected for ever.
async fn wait_for_exit(node: &Node, instance: &Instance, leader_id: RaftId, alive_at: &mut Instant) {
    loop {
        let start = Instant::now();
        // A node with an empty disk follows its leader before it has a membership.
        let Some(leader) = instance.get_membership().membership().get_node(&leader_id).cloned() else {
            sleep(get_step(node)).await;
            continue;
        };
        match node.connector.connect_to_peer(&leader).await {
            Ok(mut link) => {
                link.sender.send(&Request::Idle);
                let _ = link.receiver.receive_encoded().await;
                *alive_at = Instant::now();
                sleep_until(start + get_step(node)).await;
            }
            Err(_) if Instant::now() < *alive_at + node.config.get_election_timeout() => return,
            Err(_) => sleep(node.config.get_election_timeout()).await,
        }
    }
}

/// Starts pre-votes until there is new activity.
async fn campaign(node: &Node, instance: &Instance, activity: Activity) {
    let (step, election_timeout) = (get_step(node), node.config.get_election_timeout());
    if let Some(vote) = activity.0.filter(|vote| vote.committed && vote.leader_id.voted_for != instance.raft_id) {
        // openraft has no other call that ends the period in which it refuses votes after a message of the leader.
        let _ = instance.raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NO_CANDIDATE, None)).await;
    }
    instance.suspected_since.send_replace(Some(Instant::now()));
    let leader_id = activity.0.map(|vote| vote.leader_id.voted_for);
    let membership = instance.get_membership();
    let rank =
        membership.membership().voter_ids().filter(|id| *id < instance.raft_id && Some(*id) != leader_id).count();
    // A leader serves nothing until it has applied its log, so a voter that has done so goes first.
    let replay_delay = if node.is_replaying(instance) { election_timeout } else { Duration::ZERO };
    let mut campaign_at = Instant::now() + step * rank.az::<u32>() + replay_delay;
    while read_activity(node, instance) == activity && !node.status.borrow().is_leader {
        if Instant::now() >= campaign_at && instance.may_campaign() {
            // An error means that Raft has stopped, which the status task reports.
            let _ = instance.raft.trigger().elect(true).await;
            campaign_at = Instant::now() + get_round_timeout(node).mul_f64(rand::random_range(0.5..1.0));
        }
        sleep(step).await;
    }
    instance.suspected_since.send_replace(None);
}

/// Returns whether Raft may answer a pre-vote. The voters notice a failure at slightly different times, so it waits.
pub(crate) async fn admit_pre_vote(node: &Node, instance: &Instance, request: &VoteRequest<Types>) -> bool {
    let (vote, last_log_id) = node.storage.log.shared.get_position();
    if !vote.is_some_and(|vote| vote.committed && vote.leader_id.voted_for != instance.raft_id) {
        return true;
    }
    let (election_timeout, mut suspicions) = (node.config.get_election_timeout(), instance.suspected_since.subscribe());
    let suspected_since = timeout(election_timeout / 2, suspicions.wait_for(Option::is_some)).await;
    let Some(since) = suspected_since.ok().and_then(|since| *since.ok()?) else { return false };
    // Two voters that supported each other would split the vote. Later rounds are spread at random instead.
    let has_priority = instance.may_campaign()
        && !node.is_replaying(instance)
        && is_voter(instance.get_membership().membership(), instance.raft_id)
        && request.last_log_id == last_log_id
        && instance.raft_id < request.vote.leader_id.voted_for;
    !has_priority || since.elapsed() >= get_round_timeout(node) / 2
}

/// Stretches the election timeout with the time that a vote takes to save. Otherwise every election on disks slower
/// than the timeout is superseded by the next before its votes arrive.
pub(crate) async fn run_campaign_delays(node: Arc<Node>) -> anyhow::Result<()> {
    let mut votes = node.storage.log.watch_vote();
    loop {
        votes.changed().await?;
        let Some(instance) = node.get_instance() else { continue };
        instance.is_campaign_delayed.store(true, Ordering::Relaxed);
        // A committed vote ends the election.
        while votes.borrow_and_update().is_some_and(|vote| !vote.committed) {
            let start = Instant::now();
            node.storage.log.flush().await?;
            let delay = start.elapsed().mul_f64(rand::random_range(2.0..4.0)).min(MAX_CAMPAIGN_DELAY);
            if timeout(delay, votes.changed()).await.is_err() {
                break;
            }
        }
        instance.is_campaign_delayed.store(false, Ordering::Relaxed);
    }
}
