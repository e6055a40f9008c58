#!/usr/bin/env python3
"""Concurrent `port detach` commands block the agent's event thread until the host's lease expires.

Trigger: PORT_COUNT kernel ports of other VMs are detached at once, as in the clean-up after an evacuation.
Expected (P6; docs/hypervisor.md: "The agent serves port commands one at a time"): a VM that stays loses no traffic.
Got: its traffic stops for seconds.
--control: the same commands, one after the other.
"""

import concurrent.futures
import itertools
import socket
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

PORT_COUNT = 120
MAX_OUTAGE_S = 0.5


def detach_port(socket_path, vm):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        connection.sendall(f"DELETE /v1/ports/{vm} HTTP/1.1\r\nHost: agent\r\n\r\n".encode())
        require(connection.recv(4096).startswith(b"HTTP/1.1 200"), f"the port of {vm} was not detached")


def check_case():
    with DevCluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"ip neighbor add {GUEST_ADDRESS} lladdr {GUEST_MAC} dev eth0", "peer")
        create_guest(
            cluster, "guest", "host-0", [build_rule("echo", 7, "allow-stateless")], GUEST_MAC, [f"{GUEST_ADDRESS}/24"]
        )
        vms = [f"vm-{index}" for index in range(PORT_COUNT)]
        for index, vm in enumerate(vms):
            run_shell(
                f"ip tuntap add tap{index} mode tap; ip link set tap{index} up; ip link add up{index} up type veth peer name up{index}-br"
            )
            cluster.run_local_command("host-0", "port", "attach", vm, "--tap", f"tap{index}", "--uplink", f"up{index}")
        receiver, sender = (
            create_socket("guest", socket.SOCK_DGRAM, timeout_s=None),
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
        require(poll_condition(lambda: arrival_times), "the guest receives nothing at the start")
        socket_path, start_time = f"{cluster.nodes['host-0']['data_directory']}/agent.sock", time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else PORT_COUNT) as executor:
            list(executor.map(lambda vm: detach_port(socket_path, vm), vms))
        end_time = time.monotonic()
        require(poll_condition(lambda: arrival_times[-1] > end_time + 1), "the guest receives nothing at the end")
        outage_s = max(later - earlier for earlier, later in itertools.pairwise(arrival_times))
        lapse_count = sum(
            path.read_text().count("lease renewed after it had run out")
            for path in cluster.directory.rglob("*.log")
            if path.is_file() and "host-0" in str(path)
        )
        return outage_s > MAX_OUTAGE_S, (
            f"the detaches took {end_time - start_time:.1f} s, another VM's traffic stopped for {outage_s:.2f} s, "
            f"and the agent logged {lapse_count} expired leases"
        )


run_case(check_case, has_bridge=True)
