#!/usr/bin/env python3
"""Trigger: all three dedicated witnesses keep running, and answer scrapes, but are cut off from the other nodes.
Expected: an alert of packaging/alerts.yml stays true, because a store outage would now stop all traffic:
EpochwallWitnessUnhealthy ("down and has not been replaced") or EpochwallWitnessInactive ("it reaches no leader").
Got: after about 12 s the leader drops the set, and both expressions are false: 0 < 0, and witness_is_active stays 1.
Control: only one witness is cut off.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_alerts():
    with Cluster(
        relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.isolate_nodes(*cluster.witnesses[: 1 if IS_CONTROL else 3])
        time.sleep(35)
        leader_metrics = cluster.read_metrics(cluster.get_status()["leader"])
        healthy_count, member_count, old_set_count = (
            leader_metrics[name] for name in ("leader_healthy_witnesses", "store_witnesses", "store_old_witness_sets")
        )
        active_flags = [cluster.read_metrics(witness)["witness_is_active"] for witness in cluster.witnesses]
        print(
            f"leader_healthy_witnesses={healthy_count} store_witnesses={member_count} "
            f"store_old_witness_sets={old_set_count} witness_is_active={active_flags}"
        )
        is_alert_firing = healthy_count < member_count or old_set_count > 0 or 0 in active_flags
        return ["no witness can renew a lease, and no witness alert is true"] * (not is_alert_firing)


run_case(check_alerts)
