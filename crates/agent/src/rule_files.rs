//! Keeps each VM's recent rule versions in the data directory, for a process that finds the runtime directory lost. The
//! flows that those versions allowed may have been in the lost tables, and must not reopen with the other origin.
//!
//! A version is written when a gate gets it, so that its revocation waits for no disk. The files are not synchronized,
//! because they are of no use after a reboot.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_agent_core::TableLabel;
use epochwall_datapath::{ConnectionTable, LostVersion, RuleVersion, read_clock};
use epochwall_policy::Id;
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::sync::Notify;

use crate::table_files::{get_file_name, list_paths};
use crate::table_losses::{TableLosses, format_file_name};

/// Followed by the boot id, because the times in a file are valid for one boot. Another encoding needs another prefix.
const DIRECTORY_PREFIX: &str = "recent-rules-";
/// Follows the VM's id in the name of its current file. The file of a lost table has the name of that loss.
const CURRENT_SUFFIX: &str = "@current";
/// Followed by the process id, because two processes write during a takeover.
const TEMPORARY_PREFIX: &str = "@new";
/// These bound a VM's file, and the time to index it. The oldest versions are dropped.
const MAX_VERSION_COUNT: usize = 32;
const MAX_TOTAL_BYTES: usize = 16 * 1024;
/// After each round of writes, the writer pauses for this multiple of its duration, so that continual changes share rounds.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Each VM has its own write budget, so that continual changes of its rules delay only its own file. A write takes
/// [`PAGE_REFILL_TIME`] of the budget for each page.
const WRITE_BUDGET: Duration = Duration::from_secs(30);
const PAGE_REFILL_TIME: Duration = Duration::from_secs(2);
const PAGE_BYTES: usize = 4096;

/// Each encoded version and the time at which another replaced it, or [`Duration::MAX`]. The oldest is first.
type History = VecDeque<(Vec<u8>, Duration)>;

/// The content of a file.
#[derive(Default)]
struct Record {
    history: History,
    /// Identifies the VM among those that have had its id.
    label: TableLabel,
}

/// What the file of a VM lacks.
#[derive(Default)]
struct PendingChanges {
    /// Whether the table was dropped before `versions`.
    is_dropped: bool,
    label: Option<TableLabel>,
    /// Each version, or `None` for one that is too large, and the time at which the gate got it.
    versions: VecDeque<(Option<RuleVersion>, Duration)>,
}

impl PendingChanges {
    fn append_changes(&mut self, newer: Self) {
        if newer.is_dropped {
            *self = newer;
        } else {
            self.label = newer.label.or(self.label.take());
            self.versions.extend(newer.versions);
            self.versions.drain(..self.versions.len().saturating_sub(MAX_VERSION_COUNT));
        }
    }
}

#[derive(Default)]
struct WriterState {
    pending_changes: BTreeMap<Id, PendingChanges>,
    /// Each VM that may have a current file, and the time at which its write budget is full again.
    refill_times: BTreeMap<Id, Duration>,
}

struct Writer {
    directory: PathBuf,
    /// How long a version is kept after its replacement.
    retention: Duration,
    state: Mutex<WriterState>,
    changes_added: Notify,
}

pub(crate) struct RuleFiles {
    writer: Arc<Writer>,
    /// By VM and by the time of the loss.
    lost_histories: BTreeMap<Id, BTreeMap<Duration, Record>>,
    /// By their encoding, so that VMs with equal rules share one index.
    lost_versions: BTreeMap<Vec<u8>, Option<LostVersion>>,
}

