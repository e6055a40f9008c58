//! When an unconfirmed list of fleet policies is due to be reverted, on this node's clock.
//!
//! Every voter counts from its own application of the write, and the leader logs how far its own count has got. Each count
//! is a lower bound of the time since the commit, so a voter that was late or has restarted adopts the greatest.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::timing::PROPOSAL_RETRY_INTERVAL;
use epochwall_protocol::{Revision, Time};
use epochwall_state::command::Command;
use epochwall_state::{RevertProgress, Tables};

/// Bounds how far the logged time lags, while the store has a leader.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// The revision that started the timer, with its deadline.
#[derive(Clone, Copy, Debug, Default)]
pub struct RevertTimer(Option<(Revision, Time)>);

impl RevertTimer {
    pub fn record_entry(&mut self, tables: &Tables, now: Time) {
        self.0 = tables.find_running_revert().map(|(timeout, RevertProgress { start, elapsed_ms })| {
            let deadline = now + timeout.saturating_sub(Duration::from_millis(elapsed_ms));
            let earlier = self.0.filter(|&(earlier_start, _)| earlier_start == start);
            (start, earlier.map_or(deadline, |(_, earlier_deadline)| earlier_deadline.min(deadline)))
        });
    }

    /// Returns the revert if it is due, and otherwise a record of the elapsed time if that is.
    pub fn plan_revert(&self, tables: &Tables, now: Time) -> Option<Command> {
        let ((timeout, logged), (start, deadline)) = tables.find_running_revert().zip(self.0)?;
        if now >= deadline {
            return Some(Command::RevertFleetPolicies { version: tables.fleet.version });
        }
        let remaining = deadline.saturating_sub(now);
        let elapsed = timeout.saturating_sub(remaining);
        // A record in the last retry interval would delay the revert's proposal.
        let is_due = elapsed >= Duration::from_millis(logged.elapsed_ms) + PROGRESS_INTERVAL
            && remaining >= PROPOSAL_RETRY_INTERVAL
            && tables.feature_level >= LEVEL_5;
        let elapsed_ms = elapsed.as_millis().saturating_as::<u64>();
        is_due.then_some(Command::RecordRevertProgress(RevertProgress { start, elapsed_ms }))
    }
}
