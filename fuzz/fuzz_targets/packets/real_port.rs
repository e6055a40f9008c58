//! A real port between two socket pairs. Another parser checks what it transmits for a guest.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use epochwall_datapath::{Datapath, DeviceKind, KernelDevice, PortDevices};
use epochwall_policy::{Id, MacAddress, NicIdentity, protocol};
use etherparse::{LaxNetSlice, LaxSlicedPacket};

const MAC: [u8; 6] = [2; 6];
const IPV4_ADDRESS: [u8; 4] = [1; 4];
const IPV6_ADDRESS: [u8; 16] = [1; 16];
const VIRTIO_HEADER_LENGTH: usize = 10;
const IGMP: u8 = 2;

pub fn create_identity() -> NicIdentity {
    let addresses = [std::net::IpAddr::from(IPV4_ADDRESS), IPV6_ADDRESS.into()].map(Into::into).to_vec();
    NicIdentity { mac: Some(MacAddress(MAC)), addresses, ..NicIdentity::default() }
}

pub struct RealPort {
    guest: UnixDatagram,
    uplink: UnixDatagram,
}

impl RealPort {
    pub fn attach(datapath: &Datapath, vm: &str) -> Self {
        let [(guest, guest_device), (uplink, uplink_device)] = [(); 2].map(|()| {
            let (peer, device) = UnixDatagram::pair().unwrap();
            peer.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
            device.set_nonblocking(true).unwrap();
            (peer, KernelDevice::new(DeviceKind::PacketSocket, device.into()).into())
        });
        let devices = PortDevices { guest: guest_device, uplink: uplink_device };
        datapath.attach_port(Id::new(vm).unwrap().into(), devices).unwrap();
        Self { guest, uplink }
    }

    /// `prefix` is a virtio header, and the bits to flip in the last byte of the source MAC and of the source address.
    pub fn check_packet(&self, prefix: &[u8; VIRTIO_HEADER_LENGTH + 2], ether_type: [u8; 2], packet: &[u8]) {
        let [header @ .., mac_change, address_change] = prefix;
        let mut frame = [&MAC[..], &MAC, &ether_type, packet].concat();
        frame[11] ^= mac_change;
        frame
            .get_mut(if ether_type == [0x86, 0xdd] { 37 } else { 29 })
            .into_iter()
            .for_each(|byte| *byte ^= address_change);
        self.guest.send(&[&header[..], &frame].concat()).unwrap();
        // An ARP probe marks the end of the output. No other frame has its destination.
        let arp = [&[8, 6, 0, 1, 8, 0, 6, 4, 0, 1][..], &MAC, &[0; 14], &[0xa5; 36]].concat();
        let marker = [&[0; VIRTIO_HEADER_LENGTH][..], &[0xff; 6], &MAC, &arp].concat();
        self.guest.send(&marker).unwrap();
        let mut buffer = [0; 1024];
        loop {
            match self.uplink.recv(&mut buffer) {
                Ok(length) if buffer[..length] == marker => return,
                Ok(length) => check_output(&buffer[..length]),
                // The segments of a tunnel frame have filled the uplink's queue. libFuzzer reports an endless wait.
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => drop(self.guest.send(&marker)),
                Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::Interrupted),
            }
        }
    }
}

fn check_output(message: &[u8]) {
    let (header, frame) = message.split_at(VIRTIO_HEADER_LENGTH);
    let [segment_size, checksum_start, checksum_offset] =
        [4, 6, 8].map(|index| usize::from(u16::from_ne_bytes([header[index], header[index + 1]])));
    let (has_checksum, segmentation) = (header[0] & 1 != 0, header[1]);
    assert_eq!(frame[6..12], MAC, "the source MAC is not the VM's");
    let (source, payload, is_ipv6) = match LaxSlicedPacket::from_ethernet(frame).unwrap().net {
        Some(LaxNetSlice::Ipv4(packet)) => (packet.header().source().to_vec(), packet.payload().clone(), false),
        Some(LaxNetSlice::Ipv6(packet)) => (packet.header().source().to_vec(), packet.payload().clone(), true),
        _ => return assert!(!has_checksum && segmentation == 0, "a frame without IP has an offload"),
    };
    let number = payload.ip_number.0;
    let is_own = source == IPV4_ADDRESS || source == IPV6_ADDRESS;
    let is_provisional = source.iter().all(|&byte| byte == 0) || (is_ipv6 && source.starts_with(&[0xfe, 0x80]));
    // The other parser does not follow every chain of extension headers.
    let may_be_control = matches!(number, 0 | IGMP | protocol::UDP | 43 | 44 | 51 | protocol::ICMPV6 | 60);
    assert!(is_own || (is_provisional && may_be_control), "source address {source:?} is not the VM's");
    assert!(!payload.fragmented || (!has_checksum && segmentation == 0), "a fragment has an offload");
    let transport_offset = payload.payload.as_ptr().addr() - frame.as_ptr().addr();
    if has_checksum {
        let filtered_length = match number {
            protocol::TCP => 14,
            protocol::UDP | protocol::SCTP => 6,
            protocol::ICMP | protocol::ICMPV6 | IGMP => 2,
            _ => 0,
        };
        assert!(checksum_start + checksum_offset >= transport_offset + filtered_length, "a checksum changes a field");
    }
    if segmentation != 0 {
        let expected = match number {
            protocol::TCP if is_ipv6 => 4,
            protocol::TCP => 1,
            protocol::UDP => 5,
            _ => panic!("protocol {number} has segmentation {segmentation}"),
        };
        assert_eq!(segmentation & 0x7f, expected);
        assert!(!has_checksum || checksum_start == transport_offset, "the segments repeat another header");
        assert!(frame.len() - transport_offset <= 1024 * segment_size, "a frame has too many segments");
    }
}
