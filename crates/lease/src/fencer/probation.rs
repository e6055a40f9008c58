//! Gives short leases to a host that delays changes again and again, so that only its own VMs pay for its stalls.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_protocol::{HostIndex, Revision, SessionId, Time};

use super::congestion::Congestion;
use super::floors::Floors;
use super::round_trips::RoundTrips;
use super::{Blame, Context, FencerInput, LateHost, expire_proposals};
use crate::table::LeaseCommand;
use crate::timing::{
    EVICTION_QUIET_PERIOD, MAX_COUNTED_DELAY, MIN_COUNTED_DELAY, PROBATION_DELAY_LIMIT, PROBATION_RENEWAL_INTERVAL,
    PROBATION_WINDOW, QUIET_PERIOD, ROUND_TRIPS_PER_LEASE,
};

/// Returns how many hosts may be on probation: 1% of a large fleet, and up to three of a small one.
fn get_probation_limit(session_count: usize) -> usize {
    (session_count / 100).max((session_count / 4).clamp(1, 3))
}

/// Returns how many hosts can be late at once by coincidence. More than that indicates a common cause.
fn get_coincidence_limit(session_count: usize) -> usize {
    (session_count / 200).max(2)
}

/// Returns the hosts, apart from those on probation, that have lacked a change for `MIN_COUNTED_DELAY`, each with its start time.
pub(super) fn list_overdue_hosts<'a>(
    context: &Context,
    input: &FencerInput<'a>,
) -> impl Iterator<Item = (&'a LateHost, Time)> {
    input.late_hosts.iter().filter(|late| !context.table.is_on_probation(late.host)).filter_map(|late| {
        // A host that has received the change is building a tenant's rules, which is not its fault.
        let start = late.awaited.filter(|awaited| !awaited.has_received())?.since;
        (context.now >= start + MIN_COUNTED_DELAY && !late.is_rejoining).then_some((late, start))
    })
}

/// A time in which a host lacked a change and made no progress.
#[derive(Clone, Copy, Debug)]
struct Delay {
    /// The host's session and reported revision.
    position: (SessionId, Revision),
    start: Time,
    end: Time,
    /// Something other than the host may have caused it.
    is_excused: bool,
}

/// Returns the total that counts toward `PROBATION_DELAY_LIMIT`. Each delay counts only beyond the shortest lease of a host
/// with `round_trip`, because probation could not shorten that part. It also covers the opening of a link after a takeover.
fn sum_counted_delays(delays: &[Delay], round_trip: Duration) -> Duration {
    let durations = delays.iter().filter(|delay| !delay.is_excused).map(|delay| delay.end - delay.start);
    let minimum_lease = round_trip.saturating_mul(ROUND_TRIPS_PER_LEASE);
    durations.map(|duration| duration.saturating_sub(minimum_lease).min(MAX_COUNTED_DELAY)).sum()
}

#[derive(Clone, Debug, Default)]
pub(super) struct Probation {
    delays: BTreeMap<HostIndex, Vec<Delay>>,
    /// The delays for which this leader has put each host on probation.
    admission_delays: BTreeMap<HostIndex, Vec<Delay>>,
    /// Since when each host on probation has been prompt.
    quiet_since: BTreeMap<HostIndex, Time>,
    /// When the log last began or renewed each probation. The next leader counts from there.
    renewed_at: BTreeMap<HostIndex, Time>,
    proposals: BTreeMap<HostIndex, Time>,
    /// The last time that too many hosts were late.
    overloaded_at: Time,
}

impl Probation {
    pub fn inherit_renewals(&mut self, renewed_at: &BTreeMap<HostIndex, Time>) {
        (self.quiet_since, self.renewed_at) = (renewed_at.clone(), renewed_at.clone());
    }

    pub fn update_hosts(
        &mut self,
        context: &mut Context,
        input: &FencerInput,
        blame: Option<Blame>,
        congestion: &Congestion,
        round_trips: &RoundTrips,
        lease: Option<Duration>,
    ) {
        let Context { table, now, .. } = *context;
        expire_proposals(&mut self.proposals, now);
        self.delays.retain(|&host, delays| {
            delays.retain(|delay| now < delay.end + PROBATION_WINDOW);
            !delays.is_empty() && !table.is_on_probation(host)
        });
        self.update_quiet_hosts(context);
        let quiet_period = if lease.is_some() { QUIET_PERIOD } else { Duration::ZERO };
        while let Some(host) = self.find_quiet_host(quiet_period, now) {
            self.propose_change(context, host, None);
        }
        if lease.is_none() {
            return;
        }
        self.release_distant_hosts(context, round_trips);
        self.renew_probations(context, lease);
        for host in self.record_delays(context, input, blame, congestion, round_trips) {
            let admission_count = self.proposals.keys().filter(|&&host| !table.is_on_probation(host)).count();
            if self.proposals.contains_key(&host) {
                continue;
            }
            if self.quiet_since.len() + admission_count < get_probation_limit(input.session_count) {
                self.admission_delays.insert(host, self.delays[&host].clone());
                self.propose_change(context, host, lease);
            } else if self.proposals.is_empty()
                && let Some(quiet_host) = self.find_quiet_host(EVICTION_QUIET_PERIOD, now)
            {
                self.propose_change(context, quiet_host, None);
            }
        }
    }

