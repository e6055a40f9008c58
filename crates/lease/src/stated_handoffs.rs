//! The handoffs that migration targets have stated in their renewals, as a witness or the leader knows them.
//!
//! A statement only makes the leader wait for the target, so a lost or an outdated one breaks no safety guarantee.

use std::collections::BTreeMap;

use epochwall_protocol::{Epoch, HostIndex, Time};

/// Bounds the memory that one host's key can claim.
const MAX_HANDOFFS_PER_HOST: usize = 1024;

/// By host and staged epoch, the time at which the statement expires.
#[derive(Clone, Debug, Default)]
pub(crate) struct StatedHandoffs(BTreeMap<HostIndex, BTreeMap<Epoch, Time>>);

impl StatedHandoffs {
    /// Beyond the limit, the host's lowest epoch is dropped.
    pub fn record_handoff(&mut self, host: HostIndex, epoch: Epoch, expires_at: Time) {
        let epochs = self.0.entry(host).or_default();
        epochs.insert(epoch, expires_at);
        if epochs.len() > MAX_HANDOFFS_PER_HOST {
            epochs.pop_first();
        }
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, epochs| {
            epochs.retain(|_, expires_at| now < *expires_at);
            !epochs.is_empty()
        });
    }

    pub fn contains(&self, host: HostIndex, epoch: Epoch) -> bool {
        self.0.get(&host).is_some_and(|epochs| epochs.contains_key(&epoch))
    }

    pub fn iter_handoffs(&self) -> impl Iterator<Item = (HostIndex, Epoch)> {
        self.0.iter().flat_map(|(&host, epochs)| epochs.keys().map(move |&epoch| (host, epoch)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_expire_and_one_host_displaces_only_its_own() {
        let (mut handoffs, limit) = (StatedHandoffs::default(), MAX_HANDOFFS_PER_HOST as u64);
        handoffs.record_handoff(1, Epoch(0), Time::from_secs(2));
        (0..=limit).for_each(|epoch| handoffs.record_handoff(2, Epoch(epoch), Time::from_secs(1)));
        assert!(!handoffs.contains(2, Epoch(0)) && handoffs.contains(2, Epoch(limit)));
        handoffs.remove_expired(Time::from_secs(1));
        assert_eq!(Vec::from_iter(handoffs.iter_handoffs()), [(1, Epoch(0))]);
    }
}
