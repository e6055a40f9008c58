//! The file in which the hook and the service keep what they have done for one domain.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochwall_policy::{Id, MacAddress};
use serde::{Deserialize, Serialize};

use crate::domain::Domain;
use crate::tracker::Tracker;

pub const RECORD_SUFFIX: &str = ".json";
/// A holder can wait this long for one of the agent's port requests.
const LOCK_TIMEOUT: Duration = Duration::from_secs(70);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DomainRecord {
    /// The domain has begun to start, and has not stopped since.
    pub is_active: bool,
    /// Each is recorded before it is plugged, and until it is unplugged.
    pub ports: Vec<PortRecord>,
    /// Omits idle ones.
    pub trackers: BTreeMap<Id, Tracker>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PortRecord {
    pub vm: Id,
    pub nic: Option<Id>,
    pub mac: MacAddress,
    /// `None` until libvirt has chosen a name.
    pub tap: Option<String>,
    /// The interface index that the TAP had when it was plugged.
    pub tap_index: Option<u32>,
}

impl DomainRecord {
    pub fn update_tracker<T>(&mut self, vm: &Id, update: impl FnOnce(&mut Tracker) -> T) -> T {
        let result = update(self.trackers.entry(vm.clone()).or_default());
        self.trackers.retain(|_, tracker| *tracker != Tracker::Idle);
        result
    }

    /// One domain has several VMs if the platform makes one of each port. Without a port, its VM is the one that it names, and
    /// that need not exist.
    pub fn list_vms(&self, domain: Option<&Domain>) -> BTreeSet<Id> {
        let named_vms = domain.filter(|_| self.ports.is_empty()).into_iter().flat_map(Domain::list_vm_ids);
        self.ports.iter().map(|port| port.vm.clone()).chain(named_vms).collect()
    }

    /// A domain without a file has the default record.
    pub fn read_file(directory: &Path, domain_name: &str) -> Result<Self> {
        let path = directory.join(format!("{domain_name}{RECORD_SUFFIX}"));
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        }
        .with_context(|| format!("cannot read {}", path.display()))
    }
}

pub fn list_recorded_domains(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
        names.extend(entry?.file_name().to_str().and_then(|name| name.strip_suffix(RECORD_SUFFIX)).map(str::to_owned));
    }
    Ok(names)
}

/// Excludes every other writer of the record until it is dropped.
pub struct LockedRecord {
    pub domain_name: String,
    pub record: DomainRecord,
    saved_record: DomainRecord,
    directory: PathBuf,
    _lock: File,
}

impl LockedRecord {
    pub async fn open(directory: &Path, domain_name: &str) -> Result<Self> {
        ensure!(!domain_name.is_empty() && !domain_name.contains('/'), "{domain_name:?} is not a domain's name");
        let path = directory.join(format!("{domain_name}.lock"));
        let lock = acquire_lock(&path).await.with_context(|| format!("cannot lock {}", path.display()))?;
        let record = DomainRecord::read_file(directory, domain_name)?;
        let (domain_name, directory) = (domain_name.to_owned(), directory.to_owned());
        Ok(Self { domain_name, saved_record: record.clone(), record, directory, _lock: lock })
    }

    fn format_path(&self, suffix: &str) -> PathBuf {
        self.directory.join(format!("{}{suffix}", self.domain_name))
    }

    /// The file need not survive a reboot, so it is not synchronized.
    pub fn save(&mut self) -> Result<()> {
        if self.record == self.saved_record {
            return Ok(());
        }
        let (path, temporary_path) = (self.format_path(RECORD_SUFFIX), self.format_path(".new"));
        match self.record == DomainRecord::default() {
            true => fs::remove_file(&path),
            false => fs::write(&temporary_path, serde_json::to_vec(&self.record)?)
                .and_then(|()| fs::rename(&temporary_path, &path)),
        }
        .with_context(|| format!("cannot write {}", path.display()))?;
        self.saved_record = self.record.clone();
        Ok(())
    }
}

impl Drop for LockedRecord {
    fn drop(&mut self) {
        if self.saved_record == DomainRecord::default() {
            let _ = fs::remove_file(self.format_path(".lock"));
        }
    }
}

async fn acquire_lock(path: &Path) -> Result<File> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        let file = File::options().create(true).append(true).open(path)?;
        match file.try_lock() {
            // The previous holder may have deleted the file.
            Ok(()) if file.metadata()?.nlink() > 0 => return Ok(file),
            Ok(()) | Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        ensure!(Instant::now() < deadline, "another process has held it for {LOCK_TIMEOUT:?}");
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn domain_without_a_port_has_the_vms_that_it_names() {
        let domain = Domain { name: "web".into(), uuid: "0a1b".into(), ..Domain::default() };
        let list_vms = |record: &DomainRecord| Vec::from_iter(record.list_vms(Some(&domain)).iter().map(Id::to_string));
        let mut record = DomainRecord::default();
        assert_eq!(list_vms(&record), ["0a1b", "web"]);
        let (vm, mac) = ("port-1".parse().unwrap(), "52:54:00:00:00:05".parse().unwrap());
        record.ports.push(PortRecord { vm, nic: None, mac, tap: None, tap_index: None });
        assert_eq!(list_vms(&record), ["port-1"]);
    }

    #[tokio::test]
    async fn a_record_has_one_writer_and_leaves_no_file_once_it_is_empty() {
        let directory = tempfile::tempdir().unwrap();
        let open_record = || LockedRecord::open(directory.path(), "web.1");
        let mut first = open_record().await.unwrap();
        first.record.is_active = true;
        first.save().unwrap();
        assert!(open_record().now_or_never().is_none());
        assert_eq!(list_recorded_domains(directory.path()).unwrap(), ["web.1"]);
        drop(first);
        let mut second = open_record().await.unwrap();
        assert!(std::mem::take(&mut second.record.is_active));
        second.save().unwrap();
        drop(second);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
