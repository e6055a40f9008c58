//! Answers the updates of a settled host that have only edits, and passes their merged edits to its state machine later.
//!
//! An agent's state is cold at each update, which costs several times what the relay's side of it does. Real hosts spend that
//! in parallel, and a thread of the swarm for thousands in turn (journal/region-bursts.md). A host whose gates are all open and
//! current confirms an edit at once and changes nothing else in its report, so its relay and the centre get the same messages.

use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::lineage::get_era;
use epochwall_protocol::messages::{
    Announcement, ChainedEffect, ContentSource, Effect, EffectKind, Report, RuleChanges,
};
use epochwall_protocol::{LinkId, Revision, Time};

/// From this age on, the edits precede the host's next timer. It is below the interval between renewals at the default lease.
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DeferredEdits {
    /// The host's last report, unless that shows a migration, a preparation, or a closed or lagging gate.
    settled_report: Option<Report>,
    /// The host has confirmed these, and its state machine lacks them. Oldest first.
    effects: Vec<Arc<Effect>>,
    /// The revision that the first of `effects` follows, and when that effect arrived.
    start: (Revision, Time),
    /// The link of the last of `effects`.
    link: LinkId,
    /// The newest effect that the state machine got before its predecessor. It applies that one later by itself.
    early_revision: Revision,
}

fn get_base_version(announcement: &Announcement) -> Option<Revision> {
    if let ContentSource::Edit(edit) = &announcement.source { Some(edit.base) } else { None }
}

/// Returns `None` if `effect` changes more than content.
fn list_edits(effect: &Effect) -> Option<&[Announcement]> {
    let EffectKind::Rules(changes) = &effect.kind else { return None };
    let has_only_edits = changes.vms.is_empty()
        && changes.removed_vms.is_empty()
        && changes.fleet.is_none()
        && changes.references.is_empty()
        && changes.dependencies.iter().all(|announcement| get_base_version(announcement).is_some());
    has_only_edits.then_some(&changes.dependencies)
}

/// Returns the revision that `effects` lead to, or `None` unless they change nothing else in `report`.
fn follow_edits(report: &Report, effects: &[ChainedEffect]) -> Option<Revision> {
    let position = report.get_position();
    effects.iter().try_fold(report.received, |received, ChainedEffect { previous, effect }| {
        if effect.history != position.history {
            return None;
        }
        match effect.get_announced_term() {
            Some(term) => (get_era(term) == position.era && term <= position.term).then_some(received),
            None => (effect.era == position.era && *previous <= received && list_edits(effect).is_some())
                .then_some(received.max(effect.revision)),
        }
    })
}

impl DeferredEdits {
    /// Returns the revision through which the host has confirmed edits that its state machine lacks.
    pub fn get_confirmed_revision(&self) -> Option<Revision> {
        self.effects.last().map(|effect| effect.revision)
    }

    pub fn is_due(&self, now: Time) -> bool {
        !self.effects.is_empty() && now >= self.start.1 + MAX_AGE
    }

    /// Call this for each report of the state machine.
    pub fn record_report(&mut self, report: &Report) {
        let is_settled = report.statuses.is_empty() && report.lagging.is_empty() && report.preparing.is_empty();
        self.settled_report = (is_settled && report.received >= self.early_revision).then(|| report.clone());
    }

    /// Returns whether the host has sent `report` already.
    pub fn is_repeat(&self, report: &Report) -> bool {
        self.settled_report.as_ref() == Some(report)
    }

    /// The state machine gets every update until its next report, unless `is_current` is true for its last one.
    pub fn check_report(&mut self, is_current: impl FnOnce(&Report) -> bool) {
        self.settled_report.take_if(|report| !is_current(report));
    }

    /// Returns the answer to the update, or `None` if the state machine must get it.
    pub fn defer_update(&mut self, link: LinkId, effects: &[ChainedEffect], now: Time) -> Option<&Report> {
        let report = self.settled_report.as_mut().filter(|report| follow_edits(report, effects).is_some())?;
        for ChainedEffect { effect, .. } in effects {
            if effect.revision > report.received {
                if self.effects.is_empty() {
                    self.start = (report.received, now);
                }
                (report.received, self.link) = (effect.revision, link);
                self.effects.push(effect.clone());
            }
        }
        Some(report)
    }

    /// Call this before the state machine, which has `received` that revision, gets `effects`.
    pub fn record_early_effects(&mut self, effects: &[ChainedEffect], mut received: Revision) {
        for ChainedEffect { previous, effect } in effects {
            let revision = if *previous > received { &mut self.early_revision } else { &mut received };
            *revision = effect.revision.max(*revision);
        }
    }

