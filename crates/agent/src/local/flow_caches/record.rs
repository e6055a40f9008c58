//! Records the flow caches that may be attached, in the lock file.
//!
//! A cache outlives its agent. The secrets in that file let the next process start a session without waiting for the
//! lease, so the record must exist whenever they do.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use epochwall_datapath::{FlowCacheAttachment, PortId, compute_stable_hash};
use serde::{Deserialize, Serialize};

use crate::DirectoryLock;

/// The secrets end before it.
const RECORD_OFFSET: u64 = 1024;
const MAX_RECORD_LENGTH: usize = 16 << 20;

pub(super) type Attachments = BTreeMap<PortId, FlowCacheAttachment>;

/// Stored as its length and hash, of four bytes each, and its JSON. Later releases must keep reading it.
#[derive(Serialize, Deserialize)]
struct CacheRecord {
    boot_id: String,
    network_namespace: u64,
    attachments: Attachments,
}

#[allow(clippy::disallowed_methods, reason = "procfs has no disk")]
fn identify_network_namespace() -> io::Result<u64> {
    Ok(std::fs::metadata("/proc/self/ns/net")?.ino())
}

/// Fails if caches may exist that this process cannot find.
#[allow(clippy::disallowed_methods, reason = "it precedes the session, or the commit point of a takeover")]
pub(super) fn read_attachments(lock: &DirectoryLock) -> io::Result<Attachments> {
    let mut header = [[0; 4]; 2];
    lock.file.read_at(header.as_flattened_mut(), RECORD_OFFSET)?;
    let [length, hash] = header.map(u32::from_le_bytes);
    if length == 0 {
        return Ok(Attachments::new());
    }
    let mut bytes = vec![0; MAX_RECORD_LENGTH.min(length as usize)];
    lock.file.read_exact_at(&mut bytes, RECORD_OFFSET + size_of_val(&header) as u64)?;
    if compute_stable_hash(&bytes) != hash {
        return Err(io::Error::other("their record is damaged"));
    }
    let record: CacheRecord = serde_json::from_slice(&bytes)?;
    if record.boot_id != lock.get_boot_id() {
        return Ok(Attachments::new());
    }
    if record.network_namespace != identify_network_namespace()? {
        return Err(io::Error::other("they are in another network namespace"));
    }
    Ok(record.attachments)
}

/// The job blocks.
pub(super) fn create_writing_job(
    lock: &DirectoryLock,
    attachments: Attachments,
) -> impl FnOnce() -> io::Result<()> + use<> {
    let (file, boot_id) = (lock.file.clone(), lock.get_boot_id().to_owned());
    move || write_attachments(&file, boot_id, attachments)
}

#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread, or precedes the session")]
fn write_attachments(file: &File, boot_id: String, attachments: Attachments) -> io::Result<()> {
    let mut bytes = Vec::new();
    if !attachments.is_empty() {
        bytes = serde_json::to_vec(&CacheRecord {
            boot_id,
            network_namespace: identify_network_namespace()?,
            attachments,
        })?;
    }
    let header = [u32::try_from(bytes.len()).map_err(io::Error::other)?, compute_stable_hash(&bytes)];
    file.write_all_at(&[header.map(u32::to_le_bytes).as_flattened(), &bytes].concat(), RECORD_OFFSET)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_and_the_secrets_share_the_file_and_a_damaged_record_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let lock = DirectoryLock::acquire(directory.path()).unwrap();
        assert_eq!(read_attachments(&lock).unwrap(), Attachments::new());
        let attachment = FlowCacheAttachment { interface_indexes: [2, 3], program_id: 4, map_id: 5 };
        let (attachments, secrets) =
            (Attachments::from([("vm/nic".parse().unwrap(), attachment)]), vec![[0xff; _]; 16]);
        create_writing_job(&lock, attachments.clone())().unwrap();
        lock.write_secrets(secrets.clone());
        lock.flush_secrets();
        assert_eq!((read_attachments(&lock).unwrap(), lock.read_secrets()), (attachments, secrets));
        lock.file.write_all_at(b"?", RECORD_OFFSET + 20).unwrap();
        assert!(read_attachments(&lock).is_err());
        create_writing_job(&lock, Attachments::new())().unwrap();
        assert_eq!(read_attachments(&lock).unwrap(), Attachments::new());
    }
}
