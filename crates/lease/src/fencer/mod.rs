//! The leader's part in leases: it raises floors, waits out fences, and manages probation and the witness sets.
//!
//! Its state is soft, and lasts one term. What it concludes follows from committed entries and stays true, so its
//! commands and actions are safe in any term.

mod backlog;
mod congestion;
mod floors;
mod membership;
mod probation;
mod recent_leases;
mod round_trips;
mod set_tags;
mod stated_serials;
mod witness_links;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use az::{Az, SaturatingAs};
use backlog::Backlog;
pub use backlog::get_long_wait;
use congestion::Congestion;
use epochwall_policy::Id;
use epochwall_protocol::messages::{Member, SetKind, SetStatus};
use epochwall_protocol::{Epoch, HistoryId, HostIndex, LinkId, Revision, SessionId, Time};
use floors::Floors;
pub use floors::count_mass_lateness_hosts;
use membership::Membership;

use super::datagram::SerialDigest;
use super::feed::{AGE_UNIT, StoreToWitness, WitnessToStore};
use super::slots::WitnessRefusal;
use super::stated_handoffs::StatedHandoffs;
use super::table::{LeaseCommand, LeaseTable};
use super::timing::{
    AGE_LIFETIME, AGE_QUERY_INTERVAL_PER_HOST, BACKLOG_TIMEOUT, MAX_AGE_QUERY_INTERVAL, MAX_TICK_GAP, PROPOSAL_TIMEOUT,
    STATUS_INTERVAL,
};
use epochwall_protocol::messages::MemberTag;
use probation::{Probation, list_overdue_hosts};
use recent_leases::RecentLeases;
use round_trips::RoundTrips;
use set_tags::SetTags;
use stated_serials::StatedSerials;
pub use witness_links::WitnessHealth;
use witness_links::WitnessLinks;

#[derive(Clone, Copy, Debug)]
pub struct FencerConfig {
    /// The most dedicated witnesses that get open slots: 0, 3 or 5.
    pub witness_limit: usize,
    /// The lease of a host on probation. `None` turns probation off.
    pub probation_lease: Option<Duration>,
}

impl Default for FencerConfig {
    fn default() -> Self {
        Self { witness_limit: 5, probation_lease: Some(Duration::from_millis(200)) }
    }
}

/// A live session that something waits on.
#[derive(Clone, Debug)]
pub struct LateHost {
    pub host: HostIndex,
    pub session: SessionId,
    pub failure_domain: Arc<str>,
    /// The revision through which the host itself last reported that it enforces.
    pub reported_revision: Revision,
    /// `None` if only a new agent waits. A revocation is awaited until its grant is removed.
    pub awaited: Option<AwaitedChanges>,
    /// A revoked grant or a new agent waits. [`FencerAction::Enforced`] helps neither.
    pub needs_expiry: bool,
    /// One of the host's relays has answered the leader promptly throughout the wait.
    pub is_path_healthy: bool,
    /// The certificate that the host last stated or reported is revoked, and no working route shows that it has another.
    pub is_revoked: bool,
    /// The zone that the session is bound to.
    pub zone: Option<Arc<str>>,
    /// That zone has been isolated, and its hosts are making progress with what they have missed.
    pub is_rejoining: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct AwaitedChanges {
    pub oldest: Revision,
    /// When the wait for `oldest` began.
    pub since: Time,
    /// The newest change that has waited for [`BACKLOG_TIMEOUT`], or else `oldest`.
    pub overdue: Revision,
    pub newest: Revision,
    /// The revision through which the host has reported its changes received.
    pub received: Revision,
}

impl AwaitedChanges {
    /// Returns whether the host has received `oldest`, and is building its indexes.
    fn has_received(&self) -> bool {
        self.received >= self.oldest
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FencerInput<'a> {
    /// The hosts awaited for [`LISTING_DELAY`](super::LISTING_DELAY), and at once those that need expiry or are in
    /// [`Fencer::list_watched_hosts`].
    pub late_hosts: &'a [LateHost],
    /// False while the control plane may be what keeps changes from the hosts. Only silent and revoked hosts are fenced then.
    pub can_blame_hosts: bool,
    pub session_count: usize,
    /// The number of hosts that have no route, or that of those whose wait is [long](get_long_wait), whichever is greater.
    pub waiting_count: usize,
    /// The earliest start of a wait, for a route or for a change, that a host has ended since the last tick.
    pub served_since: Option<Time>,
    pub voters: &'a [Id],
    /// Every change to the witness view at or below this revision is acknowledged.
    pub acknowledged_view_revision: Revision,
    /// Every voter has stored the log through this revision.
    pub stored_revision: Revision,
    /// The state has feature level 4.
    pub supports_slots: bool,
    /// The state holds a VM, a policy or an address set.
    pub has_resources: bool,
    /// This history or its source has had a dedicated set, so open slots wait for witnesses.
    pub had_dedicated_set: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FencerAction {
    Propose(LeaseCommand),
    Send(LinkId, StoreToWitness),
    /// The session forwards nothing under state older than `revision`, now or later.
    Enforced {
        host: HostIndex,
        session: SessionId,
        revision: Revision,
    },
    /// The session holds no lease and gets none. Repeated until [`Fencer::handle_session_end`].
    Expire {
        host: HostIndex,
        session: SessionId,
    },
}

/// What the fencer knows of a late host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FenceStatus {
    /// How long a majority of every set has not heard from the host. `None` until they have answered.
    pub silence: Option<Duration>,
    pub is_barred: bool,
    /// The host has an unmet floor, and no lease.
    pub is_fenced: bool,
    /// The members that have not answered, in the sets of which no majority has.
    pub blocking_witnesses: BTreeSet<Id>,
}

/// What the fencer's parts share during one call.
struct Context<'a> {
    table: &'a LeaseTable,
    /// The tags of the members of each of the table's sets.
    sets: &'a SetTags,
    actions: &'a mut VecDeque<FencerAction>,
    now: Time,
}

impl Context<'_> {
    fn propose(&mut self, command: LeaseCommand) {
        self.actions.push_back(FencerAction::Propose(command));
    }
}

