#!/usr/bin/env python3
"""Between Linux stacks that lose packets, live connections stay established and reset ones close.

Trigger: the bridge loses 4% of the frames. In both directions of opening, the peer resets half of the
connections in the middle of a download. The handshake timeout is 2 s.
Expected: 6 s later the idle connections still deliver data, and no denied packet passes on the ports of one that the guest
has seen reset. --control: no loss.
"""

import select
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_tcp_frame
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE, build_rule
from driver.sockets import abort_connection, create_listener, is_data_delivered, open_connection

CONNECTION_COUNT, SERVICE_PORT = 200, 80


def abort_download(guest, peer, byte_count):
    """Returns whether the guest has accepted the RST, which can be lost."""
    peer.setblocking(False)
    while byte_count > 0:
        readable, writable, _ = select.select([guest], [peer], [], 20)
        require(readable or writable, "a permitted download stalled")
        if writable:
            peer.send(bytes(20_000))
        if readable:
            byte_count -= len(guest.recv(1 << 20))
    abort_connection(peer)
    poller = select.poll()
    poller.register(guest, select.POLLHUP)
    return bool(poller.poll(300))


def is_tracked(cluster, origin, guest_port, peer_port):
    """Sends a segment against the direction of opening, which no rule allows."""
    ends = (PEER_ADDRESS, GUEST_ADDRESS, peer_port, guest_port)
    if origin == "peer":
        ends = (GUEST_ADDRESS, PEER_ADDRESS, guest_port, peer_port)
    frame = bytes.fromhex(GUEST_MAC.replace(":", "")) * 2 + build_tcp_frame(*ends, ACK)[12:]
    return cluster.get_verdict("host-0", "guest", frame, EGRESS if origin == "peer" else INGRESS) == "forwarded"


def check_case():
    with DevCluster("--agent-argument=--tcp-handshake-timeout-seconds=2") as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        rules = [
            {**EGRESS_RULE, "protocol": "tcp", "destination_ports": 443},
            build_rule("web", SERVICE_PORT, protocol="tcp"),
        ]
        create_guest(cluster, "guest", "host-0", rules, GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listeners = {
            "guest": create_listener("peer", PEER_ADDRESS, 443),
            "peer": create_listener("guest", GUEST_ADDRESS, SERVICE_PORT),
        }
        idle_connections, reset_connections = [], []
        connections = [
            (origin, open_connection(origin, listener))
            for _ in range(CONNECTION_COUNT // 2)
            for origin, listener in listeners.items()
        ]
        require(all(pair for _, pair in connections), "a permitted connection did not open")
        if not IS_CONTROL:
            run_shell("""nft add table bridge loss
                         nft add chain bridge loss forward '{ type filter hook forward priority 0; }'
                         nft add rule bridge loss forward ip protocol tcp numgen random mod 100 '<' 4 drop""")
        for index, (origin, pair) in enumerate(connections):
            guest, peer = pair if origin == "guest" else reversed(pair)
            ports = guest.getsockname()[1], peer.getsockname()[1]
            if index % 4 < 2:
                idle_connections.append((guest, peer))
            elif abort_download(guest, peer, index * 2000):
                reset_connections.append((origin, *ports))
        require(len(reset_connections) > CONNECTION_COUNT // 4, "the guest accepted too few resets")
        run_shell("nft flush ruleset")
        time.sleep(6)
        tracked_count = sum(is_tracked(cluster, *connection) for connection in reset_connections)
        lost_count = sum(not (is_data_delivered(*pair) and is_data_delivered(*pair[::-1])) for pair in idle_connections)
        return tracked_count + lost_count > 0, (
            f"{tracked_count} of {len(reset_connections)} reset connections are still tracked, "
            f"and {lost_count} of {len(idle_connections)} idle ones are lost"
        )


run_case(check_case, has_bridge=True)
