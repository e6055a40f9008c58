//! The feature bits of virtio-net and vhost-user that a port offers or accepts.

use serde::{Deserialize, Serialize};

use crate::ports::offloads::Offloads;

/// `VIRTIO_NET_F_CSUM`: the driver may send a frame with a deferred checksum.
pub(super) const DEVICE_CHECKSUM: u64 = 1 << 0;
/// `VIRTIO_NET_F_GUEST_CSUM`: the driver accepts one.
pub(super) const DRIVER_CHECKSUM: u64 = 1 << 1;
const DRIVER_TSO4: u64 = 1 << 7;
const DRIVER_TSO6: u64 = 1 << 8;
const DRIVER_ECN: u64 = 1 << 9;
const DEVICE_TSO4: u64 = 1 << 11;
const DEVICE_TSO6: u64 = 1 << 12;
const DEVICE_ECN: u64 = 1 << 13;
pub(super) const MERGED_BUFFERS: u64 = 1 << 15;
/// The guest announces its own addresses after a migration. The hypervisor implements this.
const GUEST_ANNOUNCE: u64 = 1 << 21;
pub(super) const MULTIPLE_QUEUES: u64 = 1 << 22;
pub(super) const LOG_ALL: u64 = 1 << 26;
const ANY_LAYOUT: u64 = 1 << 27;
const INDIRECT_DESCRIPTORS: u64 = 1 << 28;
pub(super) const PROTOCOL_FEATURES: u64 = 1 << 30;
pub(super) const VERSION_1: u64 = 1 << 32;
pub(super) const IN_ORDER: u64 = 1 << 35;

pub(super) const OFFLOADS: u64 =
    DEVICE_CHECKSUM | DRIVER_CHECKSUM | DRIVER_TSO4 | DRIVER_TSO6 | DRIVER_ECN | DEVICE_TSO4 | DEVICE_TSO6 | DEVICE_ECN;

/// Never remove a bit: a running guest has negotiated it, and must find it after a restart or a migration.
pub(super) const OFFERED: u64 = OFFLOADS
    | MERGED_BUFFERS
    | GUEST_ANNOUNCE
    | LOG_ALL
    | ANY_LAYOUT
    | INDIRECT_DESCRIPTORS
    | PROTOCOL_FEATURES
    | VERSION_1
    | IN_ORDER;

/// The bits that the front end has accepted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Features(pub u64);

impl Features {
    #[inline(always)]
    pub fn has_any(self, bits: u64) -> bool {
        self.0 & bits != 0
    }

    pub fn get_driver_offloads(self) -> Offloads {
        self.get_offloads([DRIVER_CHECKSUM, DRIVER_TSO4, DRIVER_TSO6, DRIVER_ECN])
    }

    pub fn get_device_offloads(self) -> Offloads {
        self.get_offloads([DEVICE_CHECKSUM, DEVICE_TSO4, DEVICE_TSO6, DEVICE_ECN])
    }

    fn get_offloads(self, bits: [u64; 4]) -> Offloads {
        let [checksum, tcp_ipv4, tcp_ipv6, ecn] = bits.map(|bit| self.has_any(bit));
        Offloads::Negotiated { checksum, tcp_ipv4, tcp_ipv6, ecn }
    }
}
