//! Leaves evidence of each witness set with the hosts, in case every voter's disk is rolled back.
//!
//! A recovery waits for half of the hosts that its log lists. So a set is installed only once a majority of every list of hosts
//! that an earlier log can have holds a position beyond that log. Apart from removed hosts, those lists are the prefixes of the
//! current one in the order of joining. Only the prefixes that end before one of
//! [`Tables::recent_joins`](epochwall_state::Tables::recent_joins) can still lack such a majority. The leader informs the hosts
//! after joins, or the first host alone could block every set.

use std::time::Duration;

use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::delivery::Deliveries;
use super::proposals::ProposalTimer;
use super::verification::NAMED_HOST_LIMIT;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The hosts are informed once the fleet has grown by this fraction, so each joining host costs a constant number of effects.
const GROWTH_DIVISOR: usize = 4;
/// The hosts are informed this long after a smaller growth.
const NOTICE_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(super) struct HostQuorum {
    check_at: Time,
    /// The last entry of this term that was sent to every session, or 0.
    notice_revision: Revision,
    /// When the joins after `notice_revision` get a notice, however few they are.
    notice_due_at: Option<Time>,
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
        (self.notice_revision, self.notice_due_at) = (state.revision, None);
        self.timer = ProposalTimer::default();
    }

    /// Returns whether enough hosts have received every announcement of this term.
    pub fn check_announcements(&mut self, state: &State, deliveries: &Deliveries) -> bool {
        if let Some((revision, _)) = self.awaited {
            self.await_revision(state, deliveries, revision);
        }
        self.awaited.is_none()
    }

    /// Returns the first hosts that lack the awaited announcement, of the earliest list without a majority.
    pub fn list_awaited_hosts(&self, state: &State, deliveries: &Deliveries) -> Vec<HostIndex> {
        let Some((revision, _)) = self.awaited else { return Vec::new() };
        let Some(list) = find_uninformed_list(state, deliveries, revision) else { return Vec::new() };
        let is_listed = |host: &HostIndex| {
            !state.get_host(*host).is_removed
                && state.recent_joins.get(host).is_none_or(|&join| join <= list.last_revision)
        };
        let hosts = (0..).take(state.hosts.len()).filter(is_listed);
        hosts.filter(|&host| deliveries.get_received(host) < revision).take(NAMED_HOST_LIMIT).collect()
    }

    fn await_revision(&mut self, state: &State, deliveries: &Deliveries, revision: Revision) {
        // An agent of release 0.1 receives no entry, and needs the set as soon as it is upgraded.
        let list = find_uninformed_list(state, deliveries, revision).filter(|_| !state.leases.has_inherited_set());
        self.awaited = list.map(|list| (revision, list.awaited_host));
    }

    /// Returns the entry, if one is due, that leads to fewer `recent_joins`.
    pub fn plan_entry(&mut self, state: &State, deliveries: &Deliveries, now: Time) -> Option<Command> {
        if state.feature_level < LEVEL_3 || now < self.check_at {
            return None;
        }
        self.check_at = now + CHECK_INTERVAL;
        let first_join = *state.recent_joins.values().min()?;
        let command = if first_join <= self.notice_revision {
            let list = find_uninformed_list(state, deliveries, self.notice_revision);
            let through = list.map_or(Revision::MAX, |list| list.last_revision).min(self.notice_revision);
            (first_join <= through).then_some(Command::RecordInformedHosts { through })
        } else {
            let is_due = now >= *self.notice_due_at.get_or_insert(now + NOTICE_DELAY);
            (is_due || has_fleet_grown(state)).then_some(Command::InformHosts)
        };
        command.filter(|_| self.timer.claim_proposal(now))
    }
}

struct UninformedList {
    /// The revision before the join that extended the list, or the maximum for the current list.
    last_revision: Revision,
    awaited_host: HostIndex,
}

/// Returns the earliest list of hosts of which no majority has received `revision`.
fn find_uninformed_list(state: &State, deliveries: &Deliveries, revision: Revision) -> Option<UninformedList> {
    let hosts = (0..).zip(&state.hosts).filter(|(_, host)| !host.is_removed);
    let mut joins: Vec<(Revision, HostIndex)> =
        hosts.map(|(index, _)| (state.recent_joins.get(&index).copied().unwrap_or(0), index)).collect();
    joins.sort_unstable();
    let (mut informed_count, mut awaited_host) = (0, 0);
    for (listed_count, &(_, host)) in (1..).zip(&joins) {
        match deliveries.get_received(host) >= revision {
            true => informed_count += 1,
            false => awaited_host = host,
        }
        let last_revision = joins.get(listed_count).map_or(Some(Revision::MAX), |(next, _)| next.checked_sub(1));
        if let Some(last_revision) = last_revision.filter(|_| informed_count <= listed_count / 2) {
            return Some(UninformedList { last_revision, awaited_host });
        }
    }
    None
}

fn has_fleet_grown(state: &State) -> bool {
    let earlier_count = state.hosts.iter().filter(|host| !host.is_removed).count() - state.recent_joins.len();
    state.recent_joins.len() >= earlier_count.div_ceil(GROWTH_DIVISOR)
}

#[cfg(test)]
mod tests {
    use epochwall_policy::Id;
    use epochwall_protocol::messages::{Member, SessionRequest};
    use epochwall_state::Tables;

