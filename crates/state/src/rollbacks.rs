//! Each token's last rollbacks of each policy and address set. They outlast the retained history, so that a command can tell
//! whether it may be the repeat of one.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};

use super::{Collection, HISTORY_LIMIT, State, Tables, Versioned};

impl Tables {
    /// Returns the versions that the last rollbacks of `id` by `token` wrote, newest first. Returns `None` if the token's last one
    /// may be unrecorded, because it may be an edit from before [`LEVEL_4`].
    pub fn list_rollbacks(&self, id: &DependencyId, token: &Id) -> Option<Vec<Revision>> {
        let oldest_edit = match id {
            DependencyId::Policy(id) => self.policies.get(id).and_then(|policy| find_oldest_edit(policy)),
            _ => self.find_addresses(id).and_then(|addresses| find_oldest_edit(&addresses)),
        };
        let versions = self.last_rollbacks.get(id).and_then(|versions| versions.get(token));
        // Nothing says how old a dropped edit is. A recorded rollback of the token follows it in any case.
        let has_untracked_edit =
            oldest_edit.zip(self.rollback_tracking_start).is_some_and(|((version, has_dropped_versions), start)| {
                version <= start || has_dropped_versions && versions.is_none()
            });
        (self.feature_level >= LEVEL_4 && !has_untracked_edit).then(|| versions.cloned().unwrap_or_default())
    }

    /// Call this before the feature level rises to `level`.
    pub(super) fn start_rollback_tracking(&mut self, level: FeatureLevel) {
        if self.feature_level < LEVEL_4 && level >= LEVEL_4 {
            self.rollback_tracking_start = Some(self.revision);
        }
    }
}

/// Also returns whether the history has dropped versions before that edit.
fn find_oldest_edit<C: Collection>(record: &Versioned<C>) -> Option<(Revision, bool)> {
    let (index, version) = record.history.iter().enumerate().find(|(_, version)| version.edit.is_some())?;
    Some((version.version, index == 0))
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
