//! Health, readiness, metrics and the OpenAPI document.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use epochwall_client::ISOLATED_HEADER;
use epochwall_client::types::Problem;
use tokio::time::Instant;

use super::suspension::check_local_tokens;
use crate::Api;
use crate::access::{Delegation, read_token_digest};
use crate::dispatch::{check_addressee, get_election_allowance};
use crate::error::{ApiError, Result};
use crate::gateway::authenticate_after_barrier;

/// Succeeds while the process runs.
#[utoipa::path(get, path = "/healthz", tag = "node", responses((status = 200, description = "Alive.", body = String)))]
pub async fn get_health(State(api): State<Arc<Api>>, headers: HeaderMap) -> Result<impl IntoResponse> {
    // A follower asks whether the leader's URL leads to the leader.
    match check_addressee(&api, &headers) {
        Some(false) => return Err(ApiError::no_leader()),
        Some(true) => api.store.record_follower_check(),
        None => {}
    }
    let is_isolated = api.store.get_consensus().is_isolated_leader();
    Ok((is_isolated.then_some([(ISOLATED_HEADER, "true")]), "ok\n"))
}

/// Succeeds while this node is an admitted voter, has replayed its log, and reaches a leader.
#[utoipa::path(get, path = "/readyz", tag = "node", responses(
    (status = 200, description = "Ready.", body = String),
    (status = 503, description = "Not ready.", body = Problem, content_type = "application/problem+json")))]
pub async fn get_readiness(State(api): State<Arc<Api>>) -> Result<&'static str> {
    if api.is_leader_unreachable.load(Ordering::Relaxed) {
        let mut error = ApiError::no_leader();
        error.0.detail = "this node cannot forward requests to the leader; check the leader's api-advertise".to_owned();
        return Err(error);
    }
    api.store.is_ready().then_some("ok\n").ok_or_else(ApiError::no_leader)
}

/// Returns this node's metrics in the OpenMetrics text format. They name hosts, so they need a token that may list those,
/// and a leader to confirm that it is not revoked. `metrics-listen` needs neither.
#[utoipa::path(get, path = "/metrics", tag = "node", security(("token" = [])), responses(
    (status = 200, description = "The metrics.", body = String, content_type = "application/openmetrics-text"),
    (status = "4XX", description = "The token is invalid, or a tenant's.", body = Problem,
        content_type = "application/problem+json"),
    (status = 503, description = "This node reaches no leader, or its log may lack a revocation.", body = Problem,
        content_type = "application/problem+json")))]
pub async fn get_metrics(State(api): State<Arc<Api>>, headers: HeaderMap) -> Result<impl IntoResponse> {
    let deadline = Instant::now() + get_election_allowance(&headers);
    let (digest, delegation) = (read_token_digest(&headers)?, Delegation::parse(&headers)?);
    let (caller, _) = authenticate_after_barrier(&api, digest, delegation, deadline).await?;
    caller.require_operator_or_orchestrator()?;
    check_local_tokens(&api)?;
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &api.store.get_registry().lock())
        .expect("writing to a string cannot fail");
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

/// Returns this document.
#[utoipa::path(get, path = "/openapi.json", tag = "node", responses((status = 200, description = "The document.", body = Object)))]
pub async fn get_openapi(State(api): State<Arc<Api>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], api.openapi_json.clone())
}
