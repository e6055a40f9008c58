//! Keeps each connection table in a file, so that the next process finds it after a crash or a stop.
//!
//! While an agent runs, its tables are mapped from the runtime directory. A stop copies them to the data directory, which
//! also outlives a container. A file is removed only once another has its connections, or the state machine drops it.
//! A table without a label has a name that no process restores: it is empty, or its import or takeover can still fail.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use az::WrappingAs;
use epochwall_agent_core::TableLabel;
use epochwall_datapath::{ConnectionTable, Datapath, TABLE_FILE_VERSION, TABLE_MARKER_NAME, read_clock};
use epochwall_policy::Id;
use epochwall_protocol::HistoryId;

use crate::table_losses::{self, TableLosses};
use crate::{AgentCore, AgentNode, lock};

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// How often the files of failed successors are removed.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);
/// Followed by the boot id, because the times in a table are valid for one boot.
const SAVED_DIRECTORY_PREFIX: &str = "tables-";
/// The file in the data directory that names the runtime directory of the last process.
const RUNTIME_RECORD_NAME: &str = "runtime-directory";
/// The file in the data directory that names the boot in which a process has tables that it has not saved.
const UNSAVED_RECORD_NAME: &str = "unsaved-tables";
/// Change it with the encoding of [`TableLabel`].
const LABEL_EXTENSION: &str = "label3";

pub(crate) struct TableFiles {
    /// Absent if it is unusable, and after a stop.
    runtime_directory: Option<PathBuf>,
    /// The subdirectories of other runtime directories, which an earlier process with other arguments may have used.
    earlier_directories: Vec<PathBuf>,
    saved_directory: PathBuf,
    labels: BTreeMap<Id, TableLabel>,
    /// True after [`AgentCore::save_tables`].
    pub is_saved: bool,
    pub losses: TableLosses,
    /// When this process found unsaved tables without a marker. Any file of [`Self::list_table_files`] can then lack entries.
    pub detected_loss_time: Option<Duration>,
    /// Whether a label or the time of a loss could not be written.
    has_write_failed: bool,
}

impl TableFiles {
    /// The agent works without the runtime directory, so an error is only logged.
    /// `has_session` is set after a takeover, which has passed on every table of that session.
    pub fn open(runtime_directory: Option<&Path>, data_directory: &Path, boot_id: &str, has_session: bool) -> Self {
        let directory =
            find_directory(runtime_directory, data_directory, create_private_directory).inspect_err(|error| {
                tracing::warn!(
                    "cannot use --runtime-directory, so a crash will lose the tracked connections: {error:#}"
                )
            });
        let saved_directory = data_directory.join(format!("{SAVED_DIRECTORY_PREFIX}{boot_id}"));
        let runtime_directory = directory.ok();
        // Release 0.2 wrote no record.
        let recorded_parent = fs::read(data_directory.join(RUNTIME_RECORD_NAME)).ok().map(OsString::from_vec);
        let identify_file = |path: &PathBuf| fs::metadata(path).ok().map(|metadata| (metadata.dev(), metadata.ino()));
        let mut earlier_directories: Vec<_> = [None, recorded_parent.as_deref().map(Path::new)]
            .into_iter()
            .filter_map(|parent| find_directory(parent, data_directory, |_| Ok(())).ok())
            .filter(|path| identify_file(path) != runtime_directory.as_ref().and_then(identify_file))
            .collect();
        earlier_directories.dedup();
        let record = fs::read_to_string(data_directory.join(UNSAVED_RECORD_NAME));
        let has_crashed = record.is_ok_and(|name| name == get_file_name(&saved_directory));
        let has_marker =
            runtime_directory.iter().chain(&earlier_directories).any(|path| path.join(TABLE_MARKER_NAME).exists());
        let detected_loss_time = (has_crashed && !has_session && !has_marker).then(read_clock);
        let mut losses = TableLosses::default();
        if let Some(time) = detected_loss_time {
            losses.add_loss(None, time);
        }
        let mut files = Self {
            runtime_directory,
            earlier_directories,
            saved_directory,
            labels: BTreeMap::new(),
            is_saved: false,
            losses,
            detected_loss_time,
            has_write_failed: false,
        };
        let records =
            files.list_inherited_paths().filter_map(|path| TableLosses::parse_file_name(get_file_name(&path)));
        for (vm, time) in Vec::from_iter(records) {
            files.losses.add_loss(vm, time);
        }
        files
    }

