//! Keeps each VM's recent rule versions in the data directory, for a process that finds the runtime directory lost. The
//! flows that those versions allowed may have been in the lost tables, and must not reopen with the other origin.
//!
//! A version is written when a gate gets it, so that its revocation waits for no disk. The files are not synchronized,
//! because they are of no use after a reboot.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_datapath::{ConnectionTable, RuleVersion};
use epochwall_policy::Id;
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::sync::Notify;

use crate::table_files::{create_private_directory, get_file_name, list_paths};
use crate::table_losses::{TableLosses, format_file_name};

/// Followed by the boot id, because the times in a file are valid for one boot. Another encoding needs another prefix.
const DIRECTORY_PREFIX: &str = "recent-rules-";
/// Follows the VM's id in the name of its current file. The file of a lost table has the name of that loss.
const CURRENT_SUFFIX: &str = "@current";
/// These bound a VM's file, and the time to index it. The oldest versions are dropped.
const MAX_VERSION_COUNT: usize = 32;
const MAX_TOTAL_BYTES: usize = 16 * 1024;
/// After each round of writes, the writer pauses for this multiple of its duration, so that continual changes share rounds.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Each encoded version and the time at which another replaced it, or [`Duration::MAX`]. The oldest is first.
type History = VecDeque<(Vec<u8>, Duration)>;

/// What the file of a VM lacks.
#[derive(Default)]
struct PendingChanges {
    /// Whether the table was dropped before `versions`.
    is_dropped: bool,
    /// Each version, or `None` for one that is too large, and the time at which the gate got it.
    versions: VecDeque<(Option<RuleVersion>, Duration)>,
}

struct Writer {
    directory: PathBuf,
    /// How long a version is kept after its replacement.
    retention: Duration,
    pending_changes: Mutex<BTreeMap<Id, PendingChanges>>,
    changes_added: Notify,
}

pub(crate) struct RuleFiles {
    writer: Arc<Writer>,
    /// By VM and by the time of the loss.
    lost_histories: BTreeMap<Id, BTreeMap<Duration, History>>,
}

impl RuleFiles {
    /// Changes no file, because a takeover can still fail.
    pub fn open(data_directory: &Path, boot_id: &str, retention: Duration) -> Self {
        let (directory, (pending_changes, changes_added)) =
            (data_directory.join(format!("{DIRECTORY_PREFIX}{boot_id}")), Default::default());
        let writer = Arc::new(Writer { directory, retention, pending_changes, changes_added });
        let mut files = Self { writer, lost_histories: BTreeMap::new() };
        for path in list_paths(&files.writer.directory) {
            if let Some((Some(vm), time)) = TableLosses::parse_file_name(get_file_name(&path)) {
                files.lost_histories.entry(vm).or_default().insert(time, read_history(&path));
            }
        }
        files
    }

    /// Call this once, before [`Self::write_changes`]. A VM that has a file and no table has lost it at `loss_time`, or else
    /// had an unused one.
    pub fn inherit_files(&mut self, loss_time: Option<Duration>, has_table: impl Fn(&Id) -> bool) {
        let directory = &self.writer.directory;
        let is_outdated = |path: &PathBuf| get_file_name(path).starts_with(DIRECTORY_PREFIX) && path != directory;
        let outdated_paths = directory.parent().into_iter().flat_map(list_paths).filter(is_outdated);
        outdated_paths.for_each(|path| drop(fs::remove_dir_all(path)));
        for path in Vec::from_iter(list_paths(directory)) {
            let vm = get_file_name(&path).strip_suffix(CURRENT_SUFFIX).and_then(|vm| vm.parse::<Id>().ok());
            let result = match (vm.filter(|vm| !has_table(vm)), loss_time) {
                (Some(vm), Some(time)) => {
                    self.lost_histories.entry(vm.clone()).or_default().insert(time, read_history(&path));
                    fs::rename(&path, directory.join(format_file_name(Some(&vm), time)))
                }
                (Some(_), None) => fs::remove_file(&path),
                (None, _) => Ok(()),
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot rename or remove {}", path.display());
            }
        }
    }

    /// Returns each VM whose lost table has left a file, and the time of that loss.
    pub fn list_losses(&self) -> impl Iterator<Item = (&Id, Duration)> {
        self.lost_histories.iter().flat_map(|(vm, histories)| histories.keys().map(move |time| (vm, *time)))
    }

