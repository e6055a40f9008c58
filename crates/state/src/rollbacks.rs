//! Each token's last rollbacks of each policy and address set. They outlast the retained history, so that a command can tell
//! whether it may be the repeat of one.

use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_4;

use super::{HISTORY_LIMIT, State, Tables};

impl Tables {
    /// Returns the versions that the last rollbacks of `id` by `token` wrote, newest first. Returns `None` below [`LEVEL_4`].
    pub fn list_rollbacks(&self, id: &DependencyId, token: &Id) -> Option<Vec<Revision>> {
        let versions = self.last_rollbacks.get(id).and_then(|versions| versions.get(token));
        (self.feature_level >= LEVEL_4).then(|| versions.cloned().unwrap_or_default())
    }
}

impl State {
    /// Call this after a write of `id`. `rollback_author` is set if it was a rollback.
    pub(super) fn track_rollback(&mut self, id: DependencyId, rollback_author: Option<&Id>) {
        match (self.get_version(&id), rollback_author) {
            (0, _) => _ = self.tables.last_rollbacks.remove(&id),
            (version, Some(token)) if version == self.revision => {
                let versions = self.tables.last_rollbacks.entry(id).or_default().entry(token.clone()).or_default();
                versions.insert(0, version);
                versions.truncate(HISTORY_LIMIT);
            }
            _ => {}
        }
    }
}
