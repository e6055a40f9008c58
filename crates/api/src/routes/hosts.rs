//! Hosts and their sessions.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use az::{Az, SaturatingAs};
use epochwall_client::types::{Change, ChangeState, Fence, Host, HostFilter, HostState, Page, PageQuery};
use epochwall_policy::Id;
use epochwall_protocol::messages::DropCause;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time};
use epochwall_state::State;
use epochwall_state::command::Command;
use epochwall_store::Store;
use epochwall_store_core::Replica;
use epochwall_store_core::leader::{Leader, LeaderView, Liveness};
use tokio::time::{Instant, timeout_at};

use super::ROWS_PER_LOCK;
use super::access::commit_setting;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{Paging, PathId, parse_query};

/// Counting the closed gates of a host that lacks its newest grant looks up each of its VMs.
const DESCRIPTIONS_PER_LOCK: usize = 16;
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns a host.
#[utoipa::path(get, path = "/v1/hosts/{id}", tag = "hosts", params(PathId),
    responses((status = 200, description = "The host.", body = Host)))]
pub async fn get_host(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let host = call.read_state(|state| find_host(state, &id)).await?;
    wait_for_witnesses(&call).await?;
    let mut host = call.api.store.read_leader(|leader, state, now| describe_host(leader, state, host, now))?;
    if !call.parameters.accepts_unknown_state {
        replace_unknown_values(&mut host);
    }
    Ok(encode_json(&host))
}

/// Release 0.3 documents these values for a caller that does not ask for `unknown`. Such programs take the VMs from a silent host, and treat a live one as running them.
fn replace_unknown_values(host: &mut Host) {
    host.applied_revision.get_or_insert(0);
    if host.state == HostState::Unknown {
        host.state = HostState::Live;
    }
}

/// Keeps [`replace_unknown_values`] from showing a dead host as live just after an election.
async fn wait_for_witnesses(call: &Call) -> Result<()> {
    let deadline = Instant::now() + call.deadline.saturating_duration_since(Instant::now()) / 2;
    while !call.parameters.accepts_unknown_state
        && Instant::now() < deadline
        && call.api.store.read_leader(|leader, _, now| leader.awaits_first_ages(now))?
    {
        tokio::time::sleep(FENCE_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Removes a host that is silent or down, and holds no VM. It exists again once its agent connects.
#[utoipa::path(delete, path = "/v1/hosts/{id}", tag = "hosts", params(PathId),
    responses((status = 200, description = "The host is removed.", body = Change)))]
pub async fn remove_host(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let silent_session = match call.read_state(|state| Ok(state.find_host(id.as_str()))).await? {
        Some(host) => match wait_for_known_state(&call, host).await? {
            (session, HostState::Silent) => session,
            _ => None,
        },
        None => None,
    };
    commit_setting(&call, Command::RemoveHost { id, silent_session }).await
}

/// Returns the host's session and state. The state is unknown only if it stays so for two leases, or for half of the
/// request's remaining time.
async fn wait_for_known_state(call: &Call, host: HostIndex) -> Result<(Option<SessionId>, HostState)> {
    let lease = call.read_local_state(|state| Ok(state.leases.get_lease()))?;
    let deadline = Instant::now() + (call.deadline.saturating_duration_since(Instant::now()) / 2).min(2 * lease);
    loop {
        let (session, host_state) = (call.api.store)
            .read_leader(|leader, state, now| (state.get_session_id(host), get_host_state(leader, state, host, now)))?;
        if host_state != HostState::Unknown || Instant::now() >= deadline {
            return Ok((session, host_state));
        }
        tokio::time::sleep(FENCE_POLL_INTERVAL).await;
    }
}

/// Stops placements and migrations onto a host. Its VMs stay, and a migration that is already staged can finish.
#[utoipa::path(put, path = "/v1/hosts/{id}/cordon", tag = "hosts", params(PathId),
    responses((status = 200, description = "The host is cordoned.", body = Change)))]
pub async fn cordon_host(Extension(call): CallExtension, PathId(host): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    commit_setting(&call, Command::SetCordon { host, is_cordoned: true }).await
}

