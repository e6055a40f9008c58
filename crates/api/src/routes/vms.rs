//! VM specifications, and bulk loads.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{BulkLoad, Cutover, Migration, MigrationState, Page, PageQuery, Vm, VmFilter, VmSpec};
use epochwall_policy::{Id, VmIdentity};
use epochwall_protocol::command::{BulkVm, Command};
use epochwall_protocol::state::{self, Decision, GrantState, Tables};
use imbl::OrdSet;

use crate::access::check_tenant_id;
use crate::call::{CallExtension, encode_json, encode_versioned_json};
use crate::error::{ApiError, Result};
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, Paging, PathId, WaitQuery, parse_query};
use crate::write::Completion;

/// Creates a VM or changes its specification.
#[utoipa::path(put, path = "/v1/vms/{id}", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = VmSpec, responses(ChangeResponses))]
pub async fn put_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let spec: VmSpec = call.parse_body().await?;
    check_tenant_id(&spec.tenant)?;
    if call.caller.is_operator() {
        return call.write(Command::PutVm { id, spec: convert_spec(spec) }, Completion::Acknowledged).await;
    }
    call.caller.require_tenant_access(&spec.tenant)?;
    let check_edit = |state: &state::State| check_operator_fields(&spec, &call.caller.find_vm(state, &id)?.spec);
    // The command checks ownership again, so only a refusal needs to be linearizable.
    if call.read_local_state(check_edit).is_err() {
        call.read_state(check_edit).await?;
    }
    call.write(Command::SetVmPolicies { id, tenant: spec.tenant, policies: spec.policies }, Completion::Acknowledged)
        .await
}

/// Deletes a VM, and waits until no host forwards for it.
#[utoipa::path(
    delete,
    path = "/v1/vms/{id}",
    tag = "vms",
    params(PathId, WaitQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    call.write(Command::DeleteVm { id }, Completion::Acknowledged).await
}

/// Puts all policies, then all VMs, or nothing.
#[utoipa::path(post, path = "/v1/bulk", tag = "vms", params(WaitQuery), request_body = BulkLoad, responses(ChangeResponses))]
pub async fn load_bulk(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let BulkLoad { policies, vms } = call.parse_body().await?;
    let vms = vms.into_iter().map(|vm| {
        let (id, host, spec) = vm.into_parts();
        check_tenant_id(&spec.tenant)?;
        Ok(BulkVm { id, spec: convert_spec(spec), host })
    });
    let policies = policies.into_iter().map(|policy| (policy.id, policy.rules)).collect();
    call.write(Command::BulkLoad { policies, vms: vms.collect::<Result<_>>()? }, Completion::Acknowledged).await
}

/// Returns a VM with its placement.
#[utoipa::path(get, path = "/v1/vms/{id}", tag = "vms", params(PathId),
    responses((status = 200, description = "The VM.", body = Vm)))]
pub async fn get_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let vm = call.read_state(|state| Ok(describe_vm(state, &id, call.caller.find_vm(state, &id)?))).await?;
    Ok(encode_versioned_json(&vm, vm.version))
}

/// Lists VMs in id order.
#[utoipa::path(get, path = "/v1/vms", tag = "vms", params(VmFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<Vm>)))]
pub async fn list_vms(Extension(call): CallExtension) -> Result<Response> {
    let mut filter: VmFilter = parse_query(call.get_query())?;
    filter.tenant.iter().try_for_each(|tenant| call.caller.require_tenant_access(tenant))?;
    filter.tenant = filter.tenant.or_else(|| call.caller.get_tenant().cloned());
    let paging = Paging::parse(call.get_query())?;
    let (tables, candidate_ids) =
        call.read_state(|state| Ok((Tables::clone(state), select_candidates(state, &filter)))).await?;
    call.run_blocking(move || {
        let candidates: Box<dyn Iterator<Item = _>> = match &candidate_ids {
            Some(ids) => Box::new(ids.range::<_, str>(paging.get_range()).map(|id| (id, &tables.vms[id]))),
            None => Box::new(tables.vms.range::<_, str>(paging.get_range())),
        };
        let vms = candidates
            .filter(|(_, vm)| matches_filter(&tables, vm, &filter))
            .map(|(id, vm)| describe_vm(&tables, id, vm));
        Ok(encode_json(&paging.collect_page(vms, |vm| vm.id.to_string())))
    })
    .await
}

/// Returns a superset of the matching VMs from the narrowest index, or `None` if no index applies.
fn select_candidates(state: &state::State, filter: &VmFilter) -> Option<OrdSet<Id>> {
    match filter {
        VmFilter { host: Some(host), .. } => Some(
            state.find_host(host.as_str()).into_iter().flat_map(|host| state.get_host_vms(host)).cloned().collect(),
        ),
        VmFilter { tenant: Some(tenant), .. } => Some(state.get_tenant_vms(tenant)),
        VmFilter { migrating: Some(true), .. } => Some(state.get_migrating_vms()),
        _ => None,
    }
}

