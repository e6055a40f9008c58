//! The egress source check, and the control protocols that pass without a rule.

use epochwall_policy::{Direction, VmIdentity, protocol};

use crate::DropReason;
use crate::flow::{to_address, to_bits};
use crate::frame::{Datagram, read_array};

const LINK_LOCAL_PREFIX: u128 = 0xfe80 << 112;

const LISTENER_QUERY: u8 = 130;
const LISTENER_DONE: u8 = 132;
const ROUTER_SOLICITATION: u8 = 133;
const ROUTER_ADVERTISEMENT: u8 = 134;
const NEIGHBOR_SOLICITATION: u8 = 135;
const NEIGHBOR_ADVERTISEMENT: u8 = 136;
const REDIRECT: u8 = 137;
const LISTENER_REPORT_V2: u8 = 143;

/// The addresses that a batch's frames may use as their source. `None` accepts any.
#[derive(Clone, Copy)]
pub(super) struct SourceCheck<'a> {
    mac: Option<[u8; 6]>,
    identity_with_addresses: Option<&'a VmIdentity>,
    /// The network and mask of the VM's first IPv4 and first IPv6 prefix, which most packets use.
    first_prefixes: [[u128; 2]; 2],
}

impl<'a> SourceCheck<'a> {
    pub const DISABLED: Self = Self { mac: None, identity_with_addresses: None, first_prefixes: [[0; 2]; 2] };

    /// Checks what `identity` declares.
    pub fn new(identity: &'a VmIdentity) -> Self {
        // No address has a bit outside its mask.
        let mut first_prefixes = [[u128::from(!identity.addresses.is_empty()), 0]; 2];
        for prefix in identity.addresses.iter().rev() {
            first_prefixes[usize::from(prefix.addr().is_ipv6())] = [prefix.network(), prefix.netmask()].map(to_bits);
        }
        Self {
            first_prefixes,
            mac: identity.mac.map(|mac| mac.0),
            identity_with_addresses: (!identity.addresses.is_empty()).then_some(identity),
        }
    }

    #[inline(always)]
    pub fn check_mac(&self, mac: [u8; 6]) -> Result<(), DropReason> {
        if self.mac.is_none_or(|own_mac| own_mac == mac) { Ok(()) } else { Err(DropReason::SpoofedMac) }
    }

    #[inline(always)]
    pub fn check_address(&self, bits: u128, is_ipv6: bool) -> Result<(), DropReason> {
        let [network, mask] = self.first_prefixes[usize::from(is_ipv6)];
        if bits & mask == network { Ok(()) } else { self.search_addresses(bits, is_ipv6) }
    }

    #[inline(never)]
    fn search_addresses(&self, bits: u128, is_ipv6: bool) -> Result<(), DropReason> {
        let Some(identity) = self.identity_with_addresses else { return Ok(()) };
        let address = to_address(bits, is_ipv6);
        let is_own = identity.addresses.iter().any(|prefix| prefix.contains(&address))
            || (is_ipv6 && self.mac.map_or(is_link_local(bits), |mac| bits == derive_link_local_address(mac)));
        if is_own { Ok(()) } else { Err(DropReason::SpoofedAddress) }
    }

    /// Also accepts `0.0.0.0` and `::`, which a guest uses before it has an address.
    pub fn check_control_address(&self, bits: u128, is_ipv6: bool) -> Result<(), DropReason> {
        if bits == 0 { Ok(()) } else { self.check_address(bits, is_ipv6) }
    }
}

fn is_link_local(address: u128) -> bool {
    address >> 118 == LINK_LOCAL_PREFIX >> 118
}

/// The modified EUI-64 address of RFC 4291.
fn derive_link_local_address(mac: [u8; 6]) -> u128 {
    LINK_LOCAL_PREFIX | u128::from(u64::from_be_bytes([mac[0] ^ 2, mac[1], mac[2], 0xff, 0xfe, mac[3], mac[4], mac[5]]))
}

