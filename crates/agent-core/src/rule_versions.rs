//! The versions of one VM's rule set that its gate may still use, from the one in force to the one in the view.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use epochwall_policy::{ChangeSummary, PortBlocks, RevocationRecord, VmIdentity};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::{Epoch, Revision};

use super::cache::{DependencyCache, Index, RecordedIndex};
use super::change_tracker::{ChangeTracker, RuleChange, TrackingStart};
use super::dependency_graph::{Dependencies, find_positions};
use super::{Gate, RuleIndex, Tiers};

/// Bounds the memory of a VM's superseded versions. The oldest are dropped.
const MAX_HISTORY_LENGTH: usize = 32;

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

impl<I: RuleIndex> RuleVersion<I> {
    /// The version must be complete.
    fn get_allowed_ports(&self) -> PortBlocks {
        let policy_ports = self.dependencies.iter().map_while(|(_, _, index)| match index {
            Some((Index::Rules(index), _)) => Some(index.get_allowed_ports()),
            _ => None,
        });
        policy_ports.fold(PortBlocks::default(), PortBlocks::merge_ports)
    }
}

#[derive(Clone, Debug)]
pub(super) struct RuleVersions<I> {
    /// Oldest first. The gate uses the first.
    versions: VecDeque<RuleVersion<I>>,
    /// The first version or one of its indexes has changed since the gate was built.
    has_changed: bool,
    /// The superseded versions that the datapath has not got, oldest first. Kept while another host may forward under
    /// them, or has not delivered its table.
    history: Option<VecDeque<RuleVersion<I>>>,
    /// No later version is added to `history`.
    history_limit: Revision,
    /// The last version that [`Self::take_unsaved_gate`] has returned.
    saved_version: Option<Revision>,
    /// Exists with `history`, from the first [`Self::set_history_kept`] on.
    tracker: Option<Box<ChangeTracker>>,
}

impl<I> Default for RuleVersions<I> {
    fn default() -> Self {
        Self {
            versions: VecDeque::with_capacity(2),
            has_changed: false,
            history: Some(VecDeque::new()),
            history_limit: Revision::MAX,
            saved_version: None,
            tracker: None,
        }
    }
}

impl<I> RuleVersions<I> {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    pub fn is_tracking_changes(&self) -> bool {
        self.tracker.is_some()
    }

    /// `previous_revision` is that of the view before the effect with `change`.
    pub fn record_change(&mut self, change: RuleChange, previous_revision: Revision) {
        if let Some(tracker) = &mut self.tracker {
            tracker.record_change(change, previous_revision.saturating_add(1), self.history_limit);
        }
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
        self.tracker.iter_mut().for_each(|tracker| tracker.clear_pending_change());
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
        self.tracker.iter_mut().for_each(|tracker| tracker.clear_pending_change());
        if let Some(history) = self.history.as_mut().filter(|_| self.versions[0].version <= self.history_limit) {
            history.push_back(self.versions[0].clone());
        }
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

    /// Gives up every version, and keeps the history.
    pub fn discard_versions(&mut self) {
        self.skip_versions(self.versions.len());
    }

    fn skip_versions(&mut self, count: usize) {
        for version in self.versions.drain(..count) {
            if !version.is_complete() {
                let limit = self.history_limit;
                self.tracker.iter_mut().for_each(|tracker| tracker.record_skipped_version(version.version, limit));
            } else if let Some(history) = self.history.as_mut().filter(|_| version.version <= self.history_limit) {
                if let Some(tracker) = &mut self.tracker {
                    let is_saved = self.saved_version == Some(version.version);
                    tracker.record_indexed_version(version.version, version.get_allowed_ports(), is_saved);
                }
                history.push_back(version);
                history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH));
            }
        }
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
        self.versions.back().map_or(0, |last| last.version)
    }

    /// Returns the first version if all of its dependencies are indexed.
    pub fn get_ready_version(&self) -> Option<Revision> {
        self.versions.front().filter(|first| first.is_complete()).map(|first| first.version)
    }

    pub fn take_has_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns `None` unless the first version is complete and at least `minimum_version`.
    pub fn build_gate(&self, epoch: Epoch, minimum_version: Revision) -> Option<Gate<I>> {
        self.versions.front().filter(|first| first.version >= minimum_version)?.build_gate(epoch)
    }

    /// Keeps no superseded version after `limit`.
    pub fn set_history_limit(&mut self, limit: Revision) {
        self.history_limit = limit;
    }

    /// Starts or continues to keep the superseded versions, or forgets them.
    pub fn set_history_kept(&mut self, is_kept: bool) {
        // Only a new VM has a history without a tracker.
        let first_version = self.history.as_ref().map(|_| self.get_current_version());
        let is_lagging = self.versions.len() > 1;
        let create_tracker = || Box::new(ChangeTracker::new(first_version, is_lagging));
        self.tracker = is_kept.then(|| self.tracker.take().unwrap_or_else(create_tracker));
        self.history = is_kept.then(|| self.history.take().unwrap_or_default());
        // A complete table has discarded its saved versions.
        self.saved_version = self.saved_version.filter(|_| is_kept);
    }

    /// Returns the first version once, if it is complete and within the limit of the history.
    pub fn take_unsaved_gate(&mut self) -> Option<Gate<I>> {
        let first = self.versions.front().filter(|first| first.version <= self.history_limit)?;
        let gate = (self.saved_version != Some(first.version)).then(|| first.build_gate(0))??;
        self.saved_version = Some(gate.version);
        Some(gate)
    }

    /// Returns what the table has yet to record. Call this after [`Self::take_unsaved_gate`], and before the gate changes.
    /// `staged_epoch` is `None` unless the table is late.
    pub fn take_changes(&mut self, staged_epoch: Option<Epoch>) -> Option<(Option<TrackingStart>, ChangeSummary)> {
        let (tracker, limit) = (self.tracker.as_mut()?, self.history_limit);
        let Some(staged_epoch) = staged_epoch else {
            tracker.forget_recorded_summary();
            return None;
        };
        if let Some(first) = self.versions.front().filter(|first| first.is_complete()) {
            let (version, ports) = (first.version, first.get_allowed_ports());
            if version <= limit {
                tracker.record_indexed_version(version, ports, self.saved_version == Some(version));
            }
            let covers_fence = first.superseded.is_none() && limit != Revision::MAX;
            tracker.cover_version(version, ports, if covers_fence { version.max(limit) } else { version });
        }
        let summary = tracker.take_summary()?;
        let first_version = tracker.first_version.take().filter(|&version| version > staged_epoch);
        Some((first_version.map(|version| TrackingStart { version, fence_revision: limit }), summary))
    }

    /// Returns the versions that were superseded since the last call.
    pub fn take_earlier_gates(&mut self) -> impl Iterator<Item = Gate<I>> {
        self.history.iter_mut().flat_map(std::mem::take).filter_map(|version| version.build_gate(0))
    }
}
