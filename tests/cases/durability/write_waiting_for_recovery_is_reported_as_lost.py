"""A write under `/v1/cluster` or `/v1/hosts` that waits for the store's return commits, and its revision is reported as lost.

Trigger: two of three voters lose power. A cordon is sent to the third, and waits for a leader. No disk loses anything.
Expected: `cluster wait` confirms the revision that the write returned.
Got: 410 `history-replaced`, "a recovery of the store may have lost revision N", permanently.
`--control` only restarts the processes.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require

ROUND_COUNT = 3


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        for index in range(ROUND_COUNT):
            survivor = cluster.get_status()["leader"]
            others = [store for store in cluster.stores if store != survivor]
            cluster.stop_nodes(*others)
            if not IS_CONTROL:
                cluster.clear_runtime_directories(*others)
            time.sleep(2.5)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                method = "DELETE" if index % 2 else "PUT"
                write = pool.submit(cluster.call_api, method, "/v1/hosts/host-0/cordon", store=survivor)
                time.sleep(0.3)
                cluster.start_nodes(*others)
                change = write.result()
            cluster.wait_until_ready()
            result = cluster.run_cli("cluster", "wait", change["revision"])
            if result.returncode:
                require("may have lost" in result.stderr, f"cluster wait failed: {result.stderr}")
                return True, f"round {index}: the write got {change}; exit {result.returncode}: {result.stderr.strip()}"
        return False, "each revision is confirmed"


run_case(check_promise)
