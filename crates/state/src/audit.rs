//! The audit trail: who changed what, and when.
//!
//! Each tenant has a trail of the writes of its resources, and the cluster has one of all other writes. A trail loses a
//! record only to age or to a later record of the same trail. Beyond a reserve, its limit is a fraction of the *free* part
//! of a common pool, so that a few busy trails get much and any number of them stays within the pool.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::{HistoryId, Revision};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

use super::State;
use crate::command::Author;

const POOL_BYTES: usize = 128 << 20;
/// A trail may hold the free part of the pool divided by this.
const FREE_POOL_DIVISOR: usize = 16;
const TENANT_RESERVE_BYTES: usize = 32 << 10;
const CLUSTER_RESERVE_BYTES: usize = 8 << 20;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const MAX_AGE_MS: u64 = 365 * DAY_MS;
/// The memory of a record's allocation and of its entries in the two indexes.
const RECORD_OVERHEAD_BYTES: usize = 96;

/// Orders the records of all trails. The first is 1, and a restore continues beyond any that was issued.
pub type AuditSequence = u64;
/// The tenant whose trail it is, or `None` for the cluster's.
type TrailKey = Option<Id>;

/// The API's description of a write. It becomes a record if the write changes anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditNote {
    pub scope: AuditScope,
    pub method: String,
    pub path: String,
    /// The start of the request's body.
    pub body: String,
    pub body_size_bytes: u64,
    /// The person for whom a delegate token made the request.
    pub user: Extension<String, { tags::AUDIT_USER }>,
}

/// Selects the trails that record a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditScope {
    Tenant(Id),
    /// The tenant of the VM that the entry writes.
    Vm,
    /// The cluster. Each tenant whose policies, address sets or VMs the entry writes also gets a record, without the body.
    Cluster,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// This field and the next two are also decoded alone.
    pub tenant: Option<Id>,
    pub unix_time_ms: u64,
    pub revision: Revision,
    pub author: Id,
    pub method: String,
    pub path: String,
    pub body: String,
    pub body_size_bytes: u64,
    /// Empty in [`AuditScope::Tenant`], where the path names the resource.
    pub resources: AuditResources,
    /// The person for whom a delegate token made the request.
    pub user: Extension<String, { tags::AUDIT_USER }>,
}

/// The resources of one tenant that an entry wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditResources {
    pub address_sets: Vec<Id>,
    pub policies: Vec<Id>,
    pub vms: Vec<Id>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Trail {
    /// The newest record that was dropped, or 0.
    dropped_through: AuditSequence,
    #[serde(skip)]
    sequences: OrdSet<AuditSequence>,
    #[serde(skip)]
    size_bytes: usize,
}

/// Cloning takes constant time. A snapshot holds the records apart from the other fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditLog {
    last_sequence: AuditSequence,
    /// The newest record that any trail has dropped.
    dropped_through: AuditSequence,
    /// Any trail may lack records up to this one, because of their age or a restore.
    common_dropped_through: AuditSequence,
    trails: OrdMap<TrailKey, Trail>,
    /// The last record of each day of the [request clock](super::request_clock), with its time, oldest first. All but the first
    /// are within [`MAX_AGE_MS`]. `None` below [`LEVEL_5`], where records age by the leaders' wall clocks.
    daily_ends: Extension<Vector<(AuditSequence, u64)>, { tags::AUDIT_DAILY_ENDS }>,
    /// Each encoded [`AuditRecord`], which is one allocation.
    #[serde(skip)]
    records: OrdMap<AuditSequence, Arc<[u8]>>,
    #[serde(skip)]
    size_bytes: usize,
    /// The sequences that a stride or a skip has passed over, which lost records may have had. Their ends ascend.
    #[serde(skip)]
    pub(super) skipped_sequences: Vector<Range<AuditSequence>>,
}