/// Lets a host receive VMs again.
#[utoipa::path(delete, path = "/v1/hosts/{id}/cordon", tag = "hosts", params(PathId),
    responses((status = 200, description = "The host is not cordoned.", body = Change)))]
pub async fn uncordon_host(Extension(call): CallExtension, PathId(host): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    commit_setting(&call, Command::SetCordon { host, is_cordoned: false }).await
}

/// Lists hosts in id order.
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts", params(HostFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<Host>)))]
pub async fn list_hosts(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let filter: HostFilter = parse_query(call.get_query())?;
    let paging = Paging::parse(call.get_query())?;
    call.read_state(|_| Ok(())).await?;
    wait_for_witnesses(&call).await?;
    let accepts_unknown_state = call.parameters.accepts_unknown_state || filter.state == Some(HostState::Unknown);
    let store = call.api.store.clone();
    call.run_blocking(move || {
        let mut indexes = Vec::new();
        scan_hosts(&store, paging.clone(), |state, index, host_state| {
            let host = state.get_host(index);
            if filter.state.is_none_or(|expected| expected == host_state)
                && filter.cordoned.is_none_or(|expected| expected == state.cordoned_hosts.contains(&index))
                && filter.failure_domain.as_ref().is_none_or(|domain| *domain == host.failure_domain)
                && filter.zone.as_deref().is_none_or(|zone| Some(zone) == host.get_zone())
                && filter.version.as_deref().is_none_or(|version| Some(version) == host.get_version())
            {
                indexes.push(index);
            }
            indexes.len() <= paging.limit
        })?;
        let mut hosts = Vec::new();
        for indexes in indexes.chunks(DESCRIPTIONS_PER_LOCK) {
            store.read_leader(|leader, state, now| {
                hosts.extend(indexes.iter().map(|&index| describe_host(leader, state, index, now)))
            })?;
        }
        let mut page = paging.collect_page(hosts.into_iter(), |host| host.id.to_string());
        page.items.retain(|host| filter.state.is_none_or(|expected| expected == host.state));
        page.items.iter_mut().filter(|_| !accepts_unknown_state).for_each(replace_unknown_values);
        Ok(encode_json(&page))
    })
    .await
}

/// Passes each host after `paging.after` to `visit` until that returns false. Holds the apply lock only briefly.
pub fn scan_hosts(
    store: &Store,
    mut paging: Paging,
    mut visit: impl FnMut(&State, HostIndex, HostState) -> bool,
) -> Result<()> {
    while let Some(last) = store.read_leader(|leader, state, now| {
        let mut hosts = state.get_hosts_by_id().range::<str, _>(paging.get_range()).take(ROWS_PER_LOCK);
        hosts
            .try_fold(None, |_, (id, &index)| {
                visit(state, index, get_host_state(leader, state, index, now)).then_some(Some(id))
            })?
            .cloned()
    })? {
        paging.after = last.to_string();
    }
    Ok(())
}

/// Expires a stopped host's session after one lease, without its witnesses' confirmation.
#[utoipa::path(post, path = "/v1/hosts/{id}/fence", tag = "hosts", params(PathId), request_body = Fence,
    responses((status = 200, description = "The session has ended.", body = Change)))]
pub async fn fence_host(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let Fence { session } = call.parse_body().await?;
    let store = &call.api.store;
    let idempotency = call.compute_idempotency().await?;
    let find_result = |state: &State| idempotency.and_then(|idempotency| state.find_repeated_result(idempotency));
    let (host, result) = call.read_state(|state| Ok((find_host(state, &id), find_result(state)))).await?;
    let is_repeat = matches!(result, Some(Ok(_)));
    let timeout_detail = &format!("the lease of host {id} has not yet expired");
    let host = match host {
        // A removed host has no session.
        Err(_) if is_repeat => return wait_for_fence(&call, |_| true, timeout_detail).await,
        host => host?,
    };
    let (current_session, host_state) = wait_for_known_state(&call, host).await?;
    match current_session {
        Some(other) if other != SessionId(session) && is_repeat => {}
        Some(other) if other != SessionId(session) => {
            let detail = format!("host {id} has session {other}, not {session}");
            return Err(ApiError::new(StatusCode::CONFLICT, "session-mismatch", detail));
        }
        Some(_) if host_state == HostState::Live => {
            let detail = format!("host {id} is still renewing its lease, so it is not stopped");
            return Err(ApiError::new(StatusCode::CONFLICT, "host-live", detail));
        }
        Some(_) if host_state == HostState::Unknown => {
            let detail = format!("host {id} has not been silent for a lease, so it may still be running");
            return Err(ApiError::new(StatusCode::CONFLICT, "host-live", detail));
        }
        Some(_) => call.record_request().await.and_then(|()| Ok(store.force_expiry(host, SessionId(session))?))?,
        None => call.record_request().await?,
    }
    let has_ended = |state: &State| state.get_session_id(host) != Some(SessionId(session));
    wait_for_fence(&call, has_ended, timeout_detail).await
}

