#!/usr/bin/env python3
"""A repeated `cluster reconcile` ignores the newer report of a host that did not answer the first run.

Trigger: after the backup, host-0 is cut off, and its VMs are recovered on host-1 and quarantined there. The store is restored. The
first `cluster reconcile` does not reach host-1, applies the outdated claims of host-0, and exits with 1. The operator repairs
the link and repeats the command.
Expected (docs/operations.md, Reconcile: "the command can be repeated"): the second run lists or applies the lost
quarantine and placement of each VM. --control: host-1 answers the first run.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.restores import run_reconcile
from driver.rules import build_rule

VMS = ["changed", "created"]


def fetch_differences(cluster):
    plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
    return {difference["vm"]: difference for difference in plan["differences"]}


def list_violations():
    with Cluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("changed", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/acme.other", {"rules": []})
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/changed", {"policies": ["acme.changed", "acme.other"]})
        cluster.call_api("PUT", "/v1/vms/created", {"tenant": "acme", "policies": ["acme.changed"]})
        cluster.call_api("POST", "/v1/vms/created/place", {"host": "host-0"})
        cluster.isolate_nodes("host-0")
        for vm in VMS:
            epoch = cluster.list_vms()[vm]["latest_epoch"]
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-1", "expected_epoch": epoch})
            cluster.call_api("PATCH", f"/v1/vms/{vm}", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()

        if not IS_CONTROL:
            cluster.block_links([(store, "host-1") for store in cluster.stores])
        require(run_reconcile(cluster) == 1, "the first run did not exit with 1")
        cluster.block_links([])
        cluster.wait_until_ready()

        violations, differences, vms = [], fetch_differences(cluster), cluster.list_vms()
        for vm in VMS:
            difference = differences.get(vm, {})
            if (difference.get("spec") or vms[vm])["operator_policies"] != ["quarantine"]:
                violations.append(f"the lost quarantine of VM {vm} is neither listed nor applied")
            if (difference.get("host") or vms[vm]["host"]) != "host-1":
                violations.append(f"the lost move of VM {vm} to host-1 is neither listed nor applied")
        # The remedy that the command prints for a VM with two claims.
        for vm in (vm for vm, difference in differences.items() if difference["kind"] == "moved"):
            cluster.run_client("vm", "place", vm, "--host", "host-1", "--expected-epoch", vms[vm]["latest_epoch"])
        run_reconcile(cluster)
        print({(host, vm): cluster.is_forwarded(host, vm, 1000) for host in cluster.hosts for vm in VMS})
        return violations


run_case(list_violations)
