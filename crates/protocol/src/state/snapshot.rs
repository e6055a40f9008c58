//! The streamed form of the tables, used for Raft snapshots, relay replicas and backups.
//!
//! Layout: the magic bytes, a little-endian `u32` format version, then records. Each record is a `u32` length, a `u32`
//! CRC-32 and a postcard-encoded [`Record`]. The last record is `End`, so truncation is detected.

use std::io::{self, Read, Write};
use std::sync::Arc;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use super::requests::AcceptedRequest;
use super::{Policy, Tables, Vm};
use crate::command::{Idempotency, Outcome};

const MAGIC: &[u8; 16] = b"epochwall-state\n";
const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
enum Record {
    /// The small tables. The large ones follow one row at a time.
    Header(Box<Tables>),
    Policy(Id, Arc<Policy>),
    Vm(Id, Arc<Vm>),
    /// Only in format version 1.
    RequestWithoutAuthor(Idempotency, Outcome),
    End,
    RecentRequest(AcceptedRequest),
    RetainedRequest(AcceptedRequest),
}

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the data is not an Epochwall snapshot")]
    BadMagic,
    #[error("the snapshot has format version {0}; this release reads versions 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("record {0} of the snapshot is damaged")]
    Damaged(u64),
    #[error("the snapshot is truncated or unreadable: {0}")]
    Unreadable(#[from] io::Error),
}

impl Tables {
    pub fn write_snapshot(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut writer = io::BufWriter::with_capacity(256 << 10, writer);
        writer.write_all(MAGIC)?;
        writer.write_all(&FORMAT_VERSION.to_le_bytes())?;
        let records = std::iter::once(Record::Header(Box::new(self.clone())))
            .chain(self.policies.iter().map(|(id, policy)| Record::Policy(id.clone(), policy.clone())))
            .chain(self.vms.iter().map(|(id, vm)| Record::Vm(id.clone(), vm.clone())))
            .chain(self.recent_requests.iter().copied().map(Record::RecentRequest))
            .chain(self.retained_requests.by_key.values().copied().map(Record::RetainedRequest))
            .chain([Record::End]);
        let mut buffer = Vec::new();
        for record in records {
            buffer.clear();
            buffer = postcard::to_extend(&record, buffer).map_err(io::Error::other)?;
            writer.write_all(&u32::try_from(buffer.len()).map_err(io::Error::other)?.to_le_bytes())?;
            writer.write_all(&crc32fast::hash(&buffer).to_le_bytes())?;
            writer.write_all(&buffer)?;
        }
        writer.flush()
    }

    pub fn read_snapshot(reader: &mut dyn Read) -> Result<Self, SnapshotError> {
        let mut reader = io::BufReader::with_capacity(256 << 10, reader);
        if read_array(&mut reader)? != *MAGIC {
            return Err(SnapshotError::BadMagic);
        }
        match u32::from_le_bytes(read_array(&mut reader)?) {
            1..=FORMAT_VERSION => {}
            version => return Err(SnapshotError::UnsupportedVersion(version)),
        }
        let mut buffer = Vec::new();
        let Record::Header(mut tables) = read_record(&mut reader, &mut buffer, 0)? else {
            return Err(SnapshotError::Damaged(0));
        };
        let mut record_index = 0;
        loop {
            record_index += 1;
            match read_record(&mut reader, &mut buffer, record_index)? {
                Record::Header(_) => return Err(SnapshotError::Damaged(record_index)),
                Record::Policy(id, policy) => drop(tables.policies.insert(id, policy)),
                Record::Vm(id, vm) => drop(tables.vms.insert(id, vm)),
                Record::RequestWithoutAuthor(idempotency, outcome) => {
                    tables.recent_requests.push_back(AcceptedRequest::new(idempotency, outcome, None))
                }
                Record::RecentRequest(request) => tables.recent_requests.push_back(request),
                Record::RetainedRequest(request) => tables.retained_requests.insert(request),
                Record::End => return Ok(*tables),
            }
        }
    }
}

fn read_record(reader: &mut impl Read, buffer: &mut Vec<u8>, record_index: u64) -> Result<Record, SnapshotError> {
    let length = u64::from(u32::from_le_bytes(read_array(reader)?));
    let checksum = u32::from_le_bytes(read_array(reader)?);
    buffer.clear();
    // The buffer grows only as bytes arrive, so a damaged length cannot exhaust memory.
    if reader.take(length).read_to_end(buffer)? as u64 != length {
        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
    }
    let is_intact = crc32fast::hash(buffer) == checksum;
    is_intact.then(|| postcard::from_bytes(buffer).ok()).flatten().ok_or(SnapshotError::Damaged(record_index))
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
