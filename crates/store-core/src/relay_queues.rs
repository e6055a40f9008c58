//! Gathers the effects of all shards into few messages for each relay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::Delivery;
use epochwall_protocol::timing::{LEADER_MESSAGE_BURST, LEADER_MESSAGE_COST};
use epochwall_protocol::{LinkId, Time};

/// A larger batch for one relay is split, so that it stays far below the link's message limit.
const BATCH_DELIVERY_LIMIT: usize = 512;
/// Only a batch of one effect is larger.
const BATCH_LIMIT_BYTES: usize = 4 << 20;
/// Each shard sends its share of an entry's effects in turn, so this many of them are searched for one to merge with.
const MERGE_SEARCH_LIMIT: usize = 16;

/// The queues of some of the relays. Each link must keep to one instance, and each instance has a budget of its own.
#[derive(Clone, Debug, Default)]
pub struct RelayQueues {
    /// No queue is empty.
    queues: BTreeMap<LinkId, Vec<Delivery>>,
    /// The keys of `queues`, by the age of their oldest effect.
    due_links: VecDeque<LinkId>,
    budget: RateLimiter,
}

impl RelayQueues {
    pub fn push_delivery(&mut self, link: LinkId, delivery: Delivery) {
        let queue = self.queues.entry(link).or_insert_with(|| {
            self.due_links.push_back(link);
            Vec::new()
        });
        // An effect is in a batch once, however many hosts it is sent to again, and a host's effects stay in order.
        let revision = delivery.effect.revision;
        let end = match queue.last() {
            Some(last) if last.effect.revision > revision => {
                queue.partition_point(|other| other.effect.revision <= revision)
            }
            _ => queue.len(),
        };
        let same_entry = queue[..end].iter_mut().rev().take_while(|other| other.effect.revision == revision);
        match same_entry.take(MERGE_SEARCH_LIMIT).find(|other| Arc::ptr_eq(&other.effect, &delivery.effect)) {
            Some(other) => other.merge_targets(delivery),
            None => queue.insert(end, delivery),
        }
    }

    /// Returns when [`Self::take_batch`] next has a batch.
    pub fn get_next_deadline(&self) -> Option<Time> {
        self.due_links.front().map(|_| self.budget.get_available_time(LEADER_MESSAGE_BURST))
    }

    /// Returns the next relay's batch. Under load, batches wait and grow instead of becoming more frequent.
    pub fn take_batch(&mut self, now: Time) -> Option<(LinkId, Vec<Delivery>)> {
        let link = self.due_links.pop_front_if(|_| self.budget.is_available(LEADER_MESSAGE_BURST, now))?;
        self.budget.charge(LEADER_MESSAGE_COST, now);
        let mut batch = self.queues.remove(&link).expect("each due link has a queue");
        let mut size_bytes = 0;
        let fits_batch = |delivery: &&Delivery| {
            size_bytes += delivery.effect.estimate_size_bytes();
            size_bytes <= BATCH_LIMIT_BYTES
        };
        let count = batch.iter().take(BATCH_DELIVERY_LIMIT).take_while(fits_batch).count();
        let rest = batch.split_off(count.max(1));
        // It would close the link, which other hosts share.
        if count == 0 && size_bytes > epochwall_protocol::messages::MAX_EFFECT_BYTES {
            batch.clear();
        }
        if !rest.is_empty() {
            self.queues.insert(link, rest);
            self.due_links.push_back(link);
        }
        Some((link, batch))
    }
}
