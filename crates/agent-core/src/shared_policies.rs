//! One object for each policy on the host, with the sets that it names. All VMs that have the policy share it, so an edit
//! or an arriving body changes that object and no VM.
//!
//! A *current* object has the announced versions, and follows their edits in place. A *retired* one keeps its versions for
//! the gates that lag, and is freed with its last user.
//!
//! A current object that only old versions have can miss edits. Its policy is announced before any view has it again, which retires it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops;
use std::sync::Arc;

use epochwall_classifier::SetBindings;
use epochwall_policy::{Id, RevocationRecord};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;

use super::RuleIndex;
use super::cache::{DependencyCache, Index, RecordedIndex};
use super::dependency_graph::{DependencyGraph, PolicyKey};
use super::lookup_map::LookupMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PolicyHandle(usize);

/// The sets of a gate, and the record of each.
pub(super) type GateSets = (SetBindings, Arc<[RevocationRecord]>);

#[derive(Clone, Debug)]
struct Dependency<I> {
    id: DependencyId,
    version: Revision,
    /// `None` until that version is fetched and indexed.
    index: Option<RecordedIndex<I>>,
}

#[derive(Clone, Debug)]
pub(super) struct SharedPolicy<I> {
    key: PolicyKey,
    /// The policy itself, and then its sets and groups. That is sorted by id.
    dependencies: Vec<Dependency<I>>,
    /// The highest version of `dependencies`.
    pub version: Revision,
    /// The number of `dependencies` without an index.
    missing_count: usize,
    /// The VMs that have this in a rule version. Sorted, and not empty.
    pub users: Arc<Vec<Id>>,
    /// For each of `users`, how often its versions have this.
    use_counts: Vec<usize>,
}

impl<I: Clone> SharedPolicy<I> {
    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub fn has_sets(&self) -> bool {
        self.dependencies.len() > 1
    }

    /// Returns `None` if the rules have no index, or their body was of another kind.
    pub fn get_rules(&self) -> Option<((Id, I), RevocationRecord)> {
        let (Index::Rules(index), record) = self.dependencies[0].index.clone()? else { return None };
        Some(((self.key.policy.clone(), index), record))
    }

    pub fn has_index(&self, id: &DependencyId) -> bool {
        self.find_position(id).is_some_and(|position| self.dependencies[position].index.is_some())
    }

    pub fn list_dependencies(&self) -> impl Iterator<Item = &DependencyId> {
        self.dependencies.iter().map(|dependency| &dependency.id)
    }

    fn find_position(&self, id: &DependencyId) -> Option<usize> {
        self.dependencies.binary_search_by(|dependency| dependency.id.cmp(id)).ok()
    }

    fn add_uses(&mut self, vm: &Id, count: usize) {
        match self.users.binary_search(vm) {
            Ok(index) => self.use_counts[index] += count,
            Err(index) => {
                Arc::make_mut(&mut self.users).insert(index, vm.clone());
                self.use_counts.insert(index, count);
            }
        }
    }

    /// Removes at most `limit` uses, and returns their number.
    fn remove_uses(&mut self, vm: &Id, limit: usize) -> usize {
        let index = self.users.binary_search(vm).expect("every use of a policy is counted");
        let count = self.use_counts[index].min(limit);
        self.use_counts[index] -= count;
        if self.use_counts[index] == 0 {
            Arc::make_mut(&mut self.users).remove(index);
            self.use_counts.remove(index);
        }
        count
    }
}

#[derive(Clone, Debug)]
pub(super) struct SharedPolicies<I> {
    /// By handle. The last is occupied.
    slots: Vec<Option<SharedPolicy<I>>>,
    free_handles: BTreeSet<PolicyHandle>,
    /// For each policy, sorted by [`PolicyKey::tenant`]. No list is empty.
    current_handles: LookupMap<Id, Vec<(Option<Id>, PolicyHandle)>>,
    retired_handles: BTreeSet<PolicyHandle>,
    /// Sets and groups that no current object has, so that a further edit of one visits none of the policies that name it.
    retired_dependencies: BTreeSet<DependencyId>,
    /// The union of the sets of each list of complete policies that a gate was built from since any of those changed.
    gate_sets: BTreeMap<Vec<PolicyHandle>, GateSets>,
}

