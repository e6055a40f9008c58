//! The checker's own matcher, written from docs/rules.md.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::sync::Arc;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, Id, PortRange, Reference, Rule};
use serde::{Deserialize, Serialize};

use crate::packet::Packet;

const FIRST_PADDING_ADDRESS: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();

/// Rules that make a policy large without making the history large. Each allows one source address to reach `port`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Padding {
    pub count: u32,
    pub port: u16,
}

impl Padding {
    pub fn get_address(index: u32) -> IpAddr {
        Ipv4Addr::from_bits(FIRST_PADDING_ADDRESS + index).into()
    }

    fn find_index(address: IpAddr) -> Option<u32> {
        let IpAddr::V4(address) = address else { return None };
        address.to_bits().checked_sub(FIRST_PADDING_ADDRESS)
    }

    pub fn iter_rules(self) -> impl Iterator<Item = Rule> {
        (0..self.count).map(move |index| self.create_rule(index))
    }

    fn create_rule(self, index: u32) -> Rule {
        Rule {
            protocol: Some(epochwall_policy::protocol::UDP),
            source: Some(Self::get_address(index).into()),
            destination_ports: PortRange::single(self.port),
            ..Rule::new(create_id(format!("padding-{index}")), 50, Direction::Ingress, Action::Allow)
        }
    }

    /// Returns the only rule that can match a packet from `peer`.
    fn find_rule(self, peer: IpAddr) -> Option<Rule> {
        Self::find_index(peer).filter(|index| *index < self.count).map(|index| self.create_rule(index))
    }
}

/// One version of an address set or a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetContent {
    pub prefixes: Vec<IpNet>,
    /// Further members, as arguments of [`Padding::get_address`].
    pub padding: Range<u32>,
}

impl SetContent {
    pub fn iter_padding(&self) -> impl Iterator<Item = IpNet> + use<> {
        self.padding.clone().map(|index| Padding::get_address(index).into())
    }

    pub fn apply_patch(&mut self, add: &[IpNet], remove: &[IpNet]) {
        self.prefixes.retain(|prefix| !remove.contains(prefix) && !add.contains(prefix));
        self.prefixes.extend(add);
    }

    fn contains_address(&self, address: IpAddr) -> bool {
        Padding::find_index(address).is_some_and(|index| self.padding.contains(&index))
            || self.prefixes.iter().any(|prefix| prefix.contains(&address))
    }
}

/// One version of a policy.
#[derive(Clone, Debug, Default)]
pub struct PolicyContent {
    pub rules: Vec<Arc<Rule>>,
    pub padding: Padding,
}

impl PolicyContent {
    pub fn replace_rules(&mut self, rules: &[Rule]) {
        self.rules.retain(|old_rule| rules.iter().all(|rule| rule.id != old_rule.id));
        self.rules.extend(rules.iter().cloned().map(Arc::new));
    }

    /// Returns the ids of the sets and groups that the rules name.
    pub fn iter_references(&self) -> impl Iterator<Item = &Id> {
        self.rules
            .iter()
            .flat_map(|rule| [&rule.source_reference, &rule.destination_reference])
            .flatten()
            .map(Reference::get_id)
    }

    fn find_action(&self, sets: &[NamedSet], packet: &Packet) -> Option<Action> {
        let padding_rule = self.padding.find_rule(packet.peer);
        let rules = self.rules.iter().map(Arc::as_ref).chain(&padding_rule);
        let rank_action = |action| match action {
            Action::Deny => 0,
            Action::Allow => 1,
            Action::AllowStateless => 2,
            Action::Pass => 3,
        };
        let matches = rules.filter(|rule| is_match(rule, sets, packet));
        matches.min_by_key(|rule| (rule.priority, rank_action(rule.action))).map(|rule| rule.action)
    }
}

fn is_match(rule: &Rule, sets: &[NamedSet], packet: &Packet) -> bool {
    let has_member = |reference: &Option<Reference>, address| {
        reference.as_ref().is_none_or(|reference| {
            sets.iter().any(|(id, set)| id == reference.get_id() && set.contains_address(address))
        })
    };
    let (source, destination) = packet.get_addresses();
    let has_address = |prefix: Option<IpNet>, address| prefix.is_none_or(|prefix| prefix.contains(&address));
    let has_port = |range: PortRange, port| (range.first..=range.last).contains(&port);
    rule.direction == packet.direction
        && rule.protocol.is_none_or(|protocol| protocol == packet.protocol)
        && has_address(rule.source, source)
        && has_address(rule.destination, destination)
        && has_port(rule.source_ports, packet.source_port)
        && has_port(rule.destination_ports, packet.destination_port)
        && has_member(&rule.source_reference, source)
        && has_member(&rule.destination_reference, destination)
}

/// A set, or a group under the id of its policy. The load gives no set the id of a policy.
pub type NamedSet = (Id, Arc<SetContent>);