    /// Gives `table` the versions under which the lost tables of `vm` had flows.
    pub fn add_lost_rules(&self, vm: &Id, table: &ConnectionTable) {
        for (loss_time, history) in self.lost_histories.get(vm).into_iter().flatten() {
            history.iter().for_each(|(bytes, end_time)| table.add_lost_rules(bytes, *end_time.min(loss_time)));
        }
    }

    /// Returns the files of those losses, which the caller removes.
    pub fn remove_losses_before(&mut self, cutoff_time: Duration) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        self.lost_histories.retain(|vm, histories| {
            let times = histories.extract_if(..cutoff_time, |_, _| true).map(|(time, _)| time);
            paths.extend(times.map(|time| self.writer.directory.join(format_file_name(Some(vm), time))));
            !histories.is_empty()
        });
        paths
    }

    /// Call this when the gate of `vm` gets `version`. It does not wait for the disk.
    pub fn add_version(&self, vm: &Id, version: Option<RuleVersion>, now: Duration) {
        let mut pending_changes = self.writer.pending_changes.lock();
        let versions = &mut pending_changes.entry(vm.clone()).or_default().versions;
        versions.drain(..versions.len().saturating_sub(MAX_VERSION_COUNT - 1));
        versions.push_back((version, now));
        self.writer.changes_added.notify_one();
    }

    /// Call this when the table of `vm` is dropped.
    pub fn remove_versions(&self, vm: &Id) {
        let changes = PendingChanges { is_dropped: true, versions: VecDeque::new() };
        self.writer.pending_changes.lock().insert(vm.clone(), changes);
        self.writer.changes_added.notify_one();
    }

    #[cfg(test)]
    pub fn flush_changes(&self) -> io::Result<()> {
        self.writer.write_pending_changes()
    }

    /// Returns the task that writes each change.
    pub fn write_changes(&self) -> impl Future<Output = ()> + use<> {
        let writer = self.writer.clone();
        async move {
            let mut has_failed = false;
            loop {
                writer.changes_added.notified().await;
                let (writer, start_time) = (writer.clone(), Instant::now());
                let Ok(result) = tokio::task::spawn_blocking(move || writer.write_pending_changes()).await else {
                    return;
                };
                if let (Err(error), false) = (&result, std::mem::replace(&mut has_failed, result.is_err())) {
                    tracing::warn!(%error, "cannot record a VM's rules; the loss of its table can reopen a revoked flow");
                }
                tokio::time::sleep((PAUSE_FACTOR * start_time.elapsed()).min(MAX_PAUSE)).await;
            }
        }
    }
}

impl Writer {
    fn write_pending_changes(&self) -> io::Result<()> {
        let pending_changes = std::mem::take(&mut *self.pending_changes.lock());
        pending_changes.into_iter().map(|(vm, changes)| self.update_file(&vm, changes)).fold(Ok(()), Result::and)
    }

    fn update_file(&self, vm: &Id, PendingChanges { is_dropped, versions }: PendingChanges) -> io::Result<()> {
        let path = self.directory.join(format!("{vm}{CURRENT_SUFFIX}"));
        if versions.is_empty() {
            return if path.exists() { fs::remove_file(path) } else { Ok(()) };
        }
        let old_bytes = fs::read(&path).ok();
        let old_history =
            old_bytes.as_deref().filter(|_| !is_dropped).and_then(|bytes| postcard::from_bytes(bytes).ok());
        let mut history = old_history.unwrap_or_default();
        for (version, time) in versions {
            append_version(&mut history, version.and_then(|version| version.encode_flow_rules()), time, self.retention);
        }
        let bytes = postcard::to_stdvec(&history).expect("a history has no unserializable field");
        if old_bytes.as_ref() == Some(&bytes) {
            return Ok(());
        }
        create_private_directory(&self.directory)?;
        let temporary_path = self.directory.join("@new");
        fs::write(&temporary_path, bytes)?;
        // Ext4 flushes a file that replaces another by a plain rename, which delays other processes' synchronizations.
        match renameat_with(CWD, &temporary_path, CWD, &path, RenameFlags::EXCHANGE) {
            Ok(()) => fs::remove_file(temporary_path),
            Err(_) => fs::rename(temporary_path, path),
        }
    }
}

