"""`remove-voter` counts a voter whose disk is stalled toward the remaining majority, and the store then commits nothing.

Trigger: of three voters, one follower's disk has been stalled for 8 s under writes, which the store tolerates. The
operator removes the other follower.
Expected (docs/store.md, Progress): the removal is refused, as it is when that follower is down, or writes continue after it.
Got: the check passes, because the stalled node still answers heartbeats. The new membership takes effect at once, and
needs the stalled disk. The removal and every later write get 504, and the removal cannot be undone.
`--control` stops the follower instead of stalling its disk. Needs strace.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

WRITE_TIMEOUT_SECONDS = 30


def check_case():
    with StoreCluster() as cluster:
        leader = cluster.find_leader()
        faulty_follower, healthy_follower = [store for store in cluster.stores if store != leader]
        tracer = (
            cluster.stop_nodes(faulty_follower) if IS_CONTROL else cluster.delay_log_syncs(faulty_follower, 600_000)
        )
        for port in range(1, 81):
            cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(1, port)}, leader)
            time.sleep(0.1)
        status, _ = cluster.send_request(
            "DELETE", f"/v1/cluster/voters/{healthy_follower}?timeout_ms=5000", store=leader
        )
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []}, leader)[0] == 200
        )
        seconds = wait_until(can_write, WRITE_TIMEOUT_SECONDS)
        if tracer:
            tracer.terminate()
        outcome = f"no write was acknowledged in {WRITE_TIMEOUT_SECONDS} s" if seconds is None else "writes continue"
        return seconds is None, f"the removal got {status}, and {outcome}"


run_case(check_case)
