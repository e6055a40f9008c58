//! The records of a table's array that are not connections. They are in its file and in its exports too.
//!
//! Each has zero in place of [`Entry::expiry`], so the code for connections takes it for a free entry, and its kind in
//! place of [`Entry::action`]. That code may overwrite the `reserved` fields.

use az::SaturatingAs;
use bytemuck::{Pod, Zeroable};

use super::entry::Entry;

/// A file with a slot of another kind counts as incomplete.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum SlotKind {
    Header = 0x80,
    EarlierRules = 0xe0,
    FilterBlock = 0xf0,
    FlowRange = 0xff,
}

impl SlotKind {
    /// Every [`epochwall_policy::Action`] is lower.
    pub const LOWEST: u8 = Self::Header as u8;
}

/// A part of the record of evicted flows, or of [`super::earlier_rules`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Slot {
    pub words: [u64; 5],
    zero_expiry: u64,
    expiry_seconds: u32,
    reserved_word: u32,
    pub ports: [u16; 2],
    reserved_bytes: [u8; 2],
    kind: u8,
    reserved_byte: u8,
}

impl Slot {
    /// `expiry` is in milliseconds of the clock, and is rounded up to whole seconds.
    pub fn new(kind: SlotKind, words: [u64; 5], ports: [u16; 2], expiry: u64) -> Self {
        Self { words, ports, expiry_seconds: expiry.div_ceil(1000).saturating_as(), kind: kind as u8, ..Self::zeroed() }
    }

    /// Returns `None` unless `entry` is a slot of `kind`.
    #[inline]
    pub fn from_entry(entry: &Entry, kind: SlotKind) -> Option<&Self> {
        (entry.expiry == 0 && entry.action == kind as u8).then(|| bytemuck::cast_ref(entry))
    }

    pub fn get_expiry(&self) -> u64 {
        u64::from(self.expiry_seconds) * 1000
    }
}

/// Until when a table may lack flows that no host can deliver. Times are milliseconds of the clock, and stay after they
/// have passed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct GapExpiries {
    /// Any flow may be missing. UDP's expiry is second, and the first is that of the other protocols.
    pub loss: [u64; 2],
    /// The latest expiry of an evicted flow.
    pub eviction: u64,
}

/// The first record of every table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Header {
    /// The table has what any host forwarded under the VM's versions before this one. A late gap starts here.
    pub complete_version: u64,
    pub gap_expiries: GapExpiries,
    /// The position of the first [`super::entry::Stamp`] in the file.
    pub stamp_offset: u64,
    zero_expiry: u64,
    /// The records in the file, including this one.
    pub record_count: u32,
    reserved_word: u32,
    /// 1 once records have been written to private memory instead of the file.
    pub is_file_incomplete: u32,
    reserved_bytes: [u8; 2],
    kind: u8,
    reserved_byte: u8,
}

impl Header {
    pub fn new(stamp_offset: u64, record_count: u32) -> Self {
        Self { stamp_offset, record_count, kind: SlotKind::Header as u8, ..Self::zeroed() }
    }

    pub fn from_entry(entry: &Entry) -> Option<&Self> {
        Slot::from_entry(entry, SlotKind::Header).map(bytemuck::cast_ref)
    }
}
