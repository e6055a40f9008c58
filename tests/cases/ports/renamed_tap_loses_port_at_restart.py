#!/usr/bin/env python3
"""A port whose TAP was renamed works until the agent's next start, and then does not return.

Trigger: a plugged TAP gets another name, and keeps its index. Later the agent is stopped and started.
Expected (docs/hypervisor.md, Ports and Restarts): a restarted agent attaches its ports again.
Got: the guest has no traffic until an operator intervenes, and `port list` says that the device does not exist.
--down: the renamed TAP is set down, without a restart. Expected (Port state): `port_down`. Got: `open`.
--control: the TAP keeps its name.
"""

import sys

from driver.addresses import PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import HOST, create_plugged_guest, get_port, get_port_state
from driver.sockets import is_guest_reachable


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_plugged_guest(cluster, "guest", "tap0")
        name = "tap0" if IS_CONTROL else "tap-web"
        run_shell(f"ip link set tap0 down; ip link set tap0 name {name}; ip link set {name} up")
        require(is_guest_reachable(), "the guest does not answer after the rename")
        if "--down" in sys.argv:
            run_shell(f"ip link set {name} down")
            state = get_port_state(cluster, "guest")
            return state != "port_down", f"{name} is down, and the port's state is {state}"
        cluster.restart_agent(HOST)
        cluster.wait_for_gate(HOST, "guest")
        if is_guest_reachable(12):
            return False, "the port has returned"
        return True, f"the guest is unreachable 12 s after the restart: {get_port(cluster, 'guest')['disconnections']}"


run_case(check_case, has_bridge=True)
