//! Reverse lookups, derived from the tables and kept in step with them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use epochwall_policy::Id;
use imbl::OrdSet;

use super::requests::RequestIndex;
use super::{GrantState, State, Tables, Usage, Vm, get_policy_owner};
use crate::{Epoch, HostIndex, Revision, SessionId};

/// From this many VMs and requests on, the indexes are built on several threads.
const PARALLEL_BUILD_ROW_COUNT: usize = 10_000;

/// Hash maps are only probed, never iterated, so that every replica computes the same results.
#[derive(Clone, Debug, Default)]
pub(super) struct Indexes {
    pub host_by_id: BTreeMap<Id, HostIndex>,
    pub removed_hosts: HashMap<Id, HostIndex>,
    /// The live session of each host.
    sessions: Vec<Option<SessionId>>,
    session_count: usize,
    /// The VMs on which each host holds a grant.
    pub host_vms: Vec<BTreeSet<Id>>,
    /// The number of VMs that are placed on each host.
    pub placed_vm_counts: Vec<usize>,
    /// An upper bound of the epochs of each host's grants.
    pub epoch_bounds: Vec<Epoch>,
    /// This set and the next are persistent, so that a list can copy one in constant time.
    pub tenant_vms: HashMap<Id, OrdSet<Id>>,
    pub migrating_vms: OrdSet<Id>,
    pub attachments: HashMap<Id, Attachments>,
    pub revoked_grants: BTreeMap<HostIndex, BTreeSet<Id>>,
    /// The unacknowledged changes that detached each policy.
    pub detachments: HashMap<Id, Vec<Revision>>,
    pub usage: HashMap<String, Usage>,
    /// Each tenant's policies by their [`Usage::older_history_bytes`], apart from those with 0.
    pub history_sizes: HashMap<String, BTreeSet<(u64, Id)>>,
    pub requests: RequestIndex,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Attachments {
    pub vm_count: usize,
    /// The number of those VMs that have the policy in `operator_policies`.
    pub operator_vm_count: usize,
    /// The number of grants that each host holds on those VMs.
    /// Sorted and contiguous, because every change to the policy reads all of it before any host is told.
    pub grant_counts: Vec<(HostIndex, u32)>,
}

impl Attachments {
    fn add_grant(&mut self, host: HostIndex) {
        match self.grant_counts.binary_search_by_key(&host, |&(other, _)| other) {
            Ok(position) => self.grant_counts[position].1 += 1,
            Err(position) => self.grant_counts.insert(position, (host, 1)),
        }
    }

    fn remove_grant(&mut self, host: HostIndex) {
        let position = self.grant_counts.binary_search_by_key(&host, |&(other, _)| other);
        let position = position.expect("add_attachments indexed every grant");
        self.grant_counts[position].1 -= 1;
        if self.grant_counts[position].1 == 0 {
            self.grant_counts.remove(position);
        }
    }
}

/// Sorts each policy's hosts once, where [`Indexes::add_attachments`] would search them for every VM.
fn build_attachments(tables: &Tables) -> HashMap<Id, Attachments> {
    let mut policies: HashMap<&Id, (Attachments, Vec<HostIndex>)> = HashMap::new();
    for vm in tables.vms.values() {
        for policy in vm.spec.list_policies() {
            let (counts, hosts) = policies.entry(policy).or_default();
            counts.vm_count += 1;
            counts.operator_vm_count += usize::from(vm.spec.operator_policies.contains(policy));
            hosts.extend(vm.grants.iter().map(|grant| grant.host));
        }
    }
    let count_grants = |(policy, (counts, mut hosts)): (&Id, (Attachments, Vec<HostIndex>))| {
        hosts.sort_unstable();
        let grant_counts = hosts.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)).collect();
        (policy.clone(), Attachments { grant_counts, ..counts })
    };
    policies.into_iter().map(count_grants).collect()
}