/// Everything that decides the verdicts of one version of a VM.
#[derive(Clone, Default)]
pub struct VmRules {
    /// The fleet policies, the operator policies and the VM's own.
    pub tiers: [Vec<Arc<PolicyContent>>; 3],
    /// The VM's own policies on its second NIC, if it has that.
    pub second_nic_tier: Option<Vec<Arc<PolicyContent>>>,
    pub sets: Vec<NamedSet>,
    pub is_observed: bool,
}

impl VmRules {
    /// Returns the matching rules that have the best priority and action in the policy that decides a first packet.
    pub fn list_deciding_rules(&self, packet: &Packet) -> Vec<Rule> {
        let find_decision =
            |policy| Some((policy, PolicyContent::find_action(Arc::as_ref(policy), &self.sets, packet)?));
        let [fleet, operator, primary] = &self.tiers;
        let tenant = if packet.is_on_second_nic { self.second_nic_tier.as_ref() } else { Some(primary) };
        let tiers = tenant.into_iter().flat_map(|tenant| [fleet, operator, tenant]);
        let mut decisions = tiers.filter_map(|tier| tier.iter().find_map(find_decision));
        let Some((policy, action)) = decisions.find(|(_, action)| *action != Action::Pass) else { return Vec::new() };
        let mut rules = Vec::from_iter(policy.padding.find_rule(packet.peer));
        rules.extend(policy.rules.iter().map(|rule| Rule::clone(rule)));
        rules.retain(|rule| rule.action == action && is_match(rule, &self.sets, packet));
        let priority = rules.iter().map(|rule| rule.priority).min();
        rules.retain(|rule| Some(rule.priority) == priority);
        rules
    }

    /// A reply also needs a tracked connection.
    pub fn is_permitted(&self, packet: &Packet) -> bool {
        self.is_permitted_in_mode(packet, self.is_observed)
    }

    pub fn is_permitted_in_mode(&self, packet: &Packet, is_observed: bool) -> bool {
        let [fleet, operator, primary] = &self.tiers;
        let Some(tenant) = (if packet.is_on_second_nic { self.second_nic_tier.as_ref() } else { Some(primary) }) else {
            return false;
        };
        let find_action = |tier: &[Arc<PolicyContent>]| {
            tier.iter()
                .find_map(|policy| policy.find_action(&self.sets, packet))
                .filter(|action| *action != Action::Pass)
        };
        let find_tenant_action = || match find_action(tenant) {
            None | Some(Action::Deny) if is_observed => Some(Action::Allow),
            action => action,
        };
        match find_action(fleet).or_else(|| find_action(operator)).or_else(find_tenant_action) {
            Some(Action::Allow) => true,
            Some(Action::AllowStateless) => !packet.is_reply,
            Some(Action::Deny | Action::Pass) | None => false,
        }
    }

    /// Whether only observe mode permits `packet`.
    pub fn would_drop(&self, packet: &Packet) -> bool {
        self.is_permitted(packet) && !self.is_permitted_in_mode(packet, false)
    }

    /// Whether observe mode forwards `packet` if it is a reply without a connection. No rule of the load matches a reply.
    pub fn admits_unsolicited_reply(&self, packet: &Packet) -> bool {
        self.is_observed && packet.is_reply && (!packet.is_on_second_nic || self.second_nic_tier.is_some())
    }
}

/// Returns the wrapping sum of the items' hashes, which does not depend on their order.
pub fn compute_digest(items: impl IntoIterator<Item = impl Serialize>) -> u64 {
    let hash_item = |item| {
        let hash = ring::digest::digest(&ring::digest::SHA256, &serde_json::to_vec(&item).expect("an item serializes"));
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_ref()[index]))
    };
    items.into_iter().map(hash_item).fold(0, u64::wrapping_add)
}

pub fn create_id(text: impl AsRef<str>) -> Id {
    Id::new(text.as_ref()).expect("generated ids are valid")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_policy(rules: &[(u32, Action)]) -> Arc<PolicyContent> {
        let create_rule = |&(priority, action)| Rule::new(create_id("rule"), priority, Direction::Egress, action);
        Arc::new(PolicyContent { rules: rules.iter().map(create_rule).map(Arc::new).collect(), ..Default::default() })
    }

    #[test]
    fn the_first_matching_policy_decides_by_priority_and_then_action() {
        use Action::*;
        let packet = Packet::create_connection(0);
        let get_verdicts = |policies: &[&[(u32, Action)]]| {
            let policies = policies.iter().map(|rules| create_policy(rules)).collect();
            let rules = VmRules { tiers: [vec![], vec![], policies], ..VmRules::default() };
            (rules.is_permitted(&packet), rules.is_permitted(&Packet { is_reply: true, ..packet }))
        };
        assert_eq!(get_verdicts(&[&[]]), (false, false));
        assert_eq!(get_verdicts(&[&[(2, Deny), (1, AllowStateless)]]), (true, false));
        assert_eq!(get_verdicts(&[&[(1, AllowStateless), (1, Allow)]]), (true, true));
        assert_eq!(get_verdicts(&[&[(1, Allow), (1, Deny)]]), (false, false));
        assert_eq!(get_verdicts(&[&[], &[(9, Allow)], &[(0, Deny)]]), (true, true));
    }
}