impl<I> Default for SharedPolicies<I> {
    fn default() -> Self {
        let (slots, free_handles, current_handles, retired_handles, gate_sets) = Default::default();
        Self { slots, free_handles, current_handles, retired_handles, retired_dependencies: BTreeSet::new(), gate_sets }
    }
}

impl<I> ops::Index<PolicyHandle> for SharedPolicies<I> {
    type Output = SharedPolicy<I>;

    fn index(&self, handle: PolicyHandle) -> &SharedPolicy<I> {
        self.slots[handle.0].as_ref().expect("a policy outlives its handles")
    }
}

impl<I: RuleIndex> SharedPolicies<I> {
    fn get_mut(&mut self, handle: PolicyHandle) -> &mut SharedPolicy<I> {
        self.slots[handle.0].as_mut().expect("a policy outlives its handles")
    }

    fn insert_policy(&mut self, policy: SharedPolicy<I>) -> PolicyHandle {
        let handle = self.free_handles.pop_first().unwrap_or(PolicyHandle(self.slots.len()));
        self.slots.resize_with(self.slots.len().max(handle.0 + 1), || None);
        self.slots[handle.0] = Some(policy);
        handle
    }

    pub fn is_current(&self, key: &PolicyKey) -> bool {
        self.find_current(key).is_some()
    }

    fn find_current(&self, key: &PolicyKey) -> Option<PolicyHandle> {
        let handles = self.current_handles.get(&key.policy)?;
        Some(handles[handles.binary_search_by_key(&&key.tenant, |(tenant, _)| tenant).ok()?].1)
    }

    fn remove_current(&mut self, key: &PolicyKey) {
        let handles = self.current_handles.get_mut(&key.policy).expect("a current policy is listed");
        handles.retain(|(tenant, _)| *tenant != key.tenant);
        if handles.is_empty() {
            self.current_handles.remove(&key.policy);
        }
    }

    /// Returns the current object of `key`. If that is new, the caller must give it a user.
    pub fn find_or_create(
        &mut self,
        key: PolicyKey,
        graph: &DependencyGraph,
        cache: &DependencyCache<I>,
    ) -> PolicyHandle {
        if let Some(handle) = self.find_current(&key) {
            return handle;
        }
        self.retired_dependencies.clear();
        let describe_dependency = |id| {
            let (version, index) = cache.get_recorded_index(&id);
            Dependency { id, version, index }
        };
        let dependencies = Vec::from_iter(graph.list_dependencies(&key).map(describe_dependency));
        let handle = self.insert_policy(SharedPolicy {
            key: key.clone(),
            version: dependencies.iter().map(|dependency| dependency.version).fold(Revision::ZERO, Revision::max),
            missing_count: dependencies.iter().filter(|dependency| dependency.index.is_none()).count(),
            dependencies,
            users: Arc::default(),
            use_counts: Vec::new(),
        });
        let handles = self.current_handles.entry(key.policy).or_insert_with(|| Vec::with_capacity(1));
        handles.insert(handles.partition_point(|(tenant, _)| *tenant < key.tenant), (key.tenant, handle));
        handle
    }

    pub fn add_user(&mut self, handle: PolicyHandle, vm: &Id) {
        self.get_mut(handle).add_uses(vm, 1);
    }

    pub fn remove_user(&mut self, handle: PolicyHandle, vm: &Id) {
        self.get_mut(handle).remove_uses(vm, 1);
        let Some(policy) = self.slots[handle.0].take_if(|policy| policy.users.is_empty()) else { return };
        if !self.retired_handles.remove(&handle) {
            self.remove_current(&policy.key);
        }
        if policy.has_sets() {
            self.forget_gate_sets(handle);
        }
        self.free_handles.insert(handle);
        while self.slots.pop_if(|slot| slot.is_none()).is_some() {
            self.free_handles.pop_last();
        }
    }

    /// Returns the current objects that have `dependency`.
    pub fn list_current(&self, dependency: &DependencyId, graph: &DependencyGraph) -> Vec<PolicyHandle> {
        if self.retired_dependencies.contains(dependency) {
            return Vec::new();
        }
        let policies = graph.list_using_policies(dependency);
        if let DependencyId::Group { tenant, .. } = dependency {
            let create_key = |policy: &Id| PolicyKey { policy: policy.clone(), tenant: Some(tenant.clone()) };
            return policies.filter_map(|policy| self.find_current(&create_key(policy))).collect();
        }
        policies.filter_map(|policy| self.current_handles.get(policy)).flatten().map(|&(_, handle)| handle).collect()
    }

