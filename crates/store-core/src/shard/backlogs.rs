//! Keeps the missing effects of each late host that has a large whole state, even once they have left the effect log.
//!
//! Such a state takes long to arrive, and another would be as late. A backlog is dropped once it exceeds the state's two copies.
//! The host's link then carries less than its effects, and no way of sending lets it catch up before they slow down.

use std::collections::{BTreeMap, VecDeque};

use epochwall_protocol::messages::ChainedEffect;
use epochwall_protocol::{HostIndex, Revision};

use crate::effect_log::{CHAIN_LENGTH_LIMIT, EntryEffects};

#[derive(Clone, Debug)]
struct Backlog {
    /// The revision that the first of `effects` follows.
    start: Revision,
    /// Oldest first, each with its size.
    effects: VecDeque<(ChainedEffect, usize)>,
    size_bytes: usize,
    limit_bytes: usize,
}

impl Backlog {
    fn get_end(&self) -> Revision {
        self.effects.back().map_or(self.start, |(link, _)| link.effect.revision)
    }

    /// Returns false if `link` does not continue the chain, or exceeds the limit.
    fn push_effect(&mut self, link: ChainedEffect) -> bool {
        let (size_bytes, is_next) = (link.effect.estimate_size_bytes(), link.previous <= self.get_end());
        self.size_bytes += size_bytes;
        self.effects.push_back((link, size_bytes));
        is_next && self.size_bytes <= self.limit_bytes
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlogs(BTreeMap<HostIndex, Backlog>);

impl Backlogs {
    /// `chain` has all of the host's effects after `start`, or is `None` if some are lost.
    pub fn start_backlog(
        &mut self,
        host: HostIndex,
        start: Revision,
        chain: Option<Vec<ChainedEffect>>,
        limit_bytes: usize,
    ) {
        let mut backlog = Backlog { start, effects: VecDeque::new(), size_bytes: 0, limit_bytes };
        match chain.is_some_and(|chain| chain.into_iter().all(|link| backlog.push_effect(link))) {
            true => _ = self.0.insert(host, backlog),
            false => self.remove_backlog(host),
        }
    }

    pub fn has_backlog(&self, host: HostIndex) -> bool {
        self.0.contains_key(&host)
    }

    pub fn remove_backlog(&mut self, host: HostIndex) {
        self.0.remove(&host);
    }

    /// `is_affected` returns whether `entry` has changed a host.
    pub fn record_entry(&mut self, entry: &EntryEffects, is_affected: impl Fn(HostIndex) -> bool) {
        self.0.retain(|&host, backlog| {
            !is_affected(host) || entry.find_effect(host).is_some_and(|link| backlog.push_effect(link))
        });
    }

    pub fn record_received(&mut self, host: HostIndex, received: Revision) {
        let Some(backlog) = self.0.get_mut(&host) else { return };
        while let Some((link, size_bytes)) = backlog.effects.pop_front_if(|(link, _)| link.effect.revision <= received)
        {
            (backlog.start, backlog.size_bytes) = (link.effect.revision, backlog.size_bytes - size_bytes);
        }
        if received >= backlog.get_end() {
            self.remove_backlog(host);
        }
    }

    /// Returns the oldest effects after `received`, as many as a relay queues. `last` is the host's last effect.
    pub fn list_effects(&self, host: HostIndex, received: Revision, last: Revision) -> Option<Vec<ChainedEffect>> {
        let backlog = self.0.get(&host).filter(|backlog| backlog.start <= received && last <= backlog.get_end())?;
        Some(backlog.effects.iter().take(CHAIN_LENGTH_LIMIT).map(|(link, _)| link.clone()).collect())
    }
}
