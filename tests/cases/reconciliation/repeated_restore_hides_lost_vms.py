#!/usr/bin/env python3
"""Trigger: one backup is restored twice, as to correct `--max-lease-ms`, before step 5. No agent restarts.
Expected (docs/operations.md): reconcile lists the VM that was created, and the quarantine that was set, after the backup.
Got: it lists neither, and exits with 0. The VM has no traffic, and the quarantined VM forwards.
Control: one restore.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_reconciliation():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        cluster.call_api("PUT", "/v1/vms/later", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/later/place", {"host": "host-0"})
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        for _ in range(1 if IS_CONTROL else 2):
            cluster.restore_backup(backup, "--resume-with-old-rules")
            cluster.wait_until_ready()
        result = cluster.run_reconciliation()
        print(f"{result.stderr}\n{result.stdout}exit code {result.returncode}")
        violations = ["the VM that was created after the backup has no traffic"] * (
            not cluster.is_forwarded("host-0", "later", 1000)
        )
        violations += ["the quarantined VM forwards"] * cluster.is_forwarded("host-0", "web", 1000)
        return violations if result.returncode == 0 else []


run_case(check_reconciliation)
