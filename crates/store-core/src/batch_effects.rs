//! Derives the effects of a batch. The hosts share the edit of its widest group, and get those of the other groups as
//! [supplements](epochwall_protocol::messages::Supplements), so no effect is built for each combination of groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::HostIndex;
use epochwall_protocol::messages::{Announcement, Effect, EffectKind, NumberedAnnouncements, RuleChanges};
use epochwall_state::{Effects, HostSet, State};

use super::views::{announce_dependency, build_rule_changes};

type HostEffects = Vec<(Option<EffectKind>, Vec<HostIndex>)>;

/// What hosts get besides their effect of one entry.
#[derive(Clone, Debug)]
pub(crate) struct SupplementTable {
    pub announcements: NumberedAnnouncements,
    /// The hosts of each announcement, whose number is its index.
    audiences: Vec<HostSet>,
}

impl SupplementTable {
    fn list_numbers(&self, host: HostIndex) -> impl Iterator<Item = u32> {
        (0..).zip(&self.audiences).filter(move |(_, hosts)| hosts.contains(host)).map(|(number, _)| number)
    }

    /// Returns each selected host with the number of each of its announcements, sorted.
    pub fn list_rows(&self, is_selected: impl Fn(HostIndex) -> bool) -> Vec<(HostIndex, u32)> {
        let mut rows = Vec::new();
        for (number, hosts) in (0..).zip(&self.audiences) {
            rows.extend(hosts.to_vec().into_iter().filter(|&host| is_selected(host)).map(|host| (host, number)));
        }
        rows.sort_unstable();
        rows
    }

    /// Returns the whole effect of `host`, which shares `effect` with other hosts.
    pub fn complete_effect(&self, effect: &Arc<Effect>, host: HostIndex) -> Option<Arc<Effect>> {
        match &Vec::from_iter(self.list_numbers(host))[..] {
            [] => Some(effect.clone()),
            numbers => effect.add_announcements(&self.announcements, numbers.iter().copied()),
        }
    }

    pub fn estimate_size_bytes(&self) -> usize {
        let announcement_bytes = self.announcements.iter().map(|(_, announcement)| announcement.estimate_size_bytes());
        announcement_bytes.chain(self.audiences.iter().map(|hosts| hosts.serialized_size())).sum()
    }
}

/// Like [`derive_effects`](super::audiences::derive_effects), with the supplements. Returns `None` unless the entry is a
/// batch that edits several groups, and their edits fit `limit_bytes`.
pub(crate) fn derive_batch_effects(
    state: &State,
    changed: &Effects,
    limit_bytes: usize,
) -> Option<(HostEffects, SupplementTable)> {
    if changed.item_results.len() < 2 || changed.changed.len() < 2 {
        return None;
    }
    // A batch opens no session, and changes no dependency but groups.
    let live_hosts = state.get_live_hosts();
    let audiences = changed.changed.iter().map(|id| (id, state.get_host_set(id).0 & &**live_hosts));
    let mut audiences = Vec::from_iter(audiences.filter(|(_, hosts)| !hosts.is_empty()));
    let (widest_index, _) = audiences.iter().enumerate().max_by_key(|(_, (_, hosts))| hosts.len())?;
    let (widest_id, mut wide_hosts) = audiences.swap_remove(widest_index);
    let wide_announcement = announce_dependency(state, widest_id.clone());
    let mut table = SupplementTable {
        announcements: (0..).zip(audiences.iter().map(|&(id, _)| announce_dependency(state, id.clone()))).collect(),
        audiences: audiences.into_iter().map(|(_, hosts)| HostSet(hosts)).collect(),
    };
    let mut remaining_bytes = Some(limit_bytes.checked_sub(table.estimate_size_bytes())?);

    let mut host_vms: BTreeMap<HostIndex, Vec<&Id>> = BTreeMap::new();
    for (host, vm) in changed.vms.iter().filter(|(host, _)| live_hosts.contains(*host)) {
        host_vms.entry(*host).or_default().push(vm);
    }
    let wrap_announcements = |dependencies: Vec<Announcement>| RuleChanges { dependencies, ..RuleChanges::default() };
    let mut effects = Vec::new();
    for (&host, vms) in &host_vms {
        let own = table.list_numbers(host).map(|number| &table.announcements[number.az::<usize>()].1);
        let dependencies =
            wide_hosts.remove(host).then_some(&wide_announcement).into_iter().chain(own).cloned().collect();
        let vms = vms.iter().copied();
        let build_changes =
            || build_rule_changes(state, host, vms, &changed.previous_vms, wrap_announcements(dependencies));
        let kind = remaining_bytes.is_some().then(build_changes).map(EffectKind::Rules);
        remaining_bytes =
            remaining_bytes.zip(kind.as_ref()).and_then(|(bytes, it)| bytes.checked_sub(it.estimate_size_bytes()));
        effects.push((kind, vec![host]));
    }
    let (vm_hosts, mut other_hosts) = (HostSet::from_iter(host_vms.into_keys()), HostSet::default());
    for hosts in &mut table.audiences {
        **hosts -= &*vm_hosts;
        *other_hosts |= &**hosts - &wide_hosts;
    }
    effects.push((Some(EffectKind::Rules(RuleChanges::default())), other_hosts.to_vec()));
    effects.push((Some(EffectKind::Rules(wrap_announcements(vec![wide_announcement]))), HostSet(wide_hosts).to_vec()));
    Some((effects, table))
}
