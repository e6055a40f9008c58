//! Operations on the data directory of a node that is not running.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use epochwall_policy::Id;

use super::segment::Segment;
use super::snapshot::{SNAPSHOT_NAME, SnapshotStore};
use super::{DiskContents, first_start, lock_data_directory};
use crate::StateMachine;
use crate::machine::load_committed_entry;
use crate::types::{Membership, Peer, SnapshotMeta, StoredMembership, create_log_id, find_voter_id, generate_raft_id};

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
    if let Err(error) = first_start::create_proof(own_raft_id, data_directory) {
        tracing::warn!(%error, "cannot write to /dev/shm, so the first start will wait for every address in --stores");
    }
    Ok(())
}

/// Replays a stopped node's snapshot and the intact prefix of its log, committed or not, into `machine`.
///
/// Returns a description of the damage that ended the prefix, if any. Acknowledged entries may follow it.
pub fn read_stopped_node<M: StateMachine>(data_directory: &Path, machine: &M) -> anyhow::Result<Option<String>> {
    ensure!(data_directory.join(SNAPSHOT_NAME).exists(), "{} holds no store's data", data_directory.display());
    let _lock = lock_data_directory(data_directory)?;
    let contents = DiskContents::read(data_directory)?;
    let Some(snapshot) = contents.snapshot else {
        bail!("the snapshot in {} is damaged; use another node's directory or a backup", data_directory.display());
    };
    machine.restore_snapshot(&mut snapshot.create_state_reader()).context("cannot restore the snapshot")?;
    for entry in &contents.replay.entries {
        machine.apply(vec![load_committed_entry(entry)?]);
    }
    Ok(contents.replay.damage.map(|position| match contents.replay.lost_log_id {
        Some(lost) => format!("the log is damaged in {position}, and had entries through index {}", lost.index),
        None => format!("the log ends with a torn or damaged write in {position}"),
    }))
}
