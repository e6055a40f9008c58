//! openraft's test suite for storage implementations.

use std::io::{self, Read, Write};
use std::sync::Arc;

use az::Az;
use futures_util::Stream;
use openraft::StorageError;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};

use super::{CLUSTER_ID, Disk, OpenDisk, RAFT_ID};
use crate::machine::{Applier, MachineAdapter, SnapshotBuilder};
use crate::storage::{Log, SnapshotFile, SnapshotStore};
use crate::types::{LogId, Peer, Snapshot, SnapshotMeta, StoredMembership, Types, create_log_id};
use crate::{CommittedEntry, SnapshotWriter, StateMachine};

/// The suite requires it.
impl Default for Peer {
    fn default() -> Self {
        Self { name: "store".parse().unwrap(), address: String::new(), api_url: String::new() }
    }
}

struct Stateless;

impl StateMachine for Stateless {
    type Output = ();

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<()> {
        vec![(); entries.len()]
    }

    fn capture_snapshot(&self) -> SnapshotWriter {
        Box::new(|_| Ok(()))
    }

    fn restore_snapshot(&self, _reader: &mut dyn Read) -> io::Result<()> {
        Ok(())
    }
}

/// The suite hands one store's snapshot directly to another. This copies it first, as the network does.
struct CopyingAdapter(MachineAdapter, Arc<SnapshotStore>);

impl RaftStateMachine<Types> for CopyingAdapter {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        self.0.applied_state().await
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        self.0.apply(entries).await
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.0.get_snapshot_builder().await
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: SnapshotFile) -> io::Result<()> {
        let mut partial = self.1.create_partial()?;
        partial.write_all(&snapshot.file.read_at(0, snapshot.length.az::<usize>())?)?;
        self.0.install_snapshot(meta, partial.finish()?).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.0.get_current_snapshot().await
    }
}

struct Builder;

impl StoreBuilder<Types, Log, CopyingAdapter, (OpenDisk, Disk)> for Builder {
    async fn build(&self) -> Result<((OpenDisk, Disk), Log, CopyingAdapter), StorageError<Types>> {
        let disk = Disk::new();
        let open = disk.open();
        let (log, snapshots) = (open.0.log.clone(), Arc::clone(&open.0.snapshots));
        snapshots.cluster_id.get_or_init(|| CLUSTER_ID);
        open.0.start_writer().unwrap();
        let applier =
            Applier::new(Arc::new(Stateless), tokio::runtime::Handle::current(), log.clone(), snapshots).unwrap();
        let adapter = CopyingAdapter(Arc::new(applier).create_adapter().await, Arc::clone(&open.0.snapshots));
        Ok(((open, disk), log, adapter))
    }
}

/// Time is paused because the suite sleeps after purges, which this log applies at once.
#[tokio::test(start_paused = true)]
async fn the_log_and_the_adapter_pass_openrafts_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn the_mark_covers_a_snapshot_when_its_installation_returns() {
    let source_disk = Disk::new();
    let source = source_disk.start().await;
    source.write_snapshot(create_log_id(0, 9));
    let snapshot = source.0.snapshots.get_current().unwrap();
    let ((open, disk), log, mut adapter) = Builder.build().await.unwrap();
    open.write_snapshot(create_log_id(0, 0));
    log.set_mark_owner(Some((CLUSTER_ID, RAFT_ID, None))).await.unwrap();
    let old_snapshot = std::fs::read(disk.config.data_directory.join("snapshot")).unwrap();
    adapter.install_snapshot(&snapshot.meta.clone(), snapshot).await.unwrap();
    drop(open);
    assert_eq!(disk.open().0.get_proven_raft_id(), Some(RAFT_ID));
    std::fs::write(disk.config.data_directory.join("snapshot"), old_snapshot).unwrap();
    assert_eq!(disk.open().0.get_proven_raft_id(), None);
}
