//! Commits a change of a policy or an address set: as one entry if that is quick to apply, and otherwise as an upload.

use std::fmt::Display;
use std::ops::ControlFlow;
use std::sync::Arc;

use axum::http::StatusCode;
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::{DependencyId, Difference};
use epochwall_state::command::{Command, Outcome, Refusal};
use epochwall_state::{UploadChunk, UploadPlan, Uploadable, Versioned, Write};
use epochwall_store::StoreError;
use epochwall_store_core::leader::Condition;
use tokio::sync::{RwLock, RwLockWriteGuard};

use crate::call::Call;
use crate::error::{ApiError, Result};
use crate::index_work::IndexWork;
use crate::write::{Attempt, LogResult};

impl Call {
    pub async fn commit_write<C: Uploadable>(
        &self,
        id: &Id,
        write: Write<C>,
        is_shared: Option<bool>,
    ) -> Result<Outcome> {
        let mut attempt = self.begin_attempt().await?;
        attempt.is_shared = is_shared;
        attempt.is_rollback = matches!(write, Write::Rollback(_));
        let is_whole = matches!(write, Write::Put(_)) || self.parameters.is_replacement;
        // `submit_write` finds a repeat too, in at most one read of the state.
        let repeated_result = if is_whole { attempt.find_repeated_result()? } else { None };
        // A repeat may stem from before the restore.
        let is_replacement = is_whole && repeated_result.is_none();
        let result = match repeated_result {
            Some(result) => result,
            None => attempt.run_until_deadline(self.submit_write(&attempt, id, write)).await??,
        };
        attempt.confirm_repeated_result().await?;
        match &result {
            Err(StoreError::Refused(refusal)) if refusal.get_code().name == "invalid-patch" => {
                self.await_last_edit(&C::qualify_id(id.clone()), refusal).await?;
            }
            // Only a change of term frees an upload that is in use.
            Err(StoreError::Refused(Refusal::UploadIncomplete)) => return Err(ApiError::no_leader()),
            Ok(_) if is_replacement => Box::pin(self.record_replacement(C::qualify_id(id.clone()))).await,
            _ => {}
        }
        attempt.finish(result).await
    }

    /// If this fails, reconciliation goes on naming `id` as outdated.
    async fn record_replacement(&self, id: DependencyId) {
        if self.api.store.read_state(|state| state.needs_replacement_record(&id)) == Some(true) {
            let submission = self.api.store.submit(Command::RecordReplacement { id }.into(), || ());
            let _ = tokio::time::timeout_at(self.deadline, submission).await;
        }
    }

    async fn submit_write<C: Uploadable>(&self, attempt: &Attempt<'_>, id: &Id, write: Write<C>) -> Result<LogResult> {
        let lock = self.api.store.get_write_lock(&C::qualify_id(id.clone()));
        let shared_guard = match lock.try_read() {
            Ok(guard) => guard,
            // A repeat must not wait for another write's upload.
            Err(_) => match attempt.find_repeated_result()? {
                Some(result) => return Ok(result),
                None => lock.read().await,
            },
        };
        // The size of the current content matters neither for the command of a patch nor for the charge of a short one.
        if let Write::Patch(_) = write
            && let Some(command) = write.to_small_command(id, None).filter(IndexWork::is_exempt_patch)
            && attempt.is_authorized_first_attempt()
        {
            return Ok(attempt.submit(command).await);
        }
        let plan = self.read_local_state(|state| {
            if let Some(result) = attempt.find_result_in_state(state) {
                return Ok(ControlFlow::Break(result));
            }
            if let Write::Rollback(version) = write
                && state.is_ambiguous_version(version)
            {
                return Err(describe_skipped_version(&C::qualify_id(id.clone()), version));
            }
            let current = C::get_table(state).get(id);
            let command = write.to_small_command(id, current.map(Arc::as_ref));
            let work = match (&command, current) {
                (Some(Command::PatchPolicy { patch, .. }), Some(policy)) => {
                    IndexWork::of_edit(state, id, policy.content.count_items(), patch.add.len() + patch.remove.len())
                }
                _ => IndexWork::default(),
            };
            Ok(ControlFlow::Continue((command, work)))
        })?;
        let (command, work) = match plan {
            ControlFlow::Break(repeated_result) => return Ok(repeated_result),
            ControlFlow::Continue(plan) => plan,
        };
        if let Some(command) = command {
            self.charge_index_work(&work)?;
            return Ok(attempt.submit(command).await);
        }
        drop(shared_guard);
        // Boxed, so that the future of a small write stays small.
        Box::pin(self.submit_large_write(attempt, id, write, &lock)).await
    }

