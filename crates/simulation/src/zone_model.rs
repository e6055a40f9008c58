//! Exhaustive model of one session in a zone with its own witnesses, under isolations, rejoins, an attestation and a recovery.
//!
//! Property: once a change is acknowledged, the host enforces it and what it depends on, or holds no valid lease.
//!
//! Any step can be delayed for ever, which covers every partition, and the leader may isolate or rejoin the zone at any time.
//! A set is one witness and a lease one tick: `lease_model` covers majorities, drift and restarts. The zone's set keeps its id
//! after an attestation, so only the bars stop it from renewing again.

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const SAFETY_PROPERTY: &str = "no lease without an acknowledged change";
const REACHABLE_PROPERTIES: [&str; 3] = [
    "a fence completes without the other zone",
    "a fence completes without the stopped witnesses",
    "the host keeps its lease while a change is blocked",
];

const CHANGE_COUNT: usize = 3;
/// A floor that no claim meets. Any other floor is a number of changes.
const BAR: u8 = u8::MAX;
const OWN_ZONE: usize = 0;
const STORE: usize = 1;
const OTHER_ZONE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Rule {
    KeyIsValidOnlyInItsZone,
    FenceCoversZoneSet,
    FenceCoversStoreSet,
    BacklogBlocksNewChanges,
    BacklogBlocksPendingChanges,
    BacklogBlocksDependentChanges,
    RejoinAwaitsHost,
    RejoinNeedsEveryEarlierChange,
    IsolationVoidsRejoin,
    AttestationBarsSessions,
    AttestationWaitsOutLeases,
    AttestationNamesRegistrations,
    RecoveryFencesEveryZone,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Change {
    /// The change that the host must enforce for it: itself, or the earlier one that it depends on.
    subject: u8,
    /// The host is a holder that has not confirmed it. For a dependent change, its prerequisite stands for that.
    is_awaited: bool,
    is_blocked: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Phase {
    #[default]
    Connected,
    Isolated,
    /// The rejoin follows `through` changes.
    Rejoining {
        through: u8,
        is_awaited: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Witness {
    floor: u8,
    has_valid_approval: bool,
    is_stopped: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct ZoneState {
    changes: [Option<Change>; CHANGE_COUNT],
    phase: Phase,
    floor: u8,
    /// The log has lost the session, and the installation of its zone's set.
    is_recovered: bool,
    witnesses: [Witness; 3],
    /// An operator has sent an attestation, which may arrive at any time.
    has_attestation_request: bool,
    /// Once it is committed, whether the set's leases are still waited out.
    attestation: Option<bool>,
    received: u8,
    /// A bit for each change.
    enforced: u8,
    has_lease: bool,
    /// The highest floor whose fence is complete.
    fenced: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Tick,
    CommitChange,
    /// The host is no holder, and still uses what the previous change has detached.
    CommitDependentChange,
    ReceiveChange,
    EnforceChange {
        index: u8,
    },
    ConfirmChange {
        index: u8,
    },
    Isolate,
    Rejoin,
    ConfirmRejoin,
    EndBacklog,
    RaiseFloor,
    ReceiveTable {
        set: usize,
    },
    Renew {
        set: usize,
    },
    CompleteFence,
    StopZoneWitness,
    RegisterZoneWitness,
    CommitAttestation,
    Recover,
}

impl ZoneState {
    fn count_changes(&self) -> u8 {
        az::cast(self.changes.iter().flatten().count())
    }

    /// Returns the number of first changes that the host enforces.
    fn get_claim(&self) -> u8 {
        az::cast(self.enforced.trailing_ones())
    }

    fn is_enforced(&self, index: u8) -> bool {
        self.enforced >> index & 1 == 1
    }

    fn is_acknowledged(&self, change: &Change) -> bool {
        !change.is_blocked && self.changes[usize::from(change.subject)].is_some_and(|subject| !subject.is_awaited)
    }
}

impl ZoneModel {
    /// Returns the shortest counterexample.
    ///
    /// # Panics
    /// If there is none, and one of the situations that zone witnesses exist for is not reachable.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let counterexample = checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions());
        for property in REACHABLE_PROPERTIES {
            assert!(counterexample.is_some() || checker.discovery(property).is_some(), "not reachable: {property}");
        }
        counterexample
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_fence_complete(&self, state: &ZoneState) -> bool {
        let has_confirmed = |set: usize| {
            let witness = state.witnesses[set];
            witness.floor >= state.floor && !witness.has_valid_approval && !witness.is_stopped
        };
        let needs_zone = self.has_rule(Rule::FenceCoversZoneSet)
            && (!state.is_recovered || self.has_rule(Rule::RecoveryFencesEveryZone))
            && state.attestation != Some(false);
        (has_confirmed(OWN_ZONE) || !needs_zone) && (has_confirmed(STORE) || !self.has_rule(Rule::FenceCoversStoreSet))
    }

    fn isolate_zone(&self, state: &mut ZoneState) {
        for index in 0..CHANGE_COUNT {
            let Some(change) = state.changes[index] else { break };
            let subject = state.changes[usize::from(change.subject)].unwrap_or(change);
            let is_blocked =
                subject.is_blocked || subject.is_awaited && self.has_rule(Rule::BacklogBlocksPendingChanges);
            state.changes[index] = Some(Change { is_awaited: false, is_blocked, ..change });
        }
        state.phase = match state.phase {
            Phase::Rejoining { through, .. } if !self.has_rule(Rule::IsolationVoidsRejoin) => {
                Phase::Rejoining { through, is_awaited: false }
            }
            _ => Phase::Isolated,
        };
    }
}

impl Model for ZoneModel {
    type State = ZoneState;
    type Action = Step;

    fn init_states(&self) -> Vec<ZoneState> {
        vec![ZoneState::default()]
    }

    fn actions(&self, state: &ZoneState, steps: &mut Vec<Step>) {
        let (count, is_stopped) = (state.count_changes(), state.witnesses[OWN_ZONE].is_stopped);
        let can_commit = usize::from(count) < CHANGE_COUNT;
        let candidates = [
            (Step::Tick, true),
            (Step::CommitChange, can_commit),
            (Step::CommitDependentChange, can_commit && count > 0),
            (Step::ReceiveChange, state.received < count),
            (Step::Isolate, state.phase != Phase::Isolated),
            (Step::Rejoin, state.phase == Phase::Isolated),
            (Step::ConfirmRejoin, true),
            (Step::EndBacklog, matches!(state.phase, Phase::Rejoining { is_awaited: false, .. })),
            (Step::RaiseFloor, state.floor < count),
            (Step::CompleteFence, self.is_fence_complete(state)),
            (Step::StopZoneWitness, state.attestation.is_none()),
            (Step::RegisterZoneWitness, is_stopped),
            (Step::CommitAttestation, state.has_attestation_request && state.attestation.is_none()),
            (Step::Recover, !state.is_recovered && state.attestation.is_none()),
        ];
        steps.extend(candidates.into_iter().filter(|&(_, is_enabled)| is_enabled).map(|(step, _)| step));
        steps.extend((0..state.received).map(|index| Step::EnforceChange { index }));
        let is_confirmed = |&index: &u8| state.is_enforced(index) || state.fenced > index;
        steps.extend((0..count).filter(is_confirmed).map(|index| Step::ConfirmChange { index }));
        for (set, witness) in state.witnesses.iter().enumerate().filter(|(_, witness)| !witness.is_stopped) {
            steps.extend((set != OTHER_ZONE).then_some(Step::ReceiveTable { set }));
            let has_key = set != OTHER_ZONE || !self.has_rule(Rule::KeyIsValidOnlyInItsZone);
            steps.extend((has_key && state.get_claim() >= witness.floor).then_some(Step::Renew { set }));
        }
    }

    fn next_state(&self, previous: &ZoneState, step: Step) -> Option<ZoneState> {
        let (mut state, count) = (*previous, previous.count_changes());
        match step {
            Step::Tick => {
                state.witnesses.iter_mut().for_each(|witness| witness.has_valid_approval = false);
                (state.has_lease, state.attestation) = (false, state.attestation.map(|_| false));
            }
            Step::CommitChange => {
                let is_isolated = state.phase == Phase::Isolated;
                let is_blocked = is_isolated && self.has_rule(Rule::BacklogBlocksNewChanges);
                state.changes[usize::from(count)] =
                    Some(Change { subject: count, is_awaited: !is_isolated, is_blocked });
            }
            Step::CommitDependentChange => {
                let earlier = state.changes[usize::from(count) - 1]?;
                let is_blocked = earlier.is_blocked && self.has_rule(Rule::BacklogBlocksDependentChanges);
                state.changes[usize::from(count)] = Some(Change { is_awaited: false, is_blocked, ..earlier });
            }
            Step::ReceiveChange => state.received += 1,
            Step::EnforceChange { index } => state.enforced |= 1 << index,
            Step::ConfirmChange { index } => state.changes[usize::from(index)].as_mut()?.is_awaited = false,
            Step::Isolate => self.isolate_zone(&mut state),
            Step::Rejoin => {
                state.phase = Phase::Rejoining { through: count, is_awaited: self.has_rule(Rule::RejoinAwaitsHost) }
            }
            Step::ConfirmRejoin => {
                let Phase::Rejoining { through, .. } = state.phase else { return None };
                let is_cumulative = self.has_rule(Rule::RejoinNeedsEveryEarlierChange);
                let reported = if is_cumulative { state.get_claim() } else { state.received };
                (reported.max(state.fenced) >= through).then_some(())?;
                state.phase = Phase::Rejoining { through, is_awaited: false };
            }
            Step::EndBacklog => {
                state.changes.iter_mut().flatten().for_each(|change| change.is_blocked = false);
                state.phase = Phase::Connected;
            }
            Step::RaiseFloor => state.floor = count,
            Step::ReceiveTable { set } => state.witnesses[set].floor = state.floor,
            Step::Renew { set } => (state.has_lease, state.witnesses[set].has_valid_approval) = (true, true),
            Step::CompleteFence => state.fenced = state.floor,
            Step::StopZoneWitness => {
                (state.witnesses[OWN_ZONE].is_stopped, state.has_attestation_request) = (true, true)
            }
            Step::RegisterZoneWitness => {
                (state.witnesses[OWN_ZONE].is_stopped, state.witnesses[OWN_ZONE].floor) = (false, state.floor);
                state.has_attestation_request &= !self.has_rule(Rule::AttestationNamesRegistrations);
            }
            Step::CommitAttestation => {
                state.attestation = Some(self.has_rule(Rule::AttestationWaitsOutLeases));
                state.floor = if self.has_rule(Rule::AttestationBarsSessions) { BAR } else { state.floor };
            }
            // A witness with the new era refuses the lost session, as if it were barred.
            Step::Recover => (state.is_recovered, state.floor) = (true, BAR),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let [without_other_zone, without_witnesses, while_blocked] = REACHABLE_PROPERTIES;
        vec![
            Property::always(SAFETY_PROPERTY, |_, state: &ZoneState| {
                let mut acknowledged = state.changes.iter().flatten().filter(|change| state.is_acknowledged(change));
                !state.has_lease || acknowledged.all(|change| state.is_enforced(change.subject))
            }),
            Property::sometimes(without_other_zone, |_, state: &ZoneState| {
                state.fenced > state.get_claim().max(state.witnesses[OTHER_ZONE].floor)
            }),
            Property::sometimes(without_witnesses, |_, state: &ZoneState| {
                state.fenced > state.witnesses[OWN_ZONE].floor
            }),
            Property::sometimes(while_blocked, |_, state: &ZoneState| {
                state.has_lease && state.received == 0 && state.changes[0].is_some_and(|change| change.is_blocked)
            }),
        ]
    }
}
