//! Orders the relays for one host. Rendezvous hashing spreads the hosts evenly, and moves only the hosts of a relay that
//! joins or leaves. The hosts of a failed relay therefore spread over all the others.

use epochwall_policy::Id;
use epochwall_protocol::compute_digest;
use epochwall_protocol::messages::{Directory, DirectoryEntry};

use super::AgentConfig;

/// Returns the directory's relays, best first.
pub(super) fn rank_relays<'a>(config: &AgentConfig, directory: &'a Directory) -> Vec<&'a DirectoryEntry> {
    let mut relays: Vec<_> = directory.relays.iter().collect();
    let get_tier = |relay: &DirectoryEntry| (!relay.is_preferred, config.zone.is_some() && relay.zone != config.zone);
    relays.sort_by_cached_key(|relay| (get_tier(relay), compute_score(&config.host, &relay.address)));
    // The second relay is in another failure domain than the first, if one is as near.
    if let [first, others @ ..] = &mut relays[..]
        && let Some(index) = others.iter().position(|relay| relay.failure_domain != first.failure_domain)
        && get_tier(others[index]) == get_tier(others[0])
    {
        others[..=index].rotate_right(1);
    }
    relays
}

/// Returns `addresses`, best first.
pub(super) fn rank_addresses<'a>(host: &Id, addresses: &'a [String]) -> Vec<&'a String> {
    let mut ranking = Vec::from_iter(addresses);
    ranking.sort_by_cached_key(|address| compute_score(host, address));
    ranking
}

pub(super) fn compute_score(host: &Id, text: &str) -> u64 {
    let digest = compute_digest(format!("{host}/{text}").as_bytes());
    u64::from_le_bytes(*digest.first_chunk().expect("a score is shorter than a digest"))
}
