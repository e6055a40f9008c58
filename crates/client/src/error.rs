//! Failures of a client call.

use crate::types::{ChangeState, Problem};

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The server answered with problem details, or a write was sent and no node said what became of it (504).
    #[error("{} (HTTP {})", .0.detail, .0.status)]
    Problem(Box<Problem>),
    /// No node answered in time.
    #[error("no store node answered: {0}")]
    Unreachable(String),
    #[error("the agent at {} did not answer: {reason}", socket.display())]
    AgentUnreachable { socket: std::path::PathBuf, reason: String },
    #[error("invalid client configuration: {0}")]
    Configuration(String),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

impl ClientError {
    pub fn get_problem(&self) -> Option<&Problem> {
        match self {
            Self::Problem(problem) => Some(problem),
            _ => None,
        }
    }

    /// Returns the HTTP status, if the server answered.
    pub fn get_status(&self) -> Option<u16> {
        self.get_problem().map(|problem| problem.status)
    }

    /// Returns whether a write that failed with this error certainly changed nothing.
    pub fn is_definite_refusal(&self) -> bool {
        match self {
            Self::Problem(problem) => !matches!(problem.state, Some(ChangeState::Committed | ChangeState::Unknown)),
            Self::Configuration(_) => true,
            Self::Unreachable(_) | Self::AgentUnreachable { .. } | Self::InvalidResponse(_) => false,
        }
    }
}
