#!/usr/bin/env python3
"""With every store node and relay dead for five leases, permitted traffic keeps flowing; a revocation works afterwards."""

from packet_driver import *

HOST_COUNT, OUTAGE_S = 90, 25  # Three racks.

frame, verdicts = build_tcp_frame(PEER_ADDRESS, VM_ADDRESS, 40000, 9), []
with start_cluster(host_count=HOST_COUNT, relay_count=3) as cluster:
    hosts = {f"web-{index}": f"host-{index}" for index in range(0, HOST_COUNT, 9)}
    for vm_id, host in hosts.items():
        cluster.create_vm(vm_id, host, [build_rule("probe", 9)])
    control_nodes = cluster.list_nodes("store") + cluster.list_nodes("relay")
    for node_id in control_nodes:
        cluster.signal_node(node_id, signal.SIGKILL)
    deadline = time.monotonic() + OUTAGE_S
    while time.monotonic() < deadline:
        verdicts += [cluster.is_forwarded(host, vm_id, frame) for vm_id, host in hosts.items()]
        time.sleep(0.02)
    for node_id in control_nodes:
        cluster.restart_node(node_id)
    cluster.find_leader()
    cluster.call_api("PATCH", "/v1/policies/acme.web-0", {"remove": ["probe"]})
    failures = ["forwarded after an acknowledged revocation"] * cluster.is_forwarded("host-0", "web-0", frame)
report_result(
    failures + ["traffic dropped"] * (not all(verdicts)), f"{sum(verdicts)} of {len(verdicts)} probes forwarded"
)
