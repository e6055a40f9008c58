//! Errors of the local API, as RFC 9457 problem details.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use epochwall_client::types::{ChangeState, Problem};
use epochwall_policy::Id;
use serde_json::json;

const CONTENT_TYPE: &str = "application/problem+json";
const MAX_REJECTION_BYTES: usize = 4096;

pub(super) type Result<T> = std::result::Result<T, LocalError>;

pub(super) struct LocalError {
    status: StatusCode,
    detail: String,
    /// This request or an earlier attempt at it may have taken effect.
    is_outcome_unknown: bool,
}

impl LocalError {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Self { status, detail: detail.to_string(), is_outcome_unknown: false }
    }

    pub fn describe_unknown_outcome(detail: impl ToString) -> Self {
        Self { is_outcome_unknown: true, ..Self::new(StatusCode::CONFLICT, detail) }
    }

    pub fn describe_unknown_vm(vm: &Id) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("VM {vm} is neither placed nor staged on this host"))
    }
}

impl From<tokio::task::JoinError> for LocalError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, error)
    }
}

impl IntoResponse for LocalError {
    fn into_response(self) -> Response {
        let title = self.status.canonical_reason().unwrap_or_default();
        let kind = format!("{}{}", Problem::KIND_PREFIX, title.to_lowercase().replace(' ', "-"));
        let mut body = json!({"type": kind, "title": title, "status": self.status.as_u16(), "detail": self.detail});
        if self.is_outcome_unknown {
            body["type"] = json!(format!("{}outcome-unknown", Problem::KIND_PREFIX));
            body["state"] = json!(ChangeState::Unknown);
        }
        (self.status, [(header::CONTENT_TYPE, CONTENT_TYPE)], body.to_string()).into_response()
    }
}

/// Rewrites the plain-text refusals of axum's extractors.
pub(super) async fn convert_rejection(response: Response) -> Response {
    let status = response.status();
    if status.is_success() || response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == CONTENT_TYPE) {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await.unwrap_or_default();
    LocalError::new(status, String::from_utf8_lossy(&text)).into_response()
}