/// A missing or damaged file holds no versions.
fn read_history(path: &Path) -> History {
    fs::read(path).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
}

fn append_version(history: &mut History, bytes: Option<Vec<u8>>, now: Duration, retention: Duration) {
    history.retain_mut(|(other, end_time)| {
        *end_time = now.min(*end_time);
        Some(&*other) != bytes.as_ref() && now - *end_time < retention
    });
    history.extend(bytes.map(|bytes| (bytes, Duration::MAX)));
    while history.len() > MAX_VERSION_COUNT
        || history.iter().map(|(bytes, _)| bytes.len()).sum::<usize>() > MAX_TOTAL_BYTES
    {
        history.pop_front();
    }
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Action, Direction, PortRange, Rule, RuleSet, Tier, protocol};

    use super::*;

    const RETENTION: Duration = Duration::from_secs(600);

    fn create_version(protocol: u8, port: u16) -> RuleVersion {
        let rule = Rule::new("rule".parse().unwrap(), 1, Direction::Ingress, Action::Allow);
        let rule = Rule { protocol: Some(protocol), destination_ports: PortRange::single(port), ..rule };
        RuleVersion { policies: vec![(Tier::Tenant, RuleSet::from_rules(vec![rule]).unwrap())], sets: Vec::new() }
    }

    /// Records each version at its time in seconds. Returns the end times that a process finds after a loss and a restart.
    fn list_end_seconds(versions: impl IntoIterator<Item = (Option<RuleVersion>, u64)>) -> Vec<u64> {
        let (directory, vm) = (tempfile::tempdir().unwrap(), "vm".parse().unwrap());
        let open_files = || RuleFiles::open(directory.path(), "boot", RETENTION);
        for (version, seconds) in versions {
            let files = open_files();
            files.add_version(&vm, version, Duration::from_secs(seconds));
            files.flush_changes().unwrap();
        }
        let loss_time = Duration::from_secs(1000);
        open_files().inherit_files(Some(loss_time), |_| false);
        open_files().lost_histories[&vm][&loss_time].iter().map(|(_, time)| time.as_secs()).collect()
    }

    #[test]
    fn history_has_the_latest_unexpired_versions_that_differ_outside_tcp() {
        let create_udp = |port| Some(create_version(protocol::UDP, port));
        let versions = [(create_udp(1), 0), (create_udp(2), 10), (create_udp(3), 20), (create_udp(4), 615)];
        assert_eq!(list_end_seconds(versions), [20, 615, u64::MAX]);
        let tcp_versions = (1..100).map(|port| (Some(create_version(protocol::TCP, port)), port.into()));
        assert_eq!(list_end_seconds([(create_udp(1), 0)].into_iter().chain(tcp_versions)), [1, u64::MAX]);
        let end_seconds = list_end_seconds((1..100).map(|port| (create_udp(port), port.into())));
        assert_eq!(end_seconds, Vec::from_iter((69..100).chain([u64::MAX])));
    }

    #[test]
    fn only_a_table_that_is_missing_after_a_loss_in_this_boot_leaves_a_file_until_it_expires() {
        let (directory, loss_time) = (tempfile::tempdir().unwrap(), Duration::from_secs(1));
        let [lost, kept, dropped] = ["lost", "kept", "dropped"].map(|vm| vm.parse::<Id>().unwrap());
        let mut files = RuleFiles::open(directory.path(), "boot", RETENTION);
        [&lost, &kept, &dropped].into_iter().for_each(|vm| files.add_version(vm, None, Duration::ZERO));
        files.flush_changes().unwrap();
        files.remove_versions(&dropped);
        files.flush_changes().unwrap();
        files.inherit_files(Some(loss_time), |vm| *vm == kept);
        assert_eq!(Vec::from_iter(files.list_losses()), [(&lost, loss_time)]);
        assert_eq!(files.remove_losses_before(loss_time), [] as [PathBuf; 0]);
        assert!(matches!(&files.remove_losses_before(2 * loss_time)[..], [path] if path.exists()));
        RuleFiles::open(directory.path(), "other", RETENTION).inherit_files(Some(loss_time), |_| false);
        assert_eq!(list_paths(directory.path()).count(), 0);
    }
}
