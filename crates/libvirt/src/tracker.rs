//! Decides what a host does about one VM's migrations. It has no I/O and no clock.
//!
//! Each decision follows from the stored [`Tracker`] and from the present state, never from an event, so a lost event or a
//! restart only delays it. Where the state does not prove how a migration has ended, the host reports nothing.

use epochwall_client::local::{GrantState, MigrationReport};
use serde::{Deserialize, Serialize};

/// What libvirt's status says of the domain on this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum GuestState {
    /// The host has no QEMU process for it.
    Absent,
    Running,
    /// Paused by its owner.
    Paused,
    /// The outgoing migration `job` is under way. At the switchover, that migration has paused the guest.
    Sending {
        job: u64,
        is_switchover: bool,
    },
    /// An incoming migration is under way.
    Receiving,
    /// Paused for a migration that has no job any more. An incoming guest has never run here. An outgoing one may run on
    /// its target.
    Interrupted,
    /// Any other state, such as a shutdown.
    Other,
}

/// What the agent says of the VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Placement {
    /// The agent does not answer, or has no session.
    Unknown,
    Elsewhere,
    Here(Grant),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Grant {
    pub epoch: u64,
    pub state: GrantState,
    pub is_open: bool,
    /// The epoch that is staged or pending on another host.
    pub successor_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Observation {
    /// Read before `guest`, so that the pause of an earlier migration cannot release the VM for a later staging.
    pub placement: Placement,
    pub guest: GuestState,
    /// That of the last [`Action::Announce`] that is known to have succeeded.
    pub announced_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Release {
        epoch: u64,
    },
    /// Ends libvirt's outgoing migration, after which the guest would have no gate.
    Cancel,
    /// Teaches the network where the guest is. The gate at `epoch` may have opened after QEMU's own announcements.
    Announce {
        epoch: u64,
    },
    /// Once the agent has accepted a final report, the caller replaces the tracker with [`Tracker::Idle`].
    Report {
        report: MigrationReport,
        is_final: bool,
    },
}

/// The caller stores each new value before it performs the actions that came with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tracker {
    #[default]
    Idle,
    /// libvirt's `job` has begun to send the guest while `epoch` was staged.
    Sending {
        epoch: u64,
        job: u64,
    },
    Receiving {
        epoch: u64,
    },
    /// The migration has ended, and the store may not know it yet.
    Reporting(MigrationReport),
}

impl Placement {
    fn find_grant(self, state: GrantState) -> Option<Grant> {
        match self {
            Self::Here(grant) if grant.state == state => Some(grant),
            _ => None,
        }
    }

    /// Returns whether `epoch` is staged, here or with this host as the source. `None` if that is unknown.
    fn is_staged(self, epoch: u64) -> Option<bool> {
        match self {
            Self::Unknown => None,
            Self::Elsewhere => Some(false),
            Self::Here(grant) => {
                Some(grant.successor_epoch == Some(epoch) || (grant.state, grant.epoch) == (GrantState::Staged, epoch))
            }
        }
    }
}

impl Tracker {
    /// An incoming migration is about to copy the guest. An error is the reason to refuse it.
    pub fn begin_receiving(&mut self, placement: Placement) -> Result<(), &'static str> {
        let Grant { epoch, .. } = placement.find_grant(GrantState::Staged).ok_or("is not staged on this host")?;
        if *self == Self::Reporting(MigrationReport { epoch, has_arrived: false }) {
            return Err("has a failed migration that is being aborted; stage it again");
        }
        *self = Self::Receiving { epoch };
        Ok(())
    }

    /// The domain's process has ended. `guest` is its last status.
    pub fn handle_stop(&mut self, guest: GuestState) {
        let Self::Receiving { epoch } = *self else { return };
        *self = match guest {
            GuestState::Receiving | GuestState::Interrupted => Self::report(epoch, false),
            GuestState::Running | GuestState::Paused => Self::report(epoch, true),
            _ => Self::Idle,
        };
    }

    /// Returns the actions that are due. Each can be repeated, and one that fails is returned again.
    pub fn handle_observation(&mut self, observation: Observation) -> Vec<Action> {
        *self = self.find_next_state(observation);
        let active = observation.placement.find_grant(GrantState::Active);
        let mut actions = Vec::new();
        if let (GuestState::Sending { is_switchover, .. }, Some(grant)) = (observation.guest, active) {
            match *self {
                Self::Sending { epoch, .. } if grant.successor_epoch == Some(epoch) => {
                    actions.extend(is_switchover.then_some(Action::Release { epoch }));
                }
                _ => actions.push(Action::Cancel),
            }
        }
        if let Self::Reporting(report) = *self {
            actions.extend(list_report_actions(report, observation));
        }
        actions
    }

    fn report(epoch: u64, has_arrived: bool) -> Self {
        Self::Reporting(MigrationReport { epoch, has_arrived })
    }

    fn find_next_state(self, Observation { placement, guest, .. }: Observation) -> Self {
        let staged_epoch = placement.find_grant(GrantState::Active).and_then(|grant| grant.successor_epoch);
        match (self, guest, staged_epoch) {
            (Self::Sending { job: known_job, .. }, GuestState::Sending { job, .. }, _) if job == known_job => self,
            // The abort of this epoch may be on its way to the store.
            (Self::Reporting(report), GuestState::Sending { .. }, Some(epoch)) if epoch == report.epoch => self,
            (_, GuestState::Sending { job, .. }, Some(epoch)) => Self::Sending { epoch, job },
            (Self::Sending { epoch, .. }, GuestState::Running, _) => Self::report(epoch, false),
            // The guest has left or was destroyed, and the target knows which.
            (Self::Sending { epoch, .. }, GuestState::Absent, _) if placement.is_staged(epoch) == Some(false) => {
                Self::Idle
            }
            (Self::Receiving { epoch }, GuestState::Running | GuestState::Paused, _) => Self::report(epoch, true),
            (Self::Receiving { .. }, GuestState::Absent, _) => Self::Idle,
            _ => self,
        }
    }
}

fn list_report_actions(report: MigrationReport, observation: Observation) -> impl Iterator<Item = Action> {
    let Observation { placement, guest, announced_epoch } = observation;
    let is_guest_here = matches!(guest, GuestState::Running | GuestState::Paused);
    let open_grant = match placement {
        Placement::Here(grant) if is_guest_here && grant.is_open && grant.epoch >= report.epoch => Some(grant),
        _ => None,
    };
    let unannounced_epoch = open_grant.map(|grant| grant.epoch).filter(|&epoch| Some(epoch) != announced_epoch);
    let is_final = placement.is_staged(report.epoch) == Some(false)
        && (guest == GuestState::Absent || open_grant.is_some() && unannounced_epoch.is_none());
    unannounced_epoch.map(|epoch| Action::Announce { epoch }).into_iter().chain([Action::Report { report, is_final }])
}
