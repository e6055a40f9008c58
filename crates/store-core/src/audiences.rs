//! Derives the effects of one entry. Hosts that are told the same share one effect, however many they are.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use az::Az;
use epochwall_policy::{Id, Reference};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{EffectKind, RuleChanges};
use epochwall_protocol::{HostIndex, SessionId};
use epochwall_state::{Effects, HostSet, State, process_in_chunks};

use super::views::{announce_dependency, announce_prepared_body, build_body_key, build_rule_changes, list_references};

/// One part of what the entry changes, with the sorted hosts that need it and have a session.
struct Audience {
    changes: RuleChanges,
    hosts: Vec<HostIndex>,
}

impl Audience {
    fn new(state: &State, changes: RuleChanges, hosts: &HostSet) -> Self {
        Self { changes, hosts: HostSet(&**hosts & &**state.get_live_hosts()).to_vec() }
    }
}

/// The bytes that further effects may take, which the last one may exceed. `None` once one has.
struct SizeBudget(Option<usize>);

impl SizeBudget {
    fn build_effect(&mut self, build_changes: impl FnOnce() -> RuleChanges) -> Option<EffectKind> {
        let remaining_bytes = self.0?;
        let kind = EffectKind::Rules(build_changes());
        self.0 = remaining_bytes.checked_sub(kind.estimate_size_bytes());
        Some(kind)
    }
}

/// Returns each effect of the current entry with its sorted hosts. Once the effects have `limit_bytes`, the remaining hosts
/// get `None`: they need their whole state, which is built later and is usually smaller.
pub fn derive_effects(
    state: &State,
    changed: &Effects,
    limit_bytes: usize,
) -> Vec<(Option<EffectKind>, Vec<HostIndex>)> {
    // A session that this entry opened gets its whole state.
    let is_addressed = |host: &HostIndex| {
        state.get_session_id(*host).is_some_and(|session| session < SessionId::from_revision(state.revision))
    };
    if changed.has_new_witnesses || changed.is_notice {
        let hosts = (0..state.hosts.len().az::<HostIndex>()).filter(is_addressed).collect();
        return vec![(Some(EffectKind::Witnesses(state.leases.get_witness_view())), hosts)];
    }
    if !changed.notified_hosts.is_empty() {
        return vec![(Some(EffectKind::Rules(RuleChanges::default())), changed.notified_hosts.clone())];
    }
    if let Some(preparation) = &changed.preparation {
        let keys = preparation.bodies.iter().map(|(id, revision)| build_body_key(state, id, *revision));
        let hosts = preparation.hosts.iter().copied().filter(is_addressed).collect();
        return vec![(Some(EffectKind::Prepare(keys.collect())), hosts)];
    }
    let mut audiences = list_audiences(state, changed);
    if !changed.sessions.is_empty() {
        audiences.iter_mut().for_each(|audience| audience.hosts.retain(is_addressed));
    }
    if audiences.len() == 1 && changed.vms.is_empty() {
        return audiences
            .into_iter()
            .map(|audience| (Some(EffectKind::Rules(audience.changes)), audience.hosts))
            .collect();
    }
    let mut host_vms: BTreeMap<HostIndex, Vec<&Id>> = BTreeMap::new();
    for (host, vm) in changed.vms.iter().filter(|(host, _)| is_addressed(host)) {
        host_vms.entry(*host).or_default().push(vm);
    }
    let mut budget = SizeBudget(Some(limit_bytes));
    for vms in host_vms.values_mut() {
        vms.sort_unstable();
        vms.dedup();
    }
    let add_vms = |host, vms: &[&Id], changes| {
        build_rule_changes(state, host, vms.iter().copied(), &changed.previous_vms, changes)
    };
    let (mut effects, mut shared_effects) = (Vec::new(), Vec::new());
    let vm_hosts = Vec::from_iter(host_vms.keys().copied());
    let lists = Vec::from_iter(audiences.iter().map(|audience| &audience.hosts[..]).chain([&vm_hosts[..]]));
    for (mut positions, hosts) in partition_hosts(&lists).into_iter().filter(|(it, _)| *it != [audiences.len()]) {
        let has_vms = positions.pop_if(|position| *position == audiences.len()).is_some();
        let (vm_hosts, hosts) = if has_vms { (hosts, Vec::new()) } else { (Vec::new(), hosts) };
        let changes = LazyCell::new(|| merge_changes(positions.iter().map(|&position| &audiences[position].changes)));
        if !hosts.is_empty() {
            shared_effects.push((budget.build_effect(|| RuleChanges::clone(&changes)), hosts));
        }
        for (host, vms) in vm_hosts.iter().filter_map(|host| host_vms.remove_entry(host)) {
            effects.push((budget.build_effect(|| add_vms(host, &vms, RuleChanges::clone(&changes))), vec![host]));
        }
    }
    let host_count = host_vms.len().max(1);
    let build_chunk = |chunk: Vec<(HostIndex, Vec<&Id>)>| {
        let mut budget = SizeBudget(budget.0.map(|bytes| bytes / host_count * chunk.len()));
        let build_host_effect = |(host, vms): (_, Vec<_>)| {
            (budget.build_effect(|| add_vms(host, &vms, RuleChanges::default())), vec![host])
        };
        Vec::from_iter(chunk.into_iter().map(build_host_effect))
    };
    effects.extend(process_in_chunks(Vec::from_iter(host_vms), changed.vms.len(), build_chunk).into_iter().flatten());
    effects.extend(shared_effects);
    effects
}

