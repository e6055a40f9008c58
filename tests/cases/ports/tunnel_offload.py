#!/usr/bin/env python3
"""TCP inside VXLAN reaches a VM behind a veth uplink at 1% of an unfiltered machine's rate or more. Needs root."""

import contextlib
import threading
import time

from driver.addresses import VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.guests import create_guest
from driver.namespaces import create_bridge, create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule

DURATION_S = 3


def measure_rate_mbit(namespace, address, network_id):
    """Returns the rate that `namespace` receives from the peer through VXLAN network `network_id`."""
    for name, remote, index in (("peer", address, 1), (namespace, "10.0.0.1", 2)):
        run_shell(
            f"""ip link add vxlan{network_id} up type vxlan id {network_id} remote {remote} dstport 4789 dev eth0
                      ip address add 10.{network_id}.0.{index}/24 dev vxlan{network_id}""",
            name,
        )
    listener, sender = create_socket(namespace), create_socket("peer")
    listener.bind(("", 80))
    listener.listen()
    sender.connect((f"10.{network_id}.0.2", 80))
    deadline, byte_count = time.monotonic() + DURATION_S, 0

    def send_data():
        with contextlib.suppress(OSError):
            while time.monotonic() < deadline:
                sender.sendall(bytes(1 << 18))

    threading.Thread(target=send_data).start()
    with listener.accept()[0] as receiver, contextlib.suppress(TimeoutError):
        receiver.settimeout(1)
        while time.monotonic() < deadline:
            byte_count += len(receiver.recv(1 << 20))
    return byte_count * 8 / DURATION_S / 1e6


def check_case():
    create_bridge()
    create_peer("peer", "52:54:00:00:00:01", ["10.0.0.1/24"])
    create_peer("reference", "52:54:00:00:00:02", ["10.0.0.2/24"])
    with DevCluster() as cluster:
        rules = [build_rule("vxlan", 4789), EGRESS_RULE]
        create_guest(cluster, "node", "host-0", rules, "52:54:00:00:00:05", [f"{VM_ADDRESS}/24"])
        filtered_rate = measure_rate_mbit("node", VM_ADDRESS, 7)
        reference_rate = measure_rate_mbit("reference", "10.0.0.2", 8)
    failures = ["tunneled TCP stalls"] if filtered_rate < reference_rate / 100 else []
    return bool(failures), "; ".join(
        [*failures, f"{filtered_rate:.1f} Mbit/s through the port, {reference_rate:.0f} Mbit/s unfiltered"]
    )


run_case(check_case)
