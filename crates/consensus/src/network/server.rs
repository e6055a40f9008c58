//! Incoming requests. This is where a node that is not admitted stays silent.

use std::sync::Arc;

use anyhow::{Context, ensure};
use epochwall_transport::Link;

use super::append::serve_append_stream;
use super::snapshot::receive_snapshot;
use super::{REQUEST_TIMEOUT, RaftRequest, Request, run_with_timeout};
use crate::elections::admit_pre_vote;
use crate::node::{Instance, Node};
use crate::types::{LogId, Peer, RaftId};

pub async fn serve_link(node: Arc<Node>, link: Link) {
    let name = link.peer.id.clone();
    if let Err(error) = serve_requests(&node, link).await {
        tracing::debug!(store = %name, "closed a Raft link: {error:#}");
    }
}

async fn serve_requests(node: &Arc<Node>, mut link: Link) -> anyhow::Result<()> {
    loop {
        match link.receiver.receive().await? {
            Request::Report { cluster_id, sender } => {
                let is_foreign =
                    cluster_id.zip(node.storage.get_cluster_id()).is_some_and(|(left, right)| left != right);
                if !is_foreign {
                    record_sender(node, &link, &sender)?;
                }
                link.sender.send(&(!is_foreign).then(|| node.create_report()));
            }
            Request::Join { cluster_id, raft_id, sender } => {
                check_cluster_id(node, cluster_id)?;
                record_sender(node, &link, &sender)?;
                node.handle_join(raft_id, sender).await?;
                link.sender.send(&());
            }
            Request::ReadIndex { cluster_id } => {
                check_cluster_id(node, cluster_id)?;
                link.sender.send(&node.confirm_leadership().await.ok().map(|confirmation| confirmation.read_index));
            }
            Request::Idle => {}
            Request::Describe => {
                link.sender.send(&node.create_description());
            }
            Request::CheckRevocations { cluster_id, serials, log_id } => {
                check_cluster_id(node, cluster_id)?;
                link.sender.send(&node.applier.list_unrevoked_serials(serials, log_id).await);
            }
            Request::SynchronizeEntry { cluster_id, log_id } => {
                check_cluster_id(node, cluster_id)?;
                link.sender.send(&node.synchronize_entry(log_id).await);
            }
            Request::RaiseGeneration { cluster_id, generation } => {
                // A node with an empty disk may not know its cluster yet.
                if node.storage.get_cluster_id().is_some() {
                    check_cluster_id(node, cluster_id)?;
                }
                link.sender.send(&node.storage.mark_file.raise_generation(generation)?);
            }
            Request::FeatureLevel => link.sender.send(&node.feature_level),
            Request::Raft { cluster_id, target, request } => {
                check_cluster_id(node, cluster_id)?;
                let instance = find_instance(node, target)?;
                let raft = &instance.raft;
                // Raft reads no request while it saves a vote. On a stalled disk, retries would pile up in its queue.
                run_with_timeout(REQUEST_TIMEOUT, raft.with_raft_state(|_| ())).await?;
                match request {
                    RaftRequest::Vote(request) => {
                        check_candidate(&instance, request.last_log_id)?;
                        link.sender.send(&raft.vote(request).await?);
                    }
                    RaftRequest::PreVote(request) => {
                        check_candidate(&instance, request.last_log_id)?;
                        ensure!(
                            admit_pre_vote(node, &instance, &request).await,
                            "this node supports its leader or itself"
                        );
                        link.sender.send(&raft.pre_vote(request).await?);
                    }
                    RaftRequest::TransferLeader(request) => {
                        // A transfer starts an election even where elections are disabled.
                        if *request.to_node_id() == target {
                            check_candidate(&instance, request.last_log_id().copied())?;
                        }
                        link.sender.send(&raft.handle_transfer_leader(request).await?);
                    }
                    RaftRequest::OpenAppendStream => return serve_append_stream(node, raft.clone(), link).await,
                    RaftRequest::Snapshot { vote, length } => {
                        let reply = receive_snapshot(raft, &node.storage, &mut link, vote, length).await;
                        link.sender
                            .send(&reply.inspect_err(|error| tracing::warn!("cannot receive a snapshot: {error:#}"))?);
                    }
                }
            }
        }
    }
}

fn check_cluster_id(node: &Node, cluster_id: u64) -> anyhow::Result<()> {
    let own_id = node.storage.get_cluster_id();
    ensure!(own_id == Some(cluster_id), "the request is for cluster {cluster_id}, this node is in {own_id:?}");
    Ok(())
}

fn record_sender(node: &Node, link: &Link, sender: &Peer) -> anyhow::Result<()> {
    ensure!(sender.name == link.peer.id, "{} sent a request as {}", link.peer, sender.name);
    node.connector.record_peer(sender);
    Ok(())
}

fn find_instance(node: &Node, target: RaftId) -> anyhow::Result<Arc<Instance>> {
    let instance = node.get_instance().filter(|instance| instance.raft_id == target);
    instance.with_context(|| format!("this node does not run under Raft id {target}"))
}

/// A recovering node judges candidates by the log that it may have had, not by the one that it has.
fn check_candidate(instance: &Instance, last_log_id: Option<LogId>) -> anyhow::Result<()> {
    let required = *instance.required_log_id.lock();
    ensure!(last_log_id >= required, "the candidate's log ends at {last_log_id:?}, before {required:?}");
    Ok(())
}
