#!/usr/bin/env python3
"""A table whose loss began shortly before a restore drops new UDP flows, although its host has had the earlier rules.

Trigger: an agent crashes and loses its runtime directory, and its VM's gate reopens. A backup is restored within 3 minutes.
--control: the agent keeps its runtime directory.
Expected (P6): no rule has ever allowed the reverse, so a new flow is forwarded. Got: `connection_revoked`.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

PORT = 5000


def list_violations():
    with Cluster(
        relay_count=0, host_count=1, witness_count=3, lease_ms=2000, has_runtime_directories=True, settle_seconds=1
    ) as cluster:

        def open_flow(remote_port):
            require(wait_until(lambda: cluster.send_probe("host-0", "vm", PORT + 1)[1], 30) is not None, "no open gate")
            return cluster.send_probe("host-0", "vm", PORT, remote_port=remote_port)[0]

        cluster.create_vm("vm", "host-0", [build_rule("udp", PORT)])
        backup_file = cluster.take_backup("backup")
        cluster.stop_nodes("host-0")
        cluster.clear_runtime_directories(*["host-0"] * (not IS_CONTROL))
        cluster.start_nodes("host-0")
        require(open_flow(1) == 0, "the flow was dropped before the restore")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        verdict = open_flow(2)
        return [f"a new flow that the rules permit got verdict {verdict}"] * (verdict != 0)


run_case(list_violations)
