//! Exhaustive model of the witness slots, under replacements of machines, changes of the slots and rollbacks of every disk.
//!
//! Property: when the leader concludes that a host is fenced, no set that the host may use has a majority that still renews it.
//!
//! The witnesses are A to E. A has three machines, which all advertise its name. A rollback leaves no evidence: the
//! witnesses that the leader reaches have restarted, and no host knows of a lost entry. `lease_model` covers the timing of
//! a fence, and a restart on the same machine.

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const SAFETY_PROPERTY: &str = "no lease outlasts a fence";
const FENCE_PROPERTY: &str = "a recovery fences the slots without an attestation";

/// A bit for each witness, or for each process. Bits 0 to 4 are A's first machine and B to E.
type Mask = u8;

const WITNESS_A: Mask = 1;
const MACHINES_OF_A: Mask = 0b110_0001;
const ALL_PROCESSES: Mask = 0b111_1111;
/// A, B and C; and C, D and E.
const SETS: [Mask; 2] = [0b0_0111, 0b1_1100];

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Rule {
    OnlySlotsFormASet,
    RecoveryFencesSlotsWithoutASet,
    RecoveryWithOpenSlotsNeedsAttestation,
    RecoveryWithFormerSetNeedsAttestation,
    SlotsArePendingUntilCommitted,
    ChangeNeedsImagesDestroyed,
    ChangeWaitsForEveryVoter,
    ChangeOfPendingSlotsWaitsForEveryVoter,
    OpenSlotsAttestationNeedsImagesDestroyed,
    SlotVacantInRecoveryNeedsRelease,
    OtherMachineNeedsRelease,
    SuccessorWaitsOneLease,
    MachineIsProvisionalUntilCommitted,
    RecoveryAdmitsNoUnknownMachine,
    ReleaseHoldsForOneEra,
    ReleaseNamesItsEra,
    AttestationHoldsForOneEra,
    AttestationNamesItsEra,
    /// The operator's part of a release.
    ReleasedMachineStaysStopped,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SlotModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Log {
    /// `None` while the slots are open.
    slots: Option<Mask>,
    /// Whether it lists each of [`SETS`].
    sets: [bool; 2],
    /// The machine on which A is registered, or 0.
    occupant: Mask,
    /// A recovery has found the slot of A fixed and vacant, and no machine has registered since.
    was_vacant_in_recovery: bool,
    is_released: bool,
    is_recovered: bool,
    is_attested: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct SlotState {
    log: Log,
    image: Option<Log>,
    /// The disk of a voter that has not stored the change of the slots.
    lagging_disk: Option<Log>,
    /// Whether the changed slots form no set while there is a `lagging_disk`.
    awaits_lagging_disk: bool,
    /// Whether a host may renew at each of [`SETS`].
    used_sets: [bool; 2],
    approving: Mask,
    /// Stopped processes whose last approvals may be valid.
    recently_stopped: Mask,
    released_machines: Mask,
    /// The registration that a delayed retry of a release names.
    delayed_release: Mask,
    has_delayed_attestation: bool,
    /// The last step has ended such a recovery.
    has_unattested_recovery: bool,
    is_violated: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Register {
        process: Mask,
    },
    InstallSet {
        index: usize,
    },
    RetireSet {
        index: usize,
    },
    FixSlots {
        slots: Mask,
    },
    ChangeSlots,
    /// Replaces adopted slots, whose confirmation is an uncommitted entry on a deposed leader's disk.
    ChangePendingSlots,
    StoreChangeOnEveryVoter,
    ReleaseSlot,
    RetryRelease,
    WaitOneLease,
    TakeImage,
    /// The image of a deposed leader, whose last entry chooses `slots` and never commits.
    TakeImageWithTail {
        slots: Mask,
    },
    /// The same, with a last entry that registers A on `machine`.
    TakeImageWithRegistration {
        machine: Mask,
    },
    RecoverFromImage,
    /// The disks that the recovery gives up become the image, which then belongs to another lineage.
    SwapWithImage,
    RecoverFromLaggingDisk,
    Attest,
    RetryAttestation,
    /// Also ends a recovery.
    Fence {
        reached: Mask,
    },
}

/// Returns whether `processes` run a majority of the witnesses in `set`.
fn has_majority(set: Mask, processes: Mask) -> bool {
    let witnesses = processes & !MACHINES_OF_A | Mask::from(processes & MACHINES_OF_A != 0);
    (witnesses & set).count_ones() > set.count_ones() / 2
}

fn list_sets(flags: [bool; 2]) -> impl Iterator<Item = Mask> + Clone {
    SETS.into_iter().zip(flags).filter_map(|(set, is_listed)| is_listed.then_some(set))
}

impl SlotModel {
    /// Returns the shortest counterexample.
    ///
    /// # Panics
    /// If there is none only because no recovery can end by itself.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let counterexample = checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions());
        assert!(
            counterexample.is_some() || checker.discovery(FENCE_PROPERTY).is_some(),
            "not reachable: {FENCE_PROPERTY}"
        );
        counterexample
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn may_register(&self, state: &SlotState, process: Mask) -> bool {
        let Log { occupant, was_vacant_in_recovery, is_released, is_recovered, .. } = state.log;
        if state.released_machines & process != 0 && self.has_rule(Rule::ReleasedMachineStaysStopped) {
            return false;
        }
        match occupant {
            _ if process & MACHINES_OF_A == 0 || process == occupant => true,
            _ if is_released => state.recently_stopped == 0 || !self.has_rule(Rule::SuccessorWaitsOneLease),
            0 if is_recovered => !self.has_rule(Rule::RecoveryAdmitsNoUnknownMachine),
            0 => !was_vacant_in_recovery || !self.has_rule(Rule::SlotVacantInRecoveryNeedsRelease),
            _ => !self.has_rule(Rule::OtherMachineNeedsRelease),
        }
    }

    fn may_install(&self, state: &SlotState, set: Mask) -> bool {
        let is_stored = !state.awaits_lagging_disk;
        let has_slots = state.log.slots.is_none_or(|slots| slots == set) || !self.has_rule(Rule::OnlySlotsFormASet);
        // No host gets a view before the recovery has ended.
        is_stored && has_slots && !state.log.is_recovered
    }

    /// Returns whether a recovery from `log` can do without an attestation.
    fn are_slots_final(&self, log: &Log) -> bool {
        let has_former_set = list_sets(log.sets).any(|set| Some(set) != log.slots);
        log.slots.is_some() && !(has_former_set && self.has_rule(Rule::RecoveryWithFormerSetNeedsAttestation))
    }

    fn may_fence(&self, state: &SlotState, reached: Mask) -> bool {
        let Log { slots, sets, occupant, is_recovered, is_attested, .. } = state.log;
        let stopped_machines = state.released_machines & !state.approving;
        let answering = reached & (!MACHINES_OF_A | occupant) & !stopped_machines;
        let are_slots_fenced = match slots {
            None => !self.has_rule(Rule::RecoveryWithOpenSlotsNeedsAttestation),
            Some(_) if !self.are_slots_final(&state.log) => false,
            Some(0) => true,
            Some(slots) => has_majority(slots, answering) || !self.has_rule(Rule::RecoveryFencesSlotsWithoutASet),
        };
        is_attested || list_sets(sets).all(|set| has_majority(set, answering)) && (!is_recovered || are_slots_fenced)
    }

    /// Returns what a recovery keeps of `log`.
    fn copy_disk(&self, log: Log) -> Log {
        let is_released = log.is_released && !self.has_rule(Rule::ReleaseHoldsForOneEra);
        let is_attested = log.is_attested && !self.has_rule(Rule::AttestationHoldsForOneEra);
        Log { was_vacant_in_recovery: false, is_released, is_attested, is_recovered: false, ..log }
    }

    fn recover_log(&self, state: &mut SlotState, log: Log) {
        let was_vacant_in_recovery = log.occupant == 0 && log.slots.is_some();
        state.log = Log { was_vacant_in_recovery, is_recovered: true, ..log };
        (state.lagging_disk, state.awaits_lagging_disk) = (None, false);
        if self.has_rule(Rule::ReleaseNamesItsEra) {
            state.delayed_release = 0;
        }
        state.has_delayed_attestation &= !self.has_rule(Rule::AttestationNamesItsEra);
    }

    /// `wait_rule` is the rule by which this change waits for the voter with `lagging_disk`.
    fn change_slots(&self, state: &mut SlotState, lagging_disk: Log, wait_rule: Rule) {
        (state.lagging_disk, state.awaits_lagging_disk) = (Some(lagging_disk), self.has_rule(wait_rule));
        state.log.slots = Some(SETS[1]);
        state.image.take_if(|_| self.has_rule(Rule::ChangeNeedsImagesDestroyed));
    }
}

impl Model for SlotModel {
    type State = SlotState;
    type Action = Step;

    fn init_states(&self) -> Vec<SlotState> {
        let create_state = |slots| SlotState { log: Log { slots, ..Log::default() }, ..SlotState::default() };
        [None, Some(SETS[0])].map(create_state).into()
    }

    fn actions(&self, state: &SlotState, steps: &mut Vec<Step>) {
        let log = state.log;
        // B to E have one machine each, so they register together.
        let processes = [WITNESS_A, 1 << 5, 1 << 6, ALL_PROCESSES & !MACHINES_OF_A].into_iter();
        steps.extend(
            processes.filter(|&process| self.may_register(state, process)).map(|process| Step::Register { process }),
        );
        for (index, set) in SETS.into_iter().enumerate() {
            steps.extend(self.may_install(state, set).then_some(Step::InstallSet { index }));
            steps.extend((log.sets[index] && !log.is_recovered).then_some(Step::RetireSet { index }));
        }
        if log.slots.is_none() && !log.is_recovered {
            steps.extend([0, SETS[0]].map(|slots| Step::FixSlots { slots }));
            steps.push(Step::ChangePendingSlots);
        }
        steps.extend((log.slots == Some(SETS[0]) && !log.is_recovered).then_some(Step::ChangeSlots));
        steps.extend((log.occupant != 0 || log.was_vacant_in_recovery).then_some(Step::ReleaseSlot));
        steps.extend((log.occupant != 0 && log.occupant == state.delayed_release).then_some(Step::RetryRelease));
        steps.extend(state.image.map_or(Some(Step::TakeImage), |_| Some(Step::RecoverFromImage)));
        steps.extend(state.image.map(|_| Step::SwapWithImage));
        if state.image.is_none() && !log.is_recovered {
            steps.extend([0, SETS[1]].map(|slots| Step::TakeImageWithTail { slots }));
            let machine = WITNESS_A;
            let is_new_machine = log.occupant != machine && self.may_register(state, machine);
            steps.extend(is_new_machine.then_some(Step::TakeImageWithRegistration { machine }));
        }
        steps.extend(
            state.lagging_disk.into_iter().flat_map(|_| [Step::RecoverFromLaggingDisk, Step::StoreChangeOnEveryVoter]),
        );
        steps.extend(log.is_recovered.then_some(Step::Attest));
        steps.extend((log.is_recovered && state.has_delayed_attestation).then_some(Step::RetryAttestation));
        steps.push(Step::WaitOneLease);
        // Reaching a machine of A that is not registered changes nothing.
        let partitions = (0..=ALL_PROCESSES).filter(|reached| reached & MACHINES_OF_A & !log.occupant == 0);
        steps.extend(
            partitions.filter(|&reached| self.may_fence(state, reached)).map(|reached| Step::Fence { reached }),
        );
    }

    fn next_state(&self, state: &SlotState, step: Step) -> Option<SlotState> {
        let mut state = SlotState { has_unattested_recovery: false, ..*state };
        match step {
            Step::Register { process } => {
                // A successor on the same machine waits out its predecessor itself.
                (state.approving, state.recently_stopped) =
                    (state.approving | process, state.recently_stopped & !process);
                if process & MACHINES_OF_A != 0 {
                    (state.log.occupant, state.log.is_released, state.delayed_release) =
                        (process, false, state.delayed_release & !process);
                    state.log.was_vacant_in_recovery = false;
                }
            }
            Step::InstallSet { index } => (state.log.sets[index], state.used_sets[index]) = (true, true),
            Step::RetireSet { index } => (state.log.sets[index], state.used_sets[index]) = (false, false),
            Step::FixSlots { slots } => state.log.slots = Some(slots),
            Step::ChangeSlots => {
                let log = state.log;
                self.change_slots(&mut state, log, Rule::ChangeWaitsForEveryVoter);
            }
            Step::ChangePendingSlots => {
                let log = Log { slots: Some(SETS[0]), ..state.log };
                self.change_slots(&mut state, log, Rule::ChangeOfPendingSlotsWaitsForEveryVoter);
            }
            Step::StoreChangeOnEveryVoter => (state.lagging_disk, state.awaits_lagging_disk) = (None, false),
            Step::ReleaseSlot => {
                // The attestation covers every machine that has run the witness. Only these can matter later.
                let logs = [Some(state.log), state.image, state.lagging_disk].into_iter().flatten();
                let machines = logs.fold(state.approving & MACHINES_OF_A, |machines, log| machines | log.occupant);
                state.recently_stopped |= state.approving & machines;
                state.released_machines |= machines;
                state.approving &= !machines;
                (state.log.is_released, state.delayed_release) = (true, state.log.occupant);
            }
            Step::RetryRelease => state.log.is_released = true,
            Step::WaitOneLease => state.recently_stopped = 0,
            Step::TakeImage => state.image = Some(state.log),
            Step::TakeImageWithTail { slots } => {
                // A recovery treats pending slots like open ones.
                let slots = Some(slots).filter(|_| !self.has_rule(Rule::SlotsArePendingUntilCommitted));
                state.image = Some(Log { slots, ..state.log });
            }
            Step::TakeImageWithRegistration { machine } => {
                // A recovery takes the slot of a provisional machine for vacant.
                let occupant = if self.has_rule(Rule::MachineIsProvisionalUntilCommitted) { 0 } else { machine };
                state.image = Some(Log { occupant, is_released: false, ..state.log });
            }
            Step::RecoverFromImage => {
                let log = state.image?;
                self.recover_log(&mut state, log);
            }
            Step::SwapWithImage => {
                let log = state.image.replace(state.log)?;
                self.recover_log(&mut state, log);
            }
            Step::RecoverFromLaggingDisk => {
                let log = state.lagging_disk?;
                state.image = None;
                self.recover_log(&mut state, log);
            }
            Step::Attest => {
                (state.approving, state.recently_stopped, state.used_sets) = (0, 0, [false; 2]);
                (state.log.is_attested, state.has_delayed_attestation) = (true, true);
                if !self.are_slots_final(&state.log) && self.has_rule(Rule::OpenSlotsAttestationNeedsImagesDestroyed) {
                    state.image = None;
                }
            }
            Step::RetryAttestation => state.log.is_attested = true,
            Step::Fence { reached } => {
                // A recovery lasts a lease.
                let earlier_approvals = if state.log.is_recovered { 0 } else { state.recently_stopped };
                let unfenced = state.approving & !reached | earlier_approvals;
                state.is_violated |= list_sets(state.used_sets).any(|set| has_majority(set, unfenced));
                if std::mem::take(&mut state.log.is_recovered) {
                    let was_attested = std::mem::take(&mut state.log.is_attested);
                    state.has_unattested_recovery = !was_attested && state.used_sets != state.log.sets;
                    // A process that lacks the new era renews no host that has entered it.
                    (state.approving, state.recently_stopped) = (state.approving & reached, 0);
                    state.used_sets = state.log.sets;
                }
            }
        }
        [state.image, state.lagging_disk] =
            [state.image, state.lagging_disk].map(|disk| disk.map(|log| self.copy_disk(log)));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY_PROPERTY, |_, state: &SlotState| !state.is_violated),
            Property::sometimes(FENCE_PROPERTY, |_, state: &SlotState| state.has_unattested_recovery),
        ]
    }
}