impl RuleFiles {
    /// Changes no file, because a takeover can still fail.
    pub fn open(data_directory: &Path, boot_id: &str, retention: Duration) -> Self {
        let (directory, (state, changes_added)) =
            (data_directory.join(format!("{DIRECTORY_PREFIX}{boot_id}")), Default::default());
        let writer = Arc::new(Writer { directory, retention, state, changes_added });
        let mut files = Self { writer, lost_histories: BTreeMap::new(), lost_versions: BTreeMap::new() };
        for path in list_paths(&files.writer.directory) {
            if let Some((Some(vm), time)) = TableLosses::parse_file_name(get_file_name(&path)) {
                files.lost_histories.entry(vm).or_default().insert(time, read_record(&path));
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
            if let Some(vm) = vm.clone().filter(&has_table) {
                self.writer.state.lock().refill_times.entry(vm).or_default();
            }
            let result = match (vm.filter(|vm| !has_table(vm)), loss_time) {
                (Some(vm), Some(time)) => {
                    self.lost_histories.entry(vm.clone()).or_default().insert(time, read_record(&path));
                    fs::rename(&path, directory.join(format_file_name(Some(&vm), time)))
                }
                (Some(_), None) => fs::remove_file(&path),
                (None, _) if get_file_name(&path).starts_with(TEMPORARY_PREFIX) => fs::remove_file(&path),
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
    pub fn add_lost_rules(&mut self, vm: &Id, table: &ConnectionTable) {
        for (loss_time, record) in self.lost_histories.get(vm).into_iter().flatten() {
            for (bytes, end_time) in &record.history {
                let entry = self.lost_versions.entry(bytes.clone());
                if let Some(version) = entry.or_insert_with(|| table.decode_lost_version(bytes)) {
                    table.add_lost_rules(version.clone(), *end_time.min(loss_time));
                }
            }
        }
    }

    /// Forgets the lost tables of `vm` whose label matches `predicate`. Returns their files, which the caller removes.
    pub fn remove_matching_records(&mut self, vm: &Id, predicate: impl Fn(&TableLabel) -> bool) -> Vec<PathBuf> {
        let Some(records) = self.lost_histories.get_mut(vm) else { return Vec::new() };
        let removed_records = records.extract_if(.., |_, record| predicate(&record.label));
        removed_records.map(|(time, _)| self.writer.directory.join(format_file_name(Some(vm), time))).collect()
    }

    /// Returns the files of those losses, which the caller removes.
    pub fn remove_losses_before(&mut self, cutoff_time: Duration) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        self.lost_histories.retain(|vm, histories| {
            let times = histories.extract_if(..cutoff_time, |_, _| true).map(|(time, _)| time);
            paths.extend(times.map(|time| self.writer.directory.join(format_file_name(Some(vm), time))));
            !histories.is_empty()
        });
        self.lost_versions.clear();
        paths
    }

    /// Call this when the gate of `vm` gets `version`. Without a `label`, the file keeps its own. It does not wait for the disk.
    pub fn add_version(&self, vm: &Id, label: Option<TableLabel>, version: Option<RuleVersion>, now: Duration) {
        let changes = PendingChanges { is_dropped: false, label, versions: [(version, now)].into() };
        self.writer.state.lock().pending_changes.entry(vm.clone()).or_default().append_changes(changes);
        self.writer.changes_added.notify_one();
    }

    /// Call this when the table of `vm` is dropped.
    pub fn remove_versions(&self, vm: &Id) {
        let mut state = self.writer.state.lock();
        state.pending_changes.remove(vm);
        if let Some(refill_time) = state.refill_times.get_mut(vm) {
            *refill_time = Duration::ZERO;
            state.pending_changes.insert(vm.clone(), PendingChanges { is_dropped: true, ..Default::default() });
            self.writer.changes_added.notify_one();
        }
    }

    #[cfg(test)]
    pub fn flush_changes(&self) -> io::Result<()> {
        self.writer.write_pending_changes(read_clock())
    }

    #[cfg(test)]
    pub fn count_pending_vms(&self) -> usize {
        self.writer.state.lock().pending_changes.len()
    }

    /// Returns the task that writes each change.
    pub fn write_changes(&self) -> impl Future<Output = ()> + use<> {
        let writer = self.writer.clone();
        async move {
            let mut has_failed = false;
            loop {
                let notification = writer.changes_added.notified();
                if writer.state.lock().pending_changes.is_empty() {
                    notification.await;
                } else {
                    let _ = tokio::time::timeout(MAX_PAUSE, notification).await;
                }
                let (round_writer, start_time) = (writer.clone(), Instant::now());
                let Ok(result) =
                    tokio::task::spawn_blocking(move || round_writer.write_pending_changes(read_clock())).await
                else {
                    return;
                };
                if let (Err(error), false) = (&result, has_failed) {
                    tracing::warn!(%error, "cannot record a VM's rules; the loss of its table can reopen a revoked flow");
                }
                has_failed = result.is_err() || has_failed && !writer.state.lock().pending_changes.is_empty();
                tokio::time::sleep((PAUSE_FACTOR * start_time.elapsed()).min(MAX_PAUSE)).await;
            }
        }
    }
}

impl Writer {
    /// The changes of a VM stay pending if it has used its write budget, or if their write fails.
    fn write_pending_changes(&self, now: Duration) -> io::Result<()> {
        let vms = Vec::from_iter(self.state.lock().pending_changes.keys().cloned());
        vms.into_iter().map(|vm| self.write_vm_changes(vm, now)).fold(Ok(()), Result::and)
    }

    fn write_vm_changes(&self, vm: Id, now: Duration) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.refill_times.get(&vm).is_some_and(|time| *time > now + WRITE_BUDGET) {
            return Ok(());
        }
        let Some(mut changes) = state.pending_changes.remove(&vm) else { return Ok(()) };
        state.refill_times.entry(vm.clone()).or_default();
        drop(state);
        let result = self.update_file(&vm, &changes);
        let mut state = self.state.lock();
        let page_count = result.as_ref().map_or(1, |byte_count| byte_count.div_ceil(PAGE_BYTES));
        let refill_time = state.refill_times.entry(vm.clone()).or_default();
        *refill_time = now.max(*refill_time) + PAGE_REFILL_TIME * u32::try_from(page_count).unwrap_or(u32::MAX);
        if result.is_err() {
            changes.append_changes(state.pending_changes.remove(&vm).unwrap_or_default());
            state.pending_changes.insert(vm, changes);
        } else if changes.versions.is_empty() {
            state.refill_times.remove(&vm);
        }
        result.map(drop)
    }

    /// Returns the number of bytes written.
    fn update_file(
        &self,
        vm: &Id,
        PendingChanges { is_dropped, label, versions }: &PendingChanges,
    ) -> io::Result<usize> {
        let path = self.directory.join(format!("{vm}{CURRENT_SUFFIX}"));
        if versions.is_empty() {
            return if path.exists() { fs::remove_file(path).map(|()| 0) } else { Ok(0) };
        }
        let old_bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let mut record = if *is_dropped { Record::default() } else { decode_record(&old_bytes) };
        for (version, time) in versions {
            let bytes = version.clone().and_then(RuleVersion::encode_flow_rules);
            append_version(&mut record.history, bytes, *time, self.retention);
        }
        let bytes = postcard::to_stdvec(&(&record.history, label.as_ref().unwrap_or(&record.label)))
            .expect("a record has no unserializable field");
        if old_bytes == bytes {
            return Ok(0);
        }
        // Not recursive, so that a removed data directory stays removed.
        match DirBuilder::new().mode(0o700).create(&self.directory) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result?,
        }
        let temporary_path = self.directory.join(format!("{TEMPORARY_PREFIX}-{}", std::process::id()));
        fs::write(&temporary_path, &bytes)?;
        // Ext4 flushes a file that replaces another by a plain rename, which delays other processes' synchronizations.
        match renameat_with(CWD, &temporary_path, CWD, &path, RenameFlags::EXCHANGE) {
            Ok(()) => drop(fs::remove_file(temporary_path)),
            Err(_) => fs::rename(temporary_path, path)?,
        }
        Ok(bytes.len())
    }
}

/// A missing or damaged file holds no versions.
fn read_record(path: &Path) -> Record {
    decode_record(&fs::read(path).unwrap_or_default())
}

fn decode_record(bytes: &[u8]) -> Record {
    let (history, label_bytes) = postcard::take_from_bytes(bytes).unwrap_or_default();
    Record { history, label: postcard::from_bytes(label_bytes).unwrap_or_default() }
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
        let rules = RuleVersion::select_flow_rules(&RuleSet::from_rules(vec![rule]).unwrap()).unwrap();
        RuleVersion { policies: vec![(Tier::Tenant, rules)], sets: Vec::new() }
    }

