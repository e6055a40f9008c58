"""A restore with --hold-sessions cannot repeat a lost change that uses a feature of 0.4, if the backup predates the hosts' upgrade.

Trigger: the backup of step 2 of "From release 0.3" is taken, and every node is upgraded. A port is then revoked, by a write that
uses a feature of 0.4. That backup is restored by the checklist of docs/operations.md, with --hold-sessions. Every agent runs 0.4.
Expected (docs/operations.md, Back up and restore; CHANGELOG.md: "a restore revives no revoked rule"): steps 6 and 7 repeat the
lost change, so no host forwards the revoked port after step 8.
Got: the restored host records have level 3 until a session opens, and no session opens while they are held. So steps 6 and 7 get 409
`upgrade-required`. The only way forward is step 8, which opens the gates under the revoked rule.
The lost change is a VM's list for each NIC, which `cluster reconcile` applies. With --logged-rule, it is a policy with a `log` rule.
--late-backup: this release takes the backup, after the store nodes' upgrade and before the hosts'.
--control: the backup is taken after the hosts' upgrade.
"""

import json
import sys

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rule
from driver.upgrading_cluster import UpgradingCluster
from driver.waiting import wait_until

SERVICE_PORT, REVOKED_PORT = 443, 22
HAS_LOGGED_RULE = "--logged-rule" in sys.argv


def list_violations():
    with UpgradingCluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def run_step(*arguments, input_text=""):
            result = cluster.run_cli(*arguments, input_text=input_text)
            print(f"$ epochwall {' '.join(arguments)}\n{result.stderr}{result.stdout}exit code {result.returncode}\n")
            return result

        service_rule = build_rule("service", SERVICE_PORT)
        rules = [service_rule, build_rule("ssh", REVOKED_PORT)]
        cluster.create_vm("web", "host-0", rules, mac=VM_MAC, addresses=[VM_ADDRESS])
        cluster.call_api("PUT", "/v1/policies/acme.public", {"rules": [service_rule]})
        cluster.run_client(
            "vm", "update", "web", "--nic", "mgmt", "--mac", "52:54:00:00:01:01", "--addresses", "10.9.0.5"
        )
        if "--late-backup" in sys.argv:
            cluster.upgrade_stores()
        backup_file = cluster.take_backup("backup")
        cluster.upgrade_cluster()
        if IS_CONTROL:
            backup_file = cluster.take_backup("backup")

        logged_rules = json.dumps([service_rule, build_rule("ssh", REVOKED_PORT, "deny", log=True)])
        apply_logged_rules = lambda: run_step("policy", "apply", "acme.web", "-", input_text=logged_rules)
        split_lists = lambda: run_step("vm", "update", "web", "--policy-lists", "per-nic", "--policies", "acme.public")
        require((apply_logged_rules if HAS_LOGGED_RULE else split_lists)().returncode == 0, "the revocation failed")
        require(not cluster.is_forwarded("host-0", "web", REVOKED_PORT), "the revocation is not enforced")

        cluster.restore_backup(backup_file, "--confirm-stopped", "--hold-sessions")
        cluster.attest_restore()
        view_file = cluster.get_data_directory("host-0") / "final-views"
        require(wait_until(view_file.exists, 30) is not None, "the agent has not reached the restored store")
        results = [run_step("cluster", "reconcile", input_text="yes\n")]
        if HAS_LOGGED_RULE:
            results.append(apply_logged_rules())
        run_step("cluster", "release-sessions")
        is_open = lambda: cluster.is_forwarded("host-0", "web", SERVICE_PORT)
        require(wait_until(is_open, 30) is not None, "the gate has not opened 30 s after the release")
        if not cluster.is_forwarded("host-0", "web", REVOKED_PORT):
            return []
        refusal = (
            "the store demands an upgrade" if "upgrade" in results[-1].stdout + results[-1].stderr else "it failed"
        )
        return [f"the lost change was not repeated ({refusal}), and host-0 forwards the revoked port after step 8"]


run_case(list_violations)