/// Since when lateness is the hosts' own.
#[derive(Clone, Copy, Debug)]
struct Blame {
    /// Since when [`FencerInput::can_blame_hosts`] has held.
    since: Time,
    /// Since when the leader has also ticked without a gap.
    steady_since: Time,
}

#[derive(Clone, Debug)]
struct AgeReport {
    received_at: Time,
    ages: Arc<Vec<u32>>,
    /// False if the witness has just started, and so lacks approvals of its predecessor that may still be valid.
    is_complete: bool,
}

/// Each witness's latest report.
type ApprovalAges = BTreeMap<MemberTag, AgeReport>;

#[derive(Clone, Debug)]
pub struct Fencer {
    config: FencerConfig,
    floors: Floors,
    links: WitnessLinks,
    membership: Membership,
    probation: Probation,
    congestion: Congestion,
    backlog: Backlog,
    round_trips: RoundTrips,
    stated_serials: StatedSerials,
    stated_handoffs: StatedHandoffs,
    blame: Option<Blame>,
    started_at: Time,
    ticked_at: Time,
    approval_ages: ApprovalAges,
    age_query_at: Time,
    /// The history and revision of the table's settings, and the tags of the processes that answer for each set's members.
    sets: (Option<(HistoryId, Revision)>, SetTags),
    actions: VecDeque<FencerAction>,
}

impl Fencer {
    /// The caller has applied the first entry of its term.
    pub fn new(config: FencerConfig, now: Time) -> Self {
        Self {
            config,
            floors: Floors::default(),
            links: WitnessLinks::new(now),
            membership: Membership::default(),
            probation: Probation::default(),
            congestion: Congestion::default(),
            backlog: Backlog::default(),
            round_trips: RoundTrips::default(),
            stated_serials: StatedSerials::default(),
            stated_handoffs: StatedHandoffs::default(),
            blame: None,
            started_at: now,
            ticked_at: now,
            approval_ages: BTreeMap::new(),
            age_query_at: now,
            sets: Default::default(),
            actions: VecDeque::new(),
        }
    }

    /// Continues each probation from `renewed_at`, when this node applied its last [`LeaseCommand::SetProbation`].
    pub fn inherit_probations(&mut self, renewed_at: &BTreeMap<HostIndex, Time>) {
        self.probation.inherit_renewals(renewed_at);
    }

