//! Runs a request on the leader, and repeats it when the leader changes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, IF_MATCH};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use epochwall_client::types::ChangeState;
use epochwall_client::{FAILOVER_HEADER, IDEMPOTENCY_KEY_HEADER, PREDECESSOR_HEADER, REPLACEMENT_HEADER};
use epochwall_consensus::Status;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::call::Call;
use crate::error::{ApiError, Result};
use crate::responses::Streamed;
use crate::{Api, routes};

/// Marks a forwarded request, and holds the term of the leader that it is meant for. A node that receives it late, after
/// the sender has moved on to another leader, must neither run nor forward it.
pub const FORWARDED_TERM_HEADER: &str = "epochwall-forwarded-term";
pub const RETRY_DELAY: Duration = Duration::from_millis(10);
/// How long a request waits for a leader before it is refused.
const ELECTION_ALLOWANCE: Duration = Duration::from_secs(3);
/// The same for a client that will try the other nodes.
const FAILOVER_ELECTION_ALLOWANCE: Duration = Duration::from_millis(500);
/// How long after the deadline a forwarded request still waits for the leader's 504, which has the details.
const FORWARDING_GRACE: Duration = Duration::from_millis(500);
/// Forwarding can triple the size of a query, and the leader accepts 16 KiB of headers over HTTP/2.
const MAX_TARGET_BYTES: usize = 4 << 10;

/// Refuses a request that a follower could not forward. The other forwarded headers have limits of their own.
pub fn check_forwarded_size(request: &Parts) -> Result<()> {
    let target_bytes = request.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let size_bytes = target_bytes + request.headers.get(AUTHORIZATION).map_or(0, |value| value.len());
    // The follower has checked the request before it encoded the query again.
    if size_bytes > MAX_TARGET_BYTES && !request.headers.contains_key(FORWARDED_TERM_HEADER) {
        return Err(ApiError::invalid(format!(
            "the path, the query and the Authorization header have {size_bytes} bytes; the limit is {MAX_TARGET_BYTES}"
        )));
    }
    Ok(())
}

pub fn get_election_allowance(headers: &HeaderMap) -> Duration {
    if headers.contains_key(FAILOVER_HEADER) { FAILOVER_ELECTION_ALLOWANCE } else { ELECTION_ALLOWANCE }
}

pub fn find_leader_url(api: &Api) -> Option<String> {
    get_leader_url(&api.store.get_consensus().watch_status().borrow())
}

pub fn get_leader_url(status: &Status) -> Option<String> {
    let leader = status.members.iter().find(|member| Some(&member.id) == status.leader.as_ref());
    leader.map(|member| member.api_url.clone()).filter(|url| !url.is_empty())
}

/// Returns whether this node is the leader that a request is meant for, or `None` if it was not forwarded.
pub fn check_addressee(api: &Api, headers: &HeaderMap) -> Option<bool> {
    let term = headers.get(FORWARDED_TERM_HEADER)?.to_str().ok().and_then(|term| term.parse().ok());
    let statuses = api.store.get_consensus().watch_status();
    let status = statuses.borrow();
    Some(term == Some(status.term) && status.is_leader)
}

pub async fn dispatch_call(call: Arc<Call>, mut request: Parts, next: Next) -> Response {
    request.extensions.insert(call.clone());
    // Handlers read the headers through `call`, so each attempt need not copy them.
    let headers = std::mem::take(&mut request.headers);
    let mut statuses = call.api.store.get_consensus().watch_status();
    if let Some(is_addressee) = check_addressee(&call.api, &headers) {
        return match is_addressee {
            true => run_handler(&call, request, next).await.into_response(),
            false => ApiError::no_leader().into_response(),
        };
    }
    let allowance = get_election_allowance(&headers);
    let mut failure = ApiError::no_leader();
    let mut refusal_time = None;
    loop {
        let (term, is_leader, leader_url) = {
            let status = statuses.borrow_and_update();
            (status.term, status.is_leader, if status.is_leader { None } else { get_leader_url(&status) })
        };
        let attempt_start = Instant::now();
        let result = match leader_url {
            _ if is_leader => run_handler(&call, request.clone(), next.clone()).await,
            Some(url) => tokio::select! {
                biased;
                result = Box::pin(forward_call(&call, &headers, &url, term)) => result,
                _ = statuses.wait_for(|status| has_lost_leader(status, term)) => Err(describe_lost_attempt(&call)),
            },
            None => Err(ApiError::no_leader()),
        };
        let error = match result {
            Ok(response) => return response,
            Err(error) => error,
        };
        let may_have_effect = failure.0.state.is_some();
        failure = match error.0.status {
            // The leader's refusal is the status, and the local state must not replace it.
            503 if error.0.is_suspension() && call.uri.path() == routes::CLUSTER_PATH => return error.into_response(),
            503 => error.with_state_of(&failure),
            // A refusal must not be the answer to a write that may already have taken effect.
            429 if may_have_effect => failure,
            _ => return error.with_state_of(&failure).into_response(),
        };
        let now = Instant::now();
        if now - attempt_start > ELECTION_ALLOWANCE && failure.0.state.is_some() {
            // A leader held the request for a long time, so this is a new outage.
            refusal_time = None;
        }
        let can_refuse = failure.0.state.is_none() || headers.contains_key(FAILOVER_HEADER);
        if now >= call.deadline || can_refuse && now >= *refusal_time.get_or_insert(now + allowance) {
            return describe_outage(&call, failure, now);
        }
        let _ = timeout(RETRY_DELAY, statuses.changed()).await;
    }
}

