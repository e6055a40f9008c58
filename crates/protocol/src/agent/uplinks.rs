//! Keeps a primary link, which carries the updates, and a standby link to another relay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;

use super::{AgentAction, AgentConfig};
use crate::messages::{AgentToRelay, Directory, DirectoryEntry};
use crate::{LinkId, Time, compute_digest};

const LINK_COUNT: usize = 2;
/// The most concurrent attempts to connect.
const ATTEMPT_LIMIT: usize = 8;
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const BACKOFF_DOUBLING_LIMIT: u32 = 4;
/// The limit for the best relay while no link is ready.
const URGENT_BACKOFF_DOUBLING_LIMIT: u32 = 2;
/// The link timeout doubles after each round of unanswered links, so that an outage causes no reconnection storm.
const TIMEOUT_DOUBLING_LIMIT: u32 = 3;

#[derive(Clone, Debug)]
struct Uplink {
    id: LinkId,
    address: String,
    /// The relay has sent its directory.
    is_ready: bool,
    /// The link fails unless it connects, or answers a request, by this time.
    answer_deadline: Option<Time>,
    /// The address of the primary that was last announced on this standby link.
    announced_primary: Option<String>,
}

#[derive(Clone, Debug)]
pub(super) struct Uplinks {
    host: Id,
    zone: Option<String>,
    seed_addresses: Vec<String>,
    directory: Arc<Directory>,
    /// The relays' addresses, best first.
    ranking: Vec<String>,
    links: Vec<Uplink>,
    /// Links that timed out and stay open for one more lease, unless they are replaced. If their relay is only slow, it
    /// still renews the lease, and a new handshake would only add to its load.
    overdue_links: Vec<Uplink>,
    next_link: LinkId,
    /// For each address that failed, the number of consecutive failures and the time of the next attempt.
    failures: BTreeMap<String, (u32, Time)>,
    /// The number of links that have timed out since the last answer.
    timeout_count: u32,
    /// A link has timed out, and none has connected or answered since. Any number of other relays may be silent too, so
    /// each round of attempts starts without waiting for the previous one to time out.
    is_searching: bool,
    /// When a link that is needed will be opened.
    connect_at: Option<Time>,
    /// Without a ready link, the next attempts wait until this time.
    next_round_at: Time,
    pub primary: Option<LinkId>,
    /// When [`Self::select_links`] next has work to do.
    pub deadline: Option<Time>,
}

impl Uplinks {
    pub fn new(config: &AgentConfig) -> Self {
        let mut uplinks = Self {
            host: config.host.clone(),
            zone: config.zone.clone(),
            seed_addresses: config.seed_addresses.clone(),
            directory: Arc::default(),
            ranking: Vec::new(),
            links: Vec::new(),
            overdue_links: Vec::new(),
            next_link: 0,
            failures: BTreeMap::new(),
            timeout_count: 0,
            is_searching: false,
            connect_at: None,
            next_round_at: Time::ZERO,
            primary: None,
            deadline: Some(Time::ZERO),
        };
        uplinks.rank_relays();
        uplinks
    }

    pub fn get_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn get_primary_address(&self) -> Option<&str> {
        self.links.iter().find(|link| Some(link.id) == self.primary).map(|link| link.address.as_str())
    }

    /// Returns the revoked serial numbers if they have changed.
    pub fn handle_directory(&mut self, link: LinkId, directory: Arc<Directory>) -> Option<Vec<String>> {
        if let Some(link) = self.links.iter_mut().find(|other| other.id == link && !other.is_ready) {
            (link.is_ready, link.answer_deadline, self.is_searching, self.connect_at) = (true, None, false, None);
        }
        self.deadline = Some(Time::ZERO);
        self.adopt_directory(directory)
    }

    pub fn adopt_directory(&mut self, directory: Arc<Directory>) -> Option<Vec<String>> {
        if directory.stamp <= self.directory.stamp {
            return None;
        }
        let old = std::mem::replace(&mut self.directory, directory);
        self.rank_relays();
        (old.revoked_serials != self.directory.revoked_serials).then(|| self.directory.revoked_serials.clone())
    }

    pub fn can_send_requests(&self) -> bool {
        self.primary.is_some() || !self.overdue_links.is_empty()
    }

    fn has_ready_link(&self) -> bool {
        self.links.iter().any(|link| link.is_ready)
    }

    pub fn handle_answer(&mut self, link: LinkId) {
        for restored in self.overdue_links.extract_if(.., |other| other.id == link) {
            self.links.push(Uplink { announced_primary: None, ..restored });
            self.deadline = Some(Time::ZERO);
        }
        if let Some(link) = self.links.iter_mut().find(|other| other.id == link) {
            link.answer_deadline = None;
            self.failures.remove(&link.address);
            // The search settled for any relay. Now that one answers, the ranking applies again.
            if self.timeout_count > 0 {
                (self.timeout_count, self.is_searching, self.deadline) = (0, false, Some(Time::ZERO));
            }
        }
    }

