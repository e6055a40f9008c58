"""A request that has waited for a recovery's verification is executed, and its answer is discarded.

Trigger: all store nodes lose power and return with their disks. Each gets a read and a token creation while no leader exists.
Expected (docs/store.md): the requests wait for the verification, and get 200, as at 03b7f7b.
Got: reads get 503 `no-leader` at the moment at which the store serves again. A token is created, its secret is discarded, and the
caller gets 409 `token-exists`.
With PLAIN_RESTART=1 the nodes restart without a reboot, so without a recovery. The token creation still gets 409.
`--control` sends the requests once the store is ready.
"""

import concurrent.futures
import os
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

ROUND_COUNT = 3
# The verification must outlast the 3 s for which a request waits for a leader.
LEASE_MS = 4000


def check_promise():
    with Cluster(relay_count=0, host_count=1, witness_count=3, lease_ms=LEASE_MS, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for round_index in range(ROUND_COUNT):
            cluster.stop_nodes(*cluster.stores)
            if not os.environ.get("PLAIN_RESTART"):
                cluster.clear_runtime_directories(*cluster.stores)
            cluster.forget_connections()
            cluster.start_nodes(*cluster.stores)
            if IS_CONTROL:
                cluster.wait_until_ready()
            futures = []
            with concurrent.futures.ThreadPoolExecutor(2 * len(cluster.stores)) as pool:
                for store in cluster.stores:
                    is_listening = lambda: cluster.send_request("GET", "/healthz", store=store)[0] == 200
                    require(wait_until(is_listening, 10, 0.005) is not None, f"{store} does not listen")
                    token = {"id": f"token-{round_index}-{store}", "role": "operator"}
                    for request in [("GET", "/v1/policies/acme.web", None), ("POST", "/v1/tokens", token)]:
                        futures.append((request[0], pool.submit(send_timed_request, cluster, request, store)))
            results = [(method, *future.result()) for method, future in futures]
            # An election that takes over 3 s is rightly refused at that time.
            failures = [
                result for result in results if result[1] == 409 or result[1] == 503 and result[3] > LEASE_MS / 1000
            ]
            if failures:
                return True, f"method, status, problem and seconds: {failures}"
            cluster.wait_until_ready()
        return False, f"no answer was discarded in {ROUND_COUNT} restarts"


def send_timed_request(cluster, request, store):
    start = time.monotonic()
    status, reply = cluster.send_request(*request, store)
    return status, reply.get("type"), round(time.monotonic() - start, 1)


run_case(check_promise)
