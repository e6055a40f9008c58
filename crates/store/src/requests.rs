//! What the API asks of a store node: reads and waits.

use epochwall_clock::read_authority_clock;
use epochwall_protocol::{HostIndex, SessionId, Time};
use epochwall_state::command::Refusal;
use epochwall_state::{State, Tables};
use epochwall_store_core::Replica;
use epochwall_store_core::leader::{Condition, Leader, Resolution, WatchId};
use tokio::sync::oneshot;

use crate::Store;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("this store node is not the leader")]
    NotLeader,
    #[error("the leader changed before the write was known to be committed")]
    OutcomeUnknown,
    #[error("the store is accepting changes faster than it can commit and distribute them")]
    Overloaded,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Store {
    /// Reads the local state, which may be stale. `read` holds up the apply path. Returns `None` until it is loaded.
    pub fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Option<T> {
        self.0.machine.core.lock().node.get_state().map(read)
    }

    /// The result changes if a recovery commits entries between two calls.
    pub fn get_eras(&self) -> impl Eq + use<> {
        self.0.machine.core.lock().node.get_eras()
    }

    /// Returns a copy of the local tables in constant time.
    pub fn get_tables(&self) -> Option<Tables> {
        self.read_state(|state| Tables::clone(state))
    }

    pub fn read_leader<T>(&self, read: impl FnOnce(&Leader, &Replica, Time) -> T) -> Result<T, StoreError> {
        let core = self.0.machine.core.lock();
        let (leader, replica) = core.node.get_leader().ok_or(StoreError::NotLeader)?;
        Ok(read(leader, replica, read_authority_clock()))
    }

    /// Returns once `condition` holds, or never will. Cancel-safe.
    pub async fn wait_for(&self, condition: Condition) -> Result<Resolution, StoreError> {
        let (watcher, result) = oneshot::channel();
        let id = self.0.machine.update(|core, _| {
            let id = core.allocate_id();
            let (leader, replica) = core.node.get_leader_mut().ok_or(StoreError::NotLeader)?;
            leader.watch(replica, id, condition.clone());
            core.watchers.insert(id, watcher);
            Ok::<_, StoreError>(id)
        })?;
        let mut registration = WatchRegistration { store: self, id, condition: Some(condition) };
        let result = result.await;
        registration.condition = None;
        result.map_err(|_| StoreError::NotLeader)
    }

    /// See [`Leader::force_expiry`].
    pub fn force_expiry(&self, host: HostIndex, session: SessionId) -> Result<(), StoreError> {
        let result = self
            .0
            .machine
            .update(|core, _| core.node.get_leader_mut().map(|(leader, _)| leader.force_expiry(host, session)));
        result.ok_or(StoreError::NotLeader)
    }

    /// Returns the id of the relay on `link`, which a [trace](epochwall_store_core::leader::LastHop) names.
    pub fn find_relay_id(&self, link: epochwall_protocol::LinkId) -> Option<epochwall_policy::Id> {
        self.0.machine.core.lock().node.get_relays().find_link(link).map(|relay| relay.id.clone())
    }
}

/// Removes a watch whose caller has stopped waiting.
struct WatchRegistration<'a> {
    store: &'a Store,
    id: WatchId,
    /// `None` once the watch is resolved.
    condition: Option<Condition>,
}

impl Drop for WatchRegistration<'_> {
    fn drop(&mut self) {
        let Some(condition) = &self.condition else { return };
        let mut core = self.store.0.machine.core.lock();
        core.watchers.remove(&self.id);
        if let Some((leader, replica)) = core.node.get_leader_mut() {
            leader.unwatch(replica, self.id, condition);
        }
    }
}
