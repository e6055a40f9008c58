//! What a VM's control messages have shown about its link. Without an entry, fewer messages are exempt, never more.

use std::collections::VecDeque;

use epochwall_policy::Direction;
use serde::{Deserialize, Serialize};

const CAPACITY: usize = 32;

/// At most [`CAPACITY`] keys, each for `TIMEOUT_SECONDS` after its last insertion. Times are milliseconds of the clock.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecentSet<K, const TIMEOUT_SECONDS: u64> {
    /// With their expiry, oldest first.
    keys: VecDeque<(K, u64)>,
}

impl<K, const TIMEOUT_SECONDS: u64> Default for RecentSet<K, TIMEOUT_SECONDS> {
    fn default() -> Self {
        Self { keys: VecDeque::new() }
    }
}

impl<K: PartialEq, const TIMEOUT_SECONDS: u64> RecentSet<K, TIMEOUT_SECONDS> {
    pub fn insert(&mut self, key: K, now: u64) {
        self.keys.retain(|(other, _)| *other != key);
        if self.keys.len() == CAPACITY {
            self.keys.pop_front();
        }
        self.keys.push_back((key, now + TIMEOUT_SECONDS * 1000));
    }

    pub fn contains(&self, key: K, now: u64) -> bool {
        self.keys.iter().any(|(other, expiry)| *other == key && *expiry > now)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LinkHistory {
    /// The senders of neighbor discovery whose address does not show that they are on the link.
    pub neighbors: RecentSet<u128, 3600>,
    /// The direction and transaction id of exempt DHCPv4 requests.
    pub dhcp_requests: RecentSet<(Direction, u32), 60>,
}
