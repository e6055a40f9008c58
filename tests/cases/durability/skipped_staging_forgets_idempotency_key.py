"""A staging that waits for its skipped epoch gets 200, and its repeat with the same key a final refusal.

Trigger: a staging survives a power loss in the skipped range. It is sent again with `expected_epoch` and a key, as docs/store.md
advises. The VM is cut over, and a late attempt with that key arrives.
Expected (docs/api.md: a repeat with the same key keeps its 200 after the VM has moved on): 200.
Got: 409 `already-placed` with `is_final`.
`--control` has no skipped staging, so the request with the key stages the VM itself.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
PATH = "/v1/vms/web/migration"


def check_promise():
    with Cluster(
        relay_count=0, host_count=2, witness_count=3, lease_ms=2000, store_flags=STORE_FLAGS, settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        time.sleep(1)
        leader = cluster.get_status()["leader"]
        cluster.stop_nodes(*[store for store in cluster.stores if store != leader])
        writes = [("PUT", f"/v1/policies/other.p{index}", {"rules": []}) for index in range(2)]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for method, path, body in writes + ([] if IS_CONTROL else [("POST", PATH, {"target": "host-1"})]):
                pool.submit(cluster.send_request, method, f"{path}?timeout_ms=500", body, leader)
                time.sleep(0.1)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        body = {"target": "host-1", "expected_epoch": cluster.call_api("GET", "/v1/vms/web")["latest_epoch"]}
        send_staging = lambda: cluster.send_request("POST", PATH, body, headers={"Idempotency-Key": "staging"})
        status, change = send_staging()
        require(status == 200, f"the staging got {status}: {change}")
        cluster.call_api("POST", f"{PATH}/cutover", {"epoch": change["epoch"]})
        status, reply = send_staging()
        return status != 200, f"the first attempt got 200, and its repeat {status}: {reply}"


run_case(check_promise)
