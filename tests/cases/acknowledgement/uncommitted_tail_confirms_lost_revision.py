"""`/v1/changes` answers `enforced` for a lost write, if the surviving log ends with entries that never committed.

Trigger: the leader is cut off with uncommitted writes in its log, and loses power. The next leader commits a revocation while
the VM's host is down. The two other voters then lose their disks, and all three start.
Expected: 410 for the revision of the revocation, which no surviving write has.
Got: 200 `enforced`, while the revoked rule is in force. The revision is now that of a write of the old leader.
`--control` sends no write to the cut-off leader. With `--rollback`, the two disks return to their state before the cut instead.
"""

import concurrent.futures
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

TAIL_WRITE_COUNT = 30
# The cut-off leader takes writes for half of this time.
STORE_FLAGS = ["--election-timeout-ms", "4000"]
IS_ROLLBACK = "--rollback" in sys.argv


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes("host-0")
        old_leader = cluster.get_status()["leader"]
        others = [store for store in cluster.stores if store != old_leader]
        images = {store: cluster.copy_disk(store) if IS_ROLLBACK else None for store in others}
        cluster.isolate_nodes(old_leader)

        def send_write(index):
            path = f"/v1/policies/other.p{index}?timeout_ms=1000"
            return cluster.send_request("PUT", path, {"rules": []}, store=old_leader)[0]

        with concurrent.futures.ThreadPoolExecutor(TAIL_WRITE_COUNT) as pool:
            statuses = list(pool.map(send_write, range(0 if IS_CONTROL else TAIL_WRITE_COUNT)))
        require(200 not in statuses, "the cut-off leader confirmed a write")
        cluster.stop_nodes(old_leader)

        # The cut-off leader's own entries may precede its writes.
        for index in range(TAIL_WRITE_COUNT // 3):
            cluster.call_api("PUT", f"/v1/policies/other.lost{index}", {"rules": []}, store=others[0])
        status, change = cluster.send_request("PUT", "/v1/policies/acme.web?wait=false", {"rules": []}, store=others[0])
        require(status == 202, f"the revocation got {status}: {change}")
        cluster.stop_nodes(*others)
        # Any earlier, the kernel would deliver what the old leader's sockets still hold.
        cluster.block_links([])
        cluster.clear_runtime_directories(*cluster.stores)
        for store in others:
            cluster.replace_disk(store, images[store])
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores, "host-0")
        require(wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 60) is not None, "the gate is closed")
        cluster.wait_until_ready()
        records = cluster.call_api("GET", "/v1/audit?limit=1000")["items"]
        tail = [record["revision"] for record in records if record["path"].startswith("/v1/policies/other.p")]
        require(IS_CONTROL or len(tail) > TAIL_WRITE_COUNT // 2, f"only these writes of the tail survived: {tail}")
        if change["revision"] in tail:
            return True, f"a surviving write has the lost revision {change['revision']}"
        status, reply = cluster.send_request("GET", f"/v1/changes/{change['revision']}")
        require(cluster.is_forwarded("host-0", "web", 1000), "the revocation was not lost")
        return status != 410, f"the revoked rule is in force, and its revocation's revision gets {status}: {reply}"


run_case(check_promise)
