#!/usr/bin/env python3
"""A cutover whose source still runs release 0.1 is committed, although that host can neither learn of it nor hand off.

Trigger: a migration is staged before the upgrade from 0.1, and is cut over when only its target is upgraded.
Expected: the migration stays undecided, so that its abort can return the VM, and a cutover succeeds after the source's upgrade.
Got: 504 `committed`. The target's gate stays closed, and the abort is refused.
--control: both hosts are upgraded before the cutover.
"""

from fault_driver import build_rule
from operator_driver import run_script
from upgrade_driver import UpgradeCluster, require_condition

VM_PORT = 1000


def list_violations(is_control):
    with UpgradeCluster(host_count=2) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", VM_PORT)])
        decision = {"epoch": cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]}
        cluster.upgrade_stores()
        cluster.reload_agent("host-1")
        require_condition(lambda: cluster.get_status()["live_host_count"] == 1, "the target is live")
        if not is_control:
            print(cluster.send_request("POST", "/v1/vms/web/migration/cutover?timeout_ms=2000", decision))
            if cluster.call_api("GET", "/v1/vms/web")["migration"] is None:
                return ["the cutover was committed while its source runs release 0.1"]
        cluster.reload_agent("host-0")
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", decision)
        return [] if cluster.is_forwarded("host-1", "web", VM_PORT) else ["the target does not forward"]


run_script(list_violations)
