//! Finds the rules that judge a packet, and describes them as far as the caller may read them.

use std::net::IpAddr;

use epochwall_client::types::{MatchedMember, PassedTier};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{
    Action, Direction, Id, NicIdentity, PacketHeader, PolicyMatch, Reference, Rule, Tier, TieredMatch,
    find_tiered_match,
};
use epochwall_state::{Tables, Vm};
use imbl::OrdSet;

use crate::access::Caller;

pub struct Matcher<'a> {
    pub tables: &'a Tables,
    pub vm_id: &'a Id,
    pub vm: &'a Vm,
    pub nic: &'a NicIdentity,
    /// The VMs of the tenant of `vm`.
    pub tenant_vms: &'a OrdSet<Id>,
    pub caller: &'a Caller,
}

impl Matcher<'_> {
    pub fn find_match(&self, direction: Direction, header: &PacketHeader) -> TieredMatch {
        let is_member = |reference: &_, address| self.is_member(reference, address);
        find_tiered_match(self.tables.list_tiered_policies(self.vm_id, self.vm, self.nic), direction, header, is_member)
    }

    /// Whether `found` is a drop by the tenant's tier, which the VM's observe mode allows.
    pub fn is_observed(&self, found: &TieredMatch) -> bool {
        let is_tenant_denial =
            |(tier, found): &(Tier, PolicyMatch)| *tier == Tier::Tenant && found.rule.action == Action::Deny;
        self.vm.spec.identity.is_observed() && found.decision.as_ref().is_none_or(is_tenant_denial)
    }

    /// Returns the action that the port takes, or `None` if no rule matches.
    pub fn get_action(&self, found: &TieredMatch) -> Option<Action> {
        if self.is_observed(found) {
            Some(Action::Allow)
        } else {
            found.decision.as_ref().map(|(_, found)| found.rule.action)
        }
    }

    /// Returns the fleet's or the operator's denial of the remote address, which also stops an exempt message that
    /// configures the guest.
    pub fn find_named_denial(&self, direction: Direction, header: &PacketHeader) -> Option<TieredMatch> {
        let is_member = |reference: &_, address| self.is_member(reference, address);
        let denies_any_address = |rule: Rule| rule.action == Action::Deny && !rule.names_remote_address();
        let policies = self.tables.list_tiered_policies(self.vm_id, self.vm, self.nic).filter(|(tier, _, rules)| {
            *tier != Tier::Tenant
                && !rules.find_match_with(direction, header, is_member).is_some_and(denies_any_address)
        });
        let found = find_tiered_match(policies, direction, header, is_member);
        let is_denied = found.decision.as_ref().is_some_and(|(_, found)| found.rule.action == Action::Deny);
        is_denied.then_some(found)
    }

    fn is_member(&self, reference: &Reference, address: IpAddr) -> bool {
        self.tables.get_members(reference, &self.vm.spec.tenant).contains_address(address)
    }

    pub fn describe_pass(&self, tier: Tier, found: PolicyMatch, header: &PacketHeader) -> PassedTier {
        let rule = self.get_readable_rule(&found);
        PassedTier { tier, policy: found.policy, members: self.list_members(rule.as_ref(), header), rule }
    }

    pub fn get_readable_rule(&self, found: &PolicyMatch) -> Option<Rule> {
        self.caller.can_access_policy(&found.policy).then(|| found.rule.clone())
    }

    /// Returns the members by which `rule` matches `header`.
    pub fn list_members(&self, rule: Option<&Rule>, header: &PacketHeader) -> Vec<MatchedMember> {
        let Some(rule) = rule else { return Vec::new() };
        let sides = [
            ("source", &rule.source_reference, header.source),
            ("destination", &rule.destination_reference, header.destination),
        ];
        let describe_side = |(side, reference, address): (&str, &Option<Reference>, _)| {
            let reference = reference.as_ref()?;
            let prefix = self.tables.get_members(reference, &self.vm.spec.tenant).find_match(address)?;
            let (kind, prefix, vm) = match reference {
                Reference::Set(id) => {
                    let is_readable = self.caller.can_access_policy(id) || self.tables.shared_sets.contains(id);
                    ("set", is_readable.then_some(prefix), None)
                }
                Reference::Group(policy) => ("group", Some(prefix), self.find_member_vm(policy, prefix)),
            };
            Some(MatchedMember { field: format!("{side}_{kind}"), id: reference.get_id().clone(), prefix, vm })
        };
        sides.into_iter().filter_map(describe_side).collect()
    }

    fn find_member_vm(&self, policy: &Id, prefix: IpNet) -> Option<Id> {
        let is_member = |vm: &Vm| {
            vm.spec.has_policy(policy) && vm.spec.list_group_addresses(policy).any(|address| address == prefix)
        };
        self.tenant_vms.iter().find(|id| self.tables.get_vm(id.as_str()).is_some_and(|vm| is_member(vm))).cloned()
    }
}
