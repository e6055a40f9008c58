//! The one drop of a permitted first packet that a restore makes necessary: a UDP flow whose reverse the lost entries may
//! have allowed and revoked, in a table that may lack the flow. See journal/table-gaps.md.

use epochwall_policy::{Id, protocol};

use super::model::{Grant, VmModel};
use crate::history::{Effect, Fault, NEVER, Probe, Reply, Restore, Time};

/// The drop reason of a probe's reply.
pub const CONNECTION_REVOKED: u8 = 5;
/// The revocations before a restore are unknown for the longest timeout of a UDP flow.
const UDP_STREAM_TIMEOUT: Time = 180_000_000;
/// How long after a restored store's first acknowledgement a healthy host may still lack a session.
const SESSION_DELAY: Time = 3_000_000;

/// Where the connections of one VM were at a restore.
pub struct RestoredTables {
    pub revision: u64,
    sent: Time,
    /// From then on, every rule that can have allowed an unexpired flow is one of the new history.
    known_from: Time,
    /// From then on, every healthy host has a session in the new history.
    connected_from: Time,
    /// The host that had the restored VM's table and the right to forward, and its epoch.
    intact_grant: Option<(Id, u64)>,
    /// The host that had the right to forward under the VM's id, also for another VM than the restored one.
    running_host: Option<Id>,
    /// The other hosts that can still have a table under the VM's id.
    stale_hosts: Vec<Id>,
}

impl RestoredTables {
    /// `vm` has no grant of the new history yet. `incarnation` is that of the VM in the restore's source.
    pub fn new(
        vm: &VmModel,
        restore: &Restore,
        incarnation: Option<u64>,
        first_acknowledgement: Time,
        faults: &[Fault],
    ) -> Self {
        let last = vm.grants.values().next_back();
        let staging = last.and_then(|grant| grant.staging).filter(|staging| staging.resolution.is_none());
        // Until its release, the source of a staged VM has the guest.
        let owner = match last.zip(staging) {
            Some((target, staging)) => {
                Some(&vm.grants[&staging.source_epoch]).filter(|_| target.may_open_from == NEVER)
            }
            None => last,
        };
        let is_intact = |grant: &&Grant| {
            // An earlier restore has renumbered the incarnation.
            let is_same_vm = Some(grant.incarnation) == incarnation
                || vm.restores.iter().any(|earlier| {
                    earlier.revision == grant.incarnation
                        && earlier.revision > restore.source_revision
                        && incarnation.is_some()
                });
            is_same_vm && Some(grant.incarnation) == vm.get_incarnation() && grant.fenced_from > restore.sent
        };
        let intact_grant = owner.filter(is_intact).map(|grant| (grant.host.clone(), grant.revision));
        let intact_host = intact_grant.as_ref().map(|(host, _)| host);
        let has_table = |grant: &&Grant| {
            (grant.fenced_from > restore.sent || may_have_kept_table(vm, grant, faults))
                && Some(&grant.host) != intact_host
        };
        let earlier_hosts =
            vm.restores.last().into_iter().flat_map(|last| last.list_unclaimed_hosts(vm, restore.revision));
        Self {
            revision: restore.revision,
            sent: restore.sent,
            known_from: first_acknowledgement.saturating_add(UDP_STREAM_TIMEOUT),
            connected_from: first_acknowledgement.saturating_add(SESSION_DELAY),
            stale_hosts: vm
                .grants
                .values()
                .filter(has_table)
                .map(|grant| grant.host.clone())
                .chain(earlier_hosts)
                .collect(),
            intact_grant,
            running_host: owner.filter(|grant| grant.fenced_from > restore.sent).map(|grant| grant.host.clone()),
        }
    }

    pub fn get_intact_epoch(&self) -> Option<u64> {
        self.intact_grant.as_ref().map(|&(_, epoch)| epoch)
    }

    fn is_intact_host(&self, host: &Id) -> bool {
        self.intact_grant.as_ref().is_some_and(|(intact_host, _)| intact_host == host)
    }

    /// Whether the host of `grant`, which has the table until `end`, may lack flows that no other host has.
    fn may_start_gap(&self, vm: &VmModel, grant: &Grant, end: Time, faults: &[Fault]) -> bool {
        let has_failed = faults.iter().any(|fault| {
            let is_during_arrival = grant.sent <= fault.recovered && fault.start <= grant.confirmed_open.unwrap_or(end);
            let can_lose_flows = match fault.effect {
                Effect::Transparent | Effect::GracefulRestart => false,
                // A host without its tables also cannot tell a new guest from a running one that the restore has lost.
                Effect::TableLoss | Effect::Duplicate => grant.sent <= fault.recovered || grant.staging.is_none(),
                // A table outlives any other fault, unless it has yet to arrive or is leaving.
                _ => {
                    is_during_arrival && grant.revision != self.revision
                        || find_staging_time(vm, grant).is_some_and(|sent| sent <= fault.recovered)
                        || fault.start <= self.sent
                }
            };
            can_lose_flows
                && (fault.nodes.contains(&grant.host) || fault.peers.contains(&grant.host))
                && fault.start <= end
                && self.sent <= fault.recovered
        });
        has_failed || self.lacks_table(vm, grant) || vm.follows_unplacement(grant)
    }

