//! The cluster's status, membership and backups.

use std::io::{self, Write};

use axum::Extension;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use epochwall_client::types::{Cluster, HostState, Leadership, Member, Relay, Voters};
use epochwall_consensus::{MembershipError, Status};
use epochwall_protocol::Revision;
use epochwall_state::{State, Tables};
use tokio::sync::{MutexGuard, mpsc};
use tokio::time::timeout_at;

use super::certificates::summarize_certificates;
use super::hosts::scan_hosts;
use super::leases::describe_leases;
use super::suspension::check_local_continuity;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::gateway::is_locally_valid;
use crate::parameters::{Paging, PathId};

pub const CLUSTER_PATH: &str = "/v1/cluster";
/// The number of chunks that a backup may run ahead of its reader.
const BACKUP_QUEUE_LENGTH: usize = 4;

/// Returns the leader, the members, the relays and the lease settings.
#[utoipa::path(get, path = CLUSTER_PATH, tag = "cluster", responses((status = 200, description = "The cluster.", body = Cluster)))]
pub async fn get_cluster(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    call.read_state(|_| Ok(())).await?;
    let (store, status) = (call.api.store.clone(), get_status(&call));
    call.run_blocking(move || {
        let (mut cluster, pending, tables) = store.read_leader(|leader, state, now| {
            let relays = leader.list_relays(now).into_iter().map(|relay| Relay {
                id: relay.id,
                address: relay.address,
                failure_domain: relay.failure_domain,
                host_count: relay.host_count,
                is_healthy: relay.is_healthy,
                lag: relay.is_healthy.then_some(0),
            });
            let cluster = Cluster {
                leader: Some(store.get_id().clone()),
                suspension: leader.get_suspension().map(ToString::to_string),
                relays: relays.collect(),
                lease: describe_leases(state, &leader.list_witnesses(state, now), &leader.list_refused_witnesses()),
                ..describe_cluster(status, state)
            };
            (cluster, Vec::from_iter(leader.list_pending_revisions()), Tables::clone(state))
        })?;
        cluster.waiting_change_count = tables.list_waiting_revisions(pending.into_iter(), Revision::ZERO).count();
        cluster.certificates = summarize_certificates(&store);
        cluster.relays.sort_by(|left, right| left.id.cmp(&right.id));
        scan_hosts(&store, Paging::parse("")?, |_, _, state| {
            cluster.live_host_count += usize::from(state == HostState::Live);
            cluster.silent_host_count += usize::from(state == HostState::Silent);
            cluster.unknown_host_count += usize::from(state == HostState::Unknown);
            true
        })?;
        Ok(encode_json(&cluster))
    })
    .await
}

/// Refuses a request for the cluster's status with what this node waits for. It shows nothing of the local state, because a
/// leader that this node cannot reach may have revoked the caller's token.
pub fn describe_missing_leader(call: &Call) -> Option<ApiError> {
    let (store, status) = (&call.api.store, get_status(call));
    if call.uri.path() != CLUSTER_PATH
        || !is_locally_valid(&call.api, call.caller.digest)
        || call.caller.get_tenant().is_some()
    {
        return None;
    }
    if let Err(error) = check_local_continuity(&call.api) {
        return Some(error);
    }
    let voters =
        Vec::from_iter(status.members.iter().filter(|member| member.is_voter).map(|member| member.id.as_str()));
    // A node that is rejoining or removed has no leader although the cluster may have one.
    let obstacle = store.get_consensus().get_recovery_obstacle().filter(|_| voters.contains(&store.get_id().as_str()));
    if !status.is_admitted && obstacle.is_none() {
        return None;
    }
    let cause = obstacle.unwrap_or_else(|| "a majority of them must run and reach each other".to_owned());
    let mut error = ApiError::no_leader();
    error.0.detail = format!("node {} has no leader; its voters are {}; {cause}", store.get_id(), voters.join(", "));
    Some(error)
}

fn get_status(call: &Call) -> Status {
    call.api.store.get_consensus().watch_status().borrow().clone()
}

/// Fills in what the replicated state and the membership give.
fn describe_cluster(status: Status, state: &State) -> Cluster {
    let members = status.members.into_iter().map(|member| Member {
        id: member.id,
        api_url: member.api_url,
        peer_address: member.address,
        is_voter: member.is_voter,
    });
    Cluster {
        leader: None,
        term: status.term,
        revision: state.revision.0,
        history_id: state.history,
        feature_level: state.feature_level,
        suspension: None,
        unaccepted_loss_after_revision: state.find_unaccepted_restore().map(u64::from),
        are_sessions_held: state.are_sessions_held(),
        suspended_token_count: state.suspended_tokens.len(),
        members: members.collect(),
        relays: Vec::new(),
        lease: describe_leases(state, &[], &[]),
        zones: super::zones::describe_zones(state),
        certificates: Default::default(),
        host_count: state.get_hosts_by_id().len(),
        live_host_count: 0,
        silent_host_count: 0,
        unknown_host_count: 0,
        cordoned_host_count: state.cordoned_hosts.len(),
        vm_count: state.count_vms(),
        policy_count: state.policies.len(),
        waiting_change_count: state.unacknowledged.len(),
    }
}

