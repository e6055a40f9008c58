//! The one drop of a permitted first packet that a restore makes necessary: a UDP flow whose reverse the lost entries may
//! have allowed and revoked, in a table that may lack the flow. See journal/table-gaps.md.

use epochwall_policy::{Id, protocol};

use super::model::{Grant, VmModel};
use crate::history::{Effect, Fault, NEVER, Probe, Reply, Restore, Time};

/// The drop reason of a probe's reply.
pub const CONNECTION_REVOKED: u8 = 5;
/// The revocations before a restore are unknown for the longest timeout of a UDP flow.
const UDP_STREAM_TIMEOUT: Time = 180_000_000;

/// Where the connections of one VM were at a restore.
pub struct RestoredTables {
    revision: u64,
    sent: Time,
    /// From then on, every rule that can have allowed an unexpired flow is one of the new history.
    known_from: Time,
    /// The host that had the restored VM's whole table, and the right to forward.
    intact_host: Option<Id>,
    /// The other hosts that can still have a table under the VM's id.
    stale_hosts: Vec<Id>,
}

impl RestoredTables {
    /// `vm` has no grant of the new history yet. `incarnation` is that of the VM in the restore's source.
    pub fn new(vm: &VmModel, restore: &Restore, incarnation: Option<u64>, first_acknowledgement: Time) -> Self {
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
        let intact_host = owner.filter(is_intact).map(|grant| grant.host.clone());
        let has_table = |grant: &&Grant| grant.fenced_from > restore.sent && Some(&grant.host) != intact_host.as_ref();
        Self {
            revision: restore.revision,
            sent: restore.sent,
            known_from: first_acknowledgement.saturating_add(UDP_STREAM_TIMEOUT),
            stale_hosts: vm.grants.values().filter(has_table).map(|grant| grant.host.clone()).collect(),
            intact_host,
        }
    }

    /// Whether the host of `grant`, which has the table until `end`, may lack flows that no other host has.
    fn may_start_gap(&self, vm: &VmModel, grant: &Grant, end: Time, faults: &[Fault]) -> bool {
        let has_failed = faults.iter().any(|fault| {
            !matches!(fault.effect, Effect::Transparent | Effect::GracefulRestart)
                && (fault.nodes.contains(&grant.host) || fault.peers.contains(&grant.host))
                && fault.start <= end
                && self.sent <= fault.recovered
                // A host without its tables cannot tell a new guest from a running one that the restore has lost.
                && (grant.sent <= fault.recovered || fault.effect == Effect::TableLoss && grant.staging.is_none())
        });
        has_failed
            || match grant.staging {
                _ if grant.revision == self.revision => {
                    grant.staging.is_some() || self.intact_host.as_ref() != Some(&grant.host)
                }
                Some(_) => false,
                None => self.stale_hosts.contains(&grant.host) || self.replaces_unclaimed_table(vm, grant),
            }
    }

    /// Whether `grant` is of a later VM with the same id, on the host whose intact table the restored store never named. That
    /// host cannot tell it from its running guest, whose creation an orchestrator has repeated.
    fn replaces_unclaimed_table(&self, vm: &VmModel, grant: &Grant) -> bool {
        grant.incarnation != self.revision
            && self.intact_host.as_ref() == Some(&grant.host)
            && vm
                .grants
                .range(self.revision..)
                .all(|(_, other)| other.revision >= grant.revision || other.host != grant.host)
    }
}

pub fn is_dropped_by_restore(vm: &VmModel, probe: &Probe, reply: Reply, faults: &[Fault]) -> bool {
    let packet = probe.packet;
    if reply.verdict != CONNECTION_REVOKED || packet.protocol != protocol::UDP || packet.is_reply {
        return false;
    }
    let tables = vm.restores.iter().rfind(|tables| tables.revision <= reply.epoch && probe.sent < tables.known_from);
    let (Some(tables), Some(own), Some(state_index)) =
        (tables, vm.grants.get(&reply.epoch), vm.find_state_index(reply.version))
    else {
        return false;
    };
    let rules = &vm.states[state_index].rules;
    // The host of an unplaced VM drops its table.
    let has_unplacement_gap = vm.unplacements.iter().any(|unplacement| unplacement.revision < reply.epoch);
    // A gap moves with the table, even in a cold move.
    let mut grants = vm.grants.range(tables.revision..=reply.epoch).map(|(_, grant)| grant);
    rules.is_permitted(&packet)
        && !rules.is_permitted(&packet.to_reverse_flow())
        && (has_unplacement_gap
            || grants.any(|grant| {
                grant.incarnation == own.incarnation
                    && tables.may_start_gap(vm, grant, grant.fenced_from.min(probe.received), faults)
            }))
}
