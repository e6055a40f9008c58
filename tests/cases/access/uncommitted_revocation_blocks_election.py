"""Two of three voters must elect no leader if the log of one ends with an uncommitted revocation of the other's certificate.

Trigger: the leader store-0 appends a revocation of store-1's certificate, and all voters crash before a follower has stored
it. store-0 and store-1 start again, and store-2 stays down.
Expected: store-0 cannot know that store-2 lacks the revocation, so it refuses store-1, and no write succeeds.
Writes succeed once store-2 returns.
`--control` appends a policy instead of the revocation, and the two accept writes.
`--require-progress` expects what Progress promises instead: the two accept writes.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

WRITE_TIMEOUT_SECONDS = 20
IS_WRITE_EXPECTED = IS_CONTROL or "--require-progress" in sys.argv


def check_case():
    with StoreCluster() as cluster:
        list_serials = lambda: {
            item["node"]: item["serial"] for item in cluster.call_api("GET", "/v1/certificates")["items"]
        }
        require(wait_until(lambda: "store/store-1" in list_serials(), 15) is not None, "store-1 reported no serial")
        serial = list_serials()["store/store-1"]
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        time.sleep(1)
        # Each follower's writer is busy with an earlier entry, so the next reaches only the leader's disk.
        tracers = [cluster.delay_log_syncs(store, 5000) for store in ("store-1", "store-2")]
        cluster.send_request("PUT", "/v1/policies/acme.before?timeout_ms=100", {"rules": []})
        if IS_CONTROL:
            status, reply = cluster.send_request("PUT", "/v1/policies/acme.pending?timeout_ms=1000", {"rules": []})
        else:
            status, reply = cluster.send_request("POST", "/v1/revoked-certificates?timeout_ms=1000", {"serial": serial})
        require(status >= 500, f"the pending write returned {status}: {reply}")
        cluster.stop_nodes(*cluster.stores)
        for tracer in tracers:
            tracer.wait()
        cluster.forget_connections()
        cluster.start_nodes("store-0", "store-1")
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0] == 200
        )
        seconds = wait_until(can_write, WRITE_TIMEOUT_SECONDS)
        if seconds is not None:
            return not IS_WRITE_EXPECTED, f"a write succeeded after {seconds:.1f} s without store-2"
        require(cluster.is_running("store-0") and cluster.is_running("store-1"), "a voter has exited")
        if IS_WRITE_EXPECTED:
            return True, f"store-0 and store-1 run, and no write succeeded in {WRITE_TIMEOUT_SECONDS} s"
        cluster.start_nodes("store-2")
        seconds = wait_until(can_write, WRITE_TIMEOUT_SECONDS)
        return seconds is None, f"seconds from the return of store-2 until a write succeeded: {seconds}"


run_case(check_case)
