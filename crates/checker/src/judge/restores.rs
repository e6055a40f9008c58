//! Replays a restore: each object returns to its state at the source's revision, under a new version and epoch.

use super::model::{Content, Grant, Model, ObjectState, Staging, Unplacement, VmModel, VmState};
use super::restore_gaps::RestoredTables;
use crate::history::{Commit, Fault, History, NEVER, Operation, Restore, Time, VmSpecification, Write};
use crate::rules::VmRules;

impl Model {
    pub fn apply_restore(&mut self, restore: &Restore, history: &History) {
        let &Restore { source_revision, revision, sent } = restore;
        for states in self.objects.values_mut() {
            let source = states.iter().rfind(|state| state.revision <= source_revision).cloned();
            states.extend(source.map(|source| ObjectState { revision, sent, ..source }));
        }
        // The new history acknowledges nothing while a host may forward under the old one.
        let new_writes =
            history.writes.iter().filter(|write| write.commit.is_some_and(|commit| commit.revision > revision));
        let first_acknowledgement = new_writes.filter_map(|write| write.acknowledged).min().unwrap_or(NEVER);
        for vm in self.vms.values_mut() {
            vm.restore_state(restore, first_acknowledgement, &history.faults);
        }
        self.rebuild_dependencies();
    }

    /// Returns whether `write` asked for the value that a restore had already given the VM or the list of fleet policies.
    pub fn is_unchanged_since_restore(&self, write: &Write, commit: Commit, history: &History) -> bool {
        history.restores.iter().any(|restore| restore.revision == commit.revision)
            && match &write.operation {
                Operation::PutVm(specification) => {
                    let state = self.vms.get(&write.object).and_then(|vm| vm.states.last());
                    state.is_some_and(|state| *state.specification == *specification)
                }
                Operation::PutFleetPolicies(list) => {
                    matches!(self.find_content(&write.object), Some(Content::FleetPolicies(restored)) if restored.compute_digest() == list.compute_digest())
                }
                _ => false,
            }
    }
}

impl VmModel {
    /// Whether `incarnation` is `earlier`, or has its table through restores that each found that table intact.
    pub fn has_inherited_table(&self, incarnation: u64, earlier: u64) -> bool {
        let tables = self.restores.iter().find(|tables| tables.revision == incarnation);
        let intact_grant = tables.and_then(RestoredTables::get_intact_epoch).map(|epoch| &self.grants[&epoch]);
        incarnation == earlier || intact_grant.is_some_and(|grant| self.has_inherited_table(grant.incarnation, earlier))
    }

    fn restore_state(&mut self, restore: &Restore, first_acknowledgement: Time, faults: &[Fault]) {
        let &Restore { source_revision, revision, sent } = restore;
        self.allow_closing(sent);
        self.grants.values_mut().for_each(|grant| grant.fenced_from = grant.fenced_from.min(first_acknowledgement));
        if let Some(state) = self.states.last_mut() {
            state.obsolete_from = state.obsolete_from.min(first_acknowledgement);
        }
        let source = self.states.iter().rfind(|state| state.revision <= source_revision);
        let source_incarnation = source.and_then(|state| state.incarnation);
        let tables = RestoredTables::new(self, restore, source_incarnation, first_acknowledgement, faults);
        let (specification, rules) =
            source.map(|state| (VmSpecification::clone(&state.specification), state.rules.clone())).unwrap_or_default();
        self.restores.push(tables);
        self.states.push(VmState {
            revision,
            sent,
            // Only the connections of an intact table outlast this; see `has_inherited_table`.
            incarnation: source_incarnation.map(|_| revision),
            cause: "restore",
            specification: VmSpecification { is_observed: false, ..specification }.into(),
            rules: VmRules { is_observed: false, ..rules },
            obsolete_from: NEVER,
        });
        let latest = self.grants.values().rfind(|grant| grant.revision <= source_revision);
        let unplacement = self.unplacements.iter().rfind(|unplacement| unplacement.revision <= source_revision);
        if let Some(&unplacement) = unplacement
            && Some(unplacement.incarnation) == source_incarnation
            && latest.is_none_or(|grant| grant.revision < unplacement.revision)
        {
            return self.unplacements.push(Unplacement { incarnation: revision, revision, sent, ..unplacement });
        }
        let Some(latest) = latest.filter(|grant| Some(grant.incarnation) == source_incarnation) else { return };
        let mut grant = Grant::new(&latest.host, revision, revision, sent);
        let is_open = |staging: &Staging| {
            !staging.is_recovered() && staging.resolution.is_none_or(|(revision, _)| revision > source_revision)
        };
        if let Some(staging) = latest.staging.filter(is_open) {
            grant.staging = Some(Staging { epoch: revision, sent, confirmed: NEVER, resolution: None, ..staging });
            grant.may_open_from = NEVER;
        }
        self.grants.insert(revision, grant);
    }
}