    /// Records each version at its time in seconds. Returns the end times that a process finds after a loss and a restart.
    fn list_end_seconds(versions: impl IntoIterator<Item = (Option<RuleVersion>, u64)>) -> Vec<u64> {
        let (directory, vm) = (tempfile::tempdir().unwrap(), "vm".parse().unwrap());
        let open_files = || RuleFiles::open(directory.path(), "boot", RETENTION);
        for (version, seconds) in versions {
            let files = open_files();
            files.add_version(&vm, None, version, Duration::from_secs(seconds));
            files.flush_changes().unwrap();
        }
        let loss_time = Duration::from_secs(1000);
        open_files().inherit_files(Some(loss_time), |_| false);
        open_files().lost_histories[&vm][&loss_time].history.iter().map(|(_, time)| time.as_secs()).collect()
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
        [&lost, &kept, &dropped].into_iter().for_each(|vm| files.add_version(vm, None, None, Duration::ZERO));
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

    fn add_udp_version(files: &RuleFiles, vm: &str, port: u16) {
        let version = Some(create_version(protocol::UDP, port));
        files.add_version(&vm.parse().unwrap(), None, version, Duration::from_secs(port.into()));
    }

    fn read_end_seconds(files: &RuleFiles, vm: &str) -> Vec<u64> {
        let record = read_record(&files.writer.directory.join(format!("{vm}{CURRENT_SUFFIX}")));
        record.history.iter().map(|(_, time)| time.as_secs()).collect()
    }

    #[test]
    fn failed_write_is_retried_before_newer_versions_and_creates_no_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join("data");
        let files = RuleFiles::open(&data_directory, "boot", RETENTION);
        add_udp_version(&files, "vm", 1);
        files.flush_changes().unwrap_err();
        fs::create_dir(data_directory).unwrap();
        add_udp_version(&files, "vm", 2);
        files.flush_changes().unwrap();
        assert_eq!(read_end_seconds(&files, "vm"), [2, u64::MAX]);
    }

