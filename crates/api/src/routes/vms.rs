//! VM specifications, and bulk loads.

use std::collections::BTreeSet;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::MAX_BULK_VM_COUNT;
use epochwall_client::types::{
    BulkLoad, Cutover, ItemVersion, Migration, MigrationDecision, MigrationRecord, MigrationState, Nic, NicPatch, Page,
    PageQuery, PolicyLists, Vm, VmFilter, VmMode, VmPatch, VmSpec,
};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, NicIdentity, check_address_family};
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::GrantState;
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{BulkEdit, Decision, NicEdit, Resource, Tables, VersionCache, VmEdit};
use epochwall_store_core::leader::Condition;
use imbl::OrdSet;

use crate::access::check_tenant_id;
use crate::call::{Call, CallExtension, encode_json, encode_versioned_json};
use crate::error::{ApiError, Result};
use crate::index_work::IndexWork;
use crate::jobs::Cancellation;
use crate::openapi::ChangeResponses;
use crate::parameters::{
    DeletionQuery, ExpectedVersion, HistoryQuery, Paging, PathId, SpecVersionQuery, WaitQuery, parse_query,
};
use crate::source_revisions::SourceFields;
use crate::write::Completion;

/// The version of a VM with more references is computed on a job thread, and charged to the tenant.
const INLINE_REFERENCE_LIMIT: usize = 256;

/// Creates a VM or replaces its specification. An omitted `operator_policies`, `network`, `mode` or `log_drops` keeps its value.
#[utoipa::path(put, path = "/v1/vms/{id}", tag = "vms", params(PathId, WaitQuery, HistoryQuery, SpecVersionQuery, ExpectedVersion),
    request_body = VmSpec, responses(ChangeResponses))]
pub async fn put_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let spec: VmSpec = call.parse_body().await?;
    call.set_source_revisions([(Resource::Vm(id.clone()), SourceFields::Whole(spec.source_revision))])?;
    let edit = convert_patch(spec.into())?;
    if call.caller.get_tenant().is_some() {
        return edit_vm(&call, id, edit).await;
    }
    edit_vm(&call, id, add_defaults(edit)).await
}

/// Changes only the given fields of an existing VM.
#[utoipa::path(patch, path = "/v1/vms/{id}", tag = "vms", params(PathId, WaitQuery, HistoryQuery, SpecVersionQuery, ExpectedVersion),
    request_body = VmPatch, responses(ChangeResponses))]
pub async fn patch_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let patch = call.parse_body().await?;
    call.set_source_revisions([get_patch_source(&id, &patch)])?;
    edit_vm(&call, id, convert_patch(patch)?).await
}

fn get_patch_source(id: &Id, patch: &VmPatch) -> (Resource, SourceFields) {
    (Resource::Vm(id.clone()), SourceFields::Patch { value: patch.source_revision, base: patch.base_source_revision })
}

/// Removes, adds or changes single additional NICs of an existing VM, together with other fields of the VM. A tenant can
/// change only the lists of policies.
#[utoipa::path(patch, path = "/v1/vms/{id}/nics", tag = "vms", params(PathId, WaitQuery, HistoryQuery, SpecVersionQuery, ExpectedVersion),
    request_body = NicPatch, responses(ChangeResponses))]
