#!/usr/bin/env python3
"""With every store node and relay dead for five leases, permitted traffic keeps flowing; a revocation works afterwards."""

import signal
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import build_tcp_frame
from driver.rules import build_rule

HOST_COUNT, OUTAGE_S = 90, 25  # Three racks.


def check_case():
    frame, verdicts = build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 40000, 9), []
    with DevCluster(host_count=HOST_COUNT, relay_count=3) as cluster:
        hosts = {f"web-{index}": f"host-{index}" for index in range(0, HOST_COUNT, 9)}
        for vm_id, host in hosts.items():
            cluster.create_vm(vm_id, host, [build_rule("probe", 9, "allow-stateless", protocol="tcp")])
        control_nodes = cluster.list_nodes("store") + cluster.list_nodes("relay")
        for node_id in control_nodes:
            cluster.signal_nodes(signal.SIGKILL, node_id)
        deadline = time.monotonic() + OUTAGE_S
        while time.monotonic() < deadline:
            verdicts += [cluster.is_frame_forwarded(host, vm_id, frame) for vm_id, host in hosts.items()]
            time.sleep(0.02)
        for node_id in control_nodes:
            cluster.start_nodes(node_id)
        cluster.find_leader()
        cluster.call_api("PATCH", "/v1/policies/acme.web-0", {"remove": ["probe"]})
        failures = ["forwarded after an acknowledged revocation"] * cluster.is_frame_forwarded("host-0", "web-0", frame)
    failures = failures + ["traffic dropped"] * (not all(verdicts))
    return bool(failures), "; ".join([*failures, f"{sum(verdicts)} of {len(verdicts)} probes forwarded"])


run_case(check_case)
