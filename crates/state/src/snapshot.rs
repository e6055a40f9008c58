//! The streamed form of the tables, used for Raft snapshots, relay replicas and backups.
//!
//! Layout: the magic bytes, a little-endian `u32` format version, then records. Each record is a `u32` length, a `u32`
//! CRC-32 and a postcard-encoded [`Record`]. The last record is `End`, so truncation is detected. From feature level 5, a
//! trailer in the same framing follows it, with the number of records and a CRC-32 of their checksums. Older readers stop at `End`.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle};

use bytes::Bytes;
use epochwall_address_set::AddressSet;
use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, FeatureLevel, LEVEL_5};
use epochwall_protocol::{HostIndex, Revision};
use serde::{Deserialize, Serialize};

use super::evicted_keys::EvictedKey;
use super::groups::{Group, GroupKey};
use super::placement_outcomes::{PlacementRecord, TrackedRevisions};
use super::refusals::RefusedRequest;
use super::request_clock::RequestClock;
use super::requests::AcceptedRequest;
use super::{AuditSequence, Policy, RestoreSource, Tables, Upload, UploadId, Versioned, Vm, VmAnswers};
use crate::released;

const MAGIC: &[u8; 16] = b"epochwall-state\n";
const FORMAT_VERSION: u32 = 3;
/// The encoding of [`Record::End`] in both readable versions.
const END_RECORD: &[u8] = &[4];
/// A thread decodes records of this size in total. A smaller snapshot starts no thread.
const BATCH_BYTES: usize = 2 << 20;
/// Decoding, which validates every rule, takes five times as long as reading and inserting the records.
const DECODER_THREAD_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    /// The small tables. The large ones follow one row at a time.
    Header(Box<Tables>),
    Policy(Id, Arc<Policy>),
    Vm(Id, Arc<Vm>),
    RecentRequest(AcceptedRequest),
    End,
    RetainedRequest(AcceptedRequest),
    Upload(UploadId, Arc<Upload>),
    AddressSet(Id, Arc<Versioned<AddressSet>>),
    Group(GroupKey, Group),
    Audit(AuditSequence, Bytes),
    RefusedRequest(Revision, RefusedRequest),
    RequestClock(RequestClock),
    LastMembershipRequest(Revision),
    TenantChange(Id, Revision),
    EvictedKey(EvictedKey),
    RestoreSource(Box<RestoreSource>),
    VmAnswers(Id, VmAnswers),
    DependencyAnswer(DependencyId, Revision),
    FleetAnswer(Revision),
    HadDedicatedSet,
    Placement(Revision, Arc<PlacementRecord>),
    TrackedPlacements(TrackedRevisions),
    Release(Id, epochwall_protocol::Epoch),
    NicAnswers(Id, Vec<(Id, super::NicAnswers)>),
    RecentJoin(HostIndex, Revision),
    FirstSpecVersion(Id, Revision),
    SkippedRevisions(std::ops::Range<Revision>),
    SkippedSequences(std::ops::Range<AuditSequence>),
    ReconciledVm(Id, VmAnswers),
    ReconciledHistory(epochwall_protocol::HistoryId),
    InheritedSkippedRevisions(std::ops::Range<Revision>),
    SuspendedToken([u8; 32], super::Token),
    RestoreReview(super::restore_review::RestoreReview),
    StrideGap(std::ops::Range<Revision>),
    UnconfirmedStrides,
    SkipStart(super::skipped_revisions::SkipStart),
    LastRollbacks(DependencyId, imbl::OrdMap<Id, Vec<Revision>>),
    RollbackTrackingStart(Revision),
    FleetRollout(Box<super::FleetRollout>),
    SharedSet(Id),
    Source(super::Resource, super::source_revisions::SourceRecord),
}

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the data is not an Epochwall snapshot")]
    BadMagic,
    #[error("the snapshot has format version {0}; this release reads versions 2 to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the snapshot has feature level {0}, and this release supports up to {FEATURE_LEVEL}; upgrade this node")]
    UnsupportedLevel(FeatureLevel),
    #[error("record {0} of the snapshot is damaged")]
    Damaged(u64),
    #[error("the snapshot's {0} records are not those that were written; some are missing, repeated or out of order")]
    Incomplete(u64),
    #[error("the snapshot is truncated or unreadable: {0}")]
    Unreadable(#[from] io::Error),
}

