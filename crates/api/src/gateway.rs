//! What happens to every `/v1` request before its handler, cheapest check first.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use epochwall_client::{LEADER_HEADER, MAX_BODY_BYTES};
use epochwall_policy::Id;
use epochwall_state::Quota;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Api;
use crate::access::{Caller, Delegation, has_expired, read_token_digest};
use crate::call::Call;
use crate::connections::Connection;
use crate::dispatch::{self, dispatch_call};
use crate::error::{ApiError, Result};
use crate::limits::MIN_REQUEST_BYTES;
use crate::openapi::Operation;
use crate::parameters::CommonParameters;
use crate::responses::charge_response;

/// How long a client may take to send a body, and to send each part of it.
const BODY_TIMEOUT: Duration = Duration::from_secs(300);
const BODY_CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the body of a refused request is read and discarded.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn handle_request(State(api): State<Arc<Api>>, route: MatchedPath, request: Request, next: Next) -> Response {
    let Some(operation) = api.operations.find(route.as_str(), request.method()) else { return next.run(request).await };
    let start = Instant::now();
    let (request, mut body) = request.into_parts();
    let mut response = match accept_call(&api, operation, &request, &mut body).await {
        Ok(call) => {
            let call = Arc::new(call);
            let response = dispatch_call(call.clone(), request, next).await;
            charge_response(call, response).into_response()
        }
        Err(error) => {
            discard_body(body);
            error.into_response()
        }
    };
    if let Some(url) = dispatch::find_leader_url(&api).and_then(|url| url.try_into().ok()) {
        response.headers_mut().insert(LEADER_HEADER, url);
    }
    api.metrics.record_request(&operation.name, response.status(), start.elapsed());
    response
}

async fn accept_call(api: &Arc<Api>, operation: &Operation, request: &Parts, body: &mut Body) -> Result<Call> {
    dispatch::check_forwarded_size(request)?;
    let digest = read_token_digest(&request.headers)?;
    let parameters = CommonParameters::parse(request, operation)?;
    let deadline = Instant::now() + parameters.timeout;
    let refusal_time = Instant::now() + dispatch::get_election_allowance(&request.headers);
    let (caller, quota) =
        authenticate(api, digest, Delegation::parse(&request.headers)?, deadline.min(refusal_time)).await?;
    // A read-only token without a tenant has a tenant's share of the connections, so that it cannot lock writers out.
    let share = caller.get_tenant().or(caller.token.is_read_only.then_some(&caller.token.id));
    request.extensions.get::<Arc<Connection>>().inspect(|connection| connection.protect_from_eviction(share));
    if !operation.is_read {
        caller.require_write_access()?;
    }
    let admit = |tenant| api.limits.admit(tenant, quota, !operation.is_read);
    let mut admission = caller.get_tenant().map(admit).transpose()?;
    let (mut token_permits, mut reserved_bytes) = (Vec::new(), MIN_REQUEST_BYTES);
    let reserve_body = |size_bytes: usize| {
        if let Some(admission) = &mut admission {
            return admission.reserve_body(size_bytes);
        }
        if size_bytes > reserved_bytes {
            token_permits.push(api.token_budgets.reserve_bytes(&caller.token.id, size_bytes - reserved_bytes)?);
            reserved_bytes = size_bytes;
        }
        Ok(())
    };
    let body = if request.method.is_safe() {
        // No GET has a body.
        discard_body(std::mem::take(body));
        Bytes::new()
    } else {
        timeout(BODY_TIMEOUT, read_body(body, reserve_body)).await.unwrap_or_else(|_| Err(describe_body_timeout()))?
    };
    let (method, uri) = (request.method.clone(), request.uri.clone());
    Ok(Call {
        api: api.clone(),
        caller,
        admission,
        token_permits: token_permits.into(),
        parameters,
        deadline,
        method,
        is_read: operation.is_read,
        uri,
        body,
        body_digest: Default::default(),
        has_run_job: false.into(),
        has_logged_rule: false.into(),
        source: Default::default(),
        has_long_id: request.uri.path().split('/').any(|segment| segment.len() > Id::MAX_SHORT_LENGTH).into(),
    })
}

/// Returns the caller and its tenant's quota. The local state may be stale, so a handler checks the token again.
async fn authenticate(
    api: &Api,
    digest: [u8; 32],
    delegation: Delegation,
    deadline: Instant,
) -> Result<(Caller, Quota)> {
    match api.store.find_token(&digest, delegation.tenant.as_ref()).filter(|(token, _)| !has_expired(token)) {
        Some((token, quota)) => Ok((Caller::new(digest, token, delegation)?, quota)),
        // This node may not have applied the token's creation yet.
        None => Box::pin(authenticate_after_barrier(api, digest, delegation, deadline)).await,
    }
}

/// Like [`authenticate`], and linearizable.
pub async fn authenticate_after_barrier(
    api: &Api,
    digest: [u8; 32],
    delegation: Delegation,
    deadline: Instant,
) -> Result<(Caller, Quota)> {
    let catch_up = async {
        while api.store.get_consensus().wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(dispatch::RETRY_DELAY).await;
        }
    };
    timeout_at(deadline, catch_up).await.map_err(|_| ApiError::no_leader())?;
    let result = api.store.read_state(|state| {
        let caller = Caller::new(digest, Caller::find_token(state, digest)?.clone(), delegation)?;
        let quota = caller.get_tenant().map(|tenant| state.get_quota(tenant.as_str())).unwrap_or_default();
        Ok((caller, quota))
    });
    result.unwrap_or_else(|| Err(ApiError::no_leader()))
}

/// Returns whether this node knows the token with `digest` as valid, without asking the leader.
pub fn is_locally_valid(api: &Api, digest: [u8; 32]) -> bool {
    api.store.find_token(&digest, None).is_some_and(|(token, _)| !has_expired(&token))
}

fn describe_body_timeout() -> ApiError {
    ApiError::new(StatusCode::REQUEST_TIMEOUT, "body-timeout", "the request body arrived too slowly")
}

/// Reserves a declared length before reading any of it, and a chunked body as it arrives.
async fn read_body(body: &mut Body, mut reserve_body: impl FnMut(usize) -> Result<()>) -> Result<Bytes> {
    let mut reserve_bytes = |size_bytes: usize| {
        if size_bytes > MAX_BODY_BYTES {
            let detail = format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes");
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body-too-large", detail));
        }
        reserve_body(size_bytes)
    };
    let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    reserve_bytes(declared_bytes)?;
    // The pages of a large allocation are committed only as bytes arrive.
    let mut bytes = Vec::with_capacity(declared_bytes);
    while let Some(frame) = timeout(BODY_CHUNK_TIMEOUT, body.frame()).await.map_err(|_| describe_body_timeout())? {
        let frame = frame.map_err(|error| ApiError::invalid(format!("cannot read the request body: {error}")))?;
        let chunk = frame.into_data().unwrap_or_default();
        reserve_bytes(bytes.len() + chunk.len())?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes.into())
}

/// An unread body would reset the connection. The client could then miss the refusal, and each refusal would cost the
/// server a new TLS handshake.
fn discard_body(mut body: Body) {
    if !body.is_end_stream() {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move { while let Some(Ok(_)) = body.frame().await {} }));
    }
}