/// Returns the results of both functions, which run on two threads if `is_parallel`.
fn run_both<A: Send, B>(is_parallel: bool, first: impl FnOnce() -> A + Send, second: impl FnOnce() -> B) -> (A, B) {
    if !is_parallel {
        return (first(), second());
    }
    std::thread::scope(|scope| {
        let (thread, second_result) = (scope.spawn(first), second());
        (thread.join().expect("building an index does not panic"), second_result)
    })
}

impl Indexes {
    pub fn build(tables: &Tables) -> Self {
        let is_parallel = tables.vms.len() + tables.recent_requests.len() >= PARALLEL_BUILD_ROW_COUNT;
        let ((attachments, requests), (lists, rest)) = run_both(
            is_parallel,
            || run_both(is_parallel, || build_attachments(tables), || RequestIndex::build(tables)),
            || run_both(is_parallel, || Self::build_vm_lists(tables), || Self::build_host_indexes(tables)),
        );
        let mut indexes =
            Self { attachments, requests, tenant_vms: lists.tenant_vms, migrating_vms: lists.migrating_vms, ..rest };
        tables.policies.iter().for_each(|(id, policy)| indexes.replace_usage(id, Usage::default(), policy.get_usage()));
        for (&revision, change) in &tables.unacknowledged {
            indexes.add_detachments(revision, &change.detached_policies);
        }
        indexes
    }

    fn build_vm_lists(tables: &Tables) -> Self {
        let mut indexes = Self::default();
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
        tables.vms.iter().for_each(|(id, vm)| indexes.add_grants(id, vm));
        indexes
    }

    /// A removed host gets its old index.
    pub fn add_host(&mut self, id: Id, session: Option<SessionId>) -> HostIndex {
        let host = self.removed_hosts.remove(&id).unwrap_or_else(|| {
            self.sessions.push(None);
            self.host_vms.push(BTreeSet::new());
            self.placed_vm_counts.push(0);
            self.epoch_bounds.push(0);
            self.sessions.len() as HostIndex - 1
        });
        self.host_by_id.insert(id, host);
        self.set_session(host, session);
        host
    }

    pub fn remove_host(&mut self, id: &Id) {
        self.removed_hosts.extend(self.host_by_id.remove_entry(id));
    }

    pub fn set_session(&mut self, host: HostIndex, session: Option<SessionId>) {
        let previous = std::mem::replace(&mut self.sessions[host as usize], session);
        self.session_count = self.session_count + usize::from(session.is_some()) - usize::from(previous.is_some());
    }

