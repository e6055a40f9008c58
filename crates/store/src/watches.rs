//! Lets callers wait for the leader's conditions without its lock.
//!
//! Each change is watched from when it is applied. Its author joins that watch, and any other condition is a message.

use std::collections::BTreeMap;

use epochwall_protocol::Revision;
use epochwall_store_core::leader::{Condition, Resolution, WatchId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::coordinator::Input;
use crate::machine::StoreCore;
use crate::{Machine, Store, StoreError};

pub(crate) enum Watcher {
    Caller(oneshot::Sender<Resolution>),
    /// The callers are in [`ChangeWatches`].
    Change(Revision),
}

/// The callers that wait for each unacknowledged change of the current leader.
#[derive(Default)]
pub(crate) struct ChangeWatches(Mutex<BTreeMap<Revision, ChangeWatch>>);

struct ChangeWatch {
    /// That of the first item, if the change is a batch.
    first_revision: Revision,
    senders: Vec<oneshot::Sender<Resolution>>,
}

impl ChangeWatches {
    /// Returns `None` unless the change at `revision` is watched.
    fn join_watch(&self, revision: Revision) -> Option<oneshot::Receiver<Resolution>> {
        let (sender, receiver) = oneshot::channel();
        let mut changes = self.0.lock();
        let (_, watch) = changes.range_mut(revision..).next().filter(|(_, watch)| watch.first_revision <= revision)?;
        let senders = &mut watch.senders;
        // Callers that have stopped waiting must not accumulate while the change does not complete.
        if senders.len() == senders.capacity() {
            senders.retain(|sender| !sender.is_closed());
        }
        senders.push(sender);
        Some(receiver)
    }
}

impl Machine {
    /// Watches the entry that was just applied, if it is a change that the leader has yet to acknowledge.
    pub(crate) fn watch_last_entry(&self, core: &mut StoreCore) {
        if let Some((leader, replica)) = core.node.get_leader_mut()
            && let Some(change) = leader.find_pending_change(replica.revision)
        {
            let (id, first_revision) = (self.allocate_id(), change.first_revision.unwrap_or(replica.revision));
            leader.watch(replica, id, Condition::Acknowledged(replica.revision));
            core.watchers.insert(id, Watcher::Change(replica.revision));
            self.change_watches.0.lock().insert(replica.revision, ChangeWatch { first_revision, senders: Vec::new() });
        }
    }

    pub(crate) fn resolve_watch(&self, core: &mut StoreCore, id: WatchId, resolution: Resolution) {
        // A caller may have stopped waiting.
        match core.watchers.remove(&id) {
            Some(Watcher::Caller(sender)) => _ = sender.send(resolution),
            Some(Watcher::Change(revision)) => {
                let watch = self.change_watches.0.lock().remove(&revision);
                watch.into_iter().flat_map(|watch| watch.senders).for_each(|sender| _ = sender.send(resolution));
            }
            None => {}
        }
    }

    pub(crate) fn cancel_watches(&self, core: &mut StoreCore) {
        core.watchers.clear();
        drop(std::mem::take(&mut *self.change_watches.0.lock()));
    }
}

impl Store {
    /// Returns once `condition` holds, or never will. Cancel-safe.
    pub async fn wait_for(&self, condition: Condition) -> Result<Resolution, StoreError> {
        let machine = &self.0.machine;
        if let Condition::Acknowledged(revision) = condition
            && let Some(result) = machine.change_watches.join_watch(revision)
        {
            return result.await.map_err(|_| StoreError::NotLeader);
        }
        let (id, (sender, result)) = (machine.allocate_id(), oneshot::channel());
        machine.send_input(Input::Watch(id, condition.clone(), sender));
        let mut registration = WatchRegistration { machine, id, condition: Some(condition) };
        let result = result.await;
        registration.condition = None;
        result.map_err(|_| StoreError::NotLeader)
    }
}

/// Removes a watch whose caller has stopped waiting.
struct WatchRegistration<'a> {
    machine: &'a Machine,
    id: WatchId,
    /// `None` once the watch is resolved.
    condition: Option<Condition>,
}

impl Drop for WatchRegistration<'_> {
    fn drop(&mut self) {
        if let Some(condition) = self.condition.take() {
            self.machine.send_input(Input::Unwatch(self.id, condition));
        }
    }
}
