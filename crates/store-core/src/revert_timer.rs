//! When an unconfirmed list of fleet policies is due to be reverted, on this node's clock.
//!
//! Every voter counts from its own application of the write, so an election neither restarts the timer nor ends it early.

use std::time::Duration;

use epochwall_protocol::{Revision, Time};
use epochwall_state::Tables;
use epochwall_state::command::Command;

/// The list's version, with the time at which this node first had it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RevertTimer(Option<(Revision, Time)>);

impl RevertTimer {
    pub fn record_entry(&mut self, tables: &Tables, now: Time) {
        if self.0.is_none_or(|(version, _)| version != tables.fleet.version) {
            self.0 = Some((tables.fleet.version, now));
        }
    }

    pub fn plan_revert(&self, tables: &Tables, now: Time) -> Option<Command> {
        let timeout = Duration::from_millis(tables.fleet_rollout.pending_revert.as_ref()?.timeout_ms?);
        let (version, applied_at) = self.0?;
        (now >= applied_at + timeout).then_some(Command::RevertFleetPolicies { version })
    }
}
