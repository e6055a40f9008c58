//! Zones with witnesses of their own, whose hosts keep their leases while they are cut off.
//!
//! While a zone is isolated, no change has its hosts as holders. The zone's [`ZoneBacklog`] blocks such a change instead, and
//! every change that depends on a blocked one. Its other holders confirm it as usual, and it then leaves
//! [`Tables::unacknowledged`]. The backlog ends once each of the zone's sessions enforces everything up to the rejoin, or is fenced.

use std::ops::RangeInclusive;
use std::sync::Arc;

use epochwall_encoding::Extension;
use epochwall_lease::{Floor, LeaseCommand, SlotList};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::SessionRequest;
use epochwall_protocol::{HostIndex, Revision};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::changes::PendingDetachments;
use crate::command::{Command, Outcome, Refusal};
use crate::indexes::Indexes;
use crate::{Change, Detachment, Host, HostSet, State, Tables, ZoneBacklog};

/// The first two only decide how a change waits for the zone, so a stale one is safe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZoneCommand {
    /// Void unless the log is verified, because a recovery waits for every session.
    Isolate,
    /// Void unless the zone is isolated.
    Rejoin,
    /// An operator states that a majority of the processes that `registration` names is stopped. This also bars the zone's
    /// sessions, so a witness that registers again has the bars.
    Fence { registration: String },
}

/// What decides whether a zone blocks a change.
struct Dependencies<'a> {
    revisions: RangeInclusive<Revision>,
    prerequisites: &'a [Revision],
    host_prerequisites: &'a [(Revision, HostIndex)],
    detachments: &'a [Detachment],
}

impl Host {
    /// Returns the zone that the live session is bound to.
    pub fn get_session_zone(&self) -> Option<&Arc<str>> {
        self.session.as_ref()?.zone.as_ref()
    }
}

impl Tables {
    /// Call this only before the history's first entry. Release 0.3 would ignore the zones of `slots`.
    pub fn fix_witness_slots(&mut self, slots: SlotList) {
        self.leases.fix_slots(slots);
        if self.leases.has_zones() {
            self.required_level = Extension::new(self.get_required_level().max(LEVEL_4));
        }
    }

    pub fn list_zone_backlogs(&self) -> impl Iterator<Item = (&String, &ZoneBacklog)> {
        self.zone_backlogs.iter().flatten()
    }

    pub fn find_zone_backlog(&self, zone: &str) -> Option<&ZoneBacklog> {
        self.zone_backlogs.as_ref()?.get(zone)
    }

    /// Returns the zones that may lack the change at `revision`, although they are not among its holders.
    pub fn list_blocking_zones(&self, revision: Revision) -> impl Iterator<Item = (&String, &ZoneBacklog)> {
        self.list_zone_backlogs().filter(move |(_, backlog)| backlog.contains_revision(revision))
    }

    /// Merges the sorted `pending` with the revisions after `after` that a zone blocks.
    pub fn list_waiting_revisions<'a>(
        &'a self,
        pending: impl Iterator<Item = Revision> + 'a,
        after: Revision,
    ) -> impl Iterator<Item = Revision> + 'a {
        type Revisions<'a> = Box<dyn Iterator<Item = Revision> + 'a>;
        let blocked =
            self.list_zone_backlogs().map(|(_, backlog)| Box::new(backlog.list_revisions(after)) as Revisions);
        let pending: Revisions = Box::new(pending.filter(move |&revision| revision > after));
        blocked.chain([pending]).kmerge().dedup()
    }

    pub fn is_blocked(&self, revision: Revision) -> bool {
        self.list_blocking_zones(revision).next().is_some()
    }

    /// Returns the zone of `host` if that is isolated.
    pub fn find_isolated_zone(&self, host: HostIndex) -> Option<&str> {
        self.zone_backlogs.as_ref()?;
        let host = self.get_host(host);
        let zone = host.get_session_zone().map(AsRef::as_ref).or(host.get_zone())?;
        self.find_zone_backlog(zone)?.is_isolated().then_some(zone)
    }

    /// Returns the zone that the session of `request` is bound to, in a cluster with zone witnesses.
    pub fn choose_session_zone(&self, host: &Id, request: &SessionRequest) -> Result<Option<Arc<str>>, Refusal> {
        let zones = self.leases.list_zones();
        let zone = request.description.as_ref().and_then(|description| description.zone.as_deref()).unwrap_or_default();
        if zones.is_empty() || zones.contains(zone) {
            return Ok((!zones.is_empty()).then(|| zone.into()));
        }
        Err(Refusal::UnknownZone {
            host: host.clone(),
            actual: zone.into(),
            expected: Vec::from_iter(zones).join(", "),
        })
    }

    pub(super) fn check_zone_reachable(&self, host: HostIndex) -> Result<(), Refusal> {
        let describe = |zone: &str| Refusal::ZoneIsolated { host: self.get_host(host).id.clone(), zone: zone.into() };
        self.find_isolated_zone(host).map(describe).map_or(Ok(()), Err)
    }
}

