//! Checks that a gate's table has the connections of every epoch that has forwarded for its guest, or a gap.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_agent_core::TableLabel;
use epochwall_policy::Id;
use epochwall_protocol::messages::Handoff;
use epochwall_protocol::{Epoch, Revision, Time};
use epochwall_state::command::{Command, LostWrite};

use super::Ledger;

/// Stands in for the datapath's table. Only a handoff copies one, so the copy has all or none of an epoch's connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ConnectionTable {
    /// The epochs under which its connections were opened.
    pub epochs: BTreeSet<Epoch>,
    /// A loss covers the flows of the epochs through this one.
    lost_through: Option<Epoch>,
    is_late: bool,
    epoch: Option<Epoch>,
    has_earlier_epoch: bool,
}

impl ConnectionTable {
    pub fn contains(&self, epoch: &Epoch) -> bool {
        self.epochs.contains(epoch)
    }

    pub fn has_gap(&self) -> bool {
        self.is_late || self.lost_through.is_some()
    }

    /// `now` is on the agent's clock.
    pub fn apply_label(&mut self, label: &TableLabel, now: Time) {
        self.has_earlier_epoch |= self.epoch.replace(label.epoch).is_some_and(|epoch| epoch != label.epoch);
        self.is_late = label.get_delivery_deadline().is_some();
        if label.get_delivery_deadline().is_some_and(|deadline| now >= deadline) {
            self.record_loss(label.epoch);
        }
    }

    pub fn record_loss(&mut self, epoch: Epoch) {
        self.lost_through = self.lost_through.max(Some(epoch));
    }

    /// Merges the table `other` that has come with `handoff`.
    pub fn merge_table(&mut self, other: Self, handoff: &Handoff) {
        if !(handoff.caveats.is_outdated && self.has_earlier_epoch) {
            self.epochs.extend(other.epochs);
            self.lost_through = self.lost_through.max(other.lost_through);
        }
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct Guest {
    /// The revisions from which on the VM has had another guest, without connections.
    starts: BTreeSet<Revision>,
    forwarded_epochs: BTreeSet<Epoch>,
    /// The write that has taken the running guest from its host, until a gate has opened for it again.
    detachment: Option<Revision>,
    /// A second machine with a host's identity has forwarded for the VM, so it has had two guests.
    is_duplicated: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Guests(BTreeMap<Id, Guest>);

impl Guests {
    /// Call this before `ledger` records the `command`, unless that is a repeat.
    pub fn record_command(&mut self, ledger: &Ledger, command: &Command, revision: Revision) {
        match command {
            Command::UnplaceVm { id, .. } | Command::RevertMigration { id, .. } => {
                self.0.entry(id.clone()).or_default().detachment = Some(revision);
            }
            // The host's guest is one from before the restore.
            Command::DeleteVm { id } | Command::ReconcileVm { id, write: LostWrite::Place { .. } } => {
                self.0.entry(id.clone()).or_default().start_guest(revision)
            }
            Command::PlaceVm { id, host, .. } => {
                let guest = self.0.entry(id.clone()).or_default();
                let placement = ledger.vms.get(id).and_then(|vm| vm.placement.as_ref());
                if guest.detachment.is_none() && placement.is_none_or(|(_, old_host)| old_host != host) {
                    guest.start_guest(revision);
                }
            }
            _ => {}
        }
    }

    /// The guest of `vm` has ended, and the next gate is another's.
    pub fn record_guest_exit(&mut self, vm: &Id) {
        self.0.remove(vm);
    }

    /// Returns the epochs that have forwarded for the guest of `epoch`, and whose connections `table` lacks.
    pub fn list_missing_epochs(&self, vm: &Id, epoch: Epoch, table: &ConnectionTable) -> Vec<Epoch> {
        let Some(guest) = self.0.get(vm).filter(|guest| !guest.is_duplicated) else { return Vec::new() };
        let start = guest.starts.range(..=epoch.to_revision()).next_back().copied().unwrap_or(Revision::ZERO);
        let epochs = guest.forwarded_epochs.range(Epoch::from_revision(start)..=epoch);
        epochs.filter(|epoch| !table.contains(epoch)).copied().collect()
    }

    pub fn record_duplicate(&mut self, vm: &Id) {
        self.0.entry(vm.clone()).or_default().is_duplicated = true;
    }

    pub fn check_forwarding(&mut self, vm: &Id, epoch: Epoch, table: &ConnectionTable) -> Result<(), String> {
        let missing_epochs = self.list_missing_epochs(vm, epoch, table);
        let guest = self.0.entry(vm.clone()).or_default();
        guest.forwarded_epochs.insert(epoch);
        guest.detachment.take_if(|revision| *revision <= epoch.to_revision());
        match table.is_late || missing_epochs.last() <= table.lost_through.as_ref() {
            true => Ok(()),
            false => Err(format!("a table that lacks the connections of {missing_epochs:?}, and has no gap for them")),
        }
    }
}

impl Guest {
    fn start_guest(&mut self, revision: Revision) {
        self.starts.insert(revision);
        self.detachment = None;
    }
}