    /// Removes the tables of the last stop if an agent has run since, as one of release 0.2 can without removing
    /// them. Every agent changes the lock file. Call this before this process writes that file.
    pub fn remove_outdated_tables(&self) {
        let copy_path = self.saved_directory.join(lock::FILE_NAME);
        let (Ok(copy), Ok(current)) = (fs::read(&copy_path), fs::read(self.get_lock_path())) else { return };
        let result =
            if copy == current { fs::remove_file(copy_path) } else { fs::remove_dir_all(&self.saved_directory) };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot remove files in {}", self.saved_directory.display());
        }
    }

    /// Call this before the table of `vm` is dropped. `history` is that of the agent's session.
    /// A table of another history counts as lost, because a reconciliation can still give this host its VM.
    pub fn record_drop(&mut self, vm: &Id, history: HistoryId) {
        if self.labels.get(vm).is_some_and(|label| ![0, history].contains(&label.history)) {
            let name = self.losses.add_loss(Some(vm.clone()), read_clock());
            if !self.write_loss_files([name]) {
                self.record_write_failure();
            }
        }
    }

    /// Call this once the VMs of the first view have tables, which then carry the loss. A later process must not repeat it.
    pub fn clear_directory_loss(&mut self) {
        if let Some(time) = self.losses.get_directory_loss_time() {
            self.losses.clear_directory_loss();
            let directory = self.runtime_directory.as_ref().unwrap_or(&self.saved_directory);
            let _ = fs::remove_file(directory.join(table_losses::format_file_name(None, time)));
        }
    }

    /// Makes a crash of this process count as the loss of its tables.
    fn record_write_failure(&mut self) {
        self.has_write_failed = true;
        self.runtime_directory.iter().for_each(|directory| drop(fs::remove_file(directory.join(TABLE_MARKER_NAME))));
    }

    /// Returns false after an error. Without a runtime directory, the files are with the saved tables.
    fn write_loss_files(&self, names: impl IntoIterator<Item = String>) -> bool {
        let directory = self.runtime_directory.as_ref().unwrap_or(&self.saved_directory);
        let result = names.into_iter().try_for_each(|name| {
            create_private_directory(directory)?;
            create_private_file(&directory.join(name)).map(drop)
        });
        let path = directory.display();
        result
            .inspect_err(|error| tracing::warn!(%error, %path, "cannot record the loss of a connection table"))
            .is_ok()
    }

    fn get_lock_path(&self) -> PathBuf {
        self.saved_directory.with_file_name(lock::FILE_NAME)
    }

    /// For [`Self::remove_outdated_tables`]. A truncated copy would differ, so it gets its name only once it is whole.
    fn copy_lock_file(&self) -> io::Result<()> {
        let path = self.saved_directory.join(lock::FILE_NAME);
        fs::copy(self.get_lock_path(), path.with_extension("new"))?;
        fs::rename(path.with_extension("new"), path)
    }

    /// Returns the files that earlier processes left, the older copy of a table first.
    pub fn list_table_files(&self) -> Vec<(Id, TableLabel, PathBuf)> {
        self.list_inherited_paths().filter_map(|path| read_label(&path).map(|(vm, label)| (vm, label, path))).collect()
    }

    fn list_inherited_paths(&self) -> impl Iterator<Item = PathBuf> {
        [&self.saved_directory]
            .into_iter()
            .chain(&self.earlier_directories)
            .chain(&self.runtime_directory)
            .flat_map(|path| list_paths(path))
    }

    /// Call this after [`AgentCore::write_table_marker`].
    pub fn replace_earlier_directories(&self, data_directory: &Path) {
        if let Some(parent) = self.runtime_directory.as_deref().and_then(Path::parent)
            && let Err(error) = fs::write(data_directory.join(RUNTIME_RECORD_NAME), parent.as_os_str().as_bytes())
        {
            tracing::warn!(%error, "cannot record --runtime-directory; a start with another one will not find the tables");
        }
        if let Err(error) = fs::write(data_directory.join(UNSAVED_RECORD_NAME), get_file_name(&self.saved_directory)) {
            tracing::warn!(%error, "cannot write {UNSAVED_RECORD_NAME}; the next process will not detect lost tables");
        }
        let is_saved_directory = |path: &PathBuf| get_file_name(path).starts_with(SAVED_DIRECTORY_PREFIX);
        let paths = list_paths(data_directory).filter(is_saved_directory).chain(self.earlier_directories.clone());
        paths.for_each(|path| drop(fs::remove_dir_all(path)));
        if self.runtime_directory.is_none() {
            self.write_loss_files(self.losses.list_file_names());
        }
    }

    pub fn get_label(&self, vm: &Id) -> Option<&TableLabel> {
        self.labels.get(vm)
    }

    fn get_labeled_path(&self, vm: &Id) -> Option<PathBuf> {
        Some(self.runtime_directory.as_ref()?.join(format_file_name(vm, self.labels.get(vm)?)))
    }

    fn get_temporary_path(&self, vm: &Id) -> Option<PathBuf> {
        Some(self.runtime_directory.as_ref()?.join(format!("{vm}@process-{}", std::process::id())))
    }

    /// The files are not synced, because they are of no use after a reboot.
    fn save_table(&self, vm: &Id, label: &TableLabel, table: &ConnectionTable) -> io::Result<()> {
        create_private_directory(&self.saved_directory)?;
        let path = self.saved_directory.join(format_file_name(vm, label));
        write_label(&path, label)?;
        table.write_file(create_private_file(&path)?)
    }
}

