//! Passes the leader's directory on to the agents, without the revoked serial numbers that they have.

use std::sync::Arc;

use epochwall_protocol::messages::{Directory, DirectoryDelta};
use epochwall_protocol::timing::{DIRECTORY_SPREAD, RELAY_PING_INTERVAL};
use epochwall_protocol::{LinkId, Time};

/// A step tells at least this many links.
const MIN_STEP_LINK_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct DirectorySpreader {
    pub current: Arc<Directory>,
    /// For a new link. Its agent has usually had the serial numbers from another relay.
    pub first_message: DirectoryDelta,
    /// The last directory that every link has been sent.
    base: Arc<Directory>,
    /// From `base` to `current`.
    delta: DirectoryDelta,
    /// The links that lack `current`.
    stale_links: Vec<LinkId>,
    next_step_at: Time,
}

impl Default for DirectorySpreader {
    fn default() -> Self {
        let current = Arc::<Directory>::default();
        let delta = DirectoryDelta::new(&current, |_| false);
        Self {
            base: current.clone(),
            current,
            first_message: delta.clone(),
            delta,
            stale_links: Vec::new(),
            next_step_at: Time::ZERO,
        }
    }
}

impl DirectorySpreader {
    /// Returns whether the revoked serial numbers have changed.
    pub fn adopt_directory(
        &mut self,
        directory: Arc<Directory>,
        links: impl Iterator<Item = LinkId>,
        now: Time,
    ) -> bool {
        let previous = std::mem::replace(&mut self.current, directory);
        let has_new_serials = previous.revoked_serials != self.current.revoked_serials;
        let is_changed = has_new_serials || previous.relays != self.current.relays;
        if self.stale_links.is_empty() {
            // The agents of a relay that has just started have had other relays.
            self.base = if previous.stamp == Default::default() { self.current.clone() } else { previous };
        }
        self.first_message = DirectoryDelta::new(&self.current, |_| false);
        self.delta =
            DirectoryDelta::new(&self.current, |serial| self.base.revoked_serials.binary_search(serial).is_err());
        if is_changed {
            (self.stale_links, self.next_step_at) = (links.collect(), now);
        }
        has_new_serials
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        (!self.stale_links.is_empty()).then_some(self.next_step_at)
    }

    /// Returns the messages that are due for a relay with `link_count` links. Telling every agent at once would cost as much
    /// as several wide changes.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
    pub fn take_due_messages(
        &mut self,
        link_count: usize,
        now: Time,
    ) -> impl Iterator<Item = (LinkId, DirectoryDelta)> {
        let mut due_count = 0;
        if now >= self.next_step_at {
            self.next_step_at = now + RELAY_PING_INTERVAL;
            let step_count = DIRECTORY_SPREAD.div_duration_f32(RELAY_PING_INTERVAL) as usize;
            due_count = link_count.div_ceil(step_count).max(MIN_STEP_LINK_COUNT);
        }
        let delta = &self.delta;
        self.stale_links.drain(self.stale_links.len().saturating_sub(due_count)..).map(|link| (link, delta.clone()))
    }
}
