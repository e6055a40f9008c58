#!/usr/bin/env python3
"""Trigger: a new store node is started, and stays idle for longer than its certificate's validity before `add-voter`.
Expected: "Every node renews its own certificate at the leader" (docs/security.md). The node reaches the leader throughout.
Got: it never asks for a renewal. The certificate expires, and `add-voter` times out.
Control: the node is added at once.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

VALIDITY_SECONDS = 15


def check_renewal():
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:
        cluster.rotate_certificates("--validity", f"{VALIDITY_SECONDS}s", "store-3")
        cluster.start_nodes("store-3")
        if IS_CONTROL:
            cluster.run_client("cluster", "add-voter", "store-3")
        time.sleep(VALIDITY_SECONDS + 2)
        is_expired = cluster.read_metrics("store-3")["certificate_expiry_timestamp_seconds"] < time.time()
        result = cluster.run_cli("cluster", "add-voter", "store-3", "--timeout-ms", "5000")
        print(f"add-voter exits with {result.returncode}: {result.stdout}{result.stderr}", end="")
        return ["the idle store node's certificate has expired"] * is_expired


run_case(check_renewal)
