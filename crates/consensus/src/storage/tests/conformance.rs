//! openraft's test suite for storage implementations.

use std::io::{self, Read};
use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};

use super::{CLUSTER_ID, Disk, OpenDisk};
use crate::machine::{Applier, MachineAdapter};
use crate::storage::Log;
use crate::types::{Peer, Types};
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

struct Builder;

impl StoreBuilder<Types, Log, MachineAdapter, (OpenDisk, Disk)> for Builder {
    async fn build(&self) -> Result<((OpenDisk, Disk), Log, MachineAdapter), StorageError<Types>> {
        let disk = Disk::new();
        let open = disk.open();
        let (log, snapshots) = (open.0.log.clone(), Arc::clone(&open.0.snapshots));
        snapshots.cluster_id.get_or_init(|| CLUSTER_ID);
        open.0.start_writer().unwrap();
        let applier = Applier::new(Arc::new(Stateless), tokio::runtime::Handle::current(), log.clone(), snapshots);
        Ok(((open, disk), log, Arc::new(applier).create_adapter().await))
    }
}

#[tokio::test]
async fn the_log_and_the_adapter_pass_openrafts_suite() {
    Suite::test_all(Builder).await.unwrap();
}
