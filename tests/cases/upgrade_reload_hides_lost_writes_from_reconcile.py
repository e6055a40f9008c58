#!/usr/bin/env python3
"""The reload of an agent of release 0.2 between a restore and `cluster reconcile` discards what the host held.

Trigger: the store is restored with this release while the agents still run 0.2 ($EPOCHWALL_PREVIOUS_BINARY). The operator
then installs the package on a host, which reloads its agent, and reconciles.
Expected (J11): the lost VM and the lost quarantine are listed, before and after the reload. A reload that is refused keeps
them listed too. --control: no reload.
"""

import json

from fault_driver import build_rule
from known_driver import IS_CONTROL, run_check
from operator_driver import OperatorCluster
from upgrade_driver import UpgradeCluster


class PreviousReleaseCluster(UpgradeCluster):
    __enter__ = OperatorCluster.__enter__

    def __init__(self):
        OperatorCluster.__init__(self, relay_count=1, host_count=1)
        self.install_binary("EPOCHWALL_PREVIOUS_BINARY")


def check_plan(cluster, phase):
    plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
    print(f"{phase}: unreported: {plan['unreported_hosts']}")
    listed_vms = {difference["vm"] for difference in plan["differences"]}
    return [f"the lost change of VM {vm} is not listed {phase}" for vm in ("created", "web") if vm not in listed_vms]


def list_violations():
    with PreviousReleaseCluster() as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.call_api("PUT", "/v1/vms/created", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/created/place", {"host": "host-0"})
        cluster.install_binary("EPOCHWALL_BINARY")
        cluster.restore_backup(backup_file, "--confirm-stopped")
        cluster.wait_until_ready()
        violations = check_plan(cluster, "before the reload")
        if not IS_CONTROL:
            print(f"the reload exited with {cluster.reload_agent('host-0', check=False).returncode}")
            cluster.wait_until_ready()
            violations += check_plan(cluster, "after the reload")
        return violations


run_check(list_violations)
