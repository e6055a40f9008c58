//! Makes a change of the voters or of the leader take effect once, although it is not an entry of the replicated state.
//!
//! One entry, under a derived idempotency key, records that the request has begun, and is audited. A second, under the
//! request's own key, records its result. A request that has begun and has no result may or may not have taken effect. It
//! is carried out again only while no other has begun since, because that cannot undo anything.

use axum::http::StatusCode;
use epochwall_protocol::Revision;
use epochwall_state::command::{Command, Idempotency, Refusal, Request};
use tokio::time::{sleep, timeout_at};

use crate::call::Call;
use crate::dispatch::RETRY_DELAY;
use crate::error::{ApiError, Result};

impl Call {
    /// `change` must do nothing if the cluster already has the requested voters or leader.
    pub async fn change_membership_once(&self, change: impl Future<Output = Result<()>>) -> Result<()> {
        self.read_state(|_| Ok(())).await?;
        let attempt = self.begin_attempt().await?;
        let Some(idempotency) = attempt.get_idempotency() else {
            drop(attempt);
            self.record_request().await?;
            return change.await;
        };
        let store = &self.api.store;
        // A refusal must be recorded before a concurrent attempt can start the change.
        let lock = store.get_attempt_lock(idempotency.key);
        let _guard = attempt.run_until_deadline(lock.write()).await?;
        let start_key = Idempotency { key: !idempotency.key, ..idempotency };
        let is_repeat = self.read_local_state(|state| Ok(state.is_request_accepted(start_key.key)))?;
        match attempt.find_repeated_result()? {
            // In a log of release 0.2, the request's own key records that it has begun, and nothing records its result.
            Some(Ok(_)) if !is_repeat => return Err(describe_uncertain_repeat("the store was upgraded")),
            Some(result) => return attempt.finish(result).await.map(drop),
            None => {}
        }
        let start = Request { idempotency: Some(start_key), ..attempt.build_request(Command::BeginMembershipChange) };
        let revision = attempt.run_until_deadline(store.submit(start, || ())).await??.revision;
        if self.read_local_state(|state| Ok(state.last_membership_request != Some(revision)))? && is_repeat {
            return Err(describe_uncertain_repeat("the voters or the leader were changed"));
        }
        // Raft's own entries carry no token, and an addition can wait for its node for a minute.
        let result = tokio::select! {
            biased;
            () = self.wait_for_token_revocation() => return Err(ApiError::from(Refusal::TokenInvalid).with_unknown_state()),
            result = change => result,
        };
        match result {
            Ok(()) => {}
            Err(error) if is_repeat => return Err(error.with_unknown_state()),
            Err(error) => return Err(self.finalize_refusal(error).await),
        }
        let no_change = Command::Acknowledge { through: Revision::ZERO, except: Vec::new() };
        let completion = Request { idempotency: Some(idempotency), ..self.build_bare_request(no_change) };
        let is_recorded = !self.has_left_cluster()
            && matches!(timeout_at(self.deadline, store.submit(completion, || ())).await, Ok(Ok(_)));
        // After a transfer, the new leader repeats the request and records the result. A removed node cannot reach it.
        if is_recorded || self.has_left_cluster() { Ok(()) } else { Err(ApiError::no_leader().with_unknown_state()) }
    }

    async fn wait_for_token_revocation(&self) {
        while self.api.store.read_state(|state| state.tokens.contains_key(&self.caller.digest)) != Some(false) {
            sleep(RETRY_DELAY).await;
        }
    }

    fn has_left_cluster(&self) -> bool {
        let status = self.api.store.get_consensus().watch_status();
        status.borrow().members.iter().all(|member| member.id != *self.api.store.get_id())
    }
}

/// `event` is why the request is not carried out again.
fn describe_uncertain_repeat(event: &str) -> ApiError {
    let detail = format!(
        "an attempt with this idempotency key may have taken effect, and {event} after it; read /v1/cluster, and use a \
         new key if the change is still needed"
    );
    ApiError::new(StatusCode::CONFLICT, "membership-refused", detail).with_unknown_state()
}
