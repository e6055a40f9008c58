//! Finds the earlier changes without which a host that is no holder may still use what a change edits.
//!
//! While a host is dead, those accumulate. A change that awaits many of them is a *summary*, which later changes await in their
//! place, so that the waiting changes take linear memory (journal/detachment-summaries.md).

use epochwall_policy::Id;
use epochwall_policy::ipnet::IpNet;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::{HostIndex, Revision};

use super::sort_distinct;
use crate::indexes::Indexes;
use crate::{Detachment, State};

/// A change that awaits this many detachments for one subject is their summary. Later changes then also wait for its holders,
/// so a lower limit would delay more unrelated ones.
const SUMMARY_THRESHOLD: usize = 128;

/// Changes that the log does not record as acknowledged, and without which a host that is no holder may still use a
/// dependency. Each list is sorted.
#[derive(Default)]
pub(crate) struct PendingDetachments {
    /// Any host may, until these are acknowledged.
    pub revisions: Vec<Revision>,
    /// Each host may, until it has confirmed its change.
    pub host_revisions: Vec<(Revision, HostIndex)>,
    /// One of `revisions` is a summary.
    pub has_summary: bool,
}

/// Selects the detachments that the last summary of one subject does not cover.
struct Uncovered {
    summary: Option<Revision>,
    /// Those before the summary. A zone's marker also stands for changes that follow both.
    markers: Vec<Revision>,
}

impl Uncovered {
    fn select_revisions<'a>(&'a self, revisions: &'a [Revision]) -> impl Iterator<Item = Revision> + 'a {
        let (covered, later) = revisions.split_at(revisions.partition_point(|&other| Some(other) <= self.summary));
        self.markers.iter().filter(|marker| covered.binary_search(marker).is_ok()).chain(later).copied()
    }

    /// Lists each change that detached `policy` from a VM, with each host of that VM.
    fn select_host_revisions<'a>(
        &'a self,
        indexes: &'a Indexes,
        policy: &Id,
    ) -> impl Iterator<Item = (Revision, HostIndex)> + use<'a> {
        indexes.host_detachments.get(policy).into_iter().flat_map(|rows| {
            let marked = self.markers.iter().flat_map(|&marker| rows.range((marker, 0)..=(marker, HostIndex::MAX)));
            marked.chain(rows.range((self.summary.map_or(Revision::ZERO, |summary| summary + 1), 0)..)).copied()
        })
    }
}

impl State {
    fn find_uncovered(&self, summary: &Detachment) -> Uncovered {
        let summary = self.indexes.get_detachments(summary).last().copied();
        let markers = self.list_zone_backlogs().map(|(_, backlog)| backlog.marker);
        Uncovered { summary, markers: markers.filter(|&marker| Some(marker) <= summary).collect() }
    }

    pub(crate) fn list_detachments(&self, id: &DependencyId) -> PendingDetachments {
        let get_detachments = |detachment| self.indexes.get_detachments(&detachment);
        let uncovered = self.find_uncovered(&Detachment::Summary(id.clone()));
        let (revisions, has_summary) = (Vec::from_iter(uncovered.summary), uncovered.summary.is_some());
        let mut pending = PendingDetachments { revisions, host_revisions: Vec::new(), has_summary };
        let mut add_policy = |policy: &Id, is_relevant: &dyn Fn(&Revision) -> bool| {
            let revisions = uncovered.select_revisions(get_detachments(Detachment::Policy(policy.clone())));
            pending.revisions.extend(revisions.filter(is_relevant));
            let host_revisions = uncovered.select_host_revisions(&self.indexes, policy);
            pending.host_revisions.extend(host_revisions.filter(|(revision, _)| is_relevant(revision)));
        };
        if let DependencyId::Policy(policy) = id {
            add_policy(policy, &|_| true);
        } else if let Some(reference) = id.to_reference() {
            let tenant_changes = match id {
                DependencyId::Group { tenant, .. } => Some(get_detachments(Detachment::Tenant(tenant.clone()))),
                _ => None,
            };
            // Detaching a policy from another tenant's VM says nothing of a group. Removing it from the fleet's list does.
            let is_relevant = |revision: &Revision| {
                let is_listed = |revisions: &[Revision]| revisions.binary_search(revision).is_ok();
                tenant_changes.is_none_or(is_listed) || is_listed(get_detachments(Detachment::Fleet))
            };
            for policy in self.list_referrers(&reference) {
                add_policy(policy, &is_relevant);
            }
            // A policy's edit that removed the reference has that policy's earlier detachments as its own prerequisites.
            pending.revisions.extend(uncovered.select_revisions(get_detachments(Detachment::Reference(reference))));
        }
        sort_distinct(&mut pending.revisions);
        sort_distinct(&mut pending.host_revisions);
        pending
    }

