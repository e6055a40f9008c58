//! The addresses that have left the voters since this process read its `--stores`.
//!
//! The list of a running process predates such a change, so it is no evidence of a voter that the logs lack. If the address
//! is added again, a majority holds that entry: each of those nodes still has it, or has restarted and read its list again.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{Membership, list_voters};

#[derive(Default)]
pub(crate) struct RetiredAddresses {
    /// Until the first read barrier, an applied change may be older than the list.
    pub has_caught_up: bool,
    /// Maps a configured address, such as a host name, to the one that its node advertises.
    pub aliases: BTreeMap<String, String>,
    addresses: BTreeSet<String>,
}

impl RetiredAddresses {
    /// Both memberships are committed.
    pub fn record_change(&mut self, old: &Membership, new: &Membership) {
        if self.has_caught_up {
            self.addresses.extend(list_voters(old).map(|(_, peer)| peer.address.clone()));
            new.nodes().for_each(|(_, peer)| _ = self.addresses.remove(&peer.address));
        }
    }

    pub fn contains(&self, address: &str) -> bool {
        self.addresses.contains(self.aliases.get(address).map_or(address, String::as_str))
    }
}