impl Tables {
    pub fn write_snapshot(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut writer = io::BufWriter::with_capacity(256 << 10, writer);
        writer.write_all(MAGIC)?;
        writer.write_all(&FORMAT_VERSION.to_le_bytes())?;
        let placements = self.placement_outcomes.pending.iter().chain(&self.placement_outcomes.failed);
        let rollout = Some(&self.fleet_rollout).filter(|rollout| **rollout != Default::default());
        let records = std::iter::once(Record::Header(Box::new(self.clone())))
            .chain(self.policies.iter().map(|(id, policy)| Record::Policy(id.clone(), policy.clone())))
            .chain(self.vms.iter().map(|(id, vm)| Record::Vm(id.clone(), vm.clone())))
            .chain(self.recent_requests.iter().copied().map(Record::RecentRequest))
            .chain(self.retained_requests.values().copied().map(Record::RetainedRequest))
            .chain(self.uploads.iter().map(|(&id, upload)| Record::Upload(id, upload.clone())))
            .chain(self.audit.list_encoded_records().map(|(sequence, bytes)| Record::Audit(sequence, bytes)))
            .chain(self.address_sets.iter().map(|(id, set)| Record::AddressSet(id.clone(), set.clone())))
            .chain(self.groups.iter().map(|(key, group)| Record::Group(key.clone(), group.clone())))
            .chain(self.refused_requests.iter().map(|(&key, request)| Record::RefusedRequest(key, request.clone())))
            .chain(self.request_clock.map(Record::RequestClock))
            .chain(self.last_membership_request.map(Record::LastMembershipRequest))
            .chain(self.tenant_changes.iter().map(|(id, &revision)| Record::TenantChange(id.clone(), revision)))
            .chain(self.evicted_keys.iter().copied().map(Record::EvictedKey))
            .chain(self.restore_sources.iter().map(|source| Record::RestoreSource(Box::new(source.clone()))))
            .chain(self.answers.vms.iter().map(|(id, answers)| Record::VmAnswers(id.clone(), answers.clone())))
            .chain(self.answers.dependencies.iter().map(|(id, &last)| Record::DependencyAnswer(id.clone(), last)))
            .chain(self.answers.nics.iter().map(|(id, nics)| Record::NicAnswers(id.clone(), nics.clone())))
            .chain(self.answers.fleet.map(Record::FleetAnswer))
            .chain(self.had_dedicated_set.then_some(Record::HadDedicatedSet))
            .chain(placements.map(|(&revision, record)| Record::Placement(revision, record.clone())))
            .chain(self.placement_outcomes.tracked.map(Record::TrackedPlacements))
            .chain(self.placement_outcomes.releases.iter().map(|(id, &epoch)| Record::Release(id.clone(), epoch)))
            .chain(self.recent_joins.iter().map(|(&host, &revision)| Record::RecentJoin(host, revision)))
            .chain(self.first_spec_versions.iter().map(|(id, &first)| Record::FirstSpecVersion(id.clone(), first)))
            .chain(self.skipped_revisions.iter().cloned().map(Record::SkippedRevisions))
            .chain(self.audit.skipped_sequences.iter().cloned().map(Record::SkippedSequences))
            .chain(self.answers.reconciled_vms.iter().map(|(id, vm)| Record::ReconciledVm(id.clone(), vm.clone())))
            .chain(self.answers.reconciled_history.map(Record::ReconciledHistory))
            .chain(self.inherited_skipped_revisions.iter().cloned().map(Record::InheritedSkippedRevisions))
            .chain(self.suspended_tokens.iter().map(|(&digest, token)| Record::SuspendedToken(digest, token.clone())))
            .chain(self.restore_review.map(Record::RestoreReview))
            .chain(self.strides.gaps.iter().cloned().map(Record::StrideGap))
            .chain(self.strides.is_unconfirmed.then_some(Record::UnconfirmedStrides))
            .chain(self.skip_start.map(Record::SkipStart))
            .chain(self.last_rollbacks.iter().map(|(id, versions)| Record::LastRollbacks(id.clone(), versions.clone())))
            .chain(self.rollback_tracking_start.map(Record::RollbackTrackingStart))
            .chain(rollout.map(|rollout| Record::FleetRollout(Box::new(rollout.clone()))))
            .chain(self.shared_sets.iter().cloned().map(Record::SharedSet))
            .chain(self.sources.records.iter().map(|(resource, &record)| Record::Source(resource.clone(), record)))
            .chain([Record::End]);
        let (mut buffer, mut trailer) = (Vec::new(), Trailer::default());
        for record in records {
            buffer.clear();
            epochwall_encoding::encode_into(&record, &mut buffer);
            trailer.add_record(write_record(&mut writer, &buffer)?);
        }
        if self.feature_level >= LEVEL_5 {
            write_record(&mut writer, &trailer.encode())?;
        }
        writer.flush()
    }

