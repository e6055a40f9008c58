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
    /// The outgoing migration `job` is under way. At the switchover, the guest is paused, and stays so unless the job fails.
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
    /// The staged epoch whose abort waits for the end of libvirt's job, by the last answer to an [`Action::ReportCopy`].
    pub aborting_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Release {
        epoch: u64,
    },
    /// Keeps the store from aborting `epoch` for a while, because libvirt's job can still succeed.
    ReportCopy {
        epoch: u64,
    },
    /// Ends libvirt's outgoing migration, which is not staged or is being aborted.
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
        #[serde(default)]
        has_reached_switchover: bool,
    },
    /// The target's libvirt has confirmed the guest's arrival to this host's, and the store may not know it yet.
    Sent {
        epoch: u64,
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

    /// Returns the epoch that is staged with this host as the source.
    pub fn find_outgoing_epoch(self) -> Option<u64> {
        self.find_grant(GrantState::Active)?.successor_epoch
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
    /// An incoming migration is about to copy the guest. Returns its staged epoch, or the reason to refuse it.
    pub fn begin_receiving(&mut self, placement: Placement) -> Result<u64, &'static str> {
        let Grant { epoch, .. } = placement.find_grant(GrantState::Staged).ok_or("is not staged on this host")?;
        if *self == Self::Reporting(MigrationReport { epoch, has_arrived: false }) {
            return Err("has a failed migration that is being aborted; stage it again");
        }
        *self = Self::Receiving { epoch };
        Ok(epoch)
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

    /// The domain's process has ended, because the guest is on its target. `guest` is its last status. `placement` counts if
    /// no service has seen that job.
    pub fn handle_departure(&mut self, guest: GuestState, placement: Placement) {
        let epoch = match (*self, guest) {
            (Self::Sending { epoch, job: known_job, .. }, GuestState::Sending { job, .. }) if job == known_job => {
                Some(epoch)
            }
            _ => placement.find_outgoing_epoch(),
        };
        *self = epoch.map_or(*self, |epoch| Self::Sent { epoch });
    }

    /// Returns the actions that are due. Each can be repeated, and one that fails is returned again.
    pub fn handle_observation(&mut self, observation: Observation) -> Vec<Action> {
        let previous = std::mem::replace(self, self.find_next_state(observation));
        let active = observation.placement.find_grant(GrantState::Active);
        let mut actions = Vec::new();
        match (previous, *self, observation.guest) {
            (_, Self::Sending { epoch, .. }, GuestState::Sending { .. })
            // The last of these replaces the hook's report, which has no timeout.
            | (Self::Receiving { epoch }, ..) => actions.push(Action::ReportCopy { epoch }),
            _ => {}
        }
        if let (GuestState::Sending { is_switchover, .. }, Some(grant)) = (observation.guest, active) {
            match *self {
                Self::Sending { epoch, .. }
                    if grant.successor_epoch == Some(epoch) && observation.aborting_epoch != Some(epoch) =>
                {
                    actions.extend(is_switchover.then_some(Action::Release { epoch }));
                }
                _ => actions.push(Action::Cancel),
            }
        }
        match *self {
            Self::Reporting(report) => actions.extend(list_report_actions(report, observation)),
            Self::Sent { epoch } => actions.extend(list_departure_actions(epoch, observation.placement)),
            _ => {}
        }
        actions
    }

    fn report(epoch: u64, has_arrived: bool) -> Self {
        Self::Reporting(MigrationReport { epoch, has_arrived })
    }

    fn find_next_state(self, Observation { placement, guest, .. }: Observation) -> Self {
        match (self, guest, placement.find_outgoing_epoch()) {
            (
                Self::Sending { epoch, job: known_job, has_reached_switchover },
                GuestState::Sending { job, is_switchover },
                _,
            ) if job == known_job => {
                Self::Sending { epoch, job, has_reached_switchover: has_reached_switchover || is_switchover }
            }
            // The abort of this epoch may be on its way to the store.
            (Self::Reporting(report), GuestState::Sending { .. }, Some(epoch)) if epoch == report.epoch => self,
            (_, GuestState::Sending { job, is_switchover }, Some(epoch)) => {
                Self::Sending { epoch, job, has_reached_switchover: is_switchover }
            }
            // After the switchover, libvirt also leaves a guest paused if it does not know how the job has ended.
            (Self::Sending { epoch, .. }, GuestState::Running, _)
            | (Self::Sending { epoch, has_reached_switchover: false, .. }, GuestState::Paused, _) => {
                Self::report(epoch, false)
            }
            // The domain was started here again.
            (Self::Sent { .. }, guest, _) if guest != GuestState::Absent => Self::Idle,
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

/// The store accepts a source's report of an arrival only after its release, or together with the target's after an abort.
fn list_departure_actions(epoch: u64, placement: Placement) -> impl Iterator<Item = Action> {
    let is_final = match placement {
        Placement::Unknown => false,
        Placement::Elsewhere => true,
        Placement::Here(grant) => matches!(grant.state, GrantState::Revoked | GrantState::Staged),
    };
    let release = (placement.find_outgoing_epoch() == Some(epoch)).then_some(Action::Release { epoch });
    release.into_iter().chain([Action::Report { report: MigrationReport { epoch, has_arrived: true }, is_final }])
}

fn list_report_actions(report: MigrationReport, observation: Observation) -> impl Iterator<Item = Action> {
    let Observation { placement, guest, announced_epoch, .. } = observation;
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
