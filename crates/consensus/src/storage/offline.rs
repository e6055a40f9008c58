//! Operations on the data directory of a node that is not running.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use epochwall_policy::Id;
use openraft::EntryPayload;

use super::completeness::{RecordCountFile, find_missing_records};
use super::node_id::read_node_id;
use super::replay::Replay;
use super::segment::Segment;
use super::snapshot::{SNAPSHOT_NAME, SnapshotFile, SnapshotStore};
use super::{DiskContents, FIRST_START_FILE_NAME, first_start, lock_data_directory};
use crate::StateMachine;
use crate::machine::load_committed_entry;
use crate::types::{
    Membership, Peer, SnapshotMeta, StoredMembership, create_log_id, find_voter_id, generate_raft_id, list_voters,
};

/// Writes the first snapshot of a new cluster, on one of its voters. The others start with empty disks, and the
/// cluster elects its first leader once all of them are running.
///
/// `voters` pairs ids with addresses. `cluster_id` must differ from that of every earlier cluster of these nodes.
pub fn create_cluster(
    data_directory: &Path,
    cluster_id: u64,
    own_id: &Id,
    voters: &[(Id, String)],
    write_state: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    let (mut names, mut addresses, mut nodes) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (name, address) in voters {
        ensure!(names.insert(name), "voter {name} is listed twice");
        ensure!(addresses.insert(address), "two voters have the address {address}");
        nodes.insert(generate_raft_id(), Peer { name: name.clone(), address: address.clone(), api_url: String::new() });
    }
    ensure!(names.contains(own_id), "the voters do not include this node, {own_id}");
    let _lock = lock_data_directory(data_directory)?;
    ensure!(
        !data_directory.join(SNAPSHOT_NAME).exists() && Segment::open_all(data_directory)?.is_empty(),
        "{} already holds a store's data",
        data_directory.display()
    );
    let last_log_id = Some(create_log_id(0, 0));
    let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes)?;
    let own_raft_id = find_voter_id(&membership, own_id).expect("names contains own_id");
    let snapshots = SnapshotStore::new(data_directory, None);
    snapshots.cluster_id.get_or_init(|| cluster_id);
    let meta = SnapshotMeta { last_log_id, last_membership: StoredMembership::new(last_log_id, membership) };
    snapshots.build(meta, write_state).context("cannot write the first snapshot")?;
    RecordCountFile::create(data_directory, 0);
    if let Err(error) = first_start::create_proof(own_raft_id, data_directory) {
        tracing::warn!(%error, "cannot write to /dev/shm, so create the file {FIRST_START_FILE_NAME} in the data directory");
    }
    Ok(())
}

/// The most advanced log among those of several stopped nodes.
#[derive(Debug, PartialEq)]
pub struct LogChoice {
    pub directory_index: usize,
    /// The logs of this many of the voters that it lists include every committed entry.
    pub required_count: usize,
    /// The number of those voters that the directories belong to.
    pub voter_count: usize,
}

/// Compares the intact prefixes of the logs in `directories`, which must be distinct and of one cluster.
pub fn choose_stopped_node(directories: &[PathBuf]) -> anyhow::Result<LogChoice> {
    let (mut paths, mut cluster_ids, mut logs) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for directory in directories {
        let (snapshot, replay, _lock) = open_stopped_node(directory)?;
        ensure!(paths.insert(directory.canonicalize()?), "{} is named twice", directory.display());
        cluster_ids.insert(snapshot.cluster_id);
        let last_log_id = replay.entries.back().map(|entry| entry.log_id).or(snapshot.meta.last_log_id);
        let membership = replay.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        logs.push((last_log_id, membership.unwrap_or(snapshot.meta.last_membership.membership()).clone()));
    }
    ensure!(cluster_ids.len() == 1, "the data directories belong to different clusters: {cluster_ids:?}");
    let most_advanced = logs.iter().enumerate().max_by_key(|(_, (last_log_id, _))| *last_log_id);
    let (directory_index, (_, membership)) = most_advanced.expect("cluster_ids is not empty");
    let voters = BTreeSet::from_iter(list_voters(membership).map(|(_, peer)| &peer.name));
    // Any choice of the absent voters must leave a majority of each joint half.
    let absent_limit = membership.get_joint_config().iter().map(|voters| voters.len().saturating_sub(1) / 2).min();
    let node_ids = Vec::from_iter(directories.iter().map(|directory| read_node_id(directory)));
    let named_count = voters.iter().filter(|&&voter| node_ids.contains(&Some(voter.clone()))).count();
    // A directory of release 0.3 does not name its node.
    let voter_count = named_count + node_ids.iter().filter(|id| id.is_none()).count();
    Ok(LogChoice { directory_index, required_count: voters.len() - absent_limit.unwrap_or(0), voter_count })
}

/// Replays a stopped node's snapshot and the intact prefix of its log, committed or not, into `machine`.
///
/// Returns a description of the damage or the missing part that ended the prefix, if any. Acknowledged entries may follow it.
pub fn read_stopped_node<M: StateMachine>(data_directory: &Path, machine: &M) -> anyhow::Result<Option<String>> {
    let (snapshot, replay, _lock) = open_stopped_node(data_directory)?;
    // No leader may have committed the last entries yet.
    machine.record_term(u64::MAX);
    machine.restore_snapshot(&mut snapshot.create_state_reader()).context("cannot restore the snapshot")?;
    for entry in &replay.entries {
        machine.apply(vec![load_committed_entry(entry)?]);
    }
    let damage = replay.damage.as_ref().map(|position| match replay.lost_log_id {
        Some(lost) => format!("the log is damaged in {position}, and had entries through index {}", lost.index),
        None => format!("the log ends with a torn or damaged write in {position}"),
    });
    Ok(damage.or_else(|| find_missing_records(data_directory, &replay)))
}

/// Also returns the directory's lock.
fn open_stopped_node(data_directory: &Path) -> anyhow::Result<(SnapshotFile, Replay, File)> {
    ensure!(data_directory.join(SNAPSHOT_NAME).exists(), "{} holds no store's data", data_directory.display());
    let lock = lock_data_directory(data_directory)?;
    let contents = DiskContents::read(data_directory)?;
    let Some(snapshot) = contents.snapshot else {
        bail!("the snapshot in {} is damaged; use another node's directory or a backup", data_directory.display());
    };
    Ok((snapshot, contents.replay, lock))
}
