//! Each token's last rollbacks of each policy and address set. They outlast the retained history, so that a command can tell
//! whether it may be the repeat of one.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};

use super::{Collection, HISTORY_LIMIT, State, Tables, Versioned};

impl Tables {
    /// Returns the versions that the last rollbacks of `id` by `token` wrote, newest first. Returns `None` if an edit in the
    /// history is from before [`LEVEL_4`], because it may be an unrecorded rollback.
    pub fn list_rollbacks(&self, id: &DependencyId, token: &Id) -> Option<Vec<Revision>> {
        let oldest_edit = match id {
            DependencyId::Policy(id) => self.policies.get(id).and_then(|policy| find_oldest_edit(policy)),
            _ => self.find_addresses(id).and_then(|addresses| find_oldest_edit(&addresses)),
        };
        let has_untracked_edit = oldest_edit.is_some_and(|version| Some(version) <= self.rollback_tracking_start);
        let versions = self.last_rollbacks.get(id).and_then(|versions| versions.get(token));
        (self.feature_level >= LEVEL_4 && !has_untracked_edit).then(|| versions.cloned().unwrap_or_default())
    }

    /// Call this before the feature level rises to `level`.
    pub(super) fn start_rollback_tracking(&mut self, level: FeatureLevel) {
        if self.feature_level < LEVEL_4 && level >= LEVEL_4 {
            self.rollback_tracking_start = Some(self.revision);
        }
    }
}

fn find_oldest_edit<C: Collection>(record: &Versioned<C>) -> Option<Revision> {
    record.history.iter().find(|version| version.edit.is_some()).map(|version| version.version)
}

impl State {
    /// Call this after a write of `id`. `rollback_author` is set if it was a rollback.
    pub(super) fn track_rollback(&mut self, id: DependencyId, rollback_author: Option<&Id>) {
        match (self.get_version(&id), rollback_author) {
            (Revision::ZERO, _) => _ = self.tables.last_rollbacks.remove(&id),
            (version, Some(token)) if version == self.revision => {
                let versions = self.tables.last_rollbacks.entry(id).or_default().entry(token.clone()).or_default();
                versions.insert(0, version);
                versions.truncate(HISTORY_LIMIT);
            }
            _ => {}
        }
    }
}
