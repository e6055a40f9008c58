//! The bounds on uncommitted proposals and on the growth of the term.

use std::sync::atomic::Ordering;

use futures_util::FutureExt;
use tokio::time::{Instant, sleep};

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::wait_until;
use crate::{MAX_UNCOMMITTED_WEIGHT, MIN_TERM_INTERVAL, ProposeError};

fn get_last_index(cluster: &Cluster) -> u64 {
    cluster.get_consensus(0).node.create_report().last_log_id.unwrap().index
}

#[tokio::test]
async fn a_proposal_waits_while_the_window_is_full_of_abandoned_ones() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    let (leader, first_index) = (cluster.get_consensus(0).clone(), get_last_index(&cluster));
    (1..3).for_each(|index| cluster.get_disk_faults(index).is_stalled.store(true, Ordering::SeqCst));
    for weight in [MAX_UNCOMMITTED_WEIGHT - 2, 1] {
        assert!(leader.propose_and_notify("abandoned".into(), weight, || ()).now_or_never().is_none());
    }
    ["last", "delayed"].into_iter().for_each(|content| leader.propose_detached(content.into()));
    wait_until("the window is full", || get_last_index(&cluster) >= first_index + 3).await;
    sleep(ELECTION_TIMEOUT).await;
    assert_eq!(get_last_index(&cluster), first_index + 3);
    (1..3).for_each(|index| cluster.get_disk_faults(index).is_stalled.store(false, Ordering::SeqCst));
    let history = cluster.get_process(0).history.clone();
    wait_until("the delayed entry is applied", || history.get_contents().contains(&"delayed".into())).await;
    let weight = MAX_UNCOMMITTED_WEIGHT + 1;
    assert_eq!(leader.propose_and_notify("heavy".into(), weight, || ()).await, Err(ProposeError::TooHeavy(weight)));
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_new_leader_appends_no_proposal_before_its_first_entry_is_applied() {
    let cluster = Cluster::start_with_stable_leader().await;
    cluster.move_leadership(1).await;
    let history = cluster.get_process(0).history.clone();
    cluster.get_consensus(1).propose("earlier".into()).await.unwrap();
    wait_until("store 0 has applied the log", || history.get_contents().contains(&"earlier".into())).await;
    history.is_stalled.store(true, Ordering::SeqCst);
    let blank_index = get_last_index(&cluster) + 1;
    cluster.move_leadership(0).await;
    wait_until("the term has its first entry", || get_last_index(&cluster) >= blank_index).await;
    cluster.get_consensus(0).propose_detached("delayed".into());
    sleep(ELECTION_TIMEOUT).await;
    let last_index = get_last_index(&cluster);
    history.is_stalled.store(false, Ordering::SeqCst);
    assert_eq!(last_index, blank_index);
    wait_until("the delayed entry is applied", || history.get_contents().contains(&"delayed".into())).await;
}

#[tokio::test]
async fn repeated_transfers_start_at_most_one_term_in_each_interval() {
    let cluster = Cluster::start_with_stable_leader().await;
    let (start, first_term) = (Instant::now(), cluster.get_status(0).term);
    for index in [1, 2, 0].repeat(3) {
        cluster.move_leadership(index).await;
    }
    let term_count = u32::try_from(cluster.get_status(0).term - first_term).unwrap();
    assert!(term_count >= 9 && start.elapsed() >= MIN_TERM_INTERVAL * (term_count - 1), "{term_count} terms");
}
