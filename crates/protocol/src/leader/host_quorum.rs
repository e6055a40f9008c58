//! Leaves evidence of each witness set with the hosts, in case every voter's disk is rolled back.
//!
//! A recovery waits for half of the hosts that its log lists. So a set is installed only once a majority of every list of hosts
//! that an earlier log can have holds a position beyond that log. Hosts are appended, so those lists are the prefixes of the
//! current one. The prefixes shorter than [`Tables::informed_host_count`](crate::state::Tables::informed_host_count) have had
//! such a majority already; the leader raises that count as the fleet grows, or the first host alone could block every set.

use std::time::Duration;

use az::Az;

use super::delivery::Deliveries;
use super::proposals::ProposalTimer;
use crate::command::{Command, LEVEL_3};
use crate::state::State;
use crate::{HostIndex, Revision, Time};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The hosts are informed once the fleet has grown by this fraction, so each joining host costs a constant number of effects.
const GROWTH_DIVISOR: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct HostQuorum {
    check_at: Time,
    /// The last entry of this term that was sent to every session, with the number of hosts at that entry.
    notice: Option<(Revision, HostIndex)>,
    /// The revision of this term's last announcement of a set, while too few hosts have received it, and one that has not.
    pub awaited: Option<(Revision, HostIndex)>,
    timer: ProposalTimer,
}

impl HostQuorum {
    /// Call this for an entry that is sent to every session.
    pub fn record_notice(&mut self, state: &State, deliveries: &Deliveries) {
        if state.leases.get_settings_revision() == state.revision {
            self.await_revision(state, deliveries, state.revision);
        }
        self.notice = Some((state.revision, state.hosts.len().az()));
        self.timer = ProposalTimer::default();
    }

    /// Returns whether enough hosts have received every announcement of this term.
    pub fn check_announcements(&mut self, state: &State, deliveries: &Deliveries) -> bool {
        if let Some((revision, _)) = self.awaited {
            self.await_revision(state, deliveries, revision);
        }
        self.awaited.is_none()
    }

    fn await_revision(&mut self, state: &State, deliveries: &Deliveries, revision: Revision) {
        self.awaited =
            find_awaited_host(state, deliveries, revision, state.hosts.len().az()).map(|host| (revision, host));
    }

    /// Returns the entry, if one is due, that leads to a higher `informed_host_count`.
    pub fn plan_entry(&mut self, state: &State, deliveries: &Deliveries, now: Time) -> Option<Command> {
        if state.feature_level < LEVEL_3 || now < self.check_at {
            return None;
        }
        self.check_at = now + CHECK_INTERVAL;
        let command = match self.notice.filter(|&(_, count)| count > state.informed_host_count) {
            Some((revision, count)) => find_awaited_host(state, deliveries, revision, count)
                .is_none()
                .then_some(Command::RecordInformedHosts { count }),
            None => has_fleet_grown(state).then_some(Command::InformHosts),
        };
        command.filter(|_| self.timer.claim_proposal(now))
    }
}

/// Returns a host that lacks `revision`, in a prefix of at most `host_count` hosts of which no majority has received it.
fn find_awaited_host(
    state: &State,
    deliveries: &Deliveries,
    revision: Revision,
    host_count: HostIndex,
) -> Option<HostIndex> {
    let (mut listed_count, mut informed_count, mut awaited_host) = (0, 0, None);
    for (index, host) in (0..host_count).zip(&state.hosts) {
        if !host.is_removed {
            listed_count += 1;
            match deliveries.get_received(index) >= revision {
                true => informed_count += 1,
                false => awaited_host = Some(index),
            }
        }
        if index + 1 >= state.informed_host_count && listed_count > 0 && informed_count <= listed_count / 2 {
            return awaited_host;
        }
    }
    None
}

fn has_fleet_grown(state: &State) -> bool {
    let count_listed = |count| state.hosts.iter().take(count).filter(|host| !host.is_removed).count();
    let informed_host_count = state.informed_host_count as usize;
    state.hosts.len() > informed_host_count && {
        let earlier_count = count_listed(informed_host_count);
        count_listed(state.hosts.len()) - earlier_count >= earlier_count.div_ceil(GROWTH_DIVISOR).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::SessionRequest;
    use crate::state::Tables;
    use crate::store::{EFFECT_LOG_LIMIT_BYTES, EffectLog};

    #[test]
    fn later_hosts_do_not_replace_the_majority_of_an_earlier_list() {
        let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
        for index in 0..5 {
            let (abandoned_secrets, failure_domain, handoff_address) = Default::default();
            let request = SessionRequest { nonce: [index; 32], abandoned_secrets, failure_domain, handoff_address };
            let host = format!("host-{index}").parse().unwrap();
            state.apply(1, Some(Command::OpenSession { host, request }.into())).0.unwrap();
        }
        let (log, mut deliveries) = (EffectLog::new(&state, EFFECT_LOG_LIMIT_BYTES), Deliveries::default());
        deliveries.grow_hosts(5);
        let revision = state.revision;
        [0, 2, 3, 4].into_iter().for_each(|host| deliveries.record_received(&log, host, revision, Time::ZERO));
        for (count, expected_host) in [(2, Some(1)), (3, None)] {
            state.apply(1, Some(Command::RecordInformedHosts { count }.into())).0.unwrap();
            assert_eq!(find_awaited_host(&state, &deliveries, revision, 5), expected_host);
        }
    }
}
