//! Builds a host's whole state in steps, because each step holds the lock that every write needs.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use epochwall_encoding::Extension;
use epochwall_policy::{Id, Reference};
use epochwall_protocol::HostIndex;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{
    Effect, EffectKind, HostState, ITEM_BYTES, RevisionAges, RuleChanges, SessionOffer, estimate_identity_bytes,
};
use epochwall_state::{State, Tables};

use super::views::{announce_body, build_vm_view, copy_fleet, list_references};

/// Each announcement takes a keyed digest, which costs about as much as a copy of this many bytes.
const ANNOUNCEMENT_COST_BYTES: usize = 1 << 10;

#[derive(Clone, Debug)]
pub(crate) struct HostStateBuilder {
    host: HostIndex,
    state: HostState,
    pending_vms: VecDeque<Id>,
    /// Each with the tenant of a VM that it applies to.
    pending_policies: BTreeSet<(Id, Id)>,
    pending_dependencies: BTreeSet<DependencyId>,
    /// By tenant. Most policies of a tenant name the same sets, so each is resolved once.
    visited_references: HashMap<Id, HashSet<Reference>>,
}

impl HostStateBuilder {
    /// Returns `None` until the cluster has its secret.
    pub fn new(state: &State, host: HostIndex, acknowledged_ages: RevisionAges) -> Option<Self> {
        let session = match &state.get_host(host).session {
            Some(session) => Some(SessionOffer {
                nonce: session.nonce,
                terms: state.leases.get_bound_terms(host, session.id, session.zone.as_deref())?,
                witnesses: state.leases.get_witness_view(),
                previous_end: Extension(state.find_previous_end(host, session.id)),
                may_lack_guests: Extension(state.may_lack_guests().then_some(())),
            }),
            None => None,
        };
        let pending_vms: VecDeque<_> = state.get_host_vms(host).iter().filter(|_| session.is_some()).cloned().collect();
        let fleet = copy_fleet(state).filter(|_| !pending_vms.is_empty());
        let acknowledged_ages = Extension(session.as_ref().map(|_| acknowledged_ages));
        let rules = RuleChanges { fleet, acknowledged_ages, ..RuleChanges::default() };
        let state = HostState { session, rules, lineage: state.lineage.copy_eras() };
        let (pending_policies, pending_dependencies, visited_references) = Default::default();
        Some(Self { host, state, pending_vms, pending_policies, pending_dependencies, visited_references })
    }

    /// Adds items until their cost reaches `limit_bytes`, and returns whether the state is complete. `tables` must be at the
    /// revision of the `state` that was passed to [`Self::new`].
    pub fn run_step(&mut self, tables: &Tables, limit_bytes: usize) -> bool {
        let mut cost_bytes = 0;
        while cost_bytes < limit_bytes {
            cost_bytes += if let Some(id) = self.pending_vms.pop_front() {
                self.add_vm(tables, id)
            } else if let Some((policy, tenant)) = self.pending_policies.pop_first() {
                self.add_policy(tables, policy, &tenant)
            } else if let Some(id) = self.pending_dependencies.pop_first() {
                self.state.rules.dependencies.push(announce_body(tables, id));
                ANNOUNCEMENT_COST_BYTES
            } else {
                return true;
            };
        }
        false
    }

    /// Call this once [`Self::run_step`] has returned true, with the same `tables`.
    pub fn into_effect(self, tables: &Tables) -> Effect {
        let kind = EffectKind::Host(Box::new(self.state));
        Effect { history: tables.history, era: tables.lineage.get_era(), revision: tables.revision, kind }
    }

    /// Returns the cost in bytes.
    fn add_vm(&mut self, tables: &Tables, id: Id) -> usize {
        let view = build_vm_view(tables, self.host, &id, &tables.vms[&id]);
        let policies = Vec::from_iter(tables.list_vm_policies(&id, &tables.vms[&id].spec));
        self.pending_policies.extend(policies.iter().map(|&policy| (policy.clone(), view.tenant.clone())));
        let cost_bytes = ITEM_BYTES * (1 + policies.len()) + estimate_identity_bytes(&view.identity);
        self.state.rules.vms.push((id, view));
        cost_bytes
    }

    /// Returns the cost in bytes.
    fn add_policy(&mut self, tables: &Tables, policy: Id, tenant: &Id) -> usize {
        let references = tables.policies[&policy].content.get_references();
        let visited = self.visited_references.entry(tenant.clone()).or_default();
        for (_, reference) in references.iter() {
            if !visited.contains(reference) {
                visited.insert(reference.clone());
                self.pending_dependencies.insert(DependencyId::resolve(reference, tenant));
            }
        }
        if self.pending_dependencies.insert(DependencyId::Policy(policy.clone())) && !references.is_empty() {
            self.state.rules.references.push((policy.clone(), list_references(tables, &policy)));
        }
        ITEM_BYTES * (1 + references.len())
    }
}
