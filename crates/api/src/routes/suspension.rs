//! Holds requests back while the log may be incomplete, and refuses them once it is known to be.

use std::time::Duration;

use axum::Extension;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use epochwall_protocol::Term;
use epochwall_protocol::lineage::{Continuity, get_era};
use epochwall_store_core::leader::Suspension;
use tokio::time::{Instant, sleep};

use super::cluster::CLUSTER_PATH;
use crate::Api;
use crate::call::CallExtension;
use crate::dispatch::describe_lost_attempt;
use crate::error::{ApiError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The operations with which an operator diagnoses and ends a suspension. None is served while the log is suspect, because
/// the revocation of the caller's token may be among the lost entries.
const EXEMPT_PATH_PREFIXES: [&str; 2] = ["/v1/cluster", "/v1/hosts"];
/// An operator reviews a restored store's tokens and certificates while that store waits.
const REVIEW_PATH_PREFIXES: [&str; 3] = ["/v1/tokens", "/v1/suspended-tokens", "/v1/revoked-certificates"];
/// A backup of an incomplete log could replace the only copy of the lost writes.
const BACKUP_PATH: &str = "/v1/cluster/backup";
const STOPPED_SUMMARY: &str = "the store has stopped, and needs its operator";
const RECOVERING_SUMMARY: &str = "the store is still recovering";

/// The refusal of a store whose log may lack the revocation of the caller's token. Its text is constant.
fn describe_suspect_log(is_stopped: bool) -> ApiError {
    let (code, detail) = match is_stopped {
        true => (
            "history-stopped",
            "the store has stopped, because a node holds an entry which its log lacks; the leader's log names that node; \
             unless a newer cluster has replaced this one, stop every store node and witness, and start a new history with \
             `epochwall store init --from-data-directory` or `--from-backup`",
        ),
        false => (
            "history-unverified",
            "after a recovery, the store serves no token for at least one maximum lease, because it may have lost a \
             revocation; the leader's log says what it waits for",
        ),
    };
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, code, detail)
}

/// For an answer that needs no leader: fails if this node's state shows that the log may lack a token's revocation.
pub(super) fn check_local_continuity(api: &Api) -> Result<()> {
    let continuity = api.store.read_state(|state| state.lineage.continuity.clone());
    match (continuity.ok_or_else(ApiError::no_leader)?, api.store.get_suspension()) {
        (Continuity::Stopped(_), _) => Err(describe_suspect_log(true)),
        (Continuity::Recovered, _) | (_, Ok(Some(Suspension::Stopping(_)))) => Err(describe_suspect_log(false)),
        (Continuity::Verified | Continuity::Restored, _) => Ok(()),
    }
}

/// Like [`check_local_continuity`], but also fails during a recovery that the local state does not show yet.
pub(super) fn check_local_tokens(api: &Api) -> Result<()> {
    let status = api.store.get_consensus().watch_status().borrow().clone();
    let has_era = api.store.read_state(|state| state.lineage.get_era() >= get_era(Term(status.term)));
    check_local_continuity(api)?;
    match has_era == Some(true) && (status.is_admitted || status.leader.is_some()) {
        true => Ok(()),
        false => Err(describe_suspect_log(false)),
    }
}

pub async fn wait_for_service(Extension(call): CallExtension, request: Request, next: Next) -> Result<Response> {
    let is_backup = call.uri.path() == BACKUP_PATH;
    // The next leader would not wait for a removed host, which may hold VMs that the log lacks.
    let host = call.uri.path().strip_prefix("/v1/hosts/");
    let is_host_removal = request.method() == Method::DELETE && host.is_some_and(|host| !host.contains('/'));
    let is_exempt =
        !is_backup && !is_host_removal && EXEMPT_PATH_PREFIXES.iter().any(|prefix| call.uri.path().starts_with(prefix));
    let is_status = call.uri.path() == CLUSTER_PATH;
    // Each check that admits the request follows a reading of these.
    let mut eras = call.api.store.get_eras();
    let get_suspension = || call.api.store.get_suspension();
    if !matches!(get_suspension(), Ok(None)) {
        // A new leader may not have applied its log yet, and a deposed one takes a later era for a loss.
        let is_restored = call.read_state(|state| Ok(state.lineage.continuity == Continuity::Restored)).await?;
        // A restored log lacks no entry of its own history. Its source may be older than the file that a backup replaces.
        let is_review = REVIEW_PATH_PREFIXES.iter().any(|prefix| call.uri.path().starts_with(prefix));
        let is_safe = is_restored && (is_review || !is_backup && request.method() == Method::GET);
        loop {
            eras = call.api.store.get_eras();
            let suspension = call.api.store.read_leader(|leader, state, now| {
                let is_suspect = leader.is_log_suspect(state, now);
                let is_served = !is_suspect && (is_exempt || is_safe);
                leader.get_suspension().filter(|_| !is_served).map(|suspension| (suspension.clone(), is_suspect))
            });
            let Some((suspension, is_suspect)) = suspension? else { break };
            let is_stopped = matches!(suspension, Suspension::Stopped(_) | Suspension::StoppedRestore { .. });
            if !is_stopped && !is_status && Instant::now() < call.deadline {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let mut error = describe_suspect_log(is_stopped);
            if call.caller.get_tenant().is_some() {
                // A tenant must not learn the nodes' ids.
                error.0.detail = if is_stopped { STOPPED_SUMMARY } else { RECOVERING_SUMMARY }.to_owned();
            } else if !is_suspect {
                error.0.detail = suspension.to_string();
            }
            return Err(error);
        }
    }
    if is_exempt && request.method() != Method::GET && !matches!(get_suspension(), Ok(None)) {
        // A write that commits before the skip gets a revision in the skipped range.
        loop {
            call.read_state(|_| Ok(())).await?;
            eras = call.api.store.get_eras();
            if !call.read_local_state(|state| Ok(state.is_skip_due()))? {
                break;
            }
            if Instant::now() >= call.deadline {
                return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "history-unverified", RECOVERING_SUMMARY));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    let is_write = !call.is_read;
    let response = next.run(request).await;
    // A read barrier or a proposal can outlast a recovery. The repeat of the request waits for the verification.
    // Even a write's timeout can name a revision.
    if (is_write || !response.status().is_server_error()) && call.api.store.get_eras() != eras {
        return Err(describe_lost_attempt(&call));
    }
    Ok(response)
}
