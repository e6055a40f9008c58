#!/usr/bin/env python3
"""A connection that reuses the ports of an aborted download is tracked as reset, and is cut when it is idle.

Trigger: a Linux guest aborts a download and connects again from the same port at once, as an NFS client does. Old data is
still in flight, and the guest answers it with RSTs, which cross the new SYN-ACK. The handshake timeout is 2 s, not 60 s.
Expected (docs/packets.md): each new connection is established, so the server's data arrives after 4 s of idle time.
--control: the guest connects again from another port.
"""

import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import abort_connection, create_listener, is_data_delivered, open_connection

SOURCE_PORTS = range(20_000, 20_020)


def reconnect_during_download(listener, source_port):
    guest, peer = open_connection("guest", listener, source_port)
    peer.sendall(bytes(12_000))
    guest.recv(1)
    abort_connection(guest)
    pair = open_connection("guest", listener, 0 if IS_CONTROL else source_port, timeout_s=3)
    require(pair and is_data_delivered(*pair) and is_data_delivered(*pair[::-1]), "the new connection does not work")
    peer.close()
    return pair


def check_case():
    with DevCluster("--agent-argument=--tcp-handshake-timeout-seconds=2", host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        # A link of 100 Mbit/s keeps the old data in flight for 1 ms.
        run_shell("tc qdisc add dev guest-br root tbf rate 100mbit burst 2000 latency 100ms")
        listener = create_listener("peer", PEER_ADDRESS, 2049)
        pairs = [reconnect_during_download(listener, port) for port in SOURCE_PORTS]
        time.sleep(4)
        for guest, _ in pairs:
            guest.settimeout(0.2)
        lost_count = sum(not is_data_delivered(peer, guest) for guest, peer in pairs)
        return lost_count > 0, f"{lost_count} of {len(pairs)} idle connections are cut"


run_case(check_case, has_bridge=True)
