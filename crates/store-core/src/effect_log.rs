//! The recent effects of every host. Each voter derives them as it applies, so a new leader can send them at once.
//!
//! A host's effects form a chain: each names the revision of the one before. A host that has received the last one is
//! current, whatever the log's revision. Where a chain is incomplete, the host needs its whole state.

use std::collections::VecDeque;
use std::sync::Arc;

use epochwall_protocol::messages::{ChainedEffect, Effect, EffectKind, RevisionAges, VmView};
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::{Effects, State};

use super::audiences::derive_effects;
use super::batch_effects::{SupplementTable, derive_batch_effects};

/// The default size. It holds several seconds at 10,000 changes per second, and so outlasts an election.
pub const EFFECT_LOG_LIMIT_BYTES: usize = 64 << 20;
/// A host that lacks more effects than this gets its whole state instead, unless that is large and exceeds them.
pub(crate) const CHAIN_LENGTH_LIMIT: usize = 256;
/// No further effect of an entry is built once its effects take this fraction of the log.
const ENTRY_LIMIT_DIVISOR: usize = 4;

/// One effect, and the hosts that it is for.
#[derive(Clone, Debug)]
pub struct AddressedEffect {
    pub effect: Arc<Effect>,
    /// Sorted, each with the revision of its preceding effect.
    pub hosts: Vec<(HostIndex, Revision)>,
}

/// The effects of one entry. Each host is in one of them at most.
#[derive(Clone, Debug)]
pub struct EntryEffects {
    pub revision: Revision,
    pub effects: Vec<AddressedEffect>,
    /// The hosts whose effect exceeded the entry's size limit. Their chains end here.
    pub omitted_hosts: Vec<HostIndex>,
    pub(crate) supplements: Option<SupplementTable>,
    /// The position of each host's effect, sorted by host, apart from the hosts of the widest effect.
    positions: Vec<(HostIndex, u32)>,
    widest_position: u32,
    size_bytes: usize,
}

/// The entries that have effects, oldest first. The log and each shard have a list of the same entries.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentEntries(VecDeque<(Revision, Arc<EntryEffects>)>);

#[derive(Clone, Debug)]
pub struct EffectLog {
    entries: RecentEntries,
    /// The revision of each host's last effect, or an upper bound of it.
    last_revisions: Vec<Revision>,
    /// Every effect after this revision is in `entries`.
    start_revision: Revision,
    size_bytes: usize,
    limit_bytes: usize,
}

impl EffectLog {
    pub fn new(state: &State, limit_bytes: usize) -> Self {
        let last_revisions = vec![state.revision; state.hosts.len()];
        let entries = RecentEntries::default();
        Self { entries, last_revisions, start_revision: state.revision, size_bytes: 0, limit_bytes }
    }

    /// Records what the entry that `state` has just applied means to each host that has a session.
    pub fn record_entry(&mut self, state: &State, changed: &Effects, list_ages: impl Fn() -> RevisionAges) {
        let revision = state.revision;
        self.last_revisions.resize(state.hosts.len(), revision);
        let (mut effects, mut omitted_hosts) = (Vec::new(), Vec::new());
        let entry_limit_bytes = self.limit_bytes / ENTRY_LIMIT_DIVISOR;
        let (batch_effects, supplements) = derive_batch_effects(state, changed, entry_limit_bytes).unzip();
        for (kind, hosts) in batch_effects.unwrap_or_else(|| derive_effects(state, changed, entry_limit_bytes)) {
            let link = |host: HostIndex| (host, std::mem::replace(&mut self.last_revisions[host as usize], revision));
            let hosts: Vec<_> = hosts.into_iter().map(link).collect();
            let Some(mut kind) = kind else {
                omitted_hosts.extend(hosts.into_iter().map(|(host, _)| host));
                continue;
            };
            let has_new_grant = |view: &VmView| {
                view.grants.iter().any(|grant| grant.peer.is_none() && grant.epoch == Epoch::from_revision(revision))
            };
            if let EffectKind::Rules(changes) = &mut kind
                && changes.vms.iter().any(|(_, view)| has_new_grant(view))
            {
                *changes.acknowledged_ages = Some(list_ages());
            }
            if !hosts.is_empty() {
                let effect = Arc::new(Effect { history: state.history, era: state.lineage.get_era(), revision, kind });
                effects.push(AddressedEffect { effect, hosts });
            }
        }
        // This ends the chain, so that no session can follow it past its own end.
        changed.sessions.iter().for_each(|&host| self.last_revisions[host as usize] = revision);
        if changed.has_new_secret || changed.has_new_era {
            self.last_revisions.fill(revision);
        }
        let Some((widest_position, _)) = (0..).zip(&effects).max_by_key(|(_, addressed)| addressed.hosts.len()) else {
            return;
        };
        let mut positions = Vec::new();
        for (position, addressed) in (0..).zip(&effects).filter(|&(position, _)| position != widest_position) {
            positions.extend(addressed.hosts.iter().map(|&(host, _)| (host, position)));
        }
        positions.sort();
        let size_bytes = effects.iter().map(estimate_size_bytes).sum::<usize>() + size_of_val(&positions[..]);
        let size_bytes = size_bytes + supplements.as_ref().map_or(0, SupplementTable::estimate_size_bytes);
        while self.size_bytes + size_bytes > self.limit_bytes
            && let Some((_, oldest)) = self.entries.0.pop_front()
        {
            self.size_bytes -= oldest.size_bytes;
            self.start_revision = oldest.revision;
        }
        self.size_bytes += size_bytes;
        self.entries.push_entry(Arc::new(EntryEffects {
            revision,
            effects,
            omitted_hosts,
            supplements,
            positions,
            widest_position,
            size_bytes,
        }));
    }

