"""A large write that times out while the leader has no majority stays in the store's memory and snapshots.

Trigger: both followers are paused for 0.45 s during large writes, some of which time out then. The leader keeps its term.
Expected: once every policy is deleted, a backup holds no rules.
Got: it holds the parts that were uploaded, until the next term.
`--control` does not pause the followers.
"""

import signal
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

WRITER_COUNT = 6
MARKER = "uploaded-rule"


def check_promise():
    with Cluster(relay_count=0, host_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        status = cluster.get_status()
        leader, is_finished = status["leader"], threading.Event()
        followers = [store for store in cluster.stores if store != leader]
        body = {"rules": [build_rule(f"{MARKER}-{port}", port) for port in range(1, 20001)]}

        def write_policies(index):
            while not is_finished.is_set():
                cluster.send_request("PUT", f"/v1/policies/p{index}?timeout_ms=400", body, store=leader)
                cluster.send_request("DELETE", f"/v1/policies/p{index}?timeout_ms=1000", store=leader)

        writers = [threading.Thread(target=write_policies, args=[index]) for index in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()
        for _ in range(20):
            time.sleep(0.5)
            if not IS_CONTROL:
                cluster.signal_nodes(signal.SIGSTOP, *followers)
                time.sleep(0.45)
                cluster.signal_nodes(signal.SIGCONT, *followers)
        is_finished.set()
        for writer in writers:
            writer.join()
        for index in range(WRITER_COUNT):
            cluster.send_request("DELETE", f"/v1/policies/p{index}")
        print(f"the term went from {status['term']} to {cluster.get_status()['term']}; a new term frees every upload")
        # The audit trail has the first 512 bytes of each body.
        count_rules = lambda: cluster.take_backup("backup").read_bytes().count(f"{MARKER}-10".encode())
        wait_until(lambda: count_rules() == 0, 5)
        return count_rules() > 0, f"the backup names {count_rules()} of the rules whose ids start with {MARKER}-10"


run_case(check_promise)
