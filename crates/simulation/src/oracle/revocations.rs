//! Compares a gate's revocation records with the VM's earlier versions in the ledger.
//!
//! A pruned record covers everything, so a record that is lost on its way shows only in [`check_precision`].

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use epochwall_agent_core::Gate;
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Id, PacketHeader, Reference, RevocationRecord, Rule, RuleSet, protocol};
use epochwall_protocol::Revision;

use super::dependencies::GateContents;
use super::ledger::VmRecord;
use crate::workload::LinearIndex;

/// Each gate is compared with this many earlier versions. A lagging or restarted host skips fewer.
const COMPARED_VERSION_COUNT: usize = 8;
/// The rules of a large edit are alike.
const COMPARED_ITEM_COUNT: usize = 4;

/// Fails unless the records have every difference between `gate` and the earlier versions of `vm`.
pub(super) fn check_coverage(vm: &VmRecord, gate: &Gate<LinearIndex>) -> Result<(), String> {
    let record_counts = (gate.policy_records.len(), gate.set_records.len());
    if record_counts != (gate.policies.len(), gate.sets.iter().len()) {
        return Err(format!("{record_counts:?} records for its policies and sets"));
    }
    let mut versions =
        vm.versions.range(..=gate.version).rev().map_while(|(&version, rules)| Some((version, rules.as_ref()?)));
    let Some((mut next_version, current)) = versions.next() else { return Ok(()) };
    for (version, earlier) in versions.take(COMPARED_VERSION_COUNT) {
        let comparison = Comparison { gate, current, earlier, first_revision: next_version - 1 };
        comparison
            .check_records()
            .map_err(|omission| format!("records that omit {omission} since version {version}"))?;
        next_version = version;
    }
    Ok(())
}

/// Fails if a record is pruned beyond `limit`, or that of a set beyond its entry in `set_limits`. That of `vm` may also be
/// pruned through the end of its observe mode.
pub(super) fn check_precision(
    vm: &VmRecord,
    gate: &Gate<LinearIndex>,
    limit: Revision,
    set_limits: &BTreeMap<Id, Revision>,
) -> Result<(), String> {
    let (policy_records, set_records) = (&gate.policy_records, &gate.set_records);
    let [fleet_record, vm_record] = &gate.list_records;
    let records = policy_records.iter().chain([fleet_record]).map(|record| (record, limit));
    let records = records.chain([(vm_record, limit.max(vm.observation_end))]);
    let reference_limits = gate.sets.iter().map(|(reference, _)| match reference {
        Reference::Set(id) => set_limits.get(id).map_or(limit, |set_limit| limit.max(*set_limit)),
        Reference::Group(_) => limit,
    });
    let mut records = records.chain(set_records.iter().zip(reference_limits));
    match records.find(|(record, limit)| record.get_pruned_revision() > limit.0) {
        Some((record, _)) => Err(format!("the needlessly pruned {record:?}")),
        None => Ok(()),
    }
}

struct Comparison<'a> {
    gate: &'a Gate<LinearIndex>,
    current: &'a GateContents,
    earlier: &'a GateContents,
    /// The last revision at which `earlier` was in force.
    first_revision: Revision,
}

