#!/usr/bin/env python3
"""Trigger: after a backup, a tenant attaches a permissive policy. The store is restored. Before step 5, the tenant detaches
that policy with a write that equals the backup's specification, and gets 200 `enforced`. Then `cluster reconcile` runs.
Expected: "A specification, placement or deletion that was written after the restore is kept" (J11), and no host forwards
under rules older than that acknowledged write (A2).
Got: reconcile attaches the policy again, exits 0, and the revoked port is open.
Control: the tenant's write also attaches another, empty policy, so that it differs from the backup.
"""

from fault_driver import build_rule
from operator_driver import OperatorCluster, run_script


def check_later_write(is_control):
    with OperatorCluster(relay_count=1, host_count=1) as cluster:
        tenant_token = cluster.call_api("POST", "/v1/tokens", {"id": "alice", "role": "tenant", "tenant": "acme"})[
            "secret"
        ]
        cluster.call_api("PUT", "/v1/policies/acme.debug", {"rules": [build_rule("debug", 1001)]})
        cluster.call_api("PUT", "/v1/policies/acme.empty", {"rules": []})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"policies": ["acme.web", "acme.debug"]})
        cluster.restore_backup(backup)
        cluster.wait_until_ready()

        expected_policies = ["acme.web", "acme.empty"] if is_control else ["acme.web"]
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


run_script(check_later_write)
