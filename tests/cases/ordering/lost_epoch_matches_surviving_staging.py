"""A cutover with the epoch of a lost staging moves the VM to the target of another one, which never committed.

Trigger: the leader is cut off with a staging on host-1 in its log, and loses power. The next leader commits a staging on host-2 at
the same index, while the hosts are down. The two other voters then lose their disks, and all three start.
Expected: 409 for a cutover with the lost epoch, 410 for its revision, and 200 for a cutover with the surviving epoch.
Got: the epochs are equal, so the caller that staged host-2 cuts over to host-1.
`--control` commits the lost staging at a later index.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

# Exceeds the number of entries that a new leader appends by itself.
FILLER_COUNT = 20
# The cut-off leader takes writes for half of this time.
STORE_FLAGS = ["--election-timeout-ms", "6000"]
PATH = "/v1/vms/web/migration"


def check_promise():
    with Cluster(
        relay_count=0, host_count=3, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes(*cluster.hosts)
        time.sleep(3 * cluster.lease)
        status = cluster.get_status()
        old_leader, tail_revision = status["leader"], status["revision"] + FILLER_COUNT + 1
        others = [store for store in cluster.stores if store != old_leader]
        cluster.isolate_nodes(old_leader)
        with concurrent.futures.ThreadPoolExecutor(FILLER_COUNT) as pool:
            for index in range(FILLER_COUNT):
                path = f"/v1/policies/other.p{index}?timeout_ms=300"
                pool.submit(cluster.send_request, "PUT", path, {"rules": []}, old_leader)
        cluster.send_request("POST", f"{PATH}?timeout_ms=300", {"target": "host-1"}, old_leader)
        cluster.stop_nodes(old_leader)

        for index in range(2 * FILLER_COUNT):
            filler = cluster.call_api("PUT", f"/v1/policies/other.lost{index}", {"rules": []}, store=others[0])
            if filler["revision"] + 1 >= tail_revision + 5 * IS_CONTROL:
                break
        status, lost = cluster.send_request("POST", f"{PATH}?wait=false", {"target": "host-2"}, others[0])
        require(status == 202, f"the staging got {status}: {lost}")
        cluster.stop_nodes(*others)
        # Any earlier, the kernel would deliver what the old leader's sockets still hold.
        cluster.block_links([])
        cluster.clear_runtime_directories(*cluster.stores)
        for store in others:
            cluster.replace_disk(store)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores, *cluster.hosts)
        cluster.wait_until_ready()
        surviving = cluster.call_api("GET", "/v1/vms/web")["current_migration"]
        require(surviving and surviving["target"] == "host-1", f"the first staging did not survive: {surviving}")
        # An entry of the cut-off leader itself could hide a collision.
        is_near_miss = 0 < abs(lost["epoch"] - surviving["epoch"]) < FILLER_COUNT
        require(IS_CONTROL or not is_near_miss, f"the stagings have different indexes: {lost}, {surviving}")
        statuses = [
            cluster.send_request("POST", f"{PATH}/cutover", {"epoch": lost["epoch"]})[0],
            cluster.send_request("GET", f"/v1/changes/{lost['epoch']}")[0],
            cluster.send_request("POST", f"{PATH}/cutover", {"epoch": surviving["epoch"]})[0],
        ]
        return statuses != [409, 410, 200], f"lost epoch {lost['epoch']}, surviving {surviving['epoch']}: {statuses}"


run_case(check_promise)
