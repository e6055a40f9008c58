//! Follows a guest through the grants of its VM, so that a host which has missed some of them can tell whether its table
//! descends from the last epoch whose gate may have been open. See journal/table-descent.md.

use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::{Arrival, FirstArrival, GuestOrigin, HandoffResult};
use epochwall_protocol::{HostIndex, Revision};

use crate::{Migration, Residence, State, Tables, Vm};

/// The kind of write that gives a VM a new grant outside a migration.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MoveKind {
    Placement,
    Reconciliation,
    Revert,
}

impl Vm {
    fn get_stored_residence(&self) -> Option<&Residence> {
        self.residence.as_deref().filter(|stored| self.get_placement().is_some_and(|grant| grant.epoch == stored.epoch))
    }

    /// Returns the arrival on `host`, if the placement has continued that of an earlier grant or follows a running guest.
    pub(super) fn get_stored_arrival(&self, host: HostIndex) -> Option<Arrival> {
        let &Residence { epoch, first: (first_epoch, first), .. } = self.get_stored_residence()?;
        match self.get_placement().is_some_and(|grant| grant.host == host) {
            true if first_epoch == epoch => Some(first.into()),
            true => Some(Arrival::Return(first_epoch, first)),
            // The placed host can take this one's table for the guest's.
            false => (first == FirstArrival::Migration).then_some(Arrival::Migration),
        }
    }

    /// Returns the migration whose cutover has placed the VM, unless its target has confirmed the handoff.
    fn get_unconfirmed_cutover(&self) -> Option<&Migration> {
        self.get_current_migration().filter(|migration| {
            self.get_placement().is_some_and(|grant| grant.host == migration.target)
                && migration.handoff.is_none_or(|handoff| handoff.gap_us.is_none())
        })
    }

    /// A confirmed `handoff` proves that a gate has opened with the guest's table.
    pub(super) fn record_handoff(&mut self, handoff: HandoffResult) {
        if let Some(residence) = self.residence.as_mut().filter(|residence| residence.epoch <= handoff.epoch)
            && handoff.gap_us.is_some()
        {
            (residence.previous, residence.running_revision) = (None, Revision::ZERO);
        }
    }
}

impl Tables {
    /// Returns `None` unless the VM is placed.
    fn get_residence(&self, id: &Id, vm: &Vm) -> Option<Residence> {
        let placement = vm.get_placement()?;
        vm.get_stored_residence().copied().or_else(|| {
            let first = self.get_arrival(id, vm, placement.host).get_first(placement.epoch);
            let find_source = |cutover: &Migration| (cutover.source, cutover.source_epoch.unwrap_or(placement.epoch));
            Some(Residence {
                epoch: placement.epoch,
                first,
                // A staged epoch is older than its guest's arrival.
                since: if first.1 == FirstArrival::Migration { placement.since } else { placement.epoch.to_revision() },
                previous: vm.get_unconfirmed_cutover().map(find_source),
                running_revision: vm.residence.as_ref().map_or(Revision::ZERO, |stored| stored.running_revision),
            })
        })
    }

    /// Whether a flow that was last forwarded at `revision` can be unexpired.
    fn is_recent(&self, revision: Revision) -> bool {
        self.get_expired_revision() < Some(revision)
    }

    /// Whether a restore may have lost the move of a guest that can have unexpired flows, and no reconciliation has asked the hosts.
    fn may_lack_moves(&self) -> bool {
        (self.restore_review.is_some() || self.restore.is_some())
            && self.answers.reconciled_history != Some(self.history)
            && self.is_recent(Revision(self.history))
    }

    /// Returns what `host` needs to know of the guest besides `arrival`, which is that of [`Self::get_arrival`].
    pub fn get_guest_origin(&self, id: &Id, vm: &Vm, host: HostIndex, arrival: Arrival) -> Option<GuestOrigin> {
        let may_be_running = self.may_lack_moves();
        if arrival == Arrival::Placement && !may_be_running || vm.get_placement()?.host != host {
            return None;
        }
        let Residence { since, previous, .. } = self.get_residence(id, vm)?;
        let previous = previous.filter(|_| self.is_recent(since));
        let previous_host = previous.map(|(host, epoch)| (self.get_host(host).id.clone(), epoch));
        Some(GuestOrigin { since, previous_host, may_be_running })
    }
}

impl State {
    /// Call this before `host` gets its grant.
    pub(super) fn update_residence(&self, id: &Id, vm: &mut Vm, host: HostIndex, kind: MoveKind) {
        if self.feature_level < LEVEL_5 {
            return;
        }
        let epoch = super::get_next_epoch(vm, host, self.revision);
        let old = vm.get_placement().map(|grant| grant.host).zip(self.get_residence(id, vm));
        let create_residence = |arrival, previous, running_revision| {
            Some(Residence { epoch, first: (epoch, arrival), since: self.revision, previous, running_revision })
        };
        let follow_guest = |previous, revision| create_residence(FirstArrival::Migration, previous, revision);
        let is_return = vm.get_unconfirmed_cutover().is_some_and(|cutover| cutover.source == host);
        let residence = match (kind, old) {
            (MoveKind::Reconciliation, _) => create_residence(FirstArrival::Reconciliation, None, Revision::ZERO),
            (MoveKind::Revert, _) => follow_guest(old.map(|(host, old)| (host, old.epoch)), self.revision),
            (_, None) if *vm.detached_epoch == Some(vm.latest_epoch) => follow_guest(None, self.revision),
            (_, None) => None,
            // No other host has had a grant in between.
            (_, Some((old_host, old))) if old_host == host => Some(Residence { epoch, ..old }),
            // No gate is known to have opened for the running guest, so the write that this one replaces may have had no effect.
            (_, Some((old_host, old))) => {
                let running_revision = if is_return { old.since } else { old.running_revision };
                let previous = self.get_session_id(old_host).map(|_| (old_host, old.epoch));
                follow_guest(previous, running_revision).filter(|_| self.is_recent(running_revision))
            }
        };
        *vm.residence = residence.map(Box::new);
    }
}
