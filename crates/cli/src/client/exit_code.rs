//! Turns a failure into a message and an exit code that scripts can branch on.

use std::process::ExitCode;

use epochwall_client::ClientError;
use epochwall_client::types::Problem;

use super::output::{escape_control_characters, print_diagnostic};

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  Success
  1  Any other failure, such as an invalid file
  2  Invalid command line
  3  Not found
  4  Refused: invalid, conflicting or over a quota; nothing changed
  5  The token is invalid or lacks permission
  6  Not confirmed in time; the change is committed or may yet be
  7  The cluster or a queried host is unreachable, there is no quorum, or the cluster limits this tenant's rate";

/// A command line that is well-formed but incomplete.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// A command that has changed nothing, because it would do harm.
#[derive(Debug, thiserror::Error)]
#[error("nothing was changed: {0}")]
pub struct RefusalError(pub String);

/// The context of an error that came after the change was committed.
#[derive(Debug, thiserror::Error)]
#[error("the change is not confirmed; `epochwall cluster wait {revision}` keeps waiting")]
pub struct UnconfirmedChange {
    pub revision: u64,
}

/// A committed change that has not taken effect within the timeout.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PendingError(pub String);

#[derive(Debug, thiserror::Error)]
#[error("the node that answered has no leader, so this status may be stale; a majority of the voters must run")]
pub struct NoLeaderError;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SuspensionError(pub String);

/// An answer that is incomplete, because a host has not given its state.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UnknownStateError(pub String);

pub fn report_error(error: &anyhow::Error) -> ExitCode {
    let lines: Vec<_> = format!("{error:#}").lines().map(escape_control_characters).collect();
    print_diagnostic(&format!("error: {}", lines.join("\n")));
    ExitCode::from(match error.downcast_ref::<ClientError>() {
        _ if is_unconfirmed(error) => 6,
        Some(ClientError::Problem(problem)) => get_problem_exit_code(problem),
        Some(ClientError::Unreachable(_) | ClientError::AgentUnreachable { .. }) => 7,
        None if error.is::<NoLeaderError>() || error.is::<SuspensionError>() || error.is::<UnknownStateError>() => 7,
        None if error.is::<RefusalError>() || error.is::<epochwall_host_network::PlugRefusal>() => 4,
        None if error.is::<UsageError>() => 2,
        _ => 1,
    })
}

/// Whether the failed write is committed or may yet be.
pub fn is_unconfirmed(error: &anyhow::Error) -> bool {
    let problem = error.downcast_ref::<ClientError>().and_then(ClientError::get_problem);
    error.is::<UnconfirmedChange>()
        || error.is::<PendingError>()
        || problem.is_some_and(|problem| problem.state.is_some())
}

fn get_problem_exit_code(problem: &Problem) -> u8 {
    match problem.status {
        404 => 3,
        401 | 403 => 5,
        429 | 502 | 503 | 504 => 7,
        400..500 => 4,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn broken_pipe_of_a_socket_is_a_failure() {
        let error = anyhow::Error::new(std::io::Error::from(std::io::ErrorKind::BrokenPipe)).context("takeover");
        assert_eq!(report_error(&error), ExitCode::from(1));
    }
}
