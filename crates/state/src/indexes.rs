//! Reverse lookups, derived from the tables and kept in step with them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use az::Az;
use epochwall_policy::{Id, Reference};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::GrantState;
use epochwall_protocol::{Epoch, HostIndex, Revision, SessionId};
use imbl::OrdSet;

use super::attachments::{Attachments, GrantCounts, build_attachments, build_tenant_hosts};
use super::host_sizes::{compute_vm_bytes, list_distinct_hosts};
use super::parallel::run_both;
use super::requests::RequestIndex;
use super::{Collection, Detachment, HostSet, State, Tables, Usage, Vm};

/// From this many VMs and requests on, the indexes are built on several threads.
const PARALLEL_BUILD_ROW_COUNT: usize = 10_000;

/// Hash maps are only probed, or sorted after iterating, so that every replica computes the same results.
#[derive(Clone, Debug, Default)]
pub(super) struct Indexes {
    pub host_by_id: BTreeMap<Id, HostIndex>,
    /// The same entries. A new leader looks up each host twice, and a search of the tree takes several times as long.
    host_by_id_hash: HashMap<Id, HostIndex>,
    pub removed_hosts: HashMap<Id, HostIndex>,
    /// The live session of each host.
    sessions: Vec<Option<SessionId>>,
    live_hosts: HostSet,
    /// The hosts whose live session is bound to each zone.
    pub zone_hosts: BTreeMap<String, HostSet>,
    /// The VMs on which each host holds a grant.
    pub host_vms: Vec<BTreeSet<Id>>,
    /// The hosts whose `host_vms` are not empty.
    pub occupied_hosts: HostSet,
    /// The sum of [`compute_vm_bytes`] over each host's `host_vms`.
    pub host_vm_bytes: Vec<usize>,
    /// The number of VMs that are placed on each host.
    pub placed_vm_counts: Vec<usize>,
    /// An upper bound of the epochs of each host's grants.
    pub epoch_bounds: Vec<Epoch>,
    /// This set and the next are persistent, so that a list can copy one in constant time.
    pub tenant_vms: HashMap<Id, OrdSet<Id>>,
    pub migrating_vms: OrdSet<Id>,
    /// Each of [`Vm::list_placement_revisions`] with its VM. `None` is only the lower bound of a search.
    pub placed_vms_by_revision: BTreeSet<(Revision, Option<Id>)>,
    pub attachments: HashMap<Id, Attachments>,
    /// The number of VMs in observe mode, and that of each tenant that has any.
    pub observed_vm_count: usize,
    pub observed_tenant_counts: HashMap<Id, usize>,
    pub tenant_hosts: HashMap<Id, GrantCounts>,
    /// Each tenant's VMs that have an address and no grant.
    pub unplaced_vms: HashMap<Id, BTreeSet<Id>>,
    /// The policies whose rules have each reference.
    pub referrers: HashMap<Reference, BTreeSet<Id>>,
    /// The policies that have a `pass` rule.
    pub passing_policies: HashSet<Id>,
    pub revoked_grants: BTreeMap<HostIndex, BTreeSet<Id>>,
    /// The unacknowledged changes that made each detachment, oldest first.
    pub detachments: BTreeMap<Detachment, Vec<Revision>>,
    /// The same for each policy's [`Detachment::HostPolicy`], in the order of the revisions.
    pub host_detachments: BTreeMap<Id, BTreeSet<(Revision, HostIndex)>>,
    /// The number of those detachments that removed a prefix of several addresses.
    pub removed_subnet_count: usize,
    pub usage: HashMap<String, Usage>,
    /// Each tenant's policies and address sets by their [`Usage::older_history_bytes`], apart from those with 0.
    pub history_sizes: HashMap<String, BTreeSet<(u64, DependencyId)>>,
    pub requests: RequestIndex,
}

fn is_unplaced_member(vm: &Vm) -> bool {
    vm.grants.is_empty() && vm.spec.list_addresses().next().is_some()
}

impl Indexes {
    pub fn build(tables: &Tables) -> Self {
        let is_parallel = tables.vms.len() + tables.recent_requests.len() >= PARALLEL_BUILD_ROW_COUNT;
        let ((attachments, requests), (lists, rest)) = run_both(
            is_parallel,
            || run_both(is_parallel, || build_attachments(tables), || RequestIndex::build(tables)),
            || run_both(is_parallel, || Self::build_vm_lists(tables), || Self::build_host_indexes(tables)),
        );
        let Self { tenant_vms, migrating_vms, placed_vms_by_revision, tenant_hosts, .. } = lists;
        let mut indexes =
            Self { attachments, requests, tenant_vms, migrating_vms, placed_vms_by_revision, tenant_hosts, ..rest };
        indexes.add_usage(&tables.policies);
        indexes.add_usage(&tables.address_sets);
        for (id, policy) in &tables.policies {
            indexes.passing_policies.extend(policy.content.has_pass().then(|| id.clone()));
            for (_, reference) in policy.content.get_references().iter() {
                indexes.referrers.entry(reference.clone()).or_default().insert(id.clone());
            }
        }
        for (&revision, change) in &tables.unacknowledged {
            indexes.add_detachments(revision, &change.detachments);
        }
        indexes.add_zones(tables);
        indexes
    }

