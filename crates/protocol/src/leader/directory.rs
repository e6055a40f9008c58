//! Judges which relays are healthy, and publishes them so that agents leave a failed relay quickly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::{Leader, RelayTracker};
use crate::messages::{Directory, DirectoryEntry};
use crate::state::State;
use crate::{Revision, Time};

/// A relay that has missed five heartbeats is silent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A relay that lacks an entry this old is behind.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);
/// After an election or an interruption, relays get this long to reconnect before they are judged.
const RECONNECT_GRACE: Duration = Duration::from_millis(500);
/// Store nodes share the load when the dedicated relays would each serve more hosts than this.
const HOSTS_PER_RELAY_LIMIT: usize = 4_000;

#[derive(Clone, Debug)]
pub(super) struct DirectoryTracker {
    pub current: Option<Arc<Directory>>,
    /// The state's revision at each recent tick, oldest first.
    revisions: VecDeque<(Time, Revision)>,
    /// A healthy relay has reached this revision.
    required_revision: Revision,
    /// Since this time, the leader has run without a pause.
    running_since: Time,
}

impl DirectoryTracker {
    pub fn new(now: Time) -> Self {
        Self { current: None, revisions: VecDeque::new(), required_revision: 0, running_since: now }
    }
}

impl RelayTracker {
    pub(super) fn is_responsive(&self, now: Time) -> bool {
        now < self.heard_at + SILENCE_TIMEOUT
    }
}

impl Leader {
    /// A relay's silence means nothing if the leader was paused or cut off itself.
    pub(super) fn can_judge_relays(&self, now: Time) -> bool {
        let contact_start = self.rounds.get_contact_start(now);
        contact_start.is_some_and(|start| now >= start.max(self.directory.running_since) + RECONNECT_GRACE)
    }

    pub(super) fn is_relay_healthy(&self, relay: &RelayTracker, now: Time) -> bool {
        relay.is_responsive(now) && relay.revision.is_some_and(|revision| revision >= self.directory.required_revision)
    }

    pub(super) fn update_directory(&mut self, state: &State, now: Time) {
        let tracker = &mut self.directory;
        if tracker.revisions.back().is_some_and(|&(time, _)| now > time + SILENCE_TIMEOUT / 2) {
            tracker.running_since = now;
        }
        tracker.revisions.push_back((now, state.revision));
        while let Some((_, revision)) = tracker.revisions.pop_front_if(|(time, _)| now >= *time + LAG_TIMEOUT) {
            tracker.required_revision = revision;
        }
        if !self.can_judge_relays(now) {
            return;
        }
        let relays = self.list_healthy_relays(state, now);
        let current = self.directory.current.as_deref();
        if current.is_some_and(|old| old.relays == relays && old.revoked_serials.len() == state.revoked_serials.len()) {
            return;
        }
        let stamp = (state.history, self.term, current.map_or(0, |old| old.stamp.2) + 1);
        let revoked_serials = state.revoked_serials.iter().cloned().collect();
        let directory = Arc::new(Directory { stamp, relays, revoked_serials });
        self.broadcast_directory(&directory);
        self.directory.current = Some(directory);
    }

    fn list_healthy_relays(&self, state: &State, now: Time) -> Vec<DirectoryEntry> {
        let healthy: BTreeMap<_, _> = (self.relays.values().filter(|relay| self.is_relay_healthy(relay, now)))
            .filter_map(|relay| Some((&relay.id, (relay.is_store, relay.hello.as_ref()?))))
            .collect();
        let dedicated_count = healthy.values().filter(|(is_store, _)| !is_store).count();
        let needs_store_nodes = dedicated_count * HOSTS_PER_RELAY_LIMIT < state.hosts.len();
        (healthy.into_values())
            .map(|(is_store, hello)| DirectoryEntry {
                address: hello.address.clone(),
                failure_domain: hello.failure_domain.clone(),
                zone: hello.zone.clone(),
                is_preferred: !is_store || needs_store_nodes,
            })
            .collect()
    }
}
