//! The list of fleet policies, its scopes and its revert, as the accepted commands define them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::messages::{FleetPolicies, Scope, Scopes};
use epochwall_protocol::{HistoryId, Revision, Time};
use epochwall_state::FleetWrite;
use epochwall_state::command::Command;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct List {
    policies: Vec<Id>,
    scopes: BTreeMap<Id, Scope>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fleet {
    pub version: Revision,
    list: List,
    salt: Option<u64>,
    /// The list that may return, and the earliest time at which it may. That is `Time::MAX` after a restore.
    revert: Option<(List, Time)>,
}

impl Fleet {
    pub fn get_policies(&self) -> &[Id] {
        &self.list.policies
    }

    pub fn list_vm_policies(&self, vm: &Id, tenant: &Id) -> Vec<Id> {
        let List { policies, scopes } = self.list.clone();
        let scopes = Extension(self.salt.map(|salt| Arc::new(Scopes { salt, by_policy: scopes })));
        FleetPolicies { policies, scopes, ..FleetPolicies::default() }.list_vm_policies(vm, tenant).cloned().collect()
    }

    pub fn record_restore(&mut self, source_history: HistoryId) {
        self.salt.get_or_insert(source_history);
        self.revert.iter_mut().for_each(|(_, earliest)| *earliest = Time::MAX);
    }

    /// Fails if `command` should have been refused.
    pub fn record(
        &mut self,
        command: &Command,
        revision: Revision,
        history: HistoryId,
        now: Time,
    ) -> Result<(), String> {
        match command.clone() {
            Command::SetFleetPolicies { policies } => {
                self.record_write(FleetWrite { policies, ..FleetWrite::default() }, revision, now);
            }
            Command::WriteFleetPolicies(write) => self.record_write(*write, revision, now),
            Command::ConfirmFleetPolicies { version } if version == self.version => self.revert = None,
            Command::RevertFleetPolicies { version } => match self.revert.take() {
                Some((list, earliest)) if version == self.version && now >= earliest => {
                    (self.list, self.version) = (list, revision);
                }
                revert => {
                    return Err(format!("the fleet policies {version} were reverted at {now:?}, with {revert:?}"));
                }
            },
            command => return Err(format!("{command:?} was accepted at the fleet's version {}", self.version)),
        }
        self.salt = self.salt.or((!self.list.scopes.is_empty()).then_some(history));
        Ok(())
    }

    fn record_write(
        &mut self,
        FleetWrite { policies, scopes, revert_after_ms }: FleetWrite,
        revision: Revision,
        now: Time,
    ) {
        let mut scopes = scopes.unwrap_or_else(|| self.list.scopes.clone());
        scopes.retain(|policy, _| policies.contains(policy));
        let previous = std::mem::replace(&mut self.list, List { policies, scopes });
        // A store node's clock may run 1% fast.
        let earliest = revert_after_ms.map(|timeout_ms| now + Duration::from_millis(timeout_ms) * 99 / 100);
        if previous != self.list {
            self.version = revision;
            self.revert = earliest.map(|earliest| (previous, earliest));
        } else {
            // A repeat with a timeout restarts a suspended timer.
            self.revert = self.revert.take().zip(earliest).map(|((list, first), earliest)| (list, first.min(earliest)));
        }
    }
}
