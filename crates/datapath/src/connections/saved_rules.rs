//! The rule versions under which another host may have opened connections, kept with an incomplete table so that its
//! next process and its next host know them too.
//!
//! An encoded version is split into fragments. Like a range of evicted flows, each lies in a slot of the entry array.

use std::collections::{BTreeMap, VecDeque};

use az::Az;
use bytemuck::Zeroable;

use super::entry::Entry;
use super::store::ConnectionStore;
use crate::filter::{MAX_ENCODED_LENGTH, MAX_VERSION_COUNT};
use crate::flow::{FlowKey, compute_stable_hash};

const FRAGMENT_LENGTH: usize = 32;
const MAX_FRAGMENT_COUNT: usize = MAX_ENCODED_LENGTH / FRAGMENT_LENGTH;
pub(super) const MAX_FRAGMENT_SLOTS: usize = MAX_VERSION_COUNT * MAX_FRAGMENT_COUNT;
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

    fn get_index_and_count(&self) -> [usize; 2] {
        [self.key.transport & 0xffff, self.key.transport >> 16 & 0xffff].map(|field| field.az())
    }
}

/// The id of each version, and the slot of each of its fragments by index. The oldest version is first.
pub(super) type SavedVersions = VecDeque<(u32, BTreeMap<usize, u32>)>;

impl ConnectionStore {
    /// Does nothing if the table already has a version with these `bytes`.
    pub(super) fn save_version(&mut self, bytes: &[u8]) {
        let version_id = compute_stable_hash(bytes);
        let count = bytes.len().div_ceil(FRAGMENT_LENGTH) as u64;
        for (index, chunk) in (0..).zip(bytes.chunks(FRAGMENT_LENGTH)) {
            let mut payload = [0; FRAGMENT_LENGTH];
            payload[..chunk.len()].copy_from_slice(chunk);
            let [local, remote] = bytemuck::cast::<_, [[u64; 2]; 2]>(payload).map(|words| words.map(u64::from_le));
            let key = FlowKey { local, remote, transport: FRAGMENT_TRANSPORT | count << 16 | index };
            self.add_fragment(RuleFragment { key, version_id });
        }
    }

    /// Returns the encoded version, padded with zeros, if `fragment` completes it.
    pub(super) fn add_fragment(&mut self, fragment: RuleFragment) -> Option<Vec<u8>> {
        let ([index, count], RuleFragment { key, version_id }) = (fragment.get_index_and_count(), fragment);
        (index < count && count <= MAX_FRAGMENT_COUNT).then_some(())?;
        let position = self.saved_versions.iter().rposition(|(id, _)| *id == version_id).unwrap_or_else(|| {
            self.truncate_saved_versions(MAX_VERSION_COUNT - 1);
            self.saved_versions.push_back((version_id, BTreeMap::new()));
            self.saved_versions.len() - 1
        });
        if self.saved_versions[position].1.contains_key(&index) {
            return None;
        }
        let slot = self.allocate_slot()?;
        self.write_slot(slot, Entry { key, acknowledged: version_id, action: FRAGMENT_ACTION, ..Entry::zeroed() });
        self.saved_versions[position].1.insert(index, slot);
        let slots = Some(&self.saved_versions[position].1).filter(|slots| slots.len() == count)?;
        let words = slots.values().flat_map(|&slot| [self.get(slot).key.local, self.get(slot).key.remote]).flatten();
        Some(words.flat_map(u64::to_le_bytes).collect())
    }

    /// Keeps only the latest `count` versions.
    pub(super) fn truncate_saved_versions(&mut self, count: usize) {
        let excess_count = self.saved_versions.len().saturating_sub(count);
        for slot in self.saved_versions.drain(..excess_count).flat_map(|(_, slots)| slots.into_values()) {
            self.entries[slot as usize].action = 0;
            self.free_slots.push(slot);
        }
    }
}
