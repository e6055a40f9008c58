//! Pins the origin of each TCP key that another host may hold.
//!
//! That host may forward without this table's later changes, and cannot tell a later connection with the same ports from
//! the one in its copy. So no connection opens against the copy's origin, until the host has confirmed the copy's removal.

use std::collections::HashMap;

use epochwall_policy::{Direction, protocol};

use super::chunk::Record;
use super::entry::EXPORTED;
use super::export::Removal;
use super::store::ConnectionStore;
use crate::flow::FlowKey;

/// A host that may forward with a copy of the entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyHolder {
    /// The target of a staged migration. It has the exported entries.
    Target,
    /// The source of an undecided migration, to which an abort returns the VM. It has the entries of earlier epochs.
    Source,
}

#[derive(Default)]
pub(super) struct Pins {
    /// Indexed by [`CopyHolder`].
    has_holder: [bool; 2],
    /// The removed TCP entries that another host may still have. Exports pause while the target merges nothing, which
    /// bounds their number.
    removals: HashMap<FlowKey, Removal>,
    /// Those that the requested confirmation covers.
    requested_removals: HashMap<FlowKey, Removal>,
}

impl Pins {
    #[inline(always)]
    fn has_any_holder(&self) -> bool {
        self.has_holder != [false; 2]
    }

    pub fn set_holder(&mut self, holder: CopyHolder, is_present: bool) {
        if std::mem::replace(&mut self.has_holder[holder as usize], is_present) {
            self.clear_if_unused();
        }
    }

    pub fn clear_if_unused(&mut self) {
        if !self.has_any_holder() {
            *self = Self::default();
        }
    }

    pub fn iter_removals(&self) -> impl Iterator<Item = Removal> {
        self.requested_removals.values().chain(self.removals.values()).copied()
    }

    pub fn add_removal(&mut self, removal: Removal) {
        if removal.key.get_protocol() == protocol::TCP {
            self.removals.insert(removal.key, removal);
        }
    }

    /// `record` is a removed or expired entry of this host's previous process.
    pub fn inherit_removal(&mut self, record: &Record) {
        let origin = record.to_entry(0).get_origin();
        self.add_removal(Removal { key: record.key, origin, last_use: record.stamp.last_use });
    }

    /// Returns whether any removal is unconfirmed.
    pub fn start_confirmation(&mut self) -> bool {
        self.requested_removals.extend(self.removals.drain());
        !self.requested_removals.is_empty()
    }

    pub fn finish_confirmation(&mut self) {
        self.requested_removals.clear();
    }
}

impl ConnectionStore {
    #[inline(always)]
    fn is_held_elsewhere(&self, index: u32) -> bool {
        self.get(index).flags & EXPORTED != 0
            || self.pins.has_holder[CopyHolder::Source as usize]
                && self.entries.get_stamps()[index as usize].opened_epoch < self.epoch
    }

    /// Call this before the entry at `index` is removed or gets a new stamp.
    #[inline(always)]
    pub(super) fn keep_pin(&mut self, index: u32) {
        if self.is_held_elsewhere(index) {
            self.pins.add_removal(self.describe_removal(index));
        }
    }

    /// Whether another host may hold the TCP `key` with the opposite of `origin`.
    #[inline(always)]
    pub fn is_origin_refused(&self, key: &FlowKey, hash: u32, origin: Direction) -> bool {
        self.pins.has_any_holder() && self.has_opposite_pin(key, hash, origin)
    }

    /// A NIC can return to the network of any tag.
    #[inline(never)]
    fn has_opposite_pin(&self, key: &FlowKey, hash: u32, origin: Direction) -> bool {
        let mut other_keys = self.iter_nic_tags().map(|tag| key.with_nic_tag(tag)).filter(|other| other != key);
        self.is_key_pinned(key, hash, origin)
            || other_keys.any(|key| self.is_key_pinned(&key, self.hash_key(&key), origin))
    }

    fn is_key_pinned(&self, key: &FlowKey, hash: u32, origin: Direction) -> bool {
        let Pins { removals, requested_removals, .. } = &self.pins;
        let is_opposite_entry = |index| self.get(index).get_origin() != origin && self.is_held_elsewhere(index);
        self.find_any(key, hash).is_some_and(is_opposite_entry)
            || [removals, requested_removals].into_iter().filter_map(|map| map.get(key)).any(|old| old.origin != origin)
    }

    /// Removes the entry that a refused SYN in direction `origin` would have replaced, so that the pin ends with the next
    /// confirmation.
    #[cold]
    pub fn remove_opposite_entry(&mut self, key: &FlowKey, hash: u32, origin: Direction) {
        if let Some(index) = self.find_any(key, hash).filter(|&index| self.get(index).get_origin() != origin) {
            self.remove(index);
        }
    }
}
