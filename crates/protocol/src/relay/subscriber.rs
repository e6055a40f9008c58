//! One host's stream of updates. An update is the difference between the replica and what the agent was last sent, so a
//! slow host costs bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwall_policy::Id;

use crate::messages::{Cursor, GrantView, Peer, PolicyUpdate, RelayToAgent, SessionKey, Subscription, Update, VmView};
use crate::state::{Grant, PolicyEdit, State, Vm};
use crate::{HostIndex, LinkId, Revision};

/// Larger edits of one policy stay out of the ordered stream; the agent fetches the whole policy instead.
const INLINE_EDIT_LIMIT_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub(super) struct Subscriber {
    pub link: LinkId,
    pub session: SessionKey,
    /// The position of the last update that was built.
    pub cursor: Cursor,
    /// Whether one of the host's VMs had more than one grant at the last update.
    pub has_migration: bool,
    /// What the agent has once it has applied the update at `cursor`.
    vms: BTreeMap<Id, Revision>,
    policies: BTreeMap<Id, Revision>,
    /// The only policies that can differ. `None` if anything can.
    changed_policies: Option<Vec<Id>>,
    /// Requested policies whose current version has not been announced yet.
    deferred_fetches: BTreeSet<Id>,
}

impl Subscriber {
    pub fn new(link: LinkId, subscription: Subscription) -> Self {
        Self {
            link,
            session: subscription.session,
            cursor: Cursor { subscription: subscription.number, update_count: 0 },
            has_migration: false,
            vms: subscription.vms.into_iter().collect(),
            policies: subscription.policies.into_iter().collect(),
            changed_policies: None,
            deferred_fetches: BTreeSet::new(),
        }
    }

    /// Records that `policy` changed, or with `None` that anything may have.
    pub fn mark_changed(&mut self, policy: Option<&Id>) {
        match (policy, &mut self.changed_policies) {
            (Some(policy), Some(changed)) if !changed.contains(policy) => changed.push(policy.clone()),
            (Some(_), _) => {}
            (None, changed) => *changed = None,
        }
    }

    /// Returns the next update, followed by the policies that waited for it.
    pub fn build_messages(&mut self, state: &State, host: HostIndex) -> Vec<RelayToAgent> {
        self.cursor.update_count += 1;
        let mut update = Update {
            session: self.session,
            cursor: self.cursor,
            era: state.lineage.get_era(),
            revision: state.revision,
            vms: Vec::new(),
            removed_vms: Vec::new(),
            policies: Vec::new(),
        };
        let candidates = self.changed_policies.replace(Vec::new());
        for id in candidates.unwrap_or_else(|| self.compare_vms(state, host, &mut update)) {
            let policy = &state.policies[&id];
            let version = policy.get_version();
            let known_version = self.policies.insert(id.clone(), version);
            if known_version != Some(version) {
                let edits = known_version.and_then(|known| policy.get_edits_since(known));
                let mut edits: Vec<Arc<PolicyEdit>> = edits.into_iter().flatten().cloned().collect();
                if edits.iter().map(|edit| edit.get_size_bytes()).sum::<usize>() > INLINE_EDIT_LIMIT_BYTES {
                    edits.clear();
                }
                update.policies.push(PolicyUpdate { id, version, edits });
            }
        }
        let mut messages = vec![RelayToAgent::Update(update)];
        for id in std::mem::take(&mut self.deferred_fetches) {
            messages.extend(self.fetch_policy(state, id));
        }
        messages
    }

    /// Adds the differing VMs to `update`, and returns every policy that the host needs.
    fn compare_vms(&mut self, state: &State, host: HostIndex, update: &mut Update) -> Vec<Id> {
        let ids = state.get_host_vms(host);
        update.removed_vms.extend(self.vms.extract_if(.., |id, _| !ids.contains(id)).map(|(id, _)| id));
        let mut policies = BTreeSet::new();
        self.has_migration = false;
        for id in ids {
            let vm = &state.vms[id];
            policies.extend(vm.spec.list_policies());
            self.has_migration |= vm.grants.len() > 1;
            if self.vms.insert(id.clone(), vm.modified) != Some(vm.modified) {
                update.vms.push((id.clone(), build_view(state, host, vm)));
            }
        }
        self.policies.retain(|id, _| policies.contains(id));
        policies.into_iter().cloned().collect()
    }

    /// A host can read only the policies that an update has announced to it, and only at the announced version.
    pub fn fetch_policy(&mut self, state: &State, id: Id) -> Option<RelayToAgent> {
        let announced = *self.policies.get(&id).filter(|_| self.cursor.update_count > 0)?;
        let Some(policy) = state.policies.get(&id).filter(|policy| policy.get_version() == announced) else {
            self.deferred_fetches.insert(id);
            return None;
        };
        Some(RelayToAgent::Policy { history: state.history, id, version: announced, rules: policy.rules.clone() })
    }
}

fn build_view(state: &State, host: HostIndex, vm: &Vm) -> VmView {
    let build_grant_view = |grant: &Grant| {
        let holder = (grant.host != host).then(|| state.get_host(grant.host));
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