    pub fn get_last_revision(&self, host: HostIndex) -> Revision {
        self.last_revisions[host as usize]
    }

    pub fn get_start_revision(&self) -> Revision {
        self.start_revision
    }

    pub fn find_entry(&self, revision: Revision) -> Option<&EntryEffects> {
        self.entries.find_entry(revision)
    }

    /// Returns the newest entry if it has `revision`.
    pub(crate) fn find_last_entry(&self, revision: Revision) -> Option<&Arc<EntryEffects>> {
        self.entries.0.back().filter(|(last, _)| *last == revision).map(|(_, entry)| entry)
    }

    pub(crate) fn copy_entries(&self) -> RecentEntries {
        self.entries.clone()
    }

    /// Returns the host's effects after `received`, oldest first, or `None` if the host needs its whole state.
    pub fn list_effects_after(&self, host: HostIndex, received: Revision) -> Option<Vec<ChainedEffect>> {
        self.entries.list_effects(host, received, self.get_last_revision(host))
    }

    /// Returns the size of the host's effects after `received`, or `None` if some are lost.
    pub(crate) fn measure_backlog(&self, host: HostIndex, received: Revision) -> Option<usize> {
        let chain = self.entries.list_chain(host, received, self.get_last_revision(host), usize::MAX)?;
        Some(chain.iter().map(|link| link.effect.estimate_size_bytes()).sum())
    }
}

impl RecentEntries {
    pub fn push_entry(&mut self, entry: Arc<EntryEffects>) {
        self.0.push_back((entry.revision, entry));
    }

    pub fn remove_entries_through(&mut self, revision: Revision) {
        while self.0.pop_front_if(|(oldest, _)| *oldest <= revision).is_some() {}
    }

    /// Like [`EffectLog::list_effects_after`], for a host whose last effect is at `last`.
    pub fn list_effects(&self, host: HostIndex, received: Revision, last: Revision) -> Option<Vec<ChainedEffect>> {
        self.list_chain(host, received, last, CHAIN_LENGTH_LIMIT)
    }

    fn find_entry(&self, revision: Revision) -> Option<&EntryEffects> {
        Some(&self.0[self.0.binary_search_by_key(&revision, |(other, _)| *other).ok()?].1)
    }

    pub fn list_chain(
        &self,
        host: HostIndex,
        received: Revision,
        last: Revision,
        length_limit: usize,
    ) -> Option<Vec<ChainedEffect>> {
        let (mut chain, mut revision) = (Vec::new(), last);
        while revision > received {
            let link = self.find_entry(revision)?.find_effect(host).filter(|_| chain.len() < length_limit)?;
            revision = link.previous;
            chain.push(link);
        }
        chain.reverse();
        Some(chain)
    }
}

impl EntryEffects {
    pub fn count_hosts(&self) -> usize {
        self.effects.iter().map(|addressed| addressed.hosts.len()).sum()
    }

    pub fn list_hosts(&self) -> impl Iterator<Item = HostIndex> {
        self.effects.iter().flat_map(|addressed| &addressed.hosts).map(|&(host, _)| host)
    }

    pub(crate) fn find_effect(&self, host: HostIndex) -> Option<ChainedEffect> {
        let index = self.positions.binary_search_by_key(&host, |&(other, _)| other);
        let AddressedEffect { effect, hosts } =
            &self.effects[index.map_or(self.widest_position, |index| self.positions[index].1) as usize];
        let (_, previous) = hosts[hosts.binary_search_by_key(&host, |&(other, _)| other).ok()?];
        let effect =
            self.supplements.as_ref().map_or(Some(effect.clone()), |table| table.complete_effect(effect, host))?;
        Some(ChainedEffect { previous, effect })
    }
}

fn estimate_size_bytes(AddressedEffect { effect, hosts }: &AddressedEffect) -> usize {
    effect.estimate_size_bytes() + size_of_val(&hosts[..])
}