    /// Makes the current entry's change wait for the result of [`Self::list_detachments`].
    pub(crate) fn await_detachments(&mut self, id: &DependencyId) {
        let PendingDetachments { revisions, host_revisions, has_summary } = self.list_detachments(id);
        // A repeat must find the deletion's change also after the earlier summary is acknowledged.
        let is_deletion_after_summary = has_summary && self.get_version(id) == Revision::ZERO;
        if self.needs_summary(revisions.len() + host_revisions.len()) || is_deletion_after_summary {
            self.effects.detachments.push(Detachment::Summary(id.clone()));
        }
        self.effects.prerequisites.extend(revisions);
        self.effects.host_prerequisites.extend(host_revisions);
    }

    /// Makes the current entry's change wait for those that removed a prefix which overlaps `address` from a group.
    pub(crate) fn await_address_removals(&mut self, address: IpNet) {
        let (indexes, uncovered) = (&self.indexes, self.find_uncovered(&Detachment::AddressSummary(address)));
        let later_keys = indexes.detachments.range(Detachment::Address(address)..);
        let later_prefixes = later_keys.map_while(|(detachment, revisions)| match detachment {
            Detachment::Address(prefix) => Some((prefix, &revisions[..])),
            _ => None,
        });
        let subnets = later_prefixes.take_while(|(prefix, _)| address.contains(*prefix));
        // Nearly every removal is of one address, which is no supernet.
        let supernets =
            std::iter::successors(address.supernet().filter(|_| indexes.removed_subnet_count > 0), IpNet::supernet);
        let wider = supernets.map(|prefix| indexes.get_detachments(&Detachment::Address(prefix)));
        let lists = subnets.map(|(_, revisions)| revisions).chain(wider);
        let removals = Vec::from_iter(lists.flat_map(|list| uncovered.select_revisions(list)).chain(uncovered.summary));
        if self.needs_summary(removals.len()) {
            self.effects.detachments.push(Detachment::AddressSummary(address));
        }
        self.effects.prerequisites.extend(removals);
    }

    fn needs_summary(&self, prerequisite_count: usize) -> bool {
        self.feature_level >= LEVEL_5 && prerequisite_count >= SUMMARY_THRESHOLD
    }
}

impl Indexes {
    /// Returns the revisions in order. `detachment` is no [`Detachment::HostPolicy`].
    pub fn get_detachments(&self, detachment: &Detachment) -> &[Revision] {
        self.detachments.get(detachment).map_or(&[], Vec::as_slice)
    }

    pub fn add_detachments(&mut self, revision: Revision, detachments: &[Detachment]) {
        self.removed_subnet_count += count_subnets(detachments);
        for detachment in detachments {
            if let Detachment::HostPolicy(policy, host) = detachment {
                self.host_detachments.entry(policy.clone()).or_default().insert((revision, *host));
            } else {
                // Only a zone's marker is not the newest.
                let revisions = self.detachments.entry(detachment.clone()).or_default();
                revisions.insert(revisions.partition_point(|&other| other < revision), revision);
            }
        }
    }

    pub fn remove_detachments(&mut self, revision: Revision, detachments: &[Detachment]) {
        const INVARIANT: &str = "add_detachments indexed every detachment";
        self.removed_subnet_count -= count_subnets(detachments);
        for detachment in detachments {
            if let Detachment::HostPolicy(policy, host) = detachment {
                let rows = self.host_detachments.get_mut(policy).expect(INVARIANT);
                rows.remove(&(revision, *host));
                rows.is_empty().then(|| self.host_detachments.remove(policy));
            } else {
                let revisions = self.detachments.get_mut(detachment).expect(INVARIANT);
                revisions.remove(revisions.binary_search(&revision).expect(INVARIANT));
                revisions.is_empty().then(|| self.detachments.remove(detachment));
            }
        }
    }
}

fn count_subnets(detachments: &[Detachment]) -> usize {
    let is_subnet =
        |item: &&Detachment| matches!(item, Detachment::Address(it) if it.prefix_len() < it.max_prefix_len());
    detachments.iter().filter(is_subnet).count()
}
