//! Follows a dependency's [`RevocationRecord`] through its edits. The store and the hosts do that with the same code.

use epochwall_address_set::AddressDelta;
use epochwall_policy::{RevocationRecord, RuleDelta};
use serde::{Deserialize, Serialize};

use crate::Revision;
use crate::content::{Delta, DependencyId};

/// 16 minutes at 2,000 removals per second. Only the addresses of VMs can fill it.
const MAX_REMOVED_GROUP_MEMBERS: usize = 2_000_000;
/// An address set keeps this many removed members, and twice as many more as it has members. So its owner's quota bounds them.
const BASE_REMOVED_SET_MEMBERS: usize = 1_024;

/// A record with the last version whose edit it has. It also serves every earlier version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedRecord {
    pub version: Revision,
    pub record: RevocationRecord,
}

impl VersionedRecord {
    /// Returns the record of a version that has arrived without one.
    pub fn from_unknown_version(version: Revision) -> Self {
        Self { version, record: RevocationRecord::from_pruned_revision(version.0) }
    }

    /// Returns a record that has every edit through `version`.
    pub fn get_record(&self, version: Revision) -> RevocationRecord {
        if version <= self.version { self.record.clone() } else { RevocationRecord::from_pruned_revision(version.0) }
    }
}

/// An edit that a record can follow.
pub trait Revocation {
    /// `item_count` is the number of rules or prefixes that `id` has after the edit. Without it, a set has the limit of a
    /// group until its next edit.
    fn add_to_record(
        &self,
        record: &mut RevocationRecord,
        version: Revision,
        id: &DependencyId,
        item_count: Option<usize>,
    );
}

impl Revocation for RuleDelta {
    fn add_to_record(&self, record: &mut RevocationRecord, version: Revision, _: &DependencyId, _: Option<usize>) {
        record.add_rule_edit(version.0, self);
    }
}

impl Revocation for AddressDelta {
    fn add_to_record(
        &self,
        record: &mut RevocationRecord,
        version: Revision,
        id: &DependencyId,
        item_count: Option<usize>,
    ) {
        let member_limit = match (id, item_count) {
            (DependencyId::Group { .. }, _) | (_, None) => MAX_REMOVED_GROUP_MEMBERS,
            (_, Some(item_count)) => BASE_REMOVED_SET_MEMBERS + 2 * (item_count + self.removed.len()),
        };
        record.add_member_edit(version.0, self, member_limit);
    }
}

impl Revocation for Delta {
    fn add_to_record(
        &self,
        record: &mut RevocationRecord,
        version: Revision,
        id: &DependencyId,
        item_count: Option<usize>,
    ) {
        match self {
            Self::Rules(delta) => delta.add_to_record(record, version, id, item_count),
            Self::Addresses(delta) => delta.add_to_record(record, version, id, item_count),
        }
    }
}
