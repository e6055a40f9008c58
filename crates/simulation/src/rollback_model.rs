//! Exhaustive model of a recovery after every voter's disk was rolled back to one image, while hosts join, leave and rejoin.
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
    /// Like the next rule, but a host that rejoins keeps the rank of its first join.
    MajorityOfEachPrefix,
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
    /// The notice follows this many of the recent joins.
    join_count: usize,
    receivers: Mask,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct RollbackState {
    host_count: u32,
    /// The hosts whose join no confirmed notice follows, in the order of joining.
    recent_joins: Vec<u32>,
    removed_hosts: Mask,
    /// The hosts of the image that a later entry has removed, and that have received no entry since.
    retired_hosts: Mask,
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
    RejoinHost { host: u32 },
    TakeImage,
    SendNotice { is_announcement: bool },
    ReceiveNotice { host: u32 },
    ConfirmJoin,
    InstallSet,
    LosePosition { host: u32 },
    Recover { returned_hosts: Mask },
}

impl RollbackState {
    /// Returns the listed hosts, without those from `recent_joins[join_count..]`.
    fn list_hosts(&self, join_count: usize) -> Mask {
        let hosts = ((1 << self.host_count) - 1) & !self.removed_hosts;
        self.recent_joins[join_count..].iter().fold(hosts, |hosts, host| hosts & !(1 << host))
    }

    fn has_majority(&self, receivers: Mask, join_count: usize) -> bool {
        let hosts = self.list_hosts(join_count);
        hosts == 0 || (hosts & receivers).count_ones() > hosts.count_ones() / 2
    }

    fn remove_join(&mut self, index: usize) {
        self.recent_joins.remove(index);
        if let Some(notice) = &mut self.notice {
            notice.join_count -= usize::from(index < notice.join_count);
        }
    }
}

impl RollbackModel {
    /// Returns the shortest counterexample.
    pub fn find_counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(SAFETY_PROPERTY).map(|path| path.into_actions())
    }

    fn permits_installation(&self, state: &RollbackState, receivers: Mask) -> bool {
        let join_count = state.recent_joins.len();
        match self.installation_rule {
            InstallationRule::NoHost => true,
            InstallationRule::MajorityOfCurrentList => state.has_majority(receivers, join_count),
            InstallationRule::MajorityOfEachPrefix | InstallationRule::MajorityOfEachList => {
                (0..=join_count).all(|count| state.has_majority(receivers, count))
            }
            InstallationRule::EveryHost => state.list_hosts(join_count) & !receivers == 0,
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
        let hosts = state.list_hosts(state.recent_joins.len());
        steps.extend((state.host_count < HOST_LIMIT).then_some(Step::AddHost));
        steps.extend((state.image.is_none() && (hosts != 0 || self.can_image_lack_hosts)).then_some(Step::TakeImage));
        steps.extend([false, true].map(|is_announcement| Step::SendNotice { is_announcement }));
        for host in (0..state.host_count).filter(|host| hosts & 1 << host != 0) {
            steps.extend([Step::RemoveHost { host }, Step::ReceiveNotice { host }]);
            steps.extend(self.can_host_lose_position.then_some(Step::LosePosition { host }));
        }
        let removed_hosts = (0..state.host_count).filter(|host| state.removed_hosts & 1 << host != 0);
        steps.extend(removed_hosts.map(|host| Step::RejoinHost { host }));
        if let Some(Notice { is_announcement, join_count, receivers, .. }) = state.notice {
            steps.extend((join_count > 0 && state.has_majority(receivers, 0)).then_some(Step::ConfirmJoin));
            steps.extend((is_announcement && self.permits_installation(state, receivers)).then_some(Step::InstallSet));
        }
        let lost_hosts = if self.can_removed_host_return { 0 } else { state.retired_hosts };
        let masks = (0..1 << state.host_count).filter(|mask| state.has_unlisted_set && mask & lost_hosts == 0);
        steps.extend(masks.map(|returned_hosts| Step::Recover { returned_hosts }));
    }

    fn next_state(&self, state: &RollbackState, step: Step) -> Option<RollbackState> {
        let mut state = state.clone();
        let keeps_rank = self.installation_rule == InstallationRule::MajorityOfEachPrefix;
        match step {
            Step::AddHost => {
                state.recent_joins.push(state.host_count);
                state.host_count += 1;
            }
            Step::RemoveHost { host } => {
                state.removed_hosts |= 1 << host;
                state.retired_hosts |= state.image.unwrap_or(0) & 1 << host;
                if let Some(index) = state.recent_joins.iter().position(|&other| other == host && !keeps_rank) {
                    state.remove_join(index);
                }
            }
            Step::RejoinHost { host } => {
                state.removed_hosts &= !(1 << host);
                state.recent_joins.extend((!keeps_rank).then_some(host));
            }
            Step::TakeImage => state.image = Some(state.list_hosts(state.recent_joins.len())),
            Step::SendNotice { is_announcement } => {
                let (is_after_image, join_count) = (state.image.is_some(), state.recent_joins.len());
                state.notice = Some(Notice { is_announcement, is_after_image, join_count, receivers: 0 });
            }
            Step::ReceiveNotice { host } => {
                let notice = state.notice.as_mut()?;
                notice.receivers |= 1 << host;
                state.hosts_with_proof |= Mask::from(notice.is_after_image) << host;
                state.retired_hosts &= !(Mask::from(notice.is_after_image) << host);
            }
            Step::ConfirmJoin => state.remove_join(0),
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