pub async fn patch_nics(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    if call.caller.get_tenant().is_none() {
        call.caller.require_operator_or_orchestrator()?;
    }
    let NicPatch { remove, nic, policy_lists, patch, source_revision: value, base_source_revision: base } =
        call.parse_body().await?;
    if patch.source_revision.or(patch.base_source_revision).is_some() {
        return Err(ApiError::invalid("send source_revision and base_source_revision beside patch, not in it"));
    }
    call.set_source_revisions([(Resource::Vm(id.clone()), SourceFields::Patch { value, base })])?;
    let mut fields = convert_patch(patch)?;
    if fields.additional_nics.is_some() {
        return Err(ApiError::invalid("patch cannot have additional_nics; use nic and remove, or patch the VM"));
    }
    check_operator_fields(&call, &fields)?;
    if let Some((nic, field)) = nic.as_ref().zip(find_field_of_all_nics(&fields)) {
        return Err(ApiError::invalid(format!(
            "patch.{field} would apply to every NIC of VM {id}, not only to nic {nic}; change it in a request without nic"
        )));
    }
    *fields.policy_lists = policy_lists.map(|form| match form {
        PolicyLists::Shared => epochwall_state::PolicyLists::Shared,
        PolicyLists::PerNic => epochwall_state::PolicyLists::PerNic,
    });
    if let Some(nic) = &nic {
        *fields.nic_policies = fields.policies.take().map(|policies| Box::new((nic.clone(), policies)));
    }
    if fields.nic_policies.is_some() && policy_lists == Some(PolicyLists::Shared) {
        return Err(ApiError::invalid(
            "policy_lists shared leaves no NIC a list of its own; omit nic or patch.policies",
        ));
    }
    if call.caller.get_tenant().is_some() {
        let has_other_field = VmEdit { policies: None, ..fields.clone() }.list_given_fields().contains(&true);
        if has_other_field || !remove.is_empty() || nic.is_some() && fields.nic_policies.is_none() {
            return Err(ApiError::forbidden(
                "a tenant token can send only policy_lists, patch.policies, and nic with patch.policies",
            ));
        }
        return edit_vm(&call, id, fields).await;
    }
    let command = Command::EditNics { id: id.clone(), edit: Box::new(NicEdit { removed: remove, nic, fields }) };
    match call.commit(command).await {
        // An earlier request may have removed the NIC, which is gone only once that write is enforced.
        Err(error) if error.0.get_code() == "unknown-nic" => {
            let version =
                call.read_local_state(|state| Ok(state.vms.get(&id).map_or(Revision::ZERO, |vm| vm.spec_version)))?;
            if version == Revision::ZERO || call.wait_for(Condition::Acknowledged(version)).await? == Some(true) {
                return Err(error);
            }
            let detail =
                format!("{}; a host has not confirmed version {version}, which may have removed it", error.0.detail);
            Err(ApiError::new(StatusCode::CONFLICT, "change-pending", detail))
        }
        result => call.await_completion(result?, Completion::Acknowledged).await,
    }
}

fn find_field_of_all_nics(edit: &VmEdit) -> Option<&'static str> {
    let fields = [
        ("tenant", edit.tenant.is_some()),
        ("operator_policies", edit.operator_policies.is_some()),
        ("mode", edit.is_observed.is_some()),
        ("log_drops", edit.log_drops.is_some()),
    ];
    fields.into_iter().find_map(|(field, is_given)| is_given.then_some(field))
}

/// Only the log may refuse the edit for the VM's state, because only the log knows whether it is a repeat.
async fn edit_vm(call: &Call, id: Id, edit: VmEdit) -> Result<Response> {
    edit.tenant.iter().try_for_each(|tenant| call.caller.require_tenant_access(tenant))?;
    if call.caller.get_tenant().is_none() {
        check_operator_fields(call, &edit)?;
    }
    let policies =
        BTreeSet::from_iter(edit.iter_policies().filter(|policy| call.caller.can_access_policy(policy)).cloned());
    let compute_work = |state: &epochwall_state::State| {
        let vm = call.caller.find_vm(state, &id);
        vm.map(|vm| IndexWork::of_attachment(state, vm, policies.iter())).unwrap_or_default()
    };
    let command = Command::EditVm { id: id.clone(), edit: Box::new(edit), tenant: call.caller.get_tenant().cloned() };
    call.await_completion(call.commit_with_work(command, Some(&compute_work)).await?, Completion::Acknowledged).await
}

/// An orchestrator must not lift an operator's restriction.
fn check_operator_fields(call: &Call, edit: &VmEdit) -> Result<()> {
    let fields = [("operator_policies", edit.operator_policies.is_some()), ("mode", edit.is_observed.is_some())];
    match fields.into_iter().find(|&(_, is_given)| is_given && !call.caller.is_operator()) {
        Some((field, _)) => Err(Refusal::OperatorField(field).into()),
        None => Ok(()),
    }
}

