#!/usr/bin/env python3
"""A TAP port loses every permitted UDP datagram above the MTU of a guest that uses UDP fragmentation offload (UFO).

Trigger: the guest writes a 4,000-byte datagram with gso_type 3 to its TAP. QEMU offers that offload by default
(`host_ufo=on`), and Linux before 4.14 uses it for every datagram above the MTU. This script holds the TAP in place of QEMU.
Expected: the peer receives the datagram (docs/packets.md: offloaded frames up to 64 KiB pass; P6).
Got: the packet socket refuses the frame with EINVAL, and the port counts it in `receive_errors`.
--control: the same frames, with the TAP directly in the bridge.
"""

import fcntl
import os
import socket
import struct

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import UDP, build_udp_frame, compute_checksum
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE
from driver.waiting import poll_condition

TUNSETIFF, IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x400454CA, 0x2, 0x1000, 0x4000
NEEDS_CHECKSUM, GSO_NONE, GSO_UDP = 1, 0, 3
ADDRESSES_OFFSET, UDP_OFFSET, CHECKSUM_OFFSET, UDP_HEADER_LENGTH = 26, 34, 6, 8
PORT, DATAGRAM_COUNT = 5000, 3


def is_datagram_delivered(tap_descriptor, receiver, payload, gso_type=GSO_NONE, gso_size=0):
    frame = bytearray(build_udp_frame(GUEST_ADDRESS, PEER_ADDRESS, 4000, PORT, payload))
    frame[:12] = bytes.fromhex((PEER_MAC + GUEST_MAC).replace(":", ""))
    pseudo_header = bytes(frame[ADDRESSES_OFFSET:UDP_OFFSET]) + struct.pack(
        "!HH", UDP, UDP_HEADER_LENGTH + len(payload)
    )
    frame[UDP_OFFSET + CHECKSUM_OFFSET : UDP_OFFSET + UDP_HEADER_LENGTH] = bytes(
        byte ^ 0xFF for byte in compute_checksum(pseudo_header)
    )
    header = struct.pack(
        "=BBHHHH", NEEDS_CHECKSUM, gso_type, UDP_OFFSET + UDP_HEADER_LENGTH, gso_size, UDP_OFFSET, CHECKSUM_OFFSET
    )
    os.write(tap_descriptor, header + frame)
    try:
        while receiver.recv(65536) != payload:
            pass
        return True
    except TimeoutError:
        return False


def check_case():
    with DevCluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell("""ip link add uplink up type veth peer name uplink-br; ip link set uplink-br up master br0
                     ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up""")
        cluster.create_vm("guest", "host-0", [EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/vms/guest", {"mac": GUEST_MAC, "addresses": [GUEST_ADDRESS]})
        if IS_CONTROL:
            run_shell("ip link set tap0 master br0")
        else:
            cluster.run_local_command("host-0", "port", "attach", "guest", "--tap", "tap0", "--uplink", "uplink")
        tap_descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap_descriptor, TUNSETIFF, struct.pack("16sH22x", b"tap0", IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
        receiver = create_socket("peer", socket.SOCK_DGRAM, timeout_s=1)
        receiver.bind(("", PORT))
        require(
            poll_condition(lambda: is_datagram_delivered(tap_descriptor, receiver, b"small")),
            "a datagram below the MTU is not delivered",
        )
        lost_count = sum(
            not is_datagram_delivered(tap_descriptor, receiver, os.urandom(4000), GSO_UDP, 1480)
            for _ in range(DATAGRAM_COUNT)
        )
        return lost_count > 0, f"{lost_count} of {DATAGRAM_COUNT} permitted datagrams with UFO were lost"


run_case(check_case, has_bridge=True)
