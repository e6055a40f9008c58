#!/usr/bin/env python3
"""A host that had no lease at one restore is still outdated at the next, so its lost quarantine is not applied.

Trigger: host-0 is cut off during a first restore, returns, and is reconciled. It then runs without a fault. After a new backup its
VM is quarantined, and that backup is restored.
Expected (docs/operations.md, Reconcile): host-0 kept its lease until the second outage, so `cluster reconcile` applies the
quarantine and exits with 0. --control: host-0 is not cut off during the first restore.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def run_reconcile(cluster, *flags):
    result = cluster.run_reconciliation(*flags)
    print(result.stderr, result.stdout, f"exit code {result.returncode}\n")
    return result.returncode


def list_violations():
    with Cluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("first-backup")
        if not IS_CONTROL:
            cluster.isolate_nodes("host-0")
        time.sleep(2 * cluster.lease)
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.block_links([])
        cluster.wait_until_ready()
        require(run_reconcile(cluster, "--ignore-unreported-hosts") == 0, "the first restore was not reconciled")

        backup_file = cluster.take_backup("second-backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        exit_codes = [run_reconcile(cluster), run_reconcile(cluster, "--ignore-unreported-hosts")]
        violations = [f"the exit codes are {exit_codes}"] * any(exit_codes)
        return violations + ["host-0 forwards for the quarantined VM"] * cluster.is_forwarded("host-0", "web", 1000)


run_case(list_violations)
