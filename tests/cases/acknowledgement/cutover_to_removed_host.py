#!/usr/bin/env python3
"""`host remove` accepts the target of an undecided migration, and a cutover then places the VM on the removed host.

Trigger: a migration to host-1 is staged, host-1's agent is stopped, and the source's agent restarts, so that the VM
returns to host-0 with `recovered_migration_epoch` set. The operator removes host-1. The orchestrator then cuts over.
Expected: 409 `host-in-use` for the removal ("while it has ... an undecided migration", docs/api.md), or a refused cutover.
Got: the removal is 200 and the cutover commits. host-0 closes the gate, and the VM names a host that is 404.
--control leaves out the restart of the source's agent.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until


def cut_over_after_removal():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
            cluster.start_nodes("host-0")
        if wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 20) is None:
            raise RuntimeError("host-0 did not forward within 20 s")
        removal_status, _ = cluster.send_request("DELETE", "/v1/hosts/host-1")
        if removal_status == 409:
            return False, "the removal of host-1 was refused with 409"
        cutover_status, _ = cluster.send_request(
            "POST", "/v1/vms/vm/migration/cutover?timeout_ms=3000", {"epoch": epoch}
        )
        host = cluster.call_api("GET", "/v1/vms/vm")["host"]
        host_status, _ = cluster.send_request("GET", f"/v1/hosts/{host}")
        return host_status == 404, (
            f"removal {removal_status}, cutover {cutover_status}; the VM is placed on {host}, whose GET is "
            f"{host_status}; host-0 forwards: {cluster.is_forwarded('host-0', 'vm', ALLOWED_PORT)}"
        )


run_case(cut_over_after_removal)