/// Tells `table` whether another host has yet to deliver entries.
pub(crate) fn apply_label(table: &ConnectionTable, label: &TableLabel) {
    // The completion of the table needs the fence time of the delivery that it ends.
    if label.get_delivery_deadline().is_some() {
        table.set_fence_time(label.get_fence_time());
    }
    table.set_delivery_deadline(label.get_delivery_deadline());
}

pub(crate) fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

pub(crate) fn get_file_name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

fn format_file_name(vm: &Id, TableLabel { history, epoch, .. }: &TableLabel) -> String {
    format!("{vm}@{history}-{epoch}.v{TABLE_FILE_VERSION}")
}

/// Returns `None` unless `path` is a table with a label's name. Release 0.2 wrote no label file.
fn read_label(path: &Path) -> Option<(Id, TableLabel)> {
    let (vm, rest) = get_file_name(path).strip_suffix(&format!(".v{TABLE_FILE_VERSION}"))?.rsplit_once('@')?;
    let (history, epoch) = rest.split_once('-')?;
    let (history, epoch) = (history.parse().ok()?, epoch.parse().ok()?);
    let label = fs::read(path.with_extension(LABEL_EXTENSION)).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    let label = label.filter(|label: &TableLabel| (label.history, label.epoch) == (history, epoch));
    Some((vm.parse().ok()?, label.unwrap_or_else(|| TableLabel::new(history, epoch))))
}

/// Overwrites the old label in one call, so that a crash leaves either. Decoding ignores the rest of a longer one.
fn write_label(table_path: &Path, label: &TableLabel) -> io::Result<()> {
    let bytes = postcard::to_stdvec(label).expect("a label has no unserializable field");
    create_private_file(&table_path.with_extension(LABEL_EXTENSION))?.write_all(&bytes)
}

pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn remove_label(table_path: PathBuf) {
    let _ = fs::remove_file(table_path.with_extension(LABEL_EXTENSION));
}

