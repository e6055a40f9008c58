//! Exhaustive model of leases that witnesses grant and committed floors fence, for one session.
//!
//! Property: once a leader counts the host as enforcing a revision, the host enforces it or holds no valid lease.
//!
//! A request or reply stays deliverable forever, which covers loss, delay and repetition. A witness can be fed any
//! prefix of the log. The leader reads any prefix too, so it also stands for a deposed one, and it can lose its soft
//! state at any time. Sets are numbered in the order of [`Bounds`], and only set 0 is ever replaced or stopped.
//!
//! One request is in flight at a time. A violation needs only one grant, and other requests only prolong the waits.

mod rules;
mod state;

use az::Az;
use stateright::{Checker, HasDiscoveries, Model, Property};

use rules::LeaseRule::*;
pub use rules::{Bounds, LeaseRule};
use state::{DRIFT_TICKS, LONG_LEASE_TICKS, Leader, Log, Request, SHORT_LEASE_TICKS, Witness, is_applied};
pub use state::{LeaseState, Step};

const SAFETY_PROPERTY: &str = "no lease below a fenced floor";
const FENCE_PROPERTY: &str = "a host that is behind is fenced";

#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    pub bounds: Bounds,
    pub removed_rule: Option<LeaseRule>,
}

#[derive(Debug)]
pub struct CheckResult {
    pub state_count: usize,
    pub counterexample: Option<Vec<Step>>,
    /// False if the bounds never let a fence complete, in which case the property holds vacuously.
    pub reaches_fence: bool,
}

