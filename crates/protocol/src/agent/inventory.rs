//! Remembers what the host held before a restore, so that an operator can bring the backup up to date.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use epochwall_policy::Id;

use super::{Agent, RuleIndex};
use crate::messages::{Inventory, InventoryVm, VmView};
use crate::state::{DependencyId, GrantState, VmSpec};
use crate::{HistoryId, Revision};

/// The current history, whose sessions can also end, and the one before it.
const HISTORY_LIMIT: usize = 2;

/// The agent's view at the end of a session.
pub struct FinalView {
    revision: Revision,
    /// Each VM with its view, and whether this host had the right to forward for it.
    vms: Vec<(Id, VmView, bool)>,
    versions: Vec<(DependencyId, Revision)>,
    fleet_version: Revision,
}

#[derive(Clone, Default)]
pub(super) struct FinalViews(BTreeMap<HistoryId, Arc<FinalView>>);

/// The views decide nothing, so they must not distinguish the states of a model check, which hashes this output.
impl fmt::Debug for FinalViews {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FinalViews").finish_non_exhaustive()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Call this before the session's VMs are discarded.
    pub(super) fn record_final_view(&mut self) {
        let Some(position) = self.get_position() else { return };
        let vms = self.vms.iter().map(|(id, vm)| (id.clone(), vm.view.clone(), vm.grants.permitted_epoch.is_some()));
        let view = FinalView {
            revision: position.revision,
            vms: vms.collect(),
            versions: self.cache.list_announced_versions(),
            fleet_version: self.vms.graph.fleet.version,
        };
        let views = &mut self.final_views.0;
        views.insert(position.history, Arc::new(view));
        if views.len() > HISTORY_LIMIT {
            views.pop_first();
        }
    }

    /// Returns the view at the end of the last session before `history`.
    pub fn find_final_view(&self, history: HistoryId) -> Option<Arc<FinalView>> {
        self.final_views.0.range(..history).next_back().map(|(_, view)| view.clone())
    }
}

impl FinalView {
    pub fn build_inventory(&self, backup_revision: Revision) -> Inventory {
        let describe_vm = |(id, view, is_permitted): &(Id, VmView, bool)| {
            let grant = view.get_newest_own_grant().filter(|grant| grant.state != GrantState::Revoked)?;
            Some(InventoryVm {
                id: id.clone(),
                epoch: grant.epoch,
                is_running: *is_permitted || grant.state == GrantState::Pending,
                spec: (view.spec_version > backup_revision).then(|| Box::new(build_spec(view))),
            })
        };
        let changed_dependencies = self.versions.iter().filter(|(_, version)| *version > backup_revision);
        Inventory {
            revision: self.revision,
            vms: self.vms.iter().filter_map(describe_vm).collect(),
            changed_dependencies: changed_dependencies.map(|(id, _)| id.clone()).collect(),
            fleet_version: self.fleet_version,
        }
    }
}

fn build_spec(view: &VmView) -> VmSpec {
    let (operator_policies, policies) = view.policies.split_at(view.operator_policy_count.min(view.policies.len()));
    VmSpec {
        tenant: view.tenant.clone(),
        operator_policies: operator_policies.to_vec(),
        policies: policies.to_vec(),
        identity: view.identity.clone(),
    }
}
