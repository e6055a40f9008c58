//! One handler for each operation. Its doc comment and `utoipa::path` attribute become the OpenAPI operation.

mod access;
mod address_sets;
mod audit;
mod certificates;
mod changes;
mod cluster;
mod collections;
mod explain;
mod fleet_policies;
mod health;
mod hosts;
mod leases;
mod live_state;
mod migrations;
mod policies;
mod ports;
mod previews;
mod reconciliation;
mod restore_review;
mod suspension;
mod traffic;
mod transactions;
mod vms;
mod witness_slots;
mod zones;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn, from_fn_with_state};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::cluster::{CLUSTER_PATH, describe_missing_leader};
use crate::error::ApiError;
use crate::{Api, gateway};

/// The number of rows that a list reads each time that it holds the apply lock.
const ROWS_PER_LOCK: usize = 128;

/// The operations that need a token and run on the leader.
pub fn create_api_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::default()
        .routes(routes!(policies::list_policies))
        .routes(routes!(policies::get_policy, policies::put_policy, policies::patch_policy, policies::delete_policy))
        .routes(routes!(policies::get_policy_history))
        .routes(routes!(policies::roll_back_policy))
        .routes(routes!(previews::preview_policy_patch))
        .routes(routes!(fleet_policies::get_fleet_policies, fleet_policies::put_fleet_policies))
        .routes(routes!(fleet_policies::confirm_fleet_policies))
        .routes(routes!(fleet_policies::preview_fleet_policies))
        .routes(routes!(address_sets::list_address_sets))
        .routes(routes!(address_sets::get_address_set, address_sets::put_address_set))
        .routes(routes!(address_sets::patch_address_set, address_sets::delete_address_set))
        .routes(routes!(address_sets::get_address_set_history))
        .routes(routes!(address_sets::roll_back_address_set))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(vms::list_vms))
        .routes(routes!(vms::get_vm, vms::put_vm, vms::patch_vm, vms::delete_vm))
        .routes(routes!(vms::patch_nics))
        .routes(routes!(vms::load_bulk))
        .routes(routes!(explain::explain_packet))
        .routes(routes!(explain::reach::check_reachability))
        .routes(routes!(traffic::get_vm_drops))
        .routes(routes!(live_state::list_vm_connections))
        .routes(routes!(live_state::list_vm_rule_hits))
        .routes(routes!(ports::get_vm_ports))
        .routes(routes!(migrations::place_vm))
        .routes(routes!(migrations::unplace_vm))
        .routes(routes!(migrations::prepare_migration))
        .routes(routes!(migrations::cut_over_migration))
        .routes(routes!(migrations::abort_migration))
        .routes(routes!(audit::list_audit_records))
        .routes(routes!(changes::list_changes))
        .routes(routes!(changes::get_change))
        .routes(routes!(hosts::list_hosts))
        .routes(routes!(hosts::get_host, hosts::remove_host))
        .routes(routes!(hosts::fence_host))
        .routes(routes!(hosts::cordon_host, hosts::uncordon_host))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::add_voter, cluster::remove_voter))
        .routes(routes!(cluster::transfer_leadership))
        .routes(routes!(cluster::download_backup))
        .routes(routes!(reconciliation::plan_reconciliation, reconciliation::apply::apply_reconciliation))
        .routes(routes!(restore_review::accept_lost_changes))
        .routes(routes!(restore_review::release_sessions))
        .routes(routes!(leases::set_lease))
        .routes(routes!(leases::fence_witness_set))
        .routes(routes!(witness_slots::set_witness_slots))
        .routes(routes!(witness_slots::replace_witness))
        .routes(routes!(zones::fence_zone))
        .routes(routes!(access::get_identity))
        .routes(routes!(access::list_tokens, access::create_token))
        .routes(routes!(access::revoke_token))
        .routes(routes!(restore_review::approve_token))
        .routes(routes!(restore_review::list_suspended_tokens, restore_review::revoke_suspended_tokens))
        .routes(routes!(restore_review::approve_suspended_tokens))
        .routes(routes!(access::list_revoked_certificates, access::revoke_certificate))
        .routes(routes!(certificates::list_certificates))
        .routes(routes!(access::list_quotas))
        .routes(routes!(access::get_quota, access::set_quota, access::patch_quota, access::reset_quota))
}

/// The operations that describe the node that answers. The gateway checks no token for them.
pub fn create_public_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::default()
        .routes(routes!(health::get_health))
        .routes(routes!(health::get_readiness))
        .routes(routes!(health::get_metrics))
        .routes(routes!(health::get_openapi))
}

pub fn create_router(api: Arc<Api>) -> Router {
    Router::from(create_api_routes())
        .route_layer(from_fn(suspension::wait_for_service))
        .route_layer(from_fn_with_state(api.clone(), gateway::handle_request))
        .merge(create_public_routes())
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let detail = format!("{} does not support {method}", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method-not-allowed", detail)
        })
        .fallback(async |uri: Uri| {
            ApiError::not_found(format!("no operation has the path {}; see /openapi.json", uri.path()))
        })
        .with_state(api)
}