    /// Call this every 10 to 20 ms, and after a lease command is applied.
    pub fn handle_tick(&mut self, table: &LeaseTable, input: &FencerInput, now: Time) {
        let mut blame = self.blame.unwrap_or(Blame { since: now, steady_since: now });
        if now > std::mem::replace(&mut self.ticked_at, now) + MAX_TICK_GAP {
            blame.steady_since = now;
        }
        self.blame = input.can_blame_hosts.then_some(blame);
        self.stated_serials.expire_statements(table.get_lease(), now);
        let input = &FencerInput { late_hosts: &self.round_trips.adjust_waits(input.late_hosts), ..*input };
        self.update_tags(table);
        let context = &mut Context { table, sets: &self.sets.1, actions: &mut self.actions, now };
        let is_store_set_used =
            || 2 * count_store_set_users(&self.sets.1, table, &self.approval_ages) >= input.session_count;
        self.links.handle_tick(table, input, now);
        self.membership.update_sets(context, &self.links, input, self.config.witness_limit, is_store_set_used);
        self.congestion.record_hosts(list_overdue_hosts(context, input).map(|(late, _)| late), now);
        self.backlog.handle_tick(input, table.get_lease(), now);
        self.floors.update_hosts(context, input);
        if !self.membership.is_installing(now) {
            self.floors.raise_floors(context, input, self.blame, &self.congestion, &self.backlog);
        }
        let mut queries = self.floors.poll_queries(table, now);
        queries.extend(self.floors.poll_tentative_floors(now));
        if now >= self.age_query_at {
            self.round_trips.remove_expired(now);
            self.stated_handoffs.remove_expired(now);
            self.approval_ages.retain(|_, report| now < report.received_at + AGE_LIFETIME);
            // A new leader asks again as soon as witnesses may have reported to it.
            let host_count = if self.approval_ages.is_empty() { 0 } else { input.session_count.az::<u32>() };
            self.age_query_at =
                now + (AGE_QUERY_INTERVAL_PER_HOST * host_count).clamp(STATUS_INTERVAL, MAX_AGE_QUERY_INTERVAL);
            queries.extend([StoreToWitness::QueryApprovalAges, StoreToWitness::QueryRoundTrips]);
        }
        for query in queries {
            for link in self.links.list_member_links(context.sets) {
                context.actions.push_back(FencerAction::Send(link, query.clone()));
            }
        }
        self.probation.record_floor_delays(&self.floors, self.blame, now);
        self.probation.update_hosts(
            context,
            input,
            self.blame,
            &self.congestion,
            &self.round_trips,
            self.config.probation_lease,
        );
    }

    /// `id` and `kind` follow from the peer's certificate.
    pub fn handle_message(
        &mut self,
        table: &LeaseTable,
        link: LinkId,
        id: &Id,
        kind: SetKind,
        message: &WitnessToStore,
        now: Time,
    ) {
        self.update_tags(table);
        let context = &mut Context { table, sets: &self.sets.1, actions: &mut self.actions, now };
        match message {
            WitnessToStore::Status(status) => self.links.handle_status(context, link, id, kind, status),
            WitnessToStore::ApprovalAges(report) => {
                if let Some(tag) = self.links.get_tag(link).filter(|_| report.history == table.get_history()) {
                    let is_complete = self.links.has_observed_lease(table, link);
                    self.approval_ages
                        .insert(tag, AgeReport { received_at: now, ages: report.ages.clone(), is_complete });
                    for &(host, epoch) in report.handoffs.iter().flatten() {
                        self.stated_handoffs.record_handoff(host, epoch, now + AGE_LIFETIME);
                    }
                }
            }
            WitnessToStore::RoundTrips(round_trips) => self.round_trips.record_report(round_trips, now),
            WitnessToStore::Serials { history, statements } => {
                if *history == table.get_history() {
                    self.stated_serials.record_statements(statements, now);
                }
            }
            WitnessToStore::Answer(answer) => {
                if let Some(tag) = self.links.get_tag(link).filter(|_| answer.history == table.get_history()) {
                    self.floors.handle_answers(context, tag, &answer.hosts);
                }
            }
        }
    }

    /// Asks the witnesses for the certificates of `hosts`. Unless it `is_urgent`, a query soon after the last is dropped.
    pub fn query_serials(&mut self, hosts: Vec<HostIndex>, is_urgent: bool, now: Time) {
        let Some(query) = self.stated_serials.poll_query(hosts, is_urgent, now) else { return };
        for link in self.links.list_member_links(&self.sets.1) {
            self.actions.push_back(FencerAction::Send(link, query.clone()));
        }
    }

    /// Returns the certificate that `session` has last stated, as far as [`Self::query_serials`] has shown.
    pub fn get_stated_serial(&self, host: HostIndex, session: SessionId) -> Option<SerialDigest> {
        self.stated_serials.get_digest(host, session)
    }

