//! Exhaustive model of the revisions of three voters' logs, under elections, uncommitted tails, lost disks and an upgrade.
//!
//! A log is replicated whole, so an entry commits with its first copy. A deposed leader's late entries are appended before
//! the election instead, which gives the same logs. A voter that receives no copy stands for an old disk image.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

const VOTER_COUNT: usize = 3;
const STRIDE: u16 = 3;
/// The limit of uncommitted revisions.
const WINDOW: u16 = STRIDE - 1;
const TERMS_PER_ERA: u16 = 100;
/// A leader's wall clock is right, or this far ahead. A recovery takes longer than that. The unit of time is one revision.
const CLOCK_ERROR: u16 = STRIDE + 4;

/// What a counterexample shows.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::IntoStaticStr, strum::VariantArray)]
pub enum Violation {
    /// Two entries of an era have one revision. Exempt are those before the upgrade is confirmed, and those from an
    /// uncommitted skip on, which are no writes.
    SharedRevision,
    /// A serving log answers for the revision of a lost write, as if it had that write.
    LostWriteAnswered,
    /// A surviving write has the revision of a lost one, and so its version or epoch. Exempt is a disk from before the upgrade.
    LostWriteMatched,
    /// A revision is ahead of the wall clock, and so of a later skip or restore.
    AheadOfClock,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Rule {
    /// A term's first entry advances the revision by a stride.
    Stride,
    /// It adds a stride for each term since the previous entry, also for those that left no entry in this log.
    EveryTermCounts,
    /// It adds nothing else, so repeated elections do not lengthen a tail.
    NothingButStrides,
    /// An era's first entry counts terms too.
    FirstEntryOfEra,
    /// It counts them only from the start of the era.
    OnlyTermsOfEra,
    /// A leader limits its uncommitted revisions.
    Window,
    /// The limit counts each revision of a batch.
    BatchWeight,
    /// A leader proposes nothing until the first entry of its term is committed.
    FirstEntryCommitted,
    /// A term lasts at least as long as the clock takes for a stride.
    TermInterval,
    /// A revision inside a stride is refused.
    GapRefused,
    /// A skip covers every era since the last one that was verified, also one that has skipped.
    UnverifiedEraCovered,
    /// A recovery trusts a tail only after an entry that proves the upgrade committed.
    UpgradeConfirmed,
}

#[derive(Clone, Copy, Debug)]
pub struct StrideModel {
    pub removed_rule: Option<Rule>,
    /// Whether the log starts without strides.
    pub has_upgrade: bool,
    /// The number of revisions in the largest batch.
    pub batch_limit: u16,
    pub election_limit: u8,
    pub write_limit: u8,
    pub recovery_limit: u8,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Kind {
    Blank,
    Write { revision_count: u16 },
    Skip { clock_error: u16 },
    Verify,
    RaiseLevel,
    ConfirmLevel,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Elect {
        voter: usize,
    },
    Append(Kind),
    Replicate {
        voter: usize,
    },
    /// The disk of `voter` is the most advanced one that returns.
    Recover {
        voter: usize,
    },
}

/// An entry's term and last revision identify it. It has the revisions from `first` through `last`.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Entry {
    term: u16,
    last: u16,
    first: u16,
    kind: Kind,
}

impl Entry {
    fn get_era(&self) -> u16 {
        self.term / TERMS_PER_ERA
    }

    fn is_write(&self) -> bool {
        matches!(self.kind, Kind::Write { .. })
    }

    fn is_skip(&self) -> bool {
        matches!(self.kind, Kind::Skip { .. })
    }

    fn overlaps(&self, other: &Self) -> bool {
        self != other && self.first <= other.last && other.first <= self.last
    }
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct StrideState {
    logs: [Vec<Entry>; VOTER_COUNT],
    term: u16,
    leader: Option<usize>,
    /// The length of the leader's log that it knows to be committed.
    committed_length: usize,
    /// No log that ends earlier can win an election after a recovery.
    required_entry: Option<Entry>,
    time: u16,
    /// The entries of this era that [`Violation::SharedRevision`] covers.
    appended: BTreeSet<Entry>,
    /// The writes whose revisions clients hold.
    answered: BTreeSet<Entry>,
    /// A recovery has continued from a log that did not prove the upgrade.
    has_old_recovery: bool,
    election_count: u8,
    write_count: u8,
    recovery_count: u8,
}

impl StrideModel {
    /// Returns the shortest counterexample, or else the number of states.
    pub fn check(self, violations: &[Violation]) -> Result<usize, (Violation, Vec<Step>)> {
        let names = violations.iter().map(|violation| violation.into()).collect();
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf(names)).spawn_bfs().join();
        let find_path = |&violation: &Violation| Some((violation, checker.discovery(violation.into())?.into_actions()));
        violations.iter().find_map(find_path).map_or(Ok(checker.unique_state_count()), Err)
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn has_strides(&self, log: &[Entry]) -> bool {
        !self.has_upgrade || log.iter().any(|entry| entry.kind == Kind::RaiseLevel)
    }

