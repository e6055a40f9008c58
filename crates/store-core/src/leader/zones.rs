//! Decides when a zone with its own witnesses is isolated, when it rejoins, and for how long its hosts may then catch up.
//!
//! None of this affects safety: the [state](epochwall_state::ZoneBacklog) blocks a change for as long as the zone may lack it.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_lease::{BACKLOG_TIMEOUT, Fencer, STATUS_TIMEOUT};
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::command::Command;
use epochwall_state::{Effects, State, ZoneCommand};

use super::Leader;
use super::fencing::Progress;
use super::proposals::ProposalTimer;
use crate::shard::messages::ShardCommand;

/// A check visits every host of a zone whose witnesses are silent.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A zone is isolated once it has seemed so for this long, which exceeds a short stall of its relays.
const ISOLATION_DELAY: Duration = Duration::from_millis(300);
/// The witnesses' reports from before an isolation have expired after this long.
const REPORT_EXPIRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Connected,
    /// The leader reaches neither a majority of the zone's witnesses nor most of its hosts, and the log does not say so yet.
    Suspect,
    Isolated,
    /// With the sums by which the hosts' progress shows: their number, and what they have received and enforce.
    Rejoining([u64; 3]),
}

#[derive(Clone, Debug)]
struct ZoneWatch {
    phase: Phase,
    /// When `phase` last changed.
    since: Time,
    /// When a majority of the witnesses last answered.
    witnesses_seen_at: Time,
    timer: ProposalTimer,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Zones {
    watches: BTreeMap<String, ZoneWatch>,
    check_at: Time,
}

impl Zones {
    /// Returns whether the hosts of `zone` are catching up after an isolation, and one has advanced within [`BACKLOG_TIMEOUT`].
    /// A host shows no progress of its own while it waits for a relay, or for its turn at the leader.
    pub fn is_rejoining(&self, state: &State, zone: &str, now: Time) -> bool {
        let has_stalled =
            |watch: &ZoneWatch| matches!(watch.phase, Phase::Rejoining(_)) && now >= watch.since + BACKLOG_TIMEOUT;
        state.find_zone_backlog(zone).is_some() && !self.watches.get(zone).is_some_and(has_stalled)
    }

    /// Returns false while the state of a zone depends on the progress of each of its hosts.
    pub fn are_all_connected(&self) -> bool {
        let has_witnesses = |watch: &ZoneWatch| watch.witnesses_seen_at + CHECK_INTERVAL >= self.check_at;
        self.watches.values().all(|watch| watch.phase == Phase::Connected && has_witnesses(watch))
    }

