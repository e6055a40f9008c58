#!/usr/bin/env python3
"""Trigger: a VM is created after a backup. The store is restored. Before step 5, the orchestrator deletes that VM, gets 404,
and gives its address to a new VM of another tenant, which joins no group. Then `cluster reconcile` runs.
Expected (docs/operations.md: a "deletion that was written after the restore is kept"; docs/api.md: 404 means that no host forwards under the VM;
Address reuse): the VM stays deleted.
Got: reconcile creates it again and exits with 0. Its address is back in its old tenant's group, so the new owner of the
address passes that tenant's group rule.
Control: the VM is created before the backup, so that the deletion returns 200.
"""

from driver.addresses import REMOTE_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_deletion():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def create_worker():
            cluster.call_api(
                "PUT", "/v1/vms/worker", {"tenant": "acme", "policies": ["acme.workers"], "addresses": [REMOTE_ADDRESS]}
            )
            cluster.call_api("POST", "/v1/vms/worker/place", {"host": "host-0"})

        cluster.call_api("PUT", "/v1/policies/acme.workers", {"rules": []})
        cluster.create_vm("database", "host-0", [{**build_rule("workers", 1000), "source_group": "acme.workers"}])
        if IS_CONTROL:
            create_worker()
        backup = cluster.take_backup("backup")
        if not IS_CONTROL:
            create_worker()
        if not cluster.is_forwarded("host-0", "database", 1000):
            raise RuntimeError("the group rule does not admit the worker's address")
        cluster.restore_backup(backup, "--resume-with-old-rules")
        cluster.wait_until_ready()
        status, reply = cluster.send_request("DELETE", "/v1/vms/worker")
        if status not in (200, 404):
            raise RuntimeError(f"the deletion returned {status}: {reply}")
        cluster.call_api("PUT", "/v1/vms/stranger", {"tenant": "other", "policies": [], "addresses": [REMOTE_ADDRESS]})
        result = cluster.run_reconciliation()
        print(f"the deletion returned {status}\n{result.stderr}\n{result.stdout}exit code {result.returncode}")
        violations = [f"the deleted VM exists again after exit code {result.returncode}"] * (
            "worker" in cluster.list_vms()
        )
        if cluster.send_probe("host-0", "database", 1000, remote_port=40001)[0] == 0:
            violations.append("the reused address passes the old tenant's group rule")
        return violations


run_case(check_deletion)
