#!/usr/bin/env python3
"""Another tcx program that precedes `epochwall_guard` connects a guest to the host's own stack.

Trigger: a traffic monitor has attached a program to both hooks of a TAP before `port plug`. The program returns TCX_PASS (TC_ACT_OK),
which ends the chain.
Expected (docs/hypervisor.md, Filters): a port disconnects its interfaces from the host's stack. A refusal or a warning also counts.
Got: `port plug` succeeds without a warning. The guest has no egress rule, and its datagrams reach the host's sockets. The case also
gives the host a route to the guest through the TAP, with which the guest opens a TCP connection to a service of the host.
--head: the monitor attaches at the head of the chains after `port plug`, and the operator repeats `port plug`. The guest also loses
its permitted traffic, while the port's state is `open`.
--control: the program returns TCX_NEXT.
"""

import socket
import sys

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import (
    HOST,
    HOST_ADDRESS,
    TCX_HOOKS,
    TCX_NEXT,
    TCX_PASS,
    attach_tcx_program,
    can_connect,
    count_datagrams_at_host,
    get_port_state,
    plug_port,
    start_guest,
    try_plug_port,
)
from driver.rules import ECHO_RULE
from driver.sockets import is_guest_reachable, start_echo_server

IS_AT_HEAD, MANAGEMENT_PORT = "--head" in sys.argv, 2222


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster, socket.create_server(("", MANAGEMENT_PORT)):
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"ip address add {HOST_ADDRESS}/32 dev lo; ip tuntap add tap0 mode tap vnet_hdr")
        cluster.create_vm("guest", HOST, [ECHO_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        if IS_AT_HEAD:
            plug_port(cluster, "guest", "tap0")
        for direction in TCX_HOOKS:
            attach_tcx_program("tap0", direction, TCX_NEXT if IS_CONTROL else TCX_PASS, IS_AT_HEAD)
        if not try_plug_port(cluster, "guest", "tap0"):
            return False, "`port plug` has reported the conflict"
        start_guest("guest", "tap0")
        start_echo_server("guest")
        run_shell(f"ip route add {GUEST_ADDRESS} dev tap0")
        violations = []
        if not is_guest_reachable(5) and get_port_state(cluster, "guest") == "open":
            violations.append("the permitted port is unreachable, and the port's state is open")
        if datagram_count := count_datagrams_at_host("guest", "tap0"):
            violations.append(f"the host's stack received {datagram_count} of 10 datagrams without a rule")
        if can_connect("guest", HOST_ADDRESS, MANAGEMENT_PORT):
            violations.append(f"the guest connected to the host's TCP port {MANAGEMENT_PORT} without a rule")
        return violations


run_case(check_case, has_bridge=True)