    pub fn list_retired(&self) -> impl Iterator<Item = PolicyHandle> {
        self.retired_handles.iter().copied()
    }

    /// The users of the current object `handle` need new rule versions afterwards.
    pub fn retire_policy(&mut self, handle: PolicyHandle) {
        self.remove_current(&self[handle].key.clone());
        self.retired_handles.insert(handle);
    }

    /// Call this once each current object that has `dependency` is retired.
    pub fn record_retired_dependency(&mut self, dependency: &DependencyId) {
        if !matches!(dependency, DependencyId::Policy(_)) {
            self.retired_dependencies.insert(dependency.clone());
        }
    }

    /// Moves some, and not all, users of `handle` to a retired copy of it.
    pub fn split_policy(&mut self, handle: PolicyHandle, vms: &[Id]) -> PolicyHandle {
        let policy = self.get_mut(handle);
        let (key, dependencies) = (policy.key.clone(), policy.dependencies.clone());
        let mut copy = SharedPolicy { key, dependencies, users: Arc::default(), use_counts: Vec::new(), ..*policy };
        vms.iter().for_each(|vm| copy.add_uses(vm, policy.remove_uses(vm, usize::MAX)));
        let copy_handle = self.insert_policy(copy);
        self.retired_handles.insert(copy_handle);
        copy_handle
    }

    /// Gives a dependency of `handle` a newer version.
    pub fn replace_index(
        &mut self,
        handle: PolicyHandle,
        id: &DependencyId,
        version: Revision,
        index: &RecordedIndex<I>,
    ) {
        let policy = self.get_mut(handle);
        let position = policy.find_position(id).expect("a current policy has the dependencies that the graph lists");
        policy.dependencies[position].version = version;
        policy.version = policy.version.max(version);
        self.set_index(handle, position, index);
    }

    /// Returns whether `handle` has that version of `id`, and is now complete.
    pub fn supply_index(
        &mut self,
        handle: PolicyHandle,
        id: &DependencyId,
        version: Revision,
        index: &RecordedIndex<I>,
    ) -> bool {
        let position = self[handle].find_position(id);
        let Some(position) = position.filter(|&position| self[handle].dependencies[position].version == version) else {
            return false;
        };
        self.set_index(handle, position, index);
        self[handle].is_complete()
    }

    fn set_index(&mut self, handle: PolicyHandle, position: usize, index: &RecordedIndex<I>) {
        let policy = self.get_mut(handle);
        let is_new = policy.dependencies[position].index.replace(index.clone()).is_none();
        policy.missing_count -= usize::from(is_new);
        if position > 0 && !is_new {
            self.forget_gate_sets(handle);
        }
    }

    fn forget_gate_sets(&mut self, handle: PolicyHandle) {
        self.gate_sets.retain(|handles, _| !handles.contains(&handle));
    }

    /// Returns the sets that the policies name, or `None` if one has no members yet, or its body was of another kind. Gates
    /// with the same policies get clones of one result.
    pub fn bind_sets(&mut self, handles: &[PolicyHandle]) -> Option<GateSets> {
        let handles = Vec::from_iter(handles.iter().copied().filter(|&handle| self[handle].has_sets()));
        if handles.is_empty() {
            return Some(GateSets::default());
        }
        if let Some(sets) = self.gate_sets.get(&handles) {
            return Some(sets.clone());
        }
        let mut dependencies = Vec::from_iter(handles.iter().flat_map(|&handle| &self[handle].dependencies[1..]));
        // The stable sort merges the sorted lists.
        dependencies.sort_by_key(|dependency| &dependency.id);
        dependencies.dedup_by_key(|dependency| &dependency.id);
        let (mut sets, mut records) = (Vec::with_capacity(dependencies.len()), Vec::with_capacity(dependencies.len()));
        for Dependency { id, index, .. } in dependencies {
            let (Index::Addresses(addresses), record) = index.clone()? else { return None };
            sets.push((id.to_reference()?, addresses));
            records.push(record);
        }
        let sets = (SetBindings::from_iter(sets), records.into());
        Some(self.gate_sets.entry(handles).or_insert(sets).clone())
    }
}
