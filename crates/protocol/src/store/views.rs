//! Builds what a host is told of the replicated state.

use std::collections::BTreeSet;

use epochwall_policy::Id;

use crate::messages::{
    BodyKey, Effect, EffectKind, GrantView, HostState, Peer, PolicyAnnouncement, PolicySource, RuleChanges,
    SessionOffer, VmView,
};
use crate::state::{Grant, State, Tables, Vm};
use crate::{HostIndex, Revision};

/// Returns the host's whole view at the current revision, or `None` until the cluster has its secret.
pub fn build_host_state(state: &State, host: HostIndex) -> Option<Effect> {
    let session = match &state.get_host(host).session {
        Some(session) => Some(SessionOffer {
            nonce: session.nonce,
            terms: state.leases.get_session_terms(host, session.id)?,
            witnesses: state.leases.get_witness_view(),
        }),
        None => None,
    };
    let vms = state.get_host_vms(host).iter().filter(|_| session.is_some());
    let rules = build_rule_changes(state, host, vms, []);
    let kind = EffectKind::Host(Box::new(HostState { session, rules, lineage: state.lineage.copy_eras() }));
    Some(Effect { history: state.history, era: state.lineage.get_era(), revision: state.revision, kind })
}

/// Describes `vms` as `host` sees them, with their policies and `policies`.
pub fn build_rule_changes<'a>(
    state: &'a State,
    host: HostIndex,
    vms: impl IntoIterator<Item = &'a Id>,
    policies: impl IntoIterator<Item = &'a Id>,
) -> RuleChanges {
    let mut changes = RuleChanges::default();
    let mut policies: BTreeSet<_> = policies.into_iter().collect();
    for id in vms {
        match state.vms.get(id).filter(|vm| vm.grants.iter().any(|grant| grant.host == host)) {
            Some(vm) => {
                policies.extend(vm.spec.list_policies());
                changes.vms.push((id.clone(), build_vm_view(state, host, vm)));
            }
            None => changes.removed_vms.push(id.clone()),
        }
    }
    changes.policies = policies.into_iter().map(|id| announce_policy(state, id)).collect();
    changes
}

/// Announces the current version of an existing policy, with its edit if the current entry made it.
pub fn announce_policy(tables: &Tables, id: &Id) -> PolicyAnnouncement {
    let policy = &tables.policies[id];
    let version = policy.get_version();
    let edit = (version == tables.revision).then(|| policy.history.last()?.edit.clone()).flatten();
    // A larger edit needs a build anyway, so it stays out of the chain of effects, where it would delay other changes.
    let edit = edit.filter(|edit| edit.delta.is_patchable());
    PolicyAnnouncement {
        body: build_body_key(tables, id, version),
        source: edit.map_or(PolicySource::Body, PolicySource::Edit),
    }
}

pub fn build_body_key(tables: &Tables, policy: &Id, revision: Revision) -> BodyKey {
    // Relays cache bodies by their keys, and a later era may reuse the revision of a lost entry.
    let position = [tables.history, tables.lineage.find_era(revision), revision].map(u64::to_le_bytes);
    let message = [position.as_flattened(), policy.as_str().as_bytes()].concat();
    // Installing the secret ends every chain, so no host receives a key from before it.
    let digest = tables.leases.compute_keyed_digest("body", &message).unwrap_or_default();
    BodyKey {
        policy: policy.clone(),
        revision,
        token: *digest.first_chunk().expect("a token is shorter than a digest"),
    }
}

fn build_vm_view(tables: &Tables, host: HostIndex, vm: &Vm) -> VmView {
    let build_grant_view = |grant: &Grant| {
        let holder = (grant.host != host).then(|| tables.get_host(grant.host));
        let peer =
            holder.map(|holder| Peer { host: holder.id.clone(), handoff_address: holder.handoff_address.clone() });
        GrantView { epoch: grant.epoch, state: grant.state, peer }
    };
    VmView {
        modified: vm.modified,
        spec_version: vm.spec_version,
        policies: vm.spec.list_policies().cloned().collect(),
        identity: vm.spec.identity.clone(),
        grants: vm.grants.iter().map(build_grant_view).collect(),
    }
}
