#!/usr/bin/env python3
"""The plan that `cluster reconcile` advises for a VM with two claims is refused after a request has edited any additional NIC.

Trigger: host-0 is cut off. Its VM is recovered on host-1 and quarantined, and NIC `storage` gets another address. After the restore,
a request adds NIC `other`. The operator confirms the difference in a plan, as its `blocked_reason` says.
Expected (docs/operations.md, Reconcile): the plan applies the quarantine and the move, or the reason advises `vm update`.
--control: no request adds a NIC.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def list_violations():
    with Cluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        update_nic = lambda nic, *flags: cluster.run_client("vm", "update", "web", "--nic", nic, *flags)
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        update_nic("storage", "--mac", "52:54:00:00:01:05", "--addresses", "10.1.0.5")
        backup_file = cluster.take_backup("backup")
        cluster.isolate_nodes("host-0")
        epoch = cluster.list_vms()["web"]["latest_epoch"]
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-1", "expected_epoch": epoch})
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        update_nic("storage", "--addresses", "10.1.0.6")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        if not IS_CONTROL:
            update_nic("other", "--mac", "52:54:00:00:02:05", "--addresses", "10.2.0.5")
        plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
        [difference] = plan["differences"]
        reason, difference["blocked_reason"] = difference["blocked_reason"], None
        print(reason)
        if "vm update" in reason:
            return []
        (cluster.directory / "plan").write_text(json.dumps(plan))
        result = cluster.run_reconciliation("--plan", cluster.directory / "plan")
        print(result.stdout, result.stderr)
        vm = cluster.list_vms()["web"]
        is_applied = (vm["host"], vm["operator_policies"]) == ("host-1", ["quarantine"])
        return [] if is_applied else [f"the advised plan is refused: {result.stdout.splitlines()[0]}"]


run_case(list_violations)
