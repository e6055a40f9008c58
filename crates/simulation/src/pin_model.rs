//! Exhaustive model of one TCP key whose copy a staged target may follow at any time.
//!
//! Property: while the source has a connection, the target has no copy with the other origin. Origins are `true` for egress.

use stateright::{Checker, HasDiscoveries, Model, Property};

const PROPERTY: &str = "no copy has the other origin";
const MAX_MESSAGE_COUNT: usize = 4;

/// How long the source refuses a connection against the origin of an exported entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinRule {
    /// Until the target has answered a request that followed the entry's removal.
    UntilConfirmation,
    UntilAnyConfirmation,
    UntilExport,
    UntilRemoval,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    /// The source's entry, or its removal.
    Record(Option<bool>),
    Request,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PinState {
    entry: Option<bool>,
    is_exported: bool,
    /// The origin of a removed entry, before and after the request that covers it.
    pins: [Option<bool>; 2],
    is_unanswered: bool,
    link: Vec<Message>,
    copy: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Connect { is_egress: bool },
    RemoveEntry,
    Export,
    DeliverMessage,
    ReceiveAnswer,
    FailLink,
}

impl PinRule {
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(PROPERTY).map(|path| path.into_actions())
    }
}

impl Model for PinRule {
    type State = PinState;
    type Action = Step;

    fn init_states(&self) -> Vec<PinState> {
        vec![PinState::default()]
    }

    fn actions(&self, state: &PinState, steps: &mut Vec<Step>) {
        steps.extend([false, true].map(|is_egress| Step::Connect { is_egress }));
        steps.extend([Step::RemoveEntry, Step::FailLink]);
        steps.extend((state.link.len() < MAX_MESSAGE_COUNT).then_some(Step::Export));
        steps.extend((!state.link.is_empty()).then_some(Step::DeliverMessage));
        steps.extend((state.is_unanswered && !state.link.contains(&Message::Request)).then_some(Step::ReceiveAnswer));
    }

    fn next_state(&self, previous: &PinState, step: Step) -> Option<PinState> {
        let mut state = previous.clone();
        match step {
            Step::Connect { is_egress } => {
                let opposite = Some(!is_egress);
                let is_pinned = state.is_exported && state.entry == opposite || state.pins.contains(&opposite);
                state.entry = Some((!is_pinned).then_some(is_egress)?);
            }
            Step::RemoveEntry => {
                let origin = state.entry.take()?;
                if std::mem::take(&mut state.is_exported) && *self != Self::UntilRemoval {
                    state.pins[0] = Some(origin);
                }
            }
            Step::Export => {
                state.link.push(Message::Record(state.entry));
                state.is_exported = state.entry.is_some();
                if *self == Self::UntilExport {
                    state.pins = [None; 2];
                } else if !std::mem::replace(&mut state.is_unanswered, true) {
                    state.pins = [None, state.pins[0].or(state.pins[1])];
                    state.link.push(Message::Request);
                }
            }
            Step::DeliverMessage => {
                if let Message::Record(record) = state.link.remove(0) {
                    state.copy = record;
                }
            }
            Step::ReceiveAnswer => {
                state.is_unanswered = false;
                state.pins = [state.pins[0].filter(|_| *self != Self::UntilAnyConfirmation), None];
            }
            Step::FailLink => (state.link, state.is_unanswered) = (Vec::new(), false),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(PROPERTY, |_, state| {
            state.entry.zip(state.copy).is_none_or(|(origin, copied_origin)| origin == copied_origin)
        })]
    }
}
