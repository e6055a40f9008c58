//! Tells the [`Fencer`] which hosts something waits on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochwall_lease::{AwaitedChanges, Fencer, FencerConfig, FencerInput, LateHost, SerialDigest};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{GrantState, SetStatus};
use epochwall_protocol::timing::SESSION_RETRY_INTERVAL;
use epochwall_protocol::{Epoch, HostIndex, Revision, SessionId, Time};
use epochwall_state::{Grant, HostSet, State};

use super::acknowledgements::Acknowledgements;
use super::probes::Probes;
use super::reports::Reports;
use super::routes::Routes;
use super::zones::Zones;
use crate::shard::messages::{Deferral, HostProgress};

/// A request for a session counts until this many of its repeats are missing.
const MISSED_OPEN_REQUEST_LIMIT: u32 = 10;
/// Leaves a healthy source the time to finish its handoff and report it, however short the lease is.
const MIN_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval between two searches of the whole fleet for silent and revoked hosts.
const EXEMPTION_INTERVAL: Duration = Duration::from_millis(250);

/// What the leader knows of the hosts' progress.
pub(super) struct Progress<'a> {
    pub acknowledgements: &'a Acknowledgements,
    pub probes: &'a Probes,
    pub reports: &'a Reports,
    pub routes: &'a Routes,
}

#[derive(Clone, Debug)]
pub(super) struct Fencing {
    pub fencer: Fencer,
    pub zones: Zones,
    /// No host counts as late. The witnesses are still managed.
    pub is_paused: bool,
    /// Every voter has stored the log through this revision.
    pub stored_revision: Revision,
    /// When a new agent last asked for a session while another one was live.
    open_requests: BTreeMap<HostIndex, Time>,
    /// Each host's oldest revocation, with the time at which this leader first saw it.
    revocations: BTreeMap<HostIndex, (Revision, Time)>,
    /// When this leader first knew that a host has received the revocation at a revision. Its handoff began by then.
    release_times: BTreeMap<(HostIndex, Revision), Time>,
    /// The digests of the revoked serials, sorted.
    revoked_digests: Vec<SerialDigest>,
    /// For [`Deferral::exempt_hosts`], and when they are next searched for.
    exempt_hosts: (Arc<HostSet>, Time),
}

impl Fencing {
    pub fn new(config: FencerConfig, now: Time) -> Self {
        Self {
            fencer: Fencer::new(config, now),
            zones: Zones::default(),
            is_paused: false,
            stored_revision: Revision::ZERO,
            open_requests: BTreeMap::new(),
            revocations: BTreeMap::new(),
            release_times: BTreeMap::new(),
            revoked_digests: Vec::new(),
            exempt_hosts: Default::default(),
        }
    }

    pub fn record_open_request(&mut self, host: HostIndex, now: Time) {
        self.open_requests.insert(host, now);
    }

    pub fn handle_session_change(&mut self, host: HostIndex) {
        self.open_requests.remove(&host);
        self.fencer.handle_session_end(host);
    }

    /// Returns the hosts whose progress the next [`Self::handle_tick`] needs, even if they are not late.
    pub fn list_watched_hosts(&mut self, state: &State, now: Time) -> BTreeSet<HostIndex> {
        self.open_requests.retain(|_, time| now < *time + SESSION_RETRY_INTERVAL * MISSED_OPEN_REQUEST_LIMIT);
        self.update_revocations(state, now);
        let mut hosts = self.fencer.list_watched_hosts(&state.leases);
        hosts.extend(self.open_requests.keys().chain(self.revocations.keys()));
        hosts
    }

