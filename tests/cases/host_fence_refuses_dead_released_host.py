#!/usr/bin/env python3
"""During the upgrade from 0.1, `host fence` refuses a powered-off host, so its VMs cannot be recovered until the rollout ends.

Trigger: after step 4, a host that still runs 0.1 dies. Its VM is placed on an upgraded host. A third host is not yet upgraded.
Expected (D9): `host fence HOST --confirm-stopped` ends the session, and the VM's gate opens, as with release 0.2.
Got: 409 "has not been silent for a lease", without limit. --control: the dead host had been upgraded.
"""

import time

from fault_driver import build_rule, wait_until
from known_driver import IS_CONTROL, run_check
from upgrade_driver import UpgradeCluster

RECOVERY_TIMEOUT_SECONDS = 15


def list_violations():
    with UpgradeCluster(host_count=3) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.upgrade_stores()
        for host in ["host-1"] + ["host-0"] * IS_CONTROL:
            cluster.reload_agent(host)
        time.sleep(cluster.lease)
        cluster.signal_agent("host-0")
        time.sleep(5 * cluster.lease)
        placement = {"host": "host-1", "expected_epoch": cluster.list_vms()["web"]["latest_epoch"]}
        print("placement:", cluster.send_request("POST", "/v1/vms/web/place?timeout_ms=3000", placement))
        result = cluster.run_cli("host", "fence", "host-0", "--confirm-stopped")
        print(f"host fence: exit code {result.returncode} {result.stderr.strip()}")
        outage = wait_until(lambda: cluster.is_forwarded("host-1", "web", 1000), RECOVERY_TIMEOUT_SECONDS)
        return [f"`host fence` exits with {result.returncode}, and no host forwards the VM"] * (outage is None)


run_check(list_violations)
