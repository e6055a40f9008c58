//! The versions of one VM's rule set that its gate may still use, from the one in force to the one in the view.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use epochwall_policy::{Id, RevocationRecord, VmIdentity};
use epochwall_protocol::messages::VmView;
use epochwall_protocol::{Epoch, Revision};

use super::cache::DependencyCache;
use super::dependency_graph::{DependencyGraph, PolicyLists};
use super::shared_policies::{PolicyHandle, SharedPolicies};
use super::{Gate, RuleIndex, Tiers};

/// What the rule versions of all VMs share.
#[derive(Clone, Debug)]
pub(super) struct SharedRules<I> {
    pub policies: SharedPolicies<I>,
    /// Every [`RuleVersion::lag`], with the number of versions that have it.
    lag_counts: BTreeMap<(Revision, Revision), usize>,
}

impl<I> Default for SharedRules<I> {
    fn default() -> Self {
        Self { policies: SharedPolicies::default(), lag_counts: BTreeMap::new() }
    }
}

impl<I> SharedRules<I> {
    /// Whether any VM has several versions.
    pub fn has_lag(&self) -> bool {
        !self.lag_counts.is_empty()
    }

    /// Returns ranges that hold every change to a VM that its first version lacks. Where the agent received the changes one
    /// by one, they hold no other change of this host.
    pub fn list_lagging_ranges(&self) -> impl Iterator<Item = RangeInclusive<Revision>> {
        let ranges =
            self.lag_counts.keys().map(|&(superseded, next_version)| superseded.saturating_add(1)..=next_version);
        ranges.filter(|range| !range.is_empty())
    }
}

#[derive(Clone, Debug)]
struct RuleVersion {
    list_version: Revision,
    tenant: Id,
    identity: Arc<VmIdentity>,
    tiers: Tiers,
    list_records: [RevocationRecord; 2],
    /// In evaluation order. Only those of a VM's sole version change in place, and only while it is not outdated.
    policies: Vec<PolicyHandle>,
    /// Once there is a newer version: the last revision at which this one is known to be current, and the newer's number.
    lag: Option<(Revision, Revision)>,
}

impl RuleVersion {
    fn compute_number<I: RuleIndex>(&self, shared: &SharedRules<I>) -> Revision {
        self.policies.iter().map(|&handle| shared.policies[handle].version).fold(self.list_version, Revision::max)
    }

