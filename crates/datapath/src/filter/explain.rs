//! Predicts a port's verdict for a packet of which only the header is known, by running the port's own checks on
//! sample packets.

use az::{Az, WrappingAs};
use epochwall_policy::{Action, Direction, NicIdentity, PacketHeader, protocol};

use super::addresses::{AddressCheck, BROADCAST_MAC};
use super::control::ControlCheck;
use super::link_history::LinkHistory;
use crate::DropReason;
use crate::flow::tcp_flag::SYN;
use crate::flow::{FlowKey, orient_pair, reverse_direction, to_bits};
use crate::frame::control::icmpv6_type::*;
use crate::frame::control::{
    DHCP_CLIENT_MAC_OFFSET, DHCP_COOKIE, DHCP_COOKIE_OFFSET, IGMP, get_dhcp_ports, get_discovery_length,
};
use crate::frame::{Datagram, is_icmp_error, parse_flow};

/// The step that decides a packet outside any tracked connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Dropped whatever the rules say.
    Refused(DropReason),
    /// A control message that passes without a rule.
    Exempt,
    /// The action of the first matching rule, if there is one.
    Rule(Option<Action>),
}

impl Decision {
    /// Returns `None` if the packet is forwarded.
    pub fn get_drop_reason(self) -> Option<DropReason> {
        match self {
            Self::Refused(reason) => Some(reason),
            Self::Rule(None | Some(Action::Pass)) => Some(DropReason::NoMatchingRule),
            Self::Rule(Some(Action::Deny)) => Some(DropReason::DeniedByRule),
            Self::Exempt | Self::Rule(Some(Action::Allow | Action::AllowStateless)) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prediction {
    pub decision: Decision,
    /// The conditions under which the port gives the opposite verdict. Each depends on the payload or the port's state.
    pub exceptions: Vec<&'static str>,
    /// The first packet of the connection whose table entry would reverse the verdict. It travels in the other direction.
    pub opening_header: Option<PacketHeader>,
}

/// What a header leaves open.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    WellFormed,
    Malformed,
    KnownPeer,
    BroadcastFrame,
}

/// Assumes an open gate, a table with room, the VM's own MAC, and what `identity` declares.
///
/// `action` is that of the first rule that matches the packet, and `find_action` returns the same for another packet.
pub fn predict_verdict(
    identity: &NicIdentity,
    direction: Direction,
    header: &PacketHeader,
    action: Option<Action>,
    find_action: impl FnOnce(Direction, &PacketHeader) -> Option<Action>,
) -> Prediction {
    let sample = Sample { identity, direction, header };
    let decide_variant = |variant| match sample.check_variant(variant) {
        Err(reason) => Decision::Refused(reason),
        Ok(true) => Decision::Exempt,
        Ok(false) => Decision::Rule(action),
    };
    let decision = decide_variant(Variant::WellFormed);
    let is_forwarded = decision.get_drop_reason().is_none();
    let mut exceptions = Vec::new();
    for (variant, condition) in [
        (Variant::Malformed, "it is not a well-formed control message of the VM"),
        (Variant::KnownPeer, "it answers a recent DHCP request, or goes to a neighbor that the port has seen"),
        (Variant::BroadcastFrame, "it is a broadcast to the VM's subnet"),
    ] {
        if decide_variant(variant).get_drop_reason().is_none() != is_forwarded {
            exceptions.push(condition);
        }
    }
    let mut opening_header = None;
    if let Decision::Rule(_) = decision {
        let candidate = sample.get_opening_header();
        match (is_forwarded, candidate.map(|header| find_action(reverse_direction(direction), &header))) {
            (true, Some(None | Some(Action::Deny))) => {
                opening_header = candidate;
                exceptions.push("it belongs to a tracked connection that its destination opened under earlier rules")
            }
            (false, Some(Some(Action::Allow))) => {
                opening_header = candidate;
                exceptions.push("it belongs to a tracked connection that its destination opened")
            }
            (false, _)
                if is_icmp_error(header.source.is_ipv6(), header.protocol, header.source_port.wrapping_as::<u8>()) =>
            {
                exceptions.push(match action {
                    Some(Action::Deny) => {
"it quotes a permitted connection of the VM, and no fleet or operator rule denies its remote address"
}
                    _ => "it quotes a permitted connection of the VM",
                })
            }
            _ => {}
        }
    }
    Prediction { decision, exceptions, opening_header }
}

struct Sample<'a> {
    identity: &'a NicIdentity,
    direction: Direction,
    header: &'a PacketHeader,
}

impl Sample<'_> {
    /// Returns whether the packet is exempt.
    fn check_variant(&self, variant: Variant) -> Result<bool, DropReason> {
        let (direction, payload) = (self.direction, self.build_payload(variant != Variant::Malformed));
        let datagram = &self.create_datagram(&payload);
        parse_flow(datagram, direction)?;
        let history = &mut LinkHistory::default();
        if variant == Variant::KnownPeer {
            let [_, remote] = orient_pair(direction, datagram.addresses);
            history.neighbors.insert(remote, 0);
            history.dhcp_requests.insert((reverse_direction(direction), 0), 0);
        }
        let local_mac = if variant == Variant::BroadcastFrame { BROADCAST_MAC } else { self.get_mac() };
        let addresses = &AddressCheck::new(self.identity);
        let virtio_header = &Default::default();
        ControlCheck { addresses, history, datagram, virtio_header, direction, local_mac, now: 0 }.check_packet()
    }

