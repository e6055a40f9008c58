//! Applies the host's chain of effects to the agent's view. Any link may deliver any of them, late or repeatedly.

use std::collections::BTreeSet;

use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::lineage::{Continuity, Position};
use epochwall_protocol::messages::{
    Announcement, ChainedEffect, ContentSource, Effect, EffectKind, HostState, RuleChanges,
};
use epochwall_protocol::{Revision, Time};

use super::cache::{DependencyUpdate, Index};
use super::{Agent, RuleIndex};

/// The number of effects that are kept while their predecessor is missing. The leader sends further ones again.
const EARLY_EFFECT_LIMIT: usize = 64;
/// One event replaces at most this many indexes in place: one for each policy that names a changed dependency. The users of
/// further ones become outdated, and get one rule version for all effects until their turn.
const REPLACEMENT_LIMIT: usize = 2_048;

impl<I: RuleIndex> Agent<I> {
    pub(super) fn apply_update(&mut self, effects: Vec<ChainedEffect>, now: Time) {
        for chained in effects {
            self.apply_effect(chained, now);
            while let Some(early) = self.session.as_mut().and_then(|session| session.take_next_early_effect()) {
                self.apply_effect(early, now);
            }
        }
    }

    fn apply_effect(&mut self, chained: ChainedEffect, now: Time) {
        if let Some(term) = chained.effect.get_announced_term() {
            return self.session.iter_mut().for_each(|session| session.record_term(chained.effect.history, term));
        }
        // The previous effect's gates close, and its tables are dropped or sent, before this one can reuse a VM's id.
        if self.has_new_view {
            self.update_gates(now);
        }
        let effect = &*chained.effect;
        if let EffectKind::Host(state) = &effect.kind {
            return self.apply_host_state(effect, state, now);
        }
        let Some(session) = self.session.as_mut().filter(|_| !self.is_stopping) else { return };
        if (effect.history, effect.era) != (session.key.history, session.era) || effect.revision <= session.received {
            return;
        }
        if chained.previous > session.received {
            if session.early_effects.len() < EARLY_EFFECT_LIMIT {
                session.early_effects.insert(chained.previous, chained);
            }
            return;
        }
        let previous_revision = std::mem::replace(&mut session.received, effect.revision);
        match &effect.kind {
            EffectKind::Rules(changes) => self.apply_rule_changes(changes, previous_revision, now),
            EffectKind::Witnesses(view) => self.set_witness_view(view),
            EffectKind::Prepare(keys) => self.fetches.prepare_bodies(&mut self.cache, effect.revision, keys, now),
            EffectKind::Host(_) => {}
        }
    }

    fn apply_host_state(&mut self, effect: &Effect, state: &HostState, now: Time) {
        self.abandon_lost_session(effect, state, now);
        let is_applicable = |own: Position| {
            (own.history, own.revision) <= (effect.history, effect.revision)
                && !state.lineage.is_divergent(effect.history, own)
        };
        if self.session.as_ref().is_some_and(|session| !is_applicable(session.get_position())) {
            return;
        }
        self.record_offered_era(effect.history, &state.lineage);
        if !self.adopt_session(effect.history, state.session.as_ref()) {
            return;
        }
        let session = self.session.as_mut().expect("adopt_session has succeeded");
        session.enter_era(effect.era);
        session.record_term(effect.history, state.lineage.get_term());
        let previous_revision = std::mem::replace(&mut session.received, effect.revision);
        // Without a common grant, the VM may have left and returned. Changes in between were acknowledged without this
        // host, so its old rule versions must not open a gate.
        let is_still_held = |id: &Id| {
            let index = state.rules.vms.binary_search_by(|(other, _)| other.cmp(id)).ok();
            index.zip(self.vms.get(id)).is_some_and(|(index, vm)| {
                state.rules.vms[index].1.grants.iter().any(|grant| vm.view.find_own_grant(grant.epoch).is_some())
            })
        };
        let removed_vms: Vec<_> = self.vms.keys().filter(|id| !is_still_held(id)).cloned().collect();
        removed_vms.iter().for_each(|id| self.discard_vm(id));
        self.vms.clear_graph(&state.rules, previous_revision);
        self.set_views(&state.rules, previous_revision, now);
        let cached_ids = self.cache.list_announced_versions().into_iter().map(|(id, _)| id);
        let known_ids = cached_ids.chain(self.fetches.list_keys().map(|key| key.id.clone()));
        self.remove_dependencies(&known_ids.filter(|id| !self.vms.graph.is_used(id)).collect());
        self.apply_announcements(&state.rules, previous_revision, now);
    }

