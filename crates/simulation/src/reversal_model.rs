//! Exhaustive model of one TCP key whose connections change their direction while the VM moves between three hosts.
//!
//! Property: once a host has merged the table in which the last connection opened, its entry has that connection's origin.
//! Any table may be copied to any host at any time, which covers staged, late, relayed and returned tables.

use stateright::{Checker, HasDiscoveries, Model, Property};

const PROPERTY: &str = "the last connection's origin";
const HOST_COUNT: usize = 3;
const MAX_EPOCH: u8 = 3;
const MAX_CONNECTION_COUNT: u8 = 3;

/// What decides between two entries with different origins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeOrder {
    /// The epoch and the time of the first packet.
    Opening,
    OpeningEpoch,
    /// As `Opening`, but a connection in the direction of the existing entry keeps that entry's stamp.
    FirstOpeningInDirection,
    LastUse,
    Record,
    Entry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    is_egress: bool,
    opening: (u8, u8),
    last_use: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReversalState {
    entries: [Option<Entry>; HOST_COUNT],
    /// Whether each table has merged the one in which the last connection opened.
    is_informed: [bool; HOST_COUNT],
    host: usize,
    epoch: u8,
    connection_count: u8,
    is_egress: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Connect { is_egress: bool },
    SendSegment,
    MoveVm { host: usize },
    CopyTable { from: usize, to: usize },
}

impl MergeOrder {
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(PROPERTY).map(|path| path.into_actions())
    }

    fn merge_entries(self, entry: Entry, record: Entry) -> Entry {
        let last_use = entry.last_use.max(record.last_use);
        let is_record_later = match self {
            _ if entry.is_egress == record.is_egress => record.opening > entry.opening,
            Self::Opening | Self::FirstOpeningInDirection => record.opening > entry.opening,
            Self::OpeningEpoch => record.opening.0 >= entry.opening.0,
            Self::LastUse => record.last_use >= entry.last_use,
            Self::Record => true,
            Self::Entry => false,
        };
        Entry { last_use, ..if is_record_later { record } else { entry } }
    }
}

impl Model for MergeOrder {
    type State = ReversalState;
    type Action = Step;

    fn init_states(&self) -> Vec<ReversalState> {
        vec![ReversalState::default()]
    }

    fn actions(&self, state: &ReversalState, steps: &mut Vec<Step>) {
        steps.push(Step::SendSegment);
        if state.connection_count < MAX_CONNECTION_COUNT {
            steps.extend([false, true].map(|is_egress| Step::Connect { is_egress }));
        }
        for host in 0..HOST_COUNT {
            steps.extend((state.epoch < MAX_EPOCH).then_some(Step::MoveVm { host }));
            steps.extend((0..HOST_COUNT).map(|to| Step::CopyTable { from: host, to }));
        }
    }

    fn next_state(&self, previous: &ReversalState, step: Step) -> Option<ReversalState> {
        let mut state = *previous;
        let entry = &mut state.entries[state.host];
        match step {
            Step::Connect { is_egress } => {
                let reused =
                    entry.filter(|entry| entry.is_egress == is_egress && *self == Self::FirstOpeningInDirection);
                let opening = reused.map_or((state.epoch, state.connection_count), |entry| entry.opening);
                *entry = Some(Entry { is_egress, opening, last_use: state.epoch });
                (state.connection_count, state.is_egress) = (state.connection_count + 1, is_egress);
                state.is_informed = std::array::from_fn(|host| host == state.host);
            }
            Step::SendSegment => entry.as_mut()?.last_use = state.epoch,
            Step::MoveVm { host } => (state.host, state.epoch) = (host, state.epoch + 1),
            Step::CopyTable { from, to } => {
                let record = state.entries[from]?;
                state.entries[to] = Some(state.entries[to].map_or(record, |entry| self.merge_entries(entry, record)));
                state.is_informed[to] |= state.is_informed[from];
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(PROPERTY, |_, state| {
            let has_origin = |host: usize| state.entries[host].is_some_and(|entry| entry.is_egress == state.is_egress);
            (0..HOST_COUNT).all(|host| !state.is_informed[host] || has_origin(host))
        })]
    }
}