impl Comparison<'_> {
    fn check_records(&self) -> Result<(), String> {
        let has_new_lists = self.gate.list_records.iter().any(|record| record.has_changed_since(self.first_revision.0));
        let has_same_ids =
            self.earlier.policies.iter().map(|(id, _)| id).eq(self.current.policies.iter().map(|(id, _)| id));
        if !has_new_lists && (!has_same_ids || self.earlier.tiers != self.current.tiers) {
            return Err("a change of the lists".into());
        }
        self.check_mode_and_nics(has_new_lists)?;
        for (id, rules) in &self.earlier.policies {
            let position = self.gate.policies.iter().position(|(other, _)| other == id);
            let record = position.map(|position| &self.gate.policy_records[position]);
            let delta = rules.compute_delta(
                &position.map_or_else(RuleSet::default, |position| self.gate.policies[position].1.0.clone()),
            );
            let is_recorded = |rule: &Rule| {
                let header = create_header(rule);
                let mut records = self.gate.list_records.iter().chain(record);
                records.any(|record| record.may_match_removed_rule(rule.direction, &header, self.first_revision.0))
            };
            let mut removed =
                delta.removed.iter().filter(|rule| rule.action == Action::Allow).take(COMPARED_ITEM_COUNT);
            if let Some(rule) = removed.find(|rule| rule.protocol != Some(protocol::TCP) && !is_recorded(rule)) {
                return Err(format!("the removal of rule {} of {id}", rule.id));
            }
            let is_changed =
                has_new_lists || record.is_some_and(|record| record.has_changed_since(self.first_revision.0));
            if !is_changed && (delta.removed.has_pass() || delta.added.has_pass()) {
                return Err(format!("the change of a pass rule of {id}"));
            }
            for rule in rules.iter_rules_with_references() {
                // A rule that was removed and added again may name a set that was deleted meanwhile.
                let is_covered = if rule.action == Action::Allow { is_recorded(&rule) } else { is_changed };
                if !is_covered {
                    rule.iter_references().try_for_each(|reference| self.check_members(reference))?;
                }
            }
        }
        Ok(())
    }

    /// A policy that has left one NIC is detached there, although the gate still has it.
    fn check_mode_and_nics(&self, has_new_lists: bool) -> Result<(), String> {
        let (records, first_revision) = (&self.gate.list_records, self.first_revision.0);
        let is_pruned = records.iter().any(|record| record.get_pruned_revision() > first_revision);
        if self.earlier.identity.is_observed() && !self.current.identity.is_observed() && !is_pruned {
            return Err("the end of observe mode".into());
        }
        for nic in self.earlier.identity.additional_nics.iter().map(|(id, _)| Some(id.as_str())).chain([None]) {
            let Some((earlier, current)) = self.earlier.list_nic_policies(nic).zip(self.current.list_nic_policies(nic))
            else {
                continue;
            };
            if earlier != current && !has_new_lists {
                return Err(format!("a change of the list of NIC {nic:?}"));
            }
            let detached =
                self.earlier.policies.iter().filter(|(id, _)| earlier.contains(&id) && !current.contains(&id));
            for (id, rules) in detached {
                let is_relevant = |rule: &Rule| rule.action == Action::Allow && rule.protocol != Some(protocol::TCP);
                let is_recorded = |rule: &Rule| {
                    let header = create_header(rule);
                    records.iter().any(|record| record.may_match_removed_rule(rule.direction, &header, first_revision))
                };
                if !rules.iter().filter(is_relevant).take(COMPARED_ITEM_COUNT).all(|rule| is_recorded(&rule)) {
                    return Err(format!("the detachment of {id} from NIC {nic:?}"));
                }
            }
        }
        Ok(())
    }

    fn check_members(&self, reference: &Reference) -> Result<(), String> {
        let position = self.gate.sets.iter().position(|(other, _)| other == reference);
        let position = position.ok_or_else(|| format!("the end of the use of {reference}"))?;
        let record: &RevocationRecord = &self.gate.set_records[position];
        let (earlier, current) = (&self.earlier.sets[reference], &self.current.sets[reference]);
        if earlier != current && !record.has_changed_since(self.first_revision.0) {
            return Err(format!("a change of {reference}"));
        }
        let mut removed = earlier.difference(current).take(COMPARED_ITEM_COUNT);
        match removed.find(|member| !record.may_match_removed_member(member.addr(), self.first_revision.0)) {
            Some(member) => Err(format!("the removal of {member} from {reference}")),
            None => Ok(()),
        }
    }
}

/// Returns a header that `rule` matches, apart from its references.
fn create_header(rule: &Rule) -> PacketHeader {
    let get_address =
        |prefix: Option<IpNet>| prefix.map_or(IpAddr::from(Ipv4Addr::UNSPECIFIED), |prefix| prefix.addr());
    PacketHeader {
        source: get_address(rule.source),
        destination: get_address(rule.destination),
        protocol: rule.protocol.unwrap_or(protocol::UDP),
        source_port: rule.source_ports.first,
        destination_port: rule.destination_ports.first,
    }
}