    /// Whether the restore has left `grant` without the table of its guest.
    pub fn lacks_table(&self, vm: &VmModel, grant: &Grant) -> bool {
        match grant.staging {
            _ if grant.revision == self.revision => grant.staging.is_some() || !self.is_intact_host(&grant.host),
            // The host's running guest is another VM with the same id, whose table the staging replaces.
            Some(_) => {
                self.replaces_unclaimed_table(vm, grant)
                    || self.running_host.as_ref() == Some(&grant.host)
                        && !self.is_intact_host(&grant.host)
                        && !self.is_claimed(vm, &grant.host, grant.revision)
            }
            None => self.stale_hosts.contains(&grant.host) || self.replaces_unclaimed_table(vm, grant),
        }
    }

    /// Whether `grant` is a placement whose guest may have had flows at the restore that are unexpired at `time`. Its gap counts only
    /// the rules since the restore, so it drops nothing by itself.
    pub fn may_hide_guest(&self, grant: &Grant, time: Time) -> bool {
        grant.staging.is_none() && grant.revision != self.revision && time <= self.connected_from
    }

    /// Whether `grant` is of a later VM with the same id, on the host whose intact table the restored store never named. That
    /// host cannot tell it from its running guest, whose creation an orchestrator has repeated.
    fn replaces_unclaimed_table(&self, vm: &VmModel, grant: &Grant) -> bool {
        grant.incarnation != self.revision
            && self.is_intact_host(&grant.host)
            && !self.is_claimed(vm, &grant.host, grant.revision)
    }

    /// Whether `host` has had a grant between this restore and the revision `end`, which has taken or replaced its table.
    fn is_claimed(&self, vm: &VmModel, host: &Id, end: u64) -> bool {
        // Any other grant can have ended before its host has seen it.
        let is_seen = |grant: &Grant| match grant.staging {
            _ if grant.confirmed_open.is_some() => true,
            Some(staging) => staging.confirmed != NEVER,
            None => grant.revision == self.revision && grant.may_close_from > self.connected_from,
        };
        vm.grants.range(self.revision..end).any(|(_, grant)| grant.host == *host && is_seen(grant))
    }

    /// Returns the hosts that still have their table from before this restore at the revision `end`.
    fn list_unclaimed_hosts(&self, vm: &VmModel, end: u64) -> impl Iterator<Item = Id> {
        let hosts = self.stale_hosts.iter().chain(self.intact_grant.iter().map(|(host, _)| host));
        hosts.filter(move |host| !self.is_claimed(vm, host, end)).cloned()
    }
}

/// Whether a fault may have kept the host of the ended `grant` from handing on or dropping its table.
fn may_have_kept_table(vm: &VmModel, grant: &Grant, faults: &[Fault]) -> bool {
    let mut later_grants = vm.grants.range(grant.revision + 1..).map(|(_, later)| later);
    let next = later_grants.clone().next().filter(|next| next.incarnation == grant.incarnation);
    let from = next.map_or(NEVER, |next| next.sent).min(grant.may_close_from);
    let is_involved = |host: &Id| *host == grant.host || next.is_some_and(|next| next.host == *host);
    later_grants.all(|later| later.host != grant.host)
        && faults.iter().any(|fault| {
            fault.effect != Effect::Transparent
                && fault.nodes.iter().chain(&fault.peers).any(is_involved)
                && fault.start <= grant.fenced_from
                && from <= fault.recovered
        })
}

/// Returns when the first migration from `source` was staged.
fn find_staging_time(vm: &VmModel, source: &Grant) -> Option<Time> {
    let mut stagings = vm.grants.range(source.revision..).filter_map(|(_, grant)| grant.staging);
    stagings.find(|staging| staging.source_epoch == source.revision).map(|staging| staging.sent)
}

/// Whether the table of `vm` at `epoch` may lack, at the time of `probe`, flows whose rules a restore has lost.
fn may_have_unknown_gap(vm: &VmModel, epoch: u64, probe: &Probe, faults: &[Fault]) -> bool {
    let tables = vm.restores.iter().rfind(|tables| tables.revision <= epoch && probe.sent < tables.known_from);
    let (Some(tables), Some(own)) = (tables, vm.grants.get(&epoch)) else { return false };
    // A gap moves with the table, even in a cold move, and outlasts the next restore.
    let grants = vm.grants.range(tables.revision..=epoch).map(|(_, grant)| grant);
    grants.filter(|grant| grant.incarnation == own.incarnation).any(|grant| {
        let earlier_epoch = tables.get_intact_epoch().filter(|_| tables.is_intact_host(&grant.host));
        tables.may_start_gap(vm, grant, grant.fenced_from.min(probe.received), faults)
            || earlier_epoch.is_some_and(|epoch| may_have_unknown_gap(vm, epoch, probe, faults))
    })
}

pub fn is_dropped_by_restore(vm: &VmModel, probe: &Probe, reply: Reply, faults: &[Fault]) -> bool {
    let packet = probe.packet;
    let is_only_reverse_denied = |index: usize| {
        let rules = &vm.states[index].rules;
        rules.is_permitted(&packet) && !rules.is_permitted(&packet.to_reverse_flow())
    };
    (reply.verdict, packet.protocol, packet.is_reply) == (CONNECTION_REVOKED, protocol::UDP, false)
        && vm.find_state_index(reply.version).is_some_and(is_only_reverse_denied)
        && may_have_unknown_gap(vm, reply.epoch, probe, faults)
}
