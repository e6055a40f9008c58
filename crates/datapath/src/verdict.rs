//! What happens to a frame.

use std::fmt;

use arrayvec::ArrayVec;
use serde::{Serialize, Serializer};

use crate::filter::BATCH_SIZE;
use crate::mask::iter_bits;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Forward,
    /// A fragment that precedes its first fragment. The port keeps it and submits it again.
    Hold,
    Drop(DropReason),
}

pub(crate) struct BatchResult {
    pub verdicts: ArrayVec<Verdict, BATCH_SIZE>,
    /// The mask of the frames whose verdict is `Forward`.
    pub forwarded: u64,
    /// Of the first frame. Zero, like `version`, if the gate was closed or the lease had expired.
    pub epoch: u64,
    pub version: u64,
    /// A first fragment may release held ones.
    pub has_first_fragment: bool,
    /// The most frames that the port should receive for its next batch, so that its turn stays short. At least 1.
    pub frame_limit: usize,
}

impl BatchResult {
    /// Returns the index and reason of each dropped frame.
    #[inline]
    pub fn iter_drops(&self) -> impl Iterator<Item = (usize, DropReason)> {
        let verdicts = iter_bits(!self.forwarded).map_while(|index| Some((index, *self.verdicts.get(index)?)));
        verdicts.filter_map(
            |(index, verdict)| if let Verdict::Drop(reason) = verdict { Some((index, reason)) } else { None },
        )
    }
}

macro_rules! define_drop_reasons {
    ($($(#[$documentation:meta])* $variant:ident = $number:literal, $name:literal;)*) => {
        /// Why a frame was dropped. The numbers are the probe port's verdicts, and never change.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        pub enum DropReason {
            $($(#[$documentation])* $variant = $number,)*
        }

        impl DropReason {
            /// In the order of their numbers, which start at 1.
            pub const ALL: [Self; [$($number),*].len()] = [$(Self::$variant),*];

            /// Returns the name used in metrics, logs and JSON.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_drop_reasons! {
    /// The host has no open gate for the VM.
    GateClosed = 1, "gate_closed";
    /// The host's lease has expired.
    LeaseExpired = 2, "lease_expired";
    /// A `deny` rule matched.
    DeniedByRule = 3, "denied_by_rule";
    /// No rule matched.
    NoMatchingRule = 4, "no_matching_rule";
    /// The current rules do not allow the first packet of the tracked connection.
    ConnectionRevoked = 5, "connection_revoked";
    /// The VM's connection table holds only established connections, and is at its limit.
    TableFull = 6, "table_full";
    /// The frame or packet ends inside a header.
    Truncated = 7, "truncated";
    /// A length field disagrees with the frame or with another length field.
    InconsistentLength = 8, "inconsistent_length";
    /// A header has an invalid version, option or order.
    MalformedHeader = 9, "malformed_header";
    VlanTag = 10, "vlan_tag";
    UnknownEtherType = 11, "unknown_ether_type";
    SourceRoute = 12, "source_route";
    /// The packet has more IPv6 extension headers than the parser walks.
    ExtensionChainTooLong = 13, "extension_chain_too_long";
    /// The segment has SYN with FIN, SYN with RST, or no flags.
    InvalidTcpFlags = 14, "invalid_tcp_flags";
    /// An egress frame's Ethernet source, ARP sender or link-layer address option, or an ingress frame's unicast
    /// destination, is not the VM's `mac` or one of its `additional_macs`.
    SpoofedMac = 15, "spoofed_mac";
    /// An egress packet's IP source, ARP sender or advertised target, or an ingress packet's unicast destination, is
    /// not one of the VM's `addresses`.
    SpoofedAddress = 16, "spoofed_address";
    /// A real port's VM lacks `mac` or `addresses`, and its `source_check` is true.
    IdentityUndeclared = 17, "identity_undeclared";
    /// The VM sent a DHCP reply, a router advertisement or an ICMPv6 redirect, and the operator has not allowed that.
    GuestServerMessage = 18, "guest_server_message";
    /// A first fragment lacks part of the transport header, or a fragment has an invalid size or content.
    InvalidFragment = 19, "invalid_fragment";
    OverlappingFragment = 20, "overlapping_fragment";
    /// The first fragment did not arrive in time, or the reordering buffer was full.
    MissingFirstFragment = 21, "missing_first_fragment";
    /// The virtio header asks for a checksum over a field that the filter has read, or for a segmentation that
    /// disagrees with the frame or makes too many packets.
    InvalidOffload = 22, "invalid_offload";
    /// The frame passed the filter, and the port's other side refused it: that was down or full, or its MTU was too low.
    TransmitFailed = 23, "transmit_failed";
    /// A SYN or SYN-ACK against the direction of a connection with the same ports, of which a migration has a copy.
    OriginPinned = 24, "origin_pinned";
}

impl fmt::Display for DropReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl Serialize for DropReason {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}
