//! Exhaustive model of a recovery after every voter's disk was rolled back to one image, while hosts join and leave.
//!
//! Property: the recovered store does not serve if a witness set was announced and installed after the image.
//!
//! The voters hold no evidence, and neither do witnesses that have lost power. Only a host whose position is beyond the image
//! can prove the loss. A notice is an entry that is sent to every host.

use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY_PROPERTY: &str = "no service beside an unlisted set";
const HOST_LIMIT: u32 = 4;

/// A bit for each host, by its index.
type Mask = u8;

/// Which hosts must have received a set's announcement before it is installed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InstallationRule {
    NoHost,
    MajorityOfCurrentList,
    /// The store's rule: a majority of each list of hosts since the last confirmed notice.
    MajorityOfEachList,
    EveryHost,
}

/// Which of the image's hosts must return before the store serves without an attestation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryRule {
    NoHost,
    HalfOfHosts,
    EveryHost,
}

#[derive(Clone, Copy, Debug)]
pub struct RollbackModel {
    pub installation_rule: InstallationRule,
    pub recovery_rule: RecoveryRule,
    pub can_image_lack_hosts: bool,
    pub can_host_lose_position: bool,
    pub can_removed_host_return: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Notice {
    is_announcement: bool,
    is_after_image: bool,
    host_count: u32,
    receivers: Mask,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct RollbackState {
    host_count: u32,
    informed_host_count: u32,
    removed_hosts: Mask,
    notice: Option<Notice>,
    /// The hosts that the image lists.
    image: Option<Mask>,
    hosts_with_proof: Mask,
    has_unlisted_set: bool,
    is_violated: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    AddHost,
    RemoveHost { host: u32 },
    TakeImage,
    SendNotice { is_announcement: bool },
    ReceiveNotice { host: u32 },
    ConfirmNotice,
    InstallSet,
    LosePosition { host: u32 },
    Recover { returned_hosts: Mask },
}

impl RollbackState {
    fn list_hosts(&self, host_count: u32) -> Mask {
        ((1 << host_count) - 1) & !self.removed_hosts
    }

    fn has_majorities(&self, receivers: Mask, mut host_counts: impl Iterator<Item = u32>) -> bool {
        host_counts.all(|host_count| {
            let hosts = self.list_hosts(host_count);
            hosts == 0 || (hosts & receivers).count_ones() > hosts.count_ones() / 2
        })
    }
}

impl RollbackModel {
    /// Returns the shortest counterexample.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions())
    }

    fn permits_installation(&self, state: &RollbackState, receivers: Mask) -> bool {
        let RollbackState { host_count, informed_host_count, .. } = *state;
        match self.installation_rule {
            InstallationRule::NoHost => true,
            InstallationRule::MajorityOfCurrentList => state.has_majorities(receivers, host_count..=host_count),
            InstallationRule::MajorityOfEachList => state.has_majorities(receivers, informed_host_count..=host_count),
            InstallationRule::EveryHost => state.list_hosts(host_count) & !receivers == 0,
        }
    }
}

impl Model for RollbackModel {
    type State = RollbackState;
    type Action = Step;

    fn init_states(&self) -> Vec<RollbackState> {
        vec![RollbackState::default()]
    }

    fn actions(&self, state: &RollbackState, steps: &mut Vec<Step>) {
        let hosts = state.list_hosts(state.host_count);
        steps.extend((state.host_count < HOST_LIMIT).then_some(Step::AddHost));
        steps.extend((state.image.is_none() && (hosts != 0 || self.can_image_lack_hosts)).then_some(Step::TakeImage));
        steps.extend([false, true].map(|is_announcement| Step::SendNotice { is_announcement }));
        for host in (0..state.host_count).filter(|host| hosts & 1 << host != 0) {
            steps.extend([Step::RemoveHost { host }, Step::ReceiveNotice { host }]);
            steps.extend(self.can_host_lose_position.then_some(Step::LosePosition { host }));
        }
        if let Some(Notice { is_announcement, host_count, receivers, .. }) = state.notice {
            let is_confirmed = state.has_majorities(receivers, state.informed_host_count..=host_count);
            steps.extend(is_confirmed.then_some(Step::ConfirmNotice));
            steps.extend((is_announcement && self.permits_installation(state, receivers)).then_some(Step::InstallSet));
        }
        let lost_hosts = if self.can_removed_host_return { 0 } else { state.removed_hosts };
        let masks = (0..1 << state.host_count).filter(|mask| state.has_unlisted_set && mask & lost_hosts == 0);
        steps.extend(masks.map(|returned_hosts| Step::Recover { returned_hosts }));
    }

    fn next_state(&self, state: &RollbackState, step: Step) -> Option<RollbackState> {
        let mut state = *state;
        match step {
            Step::AddHost => state.host_count += 1,
            Step::RemoveHost { host } => state.removed_hosts |= 1 << host,
            Step::TakeImage => state.image = Some(state.list_hosts(state.host_count)),
            Step::SendNotice { is_announcement } => {
                let (is_after_image, host_count) = (state.image.is_some(), state.host_count);
                state.notice = Some(Notice { is_announcement, is_after_image, host_count, receivers: 0 });
            }
            Step::ReceiveNotice { host } => {
                let notice = state.notice.as_mut()?;
                notice.receivers |= 1 << host;
                state.hosts_with_proof |= Mask::from(notice.is_after_image) << host;
            }
            Step::ConfirmNotice => state.informed_host_count = state.notice?.host_count,
            // An image that has the announcement lists the set.
            Step::InstallSet => state.has_unlisted_set |= state.notice?.is_after_image,
            Step::LosePosition { host } => state.hosts_with_proof &= !(1 << host),
            Step::Recover { returned_hosts } => {
                let listed_hosts = state.image?;
                let absent_host_limit = match self.recovery_rule {
                    RecoveryRule::NoHost => HOST_LIMIT,
                    RecoveryRule::HalfOfHosts => listed_hosts.count_ones() / 2,
                    RecoveryRule::EveryHost => 0,
                };
                let is_suspended = (listed_hosts & !returned_hosts).count_ones() > absent_host_limit;
                state.is_violated |= !is_suspended && state.hosts_with_proof & returned_hosts == 0;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY_PROPERTY, |_, state: &RollbackState| !state.is_violated)]
    }
}
