#!/usr/bin/env python3
"""A tcx program that takes the head of a port's TAP opens the host's stack until the agent repairs the order.

Trigger: a monitor attaches a program that returns TCX_PASS while the agent is down.
Expected (docs/hypervisor.md, Filters): the port's interfaces stay disconnected from the host's stack.
Got: the host receives the guest's datagrams. tcx has no way to reserve the first position.
"""

from driver.addresses import PEER_ADDRESS, PEER_MAC
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import (
    HOST,
    HOST_ADDRESS,
    TCX_PASS,
    attach_tcx_program,
    count_datagrams_at_host,
    create_plugged_guest,
)
from driver.waiting import poll_condition


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"ip address add {HOST_ADDRESS}/24 dev br0")
        create_plugged_guest(cluster, "guest", "tap0")
        cluster.stop_nodes(HOST)
        attach_tcx_program("tap0", "ingress", TCX_PASS, is_first=True)
        is_open = poll_condition(lambda: count_datagrams_at_host("guest", "tap0") > 0)
        return is_open, f"the host's stack is {'open' if is_open else 'disconnected'}"


run_case(check_case, has_bridge=True)
