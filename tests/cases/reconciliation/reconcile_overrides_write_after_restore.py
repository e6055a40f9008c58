#!/usr/bin/env python3
"""Trigger: after a backup, a tenant attaches a permissive policy. The store is restored. Before step 5, the tenant detaches
that policy with a write that equals the backup's specification, and gets 200 `enforced`. Then `cluster reconcile` runs.
Expected: "A specification, placement or deletion that was written after the restore is kept" (docs/operations.md), and no host forwards
under rules older than that acknowledged write (P2).
Got: reconcile attaches the policy again, exits 0, and the revoked port is open.
Control: the tenant's write also attaches another, empty policy, so that it differs from the backup.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_later_write():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        tenant_token = cluster.call_api("POST", "/v1/tokens", {"id": "alice", "role": "tenant", "tenant": "acme"})[
            "secret"
        ]
        cluster.call_api("PUT", "/v1/policies/acme.debug", {"rules": [build_rule("debug", 1001)]})
        cluster.call_api("PUT", "/v1/policies/acme.empty", {"rules": []})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"policies": ["acme.web", "acme.debug"]})
        cluster.restore_backup(backup, "--resume-with-old-rules")
        cluster.wait_until_ready()

        expected_policies = ["acme.web", "acme.empty"] if IS_CONTROL else ["acme.web"]
        status, reply = cluster.send_request(
            "PATCH", "/v1/vms/web", {"policies": expected_policies}, token=tenant_token
        )
        print(f"the tenant sets policies={expected_policies} after the restore: {status} {reply}")
        if status != 200:
            raise RuntimeError(f"the tenant's write returned {status}: {reply}")
        result = cluster.run_reconciliation()
        print(f"{result.stderr}\n{result.stdout}exit code {result.returncode}")
        actual_policies = cluster.list_vms()["web"]["policies"]
        violations = [f"policies are {actual_policies}, expected {expected_policies}"] * (
            actual_policies != expected_policies
        )
        if cluster.is_forwarded("host-0", "web", 1001):
            violations.append("host-0 forwards to port 1001, which the acknowledged write closed")
        return violations


run_case(check_later_write)
