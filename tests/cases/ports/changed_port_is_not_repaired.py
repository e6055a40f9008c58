#!/usr/bin/env python3
"""Other programs change a port's interfaces, and the agent repairs nothing.

Trigger: each step changes a running port, and no `port` command follows.
Expected (docs/hypervisor.md, Repairs): the port passes permitted frames again, and the guest does not reach the host's stack.
--attach: the guest is a container whose veth has `tc` filters.
"""

import json
import sys

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_namespace, create_peer, create_uplink, run_shell
from driver.plugged_guests import (
    HOST,
    HOST_ADDRESS,
    TCX_HOOKS,
    TCX_PASS,
    attach_tcx_program,
    count_datagrams_at_host,
    create_plugged_guest,
    get_port,
    get_port_state,
)
from driver.rules import ECHO_RULE
from driver.sockets import is_guest_reachable, start_echo_server
from driver.waiting import poll_condition

IS_ATTACHED = "--attach" in sys.argv


def read_link(name):
    return json.loads(run_shell(f"ip -json -details link show {name}"))[0]


def create_guest(cluster):
    """Returns the uplink."""
    if not IS_ATTACHED:
        return create_plugged_guest(cluster, "guest", "tap0")["uplink"]
    create_namespace("guest", "tap0", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
    create_uplink("uplink")
    start_echo_server("guest")
    cluster.create_vm("guest", HOST, [ECHO_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
    cluster.run_local_command(HOST, "port", "attach", "guest", "--tap", "tap0", "--uplink", "uplink")
    return "uplink"


def attach_programs(*names):
    for name in names:
        for direction in TCX_HOOKS:
            attach_tcx_program(name, direction, TCX_PASS, is_first=True)


def recreate_bridge(cluster, peer):
    members = [link["ifname"] for link in json.loads(run_shell("ip -json link show master br0"))]
    run_shell(f"bridge link set dev {peer} isolated on")
    poll_condition(lambda: "isolated=1" in read_link(peer).get("ifalias", ""))
    states = []
    for command in ("ip link set br0 down", "ip link delete br0"):
        run_shell(command)
        states.append(get_port_state(cluster, "guest"))
    run_shell("ip link add br0 up type bridge mcast_snooping 0")
    for member in set(members) - {peer}:
        run_shell(f"ip link set {member} master br0")
    if states != ["port_down"] * 2:
        return f"the states while the bridge is down and deleted are {states}"
    if not poll_condition(lambda: read_link(peer)["linkinfo"].get("info_slave_data", {}).get("isolated")):
        return "the peer has not returned with its isolation"
    return None


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"ip address add {HOST_ADDRESS}/32 dev lo")
        uplink = create_guest(cluster)
        require(is_guest_reachable(), "the guest does not answer at the start")

        def change_link(script, is_repaired):
            run_shell(script)
            return None if poll_condition(is_repaired) else "it is not repaired"

        def has_filter(name):
            return "bytecode" in run_shell(f"tc filter show dev {name} ingress")

        accepting_filter = "tc filter add dev tap0 ingress pref 1 handle 2 bpf direct-action bytecode '1,6 0 0 0'"
        move = "ip netns add other; ip link set tap0 netns other; ip -n other link set tap0 netns $$"
        steps = {
            "the uplink's qdisc is deleted": lambda: change_link(
                f"tc qdisc delete dev {uplink} clsact", lambda: has_filter(uplink)
            ),
            "the guest joins the bridge": lambda: change_link(
                "ip link set tap0 master br0", lambda: "master" not in read_link("tap0")
            ),
            "the guest leaves the namespace": lambda: change_link(f"{move}; ip link set tap0 up", lambda: True),
        }
        if IS_ATTACHED:
            steps["the guest's qdisc is deleted"] = lambda: change_link(
                "tc qdisc delete dev tap0 clsact", lambda: has_filter("tap0")
            )
            steps["another filter comes first"] = lambda: change_link(accepting_filter, lambda: True)
        else:
            steps["the bridge is created again"] = lambda: recreate_bridge(cluster, uplink.replace("ewu", "ewb"))
        steps["tcx programs come first"] = lambda: attach_programs("tap0", uplink)
        for description, run_step in steps.items():
            fault = run_step()
            if not fault and not (poll_condition(lambda: get_port_state(cluster, "guest") == "open")):
                fault = f"the port has {get_port(cluster, 'guest')['disconnections']}"
            if not fault and count_datagrams_at_host("guest", "tap0"):
                fault = "the guest reaches the host's stack in the state open"
            if not fault and not is_guest_reachable():
                fault = "the guest does not answer in the state open"
            if fault:
                return [f"{description}: {fault}"]
        return []


run_case(check_case, has_bridge=True)
