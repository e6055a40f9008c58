#!/usr/bin/env python3
"""A leader that stalls for 120 ms about every 1.6 s never fences a cut-off host, so changes wait without limit.

Trigger: host-0 is cut off from the relays and store nodes, and still renews at the witnesses. The leader is paused for
120 ms at intervals of 1.5 s, which is below the election timeout. A rule of host-0's VM is revoked.
Expected: 200 within a few leases: "Changes are acknowledged while hosts ... or a minority of the stores stay down, cut off
or stalled".
Got: each stall restarts a grace period of 2 s in which no floor rises. The change is 504 after eight leases, and host-0
still forwards under the revoked rule.
--control leaves out the stalls.
"""

import signal
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT

TIMEOUT_SECONDS = 40


def revoke_rule_during_leader_stalls():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        leader, is_finished = cluster.get_status()["leader"], threading.Event()

        def stall_leader():
            while not IS_CONTROL and not is_finished.is_set():
                cluster.signal_nodes(signal.SIGSTOP, leader)
                time.sleep(0.12)
                cluster.signal_nodes(signal.SIGCONT, leader)
                is_finished.wait(1.5)

        links = [("host-0", node) for node in [*cluster.stores, *cluster.relays]]
        cluster.block_links(links + [link[::-1] for link in links])
        stall_thread = threading.Thread(target=stall_leader)
        stall_thread.start()
        time.sleep(0.5)
        follower = next(store for store in cluster.stores if store != leader)
        status, reply, seconds = cluster.send_timed_request(
            "PUT",
            f"/v1/policies/acme.vm?timeout_ms={TIMEOUT_SECONDS * 1000}",
            {"rules": []},
            store=follower,
            timeout=TIMEOUT_SECONDS + 10,
        )
        is_forwarded = cluster.is_forwarded("host-0", "vm", ALLOWED_PORT)
        is_finished.set()
        stall_thread.join()
        if status not in (200, 504):
            raise RuntimeError(f"the change returned {status}: {reply}")
        return status == 504, (
            f"the change returned {status} after {seconds:.1f} s; host-0 forwards under the old rule: {is_forwarded}; "
            f"leader {leader}, now {cluster.get_status().get('leader')}"
        )


run_case(revoke_rule_during_leader_stalls)
