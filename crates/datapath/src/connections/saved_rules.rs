//! The rule versions under which another host may have opened connections, kept with an incomplete table so that its
//! next process and its next host know them too.
//!
//! An encoded version is split into fragments. Like a range of evicted flows, each lies in a slot of the entry array.
//! A version is saved whole or not at all. Two more slots have a [`ChangeSummary`], which stands in for the missing ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use az::Az;
use bytemuck::{Pod, Zeroable};
use epochwall_policy::{ChangeSummary, Direction, PortBlocks};

use super::entry::Entry;
use super::store::ConnectionStore;
use crate::filter::{MAX_ENCODED_LENGTH, MAX_VERSION_COUNT, RuleVersion};
use crate::flow::{FlowKey, compute_stable_hash};

const FRAGMENT_LENGTH: usize = 32;
const MAX_FRAGMENT_COUNT: usize = MAX_ENCODED_LENGTH / FRAGMENT_LENGTH;
pub(super) const MAX_FRAGMENT_SLOTS: usize = MAX_VERSION_COUNT * MAX_FRAGMENT_COUNT + 2;
/// An IPv6 echo of protocol 254.
const FRAGMENT_TRANSPORT: u64 = FlowKey::ECHO | FlowKey::IPV6 | 0xfe << 32;
/// The [`Entry::action`] of a slot that holds a fragment.
const FRAGMENT_ACTION: u8 = u8::MAX - 1;

#[derive(Clone, Copy)]
pub(super) struct RuleFragment {
    /// Has [`FRAGMENT_TRANSPORT`]. The ports are the fragment's index and the number of fragments, and the addresses are its bytes.
    pub key: FlowKey,
    /// A hash of the encoded version.
    pub version_id: u32,
}

impl RuleFragment {
    /// Returns `None` unless `key` is that of a fragment.
    pub fn new(key: FlowKey, version_id: u32) -> Option<Self> {
        (key.transport >> 32 == FRAGMENT_TRANSPORT >> 32).then_some(Self { key, version_id })
    }

    /// Returns `None` unless `entry` is the slot of a fragment.
    pub fn from_slot(entry: &Entry) -> Option<Self> {
        Self::new(entry.key, entry.acknowledged).filter(|_| entry.expiry == 0 && entry.action == FRAGMENT_ACTION)
    }

    fn from_payload(payload: [u8; FRAGMENT_LENGTH], [index, count]: [u64; 2], version_id: u32) -> Self {
        let [local, remote] = bytemuck::cast::<_, [[u64; 2]; 2]>(payload).map(|words| words.map(u64::from_le));
        Self { key: FlowKey { local, remote, transport: FRAGMENT_TRANSPORT | count << 16 | index }, version_id }
    }

    /// Another host's revision does not show which changes this host has received.
    pub fn clear_covered_revision(&mut self) {
        if self.get_index_and_count() == [REVOCATIONS_INDEX, 0] {
            self.key.local[0] = 0;
        }
    }

    fn to_slot(self) -> Entry {
        Entry { key: self.key, acknowledged: self.version_id, action: FRAGMENT_ACTION, ..Entry::zeroed() }
    }

    fn get_index_and_count(&self) -> [usize; 2] {
        [self.key.transport & 0xffff, self.key.transport >> 16 & 0xffff].map(|field| field.az())
    }
}

/// The id of each version, and the slot of each of its fragments by index. The oldest version is first.
pub(super) type SavedVersions = VecDeque<(u32, BTreeMap<usize, u32>)>;

/// The payload of a fragment whose number of fragments is zero: one half of a [`ChangeSummary`].
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct SummaryPart {
    revision: u64,
    ports: [[u32; 3]; 2],
}

/// The index of the [`SummaryPart`] with the first missing version and the allowed ports of every version, saved or not.
const VERSIONS_INDEX: usize = 0;
/// The index of the [`SummaryPart`] with the covered revision and the revocable ports.
const REVOCATIONS_INDEX: usize = 1;

#[derive(Default)]
pub(super) struct VersionHistory {
    summary: ChangeSummary,
    /// By the index of the [`SummaryPart`].
    summary_slots: [Option<u32>; 2],
    /// Whether `summary` has its part at [`REVOCATIONS_INDEX`].
    has_revocations: bool,
    /// The first versions that this process has passed to [`ConnectionStore::save_version`]. It has their indexes.
    indexed_versions: BTreeSet<u64>,
}

impl ConnectionStore {
    /// See [`super::ConnectionTable::save_rules`].
    pub(super) fn save_version(&mut self, version: u64, allowed_ports: PortBlocks, rules: Option<&RuleVersion>) {
        let VersionHistory { summary, indexed_versions, .. } = &mut self.version_history;
        let first_missing_version = if indexed_versions.contains(&version) {
            return;
        } else if indexed_versions.len() == MAX_VERSION_COUNT {
            0
        } else {
            indexed_versions.insert(version);
            let is_saved = version < summary.first_missing_version
                && rules.and_then(RuleVersion::encode).is_some_and(|bytes| self.save_encoded_version(&bytes));
            if is_saved { u64::MAX } else { version }
        };
        self.merge_summary(ChangeSummary { first_missing_version, allowed_ports, ..ChangeSummary::default() });
    }

    /// See [`super::ConnectionTable::record_changes`].
    pub(super) fn record_changes(&mut self, summary: ChangeSummary) {
        self.version_history.has_revocations = true;
        self.merge_summary(summary);
    }

