//! The address check of the packets that are decided one at a time, and the control messages that pass without a rule.
//!
//! A message is exempt only if it is whole and well-formed, and stays on the VM's link or involves a declared server.

use std::net::IpAddr;

use epochwall_policy::{Direction, protocol};

use super::addresses::{AddressCheck, is_link_local};
use super::link_history::LinkHistory;
use crate::DropReason;
use crate::flow::{orient_pair, reverse_direction, to_address, to_bits};
use crate::frame::control::icmpv6_type::*;
use crate::frame::control::{IGMP, get_dhcp_ports, is_dhcpv6, is_membership_message, parse_dhcpv4, parse_discovery};
use crate::frame::{Datagram, read_u16, virtio};

/// A DHCPv4 server or relay on the link shares at least this prefix with its client.
const DHCP_SUBNET_PREFIX_LENGTH: u32 = 16;

/// Whether `datagram` is ICMP, IGMP, or UDP to a DHCP port.
#[inline(always)]
pub(super) fn may_be_control_message(datagram: &Datagram<'_>) -> bool {
    datagram.is_icmp() | (datagram.protocol == IGMP) | has_dhcp_port(datagram)
}

#[inline(always)]
fn has_dhcp_port(datagram: &Datagram<'_>) -> bool {
    let port = datagram.payload.first_chunk::<4>().map_or(0, |ports| read_u16(ports, 2));
    let [client_port, server_port] = get_dhcp_ports(datagram.is_ipv6);
    (datagram.protocol == protocol::UDP) & ((port == client_port) | (port == server_port))
}

/// Whether no router forwards a packet to `address`.
fn has_link_scope(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => {
            address.is_broadcast() || address.is_link_local() || address.octets()[..3] == [224, 0, 0]
        }
        IpAddr::V6(address) => address.is_unicast_link_local() || address.segments()[0] & 0xff0f == 0xff02,
    }
}

/// One packet with its VM's state. Unless it is a later fragment, its transport header must be valid.
pub(super) struct ControlCheck<'a> {
    pub addresses: &'a AddressCheck<'a>,
    pub history: &'a mut LinkHistory,
    pub datagram: &'a Datagram<'a>,
    pub virtio_header: &'a [u8; virtio::HEADER_LENGTH],
    pub direction: Direction,
    /// The frame's source or destination, whichever is the VM's end.
    pub local_mac: [u8; 6],
    /// In milliseconds of the clock.
    pub now: u64,
}