impl AuditLog {
    pub fn get_last_sequence(&self) -> AuditSequence {
        self.last_sequence
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns a sequence after which the trail of `tenant`, or else every trail, is complete.
    pub fn get_dropped_through(&self, tenant: Option<&Id>) -> AuditSequence {
        let get_own = |tenant: &Id| self.trails.get(&Some(tenant.clone())).map_or(0, |trail| trail.dropped_through);
        tenant.map_or(self.dropped_through, get_own).max(self.common_dropped_through)
    }

    /// Returns a sequence after which the trail is complete, if a reader at `after` may have read records that a recovery lost.
    pub fn find_skip_end(&self, after: AuditSequence) -> Option<AuditSequence> {
        let mut later_ranges = self.skipped_sequences.iter().rev().take_while(|range| after < range.end);
        later_ranges.find(|range| range.contains(&after)).map(|range| range.end)
    }

    /// Lists the records after `after` in the trail of `tenant`, or else in all trails, oldest first.
    pub fn list_records(
        &self,
        tenant: Option<&Id>,
        after: AuditSequence,
    ) -> impl Iterator<Item = (AuditSequence, AuditRecord)> + use<'_> {
        let range = after.saturating_add(1)..;
        let encoded: Box<dyn Iterator<Item = _>> = match tenant.map(|tenant| self.trails.get(&Some(tenant.clone()))) {
            None => Box::new(self.records.range(range)),
            Some(None) => Box::new(std::iter::empty()),
            Some(Some(trail)) => Box::new(trail.sequences.range(range).map(|key| (key, &self.records[key]))),
        };
        encoded
            .map(|(&sequence, bytes)| (sequence, epochwall_encoding::decode(bytes).expect("append encoded the record")))
    }

    pub(super) fn list_encoded_records(&self) -> impl Iterator<Item = (AuditSequence, Bytes)> {
        self.records.iter().map(|(&sequence, bytes)| (sequence, Bytes::copy_from_slice(bytes)))
    }

    pub(super) fn insert_encoded_record(&mut self, sequence: AuditSequence, bytes: &[u8]) {
        self.insert_record(&decode_prefix(bytes).0, sequence, bytes);
    }

    /// Returns the new size of the trail.
    fn insert_record(&mut self, key: &TrailKey, sequence: AuditSequence, bytes: &[u8]) -> usize {
        self.size_bytes += get_record_size(bytes);
        self.records.insert(sequence, bytes.into());
        // `entry` would search the map twice.
        let trail = match self.trails.get_mut(key) {
            Some(trail) => trail,
            None => self.trails.entry(key.clone()).or_default(),
        };
        trail.sequences.insert(sequence);
        trail.size_bytes += get_record_size(bytes);
        trail.size_bytes
    }

    /// The records after the backup are lost, and readers may hold their sequences.
    pub(super) fn start_history(&mut self, history: HistoryId) {
        self.last_sequence = self.last_sequence.max(history);
        self.common_dropped_through = self.last_sequence;
    }

    /// Advances the last sequence by `count`. A reader from `start` on, and before the new last sequence, gets a gap.
    pub(super) fn skip_range(&mut self, start: AuditSequence, count: u64) {
        self.skip_sequences(count);
        self.skipped_sequences.push_back(start..self.last_sequence);
    }

    pub(super) fn skip_sequences(&mut self, count: u64) {
        self.last_sequence = self.last_sequence.saturating_add(count);
    }

    /// Returns the first of the records at the end whose revisions exceed `revision`, or else the next sequence.
    pub(super) fn find_sequence_after(&self, revision: Revision) -> AuditSequence {
        let later_records = self.records.iter().rev().take_while(|(_, bytes)| decode_revision(bytes) > revision);
        later_records.last().map_or(self.last_sequence.saturating_add(1), |(&sequence, _)| sequence)
    }

    /// Gives the records from `start` on the next sequences.
    pub(super) fn renumber_records(&mut self, start: AuditSequence) {
        for (sequence, bytes) in self.records.clone().range(start..) {
            self.last_sequence += 1;
            self.records.remove(sequence);
            self.records.insert(self.last_sequence, bytes.clone());
            let sequences = &mut self.trails[&decode_prefix(bytes).0].sequences;
            sequences.remove(sequence);
            sequences.insert(self.last_sequence);
        }
    }

    /// Notes that the last record was written at `now_ms`, and returns the last one that has expired by then.
    fn advance_clock(&mut self, now_ms: u64) -> AuditSequence {
        let ends = self.daily_ends.get_or_insert_default();
        match ends.back_mut().filter(|(_, time_ms)| time_ms / DAY_MS == now_ms / DAY_MS) {
            Some(end) => *end = (self.last_sequence, now_ms),
            None => ends.push_back((self.last_sequence, now_ms)),
        }
        let is_expired = |(_, time_ms): &&(AuditSequence, u64)| now_ms.saturating_sub(*time_ms) > MAX_AGE_MS;
        while ends.get(1).filter(is_expired).is_some() {
            ends.pop_front();
        }
        ends.front().filter(is_expired).map_or(0, |&(sequence, _)| sequence)
    }

