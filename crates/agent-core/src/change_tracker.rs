//! Summarizes a VM's rule changes while another host may open connections that its table lacks.
//!
//! Each change is read from its announcement, so the summary also covers the versions that are never indexed. If a version
//! allowed a connection that a later one denies, a change in between has removed a matching `allow` or `pass` rule, added
//! a matching rule other than `allow`, done so for a member of a set, or has unknown content.

use epochwall_policy::{Action, ChangeSummary, PortBlocks, RuleDelta};
use epochwall_protocol::Revision;

#[derive(Clone, Copy, Debug)]
pub(super) enum RuleChange {
    /// An edit of a policy or a set. The allowed ports are those of the rules that it removes.
    Edit(ChangeSummary),
    /// One change that may have removed any rule: of a list of policies, or of a policy that is fetched whole.
    Replacement,
    /// Any number of changes, which a whole state has merged.
    Gap,
}

impl RuleChange {
    pub fn from_delta(RuleDelta { removed, added }: &RuleDelta) -> Self {
        let allowed_ports = PortBlocks::default().add_rules(removed);
        let revocable_ports = allowed_ports
            .add_selected_rules(removed, |rule| rule.action == Action::Pass)
            .add_selected_rules(added, |rule| rule.action != Action::Allow);
        Self::Edit(ChangeSummary { allowed_ports, ..ChangeSummary::from_revocation(revocable_ports) })
    }
}

/// The start of a process's record of a VM. Only the table knows up to which revision an earlier process has kept one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrackingStart {
    /// The VM's first version in this process.
    pub version: Revision,
    /// No other host has forwarded under a version after this revision.
    pub fence_revision: Revision,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ChangeTracker {
    summary: ChangeSummary,
    /// The last result of [`Self::take_summary`].
    recorded_summary: Option<ChangeSummary>,
    /// The version at which this tracker has started, until the table has got it.
    pub first_version: Option<Revision>,
    /// The first change that is not in a version yet.
    pending_revision: Option<Revision>,
    /// The first and the last version that was never indexed, until a later one is.
    skipped_versions: Option<[Revision; 2]>,
    /// The revision of the latest [`RuleChange::Replacement`] or [`RuleChange::Gap`].
    replacement_revision: Revision,
}

impl ChangeTracker {
    /// `first_version` is `None` if this process has had the VM before, and so has missed no change. `is_lagging` says that the
    /// VM already has several versions, whose changes were not recorded.
    pub fn new(first_version: Option<Revision>, is_lagging: bool) -> Self {
        let summary = ChangeSummary::from_revocation(if is_lagging { PortBlocks::ALL } else { PortBlocks::default() });
        Self { summary, first_version, ..Self::default() }
    }

    /// `revision` is above every earlier version, and at most the one that `change` creates. No other host has forwarded
    /// under a version after `limit`.
    pub fn record_change(&mut self, change: RuleChange, revision: Revision, limit: Revision) {
        if let Some(skipped) = self.pending_revision.replace(revision).filter(|&pending| pending < revision) {
            self.record_skipped_version(skipped, limit);
        }
        self.add_summary(match change {
            RuleChange::Edit(summary) => summary,
            RuleChange::Gap if revision <= limit => ChangeSummary::GAP,
            RuleChange::Gap | RuleChange::Replacement => ChangeSummary::from_revocation(PortBlocks::ALL),
        });
        if !matches!(change, RuleChange::Edit(_)) {
            self.replacement_revision = revision;
        }
    }

    /// Call this when a version has every recorded change.
    pub fn clear_pending_change(&mut self) {
        self.pending_revision = None;
    }

    pub fn record_skipped_version(&mut self, version: Revision, limit: Revision) {
        if version <= limit {
            let [first, last] = self.skipped_versions.unwrap_or([version; 2]);
            self.skipped_versions = Some([first.min(version), last.max(version)]);
            self.summary.first_missing_version = 0;
        }
    }

    /// Call this for an indexed version that another host may have used. `is_saved` says whether the table gets its rules now.
    pub fn record_indexed_version(&mut self, version: Revision, allowed_ports: PortBlocks, is_saved: bool) {
        let first_missing_version = if is_saved { Revision::MAX } else { version };
        self.add_summary(ChangeSummary { allowed_ports, first_missing_version, ..ChangeSummary::default() });
    }

