//! Evidence that an earlier process did not release a staged VM, for a successor that has lost the VM's table and label.
//!
//! It is recorded just after a release, so a crash can leave it stale. It therefore only ends the leader's wait for a
//! target that states no handoff, which is safe either way, and never answers a repeated release.

use epochwall_policy::Id;
use epochwall_protocol::{Epoch, HistoryId, Time};
use serde::{Deserialize, Serialize};

use super::{Agent, AgentAction, ORPHAN_RETENTION, RuleIndex};

/// A VM that this host forwards for at `epoch`, while a later epoch is staged on another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedSource {
    vm: Id,
    history: HistoryId,
    epoch: Epoch,
}

#[derive(Clone, Debug, Default)]
pub(super) struct InheritedSources {
    sources: Vec<StagedSource>,
    /// Set by the first session.
    deadline: Option<Time>,
}

impl InheritedSources {
    pub fn list_epochs(&self) -> impl Iterator<Item = (&Id, Epoch)> {
        self.sources.iter().map(|source| (&source.vm, source.epoch))
    }
}

impl<I> AgentAction<I> {
    /// Returns whether [`Agent::list_staged_sources`] may have changed.
    pub fn changes_transfer(&self) -> bool {
        matches!(self, Self::StartTransfer { .. } | Self::CancelTransfer(_) | Self::SendHandoff { .. })
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Keep this where a later process in this boot finds it, for [`Self::inherit_staged_sources`].
    /// Returns `None` once the agent stops, because the last list then stays true.
    pub fn list_staged_sources(&self) -> Option<Vec<StagedSource>> {
        let history = self.get_session_key().map_or(0, |key| key.history);
        let staging_vms = self.vms.list_unsettled().filter(|(_, vm)| vm.grants.is_staging());
        let sources = staging_vms.filter_map(|(id, vm)| {
            let epoch = vm.grants.permitted_epoch?;
            Some(StagedSource { vm: id.clone(), history, epoch })
        });
        (!self.is_stopping).then(|| sources.collect())
    }

    pub fn inherit_staged_sources(&mut self, sources: Vec<StagedSource>) {
        self.inherited_sources = InheritedSources { sources, deadline: None };
    }

    /// A table's label is exact, so it overrides an inherited source.
    pub(super) fn prune_inherited_sources(&mut self, now: Time) {
        let InheritedSources { sources, deadline } = &mut self.inherited_sources;
        let Some(session) = self.session.as_ref().filter(|_| !sources.is_empty()) else { return };
        let (count, deadline) = (sources.len(), *deadline.get_or_insert(now + ORPHAN_RETENTION));
        sources.retain(|StagedSource { vm, history, .. }| {
            now < deadline
                && *history == session.key.history
                && !self.vms.contains_key(vm)
                && !self.table_records.contains_key(vm)
        });
        if sources.len() != count {
            self.status_inputs = None;
        }
    }
}