impl Indexes {
    pub fn add_zones(&mut self, tables: &Tables) {
        (0..).zip(&tables.hosts).for_each(|(index, host)| self.set_session_zone(index, host.get_session_zone()));
        for (_, backlog) in tables.list_zone_backlogs() {
            self.add_detachments(backlog.marker, &Vec::from_iter(backlog.detachments.iter().cloned()));
        }
    }

    pub fn set_session_zone(&mut self, host: HostIndex, zone: Option<&Arc<str>>) {
        self.zone_hosts.values_mut().for_each(|hosts| _ = hosts.remove(host));
        if let Some(zone) = zone {
            self.zone_hosts.entry(zone.to_string()).or_default().insert(host);
        }
    }
}

impl State {
    /// Returns the hosts whose live session is bound to `zone`.
    pub fn list_zone_hosts(&self, zone: &str) -> Vec<HostIndex> {
        self.indexes.zone_hosts.get(zone).map_or(Vec::new(), HostSet::to_vec)
    }

    pub fn count_zone_hosts(&self, zone: &str) -> usize {
        self.indexes.zone_hosts.get(zone).map_or(0, HostSet::len)
    }

    pub(super) fn apply_zone_command(&mut self, zone: String, command: ZoneCommand) -> Result<Outcome, Refusal> {
        if !self.leases.list_zones().contains(zone.as_str()) {
            return Err(Refusal::ZoneNotFound(zone));
        }
        let is_isolated = self.find_zone_backlog(&zone).is_some_and(ZoneBacklog::is_isolated);
        match command {
            ZoneCommand::Isolate if !is_isolated && self.lineage.continuity == Continuity::Verified => {
                self.isolate_zone(&zone)
            }
            ZoneCommand::Rejoin if is_isolated => self.rejoin_zone(&zone),
            ZoneCommand::Isolate | ZoneCommand::Rejoin => return Err(Refusal::Void),
            ZoneCommand::Fence { registration } if registration != self.leases.compute_zone_registration(&zone) => {
                return Err(Refusal::ZoneRegistrationMismatch(zone));
            }
            ZoneCommand::Fence { .. } => self.fence_zone(&zone),
        }
        self.accept()
    }

    fn isolate_zone(&mut self, zone: &str) {
        let (marker, backlogs) = (self.tables.revision, self.tables.zone_backlogs.get_or_insert_default());
        backlogs.entry(zone.to_owned()).or_insert_with(|| ZoneBacklog::new(marker)).rejoin_revision = None;
        for (revision, change) in self.unacknowledged.clone() {
            let dependencies = Dependencies {
                revisions: change.first_revision.unwrap_or(revision)..=revision,
                prerequisites: &change.prerequisites,
                host_prerequisites: change.get_host_prerequisites(),
                detachments: &change.detachments,
            };
            let mut holders = change.holders.clone();
            if self.block_change(zone, &mut holders, &dependencies) {
                self.tables.unacknowledged.insert(revision, Arc::new(Change { holders, ..Change::clone(&change) }));
            }
        }
        (self.effects.has_zone_transition, self.effects.isolated_hosts) = (true, self.list_zone_hosts(zone));
    }

    fn rejoin_zone(&mut self, zone: &str) {
        let (revision, hosts) = (self.revision, self.list_zone_hosts(zone));
        if let Some(backlog) = self.tables.zone_backlogs.as_mut().and_then(|backlogs| backlogs.get_mut(zone)) {
            backlog.rejoin_revision = Some(revision);
        }
        let holders = hosts.iter().copied().collect();
        self.insert_change(Change { holders, is_cumulative: Extension::new(()), ..Change::default() });
        self.effects.notified_hosts = hosts;
    }

    /// The sets are retired after the maximum lease, and the store nodes' witnesses then complete the fences.
    fn fence_zone(&mut self, zone: &str) {
        let create_bar = |host| Some((host, Floor::from_barred_session(self.get_session_id(host)?)));
        let bars = LeaseCommand::RaiseFloors(self.list_zone_hosts(zone).into_iter().filter_map(create_bar).collect());
        let attestations = self.leases.list_zone_sets(zone).map(|set| LeaseCommand::AttestStopped { set: set.id });
        for command in Vec::from_iter(attestations.chain([bars])) {
            self.effects.has_new_witnesses |= self.tables.leases.apply(self.tables.revision, &command);
        }
        self.rejoin_zone(zone);
    }

    /// Blocks the current entry's change in each zone that it touches, and removes from its waits what the backlogs stand for.
    pub(super) fn defer_to_zones(
        &mut self,
        holders: &mut HostSet,
        prerequisites: &mut Vec<Revision>,
        host_prerequisites: &mut Vec<(Revision, HostIndex)>,
    ) {
        // A recovery waits for the holders of its first entry.
        if self.zone_backlogs.is_none() || self.effects.has_new_era {
            return;
        }
        let detachments = std::mem::take(&mut self.effects.detachments);
        let revisions = self.effects.batch_start.unwrap_or(self.revision)..=self.revision;
        let dependencies = Dependencies { revisions, prerequisites, host_prerequisites, detachments: &detachments };
        for zone in Vec::from_iter(self.list_zone_backlogs().map(|(zone, _)| zone.clone())) {
            self.block_change(&zone, holders, &dependencies);
        }
        self.effects.detachments = detachments;
        prerequisites.retain(|revision| self.unacknowledged.contains_key(revision));
        host_prerequisites.retain(|(revision, _)| self.unacknowledged.contains_key(revision));
    }

