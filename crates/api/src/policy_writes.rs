//! Commits a change of a policy's rules: as one entry if that is quick to apply, and otherwise as an upload.

use std::sync::Arc;

use axum::http::StatusCode;
use epochwall_policy::Id;
use epochwall_protocol::command::{Outcome, Refusal};
use epochwall_protocol::leader::Condition;
use epochwall_protocol::state::{Policy, PolicyWrite, UploadChunk};
use epochwall_store::StoreError;

use crate::call::Call;
use crate::error::{ApiError, Result};
use crate::index_work::IndexWork;
use crate::write::{Attempt, LogResult};

impl Call {
    pub async fn commit_policy_write(&self, id: &Id, write: PolicyWrite) -> Result<Outcome> {
        let attempt = self.begin_attempt().await?;
        if let Some(result) = attempt.find_repeated_result()? {
            return attempt.finish(result);
        }
        let result = attempt.run_until_deadline(self.submit_policy_write(&attempt, id, write)).await??;
        match &result {
            Err(StoreError::Refused(refusal @ Refusal::InvalidRules(_))) => self.await_last_edit(id, refusal).await?,
            // Only a change of term frees an upload that is in use.
            Err(StoreError::Refused(Refusal::UploadIncomplete)) => return Err(ApiError::no_leader()),
            _ => {}
        }
        attempt.finish(result)
    }

    async fn submit_policy_write(&self, attempt: &Attempt<'_>, id: &Id, write: PolicyWrite) -> Result<LogResult> {
        let lock = self.api.store.get_policy_lock(id);
        let shared_guard = lock.read().await;
        let (command, work) = self.read_local_state(|state| {
            let current = state.policies.get(id);
            let work = match (&write, current) {
                (PolicyWrite::Patch(patch), Some(policy)) => {
                    IndexWork::of_edit(state, id, policy.rules.len(), patch.add.len() + patch.remove.len())
                }
                _ => IndexWork::default(),
            };
            Ok((write.to_small_command(id, current.map(Arc::as_ref)), work))
        })?;
        if let Some(command) = command {
            self.charge_index_work(&work)?;
            return Ok(attempt.submit(command).await);
        }
        drop(shared_guard);
        attempt.mark_uploading();
        let _upload_slot = match &self.admission {
            Some(admission) => admission.tenant.upload_slots.acquire().await.ok(),
            None => None,
        };
        let _exclusive_guard = lock.write().await;
        let write = Arc::new(write);
        let mut is_charged = false;
        loop {
            if let Some(result) = attempt.find_repeated_result()? {
                return Ok(result);
            }
            match self.upload_policy_write(attempt, id, &write, &mut is_charged).await? {
                // A bulk load, a deletion or an earlier leader's entry came first.
                Err(StoreError::Refused(Refusal::BaseMoved(_))) => {}
                result => return Ok(result),
            }
        }
    }

    async fn upload_policy_write(
        &self,
        attempt: &Attempt<'_>,
        id: &Id,
        write: &Arc<PolicyWrite>,
        is_charged: &mut bool,
    ) -> Result<LogResult> {
        let current = self.read_local_state(|state| Ok(state.policies.get(id).cloned()))?;
        let base = current.as_deref().map_or(0, Policy::get_version);
        let (store, build_request) = (&self.api.store, |command| attempt.build_request(command));
        let (job_id, job_write) = (id.clone(), write.clone());
        let plan = match self.run_blocking(move || Ok(job_write.plan_upload(&job_id, current.as_deref()))).await? {
            Ok(plan) => plan,
            Err(refusal) => return Ok(store.confirm_refusal(id, base, refusal, build_request).await),
        };
        if let Some(admission) = self.admission.as_ref().filter(|_| !std::mem::replace(is_charged, true)) {
            let work =
                self.read_local_state(|state| Ok(IndexWork::of_edit(state, id, plan.rule_count, plan.edit_count)))?;
            admission.charge_index_work(&work)?;
            admission.charge_rewrite(plan.chunks.iter().map(count_chunk_bytes).sum())?;
        }
        let tenant = self.caller.get_tenant().cloned();
        Ok(store.submit_upload(plan, tenant, build_request, || attempt.mark_queued()).await)
    }

    pub fn charge_index_work(&self, work: &IndexWork) -> Result<()> {
        self.admission.as_ref().map_or(Ok(()), |admission| admission.charge_index_work(work))
    }

    /// A patch that is refused for a missing or duplicate rule id tells its caller that the rule is already removed or
    /// added, as after an earlier attempt without a key. That must not be said before it is true on the hosts.
    async fn await_last_edit(&self, id: &Id, refusal: &Refusal) -> Result<()> {
        let version = self.read_local_state(|state| Ok(state.get_policy_version(id)))?;
        if !self.parameters.should_wait || self.wait_for(Condition::Acknowledged(version)).await?.is_some() {
            return Ok(());
        }
        let detail =
            format!("version {version} of policy {id} is committed but not yet enforced, and in it: {refusal}");
        Err(ApiError::new(StatusCode::CONFLICT, "change-pending", detail))
    }
}

fn count_chunk_bytes(chunk: &UploadChunk) -> usize {
    match chunk {
        UploadChunk::Remove(ids) | UploadChunk::KeepOnly(ids) => ids.iter().map(|id| id.as_str().len()).sum(),
        UploadChunk::Add(rules) => rules.get_encoded_size(),
    }
}
