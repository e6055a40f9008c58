//! Tokens, revoked certificates and quotas.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    CertificateRevocation, Change, ChangeState, CreatedToken, NewToken, Page, PageQuery, Quota, QuotaPatch,
    RevokedCertificate, Role, TenantQuota, Token,
};
use epochwall_policy::Id;
use epochwall_protocol::compute_digest;
use epochwall_state::command::Command;
use epochwall_state::{QuotaEdit, State, Tables, TokenRole};
use epochwall_transport::normalize_serial;
use tokio::time::{Instant, sleep};

use crate::access::{check_tenant_id, generate_token, has_expired};
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{Paging, PathId};
use crate::source_revisions::format_history;

/// 100 years.
const MAX_TOKEN_VALIDITY_SECONDS: u64 = 3_153_600_000;
/// A revocation must succeed although no host is reachable.
const HOST_NOTICE_TIMEOUT: Duration = Duration::from_secs(1);
const HOST_NOTICE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Describes the token that the request carries.
#[utoipa::path(get, path = "/v1/identity", tag = "access", responses((status = 200, description = "The token.", body = Token)))]
pub async fn get_identity(Extension(call): CallExtension) -> Result<Response> {
    let history = Some(call.read_state(|state| Ok(format_history(state))).await?);
    Ok(encode_json(&Token {
        history,
        tenant: call.caller.get_tenant().cloned(),
        ..describe_token(&call.caller.token, false)
    }))
}

/// Creates a token. Only this response contains its secret.
#[utoipa::path(post, path = "/v1/tokens", tag = "access", request_body = NewToken,
    responses((status = 200, description = "The token's secret.", body = CreatedToken)))]
pub async fn create_token(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let NewToken { id, role, tenant, expires_in_seconds } = call.parse_body().await?;
    if let Some(seconds) = expires_in_seconds.filter(|seconds| !(1..=MAX_TOKEN_VALIDITY_SECONDS).contains(seconds)) {
        return Err(ApiError::invalid(format!("expires_in_seconds {seconds}: use 1 to {MAX_TOKEN_VALIDITY_SECONDS}")));
    }
    let is_read_only = role == Role::ReadOnly;
    let role = match (role, tenant) {
        (Role::Tenant | Role::ReadOnly, Some(tenant)) => {
            check_tenant_id(&tenant).map(|()| TokenRole::Tenant(tenant))?
        }
        (Role::Tenant, None) => return Err(ApiError::invalid("a token with the role tenant needs a tenant")),
        (Role::Operator | Role::ReadOnly, None) => TokenRole::Operator,
        (Role::Orchestrator, None) => TokenRole::Orchestrator,
        (Role::Delegate, None) => TokenRole::Delegate,
        (_, Some(tenant)) => {
            return Err(ApiError::invalid(format!(
                "tenant \"{tenant}\": only the roles tenant and read_only take a tenant"
            )));
        }
    };
    let (secret, command) = generate_token(id.clone(), role, is_read_only, expires_in_seconds.map(Duration::from_secs));
    let revision = call.commit(command).await?.revision;
    // A repeat returns the first attempt's outcome, but only that attempt knew the secret.
    if !call.read_local_state(|state| Ok(state.tokens.contains_key(&compute_digest(secret.as_bytes()))))? {
        let detail = format!(
            "an earlier attempt created token {id}, and its secret is not stored; revoke it and create it again"
        );
        let change = Change::new(revision.0, ChangeState::Committed);
        return Err(ApiError::new(StatusCode::CONFLICT, "token-exists", detail).with_change(change));
    }
    Ok(encode_json(&CreatedToken { id, secret, revision: revision.0 }))
}

/// Lists tokens in id order, without their secrets.
#[utoipa::path(get, path = "/v1/tokens", tag = "access", params(PageQuery),
    responses((status = 200, description = "One page.", body = Page<Token>)))]
pub async fn list_tokens(Extension(call): CallExtension) -> Result<Response> {
    list_token_page(&call, false).await
}