    /// `request_time_ms` is `None` below [`LEVEL_5`].
    fn append(&mut self, record: &AuditRecord, request_time_ms: Option<u64>) {
        let mut bytes = Vec::with_capacity(RECORD_OVERHEAD_BYTES + record.path.len() + record.body.len());
        epochwall_encoding::encode_into(record, &mut bytes);
        self.last_sequence += 1;
        let trail_bytes = self.insert_record(&record.tenant, self.last_sequence, &bytes);
        let reserve_bytes = if record.tenant.is_some() { TENANT_RESERVE_BYTES } else { CLUSTER_RESERVE_BYTES };
        let limit_bytes = reserve_bytes.max(POOL_BYTES.saturating_sub(self.size_bytes) / FREE_POOL_DIVISOR);
        // A trail above its limit converges, and the work stays in proportion to the write.
        let mut allowance_bytes = 2 * get_record_size(&bytes);
        while trail_bytes >= limit_bytes
            && allowance_bytes > 0
            && let trail = &self.trails[&record.tenant]
            && let Some(&oldest) = trail.sequences.get_min().filter(|&&oldest| oldest != self.last_sequence)
            && trail.size_bytes - get_record_size(&self.records[&oldest]) >= limit_bytes
        {
            allowance_bytes = allowance_bytes.saturating_sub(self.remove_record(oldest));
        }
        let expired_through = request_time_ms.map(|now_ms| self.advance_clock(now_ms));
        // Two for each addition empty the log without ever stalling the apply path.
        for _ in 0..2 {
            if let Some(&(oldest, ref bytes)) = self.records.get_min()
                && expired_through.map_or_else(
                    || record.unix_time_ms.saturating_sub(decode_prefix(bytes).1) > MAX_AGE_MS,
                    |expired_through| oldest <= expired_through,
                )
            {
                self.common_dropped_through = self.common_dropped_through.max(oldest);
                self.remove_record(oldest);
            }
        }
    }

    /// Returns the record's size.
    fn remove_record(&mut self, sequence: AuditSequence) -> usize {
        let bytes = self.records.remove(&sequence).expect("the caller found the record");
        let (key, size_bytes) = (decode_prefix(&bytes).0, get_record_size(&bytes));
        let trail = self.trails.get_mut(&key).expect("each record has a trail");
        trail.sequences.remove(&sequence);
        trail.size_bytes -= size_bytes;
        trail.dropped_through = sequence;
        // Only age removes a trail's last record, so `common_dropped_through` covers it.
        if trail.sequences.is_empty() {
            self.trails.remove(&key);
        }
        self.size_bytes -= size_bytes;
        self.dropped_through = self.dropped_through.max(sequence);
        size_bytes
    }
}

fn get_record_size(encoded: &[u8]) -> usize {
    encoded.len() + RECORD_OVERHEAD_BYTES
}

/// Returns an encoded record's trail and time.
fn decode_prefix(encoded: &[u8]) -> (TrailKey, u64) {
    postcard::from_bytes(encoded).expect("append encoded the record")
}

fn decode_revision(encoded: &[u8]) -> Revision {
    postcard::from_bytes::<(TrailKey, u64, Revision)>(encoded).expect("append encoded the record").2
}

