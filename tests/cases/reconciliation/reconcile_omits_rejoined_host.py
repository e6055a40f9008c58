#!/usr/bin/env python3
"""`cluster reconcile` exits with 0 and names no host, while a host that the backup lacks is cut off with its VM. Its relay still runs.

Trigger: the host is removed before the backup, as for a repair. It joins again afterwards, gets a VM, and is cut off during the restore.
--second-restore: instead, the backup is restored twice, and the host first joins between the two restores.
Expected (docs/operations.md, Reconcile): exit code 1 while "a host did not report"; and step 9: "If one returns later, `cluster status`
asks for this step again".
Got: exit code 0.
--control: the host has never been in the cluster before the backup, which is restored once.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

HAS_SECOND_RESTORE = "--second-restore" in sys.argv
IS_REMOVED = not (IS_CONTROL or HAS_SECOND_RESTORE)
HOST = "host-1"


def list_violations():
    with Cluster(store_count=1, relay_count=1, host_count=1 + IS_REMOVED, witness_count=3, lease_ms=2000) as cluster:
        cluster.create_vm("old", "host-0", [ALLOW_RULE])
        if IS_REMOVED:
            cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
            remove_host = lambda: cluster.run_cli("host", "remove", HOST).returncode == 0
            require(wait_until(remove_host, 20) is not None, f"{HOST} was not removed")
        backup_file = cluster.take_backup("backup")
        if HAS_SECOND_RESTORE:
            cluster.restore_backup(backup_file, "--confirm-stopped")
            cluster.wait_until_ready()
        cluster.start_nodes(HOST) if IS_REMOVED else cluster.add_host()
        cluster.wait_until_ready()
        cluster.call_api("PUT", "/v1/vms/new", {"tenant": "acme", "policies": ["acme.old"]})
        cluster.call_api("POST", "/v1/vms/new/place", {"host": HOST})
        cluster.isolate_nodes(HOST)
        cluster.restore_backup(backup_file, "--confirm-stopped")
        cluster.wait_until_ready(live_host_count=1)
        result = cluster.run_reconciliation()
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        violations = [f"reconcile exited with 0 although {HOST} did not report"] * (result.returncode == 0)
        cluster.block_links([])
        cluster.wait_until_ready()
        require(not cluster.is_forwarded(HOST, "new", ALLOWED_PORT), "the VM has traffic without a reconciliation")
        is_review_open = "--accept-lost-changes" in cluster.run_client("cluster", "status").stdout
        return violations + [f"the review stays closed after {HOST} has returned"] * (not is_review_open)


run_case(list_violations)
