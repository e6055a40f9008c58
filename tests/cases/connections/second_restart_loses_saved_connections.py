#!/usr/bin/env python3
"""A second restart before the gate has reopened discards the connections that a graceful stop saved.

Trigger: the agent is stopped with SIGTERM and started. It is restarted once more before its gate opens, here during a store
pause of under a second. The second restart is SIGTERM, a takeover and SIGKILL in turn.
Expected (docs/promises.md, Connections; docs/hypervisor.md, Restarts): the guest's TCP connection continues, because the
gate reopens within 60 s at the same epoch.
Got: the peer's segments are dropped as no_matching_rule after each kind of second restart.
--control: the same store pause without the second restart.
"""

import signal
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection
from driver.waiting import poll_condition

HOST = "host-0"


def signal_stores(cluster, signal_number):
    for store in cluster.list_nodes("store"):
        cluster.signal_nodes(signal_number, store)


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", HOST, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener, lost_kinds = create_listener("peer", PEER_ADDRESS, 443), []
        second_restarts = {
            "SIGTERM": lambda: cluster.restart_agent(HOST),
            "takeover": lambda: cluster.take_over_agent(HOST),
            "SIGKILL": lambda: cluster.restart_agent(HOST, signal.SIGKILL),
        }
        for kind, restart_again in second_restarts.items():
            guest, peer = open_connection("guest", listener, timeout_s=4)
            require(is_data_delivered(peer, guest), "a permitted connection lost data")
            stopped_at = time.monotonic()
            cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
            signal_stores(cluster, signal.SIGSTOP)
            cluster.start_nodes(HOST)
            require(poll_condition(lambda: cluster.get_local_status(HOST)), "the agent did not start")
            if not IS_CONTROL:
                restart_again()
            signal_stores(cluster, signal.SIGCONT)
            cluster.wait_for_gate(HOST, "guest")
            print(f"{kind}: the gate reopened after {time.monotonic() - stopped_at:.2f} s")
            require(open_connection("guest", listener, timeout_s=4), "the port does not forward a new connection")
            lost_kinds += [kind] * (not is_data_delivered(peer, guest))
        return bool(lost_kinds), f"second restarts that lost the connection: {lost_kinds}"


run_case(check_case, has_bridge=True)
