#!/usr/bin/env python3
"""Trigger: restore an old backup by mistake, notice it, and restore the newest backup; then run `cluster reconcile`.
No agent restarts, and nothing is written between the two restores.
Expected: the VMs are as the last acknowledged writes left them (docs/operations.md), which is what the newest backup holds.
Got: reconcile exits 0 after it has reverted the newest backup to the old one: it deletes a running VM, creates a deleted
VM again, moves a VM back to its former host, and removes an operator's quarantine, so that denied traffic passes.
Control: only the newest backup is restored.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def describe_vms(cluster):
    return {vm_id: (vm["host"], vm["operator_policies"]) for vm_id, vm in cluster.list_vms().items()}


def check_reconciliation():
    with Cluster(relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        for vm in ("moved", "quarantined", "deleted"):
            cluster.create_vm(vm, "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/acme.created", {"rules": [build_rule("service", 1000)]})
        old_backup = cluster.take_backup("old.backup")
        cluster.create_vm("created", "host-1", [build_rule("service", 1000)])
        cluster.migrate_vm("moved", "host-1")
        cluster.call_api("PATCH", "/v1/vms/quarantined", {"operator_policies": ["quarantine"]})
        cluster.call_api("DELETE", "/v1/vms/deleted")
        newest_backup = cluster.take_backup("newest.backup")
        expected = describe_vms(cluster)

        for backup in [newest_backup] if IS_CONTROL else [old_backup, newest_backup]:
            cluster.restore_backup(backup, "--resume-with-old-rules")
            cluster.wait_until_ready()
        if describe_vms(cluster) != expected:
            raise RuntimeError(f"the newest backup holds {describe_vms(cluster)}, expected {expected}")
        result = cluster.run_reconciliation()
        print(f"{result.stderr}\n{result.stdout}exit code {result.returncode}")
        actual = describe_vms(cluster)
        violations = [
            f"VM {vm}: expected {expected.get(vm)}, got {actual.get(vm)}"
            for vm in sorted({*expected, *actual})
            if expected.get(vm) != actual.get(vm)
        ]
        if cluster.is_forwarded("host-0", "quarantined", 1000):
            violations.append("the quarantined VM forwards denied traffic")
        return violations


run_case(check_reconciliation)