    /// Ends the probation of each host whose delays are explained by a round trip that it has stated only afterwards.
    fn release_distant_hosts(&mut self, context: &mut Context, round_trips: &RoundTrips) {
        let table = context.table;
        self.admission_delays.retain(|host, _| table.is_on_probation(*host) || self.proposals.contains_key(host));
        let is_explained = |&(&host, delays): &(&HostIndex, &Vec<Delay>)| {
            !self.proposals.contains_key(&host)
                && sum_counted_delays(delays, round_trips.get_round_trip(host)) <= MAX_COUNTED_DELAY
        };
        for host in Vec::from_iter(self.admission_delays.iter().filter(is_explained).map(|(&host, _)| host)) {
            self.propose_change(context, host, None);
        }
    }

    /// Logs the probation again for each host that has had a delay since its last such entry.
    fn renew_probations(&mut self, context: &mut Context, lease: Option<Duration>) {
        for (&host, renewed_at) in &mut self.renewed_at {
            let is_due =
                self.quiet_since[&host] > *renewed_at && context.now >= *renewed_at + PROBATION_RENEWAL_INTERVAL;
            if is_due && !self.proposals.contains_key(&host) {
                *renewed_at = context.now;
                context.propose(LeaseCommand::SetProbation { host, lease });
            }
        }
    }

    fn update_quiet_hosts(&mut self, context: &Context) {
        let Context { table, now, .. } = *context;
        self.quiet_since.retain(|&host, _| table.is_on_probation(host));
        self.renewed_at.retain(|&host, _| table.is_on_probation(host));
        for host in table.list_probation_hosts() {
            self.quiet_since.entry(host).or_insert(now);
            self.renewed_at.entry(host).or_insert(now);
        }
    }

    /// Restarts the quiet period of each host on probation whose delay would count against any other host. No change waits
    /// that long for it, so the delay is its time below the floor.
    pub fn record_floor_delays(&mut self, floors: &Floors, blame: Option<Blame>, now: Time) {
        let Some(blame) = blame else { return };
        for (&host, quiet_since) in &mut self.quiet_since {
            if floors
                .get_stall_start(host)
                .is_some_and(|start| now >= start.max(blame.steady_since) + MIN_COUNTED_DELAY)
            {
                *quiet_since = now;
            }
        }
    }

    /// Returns the host that has been prompt the longest, if for `period` or more, unless its release is under way.
    fn find_quiet_host(&self, period: Duration, now: Time) -> Option<HostIndex> {
        let hosts = self
            .quiet_since
            .iter()
            .filter(|&(host, &since)| now >= since + period && !self.proposals.contains_key(host));
        hosts.min_by_key(|&(_, since)| since).map(|(&host, _)| host)
    }

    fn propose_change(&mut self, context: &mut Context, host: HostIndex, lease: Option<Duration>) {
        self.proposals.insert(host, context.now);
        context.propose(LeaseCommand::SetProbation { host, lease });
    }

    /// Returns the late hosts whose delays have reached the limit.
    fn record_delays(
        &mut self,
        context: &Context,
        input: &FencerInput,
        blame: Option<Blame>,
        congestion: &Congestion,
        round_trips: &RoundTrips,
    ) -> Vec<HostIndex> {
        let now = context.now;
        let overdue_hosts: Vec<_> = list_overdue_hosts(context, input).collect();
        if overdue_hosts.len() > get_coincidence_limit(input.session_count) {
            self.overloaded_at = now;
        }
        let mut offenders = Vec::new();
        for &(late, start) in &overdue_hosts {
            let is_excused = !late.is_path_healthy
                || congestion.is_congested(late)
                || congestion.has_overdue_neighbor(late, now)
                || blame.is_none_or(|blame| start < blame.steady_since.max(self.overloaded_at));
            if is_excused && !self.delays.contains_key(&late.host) && self.overloaded_at >= start {
                continue;
            }
            let position = (late.session, late.reported_revision);
            let delays = self.delays.entry(late.host).or_default();
            match delays.last_mut() {
                Some(delay) if delay.position == position => {
                    delay.end = now;
                    delay.is_excused |= is_excused;
                }
                last => {
                    let start = last.map_or(start, |last| start.max(last.end));
                    // A host that works off a backlog reports progress all the time, however late it is.
                    delays.pop_if(|last| last.end < last.start + MIN_COUNTED_DELAY);
                    delays.push(Delay { position, start, end: now, is_excused });
                }
            }
            if sum_counted_delays(delays, round_trips.get_round_trip(late.host)) >= PROBATION_DELAY_LIMIT {
                offenders.push(late.host);
            }
        }
        offenders
    }
}
