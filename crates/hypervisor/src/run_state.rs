//! Whether the guest was running when QEMU stopped it for the last part of the copy. Neither process reports that later.

use serde::{Deserialize, Serialize};

use crate::qmp::Event;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    Running,
    Paused,
}

impl RunState {
    /// `status` is that of `query-status`. A guest in `io-error` counts as running, because `cont` retries its request.
    pub fn from_status(status: &str) -> Self {
        if matches!(status, "running" | "suspended" | "io-error") { Self::Running } else { Self::Paused }
    }
}

/// What one uninterrupted QMP connection to the source has shown.
///
/// The owner's `stop` and QEMU's own send the same event. QEMU's own is directly followed by the switchover, and the
/// owner's by at least one more pass over the memory. So the order of the events decides, however late they are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Observation {
    #[default]
    Unknown,
    /// The guest's state before the last part of the copy.
    Current(RunState),
    Stopped,
    /// Before version 10, QEMU has no event for the switchover, so this pass may be the last part of the copy.
    StoppedBeforePass,
    /// The guest's state at the switchover.
    Final(RunState),
}

impl Observation {
    pub fn apply_event(self, event: Event) -> Self {
        match (event, self) {
            (Event::Resume, _) => Self::Current(RunState::Running),
            (Event::Stop, _) => Self::Stopped,
            (Event::Pass, Self::Stopped) => Self::StoppedBeforePass,
            (Event::Switchover, Self::StoppedBeforePass) => Self::Final(RunState::Paused),
            (Event::Switchover, _) => self.finalize(),
            (Event::Pass, _) | (Event::ConnectionLoss, Self::Final(_)) => self,
            (Event::ConnectionLoss, _) => Self::Unknown,
        }
    }

    /// `status` is a result of `query-status` that came after all applied events.
    pub fn apply_status(self, status: &str) -> Self {
        match status {
            "finish-migrate" | "postmigrate" => self.finalize(),
            _ => Self::Current(RunState::from_status(status)),
        }
    }

    pub fn get_final_state(self) -> Option<RunState> {
        if let Self::Final(run_state) = self { Some(run_state) } else { None }
    }

    fn finalize(self) -> Self {
        match self {
            Self::Unknown | Self::Final(_) => self,
            Self::Current(run_state) => Self::Final(run_state),
            Self::Stopped | Self::StoppedBeforePass => Self::Final(RunState::Running),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Event::{ConnectionLoss, Pass, Resume, Stop, Switchover};
    use super::RunState::{Paused, Running};
    use super::*;

    #[test]
    fn events_between_two_polls_decide_the_run_state() {
        let cases: [(&str, &[Event], _); 9] = [
            ("running", &[Pass, Stop, Switchover, Pass], Some(Running)),
            ("running", &[Stop, Pass, Switchover, Pass], Some(Paused)),
            ("running", &[Stop, Pass, Resume, Pass, Stop, Switchover, Pass], Some(Running)),
            ("paused", &[Pass, Switchover, Pass], Some(Paused)),
            ("paused", &[Resume, Pass, Stop, Switchover, Pass], Some(Running)),
            ("running", &[Pass, Stop, Pass], Some(Running)),
            ("running", &[Pass, Stop, Switchover, ConnectionLoss], Some(Running)),
            ("running", &[Pass, ConnectionLoss], None),
            ("finish-migrate", &[Pass], None),
        ];
        for (status, events, expected) in cases {
            let start = Observation::Unknown.apply_status(status);
            let end = events.iter().copied().fold(start, Observation::apply_event).apply_status("postmigrate");
            assert_eq!(end.get_final_state(), expected, "{status}, then {events:?}");
        }
    }
}
