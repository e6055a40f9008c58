//! Streams a snapshot file. Each side holds one chunk in memory.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use epochwall_transport::Link;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse};
use tokio::task::spawn_blocking;

use super::{ReplicationState, run_with_timeout};
use crate::storage::{SnapshotFile, Storage};
use crate::types::{LogId, Raft, Types, Vote};

const CHUNK_BYTES: u64 = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(15);
/// The timeout for verifying and restoring a snapshot grows with its size at this rate.
const MIN_RESTORED_BYTES_PER_SECOND: u64 = 10 << 20;

pub async fn send_snapshot(
    mut link: Link,
    snapshot: SnapshotFile,
    replication: &ReplicationState,
) -> anyhow::Result<SnapshotResponse<Types>> {
    let mut reader = snapshot.create_chunk_reader();
    for _ in 0..snapshot.length.div_ceil(CHUNK_BYTES) {
        let chunk;
        (chunk, reader) = spawn_blocking(move || reader.read_chunk(CHUNK_BYTES).map(|chunk| (chunk, reader))).await??;
        run_with_timeout(CHUNK_TIMEOUT, link.sender.wait_until_drained()).await?;
        replication.sent_chunk_count.fetch_add(1, Ordering::Relaxed);
        link.sender.send_encoded(chunk);
    }
    let timeout = CHUNK_TIMEOUT + Duration::from_secs(snapshot.length / MIN_RESTORED_BYTES_PER_SECOND);
    run_with_timeout(timeout, link.receiver.receive()).await
}

pub async fn receive_snapshot(
    raft: &Raft,
    storage: &Storage,
    link: &mut Link,
    vote: Vote,
    length: u64,
) -> anyhow::Result<SnapshotResponse<Types>> {
    let _permit =
        storage.snapshots.receive_permits.try_acquire().context("earlier transfers still wait for the disk")?;
    let snapshots = Arc::clone(&storage.snapshots);
    let mut partial = spawn_blocking(move || snapshots.create_partial()).await??;
    let mut received_bytes = 0;
    while received_bytes < length {
        let chunk = run_with_timeout(CHUNK_TIMEOUT, link.receiver.receive_encoded()).await?;
        received_bytes += chunk.len() as u64;
        partial = spawn_blocking(move || partial.write_all(&chunk).map(|()| partial)).await??;
    }
    let snapshot = spawn_blocking(move || partial.finish()).await??;
    // openraft truncates a conflicting tail only if it reaches the snapshot's index, and assumes that a shorter one
    // has older terms. An append request that conflicts at the first newer entry removes those that do not.
    if let Some(last_log_id) = snapshot.meta.last_log_id
        && let Some(index) = storage.log.find_newer_entry_through(last_log_id)
    {
        let prev_log_id = Some(LogId { index, ..last_log_id });
        let request = AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        let _conflict = raft.append_entries(request).await?;
    }
    Ok(raft.install_full_snapshot(vote, snapshot.into()).await?)
}
