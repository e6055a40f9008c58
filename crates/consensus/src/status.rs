//! A node's view of its cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochwall_policy::Id;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ServerState};

use crate::node::{Instance, Node};
use crate::types::{Membership, find_voter_id, is_voter};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub term: u64,
    /// `None` during an election, and while the leader is silent.
    pub leader: Option<Id>,
    /// Never returns to `true` within a term. Only `confirm_leadership` proves that no newer leader exists.
    pub is_leader: bool,
    /// Whether this node is a voter whose disk covers everything that it has promised.
    pub is_admitted: bool,
    /// Whether this process has applied everything that was committed at some time after its start. It stays `true`.
    pub has_caught_up: bool,
    /// Whether this node has taken seconds to store a committed entry, as on a stalled disk or one too full for a snapshot.
    pub is_lagging: bool,
    /// Ordered by id.
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: Id,
    pub address: String,
    /// Empty if the node has never run.
    pub api_url: String,
    pub is_voter: bool,
}

/// Publishes every change of the status, and reports Raft's fatal errors.
pub(crate) async fn run_status_updates(node: Arc<Node>) -> anyhow::Result<()> {
    let mut votes = node.storage.log.watch_vote();
    let mut instances = node.instance.subscribe();
    // Detects a silent leader and the end of a recovery.
    let mut ticks = tokio::time::interval(node.config.get_heartbeat_interval());
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let instance = instances.borrow_and_update().clone();
        let mut server_metrics = instance.as_ref().map(|instance| instance.raft.server_metrics());
        let mut previous_key = None;
        loop {
            let status = compute_status(&node, instance.as_deref());
            node.status.send_if_modified(|current| {
                if (current.term, &current.leader) != (status.term, &status.leader) {
                    tracing::info!(
                        term = status.term,
                        leader = status.leader.as_ref().map(Id::as_str),
                        "the term or the leader has changed"
                    );
                }
                let is_modified = *current != status;
                *current = status;
                is_modified
            });
            // The metrics also change with every message from the leader.
            let wait_for_role_change = async {
                let Some(receiver) = &mut server_metrics else { return std::future::pending().await };
                loop {
                    let key = {
                        let metrics = receiver.borrow_and_update();
                        Some((metrics.state, *metrics.membership_config.log_id(), metrics.current_leader))
                    };
                    if std::mem::replace(&mut previous_key, key) != key {
                        return;
                    }
                    if receiver.changed().await.is_err() {
                        return std::future::pending().await;
                    }
                }
            };
            tokio::select! {
                biased;
                _ = instances.changed() => break,
                _ = votes.changed() => {}
                () = wait_for_role_change => {}
                _ = ticks.tick() => {}
            }
            if let Some(instance) = &instance {
                instance.raft.metrics().borrow_watched().running_state.clone()?;
            }
        }
    }
}

fn compute_status(node: &Node, instance: Option<&Instance>) -> Status {
    // The log's vote changes before it is synchronized, so a deposed leader with a stalled disk learns of it too.
    let vote = node.storage.log.shared.get_position().0;
    let term = vote.map_or(0, |vote| vote.leader_id.term);
    let Some(instance) = instance else {
        let members = node.storage.get_membership().map(|membership| list_members(node, &membership));
        return Status { term, members: members.unwrap_or_default(), ..Default::default() };
    };
    let metrics = instance.raft.server_metrics().borrow_watched().clone();
    let membership = metrics.membership_config.membership();
    let leader_id = vote.filter(|vote| vote.committed).map(|vote| vote.leader_id.voted_for);
    let is_leader = metrics.state == ServerState::Leader && leader_id == Some(instance.raft_id);
    let has_contact = leader_id != Some(instance.raft_id)
        && metrics.last_leader_contact.is_some_and(|time| time.elapsed() < 2 * node.config.get_election_timeout());
    let leader = match is_leader {
        true => Some(&node.own_peer),
        false => leader_id.filter(|_| has_contact).and_then(|raft_id| membership.get_node(&raft_id)),
    };
    let is_full_voter = is_voter(membership, instance.raft_id)
        && membership.get_joint_config().iter().all(|voters| voters.contains(&instance.raft_id))
        && !instance.is_excluded.load(Ordering::Relaxed);
    Status {
        term,
        leader: leader.map(|peer| peer.name.clone()),
        is_leader,
        is_admitted: is_full_voter && instance.required_log_id.lock().is_none(),
        has_caught_up: node.has_caught_up.load(Ordering::Relaxed),
        is_lagging: node.is_lagging.load(Ordering::Relaxed),
        members: list_members(node, membership),
    }
}

fn list_members(node: &Node, membership: &Membership) -> Vec<Member> {
    let mut members = BTreeMap::new();
    for (raft_id, listed) in membership.nodes() {
        let voter_id = find_voter_id(membership, &listed.name);
        if voter_id.is_none_or(|voter_id| voter_id == *raft_id) {
            let announced = listed.api_url.is_empty().then(|| node.connector.get_announced_peer(&listed.name));
            let peer = announced.flatten().unwrap_or_else(|| listed.clone());
            let (address, api_url) = (peer.address, peer.api_url);
            members.insert(&listed.name, Member { id: peer.name, address, api_url, is_voter: voter_id.is_some() });
        }
    }
    members.into_values().collect()
}
