//! Keeps links to the host's two best relays. The leader chooses between them for each effect, so no change waits for
//! the agent to notice a failure. This only restores the redundancy afterwards.

mod dialing;
mod known_relays;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochwall_lease::PingMeter;
use epochwall_pacing::{add_jitter, compute_backoff};
use epochwall_policy::Id;
use epochwall_protocol::messages::{AgentToRelay, Directory, SetKind, WitnessView};
use epochwall_protocol::timing::{
    AGENT_PING_INTERVAL, AGENT_PING_TIMEOUT, FETCH_CHECK_INTERVAL, RELAY_AVOIDANCE_DURATION, RELAY_REMOVAL_TIMEOUT,
    RETRANSMISSION_DELAY_LIMIT, SESSION_RETRY_INTERVAL, SESSION_TIMEOUT, SESSION_TIMEOUT_LIMIT,
};
use epochwall_protocol::{LinkId, Time};

use self::known_relays::{Failure, KnownRelays, Rank};
use super::relay_ranking::compute_score;
use super::{AgentAction, AgentConfig};

const LINK_COUNT: usize = 2;
/// A host below its floor waits for its relays for at most this fraction of its lease.
const SUSPICION_LEASE_DIVISOR: u32 = 4;

#[derive(Clone, Debug, Default)]
struct Uplink {
    id: LinkId,
    address: String,
    /// `None` if the relay is no longer known.
    rank: Option<Rank>,
    dialed_at: Time,
    /// When the relay last sent anything. `None` until the link is established.
    heard_at: Option<Time>,
    /// The relay has answered a ping, which follows the subscription. A full relay closes the link before that.
    is_admitted: bool,
    /// Set until the relay sends anything.
    pinged_at: Option<Time>,
    pings: PingMeter,
    /// Until this time, or its next update, the relay is taken to be cut off from the leader.
    suspect_until: Time,
    /// Until this time, fetches prefer another link, because the leader has seen the relay stall.
    avoided_until: Time,
    /// Until this time, the relay counts as having no leader to pass a request for a session to.
    refused_until: Time,
    /// The role that was last announced on this link.
    is_primary: Option<bool>,
    /// The relay has had no room for this host as a primary, so another working link takes that role.
    prefers_secondary_role: bool,
    update_count: u64,
    needs_report: bool,
}

impl Uplink {
    /// A link that is not working stays open until two others are, because its relay may be only slow, and a new
    /// handshake would add to its load.
    fn is_working(&self, now: Time) -> bool {
        self.heard_at.is_some() && now >= self.suspect_until && !self.is_ping_overdue(AGENT_PING_TIMEOUT, now)
    }

    fn is_ping_overdue(&self, timeout: Duration, now: Time) -> bool {
        self.pinged_at.is_some_and(|time| now >= time + timeout)
    }

