#!/usr/bin/env python3
"""Dedicated relays that run and answer scrapes, but reach no store node, raise no alert.

Expected (J19): an alert on a relay metric is true. The fleet has lost every dedicated relay.
Got: packaging/alerts.yml uses neither `relay_has_leader` nor `leader_healthy_relays`.
--control: the relays are not cut off, and no such alert is true.
"""

import os
import re
import time
from pathlib import Path

from known_driver import IS_CONTROL, run_check
from operator_driver import OperatorCluster


def list_violations():
    rules = (Path(os.environ["EPOCHWALL_REPOSITORY"]) / "packaging/alerts.yml").read_text()
    conditions = re.findall(r"alert: (\w+)\n(?:\s+#.*\n)*\s+expr: epochwall_(\w+)(?:\{.*\})? == (\d+)\n", rules)
    with OperatorCluster(relay_count=2) as cluster:
        if not IS_CONTROL:
            links = [(relay, store) for relay in cluster.relays for store in cluster.stores]
            cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(12)
        metrics = cluster.read_metrics("relay-0")
        leader_metrics = cluster.read_metrics(cluster.get_status()["leader"])
        print("relay:", metrics, "leader:", {k: v for k, v in leader_metrics.items() if k.startswith("leader_")})
        alerts = [alert for alert, metric, value in conditions if metrics.get(metric) == int(value)]
        return [f"the true alerts of relay-0 are {alerts}"] * (bool(alerts) == IS_CONTROL)


run_check(list_violations)