/// Makes a running store node a voter.
#[utoipa::path(put, path = "/v1/cluster/voters/{id}", tag = "cluster", params(PathId),
    responses((status = 200, description = "The voters.", body = Voters)))]
pub async fn add_voter(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    change_membership(&call, call.api.store.get_consensus().add_voter(&id)).await?;
    Ok(encode_voters(&call))
}

/// Removes a store node from the cluster.
#[utoipa::path(delete, path = "/v1/cluster/voters/{id}", tag = "cluster", params(PathId),
    responses((status = 200, description = "The voters.", body = Voters)))]
pub async fn remove_voter(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    change_membership(&call, call.api.store.get_consensus().remove_voter(&id)).await?;
    Ok(encode_voters(&call))
}

/// Makes another voter the leader.
#[utoipa::path(put, path = "/v1/cluster/leader", tag = "cluster", request_body = Leadership,
    responses((status = 200, description = "The leader.", body = Leadership)))]
pub async fn transfer_leadership(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let leadership: Leadership = call.parse_body().await?;
    let transfer = call.api.store.get_consensus().transfer_leadership(Some(&leadership.leader));
    change_membership(&call, async { transfer.await.map(drop) }).await?;
    Ok(encode_json(&leadership))
}

async fn change_membership(
    call: &Call,
    change: impl Future<Output = std::result::Result<(), MembershipError>>,
) -> Result<()> {
    call.change_membership_once(run_membership_change(call, change)).await
}

async fn run_membership_change(
    call: &Call,
    change: impl Future<Output = std::result::Result<(), MembershipError>>,
) -> Result<()> {
    match timeout_at(call.deadline, change).await {
        Ok(Ok(())) => Ok(()),
        Ok(Err(MembershipError::NotLeader)) => Err(ApiError::no_leader()),
        Ok(Err(MembershipError::OutcomeUnknown)) | Err(_) => {
            Err(ApiError::timeout(MembershipError::OutcomeUnknown).with_unknown_state())
        }
        Ok(Err(error)) => Err(ApiError::new(StatusCode::CONFLICT, "membership-refused", error)),
    }
}

/// Refuses to revoke a certificate that the majority needs. The result must be held until the revocation is committed.
pub(super) async fn check_revocation<'a>(call: &'a Call, serial: &str) -> Result<MutexGuard<'a, ()>> {
    call.read_state(|_| Ok(())).await?;
    let store = &call.api.store;
    let is_revoked = |serial: &str| store.read_state(|state| state.revoked_serials.contains(serial)).unwrap_or(false);
    match timeout_at(call.deadline, store.get_consensus().check_revocation(serial, is_revoked)).await {
        Ok(Ok(guard)) => Ok(guard),
        Ok(Err(MembershipError::NotLeader)) => Err(ApiError::no_leader()),
        Ok(Err(error)) => Err(ApiError::new(StatusCode::CONFLICT, "membership-refused", error)),
        Err(_) => Err(ApiError::timeout("the voters' certificates were not checked in time")),
    }
}

fn encode_voters(call: &Call) -> Response {
    let voters = get_status(call).members.into_iter().filter(|member| member.is_voter).map(|member| member.id);
    encode_json(&Voters { voters: voters.collect() })
}

#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only describes the response")]
struct Backup(Vec<u8>);

/// Streams a consistent copy of the store, for `epochwall store init --from-backup`.
#[utoipa::path(get, path = "/v1/cluster/backup", tag = "cluster",
    responses((status = 200, description = "The backup.", body = inline(Backup), content_type = "application/octet-stream")))]
pub async fn download_backup(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    // A backup holds the secret with which leases can be forged.
    call.caller.require_write_access()?;
    let tables = call.read_tables().await?;
    let (sender, mut receiver) = mpsc::channel(BACKUP_QUEUE_LENGTH);
    // The thread mostly waits for the reader, so it takes no job permit.
    tokio::task::spawn_blocking(move || {
        let mut writer = ChannelWriter(sender);
        if let Err(error) = tables.write_snapshot(&mut writer) {
            // The error truncates the response, so that the reader cannot take it for a complete backup.
            let _ = writer.0.blocking_send(Err(error));
        }
    });
    let body = Body::from_stream(futures_util::stream::poll_fn(move |context| receiver.poll_recv(context)));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

struct ChannelWriter(mpsc::Sender<io::Result<Bytes>>);

impl Write for ChannelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes))).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
