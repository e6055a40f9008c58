//! Proposes a large write as chunks, and then commits it with one short entry.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochwall_clock::read_authority_clock;
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use epochwall_state::{Upload, UploadChunk, UploadId, UploadPlan};
use parking_lot::Mutex;
use tokio::sync::{RwLock, Semaphore, oneshot};

use crate::chunk_pacer::ChunkPacer;
use crate::{Store, StoreError};

/// The uncommitted chunks of all uploads, and so the most that a small write can wait for.
const WINDOW_CHUNK_COUNT: usize = 6;
const FREE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Uploads {
    window: Arc<Semaphore>,
    pacer: Mutex<ChunkPacer>,
    /// One upload of each tenant competes for the window, whose queue is first in, first out.
    tenant_locks: KeyedLocks<Option<Id>>,
    write_locks: KeyedLocks<DependencyId>,
    attempt_locks: KeyedLocks<u128>,
}

impl Default for Uploads {
    fn default() -> Self {
        let window = Arc::new(Semaphore::new(WINDOW_CHUNK_COUNT));
        Self {
            window,
            pacer: Mutex::default(),
            tenant_locks: KeyedLocks(Mutex::default()),
            write_locks: KeyedLocks(Mutex::default()),
            attempt_locks: KeyedLocks(Mutex::default()),
        }
    }
}

impl Uploads {
    /// Call this for every proposed `command`.
    pub(crate) fn record_proposal(&self, command: &Command) {
        use Command::{BeginUpload, CommitUpload, ExtendUpload, PrepareUpload};
        if !matches!(command, BeginUpload { .. } | ExtendUpload { .. } | PrepareUpload { .. } | CommitUpload { .. }) {
            self.pacer.lock().record_other_write(read_authority_clock());
        }
    }
}

impl Store {
    /// A small write holds this lock shared, and an upload exclusively, so that small writes cannot keep moving its base.
    pub fn get_write_lock(&self, id: &DependencyId) -> Arc<RwLock<()>> {
        self.0.write_limits.uploads.write_locks.get(id)
    }

    /// Serializes the attempts with one idempotency `key` at a write that is not a single entry.
    pub fn get_attempt_lock(&self, key: u128) -> Arc<RwLock<()>> {
        self.0.write_limits.uploads.attempt_locks.get(&key)
    }

    /// Like [`Self::submit`] for the write that `plan` describes. `build_request` adds the author and the conditions to a
    /// command. Dropping the future frees the upload.
    pub async fn submit_upload(
        &self,
        mut plan: UploadPlan,
        tenant: Option<Id>,
        build_request: impl Fn(Command) -> Request,
        on_queued: impl FnOnce(),
    ) -> Result<Outcome, StoreError> {
        let begin = Request { idempotency: None, predecessor: None, ..build_request(plan.build_begin_command()) };
        let guard = match self.upload_chunks(begin, std::mem::take(&mut plan.chunks), tenant).await {
            Ok(guard) => guard,
            Err(StoreError::Refused(refusal)) => {
                return self.confirm_refusal(&plan.id, plan.base, refusal, build_request).await;
            }
            // The commit entry was not proposed, so this attempt has no effect.
            Err(StoreError::OutcomeUnknown) => return Err(StoreError::NotLeader),
            Err(error) => return Err(error),
        };
        if let Some(upload) = self.find_upload(guard.upload) {
            self.stage_upload(guard.upload, &upload).await?;
        }
        self.submit(build_request(plan.build_commit_command(guard.upload)), on_queued).await
    }

    /// Returns `refusal`, which was derived from version `base` of `id`, unless the log has another answer: an earlier
    /// attempt's outcome, a failed condition, or [`Refusal::BaseMoved`].
    pub async fn confirm_refusal(
        &self,
        id: &DependencyId,
        base: Revision,
        refusal: Refusal,
        build_request: impl Fn(Command) -> Request,
    ) -> Result<Outcome, StoreError> {
        // No upload has the id 0, so the entry changes nothing.
        let command = Command::CommitUpload { id: id.clone(), base, upload: Revision::ZERO, digest: [0; 32] };
        match self.submit(build_request(command), || ()).await {
            Err(StoreError::Refused(Refusal::UploadIncomplete)) => Err(refusal.into()),
            result => result,
        }
    }