/// Returns a subdirectory for `data_directory` alone, whose lock then covers it too.
fn find_directory(
    runtime_directory: Option<&Path>,
    data_directory: &Path,
    prepare: fn(&Path) -> io::Result<()>,
) -> Result<PathBuf> {
    let (user_id, identity) = (rustix::process::geteuid().as_raw(), fs::metadata(data_directory)?);
    let default_directory = PathBuf::from(format!("/dev/shm/epochwall-{user_id}"));
    let parent = runtime_directory.unwrap_or(&default_directory);
    let directory = parent.join(format!("connections-{:x}-{:x}", identity.dev(), identity.ino()));
    prepare(&directory)?;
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
    /// Gives `vm` an empty table, in place of any that it has.
    pub(crate) fn create_table(&mut self, datapath: &Datapath, vm: &Id) -> Arc<ConnectionTable> {
        self.drop_table(vm);
        let table = datapath.create_connection_table();
        table.set_file_path(self.table_files.get_temporary_path(vm));
        self.rule_files.add_lost_rules(vm, &table);
        self.tables.insert(vm.clone(), table.clone());
        table
    }

    pub(crate) fn drop_table(&mut self, vm: &Id) {
        self.tables.remove(vm).into_iter().for_each(|table| table.set_file_path(None));
        self.table_files.get_labeled_path(vm).into_iter().for_each(remove_label);
        self.table_files.labels.remove(vm);
    }

    /// The table replaces any file that it was restored from.
    pub(crate) fn label_table(&mut self, vm: Id, label: TableLabel) {
        if let Some(tenant) = label.tenant.as_ref().filter(|_| self.tables.contains_key(&vm)) {
            self.traffic.restore_tenant(&vm, tenant);
            self.follow_tenant(&vm);
        }
        let (Some(table), files) = (self.tables.get(&vm), &mut self.table_files) else { return };
        if let Some(old) = files.labels.get(&vm).filter(|old| old.epoch != label.epoch) {
            table.abandon_delivery();
            if label.get_delivery_deadline().is_some() && !label.continues_epoch(old.epoch) {
                table.mark_entries_outdated();
            }
        }
        apply_label(table, &label);
        table.set_released(label.may_deliver_table());
        let old_path = files.get_labeled_path(&vm);
        files.labels.insert(vm.clone(), label);
        let Some(path) = files.get_labeled_path(&vm) else { return };
        if let Err(error) = write_label(&path, &files.labels[&vm]) {
            tracing::warn!(%vm, %error, "cannot label the connection table; a crash during a migration will lose it");
            files.record_write_failure();
        }
        if old_path.as_ref() != Some(&path) {
            table.set_file_path(Some(path));
            old_path.into_iter().for_each(remove_label);
        }
    }

    /// Writes the times of the losses, and then the marker, unless the runtime directory lacks anything.
    /// Call this once the tables of [`TableFiles::list_table_files`] have their labels, and so their own files.
    pub(crate) fn write_table_marker(&mut self) {
        let Self { table_files: files, tables, .. } = self;
        let Some(path) = files.runtime_directory.as_ref().map(|directory| directory.join(TABLE_MARKER_NAME)) else {
            return;
        };
        let are_tables_in_files = || !tables.values().any(|table| table.uses_private_memory());
        let is_complete =
            files.write_loss_files(files.losses.list_file_names()) && !files.has_write_failed && are_tables_in_files();
        if is_complete && let Err(error) = create_private_file(&path) {
            tracing::warn!(%error, "cannot write {TABLE_MARKER_NAME}; a crash will count as the loss of all tables");
        }
        // After a takeover, a worker can fall back to private memory between the first check and the write.
        if !is_complete || !are_tables_in_files() {
            files.record_write_failure();
        }
    }

    /// For an agent that stops, and whose ports are closed. A table that cannot be saved stays in the runtime directory,
    /// and the next process then checks the marker as after a crash.
    pub(crate) fn save_tables(&mut self) {
        let (files, mut are_all_saved) = (&mut self.table_files, true);
        for (vm, label) in &files.labels {
            let table = &self.tables[vm];
            match files.save_table(vm, label, table) {
                Ok(()) => {
                    table.set_file_path(None);
                    files.get_labeled_path(vm).into_iter().for_each(remove_label);
                }
                Err(error) => {
                    tracing::warn!(%vm, %error, "cannot save the connection table in --data-directory");
                    are_all_saved = false;
                }
            }
        }
        files.is_saved = true;
        let runtime_directory = files.runtime_directory.take();
        if files.write_loss_files(files.losses.list_file_names()) && are_all_saved {
            let _ = fs::remove_file(files.saved_directory.with_file_name(UNSAVED_RECORD_NAME));
            let paths = runtime_directory.iter().flat_map(|directory| list_paths(directory));
            let is_record = |name: &str| name == TABLE_MARKER_NAME || TableLosses::parse_file_name(name).is_some();
            paths.filter(|path| is_record(get_file_name(path))).for_each(|path| drop(fs::remove_file(path)));
        }
        if files.saved_directory.is_dir()
            && let Err(error) = files.copy_lock_file()
        {
            tracing::warn!(%error, "cannot copy the lock file; after a run of release 0.2, outdated tables will be restored");
        }
        // This fails unless the directory is empty.
        runtime_directory.into_iter().for_each(|directory| drop(fs::remove_dir(directory)));
    }

    /// Forgets the losses whose entries would have expired at `now`. [`Self::remove_unused_table_files`] removes their files.
    /// Returns their files in the data directory.
    pub(crate) fn remove_expired_losses(&mut self, datapath: &Datapath, now: Duration) -> Vec<PathBuf> {
        let cutoff_time = now.saturating_sub(datapath.get_longest_flow_lifetime());
        self.table_files.losses.remove_losses_before(cutoff_time);
        self.tables.values().for_each(|table| table.free_lost_rules());
        self.rule_files.remove_losses_before(cutoff_time)
    }

    pub(crate) fn remove_unused_table_files(&self) {
        let files = &self.table_files;
        let paths =
            self.tables.keys().filter_map(|vm| files.get_labeled_path(vm).or_else(|| files.get_temporary_path(vm)));
        let mut used_paths: BTreeSet<_> = paths.flat_map(|path| [path.with_extension(LABEL_EXTENSION), path]).collect();
        let names = files.losses.list_file_names().chain([TABLE_MARKER_NAME.to_owned()]);
        used_paths.extend(names.filter_map(|name| Some(files.runtime_directory.as_ref()?.join(name))));
        let paths = files.runtime_directory.iter().flat_map(|directory| list_paths(directory));
        paths.filter(|path| !used_paths.contains(path)).for_each(|path| drop(fs::remove_file(path)));
    }
}

impl AgentNode {
    pub(crate) async fn clean_table_files(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            let mut core = self.core.lock();
            let paths = core.remove_expired_losses(&self.datapath, read_clock());
            if !paths.is_empty() {
                tokio::task::spawn_blocking(|| paths.into_iter().for_each(|path| drop(fs::remove_file(path))));
            }
            core.remove_unused_table_files();
            core.tables.values().for_each(|table| table.free_delivery_state());
        }
    }
}
