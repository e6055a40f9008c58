#!/usr/bin/env python3
"""Bulk loads of many VMs for one host block its agent until the lease expires (P6, docs/leases.md).

Trigger: two bulk loads, each at its limit of 10,000 VMs, place them all on one host under a one-rule policy. There is no fault.
Expected: a VM that already runs on that host keeps forwarding.
Got: `lease_expired` for several seconds, because creating each VM's table scans all VMs on the event thread.
Control: each load places 1,000 VMs on that host, and leaves the others unplaced.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.load import OUTAGE_RETRIES, LoadCluster, TrafficMonitor
from driver.rules import BASE_RULE


def check_promise():
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.create_tenant("neighbor", ["host-0"])
        cluster.call_api("PUT", "/v1/policies/acme.main", {"rules": [BASE_RULE]})
        vms = [{"id": f"vm-{index:032x}", "tenant": "acme", "policies": ["acme.main"]} for index in range(20_000)]
        for vm in vms[::10] if IS_CONTROL else vms:
            vm["host"] = "host-0"
        time.sleep(3)
        with TrafficMonitor(cluster, [("host-0", "neighbor-0")], 0.02) as monitor:
            results = [
                cluster.time_request("POST", "/v1/bulk", {"policies": [], "vms": part})[:2]
                for part in (vms[:10_000], vms[10_000:])
            ]
            time.sleep(15)
        return (
            monitor.get_longest_outage() > 0,
            f"the loads returned {results} (status, seconds); the neighbor's traffic {monitor}",
        )


run_case(check_promise)
