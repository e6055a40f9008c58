//! Nodes that answer heartbeats, but make no progress.

use std::sync::atomic::Ordering;

use openraft::async_runtime::WatchReceiver;
use openraft::network::RPCOption;
use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};

use super::cluster::Cluster;
use super::{TEST_TIMEOUT, wait_for_value, wait_until};
use crate::network::ClientFactory;
use crate::types::{Entry, Vote, create_log_id};

#[tokio::test]
async fn a_leader_that_cannot_commit_steps_down_for_a_majority_that_can() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(0).await;
    cluster.wait_until_converged().await;
    cluster.get_disk_faults(0).is_stalled.store(true, Ordering::SeqCst);
    cluster.block_connections(&[0], &[1]);
    cluster.block_connections(&[1], &[0]);
    cluster.write_entries(3).await;
    assert_ne!(cluster.find_leader(), Some(0));
}

#[tokio::test]
async fn a_stream_that_would_postpone_a_second_purge_is_closed() {
    let mut cluster = Cluster::create(1, 1).await;
    cluster.set_snapshot_threshold(10_000);
    let mut cluster = cluster.start_all().await;
    let node = cluster.get_consensus(0).node.clone();
    let instance = node.get_instance().unwrap();
    let get_purged_index = || instance.raft.data_metrics().borrow_watched().purged.index();
    let mut purged_indexes = vec![get_purged_index()];
    for length in [20_000, 40_000] {
        cluster.write_entry(length).await;
        let get_new_index = || Some(get_purged_index()).filter(|index| Some(index) > purged_indexes.last());
        purged_indexes.push(wait_for_value("store 0 has purged", get_new_index).await);
    }
    let (replication, first_index) = (instance.replication.clone(), purged_indexes[1].unwrap() + 1);
    wait_until("streams are limited", || replication.first_streamed_index.load(Ordering::Relaxed) == first_index).await;

    // The store rejects this vote, so the requests change nothing, and any reply shows that they were sent.
    let mut factory = ClientFactory { replication, connector: node.connector.clone(), cluster_id: 1 };
    for (indexes, is_sent) in [(vec![first_index - 1], false), (vec![first_index], true), (vec![], true)] {
        let create_entry = |index| Entry { log_id: create_log_id(0, index), payload: EntryPayload::Blank };
        let prev_log_id = Some(create_log_id(0, indexes.first().map_or(0, |index| index - 1)));
        let entries = indexes.into_iter().map(create_entry).collect();
        let request =
            AppendEntriesRequest { vote: Vote::new_committed(0, 7), prev_log_id, entries, leader_commit: None };
        let mut client = factory.new_client(instance.raft_id, &node.own_peer).await;
        assert_eq!(client.append_entries(request, RPCOption::new(TEST_TIMEOUT)).await.is_ok(), is_sent);
    }
}

#[tokio::test]
async fn a_round_of_an_election_outlasts_two_slow_connection_attempts() {
    let mut cluster = Cluster::create(1, 1).await;
    cluster.stores[0].config.election_timeout_ms = 300;
    let cluster = cluster.start_all().await;
    let (node, delay) = (&cluster.get_consensus(0).node, std::time::Duration::from_millis(200));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, backend) =
        (listener.local_addr().unwrap().to_string(), cluster.stores[0].proxy.backend.lock().unwrap());
    tokio::spawn(async move {
        let (mut client, _) = listener.accept().await.unwrap();
        tokio::time::sleep(delay).await;
        let mut server = tokio::net::TcpStream::connect(backend).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut client, &mut server).await;
    });
    node.connector.connect_to_address(&address, None).await.unwrap();
    assert!(crate::elections::get_round_timeout(node) >= node.config.get_election_timeout() + 2 * delay);
}
