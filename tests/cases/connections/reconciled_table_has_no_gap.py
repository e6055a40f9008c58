#!/usr/bin/env python3
"""A reconciliation passes the loss of the backup's host on to the host that has the VM's whole table.

Trigger: a VM migrates after a backup. The backup is restored, its gates open, and `cluster reconcile` moves the VM back.
Expected: a new outbound UDP flow is forwarded. --control: the backup is taken after the migration.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until


def list_violations():
    with Cluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def wait_for_gate(host):
            is_open = wait_until(lambda: cluster.send_probe(host, "vm", 5000, EGRESS)[1], 30) is not None
            require(is_open, f"the gate on {host} did not open")

        cluster.create_vm("vm", "host-0", [build_rule("service", 5002), EGRESS_RULE])
        backup_file = cluster.take_backup("before")
        cluster.migrate_vm("vm", "host-1")
        require(cluster.send_probe("host-1", "vm", 4999, EGRESS)[0] == FORWARDED, "no flow opened")
        # host-0 drops its table once the store has removed its grant.
        time.sleep(2)
        cluster.restore_backup(
            cluster.take_backup("after") if IS_CONTROL else backup_file, "--confirm-stopped", "--resume-with-old-rules"
        )
        cluster.wait_until_ready()
        wait_for_gate("host-1" if IS_CONTROL else "host-0")
        require(cluster.run_reconciliation().returncode == 0, "the reconciliation failed")
        wait_for_gate("host-1")
        verdict = cluster.send_probe("host-1", "vm", 5001, EGRESS)[0]
        return [f"host-1 drops a new outbound flow with reason {verdict}"] * (verdict != FORWARDED)


run_case(list_violations)
