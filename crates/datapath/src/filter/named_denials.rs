//! Applies the fleet's and the operator's denials of an address to messages that need no rule: those that configure a
//! guest, and ICMP errors that quote a permitted flow.
//!
//! A denial of every address leaves them exempt, so that a quarantined guest keeps its address, and path MTU discovery
//! works under a default denial.

use std::net::IpAddr;

use az::WrappingAs;
use epochwall_classifier::{Ipv4Key, Ipv6Key};
use epochwall_policy::{Action, Direction, PacketHeader, Tier, protocol};

use super::VmState;
use super::policies::Query;
use crate::Gate;
use crate::flow::{FlowKey, orient_pair};
use crate::frame::control::{get_dhcp_ports, icmpv6_type::ROUTER_ADVERTISEMENT};

/// Whether `header` is that of DHCP or of a router advertisement, and its remote address is one node's.
pub fn is_configuration_message(direction: Direction, header: &PacketHeader) -> bool {
    let [_, remote] = orient_pair(direction, [header.source, header.destination]);
    let is_broadcast = matches!(remote, IpAddr::V4(address) if address.is_broadcast());
    let configures_guest = match header.protocol {
        protocol::UDP => get_dhcp_ports(remote.is_ipv6()).contains(&header.destination_port),
        protocol::ICMPV6 => header.source_port == u16::from(ROUTER_ADVERTISEMENT),
        _ => false,
    };
    configures_guest && !(remote.is_unspecified() || remote.is_multicast() || is_broadcast)
}

impl VmState {
    /// Returns the resolved query if the best rule of a fleet or operator policy denies an exempt message by its remote
    /// address, and no earlier policy allows it or passes it on.
    pub(super) fn find_named_denial<'a>(
        &self,
        gate: &Gate,
        key: &'a FlowKey,
        direction: Direction,
    ) -> Option<Query<'a>> {
        let PacketHeader { protocol, source_port, destination_port, .. } = key.to_header(direction);
        let [source, destination] = key.get_addresses(direction);
        let mut passed_tier = None;
        for (policy_position, (_, index)) in (0u8..).zip(&gate.policies) {
            let position = usize::from(policy_position);
            let tier = Some(gate.tiers.get_tier(position)).filter(|&tier| tier != Tier::Tenant)?;
            if passed_tier == Some(tier) {
                continue;
            }
            let outcome = if key.is_ipv6() {
                let key = Ipv6Key::new(source, destination, protocol, source_port, destination_port);
                self.policies.search_policy(gate, position, direction, key)
            } else {
                let [source, destination] = [source, destination].map(WrappingAs::wrapping_as::<u32>);
                let key = Ipv4Key::new(source, destination, protocol, source_port, destination_port);
                self.policies.search_policy(gate, position, direction, key)
            };
            match outcome.get_action() {
                Some(Action::Allow | Action::AllowStateless) => return None,
                Some(Action::Pass) => passed_tier = Some(tier),
                Some(Action::Deny) if index.names_remote_address(outcome.get_token()?)? => {
                    return Some(Query::from_denial(key, direction, policy_position, outcome));
                }
                Some(Action::Deny) | None => {}
            }
        }
        None
    }
}
