//! Adding and removing voters.

use std::collections::BTreeMap;

use openraft::EntryPayload;

use super::cluster::Cluster;
use super::wait_until;
use crate::MembershipError;
use crate::types::Membership;

fn list_voter_names(cluster: &Cluster, index: usize) -> Vec<String> {
    let voters = cluster.get_status(index).members.into_iter().filter(|member| member.is_voter);
    voters.map(|member| member.id.to_string()).collect()
}

#[tokio::test]
async fn a_cluster_grows_from_one_voter_to_five_and_shrinks_to_the_newest_three() {
    let mut cluster = Cluster::create(1, 5).await;
    cluster.start_stores(0..5).await;
    cluster.check_histories(&[0]).await;
    assert_eq!(list_voter_names(&cluster, 0), ["store-0"]);
    assert!(!cluster.get_status(1).is_admitted);
    for index in [1, 2, 3, 4, 4] {
        cluster.get_consensus(cluster.wait_for_leader().await).add_voter(&cluster.stores[index].id).await.unwrap();
        cluster.write_entries(3).await;
    }
    cluster.wait_until_converged().await;
    cluster.move_leadership(0).await;
    // First a follower, then the leader itself.
    for index in [1, 0] {
        cluster.get_consensus(0).remove_voter(&cluster.stores[index].id).await.unwrap();
    }
    wait_until("the removed leader has stepped down", || !cluster.get_status(0).is_leader).await;
    cluster.check_histories(&[2, 3, 4]).await;
    assert_eq!(list_voter_names(&cluster, 2), ["store-2", "store-3", "store-4"]);
    wait_until("the removed stores know it", || (0..2).all(|index| !cluster.get_status(index).is_admitted)).await;

    // Recovery needs only the current voters once `--stores` lists no others, and a removed store can be added again.
    cluster.power_off_stores(0..5).await;
    cluster.stores.iter_mut().for_each(|store| store.listed_indexes = vec![2, 3, 4]);
    cluster.start_stores(2..5).await;
    cluster.wait_until_converged().await;
    cluster.kill_stores(2..5).await;
    cluster.stores.iter_mut().for_each(|store| store.listed_indexes.push(1));
    cluster.start_stores(2..5).await;
    cluster.wait_until_converged().await;
    cluster.start_stores([1]).await;
    cluster.get_consensus(cluster.wait_for_leader().await).add_voter(&cluster.stores[1].id).await.unwrap();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn impossible_changes_are_refused() {
    // With a short election timeout, a stall of the test would make the running follower unresponsive too.
    let mut cluster = Cluster::start_with_stable_leader().await;
    let stopped_raft_id = cluster.get_raft_id(2).unwrap();
    cluster.commit_without_store_2().await;
    let [running, stopped] = [1, 2].map(|index| cluster.stores[index].id.clone());
    let unknown = "store-3".parse().unwrap();
    let leader = cluster.get_consensus(0);
    let instance = leader.node.get_instance().unwrap();
    wait_until("store 2 is unresponsive", || !leader.node.is_responsive(&instance, stopped_raft_id)).await;
    assert_eq!(cluster.get_consensus(1).remove_voter(&stopped).await, Err(MembershipError::NotLeader));
    assert_eq!(leader.remove_voter(&running).await, Err(MembershipError::QuorumAtRisk(running)));
    assert_eq!(leader.transfer_leadership(Some(&stopped)).await, Err(MembershipError::Lagging(stopped.clone())));
    assert_eq!(leader.transfer_leadership(Some(&unknown)).await, Err(MembershipError::NotVoter(unknown.clone())));
    assert_eq!(leader.remove_voter(&unknown).await, Err(MembershipError::NotVoter(unknown.clone())));
    assert_eq!(leader.add_voter(&unknown).await, Err(MembershipError::UnknownNode(unknown)));
    assert_eq!(leader.remove_voter(&stopped).await, Ok(()));
    assert_eq!(leader.remove_voter(&stopped).await, Ok(()), "a repeated removal must succeed");
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn the_last_voter_cannot_be_removed() {
    let cluster = Cluster::start(1).await;
    let id = cluster.stores[0].id.clone();
    assert_eq!(cluster.get_consensus(0).remove_voter(&id).await, Err(MembershipError::QuorumAtRisk(id)));
}

#[tokio::test]
async fn a_leader_finishes_an_abandoned_joint_change() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(0).await;
    cluster.wait_until_converged().await;
    let instance = cluster.get_consensus(cluster.wait_for_leader().await).node.get_instance().unwrap();
    let nodes: BTreeMap<_, _> = instance.get_membership().nodes().map(|(id, peer)| (*id, peer.clone())).collect();
    let list_raft_ids = |count| (0..count).map(|index| cluster.get_raft_id(index).unwrap()).collect();
    let joint = Membership::new(vec![list_raft_ids(3), list_raft_ids(2)], nodes).unwrap();
    instance.raft.append_membership(joint, EntryPayload::Blank, []).await.unwrap();
    wait_until("store 2 is removed", || list_voter_names(&cluster, 1) == ["store-0", "store-1"]).await;
}

#[tokio::test]
async fn a_refused_addition_leaves_no_learner() {
    let mut cluster = Cluster::create(1, 2).await;
    cluster.start_stores([0, 1]).await;
    cluster.check_histories(&[0]).await;
    cluster.block_connections(&[0], &[1]);
    wait_until("store 1 asks to join", || cluster.get_raft_id(1).is_some()).await;
    let (leader, id) = (cluster.get_consensus(0).clone(), cluster.stores[1].id.clone());
    let stop_learner = async {
        wait_until("store 1 is a learner", || cluster.get_status(0).members.len() == 2).await;
        cluster.kill_stores([1]).await;
    };
    let (outcome, ()) = tokio::join!(leader.add_voter(&id), stop_learner);
    assert_eq!(outcome, Err(MembershipError::UnknownNode(id)));
    assert_eq!(leader.node.storage.get_membership().unwrap().nodes().count(), 1);
}
