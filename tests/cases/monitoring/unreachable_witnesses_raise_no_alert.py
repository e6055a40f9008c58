#!/usr/bin/env python3
"""No alert is true for a host that cannot reach the healthy dedicated witnesses, and EpochwallWitnessUnhealthy clears with their set.

Trigger: the datagrams of host-0 to every witness are dropped. Then two of the three witnesses stop.
Expected (packaging/alerts.yml): an alert on the metrics of host-0 is true until the repair, and none on those of host-1. Once `store_witnesses` is 0,
an alert names that value. --control: no fault, and no such alert is true.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY
from driver.errors import require
from driver.waiting import wait_until


def list_violations():
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    conditions = re.findall(r"alert: (\w+)\n\s+expr: epochwall_(agent_\w+) == (\d+)\n", rules)
    with Cluster(
        relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:

        def list_alerts(host):
            metrics = cluster.read_metrics(host)
            return [alert for alert, metric, value in conditions if metrics.get(metric) == int(value)]

        def count_members():
            return cluster.read_metrics(cluster.get_status()["leader"])["store_witnesses"]

        if not IS_CONTROL:
            cluster.block_links([("host-0", witness) for witness in cluster.witnesses])
        time.sleep(2 * cluster.lease)
        alerts = {host: list_alerts(host) for host in cluster.hosts}
        print("true alerts:", alerts)
        violations = [f"the true alerts are {alerts}"] * (
            bool(alerts["host-0"]) == IS_CONTROL or bool(alerts["host-1"])
        )
        if IS_CONTROL:
            return violations
        cluster.block_links([])
        if wait_until(lambda: not list_alerts("host-0"), 10 * cluster.lease) is None:
            violations.append("an alert of host-0 is true after the repair")
        cluster.stop_nodes(*cluster.witnesses[:2])
        require(wait_until(lambda: count_members() == 0, 40, 0.5) is not None, "the leader kept the dedicated set")
        if "max(epochwall_store_witnesses) == 0" not in rules:
            violations.append(
                "store_witnesses is 0, which makes EpochwallWitnessUnhealthy false and no other alert true"
            )
        return violations


run_case(list_violations)