impl State {
    /// Records the current entry, which has been executed.
    pub(super) fn record_audit_note(&mut self, mut note: AuditNote, author: &Author) {
        // The API has waited for the skip to commit, so no later one needs to cover this write.
        self.tables.skip_start = None;
        let mut items: BTreeMap<TrailKey, AuditResources> = BTreeMap::new();
        if let AuditScope::Tenant(tenant) = &note.scope {
            items.entry(Some(tenant.clone())).or_default();
        }
        // A transaction's path names none of its resources.
        let is_transaction = self.effects.is_transaction;
        if items.is_empty() || is_transaction {
            for (tenant, vm) in std::mem::take(&mut self.effects.tenant_vms) {
                items.entry(Some(tenant)).or_default().vms.push(vm);
            }
            let changed =
                self.effects.changed.iter().filter(|id| is_transaction || self.get_version(id) == self.revision);
            let mut unchanged = BTreeSet::from_iter(&self.effects.renumbered);
            let changed = Vec::from_iter(changed.inspect(|id| _ = unchanged.remove(id)));
            for id in changed.into_iter().chain(unchanged) {
                let tenant = id.get_owner().and_then(|tenant| tenant.parse().ok());
                match id {
                    DependencyId::Policy(policy) => items.entry(tenant).or_default().policies.push(policy.clone()),
                    DependencyId::Set(set) => items.entry(tenant).or_default().address_sets.push(set.clone()),
                    DependencyId::Group { .. } => {}
                }
            }
        }
        // A body that concerns several tenants is for operators alone.
        let is_shared = note.scope == AuditScope::Cluster || items.len() != 1;
        if is_shared {
            items.entry(None).or_default();
        }
        let mut copy_count = items.len();
        let request_time_ms = (self.feature_level >= LEVEL_5).then(|| self.read_request_clock());
        for (tenant, mut resources) in items {
            copy_count -= 1;
            let take_text = |text: &mut String| if copy_count == 0 { std::mem::take(text) } else { text.clone() };
            resources.vms.dedup();
            let has_body = !is_shared || tenant.is_none();
            let record = AuditRecord {
                tenant,
                unix_time_ms: author.unix_time_ms,
                revision: self.tables.revision,
                author: author.name.clone(),
                method: take_text(&mut note.method),
                path: take_text(&mut note.path),
                body: if has_body { take_text(&mut note.body) } else { String::new() },
                body_size_bytes: if has_body { note.body_size_bytes } else { 0 },
                resources,
                user: note.user.clone(),
            };
            self.tables.audit.append(&record, request_time_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_records(log: &mut AuditLog, tenant: &str, record_count: usize, body_bytes: usize, unix_time_ms: u64) {
        let record = AuditRecord {
            tenant: tenant.parse().ok(),
            unix_time_ms,
            revision: Revision(1),
            author: "author".parse().unwrap(),
            method: "PUT".to_owned(),
            path: "/v1/policies/id".to_owned(),
            body: "x".repeat(body_bytes),
            body_size_bytes: 0,
            resources: AuditResources::default(),
            user: Extension::NONE,
        };
        (0..record_count).for_each(|_| log.append(&record, Some(unix_time_ms)));
    }

    /// Returns the number of the tenant's records, after checking that none is at or before its newest dropped one.
    fn count_records(log: &AuditLog, tenant: &str) -> usize {
        let tenant = tenant.parse().unwrap();
        let record_count = log.list_records(Some(&tenant), 0).count();
        assert_eq!(log.list_records(Some(&tenant), log.get_dropped_through(Some(&tenant))).count(), record_count);
        record_count
    }

    #[test]
    fn busy_tenants_stay_within_the_pool_and_evict_only_their_own_records() {
        let mut log = AuditLog::default();
        append_records(&mut log, "", 100, 4000, 1);
        append_records(&mut log, "quiet", 1000, 4000, 1);
        for index in 0..150 {
            append_records(&mut log, &format!("busy-{index}"), 1000, 16_000, 2);
        }
        assert!((POOL_BYTES * 9 / 10..POOL_BYTES + 150 * (TENANT_RESERVE_BYTES + 16_200)).contains(&log.size_bytes));
        assert_eq!(count_records(&log, "quiet"), 1000);
        assert_eq!(log.get_dropped_through(Some(&"quiet".parse().unwrap())), 0);
        assert_eq!(log.list_records(None, 0).filter(|(_, record)| record.tenant.is_none()).count(), 100);
        assert!((1..1000).contains(&count_records(&log, "busy-0")));
        assert_eq!(log.get_dropped_through(None), log.last_sequence - count_records(&log, "busy-149") as u64);

        append_records(&mut log, "late", 1000, 100, 3);
        assert!(log.trails[&"late".parse().ok()].size_bytes >= TENANT_RESERVE_BYTES);
    }

    #[test]
    fn step_of_the_wall_clock_expires_no_record() {
        let mut log = AuditLog::default();
        append_records(&mut log, "old", 4, 10, 1);
        let (_, record) = log.list_records(None, 0).next().unwrap();
        let record = AuditRecord { tenant: "new".parse().ok(), unix_time_ms: 2 * MAX_AGE_MS, ..record };
        (0..2).for_each(|_| log.append(&record, Some(2)));
        assert_eq!(count_records(&log, "old"), 4);
        // A log of level 4 replays as it was applied.
        (0..2).for_each(|_| log.append(&record, None));
        assert_eq!(count_records(&log, "old"), 0);
    }

    #[test]
    fn expired_records_leave_no_trail_and_are_reported_as_dropped() {
        let mut log = AuditLog::default();
        append_records(&mut log, "old", 4, 10, 1);
        append_records(&mut log, "new", 1, 10, MAX_AGE_MS + 1);
        assert_eq!(count_records(&log, "old"), 4);
        append_records(&mut log, "new", 3, 10, MAX_AGE_MS + 2);
        assert_eq!((count_records(&log, "old"), count_records(&log, "new"), log.trails.len()), (0, 4, 1));
        assert_eq!(log.get_dropped_through(Some(&"old".parse().unwrap())), 4);
    }
}
