"""Requests that wait at the leader during a power loss of its followers are answered before the skip.

Trigger: both followers lose power and return with their disks. Meanwhile the leader, which keeps running, gets four policy writes
with `wait=false`, a read of one of those policies, and a read of the audit trail.
Expected (docs/store.md): requests wait during the suspension. After a power loss with intact disks, only writes that got no
answer are skipped, so a revision in a 202 and a version that the store shows can be waited for.
Got: the reads, and often the writes, are answered as soon as the tail commits. `/v1/changes` then answers 410 for them, `If-Match`
with the version that was read gets 412, and the audit reader gets a gap.
`--control` restarts the followers without a reboot, which needs no recovery.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(relay_count=0, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        time.sleep(1)
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        paths = [*(f"/v1/policies/other.p{index}" for index in range(3)), POLICY_PATH]
        requests = [("PUT", f"{path}?wait=false", {"rules": []}) for path in paths]
        requests += [("GET", POLICY_PATH, None), ("GET", "/v1/audit", None)]
        cluster.stop_nodes(*followers)
        if not IS_CONTROL:
            cluster.clear_runtime_directories(*followers)
        with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
            futures = []
            for request in requests:
                futures.append(pool.submit(cluster.send_request, *request, leader))
                time.sleep(0.02)
            cluster.start_nodes(*followers)
            *writes, (read_status, policy), (audit_status, page) = [future.result() for future in futures]
        cluster.wait_until_ready()
        require((read_status, audit_status) == (200, 200), f"the reads got {policy} and {page}")
        get_status = lambda revision: cluster.send_request("GET", f"/v1/changes/{revision}")[0]
        statuses = [get_status(reply["revision"]) for status, reply in writes if status == 202]
        version_status = get_status(policy["version"])
        gap = cluster.call_api("GET", f"/v1/audit?after={page['next']}").get("dropped_through")
        summary = (
            f"/v1/changes answers {statuses} for the revisions of the 202s, and {version_status} for the version that was "
            f"read; the audit reader gets dropped_through {gap}"
        )
        return 410 in [*statuses, version_status] or gap is not None, summary


run_case(check_promise)
