//! What the API asks of a store node: reads, writes and waits.

use std::time::Duration;

use epochwall_consensus::ProposeError;
use epochwall_protocol::command::{Command, Outcome, Refusal, Request};
use epochwall_protocol::leader::{BULK_ITEM_COUNT, Condition, Leader, WatchId};
use epochwall_protocol::replica::Replica;
use epochwall_protocol::state::{State, Tables};
use epochwall_protocol::{HostIndex, SessionId, Time};
use epochwall_relay::read_clock;
use tokio::sync::{Semaphore, oneshot};

use crate::Store;
use crate::machine::Core;

/// Further writes are refused as overload.
const UNCOMMITTED_WRITE_LIMIT: usize = 4096;
/// A write of this size waits its turn, and waits for the relays, so that small writes never queue behind many of them.
const LARGE_WRITE_BYTES: usize = 64 << 10;
const CONCURRENT_LARGE_WRITE_LIMIT: usize = 2;
const RELAY_LAG_LIMIT_BYTES: u64 = 16 << 20;
const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("this store node is not the leader")]
    NotLeader,
    #[error("the leader changed before the write was known to be committed")]
    OutcomeUnknown,
    #[error("the store has more than {UNCOMMITTED_WRITE_LIMIT} uncommitted writes")]
    Overloaded,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

pub(crate) struct Admission {
    writes: Semaphore,
    large_writes: Semaphore,
    /// A relay renews no lease while it applies an entry, so it gets one long entry at a time.
    bulk_loads: Semaphore,
    pub(crate) uploads: crate::uploads::Uploads,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            writes: Semaphore::new(UNCOMMITTED_WRITE_LIMIT),
            large_writes: Semaphore::new(CONCURRENT_LARGE_WRITE_LIMIT),
            bulk_loads: Semaphore::new(1),
            uploads: Default::default(),
        }
    }
}

impl Store {
    /// Reads the local state, which may be stale. `read` holds up the apply path. Returns `None` until it is loaded.
    pub fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Option<T> {
        self.0.machine.core.lock().replica.as_ref().map(|replica| read(&replica.state))
    }

    /// Returns a copy of the local tables in constant time.
    pub fn get_tables(&self) -> Option<Tables> {
        self.read_state(|state| Tables::clone(state))
    }

    pub fn read_leader<T>(&self, read: impl FnOnce(&Leader, &State, Time) -> T) -> Result<T, StoreError> {
        match &*self.0.machine.core.lock() {
            Core { leader: Some(leader), replica: Some(replica), .. } => Ok(read(leader, &replica.state, read_clock())),
            _ => Err(StoreError::NotLeader),
        }
    }

    /// Returns once the request is committed and applied. Calls `on_queued` once no later request can overtake it.
    pub async fn submit(&self, request: Request, on_queued: impl FnOnce()) -> Result<Outcome, StoreError> {
        let admission = &self.0.admission;
        let _permit = admission.writes.try_acquire().map_err(|_| StoreError::Overloaded)?;
        let is_bulk = match &request.command {
            Command::BulkLoad { policies, vms } => policies.len() + vms.len() >= BULK_ITEM_COUNT,
            Command::EditBulk(bulk) => bulk.policies.len() + bulk.vms.len() >= BULK_ITEM_COUNT,
            _ => false,
        };
        let is_chunk = matches!(request.command, Command::ExtendUpload { .. });
        let data = request.encode();
        drop(request);
        let (mut _bulk_permit, mut _large_permit) = (None, None);
        if is_bulk {
            _bulk_permit = admission.bulk_loads.acquire().await.ok();
            self.poll_leader(|leader, replica, now| leader.is_ready_for_bulk_entry(&replica.state, now)).await?;
        }
        if data.len() >= LARGE_WRITE_BYTES && !is_chunk {
            _large_permit = admission.large_writes.acquire().await.ok();
            self.wait_for_relays().await?;
        }
        match self.0.consensus.propose_and_notify(data, on_queued).await {
            Ok(output) => Ok(output?),
            Err(ProposeError::NotLeader) => Err(StoreError::NotLeader),
            Err(ProposeError::OutcomeUnknown) => Err(StoreError::OutcomeUnknown),
            Err(ProposeError::TooLarge(size_bytes)) => Err(Refusal::TooLarge(size_bytes).into()),
        }
    }

    /// Returns true once `condition` holds, or false if it never will. Cancel-safe.
    pub async fn wait_for(&self, condition: Condition) -> Result<bool, StoreError> {
        let (watcher, result) = oneshot::channel();
        let id = {
            let mut guard = self.0.machine.core.lock();
            let Core { leader: Some(leader), replica: Some(replica), watchers, next_id, .. } = &mut *guard else {
                return Err(StoreError::NotLeader);
            };
            *next_id += 1;
            let id = *next_id;
            watchers.insert(id, watcher);
            leader.watch(&replica.state, id, condition.clone());
            self.0.machine.perform_actions(guard);
            id
        };
        let mut registration = WatchRegistration { store: self, id, condition: Some(condition) };
        let result = result.await;
        registration.condition = None;
        result.map_err(|_| StoreError::NotLeader)
    }

    /// See [`Leader::force_expiry`].
    pub fn force_expiry(&self, host: HostIndex, session: SessionId) -> Result<(), StoreError> {
        let result =
            self.0.machine.update_leader(|leader, replica, _| leader.force_expiry(&replica.state, host, session));
        result.ok_or(StoreError::NotLeader)
    }

    /// Waits until the relays lag by at most [`RELAY_LAG_LIMIT_BYTES`] of the log.
    pub(crate) async fn wait_for_relays(&self) -> Result<(), StoreError> {
        self.poll_leader(|leader, replica, now| {
            let relayed_revision = leader.get_relayed_revision(&replica.state, now);
            replica.count_bytes_after(relayed_revision) <= Some(RELAY_LAG_LIMIT_BYTES)
        })
        .await
    }

    /// Waits until `is_ready` returns true.
    async fn poll_leader(&self, is_ready: impl Fn(&mut Leader, &Replica, Time) -> bool) -> Result<(), StoreError> {
        while !self.0.machine.update_leader(&is_ready).ok_or(StoreError::NotLeader)? {
            tokio::time::sleep(ADMISSION_POLL_INTERVAL).await;
        }
        Ok(())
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
        core.leader.iter_mut().for_each(|leader| leader.unwatch(self.id, condition));
    }
}
