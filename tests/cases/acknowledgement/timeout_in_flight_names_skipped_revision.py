"""A write that outlasts a recovery gets a 504 that names a revision which the skip then covers.

Trigger: both followers lose power and return with their disks. Meanwhile the leader gets policy writes whose `timeout_ms` ends
during the verification.
Expected (docs/store.md): only writes that got no answer are skipped, so the revision in a 504 with `state: committed` can be waited for.
Got: `/v1/changes` answers 410 for it, although the write is in force.
`--control` restarts the followers without a reboot, which needs no recovery.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

WRITE_COUNT, ROUND_COUNT = 4, 3


def check_promise():
    with Cluster(relay_count=0, host_count=1, witness_count=3, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for round_index in range(ROUND_COUNT):
            leader = cluster.get_status()["leader"]
            followers = [store for store in cluster.stores if store != leader]
            cluster.stop_nodes(*followers)
            if not IS_CONTROL:
                cluster.clear_runtime_directories(*followers)
            with concurrent.futures.ThreadPoolExecutor(WRITE_COUNT) as pool:
                futures = []
                for index in range(WRITE_COUNT):
                    body = {"rules": [build_rule("service", 2000 + WRITE_COUNT * round_index + index)]}
                    futures.append(
                        pool.submit(cluster.send_request, "PUT", "/v1/policies/acme.web?timeout_ms=3000", body, leader)
                    )
                    time.sleep(0.02)
                cluster.start_nodes(*followers)
                answers = [future.result() for future in futures]
            cluster.forget_connections()
            cluster.wait_until_ready()
            get_status = lambda revision: cluster.send_request("GET", f"/v1/changes/{revision}")[0]
            results = [
                (status, reply.get("state"), reply.get("revision") and get_status(reply["revision"]))
                for status, reply in answers
            ]
            print("status, state, and the status of /v1/changes:", results, flush=True)
            if (504, "committed", 410) in results:
                return True, "/v1/changes answers 410 for a revision that a 504 reported as committed"
        return False, "each revision in an answer can be waited for"


run_case(check_promise)