    /// Returns one effect with all deferred edits, and its link. All edits are empty, so only their versions merge.
    pub fn take_merged_effect(&mut self) -> Option<(LinkId, ChainedEffect)> {
        let last = self.effects.last()?;
        let mut runs: Vec<(&Announcement, &Announcement)> = Vec::new();
        for announcement in self.effects.iter().filter_map(|effect| list_edits(effect)).flatten() {
            let is_predecessor = |other: &Announcement| {
                get_base_version(announcement) == Some(other.body.revision) && other.body.id == announcement.body.id
            };
            match runs.iter_mut().find(|(_, last)| is_predecessor(last)) {
                Some((_, last)) => *last = announcement,
                None => runs.push((announcement, announcement)),
            }
        }
        let merge_run = |(first, last): (&Announcement, &Announcement)| {
            let mut merged = last.clone();
            if let (ContentSource::Edit(edit), Some(base)) = (&mut merged.source, get_base_version(first))
                && edit.base != base
            {
                Arc::make_mut(edit).base = base;
            }
            merged
        };
        let changes = RuleChanges { dependencies: runs.into_iter().map(merge_run).collect(), ..Default::default() };
        let kind = EffectKind::Rules(changes);
        let effect = Arc::new(Effect { history: last.history, era: last.era, revision: last.revision, kind });
        self.effects.clear();
        Some((self.link, ChainedEffect { previous: self.start.0, effect }))
    }
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::content::{Delta, DependencyId, Edit};
    use epochwall_protocol::messages::{BodyKey, SessionKey};
    use epochwall_protocol::{SessionId, Term};

    use super::*;

    fn create_settled_host() -> DeferredEdits {
        let report = Report {
            session: SessionKey { history: 1, id: SessionId(1) },
            sequence: 1,
            era: 0,
            received: Revision(10),
            lagging: Vec::new(),
            preparing: Vec::new(),
            statuses: Vec::new(),
            dropped_vm_ms: Default::default(),
            feature_level: Default::default(),
            description: Default::default(),
            migration_outcomes: Default::default(),
        };
        let mut edits = DeferredEdits::default();
        edits.record_report(&report);
        edits
    }

    /// The effect at `revision` follows `previous`, and edits `set` from version `base`, or announces its body.
    fn create_effect(previous: u64, revision: u64, set: &str, base: Option<u64>) -> ChainedEffect {
        let (revision, delta) = (Revision(revision), Delta::Addresses(Default::default()));
        let body = BodyKey { id: DependencyId::Set(set.parse().unwrap()), revision, token: [0; 16] };
        let edit = base.map(|base| Arc::new(Edit { base: Revision(base), version: revision, delta }));
        let source = edit.map_or(ContentSource::Body, ContentSource::Edit);
        let dependencies = vec![Announcement { body, source, revocations: Default::default() }];
        let kind = EffectKind::Rules(RuleChanges { dependencies, ..Default::default() });
        ChainedEffect { previous: Revision(previous), effect: Arc::new(Effect { history: 1, era: 0, revision, kind }) }
    }

    #[test]
    fn consecutive_edits_of_each_dependency_reach_the_state_machine_as_one() {
        let mut edits = create_settled_host();
        for (previous, revision, set, base) in [(10, 11, "a", 3), (11, 12, "b", 4), (10, 11, "a", 3), (12, 13, "a", 11)]
        {
            let report = edits.defer_update(7, &[create_effect(previous, revision, set, Some(base))], Time::ZERO);
            assert!(report.unwrap().received >= Revision(revision));
        }
        assert_eq!([MAX_AGE / 2, MAX_AGE].map(|now| edits.is_due(now)), [false, true]);
        let (link, ChainedEffect { previous, effect }) = edits.take_merged_effect().unwrap();
        let describe_edit = |it: &Announcement| (get_base_version(it).unwrap().0, it.body.revision.0);
        assert_eq!(Vec::from_iter(list_edits(&effect).unwrap().iter().map(describe_edit)), [(3, 13), (4, 12)]);
        assert_eq!((link, previous, effect.revision), (7, Revision(10), Revision(13)));
        assert!(edits.take_merged_effect().is_none());
    }

    #[test]
    fn a_body_a_gap_or_a_new_term_needs_the_state_machine() {
        let notice = ChainedEffect { previous: Revision::ZERO, effect: Effect::from_term(1, Term(2)).into() };
        for effect in [create_effect(11, 12, "a", None), create_effect(12, 13, "a", Some(11)), notice] {
            let mut edits = create_settled_host();
            assert!(edits.defer_update(0, &[create_effect(10, 11, "a", Some(3)), effect], Time::ZERO).is_none());
            assert_eq!(edits.get_confirmed_revision(), None);
        }
    }

    #[test]
    fn the_predecessor_of_an_early_effect_is_not_deferred() {
        let mut edits = create_settled_host();
        let report = edits.settled_report.clone().unwrap();
        edits.record_early_effects(&[create_effect(11, 12, "a", Some(11))], report.received);
        edits.record_report(&report);
        assert!(edits.defer_update(0, &[create_effect(10, 11, "a", Some(3))], Time::ZERO).is_none());
    }
}