    fn is_confirmed(&self, log: &[Entry]) -> bool {
        !self.has_upgrade || log.iter().any(|entry| entry.kind == Kind::ConfirmLevel)
    }

    fn count_first_entry_revisions(&self, log: &[Entry], term: u16) -> u16 {
        let (previous_term, era_start) = (log.last().map_or(0, |entry| entry.term), term - term % TERMS_PER_ERA);
        let is_new_era = previous_term < era_start;
        if !self.has_strides(log) || !self.has_rule(Rule::Stride) || is_new_era && !self.has_rule(Rule::FirstEntryOfEra)
        {
            return 1;
        }
        let term_count = match self.removed_rule {
            Some(Rule::EveryTermCounts) => 1,
            Some(Rule::OnlyTermsOfEra) => term - previous_term,
            _ => term - previous_term.max(era_start),
        };
        term_count * STRIDE + u16::from(!self.has_rule(Rule::NothingButStrides))
    }

    fn list_proposals(&self, state: &StrideState, log: &[Entry]) -> Vec<Kind> {
        let (committed, tail) = log.split_at(state.committed_length);
        let era = state.term / TERMS_PER_ERA;
        let has_skip = |log: &[Entry]| log.iter().any(|entry| entry.is_skip() && entry.get_era() == era);
        let is_verified = |log: &[Entry]| find_verified_era(log) == era;
        let mut kinds = Vec::new();
        if era > 0 && !has_skip(log) {
            kinds.extend([0, CLOCK_ERROR].map(|clock_error| Kind::Skip { clock_error }));
        } else if has_skip(committed) && !is_verified(log) {
            kinds.push(Kind::Verify);
        }
        if !self.has_strides(log) {
            kinds.push(Kind::RaiseLevel);
        } else if self.has_strides(committed) && is_verified(committed) && !self.is_confirmed(log) {
            kinds.push(Kind::ConfirmLevel);
        }
        if is_verified(committed) && state.write_count < self.write_limit {
            kinds.extend((1..=self.batch_limit).map(|revision_count| Kind::Write { revision_count }));
        }
        let get_weight = |kind: Kind| match kind {
            Kind::Write { revision_count } if self.has_rule(Rule::BatchWeight) => revision_count,
            kind => u16::from(kind != Kind::Blank),
        };
        let weight: u16 =
            tail.iter().filter(|entry| entry.term == state.term).map(|entry| get_weight(entry.kind)).sum();
        let has_window = self.has_rule(Rule::Window) && self.has_strides(log);
        let may_propose = !committed.is_empty() || !self.has_rule(Rule::FirstEntryCommitted);
        kinds.retain(|&kind| may_propose && (!has_window || weight + get_weight(kind) <= WINDOW));
        kinds
    }

    fn append_entry(&self, state: &mut StrideState, leader: usize, kind: Kind) {
        let log = &mut state.logs[leader];
        let previous = log.last().map_or(0, |entry| entry.last);
        let (duration, last) = match kind {
            Kind::Blank => (
                if self.has_rule(Rule::TermInterval) { STRIDE + 1 } else { 1 },
                previous + self.count_first_entry_revisions(log, state.term),
            ),
            Kind::Write { revision_count } => (revision_count, previous + revision_count),
            Kind::Skip { clock_error } => (1, (state.time + 1 + clock_error).max(previous + 1)),
            _ => (1, previous + 1),
        };
        let first = if matches!(kind, Kind::Write { .. }) { previous + 1 } else { last };
        let entry = Entry { term: state.term, last, first, kind };
        let is_confirmed = self.is_confirmed(log);
        log.push(entry);
        state.time += duration;
        state.write_count += u8::from(entry.is_write());
        let era = entry.get_era();
        let skip_index = log.iter().position(|entry| entry.is_skip() && entry.get_era() == era);
        if is_confirmed && skip_index.is_none_or(|index| index < state.committed_length) {
            state.appended.insert(entry);
        }
    }

    /// Returns whether the API refuses `revision` with 410.
    fn is_refused(&self, log: &[Entry], revision: u16) -> bool {
        let is_skipped = |(index, skip): (usize, &Entry)| {
            let earlier = &log[..index];
            let skipped_era = earlier.iter().rfind(|entry| entry.is_skip()).map_or(0, Entry::get_era);
            let era = if self.has_rule(Rule::UnverifiedEraCovered) { find_verified_era(earlier) } else { skipped_era };
            let is_trusted = if self.has_rule(Rule::UpgradeConfirmed) {
                self.is_confirmed(earlier)
            } else {
                self.has_strides(earlier)
            };
            // The old recovery covers every entry that is not proven committed, and the model has no such proof.
            let last_kept = earlier.iter().rfind(|entry| is_trusted && entry.get_era() <= era);
            skip.is_skip() && (last_kept.map_or(0, |entry| entry.last) + 1..skip.last).contains(&revision)
        };
        let is_in_gap = log.iter().all(|entry| !(entry.first..=entry.last).contains(&revision));
        log.iter().enumerate().any(is_skipped) || is_in_gap && self.has_rule(Rule::GapRefused)
    }

