#!/usr/bin/env python3
"""A restarted agent forwards nothing until it has run `tc` five times for each kernel port.

Trigger: a host with PORT_COUNT kernel ports; SIGTERM and a start of its agent, as in `systemctl restart`.
Expected: traffic stops for about 100 ms (docs/operations.md). The limit of this script is MAX_OUTAGE_S.
Got: every VM of the host has no traffic for about 40 ms per port.
--control: the host has one port.
--last-port: the measured port is attached after all others.
"""

import itertools
import socket
import sys
import threading
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import build_rule
from driver.waiting import poll_condition

VM_COUNT, NIC_COUNT = 20, 16
PORT_COUNT = VM_COUNT * NIC_COUNT
MAX_OUTAGE_S = 1
# Ports are attached in the order of their VMs' ids.
GUEST = "web" if "--last-port" in sys.argv else "guest"


def attach_ports(cluster):
    for vm_index in range(VM_COUNT):
        vm, nics = f"vm-{vm_index}", [f"nic-{index}" for index in range(1, NIC_COUNT)]
        cluster.call_api(
            "PUT",
            f"/v1/vms/{vm}",
            {
                "tenant": "acme",
                "policies": [],
                "source_check": False,
                "additional_nics": [{"id": nic, "source_check": False} for nic in nics],
            },
        )
        cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
        for nic_index, nic_options in enumerate([[], *(["--nic", nic] for nic in nics)]):
            tap, uplink = f"tap{vm_index}-{nic_index}", f"up{vm_index}-{nic_index}"
            run_shell(f"ip tuntap add {tap} mode tap; ip link add {uplink} up type veth peer name {uplink}-br")
            cluster.run_local_command("host-0", "port", "attach", vm, *nic_options, "--tap", tap, "--uplink", uplink)


def check_case():
    with DevCluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"ip neighbor add {GUEST_ADDRESS} lladdr {GUEST_MAC} dev eth0", "peer")
        create_guest(
            cluster, GUEST, "host-0", [build_rule("echo", 7, "allow-stateless")], GUEST_MAC, [f"{GUEST_ADDRESS}/24"]
        )
        if not IS_CONTROL:
            attach_ports(cluster)
        receiver, sender = (
            create_socket(GUEST, socket.SOCK_DGRAM, timeout_s=None),
            create_socket("peer", socket.SOCK_DGRAM),
        )
        receiver.bind(("", 7))
        arrival_times = []

        def receive_datagrams():
            while receiver.recv(16):
                arrival_times.append(time.monotonic())

        def send_datagrams():
            while sender.sendto(b"data", (GUEST_ADDRESS, 7)):
                time.sleep(0.005)

        for function in (receive_datagrams, send_datagrams):
            threading.Thread(target=function, daemon=True).start()
        require(poll_condition(lambda: arrival_times), "the guest receives nothing before the restart")
        cluster.restart_agent("host-0")
        cluster.wait_for_gate("host-0", GUEST, 90)
        ready_time = time.monotonic()
        require(
            poll_condition(lambda: arrival_times[-1] > ready_time + 0.5), "the guest receives nothing after the restart"
        )
        outage_s = max(later - earlier for earlier, later in itertools.pairwise(arrival_times))
        return outage_s > MAX_OUTAGE_S, f"the restart stopped permitted traffic for {outage_s:.2f} s"


run_case(check_case, has_bridge=True)
