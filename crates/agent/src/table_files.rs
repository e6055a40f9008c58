//! Keeps each connection table in a file, so that the next process finds it after a crash or a stop.
//!
//! While an agent runs, its tables are mapped from the runtime directory. A stop copies them to the data directory, which
//! also outlives a container. A file is removed only once another has its connections, or the state machine drops it.
//! A table without a label has a name that no process restores: it is empty, or its import or takeover can still fail.
//! Every labeled table has a file, so a VM whose file is missing has lost its connections.
//! A marker beside the files says that none is missing, which matters for a guest that the store does not know.

#![allow(clippy::disallowed_methods, reason = "while a gate is open, the event thread uses only the tmpfs")]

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
use epochwall_agent_core::{LossCause, TableLabel};
use epochwall_clock::read_lease_clock;
use epochwall_datapath::{ConnectionTable, CopyHolder, Datapath, LateGap, TABLE_FILE_VERSION};
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Revision, Time};

use crate::gap_log::GapLog;
use crate::{AgentCore, AgentNode};

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// How often the files of failed successors are removed.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);
/// Followed by the boot id, because the times in a table are valid for one boot.
const SAVED_DIRECTORY_PREFIX: &str = "tables-";
/// The file in the data directory that names the runtime directory of the last process.
const RUNTIME_RECORD_NAME: &str = "runtime-directory";
/// Says that each guest of this boot has a table among the files. See [`epochwall_agent_core::Agent::has_every_table`].
/// It is empty, or has [`epochwall_agent_core::Agent::get_previous_boot_revision`] as a line of text.
const COMPLETE_MARKER_NAME: &str = "complete";
/// Release 0.3 kept this file in its runtime directory while every table there was whole.
const RELEASED_MARKER_NAME: &str = "in-use";
/// Of the directories in which release 0.3 recorded rule versions.
const RELEASED_RULES_PREFIX: &str = "recent-rules-";
/// Change it with the encoding of [`TableLabel`].
const LABEL_EXTENSION: &str = "label4";
/// Of the labels of release 0.3, which have no length and no extension fields.
const RELEASED_LABEL_EXTENSION: &str = "label3";

pub(crate) struct TableFiles {
    /// Absent if it is unusable, and after a stop.
    runtime_directory: Option<PathBuf>,
    /// The subdirectories of other runtime directories, which an earlier process with other arguments may have used.
    earlier_directories: Vec<PathBuf>,
    saved_directory: PathBuf,
    labels: BTreeMap<Id, TableLabel>,
    /// The runtime directory has refused the file of a labeled table.
    has_missing_file: bool,
    gap_log: GapLog,
}

/// A table that an earlier process left.
pub(crate) struct TableFile {
    pub path: PathBuf,
    /// False if it may lack entries, or its label is missing.
    pub is_complete: bool,
}

impl TableFiles {
    /// The agent works without the runtime directory, so an error is only logged.
    pub fn open(runtime_directory: Option<&Path>, data_directory: &Path, boot_id: &str) -> Self {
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
        Self {
            runtime_directory,
            earlier_directories,
            saved_directory,
            labels: BTreeMap::new(),
            has_missing_file: false,
            gap_log: GapLog::default(),
        }
    }

    /// Returns the runtime directory of this process, and the others that an earlier one may have used.
    pub fn get_runtime_directories(&self) -> (Option<&Path>, &[PathBuf]) {
        (self.runtime_directory.as_deref(), &self.earlier_directories)
    }

    /// Returns the files that earlier processes left, the older copy of a table first.
    pub fn list_table_files(&self) -> Vec<(Id, TableLabel, TableFile)> {
        let describe_file = |path: PathBuf| {
            let (vm, name_label, version) = parse_file_name(get_file_name(&path))?;
            let label = if version == TABLE_FILE_VERSION { read_label(&path) } else { read_released_label(&path) };
            let label = label.filter(|label| (label.history, label.epoch) == (name_label.history, name_label.epoch));
            let is_complete = match version {
                TABLE_FILE_VERSION => label.is_some(),
                // Release 0.2 wrote neither a label nor a marker.
                _ => {
                    label.is_none()
                        || path.starts_with(&self.saved_directory)
                        || path.with_file_name(RELEASED_MARKER_NAME).exists()
                }
            };
            Some((vm, label.unwrap_or(name_label), TableFile { path, is_complete }))
        };
        self.list_inherited_paths().filter_map(describe_file).collect()
    }

    /// Whether [`Self::list_table_files`] has the table of each guest that has run since the boot.
    pub fn has_complete_marker(&self) -> bool {
        self.list_inherited_paths().any(|path| path.ends_with(COMPLETE_MARKER_NAME))
    }

