//! Merges the edits of an address set until a host needs them.
//!
//! An edit doubles the cost of an update, which for a fleet-wide list on 100,000 hosts is about four cores
//! (journal/shared-policies.md). A host whose gates are all open and current confirms such an edit at once, so the centre
//! sees the same if it gets the effect without the edit. It gets the merged edits with the next effect that changes more
//! than content, or before a preparation of the set, for which it asks for a delta from its version.

use std::sync::Arc;

use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{
    Announcement, ChainedEffect, ContentSource, Effect, EffectKind, Report, RuleChanges,
};

#[derive(Default)]
pub(crate) struct DeferredSetEdits {
    /// At most one for each set. Its edit leads on from the version that the host has.
    announcements: Vec<Announcement>,
    /// The host's last report shows no migration and no closed or lagging gate, and it has had only edits since.
    is_settled: bool,
    /// The newest effect that arrived before its predecessor. The host applies it later by itself.
    early_revision: Revision,
}

fn get_base_version(announcement: &Announcement) -> Option<Revision> {
    if let ContentSource::Edit(edit) = &announcement.source { Some(edit.base) } else { None }
}

fn has_only_edits(changes: &RuleChanges) -> bool {
    changes.vms.is_empty()
        && changes.removed_vms.is_empty()
        && changes.fleet.is_none()
        && changes.references.is_empty()
        && changes.dependencies.iter().all(|announcement| get_base_version(announcement).is_some())
}

impl DeferredSetEdits {
    pub fn record_report(&mut self, report: &Report) {
        self.is_settled = report.statuses.is_empty() && report.lagging.is_empty() && report.preparing.is_empty();
    }

    /// Changes the `effects` of an update for a host that has `received` that revision. Returns the number of edits that
    /// it has deferred.
    pub fn rewrite_effects(&mut self, effects: &mut Vec<ChainedEffect>, mut received: Revision) -> u64 {
        let (mut deferred_count, mut inserted_effects) = (0, Vec::new());
        for (index, ChainedEffect { previous, effect }) in effects.iter_mut().enumerate() {
            if *previous > received {
                self.early_revision = self.early_revision.max(effect.revision);
                continue;
            }
            if effect.revision <= received {
                continue;
            }
            self.is_settled &= received >= self.early_revision;
            let previous_revision = std::mem::replace(&mut received, effect.revision);
            match &effect.kind {
                EffectKind::Rules(changes) if self.is_settled && has_only_edits(changes) => {
                    let is_set = |announcement: &Announcement| matches!(announcement.body.id, DependencyId::Set(_));
                    if !changes.dependencies.iter().any(is_set) {
                        continue;
                    }
                    if let [announcement] = &changes.dependencies[..]
                        && self.merge_edit(announcement)
                    {
                        deferred_count += 1;
                        Arc::make_mut(effect).kind = EffectKind::Rules(RuleChanges::default());
                        continue;
                    }
                }
                EffectKind::Rules(_) | EffectKind::Host(_) => {}
                // A preparation has no room for edits, so they take the revision of its upload's last chunk.
                EffectKind::Prepare(keys) if keys.iter().any(|key| self.has_deferred_edit(&key.id)) => {
                    let revision = effect.revision.saturating_sub(1);
                    if revision > previous_revision {
                        let dependencies = std::mem::take(&mut self.announcements);
                        let kind = EffectKind::Rules(RuleChanges { dependencies, ..RuleChanges::default() });
                        let effect = Arc::new(Effect { history: effect.history, era: effect.era, revision, kind });
                        inserted_effects.push((index, ChainedEffect { previous: *previous, effect }));
                    }
                    continue;
                }
                _ => continue,
            }
            self.is_settled = false;
            if !self.announcements.is_empty() {
                let changes = crate::contents::get_rule_changes(Arc::make_mut(effect)).expect("the kind has rules");
                changes.dependencies.splice(..0, self.announcements.drain(..));
            }
        }
        inserted_effects.into_iter().rev().for_each(|(index, chained)| effects.insert(index, chained));
        deferred_count
    }

    fn has_deferred_edit(&self, id: &DependencyId) -> bool {
        self.announcements.iter().any(|announcement| announcement.body.id == *id)
    }

    /// Returns false if the edit does not follow the deferred ones. All edits are empty, so only their versions merge.
    fn merge_edit(&mut self, announcement: &Announcement) -> bool {
        let Some(merged) = self.announcements.iter_mut().find(|other| other.body.id == announcement.body.id) else {
            self.announcements.push(announcement.clone());
            return true;
        };
        match &mut merged.source {
            ContentSource::Edit(edit) if get_base_version(announcement) == Some(edit.version) => {
                Arc::make_mut(edit).version = announcement.body.revision;
                merged.body = announcement.body.clone();
                true
            }
            _ => false,
        }
    }
}