    /// See [`super::ConnectionTable::resume_changes`].
    pub(super) fn resume_changes(&mut self, version: u64, fence_revision: u64) {
        let covered_revision = self.version_history.summary.covered_revision;
        if covered_revision < version.min(fence_revision) {
            self.record_changes(ChangeSummary::GAP);
        } else if covered_revision < version {
            self.record_changes(ChangeSummary::from_revocation(PortBlocks::ALL));
        }
    }

    /// Whether a version that is neither saved nor indexed in this process may have allowed `key` with `origin`, and a
    /// change may have revoked that.
    pub(super) fn may_missing_version_allow(&self, key: &FlowKey, origin: Direction) -> bool {
        let VersionHistory { summary, indexed_versions, has_revocations, .. } = &self.version_history;
        let has_port = |ports: PortBlocks| ports.has_port(origin, key.get_protocol(), key.get_ports(origin)[1]);
        summary.first_missing_version < indexed_versions.first().copied().unwrap_or(u64::MAX)
            && has_port(summary.allowed_ports)
            && (!has_revocations || has_port(summary.revocable_ports))
    }

    fn merge_summary(&mut self, other: ChangeSummary) {
        let summary = self.version_history.summary.merge_summary(other);
        self.version_history.summary = summary;
        self.write_summary_part(VERSIONS_INDEX, summary.first_missing_version, summary.allowed_ports);
        if self.version_history.has_revocations {
            self.write_summary_part(REVOCATIONS_INDEX, summary.covered_revision, summary.revocable_ports);
        }
    }

    fn write_summary_part(&mut self, index: usize, revision: u64, PortBlocks(ports): PortBlocks) {
        let fragment =
            RuleFragment::from_payload(bytemuck::cast(SummaryPart { revision, ports }), [index as u64, 0], 0);
        let previous_slot = self.version_history.summary_slots[index];
        if previous_slot.is_none_or(|slot| self.get(slot).key != fragment.key)
            && let Some(slot) = previous_slot.or_else(|| self.allocate_slot())
        {
            self.version_history.summary_slots[index] = Some(slot);
            self.write_slot(slot, fragment.to_slot());
        }
    }

    fn import_summary_part(&mut self, index: usize, SummaryPart { revision, ports }: SummaryPart) {
        let (ports, empty) = (PortBlocks(ports), ChangeSummary::default());
        match index {
            VERSIONS_INDEX => {
                self.merge_summary(ChangeSummary { first_missing_version: revision, allowed_ports: ports, ..empty })
            }
            _ => self.record_changes(ChangeSummary { covered_revision: revision, revocable_ports: ports, ..empty }),
        }
    }

    /// Returns false if the table has neither a version with these `bytes` nor room for it.
    fn save_encoded_version(&mut self, bytes: &[u8]) -> bool {
        let (version_id, count) = (compute_stable_hash(bytes), bytes.len().div_ceil(FRAGMENT_LENGTH));
        let other_versions = self.saved_versions.iter().filter(|(id, _)| *id != version_id);
        if other_versions.map(|(_, slots)| slots.len()).sum::<usize>() + count > MAX_FRAGMENT_COUNT {
            return false;
        }
        for (index, chunk) in (0..).zip(bytes.chunks(FRAGMENT_LENGTH)) {
            let mut payload = [0; FRAGMENT_LENGTH];
            payload[..chunk.len()].copy_from_slice(chunk);
            self.add_fragment(RuleFragment::from_payload(payload, [index, count as u64], version_id));
        }
        true
    }

    /// Returns the encoded version, padded with zeros, if `fragment` completes it.
    pub(super) fn add_fragment(&mut self, fragment: RuleFragment) -> Option<Vec<u8>> {
        let ([index, count], RuleFragment { key, version_id }) = (fragment.get_index_and_count(), fragment);
        if count == 0 {
            self.import_summary_part(index, bytemuck::cast([key.local, key.remote].map(|words| words.map(u64::to_le))));
        }
        (index < count && count <= MAX_FRAGMENT_COUNT).then_some(())?;
        let position = self.saved_versions.iter().rposition(|(id, _)| *id == version_id).unwrap_or_else(|| {
            if self.saved_versions.len() == MAX_VERSION_COUNT {
                self.merge_summary(ChangeSummary { first_missing_version: 0, ..ChangeSummary::default() });
            }
            self.truncate_saved_versions(MAX_VERSION_COUNT - 1);
            self.saved_versions.push_back((version_id, BTreeMap::new()));
            self.saved_versions.len() - 1
        });
        if self.saved_versions[position].1.contains_key(&index) {
            return None;
        }
        let slot = self.allocate_slot()?;
        self.write_slot(slot, fragment.to_slot());
        self.saved_versions[position].1.insert(index, slot);
        let slots = Some(&self.saved_versions[position].1).filter(|slots| slots.len() == count)?;
        let words = slots.values().flat_map(|&slot| [self.get(slot).key.local, self.get(slot).key.remote]).flatten();
        Some(words.flat_map(u64::to_le_bytes).collect())
    }

    pub(super) fn clear_saved_versions(&mut self) {
        self.truncate_saved_versions(0);
        for slot in std::mem::take(&mut self.version_history).summary_slots.into_iter().flatten() {
            self.entries[slot as usize].action = 0;
            self.free_slots.push(slot);
        }
    }

    /// Keeps only the latest `count` versions.
    fn truncate_saved_versions(&mut self, count: usize) {
        let excess_count = self.saved_versions.len().saturating_sub(count);
        for slot in self.saved_versions.drain(..excess_count).flat_map(|(_, slots)| slots.into_values()) {
            self.entries[slot as usize].action = 0;
            self.free_slots.push(slot);
        }
    }
}
