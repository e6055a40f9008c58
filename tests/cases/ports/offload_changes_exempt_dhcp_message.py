#!/usr/bin/env python3
"""Offloads let a guest without any rule send DHCP requests for another machine's MAC.

Trigger: the VM has no rules and a real port. The uplink's offloads are off, so the kernel completes them as a NIC would.
1. The guest sends one UDP_SEGMENT write: its own DHCP request, and after that one's END option a request of another client.
2. The guest sends its own request with a deferred checksum whose position is in the client MAC.
Expected (docs/packets.md, Control protocols and verdict 22): a request is exempt only with the VM's own client MAC, and an
offload that writes over a filtered field is dropped.
Got: the DHCP server receives requests with a foreign client MAC in both cases.
--control: the foreign request is sent as an ordinary datagram, and the deferred checksum is at the UDP checksum.
"""

import socket
import struct

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import build_udp_frame, compute_checksum
from driver.guests import create_guest, disable_transmit_offloads
from driver.namespaces import create_peer, create_socket

UDP_SEGMENT, SOL_PACKET, PACKET_VNET_HDR = 103, 263, 15
OWN_MAC, FOREIGN_MAC = bytes.fromhex(GUEST_MAC.replace(":", "")), bytes.fromhex("525400000042")
UDP_OFFSET, CLIENT_MAC_OFFSET = 34, 28


def build_request(client_mac, message_type=1):
    fixed_fields = struct.pack("!BBBBI20x", 1, 1, 6, 0, 0x1234) + client_mac
    return (fixed_fields.ljust(236, b"\0") + bytes([99, 130, 83, 99, 53, 1, message_type, 255])).ljust(300, b"\0")


def receive_client_macs(server):
    macs = []
    try:
        while True:
            macs.append(server.recv(2048)[CLIENT_MAC_OFFSET : CLIENT_MAC_OFFSET + 6])
    except TimeoutError:
        return macs


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [], GUEST_MAC, [f"{GUEST_ADDRESS}/24"], dhcp_servers=[PEER_ADDRESS])
        disable_transmit_offloads("guest-up")
        server, client = (
            create_socket("peer", socket.SOCK_DGRAM, timeout_s=0.5),
            create_socket("guest", socket.SOCK_DGRAM),
        )
        server.bind(("", 67))
        client.bind((GUEST_ADDRESS, 68))
        for mac in (OWN_MAC, FOREIGN_MAC):
            client.sendto(build_request(mac), (PEER_ADDRESS, 67))
        require(receive_client_macs(server) == [OWN_MAC], "the exemption of ordinary requests is not as documented")

        release = build_request(FOREIGN_MAC, message_type=7)
        if IS_CONTROL:
            client.sendto(release, (PEER_ADDRESS, 67))
        else:
            client.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(release))
            client.sendto(build_request(OWN_MAC) + release, (PEER_ADDRESS, 67))
        segmented_macs = [mac.hex(":") for mac in receive_client_macs(server) if mac != OWN_MAC]

        raw_client = create_socket("guest", socket.SOCK_RAW, socket.AF_PACKET)
        raw_client.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        raw_client.bind(("eth0", 0))
        # The last two bytes of the request make the checksum over the bytes from `start` equal the end of FOREIGN_MAC.
        start, request = UDP_OFFSET + 8 + CLIENT_MAC_OFFSET + 4, build_request(OWN_MAC)
        request += compute_checksum(request[CLIENT_MAC_OFFSET + 4 :] + FOREIGN_MAC[4:])
        frame = (
            bytes.fromhex(PEER_MAC.replace(":", ""))
            + OWN_MAC
            + build_udp_frame(GUEST_ADDRESS, PEER_ADDRESS, 68, 67, request)[12:]
        )
        raw_client.send(struct.pack("=BBHHHH", 1, 0, 0, 0, *((UDP_OFFSET, 6) if IS_CONTROL else (start, 0))) + frame)
        overwritten_macs = [mac.hex(":") for mac in receive_client_macs(server) if mac != OWN_MAC]
        return bool(segmented_macs or overwritten_macs), (
            f"foreign client MACs at the server: {segmented_macs} by segmentation, {overwritten_macs} by a deferred checksum"
        )


run_case(check_case, has_bridge=True)