    /// Returns whether the reports of [`Self::get_complete_ages_time`] show that `host` holds the handoff to `epoch`.
    pub fn has_stated_handoff(&self, host: HostIndex, epoch: Epoch) -> bool {
        self.stated_handoffs.contains(host, epoch)
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.links.remove_link(link);
    }

    pub fn handle_session_end(&mut self, host: HostIndex) {
        self.floors.forget_host(host, self.ticked_at);
    }

    /// Counts the silence of `host` only from `until`. It can still get floors.
    pub fn excuse_silence(&mut self, host: HostIndex, until: Time) {
        self.floors.excuse_silence(host, until);
    }

    /// Bars the session, and expires it after the longest lease even without the witnesses' confirmation.
    ///
    /// This is safe only if the host is stopped, or the witnesses that do not confirm are.
    pub fn force_expiry(&mut self, host: HostIndex, session: SessionId) {
        self.floors.force_expiry(host, session);
    }

    /// Returns the hosts whose floors rise before [`LISTING_DELAY`](super::LISTING_DELAY): those on probation, and those below a floor.
    pub fn list_watched_hosts(&self, table: &LeaseTable) -> BTreeSet<HostIndex> {
        table.list_probation_hosts().chain(self.floors.list_watched_hosts()).collect()
    }

    /// Returns the time before which the wait of a host that renews must have begun, for its floor to be due within half a
    /// lease. While a mass of hosts is late, [`FencerInput::late_hosts`] may omit most of the others that renew.
    pub fn find_due_wait_start(&self, table: &LeaseTable, now: Time) -> Time {
        let (lease, time) = (table.get_lease(), now.saturating_sub(table.get_lease() / 2));
        let blame = self.blame.filter(|blame| blame.since <= time);
        blame.map_or(Time::ZERO, |_| self.backlog.find_unserved_start(time, lease))
    }

    /// Returns the hosts that no witness is known to have approved within half a lease, or none without any report.
    pub fn list_silent_hosts(&self, table: &LeaseTable, host_count: usize) -> impl Iterator<Item = HostIndex> {
        let mut is_silent = vec![!self.approval_ages.is_empty(); host_count];
        let age_limit = (table.get_lease() / 2).div_duration_f32(AGE_UNIT).saturating_as::<u32>();
        for AgeReport { ages, .. } in self.approval_ages.values() {
            let rows = is_silent.iter_mut().zip(ages.iter());
            rows.for_each(|(is_silent, &age)| *is_silent &= age == 0 || age > age_limit);
        }
        (0..).zip(is_silent).filter_map(|(host, is_silent)| is_silent.then_some(host))
    }

    /// Returns each host with the certificate that it has last stated.
    pub fn list_stated_serials(&self) -> impl Iterator<Item = (HostIndex, SerialDigest)> {
        self.stated_serials.list_digests()
    }

    /// Returns the next time after `now` at which a witness's approvals below a floor end, so that a tick may end a fence.
    pub fn find_next_fence_time(&self, now: Time) -> Option<Time> {
        self.floors.find_next_fence_time(now)
    }

    pub fn poll_action(&mut self) -> Option<FencerAction> {
        self.actions.pop_front()
    }

    /// Returns the time since the host's last approval as of about a second ago, or `None` if no witness knows of one.
    pub fn get_silence(&self, host: HostIndex, now: Time) -> Option<Duration> {
        let reports = self.approval_ages.values().filter(|report| now < report.received_at + AGE_LIFETIME);
        reports.filter_map(|report| report.ages.get(host as usize)?.checked_sub(1)).min().map(|age| AGE_UNIT * age)
    }

    /// Returns how long a healthy host's last approval may lie back: the longest lease that it may hold.
    pub fn get_silence_limit(&self, table: &LeaseTable, now: Time) -> Duration {
        // An earlier leader may have just shortened the lease.
        let longest = table.get_longest_lease();
        if now < self.started_at + longest { longest } else { self.floors.get_silence_limit(table, now) }
    }

    /// Returns the highest revision that a late `session` has reported or claimed at a witness.
    pub fn get_stated_revision(&self, host: HostIndex, session: SessionId) -> Option<Revision> {
        self.floors.get_stated_revision(host, session)
    }