pub(super) async fn list_token_page(call: &Call, is_suspension_required: bool) -> Result<Response> {
    call.caller.require_operator()?;
    let paging = Paging::parse(call.get_query())?;
    let (tables, digests) = call.read_state(|state| Ok((Tables::clone(state), state.get_token_digests()))).await?;
    call.run_blocking(move || {
        let rows = digests.range::<_, str>(paging.get_range()).filter_map(|(_, digest)| {
            match tables.suspended_tokens.get(digest) {
                Some(token) => Some(describe_token(token, true)),
                None => (!is_suspension_required).then(|| describe_token(&tables.tokens[digest], false)),
            }
        });
        Ok(encode_json(&paging.collect_page(rows, |token| token.id.to_string())))
    })
    .await
}

/// Revokes a token. No request that starts after the response is served with it.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "access", params(PathId),
    responses((status = 200, description = "The token is revoked.", body = Change)))]
pub async fn revoke_token(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let revision = call.commit(Command::RevokeToken { id }).await?.revision;
    // A host that has the revision proves its loss, if the voters' disks are rolled back.
    let deadline = call.deadline.min(Instant::now() + HOST_NOTICE_TIMEOUT);
    let is_awaited = || call.api.store.read_leader(|leader, state, _| leader.awaits_notified_host(state, revision));
    while matches!(is_awaited(), Ok(true)) && Instant::now() < deadline {
        sleep(HOST_NOTICE_POLL_INTERVAL).await;
    }
    Ok(encode_json(&Change::new(revision.0, ChangeState::Enforced)))
}

/// Revokes a node certificate. Each node closes that certificate's connections when it learns of this.
#[utoipa::path(post, path = "/v1/revoked-certificates", tag = "access", request_body = RevokedCertificate,
    responses((status = 200, description = "The revocation is stored.", body = CertificateRevocation)))]
pub async fn revoke_certificate(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let RevokedCertificate { serial } = call.parse_body().await?;
    let serial = normalize_serial(&serial).ok_or_else(|| {
        ApiError::invalid(format!("serial {serial:.80?}: use a positive hexadecimal number of at most 20 bytes"))
    })?;
    let node = super::certificates::find_revoked_node(&call, &serial).await?;
    let _guard = super::cluster::check_revocation(&call, &serial).await?;
    // No node confirms a revocation, so the answer cannot say that it is enforced.
    let revision = call.commit(Command::RevokeCertificate { serial }).await?.revision;
    Ok(encode_json(&CertificateRevocation { change: Change::new(revision.0, ChangeState::Committed), node }))
}

/// Lists the serial numbers of revoked certificates.
#[utoipa::path(get, path = "/v1/revoked-certificates", tag = "access", params(PageQuery),
    responses((status = 200, description = "One page.", body = Page<RevokedCertificate>)))]
pub async fn list_revoked_certificates(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let paging = Paging::parse(call.get_query())?;
    let tables = call.read_tables().await?;
    call.run_blocking(move || {
        let serials = tables.revoked_serials.range::<_, str>(paging.get_range());
        let certificates = serials.map(|serial| RevokedCertificate { serial: serial.clone() });
        Ok(encode_json(&paging.collect_page(certificates, |certificate| certificate.serial.clone())))
    })
    .await
}

/// Returns a tenant's limits and usage.
#[utoipa::path(get, path = "/v1/quotas/{id}", tag = "access", params(PathId),
    responses((status = 200, description = "The quota.", body = TenantQuota)))]
pub async fn get_quota(Extension(call): CallExtension, PathId(tenant): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    call.caller.require_tenant_access(&tenant)?;
    check_tenant_id(&tenant)?;
    Ok(encode_json(&call.read_state(|state| Ok(describe_quota(state, &tenant))).await?))
}

/// Lists the tenants whose quota was set.
#[utoipa::path(get, path = "/v1/quotas", tag = "access", params(PageQuery),
    responses((status = 200, description = "One page.", body = Page<TenantQuota>)))]
pub async fn list_quotas(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let paging = Paging::parse(call.get_query())?;
    let (tables, store) = (call.read_tables().await?, call.api.store.clone());
    call.run_blocking(move || {
        let tenants = tables.quotas.range::<_, str>(paging.get_range());
        let quotas = tenants.filter_map(|(tenant, _)| store.read_state(|state| describe_quota(state, tenant)));
        Ok(encode_json(&paging.collect_page(quotas, |quota| quota.tenant.to_string())))
    })
    .await
}

/// Sets a tenant's limits.
#[utoipa::path(put, path = "/v1/quotas/{id}", tag = "access", params(PathId), request_body = Quota,
    responses((status = 200, description = "The quota applies.", body = Change)))]
