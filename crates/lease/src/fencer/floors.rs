//! Raises the floors of late hosts, and finds out from the witnesses when their leases have ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time, add_drift_margin};
use smallvec::SmallVec;

use super::backlog::Backlog;
use super::congestion::Congestion;
use super::set_tags::{SetTags, can_renew_in_zone};
use super::{
    BACKLOG_TIMEOUT, Blame, Context, FenceStatus, FencerAction, FencerInput, LateHost, RecentLeases, claim_proposal,
};
use crate::feed::{HostAnswer, StoreToWitness};
use crate::table::{Floor, LeaseCommand, LeaseTable};
use crate::timing::{
    FLOOR_DELAY, PROBATION_FLOOR_DELAY, QUERY_INTERVAL, QUERY_INTERVAL_PER_HOST, TENTATIVE_FLOOR_TIMEOUT,
    TENTATIVE_LEASE_THIRDS,
};
use epochwall_protocol::messages::MemberTag;

/// The members of a larger witness set are counted on the heap.
const MAX_SET_SIZE: usize = 5;
/// The most hosts in one query. Its answer then occupies a witness, and the leader, for about a millisecond.
const QUERY_SIZE_LIMIT: usize = 2048;

/// Returns how many hosts that still renew may have a floor before they are a whole lease late.
///
/// If more are late, the control plane may be failing unnoticed, and its floors would stop them for the whole outage.
fn get_early_floor_limit(session_count: usize) -> usize {
    (session_count / 100).max(4)
}

/// Returns a number of hosts that lack a change from which none of them gets an early floor or probation.
pub fn count_mass_lateness_hosts(session_count: usize) -> usize {
    get_early_floor_limit(session_count) + 1
}

pub(super) fn get_query_interval(host_count: usize) -> Duration {
    QUERY_INTERVAL + QUERY_INTERVAL_PER_HOST * host_count.az::<u32>()
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    member: MemberTag,
    received_at: Time,
    silence: Duration,
    /// When the member's approvals below the tracked floor have surely ended. `None` while it lacks that floor.
    approvals_end_at: Option<Time>,
}

/// A committed floor that the host is not known to meet.
#[derive(Clone, Copy, Debug)]
struct UnmetFloor {
    floor: Floor,
    seen_at: Time,
    /// The host's progress at that time.
    progress: Revision,
    /// No lease below the floor is valid any more.
    is_fenced: bool,
}

#[derive(Clone, Debug, Default)]
struct HostTracker {
    session: SessionId,
    /// The zone that the session is bound to. Without one, its fence needs every set.
    zone: Option<Arc<str>>,
    /// The highest revision that the host has reported or claimed.
    progress: Revision,
    /// The highest revision that it has reported received, and since when that is known.
    received: (Revision, Time),
    /// The revision of the last `Enforced` action.
    announced: Revision,
    unmet: Option<UnmetFloor>,
    /// The revision of the first tentative floor that the host has not met, and when that was chosen.
    tentative: Option<(Revision, Time)>,
    /// Since when the host has been below a floor without progress.
    stuck_since: Option<Time>,
    /// When it last met a floor.
    met_at: Time,
    /// When the leader last heard neither the host's relays nor the witnesses.
    cut_off_at: Time,
    answers: Vec<Answer>,
    is_late: bool,
    /// When it was last late, it lacked a change although its relays were prompt.
    is_at_fault: bool,
    /// When it was last late, its reports had not reached its floor.
    is_floor_unreported: bool,
    /// Its reported revision when it was last late, and when that was first seen.
    reported: Option<(Revision, Time)>,
    is_forced: bool,
    /// When the last floor or expiry was proposed.
    proposed_at: Option<Time>,
}

impl HostTracker {
    /// Returns the highest value that a majority of every set reaches. Without any set, no lease exists.
    fn find_quorum_value<T: Ord>(
        &self,
        sets: &[Vec<MemberTag>],
        unbounded: T,
        get_value: impl Fn(&Answer) -> Option<T>,
    ) -> Option<T> {
        sets.iter().try_fold(unbounded, |lowest, members| {
            let answers = self.answers.iter().filter(|answer| members.contains(&answer.member));
            let mut values: SmallVec<[T; MAX_SET_SIZE]> = answers.filter_map(&get_value).collect();
            values.sort_by(|left, right| right.cmp(left));
            Some(lowest.min(values.into_iter().nth(members.len() / 2)?))
        })
    }