impl LeaseModel {
    /// Searches breadth-first until the first counterexample, or through every reachable state.
    pub fn check_safety(self, thread_count: usize) -> CheckResult {
        let checker = self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        CheckResult {
            state_count: checker.unique_state_count(),
            counterexample: checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions()),
            reaches_fence: checker.discovery(FENCE_PROPERTY).is_some(),
        }
    }

    fn has_rule(&self, rule: LeaseRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_replacement(&self) -> u8 {
        self.bounds.initial_sets.len().az::<u8>()
    }

    fn get_members(&self, set: u8) -> u8 {
        self.bounds.initial_sets.get(usize::from(set)).copied().unwrap_or(self.bounds.replacement_set)
    }

    fn get_witness_count(&self) -> u8 {
        (0..=self.get_replacement()).fold(0, |all, set| all | self.get_members(set)).ilog2().az::<u8>() + 1
    }

    fn has_majority(&self, set: u8, witnesses: u8, rule: LeaseRule) -> bool {
        let members = self.get_members(set);
        (members & witnesses).count_ones() > if self.has_rule(rule) { members.count_ones() / 2 } else { 0 }
    }

    /// Returns a bit per set in the witness view at `revision`.
    fn get_view(&self, log: &Log, revision: u8) -> u8 {
        let is_replaced = is_applied(log.installation, revision);
        let is_first_removed = is_replaced || is_applied(log.attestation, revision);
        ((1 << self.get_replacement()) - 1 - u8::from(is_first_removed))
            | u8::from(is_replaced) << self.get_replacement()
    }

    /// Returns how long to wait for leases of unknown duration, given the table at `revision`.
    fn get_longest_lease_ticks(&self, log: &Log, revision: u8, rule: LeaseRule) -> u8 {
        if self.has_rule(rule) { LONG_LEASE_TICKS } else { log.get_lease_ticks(revision) }
    }

    fn get_margin_ticks(&self, rule: LeaseRule) -> u8 {
        u8::from(self.has_rule(rule)) * DRIFT_TICKS
    }

    fn may_approve(&self, log: &Log, witness: &Witness, set: u8, request: &Request) -> bool {
        let Some(table) = witness.table else { return false };
        // A set's id is the revision of the table that the leader read. The entry is void unless it is the next one.
        let set_id = match log.installation {
            Some(revision) if set == self.get_replacement() && self.has_rule(InstallationNeedsUnchangedTable) => {
                revision - 1
            }
            _ => 0,
        };
        let is_stopped = set == 0 && (is_applied(log.attestation, table) || is_applied(log.retirement, table));
        (request.claim >= log.get_floor(table) || !self.has_rule(WitnessChecksFloor))
            && (table >= set_id || !self.has_rule(WitnessNeedsTableOfSet))
            && (!is_stopped || !self.has_rule(WitnessRefusesStoppedSet))
            && (self.bounds.other_zone_set != Some(set) || !self.has_rule(WitnessNeedsKeyOfItsZone))
    }

    fn is_fence_complete(&self, state: &LeaseState) -> bool {
        let Leader { applied, answer_ticks, .. } = state.leader;
        let confirmations =
            (0..).zip(answer_ticks).fold(0, |all, (index, ticks)| all | u8::from(ticks == Some(0)) << index);
        let mut sets = self.get_view(&state.log, applied);
        sets &= !self.bounds.other_zone_set.map_or(0, |set| 1 << set);
        if !self.has_rule(FenceCoversEveryCurrentSet) {
            sets &= sets.wrapping_neg();
        }
        if !is_applied(state.log.retirement, applied) && self.has_rule(FenceCoversReplacedSets) {
            sets |= 1;
        }
        (0..=self.get_replacement())
            .all(|set| sets >> set & 1 == 0 || self.has_majority(set, confirmations, FenceNeedsMajority))
    }

    /// Returns the wait before the first set's retirement, or `None` if that wait cannot start yet.
    fn get_retirement_ticks(&self, state: &LeaseState) -> Option<u8> {
        let LeaseState { log, leader, .. } = state;
        let ticks = self.get_longest_lease_ticks(log, leader.applied, RetirementWaitsLongestLease)
            + self.get_margin_ticks(RetirementAddsDriftMargin);
        if is_applied(log.attestation, leader.applied) {
            return Some(u8::from(self.has_rule(StoppedSetWaits)) * ticks);
        }
        let is_acknowledged = is_applied(log.installation, state.enforced.max(state.fenced));
        (is_applied(log.installation, leader.applied)
            && (is_acknowledged || !self.has_rule(RetirementNeedsAcknowledgement)))
        .then_some(u8::from(self.has_rule(RetirementWaits)) * ticks)
    }

    fn list_renewal_steps(&self, state: &LeaseState, request: &Request, steps: &mut Vec<Step>) {
        for set in (0..=self.get_replacement()).filter(|set| request.sets >> set & 1 == 1) {
            for (index, witness) in (0..).zip(&state.witnesses) {
                if self.get_members(set) >> index & 1 == 1 && self.may_approve(&state.log, witness, set, request) {
                    steps.push(Step::ApproveRenewal { witness: index, set, is_provisional: false });
                    if self.bounds.has_provisional_leases {
                        steps.push(Step::ApproveRenewal { witness: index, set, is_provisional: true });
                    }
                }
            }
            if self.has_majority(set, request.approvals[usize::from(set)], AgentNeedsMajority) {
                steps.push(Step::AcceptGrant { set });
            }
        }
    }

    fn list_witness_steps(&self, state: &LeaseState, index: u8, steps: &mut Vec<Step>) {
        let witness = &state.witnesses[usize::from(index)];
        let first_revision = match witness.table {
            Some(table) if self.has_rule(WitnessIgnoresOlderTable) => table + 1,
            _ if self.has_rule(WitnessNeedsCommittedIncarnation) => witness.start_revision,
            _ => 0,
        };
        steps.extend(
            (first_revision..=state.log.length).map(|revision| Step::ReceiveTable { witness: index, revision }),
        );
        let floor = state.log.get_floor(state.leader.applied);
        if floor > state.fenced
            && state.leader.answer_ticks[usize::from(index)].is_none()
            && witness.table.is_some_and(|table| table >= floor || !self.has_rule(WitnessAnswersOnlyForHeldFloor))
        {
            steps.push(Step::ReceiveAnswer { witness: index });
        }
        if state.restart_count < self.bounds.witness_restart_count {
            steps.push(Step::RestartWitness { witness: index });
        }
    }

    fn approve_renewal(&self, state: &mut LeaseState, index: u8, set: usize, is_provisional: bool) -> Option<()> {
        let witness = &mut state.witnesses[usize::from(index)];
        let full_ticks = state.log.get_lease_ticks(witness.table?);
        let lease_ticks = if is_provisional { SHORT_LEASE_TICKS } else { full_ticks };
        let stated_ticks = if self.has_rule(WitnessStatesProvisionalLease) { lease_ticks } else { full_ticks };
        let earlier_ticks = u8::from(self.has_rule(WitnessKeepsLongestApproval)) * witness.wait_ticks;
        witness.wait_ticks = earlier_ticks.max(lease_ticks + self.get_margin_ticks(WitnessAddsDriftMargin));
        let request = state.request.as_mut()?;
        request.approvals[set] |= 1 << index;
        request.long_approvals[set] |= u8::from(stated_ticks == LONG_LEASE_TICKS) << index;
        Some(())
    }

    fn accept_grant(&self, state: &mut LeaseState, set: u8) -> Option<()> {
        let Request { age, long_approvals, .. } = state.request?;
        let long_approvals = long_approvals[usize::from(set)];
        let is_long = self.has_majority(set, long_approvals, AgentUsesShortestLeaseOfMajority)
            || !self.has_rule(AgentUsesGrantedLease);
        let lease_ticks = if is_long { LONG_LEASE_TICKS } else { SHORT_LEASE_TICKS } + DRIFT_TICKS;
        let counted_age = u8::from(self.has_rule(AgentCountsFromSending)) * age;
        state.lease_ticks = lease_ticks - counted_age;
        state.request = None;
        Some(())
    }

    fn restart_witness(&self, state: &mut LeaseState, index: u8) {
        let ticks = self.get_longest_lease_ticks(&state.log, state.log.length, WitnessAssumesLongestLease)
            + self.get_margin_ticks(WitnessAddsDriftMargin);
        let wait_ticks = u8::from(self.has_rule(WitnessWaitsAfterStart)) * ticks;
        state.witnesses[usize::from(index)] = Witness { table: None, start_revision: state.log.length, wait_ticks };
    }
}