    /// Returns the links on which to send a request, and starts their timeouts.
    pub fn await_answers(&mut self, includes_standby: bool, lease: Duration, now: Time) -> Vec<LinkId> {
        let deadline = now + self.get_timeout(lease);
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        let is_selected = |link: &&mut Uplink| link.is_ready && (includes_standby || Some(link.id) == self.primary);
        let start_timeout = |link: &mut Uplink| {
            link.answer_deadline.get_or_insert(deadline);
            link.id
        };
        let overdue_links = self.overdue_links.iter().map(|link| link.id);
        self.links.iter_mut().filter(is_selected).map(start_timeout).chain(overdue_links).collect()
    }

    pub fn fail_link(&mut self, link: LinkId, now: Time) {
        self.overdue_links.retain(|other| other.id != link);
        let Some(position) = self.links.iter().position(|other| other.id == link) else { return };
        let address = self.links.remove(position).address;
        let backoff = self.add_jitter(INITIAL_BACKOFF, now);
        let is_urgent = !self.has_ready_link() && self.ranking.first() == Some(&address);
        let doubling_limit = if is_urgent { URGENT_BACKOFF_DOUBLING_LIMIT } else { BACKOFF_DOUBLING_LIMIT };
        let (count, retry_at) = self.failures.entry(address).or_default();
        *retry_at = now + backoff * (1 << (*count).min(doubling_limit));
        *count = count.saturating_add(1);
        self.deadline = Some(Time::ZERO);
    }

    /// Opens and closes links as the ranking and the failures require. Returns whether the primary has changed.
    pub fn select_links<I>(&mut self, lease: Duration, now: Time, actions: &mut VecDeque<AgentAction<I>>) -> bool {
        let old_primary = self.primary;
        if self.deadline.is_some_and(|deadline| now >= deadline) {
            while let Some(link) = self.links.iter().find(|link| link.answer_deadline.is_some_and(|time| now >= time)) {
                // An attempt that times out beside a working link says nothing about that link.
                let is_alarming = link.is_ready || !self.has_ready_link();
                let link = link.clone();
                self.fail_link(link.id, now);
                match link.is_ready {
                    true => self.overdue_links.push(Uplink { answer_deadline: Some(now + lease), ..link }),
                    false => actions.push_back(AgentAction::Disconnect(link.id)),
                }
                if is_alarming {
                    (self.timeout_count, self.is_searching) = (self.timeout_count.saturating_add(1), true);
                }
            }
            self.connect_to_best_relays(lease, now, actions);
            self.close_surplus_links(now, actions);
            self.assign_roles(actions);
        }
        let retry_times = self.failures.values().map(|&(_, time)| time).filter(|&time| time > now);
        let answer_deadlines = self.links.iter().chain(&self.overdue_links).filter_map(|link| link.answer_deadline);
        self.deadline = answer_deadlines.chain(retry_times).chain(self.connect_at).min();
        self.primary != old_primary
    }

    /// A failure makes many agents reconnect at once. So each opens one link first, and the others after a random time
    /// that leaves the relays to the agents without any.
    fn connect_to_best_relays<I>(&mut self, lease: Duration, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        let addresses = self.choose_new_addresses(now);
        let planned_at = self.connect_at.take();
        if addresses.is_empty() {
            return;
        }
        let connect_at = if self.timeout_count > 0 || self.links.is_empty() {
            self.next_round_at
        } else if self.has_ready_link() {
            let earliest = now.max(self.next_round_at + lease / 5);
            planned_at.unwrap_or_else(|| earliest + self.add_jitter(lease / 5, now) - lease / 10)
        } else {
            // A lost packet stalls an attempt for a second, so the next one does not wait for its timeout.
            self.next_round_at + lease / 12
        };
        if now < connect_at {
            self.connect_at = Some(connect_at);
            return;
        }
        self.next_round_at = now + self.add_jitter(lease / 50, now) * addresses.len() as u32;
        self.connect_at = (self.is_searching || !self.has_ready_link()).then_some(self.next_round_at);
        for address in addresses {
            let (id, answer_deadline) = (self.next_link, Some(now + self.get_timeout(lease)));
            self.next_link += 1;
            actions.push_back(AgentAction::Connect { link: id, address: address.clone() });
            self.links.push(Uplink { id, address, is_ready: false, answer_deadline, announced_primary: None });
        }
    }