/// Deletes a VM, and waits until no host forwards for it.
#[utoipa::path(
    delete,
    path = "/v1/vms/{id}",
    tag = "vms",
    params(PathId, WaitQuery, HistoryQuery, DeletionQuery, SpecVersionQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    call.write_deletion(Resource::Vm(id)).await
}

/// Puts all address sets, then all policies, then puts and patches all VMs, or changes nothing.
#[utoipa::path(post, path = "/v1/bulk", tag = "vms", params(WaitQuery, HistoryQuery), request_body = BulkLoad, responses(ChangeResponses))]
pub async fn load_bulk(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let bulk: BulkLoad = call.parse_body().await?;
    check_bulk_fields(&call, &bulk)?;
    let vm_count = bulk.vms.len() + bulk.vm_patches.len();
    if vm_count > MAX_BULK_VM_COUNT {
        return Err(ApiError::invalid(format!(
            "vms and vm_patches have {vm_count} items; the limit is {MAX_BULK_VM_COUNT}"
        )));
    }
    let has_expected_sets = !bulk.expected_address_sets.is_empty();
    // A voter of release 0.4 would skip that condition.
    if has_expected_sets && let actual @ ..LEVEL_5 = call.read_state(|state| Ok(state.feature_level)).await? {
        return Err(Refusal::StoreNotUpgraded { required: LEVEL_5, actual }.into());
    }
    call.set_source_revisions(list_bulk_sources(&bulk))?;
    let puts = bulk.vms.into_iter().map(|vm| {
        let (id, host, spec) = vm.into_parts();
        Ok((id, add_defaults(convert_patch(spec.into())?), host))
    });
    let patches = bulk.vm_patches.into_iter().map(|vm| Ok((vm.id, convert_patch(vm.patch)?, None)));
    let convert_versions =
        |items: Vec<ItemVersion>| items.into_iter().map(|item| (item.id, Revision(item.version))).collect();
    let edit = BulkEdit {
        address_sets: bulk.address_sets.into_iter().map(|set| (set.id, set.addresses)).collect(),
        policies: bulk.policies.into_iter().map(|policy| (policy.id, policy.rules)).collect(),
        vms: puts.chain(patches).collect::<Result<_>>()?,
        expected_policy_versions: convert_versions(bulk.expected_policies),
        expected_vm_versions: convert_versions(bulk.expected_vms),
        expected_set_versions: epochwall_encoding::Extension(
            has_expected_sets.then(|| convert_versions(bulk.expected_address_sets)),
        ),
    };
    edit.vms.iter().try_for_each(|(_, edit, _)| check_operator_fields(&call, edit))?;
    call.write(Command::EditBulk(edit), Completion::Acknowledged).await
}

fn list_bulk_sources(bulk: &BulkLoad) -> impl Iterator<Item = (Resource, SourceFields)> {
    let sets = bulk.address_sets.iter().map(|set| (Resource::Set(set.id.clone()), set.source_revision));
    let policies = bulk.policies.iter().map(|policy| (Resource::Policy(policy.id.clone()), policy.source_revision));
    let vms = bulk.vms.iter().map(|vm| (Resource::Vm(vm.id.clone()), vm.source_revision));
    let puts = sets.chain(policies).chain(vms).map(|(resource, value)| (resource, SourceFields::Whole(value)));
    puts.chain(bulk.vm_patches.iter().map(|vm| get_patch_source(&vm.id, &vm.patch)))
}

/// An orchestrator reaches only VMs. A refused `expected_policies` would tell it a policy's version.
fn check_bulk_fields(call: &Call, bulk: &BulkLoad) -> Result<()> {
    // The pattern is exhaustive, so that a new field cannot be left out.
    let BulkLoad {
        address_sets,
        policies,
        expected_policies,
        expected_address_sets,
        vms: _,
        vm_patches: _,
        expected_vms: _,
    } = bulk;
    let lengths = [
        ("address_sets", address_sets.len()),
        ("policies", policies.len()),
        ("expected_policies", expected_policies.len()),
        ("expected_address_sets", expected_address_sets.len()),
    ];
    match lengths.into_iter().find(|&(_, length)| length > 0 && !call.caller.is_operator()) {
        Some((field, _)) => Err(ApiError::forbidden(format!("only an operator token can send {field} in a bulk load"))),
        None => Ok(()),
    }
}

