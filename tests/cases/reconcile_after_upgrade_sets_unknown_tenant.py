#!/usr/bin/env python3
"""Trigger: the store is lost in step 3 of the upgrade from 0.1, and the backup of step 2 is restored with the new release. The old
agents cannot talk to it, so they are reloaded (step 5 of the upgrade), and then the operator reconciles.
Expected: the VM gets the specification that its host had (J11), or its host counts as unreported.
Got: exit code 0. The VM belongs to the tenant "unknown", and its operator policy has become a tenant policy.
Control: the upgrade is complete before the same backup is restored.
"""

from fault_driver import build_rule
from operator_driver import run_script
from upgrade_driver import UpgradeCluster, require_condition

FIELDS = ["tenant", "operator_policies", "policies"]


def check_reconciliation(is_control):
    with UpgradeCluster(host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        expected = {"tenant": "acme", "operator_policies": ["quarantine"], "policies": ["acme.web"]}
        cluster.call_api("PUT", "/v1/vms/web", expected)
        cluster.upgrade_stores()
        if is_control:
            cluster.reload_agent("host-0")
            cluster.upgrade_relays()
        cluster.stop_nodes(*cluster.relays)
        cluster.restore_backup(backup_file, "--confirm-stopped")
        cluster.start_nodes(*cluster.relays)
        cluster.attest_restore()
        require_condition(lambda: cluster.get_status().get("suspension", "") is None, "the restore is verified", 60)
        if not is_control:
            cluster.reload_agent("host-0")
        cluster.wait_until_ready()
        result = cluster.run_cli("cluster", "reconcile", input_text="yes\n")
        print(f"{result.stderr}{result.stdout}exit code {result.returncode}")
        actual = {field: cluster.list_vms()["web"][field] for field in FIELDS}
        is_unreported = "UNREPORTED HOST" in result.stderr and actual["tenant"] == "acme"
        return [f"the VM has {actual} instead of {expected}"] * (actual != expected and not is_unreported)


run_script(check_reconciliation)
