//! The live connections that a patch would cut. It is a read: nothing reaches the log, the relays or a gate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use epochwall_client::types::{MAX_PREVIEW_VM_COUNT, PolicyPatch, Preview, PreviewQuery, VmPreview};
use epochwall_policy::{AddressSet, Id, Reference, RulePatch, RuleSet};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{GateSelector, HostQuery, MAX_PREVIEWED_CHANGE_BYTES, PreviewedChange};
use epochwall_state::command::Refusal;
use epochwall_state::{Host, State, Tables, VersionCache, Vm};
use futures_util::future::join_all;
use imbl::OrdSet;
use tokio::time::{Instant, sleep};

use super::live_state::{NO_OPEN_GATE, check_host, select_gate};
use crate::access::Caller;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{QueryKind, RETRY_DELAYS, describe_failure};
use crate::jobs::Cancellation;
use crate::parameters::{PathId, parse_query};

/// For all queries of one attempt.
const HOST_TIMEOUT: Duration = Duration::from_secs(5);
/// An attempt is repeated if the policy changes during it.
const ATTEMPT_COUNT: usize = 3;
/// The VMs of a policy that has more are frequent enough among all VMs.
const MAX_INDEXED_VM_COUNT: usize = 1000;

/// Returns the tracked connections that a patch of the policy would cut. It changes nothing, and a read-only token may send it.
#[utoipa::path(post, path = "/v1/policies/{id}/preview", tag = "policies", params(PathId, PreviewQuery),
    request_body = PolicyPatch, responses((status = 200, description = "The preview.", body = Preview)))]
pub async fn preview_policy_patch(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let named_vms = parse_vms(parse_query(call.get_query())?)?;
    call.api.host_queries.admit_caller(&call.caller, QueryKind::Preview)?;
    let PolicyPatch { add, remove, source_revision: _, base_source_revision: _ } = call.parse_body().await?;
    let patch = std::sync::Arc::new(RulePatch { add, remove });
    for _ in 0..ATTEMPT_COUNT {
        let copy_state = |state: &State| {
            state.check_previewed_rules(&id, &patch.add, &call.build_author())?;
            Ok(Planner {
                tables: Tables::clone(state),
                tenant_vms: list_tenant_vms(state, &id, &call.caller),
                policy: id.clone(),
                caller: call.caller.clone(),
            })
        };
        let (planner, patch, named_vms) = (call.read_state(copy_state).await?, patch.clone(), named_vms.clone());
        let plan =
            call.run_cancellable_job(move |cancellation| planner.plan_preview(&patch, named_vms, cancellation)).await?;
        let deadline = call.deadline.min(Instant::now() + HOST_TIMEOUT);
        let answers =
            join_all(plan.hosts.into_values().map(|query| query.fetch_previews(&call, &plan.change, deadline))).await;
        // Each gate had at least the planned version of the policy, so it had exactly that if there is no later one.
        if call.read_state(|state| Ok(state.get_policy_version(&id))).await? != plan.policy_version {
            continue;
        }
        let mut vms = Vec::from_iter(answers.into_iter().flatten().chain(plan.unplaced_vms));
        vms.sort_unstable_by(|left, right| left.vm.cmp(&right.vm));
        let preview = Preview {
            policy_version: plan.policy_version.0,
            cut_connection_count: vms.iter().map(|vm| vm.cut_connection_count).fold(0, u64::saturating_add),
            is_complete: plan.has_all_vms && vms.iter().all(|vm| vm.is_complete),
            vms,
        };
        return call.run_blocking(move || Ok(encode_json(&preview))).await;
    }
    let detail = format!("policy {id} changed during each of {ATTEMPT_COUNT} attempts to preview the patch");
    Err(ApiError::new(StatusCode::CONFLICT, "policy-changed", detail))
}

fn parse_vms(PreviewQuery { vms }: PreviewQuery) -> Result<Option<BTreeSet<Id>>> {
    let Some(text) = vms else { return Ok(None) };
    match text.split(',').count() {
        count if count > MAX_PREVIEW_VM_COUNT => {
            Err(ApiError::invalid(format!("vms has {count} ids; the limit is {MAX_PREVIEW_VM_COUNT}")))
        }
        _ => text
            .split(',')
            .map(|id| id.parse().map_err(|error| ApiError::invalid(format!("vms: {error}"))))
            .collect::<Result<_>>()
            .map(Some),
    }
}

/// Returns lists that contain each of the caller's VMs that `policy` applies to, or `None` if any VM may be one.
fn list_tenant_vms(state: &State, policy: &Id, caller: &Caller) -> Option<Vec<OrdSet<Id>>> {
    if let Some(tenant) = caller.get_tenant() {
        return Some(vec![state.get_tenant_vms(tenant)]);
    }
    let is_indexed =
        !state.fleet.policies.contains(policy) && state.count_policy_vms(policy.as_str()) <= MAX_INDEXED_VM_COUNT;
    is_indexed
        .then(|| state.list_policy_tenants(policy).into_iter().map(|tenant| state.get_tenant_vms(tenant)).collect())
}