impl ControlCheck<'_> {
    /// Returns whether the packet passes without a rule.
    pub fn check_packet(mut self) -> Result<bool, DropReason> {
        let Self { datagram, direction, .. } = self;
        let [local, _] = orient_pair(direction, datagram.addresses);
        let address_result = self.addresses.check_packet_address(direction, local, datagram.is_ipv6, self.local_mac);
        if datagram.is_later_fragment() {
            return address_result.map(|()| false);
        }
        // A guest that configures itself sends from `0.0.0.0` or `::`. Nothing proves that an undeclared link-local
        // address is the guest's, so it serves only for MLD, which tells no node where that address is.
        let is_listener_message = datagram.is_icmp()
            && matches!(datagram.payload[0], LISTENER_REPORT | LISTENER_DONE | LISTENER_REPORT_V2)
            && self.addresses.may_be_random_link_local(local);
        let is_provisional = self.is_egress() && (local == 0 || is_listener_message);
        if !is_provisional {
            address_result?;
        }
        let has_own_address = address_result.is_ok();
        let is_exempt = if has_dhcp_port(datagram) {
            self.check_dhcp(has_own_address)?
        } else if datagram.is_ipv6 && datagram.is_icmp() {
            self.check_icmpv6(has_own_address)?
        } else {
            !datagram.is_ipv6 && datagram.protocol == IGMP && self.is_membership_exempt()
        };
        if is_exempt { Ok(true) } else { address_result.map(|()| false) }
    }

    fn is_egress(&self) -> bool {
        self.direction == Direction::Egress
    }

    fn has_link_scope(&self) -> bool {
        has_link_scope(to_address(self.datagram.addresses[1], self.datagram.is_ipv6))
    }

    fn is_dhcp_server(&self, bits: u128) -> bool {
        self.addresses.identity.dhcp_servers.contains(&to_address(bits, self.datagram.is_ipv6))
    }

    fn check_dhcp(&mut self, has_own_address: bool) -> Result<bool, DropReason> {
        let Self { datagram, direction, now, .. } = *self;
        // The protocols fix only the ports on which each side listens (RFC 8415, 7.2), so the source port decides nothing.
        let [_, server_port] = get_dhcp_ports(datagram.is_ipv6);
        let is_request = read_u16(datagram.payload, 2) == server_port;
        let is_client = is_request == self.is_egress();
        let may_serve = self.addresses.identity.serves_dhcp && has_own_address;
        if !is_client && !may_serve {
            return if is_request { Ok(false) } else { Err(DropReason::GuestServerMessage) };
        }
        if datagram.fragment.is_some() || virtio::changes_udp_payload(self.virtio_header, datagram) {
            return Ok(false);
        }
        let (message, [local, remote]) = (&datagram.payload[8..], orient_pair(direction, datagram.addresses));
        let is_in_scope = self.has_link_scope() || (is_client && self.is_dhcp_server(remote));
        if datagram.is_ipv6 {
            return Ok(is_in_scope && is_dhcpv6(message, is_request));
        }
        let message = parse_dhcpv4(message, is_request);
        let Some(message) =
            message.filter(|message| !is_client || self.addresses.check_mac(message.client_mac).is_ok())
        else {
            return Ok(false);
        };
        if is_request {
            if is_in_scope {
                self.history.dhcp_requests.insert((direction, message.transaction_id), now);
            }
            return Ok(is_in_scope);
        }
        // A server may answer a broadcast request at the address that it offers.
        let is_nearby =
            (local ^ remote) >> (32 - DHCP_SUBNET_PREFIX_LENGTH) == 0 || has_link_scope(to_address(remote, false));
        let request = (reverse_direction(direction), message.transaction_id);
        Ok(is_in_scope || (is_nearby && self.history.dhcp_requests.contains(request, now)))
    }

    fn check_icmpv6(&mut self, has_own_address: bool) -> Result<bool, DropReason> {
        let may_route = self.addresses.identity.advertises_routers && has_own_address;
        match self.datagram.payload[0] {
            ROUTER_ADVERTISEMENT | REDIRECT if self.is_egress() && !may_route => Err(DropReason::GuestServerMessage),
            // RFC 6980. The options in other fragments could not be checked.
            ROUTER_SOLICITATION..=NEIGHBOR_ADVERTISEMENT if self.datagram.fragment.is_some() => {
                Err(DropReason::InvalidFragment)
            }
            ROUTER_SOLICITATION..=NEIGHBOR_ADVERTISEMENT if self.is_egress() => self.check_own_discovery(),
            ROUTER_SOLICITATION..=NEIGHBOR_ADVERTISEMENT => Ok(self.accept_discovery()),
            _ => Ok(self.is_membership_exempt()),
        }
    }

    /// A lower hop limit means that the message has crossed a router.
    fn has_discovery_header(&self) -> bool {
        let Datagram { hop_limit, payload, addresses: [source, _], .. } = *self.datagram;
        hop_limit == u8::MAX && payload[1] == 0 && (payload[0] != ROUTER_ADVERTISEMENT || is_link_local(source))
    }

    fn check_own_discovery(&self) -> Result<bool, DropReason> {
        let Datagram { payload, addresses: [_, destination], .. } = *self.datagram;
        let target = parse_discovery(payload, |mac| self.addresses.check_mac(mac))?;
        if let Some(target) = target.filter(|_| payload[0] == NEIGHBOR_ADVERTISEMENT) {
            self.addresses.check_address(target, true)?;
        }
        Ok(self.has_discovery_header() && self.is_on_link(destination))
    }

    /// Returns whether an ingress message is exempt, and remembers its sender if so.
    fn accept_discovery(&mut self) -> bool {
        let Datagram { payload, addresses: [source, _], .. } = *self.datagram;
        if !self.has_discovery_header() || parse_discovery(payload, |_| Ok(())).is_err() {
            return false;
        }
        if source != 0 && !self.is_in_link_prefix(source) {
            self.history.neighbors.insert(source, self.now);
        }
        true
    }

    fn is_on_link(&self, bits: u128) -> bool {
        self.is_in_link_prefix(bits) || self.history.neighbors.contains(bits, self.now)
    }

    /// Whether an IPv6 address has link scope, or shares 64 bits with one of the VM's.
    fn is_in_link_prefix(&self, bits: u128) -> bool {
        let mut own_addresses = self.addresses.identity.addresses.iter().map(|prefix| prefix.addr());
        has_link_scope(to_address(bits, true))
            || own_addresses.any(|own| own.is_ipv6() && to_bits(own) >> 64 == bits >> 64)
    }

    /// A report may go to its group's address, and its hop limit keeps it on the link.
    fn is_membership_exempt(&self) -> bool {
        let Datagram { payload, is_ipv6, hop_limit, fragment, addresses: [_, destination], .. } = *self.datagram;
        let stays_on_link =
            self.has_link_scope() || (hop_limit == 1 && to_address(destination, is_ipv6).is_multicast());
        stays_on_link && fragment.is_none() && is_membership_message(payload, is_ipv6, self.direction)
    }
}
