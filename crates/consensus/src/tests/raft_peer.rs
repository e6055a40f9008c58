//! One store receives Raft messages that the test composes, for states that a cluster reaches only rarely.

use epochwall_transport::{ExpectedPeer, Role};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{History, TEST_TIMEOUT, wait_for_value, wait_until};
use crate::StateMachine;
use crate::network::{ClientFactory, RAFT_SERVICE, Request};
use crate::storage::SnapshotStore;
use crate::types::{Entry, LogId, RaftId, SnapshotMeta, Types, Vote, create_log_id};

/// The Raft id of the leader or candidate that the test plays.
const PEER_ID: RaftId = 7;
/// Exceeds every term that the cluster reaches by itself.
const LATE_TERM: u64 = 1 << 50;
type Client = <ClientFactory as RaftNetworkFactory<Types>>::Network;

/// Starts stores that run Raft and reach no other. Store 2 only confirms their marks.
async fn start_isolated_stores(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.block_connections(&[1, 2], &[0]);
    cluster.block_connections(&[0, 2], &[1]);
    cluster.start_stores(indexes.iter().copied().chain([2])).await;
    wait_until("the stores run Raft", || indexes.iter().all(|index| cluster.get_raft_id(*index).is_some())).await;
    cluster.kill_stores([2]).await;
}

/// Returns a cluster in which only store 0 runs, and its last entry.
async fn start_lone_store() -> (Cluster, LogId) {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores(0..3).await;
    start_isolated_stores(&mut cluster, &[0]).await;
    let last_log_id = cluster.get_consensus(0).node.create_report().last_log_id.unwrap();
    (cluster, last_log_id)
}

async fn create_client(cluster: &Cluster, cluster_id: u64, target: Option<RaftId>) -> Client {
    let node = &cluster.get_consensus(0).node;
    let own_id = wait_for_value("store 0 runs Raft", || cluster.get_raft_id(0)).await;
    let mut factory = ClientFactory { replication: Default::default(), connector: node.connector.clone(), cluster_id };
    factory.new_client(target.unwrap_or(own_id), &node.own_peer).await
}

/// Returns `None` if the store does not answer.
async fn request_vote(client: &mut Client, vote: Vote, last_log_id: LogId) -> Option<bool> {
    // A store grants no vote until its last leader's lease has expired.
    tokio::time::sleep(2 * ELECTION_TIMEOUT).await;
    let reply = client.vote(VoteRequest::new(vote, Some(last_log_id)), RPCOption::new(TEST_TIMEOUT)).await;
    reply.ok().map(|reply| reply.vote_granted)
}

/// Sends store 0 an entry of a later term in place of `replaced`.
pub async fn append_conflicting_entry(cluster: &Cluster, replaced: LogId) {
    let entries = vec![Entry { log_id: create_log_id(LATE_TERM, replaced.index), payload: EntryPayload::Blank }];
    let prev_log_id = Some(LogId { index: replaced.index - 1, ..replaced });
    let vote = Vote::new_committed(LATE_TERM, PEER_ID);
    let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
    let reply = create_client(cluster, 1, None).await.append_entries(request, RPCOption::new(TEST_TIMEOUT)).await;
    assert!(reply.is_err(), "store 0 answered {reply:?}");
}

#[tokio::test]
async fn requests_for_another_cluster_or_raft_id_get_no_answer() {
    let (cluster, last_log_id) = start_lone_store().await;
    for (cluster_id, target, expected) in [(2, None, None), (1, Some(99), None), (1, None, Some(true))] {
        let mut client = create_client(&cluster, cluster_id, target).await;
        assert_eq!(request_vote(&mut client, Vote::new(LATE_TERM, PEER_ID), last_log_id).await, expected);
    }
}