    pub fn read_snapshot(reader: &mut dyn Read) -> Result<Self, SnapshotError> {
        let mut reader = io::BufReader::with_capacity(256 << 10, reader);
        if read_array(&mut reader)? != *MAGIC {
            return Err(SnapshotError::BadMagic);
        }
        let is_released = match u32::from_le_bytes(read_array(&mut reader)?) {
            released::snapshot::FORMAT_VERSION => true,
            FORMAT_VERSION => false,
            version => return Err(SnapshotError::UnsupportedVersion(version)),
        };
        let create_batch = |first_index| Batch { is_released, first_index, bytes: Vec::new(), ranges: Vec::new() };
        let (mut header, mut trailer) = (create_batch(0), Trailer::default());
        // The level follows the header's variant index. The fields after it may be unknown to this release.
        if let Ok((0, level)) =
            postcard::from_bytes::<(u8, FeatureLevel)>(header.read_record(&mut reader, &mut trailer)?)
            && !is_released
            && level > FEATURE_LEVEL
        {
            return Err(SnapshotError::UnsupportedLevel(level));
        }
        let Some(Record::Header(mut tables)) = header.decode_records()?.pop() else {
            return Err(SnapshotError::Damaged(0));
        };
        thread::scope(|scope| {
            let mut decoders = VecDeque::new();
            let join_decoder = |decoder: ScopedJoinHandle<_>| decoder.join().expect("decoding does not panic");
            let mut batch = create_batch(1);
            while batch.read_record(&mut reader, &mut trailer)? != END_RECORD {
                if batch.bytes.len() >= BATCH_BYTES {
                    let oldest = (decoders.len() == DECODER_THREAD_COUNT).then(|| decoders.pop_front()).flatten();
                    let decoded = oldest.map(join_decoder);
                    let next = create_batch(batch.get_next_index());
                    let full = std::mem::replace(&mut batch, next);
                    decoders.push_back(thread::Builder::new().spawn_scoped(scope, move || full.decode_records())?);
                    decoded.into_iter().try_for_each(|records| tables.insert_records(records))?;
                }
            }
            let last = batch.decode_records();
            decoders.into_iter().map(join_decoder).chain([last]).try_for_each(|records| tables.insert_records(records))
        })?;
        let (record_count, expected) = (trailer.record_count, trailer.encode());
        if tables.feature_level >= LEVEL_5
            && create_batch(record_count).read_record(&mut reader, &mut trailer)? != expected
        {
            return Err(SnapshotError::Incomplete(record_count));
        }
        Ok(*tables)
    }

