//! RFC 9457 problem details, and the status and code of each failure.

use std::fmt::Display;
use std::time::Duration;

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use az::SaturatingAs;
use epochwall_client::types::{Change, ChangeState, Problem};
use epochwall_state::command::Refusal;
use epochwall_store::StoreError;

use crate::problem_codes::is_documented;

pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
/// A parser's message can quote any amount of the request.
const MAX_DETAIL_BYTES: usize = 1000;
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);

pub type Result<T> = std::result::Result<T, ApiError>;

/// Its response carries a copy as an extension. A 503 makes [`crate::dispatch`] repeat the request.
#[derive(Clone, Debug)]
pub struct ApiError(pub Box<Problem>);

impl ApiError {
    pub fn new(status: StatusCode, code: &str, detail: impl Display) -> Self {
        debug_assert!(is_documented(status.as_u16(), code), "add {status} {code} to problem_codes.rs");
        let mut detail = detail.to_string();
        if detail.len() > MAX_DETAIL_BYTES {
            detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
            detail.push_str("...");
        }
        Self(Box::new(Problem {
            kind: format!("{}{code}", Problem::KIND_PREFIX),
            title: status.canonical_reason().unwrap_or_default().to_owned(),
            status: status.as_u16(),
            detail,
            ..Problem::default()
        }))
    }

    pub fn invalid(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid-request", detail)
    }

    pub fn forbidden(detail: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", detail)
    }

    pub fn not_found(detail: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not-found", detail)
    }

    pub fn no_leader() -> Self {
        let detail = "this node cannot reach a leader; a majority of the store's voters must run and reach each other";
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "no-leader", detail)
    }

    pub fn timeout(detail: impl Display) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, "timeout", detail)
    }

    pub fn too_many_requests(code: &str, retry_after: Duration, detail: impl Display) -> Self {
        let mut error = Self::new(StatusCode::TOO_MANY_REQUESTS, code, detail);
        error.0.retry_after_ms = Some(retry_after.as_micros().div_ceil(1000).saturating_as::<u64>());
        error
    }

    /// Says that the write may have been appended to the log.
    pub fn with_unknown_state(mut self) -> Self {
        self.0.state = Some(ChangeState::Unknown);
        self
    }

    /// Says that the write is committed as `change`.
    pub fn with_change(self, change: Change) -> Self {
        let Change {
            revision,
            state,
            epoch,
            host_count,
            awaited_host_count,
            awaited_hosts,
            blocking_witnesses,
            blocked_zones,
            observed_vm_count,
        } = change;
        let (state, revision) = (Some(state), Some(revision));
        Self(Box::new(Problem {
            state,
            revision,
            epoch,
            host_count,
            awaited_host_count,
            awaited_hosts,
            blocking_witnesses,
            blocked_zones,
            observed_vm_count,
            ..*self.0
        }))
    }

    /// Adds what `earlier`, a failed attempt at the same write, knew about its effect.
    pub fn with_state_of(self, earlier: &Self) -> Self {
        Self(Box::new(self.0.with_earlier_attempt(&earlier.0)))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).unwrap_or(StatusCode::BAD_GATEWAY);
        let body = serde_json::to_vec(&self.0).expect("a problem has no unserializable field");
        let mut response = (status, [(CONTENT_TYPE, PROBLEM_CONTENT_TYPE)], body).into_response();
        let headers = response.headers_mut();
        match status {
            StatusCode::UNAUTHORIZED => drop(headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(RETRY_AFTER, self.0.retry_after_ms.unwrap_or(1).div_ceil(1000).max(1).into());
            }
            _ => {}
        }
        response.extensions_mut().insert(self);
        response
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NotLeader => Self::no_leader(),
            StoreError::OutcomeUnknown => Self::no_leader().with_unknown_state(),
            StoreError::Refused(refusal) => refusal.into(),
        }
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let code = refusal.get_code();
        let error = Self::new(StatusCode::from_u16(code.status).unwrap_or(StatusCode::CONFLICT), &code.name, &refusal);
        if refusal == Refusal::ResultEvicted { error.with_unknown_state() } else { error }
    }
}