/// A copy of the state at one revision.
struct Planner {
    tables: Tables,
    tenant_vms: Option<Vec<OrdSet<Id>>>,
    policy: Id,
    caller: Caller,
}

struct Plan {
    policy_version: Revision,
    /// An encoded [`PreviewedChange`].
    change: Bytes,
    hosts: BTreeMap<Id, HostPreviewQuery>,
    /// Those that may run, although no host has their placement.
    unplaced_vms: Vec<VmPreview>,
    has_all_vms: bool,
}

impl Planner {
    fn plan_preview(
        &self,
        patch: &RulePatch,
        named_vms: Option<BTreeSet<Id>>,
        cancellation: &Cancellation,
    ) -> Result<Plan> {
        let Self { tables, policy, caller, .. } = self;
        let current = tables.policies.get(policy).ok_or_else(|| Refusal::PolicyNotFound(policy.clone()))?;
        let delta = current.content.clone().patch_in_place(patch).map_err(Refusal::from)?;
        let placed_vms = self.list_placed_vms(cancellation)?;
        let vms = match &named_vms {
            Some(ids) => ids.iter().map(|id| Ok((id, self.find_named_vm(id)?))).collect::<Result<_>>()?,
            None if placed_vms.len() <= MAX_PREVIEW_VM_COUNT => placed_vms.clone(),
            None => {
                let detail = format!(
                    "policy {policy} applies to more than {MAX_PREVIEW_VM_COUNT} placed VMs; name up to that many in `vms`"
                );
                return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "too-many-vms", detail));
            }
        };
        let (mut hosts, mut unplaced_vms, mut versions) = (BTreeMap::new(), Vec::new(), VersionCache::default());
        for &(id, vm) in vms.iter().filter(|(_, vm)| may_run(vm)) {
            match select_gate(tables, (id, vm), tables.get_cached_vm_version(id, vm, &mut versions), caller) {
                Some((host, gate)) => {
                    let create_query = || HostPreviewQuery { host: host.clone(), gates: Vec::new() };
                    hosts.entry(host.id.clone()).or_insert_with(create_query).gates.push(gate);
                }
                None => {
                    unplaced_vms.push(describe_unknown_vm(id.clone(), None, "no host has its placement".to_owned()))
                }
            }
        }
        let tenants = BTreeSet::from_iter(vms.iter().map(|(_, vm)| &vm.spec.tenant));
        let new_sets = self.list_new_sets(&current.content, &delta.added, &tenants, cancellation)?;
        Ok(Plan {
            policy_version: current.get_version(),
            change: encode_change(&PreviewedChange { policy: policy.clone(), delta, new_sets })?,
            hosts,
            unplaced_vms,
            has_all_vms: placed_vms.iter().all(|(id, _)| named_vms.as_ref().is_none_or(|named| named.contains(*id))),
        })
    }

    fn has_policy(&self, id: &Id, vm: &Vm) -> bool {
        !vm.is_deleted && self.tables.list_vm_policies(id, &vm.spec).any(|policy| *policy == self.policy)
    }

    fn iter_candidates(&self) -> Box<dyn Iterator<Item = (&Id, &Vm)> + '_> {
        match &self.tenant_vms {
            Some(lists) => Box::new(lists.iter().flatten().map(|id| (id, &*self.tables.vms[id]))),
            None => Box::new(self.tables.vms.iter().map(|(id, vm)| (id, &**vm))),
        }
    }

    /// Stops just past the limit.
    fn list_placed_vms(&self, cancellation: &Cancellation) -> Result<Vec<(&Id, &Vm)>> {
        let mut vms = Vec::new();
        for (id, vm) in self.iter_candidates() {
            cancellation.require_active_request()?;
            vms.extend((may_run(vm) && self.has_policy(id, vm)).then_some((id, vm)));
            if vms.len() > MAX_PREVIEW_VM_COUNT {
                break;
            }
        }
        Ok(vms)
    }

    fn find_named_vm(&self, id: &Id) -> Result<&Vm> {
        let vm = self.caller.find_vm(&self.tables, id)?;
        let create_error = || ApiError::invalid(format!("vms: policy {} does not apply to VM {id}", self.policy));
        self.has_policy(id, vm).then_some(vm).ok_or_else(create_error)
    }

    /// Returns the members of what `added` names and `current` does not, for the VMs of `tenants`.
    fn list_new_sets(
        &self,
        current: &RuleSet,
        added: &RuleSet,
        tenants: &BTreeSet<&Id>,
        cancellation: &Cancellation,
    ) -> Result<Vec<(Option<Id>, Reference, AddressSet)>> {
        let references = added.get_references().iter().map(|(_, reference)| reference);
        let (mut sets, mut groups) = (Vec::new(), BTreeMap::new());
        for reference in references.filter(|reference| current.get_references().get_number(reference).is_none()) {
            match reference {
                Reference::Set(id) => {
                    sets.push((None, reference.clone(), self.tables.address_sets[id].content.clone()))
                }
                Reference::Group(id) => groups.extend(tenants.iter().map(|&tenant| ((tenant, id), Vec::new()))),
            }
        }
        // The state keeps the members only of groups that a committed rule names.
        for (_, vm) in self.iter_candidates().take_while(|_| !tenants.is_empty()).take(if groups.is_empty() {
            0
        } else {
            usize::MAX
        }) {
            cancellation.require_active_request()?;
            for policy in vm.spec.list_policies() {
                groups
                    .get_mut(&(&vm.spec.tenant, policy))
                    .into_iter()
                    .for_each(|members| members.extend(vm.spec.list_group_addresses(policy)));
            }
        }
        let convert_group = |((tenant, policy), members): ((&Id, &Id), Vec<_>)| {
            (Some(tenant.clone()), Reference::Group(policy.clone()), AddressSet::from_iter(members))
        };
        Ok(sets.into_iter().chain(groups.into_iter().map(convert_group)).collect())
    }
}

