//! Bounds the memory that a tenant's histories use.
//!
//! Each policy and address set keeps its last edit, whose size the quota of rules bounds. The older edits of all of a tenant's records
//! share a budget that follows the size of its rules.

use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::DependencyId;

use super::{Collection, State};
use crate::released;

/// A tenant's budget is this, plus half the size of its rules.
const BASE_BUDGET_BYTES: u64 = 8 << 20;
/// Keeps one entry short. An entry adds at most one version, so a tenant above its budget converges.
const DROPPED_VERSION_LIMIT: usize = 64;

impl State {
    /// While the owner of `id` exceeds its budget, its largest history loses its oldest version.
    pub(super) fn trim_histories(&mut self, id: &DependencyId) {
        let Some(tenant) = id.get_owner().filter(|_| self.feature_level > released::FEATURE_LEVEL) else {
            return;
        };
        for _ in 0..DROPPED_VERSION_LIMIT {
            let usage = self.get_usage(tenant);
            if usage.older_history_bytes <= BASE_BUDGET_BYTES + usage.rule_bytes / 2 {
                return;
            }
            let (_, largest) = self.indexes.history_sizes[tenant].last().expect("older_history_bytes is not 0");
            match largest.clone() {
                DependencyId::Policy(id) => self.drop_oldest_version::<RuleSet>(id),
                DependencyId::Set(id) => self.drop_oldest_version::<AddressSet>(id),
                DependencyId::Group { .. } => unreachable!("a group counts toward no quota"),
            }
        }
    }

    fn drop_oldest_version<C: Collection>(&mut self, id: Id) {
        let record = Arc::make_mut(C::get_table_mut(&mut self.tables).get_mut(&id).expect("history_sizes lists it"));
        let old_usage = record.get_usage();
        let version = record.drop_oldest_version();
        self.indexes.replace_usage(&C::qualify_id(id), old_usage, record.get_usage());
        self.effects.discard(version.get_size_bytes(), version);
    }
}