    async fn submit_large_write<C: Uploadable>(
        &self,
        attempt: &Attempt<'_>,
        id: &Id,
        write: Write<C>,
        lock: &RwLock<()>,
    ) -> Result<LogResult> {
        let _upload_slot = match &self.admission {
            Some(admission) => admission.tenant.upload_slots.acquire().await.ok(),
            None => None,
        };
        let write = Arc::new(write);
        let read_current = || self.read_local_state(|state| Ok(C::get_table(state).get(id).cloned()));
        let create_job = |current: Option<Arc<Versioned<C>>>| {
            let (id, write) = (id.clone(), write.clone());
            move || (get_base_version(current.as_deref()), write.plan_upload(&id, current.as_deref()))
        };
        let job = create_job(read_current()?);
        let (first_plan, _exclusive_guard) = lock_after_job(self.run_blocking(move || Ok(job())), lock).await?;
        let (mut first_plan, mut is_charged) = (Some(first_plan), false);
        loop {
            if let Some(result) = attempt.find_repeated_result()? {
                return Ok(result);
            }
            let current = read_current()?;
            let (base, plan) = match first_plan.take().filter(|(base, _)| *base == get_base_version(current.as_deref()))
            {
                Some(first_plan) => first_plan,
                None => self.run_job_under_lock(create_job(current)).await?,
            };
            match self.upload_write::<C>(attempt, id, base, plan, &mut is_charged).await? {
                // A bulk load, a deletion or an earlier leader's entry came first.
                Err(StoreError::Refused(Refusal::BaseMoved(_))) => {}
                result => return Ok(result),
            }
        }
    }

    async fn upload_write<C: Uploadable>(
        &self,
        attempt: &Attempt<'_>,
        id: &Id,
        base: Revision,
        plan: std::result::Result<UploadPlan, Refusal>,
        is_charged: &mut bool,
    ) -> Result<LogResult> {
        let (store, build_request) = (&self.api.store, |command| attempt.build_request(command));
        let plan = match plan {
            Ok(plan) => plan,
            Err(refusal) => {
                return Ok(store.confirm_refusal(&C::qualify_id(id.clone()), base, refusal, build_request).await);
            }
        };
        if let Some(admission) = self.admission.as_ref().filter(|_| !std::mem::replace(is_charged, true)) {
            // An address set needs no index.
            if matches!(plan.id, DependencyId::Policy(_)) {
                let work =
                    self.read_local_state(|state| Ok(IndexWork::of_edit(state, id, plan.item_count, plan.edit_count)))?;
                admission.charge_index_work(&work)?;
            }
            admission.charge_rewrite(plan.chunks.iter().map(count_chunk_bytes).sum())?;
        }
        let tenant = self.caller.get_tenant().cloned();
        Ok(store.submit_upload(plan, tenant, build_request, || attempt.mark_queued()).await)
    }

    pub fn charge_index_work(&self, work: &IndexWork) -> Result<()> {
        self.admission.as_ref().map_or(Ok(()), |admission| admission.charge_index_work(work))
    }

    /// A patch that is refused for a missing or duplicate rule id, or a missing prefix, tells its caller that it is already removed or
    /// added, as after an earlier attempt without a key. That must not be said before it is true on the hosts,
    /// even with `wait=false`: a refusal has no revision for which the caller could wait afterwards.
    pub async fn await_last_edit(&self, id: &DependencyId, refusal: &(dyn Display + Sync)) -> Result<()> {
        let version = self.read_local_state(|state| Ok(state.get_version(id)))?;
        if self.wait_for(Condition::Acknowledged(version)).await? == Some(true) {
            return Ok(());
        }
        let detail = format!("version {version} of {id} is committed but not yet enforced, and in it: {refusal}");
        Err(ApiError::new(StatusCode::CONFLICT, "change-pending", detail))
    }
}

/// `job` may wait for a permit and run at low priority, which must not delay the other writers that need `lock`.
async fn lock_after_job<T>(
    job: impl Future<Output = Result<T>>,
    lock: &RwLock<()>,
) -> Result<(T, RwLockWriteGuard<'_, ()>)> {
    let result = job.await?;
    Ok((result, lock.write().await))
}

fn describe_skipped_version(id: &DependencyId, version: Revision) -> ApiError {
    let detail = format!(
        "a recovery of the store may have lost a write that also had version {version} of {id}; if the history lists \
         that version, read it, check its content, and apply that"
    );
    ApiError::new(StatusCode::NOT_FOUND, "unknown-version", detail)
}

fn get_base_version<C: Uploadable>(current: Option<&Versioned<C>>) -> Revision {
    current.map_or(Revision::ZERO, Versioned::get_version)
}

fn count_chunk_bytes(chunk: &UploadChunk) -> usize {
    match chunk {
        UploadChunk::Remove(ids) | UploadChunk::KeepOnly(ids) => ids.iter().map(|id| id.as_str().len()).sum(),
        UploadChunk::Add(rules) => rules.get_encoded_size(),
        UploadChunk::EditAddresses(delta) => delta.get_size_bytes(),
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn write_whose_job_is_queued_does_not_hold_the_lock() {
        let (lock, (sender, receiver)) = (RwLock::new(()), tokio::sync::oneshot::channel());
        let mut write = Box::pin(lock_after_job(receiver.map(Ok), &lock));
        assert!(write.as_mut().now_or_never().is_none());
        assert!(lock.try_read().is_ok());
        sender.send(()).unwrap();
        let _guard = write.now_or_never().unwrap().unwrap();
        assert!(lock.try_read().is_err());
    }
}
