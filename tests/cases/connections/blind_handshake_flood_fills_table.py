#!/usr/bin/env python3
"""A blind flood of SYN and ACK pairs fills the table with established entries that stay for 5 days.

Trigger: the guest is a Linux stack that listens on a permitted port, with the default --max-connections. The peer sends a SYN
from each of 300,000 forged endpoints, and then an ACK with acknowledgement number 0 and a wrong checksum, which the guest
discards. The sender never sees a SYN-ACK.
Expected (docs/packets.md, Full table): no handshake completes, so the flood displaces its own entries.
Got: each ACK makes its entry established and unevictable. After the flood has ended, and although the guest has accepted no
connection, every new connection in either direction is dropped as table_full.
--control: the second packet is another SYN.
"""

import socket
import struct
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, SYN, TCP, compute_checksum
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule
from driver.sockets import create_listener, open_connection

ENDPOINT_COUNT, PORTS_PER_ADDRESS = 300_000, 250
ETHERNET_HEADER = bytes.fromhex((GUEST_MAC + PEER_MAC).replace(":", "") + "0800")


def build_frames(address_number, flags):
    addresses = bytes([198, 18]) + struct.pack("!H", address_number) + socket.inet_aton(GUEST_ADDRESS)
    ip_start = struct.pack("!BBHHHBB", 0x45, 0, 40, 0, 0, 64, TCP)
    headers = ETHERNET_HEADER + ip_start + compute_checksum(ip_start + addresses) + addresses
    for port in range(10000, 10000 + PORTS_PER_ADDRESS):
        tcp_start = struct.pack("!HHIIBBH", port, 80, 1000 + (flags == ACK), 0, 0x50, flags, 65535)
        checksum = compute_checksum(addresses + struct.pack("!HH", TCP, 20) + tcp_start)
        yield headers + tcp_start + (checksum if flags == SYN else bytes([checksum[0] ^ 0x55, checksum[1]])) + b"\0\0"


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(
            cluster,
            "guest",
            "host-0",
            [EGRESS_RULE, build_rule("web", 80, protocol="tcp")],
            GUEST_MAC,
            [f"{GUEST_ADDRESS}/24"],
        )
        run_shell(f"ip route add default via {PEER_ADDRESS}; sysctl -q net.ipv4.tcp_syncookies=1", "guest")
        guest_listener, peer_listener = (
            create_listener("guest", GUEST_ADDRESS, 80),
            create_listener("peer", PEER_ADDRESS, 443),
        )

        def count_opened_directions():
            return sum(
                open_connection(*end, timeout_s=3) is not None
                for end in (("peer", guest_listener), ("guest", peer_listener))
            )

        require(count_opened_directions() == 2, "a permitted connection did not open before the flood")
        sender = create_socket("peer", socket.SOCK_RAW, socket.AF_PACKET)
        sender.bind(("eth0", 0))
        for address_number in range(ENDPOINT_COUNT // PORTS_PER_ADDRESS):
            for flags in (SYN, SYN if IS_CONTROL else ACK):
                for frame in build_frames(address_number, flags):
                    sender.send(frame)
                time.sleep(0.002)
        time.sleep(5)
        socket_count = len(run_shell("ss -Htn state established", "guest").splitlines())
        opened_count = count_opened_directions()
        counters = cluster.run_local_command("host-0", "local", "counters", "guest")
        return opened_count < 2, (
            f"5 s after the flood, {opened_count} of 2 permitted connections opened; the table has "
            f"{counters['connections']} entries, the guest {socket_count} established sockets; "
            f"egress drops: {counters['egress']['dropped']}"
        )


run_case(check_case, has_bridge=True)