pub async fn set_quota(Extension(call): CallExtension, PathId(tenant): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    check_tenant_id(&tenant)?;
    let (requested, default) = (call.parse_body::<Quota>().await?, epochwall_state::Quota::default());
    let quota = epochwall_state::Quota {
        max_policies: requested.max_policies,
        max_rules: requested.max_rules,
        changes_per_second: requested.changes_per_second,
        indexed_rules_per_second: requested.indexed_rules_per_second.unwrap_or(default.indexed_rules_per_second),
        cpu_ms_per_second: requested.cpu_ms_per_second.unwrap_or(default.cpu_ms_per_second),
    };
    check_rates(&quota)?;
    commit_setting(&call, Command::SetQuota { tenant, quota: Some(quota) }).await
}

/// Changes only the given limits of a tenant.
#[utoipa::path(patch, path = "/v1/quotas/{id}", tag = "access", params(PathId), request_body = QuotaPatch,
    responses((status = 200, description = "The quota applies.", body = Change)))]
pub async fn patch_quota(Extension(call): CallExtension, PathId(tenant): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    check_tenant_id(&tenant)?;
    let QuotaPatch { max_policies, max_rules, changes_per_second, indexed_rules_per_second, cpu_ms_per_second } =
        call.parse_body().await?;
    let edit = QuotaEdit { max_policies, max_rules, changes_per_second, indexed_rules_per_second, cpu_ms_per_second };
    check_rates(&edit.apply_to(epochwall_state::Quota::default()))?;
    commit_setting(&call, Command::EditQuota { tenant, edit }).await
}

fn check_rates(quota: &epochwall_state::Quota) -> Result<()> {
    let rates = [
        ("changes_per_second", quota.changes_per_second),
        ("indexed_rules_per_second", quota.indexed_rules_per_second),
        ("cpu_ms_per_second", quota.cpu_ms_per_second),
    ];
    match rates.into_iter().find(|&(_, rate)| rate == 0) {
        Some((name, _)) => Err(ApiError::invalid(format!("{name} 0: use at least 1, or revoke the tenant's tokens"))),
        None => Ok(()),
    }
}

/// Restores a tenant's default limits.
#[utoipa::path(delete, path = "/v1/quotas/{id}", tag = "access", params(PathId),
    responses((status = 200, description = "The default quota applies.", body = Change)))]
pub async fn reset_quota(Extension(call): CallExtension, PathId(tenant): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    commit_setting(&call, Command::SetQuota { tenant, quota: None }).await
}

/// Commits a command that no host has to confirm.
pub async fn commit_setting(call: &Call, command: Command) -> Result<Response> {
    Ok(encode_json(&Change::new(call.commit(command).await?.revision.0, ChangeState::Enforced)))
}

fn describe_token(token: &epochwall_state::Token, is_suspended: bool) -> Token {
    let (role, tenant) = match &token.role {
        TokenRole::Operator => (Role::Operator, None),
        TokenRole::Orchestrator => (Role::Orchestrator, None),
        TokenRole::Delegate => (Role::Delegate, None),
        TokenRole::Tenant(tenant) => (Role::Tenant, Some(tenant.clone())),
    };
    Token {
        id: token.id.clone(),
        role: if token.is_read_only { Role::ReadOnly } else { role },
        tenant,
        created_unix_time_ms: token.created_unix_time_ms,
        expires_unix_time_ms: token.expires_unix_time_ms,
        is_expired: has_expired(token),
        is_suspended,
        history: None,
    }
}

fn describe_quota(state: &State, tenant: &Id) -> TenantQuota {
    let epochwall_state::Quota {
        max_policies,
        max_rules,
        changes_per_second,
        indexed_rules_per_second,
        cpu_ms_per_second,
    } = state.get_quota(tenant.as_str());
    let epochwall_state::Usage { policy_count, rule_count, .. } = state.get_usage(tenant.as_str());
    TenantQuota {
        tenant: tenant.clone(),
        quota: Quota {
            max_policies,
            max_rules,
            changes_per_second,
            indexed_rules_per_second: Some(indexed_rules_per_second),
            cpu_ms_per_second: Some(cpu_ms_per_second),
        },
        policy_count,
        rule_count,
    }
}
