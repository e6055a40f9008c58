"""After a power loss with intact disks, a new audit reader gets a gap if a page ends in the surviving log's tail.

Trigger: the followers lose power, the leader appends five writes, and then loses power too. All three return with their disks.
An exporter that starts afterwards reads one record at a time.
Expected (docs/audit.md): no gap, since no record is lost, and the reader has only cursors that the recovered store gave it.
Got: `audit list --fail-on-gap` exits with 1 at the same cursor for ever.
`--control` lets the writes commit before the power loss.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require

WRITE_COUNT = 5
# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        leader = cluster.get_status()["leader"]
        if not IS_CONTROL:
            cluster.stop_nodes(*[store for store in cluster.stores if store != leader])
        with concurrent.futures.ThreadPoolExecutor(WRITE_COUNT) as pool:
            for index in range(WRITE_COUNT):
                pool.submit(
                    cluster.send_request, "PUT", f"/v1/policies/acme.p{index}?timeout_ms=500", {"rules": []}, leader
                )
        time.sleep(0.2)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        require(len(cluster.call_api("GET", "/v1/policies")["items"]) == WRITE_COUNT, "a write did not survive")
        page = {"next": 0, "has_more": True}
        while page["has_more"]:
            result = cluster.run_cli("audit", "list", "--after", page["next"], "--limit", 1, "--fail-on-gap")
            if result.returncode:
                return True, f"--after {page['next']} exits with {result.returncode}: {result.stderr.strip()}"
            page = cluster.call_api("GET", f"/v1/audit?after={page['next']}&limit=1")
        return False, "the reader got no gap"


run_case(check_promise)