    /// Returns the revision that every marker has.
    pub fn read_previous_boot_revision(&self) -> Option<Revision> {
        let read_marker = |path| fs::read_to_string(path).ok()?.strip_suffix('\n')?.parse().ok().map(Revision);
        self.list_inherited_paths().filter(|path| path.ends_with(COMPLETE_MARKER_NAME)).map(read_marker).min()?
    }

    fn remove_complete_marker(&self) {
        self.runtime_directory.iter().for_each(|directory| drop(fs::remove_file(directory.join(COMPLETE_MARKER_NAME))));
    }

    fn list_inherited_paths(&self) -> impl Iterator<Item = PathBuf> {
        [&self.saved_directory]
            .into_iter()
            .chain(&self.earlier_directories)
            .chain(&self.runtime_directory)
            .flat_map(|path| list_paths(path))
    }

    /// Call this after the tables of [`Self::list_table_files`] have their labels, and so their own files. It blocks.
    pub fn replace_earlier_directories(&self, data_directory: &Path) {
        self.replace_runtime_directories(data_directory)();
        remove_directories(data_directory, SAVED_DIRECTORY_PREFIX);
    }

    /// Removes the earlier runtime directories. Returns the job that updates `data_directory`, and so can block.
    pub fn replace_runtime_directories(&self, data_directory: &Path) -> impl FnOnce() + use<> {
        self.earlier_directories.iter().for_each(|path| drop(fs::remove_dir_all(path)));
        let parent = self.runtime_directory.as_deref().and_then(Path::parent);
        let (record, data_directory) =
            (parent.map(|path| path.as_os_str().as_bytes().to_vec()), data_directory.to_owned());
        move || {
            let path = data_directory.join(RUNTIME_RECORD_NAME);
            if let Some(record) = record.filter(|record| fs::read(&path).ok().as_ref() != Some(record))
                && let Err(error) = fs::write(path, record)
            {
                tracing::warn!(%error, "cannot record --runtime-directory; a start with another one will not find the tables");
            }
            remove_directories(&data_directory, RELEASED_RULES_PREFIX);
        }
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
        // An empty file would pass for a table without connections.
        table.write_file(create_private_file(&path)?).inspect_err(|_| drop(fs::remove_file(&path)))
    }
}

fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn remove_directories(parent: &Path, prefix: &str) {
    let paths = list_paths(parent).filter(|path| get_file_name(path).starts_with(prefix));
    paths.for_each(|path| drop(fs::remove_dir_all(path)));
}

fn get_file_name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

fn format_file_name(vm: &Id, TableLabel { history, epoch, .. }: &TableLabel) -> String {
    format!("{vm}@{history}-{epoch}.v{TABLE_FILE_VERSION}")
}

/// Returns the VM, what the name has of the label, and the file's version.
fn parse_file_name(name: &str) -> Option<(Id, TableLabel, u32)> {
    let (stem, version) = name.rsplit_once(".v")?;
    let version = version.parse().ok().filter(|version| (1..=TABLE_FILE_VERSION).contains(version))?;
    let (vm, rest) = stem.rsplit_once('@')?;
    let (history, epoch) = rest.split_once('-')?;
    Some((vm.parse().ok()?, TableLabel::new(history.parse().ok()?, Epoch(epoch.parse().ok()?)), version))
}

fn read_label(table_path: &Path) -> Option<TableLabel> {
    let bytes = fs::read(table_path.with_extension(LABEL_EXTENSION)).ok()?;
    epochwall_encoding::decode(postcard::from_bytes(&bytes).ok()?).ok()
}

fn read_released_label(table_path: &Path) -> Option<TableLabel> {
    let bytes = fs::read(table_path.with_extension(RELEASED_LABEL_EXTENSION)).ok()?;
    epochwall_encoding::decode_prefix(&bytes).ok().map(|(label, _)| label)
}

/// Overwrites the old label in one call, so that a crash leaves either. The length prefix excludes the rest of a longer one.
fn write_label(table_path: &Path, label: &TableLabel) -> io::Result<()> {
    let bytes = postcard::to_stdvec(&epochwall_encoding::encode(label)).expect("bytes can be serialized");
    create_private_file(&table_path.with_extension(LABEL_EXTENSION))?.write_all(&bytes)
}

fn write_marker(directory: &Path, previous_boot_revision: Option<Revision>) -> io::Result<()> {
    let mut file = create_private_file(&directory.join(COMPLETE_MARKER_NAME))?;
    file.set_len(0)?;
    previous_boot_revision.map_or(Ok(()), |revision| file.write_all(format!("{}\n", revision.0).as_bytes()))
}

