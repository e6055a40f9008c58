//! Delays the writes that would change a VM's rules, so that its target can catch up before a cutover.
//!
//! A write waits only for the holds that exist at its arrival, so overlapping holds cannot delay it without limit.

use std::time::Duration;

use epochwall_policy::Id;
use epochwall_state::command::Command;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Store;

/// Ends at its deadline, or when it is dropped.
pub struct WriteHold {
    _sender: watch::Sender<()>,
}

#[derive(Clone)]
struct HoldRecord {
    vm: Id,
    deadline: Instant,
    /// Closed once the [`WriteHold`] is dropped.
    receiver: watch::Receiver<()>,
}

#[derive(Default)]
pub(crate) struct WriteHolds(Mutex<Vec<HoldRecord>>);

impl WriteHolds {
    fn list_active_holds(&self) -> Vec<HoldRecord> {
        let mut records = self.0.lock();
        records.retain(|record| record.receiver.has_changed().is_ok() && Instant::now() < record.deadline);
        records.clone()
    }
}

impl Store {
    /// Keeps further writes that may change the version of `vm` out of the log, for at most `timeout`.
    pub fn hold_writes(&self, vm: &Id, timeout: Duration) -> WriteHold {
        let ((sender, receiver), deadline) = (watch::channel(()), Instant::now() + timeout);
        self.0.write_holds.0.lock().push(HoldRecord { vm: vm.clone(), deadline, receiver });
        WriteHold { _sender: sender }
    }

    pub async fn wait_for_holds(&self, command: &Command) {
        let mut holds = self.0.write_holds.list_active_holds();
        if !holds.is_empty() {
            self.read_state(|state| holds.retain(|hold| state.may_change_vm_version(&hold.vm, command)));
        }
        for HoldRecord { deadline, mut receiver, .. } in holds {
            let _ = timeout_at(deadline, receiver.changed()).await;
        }
    }
}
