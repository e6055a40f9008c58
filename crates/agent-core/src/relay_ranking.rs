//! Orders the relays for one host. Rendezvous hashing spreads the hosts evenly, and moves only the hosts of a relay that
//! joins or leaves. The hosts of a failed relay therefore spread over all the others.

use epochwall_policy::Id;
use epochwall_protocol::compute_digest;
use epochwall_protocol::messages::{Directory, DirectoryEntry};

use super::AgentConfig;

/// Returns the addresses of the directory's relays, best first, followed by the seeds that it does not list.
pub(super) fn rank_relays(config: &AgentConfig, directory: &Directory) -> Vec<String> {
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
    let mut ranking: Vec<_> = relays.into_iter().map(|relay| relay.address.clone()).collect();
    let mut seeds: Vec<_> = config.seed_addresses.iter().filter(|seed| !ranking.contains(seed)).cloned().collect();
    seeds.sort_by_cached_key(|seed| compute_score(&config.host, seed));
    seeds.dedup();
    ranking.extend(seeds);
    ranking
}

pub(super) fn compute_score(host: &Id, text: &str) -> u64 {
    let digest = compute_digest(format!("{host}/{text}").as_bytes());
    u64::from_le_bytes(*digest.first_chunk().expect("a score is shorter than a digest"))
}
