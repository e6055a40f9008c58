//! Limits the rule bodies that are on their way to agents. A thousand connections that each start a body at once overflow
//! the queues of the network, and the effects that share those connections then wait for TCP's retransmission timer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::messages::BodyKey;
use crate::timing::BODY_RECEIPT_TIMEOUT;
use crate::{LinkId, Time};

/// The unconfirmed bytes of each size class, which one body may exceed. It fills 10 Gbit/s at a round trip of 0.4 ms.
const WINDOW_BYTES: usize = 512 << 10;
/// Larger bodies have a window of their own, so that they never delay the staging of an ordinary VM.
const SMALL_BODY_LIMIT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
struct SentBody {
    link: LinkId,
    size_bytes: usize,
    /// When it stops counting, so that silent hosts cannot fill the window.
    expires_at: Time,
}

#[derive(Clone, Debug, Default)]
struct SizeClass {
    /// Each body with the links that wait for it.
    waiting: BTreeMap<BodyKey, (Bytes, VecDeque<LinkId>)>,
    /// The bodies take turns, so that one for many hosts does not delay one for a single host.
    turns: VecDeque<BodyKey>,
    /// Oldest first.
    in_flight: VecDeque<SentBody>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct BodyTransfers {
    classes: [SizeClass; 2],
    waiting_bytes: usize,
}

impl BodyTransfers {
    /// Returns the size of the distinct bodies that wait.
    pub fn get_waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub fn add_transfer(&mut self, link: LinkId, key: &BodyKey, message: &Bytes) {
        let class = &mut self.classes[usize::from(message.len() > SMALL_BODY_LIMIT_BYTES)];
        let (_, links) = class.waiting.entry(key.clone()).or_insert_with(|| {
            class.turns.push_back(key.clone());
            self.waiting_bytes += message.len();
            (message.clone(), VecDeque::new())
        });
        if !links.contains(&link) {
            links.push_back(link);
        }
    }

    /// Returns the next encoded body that its window has room for. `is_open` tells the links that still exist.
    pub fn take_transfer(&mut self, is_open: impl Fn(LinkId) -> bool, now: Time) -> Option<(LinkId, Bytes)> {
        for class in self.classes.iter_mut().filter(|class| !class.turns.is_empty()) {
            while class.in_flight.pop_front_if(|sent| now >= sent.expires_at).is_some() {}
            let has_room = class.in_flight.iter().map(|sent| sent.size_bytes).sum::<usize>() < WINDOW_BYTES;
            while let Some(key) = class.turns.pop_front_if(|_| has_room) {
                let (message, links) = class.waiting.get_mut(&key).expect("a body has a turn only while it waits");
                let (message, link) = (message.clone(), links.pop_front().expect("a body waits only for a link"));
                if links.is_empty() {
                    class.waiting.remove(&key);
                    self.waiting_bytes -= message.len();
                } else {
                    class.turns.push_back(key);
                }
                if is_open(link) {
                    let expires_at = now + BODY_RECEIPT_TIMEOUT;
                    class.in_flight.push_back(SentBody { link, size_bytes: message.len(), expires_at });
                    return Some((link, message));
                }
            }
        }
        None
    }

    /// Call this when the agent on `link` has confirmed a body. Its bodies arrive in the order of their sending.
    pub fn confirm_transfer(&mut self, link: LinkId) {
        let find_oldest = |class: &SizeClass| class.in_flight.iter().position(|sent| sent.link == link);
        let candidates = self.classes.iter_mut().filter_map(|class| Some((find_oldest(class)?, class)));
        if let Some((index, class)) = candidates.min_by_key(|(index, class)| class.in_flight[*index].expires_at) {
            class.in_flight.remove(index);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let blocked_classes = self.classes.iter().filter(|class| !class.turns.is_empty());
        blocked_classes.filter_map(|class| class.in_flight.front()).map(|sent| sent.expires_at).min()
    }
}
