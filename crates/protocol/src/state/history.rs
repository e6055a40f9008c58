//! Bounds the memory that a tenant's policy histories use.
//!
//! Each policy keeps its last edit, whose size the quota of rules bounds. The older edits of all of a tenant's policies
//! share a budget that follows the size of its rules.

use std::sync::Arc;

use epochwall_policy::Id;

use super::{State, get_policy_owner};
use crate::released;

/// A tenant's budget is this, plus half the size of its rules.
const BASE_BUDGET_BYTES: u64 = 8 << 20;
/// Keeps one entry short. An entry adds at most one version, so a tenant above its budget converges.
const DROPPED_VERSION_LIMIT: usize = 64;

impl State {
    /// While the owner of `policy` exceeds its budget, its largest history loses its oldest version.
    pub(super) fn trim_histories(&mut self, policy: &Id) {
        let Some(tenant) = get_policy_owner(policy).filter(|_| self.feature_level > released::FEATURE_LEVEL) else {
            return;
        };
        for _ in 0..DROPPED_VERSION_LIMIT {
            let usage = self.get_usage(tenant);
            if usage.older_history_bytes <= BASE_BUDGET_BYTES + usage.rule_bytes / 2 {
                return;
            }
            let (_, id) = self.indexes.history_sizes[tenant].last().expect("older_history_bytes is not 0").clone();
            let largest = Arc::make_mut(self.tables.policies.get_mut(&id).expect("history_sizes lists only policies"));
            let old_usage = largest.get_usage();
            let version = largest.drop_oldest_version();
            self.indexes.replace_usage(&id, old_usage, largest.get_usage());
            self.effects.discard(version.get_size_bytes(), version);
        }
    }
}
