//! Exhaustive model of lease renewal by the leader or a witness majority, for one session.
//!
//! Property: the agent holds no valid lease once its session's expiry is committed.
//!
//! A sent message stays deliverable forever, which covers loss, delay and repetition. Floor tables, fences and
//! confirmations are sent as soon as they may be, because sending one changes nothing at the sender. Terms and
//! generations are numbered from 0.

mod rules;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use rules::LeaseRule::*;
pub use rules::{Bounds, LeaseRule};
use state::{DRIFT_TICKS, FloorTable, LEASE_TICKS, Leader, Request, SLOWEST_LEASE_TICKS, Witness};
pub use state::{LeaseState, Step};

const SAFETY_PROPERTY: &str = "no lease after expiry";
const EXPIRY_PROPERTY: &str = "the session expires";

#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    pub bounds: Bounds,
    pub removed_rule: Option<LeaseRule>,
}

#[derive(Debug)]
pub struct CheckResult {
    pub state_count: usize,
    pub counterexample: Option<Vec<Step>>,
    /// False if the bounds never let the session expire, in which case the property holds vacuously.
    pub reaches_expiry: bool,
}

impl LeaseModel {
    /// Searches breadth-first until the first counterexample, or through every reachable state.
    pub fn check_safety(self, thread_count: usize) -> CheckResult {
        let checker = self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        CheckResult {
            state_count: checker.unique_state_count(),
            counterexample: checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions()),
            reaches_expiry: checker.discovery(EXPIRY_PROPERTY).is_some(),
        }
    }

    fn has_rule(&self, rule: LeaseRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_witness_count(&self) -> usize {
        (u8::BITS - self.bounds.witness_sets.iter().fold(0, |all, set| all | set).leading_zeros()) as usize
    }

    fn get_wait_ticks(&self, wait_rule: LeaseRule, margin_rule: LeaseRule) -> u8 {
        u8::from(self.has_rule(wait_rule)) * (LEASE_TICKS + u8::from(self.has_rule(margin_rule)) * DRIFT_TICKS)
    }

    fn has_majority(&self, generation: u8, witnesses: u8, rule: LeaseRule) -> bool {
        let set = self.bounds.witness_sets[usize::from(generation)];
        (set & witnesses).count_ones() > if self.has_rule(rule) { set.count_ones() / 2 } else { 0 }
    }

    fn may_renew(&self, leader: &Leader, term: u8, request: &Request) -> bool {
        (term >= request.term || !self.has_rule(RenewalNeedsQuorumRound))
            && (leader.has_applied_first_entry || !self.has_rule(RenewalNeedsFirstEntry))
            && (!leader.applied.is_expired || !self.has_rule(RenewalNeedsLiveSession))
            && (!leader.has_barred || !self.has_rule(RenewalChecksBar))
    }

    fn may_approve(&self, witness: &Witness, generation: u8) -> bool {
        witness.table.map_or(!self.has_rule(WitnessNeedsTable), |table| {
            !table.refuses_session && (generation <= table.generation || !self.has_rule(WitnessRefusesNewerGeneration))
        })
    }

    fn is_fence_complete(&self, state: &LeaseState, leader: &Leader) -> bool {
        let confirmations = match self.has_rule(ConfirmationNamesTerm) {
            true => leader.confirmations,
            false => state.leaders.iter().fold(0, |all, other| all | other.confirmations),
        };
        let (oldest, newest) = (leader.applied.session_generation, leader.applied.generation);
        let first = if self.has_rule(FenceCoversOlderSets) { oldest } else { newest };
        let last = if self.has_rule(FenceCoversNewerSets) { newest } else { oldest };
        (first..=last).all(|generation| {
            self.bounds.witness_sets[usize::from(generation)] == 0
                || self.has_majority(generation, confirmations, FenceNeedsMajority)
        })
    }

    fn list_renewal_steps(&self, state: &LeaseState, age: u8, request: &Request, steps: &mut Vec<Step>) {
        for (term, leader) in (0..=state.term).zip(&state.leaders) {
            if self.may_renew(leader, term, request) {
                steps.push(Step::GrantRenewal { term, age });
            }
        }
        for generation in 0..=state.committed.generation {
            let set = self.bounds.witness_sets[usize::from(generation)];
            for (index, witness) in (0..).zip(&state.witnesses) {
                if set >> index & 1 == 1 && self.may_approve(witness, generation) {
                    steps.push(Step::ApproveRenewal { witness: index, generation, age });
                }
            }
            if request.leader_grants >> generation & 1 == 1
                || self.has_majority(generation, request.approvals[usize::from(generation)], RelayNeedsMajority)
            {
                steps.push(Step::AcceptGrant { generation, age });
            }
        }
    }

    fn list_leader_steps(&self, state: &LeaseState, term: u8, leader: &Leader, steps: &mut Vec<Step>) {
        if leader.has_applied_first_entry && leader.wait_ticks == 0 && !leader.applied.is_expired {
            steps.push(Step::BarSession { term });
        }
        if leader.has_barred {
            steps.extend((0..self.get_witness_count() as u8).map(|witness| Step::ReceiveFence { witness, term }));
            if self.is_fence_complete(state, leader) {
                steps.push(Step::ProposeExpiry { term });
            }
        }
        // An entry of `term` can commit until the first entry of a later term does.
        let is_superseded = state.leaders[usize::from(term) + 1..].iter().any(|later| later.has_applied_first_entry);
        if leader.has_proposed_expiry && (!is_superseded || !self.has_rule(ExpiryIsVoidInOtherTerm)) {
            steps.push(Step::CommitExpiry { term });
        }
    }

    fn accept_grant(&self, state: &mut LeaseState, generation: u8, age: u8) {
        let counted_age = match self.removed_rule {
            Some(AgentCountsFromSending) => 0,
            Some(AgentMatchesReplyToRequest) if state.requests[0].is_some() => 0,
            _ => age,
        };
        let lease_ticks = SLOWEST_LEASE_TICKS - counted_age;
        if (generation >= state.accepted_generation || !self.has_rule(AgentRefusesOlderGeneration))
            && (lease_ticks > state.lease_ticks || !self.has_rule(AgentAcceptsOnlyExtensions))
        {
            state.lease_ticks = state.lease_ticks.max(lease_ticks);
            state.accepted_generation = generation;
        }
    }

    fn receive_table(&self, witness: &mut Witness, table: FloorTable) {
        match &mut witness.table {
            Some(held) if table.term < held.term && self.has_rule(TableOfLowerTermIsIgnored) => {}
            Some(held) if table.term == held.term && self.has_rule(TableOfSameTermIsMerged) => {
                held.generation = held.generation.max(table.generation);
                held.refuses_session |= table.refuses_session;
            }
            held => *held = Some(table),
        }
    }

    fn receive_fence(&self, state: &mut LeaseState, index: u8, term: u8) {
        let witness = &mut state.witnesses[usize::from(index)];
        if let Some(table) = &mut witness.table
            && (table.term == term || !self.has_rule(FenceNeedsTableOfSameTerm))
        {
            table.refuses_session |= self.has_rule(FenceRaisesFloor);
            if witness.wait_ticks == 0 {
                state.leaders[usize::from(term)].confirmations |= 1 << index;
            }
        }
    }

    fn send_tables(&self, state: &mut LeaseState) {
        for (term, leader) in (0..=state.term).zip(&state.leaders) {
            if !leader.has_applied_first_entry && self.has_rule(TableNeedsFirstEntry) {
                continue;
            }
            let refuses_session = (leader.has_barred && self.has_rule(TableIncludesBars))
                || (leader.applied.is_expired && self.has_rule(TableIncludesExpiries));
            let table = FloorTable { term, generation: leader.applied.generation, refuses_session };
            for witness in &mut state.witnesses[..self.get_witness_count()] {
                if term >= witness.start_term || !self.has_rule(TableNeedsQuorumRound) {
                    witness.tables_in_flight |= table.get_mask();
                }
            }
        }
    }
}