/// Answers once `has_ended` holds on the leader, or with `timeout_detail`.
pub async fn wait_for_fence(call: &Call, has_ended: impl Fn(&State) -> bool, timeout_detail: &str) -> Result<Response> {
    let store = &call.api.store;
    let wait_until_ended = async {
        while !store.read_leader(|_, state, _| has_ended(state))? {
            tokio::time::sleep(FENCE_POLL_INTERVAL).await;
        }
        // The newest revision may be another caller's pending change, so the answer names an entry that changes nothing.
        store.submit(Command::Acknowledge { through: Revision::ZERO, except: Vec::new() }.into(), || ()).await
    };
    let result = timeout_at(call.deadline, wait_until_ended).await;
    let result = result.map_err(|_| ApiError::timeout(timeout_detail));
    let outcome = result.and_then(|result| Ok(result?)).map_err(ApiError::with_unknown_state)?;
    Ok(encode_json(&Change::new(outcome.revision.0, ChangeState::Enforced)))
}

fn find_host(state: &State, id: &Id) -> Result<HostIndex> {
    state.find_host(id.as_str()).ok_or_else(|| {
        ApiError::not_found(format!("host {id} does not exist; a host exists once its agent has connected"))
    })
}

fn get_host_state(leader: &Leader, state: &State, index: HostIndex, now: Time) -> HostState {
    match leader.get_liveness(state, index, now) {
        Liveness::Live => HostState::Live,
        Liveness::Silent => HostState::Silent,
        Liveness::Down => HostState::Down,
        Liveness::Unknown => HostState::Unknown,
    }
}

fn describe_host(leader: &LeaderView, state: &Replica, index: HostIndex, now: Time) -> Host {
    let host = state.get_host(index);
    let status = leader.get_host_status(state, index, now);
    let certificate = state.certificates.get(&format!("agent/{}", host.id));
    Host {
        feature_level: host.get_feature_level(),
        id: host.id.clone(),
        version: host.get_version().map(str::to_owned),
        zone: host.get_zone().map(str::to_owned),
        failure_domain: host.failure_domain.clone(),
        state: get_host_state(leader, state, index, now),
        session: state.get_session_id(index).map(u64::from),
        relay: status.relay,
        applied_revision: if host.session.is_some() { status.applied_revision.map(u64::from) } else { Some(0) },
        vm_count: state.get_host_vms(index).len(),
        closed_gate_count: status.closed_gate_count.az::<u32>(),
        dropped_vm_seconds: status.dropped_vm_ms.get_total() as f64 / 1000.0,
        dropped_vm_seconds_by_cause: (DropCause::ALL.into_iter().zip(status.dropped_vm_ms.0))
            .filter(|&(_, time_ms)| time_ms > 0)
            .map(|(cause, time_ms)| (cause.get_name().to_owned(), time_ms as f64 / 1000.0))
            .collect(),
        last_renewal_ms: status.silence.map(|silence| silence.as_millis().saturating_as::<u64>()),
        is_on_probation: state.leases.is_on_probation(index),
        is_cordoned: state.cordoned_hosts.contains(&index),
        certificate_expires_unix_time_ms: certificate.map(|certificate| certificate.expires_unix_time_ms),
    }
}
