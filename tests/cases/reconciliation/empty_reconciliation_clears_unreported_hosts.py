#!/usr/bin/env python3
"""A program of release 0.2 that posts the plan's differences attests, if there are none, that the unreported hosts were checked.

Trigger: a quarantine is enforced while host-0 is cut off, and the store is restored. A program gets the plan, which names host-0 and has
no difference, and posts the differences. A backup of the restored store is then restored.
Expected (docs/operations.md, Reconcile): nobody passed --ignore-unreported-hosts, so the command names host-0 and exits with 1.
--control: the program posts nothing.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def list_violations():
    with Cluster(relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.isolate_nodes("host-0")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        plan = cluster.call_api("GET", "/v1/reconciliation")
        require(plan["unreported_hosts"] and not plan["differences"], f"the plan is {plan}")
        if not IS_CONTROL:
            cluster.call_api("POST", "/v1/reconciliation", {key: plan[key] for key in ("history_id", "differences")})
        cluster.restore_backup(cluster.take_backup("second-backup"), "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        result = cluster.run_reconciliation()
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        is_lost = result.returncode == 0 and cluster.is_forwarded("host-0", "web", 1000)
        return ["exit code 0, and host-0 forwards for the quarantined VM"] * is_lost


run_case(list_violations)
