//! Limits the rule bodies that are on their way to agents. A thousand connections that each start a body at once overflow
//! the queues of the network, and the effects that share those connections then wait for TCP's retransmission timer.
//!
//! The window grows while receipts are prompt, and shrinks when they are late. So it finds the rate of the slowest stage,
//! be that the network or the hosts' processors, and keeps that stage's queue short. See journal/body-window.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use az::Az;
use epochwall_encoding::Encoded;
use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::{BodyKey, is_encoded_delta};
use epochwall_protocol::timing::BODY_RECEIPT_TIMEOUT;
use epochwall_protocol::{LinkId, Time};

/// A delta counts in a window as this many times its size. Its host rebuilds what the whole body holds.
const DELTA_WEIGHT_FACTOR: usize = 8;
/// The bounds of the unconfirmed [weight](compute_weight) of each size class, which one body may exceed.
const MIN_WINDOW_BYTES: usize = 512 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// Larger bodies have a window of their own, so that they never delay the staging of an ordinary VM.
const SMALL_BODY_LIMIT_BYTES: usize = 128 << 10;
const LARGE_CLASS: usize = 1;
/// The largest body of each memory class but the last. Bodies that wait for many hosts fill only their own class.
const MEMORY_CLASS_LIMITS_BYTES: [usize; 2] = [SMALL_BODY_LIMIT_BYTES, 2 << 20];
pub(super) const MEMORY_CLASS_COUNT: usize = MEMORY_CLASS_LIMITS_BYTES.len() + 1;
/// For each memory class. One body may exceed it.
const WAITING_LIMIT_BYTES: usize = 32 << 20;
/// A receipt is late after this many idle round trips, which TCP's slow start may need, plus [`QUEUEING_LIMIT`].
const ROUND_TRIPS_PER_BODY: u32 = 4;
const QUEUEING_LIMIT: Duration = Duration::from_millis(5);
/// Lasting congestion raises the measured idle round trip too, and must not make late receipts look prompt.
const ROUND_TRIP_LIMIT: Duration = Duration::from_millis(3);
/// More distinct bodies wait when many hosts start. That lasts longer than a lease, whose datagrams a full queue would lose.
const GROWTH_BODY_LIMIT: usize = 4;
/// While a window may grow, bodies that are evenly spaced at 1 Gbit/s may exceed it. On a distant network, jitter and slow
/// start make receipts late at any rate, and a wide replacement would get only a few bodies per round trip.
const SUSTAINED_BYTE_COST: Duration = Duration::from_nanos(8);
const SUSTAINED_BURST: Duration = Duration::from_millis(1);
/// They exceed it by at most what that rate sends in this many idle round trips, which bounds the queue of a slower path.
const SUSTAINED_ROUND_TRIPS: u32 = 8;

pub(super) fn get_memory_class(size_bytes: usize) -> usize {
    MEMORY_CLASS_LIMITS_BYTES.partition_point(|&limit| limit < size_bytes)
}

/// Returns the bytes that `message` takes of a window.
fn compute_weight(message: &Encoded) -> usize {
    message.len() * if is_encoded_delta(message) { DELTA_WEIGHT_FACTOR } else { 1 }
}

/// What the relay's updates show of the paths that the bodies share with them.
#[derive(Clone, Copy, Debug)]
pub(super) struct PathState {
    pub idle_round_trip: Duration,
    /// A wide change is being delivered.
    pub has_paced_updates: bool,
}

#[derive(Clone, Debug)]
struct SentBody {
    link: LinkId,
    size_bytes: usize,
    weight: usize,
    sent_at: Time,
    late_at: Time,
}

impl SentBody {
    /// Returns when it stops counting, so that silent hosts cannot fill the window.
    fn get_expiry_time(&self) -> Time {
        self.late_at - QUEUEING_LIMIT + BODY_RECEIPT_TIMEOUT
    }
}

#[derive(Clone, Debug, Default)]
struct SizeClass {
    /// Each body with the links that wait for it.
    waiting: BTreeMap<BodyKey, (Encoded, VecDeque<LinkId>)>,
    /// The bodies take turns, so that one for many hosts does not delay one for a single host.
    turns: VecDeque<BodyKey>,
    /// Oldest first.
    in_flight: VecDeque<SentBody>,
    in_flight_bytes: usize,
    in_flight_weight: usize,
    /// The window's size above [`MIN_WINDOW_BYTES`].
    growth_bytes: usize,
    sustained_rate: RateLimiter,
    /// Set while the next body waits only for `sustained_rate`.
    resume_at: Option<Time>,
}

impl SizeClass {
    fn can_grow(&self) -> bool {
        (1..=GROWTH_BODY_LIMIT).contains(&self.turns.len())
    }

