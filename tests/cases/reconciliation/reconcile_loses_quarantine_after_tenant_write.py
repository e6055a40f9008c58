#!/usr/bin/env python3
"""Trigger: after a backup, the operator quarantines a VM with `operator_policies`. The store is restored. Before step 5, the
VM's tenant changes its own `policies`. Then `cluster reconcile` runs.
Expected (docs/operations.md; docs/api.md: a tenant changes only `policies`): reconcile restores the quarantine, or names the VM and exits with 1.
Got: no difference is listed, the exit code is 0, and the quarantined VM forwards.
Control: the tenant writes nothing.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_quarantine():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        tenant_token = cluster.call_api("POST", "/v1/tokens", {"id": "alice", "role": "tenant", "tenant": "acme"})[
            "secret"
        ]
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        cluster.call_api("PUT", "/v1/policies/acme.empty", {"rules": []})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        if cluster.is_forwarded("host-0", "web", 1000):
            raise RuntimeError("the quarantine does not deny port 1000")
        cluster.restore_backup(backup, "--resume-with-old-rules")
        cluster.wait_until_ready()
        if not IS_CONTROL:
            status, reply = cluster.send_request(
                "PATCH", "/v1/vms/web", {"policies": ["acme.web", "acme.empty"]}, token=tenant_token
            )
            if status != 200:
                raise RuntimeError(f"the tenant's write returned {status}: {reply}")
        result = cluster.run_reconciliation()
        output = result.stderr + result.stdout
        print(f"{output}exit code {result.returncode}")
        if cluster.is_forwarded("host-0", "web", 1000) and (result.returncode == 0 or "web" not in output):
            actual_policies = cluster.list_vms()["web"].get("operator_policies")
            return [
                f"reconcile exited with {result.returncode}; operator_policies is {actual_policies}, and the denied port forwards"
            ]
        return []


run_case(check_quarantine)
