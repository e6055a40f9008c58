#!/usr/bin/env python3
"""Recovery: the gate of a running VM must reopen without operator action after its agent restarts during pre-copy.

The VM `control` is on the same host and is not migrating.
"""

import signal

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

TIMEOUT_SECONDS = 30


def check_case():
    with Cluster() as cluster:
        for vm in ("web", "control"):
            cluster.create_vm(vm, "host-0", [build_rule("ssh", 22)])
        cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        print(
            "seconds until `control` forwards:",
            wait_until(lambda: cluster.is_forwarded("host-0", "control", 22), TIMEOUT_SECONDS),
        )
        outage_seconds = wait_until(
            lambda: any(cluster.is_forwarded(host, "web", 22) for host in cluster.hosts), TIMEOUT_SECONDS
        )
        print("migration:", cluster.call_api("GET", "/v1/vms/web")["migration"])
    return (
        outage_seconds is None,
        f"seconds for which no host forwards (observed for {TIMEOUT_SECONDS}): {outage_seconds or TIMEOUT_SECONDS:.1f}",
    )


run_case(check_case)
