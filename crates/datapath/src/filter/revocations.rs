//! Decides from a gate's [records](GateRecords) whether an earlier version of its rules may have allowed a flow.
//!
//! If a version allowed a first packet that the current one does not, one of these has happened since:
//!
//! - its `allow` rule was removed, or its policy was detached, which the records list;
//! - the rule's set has lost the member that matched, which the set's record lists;
//! - another rule of its policy now precedes it, so that policy or a set has changed;
//! - an earlier policy now ends the search, so the search continues beyond every verdict that may be new.

#[cfg(test)]
mod tests;

use arrayvec::ArrayVec;
use epochwall_classifier::{Ipv4Key, Ipv6Key, Outcome, PolicyIndex};
use epochwall_policy::{
    Action, Direction, PacketHeader, PortBitmap, Reference, RevisionTimeline, RevocationRecord, protocol,
};
use serde::{Deserialize, Serialize};

use super::policies::PolicyTracker;
use crate::flow::FlowKey;
use crate::{Gate, GateRecords};

/// Bounds the work for one packet. If more of a VM's sets have changed, every one counts as pruned.
const MAX_CHANGED_SET_COUNT: usize = 256;

/// A first packet, and the revision after which changes count.
struct HistoryQuery {
    origin: Direction,
    header: PacketHeader,
    first_revision: u64,
}

/// What the changes of its sets mean for one policy and one packet.
#[derive(Clone, Copy, Default)]
struct SetChanges {
    /// A rule with that action may have matched through a removed member.
    may_have_allowed: bool,
    may_have_passed: bool,
    /// A rule other than `allow` may match through a new member.
    may_restrict: bool,
}

impl HistoryQuery {
    /// Returns `None` if too many sets have changed, or a set has no record.
    fn list_changed_sets<'a>(
        &self,
        gate: &'a Gate,
    ) -> Option<ArrayVec<(&'a Reference, &'a RevocationRecord), MAX_CHANGED_SET_COUNT>> {
        let mut changed_sets = ArrayVec::new();
        for (position, (reference, _)) in gate.sets.iter().enumerate() {
            let record = gate.records.sets.get(position)?;
            if record.has_changed_since(self.first_revision) {
                changed_sets.try_push((reference, record)).ok()?;
            }
        }
        Some(changed_sets)
    }

    fn find_set_changes(&self, index: &PolicyIndex, sets: Option<&[(&Reference, &RevocationRecord)]>) -> SetChanges {
        let Some(sets) = sets else {
            let has_sets = !index.get_references().is_empty();
            return SetChanges { may_have_allowed: has_sets, may_have_passed: has_sets, may_restrict: has_sets };
        };
        let mut changes = SetChanges::default();
        for (reference, record) in sets {
            for usage in index.iter_reference_uses(reference).filter(|usage| usage.direction == self.origin) {
                let address = if usage.is_source { self.header.source } else { self.header.destination };
                let was_member = || record.may_match_removed_member(address, self.first_revision);
                changes.may_have_allowed |= usage.action == Action::Allow && was_member();
                changes.may_have_passed |= usage.action == Action::Pass && was_member();
                changes.may_restrict |= usage.action != Action::Allow;
            }
        }
        changes
    }
}

/// Whether a change after `first_revision` may have ended the action `allow` for any TCP connection in direction `origin`.
pub(super) fn may_have_revoked_tcp(gate: &Gate, origin: Direction, first_revision: u64) -> bool {
    let GateRecords { lists, policies, sets, .. } = &gate.records;
    let has_changed = |record: &RevocationRecord| record.has_changed_since(first_revision);
    let is_used = |reference| {
        gate.policies
            .iter()
            .flat_map(|(_, index)| index.iter_reference_uses(reference))
            .any(|usage| usage.direction == origin)
    };
    let mut references = gate.sets.iter().enumerate();
    lists.iter().any(has_changed)
        || policies.len() < gate.policies.len()
        || policies.iter().any(|record| record.may_have_revoked_tcp(origin, first_revision))
        || gate.sets.iter().nth(MAX_CHANGED_SET_COUNT).is_some()
        || references.any(|(position, (reference, _))| sets.get(position).is_none_or(has_changed) && is_used(reference))
}

/// Returns a bitmap that has each packet other than TCP for which [`PolicyTracker::may_have_allowed`] is true.
pub(super) fn collect_allowed_ports(gate: &Gate, first_revision: u64) -> PortBitmap {
    let GateRecords { lists, policies, .. } = &gate.records;
    if gate.identity.is_observed() || policies.len() < gate.policies.len() {
        return PortBitmap::ALL;
    }
    let removed_ports = lists.iter().chain(policies.iter()).map(|record| record.collect_removed_ports(first_revision));
    let allowed_ports = gate.policies.iter().map(|(_, index)| *index.get_allowed_ports());
    removed_ports.chain(allowed_ports).fold(PortBitmap::default(), |all, ports| all.merge_bitmap(&ports))
}