    fn is_violated(&self, state: &StrideState, violation: Violation) -> bool {
        let log = state.leader.map_or(&[][..], |leader| &state.logs[leader][..state.committed_length]);
        let last_revision = log.last().map_or(0, |entry| entry.last);
        let is_serving = find_verified_era(log) == state.term / TERMS_PER_ERA;
        let mut lost_writes = state.answered.iter().filter(|write| is_serving && !log.contains(write));
        match violation {
            Violation::SharedRevision => {
                state.appended.iter().any(|entry| state.appended.iter().any(|other| entry.overlaps(other)))
            }
            Violation::LostWriteAnswered => lost_writes
                .flat_map(|write| write.first..=write.last.min(last_revision))
                .any(|revision| !self.is_refused(log, revision)),
            Violation::LostWriteMatched => lost_writes.any(|write| {
                !state.has_old_recovery && log.iter().any(|entry| entry.is_write() && entry.overlaps(write))
            }),
            Violation::AheadOfClock => state.logs.iter().flatten().any(|entry| entry.last > state.time + CLOCK_ERROR),
        }
    }
}

fn find_verified_era(log: &[Entry]) -> u16 {
    log.iter().rfind(|entry| entry.kind == Kind::Verify).map_or(0, Entry::get_era)
}

impl Model for StrideModel {
    type State = StrideState;
    type Action = Step;

    fn init_states(&self) -> Vec<StrideState> {
        vec![StrideState::default()]
    }

    fn actions(&self, state: &StrideState, steps: &mut Vec<Step>) {
        for (voter, log) in state.logs.iter().enumerate() {
            // Voters with equal logs are interchangeable, unless one of them leads.
            let is_equal = |other: usize| state.logs[other] == *log && state.leader != Some(other);
            if state.leader != Some(voter) && (0..voter).any(is_equal) {
                continue;
            }
            let vote_count = state.logs.iter().filter(|other| other.last() <= log.last()).count();
            let may_win = vote_count > VOTER_COUNT / 2 && log.last() >= state.required_entry.as_ref();
            let has_election = state.election_count < self.election_limit;
            steps.extend((may_win && has_election).then_some(Step::Elect { voter }));
            let may_recover = has_election && !log.is_empty() && state.recovery_count < self.recovery_limit;
            steps.extend(may_recover.then_some(Step::Recover { voter }));
            let is_behind = state.leader.is_some_and(|leader| state.logs[leader] != *log);
            steps.extend(is_behind.then_some(Step::Replicate { voter }));
        }
        if let Some(leader) = state.leader {
            steps.extend(self.list_proposals(state, &state.logs[leader]).into_iter().map(Step::Append));
        }
    }

    fn next_state(&self, state: &StrideState, step: Step) -> Option<StrideState> {
        let mut state = state.clone();
        match step {
            Step::Elect { voter } => {
                (state.term, state.leader, state.committed_length) = (state.term + 1, Some(voter), 0);
                state.election_count += 1;
                self.append_entry(&mut state, voter, Kind::Blank);
            }
            Step::Append(kind) => {
                let leader = state.leader?;
                self.append_entry(&mut state, leader, kind);
            }
            Step::Replicate { voter } => {
                state.logs[voter] = state.logs[state.leader?].clone();
                state.committed_length = state.logs[voter].len();
                state.answered.extend(state.logs[voter].iter().filter(|entry| entry.is_write()));
            }
            Step::Recover { voter } => {
                let log = state.logs[voter].clone();
                state
                    .logs
                    .iter_mut()
                    .filter(|other| other.last() > log.last())
                    .for_each(|other| other.clone_from(&log));
                state.recovery_count += 1;
                state.term = u16::from(state.recovery_count) * TERMS_PER_ERA;
                (state.leader, state.committed_length, state.required_entry) = (None, 0, log.last().copied());
                state.has_old_recovery |= !self.is_confirmed(&log);
                state.time += CLOCK_ERROR;
                state.appended.clear();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Violation::*;
        vec![
            Property::<Self>::always(SharedRevision.into(), |model, state| !model.is_violated(state, SharedRevision)),
            Property::<Self>::always(LostWriteAnswered.into(), |model, state| {
                !model.is_violated(state, LostWriteAnswered)
            }),
            Property::<Self>::always(LostWriteMatched.into(), |model, state| {
                !model.is_violated(state, LostWriteMatched)
            }),
            Property::<Self>::always(AheadOfClock.into(), |model, state| !model.is_violated(state, AheadOfClock)),
        ]
    }
}
