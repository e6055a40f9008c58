#!/usr/bin/env python3
"""Trigger: one backup is restored twice, as to correct `--max-lease-ms`, before step 5. No agent restarts.
Expected (J11): reconcile lists the VM that was created, and the quarantine that was set, after the backup.
Got: it lists neither, and exits with 0. The VM has no traffic, and the quarantined VM forwards.
Control: one restore.
"""

from fault_driver import build_rule
from operator_driver import OperatorCluster, run_script


def check_reconciliation(is_control):
    with OperatorCluster(relay_count=1, host_count=1) as cluster:
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        cluster.call_api("PUT", "/v1/vms/later", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/later/place", {"host": "host-0"})
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        for _ in range(1 if is_control else 2):
            cluster.restore_backup(backup)
            cluster.wait_until_ready()
        result = cluster.run_reconciliation()
        print(f"{result.stderr}\n{result.stdout}exit code {result.returncode}")
        violations = ["the VM that was created after the backup has no traffic"] * (
            not cluster.is_forwarded("host-0", "later", 1000)
        )
        violations += ["the quarantined VM forwards"] * cluster.is_forwarded("host-0", "web", 1000)
        return violations if result.returncode == 0 else []


run_script(check_reconciliation)