    /// Returns the first packet of a connection in which this one is a reply, if there can be such a connection.
    fn get_opening_header(&self) -> Option<PacketHeader> {
        let flow = parse_flow(&self.create_datagram(&self.build_payload(true)), self.direction).ok()?;
        let is_echo = flow.key.transport & FlowKey::ECHO != 0;
        // An echo reply answers and cannot open; any other packet that can open can also answer.
        (flow.can_open != is_echo).then(|| flow.key.to_header(reverse_direction(self.direction)))
    }

    fn get_mac(&self) -> [u8; 6] {
        self.identity.mac.map_or([0; 6], |mac| mac.0)
    }

    fn is_discovery(&self) -> bool {
        let discovery_types = ROUTER_SOLICITATION.into()..=NEIGHBOR_ADVERTISEMENT.into();
        self.header.protocol == protocol::ICMPV6 && discovery_types.contains(&self.header.source_port)
    }

    fn create_datagram<'a>(&self, payload: &'a [u8]) -> Datagram<'a> {
        let PacketHeader { source, destination, protocol, .. } = *self.header;
        Datagram {
            is_ipv6: source.is_ipv6(),
            addresses: [source, destination].map(to_bits),
            protocol,
            extensions: Default::default(),
            hop_limit: if self.is_discovery() { u8::MAX } else { 1 },
            fragment: None,
            payload_offset: 0,
            payload,
        }
    }

    /// Returns a transport header, and the shortest message of the control protocol that the header suggests.
    fn build_payload(&self, is_well_formed: bool) -> Vec<u8> {
        let PacketHeader { source, destination, protocol, source_port, destination_port } = *self.header;
        let mut payload = [source_port, destination_port, 0, 0].map(u16::to_be_bytes).concat();
        let is_request = destination_port == get_dhcp_ports(source.is_ipv6())[1];
        let message_type = if is_request { 1 } else { 2 };
        match protocol {
            protocol::UDP if source.is_ipv6() => payload.extend([message_type, 0, 0, 0]),
            protocol::UDP => {
                let mut message = [0; DHCP_COOKIE_OFFSET];
                message[..3].copy_from_slice(&[message_type, 1, 6]);
                message[DHCP_CLIENT_MAC_OFFSET..][..6].copy_from_slice(&self.get_mac());
                payload.extend(message.into_iter().chain(DHCP_COOKIE));
            }
            protocol::ICMP | protocol::ICMPV6 => {
                let icmp_type = source_port.wrapping_as::<u8>();
                payload[..4].copy_from_slice(&[icmp_type, destination_port.wrapping_as::<u8>(), 0, 0]);
                if icmp_type != LISTENER_REPORT_V2 {
                    let target = if icmp_type == NEIGHBOR_ADVERTISEMENT { source } else { destination };
                    payload.extend(to_bits(target).to_be_bytes());
                    payload.truncate(get_discovery_length(icmp_type));
                }
            }
            // A version 2 report.
            IGMP => payload[0] = 0x16,
            _ => payload.extend([0, 0, 0, 0, 0x50, SYN, 0, 0, 0, 0, 0, 0]),
        }
        if !is_well_formed {
            // No control message ends in half an option or record.
            payload.push(1);
        }
        if protocol == protocol::UDP {
            let length = payload.len().az::<u16>();
            payload[4..6].copy_from_slice(&length.to_be_bytes());
        }
        payload
    }
}