impl Model for LeaseModel {
    type State = LeaseState;
    type Action = Step;

    fn init_states(&self) -> Vec<LeaseState> {
        // The session opens at each generation in turn.
        let create_state = |generation| {
            let mut state = LeaseState::default();
            (state.committed.generation, state.committed.session_generation) = (generation, generation);
            state.accepted_generation = if self.has_rule(SessionStartsAtCurrentGeneration) { generation } else { 0 };
            state.leaders[0] = Leader { applied: state.committed, has_applied_first_entry: true, ..Leader::default() };
            for witness in &mut state.witnesses[..self.get_witness_count()] {
                witness.table = Some(FloorTable::default());
            }
            self.send_tables(&mut state);
            state
        };
        (0..self.bounds.witness_sets.len() as u8).map(create_state).collect()
    }

    fn actions(&self, state: &LeaseState, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::SendRenewal, Step::ApplyLog, Step::CommitSessionGeneration]);
        for (age, request) in (0..).zip(&state.requests) {
            request.inspect(|request| self.list_renewal_steps(state, age, request, steps));
        }
        for (term, leader) in (0..=state.term).zip(&state.leaders) {
            self.list_leader_steps(state, term, leader, steps);
        }
        for (index, witness) in (0..).zip(&state.witnesses[..self.get_witness_count()]) {
            let tables = FloorTable::decode_mask(witness.tables_in_flight);
            steps.extend(tables.map(|table| Step::ReceiveTable { witness: index, table }));
            if state.restart_count < self.bounds.witness_restart_count {
                steps.push(Step::RestartWitness { witness: index });
            }
        }
        if state.term + 1 < self.bounds.term_count {
            steps.push(Step::ElectLeader);
        }
        if usize::from(state.committed.generation) + 1 < self.bounds.witness_sets.len() {
            steps.push(Step::CommitWitnessSet);
        }
        if !self.has_rule(RestartedLeaderTakesNewTerm) {
            steps.push(Step::RestartLeaderInSameTerm);
        }
    }

    fn next_state(&self, previous: &LeaseState, step: Step) -> Option<LeaseState> {
        let mut state = *previous;
        let current_term = usize::from(state.term);
        let election_wait_ticks = self.get_wait_ticks(LeaderWaitsAfterElection, LeaderAddsDriftMargin);
        match step {
            Step::Tick => {
                let leader_timers = state.leaders.iter_mut().map(|leader| &mut leader.wait_ticks);
                let witness_timers = state.witnesses.iter_mut().map(|witness| &mut witness.wait_ticks);
                for ticks in leader_timers.chain(witness_timers).chain([&mut state.lease_ticks]) {
                    *ticks = ticks.saturating_sub(1);
                }
                state.requests.rotate_right(1);
                state.requests[0] = None;
            }
            Step::SendRenewal => {
                // Requests of one tick have one deadline, so the first stands for all of them.
                state.requests[0].get_or_insert(Request { term: state.term, ..Request::default() });
                state.reported_generation = state.reported_generation.max(state.accepted_generation);
            }
            Step::GrantRenewal { term, age } => {
                let leader = &mut state.leaders[usize::from(term)];
                leader.wait_ticks = self.get_wait_ticks(LeaderWaitsAfterRenewal, LeaderAddsDriftMargin);
                state.requests[usize::from(age)].as_mut()?.leader_grants |= 1 << leader.applied.generation;
            }
            Step::ApproveRenewal { witness, generation, age } => {
                state.witnesses[usize::from(witness)].wait_ticks =
                    self.get_wait_ticks(WitnessWaitsAfterApproval, WitnessAddsDriftMargin);
                state.requests[usize::from(age)].as_mut()?.approvals[usize::from(generation)] |= 1 << witness;
            }
            Step::AcceptGrant { generation, age } => self.accept_grant(&mut state, generation, age),
            Step::ElectLeader => {
                let applied = state.leaders[current_term].applied;
                state.term += 1;
                state.leaders[current_term + 1] =
                    Leader { applied, wait_ticks: election_wait_ticks, ..Leader::default() };
            }
            Step::RestartLeaderInSameTerm => {
                let leader = &mut state.leaders[current_term];
                (leader.has_barred, leader.wait_ticks) = (false, election_wait_ticks);
            }
            Step::ApplyLog => {
                let leader = &mut state.leaders[current_term];
                (leader.applied, leader.has_applied_first_entry) = (state.committed, true);
            }
            Step::CommitWitnessSet => state.committed.generation += 1,
            Step::CommitSessionGeneration => {
                state.committed.session_generation = state.committed.session_generation.max(state.reported_generation);
            }
            Step::BarSession { term } => state.leaders[usize::from(term)].has_barred = true,
            Step::ReceiveFence { witness, term } => self.receive_fence(&mut state, witness, term),
            Step::ProposeExpiry { term } => state.leaders[usize::from(term)].has_proposed_expiry = true,
            Step::CommitExpiry { .. } => state.committed.is_expired = true,
            Step::ReceiveTable { witness, table } => {
                self.receive_table(&mut state.witnesses[usize::from(witness)], table);
            }
            Step::RestartWitness { witness } => {
                let witness = &mut state.witnesses[usize::from(witness)];
                *witness = Witness {
                    start_term: state.term,
                    table: None,
                    wait_ticks: self.get_wait_ticks(WitnessWaitsAfterStart, WitnessAddsDriftMargin),
                    tables_in_flight: if self.has_rule(TableEchoesNonce) { 0 } else { witness.tables_in_flight },
                };
                state.restart_count += 1;
            }
        }
        self.send_tables(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY_PROPERTY, |_, state| !state.committed.is_expired || state.lease_ticks == 0),
            Property::<Self>::sometimes(EXPIRY_PROPERTY, |_, state| state.committed.is_expired),
        ]
    }
}

/// Returns the first counterexample at the quick bounds once `rule` is removed.
pub fn find_counterexample(rule: LeaseRule) -> Option<Vec<Step>> {
    let check_bounds = |bounds| LeaseModel { bounds, removed_rule: Some(rule) }.check_safety(1).counterexample;
    Bounds::QUICK.into_iter().find_map(check_bounds)
}
