//! The hosts that had a session in a history that a restore has replaced, and that the restored log does not list.

use std::collections::BTreeMap;

use epochwall_policy::Id;
use epochwall_protocol::HistoryId;
use epochwall_state::State;

use super::Leader;

/// Each host has the history of its last session. Relays and the hosts themselves repeat this to every leader.
#[derive(Clone, Debug, Default)]
pub(super) struct LostHosts(BTreeMap<Id, HistoryId>);

impl LostHosts {
    pub fn record_session(&mut self, state: &State, host: &Id, history: HistoryId) {
        if state.find_branch_revision(history).is_some() && state.find_host(host.as_str()).is_none() {
            self.0.insert(host.clone(), history);
        }
    }

    pub fn find_history(&self, state: &State, host: &Id) -> Option<HistoryId> {
        self.0.get(host).copied().filter(|_| state.find_host(host.as_str()).is_none())
    }
}

impl Leader {
    /// Includes the hosts that have joined again since, and those that were removed.
    pub fn list_lost_hosts(&self) -> Vec<Id> {
        self.lost_hosts.0.keys().cloned().collect()
    }
}