/// Returns a VM with its placement.
#[utoipa::path(get, path = "/v1/vms/{id}", tag = "vms", params(PathId),
    responses((status = 200, description = "The VM.", body = Vm)))]
pub async fn get_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let (tables, vm) =
        call.read_state(|state| Ok((Tables::clone(state), call.caller.find_vm(state, &id)?.clone()))).await?;
    let needs_job = tables.count_vm_references(&vm) > INLINE_REFERENCE_LIMIT;
    let describe = move || describe_vm(&tables, &id, &vm, tables.get_vm_version(&id, &vm));
    let vm = if needs_job { call.run_blocking(move || Ok(describe())).await? } else { describe() };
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
    call.run_cancellable_job(move |cancellation| {
        let list_departures = |host| tables.list_unconfirmed_departures(host).cloned().collect();
        let candidate_ids = filter.departing_from.as_ref().map(list_departures).or(candidate_ids);
        let candidates: Box<dyn Iterator<Item = _>> = match &candidate_ids {
            Some(ids) => Box::new(ids.range::<_, str>(paging.get_range()).map(|id| (id, &tables.vms[id]))),
            None => Box::new(tables.vms.range::<_, str>(paging.get_range())),
        };
        let vms = candidates.filter(|(_, vm)| matches_filter(&tables, vm, &filter)).map(|(id, vm)| (id, &**vm));
        let Page { items, next } = paging.collect_page(vms, |(id, _)| id.to_string());
        let items = describe_vms(&tables, items, &mut VersionCache::default(), cancellation)?;
        Ok(encode_json(&Page { items, next }))
    })
    .await
}

fn describe_vms<'a>(
    tables: &'a Tables,
    vms: Vec<(&Id, &'a epochwall_state::Vm)>,
    cache: &mut VersionCache<'a>,
    cancellation: &Cancellation,
) -> Result<Vec<Vm>> {
    let describe_row = |(id, vm)| {
        cancellation.require_active_request()?;
        Ok(describe_vm(tables, id, vm, tables.get_cached_vm_version(id, vm, cache)))
    };
    vms.into_iter().map(describe_row).collect()
}

/// Returns a superset of the matching VMs from the narrowest index, or `None` if no index applies.
fn select_candidates(state: &epochwall_state::State, filter: &VmFilter) -> Option<OrdSet<Id>> {
    match filter {
        VmFilter { host: Some(host), .. } => Some(
            state.find_host(host.as_str()).into_iter().flat_map(|host| state.get_host_vms(host)).cloned().collect(),
        ),
        VmFilter { tenant: Some(tenant), .. } => Some(state.get_tenant_vms(tenant)),
        VmFilter { migrating: Some(true), .. } => Some(state.get_migrating_vms()),
        _ => None,
    }
}

fn matches_filter(tables: &Tables, vm: &epochwall_state::Vm, filter: &VmFilter) -> bool {
    let is_placed_on = |host: &Id| vm.get_placement().is_some_and(|grant| tables.get_host(grant.host).id == *host);
    !vm.is_deleted
        && filter.tenant.as_ref().is_none_or(|tenant| vm.spec.tenant == *tenant)
        && filter.migrating.is_none_or(|migrating| migrating == vm.get_undecided_migration().is_some())
        && filter.host.as_ref().is_none_or(is_placed_on)
        && filter.policy.as_ref().is_none_or(|policy| vm.spec.has_policy(policy))
        && filter
            .address
            .is_none_or(|address| vm.spec.identity.iter_addresses().any(|it| it.contains(&address.to_canonical())))
}