    /// A slow host suspects its healthy relays too, which must still rank before one that is also silent.
    fn count_symptoms(&self, now: Time) -> usize {
        let overdue_pings =
            [FETCH_CHECK_INTERVAL, AGENT_PING_TIMEOUT].map(|timeout| self.is_ping_overdue(timeout, now));
        overdue_pings.into_iter().chain([now < self.suspect_until]).map(usize::from).sum()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Uplinks {
    host: Id,
    directory: Arc<Directory>,
    known: KnownRelays,
    /// Those of the session's witness view.
    store_addresses: Vec<String>,
    /// The relays that worked for the predecessor of a takeover. Each is tried first, once.
    inherited_addresses: Vec<String>,
    /// The working links come first, best first.
    links: Vec<Uplink>,
    next_link: LinkId,
    /// Without a working link, the next attempt waits until this time.
    next_attempt_at: Time,
    /// With one, the search among the other relays waits until this time.
    next_search_at: Time,
    /// The link that delivered the last update, which is the one that the leader considers working.
    active_link: Option<LinkId>,
    /// When the links become suspect, while the witnesses require a revision that no update has brought.
    suspect_at: Option<Time>,
    /// Without a session: when links that refuse one become suspect, and how often they have.
    session_timeout: Option<(Time, u32)>,
    /// The witnesses require a revision or a body that the links have not brought, or they have brought no session.
    is_below_floor: bool,
    /// A gate is about to close for lack of a body, so an update does not prove that a link works.
    is_fetch_overdue: bool,
    /// When [`Self::select_links`] next has work to do.
    deadline: Time,
    /// The work at `deadline` is only a routine ping, which can wait for the agent's next wake-up.
    is_deadline_routine: bool,
}

impl Uplinks {
    pub fn new(config: &AgentConfig) -> Self {
        let (directory, mut known) = (Arc::<Directory>::default(), KnownRelays::default());
        known.rebuild(config, &directory, &[]);
        Self {
            host: config.host.clone(),
            known,
            directory,
            store_addresses: Vec::new(),
            inherited_addresses: Vec::new(),
            links: Vec::new(),
            next_link: 0,
            next_attempt_at: Time::ZERO,
            next_search_at: Time::ZERO,
            active_link: None,
            suspect_at: None,
            session_timeout: None,
            is_below_floor: false,
            is_fetch_overdue: false,
            deadline: Time::ZERO,
            is_deadline_routine: false,
        }
    }

    pub fn get_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn get_primary(&self) -> Option<(LinkId, &str)> {
        self.links.iter().find(|link| link.is_primary == Some(true)).map(|link| (link.id, link.address.as_str()))
    }

    pub fn list_ready_links(&self) -> impl Iterator<Item = LinkId> {
        self.links.iter().filter(|link| link.is_primary.is_some()).map(|link| link.id)
    }

    pub fn list_working_addresses(&self, now: Time) -> Vec<String> {
        let addresses = self.links.iter().filter(|link| link.is_working(now)).map(|link| &link.address);
        addresses.chain(&self.inherited_addresses).take(LINK_COUNT).cloned().collect()
    }

    pub fn inherit_addresses(&mut self, addresses: Vec<String>) {
        self.inherited_addresses = addresses;
    }

    pub fn get_next_deadline(&self) -> Time {
        let deadline = self.deadline + if self.is_deadline_routine { AGENT_PING_INTERVAL } else { Duration::ZERO };
        let poll_times = self.links.iter().filter_map(|link| link.pings.get_poll_deadline());
        poll_times.chain(self.suspect_at).fold(deadline, Time::min)
    }

    /// Call this for every message. Returns whether it is the link's first.
    pub fn record_message(&mut self, id: LinkId, now: Time) -> bool {
        let Some(link) = self.links.iter_mut().find(|link| link.id == id) else { return false };
        let was_working = link.is_working(now);
        let is_first = link.heard_at.replace(now).is_none();
        link.pinged_at = None;
        if !was_working {
            self.schedule_selection(now);
        }
        is_first
    }

    pub fn record_progress(&mut self, id: LinkId, now: Time) {
        if self.links.iter().any(|link| link.id == id && link.heard_at.is_some()) {
            self.record_message(id, now);
        }
    }

    pub fn record_update(&mut self, id: LinkId, now: Time) {
        let Some(link) = self.links.iter_mut().find(|link| link.id == id) else { return };
        link.update_count += 1;
        link.needs_report = true;
        self.active_link = Some(id);
        if self.is_fetch_overdue {
            return;
        }
        self.suspect_at = None;
        if std::mem::take(&mut link.suspect_until) > now {
            self.schedule_selection(now);
        }
    }

    /// `is_behind` says that the witnesses require a revision that the agent lacks. The leader would retransmit it on
    /// any route that it has, so if nothing arrives, the agent needs other relays. The same holds if `is_fetch_overdue`:
    /// relays that cannot send to the store nodes still deliver updates.
    pub fn check_progress(&mut self, is_behind: bool, is_fetch_overdue: bool, lease: Duration, now: Time) {
        self.is_fetch_overdue = is_fetch_overdue;
        let was_below_floor = std::mem::replace(&mut self.is_below_floor, is_behind || is_fetch_overdue);
        // The present links have had the floor's delay and up to a third of a lease already. Their successors have not.
        let delay =
            (RETRANSMISSION_DELAY_LIMIT / if was_below_floor { 2 } else { 10 }).min(lease / SUSPICION_LEASE_DIVISOR);
        self.suspect_at = self.is_below_floor.then(|| self.suspect_at.unwrap_or(now + delay));
        if self.suspect_at.take_if(|time| now >= *time).is_some() {
            self.suspect_links(now);
        }
    }

    /// Records that the relay on link `id` has no leader for the request for a session.
    pub fn record_refusal(&mut self, id: LinkId, now: Time) {
        for link in self.links.iter_mut().filter(|link| link.id == id) {
            link.refused_until = now + SESSION_RETRY_INTERVAL * 3;
        }
    }

    /// Leaves relays that keep refusing to open a session. The store may also be down, so the timeout grows.
    /// Call this after [`Self::check_progress`].
    pub fn check_session(&mut self, has_session: bool, now: Time) {
        if has_session {
            self.session_timeout = None;
            return;
        }
        let mut working_links = self.links.iter().filter(|link| link.is_working(now)).peekable();
        let is_refused = working_links.peek().is_some() && working_links.all(|link| now < link.refused_until);
        let count = match self.session_timeout {
            None => is_refused.then_some(0),
            Some((time, count)) => (is_refused && now >= time).then(|| count.saturating_add(1)),
        };
        if let Some(count) = count {
            let timeout = compute_backoff(SESSION_TIMEOUT, 2, count, SESSION_TIMEOUT_LIMIT);
            self.session_timeout = Some((now + add_jitter(timeout, self.derive_random(now)), count));
            if count > 0 {
                self.suspect_links(now);
            }
        }
        self.is_below_floor = self.session_timeout.is_some_and(|(_, count)| count > 0);
    }

    fn suspect_links(&mut self, now: Time) {
        for link in self.links.iter_mut().filter(|link| link.is_working(now)) {
            link.suspect_until = now + RELAY_REMOVAL_TIMEOUT;
        }
        self.postpone_search(now);
        self.schedule_selection(now);
    }

    /// A store node's witness and its relay have one address.
    pub fn record_store_addresses(&mut self, config: &AgentConfig, view: &WitnessView) {
        let members = view.sets.iter().filter(|set| set.kind == SetKind::Store).flat_map(|set| &set.members);
        let addresses = Vec::from_iter(members.map(|member| member.address.clone()));
        if addresses != self.store_addresses {
            self.store_addresses = addresses;
            self.rank_relays(config);
        }
    }

    fn rank_relays(&mut self, config: &AgentConfig) {
        self.known.rebuild(config, &self.directory, &self.store_addresses);
        self.links.iter_mut().for_each(|link| link.rank = self.known.find_rank(&link.address));
    }

    /// Returns the revoked serial numbers if they have changed.
    pub fn adopt_directory(
        &mut self,
        config: &AgentConfig,
        directory: Arc<Directory>,
        now: Time,
    ) -> Option<Vec<String>> {
        // A delta may have brought this stamp without all of its serial numbers.
        if directory.stamp < self.directory.stamp || directory == self.directory {
            return None;
        }
        let old = std::mem::replace(&mut self.directory, directory);
        if old.relays != self.directory.relays {
            self.rank_relays(config);
        }
        // Every host gets this directory within a second, and one with both links is in no hurry to reach a new relay.
        if self.count_working_links(now) >= LINK_COUNT {
            self.postpone_search(now);
        }
        self.schedule_selection(now);
        (old.revoked_serials != self.directory.revoked_serials).then(|| self.directory.revoked_serials.clone())
    }

    pub fn handle_link_closed(&mut self, id: LinkId, now: Time) {
        let Some(index) = self.links.iter().position(|link| link.id == id) else { return };
        let link = self.links.remove(index);
        self.record_failure(link, now);
        self.schedule_selection(now);
    }

    /// Makes [`Self::take_report_links`] return every link.
    pub fn request_reports(&mut self) {
        self.links.iter_mut().for_each(|link| link.needs_report = true);
    }

    /// Returns the links that are owed a report, each with its number of updates.
    pub fn take_report_links(&mut self) -> impl Iterator<Item = (LinkId, u64)> {
        let ready_links = self.links.iter_mut().filter(|link| link.is_primary.is_some());
        ready_links.filter_map(|link| std::mem::take(&mut link.needs_report).then_some((link.id, link.update_count)))
    }

    /// Returns the link that the leader used last, unless it is stalled or `avoided` and there is another.
    pub fn choose_fetch_link(&self, avoided: Option<LinkId>, now: Time) -> Option<LinkId> {
        let get_rank =
            |&link: &LinkId| (self.rank_link(link, now), Some(link) == avoided, Some(link) != self.active_link);
        self.list_ready_links().min_by_key(get_rank)
    }

    /// Prefers a link that carries no updates, because they cannot overtake a body in the socket's buffers.
    pub fn choose_idle_link(&self, now: Time) -> Option<LinkId> {
        self.choose_fetch_link(self.active_link, now)
    }

    pub fn avoid_relay(&mut self, address: &str, now: Time) {
        for link in self.links.iter_mut().filter(|link| link.address == address) {
            link.avoided_until = now + RELAY_AVOIDANCE_DURATION;
        }
    }

    /// Returns a lower value for a link that is likelier to answer a fetch.
    pub fn rank_link(&self, id: LinkId, now: Time) -> (usize, bool) {
        let link = self.links.iter().find(|link| link.id == id);
        link.map_or((usize::MAX, false), |link| (link.count_symptoms(now), now < link.avoided_until))
    }

    /// Returns `None` if a ping is already unanswered.
    pub fn start_ping<I>(&mut self, id: LinkId, now: Time) -> Option<AgentAction<I>> {
        let link = self.links.iter_mut().find(|link| link.id == id && link.pinged_at.is_none())?;
        link.pinged_at = Some(now);
        link.pings.record_ping(now);
        self.deadline = self.deadline.min(now + AGENT_PING_TIMEOUT);
        Some(AgentAction::Send(id, AgentToRelay::Ping))
    }

    /// Returns when the unanswered ping was sent. Any message on the link clears that.
    pub fn get_ping_time(&self, id: LinkId) -> Option<Time> {
        self.links.iter().find(|link| link.id == id)?.pinged_at
    }

    pub fn record_pong(&mut self, id: LinkId, now: Time) {
        let Some(link) = self.links.iter_mut().find(|link| link.id == id) else { return };
        link.pings.record_pong(now);
        if !std::mem::replace(&mut link.is_admitted, true) {
            self.schedule_selection(now);
        }
    }

    /// Pings each new link, and the relays whose last ping was slow. An idle or late host pings them all.
    pub fn sample_round_trips<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        self.links.iter_mut().for_each(|link| link.pings.record_poll(now));
        // This ping has no timeout: a relay that is busy with many new links must not lose them for it.
        for link in self.links.iter_mut().filter(|link| link.is_primary.is_some() && link.pings.needs_first_sample()) {
            link.pings.record_ping(now);
            actions.push_back(AgentAction::Send(link.id, AgentToRelay::Ping));
        }
        for id in Vec::from_iter(self.links.iter().filter(|link| link.pings.needs_sample(now)).map(|link| link.id)) {
            actions.extend(self.start_ping(id, now));
        }
    }

    /// Returns the round trip to the nearest working relay, or `None` if that is short or unknown.
    pub fn get_round_trip(&self, now: Time) -> Option<Duration> {
        self.links.iter().filter(|link| link.is_working(now)).map(|link| link.pings.get_stated_round_trip()).min()?
    }

    /// Tests, opens and closes links as the ranking and the failures require.
    pub fn select_links<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        if now < self.deadline {
            return;
        }
        let is_idle = |link: &&Uplink| link.heard_at.is_some_and(|time| now >= time + AGENT_PING_INTERVAL);
        for id in self.links.iter().filter(is_idle).map(|link| link.id).collect::<Vec<_>>() {
            actions.extend(self.start_ping(id, now));
        }
        // Closing a link that has long been dead lets its relay be tried again.
        let is_dead = |link: &&Uplink| link.pinged_at.is_some_and(|time| now >= time + RELAY_REMOVAL_TIMEOUT);
        for id in self.links.iter().filter(is_dead).map(|link| link.id).collect::<Vec<_>>() {
            self.handle_link_closed(id, now);
            actions.push_back(AgentAction::Disconnect(id));
        }
        self.close_surplus_links(now, actions);
        self.assign_roles(now, actions);
        let connect_at = self.open_link(now, actions);

        let list_times =
            |link: &Uplink| [link.suspect_until, link.pinged_at.map_or(now, |time| time + RELAY_REMOVAL_TIMEOUT)];
        // Without a working link, no backoff that ends before `connect_at` allows an attempt.
        let are_backoffs_awaited = connect_at.is_none() || self.count_working_links(now) > 0;
        let retry_times = are_backoffs_awaited.then(|| self.known.list_retry_times()).into_iter().flatten();
        let urgent_at = self
            .links
            .iter()
            .flat_map(list_times)
            .chain(retry_times)
            .filter(|&time| time > now)
            .chain(connect_at)
            .min();
        let get_ping_time = |link: &Uplink| match link.pinged_at {
            Some(time) => Some(time + AGENT_PING_TIMEOUT),
            None => Some(link.heard_at? + AGENT_PING_INTERVAL),
        };
        let routine_at = self.links.iter().filter_map(get_ping_time).filter(|&time| time > now).min();
        self.is_deadline_routine = urgent_at.is_none();
        self.deadline = urgent_at.into_iter().chain(routine_at).min().unwrap_or(now + AGENT_PING_INTERVAL);
    }