fn create_private_directory(path: &Path) -> io::Result<()> {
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
        self.tables.insert(vm.clone(), table.clone());
        table
    }

    pub(crate) fn drop_table(&mut self, vm: &Id) {
        self.tables.remove(vm).into_iter().for_each(|table| table.set_file_path(None));
        self.table_files.get_labeled_path(vm).into_iter().for_each(remove_label);
        self.table_files.labels.remove(vm);
        self.table_files.gap_log.remove_table(vm);
    }

    pub(crate) fn record_loss(&mut self, vm: &Id, time: Time, cause: LossCause) {
        match cause {
            LossCause::UnknownGuest(history) => self.tables[vm].record_unlikely_loss(time, history),
            _ => self.tables[vm].record_loss_at(time),
        }
        self.table_files.gap_log.log_loss(vm, &self.tables[vm], cause);
    }

    /// Tells the table of `vm` its epoch, and whether another host has yet to deliver entries. It uses the newest label, so
    /// that it can precede the label's action.
    pub(crate) fn apply_table_label(&self, vm: &Id) {
        let Some((table, label)) = self.tables.get(vm).zip(self.agent.get_table_label(vm)) else { return };
        let create_gap = |deadline| LateGap { fence_time: label.get_fence_time(), deadline };
        table.set_epoch(label.epoch.0, label.get_delivery_deadline().map(create_gap));
        table.set_undecided_epoch(label.get_undecided_epoch().map(u64::from));
        table.set_released(label.may_deliver_table());
        table.set_copy_holder(CopyHolder::Source, label.may_return_to_source());
    }

    /// The table replaces any file that it was restored from.
    pub(crate) fn label_table(&mut self, vm: Id, label: TableLabel) {
        if let Some(tenant) = label.tenant.as_ref().filter(|_| self.tables.contains_key(&vm)) {
            self.traffic.restore_tenant(&vm, tenant);
            self.follow_tenant(&vm);
        }
        self.apply_table_label(&vm);
        let (Some(table), files) = (self.tables.get(&vm), &mut self.table_files) else { return };
        files.gap_log.follow_label(&vm, &label, read_lease_clock());
        let old_path = files.get_labeled_path(&vm);
        files.labels.insert(vm.clone(), label);
        let Some(path) = files.get_labeled_path(&vm) else { return };
        if let Err(error) = write_label(&path, &files.labels[&vm]) {
            tracing::warn!(%vm, %error, "cannot label the connection table; a crash will count as its loss");
            remove_label(path.clone());
        }
        if old_path.as_ref() != Some(&path) {
            table.set_file_path(Some(path.clone()));
            old_path.into_iter().for_each(remove_label);
            if !path.exists() {
                files.has_missing_file = true;
                files.remove_complete_marker();
            }
        }
    }

    /// Without the marker, the next process only assumes a loss. So an error is ignored.
    pub(crate) fn write_complete_marker(&self) {
        let files = &self.table_files;
        if let Some(directory) = &files.runtime_directory
            && self.agent.has_every_table()
            && !files.has_missing_file
        {
            let _ = write_marker(directory, self.agent.get_previous_boot_revision());
        }
    }

    /// For an agent that stops, and whose ports are closed. A table that cannot be saved stays in the runtime directory.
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
        if are_all_saved && self.agent.has_every_table() {
            let (directory, revision) = (&files.saved_directory, self.agent.get_previous_boot_revision());
            if create_private_directory(directory).and_then(|()| write_marker(directory, revision)).is_ok() {
                files.remove_complete_marker();
            }
        }
        // This fails unless the directory is empty.
        files.runtime_directory.take().into_iter().for_each(|directory| drop(fs::remove_dir(directory)));
    }

    pub(crate) fn remove_unused_table_files(&self) {
        let files = &self.table_files;
        let paths =
            self.tables.keys().filter_map(|vm| files.get_labeled_path(vm).or_else(|| files.get_temporary_path(vm)));
        let used_paths: BTreeSet<_> = paths.flat_map(|path| [path.with_extension(LABEL_EXTENSION), path]).collect();
        let kept_names = [crate::position_record::RECORD_FILE_NAME, COMPLETE_MARKER_NAME];
        let paths = files.runtime_directory.iter().flat_map(|directory| list_paths(directory));
        paths
            .filter(|path| !used_paths.contains(path) && !kept_names.contains(&get_file_name(path)))
            .for_each(|path| drop(fs::remove_file(path)));
    }
}

impl AgentNode {
    pub(crate) async fn clean_table_files(self: Arc<Self>) {
        loop {
            epochwall_transport::sleep_on_descriptor(CLEANUP_INTERVAL).await;
            let core = &mut *self.core.lock();
            core.remove_unused_table_files();
            let TableFiles { labels, gap_log, .. } = &mut core.table_files;
            for (vm, table) in &core.tables {
                table.expire_late_gap();
                labels.get(vm).into_iter().for_each(|label| gap_log.follow_label(vm, label, read_lease_clock()));
                gap_log.follow_table(vm, table);
            }
        }
    }
}
