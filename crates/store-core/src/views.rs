//! Builds what a host is told of the replicated state.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use epochwall_policy::{Id, Reference};
use epochwall_protocol::content::{DependencyId, Difference, Edit};
use epochwall_protocol::lineage::encode_era_field;
use epochwall_protocol::messages::{
    Announcement, BodyKey, ContentSource, FleetPolicies, GrantView, ITEM_BYTES, Peer, RuleChanges, VmView,
    estimate_identity_bytes,
};
use epochwall_protocol::{HostIndex, Revision, Term};
use epochwall_state::{Collection, Grant, State, Tables, Versioned, Vm};

/// A larger record would delay the other changes in a host's chain of effects.
const MAX_ANNOUNCED_MEMBERS: usize = 8_192;

/// Returns whether the host's whole state may exceed `limit_bytes`, without visiting its references.
pub fn may_state_exceed(state: &State, host: HostIndex, limit_bytes: usize) -> bool {
    let (mut size_bytes, mut policies) = (0, BTreeSet::new());
    let mut vms = state.get_host_vms(host).iter().map(|id| &state.vms[id].spec);
    state.get_session_id(host).is_some()
        && vms.any(|spec| {
            size_bytes += ITEM_BYTES + estimate_identity_bytes(&spec.identity);
            for policy in state.fleet.policies.iter().chain(spec.list_policies()) {
                if policies.insert((policy, &spec.tenant)) {
                    size_bytes += ITEM_BYTES * (1 + state.policies[policy].content.get_references().len());
                }
            }
            size_bytes > limit_bytes
        })
}

/// Adds `vms` to `changes` as `host` sees them, with every dependency that `changes` does not announce yet. Omits the
/// policies that the host already has through `previous_vms`, with their sets and groups.
pub fn build_rule_changes<'a>(
    state: &'a State,
    host: HostIndex,
    vms: impl IntoIterator<Item = &'a Id>,
    previous_vms: &'a BTreeMap<Id, Arc<Vm>>,
    mut changes: RuleChanges,
) -> RuleChanges {
    let is_held = |vm: &&Arc<Vm>| vm.grants.iter().any(|grant| grant.host == host);
    let list_policies =
        |id: &'a Id, vm: &'a Arc<Vm>| state.list_vm_policies(id, &vm.spec).map(|policy| (policy, &vm.spec.tenant));
    let (mut policies, mut known_policies) = (BTreeSet::new(), BTreeSet::new());
    for id in vms {
        known_policies.extend(previous_vms.get(id).filter(is_held).into_iter().flat_map(|vm| list_policies(id, vm)));
        match state.vms.get(id).filter(is_held) {
            Some(vm) => {
                policies.extend(list_policies(id, vm));
                changes.vms.push((id.clone(), build_vm_view(state, host, id, vm)));
            }
            None => changes.removed_vms.push(id.clone()),
        }
    }
    if !changes.vms.is_empty() {
        changes.fleet = copy_fleet(state);
    }
    // Most policies of a tenant name the same sets, so each is resolved once.
    let (mut dependencies, mut visited_references) = (BTreeSet::new(), HashSet::new());
    for &(policy, tenant) in policies.difference(&known_policies) {
        let references = state.policies[policy].content.get_references();
        let new_references = references.iter().filter(|&(_, reference)| visited_references.insert((reference, tenant)));
        dependencies.extend(new_references.map(|(_, reference)| DependencyId::resolve(reference, tenant)));
        if dependencies.insert(DependencyId::Policy(policy.clone())) && !references.is_empty() {
            changes.references.push((policy.clone(), list_references(state, policy)));
        }
    }
    changes.dependencies.iter().for_each(|announcement| _ = dependencies.remove(&announcement.body.id));
    changes.dependencies.extend(dependencies.into_iter().map(|id| announce_dependency(state, id)));
    changes
}

/// Returns `None` if a host needs no list.
pub fn copy_fleet(tables: &Tables) -> Option<FleetPolicies> {
    (tables.fleet.version > Revision::ZERO || tables.fleet.revocations.is_some()).then(|| tables.fleet.clone())
}

pub fn list_references(tables: &Tables, policy: &Id) -> Vec<Reference> {
    tables.policies[policy].content.get_references().iter().map(|(_, reference)| reference.clone()).collect()
}

