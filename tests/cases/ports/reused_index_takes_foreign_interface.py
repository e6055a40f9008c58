#!/usr/bin/env python3
"""The agent takes an unrelated interface for a port's deleted TAP, cuts it off, and connects it to the VM's network.

Trigger: a plugged TAP is deleted, as when its QEMU ends. An interface then moves into the host's network namespace, as the host end
of a container's veth does. The kernel keeps its index if that is free, and it equals that of the deleted TAP.
Expected (docs/hypervisor.md, Port state and Repairs): the port stays `port_down`, and the agent changes no other interface.
--control: the interface has another index.
"""

import json
import socket
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import HOST, can_connect, get_port, get_port_state, plug_port
from driver.rules import ECHO_RULE
from driver.sockets import is_guest_reachable, start_echo_server

HOST_ADDRESS, HOST_PORT = "172.17.0.1", 8080


def read_link(name):
    return json.loads(run_shell(f"ip -json link show {name}"))[0]


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        cluster.create_vm("guest", HOST, [ECHO_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        plug_port(cluster, "guest", "tap0")
        index = read_link("tap0")["ifindex"] + (100 if IS_CONTROL else 0)
        run_shell(f"""ip link delete tap0; ip link add containers up type bridge; ip address add {HOST_ADDRESS}/24 dev containers
                      ip netns add container; ip -n container link set lo up""")
        # The kernel allocates the indexes of the container's namespace in sequence.
        for number in range(index):
            run_shell(f"ip link add filler{number} type bridge", "container")
            if json.loads(run_shell(f"ip -json link show filler{number}", "container"))[0]["ifindex"] == index - 1:
                break
        run_shell("""ip -n container link add eth0 type veth peer name veth-host; ip -n container link set veth-host netns $$
                     ip link set veth-host up master containers
                     ip -n container link set eth0 up; ip -n container address add 172.17.0.2/24 dev eth0""")
        require(read_link("veth-host")["ifindex"] == index, "veth-host has another index")
        time.sleep(4)
        violations = []
        with socket.create_server((HOST_ADDRESS, HOST_PORT)):
            if not can_connect("container", HOST_ADDRESS, HOST_PORT):
                violations.append(
                    f"the container has lost its network; its master is {read_link('veth-host').get('master')}"
                )
        port, state = get_port(cluster, "guest"), get_port_state(cluster, "guest")
        if port["tap"] != "tap0" or state != "port_down":
            violations.append(f"the VM's port has the interface {port['tap']} and the state {state}")
        run_shell(f"ip link set eth0 address {GUEST_MAC}; ip address add {GUEST_ADDRESS}/24 dev eth0", "container")
        start_echo_server("container")
        if is_guest_reachable():
            violations.append("the container answers the VM's clients at the VM's address")
        return violations


run_case(check_case, has_bridge=True)
