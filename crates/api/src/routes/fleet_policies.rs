//! The policies that every VM tries first.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{FleetPolicies, FleetPolicyList};
use epochwall_state::command::Command;

use crate::call::{CallExtension, encode_versioned_json};
use crate::error::Result;
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, WaitQuery};
use crate::write::Completion;

/// Replaces the policies that every present and future VM tries first.
#[utoipa::path(put, path = "/v1/fleet-policies", tag = "policies", params(WaitQuery, ExpectedVersion),
    request_body = FleetPolicyList, responses(ChangeResponses))]
pub async fn put_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let FleetPolicyList { policies } = call.parse_body().await?;
    call.write(Command::SetFleetPolicies { policies }, Completion::Acknowledged).await
}

/// Returns the fleet policies in evaluation order.
#[utoipa::path(get, path = "/v1/fleet-policies", tag = "policies",
    responses((status = 200, description = "The fleet policies.", body = FleetPolicies)))]
pub async fn get_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let fleet = call.read_state(|state| {
        Ok(FleetPolicies { policies: state.fleet.policies.clone(), version: state.fleet.version.0 })
    });
    let fleet = fleet.await?;
    Ok(encode_versioned_json(&fleet, fleet.version))
}