/// Announces the current version of an existing dependency, with its edit if the current entry made it.
pub fn announce_dependency(tables: &Tables, id: DependencyId) -> Announcement {
    let (version, source) = match &id {
        DependencyId::Policy(id) => select_source(tables, &tables.policies[id]),
        id => select_source(tables, &tables.find_addresses(id).expect("a reference names an existing dependency")),
    };
    Announcement { body: build_body_key(tables, &id, version), source, revocations: Default::default() }
}

/// For a whole state, whose size must not depend on the current entry: it replaces the effects that were too large.
pub fn announce_body(tables: &Tables, id: DependencyId) -> Announcement {
    let version = match &id {
        DependencyId::Policy(id) => tables.policies[id].get_version(),
        id => tables.find_addresses(id).expect("a reference names an existing dependency").get_version(),
    };
    let body = build_body_key(tables, &id, version);
    Announcement { body, source: ContentSource::Body, revocations: Default::default() }
}

/// Makes `announcement` name the body that the entry at `key` has prepared.
pub fn announce_prepared_body(tables: &Tables, announcement: &mut Announcement, key: Revision) {
    let mut record = match &announcement.body.id {
        DependencyId::Policy(id) => tables.policies[id].get_record(),
        id => tables.find_addresses(id).and_then(|addresses| addresses.get_record()),
    };
    record.iter_mut().for_each(|versioned| versioned.record.limit_members(MAX_ANNOUNCED_MEMBERS));
    (announcement.source, *announcement.revocations) = (ContentSource::Prepared(key), record.map(Box::new));
}

fn select_source<C: Collection>(tables: &Tables, record: &Versioned<C>) -> (Revision, ContentSource) {
    let version = record.get_version();
    // A skip only renumbers a version, so hosts are beyond the base of its edit.
    let is_edited =
        tables.get_change_revision(version) == tables.revision && !tables.is_skipped(version.saturating_sub(1));
    let edit = is_edited.then(|| record.get_last_edit()).flatten();
    // A larger edit needs a build anyway, so it stays out of the chain of effects, where it would delay other changes.
    let edit = edit.filter(|edit| edit.delta.is_patchable());
    let edit = edit.map(|edit| Arc::new(Edit { base: edit.base, version, delta: C::wrap_delta(edit.delta.clone()) }));
    (version, edit.map_or(ContentSource::Body, ContentSource::Edit))
}

pub fn build_body_key(tables: &Tables, id: &DependencyId, revision: Revision) -> BodyKey {
    // Relays cache bodies by their keys, and this log may have another entry at the revision of a lost one.
    let era = tables.lineage.find_era(revision);
    let fields = (
        tables.history,
        encode_era_field(era, tables.lineage.find_final_term(era).unwrap_or(Term::ZERO)),
        revision,
        id,
    );
    let message = postcard::to_extend(&fields, Vec::with_capacity(64)).expect("a key has no unserializable field");
    // Installing the secret ends every chain, so no host receives a key from before it.
    let digest = tables.leases.compute_keyed_digest("body", &message).unwrap_or_default();
    BodyKey { id: id.clone(), revision, token: *digest.first_chunk().expect("a token is shorter than a digest") }
}

pub(super) fn build_vm_view(tables: &Tables, host: HostIndex, id: &Id, vm: &Vm) -> VmView {
    let build_grant_view = |grant: &Grant| {
        let holder = (grant.host != host).then(|| tables.get_host(grant.host));
        let peer =
            holder.map(|holder| Peer { host: holder.id.clone(), handoff_address: holder.handoff_address.clone() });
        GrantView { epoch: grant.epoch, state: grant.state, peer }
    };
    let arrival = tables.get_arrival(id, vm, host);
    VmView {
        modified: tables.first_spec_versions.get(id).copied().unwrap_or(vm.spec_version),
        spec_version: vm.spec_version,
        tenant: vm.spec.tenant.clone(),
        policies: [&vm.spec.operator_policies[..], &vm.spec.policies].concat(),
        operator_policy_count: vm.spec.operator_policies.len(),
        identity: vm.spec.identity.clone(),
        grants: vm.grants.iter().map(build_grant_view).collect(),
        revocations: vm.revocations.clone(),
        arrival: epochwall_encoding::Extension::new(arrival),
        origin: epochwall_encoding::Extension(tables.get_guest_origin(id, vm, host, arrival).map(Box::new)),
    }
}