    /// Returns when the oldest complete report of approval ages arrived, or `None` while some set has a majority without
    /// one. That majority may be renewing a host whatever [`Self::get_silence`] says. With `zone`, other zones do not count.
    pub fn get_complete_ages_time(&self, zone: Option<&str>, now: Time) -> Option<Time> {
        let mut times = Vec::new();
        for tags in self.sets.1.select_zone(zone) {
            let earlier_count = times.len();
            times.extend(self.list_age_reports(tags, now).filter(|it| it.is_complete).map(|it| it.received_at));
            if 2 * (times.len() - earlier_count) < tags.len() {
                return None;
            }
        }
        times.into_iter().min()
    }

    /// Returns whether restarted witnesses may have approved a host more recently than [`Self::get_silence`] says. That ends
    /// one lease after their start. With `zone`, other zones do not count.
    pub fn may_lack_approvals(&self, zone: Option<&str>, now: Time) -> bool {
        self.sets.1.select_zone(zone).iter().any(|tags| {
            let complete_count = self.list_age_reports(tags, now).filter(|report| report.is_complete).count();
            2 * complete_count < tags.len() && self.list_age_reports(tags, now).any(|report| !report.is_complete)
        })
    }

    fn list_age_reports(&self, tags: &[MemberTag], now: Time) -> impl Iterator<Item = &AgeReport> {
        let reports = tags.iter().filter_map(|tag| self.approval_ages.get(tag));
        reports.filter(move |report| now < report.received_at + AGE_LIFETIME)
    }

    /// Returns whether a majority is healthy in each set of `zone`, apart from those that are attested to be stopped.
    pub fn has_zone_witnesses(&self, table: &LeaseTable, zone: &str, now: Time) -> bool {
        let healthy_members = self.links.list_healthy_members(table, SetKind::Dedicated, now);
        let mut sets = table.list_zone_sets(zone).filter(|set| set.status != SetStatus::Stopped);
        sets.all(|set| set.list_missing_members(|member| healthy_members.contains_key(&member.id)).is_empty())
    }

    /// Returns `None` unless the host is late or fenced.
    pub fn get_host_status(&self, table: &LeaseTable, host: HostIndex, now: Time) -> Option<FenceStatus> {
        self.floors.get_status(table, &SetTags::new(table), host, now)
    }

    /// Returns the members of every set, and the other witnesses that have a link.
    pub fn list_witnesses(&self, table: &LeaseTable, now: Time) -> Vec<WitnessHealth> {
        self.links.list_witnesses(table, now)
    }

    /// Returns the time until [`Self::list_witnesses`] can tell a stopped witness from one that has yet to report.
    pub fn get_witness_wait(&self, now: Time) -> Duration {
        self.links.get_status_wait(now)
    }

    /// Returns the dedicated witnesses that have a link and are not accepted, with the reasons.
    pub fn list_refused_witnesses(&self) -> Vec<(Member, WitnessRefusal)> {
        self.links.list_refusals()
    }

    fn update_tags(&mut self, table: &LeaseTable) {
        let revision = Some((table.get_history(), table.get_settings_revision()));
        if self.sets.0 != revision {
            self.sets = (revision, SetTags::new(table));
        }
    }
}

/// Returns the number of hosts that a store node has approved within the last lease. `tags` are those of the table's sets.
fn count_store_set_users(tags: &[Vec<MemberTag>], table: &LeaseTable, approval_ages: &ApprovalAges) -> usize {
    let store_tags = table.list_sets().iter().zip(tags).filter(|(set, _)| set.kind == SetKind::Store);
    let reports = store_tags.flat_map(|(_, tags)| tags).filter_map(|tag| approval_ages.get(tag));
    let is_recent = |(_, age): &(usize, &u32)| age.checked_sub(1).is_some_and(|age| AGE_UNIT * age < table.get_lease());
    let hosts = reports.flat_map(|report| report.ages.iter().enumerate().filter(is_recent)).map(|(host, _)| host);
    hosts.collect::<BTreeSet<_>>().len()
}

/// Returns whether a proposal is due, and if so records it.
fn claim_proposal(proposed_at: &mut Option<Time>, now: Time) -> bool {
    let is_due = proposed_at.is_none_or(|time| now >= time + PROPOSAL_TIMEOUT);
    if is_due {
        *proposed_at = Some(now);
    }
    is_due
}

/// Removes the entries whose proposals may be repeated.
fn expire_proposals<K: Ord>(proposals: &mut BTreeMap<K, Time>, now: Time) {
    proposals.retain(|_, time| now < *time + PROPOSAL_TIMEOUT);
}
