//! Names the files that hold the connection tables, so that the next process finds them after a crash.
//!
//! A table gets the name of an epoch only once this host has opened the VM's gate at that epoch. Until then its name is
//! one that no process restores: a staged copy is incomplete, and a successor's takeover can still fail.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use az::WrappingAs;
use epochwall_datapath::{ConnectionTable, Datapath, TABLE_FILE_VERSION};
use epochwall_policy::Id;
use epochwall_protocol::Epoch;

use crate::{AgentCore, AgentNode};

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// How often the files of earlier processes and of failed successors are removed.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct TableFiles {
    /// Absent if it is unusable.
    directory: Option<PathBuf>,
    /// The history and the epoch in the name of each table that has them.
    names: BTreeMap<Id, (u64, Epoch)>,
    /// False in a successor before the commit point.
    is_owner: bool,
}

impl TableFiles {
    /// The agent works without the directory, so an error is only logged.
    pub fn open(runtime_directory: Option<&Path>, data_directory: &Path) -> Self {
        let directory = prepare_directory(runtime_directory, data_directory).inspect_err(|error| {
            tracing::warn!("cannot use --runtime-directory, so a crash will lose the tracked connections: {error:#}")
        });
        Self { directory: directory.ok(), ..Self::default() }
    }

    fn get_epoch_path(&self, vm: &Id, (history, epoch): (u64, Epoch)) -> Option<PathBuf> {
        Some(self.directory.as_ref()?.join(format!("{vm}@{history}-{epoch}.v{TABLE_FILE_VERSION}")))
    }

    fn get_temporary_path(&self, vm: &Id) -> Option<PathBuf> {
        Some(self.directory.as_ref()?.join(format!("{vm}@process-{}", std::process::id())))
    }

    fn get_current_path(&self, vm: &Id) -> Option<PathBuf> {
        self.names.get(vm).map_or_else(|| self.get_temporary_path(vm), |&name| self.get_epoch_path(vm, name))
    }

    fn remove_other_files<'a>(&self, vms: impl Iterator<Item = &'a Id>) {
        let used_paths: BTreeSet<_> = vms.filter_map(|vm| self.get_current_path(vm)).collect();
        let paths = self.directory.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| !used_paths.contains(path)).for_each(|path| drop(fs::remove_file(path)));
    }
}

/// Returns a subdirectory for `data_directory` alone, whose lock then covers it too.
fn prepare_directory(runtime_directory: Option<&Path>, data_directory: &Path) -> Result<PathBuf> {
    let (user_id, identity) = (rustix::process::geteuid().as_raw(), fs::metadata(data_directory)?);
    let default_directory = PathBuf::from(format!("/dev/shm/epochwall-{user_id}"));
    let parent = runtime_directory.unwrap_or(&default_directory);
    let directory = parent.join(format!("connections-{:x}-{:x}", identity.dev(), identity.ino()));
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    for path in [directory.as_path()].into_iter().chain(runtime_directory.is_none().then_some(parent)) {
        let metadata = fs::symlink_metadata(path)?;
        let is_private = metadata.uid() == user_id && metadata.mode() & 0o022 == 0;
        ensure!(is_private, "another user can write to {}", path.display());
    }
    // A worker must never wait for a disk, and the times in an entry are valid for one boot.
    ensure!(
        rustix::fs::statfs(&directory)?.f_type.wrapping_as::<u64>() == TMPFS_MAGIC,
        "{} is not in a tmpfs",
        parent.display()
    );
    Ok(directory)
}

impl AgentCore {
    fn get_history(&self) -> u64 {
        self.agent.get_session_key().map_or(0, |session| session.history)
    }

    /// Gives `vm` an empty table, in place of any that it has.
    pub(crate) fn create_table(&mut self, datapath: &Datapath, vm: &Id) -> Arc<ConnectionTable> {
        self.drop_table(vm);
        let table = datapath.create_connection_table();
        table.set_file_path(self.table_files.get_temporary_path(vm));
        self.tables.insert(vm.clone(), table.clone());
        table
    }

    pub(crate) fn drop_table(&mut self, vm: &Id) {
        self.table_files.names.remove(vm);
        self.tables.remove(vm).into_iter().for_each(|table| table.set_file_path(None));
    }

    /// Returns the table that an earlier process had for `vm` at `epoch` when it crashed.
    pub(crate) fn open_abandoned_table(&self, vm: &Id, epoch: Epoch) -> Option<File> {
        File::open(self.table_files.get_epoch_path(vm, (self.get_history(), epoch))?).ok()
    }

    /// Call this once the gate of `vm` is open at `epoch`. The table replaces the file that it was restored from.
    pub(crate) fn name_table_file(&mut self, vm: &Id, epoch: Epoch) {
        let (name, files) = ((self.get_history(), epoch), &mut self.table_files);
        if files.is_owner && files.names.insert(vm.clone(), name) != Some(name) {
            self.tables[vm].set_file_path(files.get_epoch_path(vm, name));
        }
    }

    /// Call this at the start, or after the commit point of a takeover.
    pub(crate) fn own_table_files(&mut self, datapath: &Datapath) {
        self.table_files.is_owner = true;
        let gates: Vec<_> = self.tables.keys().filter_map(|vm| datapath.get_gate(vm.as_str())).collect();
        gates.iter().for_each(|gate| self.name_table_file(&gate.vm, gate.epoch));
    }

    /// Until then, an abandoned table is kept, however long the store is unreachable.
    pub(crate) fn knows_its_vms(&self) -> bool {
        self.agent.get_applied_revision() > 0
    }

    /// For an agent that stops, and has saved its tables elsewhere.
    pub(crate) fn remove_table_directory(&mut self) {
        self.table_files.directory.take().into_iter().for_each(|directory| drop(fs::remove_dir_all(directory)));
    }
}

impl AgentNode {
    pub(crate) async fn clean_table_files(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            let core = self.core.lock();
            if core.knows_its_vms() {
                core.table_files.remove_other_files(core.tables.keys());
            }
        }
    }
}
