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

/// This many acknowledged changes are remembered for authors that resume late. Each would otherwise cost the coordinator an
/// update, just when the leader is busiest.
const ACKNOWLEDGED_LIMIT: usize = 8_192;

pub(crate) enum Watcher {
    Caller(oneshot::Sender<Resolution>),
    /// The callers are in [`ChangeWatches`].
    Change(Revision),
}

/// The callers that wait for each unacknowledged change of the current leader.
#[derive(Default)]
pub(crate) struct ChangeWatches {
    pending: Mutex<BTreeMap<Revision, ChangeWatch>>,
    /// The last and the first revision of each of the newest changes that this leader has acknowledged.
    acknowledged: Mutex<BTreeMap<Revision, Revision>>,
}

struct ChangeWatch {
    /// That of the first item, if the change is a batch.
    first_revision: Revision,
    senders: Vec<oneshot::Sender<Resolution>>,
}

impl ChangeWatches {
    /// Returns `None` unless the change at `revision` is watched.
    fn join_watch(&self, revision: Revision) -> Option<oneshot::Receiver<Resolution>> {
        let (sender, receiver) = oneshot::channel();
        let mut changes = self.pending.lock();
        let (_, watch) = changes.range_mut(revision..).next().filter(|(_, watch)| watch.first_revision <= revision)?;
        let senders = &mut watch.senders;
        // Callers that have stopped waiting must not accumulate while the change does not complete.
        if senders.len() == senders.capacity() {
            senders.retain(|sender| !sender.is_closed());
        }
        senders.push(sender);
        Some(receiver)
    }

    fn record_acknowledgement(&self, first_revision: Revision, revision: Revision) {
        let mut changes = self.acknowledged.lock();
        changes.insert(revision, first_revision);
        if changes.len() > ACKNOWLEDGED_LIMIT {
            changes.pop_first();
        }
    }

    fn is_recently_acknowledged(&self, revision: Revision) -> bool {
        self.acknowledged.lock().range(revision..).next().is_some_and(|(_, &first_revision)| first_revision <= revision)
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
            self.change_watches
                .pending
                .lock()
                .insert(replica.revision, ChangeWatch { first_revision, senders: Vec::new() });
        }
    }

    /// Returns the senders that `resolution` is due to.
    pub(crate) fn resolve_watch(
        &self,
        core: &mut StoreCore,
        id: WatchId,
        resolution: Resolution,
    ) -> Vec<oneshot::Sender<Resolution>> {
        match core.watchers.remove(&id) {
            Some(Watcher::Caller(sender)) => vec![sender],
            Some(Watcher::Change(revision)) => {
                let Some(watch) = self.change_watches.pending.lock().remove(&revision) else { return Vec::new() };
                if resolution.is_met {
                    self.change_watches.record_acknowledgement(watch.first_revision, revision);
                }
                watch.senders
            }
            None => Vec::new(),
        }
    }

    pub(crate) fn cancel_watches(&self, core: &mut StoreCore) {
        core.watchers.clear();
        self.change_watches.acknowledged.lock().clear();
        drop(std::mem::take(&mut *self.change_watches.pending.lock()));
    }
}

impl Store {
    /// Returns once `condition` holds, or never will. Cancel-safe.
    pub async fn wait_for(&self, condition: Condition) -> Result<Resolution, StoreError> {
        let machine = &self.0.machine;
        if let Condition::Acknowledged(revision) = condition {
            if let Some(result) = machine.change_watches.join_watch(revision) {
                return result.await.map_err(|_| StoreError::NotLeader);
            }
            if machine.change_watches.is_recently_acknowledged(revision) && matches!(self.get_suspension(), Ok(None)) {
                return Ok(true.into());
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_items_of_the_newest_acknowledged_changes_are_remembered() {
        let watches = ChangeWatches::default();
        let list_remembered = || Vec::from_iter((0..10).filter(|&it| watches.is_recently_acknowledged(Revision(it))));
        watches.record_acknowledgement(Revision(7), Revision(7));
        watches.record_acknowledgement(Revision(2), Revision(4));
        assert_eq!(list_remembered(), [2, 3, 4, 7]);
        (11..10 + ACKNOWLEDGED_LIMIT as u64).map(Revision).for_each(|it| watches.record_acknowledgement(it, it));
        assert_eq!(list_remembered(), [7]);
    }
}