    fn choose_new_addresses(&self, now: Time) -> Vec<String> {
        let is_available = |address: &&String| self.failures.get(*address).is_none_or(|&(_, time)| now >= time);
        let mut candidates: Vec<_> = self.ranking.iter().filter(is_available).collect();
        // Without a working link, a few unreachable relays must not take turns, so those that have failed least come first.
        // The best one keeps its rank until it has failed to answer, because a relay that refuses is usually restarting.
        if !self.has_ready_link() || self.timeout_count > 0 {
            let fixed_count = usize::from(
                self.timeout_count == 0 && candidates.first().is_some_and(|&first| *first == self.ranking[0]),
            );
            candidates[fixed_count..].sort_by_key(|address| self.failures.get(*address).map_or(0, |&(count, _)| count));
        }
        let is_new = |address: &&String| self.links.iter().all(|link| link.address != **address);
        let connecting_count = self.links.iter().filter(|link| !link.is_ready).count();
        if connecting_count >= ATTEMPT_LIMIT {
            return Vec::new();
        }
        if !self.is_searching && !self.has_ready_link() {
            return candidates.into_iter().find(is_new).into_iter().cloned().collect();
        }
        if !self.is_searching {
            let new_addresses = candidates.into_iter().take(LINK_COUNT).filter(is_new);
            return new_addresses.take(LINK_COUNT.saturating_sub(connecting_count)).cloned().collect();
        }
        // A fault that silences many relays usually spares the store nodes, so each round includes one that is listed.
        candidates.retain(is_new);
        let is_store = |address: &&String| {
            self.directory.relays.iter().any(|relay| relay.address == **address && !relay.is_preferred)
        };
        if let Some(position) = candidates.iter().position(is_store) {
            candidates[..=position].rotate_right(1);
        }
        candidates.into_iter().take(LINK_COUNT.min(ATTEMPT_LIMIT - connecting_count)).cloned().collect()
    }

    /// Sorts the links, and keeps the two best that are ready.
    fn close_surplus_links<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        let get_rank = |link: &Uplink| self.ranking.iter().position(|other| *other == link.address);
        self.links.sort_by_key(|link| (!link.is_ready, get_rank(link).unwrap_or(usize::MAX)));
        let (mut kept_addresses, mut surplus_links) = (Vec::new(), Vec::new());
        surplus_links.extend(self.links.extract_if(.., |link| {
            // A restored link makes an attempt to reach the same relay surplus.
            let is_surplus =
                kept_addresses.contains(&link.address) || link.is_ready && kept_addresses.len() == LINK_COUNT;
            kept_addresses.extend((link.is_ready && !is_surplus).then(|| link.address.clone()));
            is_surplus
        }));
        surplus_links.extend(self.overdue_links.extract_if(.., |link| {
            kept_addresses.len() == LINK_COUNT
                || kept_addresses.contains(&link.address)
                || link.answer_deadline <= Some(now)
        }));
        actions.extend(surplus_links.iter().map(|link| AgentAction::Disconnect(link.id)));
    }

    /// The best ready link is the primary, and the other one is the standby.
    fn assign_roles<I>(&mut self, actions: &mut VecDeque<AgentAction<I>>) {
        let mut ready_links = self.links.iter_mut().filter(|link| link.is_ready);
        let primary = ready_links.next();
        self.primary = primary.as_ref().map(|link| link.id);
        let Some(primary) = primary else { return };
        primary.announced_primary = None;
        for standby in ready_links.filter(|link| link.announced_primary.as_ref() != Some(&primary.address)) {
            standby.announced_primary = Some(primary.address.clone());
            actions
                .push_back(AgentAction::Send(standby.id, AgentToRelay::Standby { primary: primary.address.clone() }));
        }
    }

    /// Leaves time to reach a third relay before the lease ends.
    fn get_timeout(&self, lease: Duration) -> Duration {
        let round_count = self.timeout_count / (2 * LINK_COUNT as u32);
        lease * 3 / 10 * (1 << round_count.min(TIMEOUT_DOUBLING_LIMIT))
    }

    /// Rendezvous hashing spreads the hosts evenly, and moves only the hosts of a relay that joins or leaves.
    fn rank_relays(&mut self) {
        let mut relays: Vec<_> = self.directory.relays.iter().collect();
        let get_tier = |relay: &DirectoryEntry| (!relay.is_preferred, self.zone.is_some() && relay.zone != self.zone);
        relays.sort_by_cached_key(|relay| (get_tier(relay), self.compute_score(&relay.address)));
        if let [first, others @ ..] = &mut relays[..]
            && let Some(position) = others.iter().position(|relay| relay.failure_domain != first.failure_domain)
            && get_tier(others[position]) == get_tier(others[0])
        {
            others[..=position].rotate_right(1);
        }
        let mut ranking: Vec<_> = relays.into_iter().map(|relay| relay.address.clone()).collect();
        let mut seeds: Vec<_> = self.seed_addresses.iter().filter(|seed| !ranking.contains(seed)).cloned().collect();
        seeds.sort_by_cached_key(|seed| self.compute_score(seed));
        seeds.dedup();
        ranking.extend(seeds);
        self.failures.retain(|address, _| ranking.contains(address));
        self.ranking = ranking;
    }

    /// Returns between a half and one and a half times `duration`.
    fn add_jitter(&self, duration: Duration, now: Time) -> Duration {
        duration * (50 + (self.compute_score(&now.as_nanos().to_string()) % 100) as u32) / 100
    }

    fn compute_score(&self, text: &str) -> u64 {
        let digest = compute_digest(format!("{}/{text}", self.host).as_bytes());
        u64::from_le_bytes(*digest.first_chunk().expect("a score is shorter than a digest"))
    }
}
