//! What an operator decides after a restore: the source's tokens, the lost changes and the held sessions.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{Change, LostChangeAcceptance, Page, PageQuery, Token};
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_state::command::Command;

use super::access::{commit_setting, list_token_page};
use super::reconciliation::require_history;
use crate::call::{Call, CallExtension};
use crate::error::{ApiError, Result};
use crate::parameters::PathId;

/// Lists the tokens that a restore has suspended, in id order.
#[utoipa::path(get, path = "/v1/suspended-tokens", tag = "access", params(PageQuery),
    responses((status = 200, description = "One page.", body = Page<Token>)))]
pub async fn list_suspended_tokens(Extension(call): CallExtension) -> Result<Response> {
    list_token_page(&call, true).await
}

/// Ends the suspension of a token, if it has one.
#[utoipa::path(post, path = "/v1/tokens/{id}/approve", tag = "access", params(PathId),
    responses((status = 200, description = "The token is not suspended.", body = Change)))]
pub async fn approve_token(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    commit_decision(&call, Command::ApproveToken { id }).await
}

/// Ends the suspension of every token. First revoke those that were revoked after the source of the restore.
#[utoipa::path(post, path = "/v1/suspended-tokens/approve", tag = "access",
    responses((status = 200, description = "No token is suspended.", body = Change)))]
pub async fn approve_suspended_tokens(Extension(call): CallExtension) -> Result<Response> {
    commit_decision(&call, Command::ApproveSuspendedTokens).await
}

/// Revokes every suspended token.
#[utoipa::path(delete, path = "/v1/suspended-tokens", tag = "access",
    responses((status = 200, description = "No token is suspended.", body = Change)))]
pub async fn revoke_suspended_tokens(Extension(call): CallExtension) -> Result<Response> {
    commit_decision(&call, Command::RevokeSuspendedTokens).await
}

/// Accepts that the restore may have lost changes which no host knows. It changes no VM and no rule.
#[utoipa::path(post, path = "/v1/reconciliation/accept", tag = "cluster", request_body = LostChangeAcceptance,
    responses((status = 200, description = "The acceptance is stored.", body = Change)))]
pub async fn accept_lost_changes(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let LostChangeAcceptance { history_id } = call.parse_body().await?;
    call.read_state(|state| require_history(state, history_id)).await?;
    commit_decision(&call, Command::AcceptLostChanges).await
}

/// Lets hosts open sessions, and so their gates, after a restore.
#[utoipa::path(post, path = "/v1/cluster/release-sessions", tag = "cluster",
    responses((status = 200, description = "The sessions are not held.", body = Change)))]
pub async fn release_sessions(Extension(call): CallExtension) -> Result<Response> {
    commit_decision(&call, Command::ReleaseSessions).await
}

async fn commit_decision(call: &Call, command: Command) -> Result<Response> {
    call.caller.require_operator()?;
    let level = call.read_state(|state| Ok(state.feature_level)).await?;
    if level < LEVEL_4 {
        let detail = format!("this needs feature level {LEVEL_4}, and the store has {level}; upgrade every store node");
        return Err(ApiError::new(StatusCode::CONFLICT, "upgrade-required", detail));
    }
    commit_setting(call, command).await
}