    /// `old` and `new` are the usage of `policy` alone, which is zero while it does not exist.
    pub fn replace_usage(&mut self, policy: &Id, old: Usage, new: Usage) {
        let Some(tenant) = get_policy_owner(policy) else { return };
        if old.older_history_bytes != new.older_history_bytes {
            let sizes = self.history_sizes.entry(tenant.to_owned()).or_default();
            sizes.remove(&(old.older_history_bytes, policy.clone()));
            if new.older_history_bytes > 0 {
                sizes.insert((new.older_history_bytes, policy.clone()));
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

    pub fn add_attachments(&mut self, vm: &Vm) {
        for policy in vm.spec.list_policies() {
            let attachments = self.attachments.entry(policy.clone()).or_default();
            attachments.vm_count += 1;
            attachments.operator_vm_count += usize::from(vm.spec.operator_policies.contains(policy));
            vm.grants.iter().for_each(|grant| attachments.add_grant(grant.host));
        }
    }

    pub fn add_grants(&mut self, id: &Id, vm: &Vm) {
        vm.get_placement().inspect(|grant| self.placed_vm_counts[grant.host as usize] += 1);
        for grant in &vm.grants {
            self.host_vms[grant.host as usize].insert(id.clone());
            let epoch_bound = &mut self.epoch_bounds[grant.host as usize];
            *epoch_bound = grant.epoch.max(*epoch_bound);
            if grant.state == GrantState::Revoked {
                self.revoked_grants.entry(grant.host).or_default().insert(id.clone());
            }
        }
    }

    pub fn remove_vm(&mut self, id: &Id, vm: &Vm) {
        vm.get_placement().inspect(|grant| self.placed_vm_counts[grant.host as usize] -= 1);
        for policy in vm.spec.list_policies() {
            let attachments = self.attachments.get_mut(policy).expect("add_attachments indexed every policy");
            attachments.vm_count -= 1;
            attachments.operator_vm_count -= usize::from(vm.spec.operator_policies.contains(policy));
            vm.grants.iter().for_each(|grant| attachments.remove_grant(grant.host));
            if attachments.vm_count == 0 {
                self.attachments.remove(policy);
            }
        }
        for grant in &vm.grants {
            self.host_vms[grant.host as usize].remove(id);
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
        match [old, Some(new)].map(|vm| vm.and_then(Vm::get_open_migration).is_some()) {
            [false, true] => drop(self.migrating_vms.insert(id.clone())),
            [true, false] => drop(self.migrating_vms.remove(id)),
            _ => {}
        }
    }

    pub fn add_detachments(&mut self, revision: Revision, policies: &[Id]) {
        policies.iter().for_each(|policy| self.detachments.entry(policy.clone()).or_default().push(revision));
    }

    pub fn remove_detachments(&mut self, revision: Revision, policies: &[Id]) {
        for policy in policies {
            let revisions = self.detachments.get_mut(policy).expect("add_detachments indexed every detachment");
            revisions.retain(|&other| other != revision);
            if revisions.is_empty() {
                self.detachments.remove(policy);
            }
        }
    }
}

impl State {
    pub fn find_host(&self, id: &str) -> Option<HostIndex> {
        self.indexes.host_by_id.get(id).copied()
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
        self.indexes.session_count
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

    /// Returns the VMs with an open migration, in constant time.
    pub fn get_migrating_vms(&self) -> OrdSet<Id> {
        self.indexes.migrating_vms.clone()
    }

    /// Returns the number of VMs that the policy is attached to.
    pub fn count_policy_vms(&self, policy: &str) -> usize {
        self.indexes.attachments.get(policy).map_or(0, |attachments| attachments.vm_count)
    }

    /// Returns the hosts that hold a grant on a VM that the policy is attached to.
    pub fn list_policy_hosts(&self, policy: &str) -> impl Iterator<Item = HostIndex> + use<'_> {
        let grant_counts = self.indexes.attachments.get(policy).map_or(&[][..], |entry| &entry.grant_counts);
        grant_counts.iter().map(|&(host, _)| host)
    }

    pub fn is_policy_on_host(&self, policy: &Id, host: HostIndex) -> bool {
        let has_host =
            |entry: &Attachments| entry.grant_counts.binary_search_by_key(&host, |&(other, _)| other).is_ok();
        self.indexes.attachments.get(policy).is_some_and(has_host)
    }

    /// Returns whether any VM has the policy in its `operator_policies`.
    pub fn is_operator_policy(&self, policy: &Id) -> bool {
        self.indexes.attachments.get(policy).is_some_and(|attachments| attachments.operator_vm_count > 0)
    }

    /// Returns the changes that detached the policy and that the log does not record as acknowledged, oldest first.
    pub fn get_detachments(&self, policy: &Id) -> &[Revision] {
        self.indexes.detachments.get(policy).map_or(&[], Vec::as_slice)
    }

    /// Returns the VMs on which each host holds a revoked grant.
    pub fn get_revoked_grants(&self) -> &BTreeMap<HostIndex, BTreeSet<Id>> {
        &self.indexes.revoked_grants
    }

    pub fn get_usage(&self, tenant: &str) -> Usage {
        self.indexes.usage.get(tenant).copied().unwrap_or_default()
    }
}
