//! Seeded sequences of faults under concurrent load. `EPOCHWALL_TEST_SEEDS=FIRST..END` selects other seeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::History;
use super::cluster::{Cluster, ELECTION_TIMEOUT};
use crate::Consensus;

const ROUND_COUNT: usize = 5;
const FAULTS_PER_ROUND: usize = 4;

/// What clients have been told.
#[derive(Default)]
struct Observations {
    acknowledged: Mutex<Vec<(usize, Bytes)>>,
    highest_confirmed_term: AtomicU64,
}

/// Writes, confirms leadership and reads through one process, and checks each reply against all earlier ones.
async fn run_client(consensus: Consensus<History>, history: Arc<History>, observations: Arc<Observations>) {
    let write = async {
        loop {
            let content = Bytes::from(rand::random::<u128>().to_string());
            if let Ok(position) = consensus.propose(content.clone()).await {
                observations.acknowledged.lock().push((position, content));
            }
            sleep(Duration::from_millis(3)).await;
        }
    };
    let confirm = async {
        loop {
            let earlier_term = observations.highest_confirmed_term.load(Ordering::SeqCst);
            if let Ok(term) = consensus.confirm_leadership().await {
                assert!(term >= earlier_term, "term {term} was confirmed after term {earlier_term}");
                observations.highest_confirmed_term.fetch_max(term, Ordering::SeqCst);
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let read = async {
        loop {
            let earlier_write = observations.acknowledged.lock().last().cloned();
            if let (Some((position, content)), Ok(())) = (earlier_write, consensus.wait_for_read_barrier().await) {
                let actual = history.entries.lock().as_ref().and_then(|entries| entries.get(position)?.1.clone());
                assert_eq!(actual, Some(content), "a read missed the write at position {position}");
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::join!(write, confirm, read);
}

async fn run_seed(seed: u64) {
    println!("seed {seed}");
    let mut generator = StdRng::seed_from_u64(seed);
    let store_count = if seed.is_multiple_of(2) { 3 } else { 5 };
    let mut cluster = Cluster::create(store_count, store_count).await;
    cluster.set_snapshot_threshold(30_000);
    let mut cluster = cluster.start_all().await;
    let mut old_disks = Vec::new();
    let observations = Arc::new(Observations::default());
    let mut clients = JoinSet::new();
    let mut start_client = |cluster: &Cluster, index| {
        let process = cluster.get_process(index);
        clients.spawn(run_client(process.consensus.clone(), process.history.clone(), observations.clone()));
    };
    for index in 0..store_count {
        old_disks.push(cluster.copy_disk(index).await);
        start_client(&cluster, index);
    }
    for _ in 0..ROUND_COUNT {
        // At most a minority loses data between two convergences; more could lose every copy of an entry.
        let unreliable_indexes = (0..store_count).choose_multiple(&mut generator, store_count / 2);
        for _ in 0..FAULTS_PER_ROUND {
            let random_index = generator.random_range(0..store_count);
            let index = cluster.find_leader().filter(|_| generator.random()).unwrap_or(random_index);
            let unreliable_index = *unreliable_indexes.choose(&mut generator).unwrap();
            let fault = generator.random_range(0..9);
            println!("fault {fault} on store {index} or {unreliable_index}");
            match fault {
                0 => cluster.kill_stores([index]).await,
                1 => cluster.power_off_stores([index]).await,
                2 => cluster.power_off_stores(0..store_count).await,
                3 => {
                    cluster.kill_stores([unreliable_index]).await;
                    cluster.erase_disk(unreliable_index);
                }
                4 => {
                    cluster.power_off_stores([unreliable_index]).await;
                    cluster.restore_disk(unreliable_index, &old_disks[unreliable_index]);
                }
                5 => cluster.isolate_store(index),
                6 => cluster.block_connections(&cluster.list_others(index), &[index]),
                7 => cluster.get_disk_faults(index).is_stalled.store(true, Ordering::SeqCst),
                _ => cluster.heal_network(),
            }
            for index in 0..store_count {
                if cluster.stores[index].process.is_none() {
                    sleep(ELECTION_TIMEOUT.mul_f64(generator.random())).await;
                    cluster.start_stores([index]).await;
                    start_client(&cluster, index);
                }
            }
            sleep(ELECTION_TIMEOUT.mul_f64(generator.random::<f64>().powi(2) * 4.0)).await;
        }
        cluster.heal_network();
        (0..store_count).for_each(|index| cluster.get_disk_faults(index).is_stalled.store(false, Ordering::SeqCst));
        cluster.acknowledged.extend(observations.acknowledged.lock().iter().cloned());
        cluster.wait_until_converged().await;
    }
    assert!(!observations.acknowledged.lock().is_empty());
    // A client ends only by a failed assertion.
    assert!(clients.try_join_next().is_none(), "a client saw a wrong reply");
}

#[tokio::test]
async fn no_acknowledged_entry_is_lost_and_no_reply_is_stale() {
    let seeds = std::env::var("EPOCHWALL_TEST_SEEDS").unwrap_or_else(|_| "0..1".to_owned());
    let (first, end) = seeds.split_once("..").expect("EPOCHWALL_TEST_SEEDS must be FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_seed(seed).await;
    }
}