    #[test]
    fn continual_changes_delay_only_the_file_of_their_own_vm() {
        let directory = tempfile::tempdir().unwrap();
        let files = RuleFiles::open(directory.path(), "boot", RETENTION);
        for port in 1..=20 {
            add_udp_version(&files, "vm", port);
            files.writer.write_pending_changes(Duration::ZERO).unwrap();
        }
        add_udp_version(&files, "other", 1);
        files.writer.write_pending_changes(Duration::ZERO).unwrap();
        assert_eq!(["vm", "other"].map(|vm| read_end_seconds(&files, vm).len()), [16, 1]);
        files.writer.write_pending_changes(PAGE_REFILL_TIME).unwrap();
        assert_eq!(read_end_seconds(&files, "vm").len(), 20);
    }

    #[test]
    fn stalled_writer_keeps_no_entry_for_a_dropped_vm_without_a_file() {
        let (directory, vm) = (tempfile::tempdir().unwrap(), "vm".parse().unwrap());
        let files = RuleFiles::open(directory.path(), "boot", RETENTION);
        add_udp_version(&files, "vm", 1);
        files.remove_versions(&vm);
        assert_eq!(files.count_pending_vms(), 0);
        add_udp_version(&files, "vm", 1);
        files.flush_changes().unwrap();
        let mut successor = RuleFiles::open(directory.path(), "boot", RETENTION);
        successor.inherit_files(None, |_| true);
        successor.remove_versions(&vm);
        successor.flush_changes().unwrap();
        assert_eq!(list_paths(&files.writer.directory).count(), 0);
    }
}