    /// Returns the late hosts that the next [`Self::handle_tick`] does not need, beyond a sample.
    pub fn plan_deferral(&mut self, state: &State, has_unsampled_hosts: bool, now: Time) -> Option<Deferral> {
        if has_unsampled_hosts && now >= self.exempt_hosts.1 {
            let is_revoked = |(_, digest): &(_, SerialDigest)| self.revoked_digests.binary_search(digest).is_ok();
            let mut hosts = HostSet::from_iter(self.fencer.list_silent_hosts(&state.leases, state.hosts.len()));
            hosts.extend(self.fencer.list_stated_serials().filter(is_revoked).map(|(host, _)| host));
            hosts.extend(state.list_revoked_hosts());
            self.exempt_hosts = (Arc::new(hosts), now + EXEMPTION_INTERVAL);
        }
        let start = self.fencer.find_due_wait_start(&state.leases, now);
        self.zones.are_all_connected().then(|| Deferral { start, exempt_hosts: self.exempt_hosts.0.clone() })
    }

    pub fn handle_tick(&mut self, state: &State, progress: &Progress, can_blame_hosts: bool, voters: &[Id], now: Time) {
        self.update_revocations(state, now);
        self.update_revoked_digests(state, now);
        let late_hosts: Vec<_> = (progress.probes.list_hosts())
            .filter(|_| !self.is_paused)
            .filter(|probed| state.find_isolated_zone(probed.host).is_none())
            .filter_map(|probed| self.describe_host(state, progress, probed, now))
            .collect();
        let pending_views = state.leases.list_sets().iter().filter_map(|set| match set.status {
            SetStatus::Replaced { revision } if progress.acknowledgements.is_pending(revision) => Some(revision - 1),
            SetStatus::Replaced { revision } if state.is_blocked(revision) && !set.is_announced() => Some(revision - 1),
            _ => None,
        });
        let disconnected_count = state.count_sessions().saturating_sub(progress.routes.connected_count);
        let input = FencerInput {
            late_hosts: &late_hosts,
            can_blame_hosts,
            session_count: state.count_sessions(),
            waiting_count: disconnected_count.max(progress.probes.count_long_waits()),
            served_since: progress.routes.served_since.into_iter().chain(progress.probes.served_since).min(),
            voters,
            acknowledged_view_revision: pending_views.fold(state.revision, Revision::min),
            stored_revision: self.stored_revision,
            supports_slots: state.feature_level >= LEVEL_4,
            has_resources: !state.vms.is_empty() || !state.policies.is_empty() || !state.address_sets.is_empty(),
            had_dedicated_set: state.had_dedicated_set,
        };
        self.fencer.handle_tick(&state.leases, &input, now);
        if !self.revoked_digests.is_empty() {
            self.fencer.query_serials(late_hosts.iter().map(|late| late.host).collect(), false, now);
        }
        self.update_release_times(state, now);
    }

    /// Returns the revoked grants of `host` whose revocation it has claimed at the witnesses, once its report is a lease overdue.
    /// A claim proves the gate closed as a report does, and lacks only the result of the handoff, so it counts once
    /// the handoff has had its time.
    pub fn list_claimed_releases(&self, state: &State, host: HostIndex, now: Time) -> Vec<(Id, Epoch)> {
        let timeout = state.leases.get_lease().max(MIN_REPORT_TIMEOUT);
        let is_overdue = self.revocations.get(&host).is_some_and(|&(_, since)| now >= since + timeout);
        let has_handoff_ended = |grant: &Grant| {
            self.release_times.get(&(host, grant.since)).is_some_and(|&time| now >= time + MIN_REPORT_TIMEOUT)
        };
        let released =
            self.list_claimed_grants(state, host).filter(|(_, grant)| is_overdue && has_handoff_ended(grant));
        released.map(|(id, grant)| (id.clone(), grant.epoch)).collect()
    }

