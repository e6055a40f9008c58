#!/usr/bin/env python3
"""A follower that runs and answers scrapes, but is cut off from the other nodes, raises no alert.

Expected (packaging/alerts.yml): an alert on its own `raft_` metrics is true, because the store tolerates one failure fewer.
--control: it is not cut off, and no such alert is true.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY


def list_violations():
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    conditions = re.findall(r"alert: (\w+)\n\s+expr: epochwall_(raft_\w+) == (\d+)\n", rules)
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:
        follower = next(store for store in cluster.stores if store != cluster.get_status()["leader"])
        if not IS_CONTROL:
            cluster.isolate_nodes(follower)
        time.sleep(5)
        metrics = cluster.read_metrics(follower)
        alerts = [alert for alert, metric, value in conditions if metrics[metric] == int(value)]
        print("true alerts:", alerts)
        return [f"the true alerts of {follower} are {alerts}"] * (bool(alerts) == IS_CONTROL)


run_case(list_violations)
