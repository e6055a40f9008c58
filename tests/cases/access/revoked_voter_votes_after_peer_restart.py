#!/usr/bin/env python3
"""Trigger: store-2's certificate is revoked, and store-0 has applied that. store-1 is then down, and store-0 restarts.
Expected: "a revoked store node cannot vote" (docs/security.md), so store-0 has no majority, and nothing is committed.
Got: store-0 accepts the revoked node's Raft links until it has applied its log again. The two elect a leader and commit.
Control: store-0 does not restart.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_revoked_voter():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-1")
        cluster.run_client("cluster", "revoke-certificate", cluster.get_serial("store-2"))
        time.sleep(3)
        cluster.stop_nodes("store-1")
        time.sleep(3)
        last_index = cluster.read_metrics("store-0")["raft_last_index"]
        if not IS_CONTROL:
            cluster.stop_nodes("store-0")
            cluster.start_nodes("store-0")
        time.sleep(12)
        applied_index = cluster.read_metrics("store-0")["raft_applied_index"]
        print(
            f"store-0: the log ended at index {last_index} when store-1 stopped; index {applied_index} is applied now"
        )
        return ["an entry was committed with the revoked node's vote"] * (applied_index > last_index)


run_case(check_revoked_voter)