    /// A session that has seen lost entries gets no lease once the log is verified without them.
    fn abandon_lost_session(&mut self, effect: &Effect, state: &HostState, now: Time) {
        // A log that began again from an earlier disk can have a lower era, but so has a late message. Without a lease, the
        // session forwards nothing either way.
        let is_unlisted = state.session.is_none() && !self.has_lease(now);
        let is_lost = |own: Position| {
            own.history == effect.history
                && (own.era < effect.era || is_unlisted)
                && state.lineage.is_divergent(effect.history, own)
        };
        if state.lineage.continuity == Continuity::Verified && self.get_position().is_some_and(is_lost) {
            self.adopt_session(effect.history, None);
            // The log has reused the versions of the cached rules.
            self.cache.enter_history(0);
        }
        let abandoned_position = self.abandoned_session.as_ref().map(|session| session.position);
        if self.session.is_none() && abandoned_position.is_some_and(is_lost) {
            self.cache.enter_history(0);
        }
    }

    fn apply_rule_changes(&mut self, changes: &RuleChanges, previous_revision: Revision, now: Time) {
        if !changes.vms.is_empty() || !changes.removed_vms.is_empty() {
            self.set_views(changes, previous_revision, now);
        } else if changes.fleet.is_some() || !changes.references.is_empty() {
            self.update_dependencies(changes, previous_revision);
        }
        self.apply_announcements(changes, previous_revision, now);
    }

    fn set_views(&mut self, changes: &RuleChanges, previous_revision: Revision, now: Time) {
        self.record_acknowledged_ages(changes, now);
        changes.removed_vms.iter().for_each(|id| self.discard_vm(id));
        for (id, view) in &changes.vms {
            self.vms.set_view(id, view.clone(), previous_revision);
        }
        self.update_dependencies(changes, previous_revision);
        self.update_table_records(now);
        self.has_new_view = true;
    }

    fn update_dependencies(&mut self, changes: &RuleChanges, previous_revision: Revision) {
        self.vms.update_graph(changes, previous_revision);
        let unused_ids = self.vms.graph.take_unused();
        self.remove_dependencies(&unused_ids);
    }

    fn remove_dependencies(&mut self, ids: &BTreeSet<DependencyId>) {
        self.cache.remove_dependencies(ids);
        self.fetches.remove_dependencies(ids);
    }

    /// Gives each affected VM its new version, and then follows the changed grants.
    fn apply_announcements(&mut self, changes: &RuleChanges, previous_revision: Revision, now: Time) {
        let (mut edits, mut replacement_count) = (Vec::new(), self.index_replacements.len());
        for announcement in &changes.dependencies {
            let (id, Some(is_indexed)) = (&announcement.body.id, self.announce_dependency(announcement)) else {
                continue;
            };
            let limit = REPLACEMENT_LIMIT.saturating_sub(replacement_count);
            match (is_indexed && self.has_expected_kind(id)).then(|| self.vms.count_replacements(id, limit)).flatten() {
                Some(count) => {
                    replacement_count += count;
                    edits.push(id);
                }
                None => self.vms.retire_dependency(id, previous_revision),
            }
        }
        // The users of every other changed dependency are outdated by now: a gate gets all of an effect or none.
        edits.into_iter().for_each(|id| self.replace_index(id, previous_revision));
        self.vms.add_eager_versions(&self.cache, changes);
        changes.vms.iter().for_each(|(id, _)| self.follow_grants(id, now));
    }

    /// Returns whether the version is indexed, or `None` if it was already announced or no VM uses it.
    fn announce_dependency(&mut self, Announcement { body, source, revocations }: &Announcement) -> Option<bool> {
        let (id, version) = (&body.id, body.revision);
        if !self.cache.has_entry(id) && !self.vms.graph.is_used(id) {
            return None;
        }
        if !matches!(source, ContentSource::Edit(_)) {
            self.fetches.keep_base_key(&self.cache, body);
        }
        self.fetches.record_key(body);
        if self.cache.get_current(id).0 == version {
            return None;
        }
        let prepared_key = if let ContentSource::Prepared(key) = source { *key } else { version };
        if self.fetches.consume_preparation(id, prepared_key) {
            return Some(self.cache.announce_prepared(id, version, prepared_key, revocations.as_deref().cloned()));
        }
        let edits = if let ContentSource::Edit(edit) = source { vec![edit.clone()] } else { Vec::new() };
        Some(self.cache.announce_version(&DependencyUpdate { id: id.clone(), version, edits }))
    }

    /// A body of the wrong kind must close its gates, which only the path for unsettled VMs does.
    fn has_expected_kind(&self, dependency: &DependencyId) -> bool {
        matches!(self.cache.get_current(dependency).1, Some(Index::Rules(_)))
            == matches!(dependency, DependencyId::Policy(_))
    }

    /// Changes the shared policies in place, and with them the gates of the VMs that have no older version.
    fn replace_index(&mut self, dependency: &DependencyId, previous_revision: Revision) {
        let (version, Some(index)) = self.cache.get_recorded_index(dependency) else { return };
        for handle in self.vms.shared.policies.list_current(dependency, &self.vms.graph) {
            let replacement = self.vms.replace_index(handle, (dependency, version, &index), previous_revision);
            self.index_replacements.extend(replacement);
        }
    }
}