    fn schedule_selection(&mut self, now: Time) {
        self.deadline = now;
        self.is_deadline_routine = false;
    }

    /// Sorts the links. With enough working ones that are admitted, closes all others but attempts to reach a better relay.
    fn close_surplus_links<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        let seeded_count = self.known.seeded_count;
        let get_rank = |link: &Uplink| link.rank.filter(|&rank| rank < seeded_count).unwrap_or(Rank::MAX);
        // Without a working link, the one that was suspected last stays the primary, which the leader tries first.
        let get_failure = |link: &Uplink| (link.is_ping_overdue(AGENT_PING_TIMEOUT, now), Reverse(link.suspect_until));
        self.links.sort_by_key(|link| ((!link.is_working(now)).then(|| get_failure(link)), get_rank(link)));
        let Some(best_links) = self.links.first_chunk::<LINK_COUNT>() else { return };
        if !best_links.iter().all(|link| link.is_working(now) && link.is_admitted) {
            return;
        }
        let worst_rank = get_rank(&best_links[LINK_COUNT - 1]);
        let is_surplus = |link: &mut Uplink| link.heard_at.is_some() || get_rank(link) > worst_rank;
        for link in self.links.extract_if(LINK_COUNT.., is_surplus) {
            if let Some(rank) = link.rank.filter(|_| !link.is_working(now) && link.heard_at.is_some()) {
                let retry_at = now + RELAY_REMOVAL_TIMEOUT;
                self.known.relays[rank].failure = Some(Failure { count: 1, retry_at, ..Failure::default() });
            }
            actions.push_back(AgentAction::Disconnect(link.id));
        }
    }

    fn assign_roles<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        let primary_index = self.links.iter().position(|link| link.is_working(now) && !link.prefers_secondary_role);
        for (index, link) in self.links.iter_mut().filter(|link| link.heard_at.is_some()).enumerate() {
            let is_primary = index == primary_index.unwrap_or(0);
            if link.is_primary.replace(is_primary) != Some(is_primary) {
                actions.push_back(AgentAction::Send(link.id, AgentToRelay::Subscribe { is_primary }));
            }
        }
    }

    /// Differs between hosts and between times, and is the same in a replay.
    fn derive_random(&self, now: Time) -> u64 {
        compute_score(&self.host, &now.as_nanos().to_string())
    }
}

#[cfg(test)]
mod tests;