impl Model for LeaseModel {
    type State = LeaseState;
    type Action = Step;

    fn init_states(&self) -> Vec<LeaseState> {
        let mut state = LeaseState::default();
        state.witnesses.fill(Witness { table: Some(0), ..Witness::default() });
        vec![state]
    }

    fn actions(&self, state: &LeaseState, steps: &mut Vec<Step>) {
        let LeaseState { log, leader, .. } = state;
        let enforceable = if self.has_rule(AgentAdoptsViewBeforeClaim) { state.received } else { log.length };
        let candidates = [
            (Step::Tick, true),
            (Step::SendRenewal, state.request.is_none() && state.lease_ticks == 0),
            (Step::ElectLeader, true),
            (Step::ReceiveChange, state.received < log.length),
            (Step::EnforceChange, state.enforced < enforceable),
            (Step::RaiseFloor, log.floors.count_ones() < self.bounds.floor_count.into()),
            (Step::ChangeLease, log.lease_changes.count_ones() < self.bounds.lease_change_count.into()),
            (Step::InstallSet, self.bounds.replacement_set != 0 && log.installation.is_none()),
            (Step::StopAndAttestSet, self.bounds.has_attestation && log.attestation.is_none()),
            (Step::ApplyEntry, leader.applied < log.length),
            (Step::CompleteFence, self.is_fence_complete(state)),
            (Step::StartRetirement, leader.retirement_ticks.is_none() && log.retirement.is_none()),
            (Step::RetireSet, leader.retirement_ticks == Some(0)),
        ];
        steps.extend(candidates.into_iter().filter(|&(_, is_enabled)| is_enabled).map(|(step, _)| step));
        if let Some(request) = &state.request {
            self.list_renewal_steps(state, request, steps);
        }
        for index in 0..self.get_witness_count() {
            self.list_witness_steps(state, index, steps);
        }
    }

