#!/usr/bin/env python3
"""In the upgrade from 0.1, the dedicated witnesses form no set until most hosts are upgraded, so a store outage stops traffic.

Trigger: steps 1 to 4 of "From release 0.1" in docs/operations.md, and step 5 for one of three hosts. The store nodes then stop.
Expected (D1, B7; step 4): the dedicated set is in use after step 4, and the upgraded host renews its lease there.
Got: the set is only announced, because no agent of 0.1 can receive the announcement. The upgraded host drops all traffic.
--control: every host is upgraded before the outage.
"""

import time

from fault_driver import build_rule, wait_until
from known_driver import IS_CONTROL, require, run_check
from upgrade_driver import UpgradeCluster

INSTALLATION_TIMEOUT_SECONDS = 20
ALLOWED_PORT = 1000


def list_sets(cluster):
    return [(item["kind"], item["state"]) for item in cluster.get_status().get("lease", {}).get("witness_sets", [])]


def list_violations():
    with UpgradeCluster(host_count=3) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", ALLOWED_PORT)])
        cluster.upgrade_stores()
        for host in cluster.hosts if IS_CONTROL else ["host-0"]:
            cluster.reload_agent(host)
        wait_until(lambda: ("dedicated", "current") in list_sets(cluster), INSTALLATION_TIMEOUT_SECONDS)
        time.sleep(2)
        print("witness sets:", list_sets(cluster))
        require(cluster.is_forwarded("host-0", "web", ALLOWED_PORT), "host-0 drops traffic before the outage")
        cluster.stop_nodes(*cluster.stores)
        timeout_seconds = 4 * cluster.lease
        forwarding_seconds = cluster.measure_forwarding("host-0", "web", ALLOWED_PORT, timeout_seconds)
        if forwarding_seconds < timeout_seconds:
            return [
                f"host-0 dropped all traffic {forwarding_seconds:.1f} s into a store outage, with 3 witnesses running"
            ]
        return []


run_check(list_violations)