/// A VM that has never been placed has no connections.
fn may_run(vm: &Vm) -> bool {
    !vm.grants.is_empty() || vm.get_undecided_migration().is_some()
}

fn encode_change(change: &PreviewedChange) -> Result<Bytes> {
    let create_error = || {
        let limit = MAX_PREVIEWED_CHANGE_BYTES >> 20;
        let detail =
            format!("the patch's rules, with the sets and groups that it newly names, exceed {limit} MiB when packed");
        ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "preview-too-large", detail)
    };
    // A member takes at least one byte.
    if change.new_sets.iter().map(|(.., set)| set.len()).sum::<usize>() > MAX_PREVIEWED_CHANGE_BYTES {
        return Err(create_error());
    }
    let bytes: Bytes = epochwall_encoding::encode(change).into();
    (bytes.len() <= MAX_PREVIEWED_CHANGE_BYTES).then_some(bytes).ok_or_else(create_error)
}

fn describe_unknown_vm(vm: Id, host: Option<Id>, reason: String) -> VmPreview {
    VmPreview {
        vm,
        host,
        epoch: None,
        version: None,
        is_complete: false,
        incomplete_reason: Some(reason),
        has_stateless_rules: false,
        connection_count: 0,
        cut_connection_count: 0,
        samples: Vec::new(),
    }
}

struct HostPreviewQuery {
    host: Host,
    /// Those without an answer.
    gates: Vec<GateSelector>,
}

impl HostPreviewQuery {
    /// Returns one preview for each gate. It asks again for those that the host does not have yet.
    async fn fetch_previews(mut self, call: &Call, change: &Bytes, deadline: Instant) -> Vec<VmPreview> {
        let (mut previews, mut retry_delays) = (Vec::new(), RETRY_DELAYS.into_iter());
        let cause = loop {
            // The host stops early enough to report the VMs that it has judged.
            let timeout = deadline.saturating_duration_since(Instant::now());
            let query =
                HostQuery::Preview { change: change.clone(), gates: self.gates.clone(), timeout: timeout * 4 / 5 };
            let host_deadline = Instant::now() + timeout * 4 / 5;
            if let Err(cause) = check_host(&self.host) {
                break cause;
            }
            match call.api.host_queries.query_host_within::<Vec<VmPreview>>(&self.host, &query, timeout).await {
                Ok(answers) => {
                    previews.extend(answers.into_iter().flatten().filter_map(|answer| self.accept_answer(answer)))
                }
                Err(error) => break describe_failure(&call.caller, &self.host, &error),
            }
            match retry_delays.next().filter(|&delay| !self.gates.is_empty() && Instant::now() + delay < host_deadline)
            {
                Some(delay) => sleep(delay).await,
                None if Instant::now() >= host_deadline => break "did not finish in time".to_owned(),
                None => break NO_OPEN_GATE.to_owned(),
            }
        };
        let host = &self.host.id;
        let describe_gate =
            |gate: GateSelector| describe_unknown_vm(gate.vm, Some(host.clone()), format!("host {host} {cause}"));
        previews.extend(self.gates.into_iter().map(describe_gate));
        previews
    }

    /// A host answers only for the VMs that it was asked about, and once for each.
    fn accept_answer(&mut self, answer: VmPreview) -> Option<VmPreview> {
        self.gates.swap_remove(self.gates.iter().position(|gate| gate.vm == answer.vm)?);
        Some(VmPreview { host: Some(self.host.id.clone()), ..answer })
    }
}
