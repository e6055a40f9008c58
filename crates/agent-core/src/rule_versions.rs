//! The versions of one VM's rule set that its gate may still use, from the one in force to the one in the view.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use epochwall_policy::{RevocationRecord, VmIdentity};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::{Epoch, Revision};

use super::cache::{DependencyCache, Index, RecordedIndex};
use super::dependency_graph::{Dependencies, find_positions};
use super::{Gate, RuleIndex, Tiers};

#[derive(Clone, Debug)]
struct RuleVersion<I> {
    version: Revision,
    identity: Arc<VmIdentity>,
    tiers: Tiers,
    list_records: [RevocationRecord; 2],
    /// As in [`Dependencies::ids`], each with its version and, once it exists, that version's index.
    dependencies: Vec<(DependencyId, Revision, Option<RecordedIndex<I>>)>,
    /// The number of `dependencies` without an index.
    missing_count: usize,
    /// The last revision at which this version is known to be current, once there is a newer one.
    superseded: Option<Revision>,
}

impl<I: Clone> RuleVersion<I> {
    fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    fn build_gate(&self, epoch: Epoch) -> Option<Gate<I>> {
        // While a host loads, most calls end here, before any allocation.
        self.is_complete().then_some(())?;
        let (mut policies, mut sets) = (Vec::with_capacity(self.dependencies.len()), Vec::new());
        let mut records = Vec::with_capacity(self.dependencies.len());
        for (id, _, recorded) in &self.dependencies {
            let (index, record) = recorded.clone()?;
            records.push(record);
            match (id, index) {
                (DependencyId::Policy(id), Index::Rules(index)) => policies.push((id.clone(), index)),
                (_, Index::Addresses(addresses)) => sets.push((id.to_reference()?, addresses)),
                _ => return None,
            }
        }
        Some(Gate {
            epoch,
            version: self.version,
            identity: self.identity.clone(),
            policies,
            tiers: self.tiers,
            sets,
            list_records: self.list_records.clone(),
            records,
        })
    }
}

#[derive(Clone, Debug)]
pub(super) struct RuleVersions<I> {
    /// Oldest first. The gate uses the first.
    versions: VecDeque<RuleVersion<I>>,
    /// The first version or one of its indexes has changed since the gate was built.
    has_changed: bool,
}

impl<I> Default for RuleVersions<I> {
    fn default() -> Self {
        Self { versions: VecDeque::with_capacity(2), has_changed: false }
    }
}

impl<I> RuleVersions<I> {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }
}

impl<I: RuleIndex> RuleVersions<I> {
    /// `previous_revision` is that of the view before this one.
    pub fn add_version(
        &mut self,
        identity: &VmIdentity,
        Dependencies { ids, tiers, list_version, list_records }: &Dependencies,
        cache: &DependencyCache<I>,
        previous_revision: Revision,
    ) {
        let describe_dependency = |id: &DependencyId| {
            let (version, index) = cache.get_recorded_index(id);
            (id.clone(), version, index)
        };
        let dependencies: Vec<_> = ids.iter().map(describe_dependency).collect();
        let version = dependencies.iter().map(|(_, version, _)| *version).fold(*list_version, Revision::max);
        let has_same_lists =
            |last: &RuleVersion<I>| last.tiers == *tiers && last.dependencies.iter().map(|(id, ..)| id).eq(ids);
        let shared_identity = match self.versions.back_mut() {
            Some(last) if last.version == version && has_same_lists(last) => return,
            Some(last) => {
                last.superseded = Some(previous_revision);
                Some(last.identity.clone()).filter(|other| **other == *identity)
            }
            None => None,
        };
        let identity = shared_identity.unwrap_or_else(|| Arc::new(identity.clone()));
        let missing_count = dependencies.iter().filter(|(_, _, index)| index.is_none()).count();
        let tiers = *tiers;
        self.versions.push_back(RuleVersion {
            version,
            identity,
            tiers,
            list_records: list_records.clone(),
            dependencies,
            missing_count,
            superseded: None,
        });
    }

    /// Changes the only version in place, and returns its new number. `position` is an index of [`Dependencies::ids`].
    pub fn replace_index(&mut self, position: usize, index_version: Revision, index: RecordedIndex<I>) -> Revision {
        assert_eq!(self.versions.len(), 1, "a settled VM has one rule version");
        let RuleVersion { version, dependencies, .. } = &mut self.versions[0];
        (dependencies[position].1, dependencies[position].2) = (index_version, Some(index));
        *version = index_version.max(*version);
        *version
    }

    /// Returns whether a version that got `index` is complete.
    pub fn supply_index(
        &mut self,
        dependency: &DependencyId,
        index_version: Revision,
        index: &RecordedIndex<I>,
    ) -> bool {
        let mut is_complete = false;
        for (position, version) in self.versions.iter_mut().enumerate() {
            for index_position in find_positions(&version.dependencies, |(id, ..)| id, dependency) {
                let (_, expected_version, slot) = &mut version.dependencies[index_position];
                if *expected_version == index_version {
                    version.missing_count -= usize::from(slot.replace(index.clone()).is_none());
                    self.has_changed |= position == 0;
                    is_complete |= version.missing_count == 0;
                }
            }
        }
        is_complete
    }

    pub fn skip_to_newest_complete(&mut self) {
        self.skip_versions(self.versions.iter().rposition(RuleVersion::is_complete).unwrap_or(0));
    }

    /// Gives up every version but the one in the view, even if that is incomplete.
    pub fn skip_to_current(&mut self) {
        self.skip_versions(self.versions.len().saturating_sub(1));
    }

    pub fn discard_versions(&mut self) {
        self.skip_versions(self.versions.len());
    }

    fn skip_versions(&mut self, count: usize) {
        self.versions.drain(..count);
        self.has_changed |= count > 0;
    }

    /// Returns, if the first version is not the current one, the last revision that it covers.
    pub fn get_lag(&self) -> Option<Revision> {
        self.versions.front()?.superseded
    }

    /// Returns ranges that hold every change to this VM that the first version lacks. Where the agent received the changes
    /// one by one, they hold no other change of this host.
    pub fn list_lagging_ranges(&self) -> impl Iterator<Item = RangeInclusive<Revision>> {
        let pairs = self.versions.iter().zip(self.versions.iter().skip(1));
        pairs.filter_map(|(older, newer)| Some(older.superseded?.saturating_add(1)..=newer.version))
    }

    pub fn get_current_version(&self) -> Revision {
        self.versions.back().map_or(Revision::ZERO, |last| last.version)
    }

    /// Returns the first version if all of its dependencies are indexed.
    pub fn get_ready_version(&self) -> Option<Revision> {
        self.versions.front().filter(|first| first.is_complete()).map(|first| first.version)
    }

    /// Whether there is only one version, which is complete, and which an open gate has got.
    pub fn is_settled(&self) -> bool {
        self.versions.len() == 1 && self.versions[0].is_complete() && !self.has_changed
    }

    pub fn take_has_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns `None` unless the first version is complete and at least `minimum_version`.
    pub fn build_gate(&self, epoch: Epoch, minimum_version: Revision) -> Option<Gate<I>> {
        self.versions.front().filter(|first| first.version >= minimum_version)?.build_gate(epoch)
    }
}