    fn next_state(&self, previous: &LeaseState, step: Step) -> Option<LeaseState> {
        let mut state = *previous;
        match step {
            Step::Tick => {
                let Leader { answer_ticks, retirement_ticks, .. } = &mut state.leader;
                let leader_timers = answer_ticks.iter_mut().chain([retirement_ticks]).flatten();
                let witness_timers = state.witnesses.iter_mut().map(|witness| &mut witness.wait_ticks);
                for ticks in leader_timers.chain(witness_timers).chain([&mut state.lease_ticks]) {
                    *ticks = ticks.saturating_sub(1);
                }
                let request = state.request.map(|request| Request { age: request.age + 1, ..request });
                state.request = request.filter(|request| request.age < LONG_LEASE_TICKS + DRIFT_TICKS);
            }
            Step::SendRenewal => {
                let claim =
                    if self.has_rule(AgentClaimsOnlyEnforcedRevision) { state.enforced } else { state.received };
                let sets =
                    self.get_view(&state.log, state.received) | u8::from(!self.has_rule(AgentAsksOnlySetsInView));
                state.request = Some(Request { claim, sets, ..Request::default() });
            }
            Step::ApproveRenewal { witness, set, is_provisional } => {
                self.approve_renewal(&mut state, witness, set.into(), is_provisional)?
            }
            Step::AcceptGrant { set } => self.accept_grant(&mut state, set)?,
            Step::ReceiveChange => state.received = state.log.find_next_change(state.received)?,
            Step::EnforceChange => state.enforced = state.log.find_next_change(state.enforced)?,
            Step::ReceiveTable { witness, revision } => {
                let witness = &mut state.witnesses[usize::from(witness)];
                *witness = Witness { table: Some(revision), start_revision: 0, ..*witness };
            }
            Step::RestartWitness { witness } => {
                self.restart_witness(&mut state, witness);
                state.restart_count += 1;
            }
            Step::RaiseFloor => state.log.floors |= 1 << state.log.append_entry(),
            Step::ChangeLease => state.log.lease_changes |= 1 << state.log.append_entry(),
            Step::InstallSet => state.log.installation = Some(state.log.append_entry()),
            Step::StopAndAttestSet => {
                // The members can be started again as soon as the attestation is committed.
                state.log.attestation = Some(state.log.append_entry());
                for index in (0..self.get_witness_count()).filter(|index| self.get_members(0) >> index & 1 == 1) {
                    self.restart_witness(&mut state, index);
                }
            }
            Step::ApplyEntry => {
                state.leader.applied += 1;
                if state.log.floors >> state.leader.applied & 1 == 1 && self.has_rule(AnswerNamesFloor) {
                    state.leader.answer_ticks.fill(None);
                }
            }
            Step::ElectLeader => {
                let keeps_timer = !self.has_rule(RetirementWaitsAfterElection);
                let retirement_ticks = state.leader.retirement_ticks.filter(|_| keeps_timer).map(|_| 0);
                state.leader = Leader { applied: state.leader.applied, retirement_ticks, ..Leader::default() };
            }
            Step::ReceiveAnswer { witness } => {
                let wait_ticks = state.witnesses[usize::from(witness)].wait_ticks;
                state.leader.answer_ticks[usize::from(witness)] =
                    Some(u8::from(self.has_rule(LeaderWaitsOutAnswer)) * wait_ticks);
            }
            Step::CompleteFence => state.fenced = state.fenced.max(state.log.get_floor(state.leader.applied)),
            Step::StartRetirement => state.leader.retirement_ticks = self.get_retirement_ticks(previous),
            Step::RetireSet => {
                state.log.retirement = Some(state.log.append_entry());
                state.leader.retirement_ticks = None;
            }
        }
        (state != *previous).then_some(state)
    }

    /// A host that enforces the last floor cannot violate the property.
    fn within_boundary(&self, LeaseState { log, enforced, .. }: &LeaseState) -> bool {
        log.floors.count_ones() < self.bounds.floor_count.into() || *enforced < log.get_floor(log.length)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY_PROPERTY, |_, state| {
                state.enforced >= state.fenced || state.lease_ticks == 0
            }),
            Property::<Self>::sometimes(FENCE_PROPERTY, |_, state| state.enforced < state.fenced),
        ]
    }
}

/// Returns the first counterexample at the quick bounds once `rule` is removed.
pub fn find_counterexample(rule: LeaseRule) -> Option<Vec<Step>> {
    let check_bounds = |bounds| LeaseModel { bounds, removed_rule: Some(rule) }.check_safety(1).counterexample;
    Bounds::QUICK.into_iter().find_map(check_bounds)
}
