"""After a 410 for a placement, a wait for the VM's `version` says `enforced` although no host forwards.

Trigger: the followers lose power, and the leader appends a cold move to a dead host and loses power too. All return with their disks.
Expected: 504 until the gate is open.
Got: the VM shows the new host, and its `version`, which a placement does not change, is `enforced`.
`--control` lets the move commit before the power loss, so that its own revision can be waited for.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]


def check_promise():
    with Cluster(
        relay_count=0, host_count=2, witness_count=3, lease_ms=2000, store_flags=STORE_FLAGS, settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        placement = {"host": "host-1", "expected_epoch": cluster.call_api("GET", "/v1/vms/web")["epoch"]}
        time.sleep(1)
        leader = cluster.get_status()["leader"]
        cluster.stop_nodes("host-1", *[store for store in cluster.stores if store != leader and not IS_CONTROL])
        writes = [("PUT", f"/v1/policies/other.p{index}", {"rules": []}) for index in range(2)]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for method, path, body in [*writes, ("POST", "/v1/vms/web/place", placement)]:
                pool.submit(cluster.send_request, method, f"{path}?timeout_ms=500", body, leader)
                time.sleep(0.1)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready(live_host_count=1)
        vm = cluster.call_api("GET", "/v1/vms/web")
        require(vm["host"] == "host-1", "the move did not survive")
        statuses = [cluster.send_request("GET", f"/v1/changes/{vm['epoch']}?timeout_ms=1000")[0]]
        if statuses == [410]:
            statuses.append(cluster.send_request("GET", f"/v1/changes/{vm['version']}?timeout_ms=1000")[0])
        require(not cluster.is_forwarded("host-0", "web", 1000), "host-0 forwards")
        require(statuses[-1] == 200 or statuses == [504], f"the waits get {statuses}, expected [504]")
        return statuses[-1] == 200, f"no host forwards; the waits get {statuses}"


run_case(check_promise)
