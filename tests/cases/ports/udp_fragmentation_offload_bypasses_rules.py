#!/usr/bin/env python3
"""A guest on a vhost-user port reaches denied UDP ports by marking a later fragment for UDP fragmentation offload.

Trigger: the port has --vhost-user and a kernel --uplink. The guest sends a permitted first fragment (UDP 53) to an unused
MAC, then a later fragment whose virtio header has gso_type 3 (UFO, never offered) and whose payload starts with another
UDP header. The filter does not read that payload. The uplink's kernel fragments the frame again from offset 0.
Expected: nothing reaches UDP 5000, which a rule denies (P5, docs/packets.md), or UDP 68, which no rule can allow (docs/packets.md).
Got: the peer's sockets receive both datagrams.
--control: the same frames with gso_type 0.
"""

import mmap
import os
import socket
import struct
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import UDP, build_frame
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule

MEMORY_SIZE, QUEUE_SIZE, TRANSMIT_QUEUE = 1 << 20, 256, 1
DESCRIPTOR_TABLE, AVAILABLE_RING, USED_RING, FIRST_BUFFER = 0, 0x4000, 0x8000, 0x10000
FRONT_END_BASE = 0x7F00_0000_0000
VERSION_1, DEVICE_CHECKSUM = 1 << 32, 1
GSO_NONE, GSO_UDP = 0, 3
MORE_FRAGMENTS = 0x2000
UNUSED_MAC = "52:54:00:00:00:77"


class FrontEnd:
    """A vhost-user front end with the transmit queue of a virtio-net driver."""

    def __init__(self, listener):
        self.socket, self.frame_count = listener.accept()[0], 0
        memory_descriptor, self.kick_descriptor = os.memfd_create("guest"), os.eventfd(0)
        os.ftruncate(memory_descriptor, MEMORY_SIZE)
        self.memory = mmap.mmap(memory_descriptor, MEMORY_SIZE)
        self.send_request(2, [VERSION_1 | DEVICE_CHECKSUM])
        self.send_request(5, [1, 0, MEMORY_SIZE, FRONT_END_BASE, 0], [memory_descriptor])
        self.send_request(8, [TRANSMIT_QUEUE | QUEUE_SIZE << 32])
        self.send_request(10, [TRANSMIT_QUEUE])
        self.send_request(
            9,
            [TRANSMIT_QUEUE, *(FRONT_END_BASE + offset for offset in (DESCRIPTOR_TABLE, USED_RING, AVAILABLE_RING)), 0],
        )
        self.send_request(12, [TRANSMIT_QUEUE], [self.kick_descriptor])
        self.send_request(1, [])
        require(self.socket.recv(20), "the agent closed the vhost-user socket")

    def send_request(self, request, words, descriptors=()):
        socket.send_fds(
            self.socket, [struct.pack(f"<III{len(words)}Q", request, 1, 8 * len(words), *words)], descriptors
        )

    def send_frame(self, frame, destination_mac, gso_type=GSO_NONE, gso_size=0):
        macs = bytes.fromhex((destination_mac + GUEST_MAC).replace(":", ""))
        message = struct.pack("<BBHHHHH", 0, gso_type, 0, gso_size, 0, 0, 0) + macs + frame[12:]
        index, address = self.frame_count, FIRST_BUFFER + 2048 * self.frame_count
        self.memory[address : address + len(message)] = message
        struct.pack_into("<QIHH", self.memory, DESCRIPTOR_TABLE + 16 * index, address, len(message), 0, 0)
        struct.pack_into("<H", self.memory, AVAILABLE_RING + 4 + 2 * index, index)
        self.frame_count += 1
        struct.pack_into("<H", self.memory, AVAILABLE_RING + 2, self.frame_count)
        os.eventfd_write(self.kick_descriptor, 1)
        time.sleep(0.05)


def build_datagram(port, payload):
    return struct.pack("!HHHH", 67, port, 8 + len(payload), 0) + payload


def is_received(receiver, payload):
    try:
        return receiver.recv(2048) == payload
    except TimeoutError:
        return False


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell("ip link add uplink up type veth peer name uplink-br; ip link set uplink-br up master br0")
        cluster.create_vm("guest", "host-0", [build_rule("blocked", 5000, "deny", direction="egress"), EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/vms/guest", {"mac": GUEST_MAC, "addresses": [GUEST_ADDRESS]})
        listener, path = socket.socket(socket.AF_UNIX), str(cluster.directory / "guest.sock")
        listener.settimeout(10)
        listener.bind(path)
        listener.listen()
        cluster.run_local_command("host-0", "port", "attach", "guest", "--vhost-user", path, "--uplink", "uplink")
        front_end, payload, reached_ports = FrontEnd(listener), b"payload of the guest " * 10, []
        for port in (53, 5000, 68):
            receiver = create_socket("peer", socket.SOCK_DGRAM, timeout_s=1)
            receiver.bind((PEER_ADDRESS, port))
            front_end.send_frame(build_frame(GUEST_ADDRESS, PEER_ADDRESS, UDP, build_datagram(port, payload)), PEER_MAC)
            require(
                is_received(receiver, payload) == (port == 53), f"a whole datagram to port {port} got the wrong verdict"
            )
            if port == 53:
                continue
            first_fragment = build_frame(
                GUEST_ADDRESS, PEER_ADDRESS, UDP, build_datagram(53, b""), port, MORE_FRAGMENTS
            )
            later_fragment = build_frame(GUEST_ADDRESS, PEER_ADDRESS, UDP, build_datagram(port, payload), port, 1)
            front_end.send_frame(first_fragment, UNUSED_MAC)
            front_end.send_frame(later_fragment, PEER_MAC, *((GSO_NONE, 0) if IS_CONTROL else (GSO_UDP, 128)))
            reached_ports += [port] * is_received(receiver, payload)
        return bool(reached_ports), f"denied UDP ports that received the guest's datagram: {reached_ports}"


run_case(check_case, has_bridge=True)
