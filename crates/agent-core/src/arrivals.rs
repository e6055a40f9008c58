//! What a table may lack when its VM arrives at a new grant.
//!
//! A table is complete only if it descends from that of the last epoch whose gate may have been open for its guest. The view says
//! since which epoch that is this host, and which host it was before. See journal/table-descent.md.

use std::fmt;

use epochwall_policy::Id;
use epochwall_protocol::messages::{Arrival, FirstArrival, GrantState, GrantView, VmView};
use epochwall_protocol::{Epoch, HistoryId, Revision, SessionId};

/// Why a table lacks flows that no host will deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossCause {
    LostTable,
    UnavailableTable,
    Restore,
    /// The guest is most likely new, so only the rules since the start of this history count.
    UnknownGuest(HistoryId),
}

impl fmt::Display for LossCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::LostTable => "an earlier session may have forwarded for the guest, and its table is lost",
            Self::UnavailableTable => "the guest may be running, and no host delivers the table of its last epoch",
            Self::Restore => "this host's table is from before a restore, which may have lost a move of the guest",
            Self::UnknownGuest(_) => "a restore that is not reconciled may have lost the guest's move to this host",
        })
    }
}

/// What a table needs of the other hosts that have held an earlier grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PeerTables {
    /// None of them has forwarded for the guest since this host has.
    Unneeded,
    /// The table has a late gap until that of [`find_previous_host`] has arrived.
    Required,
}

/// How a kept table differs from the VM's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Staleness {
    /// No other host has run the guest since, unless it has pinned the table's TCP entries.
    Current,
    /// Another host may have reversed a TCP connection. The table lacks no flow: a source sends them, or the guest has none.
    Outdated,
    /// The table is outdated, and may lack flows that at most the guest's previous host will send.
    OutdatedWithLoss,
}

/// What the agent knows of a table that passes to a grant.
pub(super) struct KeptTable {
    pub epoch: Epoch,
    pub is_from_other_history: bool,
    /// The host had the right to forward at `epoch`: in the last view before a restore, or else in the current session.
    pub is_permitted: bool,
    /// Another host had yet to deliver entries.
    pub is_late: bool,
}

impl KeptTable {
    pub fn compute_staleness(&self, view: &VmView, own: &GrantView) -> Staleness {
        if self.epoch == own.epoch && !self.is_from_other_history {
            return Staleness::Current;
        }
        if own.state == GrantState::Staged {
            // The source has forwarded since any earlier epoch, and pins only what it exports.
            return if has_source(view, own) { Staleness::Outdated } else { Staleness::OutdatedWithLoss };
        }
        match resolve_arrival(view, own, Some(self.epoch)).0 {
            // The guest may have followed its staged copy, in a migration that the restore has lost.
            _ if self.is_from_other_history && self.is_late && !self.is_permitted => Staleness::OutdatedWithLoss,
            // The backup's host may have run the guest. A guest that has stayed here has its whole table.
            Some(Arrival::Placement) if self.is_from_other_history => Staleness::Outdated,
            // The restored store does not know where the VM went after this host.
            _ if self.is_from_other_history && !self.is_permitted => Staleness::OutdatedWithLoss,
            // This host has missed the staging, or the source has forwarded since.
            Some(Arrival::Migration) => Staleness::OutdatedWithLoss,
            // No other host forwards at a later epoch while the table's own grant exists.
            None if view.find_own_grant(self.epoch).is_none() => Staleness::OutdatedWithLoss,
            Some(Arrival::Placement | Arrival::Restore | Arrival::Reconciliation) if !self.is_permitted => {
                Staleness::Outdated
            }
            _ => Staleness::Current,
        }
    }
}

/// Returns the arrival that a host with a table of `table_epoch` has yet to act on, and the epoch of its grant.
///
/// A host that has missed the first arrival of a returning guest has not released it, so no other host has run it since.
pub(super) fn resolve_arrival(view: &VmView, own: &GrantView, table_epoch: Option<Epoch>) -> (Option<Arrival>, Epoch) {
    match *view.arrival {
        Some(Arrival::Return(epoch, first)) if table_epoch < Some(epoch) => (Some(first.into()), epoch),
        arrival => (arrival, own.epoch),
    }
}

/// Whether another host holds a grant before `own`, and so sends its table.
pub(super) fn has_source(view: &VmView, own: &GrantView) -> bool {
    view.list_predecessors(own.epoch).next().is_some()
}

/// Returns the host that the guest of `own` has come from, and that host's last epoch, if it may still deliver its table.
pub(super) fn find_previous_host<'a>(view: &'a VmView, own: &GrantView) -> Option<&'a (Id, Epoch)> {
    view.origin
        .as_ref()?
        .previous_host
        .as_ref()
        .filter(|_| matches!(own.state, GrantState::Pending | GrantState::Active))
}

/// Whether the guest of `own` was on this host before a reboot that has followed `boot_revision`.
pub(super) fn has_ended_with_boot(view: &VmView, own: &GrantView, boot_revision: Option<Revision>) -> bool {
    let since = match (view.origin.as_ref(), *view.arrival) {
        _ if own.state == GrantState::Staged => None,
        (Some(origin), _) => Some(origin.since),
        // The epoch may have been only staged then, with its guest on the source.
        (None, None | Some(Arrival::Migration | Arrival::Return(_, FirstArrival::Migration))) => None,
        (None, Some(_)) => Some(own.epoch.to_revision()),
    };
    since.is_some_and(|since| Some(since) <= boot_revision)
}

/// Returns a revision since which the VM has existed.
pub(super) fn get_existence_revision(view: &VmView) -> Revision {
    view.modified.min(view.spec_version)
}

/// Whether the guest may have run before the grant `own`. A store or a relay of release 0.3 does not say.
pub(super) fn may_have_connections(
    view: &VmView,
    own: &GrantView,
    arrival: Option<Arrival>,
    session_id: SessionId,
) -> bool {
    match arrival {
        Some(arrival) => arrival != Arrival::Placement,
        // A gap would drop the first queries of each new VM, so one that is newer than the session needs another host's grant.
        None => get_existence_revision(view) < session_id.to_revision() || has_source(view, own),
    }
}
