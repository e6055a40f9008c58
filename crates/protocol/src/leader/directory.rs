//! Judges which relays are healthy, and publishes them so that agents leave a failed relay quickly.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;

use super::{Leader, RelayTracker};
use crate::messages::{Directory, DirectoryEntry, Hello};
use crate::state::State;
use crate::{Revision, Time};

/// A relay that has missed five heartbeats is silent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// Replaces [`SILENCE_TIMEOUT`] for this long after a bulk entry. Moving a busy relay's hosts would only add load.
const BULK_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay that lacks an entry this old is behind.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);
/// After an election or an interruption, relays get this long to reconnect before they are judged.
const RECONNECT_GRACE: Duration = Duration::from_millis(500);
/// Store nodes share the load when the dedicated relays would each serve more hosts than this.
const HOSTS_PER_RELAY_LIMIT: usize = 4_000;
/// The most hosts that can connect to the store nodes, or to one relay, within a lease without overwhelming them.
const FAILOVER_HOST_LIMIT: usize = 3_000;
/// A relay that has been silent for this long is no longer expected back.
const RETURN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(super) struct DirectoryTracker {
    pub current: Option<Arc<Directory>>,
    /// The state's revision at each recent tick, oldest first.
    revisions: VecDeque<(Time, Revision)>,
    /// A healthy relay has reached this revision.
    required_revision: Revision,
    /// Since this time, the leader has run without a pause.
    running_since: Time,
    /// Until this time, relays may be busy with a bulk entry.
    busy_until: Time,
    /// A relay last heard before this time was silent at a tick. A bulk entry does not bring it back.
    silence_cutoff: Time,
    /// The dedicated relays that are responsive or expected back, each with the time at which it was last responsive.
    expected_relays: BTreeMap<Id, (DirectoryEntry, Time)>,
    /// So many relays have failed that their hosts would overwhelm the rest, so the directory keeps them all.
    pub is_degraded: bool,
    /// The last time at which the directory was degraded while a relay was behind or loaded its replica. Until then,
    /// hosts were not to blame for their silence or lag.
    pub relays_behind_at: Time,
}

impl DirectoryTracker {
    pub fn new(now: Time) -> Self {
        Self {
            current: None,
            revisions: VecDeque::new(),
            required_revision: 0,
            running_since: now,
            busy_until: now,
            silence_cutoff: Time::ZERO,
            expected_relays: BTreeMap::new(),
            is_degraded: false,
            relays_behind_at: now,
        }
    }

    pub fn tolerate_busy_relays(&mut self, now: Time) {
        self.busy_until = now + BULK_SILENCE_TIMEOUT;
    }

    pub fn is_responsive(&self, relay: &RelayTracker, now: Time) -> bool {
        relay.heard_at >= self.get_silence_cutoff(now)
    }

    fn get_silence_cutoff(&self, now: Time) -> Time {
        let timeout = if now < self.busy_until { BULK_SILENCE_TIMEOUT } else { SILENCE_TIMEOUT };
        self.silence_cutoff.max(now.saturating_sub(timeout))
    }
}

impl RelayTracker {
    fn create_entry(&self) -> Option<DirectoryEntry> {
        let Hello { address, failure_domain, zone, .. } = self.hello.clone()?;
        Some(DirectoryEntry { address, failure_domain, zone, is_preferred: !self.is_store })
    }
}

impl Leader {
    /// A relay's silence means nothing if the leader was paused or cut off itself.
    pub(super) fn can_judge_relays(&self, now: Time) -> bool {
        let contact_start = self.rounds.get_contact_start(now);
        contact_start.is_some_and(|start| now >= start.max(self.directory.running_since) + RECONNECT_GRACE)
    }

    pub(super) fn is_relay_healthy(&self, relay: &RelayTracker, now: Time) -> bool {
        self.directory.is_responsive(relay, now) && relay.revision >= Some(self.directory.required_revision)
    }

    pub(super) fn update_directory(&mut self, state: &State, now: Time) {
        let tracker = &mut self.directory;
        if tracker.revisions.back().is_some_and(|&(time, _)| now > time + SILENCE_TIMEOUT / 2) {
            tracker.running_since = now;
        }
        tracker.silence_cutoff = tracker.get_silence_cutoff(now);
        tracker.revisions.push_back((now, state.revision));
        while let Some((_, revision)) = tracker.revisions.pop_front_if(|(time, _)| now >= *time + LAG_TIMEOUT) {
            tracker.required_revision = revision;
        }
        if !self.can_judge_relays(now) {
            return;
        }
        let relays = self.select_relays(state, now);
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

    fn select_relays(&mut self, state: &State, now: Time) -> Vec<DirectoryEntry> {
        let (mut healthy, mut stores, mut is_any_behind) = (BTreeMap::new(), BTreeMap::new(), false);
        for relay in self.relays.values() {
            let Some(entry) = relay.create_entry().filter(|_| self.directory.is_responsive(relay, now)) else {
                continue;
            };
            if !relay.is_store {
                is_any_behind |= !self.is_relay_healthy(relay, now);
                self.directory.expected_relays.insert(relay.id.clone(), (entry.clone(), now));
            }
            if self.is_relay_healthy(relay, now) {
                if relay.is_store { &mut stores } else { &mut healthy }.insert(&relay.id, entry);
            }
        }
        let tracker = &mut self.directory;
        tracker.expected_relays.retain(|_, (_, responsive_at)| now < *responsive_at + RETURN_TIMEOUT);
        let (host_count, expected_count) = (state.hosts.len(), tracker.expected_relays.len());
        tracker.is_degraded = host_count > FAILOVER_HOST_LIMIT
            && if tracker.is_degraded {
                4 * healthy.len() < 3 * expected_count
            } else {
                2 * healthy.len() < expected_count && healthy.len() * FAILOVER_HOST_LIMIT < host_count
            };
        if tracker.is_degraded {
            if is_any_behind {
                tracker.relays_behind_at = now;
            }
            return tracker.expected_relays.values().map(|(entry, _)| entry.clone()).collect();
        }
        // A large fleet that fell back to the store nodes would take them down too, unless it depends on them anyway.
        let needs_stores = expected_count * HOSTS_PER_RELAY_LIMIT < host_count;
        if host_count > FAILOVER_HOST_LIMIT && !needs_stores {
            stores.clear();
        }
        let is_preferred = needs_stores || healthy.is_empty();
        let stores = stores.into_values().map(|entry| DirectoryEntry { is_preferred, ..entry });
        healthy.into_values().chain(stores).collect()
    }
}
