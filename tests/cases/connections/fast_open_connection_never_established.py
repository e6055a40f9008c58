#!/usr/bin/env python3
"""A TCP Fast Open connection that loses one segment keeps the handshake timeout, and is cut when it is idle.

Trigger: a Linux guest connects with data in its SYN, which the server does not accept. It sends a second segment, and
the network loses the first one once. All data arrives and is acknowledged. The handshake timeout is 2 s, not 60 s.
Expected (docs/packets.md): the connection is established, so the server's data arrives after 4 s of idle time.
--inbound: the guest is the Fast Open server, and its first two segments leave before the handshake's ACK arrives.
--control: the same loss without Fast Open. --no-loss: Fast Open without the loss.
"""

import socket
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule
from driver.sockets import create_listener, is_data_delivered

IS_INBOUND, HAS_LOSS = "--inbound" in sys.argv, "--no-loss" not in sys.argv
SERVICE_PORT, FIRST_SEGMENT, SECOND_SEGMENT = 443, bytes(300), bytes(100)
# The client bit and the server bit of net.ipv4.tcp_fastopen, each with its bit for needing no cookie.
FAST_OPEN_CLIENT, FAST_OPEN_SERVER = 0x5, 0x602


def drop_first_match(condition):
    run_shell(f"nft add rule bridge loss forward '{condition} numgen inc mod 1000000 0 counter drop'")


def connect_client(namespace, listener, data):
    client = create_socket(namespace)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.settimeout(None)
    if IS_CONTROL:
        client.connect(listener.getsockname())
        client.sendall(data)
    else:
        client.sendto(data, socket.MSG_FASTOPEN, listener.getsockname())
    client.settimeout(3)
    return client


def accept_client(listener):
    server = listener.accept()[0]
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    server.settimeout(3)
    return server


def check_case():
    with DevCluster("--agent-argument=--tcp-handshake-timeout-seconds=2", host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        rule = build_rule("web", SERVICE_PORT, protocol="tcp") if IS_INBOUND else EGRESS_RULE
        create_guest(cluster, "guest", "host-0", [rule], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        run_shell("""nft add table bridge loss
                     nft add chain bridge loss forward '{ type filter hook forward priority 0; }'""")
        if HAS_LOSS:
            drop_first_match(f"ip saddr {GUEST_ADDRESS} tcp flags & syn == 0 ip length > 300")
        run_shell(f"sysctl -q net.ipv4.tcp_fastopen={FAST_OPEN_CLIENT}", "peer" if IS_INBOUND else "guest")
        if IS_INBOUND:
            run_shell(f"sysctl -q net.ipv4.tcp_fastopen={FAST_OPEN_SERVER}", "guest")
            # Stands for a round trip that is longer than the server's response time.
            drop_first_match(f"ip saddr {PEER_ADDRESS} tcp flags == ack")
            listener = create_listener("guest", GUEST_ADDRESS, SERVICE_PORT)
            peer = create_socket("peer")
            peer.setblocking(False)
            try:
                if IS_CONTROL:
                    peer.connect(listener.getsockname())
                else:
                    peer.sendto(b"x", socket.MSG_FASTOPEN, listener.getsockname())
            except BlockingIOError:
                pass
            peer.settimeout(3)
            guest = accept_client(listener)
            guest.sendall(FIRST_SEGMENT)
        else:
            listener = create_listener("peer", PEER_ADDRESS, SERVICE_PORT)
            guest = connect_client("guest", listener, FIRST_SEGMENT)
        guest.sendall(SECOND_SEGMENT)
        if not IS_INBOUND:
            peer = accept_client(listener)
        remaining_count = len(FIRST_SEGMENT + SECOND_SEGMENT)
        while remaining_count:
            remaining_count -= len(peer.recv(remaining_count))
        require("packets 0 " not in run_shell("nft list ruleset"), "a loss rule of the bridge dropped no segment")
        time.sleep(4)
        is_delivered = is_data_delivered(guest, peer) if IS_INBOUND else is_data_delivered(peer, guest)
        return (
            not is_delivered,
            f"the server's data was {'delivered' if is_delivered else 'dropped'} after 4 s of idle time",
        )


run_case(check_case, has_bridge=True)
