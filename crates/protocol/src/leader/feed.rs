//! Streams committed entries to the relays: at once to those that serve an affected host, and per tick to the rest.

use std::time::Duration;

use super::Leader;
use crate::messages::LeaderToRelay;
use crate::replica::Replica;
use crate::state::Effects;
use crate::{HostIndex, LinkId, Revision, Time};

/// The most bytes that a relay may have been sent beyond the revision in its last heartbeat.
const WINDOW_BYTES: u64 = 32 << 20;
const MESSAGE_LIMIT_BYTES: u64 = 1 << 20;
/// A relay is sent this much without waiting for the tick, so that it never delays a later urgent entry.
const DEFERRAL_LIMIT_BYTES: u64 = 32 << 10;
/// Allows 12,500 urgent messages per second. Beyond that, entries wait for a later batch or the tick.
const URGENT_MESSAGE_COST: Duration = Duration::from_micros(80);

#[derive(Clone, Debug)]
pub(super) struct Feed {
    start_revision: Revision,
    sent_revision: Revision,
    is_urgent: bool,
}

impl Feed {
    pub fn new(revision: Revision) -> Self {
        Self { start_revision: revision, sent_revision: revision, is_urgent: false }
    }
}

impl Leader {
    pub(super) fn mark_urgent_relays(&mut self, effects: &Effects) {
        let holders = effects.change.iter().flat_map(|change| &change.holders);
        let is_widespread = holders.clone().nth(8 * self.relays.len()).is_some();
        if is_widespread || !holders.chain(effects.vms.iter().map(|(host, _)| host)).all(|&host| self.mark_relay(host))
        {
            self.relays.values_mut().flat_map(|relay| &mut relay.feed).for_each(|feed| feed.is_urgent = true);
        }
    }

    /// Returns false if the host's relay is unknown.
    fn mark_relay(&mut self, host: HostIndex) -> bool {
        let relay = self.hosts[host as usize].relay.and_then(|link| self.relays.get_mut(&link));
        relay.map(|relay| relay.feed.iter_mut().for_each(|feed| feed.is_urgent = true)).is_some()
    }

    pub fn feed_urgent_relays(&mut self, replica: &Replica, now: Time) {
        let is_large = |feed: &Feed| replica.count_bytes_after(feed.sent_revision) > Some(DEFERRAL_LIMIT_BYTES);
        if self.feed_budget.is_available(now) {
            let action_count = self.actions.len();
            self.feed_relays(replica, |feed| feed.is_urgent || is_large(feed));
            self.feed_budget.spend(URGENT_MESSAGE_COST * (self.actions.len() - action_count) as u32, now);
        }
    }

    pub(super) fn feed_all_relays(&mut self, replica: &Replica) {
        self.feed_relays(replica, |_| true);
    }

    fn feed_relays(&mut self, replica: &Replica, is_due: impl Fn(&Feed) -> bool) {
        let due_relays = self.relays.iter().filter(|(_, relay)| relay.feed.as_ref().is_some_and(&is_due));
        for link in due_relays.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.feed_relay(replica, link);
        }
    }

    pub(super) fn feed_relay(&mut self, replica: &Replica, link: LinkId) {
        while let Some(message) = self.take_next_entries(replica, link) {
            self.send(link, message);
        }
    }

    fn take_next_entries(&mut self, replica: &Replica, link: LinkId) -> Option<LeaderToRelay> {
        let history = replica.state.history;
        let relay = self.relays.get_mut(&link)?;
        let feed = relay.feed.as_mut()?;
        feed.is_urgent = false;
        let Some(unsent_bytes) = replica.count_bytes_after(feed.sent_revision) else {
            let revision = relay.feed.take()?.sent_revision;
            return Some(LeaderToRelay::SnapshotRequired { history, revision });
        };
        let unconfirmed_bytes = replica.count_bytes_after(relay.revision.unwrap_or(0).max(feed.start_revision))?;
        if unsent_bytes == 0 || unconfirmed_bytes > unsent_bytes + WINDOW_BYTES {
            return None;
        }
        let entries = replica.copy_entries_after(feed.sent_revision, MESSAGE_LIMIT_BYTES)?;
        let first_revision = feed.sent_revision + 1;
        feed.sent_revision += entries.len() as u64;
        Some(LeaderToRelay::Entries { history, era: replica.state.lineage.get_era(), first_revision, entries })
    }
}