    fn is_complete<I: RuleIndex>(&self, shared: &SharedRules<I>) -> bool {
        self.policies.iter().all(|&handle| shared.policies[handle].is_complete())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct RuleVersions {
    /// Oldest first. The gate uses the first.
    versions: VecDeque<RuleVersion>,
    /// The first version or one of its indexes has changed since the gate was built.
    has_changed: bool,
}

impl RuleVersions {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Adds the version of `view` for the VM `id`. `previous_revision` is that of the agent's view before this one.
    pub fn add_version<I: RuleIndex>(
        &mut self,
        (id, view): (&Id, &VmView),
        (graph, cache): (&DependencyGraph, &DependencyCache<I>),
        shared: &mut SharedRules<I>,
        previous_revision: Revision,
    ) {
        let PolicyLists { keys, tiers, list_version, list_records } = graph.resolve_lists(id, view);
        let policies = Vec::from_iter(keys.into_iter().map(|key| shared.policies.find_or_create(key, graph, cache)));
        let last = self.versions.back_mut();
        if last
            .as_ref()
            .is_some_and(|last| (last.list_version, last.tiers, &last.policies) == (list_version, tiers, &policies))
        {
            return;
        }
        policies.iter().for_each(|&handle| shared.policies.add_user(handle, id));
        let identity = last.as_ref().map(|last| last.identity.clone()).filter(|other| **other == view.identity);
        let identity = identity.unwrap_or_else(|| Arc::new(view.identity.clone()));
        let version = RuleVersion {
            list_version,
            tenant: view.tenant.clone(),
            identity,
            tiers,
            list_records,
            policies,
            lag: None,
        };
        if let Some(last) = last {
            let lag = *last.lag.insert((previous_revision, version.compute_number(shared)));
            *shared.lag_counts.entry(lag).or_default() += 1;
        }
        // Most VMs never have more than two.
        self.versions.reserve_exact(2_usize.saturating_sub(self.versions.len()));
        self.versions.push_back(version);
    }

    pub fn replace_policy(&mut self, old: PolicyHandle, new: PolicyHandle) {
        let handles = self.versions.iter_mut().flat_map(|version| &mut version.policies);
        handles.filter(|handle| **handle == old).for_each(|handle| *handle = new);
    }

    /// Call this when the complete policy `handle` has got an index. Returns whether a version that has it is complete.
    pub fn record_index<I: RuleIndex>(&mut self, handle: PolicyHandle, shared: &SharedRules<I>) -> bool {
        let is_affected = |version: &RuleVersion| version.policies.contains(&handle) && version.is_complete(shared);
        let position = self.versions.iter().position(is_affected);
        self.has_changed |= position == Some(0);
        position.is_some()
    }

    pub fn skip_to_newest_complete<I: RuleIndex>(&mut self, id: &Id, shared: &mut SharedRules<I>) {
        let count = self.versions.iter().rposition(|version| version.is_complete(shared)).unwrap_or(0);
        self.skip_versions(count, id, shared);
    }

    /// Gives up every version but the one in the view, even if that is incomplete.
    pub fn skip_to_current<I: RuleIndex>(&mut self, id: &Id, shared: &mut SharedRules<I>) {
        self.skip_versions(self.versions.len().saturating_sub(1), id, shared);
    }

    pub fn discard_versions<I: RuleIndex>(&mut self, id: &Id, shared: &mut SharedRules<I>) {
        self.skip_versions(self.versions.len(), id, shared);
    }

    fn skip_versions<I: RuleIndex>(&mut self, count: usize, id: &Id, shared: &mut SharedRules<I>) {
        for RuleVersion { policies, lag, .. } in self.versions.drain(..count) {
            policies.into_iter().for_each(|handle| shared.policies.remove_user(handle, id));
            let Some(lag) = lag else { continue };
            let lag_count = shared.lag_counts.get_mut(&lag).expect("every lag is counted");
            *lag_count -= 1;
            if *lag_count == 0 {
                shared.lag_counts.remove(&lag);
            }
        }
        self.has_changed |= count > 0;
    }

    /// Returns, if the first version is not the current one, the last revision that it covers.
    pub fn get_lag(&self) -> Option<Revision> {
        self.versions.front()?.lag.map(|(superseded, _)| superseded)
    }

    pub fn get_current_policies(&self) -> &[PolicyHandle] {
        self.versions.back().map_or(&[], |last| &last.policies)
    }

    pub fn get_current_version<I: RuleIndex>(&self, shared: &SharedRules<I>) -> Revision {
        self.versions.back().map_or(Revision::ZERO, |last| last.compute_number(shared))
    }

    /// Returns the first version if all of its dependencies are indexed.
    pub fn get_ready_version<I: RuleIndex>(&self, shared: &SharedRules<I>) -> Option<Revision> {
        self.versions.front().filter(|first| first.is_complete(shared)).map(|first| first.compute_number(shared))
    }

    pub fn take_has_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns `None` unless the first version is complete and at least `minimum_version`.
    pub fn build_gate<I: RuleIndex>(
        &self,
        epoch: Epoch,
        minimum_version: Revision,
        shared: &mut SharedRules<I>,
    ) -> Option<Gate<I>> {
        let version = self.get_ready_version(shared).filter(|&version| version >= minimum_version)?;
        let RuleVersion { tenant, identity, tiers, list_records, policies: handles, .. } = self.versions.front()?;
        let (policies, policy_records) =
            handles.iter().map(|&handle| shared.policies[handle].get_rules()).collect::<Option<_>>()?;
        let (sets, set_records) = shared.policies.bind_sets(handles)?;
        let (identity, tiers, list_records) = (identity.clone(), *tiers, list_records.clone());
        Some(Gate {
            epoch,
            version,
            tenant: tenant.clone(),
            identity,
            policies,
            tiers,
            sets,
            list_records,
            policy_records,
            set_records,
        })
    }
}
