#!/usr/bin/env python3
"""After a second restore, a repeated `cluster reconcile` proposes to undo the first run with claims from before the first restore.

Trigger: a restore is reconciled completely. After a new backup, a VM is moved and quarantined. That backup is restored, and
`cluster reconcile` applies both changes. The operator repeats the command.
Expected (docs/operations.md, Reconcile: "the command can be repeated", "across three successive restores"): the repeat lists
nothing, and exits with 0. --control: the cluster has had no earlier restore.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.restores import run_reconcile
from driver.rules import build_rule


def list_violations():
    with Cluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("first-backup")
        cluster.call_api("PUT", "/v1/vms/other", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/other/place", {"host": "host-0"})
        if not IS_CONTROL:
            cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
            cluster.wait_until_ready()
            require(run_reconcile(cluster) == 0, "the first restore was not reconciled")
        backup_file = cluster.take_backup("second-backup")
        cluster.migrate_vm("web", "host-1")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        require(run_reconcile(cluster) == 0, "the first run after the second restore did not exit with 0")
        vm = cluster.list_vms()["web"]
        require((vm["host"], vm["operator_policies"]) == ("host-1", ["quarantine"]), f"VM web is not reconciled: {vm}")
        exit_code = run_reconcile(cluster)
        plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
        violations = [
            f"VM {item['vm']} is listed with host {item['host']} and operator_policies "
            f"{(item['spec'] or {}).get('operator_policies')}"
            for item in plan["differences"]
        ]
        return violations + [f"the repeat exits with {exit_code}"] * (exit_code != 0)


run_case(list_violations)
