#!/usr/bin/env python3
"""A connection loses its entry after a RST with the exact sequence number that the guest has discarded.

Trigger: both ends are Linux stacks. A RST with the expected sequence number and a wrong checksum arrives. The guest then sends
a request, which the peer acknowledges, and both are idle for longer than the timeout of a closed entry, here 2 s.
--challenge: the connection is idle before the RST, and the guest sends only a challenge ACK, for a second, inexact RST.
Expected (docs/packets.md, Resets): the peer's next data arrives, as in release 0.2.
Got: it is dropped.
--control: the first RST is not sent.
"""

import socket
import struct
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import RST
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection

IS_CHALLENGE = "--challenge" in sys.argv
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, TCP_SEND_QUEUE, TCP_REPAIR_OFF_NO_WINDOW_PROBE = 19, 20, 21, 2, -1


def read_next_sequence(connection):
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE)
    sequence = connection.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ)
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WINDOW_PROBE)
    return sequence


def send_reset(peer, sequence, checksum_error):
    ports = peer.getsockname()[1], peer.getpeername()[1]
    header = struct.pack("!HHIIBBH", *ports, sequence % 2**32, 0, 0x50, RST, 0)
    addresses = socket.inet_aton(PEER_ADDRESS) + socket.inet_aton(GUEST_ADDRESS)
    total = sum(struct.unpack("!12H", addresses + header)) + socket.IPPROTO_TCP + 20 + checksum_error
    ip_header = struct.pack("!BBHIBB", 0x45, 0, 40, 0, 64, socket.IPPROTO_TCP)
    ip_header += struct.pack("!H", -sum(struct.unpack("!9H", ip_header + addresses)) % 0xFFFF) + addresses
    ethernet_header = bytes.fromhex((GUEST_MAC + PEER_MAC).replace(":", "") + "0800")
    with create_socket("peer", socket.SOCK_RAW, socket.AF_PACKET) as raw_socket:
        raw_socket.bind(("eth0", 0))
        raw_socket.send(ethernet_header + ip_header + header + struct.pack("!HH", -total % 0xFFFF, 0))


def check_case():
    with DevCluster("--agent-argument=--tcp-handshake-timeout-seconds=2") as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        guest, peer = open_connection("guest", create_listener("peer", PEER_ADDRESS, 443))
        require(is_data_delivered(peer, guest) and is_data_delivered(guest, peer), "a permitted connection lost data")
        time.sleep(2 if IS_CHALLENGE else 0.3)
        sequence = read_next_sequence(peer)
        if not IS_CONTROL:
            send_reset(peer, sequence, checksum_error=1)
        if IS_CHALLENGE:
            send_reset(peer, sequence + 10, checksum_error=0)
        else:
            require(is_data_delivered(guest, peer), "the guest has accepted the RST")
        time.sleep(4)
        is_lost = not is_data_delivered(peer, guest)
        return is_lost, f"the peer's data after the idle period is {'dropped' if is_lost else 'delivered'}"


run_case(check_case, has_bridge=True)