/// Returns the client's and the server's port.
#[inline(always)]
fn get_dhcp_ports(is_ipv6: bool) -> [u16; 2] {
    if is_ipv6 { [546, 547] } else { [68, 67] }
}

/// Whether `datagram` is UDP to a DHCP port.
#[inline(always)]
pub(super) fn may_be_dhcp(datagram: &Datagram<'_>) -> bool {
    let port = datagram.payload.first_chunk::<4>().map_or(0, |ports| u16::from_be_bytes([ports[2], ports[3]]));
    let [client_port, server_port] = get_dhcp_ports(datagram.is_ipv6);
    (datagram.protocol == protocol::UDP) & ((port == client_port) | (port == server_port))
}

/// Returns whether `datagram` is a control message that passes without a rule. Its transport header must be valid.
pub(super) fn check_control_message(
    datagram: &Datagram<'_>,
    direction: Direction,
    source_check: &SourceCheck<'_>,
) -> Result<bool, DropReason> {
    let is_egress = direction == Direction::Egress;
    if may_be_dhcp(datagram) {
        let ports = [0, 2].map(|offset| u16::from_be_bytes(read_array(datagram.payload, offset)));
        let [client_port, server_port] = get_dhcp_ports(datagram.is_ipv6);
        return match direction {
            // A client accepts a reply from any source port.
            Direction::Egress if ports[1] == client_port => Err(DropReason::GuestServerMessage),
            Direction::Egress => Ok(ports == [client_port, server_port]),
            Direction::Ingress => Ok(ports == [server_port, client_port]),
        };
    }
    if !datagram.is_ipv6 || !datagram.is_icmp() {
        return Ok(false);
    }
    let [source, destination] = datagram.addresses;
    match datagram.payload[0] {
        ROUTER_ADVERTISEMENT | REDIRECT if is_egress => Err(DropReason::GuestServerMessage),
        // RFC 6980. The options in other fragments could not be checked.
        ROUTER_SOLICITATION..=NEIGHBOR_ADVERTISEMENT if datagram.fragment.is_some() => Err(DropReason::InvalidFragment),
        ROUTER_SOLICITATION..=NEIGHBOR_ADVERTISEMENT => {
            if is_egress {
                check_neighbor_discovery(datagram.payload, source_check)?;
            }
            // A lower hop limit means that the message has crossed a router.
            Ok(datagram.hop_limit == u8::MAX)
        }
        LISTENER_QUERY..=LISTENER_DONE | LISTENER_REPORT_V2 => {
            Ok(is_link_local(source) || (destination >> 120 == 0xff && (source == 0 || datagram.hop_limit == 1)))
        }
        _ => Ok(false),
    }
}

/// Checks the advertised target and the link-layer address options of a solicitation or advertisement.
fn check_neighbor_discovery(message: &[u8], source_check: &SourceCheck<'_>) -> Result<(), DropReason> {
    const SOURCE_LINK_LAYER_ADDRESS: u8 = 1;
    const TARGET_LINK_LAYER_ADDRESS: u8 = 2;
    let has_target = matches!(message[0], NEIGHBOR_SOLICITATION | NEIGHBOR_ADVERTISEMENT);
    let mut options = message.get(if has_target { 24 } else { 8 }..).ok_or(DropReason::Truncated)?;
    if message[0] == NEIGHBOR_ADVERTISEMENT {
        source_check.check_address(u128::from_be_bytes(read_array(message, 8)), true)?;
    }
    while !options.is_empty() {
        let option = options.first_chunk::<8>().filter(|option| option[1] > 0).ok_or(DropReason::MalformedHeader)?;
        if matches!(option[0], SOURCE_LINK_LAYER_ADDRESS | TARGET_LINK_LAYER_ADDRESS) {
            source_check.check_mac(read_array(option, 2))?;
        }
        options = options.get(usize::from(option[1]) * 8..).ok_or(DropReason::MalformedHeader)?;
    }
    Ok(())
}