fn describe_vm(tables: &Tables, id: &Id, vm: &epochwall_state::Vm, version: Revision) -> Vm {
    let get_host_id = |host| tables.get_host(host).id.clone();
    let (nic, placement) = (&vm.spec.identity.primary_nic, vm.get_placement());
    let cutover = vm
        .migration
        .as_deref()
        .filter(|migration| matches!(migration.result, Some((Decision::Cutover, _))) && vm.is_settled());
    Vm {
        id: id.clone(),
        tenant: vm.spec.tenant.clone(),
        policies: vm.spec.policies.clone(),
        operator_policies: vm.spec.operator_policies.clone(),
        mac: nic.mac,
        addresses: nic.addresses.clone(),
        source_check: nic.source_check,
        additional_macs: nic.additional_macs.clone(),
        dhcp_servers: nic.dhcp_servers.clone(),
        serves_dhcp: nic.serves_dhcp,
        advertises_routers: nic.advertises_routers,
        additional_nics: vm.spec.identity.additional_nics.iter().cloned().map(Nic::from).collect(),
        network: nic.get_network().cloned(),
        mode: if vm.spec.identity.is_observed() { VmMode::Observe } else { VmMode::Enforce },
        log_drops: vm.spec.identity.logs_drops(),
        host: placement.map(|grant| get_host_id(grant.host)),
        epoch: placement.map_or(0, |grant| grant.epoch.0),
        latest_epoch: vm.latest_epoch.0,
        version: version.0,
        spec_version: Some(vm.spec_version.0),
        source_revision: tables.get_source_revision(&Resource::Vm(id.clone())),
        migration: vm.get_open_migration().map(|migration| Migration {
            source: get_host_id(migration.source),
            target: get_host_id(migration.target),
            epoch: migration.epoch.0,
            state: vm.find_grant(GrantState::Active).map_or(MigrationState::SourceLost, |_| MigrationState::Staged),
        }),
        recovered_migration_epoch: ((vm.migration.as_deref())
            .filter(|migration| migration.result.is_none() && vm.get_open_migration().is_none())
            .map(|migration| migration.epoch))
        .map(u64::from),
        current_migration: vm.get_current_migration().map(|migration| MigrationRecord {
            source: get_host_id(migration.source),
            target: get_host_id(migration.target),
            epoch: migration.epoch.0,
            decision: migration.result.map(|(decision, _)| match decision {
                Decision::Cutover => MigrationDecision::Cutover,
                Decision::Abort => MigrationDecision::Abort,
            }),
        }),
        last_cutover: cutover.map(|migration| Cutover {
            epoch: migration.epoch.0,
            gap_us: migration.handoff.and_then(|handoff| handoff.gap_us),
        }),
    }
}

/// A stored VM may have such an address, so the types that responses share cannot refuse it.
fn check_address_families(patch: &VmPatch) -> Result<()> {
    let primary_nic = (patch.addresses.as_deref(), patch.dhcp_servers.as_deref());
    let additional_nics = patch.additional_nics.iter().flatten();
    let lists = additional_nics.map(|nic| (Some(&nic.addresses[..]), Some(&nic.dhcp_servers[..]))).chain([primary_nic]);
    for (addresses, dhcp_servers) in lists {
        addresses.into_iter().flatten().try_for_each(|&prefix| check_address("addresses", prefix))?;
        dhcp_servers.into_iter().flatten().try_for_each(|&address| check_address("dhcp_servers", address.into()))?;
    }
    Ok(())
}

pub(super) fn check_address(field: &str, prefix: IpNet) -> Result<()> {
    check_address_family(prefix).map_err(|reason| ApiError::invalid(format!("{field} {prefix}: {reason}")))
}

fn convert_patch(patch: VmPatch) -> Result<VmEdit> {
    check_address_families(&patch)?;
    convert_stored_patch(patch)
}

