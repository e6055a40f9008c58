#!/usr/bin/env python3
"""Dedicated relays that run and answer scrapes, but reach no store node, raise no alert.

Expected (packaging/alerts.yml): an alert on a relay metric is true. The fleet has lost every dedicated relay.
Got: packaging/alerts.yml uses neither `relay_has_leader` nor `leader_healthy_relays`.
--control: the relays are not cut off, and no such alert is true.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY


def list_violations():
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    conditions = re.findall(r"alert: (\w+)\n(?:\s+#.*\n)*\s+expr: epochwall_(\w+)(?:\{.*\})? == (\d+)\n", rules)
    with Cluster(relay_count=2, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True) as cluster:
        if not IS_CONTROL:
            links = [(relay, store) for relay in cluster.relays for store in cluster.stores]
            cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(12)
        metrics = cluster.read_metrics("relay-0")
        leader_metrics = cluster.read_metrics(cluster.get_status()["leader"])
        print("relay:", metrics, "leader:", {k: v for k, v in leader_metrics.items() if k.startswith("leader_")})
        alerts = [alert for alert, metric, value in conditions if metrics.get(metric) == int(value)]
        return [f"the true alerts of relay-0 are {alerts}"] * (bool(alerts) == IS_CONTROL)


run_case(list_violations)
