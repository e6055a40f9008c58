//! Checks that the source of an egress frame, and the destination of an ingress one, is the VM's own.

use az::WrappingAs;
use epochwall_policy::{Direction, NicIdentity};

use crate::DropReason;
use crate::flow::{to_address, to_bits};

const LINK_LOCAL_PREFIX: u128 = 0xfe80 << 112;
pub(super) const BROADCAST_MAC: [u8; 6] = [0xff; 6];

/// Whether a real port may forward anything for the VM.
pub fn is_identity_declared(identity: &NicIdentity) -> bool {
    !identity.source_check || (identity.mac.is_some() && !identity.addresses.is_empty())
}

/// Checks what the VM declares, unless its `source_check` is false.
#[derive(Clone, Copy)]
pub(super) struct AddressCheck<'a> {
    pub identity: &'a NicIdentity,
    /// `None` accepts any.
    mac: Option<[u8; 6]>,
    /// The network and mask of the VM's first IPv4 and first IPv6 prefix, which most packets use.
    first_prefixes: [[u128; 2]; 2],
}

impl<'a> AddressCheck<'a> {
    #[inline]
    pub fn new(identity: &'a NicIdentity) -> Self {
        let addresses = if identity.source_check { &identity.addresses[..] } else { &[] };
        // No address has a bit outside its mask.
        let mut first_prefixes = [[u128::from(!addresses.is_empty()), 0]; 2];
        for prefix in addresses.iter().rev() {
            first_prefixes[usize::from(prefix.addr().is_ipv6())] = [prefix.network(), prefix.netmask()].map(to_bits);
        }
        Self { identity, mac: identity.mac.filter(|_| identity.source_check).map(|mac| mac.0), first_prefixes }
    }

    /// `mac` is the frame's source or destination, whichever is the VM's end.
    #[inline(always)]
    pub fn check_frame_mac(&self, direction: Direction, mac: [u8; 6]) -> Result<(), DropReason> {
        self.check_mac(mac).or_else(|reason| {
            let is_multicast = mac[0] & 1 == 1;
            if direction == Direction::Ingress && is_multicast { Ok(()) } else { Err(reason) }
        })
    }

    #[inline(always)]
    pub fn check_mac(&self, mac: [u8; 6]) -> Result<(), DropReason> {
        let is_own = self.mac.is_none_or(|own_mac| own_mac == mac) || self.is_additional_mac(mac);
        if is_own { Ok(()) } else { Err(DropReason::SpoofedMac) }
    }

    #[cold]
    fn is_additional_mac(&self, mac: [u8; 6]) -> bool {
        self.identity.additional_macs.iter().any(|own_mac| own_mac.0 == mac)
    }

    /// `bits` and `mac` are the packet's source or destination, whichever is the VM's end.
    #[inline(always)]
    pub fn check_packet_address(
        &self,
        direction: Direction,
        bits: u128,
        is_ipv6: bool,
        mac: [u8; 6],
    ) -> Result<(), DropReason> {
        self.check_address(bits, is_ipv6).or_else(|reason| {
            let is_accepted = direction == Direction::Ingress && self.is_shared_destination(bits, is_ipv6, mac);
            if is_accepted { Ok(()) } else { Err(reason) }
        })
    }

    /// Whether the guest may listen on an address that is not declared as its own.
    #[cold]
    fn is_shared_destination(&self, bits: u128, is_ipv6: bool, mac: [u8; 6]) -> bool {
        // The VM's subnet is unknown, but the broadcast address of any subnet ends in two ones.
        let is_broadcast = bits == u32::MAX.into() || (mac == BROADCAST_MAC && bits & 3 == 3);
        to_address(bits, is_ipv6).is_multicast() || (!is_ipv6 && is_broadcast)
    }

    #[inline(always)]
    pub fn check_address(&self, bits: u128, is_ipv6: bool) -> Result<(), DropReason> {
        let is_own = self.is_in_first_prefix(bits, is_ipv6) || self.search_addresses(bits, is_ipv6);
        if is_own { Ok(()) } else { Err(DropReason::SpoofedAddress) }
    }

    #[inline(always)]
    fn is_in_first_prefix(&self, bits: u128, is_ipv6: bool) -> bool {
        let [network, mask] = self.first_prefixes[usize::from(is_ipv6)];
        bits & mask == network
    }

    #[inline(never)]
    fn search_addresses(&self, bits: u128, is_ipv6: bool) -> bool {
        let (NicIdentity { addresses, mac, additional_macs, .. }, address) = (self.identity, to_address(bits, is_ipv6));
        addresses.iter().any(|prefix| prefix.contains(&address))
            || (mac.is_none() && is_link_local(bits))
            || mac.iter().chain(additional_macs).any(|mac| bits == derive_link_local_address(mac.0))
    }

    /// Whether `bits` is a link-local address that the guest may have generated (RFC 7217). It has not if the address
    /// is derived from a MAC or short enough to be configured, or if the VM declares its link-local address.
    pub fn may_be_random_link_local(&self, bits: u128) -> bool {
        let is_derived = (bits >> 24).wrapping_as::<u16>() == 0xfffe;
        bits >> 64 == LINK_LOCAL_PREFIX >> 64
            && (bits >> 32).wrapping_as::<u32>() != 0
            && !is_derived
            && !self.identity.addresses.iter().any(|prefix| is_link_local(to_bits(prefix.addr())))
    }
}

/// No IPv4 address is.
pub(super) fn is_link_local(bits: u128) -> bool {
    bits >> 118 == LINK_LOCAL_PREFIX >> 118
}

/// The modified EUI-64 address of RFC 4291.
fn derive_link_local_address(mac: [u8; 6]) -> u128 {
    LINK_LOCAL_PREFIX | u128::from(u64::from_be_bytes([mac[0] ^ 2, mac[1], mac[2], 0xff, 0xfe, mac[3], mac[4], mac[5]]))
}
