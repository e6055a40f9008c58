//! Publishes the relays that agents choose from, and decides whether they suffice to reach every host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{Directory, DirectoryEntry, Hello};
use epochwall_protocol::timing::{RECONNECT_GRACE, RELAY_REMOVAL_TIMEOUT, STORE_LINK_TIMEOUT};
use epochwall_protocol::{LinkId, Location, Term, Time};
use epochwall_state::State;

use crate::RelayLinks;

#[derive(Clone, Debug)]
pub(super) struct ListedRelay {
    pub link: LinkId,
    pub location: Location,
    pub is_embedded: bool,
    capacity: usize,
    /// The last tick at which it was responsive.
    pub responsive_at: Time,
}

#[derive(Clone, Debug)]
pub(super) struct DirectoryPublisher {
    /// A relay is listed for a while after it fails, so that a restart moves no host. One that was only paused sends no
    /// new `Hello`, so it stays here while its link is open.
    ///
    /// The key is its id and its address, because several processes may use one certificate.
    relays: BTreeMap<(Id, String), ListedRelay>,
    current: Option<Arc<Directory>>,
    /// Until this time, relays may not have reached this leader yet.
    publish_at: Time,
    updated_at: Time,
    /// Since this time, the responsive relays have had room for every host.
    sufficient_since: Option<Time>,
}

impl DirectoryPublisher {
    pub fn new(now: Time) -> Self {
        Self {
            relays: BTreeMap::new(),
            current: None,
            publish_at: now + RECONNECT_GRACE / 4,
            updated_at: now,
            sufficient_since: None,
        }
    }

    pub fn add_relay(&mut self, link: LinkId, id: Id, is_embedded: bool, hello: Hello, now: Time) {
        let (location, capacity) = (hello.location, hello.capacity as usize);
        self.relays.insert(
            (id, location.address.clone()),
            ListedRelay { link, location, is_embedded, capacity, responsive_at: now },
        );
    }

    pub fn get_relays(&self) -> &BTreeMap<(Id, String), ListedRelay> {
        &self.relays
    }

    pub fn get_directory(&self) -> Option<&Arc<Directory>> {
        self.current.as_ref()
    }

    /// Returns whether every healthy host has had the means and the time to reach this leader.
    pub fn can_blame_hosts(&self, now: Time) -> bool {
        self.sufficient_since.is_some_and(|since| now >= since + RECONNECT_GRACE)
    }

    /// Call this after a pause of the leader's own. Only one that may have broken links restarts the hosts' time to reconnect.
    pub fn record_pause(&mut self, duration: Duration, now: Time) {
        if duration >= STORE_LINK_TIMEOUT / 2 {
            self.sufficient_since = None;
        }
        let listed =
            self.relays.values_mut().filter(|relay| self.updated_at < relay.responsive_at + RELAY_REMOVAL_TIMEOUT);
        listed.for_each(|relay| relay.responsive_at = now);
    }

    /// Returns the directory if it has changed.
    pub fn update_directory(
        &mut self,
        state: &State,
        links: &RelayLinks,
        term: Term,
        now: Time,
    ) -> Option<Arc<Directory>> {
        self.updated_at = now;
        for relay in self.relays.values_mut().filter(|relay| links.is_connected(relay.link, now)) {
            relay.responsive_at = now;
        }
        let is_recent = |relay: &ListedRelay| now < relay.responsive_at + RELAY_REMOVAL_TIMEOUT;
        self.relays.retain(|_, relay| is_recent(relay) || links.find_link(relay.link).is_some());
        let recent = self.relays.values().filter(|relay| is_recent(relay));
        let host_count = state.count_sessions();
        let has_dedicated_relay = recent.clone().any(|relay| !relay.is_embedded);
        // Hosts that outnumber the store nodes' capacity would overwhelm them with handshakes.
        let embedded_capacity: usize =
            recent.clone().filter(|relay| relay.is_embedded).map(|relay| relay.capacity).sum();
        let listed = recent.filter(|relay| !relay.is_embedded || embedded_capacity >= host_count);
        let capacity: usize =
            listed.clone().filter(|relay| relay.responsive_at == now).map(|relay| relay.capacity).sum();
        self.sufficient_since = (capacity >= host_count).then(|| self.sufficient_since.unwrap_or(now));

        let create_entry = |relay: &ListedRelay| {
            let Location { address, failure_domain, zone } = relay.location.clone();
            DirectoryEntry { address, failure_domain, zone, is_preferred: !relay.is_embedded || !has_dedicated_relay }
        };
        let relays: Vec<_> = listed.map(create_entry).collect();
        let current = self.current.as_deref();
        let is_unchanged =
            |old: &Directory| old.relays == relays && old.revoked_serials.len() == state.revoked_serials.len();
        if now < self.publish_at || current.is_some_and(is_unchanged) {
            return None;
        }
        let stamp = (state.history, term, current.map_or(0, |old| old.stamp.2) + 1);
        let revoked_serials = state.revoked_serials.iter().cloned().collect();
        Some(self.current.insert(Arc::new(Directory { stamp, relays, revoked_serials })).clone())
    }
}