    fn add_usage<C: Collection>(&mut self, table: &super::Table<C>) {
        for (id, record) in table {
            self.replace_usage(&C::qualify_id(id.clone()), Usage::default(), record.get_usage());
        }
    }

    fn build_vm_lists(tables: &Tables) -> Self {
        let mut indexes = Self { tenant_hosts: build_tenant_hosts(tables), ..Self::default() };
        tables.vms.iter().for_each(|(id, vm)| indexes.update_vm_lists(id, None, vm));
        indexes
    }

    fn build_host_indexes(tables: &Tables) -> Self {
        let mut indexes = Self::default();
        for host in &tables.hosts {
            indexes.add_host(host.id.clone(), host.session.as_ref().map(|session| session.id));
            if host.is_removed {
                indexes.remove_host(&host.id);
            }
        }
        for (id, vm) in &tables.vms {
            indexes.add_grants(id, vm);
            indexes.update_observed_counts(None, vm);
        }
        indexes
    }

    /// A removed host gets its old index.
    pub fn add_host(&mut self, id: Id, session: Option<SessionId>) -> HostIndex {
        let host = self.removed_hosts.remove(&id).unwrap_or_else(|| {
            self.sessions.push(None);
            self.host_vms.push(BTreeSet::new());
            self.host_vm_bytes.push(0);
            self.placed_vm_counts.push(0);
            self.epoch_bounds.push(Epoch::ZERO);
            self.sessions.len().az::<HostIndex>() - 1
        });
        self.host_by_id.insert(id.clone(), host);
        self.host_by_id_hash.insert(id, host);
        self.set_session(host, session);
        host
    }

    pub fn remove_host(&mut self, id: &Id) {
        self.host_by_id_hash.remove(id);
        self.removed_hosts.extend(self.host_by_id.remove_entry(id));
    }

    pub fn set_session(&mut self, host: HostIndex, session: Option<SessionId>) {
        self.sessions[host as usize] = session;
        self.live_hosts.set_membership(host, session.is_some());
    }

    /// `old` and `new` are the usage of `id` alone, which is zero while it does not exist.
    pub fn replace_usage(&mut self, id: &DependencyId, old: Usage, new: Usage) {
        let Some(tenant) = id.get_owner() else { return };
        if old.older_history_bytes != new.older_history_bytes {
            let sizes = self.history_sizes.entry(tenant.to_owned()).or_default();
            sizes.remove(&(old.older_history_bytes, id.clone()));
            if new.older_history_bytes > 0 {
                sizes.insert((new.older_history_bytes, id.clone()));
            }
        }
        let Some(usage) = self.usage.get_mut(tenant) else {
            self.usage.insert(tenant.to_owned(), new);
            return;
        };
        usage.policy_count = usage.policy_count + new.policy_count - old.policy_count;
        usage.rule_count = usage.rule_count + new.rule_count - old.rule_count;
        usage.dropped_rule_count = usage.dropped_rule_count + new.dropped_rule_count - old.dropped_rule_count;
        usage.rule_bytes = usage.rule_bytes + new.rule_bytes - old.rule_bytes;
        usage.older_history_bytes = usage.older_history_bytes + new.older_history_bytes - old.older_history_bytes;
        if usage.policy_count == 0 {
            self.history_sizes.remove(tenant);
            self.usage.remove(tenant);
        }
    }

    pub fn add_grants(&mut self, id: &Id, vm: &Vm) {
        vm.get_placement().inspect(|grant| self.placed_vm_counts[grant.host as usize] += 1);
        list_distinct_hosts(vm).for_each(|host| self.host_vm_bytes[host as usize] += compute_vm_bytes(&vm.spec));
        if is_unplaced_member(vm) {
            self.unplaced_vms.entry(vm.spec.tenant.clone()).or_default().insert(id.clone());
        }
        for grant in &vm.grants {
            self.host_vms[grant.host as usize].insert(id.clone());
            self.occupied_hosts.insert(grant.host);
            let epoch_bound = &mut self.epoch_bounds[grant.host as usize];
            *epoch_bound = grant.epoch.max(*epoch_bound);
            if grant.state == GrantState::Revoked {
                self.revoked_grants.entry(grant.host).or_default().insert(id.clone());
            }
        }
    }

