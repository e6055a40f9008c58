//! A bounded cache of rule bodies. Each miss is fetched once, from any store node, however many hosts wait for it.
//!
//! Every fetch gets an answer: the body, or a refusal. So an agent never repeats a fetch on a relay that is merely busy.

use std::collections::{BTreeMap, VecDeque};

use epochwall_encoding::Encoded;
use epochwall_policy::Id;
use epochwall_protocol::messages::{BodyKey, RelayToStore, encode_refusal};
use epochwall_protocol::timing::STORE_FETCH_TIMEOUT;
use epochwall_protocol::{LinkId, Time};

use super::RelayAction;
use super::stores::StoreLinks;
use super::transfers::{BodyTransfers, MEMORY_CLASS_COUNT, get_memory_class};

/// The number of unanswered fetches on each store link. Of the largest policy, they fit in that link's queue.
const FETCH_WINDOW: usize = 8;
/// Further misses are refused.
const MISS_LIMIT: usize = 1 << 16;
/// A miss is refused after this many store nodes have failed to answer it.
const ATTEMPT_LIMIT: usize = 3;

#[derive(Clone, Debug, Default)]
struct Miss {
    agents: Vec<LinkId>,
    /// The store links that were asked, in order.
    asked: Vec<LinkId>,
    /// It has waited for room in its memory class.
    was_postponed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct BodyCache {
    /// Each encoded message, with its key in `keys_by_use`.
    bodies: BTreeMap<BodyKey, (Encoded, u64)>,
    /// Least recently used first.
    keys_by_use: BTreeMap<u64, BodyKey>,
    use_count: u64,
    size_bytes: usize,
    limit_bytes: usize,
    misses: BTreeMap<BodyKey, Miss>,
    /// The misses that wait for room in a store link's window.
    queue: VecDeque<BodyKey>,
    /// The misses whose body arrived while its memory class was full. Each is served from the cache, or fetched again,
    /// once there is room.
    postponed: [VecDeque<BodyKey>; MEMORY_CLASS_COUNT],
    /// The postponed miss of each class that is being fetched again. The others wait, because it may fill the class.
    refetched_keys: [Option<BodyKey>; MEMORY_CLASS_COUNT],
    /// The unanswered fetches, oldest first, each with its link and its deadline.
    in_flight: VecDeque<(BodyKey, LinkId, Time)>,
    /// Set while `queue` or `postponed` is not empty.
    retry_at: Option<Time>,
    pub transfers: BodyTransfers,
    actions: VecDeque<RelayAction>,
}

impl BodyCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            bodies: BTreeMap::new(),
            keys_by_use: BTreeMap::new(),
            use_count: 0,
            size_bytes: 0,
            limit_bytes,
            misses: BTreeMap::new(),
            queue: VecDeque::new(),
            postponed: Default::default(),
            refetched_keys: Default::default(),
            in_flight: VecDeque::new(),
            retry_at: None,
            transfers: BodyTransfers::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.in_flight
            .front()
            .map(|&(_, _, deadline)| deadline)
            .into_iter()
            .chain(self.retry_at)
            .chain(self.transfers.get_next_deadline())
            .min()
    }

    pub fn handle_fetch(&mut self, stores: &StoreLinks, agent: LinkId, key: BodyKey, now: Time) {
        if !self.misses.contains_key(&key)
            && let Some(message) = self.remove_body(&key)
        {
            self.transfers.add_transfer(agent, &key, &message);
            return self.insert_body(key, message);
        }
        if !self.misses.contains_key(&key) {
            if self.misses.len() >= MISS_LIMIT {
                return self.transfers.add_transfer(agent, &key, &encode_refusal(&key));
            }
            self.queue.push_back(key.clone());
        }
        let agents = &mut self.misses.entry(key).or_default().agents;
        if !agents.contains(&agent) {
            agents.push(agent);
        }
        self.start_fetches(stores, now);
    }

    pub fn handle_answer(
        &mut self,
        stores: &StoreLinks,
        store: LinkId,
        key: BodyKey,
        answer: (bool, Encoded),
        now: Time,
    ) {
        let (is_found, message) = answer;
        let was_in_flight = self.in_flight.iter().any(|(other, link, _)| *other == key && *link == store);
        self.in_flight.retain(|(other, link, _)| *other != key || *link != store);
        let memory_class = get_memory_class(message.len());
        let is_full = !self.transfers.has_room(memory_class) || !self.postponed[memory_class].is_empty();
        if let Some(miss) = self.misses.get_mut(&key).filter(|miss| is_found && is_full && !miss.was_postponed) {
            (miss.was_postponed, miss.asked) = (true, Vec::new());
            self.queue.retain(|other| *other != key);
            self.postponed[memory_class].push_back(key.clone());
            self.insert_body(key, message);
        // A follower may lack the secret or the history, so only the leader's refusal is final.
        } else if is_found || stores.get_leader_link().is_none_or(|leader| leader == store) {
            let agents = self.misses.remove(&key).into_iter().flat_map(|miss| miss.agents);
            agents.for_each(|agent| self.transfers.add_transfer(agent, &key, &message));
            if is_found {
                self.insert_body(key, message);
            }
        } else if was_in_flight {
            self.queue.push_front(key);
        }
        self.start_fetches(stores, now);
    }

    pub fn handle_store_link_closed(&mut self, stores: &StoreLinks, store: LinkId, now: Time) {
        self.requeue_fetches(|link, _| link == store);
        self.start_fetches(stores, now);
    }

    pub fn handle_timeout(&mut self, stores: &StoreLinks, now: Time) {
        self.requeue_fetches(|_, deadline| now >= deadline);
        self.start_fetches(stores, now);
    }

    fn requeue_fetches(&mut self, has_failed: impl Fn(LinkId, Time) -> bool) {
        self.in_flight.retain(|(key, link, deadline)| {
            let has_failed = has_failed(*link, *deadline);
            if has_failed {
                self.queue.push_front(key.clone());
            }
            !has_failed
        });
    }

    fn start_fetches(&mut self, stores: &StoreLinks, now: Time) {
        let has_store = stores.list_connected_links(now).next().is_some();
        self.resume_postponed_misses();
        // A body's size is unknown until it arrives, so only the smallest ones stop all fetches.
        while let Some(key) = self.queue.front().filter(|_| self.transfers.has_room(0)) {
            let Some(miss) = self.misses.get_mut(key).filter(|miss| has_store && miss.asked.len() < ATTEMPT_LIMIT)
            else {
                let agents = self.misses.remove(key).into_iter().flat_map(|miss| miss.agents);
                let refusal = encode_refusal(key);
                agents.for_each(|agent| self.transfers.add_transfer(agent, key, &refusal));
                self.queue.pop_front();
                continue;
            };
            // First attempts go to one follower, the same for every relay, so that the leader and another follower stay free
            // to commit. A later attempt prefers the leader, because it has every entry.
            let has_room = |&(link, _): &(LinkId, _)| {
                self.in_flight.iter().filter(|(_, other, _)| *other == link).count() < FETCH_WINDOW
            };
            let get_rank = |&(link, id): &(LinkId, &Id)| {
                let is_leader = stores.get_leader_link() == Some(link);
                let is_suspect = stores.is_suspect(link);
                (
                    miss.asked.contains(&link),
                    is_suspect,
                    is_leader == miss.asked.is_empty(),
                    stores.is_new(link, now),
                    id.clone(),
                )
            };
            let Some((link, _)) = stores.list_connected_links(now).filter(has_room).min_by_key(get_rank) else { break };
            miss.asked.push(link);
            self.actions.push_back(RelayAction::SendToStore(link, RelayToStore::Fetch(key.clone())));
            self.in_flight.extend(self.queue.pop_front().map(|key| (key, link, now + STORE_FETCH_TIMEOUT)));
        }
        let is_waiting = self.postponed.iter().chain([&self.queue]).any(|queue| !queue.is_empty());
        self.retry_at = is_waiting.then_some(now + STORE_FETCH_TIMEOUT / 10);
    }

    fn resume_postponed_misses(&mut self) {
        for (memory_class, postponed) in self.postponed.iter_mut().enumerate() {
            self.refetched_keys[memory_class].take_if(|key| !self.misses.contains_key(key));
            if self.refetched_keys[memory_class].is_some() {
                continue;
            }
            while let Some(key) = postponed.pop_front_if(|_| self.transfers.has_room(memory_class)) {
                let Some((message, _)) = self.bodies.get(&key) else {
                    self.refetched_keys[memory_class] = Some(key.clone());
                    self.queue.push_back(key);
                    break;
                };
                let agents = self.misses.remove(&key).into_iter().flat_map(|miss| miss.agents);
                agents.for_each(|agent| self.transfers.add_transfer(agent, &key, message));
            }
        }
    }

    fn insert_body(&mut self, key: BodyKey, message: Encoded) {
        self.remove_body(&key);
        self.use_count += 1;
        self.size_bytes += estimate_entry_bytes(&key, &message);
        self.keys_by_use.insert(self.use_count, key.clone());
        self.bodies.insert(key, (message, self.use_count));
        while self.size_bytes > self.limit_bytes
            && let Some((_, oldest)) = self.keys_by_use.first_key_value()
        {
            self.remove_body(&oldest.clone());
        }
    }

    fn remove_body(&mut self, key: &BodyKey) -> Option<Encoded> {
        let (message, use_number) = self.bodies.remove(key)?;
        self.keys_by_use.remove(&use_number);
        self.size_bytes -= estimate_entry_bytes(key, &message);
        Some(message)
    }
}

/// A small body takes less memory than its entries in the two maps, whose nodes may be half empty.
fn estimate_entry_bytes(key: &BodyKey, message: &Encoded) -> usize {
    const ALLOCATION_OVERHEAD_BYTES: usize = 64;
    let map_bytes = 2 * (size_of::<(BodyKey, (Encoded, u64))>() + size_of::<(u64, BodyKey)>());
    map_bytes + key.id.count_id_bytes() + message.len() + ALLOCATION_OVERHEAD_BYTES
}

/// Returns whether an encoded body or delta has content, without decoding that.
pub fn is_body_found(encoded: &[u8]) -> bool {
    epochwall_encoding::decode_prefix::<(u32, BodyKey, Option<()>)>(encoded)
        .is_ok_and(|((_, _, content), _)| content.is_some())
}
