//! What requests have decided about the list of fleet policies since a restore.

use std::collections::BTreeMap;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{FleetPolicies, HistoryInventory};
use serde::{Deserialize, Serialize};

use crate::Tables;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FleetAnswers {
    /// The revision of the last write of the list.
    list: Option<Revision>,
    /// For each listed policy, the revision of the last write that gave its scope.
    scopes: BTreeMap<Id, Revision>,
}

impl FleetAnswers {
    /// Returns whether requests after `end` have given each part of `list` that may differ from the claim of `inventory`.
    fn covers_claim(&self, list: &FleetPolicies, inventory: &HistoryInventory, end: Revision) -> bool {
        let is_scope_known = |policy: &Id| {
            // An agent of an earlier release does not tell which policies had a scope.
            let was_unscoped = inventory.scoped_fleet_policies.as_ref().is_some_and(|ids| !ids.contains(policy));
            self.scopes.get(policy) > Some(&end) || (was_unscoped && list.get_scope(policy).is_none())
        };
        self.list > Some(end) && list.policies.iter().all(is_scope_known)
    }
}

impl Tables {
    /// Returns whether the list is independent of the backup's, and stays so if it is reverted.
    pub(crate) fn is_fleet_list_answered(&self, inventory: &HistoryInventory, end: Revision) -> bool {
        self.get_fleet_answers().covers_claim(&self.fleet, inventory, end)
            && self.fleet_rollout.pending_revert.as_ref().is_none_or(|pending| {
                let answers = pending.previous_answers.as_ref();
                answers.is_some_and(|answers| answers.covers_claim(&pending.previous, inventory, end))
            })
    }

    pub(crate) fn get_fleet_answers(&self) -> FleetAnswers {
        FleetAnswers {
            list: self.answers.fleet,
            scopes: self.fleet_rollout.scope_answers.0.clone().unwrap_or_default(),
        }
    }

    pub(crate) fn set_fleet_answers(&mut self, FleetAnswers { list, scopes }: FleetAnswers) {
        self.answers.fleet = list;
        self.fleet_rollout.scope_answers = Extension((!scopes.is_empty()).then_some(scopes));
    }

    /// Records that the current entry has written the list, with the scopes of `scoped_policies`.
    pub(crate) fn record_fleet_answer(&mut self, scoped_policies: Vec<Id>) {
        if self.restore_sources.is_empty() {
            return;
        }
        let mut scopes = self.get_fleet_answers().scopes;
        scopes.retain(|policy, _| self.fleet.policies.contains(policy));
        scopes.extend(scoped_policies.into_iter().map(|policy| (policy, self.revision)));
        self.set_fleet_answers(FleetAnswers { list: Some(self.revision), scopes });
    }
}
