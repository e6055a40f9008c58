//! Keeps connection tables on disk between a clean stop and the next start.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use epochwall_datapath::{ConnectionTable, Gate, read_clock};
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Time};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "connections";
const FORMAT_VERSION: u32 = 1;
/// Idle timeouts do not run while a table is on disk, so this is the most by which a restart extends them.
const MAX_AGE: Duration = Duration::from_secs(60);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedTables {
    format_version: u32,
    boot_id: String,
    saved_at: Time,
    /// An epoch is never reused, and a VM that has been elsewhere returns with a new one.
    tables: BTreeMap<(Id, Epoch), Vec<Bytes>>,
}

impl SavedTables {
    /// `gates` must be closed. The file is not synced, because it is of no use after a reboot.
    pub fn write(data_directory: &Path, boot_id: &str, gates: &[Gate]) -> anyhow::Result<()> {
        let tables = gates.iter().map(|gate| ((gate.vm.clone(), gate.epoch), gate.connections.export_all())).collect();
        let saved =
            Self { format_version: FORMAT_VERSION, boot_id: boot_id.to_owned(), saved_at: read_clock(), tables };
        let mut options = fs::File::options();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(data_directory.join(FILE_NAME))?;
        Ok(file.write_all(&postcard::to_stdvec(&saved)?)?)
    }

    /// Removes the file, so that no later start returns to these tables.
    pub fn take(data_directory: &Path, boot_id: &str) -> Self {
        let path = data_directory.join(FILE_NAME);
        let bytes = fs::read(&path).and_then(|bytes| fs::remove_file(&path).map(|()| bytes));
        let saved = bytes.ok().and_then(|bytes| postcard::from_bytes::<Self>(&bytes).ok());
        saved.filter(|saved| saved.format_version == FORMAT_VERSION && saved.boot_id == boot_id).unwrap_or_default()
    }

    /// Call this before the gate opens.
    pub fn restore_table(&mut self, vm: &Id, epoch: Epoch, table: &ConnectionTable) {
        if self.tables.is_empty() || read_clock() > self.saved_at + MAX_AGE {
            return self.tables.clear();
        }
        let chunks = self.tables.remove(&(vm.clone(), epoch)).unwrap_or_default();
        if let Err(error) = chunks.iter().try_for_each(|chunk| table.import(chunk)) {
            tracing::warn!(%vm, %error, "cannot restore every connection");
        }
    }
}
