#!/usr/bin/env python3
"""The advice of `cluster reconcile` for a VM with two claims opens its gate without its lost quarantine.

Trigger: after the backup, host-0 is cut off, and its VM is recovered on host-1 and quarantined there. The store is restored, and
the operator follows the difference's `blocked_reason`.
Expected (docs/operations.md): the VM is placed on host-1 with its quarantine. --control: the VM has no quarantine.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def place_vm(cluster, host):
    epoch = cluster.list_vms()["web"]["latest_epoch"]
    cluster.call_api("POST", "/v1/vms/web/place", {"host": host, "expected_epoch": epoch})


def list_violations():
    with Cluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.isolate_nodes("host-0")
        place_vm(cluster, "host-1")
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
        [difference] = plan["differences"]
        require("claims it too" in difference["blocked_reason"], f"the VM has no rival claims: {difference}")
        if "`vm place`" in difference["blocked_reason"]:
            place_vm(cluster, "host-1")
        else:
            difference["blocked_reason"] = None
            plan_file = cluster.directory / "plan.json"
            plan_file.write_text(json.dumps(plan))
            flags = ["--ignore-unreported-hosts", *cluster.build_acceptance_flags()]
            cluster.run_client("cluster", "reconcile", "--plan", plan_file, *flags)
        require(cluster.list_vms()["web"]["host"] == "host-1", "the VM is not on host-1")
        is_forwarded = cluster.is_forwarded("host-1", "web", 1000)
        return [] if is_forwarded == IS_CONTROL else [f"is_forwarded is {is_forwarded} on host-1"]


run_case(list_violations)
