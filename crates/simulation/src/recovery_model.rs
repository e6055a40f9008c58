//! Exhaustive model of a recovery whose disks may have lost the installation of a witness set.
//!
//! Property: the recovered store does not serve while an absent host renews at a set that its log does not list.
//!
//! A voter that has not kept its disk returns with one from before the set, which nobody can tell from a current one. A host
//! keeps its position, so one that has learned of the set proves the loss if it returns.

use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY_PROPERTY: &str = "no lease of an unlisted set";
const VOTER_COUNT: u32 = 3;
/// One more host can join after the oldest disk.
const LISTED_HOST_COUNT: u32 = 3;
const ALL_VOTERS: Mask = (1 << VOTER_COUNT) - 1;
const LISTED_HOSTS: Mask = (1 << LISTED_HOST_COUNT) - 1;

/// A bit for each voter, or for each host.
type Mask = u8;

#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    /// Whether every voter stores an announcement before the set is installed.
    pub is_announced: bool,
    /// The store serves without an attestation if at most this many of the hosts in its log are absent.
    pub absent_host_limit: u32,
    /// At least this many voters keep their disks.
    pub kept_disk_count: u32,
    /// At most this many listed hosts miss the installation.
    pub stale_host_limit: u32,
    pub has_unlisted_host: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct RecoveryState {
    announced_voters: Mask,
    installed_voters: Mask,
    informed_hosts: Mask,
    is_violated: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    StoreAnnouncement { voter: u32 },
    StoreInstallation { voter: u32 },
    InformHosts { hosts: Mask },
    Recover { kept_disks: Mask, returned_hosts: Mask },
}

impl RecoveryModel {
    /// Returns the shortest counterexample.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions())
    }
}

impl Model for RecoveryModel {
    type State = RecoveryState;
    type Action = Step;

    fn init_states(&self) -> Vec<RecoveryState> {
        vec![RecoveryState::default()]
    }

    fn actions(&self, state: &RecoveryState, steps: &mut Vec<Step>) {
        let host_masks = 0..1 << (LISTED_HOST_COUNT + u32::from(self.has_unlisted_host));
        if self.is_announced && state.announced_voters != ALL_VOTERS {
            steps.extend((0..VOTER_COUNT).map(|voter| Step::StoreAnnouncement { voter }));
        } else {
            steps.extend((0..VOTER_COUNT).map(|voter| Step::StoreInstallation { voter }));
        }
        if state.installed_voters.count_ones() > VOTER_COUNT / 2 {
            let is_possible = |hosts: &Mask| (LISTED_HOSTS & !hosts).count_ones() <= self.stale_host_limit;
            steps.extend(host_masks.clone().filter(is_possible).map(|hosts| Step::InformHosts { hosts }));
        }
        for kept_disks in (0..=ALL_VOTERS).filter(|disks| disks.count_ones() >= self.kept_disk_count) {
            steps.extend(host_masks.clone().map(|returned_hosts| Step::Recover { kept_disks, returned_hosts }));
        }
    }

    fn next_state(&self, state: &RecoveryState, step: Step) -> Option<RecoveryState> {
        let mut state = *state;
        match step {
            Step::StoreAnnouncement { voter } => state.announced_voters |= 1 << voter,
            Step::StoreInstallation { voter } => state.installed_voters |= 1 << voter,
            Step::InformHosts { hosts } => state.informed_hosts |= hosts,
            Step::Recover { kept_disks, returned_hosts } => {
                let is_listed = (state.announced_voters | state.installed_voters) & kept_disks != 0;
                let is_stopped = state.informed_hosts & returned_hosts != 0;
                let is_suspended = (LISTED_HOSTS & !returned_hosts).count_ones() > self.absent_host_limit;
                state.is_violated |= state.informed_hosts != 0 && !is_listed && !is_stopped && !is_suspended;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY_PROPERTY, |_, state: &RecoveryState| !state.is_violated)]
    }
}