async fn run_handler(call: &Call, request: Parts, next: Next) -> Result<Response> {
    let mut response = call.run_in_turn(next.run(Request::from_parts(request, Body::empty()))).await?;
    match response.extensions_mut().remove::<ApiError>() {
        Some(error) => Err(Box::pin(call.finalize_refusal(error)).await),
        None => Ok(response),
    }
}

fn describe_outage(call: &Call, failure: ApiError, now: Instant) -> Response {
    let detail = match failure.0.state {
        None => return routes::describe_missing_leader(call).unwrap_or(failure).into_response(),
        Some(_) if now < call.deadline => return failure.into_response(),
        Some(ChangeState::Unknown) => "the leader was lost, and the change may or may not be committed",
        Some(_) => "the change is committed, but the leader was lost before the hosts confirmed it",
    };
    ApiError::timeout(detail).with_state_of(&failure).into_response()
}

/// Describes an attempt that may have reached the leader, and that was not answered.
pub fn describe_lost_attempt(call: &Call) -> ApiError {
    if call.is_read { ApiError::no_leader() } else { ApiError::no_leader().with_unknown_state() }
}

fn describe_connect_error(leader_url: &str, error: anyhow::Error) -> ApiError {
    let mut problem = ApiError::no_leader();
    problem.0.detail += &format!("; forwarding to {leader_url} failed: {}", error.root_cause());
    problem
}

async fn forward_call(call: &Call, headers: &HeaderMap, leader_url: &str, term: u64) -> Result<Response> {
    call.api.metrics.forwarded_requests.inc();
    let timeout_ms = call.deadline.saturating_duration_since(Instant::now()).as_millis();
    let pairs = form_urlencoded::parse(call.get_query().as_bytes()).filter(|(name, _)| name != "timeout_ms");
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(pairs)
        .append_pair("timeout_ms", &timeout_ms.to_string())
        .finish();
    let uri = format!("{}{}?{query}", leader_url.trim_end_matches('/'), call.uri.path());
    let mut builder = Request::builder().method(&call.method).uri(uri).header(FORWARDED_TERM_HEADER, term);
    builder = builder.header(AUTHORIZATION, &headers[AUTHORIZATION]);
    for (name, value) in call.caller.delegation.list_headers() {
        builder = builder.header(name, value);
    }
    if let Some(key) = &call.parameters.idempotency_key {
        builder = builder.header(IDEMPOTENCY_KEY_HEADER, &key.0);
    }
    if call.parameters.accepts_unknown_state {
        builder = builder.header(epochwall_client::UNKNOWN_STATE_HEADER, "true");
    }
    if call.parameters.is_replacement {
        builder = builder.header(REPLACEMENT_HEADER, "true");
    }
    if let Some(key) = &call.parameters.predecessor_key {
        builder = builder.header(PREDECESSOR_HEADER, &key.0);
    }
    if let Some(version) = &call.parameters.expected_version {
        builder = builder.header(IF_MATCH, version.0);
    }
    let forwarded = builder.body(Full::new(call.body.clone())).map_err(|_| ApiError::no_leader())?;
    let exchange = async {
        let client = call.api.peers.get_leader_pools(term).select_pool(&forwarded);
        let response = client.request(forwarded).await.map_err(|error| {
            tracing::debug!(?error, leader_url, "cannot forward a request");
            if error.is_connect() {
                call.api.peers.reload_pools();
                describe_connect_error(leader_url, error.into())
            } else {
                describe_lost_attempt(call)
            }
        })?;
        let status = response.status();
        if status.is_success() || call.method == axum::http::Method::HEAD && status != StatusCode::SERVICE_UNAVAILABLE {
            let statuses = call.api.store.get_consensus().watch_status();
            let mut response = response.map(|body| limit_to_term(Body::new(body), statuses, term));
            response.extensions_mut().insert(Streamed);
            return Ok(response);
        }
        let body = response.into_body().collect().await.map_err(|_| describe_lost_attempt(call))?.to_bytes();
        Err(serde_json::from_slice(&body).map_or_else(|_| describe_lost_attempt(call), ApiError))
    };
    timeout_at(call.deadline + FORWARDING_GRACE, exchange).await.unwrap_or_else(|_| Err(describe_lost_attempt(call)))
}

fn has_lost_leader(status: &Status, term: u64) -> bool {
    status.term != term || status.leader.is_none()
}

/// Ends `body` with an error if it stalls once the leader of `term` is lost. The client sees only this node, which is healthy,
/// so it would otherwise wait until its timeout. After a transfer, the former leader can still finish its response.
fn limit_to_term(body: Body, statuses: watch::Receiver<Status>, term: u64) -> Body {
    Body::from_stream(stream::try_unfold(
        (body.into_data_stream(), statuses),
        move |(mut chunks, mut statuses)| async move {
            let wait_for_stall = async {
                drop(statuses.wait_for(|status| has_lost_leader(status, term)).await);
                sleep(FORWARDING_GRACE).await;
            };
            let chunk = tokio::select! {
                biased;
                chunk = chunks.next() => chunk.transpose()?,
                () = wait_for_stall => return Err(axum::Error::new("the leader was lost within its response")),
            };
            Ok(chunk.map(|chunk| (chunk, (chunks, statuses))))
        },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn forwarded_body_fails_only_if_it_stalls_after_its_leader_is_lost() {
        let (_sender, statuses) = watch::channel(Status { term: 2, ..Status::default() });
        let complete = limit_to_term(Body::from("whole"), statuses.clone(), 1);
        assert_eq!(complete.collect().await.unwrap().to_bytes(), "whole");
        let stalled = Body::from_stream(stream::iter([Ok::<_, axum::Error>("start")]).chain(stream::pending()));
        let result = timeout(Duration::from_secs(60), limit_to_term(stalled, statuses, 1).collect()).await;
        assert!(result.expect("the body ends").is_err());
    }
}