    pub fn remove_grants(&mut self, id: &Id, vm: &Vm) {
        vm.get_placement().inspect(|grant| self.placed_vm_counts[grant.host as usize] -= 1);
        list_distinct_hosts(vm).for_each(|host| self.host_vm_bytes[host as usize] -= compute_vm_bytes(&vm.spec));
        if is_unplaced_member(vm) {
            let vms = self.unplaced_vms.get_mut(&vm.spec.tenant).expect("add_grants indexed the VM");
            if vms.remove(id) && vms.is_empty() {
                self.unplaced_vms.remove(&vm.spec.tenant);
            }
        }
        for grant in &vm.grants {
            self.host_vms[grant.host as usize].remove(id);
            self.occupied_hosts.set_membership(grant.host, !self.host_vms[grant.host as usize].is_empty());
            if let Some(vms) = self.revoked_grants.get_mut(&grant.host)
                && vms.remove(id)
                && vms.is_empty()
            {
                self.revoked_grants.remove(&grant.host);
            }
        }
    }

    /// Leaves the tenant's set alone unless the VM is created, deleted or given to another tenant.
    pub fn update_vm_lists(&mut self, id: &Id, old: Option<&Vm>, new: &Vm) {
        let [old_tenant, new_tenant] =
            [old, Some(new)].map(|vm| vm.filter(|vm| !vm.is_deleted).map(|vm| &vm.spec.tenant));
        if old_tenant != new_tenant {
            if let Some(tenant) = old_tenant
                && let Some(vms) = self.tenant_vms.get_mut(tenant)
                && vms.remove(id).is_some()
                && vms.is_empty()
            {
                self.tenant_vms.remove(tenant);
            }
            if let Some(tenant) = new_tenant {
                self.tenant_vms.entry(tenant.clone()).or_default().insert(id.clone());
            }
        }
        for revision in old.into_iter().flat_map(Vm::list_placement_revisions) {
            self.placed_vms_by_revision.remove(&(revision, Some(id.clone())));
        }
        for revision in new.list_placement_revisions() {
            self.placed_vms_by_revision.insert((revision, Some(id.clone())));
        }
        match [old, Some(new)].map(|vm| vm.and_then(Vm::get_undecided_migration).is_some()) {
            [false, true] => drop(self.migrating_vms.insert(id.clone())),
            [true, false] => drop(self.migrating_vms.remove(id)),
            _ => {}
        }
    }
}

impl State {
    pub fn find_host(&self, id: &str) -> Option<HostIndex> {
        self.indexes.host_by_id_hash.get(id).copied()
    }

    /// Returns the hosts in id order, apart from removed ones.
    pub fn get_hosts_by_id(&self) -> &BTreeMap<Id, HostIndex> {
        &self.indexes.host_by_id
    }

    /// Returns the id of the host's live session.
    pub fn get_session_id(&self, host: HostIndex) -> Option<SessionId> {
        *self.indexes.sessions.get(host as usize)?
    }

    pub fn count_sessions(&self) -> usize {
        self.indexes.live_hosts.len()
    }

    /// Returns the hosts that have a session.
    pub fn get_live_hosts(&self) -> &HostSet {
        &self.indexes.live_hosts
    }

    /// Returns the VMs on which the host holds a grant in any state.
    pub fn get_host_vms(&self, host: HostIndex) -> &BTreeSet<Id> {
        &self.indexes.host_vms[host as usize]
    }

    /// Returns an epoch that no grant of the host exceeds. It may differ between replicas.
    pub fn get_epoch_bound(&self, host: HostIndex) -> Epoch {
        self.indexes.epoch_bounds[host as usize]
    }

    pub fn count_placed_vms(&self, host: HostIndex) -> usize {
        self.indexes.placed_vm_counts[host as usize]
    }

    /// Returns the tenant's VMs, apart from deleted ones, in constant time.
    pub fn get_tenant_vms(&self, tenant: &Id) -> OrdSet<Id> {
        self.indexes.tenant_vms.get(tenant).cloned().unwrap_or_default()
    }

    /// Returns the VM whose record shows a placement or migration write at `revision`, unless there are several.
    pub(super) fn find_vm_placed_at(&self, revision: Revision) -> Option<&Id> {
        let entries = self.indexes.placed_vms_by_revision.range((revision, None)..);
        let mut vms = entries.map_while(|(other, vm)| vm.as_ref().filter(|_| *other == revision));
        vms.next().filter(|_| vms.next().is_none())
    }

    /// Returns the VMs with an undecided migration, in constant time.
    pub fn get_migrating_vms(&self) -> OrdSet<Id> {
        self.indexes.migrating_vms.clone()
    }

    /// Returns the VMs on which each host holds a revoked grant.
    pub fn get_revoked_grants(&self) -> &BTreeMap<HostIndex, BTreeSet<Id>> {
        &self.indexes.revoked_grants
    }

    pub fn get_usage(&self, tenant: &str) -> Usage {
        self.indexes.usage.get(tenant).copied().unwrap_or_default()
    }
}
