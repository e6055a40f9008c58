#!/usr/bin/env python3
"""The reload of an agent of release 0.2 between a restore and `cluster reconcile` discards what the host held.

Trigger: the store is restored with this release while the agents still run 0.2 ($EPOCHWALL_PREVIOUS_BINARY). The operator
then installs the package on a host, which reloads its agent, and reconciles.
Expected (J11; docs/operations.md, Reconcile): the lost VM and the lost quarantine are listed before the reload. After it, they
are listed, or the command names the host as unreported and exits with 1. --control: no reload.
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


def list_unlisted_vms(cluster):
    """Also returns the unreported hosts."""
    plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
    print(
        plan["unreported_hosts"], {difference["vm"]: difference["blocked_reason"] for difference in plan["differences"]}
    )
    return {"created", "web"} - {difference["vm"] for difference in plan["differences"]}, str(plan["unreported_hosts"])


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
        violations = [f"the lost change of VM {vm} is not listed" for vm in list_unlisted_vms(cluster)[0]]
        if not IS_CONTROL:
            cluster.reload_agent("host-0")
            cluster.wait_until_ready()
            unlisted_vms, unreported_hosts = list_unlisted_vms(cluster)
            exit_code = cluster.run_cli("cluster", "reconcile", input_text="yes\n").returncode
            if unlisted_vms and ("host-0" not in unreported_hosts or exit_code != 1):
                violations.append(
                    f"{unlisted_vms} are not listed; unreported: {unreported_hosts}; exit code {exit_code}"
                )
        return violations


run_check(list_violations)
