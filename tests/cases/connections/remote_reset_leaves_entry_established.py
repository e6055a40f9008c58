#!/usr/bin/env python3
"""A remote RST that the guest accepts leaves the entry established, so closed connections fill the table.

Trigger: no fault. The guest sends a request while the peer sends a segment, so the two cross at the port. The peer then
closes with a RST (SO_LINGER 0) before the guest's delayed ACK. Both ends are Linux stacks; --max-connections is 64.
Expected (docs/packets.md, Connections): the RST has the sequence number that the VM expects, so the entry is closed: it is
evictable, and a new SYN with its ports is judged afresh.
Got: the entry stays established for 5 days. A denied inbound SYN with its ports reaches the guest, and once such entries
fill the table, every permitted connection is dropped as table_full although the guest has no open connection.
--control: the peer's segment does not cross the guest's.
"""

import select

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import abort_connection, create_listener, is_data_delivered, open_connection

MAX_CONNECTIONS = 64
ATTEMPT_COUNT = 4000


def run_exchange(guest, peer):
    for _ in range(3):
        require(is_data_delivered(guest, peer) and is_data_delivered(peer, guest), "a permitted connection lost data")
    guest.send(b"request")
    if IS_CONTROL:
        peer.recv(100)
        peer.send(b"notice")
    else:
        peer.send(b"notice")
        peer.recv(100)
    abort_connection(peer)
    poller = select.poll()
    poller.register(guest, select.POLLHUP)
    require(poller.poll(2000), "the guest's kernel did not accept the RST")
    guest.close()


def check_case():
    with DevCluster(f"--agent-argument=--max-connections={MAX_CONNECTIONS}") as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener, ports = create_listener("peer", PEER_ADDRESS, 443), []
        for port in range(20000, 20000 + ATTEMPT_COUNT):
            connection = open_connection("guest", listener, port, timeout_s=3)
            if connection is None:
                break
            run_exchange(*connection)
            ports.append(port)
        socket_count = len(run_shell("ss -Htan exclude syn-sent", "guest").splitlines())
        counters = cluster.run_local_command("host-0", "local", "counters", "guest")
        table_full_count = counters["egress"]["dropped"].get("table_full", 0)
        accepted_count = 0
        for port in ports[-10:]:
            with create_listener("guest", GUEST_ADDRESS, port) as guest_listener:
                accepted_count += open_connection("peer", guest_listener, 443, timeout_s=0.3) is not None
        return table_full_count > 0 or accepted_count > 0, (
            f"{len(ports)} of {ATTEMPT_COUNT} sequential connections opened; the guest has {socket_count} sockets; "
            f"{table_full_count} table_full drops; {accepted_count} of 10 denied inbound connections were accepted"
        )


run_case(check_case, has_bridge=True)
