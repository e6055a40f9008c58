//! Obtains read indexes from the leader. Concurrent readers share one request.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use epochwall_policy::Id;
use epochwall_transport::Link;
use openraft::LogIdOptionExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::QuorumError;
use crate::network::{Request, call_peer};
use crate::node::Node;
use crate::types::Peer;

const READ_BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
const READ_BARRIER_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Receives the read index, or is dropped if the attempt fails.
pub(crate) type ReadIndexReply = oneshot::Sender<u64>;

pub(crate) async fn wait_for_read_barrier(
    node: &Node,
    requests: &mpsc::Sender<ReadIndexReply>,
) -> Result<(), QuorumError> {
    let deadline = Instant::now() + READ_BARRIER_TIMEOUT;
    let fetch_read_index = async {
        loop {
            let (reply, reply_receiver) = oneshot::channel();
            requests.send(reply).await.ok()?;
            match reply_receiver.await {
                Ok(read_index) => return Some(read_index),
                Err(_) => sleep(READ_BARRIER_RETRY_DELAY).await,
            }
        }
    };
    let read_index = timeout_at(deadline, fetch_read_index).await.ok().flatten().ok_or(QuorumError::NoQuorum)?;
    let mut last_applied = node.applier.last_applied.subscribe();
    let is_applied =
        timeout_at(deadline, last_applied.wait_for(|log_id| log_id.index() >= Some(read_index))).await.is_ok();
    if is_applied { Ok(()) } else { Err(QuorumError::Lagging(read_index)) }
}

/// Records when the node has first caught up. Until then its state is that of some earlier time.
pub(crate) async fn run_first_read_barrier(
    node: Arc<Node>,
    requests: mpsc::Sender<ReadIndexReply>,
) -> anyhow::Result<()> {
    while wait_for_read_barrier(&node, &requests).await.is_err() {
        sleep(READ_BARRIER_RETRY_DELAY).await;
    }
    node.applier.retired_addresses.lock().has_caught_up = true;
    node.has_caught_up.store(true, Ordering::Relaxed);
    node.status.send_modify(|status| status.has_caught_up = true);
    std::future::pending().await
}

pub(crate) async fn run_read_index_requests(
    node: Arc<Node>,
    mut requests: mpsc::Receiver<ReadIndexReply>,
) -> anyhow::Result<()> {
    let mut statuses = node.status.subscribe();
    let (mut replies, mut idle_link) = (Vec::new(), None);
    // A request that arrives during a round waits for the next, which begins after it.
    while requests.recv_many(&mut replies, usize::MAX).await > 0 {
        let leader = statuses.borrow_and_update().leader.clone();
        let read_index = tokio::select! {
            outcome = fetch_read_index(&node, leader.as_ref(), &mut idle_link) => outcome.ok(),
            _ = statuses.wait_for(|status| status.leader != leader) => None,
        };
        for (reply, read_index) in replies.drain(..).filter_map(|reply| Some((reply, read_index?))) {
            let _ = reply.send(read_index);
        }
    }
    Ok(())
}

async fn fetch_read_index(node: &Node, leader: Option<&Id>, idle_link: &mut Option<Link>) -> anyhow::Result<u64> {
    let (leader, cluster_id) = leader.zip(node.storage.get_cluster_id()).context("no leader is known")?;
    if *leader == node.own_peer.name {
        return Ok(node.confirm_leadership().await?.read_index);
    }
    let mut link = match idle_link.take().filter(|link| link.peer.id == *leader) {
        Some(link) => link,
        None => {
            let member = node.status.borrow().members.iter().find(|member| member.id == *leader).cloned();
            let member = member.context("the leader is not a member")?;
            let peer = Peer { name: member.id, address: member.address, api_url: member.api_url };
            node.connector.connect_to_peer(&peer).await?
        }
    };
    let read_index: Option<u64> = call_peer(&mut link, &Request::ReadIndex { cluster_id }).await?;
    *idle_link = Some(link);
    read_index.context("the leader was not confirmed")
}