fn list_audiences(state: &State, changed: &Effects) -> Vec<Audience> {
    let mut audiences = Vec::new();
    for id in &changed.changed {
        let hosts = state.get_host_set(id);
        if hosts.is_empty() {
            continue;
        }
        let mut announcement = announce_dependency(state, id.clone());
        if let Some(key) = changed.prepared_at {
            announce_prepared_body(state, &mut announcement, key);
        }
        let mut changes = RuleChanges { dependencies: vec![announcement], ..RuleChanges::default() };
        if let DependencyId::Policy(policy) = id
            && let Some(added) = changed.added_references.get(policy)
        {
            audiences.extend(announce_references(state, policy, added, &mut changes));
        }
        audiences.push(Audience::new(state, changes, &hosts));
    }
    if let Some(policies) = &changed.added_fleet_policies {
        let mut changes = RuleChanges { fleet: Some(state.fleet.clone()), ..RuleChanges::default() };
        for policy in policies {
            changes.dependencies.push(announce_dependency(state, DependencyId::Policy(policy.clone())));
            audiences.extend(announce_references(state, policy, &list_references(state, policy), &mut changes));
        }
        audiences.push(Audience::new(state, changes, state.get_occupied_hosts()));
    }
    audiences
}

/// Adds the references of `policy` to `changes`, with the sets among `added`. Returns the groups among `added`, which differ
/// for each tenant.
fn announce_references(state: &State, policy: &Id, added: &[Reference], changes: &mut RuleChanges) -> Vec<Audience> {
    changes.references.push((policy.clone(), list_references(state, policy)));
    let (sets, groups): (Vec<_>, Vec<_>) = added.iter().partition(|reference| matches!(reference, Reference::Set(_)));
    let announce_set = |set: &Reference| announce_dependency(state, DependencyId::Set(set.get_id().clone()));
    changes.dependencies.extend(sets.into_iter().map(announce_set));
    if groups.is_empty() {
        return Vec::new();
    }
    let build_audience = |tenant| {
        let announce_group = |group: &&Reference| announce_dependency(state, DependencyId::resolve(group, tenant));
        let changes = RuleChanges { dependencies: groups.iter().map(announce_group).collect(), ..Default::default() };
        Audience::new(state, changes, &state.get_tenant_policy_hosts(policy, tenant))
    };
    state.list_policy_tenants(policy).into_iter().map(build_audience).collect()
}

/// Groups the hosts by the positions of the sorted `lists` that they are in. The hosts that are only in the longest list are
/// copied in runs, so a batch of VMs in a wide group costs little for the group's other hosts.
fn partition_hosts(lists: &[&[HostIndex]]) -> BTreeMap<Vec<usize>, Vec<HostIndex>> {
    let (mut classes, mut memberships) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let Some((longest, mut remaining)) = lists.iter().copied().enumerate().max_by_key(|(_, hosts)| hosts.len()) else {
        return classes;
    };
    for (position, hosts) in lists.iter().enumerate().filter(|(position, _)| *position != longest) {
        memberships.extend(hosts.iter().map(|&host| (host, position)));
    }
    memberships.sort();
    let (mut exclusive_hosts, mut positions) = (Vec::with_capacity(remaining.len()), Vec::new());
    for run in memberships.chunk_by(|left, right| left.0 == right.0) {
        let host = run[0].0;
        positions.clear();
        positions.extend(run.iter().map(|&(_, position)| position));
        exclusive_hosts
            .extend(remaining.split_off(..remaining.partition_point(|&other| other < host)).unwrap_or_default());
        if let Some(rest) = remaining.strip_prefix(&[host]) {
            remaining = rest;
            positions.insert(positions.partition_point(|&position| position < longest), longest);
        }
        match classes.get_mut(&positions) {
            Some(hosts) => hosts.push(host),
            None => drop(classes.insert(positions.clone(), vec![host])),
        }
    }
    exclusive_hosts.extend(remaining);
    if !exclusive_hosts.is_empty() {
        classes.insert(vec![longest], exclusive_hosts);
    }
    classes
}

fn merge_changes<'a>(parts: impl Iterator<Item = &'a RuleChanges>) -> RuleChanges {
    let mut merged = RuleChanges::default();
    for part in parts {
        merged.fleet = merged.fleet.or_else(|| part.fleet.clone());
        merged.references.extend_from_slice(&part.references);
        merged.dependencies.extend_from_slice(&part.dependencies);
    }
    merged.dependencies.sort_by(|left, right| left.body.id.cmp(&right.body.id));
    merged.dependencies.dedup_by(|left, right| left.body.id == right.body.id);
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_is_in_the_class_of_exactly_its_lists() {
        // Each of three lists has the hosts 0 to 3 whose bits are set in its digit.
        for digits in 0..1_u32 << 12 {
            let is_listed = |position: usize, host: HostIndex| digits >> (4 * position) >> host & 1 == 1;
            let lists = [0, 1, 2].map(|position| Vec::from_iter((0..4).filter(|&host| is_listed(position, host))));
            let mut expected = BTreeMap::<_, Vec<_>>::new();
            for host in 0..4 {
                let positions = Vec::from_iter((0..3).filter(|&position| is_listed(position, host)));
                expected.entry(positions).or_default().push(host);
            }
            expected.remove(&Vec::new());
            assert_eq!(partition_hosts(&lists.each_ref().map(Vec::as_slice)), expected, "{lists:?}");
        }
    }
}
