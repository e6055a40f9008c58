#!/usr/bin/env python3
"""A write that was refused with 422 is committed later, by an earlier attempt that a paused follower held (known bug NA1).

Trigger: a patch that adds rule `ssh` is sent to a paused follower, and repeated on the leader with the same key, where it is refused
because `ssh` exists. The rule is then removed, and that is acknowledged. The follower resumes.
Expected: "a refused write changes nothing" (docs/promises.md), so port 22 stays closed.
Got: the follower forwards the first attempt, which is committed. The host forwards to port 22 again.
The control sends no attempt to the follower.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        leader = cluster.get_status()["leader"]
        follower = next(store for store in cluster.stores if store != leader)
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        send_patch = lambda store: cluster.send_request(
            "PATCH", "/v1/policies/acme.web", {"add": [build_rule("ssh", 22)]}, store, {"Idempotency-Key": "addition"}
        )
        # This opens the connection of the executor's thread to the follower.
        executor.submit(cluster.call_api, "GET", "/v1/identity", store=follower).result()
        cluster.signal_nodes(signal.SIGSTOP, follower)
        first_attempt = None if IS_CONTROL else executor.submit(send_patch, follower)
        time.sleep(0.3)
        status, reply = send_patch(leader)
        require(status >= 400, f"the second attempt returned {status}: {reply}")
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"remove": ["ssh"]}, store=leader)
        cluster.signal_nodes(signal.SIGCONT, follower)
        if first_attempt:
            first_attempt.result()
        time.sleep(1)
        is_forwarded = cluster.is_forwarded("host-0", "web", 22)
        return (
            status < 500 and is_forwarded,
            f"the write was answered {status}; port 22 is forwarded after its removal: {is_forwarded}",
        )


run_case(check_promise)
