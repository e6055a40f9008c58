//! Makes the refusal of a write final: no other attempt with its idempotency key has taken effect, or can.

use axum::http::StatusCode;
use epochwall_state::command::{Command, Refusal, RefusalCode, Request};
use epochwall_store::StoreError;
use tokio::time::timeout_at;

use crate::call::Call;
use crate::error::{ApiError, Result};

impl Call {
    /// Returns the answer for a handler's `error`. Unless that is final, it describes only this attempt.
    pub async fn finalize_refusal(&self, mut error: ApiError) -> ApiError {
        // The caller repeats the write with the same key after these.
        let is_transient = matches!(error.0.status, 424 | 429 | 500..) || error.0.get_code() == "fence-pending";
        if self.is_read || is_transient || error.0.state.is_some() || error.0.is_final {
            return error;
        }
        self.record_refusal(&mut error).await.err().unwrap_or(error)
    }

    async fn record_refusal(&self, error: &mut ApiError) -> Result<()> {
        // Before an attempt has begun, these depend on the request and the token alone, so every attempt gets them
        // from this release. An earlier release may have accepted the request.
        let is_deterministic = matches!(error.0.status, 400 | 403) && !self.body_digest.initialized();
        let Some(idempotency) = self.compute_idempotency().await? else {
            error.0.is_final = is_deterministic;
            return Ok(());
        };
        let store = &self.api.store;
        let result = match store.read_state(|state| state.find_repeated_result(idempotency)).flatten() {
            Some(result) => result,
            None if error.0.status == StatusCode::UNAUTHORIZED => return Ok(()),
            None if is_deterministic => {
                error.0.is_final = true;
                return Ok(());
            }
            None => {
                let code = RefusalCode { status: error.0.status, name: error.0.get_code().to_owned().into() };
                let request =
                    Request { idempotency: Some(idempotency), ..self.build_bare_request(Command::Refuse(code)) };
                match timeout_at(self.deadline, store.submit(request, || ())).await {
                    Ok(Ok(outcome)) => Ok(outcome),
                    Ok(Err(StoreError::Refused(refusal))) => Err(refusal),
                    // The entry changes nothing, whether or not it is committed.
                    Ok(Err(StoreError::OutcomeUnknown)) => return Err(ApiError::no_leader()),
                    Ok(Err(failure)) => return Err(failure.into()),
                    Err(_) => {
                        let detail = format!("{}; that refusal was not stored in time", error.0.detail);
                        return Err(ApiError::timeout(detail).with_unknown_state());
                    }
                }
            }
        };
        match result {
            Ok(_) => {
                error.0.detail += "; an attempt with this idempotency key was accepted before that";
                *error = error.clone().with_unknown_state();
            }
            Err(refusal @ (Refusal::TokenInvalid | Refusal::ResultEvicted)) => return Err(refusal.into()),
            Err(refusal) => {
                // Hedging and failovers repeat a write without the caller's knowledge, which must not cost it the reason.
                if error.0.detail == refusal.to_string()
                    && let Some(Some(original)) =
                        store.read_state(|state| state.find_original_refusal(idempotency).cloned())
                {
                    error.0.detail = format!("{}; {refusal}", ApiError::from(original).0.detail);
                }
                error.0.is_final = true;
            }
        }
        Ok(())
    }
}