    fn plan_entries(&mut self, state: &State, progress: &Progress, fencer: &Fencer, now: Time) -> Vec<Command> {
        if !state.leases.has_zones() || now < self.check_at {
            return Vec::new();
        }
        self.check_at = now + CHECK_INTERVAL;
        let mut commands = Vec::new();
        for zone in state.leases.list_zones() {
            let has_witnesses = fencer.has_zone_witnesses(&state.leases, zone, now);
            let count_hosts = |is_counted: &dyn Fn(HostIndex) -> bool| {
                state.list_zone_hosts(zone).into_iter().filter(|&host| is_counted(host)).count()
            };
            let host_count = state.count_zone_hosts(zone);
            let lease = state.leases.get_lease();
            let is_renewing = |host| fencer.get_silence(host, now).is_some_and(|silence| silence < lease);
            let witnesses_seen_at =
                self.watches.get(zone).filter(|_| !has_witnesses).map_or(now, |watch| watch.witnesses_seen_at);
            // By then, a host that reaches the store nodes renews there. Nothing else shows that an idle host is cut off.
            let is_fallback_due = now >= witnesses_seen_at + lease / 2 + REPORT_EXPIRY_DELAY
                && !fencer.may_lack_approvals(Some(zone), now);
            let is_host_cut_off = |host| !is_reachable(progress, host, now) || is_fallback_due && !is_renewing(host);
            let is_cut_off = || {
                !has_witnesses
                    && fencer.get_witness_wait(now).is_zero()
                    && 2 * count_hosts(&is_host_cut_off) > host_count
            };
            let phase = match state.find_zone_backlog(zone).map(|backlog| backlog.rejoin_revision) {
                Some(None) => Phase::Isolated,
                _ if is_cut_off() => Phase::Suspect,
                Some(Some(revision)) => Phase::Rejoining(sum_progress(state, progress, zone, revision)),
                None => Phase::Connected,
            };
            let watch = ZoneWatch { phase, since: now, witnesses_seen_at, timer: ProposalTimer::default() };
            let watch = self.watches.entry(zone.to_owned()).or_insert(watch);
            watch.witnesses_seen_at = witnesses_seen_at;
            if std::mem::replace(&mut watch.phase, phase) != phase {
                watch.since = now;
            }
            // The zone can return without its witnesses. Its hosts then renew at the store nodes.
            let have_hosts_returned = || {
                now >= watch.since + REPORT_EXPIRY_DELAY
                    && 2 * count_hosts(&|host| is_reachable(progress, host, now) && is_renewing(host)) >= host_count
            };
            let command = match phase {
                Phase::Suspect if now >= watch.since + ISOLATION_DELAY => ZoneCommand::Isolate,
                Phase::Isolated if has_witnesses || have_hosts_returned() => ZoneCommand::Rejoin,
                _ => continue,
            };
            commands.extend(watch.timer.claim_proposal(now).then(|| Command::Zone { zone: zone.to_owned(), command }));
        }
        commands
    }
}

/// A relay in another zone stays responsive, and notices late that its link to the host is cut.
fn is_reachable(progress: &Progress, host: HostIndex, now: Time) -> bool {
    let unreceived_since = progress.probes.find_host(host).and_then(|probed| probed.awaited?.unreceived_since);
    progress.routes.list_routes(host).next().is_some()
        && progress.routes.was_reachable_since(host, now)
        && unreceived_since.is_none_or(|since| now < since + STATUS_TIMEOUT)
}

/// Later changes do not count, so a host that never enforces `rejoin_revision` stops changing the result.
fn sum_progress(state: &State, progress: &Progress, zone: &str, rejoin_revision: Revision) -> [u64; 3] {
    let mut sums = [0_u64; 3];
    for probed in progress.probes.list_hosts() {
        if probed.awaited.is_some_and(|awaited| awaited.oldest <= rejoin_revision)
            && state.get_host(probed.host).get_session_zone().is_some_and(|own| **own == *zone)
        {
            let enforced = progress.reports.get_enforced_revision(state, probed.host, probed.received);
            let values = [1, probed.received.min(rejoin_revision).0, enforced.min(rejoin_revision).0];
            sums.iter_mut().zip(values).for_each(|(sum, value)| *sum = sum.wrapping_add(value));
        }
    }
    sums
}

impl Leader {
    pub(super) fn check_zones(&mut self, state: &State, now: Time) {
        let Self { acknowledgements, probes, reports, routes, fencing, .. } = self;
        let progress = Progress { acknowledgements, probes, reports, routes };
        for command in fencing.zones.plan_entries(state, &progress, &fencing.fencer, now) {
            // An isolation blocks each change of the zone that the log does not record as acknowledged.
            if matches!(command, Command::Zone { command: ZoneCommand::Isolate, .. }) {
                let except = self.acknowledgements.list_pending_revisions().collect();
                self.propose(Command::Acknowledge { through: state.revision, except });
            }
            self.propose(command);
        }
    }

    /// Call this for each entry.
    pub(super) fn follow_zones(&mut self, state: &State, changed: &Effects) {
        for &host in &changed.isolated_hosts {
            self.shards.send_for_host(host, ShardCommand::Fence(host, state.revision));
        }
        if changed.has_zone_transition {
            for revision in self.watches.list_watched_revisions() {
                if self.preparations.contains_key(&revision) {
                    continue;
                }
                if self.is_acknowledged(state, revision) {
                    self.watches.resolve_revision(revision, None);
                } else if self.awaits_only_isolated_zones(state, revision) {
                    self.watches.fail_revision(revision);
                }
            }
        }
    }

    /// Returns whether an isolated zone blocks the change at `revision`, and every other holder has confirmed it.
    pub(super) fn awaits_only_isolated_zones(&self, state: &State, revision: Revision) -> bool {
        state.list_blocking_zones(revision).any(|(_, backlog)| backlog.is_isolated())
            && !self.acknowledgements.is_pending(state.get_change_revision(revision))
            && self.get_suspension().is_none()
    }
}