/// Accepts the addresses that an earlier release has stored.
pub(super) fn convert_stored_patch(patch: VmPatch) -> Result<VmEdit> {
    patch.tenant.iter().try_for_each(check_tenant_id)?;
    let nics = patch.additional_nics.as_deref();
    let has_null_lists = nics.is_some_and(|nics| nics.iter().all(|nic| nic.policies == Some(None)));
    let cleared_networks = nics.into_iter().flatten().filter(|nic| nic.network == Some(None));
    let cleared_networks = Vec::from_iter(cleared_networks.map(|nic| nic.id.clone()));
    Ok(VmEdit {
        network: epochwall_encoding::Extension(patch.network),
        log_drops: epochwall_encoding::Extension(patch.log_drops),
        is_observed: epochwall_encoding::Extension(patch.mode.map(|mode| mode == VmMode::Observe)),
        policy_lists: epochwall_encoding::Extension(has_null_lists.then_some(epochwall_state::PolicyLists::Shared)),
        nic_policies: Default::default(),
        cleared_networks: epochwall_encoding::Extension(Some(cleared_networks).filter(|ids| !ids.is_empty())),
        can_create: false,
        tenant: patch.tenant,
        operator_policies: patch.operator_policies,
        policies: patch.policies,
        mac: patch.mac,
        addresses: patch.addresses,
        source_check: patch.source_check,
        additional_macs: patch.additional_macs,
        dhcp_servers: patch.dhcp_servers,
        serves_dhcp: patch.serves_dhcp,
        advertises_routers: patch.advertises_routers,
        additional_nics: patch.additional_nics.map(|nics| nics.into_iter().map(Nic::into_parts).collect()),
    })
}

/// Turns an edit into an operator's PUT. Omitting `operator_policies` must not lift a restriction, so it has no default.
/// Neither may a new field get one: a client that does not know the field would reset it.
pub(super) fn add_defaults(edit: VmEdit) -> VmEdit {
    let default = NicIdentity::default();
    VmEdit {
        can_create: true,
        mac: edit.mac.or(Some(default.mac)),
        addresses: edit.addresses.or(Some(default.addresses)),
        source_check: edit.source_check.or(Some(default.source_check)),
        additional_macs: edit.additional_macs.or(Some(default.additional_macs)),
        dhcp_servers: edit.dhcp_servers.or(Some(default.dhcp_servers)),
        serves_dhcp: edit.serves_dhcp.or(Some(default.serves_dhcp)),
        advertises_routers: edit.advertises_routers.or(Some(default.advertises_routers)),
        additional_nics: edit.additional_nics.or(Some(Vec::new())),
        ..edit
    }
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Term;
    use std::time::Duration;

    use serde_json::json;
    use tokio::time::Instant;

    use super::*;

    /// Has one VM, whose policy names a group.
    fn create_state() -> epochwall_state::State {
        let mut state = epochwall_state::State::from(Tables::new(1, Duration::from_secs(5)));
        let [policy, tenant, id] = ["acme.web", "acme", "vm"].map(|id| id.parse::<Id>().unwrap());
        let rules = json!([{"id": "peers", "priority": 1, "direction": "ingress", "action": "allow", "source_group": "acme.web"}]);
        let spec = epochwall_protocol::messages::VmSpec {
            tenant,
            operator_policies: Vec::new(),
            policies: vec![policy.clone()],
            identity: Default::default(),
        };
        let rules = epochwall_policy::RuleSet::from_rules(serde_json::from_value::<Vec<_>>(rules).unwrap()).unwrap();
        for command in [Command::PutPolicy { id: policy, rules }, Command::PutVm { id, spec }] {
            state.apply(Term(1), Some(command.into())).0.unwrap();
        }
        state
    }

    #[test]
    fn list_caches_policy_versions_and_stops_once_its_request_is_dropped_or_has_timed_out() {
        let (state, mut cache) = (create_state(), VersionCache::default());
        let vms = Vec::from_iter(state.vms.iter().map(|(id, vm)| (id, &**vm)));
        let (cancellation, guard) = Cancellation::new(Instant::now() + Duration::from_secs(3600));
        let rows = describe_vms(&state, vms.clone(), &mut cache, &cancellation).unwrap();
        assert_eq!(rows[0].version, state.get_vm_version(vms[0].0, vms[0].1).0);
        assert!(format!("{cache:?}").contains("acme.web"));
        drop(guard);
        let (expired_cancellation, _guard) = Cancellation::new(Instant::now());
        for cancellation in [cancellation, expired_cancellation] {
            assert_eq!(describe_vms(&state, vms.clone(), &mut cache, &cancellation).unwrap_err().0.status, 504);
        }
    }
}
