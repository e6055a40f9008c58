//! Logs when the gaps of connection tables begin and end, and why.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_agent_core::{LossCause, TableLabel};
use epochwall_datapath::ConnectionTable;
use epochwall_policy::Id;
use epochwall_protocol::Time;

/// The gaps of one table whose beginning has been logged.
#[derive(Clone, Copy, Default, PartialEq)]
struct OpenGaps {
    is_late: bool,
    has_loss: bool,
    has_evictions: bool,
}

#[derive(Default)]
pub(crate) struct GapLog(BTreeMap<Id, OpenGaps>);

impl GapLog {
    /// Call this after `table` has recorded the loss.
    pub fn log_loss(&mut self, vm: &Id, table: &ConnectionTable, cause: LossCause) {
        if let [Some(remaining_time), _] = table.get_remaining_gap_times() {
            self.0.entry(vm.clone()).or_default().has_loss = true;
            log_beginning(vm, "loss", remaining_time, &cause.to_string());
        }
    }

    /// A staged copy always awaits its source, so a late gap begins only with the right to forward.
    pub fn follow_label(&mut self, vm: &Id, label: &TableLabel, now: Time) {
        let deadline = label.get_delivery_deadline();
        let was_late = self.0.get(vm).is_some_and(|gaps| gaps.is_late);
        match deadline.filter(|&deadline| now < deadline) {
            Some(deadline) if !was_late && label.is_permitted() => {
                self.0.entry(vm.clone()).or_default().is_late = true;
                let cause = match Vec::from_iter(label.list_awaited_hosts().map(Id::as_str)).join(", ") {
                    hosts if hosts.is_empty() => "the source lost its session while the VM was staged".to_owned(),
                    hosts => format!("the table of {hosts} has not arrived"),
                };
                log_beginning(vm, "late", (deadline - now).min(epochwall_agent_core::TABLE_DELIVERY_TIMEOUT), &cause);
            }
            None if was_late => {
                self.0.entry(vm.clone()).or_default().is_late = false;
                log_end(
                    vm,
                    "late",
                    if deadline.is_some() { "no table arrived in time" } else { "the table has arrived" },
                );
            }
            _ => {}
        }
    }

    /// Call this periodically: no event marks a timeout, an eviction, or a loss that comes with another table.
    pub fn follow_table(&mut self, vm: &Id, table: &ConnectionTable) {
        let mut gaps = self.0.remove(vm).unwrap_or_default();
        let [loss_time, eviction_time] = table.get_remaining_gap_times();
        for (is_open, remaining_time, kind, cause) in [
            (&mut gaps.has_loss, loss_time, "loss", "the table of a peer or of an earlier process had a loss"),
            (&mut gaps.has_evictions, eviction_time, "eviction", "the table was full"),
        ] {
            match (std::mem::replace(is_open, remaining_time.is_some()), remaining_time) {
                (false, Some(remaining_time)) => log_beginning(vm, kind, remaining_time, cause),
                (true, None) => log_end(vm, kind, "the missing flows would have expired"),
                _ => {}
            }
        }
        if gaps != OpenGaps::default() {
            self.0.insert(vm.clone(), gaps);
        }
    }

    pub fn remove_table(&mut self, vm: &Id) {
        if self.0.remove(vm).is_some_and(|gaps| gaps != OpenGaps::default()) {
            tracing::info!(%vm, "the connection table with a gap has left this host");
        }
    }
}

fn log_beginning(vm: &Id, kind: &str, remaining_time: Duration, cause: &str) {
    tracing::info!(%vm, kind, remaining_seconds = remaining_time.as_secs(), cause, "a gap in the connection table has begun");
}

fn log_end(vm: &Id, kind: &str, cause: &str) {
    tracing::info!(%vm, kind, cause, "a gap in the connection table has ended");
}