    /// A granted renewal reaches a majority of some set, so it ends the silence.
    fn get_silence(&self, sets: &[Vec<MemberTag>], lease: Duration, now: Time) -> Option<Duration> {
        let get_silence = |answer: &Answer| (now < answer.received_at + lease).then_some(answer.silence);
        self.find_quorum_value(sets, Duration::MAX, get_silence).filter(|_| !sets.is_empty())
    }

    fn have_approvals_ended(&self, sets: &[Vec<MemberTag>], now: Time) -> bool {
        self.find_quorum_value(sets, (), |answer| answer.approvals_end_at.filter(|&end| now >= end).map(drop)).is_some()
    }

    fn record_progress(&mut self, revision: Revision) {
        // No report meets a bar.
        let revision = revision.min(Revision::MAX - 1);
        if revision > self.progress {
            self.progress = revision;
            self.stuck_since = None;
        }
    }

    fn is_fenced(&self) -> bool {
        self.unmet.is_some_and(|unmet| unmet.is_fenced)
    }

    /// Returns whether only its claims show that the host has met its floor, so that its leases are provisional.
    fn is_provisional(&self) -> bool {
        self.is_floor_unreported && self.unmet.is_none()
    }

    /// Follows the table's floor, and announces what the answers prove. Returns whether the floor is new.
    fn evaluate_fence(&mut self, context: &mut Context, host: HostIndex) -> bool {
        let Context { table, sets, now, .. } = *context;
        let session = self.session;
        let sets = sets.select_zone(self.zone.as_deref());
        let floor = table.get_floor(host);
        if floor <= (Floor { session, revision: self.progress }) {
            if self.unmet.take().is_some() {
                self.met_at = now;
            }
            self.stuck_since = None;
            return false;
        }
        self.stuck_since.get_or_insert(now);
        let is_new = self.unmet.is_none_or(|unmet| unmet.floor != floor);
        if is_new {
            self.unmet = Some(UnmetFloor { floor, seen_at: now, progress: self.progress, is_fenced: false });
            self.answers.iter_mut().for_each(|answer| answer.approvals_end_at = None);
            self.proposed_at = None;
        }
        let is_fenced = self.is_fenced() || self.have_approvals_ended(sets, now);
        let Some(unmet) = &mut self.unmet else { return is_new };
        unmet.is_fenced = is_fenced;
        if floor.bars_session(session) {
            let is_overruled = self.is_forced && now >= unmet.seen_at + add_drift_margin(table.get_longest_lease());
            if (is_fenced || is_overruled) && claim_proposal(&mut self.proposed_at, now) {
                context.actions.push_back(FencerAction::Expire { host, session });
            }
        } else if is_fenced {
            self.announce_revision(context, host, floor.revision);
        }
        is_new
    }

    /// Returns whether `floor`, which is due, stays out of the log for now. A committed floor outlasts the store, and a host
    /// that lacks a change because its relays have failed would then forward nothing until the store returns.
    fn keep_tentative(&mut self, table: &LeaseTable, late: &LateHost, floor: Floor, now: Time) -> bool {
        self.tentative.take_if(|(revision, _)| *revision <= self.progress);
        let lacks_change = late.awaited.is_some_and(|awaited| !awaited.has_received());
        let is_exposed = lacks_change && !late.is_path_healthy && !table.is_on_probation(late.host);
        if !is_exposed || self.unmet.is_some() || floor.bars_session(late.session) {
            return false;
        }
        let (_, since) = *self.tentative.get_or_insert((floor.revision, now));
        now < since + table.get_lease() * TENTATIVE_LEASE_THIRDS / 3
    }

    fn announce_revision(&mut self, context: &mut Context, host: HostIndex, revision: Revision) {
        if revision > self.announced {
            self.announced = revision;
            context.actions.push_back(FencerAction::Enforced { host, session: self.session, revision });
        }
    }