    fn insert_records(&mut self, records: Result<Vec<Record>, SnapshotError>) -> Result<(), SnapshotError> {
        for record in records? {
            match record {
                Record::Policy(id, policy) => drop(self.policies.insert(id, policy)),
                Record::Vm(id, vm) => drop(self.vms.insert(id, vm)),
                Record::RecentRequest(request) => self.recent_requests.push_back(request),
                Record::RetainedRequest(request) => _ = self.retained_requests.insert(request.get_timed_key(), request),
                Record::Upload(id, upload) => drop(self.uploads.insert(id, upload)),
                Record::Audit(sequence, bytes) => self.audit.insert_encoded_record(sequence, &bytes),
                Record::AddressSet(id, set) => drop(self.address_sets.insert(id, set)),
                Record::Group(key, group) => drop(self.groups.insert(key, group)),
                Record::RefusedRequest(revision, request) => drop(self.refused_requests.insert(revision, request)),
                Record::RequestClock(clock) => self.request_clock = Some(clock),
                Record::LastMembershipRequest(revision) => self.last_membership_request = Some(revision),
                Record::HadDedicatedSet => self.had_dedicated_set = true,
                Record::TenantChange(id, revision) => _ = self.tenant_changes.insert(id, revision),
                Record::EvictedKey(key) => self.evicted_keys.push_back(key),
                Record::RestoreSource(source) => self.restore_sources.push_back(*source),
                Record::VmAnswers(id, answers) => _ = self.answers.vms.insert(id, answers),
                Record::DependencyAnswer(id, revision) => _ = self.answers.dependencies.insert(id, revision),
                Record::NicAnswers(id, nics) => _ = self.answers.nics.insert(id, nics),
                Record::FleetAnswer(revision) => self.answers.fleet = Some(revision),
                Record::Placement(revision, record) => self.placement_outcomes.insert_record(revision, record),
                Record::TrackedPlacements(revisions) => self.placement_outcomes.tracked = Some(revisions),
                Record::Release(id, epoch) => _ = self.placement_outcomes.releases.insert(id, epoch),
                Record::RecentJoin(host, revision) => _ = self.recent_joins.insert(host, revision),
                Record::FirstSpecVersion(id, version) => _ = self.first_spec_versions.insert(id, version),
                Record::SkippedRevisions(range) => self.skipped_revisions.push_back(range),
                Record::SkippedSequences(range) => self.audit.skipped_sequences.push_back(range),
                Record::ReconciledVm(id, answers) => _ = self.answers.reconciled_vms.insert(id, answers),
                Record::ReconciledHistory(history) => self.answers.reconciled_history = Some(history),
                Record::InheritedSkippedRevisions(range) => self.inherited_skipped_revisions.push_back(range),
                Record::SuspendedToken(digest, token) => _ = self.suspended_tokens.insert(digest, token),
                Record::RestoreReview(review) => self.restore_review = Some(review),
                Record::StrideGap(range) => self.strides.gaps.push_back(range),
                Record::UnconfirmedStrides => self.strides.is_unconfirmed = true,
                Record::SkipStart(start) => self.skip_start = Some(start),
                Record::LastRollbacks(id, versions) => _ = self.last_rollbacks.insert(id, versions),
                Record::RollbackTrackingStart(revision) => self.rollback_tracking_start = Some(revision),
                Record::FleetRollout(rollout) => self.fleet_rollout = *rollout,
                Record::SharedSet(id) => _ = self.shared_sets.insert(id),
                Record::Source(resource, record) => self.sources.insert_record(resource, record),
                Record::Header(_) | Record::End => {}
            }
        }
        Ok(())
    }
}

/// Describes the records so far.
#[derive(Default)]
struct Trailer {
    record_count: u64,
    checksums: crc32fast::Hasher,
}

impl Trailer {
    fn add_record(&mut self, checksum: u32) {
        self.record_count += 1;
        self.checksums.update(&checksum.to_le_bytes());
    }

    fn encode(&self) -> Vec<u8> {
        [&self.record_count.to_le_bytes()[..], &self.checksums.clone().finalize().to_le_bytes()].concat()
    }
}

/// Returns the checksum of `bytes`.
fn write_record(writer: &mut impl Write, bytes: &[u8]) -> io::Result<u32> {
    let checksum = crc32fast::hash(bytes);
    writer.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
    writer.write_all(&checksum.to_le_bytes())?;
    writer.write_all(bytes)?;
    Ok(checksum)
}

/// Consecutive records whose checksums are verified.
struct Batch {
    /// Whether the records have the encoding of version 2.
    is_released: bool,
    first_index: u64,
    bytes: Vec<u8>,
    ranges: Vec<std::ops::Range<usize>>,
}

impl Batch {
    fn get_next_index(&self) -> u64 {
        self.first_index + self.ranges.len() as u64
    }

    /// Appends the next record, and returns its bytes.
    fn read_record(&mut self, reader: &mut impl Read, trailer: &mut Trailer) -> Result<&[u8], SnapshotError> {
        let length = u64::from(u32::from_le_bytes(read_array(reader)?));
        let checksum = u32::from_le_bytes(read_array(reader)?);
        let start = self.bytes.len();
        // The buffer grows only as bytes arrive, so a damaged length cannot exhaust memory.
        if reader.take(length).read_to_end(&mut self.bytes)? as u64 != length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        if crc32fast::hash(&self.bytes[start..]) != checksum {
            return Err(SnapshotError::Damaged(self.get_next_index()));
        }
        trailer.add_record(checksum);
        self.ranges.push(start..self.bytes.len());
        Ok(&self.bytes[start..])
    }

    fn decode_records(self) -> Result<Vec<Record>, SnapshotError> {
        let decode_record = |(index, range)| {
            let bytes: &[u8] = &self.bytes[range];
            let record = if self.is_released {
                released::snapshot::decode_record(bytes).ok()
            } else {
                epochwall_encoding::decode(bytes).ok()
            };
            let is_expected = |record: &Record| matches!(record, Record::Header(_)) == (index == 0);
            record.filter(is_expected).ok_or(SnapshotError::Damaged(index))
        };
        (self.first_index..).zip(self.ranges.iter().cloned()).map(decode_record).collect()
    }
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
