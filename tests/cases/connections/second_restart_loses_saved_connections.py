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

from packet_driver import EGRESS_RULE, create_guest, create_peer, start_configured_cluster, wait_until
from packets_driver import (
    GUEST_ADDRESS,
    GUEST_MAC,
    IS_CONTROL,
    PEER_ADDRESS,
    PEER_MAC,
    create_listener,
    get_local_status,
    is_data_delivered,
    open_connection,
    require,
    restart_agent,
    run_check,
    start_node,
    stop_node,
    take_over_agent,
    wait_for_gate,
)

HOST = "host-0"


def signal_stores(cluster, signal_number):
    for store in cluster.list_nodes("store"):
        cluster.signal_node(store, signal_number)


def check():
    with start_configured_cluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", HOST, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener, lost_kinds = create_listener("peer", PEER_ADDRESS, 443), []
        second_restarts = {
            "SIGTERM": lambda: restart_agent(cluster, HOST),
            "takeover": lambda: take_over_agent(cluster, HOST),
            "SIGKILL": lambda: restart_agent(cluster, HOST, signal.SIGKILL),
        }
        for kind, restart_again in second_restarts.items():
            guest, peer = open_connection("guest", listener, timeout_s=4)
            require(is_data_delivered(peer, guest), "a permitted connection lost data")
            stopped_at = time.monotonic()
            stop_node(cluster, HOST)
            signal_stores(cluster, signal.SIGSTOP)
            start_node(cluster, HOST)
            require(wait_until(lambda: get_local_status(cluster, HOST)), "the agent did not start")
            if not IS_CONTROL:
                restart_again()
            signal_stores(cluster, signal.SIGCONT)
            wait_for_gate(cluster, HOST, "guest")
            print(f"{kind}: the gate reopened after {time.monotonic() - stopped_at:.2f} s")
            require(open_connection("guest", listener, timeout_s=4), "the port does not forward a new connection")
            lost_kinds += [kind] * (not is_data_delivered(peer, guest))
        return bool(lost_kinds), f"second restarts that lost the connection: {lost_kinds}"


run_check(check)
