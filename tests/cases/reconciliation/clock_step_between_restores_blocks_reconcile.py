#!/usr/bin/env python3
"""One host's wall clock steps back by 3 s between two restores, and the second `cluster reconcile` blocks every other host.

Needs Debian's libfaketime. No host loses its lease before the others in either outage.
Expected (docs/operations.md; docs/promises.md: "wall clocks may step"): the second restore's lost quarantine on host-1 is applied, with exit code 0.
--control: the clock does not step.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.clocks import ClockCluster
from driver.errors import require
from driver.rules import build_rule


def restore_and_reconcile(cluster, backup_file):
    cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
    cluster.wait_until_ready()
    result = cluster.run_reconciliation()
    print(result.stderr, result.stdout, f"exit code {result.returncode}")
    return result.returncode


def list_violations():
    cluster = ClockCluster(relay_count=1, host_count=3, witness_count=3, lease_ms=2000, settle_seconds=1)
    cluster.set_clock_offset(3)
    with cluster:
        cluster.create_vm("web", "host-1", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        require(restore_and_reconcile(cluster, cluster.take_backup("first-backup")) == 0, "the first run failed")
        cluster.set_clock_offset(3 if IS_CONTROL else 0)
        time.sleep(3)
        backup_file = cluster.take_backup("second-backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        exit_code = restore_and_reconcile(cluster, backup_file)
        violations = [f"the exit code is {exit_code}"] * (exit_code != 0)
        return violations + ["host-1 forwards for the quarantined VM"] * cluster.is_forwarded("host-1", "web", 1000)


run_case(list_violations)