impl PolicyTracker {
    /// Whether any version of the VM's rules, from the one in force at `first_revision` through that of the adopted `gate`,
    /// may have given the action `allow` to a first packet of `key` in direction `origin`. It is true for TCP.
    pub(super) fn may_have_allowed(&self, gate: &Gate, key: &FlowKey, origin: Direction, first_revision: u64) -> bool {
        let header = key.to_header(origin);
        let query = HistoryQuery { origin, header, first_revision };
        let is_removed = |record: &RevocationRecord| record.may_match_removed_rule(origin, &header, first_revision);
        if header.protocol == protocol::TCP || gate.identity.is_observed() || gate.records.lists.iter().any(is_removed)
        {
            return true;
        }
        let has_new_lists = gate.records.lists.iter().any(|record| record.has_changed_since(first_revision));
        let (changed_sets, missing_record) =
            (query.list_changed_sets(gate), RevocationRecord::from_pruned_revision(gate.version));
        // The tier that every version has left at an earlier policy, and the one that some version may have left.
        let (mut ended_tier, mut passed_tier) = (None, None);
        for (position, (_, index)) in gate.policies.iter().enumerate() {
            let tier = Some(gate.tiers.get_tier(position));
            if tier == ended_tier || !self.is_applicable(position, key) {
                continue;
            }
            let record = gate.records.policies.get(position).unwrap_or(&missing_record);
            let outcome = self.find_outcome(gate, position, key, origin);
            let action = outcome.get_action();
            if action == Some(Action::Allow) || is_removed(record) {
                return true;
            }
            let sets = query.find_set_changes(index, changed_sets.as_deref());
            let has_new_rules = record.has_changed_since(first_revision);
            let is_new_match = action.is_some() && (has_new_rules || sets.may_restrict && outcome.is_set_rule());
            let has_port = index.get_allowed_ports().may_match(origin, header.protocol, header.destination_port);
            if has_port && (is_new_match || sets.may_have_allowed) {
                return true;
            }
            if has_new_rules || sets.may_have_passed || is_new_match && index.has_pass() {
                passed_tier = tier;
            }
            if action.is_some() && !is_new_match && !has_new_lists {
                if action != Some(Action::Pass) && passed_tier != tier {
                    return false;
                }
                ended_tier = tier;
            }
        }
        false
    }

    /// Returns a revision whose rules, or later ones, every host has enforced for this VM since `time`, or 0.
    pub(super) fn find_enforced_revision(&self, gate: &Gate, time: u64) -> u64 {
        gate.records.timeline.find_revision(time).max(self.enforcement.find_revision(time))
    }

    fn find_outcome(&self, gate: &Gate, position: usize, key: &FlowKey, origin: Direction) -> Outcome {
        let ([source, destination], ports) = (key.get_addresses(origin), key.get_ports(origin));
        if key.is_ipv6() {
            let key = Ipv6Key::new(source, destination, key.get_protocol(), ports[0], ports[1]);
            return self.search_policy(gate, position, origin, key);
        }
        let [source, destination] = [source, destination].map(az::wrapping_cast::<u128, u32>);
        self.search_policy(
            gate,
            position,
            origin,
            Ipv4Key::new(source, destination, key.get_protocol(), ports[0], ports[1]),
        )
    }
}

/// The versions under which this host has judged a VM's packets.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EnforcementHistory {
    timeline: RevisionTimeline,
    /// Of the last batch.
    epoch: u64,
    version: u64,
    batch_time: u64,
}

impl EnforcementHistory {
    #[inline]
    pub fn record_batch(&mut self, gate: &Gate, now: u64) {
        if (gate.epoch, gate.version) != (self.epoch, self.version) {
            // Within an epoch no other host forwards, so nothing has passed since the last batch.
            self.timeline.add_checkpoint(if gate.epoch == self.epoch { self.batch_time } else { now }, gate.version);
            (self.epoch, self.version) = (gate.epoch, gate.version);
        }
        self.batch_time = now;
    }

    /// Says that packets may have passed until `now` under the version of the last batch, as they do in a flow cache.
    pub fn extend_last_batch(&mut self, now: u64) {
        self.batch_time = self.batch_time.max(now);
    }

    pub fn clear_checkpoints(&mut self) {
        self.timeline = RevisionTimeline::default();
    }

    /// Says that no packet passes under a version before that of the last batch from `now` on.
    pub fn add_checkpoint(&mut self, now: u64) {
        self.timeline.add_checkpoint(now, self.version);
    }

    fn find_revision(&self, time: u64) -> u64 {
        self.timeline.find_revision(time)
    }
}