    /// Returns whether another body may be sent now.
    fn check_capacity(&mut self, can_grow: bool, round_trip: Duration, now: Time) -> bool {
        if !can_grow {
            self.growth_bytes = 0;
        }
        let excess_weight = self.in_flight_weight.saturating_sub(MIN_WINDOW_BYTES);
        let excess_bytes = excess_weight * self.in_flight_bytes / self.in_flight_weight.max(1);
        let may_exceed =
            can_grow && SUSTAINED_BYTE_COST * excess_bytes.az::<u32>() < SUSTAINED_ROUND_TRIPS * round_trip;
        let available_at = self.sustained_rate.get_available_time(SUSTAINED_BURST);
        self.resume_at = (may_exceed && now < available_at).then_some(available_at);
        self.in_flight_weight < MIN_WINDOW_BYTES + self.growth_bytes || (may_exceed && now >= available_at)
    }

    /// A whole window of prompt receipts grows the window by half. A single late one takes a quarter of the growth away, so
    /// that most receipts stay prompt, and a missing one, which may mean lost packets, takes all of it.
    fn finish_transfer(&mut self, index: usize, now: Time) {
        let sent = self.in_flight.remove(index).expect("index is within in_flight");
        self.in_flight_bytes -= sent.size_bytes;
        self.in_flight_weight -= sent.weight;
        self.growth_bytes = if now >= sent.get_expiry_time() || !self.can_grow() {
            0
        } else if now >= sent.late_at {
            self.growth_bytes * 3 / 4
        } else {
            (self.growth_bytes + sent.weight / 2).min(MAX_WINDOW_BYTES - MIN_WINDOW_BYTES)
        };
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct BodyTransfers {
    /// Of the small and of the large bodies.
    classes: [SizeClass; 2],
    /// The size of the distinct bodies that wait, by [`get_memory_class`].
    waiting_bytes: [usize; MEMORY_CLASS_COUNT],
}

impl BodyTransfers {
    /// Returns whether further bodies of `memory_class` may wait.
    pub fn has_room(&self, memory_class: usize) -> bool {
        self.waiting_bytes[memory_class] < WAITING_LIMIT_BYTES
    }

    pub fn add_transfer(&mut self, link: LinkId, key: &BodyKey, message: &Encoded) {
        let class = &mut self.classes[usize::from(compute_weight(message) > SMALL_BODY_LIMIT_BYTES)];
        let (_, links) = class.waiting.entry(key.clone()).or_insert_with(|| {
            class.turns.push_back(key.clone());
            self.waiting_bytes[get_memory_class(message.len())] += message.len();
            (message.clone(), VecDeque::new())
        });
        if !links.contains(&link) {
            links.push_back(link);
        }
    }

    /// Returns the next encoded body that its window has room for. `is_open` tells the links that still exist.
    pub fn take_transfer(
        &mut self,
        is_open: impl Fn(LinkId) -> bool,
        path: PathState,
        now: Time,
    ) -> Option<(LinkId, Encoded)> {
        let round_trip = path.idle_round_trip.min(ROUND_TRIP_LIMIT);
        let prompt_delay = ROUND_TRIPS_PER_BODY * round_trip + QUEUEING_LIMIT;
        for (index, class) in self.classes.iter_mut().enumerate().filter(|(_, class)| !class.turns.is_empty()) {
            while class.in_flight.front().is_some_and(|sent| now >= sent.get_expiry_time()) {
                class.finish_transfer(0, now);
            }
            // Large bodies and their builds leave the network and the hosts' processors to a wide change.
            let can_grow = class.can_grow() && !(index == LARGE_CLASS && path.has_paced_updates);
            let has_room = class.check_capacity(can_grow, round_trip, now);
            while let Some(key) = class.turns.pop_front_if(|_| has_room) {
                let (message, links) = class.waiting.get_mut(&key).expect("a body has a turn only while it waits");
                let (message, link) = (message.clone(), links.pop_front().expect("a body waits only for a link"));
                if links.is_empty() {
                    class.waiting.remove(&key);
                    self.waiting_bytes[get_memory_class(message.len())] -= message.len();
                } else {
                    class.turns.push_back(key);
                }
                if is_open(link) {
                    let (size_bytes, weight, late_at) = (message.len(), compute_weight(&message), now + prompt_delay);
                    class.in_flight.push_back(SentBody { link, size_bytes, weight, sent_at: now, late_at });
                    class.in_flight_bytes += size_bytes;
                    class.in_flight_weight += weight;
                    if class.sustained_rate.is_available(SUSTAINED_BURST, now) {
                        class.sustained_rate.charge(SUSTAINED_BYTE_COST * message.len().az::<u32>(), now);
                    }
                    return Some((link, message));
                }
            }
        }
        None
    }

    /// Call this when the agent on `link` has confirmed a body. Its bodies arrive in the order of their sending.
    pub fn confirm_transfer(&mut self, link: LinkId, now: Time) {
        let find_oldest = |class: &SizeClass| class.in_flight.iter().position(|sent| sent.link == link);
        let candidates = self.classes.iter_mut().filter_map(|class| Some((find_oldest(class)?, class)));
        if let Some((index, class)) = candidates.min_by_key(|(index, class)| class.in_flight[*index].sent_at) {
            class.finish_transfer(index, now);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let blocked_classes = self.classes.iter().filter(|class| !class.turns.is_empty());
        let list_deadlines =
            |class: &SizeClass| [class.in_flight.front().map(SentBody::get_expiry_time), class.resume_at];
        blocked_classes.flat_map(list_deadlines).flatten().min()
    }
}