    fn list_claimed_grants<'a>(&self, state: &'a State, host: HostIndex) -> impl Iterator<Item = (&'a Id, &'a Grant)> {
        let claim = state.get_session_id(host).and_then(|session| self.fencer.get_stated_revision(host, session));
        let vms = state.get_revoked_grants().get(&host).into_iter().flatten();
        let grants = vms.flat_map(|id| state.vms[id].grants.iter().map(move |grant| (id, grant)));
        let revoked = grants.filter(move |(_, grant)| grant.host == host && grant.state == GrantState::Revoked);
        revoked.filter(move |(_, grant)| claim.is_some_and(|claim| grant.since <= claim))
    }

    fn update_release_times(&mut self, state: &State, now: Time) {
        let grants = self.revocations.keys().flat_map(|&host| self.list_claimed_grants(state, host));
        let keys = grants.map(|(_, grant)| (grant.host, grant.since));
        self.release_times = keys.map(|key| (key, self.release_times.get(&key).copied().unwrap_or(now))).collect();
    }

    fn update_revocations(&mut self, state: &State, now: Time) {
        let find_oldest = |(&host, vms): (&HostIndex, &BTreeSet<Id>)| {
            let grants = vms.iter().flat_map(|id| &state.vms[id].grants);
            let revoked = grants.filter(|grant| grant.host == host && grant.state == GrantState::Revoked);
            let revision = revoked.map(|grant| grant.since).min()?;
            let known = self.revocations.get(&host).copied().filter(|&(known, _)| known == revision);
            Some((host, known.unwrap_or((revision, now))))
        };
        self.revocations = state.get_revoked_grants().iter().filter_map(find_oldest).collect();
    }

    /// A revocation makes each host without a route late, so their certificates must be known before their floors are due.
    fn update_revoked_digests(&mut self, state: &State, now: Time) {
        // No serial ever leaves the set.
        if self.revoked_digests.len() != state.revoked_serials.len() {
            self.revoked_digests =
                state.revoked_serials.iter().map(|serial| SerialDigest::from_serial(serial)).collect();
            self.revoked_digests.sort();
            self.fencer.query_serials((0..).take(state.hosts.len()).collect(), true, now);
        }
    }

    /// Both the store's record and the host's statement can be outdated, so neither overrides a revocation of the other.
    fn is_host_revoked(&self, state: &State, host: HostIndex, session: SessionId) -> bool {
        let digest = self.fencer.get_stated_serial(host, session);
        state.is_host_revoked(host) || digest.is_some_and(|digest| self.revoked_digests.binary_search(&digest).is_ok())
    }

    /// Returns `None` if nothing waits on the host.
    fn describe_host(&self, state: &State, progress: &Progress, probed: &HostProgress, now: Time) -> Option<LateHost> {
        let &HostProgress { host, received, awaited: changes, .. } = probed;
        let session = state.get_session_id(host).filter(|&session| session == probed.session)?;
        let revocation = self.revocations.get(&host).copied();
        let oldest_change = changes.map(|changes| (changes.oldest, changes.since));
        let newest_change = changes.map(|changes| changes.newest);
        let awaited = oldest_change.into_iter().chain(revocation).min().map(|(oldest, since)| AwaitedChanges {
            oldest,
            since,
            overdue: changes.and_then(|changes| changes.overdue).unwrap_or(oldest),
            newest: newest_change.max(revocation.map(|(revision, _)| revision)).unwrap_or(oldest),
            received,
        });
        let blocks_recovery = awaited.is_some() && state.lineage.continuity == Continuity::Recovered;
        let needs_expiry = revocation.is_some() || self.open_requests.contains_key(&host) || blocks_recovery;
        let is_path_healthy = awaited.is_some_and(|awaited| progress.routes.was_reachable_since(host, awaited.since));
        let has_working_route = is_path_healthy && progress.routes.list_routes(host).next().is_some();
        let zone = state.get_host(host).get_session_zone();
        (awaited.is_some() || needs_expiry).then(|| LateHost {
            host,
            session,
            failure_domain: state.get_host(host).failure_domain.as_str().into(),
            reported_revision: progress.reports.get_enforced_revision(state, host, received),
            is_path_healthy,
            is_revoked: !has_working_route && self.is_host_revoked(state, host, session),
            awaited,
            needs_expiry,
            zone: zone.cloned(),
            is_rejoining: zone.is_some_and(|zone| self.zones.is_rejoining(state, zone, now)),
        })
    }
}
