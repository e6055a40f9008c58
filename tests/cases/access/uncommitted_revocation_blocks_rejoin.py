"""A voter never rejoins if its log ends with a revocation of the present leader's certificate that was never committed.

Trigger: the leader store-0 appends a revocation of store-1's certificate, and crashes before any follower has stored it. The
other two elect store-1, so the revocation never takes effect. store-0 starts again.
Expected (Recovery, docs/store.md): store-0 rejoins, and the store then tolerates the failure of store-2.
Got: store-0 refuses store-1 until its first read barrier, which needs store-1. Without store-2, no write succeeds.
`--control` makes store-2 the leader.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

REJOIN_TIMEOUT_SECONDS = 20


def check_case():
    with StoreCluster() as cluster:
        list_serials = lambda: {
            item["node"]: item["serial"] for item in cluster.call_api("GET", "/v1/certificates")["items"]
        }
        if wait_until(lambda: "store/store-1" in list_serials(), 15) is None:
            raise RuntimeError(f"store-1 has not reported its certificate: {list_serials()}")
        serial = list_serials()["store/store-1"]
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        time.sleep(1)
        # Each follower's writer is busy with an earlier entry, so the revocation reaches only the leader's disk.
        tracers = [cluster.delay_log_syncs(store, 2500) for store in ("store-1", "store-2")]
        cluster.send_request("PUT", "/v1/policies/acme.before?timeout_ms=100", {"rules": []})
        status, reply = cluster.send_request("POST", "/v1/revoked-certificates?timeout_ms=500", {"serial": serial})
        print(f"revocation: {status} {reply.get('detail')}")
        cluster.stop_nodes(*cluster.stores)
        for tracer in tracers:
            tracer.wait()
        cluster.forget_connections()
        cluster.start_nodes("store-1", "store-2")
        if wait_until(lambda: cluster.is_ready("store-1") and cluster.is_ready("store-2"), 15) is None:
            raise RuntimeError("store-1 and store-2 elected no leader")
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-2" if IS_CONTROL else "store-1"}, "store-1")
        cluster.start_nodes("store-0")
        seconds = wait_until(lambda: cluster.is_ready("store-0"), REJOIN_TIMEOUT_SECONDS)
        cluster.stop_nodes("store-2")
        send_write = lambda: cluster.send_request(
            "PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []}, "store-1"
        )[0]
        can_write = wait_until(lambda: send_write() == 200, 10) is not None
        if seconds is None:
            print(cluster.read_log("store-0")[-500:])
        outcome = f"did not rejoin in {REJOIN_TIMEOUT_SECONDS} s" if seconds is None else f"rejoined in {seconds:.1f} s"
        return seconds is None or not can_write, f"store-0 {outcome}; a write without store-2 succeeds: {can_write}"


run_case(check_case)