    /// Call this for the oldest version once it is indexed. Each rule of a skipped version is in this one, or a change
    /// has removed it.
    pub fn cover_version(&mut self, version: Revision, allowed_ports: PortBlocks, covered_revision: Revision) {
        self.summary.covered_revision = covered_revision.max(self.summary.covered_revision);
        let Some([first, last]) = self.skipped_versions else { return };
        self.add_summary(ChangeSummary { allowed_ports, ..ChangeSummary::default() });
        if first < self.replacement_revision {
            self.add_summary(ChangeSummary::GAP);
        }
        if last < version {
            self.skipped_versions = None;
        }
    }

    /// Returns the summary if it has changed since the last call.
    pub fn take_summary(&mut self) -> Option<ChangeSummary> {
        (self.recorded_summary.replace(self.summary) != Some(self.summary)).then_some(self.summary)
    }

    /// Call this when the table is complete, because it then discards its summary.
    pub fn forget_recorded_summary(&mut self) {
        self.recorded_summary = None;
    }

    fn add_summary(&mut self, other: ChangeSummary) {
        self.summary = self.summary.merge_summary(other);
    }
}

#[cfg(test)]
mod tests {
    use epochwall_policy::{Direction, PortRange, Rule, RuleSet, protocol};

    use super::*;

    const PORT: u16 = 51_820;

    fn build_edit(action: Action, is_added: bool) -> RuleChange {
        let rule = Rule::new("rule".parse().unwrap(), 1, Direction::Ingress, action);
        let added = RuleSet::from_rules(vec![Rule { destination_ports: PortRange::single(PORT), ..rule }]).unwrap();
        let delta = RuleDelta { added, removed: RuleSet::default() };
        RuleChange::from_delta(&if is_added { delta } else { delta.invert() })
    }

    /// Merges `changes` into one version without any rule. Returns whether a reply from port 53, and from [`PORT`], is dropped.
    fn list_drops(changes: &[RuleChange], limit: Revision) -> [bool; 2] {
        let mut tracker = ChangeTracker::default();
        changes.iter().zip(1..).for_each(|(change, revision)| tracker.record_change(*change, revision, limit));
        tracker.cover_version(9, PortBlocks::default(), 9);
        let summary = tracker.take_summary().unwrap();
        [53, PORT].map(|port| {
            let has_port = |ports: PortBlocks| ports.has_port(Direction::Ingress, protocol::UDP, port);
            summary.first_missing_version == 0 && has_port(summary.allowed_ports) && has_port(summary.revocable_ports)
        })
    }

    #[test]
    fn only_a_change_that_can_revoke_has_revocable_ports() {
        let cases = [(Action::Allow, [false, true]), (Action::Deny, [true, false]), (Action::Pass, [true, true])];
        for (action, expected) in cases {
            let can_revoke = |is_added| matches!(build_edit(action, is_added), RuleChange::Edit(summary) if summary.revocable_ports != PortBlocks::default());
            assert_eq!([true, false].map(can_revoke), expected, "{action:?}");
        }
    }

    #[test]
    fn a_skipped_version_counts_for_what_the_next_change_can_have_removed() {
        let [grant, revocation] = [true, false].map(|is_added| build_edit(Action::Allow, is_added));
        assert_eq!(list_drops(&[grant, revocation], Revision::MAX), [false, true]);
        assert_eq!(list_drops(&[RuleChange::Replacement, grant], Revision::MAX), [false, false]);
        assert_eq!(list_drops(&[RuleChange::Replacement], Revision::MAX), [false, false]);
        assert!(list_drops(&[grant, RuleChange::Replacement], Revision::MAX)[0]);
        assert!(list_drops(&[RuleChange::Gap], Revision::MAX)[0]);
    }

    #[test]
    fn a_version_after_the_fence_is_never_missing() {
        let [grant, revocation] = [true, false].map(|is_added| build_edit(Action::Allow, is_added));
        assert_eq!(list_drops(&[grant, revocation, RuleChange::Gap], 0), [false, false]);
    }
}
