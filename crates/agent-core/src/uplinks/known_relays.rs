//! The relays that a host can dial, each with its last failure.
//!
//! While every relay is down, a host chooses among all of them up to 20 times per second. So a relay is identified by its rank,
//! and a choice reads one dense array and compares no address; see journal/reconnection-storms.md.

use std::collections::BTreeMap;

use epochwall_protocol::Time;
use epochwall_protocol::messages::Directory;

use crate::AgentConfig;
use crate::relay_ranking::{rank_addresses, rank_relays};

/// An index of [`KnownRelays`]. Lower is better.
pub(super) type Rank = usize;

/// How the last link to a relay ended.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Failure {
    /// The number of consecutive links that carried no update.
    pub count: u32,
    pub retry_at: Time,
    /// The relay has admitted this host before, so it is probably restarting, and not unreachable.
    pub has_admitted: bool,
    /// The relay closed the link when the host asked for the primary role.
    pub is_primary_role_refused: bool,
}

#[derive(Clone, Debug)]
pub(super) struct KnownRelay {
    pub address: String,
    pub failure: Option<Failure>,
    /// It runs inside a store node, so it depends on no other link.
    pub is_fallback: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct KnownRelays {
    /// The directory's relays, then the other seeds, then the other store nodes.
    pub relays: Vec<KnownRelay>,
    /// The number of the directory's relays.
    pub listed_count: usize,
    /// The number of those and the seeds.
    pub seeded_count: usize,
    /// The store nodes that the directory does not list, as in a large fleet, best first.
    pub store_ranks: Vec<Rank>,
}

impl KnownRelays {
    /// Ranks the relays anew, and keeps their failures. A relay that joins the directory is running, whatever an earlier attempt found.
    pub fn rebuild(&mut self, config: &AgentConfig, directory: &Directory, store_addresses: &[String]) {
        let old = std::mem::take(self);
        let find_failure =
            |(rank, relay)| Some((KnownRelay::get_address(relay), (relay.failure?, rank < old.listed_count)));
        let failures: BTreeMap<_, _> = old.relays.iter().enumerate().filter_map(find_failure).collect();
        let (mut relays, mut ranks) = (Vec::with_capacity(directory.relays.len()), BTreeMap::new());
        let mut add_relay = |relays: &mut Vec<KnownRelay>, address, is_listed: bool, is_fallback| {
            *ranks.entry(address).or_insert_with(|| {
                let failure = failures.get(address).filter(|(_, was_listed)| *was_listed || !is_listed);
                let failure = failure.map(|&(failure, _)| failure);
                relays.push(KnownRelay { address: str::to_owned(address), failure, is_fallback });
                relays.len() - 1
            })
        };
        for entry in rank_relays(config, directory) {
            add_relay(&mut relays, entry.address.as_str(), true, !entry.is_preferred);
        }
        let listed_count = relays.len();
        for seed in rank_addresses(&config.host, &config.seed_addresses) {
            add_relay(&mut relays, seed, false, store_addresses.contains(seed));
        }
        let seeded_count = relays.len();
        let stores = rank_addresses(&config.host, store_addresses).into_iter();
        let store_ranks = stores.map(|address| add_relay(&mut relays, address, false, true));
        let store_ranks = store_ranks.filter(|&rank| rank >= listed_count).collect();
        *self = Self { relays, listed_count, seeded_count, store_ranks };
    }

    pub fn find_rank(&self, address: &str) -> Option<Rank> {
        self.relays.iter().position(|relay| relay.address == address)
    }

    pub fn get_failure(&self, rank: Rank) -> Option<&Failure> {
        self.relays[rank].failure.as_ref()
    }

    /// Returns the number of the directory's relays, or without any that of the seeds.
    pub fn count_usable(&self) -> usize {
        if self.listed_count == 0 { self.seeded_count } else { self.listed_count }
    }

    pub fn list_retry_times(&self) -> impl Iterator<Item = Time> {
        self.relays.iter().filter_map(|relay| Some(relay.failure?.retry_at))
    }
}

impl KnownRelay {
    fn get_address(&self) -> &str {
        &self.address
    }
}