    use super::*;
    use crate::{EFFECT_LOG_LIMIT_BYTES, EffectLog};

    fn get_host_id(index: u8) -> Id {
        format!("host-{index}").parse().unwrap()
    }

    fn apply_command(state: &mut State, command: Command) {
        state.apply(1, Some(command.into())).0.unwrap();
    }

    fn add_hosts(state: &mut State, indexes: std::ops::Range<u8>) {
        for index in indexes {
            let (abandoned_secrets, failure_domain, handoff_address) = Default::default();
            let request = SessionRequest {
                nonce: [index; 32],
                abandoned_secrets,
                failure_domain,
                handoff_address,
                feature_level: Default::default(),
            };
            apply_command(state, Command::OpenSession { host: get_host_id(index), request });
        }
    }

    /// Returns a state with `host_count` hosts and no recent join.
    fn create_state(host_count: u8) -> State {
        let mut state = State::from(Tables::new(1, Duration::from_secs(5)));
        add_hosts(&mut state, 0..host_count);
        let through = state.revision;
        apply_command(&mut state, Command::RecordInformedHosts { through });
        state
    }

    fn deliver_last_entry(state: &State, hosts: impl IntoIterator<Item = HostIndex>) -> Deliveries {
        let (log, mut deliveries) = (EffectLog::new(state, EFFECT_LOG_LIMIT_BYTES), Deliveries::default());
        deliveries.grow_hosts(state.hosts.len());
        hosts.into_iter().for_each(|host| deliveries.record_received(&log, host, state.revision, Time::ZERO));
        deliveries
    }

    fn find_awaited_host(state: &State, informed_hosts: impl IntoIterator<Item = HostIndex>) -> Option<HostIndex> {
        let mut quorum = HostQuorum::default();
        quorum.await_revision(state, &deliver_last_entry(state, informed_hosts), state.revision);
        quorum.awaited.map(|(_, host)| host)
    }

    #[test]
    fn later_hosts_do_not_replace_the_majority_of_an_earlier_list() {
        for (earlier_count, expected_host) in [(2, Some(1)), (3, None)] {
            let mut state = create_state(earlier_count);
            add_hosts(&mut state, earlier_count..5);
            assert_eq!(find_awaited_host(&state, [0, 2, 3, 4]), expected_host);
        }
    }

    #[test]
    fn only_the_uninformed_hosts_of_the_list_without_a_majority_are_named() {
        let (mut state, mut quorum) = (create_state(3), HostQuorum::default());
        add_hosts(&mut state, 3..8);
        let deliveries = deliver_last_entry(&state, [0, 3, 4, 5, 6]);
        quorum.await_revision(&state, &deliveries, state.revision);
        assert_eq!(quorum.list_awaited_hosts(&state, &deliveries), [1, 2]);
        assert!(quorum.list_awaited_hosts(&state, &deliver_last_entry(&state, 1..7)).is_empty());
    }

    #[test]
    fn rejoined_hosts_do_not_replace_the_majority_of_an_earlier_list() {
        let mut state = create_state(3);
        for index in 0..2 {
            let silent_session = state.get_session_id(index.into());
            apply_command(&mut state, Command::RemoveHost { id: get_host_id(index), silent_session });
        }
        add_hosts(&mut state, 0..2);
        let mut snapshot = Vec::new();
        state.write_snapshot(&mut snapshot).unwrap();
        for state in [State::from(Tables::read_snapshot(&mut &snapshot[..]).unwrap()), state] {
            assert_eq!(find_awaited_host(&state, [0, 1]), Some(2));
            assert_eq!(find_awaited_host(&state, [0, 2]), None);
        }
    }

    #[test]
    fn a_small_growth_is_recorded_after_the_notice_delay() {
        let (mut state, mut quorum) = (create_state(8), HostQuorum::default());
        add_hosts(&mut state, 8..9);
        assert_eq!(find_awaited_host(&state, 4..9), Some(3));
        assert!(quorum.plan_entry(&state, &deliver_last_entry(&state, []), Time::ZERO).is_none());
        let notice = quorum.plan_entry(&state, &deliver_last_entry(&state, []), Time::ZERO + NOTICE_DELAY);
        apply_command(&mut state, notice.unwrap());
        quorum.record_notice(&state, &deliver_last_entry(&state, []));
        let now = Time::ZERO + 2 * NOTICE_DELAY;
        assert!(quorum.plan_entry(&state, &deliver_last_entry(&state, 4..9), now).is_none());
        let record = quorum.plan_entry(&state, &deliver_last_entry(&state, 0..5), now + CHECK_INTERVAL);
        apply_command(&mut state, record.unwrap());
        assert_eq!(find_awaited_host(&state, 4..9), None);
    }

    #[test]
    fn no_host_is_awaited_during_the_upgrade_from_the_first_release() {
        let mut tables = Tables::clone(&create_state(3));
        assert_eq!(find_awaited_host(&tables.clone().into(), []), Some(2));
        let relay = Member { id: "relay".parse().unwrap(), address: "relay:1".into(), failure_domain: String::new() };
        tables.inherit_witness_sets(vec![(1, vec![relay])]);
        assert_eq!(find_awaited_host(&tables.into(), []), None);
    }
}