    async fn upload_chunks(
        &self,
        begin: Request,
        chunks: Vec<UploadChunk>,
        tenant: Option<Id>,
    ) -> Result<UploadGuard, StoreError> {
        let uploads = &self.0.write_limits.uploads;
        // Tasks complete their proposals even if this future is dropped, so no upload is left without a guard, and no
        // uncommitted chunk without a permit.
        let store = self.clone();
        let beginning = tokio::spawn(async move {
            let upload = store.submit(begin, || ()).await?.revision;
            Ok::<_, StoreError>(UploadGuard { store, upload })
        });
        let guard = beginning.await.map_err(|_| StoreError::NotLeader)??;
        let tenant_turn = uploads.tenant_locks.get(&tenant).write_owned().await;
        let mut proposals = Vec::with_capacity(chunks.len());
        for chunk in chunks {
            let permit = uploads.window.clone().acquire_owned().await;
            let delay = uploads.pacer.lock().reserve_chunk(read_authority_clock());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let request = Request::from(Command::ExtendUpload { upload: guard.upload, chunk });
            let (store, (queued_sender, queued)) = (self.clone(), oneshot::channel());
            proposals.push(tokio::spawn(async move {
                let _permit = permit;
                store.submit(request, || _ = queued_sender.send(())).await
            }));
            if queued.await.is_err() {
                break;
            }
        }
        drop(tenant_turn);
        for proposal in proposals {
            proposal.await.map_err(|_| StoreError::NotLeader)??;
        }
        Ok(guard)
    }

    fn find_upload(&self, upload: UploadId) -> Option<Arc<Upload>> {
        self.read_state(|state| state.uploads.get(&upload).cloned())?
    }
}

/// Frees an upload that was not committed. If this node has stopped leading, the next term's first entry does.
struct UploadGuard {
    store: Store,
    upload: UploadId,
}

impl Drop for UploadGuard {
    fn drop(&mut self) {
        let (store, upload) = (self.store.clone(), self.upload);
        let Some(runtime) = store.find_upload(upload).and(tokio::runtime::Handle::try_current().ok()) else { return };
        runtime.spawn(async move {
            let consensus = store.get_consensus();
            let is_pending = || store.find_upload(upload).is_some() && consensus.watch_status().borrow().is_leader;
            let propose = || consensus.propose_detached(Request::from(Command::FreeUpload { upload }).encode());
            repeat_proposal(is_pending, propose, FREE_RETRY_INTERVAL).await;
        });
    }
}

/// A leader refuses proposals while it has not heard from a majority, and may then continue its term.
async fn repeat_proposal(is_pending: impl Fn() -> bool, propose: impl Fn(), interval: Duration) {
    while is_pending() {
        propose();
        tokio::time::sleep(interval).await;
    }
}

/// A lock for each key that is in use.
struct KeyedLocks<K>(Mutex<HashMap<K, Weak<RwLock<()>>>>);

impl<K: Clone + Eq + Hash> KeyedLocks<K> {
    fn get(&self, key: &K) -> Arc<RwLock<()>> {
        let mut locks = self.0.lock();
        if let Some(lock) = locks.get(key).and_then(Weak::upgrade) {
            return lock;
        }
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
            let live_count = locks.len();
            locks.reserve(live_count);
        }
        let lock = Arc::default();
        locks.insert(key.clone(), Arc::downgrade(&lock));
        lock
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_refused_proposal_is_repeated_exactly_until_it_takes_effect() {
        for expected_count in [0, 1, 5] {
            let count = Cell::new(0);
            repeat_proposal(|| count.get() < expected_count, || count.set(count.get() + 1), Duration::ZERO).await;
            assert_eq!(count.get(), expected_count);
        }
    }
}
