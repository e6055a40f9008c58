#!/usr/bin/env python3
"""Trigger: every store node's disk is rolled back by a few acknowledged writes, so the store stops with `history-stopped`.
The operator follows "Starting a new history" in docs/store.md with --from-data-directory, and runs `cluster reconcile`.
Expected: reconcile lists and applies the lost VM changes, and names the policy whose revocation was lost (docs/operations.md).
Got: it omits the first lost writes. It exits 0 after it has deleted a running VM that had migrated, left a quarantine
lifted, and not named the policy whose revoked rule is in force again.
Control: the same writes are lost, and the new history starts from a backup of the same state.
"""

import json
import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until


def describe_vms(cluster):
    return {vm_id: (vm["host"], vm["operator_policies"]) for vm_id, vm in cluster.list_vms().items()}


def check_reconciliation():
    with Cluster(relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        for vm in ("moved", "quarantined", "revoked", "busy"):
            cluster.create_vm(vm, "host-0", [build_rule("service", 1000)])
        time.sleep(3)
        backup = cluster.take_backup("same-state.backup")
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        print("revision of the disk images:", cluster.get_status()["revision"])

        epoch = cluster.call_api("POST", "/v1/vms/moved/migration", {"target": "host-1"})["epoch"]
        revisions = [
            epoch,
            cluster.call_api("PATCH", "/v1/policies/acme.revoked", {"remove": ["service"]})["revision"],
            cluster.call_api("PATCH", "/v1/vms/quarantined", {"operator_policies": ["quarantine"]})["revision"],
        ]
        cluster.call_api("POST", "/v1/vms/moved/migration/cutover", {"epoch": epoch})
        for index in range(40):
            cluster.call_api("PATCH", "/v1/policies/acme.busy", {"add": [build_rule(f"rule-{index}", 2000 + index)]})
        print("revisions of the migration, the revocation and the quarantine:", revisions)
        expected = describe_vms(cluster)

        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in images.items():
            cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores)
        if wait_until(lambda: "has stopped" in (cluster.get_status().get("suspension") or ""), 40) is None:
            raise RuntimeError(f"the store did not stop: {cluster.get_status()}")
        time.sleep(2)

        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        old_directory = shutil.move(cluster.get_data_directory("store-0"), cluster.directory / "old")
        cluster.start_new_history(
            *(
                ("--from-backup", backup)
                if IS_CONTROL
                else ("--from-data-directory", old_directory, "--confirm-other-disks-lost")
            ),
            "--resume-with-old-rules",
        )
        cluster.wait_until_ready()
        plan = json.loads(cluster.run_cli("cluster", "reconcile", "--dry-run", "--json").stdout)
        result = cluster.run_reconciliation()
        print(f"{result.stderr}\n{result.stdout}exit code {result.returncode}")
        actual = describe_vms(cluster)
        blocked_vms = {item["vm"] for item in plan["differences"] if item.get("blocked_reason")}
        violations = [
            f"VM {vm}: expected {expected[vm]}, got {actual.get(vm)}"
            for vm in sorted(expected)
            if expected[vm] != actual.get(vm) and vm not in blocked_vms
        ]
        if "quarantined" not in blocked_vms and cluster.is_forwarded("host-0", "quarantined", 1000):
            violations.append("the quarantined VM forwards denied traffic")
        if "acme.revoked" not in plan["outdated_policies"]:
            violations.append(f"outdated_policies is {plan['outdated_policies']}, which lacks acme.revoked")
        return violations


run_case(check_reconciliation)