    /// Returns whether the backlog of `zone` blocks the change. While the zone is isolated, its hosts leave `holders`.
    fn block_change(&mut self, zone: &str, holders: &mut HostSet, change: &Dependencies) -> bool {
        let backlog = self.tables.zone_backlogs.as_mut().and_then(|backlogs| backlogs.get_mut(zone));
        let (backlog, no_hosts) = (backlog.expect("the zone has a backlog"), HostSet::default());
        let hosts = self.indexes.zone_hosts.get(zone).unwrap_or(&no_hosts);
        let has_holders = backlog.is_isolated() && !holders.is_disjoint(hosts);
        let awaits_host = |&(revision, host): &(_, _)| backlog.contains_revision(revision) && hosts.contains(host);
        let is_blocked = has_holders
            || change.prerequisites.iter().any(|&revision| backlog.contains_revision(revision))
            || change.host_prerequisites.iter().any(awaits_host);
        if has_holders {
            **holders -= &**hosts;
        }
        if is_blocked {
            let is_relevant = |item: &&Detachment| match **item {
                Detachment::HostPolicy(_, host) => hosts.contains(host),
                // The marker stands for no change of another zone.
                Detachment::Summary(_) | Detachment::AddressSummary(_) => false,
                _ => true,
            };
            for detachment in
                backlog.add_change(change.revisions.clone(), change.detachments.iter().filter(is_relevant))
            {
                self.indexes.add_detachments(backlog.marker, std::slice::from_ref(detachment));
            }
        }
        is_blocked
    }

    /// Call this after changes have left [`Tables::unacknowledged`].
    pub(super) fn remove_finished_backlogs(&mut self) {
        for (zone, backlog) in self.zone_backlogs.0.clone().unwrap_or_default() {
            if backlog.rejoin_revision.is_some_and(|revision| !self.unacknowledged.contains_key(&revision)) {
                self.indexes.remove_detachments(backlog.marker, &Vec::from_iter(backlog.detachments.iter().cloned()));
                self.tables.zone_backlogs.iter_mut().for_each(|backlogs| drop(backlogs.remove(&zone)));
                self.tables.zone_backlogs.take_if(|backlogs| backlogs.is_empty());
                self.effects.has_zone_transition = true;
                self.effects.garbage.push(Arc::new(backlog));
            }
        }
    }

    /// Returns the last unacknowledged change with `detachment`, and the marker of each backlog that has it.
    pub(super) fn list_last_detachments(&self, detachment: &Detachment) -> Vec<Revision> {
        let revisions = self.indexes.get_detachments(detachment);
        let markers = self.list_zone_backlogs().map(|(_, backlog)| backlog.marker);
        let mut listed = Vec::from_iter(markers.filter(|marker| revisions.binary_search(marker).is_ok()));
        listed.extend(revisions.iter().rev().find(|revision| !listed.contains(revision)));
        listed
    }

    /// If `command` deletes what is already deleted, and a zone may still use it, returns what a repeat must wait for.
    /// No single earlier revision need stand for all zones and hosts.
    pub(super) fn find_blocked_deletion(&self, command: &Command) -> Option<PendingDetachments> {
        let pending = match command {
            _ if self.zone_backlogs.is_none() => return None,
            Command::DeleteVm { id } if self.get_vm(id.as_str()).is_none() => {
                let revisions = self.list_last_detachments(&Detachment::Vm(id.clone()));
                PendingDetachments { revisions, ..PendingDetachments::default() }
            }
            Command::DeletePolicy { .. } | Command::DeleteAddressSet { .. } => match command.get_dependency_id() {
                Some(id) if self.get_version(&id) == Revision::ZERO => self.list_detachments(&id),
                _ => return None,
            },
            _ => return None,
        };
        let host_revisions = pending.host_revisions.iter().map(|(revision, _)| revision);
        let is_blocked = pending.revisions.iter().chain(host_revisions).any(|revision| self.is_blocked(*revision))
            || self.list_zone_backlogs().any(|(_, backlog)| backlog.has_overflowed());
        is_blocked.then_some(pending)
    }

    /// Makes the current entry depend on the result of [`Self::find_blocked_deletion`]. Returns whether there is one.
    pub(super) fn repeat_blocked_deletion(&mut self, command: &Command) -> bool {
        let Some(PendingDetachments { revisions, host_revisions, .. }) = self.find_blocked_deletion(command) else {
            return false;
        };
        self.effects.prerequisites.extend(revisions);
        self.effects.host_prerequisites.extend(host_revisions);
        if self.effects.batch_start.is_none() {
            self.record_change();
        }
        true
    }
}
