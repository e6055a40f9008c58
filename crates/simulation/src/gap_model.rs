//! Exhaustive model of one flow that does not show its origin, in a table with gaps.
//!
//! Property: the table forwards no packet that a table which loses nothing would drop. That reference sees the packets that
//! the real table forwards. Directions are indexes, and a set of origins has one bit for each.

use stateright::{Checker, HasDiscoveries, Model, Property};

const PROPERTY: &str = "no packet that the reference drops";
const TIMEOUT: u8 = 2;
const BOTH_ORIGINS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Action {
    Allow,
    Stateless,
    #[default]
    Deny,
}

/// The removal of one rule of the design.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    StatelessReverseRuleLeavesOriginCertain,
    StatelessPacketCreatesNoEntry,
    StatelessPacketRestartsTimeout,
    StatelessPacketKeepsProvisionalOrigin,
    RevocationAgesFromCommit,
    LossStartsAtCurrentVersion,
    LossDoesNotMoveWithTable,
    LateGapDoesNotMoveWithTable,
    LateTableOmitsExpiredEntries,
    LateTableOmitsEndedGaps,
}

/// `origins` is 0 if there is no entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    origins: u8,
    remaining_time: u8,
}

/// The remaining time for each origin.
type Gap = [u8; 2];

/// The store's record of a removed `allow` rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Revocation {
    remaining_time: u8,
    is_after_gap_start: bool,
    is_after_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Table {
    entry: Entry,
    loss: Gap,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LateTable {
    table: Table,
    /// Whether it had the entry, and a gap, when its gate closed.
    had_entry: bool,
    had_gap: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct GapState {
    actions: [Action; 2],
    /// The direction, action and age of a committed change that the host does not enforce yet.
    pending_change: Option<(u8, Action, u8)>,
    revocations: [Revocation; 2],
    reference_entry: Entry,
    table: Table,
    late_gap: Gap,
    staged_copy: Option<Table>,
    late_table: Option<LateTable>,
    /// The first packet's origin, if only `late_gap` gave the entry both origins.
    provisional_origin: u8,
    has_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    AdvanceTime,
    SendPacket { direction: usize },
    CommitChange { direction: u8, action: Action },
    ApplyChange,
    LoseTable,
    EvictEntry,
    CopyTable,
    HandOff,
    CutOverLate,
    DeliverLateTable,
}

#[derive(Clone, Copy, Debug)]
pub struct GapModel {
    pub mutation: Option<Mutation>,
    /// Whether a host can enforce a change later than its commit.
    pub has_lagging_host: bool,
    pub has_migrations: bool,
}

fn join_gaps(first: Gap, second: Gap) -> Gap {
    [first[0].max(second[0]), first[1].max(second[1])]
}

fn age_gap(gap: Gap) -> Gap {
    gap.map(|time| time.saturating_sub(1))
}

impl Entry {
    fn advance_time(self) -> Self {
        if self.remaining_time > 1 { Self { remaining_time: self.remaining_time - 1, ..self } } else { Self::default() }
    }

    fn list_origins(self) -> impl Iterator<Item = usize> {
        (0..2).filter(move |origin| self.origins >> origin & 1 == 1)
    }

    fn is_forwarded(self, actions: [Action; 2], direction: usize) -> bool {
        let has_own_rule = actions[direction] != Action::Deny;
        let is_permitted =
            |origin| actions[origin] == Action::Allow || actions[origin] == Action::Stateless && has_own_rule;
        (self.origins != 0 || has_own_rule) && self.list_origins().all(is_permitted)
    }
}

impl Table {
    fn advance_time(self) -> Self {
        Self { entry: self.entry.advance_time(), loss: age_gap(self.loss) }
    }
}

impl GapState {
    fn update_revocations(&mut self, update: impl Fn(&mut Revocation)) {
        for revocation in &mut self.revocations {
            update(revocation);
            if revocation.remaining_time == 0 {
                *revocation = Revocation::default();
            }
        }
    }

    fn advance_time(&mut self) {
        self.pending_change.iter_mut().for_each(|(_, _, age)| *age = TIMEOUT.min(*age + 1));
        self.provisional_origin *= u8::from(self.table.entry.remaining_time > 1);
        (self.reference_entry, self.late_gap) = (self.reference_entry.advance_time(), age_gap(self.late_gap));
        let late_table = self.late_table.as_mut().map(|late| &mut late.table);
        for table in [Some(&mut self.table), self.staged_copy.as_mut(), late_table].into_iter().flatten() {
            *table = table.advance_time();
        }
        self.update_revocations(|revocation| revocation.remaining_time = revocation.remaining_time.saturating_sub(1));
    }
}

impl GapModel {
    /// Returns the steps to a wrongly forwarded packet, and the number of states searched.
    pub fn find_counterexample(self) -> (Option<Vec<Step>>, usize) {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        (checker.discovery(PROPERTY).map(|path| path.into_actions()), checker.unique_state_count())
    }

    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn record_packet(&self, entry: Entry, actions: [Action; 2], direction: usize) -> Entry {
        if entry.origins == 0 && actions[direction] == Action::Allow {
            return Entry { origins: 1 << direction, remaining_time: TIMEOUT };
        }
        let is_tracked =
            |origin| actions[origin] == Action::Allow || self.has(Mutation::StatelessPacketRestartsTimeout);
        if entry.list_origins().any(is_tracked) { Entry { remaining_time: TIMEOUT, ..entry } } else { entry }
    }

    /// Returns `None` if the packet is dropped.
    fn send_packet(&self, state: &mut GapState, direction: usize) -> Option<()> {
        let (mut entry, actions, reverse) = (state.table.entry, state.actions, 1 - direction);
        entry.is_forwarded(actions, direction).then_some(())?;
        let is_record_read =
            actions[reverse] == Action::Deny || !self.has(Mutation::StatelessReverseRuleLeavesOriginCertain);
        let may_have_allowed =
            actions[reverse] == Action::Allow || state.revocations[reverse].is_after_gap_start && is_record_read;
        if entry.origins == 0 && join_gaps(state.table.loss, state.late_gap)[reverse] > 0 && may_have_allowed {
            (actions[reverse] != Action::Deny).then_some(())?;
            if actions[direction] == Action::Allow || !self.has(Mutation::StatelessPacketCreatesNoEntry) {
                entry = Entry { origins: BOTH_ORIGINS, remaining_time: TIMEOUT };
                state.provisional_origin = u8::from(state.table.loss[reverse] == 0) << direction;
            }
        }
        if actions.contains(&Action::Stateless) && !self.has(Mutation::StatelessPacketKeepsProvisionalOrigin) {
            state.provisional_origin = 0;
        }
        state.has_violation = !state.reference_entry.is_forwarded(actions, direction);
        state.table.entry = self.record_packet(entry, actions, direction);
        state.reference_entry = self.record_packet(state.reference_entry, actions, direction);
        Some(())
    }

    fn apply_change(&self, state: &mut GapState) -> Option<()> {
        let (direction, action, age) = state.pending_change.take()?;
        if std::mem::replace(&mut state.actions[usize::from(direction)], action) == Action::Allow {
            let remaining_time = TIMEOUT - if self.has(Mutation::RevocationAgesFromCommit) { age } else { 0 };
            state.revocations[usize::from(direction)] =
                Revocation { remaining_time, is_after_gap_start: true, is_after_copy: true };
        }
        state.update_revocations(|_| ());
        Some(())
    }

    fn record_loss(&self, state: &mut GapState, gap: Gap) {
        if gap != [0; 2] {
            state.table.loss = join_gaps(state.table.loss, gap);
            state.update_revocations(|revocation| {
                revocation.is_after_gap_start = !self.has(Mutation::LossStartsAtCurrentVersion)
            });
        }
    }

    fn deliver_late_table(&self, state: &mut GapState) -> Option<()> {
        let LateTable { table: Table { entry: record, loss }, had_entry, had_gap } = state.late_table.take()?;
        let (entry, provisional_origin) = (&mut state.table.entry, std::mem::take(&mut state.provisional_origin));
        let may_be_forgotten = had_entry && !self.has(Mutation::LateTableOmitsExpiredEntries)
            || had_gap && !self.has(Mutation::LateTableOmitsEndedGaps)
            || loss != [0; 2];
        entry.origins = match provisional_origin {
            0 => entry.origins | record.origins,
            _ if record.origins != 0 => record.origins,
            _ if may_be_forgotten => entry.origins,
            origin => origin,
        };
        entry.remaining_time = entry.remaining_time.max(record.remaining_time);
        state.late_gap = [0; 2];
        self.record_loss(state, loss);
        Some(())
    }
}

impl Model for GapModel {
    type State = GapState;
    type Action = Step;

    fn init_states(&self) -> Vec<GapState> {
        vec![GapState::default()]
    }

    fn actions(&self, state: &GapState, steps: &mut Vec<Step>) {
        steps.extend([Step::AdvanceTime, Step::ApplyChange, Step::LoseTable, Step::EvictEntry]);
        for (direction, current) in (0..).zip(state.actions) {
            steps.push(Step::SendPacket { direction: direction.into() });
            let actions = [Action::Allow, Action::Stateless, Action::Deny].into_iter();
            let actions = actions.filter(|&action| action != current && state.pending_change.is_none());
            steps.extend(actions.map(|action| Step::CommitChange { direction, action }));
        }
        if self.has_migrations {
            steps.extend([Step::CopyTable, Step::HandOff, Step::CutOverLate, Step::DeliverLateTable]);
        }
    }

    fn next_state(&self, previous: &GapState, step: Step) -> Option<GapState> {
        let mut state = *previous;
        let own_gap = join_gaps(state.table.loss, state.late_gap);
        // The next host gets a late gap only with the handoff, and otherwise has its own.
        let moved_loss = if self.has(Mutation::LossDoesNotMoveWithTable) { [0; 2] } else { state.table.loss };
        match step {
            Step::AdvanceTime => state.advance_time(),
            Step::SendPacket { direction } => self.send_packet(&mut state, direction)?,
            Step::CommitChange { direction, action } => {
                state.pending_change = Some((direction, action, 0));
                if !self.has_lagging_host {
                    self.apply_change(&mut state)?;
                }
            }
            Step::ApplyChange => self.apply_change(&mut state)?,
            Step::LoseTable | Step::EvictEntry => {
                let Entry { origins, remaining_time } = std::mem::take(&mut state.table.entry);
                let evicted = [0, 1].map(|origin| remaining_time * (origins >> origin & 1));
                state.provisional_origin = 0;
                self.record_loss(&mut state, if step == Step::LoseTable { [TIMEOUT; 2] } else { evicted });
            }
            Step::CopyTable => {
                state.staged_copy = Some(Table { loss: moved_loss, ..state.table });
                state.update_revocations(|revocation| {
                    revocation.is_after_copy = own_gap != [0; 2] && revocation.is_after_gap_start
                });
            }
            Step::HandOff => {
                (state.table.loss, state.staged_copy) = (moved_loss, None);
                state.provisional_origin = 0;
                if self.has(Mutation::LateGapDoesNotMoveWithTable) {
                    state.late_gap = [0; 2];
                }
            }
            Step::CutOverLate => {
                let table = Table { loss: own_gap, ..std::mem::replace(&mut state.table, state.staged_copy.take()?) };
                state.late_table =
                    Some(LateTable { table, had_entry: table.entry.origins != 0, had_gap: own_gap != [0; 2] });
                (state.late_gap, state.provisional_origin) = ([TIMEOUT; 2], 0);
                state.update_revocations(|revocation| {
                    revocation.is_after_gap_start = std::mem::take(&mut revocation.is_after_copy)
                });
            }
            Step::DeliverLateTable => self.deliver_late_table(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(PROPERTY, |_, state| !state.has_violation)]
    }
}