#[tokio::test]
async fn a_malformed_or_impersonating_request_costs_only_its_link() {
    let mut cluster = Cluster::start(3).await;
    let sender = cluster.get_consensus(2).node.own_peer.clone();
    let impersonation = epochwall_transport::encode(&Request::Join { cluster_id: 1, raft_id: PEER_ID, sender });
    for message in [impersonation, vec![0xff; 20].into()] {
        let address = cluster.stores[cluster.wait_for_leader().await].proxy.address.to_string();
        let link = cluster.stores[1].endpoint.connect(&address, RAFT_SERVICE, ExpectedPeer::with_roles(&[Role::Store]));
        let mut link = link.await.unwrap();
        link.sender.send_encoded(message);
        assert!(link.receiver.receive_encoded().await.is_err());
    }
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_disk_that_lacks_only_a_vote_does_not_vote_twice_in_that_term() {
    let (mut cluster, last_log_id) = start_lone_store().await;
    let old_disk = tempfile::tempdir().unwrap();
    cluster.kill_stores([0]).await;
    super::cluster::copy_directory(cluster.get_data_directory(0), old_disk.path());
    // The candidate is store 1, which keeps its vote but never becomes leader.
    start_isolated_stores(&mut cluster, &[0, 1]).await;
    let candidate = wait_for_value("store 1 runs Raft", || cluster.get_consensus(1).node.get_instance()).await;
    let vote = Vote::new(LATE_TERM, PEER_ID);
    let newest_log_id = create_log_id(LATE_TERM - 1, 99);
    assert_eq!(request_vote(&mut create_client(&cluster, 1, None).await, vote, last_log_id).await, Some(true));
    assert!(candidate.raft.vote(VoteRequest::new(vote, Some(newest_log_id))).await.unwrap().vote_granted);
    cluster.power_off_stores([1, 2]).await;
    cluster.kill_stores([0]).await;
    cluster.restore_disk(0, old_disk.path());
    cluster.heal_network();
    // The others answer store 0, but cannot recover themselves.
    cluster.block_connections(&[1, 2], &[0]);
    cluster.start_stores(0..3).await;
    let mut client = create_client(&cluster, 1, None).await;
    assert_eq!(request_vote(&mut client, Vote::new(LATE_TERM, PEER_ID + 1), newest_log_id).await, Some(false));
}

#[tokio::test]
async fn a_recovering_voter_ignores_lagging_candidates_and_transfers() {
    let mut cluster = Cluster::start(3).await;
    let old_disk = cluster.copy_disk(0).await;
    cluster.write_entries(5).await;
    cluster.power_off_stores(0..3).await;
    cluster.restore_disk(0, &old_disk);
    cluster.block_connections(&[1, 2], &[0]);
    cluster.start_stores(0..3).await;
    let mut client = create_client(&cluster, 1, None).await;
    let report = cluster.get_consensus(0).node.create_report();
    let transfer =
        TransferLeaderRequest::new(report.vote.unwrap(), cluster.get_raft_id(0).unwrap(), report.last_log_id);
    assert!(client.transfer_leader(transfer, RPCOption::new(TEST_TIMEOUT)).await.is_err());
    let request = VoteRequest::new(Vote::new(LATE_TERM, PEER_ID), report.last_log_id);
    assert!(client.pre_vote(request, RPCOption::new(TEST_TIMEOUT)).await.is_err());
    assert_eq!(request_vote(&mut client, Vote::new(LATE_TERM, PEER_ID), report.last_log_id.unwrap()).await, None);
    assert_eq!(
        request_vote(&mut client, Vote::new(LATE_TERM, PEER_ID), create_log_id(LATE_TERM - 1, 99)).await,
        Some(true)
    );
}

#[tokio::test]
async fn a_snapshot_replaces_a_conflicting_tail_of_newer_terms() {
    for tail_length in [2, 5, 8] {
        let (mut cluster, last_log_id) = start_lone_store().await;
        let mut client = create_client(&cluster, 1, None).await;
        let mut append = async |term, prev_log_id: LogId, entry_count| {
            let create_entry = |offset| Entry {
                log_id: create_log_id(term, prev_log_id.index + offset),
                payload: EntryPayload::Blank,
            };
            let entries = (1..=entry_count).map(create_entry).collect();
            let vote = Vote::new_committed(term, PEER_ID);
            let request = AppendEntriesRequest { vote, prev_log_id: Some(prev_log_id), entries, leader_commit: None };
            client.append_entries(request, RPCOption::new(TEST_TIMEOUT)).await.unwrap().unwrap()
        };
        append(LATE_TERM + 2, last_log_id, tail_length).await;

        let snapshot_log_id = create_log_id(LATE_TERM + 1, last_log_id.index + 5);
        let directory = tempfile::tempdir().unwrap();
        let snapshots = SnapshotStore::new(directory.path(), None);
        snapshots.cluster_id.get_or_init(|| 1);
        let last_membership =
            cluster.get_consensus(0).node.storage.snapshots.get_current().unwrap().meta.last_membership;
        let meta = SnapshotMeta { last_log_id: Some(snapshot_log_id), last_membership };
        snapshots.build(meta, History::default().capture_snapshot()).unwrap();
        let (vote, snapshot) = (Vote::new_committed(LATE_TERM + 3, PEER_ID), snapshots.get_current().unwrap().into());
        let mut snapshot_client = create_client(&cluster, 1, None).await;
        snapshot_client
            .full_snapshot(vote, snapshot, std::future::pending(), RPCOption::new(TEST_TIMEOUT))
            .await
            .unwrap();
        let expected = append(LATE_TERM + 3, snapshot_log_id, 1).await;

        cluster.kill_stores([0]).await;
        start_isolated_stores(&mut cluster, &[0]).await;
        wait_until("the mark admits store 0", || cluster.get_status(0).is_admitted).await;
        assert_eq!(cluster.get_consensus(0).node.create_report().last_log_id, expected);
    }
}