    /// Returns the floor that the host is due, and whether it is early: only the cap on such floors allows it.
    /// `session_age` bounds the silence, which the witnesses count from the host's previous session.
    /// A silence below `silence_limit` may have been measured against a lease that was shortened since.
    /// `is_congested` says that several hosts of its failure domain have been late.
    fn choose_floor(
        &mut self,
        context: &Context,
        late: &LateHost,
        blame: Option<Blame>,
        session_age: Duration,
        silence_limit: Duration,
        is_congested: bool,
    ) -> Option<(Floor, bool)> {
        let Context { table, sets, now, .. } = *context;
        let lease = table.get_lease();
        let sets = sets.select_zone(self.zone.as_deref());
        let silence = self.get_silence(sets, lease, now).unwrap_or_default().min(session_age);
        let bar = (Floor::from_barred_session(late.session), false);
        if silence >= silence_limit {
            return Some(bar);
        }
        if late.is_rejoining && !late.is_revoked {
            return None;
        }
        // No relay admits a revoked certificate, so the state of the relays does not explain that host's lateness.
        let blame = blame.or(late.is_revoked.then_some(Blame { since: Time::ZERO, steady_since: now }))?;
        let is_stuck = self.is_fenced() && self.stuck_since.is_some_and(|since| now >= since.max(blame.since) + lease);
        // A change needs no expiry, so a host that still asks for leases keeps its session.
        if is_stuck && late.needs_expiry {
            return Some(bar);
        }
        let awaited = late.awaited.filter(|awaited| awaited.newest > self.progress)?;
        let floor = Floor { session: late.session, revision: awaited.newest };
        if let Some(unmet) = self.unmet {
            // A higher floor would end no lease sooner. It would outrun a host that is catching up.
            let is_catching_up = self.progress > unmet.progress && now < unmet.seen_at + lease;
            return (unmet.is_fenced && !is_catching_up).then_some((floor, false));
        }
        // A leader that hears neither the host's relays nor the witnesses may be the one that is cut off.
        // So lateness counts only from when it began to hear the witnesses, until their last answers.
        let heard_at = self.find_quorum_value(sets, now, |answer| Some(answer.received_at));
        // A zone's witnesses that do not answer would get the floor only once the zone returns, and has the most to fetch.
        let heard_at = if late.is_path_healthy && late.zone.is_none() { Some(now) } else { heard_at };
        let Some(heard_at) = heard_at.filter(|&time| now < time + FLOOR_DELAY.max(lease / 4)) else {
            self.cut_off_at = now;
            return None;
        };
        // A host that has just met a floor gets the time to renew.
        let since = awaited.since.max(self.met_at).max(self.cut_off_at).max(blame.since);
        // A host that has missed two renewals loses nothing by a floor.
        if silence >= silence_limit * 2 / 3 {
            return Some((floor, false));
        }
        // No report is to be expected, and each delay of its floor would add to the lease that the host has already cost.
        // A distant host's reports trail its claims too, but they advance, and each early floor would end its lease.
        let have_reports_stopped = self.reported.is_some_and(|(_, seen_at)| now >= seen_at + lease / 4);
        if self.is_provisional() && have_reports_stopped && !awaited.has_received() && !is_congested {
            return Some((floor, true));
        }
        // A receipt shows that the host has replaced the revoked certificate.
        if late.is_revoked && !awaited.has_received() {
            return (heard_at >= since + FLOOR_DELAY).then_some((floor, false));
        }
        let has_waited = |delay| heard_at >= (since + lease).min(since.max(blame.steady_since) + delay);
        if table.is_on_probation(late.host) {
            return has_waited(PROBATION_FLOOR_DELAY).then_some((floor, false));
        }
        // These floors require only progress, so that a host which tenants keep busy retains its lease.
        let create_floor =
            |revision: Revision| Floor { revision: revision.clamp(self.progress + 1, awaited.newest), ..floor };
        if is_congested {
            let active_at = if awaited.has_received() { now } else { self.received.1 };
            let is_due = heard_at >= (active_at + lease).min(awaited.since + BACKLOG_TIMEOUT).max(since + lease);
            return is_due.then(|| (create_floor(awaited.overdue), false));
        }
        let is_early = heard_at < since + lease;
        let is_due = !is_early || !awaited.has_received() && has_waited(FLOOR_DELAY);
        is_due.then(|| (create_floor(awaited.overdue.max(awaited.received)), is_early))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Floors {
    hosts: BTreeMap<HostIndex, HostTracker>,
    /// The hosts whose floors have risen since the last query.
    raised_hosts: Vec<HostIndex>,
    query_at: Time,
    /// Those of the current tick, and when they are next sent.
    tentative_floors: (Vec<(HostIndex, Floor)>, Time),
    /// When each host's session last changed in this term.
    session_change_times: BTreeMap<HostIndex, Time>,
    recent_leases: RecentLeases,
}

impl Floors {
    pub fn update_hosts(&mut self, context: &mut Context, input: &FencerInput) {
        self.recent_leases.record_lease(context.table.get_lease(), context.now);
        self.hosts.values_mut().for_each(|tracker| tracker.is_late = false);
        for late in input.late_hosts {
            let tracker = self.track_session(late.host, late.session);
            tracker.is_late = true;
            tracker.zone.clone_from(&late.zone);
            tracker.is_at_fault = late.is_path_healthy && late.awaited.is_some_and(|awaited| !awaited.has_received());
            tracker.is_floor_unreported =
                context.table.get_floor(late.host) > Floor { session: late.session, revision: late.reported_revision };
            tracker.reported.take_if(|(revision, _)| *revision != late.reported_revision);
            tracker.reported.get_or_insert((late.reported_revision, context.now));
            tracker.record_progress(late.reported_revision);
            if let Some(awaited) = late.awaited.filter(|awaited| awaited.received > tracker.received.0) {
                tracker.received = (awaited.received, context.now);
            }
        }
        let mut bars = Vec::new();
        self.hosts.retain(|&host, tracker| {
            let is_fenced = tracker.is_fenced();
            if is_fenced
                && !tracker.is_late
                && !tracker.is_forced
                && !context.table.get_floor(host).bars_session(tracker.session)
            {
                return true;
            }
            if tracker.evaluate_fence(context, host) {
                self.raised_hosts.push(host);
            }
            let is_barred = context.table.get_floor(host).bars_session(tracker.session);
            if tracker.is_forced && !is_barred && claim_proposal(&mut tracker.proposed_at, context.now) {
                bars.push((host, Floor::from_barred_session(tracker.session)));
            }
            tracker.is_late || tracker.is_forced || is_barred || tracker.is_fenced() || tracker.is_provisional()
        });
        if !bars.is_empty() {
            context.propose(LeaseCommand::RaiseFloors(bars));
        }
    }

    pub fn raise_floors(
        &mut self,
        context: &mut Context,
        input: &FencerInput,
        blame: Option<Blame>,
        congestion: &Congestion,
        backlog: &Backlog,
    ) {
        let is_at_risk = |late: &&LateHost| {
            late.awaited.is_some_and(|awaited| !awaited.has_received())
                && !late.is_rejoining
                && !context.table.is_on_probation(late.host)
                && self.hosts.get(&late.host).is_none_or(|tracker| !tracker.is_fenced())
        };
        let allows_early_floors =
            input.late_hosts.iter().filter(is_at_risk).count() <= get_early_floor_limit(input.session_count);
        let silence_limit = self.get_silence_limit(context.table, context.now);
        let (lease, mut floors) = (context.table.get_lease(), Vec::new());
        for late in input.late_hosts {
            let changed_at = self.session_change_times.get(&late.host);
            let session_age = changed_at.map_or(Duration::MAX, |&time| context.now.saturating_sub(time));
            let served_at = backlog.find_last_service(late, lease);
            let blame = blame.map(|blame| Blame { since: blame.since.max(served_at.unwrap_or_default()), ..blame });
            if let Some(tracker) = self.hosts.get_mut(&late.host)
                && let Some((floor, is_early)) = tracker.choose_floor(
                    context,
                    late,
                    blame,
                    session_age,
                    silence_limit,
                    congestion.is_congested(late),
                )
                && (allows_early_floors && served_at.is_none() || !is_early)
                && floor > context.table.get_floor(late.host)
            {
                if tracker.keep_tentative(context.table, late, floor, context.now) {
                    self.tentative_floors.0.push((late.host, floor));
                } else if claim_proposal(&mut tracker.proposed_at, context.now) {
                    floors.push((late.host, floor));
                }
            }
        }
        if !floors.is_empty() {
            context.propose(LeaseCommand::RaiseFloors(floors));
        }
    }

    /// Call this in every tick, after [`Self::raise_floors`].
    pub fn poll_tentative_floors(&mut self, now: Time) -> Option<StoreToWitness> {
        let (floors, send_at) = &mut self.tentative_floors;
        let floors = Some(std::mem::take(floors)).filter(|floors| !floors.is_empty() && now >= *send_at)?;
        let interval = get_query_interval(floors.len());
        *send_at = now + interval;
        Some(StoreToWitness::TentativeFloors { floors: Arc::new(floors), duration: interval + TENTATIVE_FLOOR_TIMEOUT })
    }

    /// Returns the queries that are due for every witness.
    pub fn poll_queries(&mut self, table: &LeaseTable, now: Time) -> Vec<StoreToWitness> {
        let mut hosts = std::mem::take(&mut self.raised_hosts);
        if now >= self.query_at {
            // Only its claims show for how long a host on probation stays below a floor that nothing waits for any more.
            let is_open = |&(&host, tracker): &(&HostIndex, &HostTracker)| {
                tracker.is_late || !tracker.is_fenced() && !tracker.is_provisional() || table.is_on_probation(host)
            };
            hosts = self.hosts.iter().filter(is_open).map(|(&host, _)| host).collect();
            if !hosts.is_empty() {
                self.query_at = now + get_query_interval(hosts.len());
            }
        }
        hosts.chunks(QUERY_SIZE_LIMIT).map(|hosts| StoreToWitness::Query(Arc::new(hosts.to_vec()))).collect()
    }

    pub fn handle_answers(&mut self, context: &mut Context, member: MemberTag, answers: &[HostAnswer]) {
        let now = context.now;
        for &HostAnswer { host, floor, claim, wait, silence } in answers {
            let Some(tracker) = self.hosts.get_mut(&host) else { continue };
            // A claim is the host's own report, by another path.
            let has_progressed = claim.session == tracker.session && claim.revision > tracker.progress;
            if has_progressed {
                tracker.record_progress(claim.revision);
                tracker.announce_revision(context, host, claim.revision);
            }
            // The wait covers only the session of the witness's floor.
            let holds_floor = |unmet: UnmetFloor| floor >= unmet.floor && floor.session == unmet.floor.session;
            let approvals_end_at = tracker.unmet.is_some_and(holds_floor).then_some(now.saturating_add(wait));
            tracker.answers.retain(|answer| answer.member != member);
            tracker.answers.push(Answer { member, received_at: now, silence, approvals_end_at });
            // Any other answer decides nothing before the next tick.
            if (has_progressed || approvals_end_at == Some(now)) && tracker.evaluate_fence(context, host) {
                self.raised_hosts.push(host);
            }
        }
    }

    pub fn forget_host(&mut self, host: HostIndex, now: Time) {
        self.hosts.remove(&host);
        self.session_change_times.insert(host, now);
    }

    pub fn excuse_silence(&mut self, host: HostIndex, until: Time) {
        self.session_change_times.insert(host, until);
    }

    pub fn force_expiry(&mut self, host: HostIndex, session: SessionId) {
        self.track_session(host, session).is_forced = true;
    }

    pub fn get_silence_limit(&self, table: &LeaseTable, now: Time) -> Duration {
        self.recent_leases.get_longest(table.get_lease(), now)
    }

    pub fn get_stated_revision(&self, host: HostIndex, session: SessionId) -> Option<Revision> {
        self.hosts.get(&host).filter(|tracker| tracker.session == session).map(|tracker| tracker.progress)
    }

    /// Returns since when `host` has been below a floor without progress, unless its relays or its builds are the cause.
    pub fn get_stall_start(&self, host: HostIndex) -> Option<Time> {
        self.hosts.get(&host).filter(|tracker| tracker.is_at_fault)?.stuck_since
    }

    pub fn find_next_fence_time(&self, now: Time) -> Option<Time> {
        let answers = self.hosts.values().filter(|tracker| !tracker.is_fenced()).flat_map(|tracker| &tracker.answers);
        answers.filter_map(|answer| answer.approvals_end_at).filter(|&end| end > now).min()
    }

    /// Returns the hosts that are below their floors, or have not reported that they meet them.
    pub fn list_watched_hosts(&self) -> impl Iterator<Item = HostIndex> {
        self.hosts
            .iter()
            .filter(|(_, tracker)| tracker.unmet.is_some() || tracker.is_provisional())
            .map(|(&host, _)| host)
    }

    pub fn get_status(&self, table: &LeaseTable, sets: &SetTags, host: HostIndex, now: Time) -> Option<FenceStatus> {
        let tracker = self.hosts.get(&host)?;
        let has_answered = |tag: &MemberTag| {
            let is_usable = |answer: &Answer| tracker.unmet.is_none() || answer.approvals_end_at.is_some();
            tracker.answers.iter().any(|answer| answer.member == *tag && is_usable(answer))
        };
        let blocking_witnesses = (table.list_sets().iter().zip(sets.iter()))
            .filter(|(set, _)| can_renew_in_zone(table, set, tracker.zone.as_deref()))
            .filter(|(set, tags)| tags.iter().filter(|tag| has_answered(tag)).count() < set.get_majority())
            .flat_map(|(set, tags)| set.members.iter().zip(tags))
            .filter(|(_, tag)| !has_answered(tag) && !tracker.is_fenced())
            .map(|(member, _)| member.id.clone());
        Some(FenceStatus {
            silence: tracker.get_silence(sets.select_zone(tracker.zone.as_deref()), table.get_lease(), now),
            is_barred: table.get_floor(host).bars_session(tracker.session),
            is_fenced: tracker.is_fenced(),
            blocking_witnesses: blocking_witnesses.collect(),
        })
    }

    fn track_session(&mut self, host: HostIndex, session: SessionId) -> &mut HostTracker {
        let tracker = self.hosts.entry(host).or_default();
        if tracker.session != session {
            *tracker = HostTracker { session, ..HostTracker::default() };
        }
        tracker
    }
}