fn matches_filter(tables: &Tables, vm: &state::Vm, filter: &VmFilter) -> bool {
    let is_placed_on = |host: &Id| vm.get_placement().is_some_and(|grant| tables.get_host(grant.host).id == *host);
    !vm.is_deleted
        && filter.tenant.as_ref().is_none_or(|tenant| vm.spec.tenant == *tenant)
        && filter.migrating.is_none_or(|migrating| migrating == vm.get_open_migration().is_some())
        && filter.host.as_ref().is_none_or(is_placed_on)
        && filter.policy.as_ref().is_none_or(|policy| vm.spec.list_policies().any(|attached| attached == policy))
}

fn describe_vm(tables: &Tables, id: &Id, vm: &state::Vm) -> Vm {
    let get_host_id = |host| tables.get_host(host).id.clone();
    let placement = vm.get_placement();
    let cutover = vm
        .migration
        .as_deref()
        .filter(|migration| matches!(migration.result, Some((Decision::Cutover, _))) && vm.is_settled());
    Vm {
        id: id.clone(),
        tenant: vm.spec.tenant.clone(),
        policies: vm.spec.policies.clone(),
        operator_policies: vm.spec.operator_policies.clone(),
        mac: vm.spec.identity.mac,
        addresses: vm.spec.identity.addresses.clone(),
        source_check: vm.spec.identity.source_check,
        additional_macs: vm.spec.identity.additional_macs.clone(),
        dhcp_servers: vm.spec.identity.dhcp_servers.clone(),
        serves_dhcp: vm.spec.identity.serves_dhcp,
        advertises_routers: vm.spec.identity.advertises_routers,
        host: placement.map(|grant| get_host_id(grant.host)),
        epoch: placement.map_or(0, |grant| grant.epoch),
        latest_epoch: vm.latest_epoch,
        version: tables.get_vm_version(vm),
        migration: vm.get_open_migration().map(|migration| Migration {
            source: get_host_id(migration.source),
            target: get_host_id(migration.target),
            epoch: migration.epoch,
            state: vm.find_grant(GrantState::Active).map_or(MigrationState::SourceLost, |_| MigrationState::Staged),
        }),
        last_cutover: cutover.map(|migration| Cutover {
            epoch: migration.epoch,
            gap_us: migration.handoff.and_then(|handoff| handoff.gap_us),
        }),
    }
}

/// Refuses a tenant's request that gives a different value for a field that only the operator sets.
fn check_operator_fields(requested: &VmSpec, current: &state::VmSpec) -> Result<()> {
    fn is_changed<T: PartialEq>(requested: &Option<T>, current: &T) -> bool {
        requested.as_ref().is_some_and(|value| value != current)
    }
    let identity = &current.identity;
    let differences = [
        ("operator_policies", is_changed(&requested.operator_policies, &current.operator_policies)),
        ("mac", is_changed(&requested.mac.map(Some), &identity.mac)),
        ("addresses", is_changed(&requested.addresses, &identity.addresses)),
        ("source_check", is_changed(&requested.source_check, &identity.source_check)),
        ("additional_macs", is_changed(&requested.additional_macs, &identity.additional_macs)),
        ("dhcp_servers", is_changed(&requested.dhcp_servers, &identity.dhcp_servers)),
        ("serves_dhcp", is_changed(&requested.serves_dhcp, &identity.serves_dhcp)),
        ("advertises_routers", is_changed(&requested.advertises_routers, &identity.advertises_routers)),
    ];
    match differences.iter().find(|(_, is_different)| *is_different) {
        Some((field, _)) => Err(ApiError::forbidden(format!("only an operator token can change {field}"))),
        None => Ok(()),
    }
}

fn convert_spec(spec: VmSpec) -> state::VmSpec {
    let identity = VmIdentity {
        mac: spec.mac,
        addresses: spec.addresses.unwrap_or_default(),
        source_check: spec.source_check.unwrap_or(true),
        additional_macs: spec.additional_macs.unwrap_or_default(),
        dhcp_servers: spec.dhcp_servers.unwrap_or_default(),
        serves_dhcp: spec.serves_dhcp.unwrap_or_default(),
        advertises_routers: spec.advertises_routers.unwrap_or_default(),
    };
    let operator_policies = spec.operator_policies.unwrap_or_default();
    state::VmSpec { tenant: spec.tenant, operator_policies, policies: spec.policies, identity }
}
